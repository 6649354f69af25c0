//! How nodes find each other, follow the leader and replace it. All of this is for speed and liveness;
//! the head's compare-and-swap alone keeps the catalog correct.

mod election;
mod feed;
mod heartbeat;
mod members;
mod node;
mod pins;
mod roster;
mod submit;

pub use members::{Member, owner};
pub use node::Node;
pub use pins::Pin;
pub use roster::Roster;

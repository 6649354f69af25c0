//! How nodes find each other, follow the leader and replace it. All of this is for speed and liveness;
//! the head's compare-and-swap alone keeps the catalog correct.

mod admission;
mod call_back;
mod deputy;
mod detours;
mod duties;
mod election;
mod failures;
mod feed;
mod heartbeat;
mod leader;
mod leading;
mod members;
mod node;
pub mod old_formats;
mod original;
mod peer_reads;
mod pins;
mod roster;
mod slow_link;
mod store_watch;
mod submit;
mod uploads;
mod ways;
mod zones;

use std::sync::Arc;

use spoor_net::Services;

pub use deputy::DEPUTY_KNOWN_WITHIN;
pub use failures::Declined;
pub use members::{Member, signature_of};
pub use node::Node;
pub use original::runs_elsewhere;
pub use pins::Pin;
pub use roster::Roster;
pub use slow_link::LinkLooks;

/// Has the node answer its peers, follow the leader, and stand in for one that fails.
pub fn join(node: &Arc<Node>, services: &Services) {
    node.offer::<admission::Knock>(services);
    node.offer::<heartbeat::Heartbeat>(services);
    node.offer::<heartbeat::ZonedHeartbeat>(services);
    node.offer::<heartbeat::OldestPin>(services);
    node.offer::<heartbeat::SilentNodes>(services);
    node.offer::<heartbeat::Releases>(services);
    node.offer::<call_back::CallBack>(services);
    node.offer::<call_back::Ping>(services);
    node.offer::<detours::Forward>(services);
    node.offer::<election::Canvass>(services);
    node.offer::<peer_reads::ReadAlerts>(services);
    node.offer::<submit::Submission>(services);
    node.offer::<feed::Announcement>(services);
    feed::offer(node, services);
    node.run_loop("admission", admission::run);
    node.run_loop(heartbeat::LOOP, heartbeat::run);
    node.run_loop("standing in for heartbeats", heartbeat::stand_in);
    node.run_loop("watching the store", store_watch::run);
    node.run_loop("watching the history", store_watch::follow_displacement);
    node.run_loop("following the catalog", feed::follow);
    node.run_loop("elections", election::run);
    node.run_loop("turning to a deputy", deputy::run);
    node.run_loop("asking to be called", call_back::run);
    node.run_loop("finding detours", detours::run);
}

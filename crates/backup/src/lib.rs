//! Backs up all that the logs cannot give back, while the nodes run, and makes an index from it again.
//!
//! Nearly every object of an index is immutable, and the catalog's head names them all. So a backup is a copy of those
//! objects under the same keys, and a *manifest* that holds the head. The manifest is replaced last, by
//! compare-and-swap, and nothing that it names is ever overwritten: a backup that is cut short changes no earlier one.
//!
//! Nothing here knows what registers, blobs or rows mean. All are copied, but for routers, jobs' answers and the segments that can
//! be rebuilt from log files. So whatever a feature stores in the catalog is backed up without its doing anything.

mod changes;
mod checker;
mod copier;
mod deletion;
mod descent;
mod error;
mod filling;
mod holds;
mod listing;
mod loose;
mod lost_copies;
mod manifest;
mod prune;
mod records;
mod restore;
mod restoring;
mod save;
mod scrub;

pub use checker::Checks;
pub use copier::{Copied, Counter};
pub use error::Error;
pub use filling::Filling;
pub use manifest::Segments;
pub use prune::Spared;
pub use records::{LastBackup, Restored, needs_old_ids};
pub use restore::{Gap, Plan, Purpose, Restore};
pub use restoring::Restoring;
pub use save::{Options, Report, Session};

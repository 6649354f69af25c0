//! Finds new log files, indexes them and commits the result.
//!
//! ```text
//! discovery (one node a source) --offers--> dispatch (the leader) --leases--> pipeline (every node)
//!        ^------------- what is done -------------'                              | one Publish
//! ```
//!
//! All three hold their state in memory. The ledger alone decides what is indexed, so any of them can
//! die, pause or run twice.

mod age;
mod bequest;
mod certainty;
mod config;
mod discovery;
mod dismiss;
mod dispatch;
mod divisions;
mod error;
mod exclusions;
mod expiry;
mod failure;
mod former_index;
mod giving_way;
mod glimpse;
mod handover;
mod indexer;
mod key_filter;
mod kinds;
mod lag;
mod lag_relay;
mod moves;
mod node;
mod notification;
mod object_bytes;
mod only_copies;
mod patience;
mod pipeline;
mod placement;
mod preview;
mod protocol;
mod readable;
mod rebuild;
mod recheck;
mod reindex;
mod remains;
mod scheduler;
mod sightings;
mod sources;
mod status;
mod stepper;
mod task;
mod timeline;
mod transitions;
mod versions;
mod views;
mod witness;
mod writing_order;

pub use config::{Config, OpenSource, Publish};
pub use discovery::{Sender, baseline_is_corrupt, is_hidden_log};
pub use error::Error;
pub use expiry::Expiry;
pub use former_index::exclude_former_index;
pub use giving_way::{Hunter, Hunters};
pub use indexer::Indexer;
pub use kinds::{PlannedSource, SourcesByKind, keep_kinds_apart};
pub use pipeline::{BEFORE_EACH_BLOCK, trial_main};
pub use preview::FilePreview;
pub use scheduler::Scheduler;
pub use sources::CheckedSource;
pub use status::{Lag, Notified, PendingFile, SourceStatus, Status, Totals};
pub use stepper::Stepper;
pub use versions::states::{OldVersions, VersionState};

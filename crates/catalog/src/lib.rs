//! The record of what is indexed, kept in the bucket.
//!
//! One object, the *head*, is replaced by compare-and-swap for each group of commits. That swap is the
//! only fence: a leader merely saves the nodes from racing for it. Every node keeps a replica, and can
//! confirm it with one conditional read of the head, whether or not there is a leader.

mod catalog;
mod config;
mod error;
mod state;

pub use catalog::{Catalog, Ledger, Member, Pin, export, import};
pub use config::Config;
pub use error::{CatalogError, CommitError};
pub use state::{
    AlertPosition, Command, Committed, FileEntry, FileOutcome, PublishedFile, RecordedBatch, Refusal,
    Register, RegisterChange, RegisterUpdate, Retired, Segment, Snapshot, SourceState, SourceTotals,
};

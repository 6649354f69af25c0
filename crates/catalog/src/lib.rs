//! The record of what is indexed, kept in the bucket.
//!
//! One object, the *head*, is replaced by compare-and-swap for each group of commits. That swap is the
//! only fence: a leader merely saves the nodes from racing for it. Every node keeps a replica, and can
//! confirm it with one conditional read of the head, whether or not there is a leader.

mod archive;
mod area;
mod catalog;
mod clock;
mod cluster;
mod codec;
mod config;
mod error;
mod format;
mod image;
mod ledger;
mod log;
#[cfg(test)]
mod released_bytes_tests;
mod replica;
mod runs;
mod state;

pub use archive::{Imported, export, import};
pub use area::{LASTING_FOLDERS, index_folders};
pub use catalog::Catalog;
pub use clock::{ClusterClock, ClusterTime};
pub use cluster::{DEPUTY_KNOWN_WITHIN, Declined, LinkLooks, Member, Pin, signature_of};
pub use config::Config;
pub use error::CatalogError;
pub use format::{FIFTH, Release, SEVENTH, SIXTH, latest_format};
pub use image::{BACKUP_MANIFEST, Image, Revival};
pub use ledger::Ledger;
pub use state::alerted::Alerted;
pub use state::arrivals::{Arrival, LineTimes, SCHEDULED_RULES};
pub use state::backfill::Backfill;
pub use state::census::CensusPart;
pub use state::retention_clock::RetentionClock;
pub use state::succession::{
    Clue, Guard, Lead, Mark, Original, Rest, Share, Stream, Succession, Take, displaced_key,
};
pub use state::{
    AlertPosition, Amend, Amendment, Command, CommitError, Committed, ExpiredBatch, FileEntry, FileFacts,
    FileFailure, FileOutcome, Holder, HuntedFile, Kept, KnownBy, Listed, Overlap, Proviso, PublishedFile,
    RecordedBatch, Refusal, Register, RegisterChange, RegisterUpdate, Reindexing, ReindexingProgress,
    Restoration, RestorationStep, Retired, RewrittenBatch, Segment, Snapshot, SourceState, SourceTotals,
    SourcesStamp, Survey, Undecoded, Unread, Unrebuilt, until_landed,
};

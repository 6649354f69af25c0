//! The state machine. Nothing here does I/O or reads a clock.

pub(crate) mod alert_lists;
pub(crate) mod alerted;
pub(crate) mod arrivals;
pub(crate) mod backfill;
pub(crate) mod census;
mod change;
mod command;
mod coverage;
mod damage;
mod decide;
mod denials;
mod file;
mod format3;
mod holder;
mod no_logs;
mod objects;
mod outcome;
mod overlap;
mod progress;
mod proviso;
mod read_settings;
mod reindexing;
mod retention;
pub mod retention_clock;
mod roster;
pub mod rows;
mod segment_changes;
mod snapshot;
mod source;
mod source_index;
mod stored;
pub(crate) mod succession;
#[cfg(test)]
mod tests;
mod watched;

pub use change::{Commit, State};
pub use command::{
    Amend, Amendment, Command, CommitError, Committed, ExpiredBatch, PublishedFile, Refusal, RegisterChange,
    RegisterUpdate,
};
pub use damage::Unrebuilt;
pub use decide::{Decision, Facts, Request, Verdict, adopt_reading, decide};
pub use file::FileEntry;
pub use file::{FileFacts, Kept, KnownBy, Listed, Undecoded, until_landed};
pub use holder::Holder;
pub use outcome::{FileFailure, FileOutcome};
pub use overlap::Overlap;
pub use progress::ReindexingProgress;
pub use proviso::Proviso;
pub use reindexing::{Reindexing, Survey};
pub use roster::SourcesStamp;
pub use rows::RequestId;
pub use rows::{RecordedBatch, RewrittenBatch};
pub use snapshot::AlertPosition;
pub use snapshot::{Register, Retired, Segment, Snapshot};
pub use source::{Restoration, RestorationStep, SourceState, SourceTotals, Unread};
pub use succession::Succession;
pub use watched::HuntedFile;

/// Stores a value as JSON inside a binary format, so that it can gain fields.
mod as_json {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(value).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(input)?).map_err(serde::de::Error::custom)
    }
}

//! What the ledger knows of a file.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{FileRef, ObjectId, Reading, SegmentId, Seq, TimeRange, Timestamp};

use super::succession::{DISPLACED, Original, Stream, Taken, displaced_key};

/// A line in a local time that names no zone can seem this much later than its file.
const ZONES_AHEAD: Duration = Duration::from_hours(26);

/// A field can be added at the end. In older rows it is zero, `false`, `None` or empty, as all are in those
/// of 0.1.0 and 0.2.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFacts {
    pub reading: Reading,
    /// Of the bytes as they are stored, which stays the same when an ETag does not.
    pub digest: Option<u64>,
    /// Records that hold no time which could be read.
    pub guessed_times: u64,
    pub records_without_fields: u64,
    /// Why only the start of an indexed file could be read.
    pub cut_short: Option<String>,
    /// It was indexed, and has since been deleted from its source.
    pub gone: bool,
    /// The index holds a copy of every block, so its lines do not need the file.
    pub copied: bool,
    /// Its owner has accepted that it failed, or was cut short.
    pub dismissed: bool,
    /// Why it could not be indexed again, and so stays as it was.
    pub kept: Option<Kept>,
    /// The commit whose settings and rules it was read with.
    pub read_as_of: Option<Seq>,
    /// `None` if it has no text of its own.
    pub stream: Option<Stream>,
    /// Rises when other text takes the key, so that equal lines in equal places get other alert IDs.
    pub generation: u32,
    pub duplicate_of: Option<Original>,
    /// Its last record was left out, since its writer may not have finished it.
    pub unfinished: bool,
    /// Records that are garbled, break off, or met a limit of decoding.
    pub records_read_in_part: u64,
    /// Unused. 0.3.0 noted here which expired lines it had left out.
    pub expired: Vec<(u64, Timestamp)>,
    /// It was cut short, which is no gap while its source excludes it.
    pub excused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub cause: String,
    /// The file could not be fetched, which may change while its version does not.
    pub may_pass: bool,
}

impl FileEntry {
    /// The key of its file, which for a displaced entry is not its own.
    pub fn name(&self) -> &str {
        self.file.key.split(DISPLACED).next().unwrap_or_default()
    }

    /// Whether another file has taken its name.
    pub fn is_displaced(&self) -> bool {
        self.file.key.contains(DISPLACED)
    }

    /// The key that it has once it is displaced.
    pub fn displaced_key(&self) -> String {
        displaced_key(self.name(), self.stream_id())
    }

    /// An entry from before there were streams is one by itself.
    pub fn stream_id(&self) -> u64 {
        self.facts.stream.as_ref().map_or(self.file.id.0, |stream| stream.id)
    }

    pub fn taken(&self, loses_end: bool) -> Taken {
        Taken { name: self.name().to_owned(), stream: self.stream_id(), id: self.file.id, loses_end }
    }

    /// Of its lines. For a file without any, all that it could hold.
    pub fn time(&self) -> TimeRange {
        match self.outcome {
            FileOutcome::Indexed { time, .. } if self.facts.cut_short.is_some() => {
                time.hull(self.until_landed())
            }
            FileOutcome::Indexed { time, .. } if !time.is_empty() => time,
            FileOutcome::Indexed { .. } => {
                TimeRange { from: Timestamp::MIN, to: self.file.version.written_by() }
            }
            FileOutcome::Failed { .. }
                if let Some(rest) = self.facts.stream.as_ref().and_then(|it| it.rest)
                    && self.facts.guessed_times == 0
                    && self.facts.cut_short.is_none() =>
            {
                rest
            }
            _ => self.until_landed(),
        }
    }

    fn until_landed(&self) -> TimeRange {
        TimeRange { from: Timestamp::MIN, to: self.file.version.written_by().plus(ZONES_AHEAD) }
    }

    /// Whether answers lack some of its lines, and must say so.
    pub fn is_unread(&self) -> bool {
        let failed = matches!(self.outcome, FileOutcome::Failed { .. });
        (failed || (self.facts.cut_short.is_some() && !self.facts.excused)) && !self.facts.dismissed
    }

    /// Whether it is an indexed or a failed file, and not only the memory of one.
    pub fn is_listed(&self) -> bool {
        matches!(self.outcome, FileOutcome::Indexed { .. } | FileOutcome::Failed { .. })
    }

    pub(crate) fn is_troubled(&self) -> bool {
        let failed = matches!(self.outcome, FileOutcome::Failed { .. });
        failed || self.is_unread() || (self.facts.kept.is_some() && !self.facts.gone)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileOutcome {
    /// `log_bytes` is the uncompressed size.
    Indexed {
        records: u64,
        log_bytes: u64,
        time: TimeRange,
        /// Something about how the file was read that its owner should know.
        warning: Option<String>,
    },
    Failed {
        cause: String,
        /// The indexer's fingerprint of the settings that it failed under.
        tag: u64,
    },
    /// Kept only for its alert history, in case the key comes back. Listings leave it out.
    Forgotten,
    /// Its lines are past retention. Kept only so that it is not taken for a new file. Listings leave it out.
    Expired,
}

/// The current version of a log file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    pub file: FileRef,
    pub outcome: FileOutcome,
    pub facts: FileFacts,
    /// The commit that published it, or found that it cannot be indexed again.
    pub seq: Seq,
    /// The segments that it was published with. Merges may have moved it since.
    pub segments: Vec<SegmentId>,
    /// The alert batches that hold matches of this or any earlier version.
    pub alerts: Vec<ObjectId>,
}

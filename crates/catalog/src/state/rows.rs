//! What the ledger holds, and under which keys.

use serde::{Deserialize, Serialize};
use spoor_model::{AlertBatchMeta, FileRef, ObjectId, SegmentId, Seq, Timestamp};

use super::FileOutcome;

/// The current version of a log file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    pub file: FileRef,
    pub outcome: FileOutcome,
    /// The commit that published it.
    pub seq: Seq,
    /// The segments that it was published with. Merges may have moved it since.
    pub segments: Vec<SegmentId>,
    /// The alert batches that hold matches of this or any earlier version.
    pub alerts: Vec<ObjectId>,
}

/// Counts alert batches in commit order, from 1 and without gaps. 0 stands before the first.
pub type AlertPosition = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedBatch {
    pub position: AlertPosition,
    pub seq: Seq,
    /// By the leader's clock.
    pub recorded_at: Timestamp,
    pub meta: AlertBatchMeta,
}

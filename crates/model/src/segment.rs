//! What the catalog knows about a segment.

use serde::{Deserialize, Serialize};

use crate::{ObjectId, SourceId, TimeRange};

pub type SegmentId = ObjectId;

/// Immutable. With this record alone, a term is one range request away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentMeta {
    pub id: SegmentId,
    /// Every object of the segment, all of kind `Segment`.
    pub objects: Vec<ObjectId>,
    pub time: TimeRange,
    /// Sorted.
    pub sources: Vec<SourceId>,
    /// Distinct files with a block here.
    pub files: u64,
    pub blocks: u32,
    pub records: u64,
    /// Uncompressed size of the logs.
    pub log_bytes: u64,
    /// What a scan would fetch.
    pub compressed_bytes: u64,
    /// Total size of `objects`.
    pub index_bytes: u64,
    /// The most merges that any of its bytes has been through.
    pub level: u8,
    /// Where things are inside the objects. Only `spoor-segment` reads it.
    pub layout: Vec<u8>,
}

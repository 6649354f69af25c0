//! The index format: building, probing and merging segments.
#![allow(unused, clippy::todo)]

use std::ops::Range;

use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use spoor_model::*;
use spoor_query::Expr;
use spoor_query::text::Network;
use spoor_records::Record;
use spoor_store::{ReadError, Reader};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum SegmentError {
    #[error("cannot read the index: {0}")]
    Read(#[from] ReadError),
    #[error("cannot write the index: {0}")]
    Write(String),
    /// The segment must be rebuilt from its log files.
    #[error("segment {segment} is damaged: {cause}")]
    Corrupt { segment: SegmentId, cause: String },
    /// Written by another version of Spoor. It is not damaged.
    #[error("segment {segment} has format {version}, which this version cannot read")]
    Unsupported { segment: SegmentId, version: u8 },
}

/// One per thread, reused: it holds a megabyte or so of tables that stay in the processor's cache.
#[derive(Default)]
pub struct Builder {}

impl Builder {
    pub fn add_record(&mut self, record: &Record<'_>) {
        todo!()
    }
    /// Closes the block that holds the records added since the last call.
    pub fn end_block(&mut self, info: BlockInfo, sidecar: &[u8]) {
        todo!()
    }
    /// What `take` would return holds about this much.
    pub fn memory_bytes(&self) -> usize {
        todo!()
    }
    /// The closed blocks since the last call. Records of an unclosed block are forgotten, so dropping the
    /// result abandons a file that failed midway.
    pub fn take(&mut self) -> IndexedBlocks {
        todo!()
    }
}

/// Blocks that are in no segment yet.
#[derive(Default)]
pub struct IndexedBlocks {}

impl IndexedBlocks {
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn memory_bytes(&self) -> usize {
        todo!()
    }
    pub fn log_bytes(&self) -> u64 {
        todo!()
    }
}

/// A segment whose objects are still to be uploaded, each to `id.key(ObjectKind::Segment)`.
pub struct BuiltSegment {
    pub meta: SegmentMeta,
    pub objects: Vec<(ObjectId, Bytes)>,
}

/// Sorts and encodes on the calling thread, in about as much memory again. None if there is no block.
///
/// This is about a quarter of indexing's processor time, so a node must run several at once.
pub fn build_segment(
    inputs: Vec<IndexedBlocks>,
    environment: &Environment,
    born: Seq,
) -> Option<BuiltSegment> {
    todo!()
}

/// What to ask of the index for one filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {}

impl Plan {
    pub fn new(filter: &Expr) -> Self {
        todo!()
    }
    /// The index rules out no block for it.
    pub fn must_scan(&self) -> bool {
        todo!()
    }
    pub fn describe(&self) -> String {
        todo!()
    }
}

/// The part of a segment that a query may see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub time: TimeRange,
    /// None for all.
    pub sources: Option<Vec<SourceId>>,
    pub hidden: Vec<FileId>,
}

impl Scope {
    pub const ALL: Self = Self { time: TimeRange::ALL, sources: None, hidden: Vec::new() };
}

/// Block numbers of one segment, kept as runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSet {}

impl BlockSet {
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        std::iter::empty()
    }
    pub fn union(&self, other: &Self) -> Self {
        todo!()
    }
    pub fn intersection(&self, other: &Self) -> Self {
        todo!()
    }
    pub fn difference(&self, other: &Self) -> Self {
        todo!()
    }
}

/// In any order.
impl FromIterator<u32> for BlockSet {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        todo!()
    }
}

/// A block that may hold a match, and all that is needed to read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// Its place in the segment.
    pub number: u32,
    pub info: BlockInfo,
    pub sidecar: Sidecar,
}

/// Where a block's sidecar is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sidecar {}

impl Sidecar {
    pub fn bytes(&self) -> u64 {
        todo!()
    }
    /// One checked request, or none if the block has no sidecar.
    pub async fn read(&self, reader: &Reader) -> Result<Bytes, SegmentError> {
        todo!()
    }
    /// As `read` for each, in order, with neighbours sharing requests.
    pub async fn read_all(reader: &Reader, sidecars: &[&Sidecar]) -> Result<Vec<Bytes>, SegmentError> {
        todo!()
    }
}

/// Some candidates that are neighbours in the block table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    /// At most 256.
    pub blocks: BlockSet,
    /// Covers every one of them.
    pub time: TimeRange,
    /// Estimates, from the zone's average block.
    pub log_bytes: u64,
    pub compressed_bytes: u64,
}

/// What the index alone knows of the lines in scope that hold one address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings {
    /// Exact, for all blocks but `unread`.
    pub lines: u64,
    /// From the first to just after the last of those lines. None if there are none.
    pub seen: Option<TimeRange>,
    /// Of those lines, sorted.
    pub sources: Vec<SourceId>,
    /// Blocks left out of the above, which the caller must read and add: those that straddle a time
    /// bound, and the few that may hold the first or last line when the scope cuts some lines off.
    pub unread: Vec<Candidate>,
}

/// Making one costs no request.
pub struct SegmentReader {}

impl SegmentReader {
    pub fn new(reader: Reader, meta: &SegmentMeta) -> Result<Self, SegmentError> {
        todo!()
    }

    /// The blocks that may hold a match: one round trip for an indicator, none for a scan.
    ///
    /// A large set is narrowed to the scope's sources and files here. `blocks` has the last word.
    pub async fn probe(&self, plan: &Plan, scope: &Scope) -> Result<BlockSet, SegmentError> {
        todo!()
    }

    /// As `probe` for each plan, sharing and coalescing page reads.
    pub async fn probe_many(&self, plans: &[Plan], scope: &Scope) -> Result<Vec<BlockSet>, SegmentError> {
        todo!()
    }

    /// Those of the blocks that are in scope, newest first (by `time.to`): one round trip.
    ///
    /// Memory follows the set, so cut a set of many thousands with `zones` first.
    pub async fn blocks(&self, blocks: &BlockSet, scope: &Scope) -> Result<Vec<Candidate>, SegmentError> {
        todo!()
    }

    /// Cuts a set into pieces, newest first (by `time.to`), without those outside the scope's time.
    /// One request of 30 bytes per 256 blocks, or none in a small segment.
    pub async fn zones(&self, blocks: &BlockSet, scope: &Scope) -> Result<Vec<Zone>, SegmentError> {
        todo!()
    }

    /// For `ADDRESS | count`: the exact number of lines in scope that hold the address anywhere, but for
    /// those in the returned blocks, which straddle a time bound and must be read.
    pub async fn count_address(
        &self,
        address: spoor_query::text::Address,
        scope: &Scope,
    ) -> Result<(u64, Vec<Candidate>), SegmentError> {
        todo!()
    }

    /// For sweeps: one answer per address, sharing page reads.
    pub async fn sightings(
        &self,
        addresses: &[spoor_query::text::Address],
        scope: &Scope,
    ) -> Result<Vec<Sightings>, SegmentError> {
        todo!()
    }

    /// Every file with a block here, each once.
    pub async fn files(&self) -> Result<Vec<std::sync::Arc<FileRef>>, SegmentError> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeInput {
    pub meta: SegmentMeta,
    /// Files whose blocks the output leaves out.
    pub hidden: Vec<FileId>,
}

/// A merge, cut into tasks that may run on different machines, in any order and more than once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergePlan {}

/// What one task uploaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeOutput {}

/// The most blocks in a segment. A merge of more is refused.
pub const MAX_BLOCKS: u32 = 1 << 30;

impl MergePlan {
    /// Reads only if there is something to leave out. Each task gets about `task_bytes` of the inputs'
    /// index; inputs smaller than that in all make one task.
    pub async fn new(
        reader: &Reader,
        inputs: Vec<MergeInput>,
        removed_sources: &[SourceId],
        task_bytes: u64,
        born: Seq,
    ) -> Result<Self, SegmentError> {
        todo!()
    }
    /// Zero if no block is left.
    pub fn tasks(&self) -> usize {
        todo!()
    }
    /// Streams in under 1 GB and uploads to the reader's store under fresh names. It computes on the
    /// calling task and yields every few milliseconds, so give it a runtime that serves no queries.
    pub async fn run(
        &self,
        task: usize,
        reader: &Reader,
        environment: &Environment,
    ) -> Result<MergeOutput, SegmentError> {
        todo!()
    }
    /// Takes one output of each task, in task order. None if no block is left.
    pub fn finish(&self, outputs: Vec<MergeOutput>) -> Option<SegmentMeta> {
        todo!()
    }
}

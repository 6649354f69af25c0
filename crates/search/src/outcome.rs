//! What came of a slice. Outcomes merge, so a relay sends one for all its workers.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, SegmentId, SourceId, TimeRange};
use spoor_query::Partial;
use spoor_segment::Named;
use spoor_store::ReadError;

use crate::lines::BlockLines;
use crate::piece::Piece;
use crate::{GapCode, GapReason, Purposes};

/// A slice's table grows beyond this only in a process that its node has made room for.
pub const USUAL_TABLE_BYTES: usize = 48 << 20;

/// Accounts for every piece of its slice: each was done, is in `next`, or is in `unread`.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub lines: Vec<BlockLines>,
    pub partial: Option<Partial>,
    /// By a sweep's indicator, or by what a table's lines leave [unsettled](spoor_query::Unsettled::all_of).
    pub seen: BTreeMap<u32, Seen>,
    /// The answers of routers.
    pub routed: Vec<(ObjectId, Named)>,
    pub next: Vec<Piece>,
    pub unread: Vec<Unread>,
    pub done: Done,
    /// Why the query as a whole cannot be answered.
    pub refusal: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Done {
    pub segments: u64,
    /// All the blocks of the segments that were probed.
    pub blocks_probed: u64,
    pub blocks_found: u64,
    /// Their uncompressed size, which is an estimate where they have not been looked up.
    pub bytes_found: u64,
    pub blocks: u64,
    /// Blocks that did not need reading, since the block table had their count.
    pub blocks_counted: u64,
    pub scanned_bytes: u64,
    /// Of the blocks read.
    pub weight: u64,
    /// Pieces handed back because the store failed.
    pub store_failures: u64,
    /// It travels after the outcome, and only if the job [asks for it](crate::job::Job::tells_purposes).
    #[serde(skip)]
    pub requests: Purposes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seen {
    pub lines: u64,
    pub time: TimeRange,
    pub sources: BTreeSet<SourceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unread {
    pub segment: SegmentId,
    /// None for every source of the segment.
    pub source: Option<SourceId>,
    pub time: TimeRange,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("log file {key}: {trouble}")]
    File { key: String, trouble: String },
    /// Collected, if the segment is no longer live, and otherwise lost.
    #[error("part of the index is gone")]
    IndexMissing,
    #[error("part of the index is damaged: {0}")]
    IndexDamaged(String),
    #[error("reading it crashed every worker that tried")]
    Crashed,
    #[error("no worker made progress on it before the deadline")]
    Stalled,
    #[error("over the scan limit; narrow the query, or raise the limit for it")]
    OverLimit,
    /// The store or the nodes could not be reached.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Other(String),
}

impl Cause {
    pub fn reason(&self) -> GapReason {
        let code = match self {
            // Nodes of format 5 send a file's trouble as text.
            Self::File { trouble, .. } if *trouble == ReadError::Missing.to_string() => GapCode::FileDeleted,
            Self::File { trouble, .. } if *trouble == ReadError::Changed.to_string() => GapCode::FileChanged,
            Self::File { .. } => GapCode::FileUnreadable,
            Self::IndexMissing => GapCode::IndexMissing,
            Self::IndexDamaged(_) => GapCode::IndexDamaged,
            Self::Crashed => GapCode::Crashed,
            Self::Stalled => GapCode::Stalled,
            Self::OverLimit => GapCode::ScanLimit,
            Self::Unavailable(_) => GapCode::Unavailable,
            Self::Other(_) => GapCode::Other,
        };
        let reason = GapReason::new(code, self.to_string());
        if let Self::File { key, .. } = self { reason.in_file(key) } else { reason }
    }

    /// What to record of a segment that it shows to be damaged.
    pub fn detail(&self) -> String {
        if let Self::IndexDamaged(detail) = self { detail.clone() } else { self.to_string() }
    }

    /// Whether other pieces are likely to fare no better.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Stalled | Self::Unavailable(_))
    }
}

impl Outcome {
    pub fn unread(pieces: &[Piece], cause: &Cause) -> Self {
        let mut outcome = Self::default();
        pieces.iter().for_each(|piece| outcome.give_up(piece, cause.clone()));
        outcome
    }

    pub fn give_up(&mut self, piece: &Piece, cause: Cause) {
        self.unread.push(Unread { segment: piece.segment, source: piece.source(), time: piece.time, cause });
        self.next.extend(piece.substitutes());
    }

    /// Narrows the blame, so that one bad record costs the answer only its own block.
    pub fn after_crashes(pieces: &[Piece]) -> Self {
        match pieces {
            [piece] if piece.suspect && !piece.can_split() => Self::unread(pieces, &Cause::Crashed),
            _ => {
                let suspects = pieces.iter().cloned().flat_map(Piece::split);
                Self {
                    next: suspects.map(|piece| Piece { suspect: true, ..piece }).collect(),
                    ..Self::default()
                }
            }
        }
    }

    pub fn has_stalled(&self) -> bool {
        self.unread.iter().any(|it| it.cause == Cause::Stalled)
    }

    pub fn found_bytes(&self) -> usize {
        self.table_bytes() + self.lines.iter().map(BlockLines::bytes).sum::<usize>()
    }

    pub fn table_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, Partial::memory_bytes)
    }

    /// The part of its size that handing pieces back can bound.
    pub fn bytes(&self) -> usize {
        self.lines.iter().map(BlockLines::bytes).sum::<usize>() + self.next_bytes()
    }

    pub fn next_bytes(&self) -> usize {
        self.next.iter().map(Piece::memory_bytes).sum()
    }

    pub fn see(
        &mut self,
        indicator: u32,
        lines: u64,
        time: TimeRange,
        sources: impl IntoIterator<Item = SourceId>,
    ) {
        let nothing = || Seen { lines: 0, time: TimeRange::EMPTY, sources: BTreeSet::new() };
        let seen = self.seen.entry(indicator).or_insert_with(nothing);
        seen.lines += lines;
        seen.time = seen.time.hull(time);
        seen.sources.extend(sources);
    }

    pub fn absorb(&mut self, other: Self) {
        self.lines.extend(other.lines);
        match (&mut self.partial, other.partial) {
            (Some(mine), Some(theirs)) => {
                if let Err(too_large) = mine.merge(theirs) {
                    (self.partial, self.refusal) = (None, Some(too_large.to_string()));
                }
            }
            (mine, theirs) => *mine = mine.take().or(theirs),
        }
        for (indicator, seen) in other.seen {
            self.see(indicator, seen.lines, seen.time, seen.sources);
        }
        self.routed.extend(other.routed);
        self.next.extend(other.next);
        self.unread.extend(other.unread);
        self.done += other.done;
        self.refusal = self.refusal.take().or(other.refusal);
    }

    pub fn encode(&self) -> Bytes {
        let encoded = match self.done.requests.total() {
            0 => postcard::to_stdvec(self),
            _ => postcard::to_stdvec(&(self, self.done.requests)),
        };
        encoded.expect("an outcome always encodes").into()
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Box<Self>> {
        let (mut outcome, rest): (Box<Self>, _) = postcard::take_from_bytes(bytes)?;
        if !rest.is_empty() {
            outcome.done.requests = postcard::from_bytes(rest)?;
        }
        Ok(outcome)
    }
}

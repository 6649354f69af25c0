//! Indexed blocks that wait to become segments, kept apart by the age of their lines.
//!
//! Only reading a file shows how old its lines are, so a batch may hold today's logs and those of years ago. In one
//! segment, and in all that it is merged into, searches of either time would pay for both.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_model::{FileRef, SegmentMeta, Source, TimeRange, Timestamp};
use spoor_segment::IndexedBlocks;

/// A block, or those of its records whose times lie together.
pub(super) struct Row {
    pub blocks: IndexedBlocks,
    pub time: TimeRange,
    pub is_stray: bool,
}

impl Row {
    /// If one of its records expires only with its file, it reaches to that time, so that merges and the ledger keep it so long.
    pub fn time_of(records: TimeRange, lasts: bool, file: &FileRef) -> TimeRange {
        if lasts { records.hull(TimeRange::at(file.version.modified)) } else { records }
    }
}

/// Where each age ends, for searches of the last day, week and month or two. Few, as each may add a segment to a batch.
const AGES: [Duration; 3] =
    [Duration::from_hours(30), Duration::from_hours(8 * 24), Duration::from_hours(64 * 24)];

/// No clock that is merely in the wrong zone is further ahead.
const AHEAD_MAX: Duration = Duration::from_hours(26);
/// Earlier times come from clocks that were never set: 1970, 1980 and 2000 are where they start.
const EARLIEST: Timestamp = Timestamp::from_seconds(978_307_200);

/// Blocks of different classes never share a segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    OfAge(usize),
    /// The audit log names every indicator that was hunted, and is in no ordinary search. In a shared segment, each
    /// count would have to tell its lines from the rest.
    Internal,
    Strays {
        are_ahead: bool,
    },
}

#[derive(Default)]
pub(super) struct PendingBlocks {
    /// Also by whether they are [copies](SegmentMeta::holds_only_copies) that must outlast their files.
    groups: BTreeMap<(Class, bool), Vec<IndexedBlocks>>,
    memory_bytes: usize,
}

impl PendingBlocks {
    pub fn add(
        &mut self,
        Row { blocks, time, is_stray }: Row,
        source: &Source,
        is_copy: bool,
        now: Timestamp,
    ) {
        self.memory_bytes += blocks.memory_bytes();
        let class = if source.is_internal() {
            Class::Internal
        } else if is_stray || time.to.since(now) > AHEAD_MAX || time.from < EARLIEST {
            Class::Strays { are_ahead: time.to > now }
        } else {
            Class::OfAge(AGES.partition_point(|&end| end <= now.since(time.to)))
        };
        self.groups.entry((class, is_copy)).or_default().push(blocks);
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The blocks of each segment, and its level.
    pub fn into_segments(self) -> impl Iterator<Item = (Vec<IndexedBlocks>, u8)> {
        self.groups.into_iter().map(|((class, is_copy), blocks)| {
            let strays = if matches!(class, Class::Strays { .. }) { SegmentMeta::STRAYS } else { 0 };
            (blocks, strays | if is_copy { SegmentMeta::COPIES } else { 0 })
        })
    }
}

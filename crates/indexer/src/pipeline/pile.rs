//! Indexed blocks that wait to become segments, kept apart by the age of their lines.
//!
//! Only reading a file shows how old its lines are, so a batch may hold today's logs and those of years ago. In one
//! segment, and in all that it is merged into, searches of either time would pay for both.

use std::time::Duration;

use spoor_segment::IndexedBlocks;

/// Where each age ends, for searches of the last day, week and month or two. Few, as each may add a segment to a batch.
const AGES: [Duration; 3] =
    [Duration::from_hours(30), Duration::from_hours(8 * 24), Duration::from_hours(64 * 24)];

#[derive(Default)]
pub(super) struct Pile {
    by_age: [Vec<IndexedBlocks>; AGES.len() + 1],
    memory_bytes: usize,
}

impl Pile {
    /// `age` is that of the newest line.
    pub fn add(&mut self, blocks: IndexedBlocks, age: Duration) {
        self.memory_bytes += blocks.memory_bytes();
        self.by_age[AGES.partition_point(|&end| end <= age)].push(blocks);
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The blocks of each segment.
    pub fn into_ages(self) -> impl Iterator<Item = Vec<IndexedBlocks>> {
        self.by_age.into_iter().filter(|blocks| !blocks.is_empty())
    }
}

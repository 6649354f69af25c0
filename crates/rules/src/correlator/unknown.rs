//! The times at which a rule may lack matches. Forgotten is not zero, so `count < 3` gets no verdict there.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::event::short_hash;

/// A group that is forgotten must take no room, so groups share these by hash.
const BUCKETS: u32 = 4096;
const RANGES_PER_BUCKET: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forgotten(BTreeMap<u32, Vec<TimeRange>>);

impl Forgotten {
    pub fn add(&mut self, group: &[String], time: TimeRange, span: Duration) {
        let ranges = self.0.entry(short_hash(&group) % BUCKETS).or_default();
        ranges.insert(ranges.partition_point(|it| it.from <= time.from), time);
        // The nearest two are joined while there are too many, or no window fits between them.
        while let Some((gap, at)) =
            (1..ranges.len()).map(|at| (ranges[at].from.since(ranges[at - 1].to), at)).min()
            && (gap < span || ranges.len() > RANGES_PER_BUCKET)
        {
            let later = ranges.remove(at);
            ranges[at - 1] = ranges[at - 1].hull(later);
        }
    }

    pub fn of(&self, group: &[String]) -> &[TimeRange] {
        if self.0.is_empty() {
            return &[];
        }
        self.0.get(&(short_hash(&group) % BUCKETS)).map_or(&[], Vec::as_slice)
    }
}

/// What one group may lack, if more matches could undo its rule's verdict.
#[derive(Clone, Copy, Default)]
pub struct Unknown<'a> {
    pub forgotten: &'a [TimeRange],
    pub unsearched: &'a [TimeRange],
}

impl Unknown<'_> {
    pub fn meets(&self, first: Timestamp, last: Timestamp) -> bool {
        let window = TimeRange::at(first).hull(TimeRange::at(last));
        self.forgotten.iter().chain(self.unsearched).any(|range| range.overlaps(window))
    }
}

//! The times at which a rule may lack matches. Forgotten is not zero, so `count < 3` gets no verdict there.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::event::short_hash;
use super::group::Group;

/// A group that is forgotten must take no room, so groups share these by hash.
const BUCKETS: u32 = 4096;
const RANGES_PER_BUCKET: usize = 8;
/// The summary is in every commit.
const RANGES_IN_SUMMARY: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forgotten {
    buckets: BTreeMap<u32, Vec<TimeRange>>,
    /// Covers everything else. It is stored apart from the windows too, in case they are lost.
    pub summary: Vec<TimeRange>,
    /// The summary of windows that were lost, which holds for every group.
    anywhere: Vec<TimeRange>,
}

impl Forgotten {
    pub fn of_summary(summary: Vec<TimeRange>) -> Self {
        Self { buckets: BTreeMap::new(), anywhere: summary.clone(), summary }
    }

    pub fn add(&mut self, group: &[String], time: TimeRange, span: Duration) {
        insert(self.buckets.entry(short_hash(&group) % BUCKETS).or_default(), time, span, RANGES_PER_BUCKET);
        self.add_to_summary(time, span);
    }

    /// Any window of the group that waits may lack matches. Whether it has one.
    pub fn add_waiting(&mut self, key: &[String], group: &Group, span: Duration) -> bool {
        let waiting = group.events.iter().filter(|event| event.is_fresh());
        waiting.map(|event| self.add(key, TimeRange::at(event.time), span)).count() > 0
    }

    /// For matches whose lack only the rules that read this one must know of.
    pub fn add_to_summary(&mut self, time: TimeRange, span: Duration) {
        insert(&mut self.summary, time, span, RANGES_IN_SUMMARY);
    }

    pub fn of(&self, group: &[String]) -> [&[TimeRange]; 2] {
        let bucket = || self.buckets.get(&(short_hash(&group) % BUCKETS));
        let own = (!self.buckets.is_empty()).then(bucket).flatten();
        [own.map_or(&[], Vec::as_slice), &self.anywhere]
    }
}

/// The nearest two are joined while there are too many, or no window fits between them.
fn insert(ranges: &mut Vec<TimeRange>, time: TimeRange, span: Duration, most: usize) {
    ranges.insert(ranges.partition_point(|it| it.from <= time.from), time);
    while let Some((gap, at)) =
        (1..ranges.len()).map(|at| (ranges[at].from.since(ranges[at - 1].to), at)).min()
        && (gap < span || ranges.len() > most)
    {
        let later = ranges.remove(at);
        ranges[at - 1] = ranges[at - 1].hull(later);
    }
}

/// The same times in as few ranges as hold them.
pub fn joined(mut ranges: Vec<TimeRange>) -> Vec<TimeRange> {
    ranges.sort();
    ranges.dedup_by(|later, kept| {
        let touches = later.from <= kept.to;
        *kept = if touches { kept.hull(*later) } else { *kept };
        touches
    });
    ranges
}

/// What one group may lack, if more matches could undo its rule's verdict.
#[derive(Clone, Copy, Default)]
pub struct Unknown<'a> {
    pub forgotten: [&'a [TimeRange]; 2],
    /// Times that were not searched, or at which an input forgot matches.
    pub missing: &'a [TimeRange],
}

impl Unknown<'_> {
    pub fn meets(&self, first: Timestamp, last: Timestamp) -> bool {
        let window = TimeRange::at(first).hull(TimeRange::at(last));
        self.forgotten.into_iter().flatten().chain(self.missing).any(|range| range.overlaps(window))
    }
}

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
    pub summary: Summary,
    /// That of windows that were lost.
    inherited: Summary,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub times: Vec<TimeRange>,
    /// A bit for each sixty-fourth of the buckets, set if one of them has any of those times.
    groups: u64,
}

fn bucket_of(group: &[String]) -> u32 {
    short_hash(&group) % BUCKETS
}

fn bit_of(bucket: u32) -> u64 {
    1 << (bucket % u64::BITS)
}

impl Forgotten {
    pub fn of_summary(summary: Summary) -> Self {
        Self { buckets: BTreeMap::new(), inherited: summary.clone(), summary }
    }

    pub fn add(&mut self, group: &[String], time: TimeRange, span: Duration) {
        let bucket = bucket_of(group);
        insert(self.buckets.entry(bucket).or_default(), time, span, RANGES_PER_BUCKET);
        self.summary.groups |= bit_of(bucket);
        self.add_to_summary(time, span);
    }

    /// For spilled groups. They learn of it from their page, unless the windows are lost first.
    pub fn add_for_a_rebuild(&mut self, time: TimeRange, span: Duration) {
        self.summary.groups = u64::MAX;
        self.add_to_summary(time, span);
    }

    /// Any window of the group that waits may lack matches. Whether it has one.
    pub fn add_waiting(&mut self, key: &[String], group: &Group, span: Duration) -> bool {
        let waiting = group.events.iter().filter(|event| event.is_fresh());
        waiting.map(|event| self.add(key, TimeRange::at(event.time), span)).count() > 0
    }

    /// For matches whose lack only the rules that read this one must know of.
    pub fn add_to_summary(&mut self, time: TimeRange, span: Duration) {
        insert(&mut self.summary.times, time, span, RANGES_IN_SUMMARY);
    }

    pub fn of(&self, group: &[String]) -> [&[TimeRange]; 2] {
        if self.summary.groups == 0 {
            return Default::default();
        }
        let bucket = bucket_of(group);
        let inherited = (self.inherited.groups & bit_of(bucket) != 0).then_some(&self.inherited.times);
        [self.buckets.get(&bucket), inherited].map(|times| times.map_or(&[][..], Vec::as_slice))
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

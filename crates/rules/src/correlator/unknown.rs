//! The times at which a rule may lack matches. Forgotten is not zero, so `count < 3` gets no verdict there.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::event::short_hash;
use super::group::Group;

/// A group that is forgotten must take no room, so groups share these by hash.
const BUCKETS: u32 = 4096;
/// Gaps between the ranges of a rule that are kept: in the past for each bucket in use and for all, and ahead.
const PAST_GAPS_PER_BUCKET: usize = 7;
const PAST_GAPS_SHARED: usize = 64;
const GAPS_AHEAD: usize = 8192;
/// Past and ahead. The summary is in every commit.
const GAPS_IN_SUMMARY: [usize; 2] = [2, 8];
/// Adding a range takes longer the more there are.
const MOST_UNTHINNED: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forgotten {
    buckets: BTreeMap<u32, Vec<TimeRange>>,
    /// Covers everything else. It is stored apart from the windows too, in case they are lost.
    pub summary: Summary,
    /// That of windows that were lost.
    inherited: Summary,
    /// A gap that ends after this may yet have live windows.
    #[serde(skip)]
    present: Option<Timestamp>,
    /// Ranges that were added since it was last thinned.
    #[serde(skip)]
    added: usize,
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
        Self { inherited: summary.clone(), summary, ..Self::default() }
    }

    pub fn add(&mut self, group: &[String], time: TimeRange, span: Duration) {
        let bucket = bucket_of(group);
        insert(self.buckets.entry(bucket).or_default(), time, span);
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
        insert(&mut self.summary.times, time, span);
        self.added += 1;
        if self.added > MOST_UNTHINNED {
            self.thin();
        }
    }

    /// By the node's clock. If that is wrong, other ranges are joined, and no verdict becomes false.
    pub fn set_present(&mut self, present: Timestamp) {
        self.present = Some(present);
    }

    /// Joins the nearest ranges while there are too many. Those of the past take no room from those ahead.
    pub fn thin(&mut self) {
        let Some(present) = self.present.filter(|_| self.added > 0) else { return };
        let most = [PAST_GAPS_SHARED + PAST_GAPS_PER_BUCKET * self.buckets.len(), GAPS_AHEAD];
        close_narrowest_gaps(self.buckets.values_mut().collect(), present, most);
        close_narrowest_gaps(vec![&mut self.summary.times], present, GAPS_IN_SUMMARY);
        self.added = 0;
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

/// Joins it with those from which no window fits between.
fn insert(ranges: &mut Vec<TimeRange>, time: TimeRange, span: Duration) {
    let start = ranges.partition_point(|it| time.from.since(it.to) >= span);
    let end = start + ranges[start..].partition_point(|it| it.from.since(time.to) < span);
    let whole = ranges[start..end].iter().fold(time, |whole, it| whole.hull(*it));
    ranges.splice(start..end, [whole]);
}

/// Leaves at most so many gaps that end by `present`, and so many that end later.
fn close_narrowest_gaps(mut lists: Vec<&mut Vec<TimeRange>>, present: Timestamp, most: [usize; 2]) {
    let gap = |list: usize, before: &TimeRange, after: &TimeRange| {
        (usize::from(after.from > present), (after.from.since(before.to), after.from, list))
    };
    let mut gaps = [Vec::new(), Vec::new()];
    for (list, ranges) in lists.iter().enumerate() {
        for (side, width) in ranges.windows(2).map(|pair| gap(list, &pair[0], &pair[1])) {
            gaps[side].push(width);
        }
    }
    let widest_closed = [0, 1].map(|side| {
        let last = gaps[side].len().checked_sub(most[side] + 1)?;
        Some(*gaps[side].select_nth_unstable(last).1)
    });
    for (list, ranges) in lists.iter_mut().enumerate() {
        ranges.dedup_by(|after, before| {
            let (side, width) = gap(list, before, after);
            let closes = Some(width) <= widest_closed[side];
            *before = if closes { before.hull(*after) } else { *before };
            closes
        });
        ranges.shrink_to(2 * ranges.len());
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
        let next =
            |ranges: &[TimeRange]| ranges.get(ranges.partition_point(|it| it.to <= window.from)).copied();
        self.forgotten
            .into_iter()
            .filter_map(next)
            .chain(self.missing.iter().copied())
            .any(|range| range.overlaps(window))
    }
}

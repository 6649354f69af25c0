//! Sets of times, as sorted ranges that do not overlap.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

/// With both ends, as a window has them.
pub fn through(first: Timestamp, last: Timestamp) -> TimeRange {
    TimeRange::at(first).hull(TimeRange::at(last))
}

pub fn widened(range: TimeRange, by: Duration) -> TimeRange {
    TimeRange { from: range.from.minus(by), to: range.to.plus(by) }
}

/// The same times in as few ranges as hold them.
pub fn joined(ranges: impl IntoIterator<Item = TimeRange>) -> Vec<TimeRange> {
    let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
    ranges.sort();
    ranges.dedup_by(|later, kept| {
        let touches = later.from <= kept.to;
        *kept = if touches { kept.hull(*later) } else { *kept };
        touches
    });
    ranges
}

pub fn overlaps(set: &[TimeRange], range: TimeRange) -> bool {
    set.get(set.partition_point(|it| it.to <= range.from)).is_some_and(|it| it.overlaps(range))
}

/// The parts of `range` that are not in the set.
pub fn without(mut range: TimeRange, set: &[TimeRange]) -> Vec<TimeRange> {
    let mut parts = Vec::new();
    for hole in set {
        parts.push(TimeRange { to: range.to.min(hole.from), ..range });
        range.from = range.from.max(hole.to);
    }
    joined(parts.into_iter().chain([range]))
}

#[test]
fn the_operations_agree_with_sets_of_instants() {
    let all = Vec::from_iter((0..36).map(|it| TimeRange { from: Timestamp(it / 6), to: Timestamp(it % 6) }));
    let holds = |set: &[TimeRange], time| set.iter().any(|it| it.contains(Timestamp(time)));
    for (&a, &b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        let set = joined([a, b]);
        for &range in &all {
            let rest = without(range, &set);
            let is_left = |time| holds(&[range], time) && !holds(&[a, b], time);
            assert!((0..6).all(|time| holds(&rest, time) == is_left(time)));
            assert_eq!(overlaps(&set, range), a.overlaps(range) || b.overlaps(range));
        }
    }
}

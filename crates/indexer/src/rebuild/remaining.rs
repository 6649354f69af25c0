//! What a round of rebuilding has still to do for each segment, as policy with no I/O.
//!
//! Each file with lines in a damaged segment is in the queue, is under way, was left out with its stalled source, could
//! not be read, or has been replaced. A segment may go once none of the first four can reach into its time.

use std::collections::BTreeMap;

use spoor_catalog::Unrebuilt;
use spoor_model::{SegmentId, SegmentMeta, SourceId, TimeRange, Timestamp};

use super::damage::Held;

pub(super) type OrderId = u64;

/// For each segment and source. Every node holds them.
const RANGES_MAX: usize = 32;

/// Keeps them sorted and apart. Of too many, the nearest two become one.
fn add(times: &mut Vec<TimeRange>, time: TimeRange) {
    let time = times.extract_if(.., |it| it.overlaps(time)).fold(time, TimeRange::hull);
    times.insert(times.partition_point(|it| it.from < time.from), time);
    if times.len() > RANGES_MAX
        && let Some(at) = (1..times.len()).min_by_key(|&at| times[at].from.since(times[at - 1].to))
    {
        times[at - 1].to = times.remove(at).to;
    }
}

#[derive(Default)]
pub(super) struct Remaining {
    /// For each segment and order, the time from which that order has no line there.
    under_way: BTreeMap<(SegmentId, OrderId), Timestamp>,
    orders: OrderId,
    unreadable: BTreeMap<SegmentId, BTreeMap<SourceId, Vec<TimeRange>>>,
    /// Where the queue stood when it began to drop each source's files.
    left_out: BTreeMap<SourceId, Timestamp>,
}

impl Remaining {
    pub fn begin(&mut self, files: &[Held]) -> OrderId {
        self.orders += 1;
        for (segment, time) in files.iter().flat_map(|file| &file.holders) {
            let until = self.under_way.entry((*segment, self.orders)).or_insert(time.to);
            *until = time.to.max(*until);
        }
        self.orders
    }

    pub fn end(&mut self, order: OrderId, not_replaced: &[Held]) {
        self.under_way.retain(|(_, of), _| *of != order);
        for Held { entry, holders } in not_replaced {
            for (segment, time) in holders {
                let of_segment = self.unreadable.entry(*segment).or_default();
                add(of_segment.entry(entry.file.source).or_default(), *time);
            }
        }
    }

    pub fn leave_out(&mut self, source: SourceId, queued_until: Timestamp) {
        self.left_out.entry(source).or_insert(queued_until);
    }

    pub fn of(&self, segment: &SegmentMeta, queued_until: Option<Timestamp>) -> Unrebuilt {
        let under_way = self.under_way.range((segment.id, 0)..=(segment.id, OrderId::MAX));
        let untried = under_way.map(|(_, until)| *until).chain(queued_until).max();
        let mut in_detail = self.unreadable.get(&segment.id).cloned().unwrap_or_default();
        for (source, &to) in &self.left_out {
            let time = segment.time.intersect(TimeRange { from: Timestamp::MIN, to });
            if !time.is_empty() && segment.sources.binary_search(source).is_ok() {
                add(in_detail.entry(*source).or_default(), time);
            }
        }
        let hull = |times: &[TimeRange]| times.iter().copied().fold(TimeRange::EMPTY, TimeRange::hull);
        let unreadable = in_detail.iter().map(|(source, times)| (*source, hull(times))).collect();
        in_detail.retain(|_, times| times.len() > 1);
        match untried {
            Some(before) if before >= segment.time.to => Unrebuilt::ALL,
            Some(before) if before > segment.time.from => Unrebuilt { before, unreadable, in_detail },
            _ => Unrebuilt { unreadable, in_detail, ..Unrebuilt::NOTHING },
        }
    }
}

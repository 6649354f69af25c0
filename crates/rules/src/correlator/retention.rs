//! The only way in which a match is forgotten: the retention of alerts, if one is set, has passed it.

use spoor_model::{TimeRange, Timestamp};

use super::event::Event;
use super::group::{Group, Stretch};
use super::pieces::{time_of, units};
use super::ranges::through;
use crate::counting::Counting;

#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    /// By the stopwatch, which no wrong clock puts forward.
    pub arrived_by: Timestamp,
    /// What is dated later stays, so that all that is forgotten lies in the past and withholds no live verdict.
    pub dated_before: Timestamp,
}

impl Expiry {
    /// Gives the times of what went.
    pub fn apply(self, group: &mut Group, rule: &Counting) -> TimeRange {
        let mut forgotten = TimeRange::EMPTY;
        let mut goes = |arrived: Timestamp, time: TimeRange| {
            let goes = arrived <= self.arrived_by && time.to <= self.dated_before;
            forgotten = if goes { forgotten.hull(time) } else { forgotten };
            goes
        };
        group.put_in_order(rule);
        let mut stays = Vec::new();
        for unit in units(&group.events, rule) {
            let arrived = unit.iter().map(|it| it.arrived).fold(Timestamp::MIN, Timestamp::max);
            let is_gone = !unit.iter().any(Event::is_fresh) && goes(arrived, time_of(unit, rule));
            stays.resize(stays.len() + unit.len(), !is_gone);
        }
        let mut stays = stays.into_iter();
        group.retain(|_| stays.next().unwrap_or(true));
        if let Some(packed) = &mut group.packed {
            packed.payments.retain(|chunk| !goes(chunk.arrived, through(chunk.first, chunk.last)));
            // A repeat starts no window unless a match that stands for it follows within a span.
            packed.repeats.retain(|first, last| {
                let next = group.events.get(group.events.partition_point(|event| event.time < first));
                last >= self.dated_before || next.is_some_and(|event| event.time <= last.plus(rule.span))
            });
        }
        let mut alerted = std::mem::take(&mut group.alerted);
        // While a match that it mutes is kept, a late one would raise the same alert again.
        let mutes_a_match = |stretch: &Stretch| {
            let next = group.events.partition_point(|event| event.time < stretch.first);
            group.events.get(next).is_some_and(|event| event.time <= stretch.last)
                || group
                    .packed_payments()
                    .iter()
                    .any(|it| it.first <= stretch.last && stretch.first <= it.last)
        };
        alerted.0.retain(|it| mutes_a_match(it) || !goes(it.at, through(it.first, it.last)));
        group.alerted = alerted;
        forgotten
    }
}

//! What is forgotten: matches that are old, and what does not fit.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

use super::event::{Event, Kind};
use super::group::{Group, Stretch};
use super::spill::Groups;
use super::state::RuleState;
use super::waiting::windows;
use super::weight::{bare_bytes, group_bytes};
use crate::counting::Counting;

/// From the first to be pushed out to the last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    /// A backfill must not push out live counts. It goes newest first, and only its newest lines meet live ones.
    Historical {
        time: Timestamp,
    },
    Live {
        arrived: Timestamp,
        time: Timestamp,
    },
    Alert {
        at: Timestamp,
    },
}

impl Worth {
    fn of(event: &Event) -> Self {
        match event.kind {
            Kind::Historical => Self::Historical { time: event.time },
            Kind::Live => Self::Live { arrived: event.arrived, time: event.time },
        }
    }
}

/// What is forgotten together: a window that waits goes whole, so that the next still opens where it did.
fn units<'a>(events: &'a mut [Event], rule: &Counting) -> impl Iterator<Item = &'a mut [Event]> + use<'a> {
    windows(events, unit_span(rule))
}

fn unit_span(rule: &Counting) -> Duration {
    if rule.is_threshold() { Duration::ZERO } else { rule.span }
}

impl RuleState {
    pub fn bytes(&self) -> usize {
        self.groups.iter().map(|(key, group)| group_bytes(key, group)).sum()
    }

    /// Forgets what had arrived by `limit` and has had its verdict. Whether there was any.
    pub fn forget_old(&mut self, rule: &Counting, limit: Timestamp) -> bool {
        let is_old = |unit: &[Event]| unit.iter().all(|event| event.arrived <= limit && !event.is_fresh());
        self.forget(rule, false, is_old, |stretch| stretch.at <= limit) > 0
    }

    /// Forgets groups that were spilled.
    pub fn give_up(&mut self, rule: &Counting, groups: Groups) {
        let kept = std::mem::replace(&mut self.groups, groups);
        self.overflow += self.forget(rule, true, |_| true, |_| true);
        self.groups = kept;
    }

    /// Forgets what is worth least, until the rest takes no more than `room`.
    pub fn shrink_to(&mut self, rule: &Counting, mut room: usize) {
        let worth = |unit: &[Event]| unit.iter().map(Worth::of).max();
        let mut kept = Vec::new();
        for (key, group) in &mut self.groups {
            group.put_in_order(rule);
            group.events.shrink_to_fit();
            group.alerted.0.shrink_to_fit();
            let start = kept.len();
            let each = size_of::<Event>() + group.bytes_of_repeats().div_ceil(group.events.len().max(1));
            kept.extend(units(&mut group.events, rule).map(|unit| (worth(unit), unit.len() * each)));
            kept.extend(group.packed_payments().iter().map(|it| (worth(&[it.as_a_match()]), it.bytes())));
            kept.extend(
                group.alerted.0.iter().map(|it| (Some(Worth::Alert { at: it.at }), size_of::<Stretch>())),
            );
            if let Some((_, bytes)) = kept[start..].iter_mut().max() {
                *bytes += bare_bytes(key);
            }
        }
        // All matches of a file may have one time, so of equals only as many go as must.
        kept.sort_unstable_by_key(|&(worth, bytes)| (std::cmp::Reverse(worth), bytes));
        let fits = |(_, bytes): &(_, usize)| room.checked_sub(*bytes).inspect(|left| room = *left).is_some();
        let fitting = kept.iter().copied().take_while(fits).count();
        let Some(&(limit, _)) = kept.get(fitting) else { return };
        let spared = std::cell::Cell::new(kept[..fitting].iter().filter(|(it, _)| *it == limit).count());
        drop(kept);
        let goes = |worth: Option<Worth>| match spared.get() {
            left @ 1.. if worth == limit => {
                spared.set(left - 1);
                false
            }
            _ => worth <= limit,
        };
        self.overflow +=
            self.forget(rule, true, |unit| goes(worth(unit)), |it| goes(Some(Worth::Alert { at: it.at })));
        self.groups.values_mut().for_each(|group| group.events.shrink_to_fit());
    }

    /// How many matches and alerts went.
    fn forget(
        &mut self,
        rule: &Counting,
        is_early: bool,
        unit_goes: impl Fn(&[Event]) -> bool,
        stretch_goes: impl Fn(&Stretch) -> bool,
    ) -> u64 {
        // With fewer matches a threshold is only harder to reach, unless they were refunds.
        let matters = |it: &Event| !rule.is_threshold() || it.is_refund(rule);
        let mut count = 0;
        self.groups.retain(|key, group| {
            group.put_in_order(rule);
            let size =
                |group: &Group| group.events.len() + group.packed_payments().len() + group.alerted.0.len();
            let (before, mut stays) = (size(group), Vec::new());
            for unit in units(&mut group.events, rule) {
                let goes = unit_goes(unit);
                stays.resize(stays.len() + unit.len(), !goes);
                // A late match anywhere in a forgotten window belongs with the matches that it had.
                let time =
                    TimeRange::at(unit[0].time).hull(TimeRange::at(unit[0].time.plus(unit_span(rule))));
                if goes && unit.iter().any(matters) {
                    self.forgotten.add(key, time, rule.span);
                } else if goes && is_early {
                    self.forgotten.add_to_summary(time, rule.span);
                }
            }
            let mut stays = stays.into_iter();
            group.retain(|_| stays.next().unwrap_or(true));
            group.drop_lone_repeats(rule);
            if let Some(packed) = &mut group.packed {
                packed.payments.retain(|chunk| !unit_goes(&[chunk.as_a_match()]));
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
            alerted.0.retain(|stretch| !stretch_goes(stretch) || (!is_early && mutes_a_match(stretch)));
            group.alerted = alerted;
            count += (before - size(group)) as u64;
            !group.is_empty()
        });
        count
    }
}

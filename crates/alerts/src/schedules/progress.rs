//! Which periods of a scheduled rule have been judged. No I/O.
//!
//! Each enabled rule has a register, which the commit that saves the rule makes, and the one that stops it deletes. A
//! period is known by its end.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, SEVENTH, Snapshot};
use spoor_model::{TimeRange, Timestamp};
use spoor_rules::{Rule, RuleSet, Schedule};

use super::rejudging::Rejudging;
use super::stretches::Stretches;
use crate::stored::{Trailing, encode};

pub(crate) const PREFIX: &str = spoor_catalog::SCHEDULED_RULES;
/// Every node holds them. Beyond this the oldest is given up.
const STRETCHES_MAX: usize = 1_000;
const REASON_BYTES_MAX: usize = 400;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RuleProgress {
    /// Each period that ends by then has been judged, or is owed.
    pub tried_through: Timestamp,
    /// Those that no complete answer has judged.
    owed: Stretches,
    given_up: u64,
    /// Why the last attempt that failed did. Empty once all are judged.
    pub reason: String,
    /// From format 7 on.
    #[serde(skip_serializing_if = "Trailing::is_default")]
    pub rejudging: Trailing<Option<Rejudging>>,
}

/// What a commit of these rules must include. A rule's first period is the one that `now` is in.
pub(crate) fn registers_for(
    rules: &RuleSet,
    snapshot: &Snapshot,
    now: Timestamp,
    format: u16,
) -> Vec<RegisterUpdate> {
    let first_progress = |rule: &Rule| {
        let schedule = rule.schedule().filter(|_| rule.is_enabled())?;
        let rejudging = Trailing((format >= SEVENTH).then(|| Rejudging::new(schedule, now, Timestamp::MIN)));
        let progress = RuleProgress { tried_through: now, rejudging, ..RuleProgress::default() };
        Some((register_of(&rule.info().id), encode(&progress)))
    };
    exactly(PREFIX, rules.rules().iter().filter_map(first_progress).collect(), snapshot)
}

/// Leaves just these registers under the prefix. Only those that are new get their value.
pub(crate) fn exactly(
    prefix: &str,
    mut wanted: BTreeMap<String, Vec<u8>>,
    snapshot: &Snapshot,
) -> Vec<RegisterUpdate> {
    let stopped = snapshot.registers(prefix).filter(|(name, _)| wanted.remove(*name).is_none());
    let mut updates = Vec::from_iter(stopped.map(|(name, it)| RegisterUpdate::delete(name, it.version)));
    updates.extend(wanted.into_iter().map(|(name, value)| RegisterUpdate::set(name, None, value)));
    updates
}

pub(crate) fn register_of(rule: &str) -> String {
    format!("{PREFIX}{rule}")
}

impl RuleProgress {
    /// The newest period that is owed and ends before this time.
    pub fn owed_before(&self, schedule: &Schedule, time: Timestamp) -> Option<Timestamp> {
        self.owed.last_before(schedule, time)
    }

    /// If this period is owed, so are all that end after this time and before it.
    pub fn owed_since(&self, end: Timestamp) -> Option<Timestamp> {
        self.owed.start_of(end)
    }

    fn owes(&self, schedule: &Schedule, end: Timestamp) -> bool {
        self.owed_before(schedule, TimeRange::at(end).to) == Some(end)
    }

    pub fn first_owed(&self, schedule: &Schedule) -> Option<Timestamp> {
        self.owed.first_after(schedule, Timestamp::MIN)
    }

    pub fn not_judged(&self, schedule: &Schedule) -> u64 {
        self.given_up + self.owed.count(schedule)
    }

    /// Whether some period that the other takes for judged may not be so here.
    pub fn owes_more_than(&self, other: &Self) -> bool {
        self.owed != other.owed || self.tried_through < other.tried_through
    }

    pub fn note_judged(&mut self, schedule: &Schedule, end: Timestamp) {
        self.tried_through = self.tried_through.max(end);
        self.owed.remove(schedule, end);
        self.given_up += self.owed.cut_to(schedule, STRETCHES_MAX);
        if self.not_judged(schedule) == 0 {
            self.reason.clear();
        }
    }

    pub fn note_failed(&mut self, schedule: &Schedule, end: Timestamp, reason: &str) {
        self.reason = reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].to_owned();
        if end > self.tried_through {
            self.owed.add(std::mem::replace(&mut self.tried_through, end), end);
        } else if !self.owes(schedule, end) {
            self.owed.add(schedule.end_before(end), end);
        }
        self.given_up += self.owed.cut_to(schedule, STRETCHES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn every(seconds: u32) -> Schedule {
        let text = format!("id: r\nschedule: {seconds}s\nwindow: 1h\nquery: x");
        Rule::restore(&text, 1).unwrap().schedule().unwrap().clone()
    }

    fn owed(progress: &RuleProgress, schedule: &Schedule) -> Vec<i64> {
        let before = |time: &Timestamp| progress.owed_before(schedule, *time);
        let ends = Vec::from_iter(std::iter::successors(before(&Timestamp::MAX), before));
        assert_eq!(progress.not_judged(schedule), ends.len() as u64 + progress.given_up);
        assert_eq!(progress.first_owed(schedule), ends.last().copied());
        ends.into_iter().rev().map(Timestamp::seconds).collect()
    }

    #[test]
    fn a_period_is_owed_until_it_is_judged_whatever_the_schedule_becomes() {
        let (at, schedule) = (Timestamp::from_seconds, every(10));
        let mut progress = RuleProgress { tried_through: at(3), ..RuleProgress::default() };
        for end in [10, 20, 30, 40, 50] {
            match end {
                40 => progress.note_judged(&schedule, at(end)),
                _ => progress.note_failed(&schedule, at(end), "a gap"),
            }
        }
        assert_eq!(owed(&progress, &schedule), [10, 20, 30, 50]);
        progress.note_judged(&schedule, at(20));
        progress.note_failed(&schedule, at(30), "a gap");
        assert_eq!(owed(&progress, &schedule), [10, 30, 50]);
        assert_eq!(owed(&progress, &every(3600)), [10, 30, 50]);
        assert_eq!(owed(&progress, &every(7)), [7, 10, 21, 28, 30, 42, 49, 50]);
        [30, 50, 10].into_iter().for_each(|end| progress.note_judged(&every(3600), at(end)));
        assert_eq!(progress, RuleProgress { tried_through: at(50), ..RuleProgress::default() });
    }

    #[test]
    fn periods_that_are_given_up_still_count_as_not_judged() {
        let (schedule, mut progress) = (every(1), RuleProgress::default());
        for end in (1..=STRETCHES_MAX as i64 + 5).map(|it| 2 * it) {
            progress.note_judged(&schedule, Timestamp::from_seconds(end - 1));
            progress.note_failed(&schedule, Timestamp::from_seconds(end), "a gap");
        }
        assert_eq!((owed(&progress, &schedule).len(), progress.given_up), (STRETCHES_MAX, 5));
    }
}

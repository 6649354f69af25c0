//! Which periods of a scheduled rule have been judged. No I/O.
//!
//! Each enabled rule has a register, which the commit that saves the rule makes, and the one that stops it deletes. A
//! period is known by its end.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Snapshot};
use spoor_model::Timestamp;
use spoor_rules::{RuleSet, Schedule};

use crate::stored::encode;

pub(crate) const PREFIX: &str = "scheduled-rules/";
/// Every node holds them. Beyond this the oldest is given up.
const STRETCHES_MAX: usize = 1_000;
const REASON_BYTES_MAX: usize = 400;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RuleProgress {
    /// Each period that ends by then has been judged, or is owed.
    pub tried_through: Timestamp,
    /// Oldest first. Each has the periods that end after its first time, and the last ends at its second, whatever
    /// the schedule has become.
    owed: Vec<(Timestamp, Timestamp)>,
    given_up: u64,
    /// Why the last attempt that failed did. Empty once all are judged.
    pub reason: String,
}

/// What a commit of these rules must include. A rule's first period is the one that `now` is in.
pub(crate) fn registers_for(rules: &RuleSet, snapshot: &Snapshot, now: Timestamp) -> Vec<RegisterUpdate> {
    let running = rules.rules().iter().filter(|rule| rule.is_enabled() && rule.schedule().is_some());
    let names = BTreeSet::from_iter(running.map(|rule| register_of(&rule.info().id)));
    exactly(PREFIX, names, snapshot, &encode(&RuleProgress { tried_through: now, ..RuleProgress::default() }))
}

/// Leaves just these registers under the prefix. Those that are new have this value.
pub(crate) fn exactly(
    prefix: &str,
    mut names: BTreeSet<String>,
    snapshot: &Snapshot,
    value: &[u8],
) -> Vec<RegisterUpdate> {
    let stopped = snapshot.registers(prefix).filter(|(name, _)| !names.remove(*name));
    let mut updates = Vec::from_iter(stopped.map(|(name, it)| RegisterUpdate::delete(name, it.version)));
    updates.extend(names.into_iter().map(|name| RegisterUpdate::set(name, None, value.to_vec())));
    updates
}

pub(crate) fn register_of(rule: &str) -> String {
    format!("{PREFIX}{rule}")
}

impl RuleProgress {
    /// The newest period that is owed and ends before this time.
    pub fn owed_before(&self, schedule: &Schedule, time: Timestamp) -> Option<Timestamp> {
        self.owed.iter().rev().find_map(|&(after, through)| {
            Some(if through < time { through } else { schedule.end_before(time) }).filter(|end| *end > after)
        })
    }

    pub fn first_owed(&self, schedule: &Schedule) -> Option<Timestamp> {
        self.owed.first().map(|&(after, through)| schedule.end_after(after).min(through))
    }

    pub fn not_judged(&self, schedule: &Schedule) -> u64 {
        self.given_up + self.owed.iter().map(|stretch| periods_in(schedule, *stretch)).sum::<u64>()
    }

    pub fn note_judged(&mut self, schedule: &Schedule, end: Timestamp) {
        self.tried_through = self.tried_through.max(end);
        if let Some(at) = self.owed.iter().position(|&(after, through)| after < end && end <= through) {
            let (after, through) = self.owed[at];
            let rest = [(after, schedule.end_before(end)), (end, through)];
            self.owed.splice(at..=at, rest.into_iter().filter(|(after, through)| after < through));
            self.keep_within_limit(schedule);
        }
        if self.not_judged(schedule) == 0 {
            self.reason.clear();
        }
    }

    pub fn note_failed(&mut self, schedule: &Schedule, end: Timestamp, reason: &str) {
        self.reason = reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].to_owned();
        if end <= self.tried_through {
            return;
        }
        match self.owed.last_mut() {
            Some((_, through)) if *through == self.tried_through => *through = end,
            _ => self.owed.push((self.tried_through, end)),
        }
        self.tried_through = end;
        self.keep_within_limit(schedule);
    }

    fn keep_within_limit(&mut self, schedule: &Schedule) {
        if self.owed.len() > STRETCHES_MAX {
            self.given_up += periods_in(schedule, self.owed.remove(0));
        }
    }
}

fn periods_in(schedule: &Schedule, (after, through): (Timestamp, Timestamp)) -> u64 {
    let between = schedule.end_before(through).since(schedule.end_by(after));
    1 + (between.as_nanos() / schedule.every.as_nanos()) as u64
}

#[cfg(test)]
mod tests {
    use spoor_rules::Rule;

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

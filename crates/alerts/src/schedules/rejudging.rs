//! Which of a rule's periods are to be judged again, since lines have come late or rows were withheld. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};
use spoor_rules::Schedule;

use super::stretches::Stretches;

/// How long after its end a period can be reopened, unless two of the rule's periods take longer.
pub(crate) const REACH: Duration = Duration::from_hours(7 * 24);
/// Every node holds them.
const STRETCHES_MAX: usize = 200;
const WITHHELD_MAX: usize = 1_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rejudging {
    /// A period that ends by then is not reopened. The rule did not run, or format 6 judged it and left no note.
    after: Timestamp,
    /// Format 6 may have judged these in a history that a restore has lost, so their rows keep its IDs.
    pub old_ids_through: Timestamp,
    pub reopened: Stretches,
    /// The periods with rows that missing lines could undo, each with when those are raised all the same.
    pub withheld: BTreeMap<Timestamp, Timestamp>,
    /// When lines last came for periods beyond the reach.
    pub too_late_at: Option<Timestamp>,
    /// The rule's `schedule` and `window`.
    cut: (Duration, Duration),
    /// The last period under other ones, and the longest window of those.
    recut: Option<(Timestamp, Duration)>,
}

impl Rejudging {
    pub fn new(schedule: &Schedule, after: Timestamp, old_ids_through: Timestamp) -> Self {
        let (reopened, withheld, too_late_at, recut) = Default::default();
        let cut = (schedule.every, schedule.window);
        Self { after, old_ids_through, reopened, withheld, too_late_at, cut, recut }
    }

    pub fn starts_after(&self) -> Timestamp {
        self.after
    }

    pub fn follow(&mut self, schedule: &Schedule, tried_through: Timestamp) {
        let (every, window) = std::mem::replace(&mut self.cut, (schedule.every, schedule.window));
        if (every, window) != self.cut {
            self.recut = Some((tried_through, self.recut.map_or(window, |(_, longest)| longest.max(window))));
        }
    }

    /// The ends of the periods whose alerts count as this one's. Before a change of the schedule, others had its lines.
    pub fn ends_alike(&self, time: TimeRange) -> TimeRange {
        match self.recut {
            Some((last, window)) if time.to <= last => TimeRange {
                from: TimeRange::at(time.from).to,
                to: TimeRange::at(last).to.min(time.to.plus(window)),
            },
            _ => TimeRange::at(time.to),
        }
    }

    /// Live lines of these times have been indexed.
    pub fn reopen(
        &mut self,
        schedule: &Schedule,
        lines: TimeRange,
        tried_through: Timestamp,
        now: Timestamp,
    ) {
        let after = lines.from.max(self.after);
        let through = schedule.end_by(tried_through).min(schedule.end_before(lines.to.plus(schedule.window)));
        let reach = now.minus(REACH.max(2 * schedule.every));
        if after < through.min(schedule.end_by(reach)) {
            self.too_late_at = Some(now);
        }
        self.reopened.add(after.max(reach), through);
        self.reopened.join_to(STRETCHES_MAX);
    }

    pub fn note_searched(&mut self, schedule: &Schedule, end: Timestamp) {
        self.reopened.remove(schedule, end);
        self.reopened.join_to(STRETCHES_MAX);
    }

    /// One that finds no room is still owed, and is withheld when its turn comes again.
    pub fn withhold(&mut self, end: Timestamp, until: Timestamp) {
        if self.withheld.len() < WITHHELD_MAX {
            self.withheld.entry(end).or_insert(until);
        }
    }
}

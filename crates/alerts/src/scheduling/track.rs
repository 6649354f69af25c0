//! What the duty holds of one rule between commits, and which of its periods is next. No I/O.

use std::collections::{BTreeMap, VecDeque};
use std::iter::successors;
use std::time::Duration;

use spoor_model::{Seq, TimeRange, Timestamp};
use spoor_rules::{Rule, Schedule};
use tokio::time::Instant;

use super::judge::{Outcome, Task};
use super::search::PeriodFailure;
use crate::batch::JudgedPeriod;
use crate::schedules::{Rejudging, RuleProgress};

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE_MIN: Duration = Duration::from_secs(10);
const HINDERED_MAX: usize = 1_000;
/// How long rows that missing lines could undo wait for those, before they are raised as unconfirmed.
const PATIENCE: Duration = Duration::from_mins(10);
/// How long the lag may hold up a period. A verdict that missing lines could undo sits out a backlog.
const LAG_PATIENCE: Duration = Duration::from_mins(1);
const LAG_PATIENCE_IF_UNDOABLE: Duration = Duration::from_hours(1);
/// Late lines keep coming for minutes, so a period is reopened at most once in this time, or in one `schedule`.
const GATHER: Duration = Duration::from_mins(1);
/// Reopened periods take at most one part in so many of a rule's time, though a second's worth at once.
const LATE_SHARE: u32 = 4;
const LATE_BURST: Duration = Duration::from_secs(1);
/// A rule may have lacked memory only for a moment, so after this many it runs beside the others again.
const LARGE_FOR_PERIODS: u32 = 50;

#[derive(Clone, Copy)]
pub(super) struct Times {
    pub now: Timestamp,
    /// All that had landed in the rule's sources by then has been indexed.
    pub indexed_through: Timestamp,
}

pub(super) struct Track {
    rule: Rule,
    /// Of its register.
    pub version: Seq,
    stored: RuleProgress,
    pub progress: RuleProgress,
    /// The periods with alerts that `progress` has and the register lacks.
    pub unrecorded: Vec<JudgedPeriod>,
    retry: Retry,
    /// Owed for a fault that may pass. A lasting gap can leave thousands owed, and these must not wait behind them.
    hindered: VecDeque<Timestamp>,
    late: Late,
    /// Why the last period was searched. The reasons take turns.
    last_cause: Cause,
    has_newest_failed: bool,
    search: Option<Search>,
    large_until: Instant,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    New,
    Reopened,
    Withheld,
    Owed,
}

/// The one under way.
struct Search {
    end: Timestamp,
    started: Instant,
    /// Lines have come that its snapshot may lack.
    is_outdated: bool,
}

/// It goes round the periods that are owed, newest first, so that one which can never be judged holds up no other.
struct Retry {
    at: Instant,
    pause: Duration,
    before: Timestamp,
    /// Every other try is of a hindered period.
    takes_hindered: bool,
}

impl Retry {
    fn after(pause: Duration) -> Self {
        Self { at: Instant::now() + pause, pause: FIRST_PAUSE, before: Timestamp::MAX, takes_hindered: true }
    }
}

/// Paces the reopened periods.
struct Late {
    at: Instant,
    /// Since when there have been any.
    since: Option<Timestamp>,
    /// Those that were just searched again, and until when they rest.
    resting: BTreeMap<Timestamp, Instant>,
    /// The two ends take turns, so that neither a steady trickle nor a long stretch holds up the other.
    takes_oldest: bool,
}

impl Track {
    pub fn new(rule: Rule, version: Seq, progress: RuleProgress) -> Self {
        Self {
            rule,
            version,
            stored: progress.clone(),
            progress,
            unrecorded: Vec::new(),
            retry: Retry::after(Duration::ZERO),
            hindered: VecDeque::new(),
            late: Late { at: Instant::now(), since: None, resting: BTreeMap::new(), takes_oldest: false },
            last_cause: Cause::New,
            has_newest_failed: false,
            search: None,
            large_until: Instant::now(),
        }
    }

    pub fn rule(&self) -> &Rule {
        &self.rule
    }

    /// Whether its search has lately lacked memory.
    pub fn is_large(&self) -> bool {
        Instant::now() < self.large_until
    }

    /// Whether the rule has changed. Its new text may mend what failed.
    pub fn follow(&mut self, rule: &Rule, now: Timestamp, can_rejudge: bool) -> bool {
        let has_changed = rule.info().version != self.rule.info().version;
        if has_changed {
            (self.rule, self.retry) = (rule.clone(), Retry::after(Duration::ZERO));
        }
        if let Some(schedule) = self.rule.schedule().filter(|_| can_rejudge) {
            let RuleProgress { tried_through, rejudging, .. } = &mut self.progress;
            let rejudging = rejudging.0.get_or_insert_with(|| Rejudging::new(schedule, *tried_through, now));
            rejudging.follow(schedule, *tried_through);
            // A clock that was ahead has had periods judged before they happened. To judge one twice harms nobody.
            if *tried_through > now {
                *tried_through = schedule.end_by(now).max(rejudging.starts_after()).min(*tried_through);
            }
        }
        has_changed
    }

    /// Live lines of these times have been indexed in one of its sources.
    pub fn note_arrival(&mut self, lines: TimeRange, now: Timestamp) {
        let (Some(schedule), Some(rejudging)) = (self.rule.schedule(), &mut self.progress.rejudging.0) else {
            return;
        };
        if let Some(Search { end, is_outdated, .. }) = &mut self.search {
            *is_outdated |= lines.overlaps(TimeRange { from: end.minus(schedule.window), to: *end });
        }
        rejudging.reopen(schedule, lines, self.progress.tried_through, now);
        if !rejudging.reopened.is_empty() {
            self.late.since.get_or_insert(now);
        }
    }

    pub fn next_period(&self, times: Times) -> Option<(Timestamp, Cause)> {
        const TURNS: [Cause; 4] = [Cause::New, Cause::Reopened, Cause::Withheld, Cause::Owed];
        let (schedule, last) = (self.rule.schedule()?, TURNS.iter().position(|it| *it == self.last_cause)?);
        let mut causes = TURNS.into_iter().cycle().skip(last + 1).take(TURNS.len());
        causes.find_map(|cause| {
            let end = self.next_for(cause, schedule, times)?;
            // A search must find the alerts of the one before in the ledger.
            let ends = self.ends_alike(schedule, end).unwrap_or(TimeRange::EMPTY);
            (!self.unrecorded.iter().any(|it| ends.contains(it.time.to))).then_some((end, cause))
        })
    }

    fn next_for(
        &self,
        cause: Cause,
        schedule: &Schedule,
        Times { now, indexed_through }: Times,
    ) -> Option<Timestamp> {
        let (progress, rejudging) = (&self.progress, self.progress.rejudging.0.as_ref());
        let patience = if schedule.can_be_undone() { LAG_PATIENCE_IF_UNDOABLE } else { LAG_PATIENCE };
        let waited_through = rejudging.map_or(indexed_through, |_| indexed_through.max(now.minus(patience)));
        match cause {
            Cause::New => Some(schedule.end_after(progress.tried_through))
                .filter(|end| end.plus(schedule.delay) <= waited_through),
            Cause::Reopened => {
                // Late lines may be spread over files that have landed together.
                let awaits_more = schedule.can_be_undone() && self.late.since > Some(waited_through);
                let (reopened, Late { at, resting, takes_oldest, .. }) = (&rejudging?.reopened, &self.late);
                let is_ready = |end: &Timestamp| {
                    *end <= progress.tried_through
                        && resting.get(end).is_none_or(|until| *until <= Instant::now())
                };
                let next = |end: &Timestamp| match takes_oldest {
                    true => reopened.first_after(schedule, *end).filter(|end| *end <= progress.tried_through),
                    false => reopened.last_before(schedule, *end),
                };
                let start =
                    if *takes_oldest { Timestamp::MIN } else { TimeRange::at(progress.tried_through).to };
                successors(next(&start), next)
                    .find(is_ready)
                    .filter(|_| *at <= Instant::now() && !awaits_more)
            }
            Cause::Withheld => {
                rejudging?.withheld.iter().find(|(_, until)| **until <= now).map(|(end, _)| *end)
            }
            Cause::Owed => {
                let indexed = TimeRange::at(indexed_through.minus(schedule.delay)).to;
                let mut starts = [self.retry.before.min(indexed), indexed].into_iter();
                let hindered =
                    self.hindered.iter().copied().find(|end| *end < indexed && self.retry.takes_hindered);
                hindered
                    .or_else(|| starts.find_map(|it| progress.owed_before(schedule, it)))
                    .filter(|_| self.retry.at <= Instant::now())
            }
        }
    }

    /// A period that is owed takes the place of those that were owed under another schedule, and whose partial answers may
    /// have alerted. The verdicts from before those do not stand for its own.
    fn ends_alike(&self, schedule: &Schedule, end: Timestamp) -> Option<TimeRange> {
        let (rejudging, from) = (self.progress.rejudging.0.as_ref()?, end.minus(schedule.window));
        let from = self.progress.owed_since(end).map_or(from, |since| since.max(from));
        Some(rejudging.ends_alike(TimeRange { from, to: end }))
    }

    /// Begins the search of the next period.
    pub fn start(&mut self, times: Times) -> Option<Task> {
        let ((end, cause), schedule) = (self.next_period(times)?, self.rule.schedule()?);
        let rejudging = self.progress.rejudging.0.as_ref();
        let task = Task {
            end,
            is_early: end.plus(schedule.delay) > times.indexed_through,
            is_overdue: rejudging
                .and_then(|it| it.withheld.get(&end))
                .is_some_and(|until| *until <= times.now),
            has_old_ids: rejudging.is_none_or(|it| end <= it.old_ids_through),
            ends_alike: self.ends_alike(schedule, end),
        };
        (self.last_cause, self.search) =
            (cause, Some(Search { end, started: Instant::now(), is_outdated: false }));
        Some(task)
    }

    pub fn note(&mut self, outcome: Result<Outcome, PeriodFailure>, now: Timestamp) {
        let (Some(schedule), Some(search)) = (self.rule.schedule().cloned(), self.search.take()) else {
            return;
        };
        let (end, has_no_answer) = (search.end, outcome.is_err());
        if outcome.as_ref().is_err_and(|it| it.is_crowded_out) {
            self.large_until = Instant::now() + LARGE_FOR_PERIODS * schedule.every;
        }
        let Outcome { alerts, doubt, is_lasting, withholds, is_too_late } =
            outcome.unwrap_or_else(|it| Outcome { doubt: Some(it.reason), ..Outcome::default() });
        self.pace(&schedule, &search, doubt.is_some());
        self.hindered.retain(|it| *it != end);
        if doubt.is_some() && !is_lasting && self.hindered.len() < HINDERED_MAX {
            self.hindered.push_back(end);
        }
        self.unrecorded.extend(alerts);
        match &doubt {
            None => self.progress.note_judged(&schedule, end),
            Some(reason) => self.progress.note_failed(&schedule, end, reason),
        }
        let Some(rejudging) = &mut self.progress.rejudging.0 else { return };
        match rejudging.withheld.get_mut(&end) {
            _ if withholds => rejudging.withhold(end, now.plus(PATIENCE)),
            Some(until) if has_no_answer => *until = now.plus(GATHER).max(*until),
            _ => _ = rejudging.withheld.remove(&end),
        }
        if is_too_late {
            rejudging.too_late_at = Some(now);
        }
        match search.is_outdated {
            true => rejudging.reopened.add(schedule.end_before(end), end),
            false => rejudging.note_searched(&schedule, end),
        }
        self.late.since = (!rejudging.reopened.is_empty()).then(|| self.late.since.unwrap_or(now));
    }

    fn pace(&mut self, schedule: &Schedule, search: &Search, has_failed: bool) {
        let now = Instant::now();
        match self.last_cause {
            Cause::New => {
                if std::mem::replace(&mut self.has_newest_failed, has_failed) != has_failed {
                    self.retry = Retry::after(FIRST_PAUSE);
                }
            }
            Cause::Reopened => {
                let late = &mut self.late;
                let earliest = search.started.checked_sub(LATE_BURST).unwrap_or(search.started);
                late.at = late.at.max(earliest) + LATE_SHARE * (now - search.started);
                late.resting.retain(|_, until| *until > now);
                late.resting.insert(search.end, now + GATHER.min(schedule.every));
                late.takes_oldest = !late.takes_oldest;
            }
            Cause::Withheld => {}
            Cause::Owed => {
                let was_hindered = self.retry.takes_hindered && self.hindered.contains(&search.end);
                if !was_hindered {
                    self.retry.before = search.end;
                }
                self.retry.takes_hindered = !was_hindered || !has_failed;
                if has_failed {
                    // In the end, trying again costs no more than the rule itself does.
                    self.retry.at = now + self.retry.pause;
                    self.retry.pause = (2 * self.retry.pause).min(schedule.every.max(LONGEST_PAUSE_MIN));
                }
            }
        }
    }

    pub fn is_stored(&self) -> bool {
        self.progress == self.stored
    }

    /// It has alerts, or has begun or ceased to owe periods. Any other progress can as well be made again.
    pub fn has_news(&self) -> bool {
        !self.unrecorded.is_empty()
            || self.progress.reason.is_empty() != self.stored.reason.is_empty()
            || self.progress.rejudging.0.is_some() != self.stored.rejudging.0.is_some()
    }

    /// The register lacks what arrivals have reopened, so it must be stored before those are forgotten.
    pub fn has_heeded_arrivals(&self) -> bool {
        self.progress.rejudging != self.stored.rejudging || self.progress.owes_more_than(&self.stored)
    }

    pub fn note_stored(&mut self, version: Seq) {
        (self.version, self.stored, self.unrecorded) = (version, self.progress.clone(), Vec::new());
    }
}

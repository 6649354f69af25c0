//! What the duty holds of one rule between commits, and which of its periods is next. No I/O.

use std::time::Duration;

use spoor_model::{Seq, Timestamp};
use spoor_rules::Rule;
use tokio::time::Instant;

use crate::batch::JudgedPeriod;
use crate::schedules::RuleProgress;

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE_MIN: Duration = Duration::from_secs(10);

pub(super) struct Track {
    rule: Rule,
    /// Of its register.
    pub version: Seq,
    stored: RuleProgress,
    pub progress: RuleProgress,
    /// The periods with rows that `progress` has and the register lacks.
    pub unrecorded: Vec<JudgedPeriod>,
    retry: Retry,
    /// Old and new periods take turns.
    has_retried_last: bool,
    has_newest_failed: bool,
}

/// It goes round the periods that are owed, newest first, so that one which can never be judged holds up no other.
struct Retry {
    at: Instant,
    pause: Duration,
    before: Timestamp,
}

impl Retry {
    fn after(pause: Duration) -> Self {
        Self { at: Instant::now() + pause, pause: FIRST_PAUSE, before: Timestamp::MAX }
    }
}

impl Track {
    pub fn new(rule: Rule, version: Seq, progress: RuleProgress) -> Self {
        let (stored, unrecorded, retry) = (progress.clone(), Vec::new(), Retry::after(Duration::ZERO));
        Self {
            rule,
            version,
            stored,
            progress,
            unrecorded,
            retry,
            has_retried_last: false,
            has_newest_failed: false,
        }
    }

    pub fn rule(&self) -> &Rule {
        &self.rule
    }

    /// Whether the rule has changed. Its new text may mend what failed.
    pub fn follow(&mut self, rule: &Rule) -> bool {
        let has_changed = rule.info().version != self.rule.info().version;
        if has_changed {
            (self.rule, self.retry) = (rule.clone(), Retry::after(Duration::ZERO));
        }
        has_changed
    }

    /// `indexed_through` is a time before which all that landed in its sources has been indexed.
    pub fn next_period(&self, indexed_through: Timestamp) -> Option<Timestamp> {
        let (schedule, progress) = (self.rule.schedule()?, &self.progress);
        let has_passed = |end: &Timestamp| end.plus(schedule.delay) <= indexed_through;
        let new = Some(schedule.end_after(progress.tried_through)).filter(has_passed);
        let owed =
            [self.retry.before, Timestamp::MAX].into_iter().find_map(|it| progress.owed_before(schedule, it));
        let owed = owed.filter(|end| self.retry.at <= Instant::now() && has_passed(end));
        if self.has_retried_last { new.or(owed) } else { owed.or(new) }
    }

    pub fn note(&mut self, end: Timestamp, outcome: Result<JudgedPeriod, String>) {
        let Some(schedule) = self.rule.schedule() else { return };
        let has_failed = outcome.is_err();
        self.has_retried_last = end <= self.progress.tried_through;
        if self.has_retried_last {
            self.retry.before = end;
            if has_failed {
                // In the end, trying again costs no more than the rule itself does.
                self.retry.at = Instant::now() + self.retry.pause;
                self.retry.pause = (2 * self.retry.pause).min(schedule.every.max(LONGEST_PAUSE_MIN));
            }
        } else if std::mem::replace(&mut self.has_newest_failed, has_failed) != has_failed {
            self.retry = Retry::after(FIRST_PAUSE);
        }
        match outcome {
            Ok(judged) => {
                self.progress.note_judged(schedule, end);
                self.unrecorded.extend((!judged.answer.is_empty()).then_some(judged));
            }
            Err(reason) => self.progress.note_failed(schedule, end, &reason),
        }
    }

    pub fn is_stored(&self) -> bool {
        self.progress == self.stored
    }

    /// It has alerts, or has begun or ceased to owe periods. Any other progress can as well be made again.
    pub fn has_news(&self) -> bool {
        !self.unrecorded.is_empty() || self.progress.reason.is_empty() != self.stored.reason.is_empty()
    }

    pub fn note_stored(&mut self, version: Seq) {
        (self.version, self.stored, self.unrecorded) = (version, self.progress.clone(), Vec::new());
    }
}

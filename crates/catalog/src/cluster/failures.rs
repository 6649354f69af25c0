//! When a node declines a duty, and for how long.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use tokio::time::Instant;

/// What a node that is off the member list is shown to decline.
const EVERY_DUTY: &str = "all";
const FAILING_FOR_MAX: Duration = Duration::from_secs(20);
/// Failures further apart than this are not one trouble. A request that hangs takes about a minute to fail.
const FAILURES_APART_MAX: Duration = Duration::from_secs(90);
const DECLINED_FOR: Duration = Duration::from_secs(300);
const DECLINED_FOR_MAX: Duration = Duration::from_hours(1);
/// Only the node that holds a duty can show that it works there. So where all have declined one, they take turns.
const FIRST_REST: Duration = Duration::from_secs(30);
/// Every node is told of it.
const CAUSE_CHARACTERS_MAX: usize = 300;

/// Work that has kept failing on a node in the last minutes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declined {
    pub node: NodeAddress,
    pub duty: String,
    pub cause: String,
    /// A loop has run well since its panic, or a duty has rested. It is declined only in favour of a node where it has not failed.
    pub has_recovered: bool,
}

impl Declined {
    pub(super) fn every_duty(node: &NodeAddress, cause: &str) -> Self {
        Self {
            node: node.clone(),
            duty: EVERY_DUTY.to_owned(),
            cause: cause.to_owned(),
            has_recovered: false,
        }
    }

    pub(crate) fn is_of_every_duty(&self) -> bool {
        self.duty == EVERY_DUTY
    }

    /// A loop such as `discovery` starts the duties `discovery/1` and so on, which nobody does without it.
    pub(super) fn covers(&self, duty: &str) -> bool {
        duty.strip_prefix(&self.duty).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

/// This node's own, by duty.
#[derive(Default)]
pub struct Failures {
    /// The first and the last of an unbroken series.
    series: BTreeMap<String, (Instant, Instant)>,
    /// The same, of rounds. Only one that works breaks it, however far apart they are.
    failed_rounds: BTreeMap<String, (Instant, Instant)>,
    declined: BTreeMap<String, Failure>,
    pub last_panic: Option<Instant>,
}

struct Failure {
    at: Instant,
    lasts: Duration,
    cause: String,
    has_recovered: bool,
    /// It doubles with each turn that fails, or what fails everywhere would keep moving.
    rest: Duration,
}

impl Failure {
    fn has_rested(&self, now: Instant) -> bool {
        now - self.at >= self.rest
    }
}

impl Failures {
    pub fn note(&mut self, duty: &str, cause: &str, now: Instant) {
        self.series.retain(|_, (_, last)| now - *last <= FAILURES_APART_MAX);
        let (first, last) = self.series.entry(duty.to_owned()).or_insert((now, now));
        *last = now;
        if now - *first >= FAILING_FOR_MAX {
            self.decline(duty, cause, now);
        }
    }

    /// A duty whose rounds are far apart is declined for long enough that the next node has one.
    pub fn note_round(&mut self, duty: &str, cause: &str, now: Instant) {
        let (first, last) = self.failed_rounds.entry(duty.to_owned()).or_insert((now, now));
        let two_rounds = 2 * (now - std::mem::replace(last, now));
        if now - *first >= FAILING_FOR_MAX {
            self.failed_rounds.remove(duty);
            self.decline(duty, cause, now);
            let lasts = two_rounds.clamp(DECLINED_FOR, DECLINED_FOR_MAX);
            self.declined.entry(duty.to_owned()).and_modify(|failure| failure.lasts = lasts);
        }
    }

    pub fn decline(&mut self, duty: &str, cause: &str, now: Instant) {
        let failure = self.declined.entry(duty.to_owned()).or_insert_with(|| {
            tracing::warn!(duty, cause, "this node declines a duty that fails here");
            Failure {
                at: now,
                lasts: DECLINED_FOR,
                cause: cause.chars().take(CAUSE_CHARACTERS_MAX).collect(),
                has_recovered: false,
                rest: FIRST_REST,
            }
        });
        if failure.has_rested(now) {
            failure.rest *= 2;
        }
        (failure.at, failure.has_recovered) = (now, false);
    }

    /// Unless it has failed again after `last_failed`.
    pub fn note_recovery(&mut self, duty: &str, last_failed: Instant) {
        if let Some(failure) = self.declined.get_mut(duty) {
            failure.has_recovered = failure.at <= last_failed;
        }
    }

    pub fn break_series(&mut self, duty: &str) {
        self.series.remove(duty);
        self.failed_rounds.remove(duty);
    }

    pub fn forgive(&mut self, duty: &str) {
        self.break_series(duty);
        self.declined.remove(duty);
    }

    pub fn declined(&mut self, me: &NodeAddress, now: Instant) -> impl Iterator<Item = Declined> {
        self.declined.retain(|_, failure| now - failure.at < failure.lasts);
        self.declined.iter().map(move |(duty, failure)| Declined {
            node: me.clone(),
            duty: duty.clone(),
            cause: failure.cause.clone(),
            has_recovered: failure.has_recovered || failure.has_rested(now),
        })
    }
}

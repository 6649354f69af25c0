//! An age that keeps growing after it was measured, on the monotonic clock.

use std::time::Duration;

use tokio::time::Instant;

/// An age that is not known. It is the largest, so the oldest of several is not known either.
pub(crate) const UNKNOWN: Duration = Duration::MAX;

pub(crate) fn seconds_if_known(age: Duration) -> Option<f64> {
    (age != UNKNOWN).then_some(age.as_secs_f64())
}

/// Ages cross the network as durations, so that no two nodes' wall clocks are ever compared.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Age {
    was: Duration,
    measured: Instant,
}

impl Age {
    pub fn new(was: Duration, measured: Instant) -> Self {
        Self { was, measured }
    }

    pub fn or_older(self, other: Self, now: Instant) -> Self {
        if other.at(now) > self.at(now) { other } else { self }
    }

    pub fn at(self, now: Instant) -> Duration {
        self.was.saturating_add(now.saturating_duration_since(self.measured))
    }
}

//! An age that keeps growing after it was measured, on the monotonic clock.

use std::time::Duration;

use tokio::time::Instant;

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

    pub fn at(self, now: Instant) -> Duration {
        self.was + now.saturating_duration_since(self.measured)
    }
}

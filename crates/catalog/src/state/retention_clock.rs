//! The time that every retention goes by, as policy with no I/O.
//!
//! A clock that is wrong for a moment must give up no line. So this one advances with the time for which nodes have
//! run, and follows a step of the real clocks only once that has lasted.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use super::Snapshot;

/// A step must last for this part of its size, so that a night without power is soon made up for.
const STEP_PER_PROOF: u32 = 24;
const PROOF_MAX: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionClock {
    pub time: Timestamp,
    /// For how much running time the real clocks have been ahead of it.
    pub doubted_for: Duration,
}

impl Snapshot {
    /// Until it is stored, it stands at the first source's adding: a wrong clock may have dated any later commit.
    pub fn retention_clock(&self) -> Option<RetentionClock> {
        let stored =
            self.register(RetentionClock::REGISTER).and_then(|it| serde_json::from_slice(&it.value).ok());
        // The audit log's has no date.
        let dated = self.sources().filter(|state| state.source.added_at != Timestamp::default());
        stored.or_else(|| dated.map(|state| state.source.added_at).min().map(RetentionClock::at))
    }

    /// What a real clock says, but no later than the retention clock allows.
    pub fn credible(&self, now: Timestamp) -> Timestamp {
        self.retention_clock().map_or(now, |clock| now.min(clock.time.plus(RetentionClock::SAVE_EVERY)))
    }
}

impl RetentionClock {
    /// Beyond this it is set back to the real clocks.
    pub const AHEAD_AT_MOST: Duration = Duration::from_hours(24);
    /// Holds it in JSON.
    pub const REGISTER: &str = "retention/clock";
    /// At most this much running time is lost when the duty moves.
    pub const SAVE_EVERY: Duration = Duration::from_secs(600);

    pub fn at(time: Timestamp) -> Self {
        Self { time, doubted_for: Duration::ZERO }
    }

    /// After running for `elapsed`, at the end of which the real clocks say `now`. It never goes back.
    pub fn after(self, elapsed: Duration, now: Timestamp) -> Self {
        let (time, doubted_for) = (self.time.plus(elapsed), self.doubted_for + elapsed);
        match (now.since(time) / STEP_PER_PROOF).min(PROOF_MAX) {
            proof if proof <= doubted_for => Self::at(now.max(self.time)),
            _ => Self { time, doubted_for },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_secs(5);
    const HOUR: Duration = Duration::from_hours(1);

    #[test]
    fn a_step_is_followed_once_it_has_lasted_a_part_of_its_size_or_a_day() {
        for (hours, rounds) in [(1, 30), (24, 720), (24 * 365, 17_280)] {
            let (mut clock, mut now) = (RetentionClock::at(Timestamp(0)), Timestamp(0).plus(HOUR * hours));
            for round in 1..=rounds {
                now = now.plus(ROUND);
                clock = clock.after(ROUND, now);
                assert_eq!(clock.time == now, round == rounds, "{hours} {round}");
            }
        }
    }

    #[test]
    fn a_clock_that_is_wrong_now_and_then_proves_nothing() {
        let (mut clock, mut now) = (RetentionClock::at(Timestamp(0)), Timestamp(0));
        for round in 0..100_000 {
            now = now.plus(ROUND);
            clock = clock.after(ROUND, [now.plus(HOUR * 9_000), now.minus(HOUR * 9_000), now][round % 3]);
            assert!(clock.time <= now && now.since(clock.time) <= ROUND);
        }
    }
}

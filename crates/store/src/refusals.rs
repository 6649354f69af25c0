//! Tells an object that is always refused from a bucket that throttles, as policy with no I/O. The reply is the same, but a
//! bucket that throttles refuses other requests too.

use std::time::Duration;

use tokio::time::Instant;

const GIVEN_UP_AFTER: Duration = Duration::from_secs(20);
/// That a request is given up which the bucket only throttled like any other.
const CHANCE_MAX: f64 = 1e-6;

/// What came of each request's first try at one bucket.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FirstTries {
    pub answered: u64,
    pub refused: u64,
}

/// Of one request.
#[derive(Default)]
pub(crate) struct Refusals {
    pub count: u32,
    /// As of the second, by when the reads of its object that were sent along with it have had their first.
    start: Option<(FirstTries, Instant)>,
    /// Since then.
    others: FirstTries,
    lasted: Duration,
}

impl Refusals {
    pub fn note(&mut self, all: FirstTries, now: Instant) {
        self.count += 1;
        if self.count > 1 {
            let (before, since) = *self.start.get_or_insert((all, now));
            self.others = FirstTries {
                answered: all.answered - before.answered,
                refused: all.refused - before.refused,
            };
            self.lasted = now - since;
        }
    }

    pub fn are_the_only_ones(&self) -> bool {
        self.others.answered > 0 && self.others.refused == 0
    }

    pub fn are_no_chance(&self) -> bool {
        let FirstTries { answered, refused } = self.others;
        let share = (refused + 1) as f64 / (answered + refused + 2) as f64;
        answered > 0 && self.lasted > GIVEN_UP_AFTER && share.powf(self.count.into()) < CHANCE_MAX
    }
}

//! Finds in a few short trials how many analysts get the most out of a contender.

use std::time::Duration;

pub const SLOWEST_P99_MS: f64 = 1_000.0;
const FEWEST_ANALYSTS: usize = 4;
const MOST_ANALYSTS: usize = 1_024;
/// Twice the analysts for less gain than this means that the cores are full.
const LEAST_GAIN: f64 = 1.1;
/// Few hunts are dear ones, so the rate of a smaller sample is mostly luck.
const HUNTS_PER_TRIAL: f64 = 500.0;

#[derive(Clone, Copy)]
pub struct Pace {
    pub hunts_per_second: f64,
    pub p99_ms: f64,
}

#[derive(Default)]
pub struct Ladder {
    /// By rising number of analysts.
    passed: Vec<(usize, Pace)>,
    fewest_that_failed: Option<usize>,
}

impl Ladder {
    /// How many analysts to try now, unless the search is over.
    pub fn next(&self) -> Option<usize> {
        let analysts = match self.passed[..] {
            [] => FEWEST_ANALYSTS,
            [.., (_, before), (_, last)] if last.hunts_per_second < LEAST_GAIN * before.hunts_per_second => {
                return None;
            }
            // Even if the cores are full already, waits grow no faster than the number of analysts.
            [.., (analysts, last)] if 4.0 * last.p99_ms <= SLOWEST_P99_MS && self.allows(4 * analysts) => {
                4 * analysts
            }
            [.., (analysts, _)] => 2 * analysts,
        };
        self.allows(analysts).then_some(analysts)
    }

    /// For the next trial, which may well go twice as fast as the last. The first is only a warm-up.
    pub fn trial_length(&self) -> Duration {
        let seconds =
            self.passed.last().map_or(1.0, |(_, pace)| HUNTS_PER_TRIAL / (2.0 * pace.hunts_per_second));
        Duration::from_secs_f64(seconds.clamp(1.0, 4.0))
    }

    fn allows(&self, analysts: usize) -> bool {
        analysts <= MOST_ANALYSTS && self.fewest_that_failed.is_none_or(|failed| analysts < failed)
    }

    /// A trial that was too slow, or in which a hunt got no answer, has no pace.
    pub fn record(&mut self, analysts: usize, pace: Option<Pace>) {
        match pace {
            Some(pace) => self.passed.push((analysts, pace)),
            None => self.fewest_that_failed = Some(analysts),
        }
    }

    /// The best trial's number, and then ever fewer, in case a longer run is too slow after all.
    pub fn finalists(&self) -> impl Iterator<Item = usize> + use<> {
        let best = self.passed.iter().max_by(|a, b| a.1.hunts_per_second.total_cmp(&b.1.hunts_per_second));
        std::iter::successors(best.map(|&(analysts, _)| analysts), |analysts| Some(analysts * 2 / 3))
            .take_while(|&analysts| analysts >= FEWEST_ANALYSTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trials and first finalist of a server with this least wait, top rate and limit on analysts.
    fn climb(wait_ms: f64, top_rate: f64, refuses_above: usize) -> (Vec<usize>, Option<usize>) {
        let (mut ladder, mut tried) = (Ladder::default(), Vec::new());
        while let Some(analysts) = ladder.next() {
            let hunts_per_second = top_rate.min(analysts as f64 * 1e3 / wait_ms);
            let pace = Pace { hunts_per_second, p99_ms: analysts as f64 * 1e3 / hunts_per_second };
            let passed = pace.p99_ms <= SLOWEST_P99_MS && analysts <= refuses_above;
            ladder.record(analysts, passed.then_some(pace));
            tried.push(analysts);
        }
        (tried, ladder.finalists().next())
    }

    #[test]
    fn it_stops_at_full_cores_slow_answers_or_refusals() {
        assert_eq!(climb(100.0, 660.0, usize::MAX), (vec![4, 16, 64, 256], Some(256)));
        assert_eq!(climb(400.0, 50.0, usize::MAX), (vec![4, 8, 16, 32, 64], Some(32)));
        assert_eq!(climb(100.0, 5_000.0, 200), (vec![4, 16, 64, 256, 128], Some(128)));
        assert_eq!(climb(100.0, 1e6, usize::MAX), (vec![4, 16, 64, 256, 1_024], Some(1_024)));
        assert_eq!(climb(2_000.0, 50.0, usize::MAX), (vec![4], None));
    }
}

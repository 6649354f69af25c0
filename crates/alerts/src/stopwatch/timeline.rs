//! When each commit was made, as far as a node's looks at the catalog tell. No I/O.
//!
//! Every answer errs so that a match seems to have waited less than it has.

use serde::{Deserialize, Serialize};
use spoor_catalog::AlertPosition;
use spoor_model::{Seq, Timestamp};

/// With so many, a time is known to within a twentieth of its age for a year.
const MOST_LOOKS: usize = 600;

/// The catalog's newest commit at some moment between two readings of the stopwatch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Look {
    pub asked: Timestamp,
    pub answered: Timestamp,
    pub commit: Seq,
    pub batch: AlertPosition,
}

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Timeline(Vec<Look>);

impl Timeline {
    pub fn add(&mut self, look: Look) {
        if self.0.last().is_some_and(|last| look.commit < last.commit) {
            return;
        }
        self.0.push(look);
        while self.0.len() > MOST_LOOKS {
            let blur = |at: &usize| {
                let (before, after) = (self.0[at - 1].asked, self.0[at + 1].answered);
                after.since(before).as_secs_f64() / (1.0 + look.answered.since(after).as_secs_f64())
            };
            let least_missed = (1..self.0.len() - 1).min_by(|a, b| blur(a).total_cmp(&blur(b)));
            self.0.remove(least_missed.unwrap_or_default());
        }
    }

    /// Takes another node's looks from before its own. The time between the two is lost.
    pub fn inherit(&mut self, Self(mut earlier): Self) {
        let Some(first) = self.0.first() else { return };
        earlier.retain(|it| it.commit < first.commit);
        let shift = earlier.last().map_or(0, |last| first.answered.0 - last.asked.0);
        for look in &mut earlier {
            (look.asked.0, look.answered.0) = (look.asked.0 + shift, look.answered.0 + shift);
        }
        self.0.splice(..0, earlier);
    }

    pub fn committed_by(&self, commit: Seq) -> Option<Timestamp> {
        self.0.get(self.0.partition_point(|it| it.commit < commit)).map(|it| it.answered)
    }

    pub fn recorded_by(&self, batch: AlertPosition) -> Option<Timestamp> {
        self.0.get(self.0.partition_point(|it| it.batch < batch)).map(|it| it.answered)
    }

    /// Until then, no later commit had been made.
    pub fn newest_until(&self, commit: Seq) -> Option<Timestamp> {
        self.0[..self.0.partition_point(|it| it.commit <= commit)].last().map(|it| it.asked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a catalog that makes one commit a second, by a stopwatch that is so far ahead.
    fn timeline(seconds: impl Iterator<Item = u64>, ahead: i64) -> Timeline {
        let mut timeline = Timeline::default();
        for second in seconds {
            let at = Timestamp::from_seconds(second as i64 + ahead);
            timeline.add(Look { asked: at, answered: at, commit: second, batch: second });
        }
        timeline
    }

    #[test]
    fn a_day_of_commits_is_dated_to_a_twentieth_of_their_age_and_never_to_the_wrong_side() {
        let timeline = timeline((0..=86_400).step_by(10), 0);
        for commit in 0..=86_400 {
            let [from, to] = [timeline.newest_until(commit), timeline.recorded_by(commit)]
                .map(|it| it.unwrap().seconds() as u64);
            assert!((from..=to).contains(&commit) && to - from <= 10.max((86_400 - commit) / 20), "{commit}");
        }
    }

    #[test]
    fn the_time_between_two_nodes_is_lost() {
        let mut later = timeline([900, 910].into_iter(), -900);
        later.inherit(timeline([0, 100, 905].into_iter(), 5_000));
        assert_eq!([0, 100, 905].map(|it| later.recorded_by(it).unwrap().seconds()), [-100, 0, 10]);
    }
}

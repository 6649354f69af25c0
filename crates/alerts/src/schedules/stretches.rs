//! A set of a rule's periods, which outlasts a change of its schedule. No I/O.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_rules::Schedule;

/// Oldest first. Each has the periods that end after its first time, and the last ends at its second, whatever the
/// schedule has become.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stretches(Vec<(Timestamp, Timestamp)>);

impl Stretches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self, schedule: &Schedule) -> u64 {
        self.0.iter().map(|stretch| periods_in(schedule, *stretch)).sum()
    }

    /// The newest period that ends before this time.
    pub fn last_before(&self, schedule: &Schedule, time: Timestamp) -> Option<Timestamp> {
        self.0.iter().rev().find_map(|&(after, through)| {
            Some(if through < time { through } else { schedule.end_before(time) }).filter(|end| *end > after)
        })
    }

    pub fn first_after(&self, schedule: &Schedule, time: Timestamp) -> Option<Timestamp> {
        let (after, through) = *self.0.iter().find(|(_, through)| *through > time)?;
        Some(schedule.end_after(after.max(time)).min(through))
    }

    /// The time after which the stretch begins that has this end.
    pub fn start_of(&self, end: Timestamp) -> Option<Timestamp> {
        self.0.iter().find(|(after, through)| *after < end && end <= *through).map(|(after, _)| *after)
    }

    pub fn add(&mut self, after: Timestamp, through: Timestamp) {
        if after < through {
            let met = self.0.partition_point(|it| it.1 < after)..self.0.partition_point(|it| it.0 <= through);
            let whole =
                self.0[met.clone()].iter().fold((after, through), |a, b| (a.0.min(b.0), a.1.max(b.1)));
            self.0.splice(met, [whole]);
        }
    }

    pub fn remove(&mut self, schedule: &Schedule, end: Timestamp) {
        if let Some(at) = self.0.iter().position(|&(after, through)| after < end && end <= through) {
            let (after, through) = self.0[at];
            let rest = [(after, schedule.end_before(end)), (end, through)];
            self.0.splice(at..=at, rest.into_iter().filter(|(after, through)| after < through));
        }
    }

    /// Drops the oldest stretches. Gives how many periods they had.
    pub fn cut_to(&mut self, schedule: &Schedule, most: usize) -> u64 {
        self.0.drain(..self.0.len().saturating_sub(most)).map(|it| periods_in(schedule, it)).sum()
    }

    /// Joins the oldest, with the periods between them.
    pub fn join_to(&mut self, most: usize) {
        while self.0.len() > most {
            self.0[0].1 = self.0.remove(1).1;
        }
    }
}

fn periods_in(schedule: &Schedule, (after, through): (Timestamp, Timestamp)) -> u64 {
    let between = schedule.end_before(through).since(schedule.end_by(after));
    1 + (between.as_nanos() / schedule.every.as_nanos()) as u64
}

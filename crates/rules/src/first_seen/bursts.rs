//! Gathers matches that come in any order. Those of one combination that are at most a window apart are one *burst*,
//! whose earliest line may be a first sighting.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_model::{Alert, TimeRange, Timestamp};

use super::candidate::{Candidate, reach_of};
use super::{Combination, CombinationKey};
use crate::AlertGroup;

pub struct Bursts {
    window: Option<Duration>,
    /// By the time of the first line.
    all: BTreeMap<(CombinationKey, Timestamp), Burst>,
    bytes: usize,
}

#[derive(Debug)]
pub struct Burst {
    pub candidate: Candidate,
    pub first: Alert,
    pub is_time_guessed: bool,
    pub group: Option<AlertGroup>,
    pub last_time: Timestamp,
}

impl Bursts {
    pub fn new(window: Option<Duration>) -> Self {
        Self { window, all: BTreeMap::new(), bytes: 0 }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(
        &mut self,
        combination: Combination,
        line: Alert,
        is_time_guessed: bool,
        group: Option<AlertGroup>,
    ) {
        let (key, last_time) = (combination.key, line.time);
        let mut candidate = Candidate::new(combination, TimeRange::at(line.time), self.window);
        candidate.note_unjudged(&line.raw);
        let mut burst = Burst { candidate, first: line, is_time_guessed, group, last_time };
        for place in Vec::from_iter(self.reaching(key, last_time).map(|(place, _)| *place)) {
            let other = self.all.remove(&place).expect("it was just found");
            self.bytes -= other.bytes();
            burst = burst.joined(other);
        }
        self.bytes += burst.bytes();
        self.all.insert((key, burst.first.time), burst);
    }

    /// A match that will be judged later, though the index has its line already.
    pub fn note_later(&mut self, key: CombinationKey, time: Timestamp, text: &str) {
        self.reaching(key, time).for_each(|(_, burst)| burst.candidate.note_unjudged(text));
    }

    /// At most the one on each side.
    fn reaching(
        &mut self,
        key: CombinationKey,
        time: Timestamp,
    ) -> impl Iterator<Item = (&(CombinationKey, Timestamp), &mut Burst)> {
        let reach = reach_of(TimeRange::at(time), self.window);
        let begun = self.all.range_mut((key, Timestamp::MIN)..=(key, reach.to)).rev();
        begun
            .take_while(move |(_, burst)| burst.last_time >= reach.from)
            .filter(move |(_, burst)| burst.first.time < reach.to || reach.to == Timestamp::MAX)
    }

    /// Oldest first.
    pub fn finish(self) -> Vec<Burst> {
        let mut all = Vec::from_iter(self.all.into_values());
        all.sort_by(|a, b| a.position().cmp(&b.position()));
        all
    }
}

impl Burst {
    fn position(&self) -> impl Ord {
        (self.first.time, self.first.source, &self.first.file, self.first.record)
    }

    fn bytes(&self) -> usize {
        // A tree's nodes may be half empty.
        let fixed = 2 * size_of::<Self>() + Candidate::BYTES;
        fixed + self.candidate.combination.bytes() + self.first.file.len() + self.first.raw.len()
    }

    fn joined(self, other: Self) -> Self {
        let (mut earlier, later) =
            if self.position() < other.position() { (self, other) } else { (other, self) };
        earlier.last_time = earlier.last_time.max(later.last_time);
        earlier.candidate.absorb(later.candidate);
        earlier
    }
}

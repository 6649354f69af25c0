//! Follows the inputs of a `temporal_ordered` rule through time.
//!
//! Matches of one instant are in the order of their file. Between files nothing tells, so either may be first.
//! A line does not come after itself, so it is no two steps of one sequence.

use spoor_model::Timestamp;

use super::event::{Event, Kind};

/// The latest starts of the sequences that have come to some match.
#[derive(Clone, Copy, Default, PartialEq)]
struct Starts {
    any: Option<Timestamp>,
    /// Of those with a live step.
    live: Option<Timestamp>,
}

impl Starts {
    fn or(self, other: Self) -> Self {
        Self { any: self.any.max(other.any), live: self.live.max(other.live) }
    }
}

struct Tie {
    file: u64,
    key: u32,
    record: u64,
    text: [u8; 7],
    starts: Starts,
}

impl Tie {
    fn may_precede(&self, event: &Event) -> bool {
        match self.file == event.file {
            true => self.record < event.record,
            // A source that is added again reads the line that a finding of the old one stands for.
            false => (self.key, self.record, self.text) != (event.key(), event.record, event.text),
        }
    }
}

pub struct Sequences {
    instant: Timestamp,
    /// For each step, what had reached it before this instant, and what has in it.
    steps: Vec<(Starts, Vec<Tie>)>,
    ended: Starts,
}

impl Sequences {
    pub fn new(steps: usize) -> Self {
        let steps = (0..steps).map(|_| Default::default()).collect();
        Self { instant: Timestamp::MIN, steps, ended: Starts::default() }
    }

    pub fn steps(&self) -> usize {
        self.steps.len()
    }

    /// In order of time, input, file and record.
    pub fn add(&mut self, event: &Event) {
        if std::mem::replace(&mut self.instant, event.time) != event.time {
            for (before, ties) in &mut self.steps {
                *before = ties.drain(..).fold(*before, |all, tie| all.or(tie.starts));
            }
        }
        let step = usize::from(event.input);
        let mut starts = match step.checked_sub(1).and_then(|step| self.steps.get(step)) {
            None => Starts { any: Some(event.time), live: None },
            Some((before, ties)) => {
                let earlier = ties.iter().filter(|tie| tie.may_precede(event));
                earlier.fold(*before, |all, tie| all.or(tie.starts))
            }
        };
        if event.kind == Kind::Live {
            starts.live = starts.any;
        }
        self.ended = if step + 1 == self.steps.len() { starts } else { Starts::default() };
        if let Some((_, ties)) = self.steps.get_mut(step)
            && ties.last().is_none_or(|tie| tie.file != event.file || tie.starts != starts)
        {
            ties.push(Tie {
                file: event.file,
                key: event.key(),
                record: event.record,
                text: event.text,
                starts,
            });
        }
    }

    /// The latest start of a whole sequence of this kind, or of a better one, that ends at the last match.
    pub fn just_ended(&self, kind: Kind) -> Option<Timestamp> {
        if kind == Kind::Live { self.ended.live } else { self.ended.any }
    }
}

//! The history of the alerts in one stretch of their order. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::event::{State, TriageEvent};
use crate::batch::{SectionPosition, SectionRef};

/// Each change writes its page anew, which at this size takes no longer than a small object does.
const SPLIT_AT_BYTES: usize = 512 << 10;
const BYTES_PER_RANGE: usize = 12;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Page {
    events: Vec<TriageEvent>,
    /// In order: some entries, and the number of an event that they had. So closing a storm takes a few bytes.
    sections: BTreeMap<SectionPosition, Vec<(Range<usize>, usize)>>,
}

impl Page {
    /// The alerts must be in order.
    pub(super) fn add(&mut self, event: &TriageEvent, alerts: &[(SectionPosition, usize)]) {
        for run in alerts.chunk_by(|a, b| (a.0, a.1 + 1) == *b) {
            let (place, first) = run[0];
            self.sections.entry(place).or_default().push((first..first + run.len(), self.events.len()));
        }
        self.events.push(event.clone());
    }

    /// One for each of the section's alerts.
    pub fn states(&self, section: &SectionRef) -> Vec<State<'_>> {
        let mut states = vec![State::default(); section.matches as usize];
        for (entries, event) in self.sections.get(&section.place).into_iter().flatten() {
            for state in states.iter_mut().take(entries.end).skip(entries.start) {
                state.apply(&self.events[*event].change);
            }
        }
        states
    }

    pub fn history(&self, place: SectionPosition, entry: usize) -> Vec<TriageEvent> {
        let own =
            self.sections.get(&place).into_iter().flatten().filter(|(entries, _)| entries.contains(&entry));
        own.map(|(_, event)| self.events[*event].clone()).collect()
    }

    /// Its first and last section.
    pub(super) fn bounds(&self) -> Option<(SectionPosition, SectionPosition)> {
        Some((*self.sections.keys().next()?, *self.sections.keys().next_back()?))
    }

    pub(super) fn bytes(&self) -> usize {
        let ranges: usize = self.sections.values().map(Vec::len).sum();
        ranges * BYTES_PER_RANGE + self.events.iter().map(TriageEvent::bytes).sum::<usize>()
    }

    /// Halves it until each part is small, or is of one section.
    pub(super) fn split(mut self) -> Vec<Self> {
        if self.bytes() <= SPLIT_AT_BYTES || self.sections.len() == 1 {
            return vec![self];
        }
        let middle = *self.sections.keys().nth(self.sections.len() / 2).expect("it has several sections");
        let later = self.sections.split_off(&middle);
        let with_their_events = |sections| {
            let (mut half, mut numbers) = (Self { events: Vec::new(), sections }, BTreeMap::new());
            for (_, event) in half.sections.values_mut().flatten() {
                *event = *numbers.entry(*event).or_insert_with(|| {
                    half.events.push(self.events[*event].clone());
                    half.events.len() - 1
                });
            }
            half
        };
        [self.sections, later].into_iter().map(with_their_events).flat_map(Self::split).collect()
    }
}

//! The history of the alerts in one stretch of their order. No I/O.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::AlertPosition;
use spoor_model::Seq;

use super::event::{State, TriageChange, TriageEvent};
use super::log::Run;
use crate::batch::{ERASED, Place};

/// Folding writes a page anew, which at this size takes no longer than a small object does.
const SPLIT_AT_BYTES: usize = 512 << 10;
const BYTES_PER_RANGE: usize = 12;

/// With the commit that made it.
type Ordered = Arc<(Seq, TriageEvent)>;

/// What has happened to one section's alerts, in order: some entries, and an event that they had.
#[derive(Clone, Default)]
pub(crate) struct Touches(Vec<(Range<usize>, Ordered)>);

impl Touches {
    fn add(&mut self, entries: Range<usize>, event: Ordered) {
        self.0.insert(self.0.partition_point(|(_, it)| it.0 <= event.0), (entries, event));
    }

    pub(super) fn with(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(entries, event)| self.add(entries, event));
        self
    }

    /// One for each of the section's alerts.
    pub fn states(&self, alerts: u64) -> Vec<State<'_>> {
        let mut states = vec![State::default(); alerts as usize];
        for (entries, event) in &self.0 {
            states.iter_mut().take(entries.end).skip(entries.start).for_each(|it| it.apply(&event.1.change));
        }
        states
    }

    pub fn history(&self, entry: usize) -> Vec<TriageEvent> {
        self.0.iter().filter(|(entries, _)| entries.contains(&entry)).map(|(_, it)| it.1.clone()).collect()
    }

    /// Other alerts that were given the same comment keep it.
    fn erase_comments(&mut self, erased: &Range<usize>, before: Seq) {
        for (entries, event) in std::mem::take(&mut self.0) {
            let both = entries.start.max(erased.start)..entries.end.min(erased.end);
            let (order, old) = &*event;
            if both.is_empty() || *order > before || old.change.comment.is_none() {
                self.0.push((entries, event));
                continue;
            }
            let change = TriageChange { comment: Some(ERASED.to_owned()), ..old.change.clone() };
            self.0.push((both.clone(), Arc::new((*order, TriageEvent { change, ..old.clone() }))));
            let rests =
                [entries.start..both.start, both.end..entries.end].into_iter().filter(|it| !it.is_empty());
            self.0.extend(rests.map(|rest| (rest, event.clone())));
        }
    }
}

#[derive(Default)]
pub(super) struct Page(BTreeMap<Place, Touches>);

/// It has each event once, so closing a storm takes a few bytes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredPage {
    events: Vec<(Seq, TriageEvent)>,
    sections: BTreeMap<Place, Vec<(Range<usize>, usize)>>,
}

impl Page {
    pub fn add(&mut self, order: Seq, event: &TriageEvent, runs: &[Run]) {
        let event = Arc::new((order, event.clone()));
        runs.iter().for_each(|(place, entries)| {
            self.0.entry(*place).or_default().add(entries.clone(), event.clone())
        });
    }

    pub fn erase_comments(&mut self, before: Seq, runs: &[Run]) {
        for (place, entries) in runs {
            self.0.entry(*place).and_modify(|touches| touches.erase_comments(entries, before));
        }
    }

    pub fn forget_through(&mut self, batch: AlertPosition) {
        self.0.retain(|place, _| place.batch > batch);
    }

    pub fn of(&self, section: Place) -> Touches {
        self.0.get(&section).cloned().unwrap_or_default()
    }

    /// Its first and last section.
    pub fn bounds(&self) -> Option<(Place, Place)> {
        Some((*self.0.keys().next()?, *self.0.keys().next_back()?))
    }

    pub fn bytes(&self) -> usize {
        let mut seen = HashSet::new();
        let bytes =
            |(_, event): &(_, Ordered)| if seen.insert(Arc::as_ptr(event)) { event.1.bytes() } else { 0 };
        self.0.values().flat_map(|it| &it.0).map(bytes).map(|bytes| bytes + BYTES_PER_RANGE).sum()
    }

    /// Halves it until each part is small, or is of one section.
    pub fn split(mut self) -> Vec<Self> {
        if self.0.len() <= 1 || self.bytes() <= SPLIT_AT_BYTES {
            return vec![self];
        }
        let middle = *self.0.keys().nth(self.0.len() / 2).expect("it has several sections");
        let later = Self(self.0.split_off(&middle));
        [self, later].into_iter().flat_map(Self::split).collect()
    }

    pub fn stored(&self) -> StoredPage {
        let (mut stored, mut numbers) = (StoredPage::default(), HashMap::new());
        for (place, touches) in &self.0 {
            for (entries, event) in &touches.0 {
                let number = *numbers.entry(Arc::as_ptr(event)).or_insert_with(|| {
                    stored.events.push((**event).clone());
                    stored.events.len() - 1
                });
                stored.sections.entry(*place).or_default().push((entries.clone(), number));
            }
        }
        stored
    }
}

impl StoredPage {
    pub fn open(self) -> Page {
        let events = Vec::from_iter(self.events.into_iter().map(Arc::new));
        let touch = |(entries, number): (_, usize)| Some((entries, events.get(number)?.clone()));
        let touches = |all: Vec<_>| Touches(all.into_iter().filter_map(touch).collect());
        Page(self.sections.into_iter().map(|(place, all)| (place, touches(all))).collect())
    }
}

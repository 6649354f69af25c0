//! The matches of one group of one counting rule, and the alerts that it has had.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, Timestamp};

use super::event::{Event, Kind, Origin, Progress};
use super::older::{drop_found_again, pair_findings};
use super::payments::{Chunk, Payments};
use super::repeats::RepeatTimes;
use crate::counting::{Counting, Measure};

/// Payments under a sum's alerts, in a group that has no refund. Past that the older half is packed, or a flood
/// that has alerted would fill the memory.
const MOST_UNPACKED: usize = 2_000;

/// Which matches a window is judged on: all, or those under no alert that mutes this kind.
pub type View = Option<Kind>;
pub const VIEWS: [View; 3] = [None, Some(Kind::Historical), Some(Kind::Live)];

/// Its position in [`VIEWS`].
pub fn view_number(view: View) -> usize {
    view.map_or(0, |kind| kind as usize + 1)
}

/// One span of event time that has had a finding, from the first match of its window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "StoredStretch", into = "StoredStretch")]
pub struct Stretch {
    pub first: Timestamp,
    pub last: Timestamp,
    pub kind: Kind,
    /// By the stopwatch.
    pub at: Timestamp,
    /// That of the line that the alert shows.
    pub batch: u64,
    /// It raised no alert, and went only to the rules that read this one.
    pub is_silent: bool,
}

impl Stretch {
    pub fn of(&Finding { first, at, ref shown, .. }: &Finding, span: Duration, is_silent: bool) -> Self {
        Self { first, last: first.plus(span), kind: shown.kind, at, batch: shown.line.batch, is_silent }
    }
}

/// Format 4 has no room for `is_silent`, so that is the highest bit of the batch.
type StoredStretch = (Timestamp, Timestamp, Kind, Timestamp, u64);
const SILENT: u64 = 1 << 63;

impl From<Stretch> for StoredStretch {
    fn from(Stretch { first, last, kind, at, batch, is_silent }: Stretch) -> Self {
        (first, last, kind, at, if is_silent { batch | SILENT } else { batch })
    }
}

impl From<StoredStretch> for Stretch {
    fn from((first, last, kind, at, batch): StoredStretch) -> Self {
        Self { first, last, kind, at, batch: batch & !SILENT, is_silent: batch & SILENT != 0 }
    }
}

/// A window that meets its rule's condition.
#[derive(Clone, Debug)]
pub struct Finding {
    /// The match that an alert shows. It is live if any in the window is.
    pub shown: Event,
    pub value: f64,
    pub first: Timestamp,
    pub last: Timestamp,
    pub sources: Option<BTreeSet<SourceId>>,
    pub times_guessed: bool,
    /// By the stopwatch.
    pub at: Timestamp,
    /// Its window had a verdict before the windows were lost.
    pub is_replayed: bool,
    /// The rules that read this one were told of its burst while it was silenced.
    pub was_passed_on: bool,
    /// The joint group of its spellings has found its burst before, so it raises no alert.
    pub is_repeat: bool,
}

impl Finding {
    pub fn note_if_among(&mut self, silent: &Stretches, rule: &Counting) {
        self.was_passed_on = silent.mutes(self.first, rule.span, self.shown.kind);
    }
}

/// What is kept of matches that no longer take a match's room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packed {
    pub repeats: RepeatTimes,
    pub payments: Payments,
}

impl Packed {
    pub fn is_empty(&self) -> bool {
        self.repeats.chunks().next().is_none() && self.payments.chunks().is_empty()
    }

    pub fn split_before(&mut self, end: Timestamp) -> Self {
        Self { repeats: self.repeats.split_before(end), payments: self.payments.split_before(end) }
    }

    pub fn join(&mut self, other: Self) {
        self.repeats.join(other.repeats);
        self.payments.join(other.payments);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    /// In time order, unless `changed`.
    pub events: Vec<Event>,
    /// Few groups have any.
    pub packed: Option<Box<Packed>>,
    pub alerted: Stretches,
    /// It has more to be judged.
    pub changed: bool,
    /// When its next window that waits to close may be judged, by the stopwatch.
    pub due: Option<Timestamp>,
    /// It is as it was when it was last stored.
    #[serde(skip)]
    pub is_stored: bool,
    /// Of any match, though it has been dropped as under an alert. By the stopwatch.
    #[serde(skip)]
    pub last_arrival: Timestamp,
}

impl Group {
    pub fn push(&mut self, event: Event) {
        // Most groups never get a second match, and a vector would make room for four.
        // Nor may a large one double, since it is weighed only afterwards.
        if self.events.len() == self.events.capacity() {
            self.events.reserve_exact(self.events.len() / 4 + 1);
        }
        self.last_arrival = event.arrived;
        self.events.push(event);
        (self.changed, self.is_stored) = (true, false);
    }

    /// Ties never go by the order in which matches were observed.
    pub fn put_in_order(&mut self, rule: &Counting) {
        if !self.changed {
            return;
        }
        drop_found_again(&mut self.events);
        self.drop_lost_selves();
        let instant = |it: &Event| (it.time, it.origin != Origin::Marker);
        if rule.measure.is_temporal() {
            self.events.sort_by_key(|it| (instant(it), it.input, it.file, it.record));
        } else {
            // A sum must not be tried without a refund of the same instant.
            self.events.sort_by_key(|it| {
                (instant(it), !it.is_refund(rule), it.file, it.record, it.value, it.origin, it.input)
            });
            self.events.dedup_by(|event, kept| {
                let is_echo = event.is_echo_of(kept);
                // Its place names the search's filters. With those of an earlier search it would be dropped as stale.
                if is_echo && event.origin == Origin::SearchedFinding && kept.line.entry <= event.line.entry {
                    kept.line = event.line;
                }
                is_echo
            });
        }
    }

    /// Moves each finding to the time that a search gave its burst, having seen all of it. So both are in one window.
    pub fn align_findings(&mut self, rule: &Counting, spans: &[Duration]) {
        for (searched, own) in pair_findings(&self.events, spans) {
            let time = self.events[searched].time;
            if let Some(own) = own.map(|at| &mut self.events[at]).filter(|it| it.time != time) {
                own.time = time;
                if !own.is_fresh() {
                    own.progress = Progress::Fresh;
                }
                (self.changed, self.is_stored) = (true, false);
            }
        }
        self.put_in_order(rule);
    }

    /// Drops each historical finding whose burst was then found as live. `spans` are the inputs'.
    pub fn drop_superseded(&mut self, rule: &Counting, spans: &[Duration]) {
        let is_found = |event: &Event, kind| event.origin == Origin::Finding && event.kind == kind;
        if rule.measure.is_temporal() || !self.events.iter().any(|event| is_found(event, Kind::Historical)) {
            return;
        }
        let start = |event: &Event| Timestamp(event.record as i64);
        let live = self.events.iter().filter(|event| event.may_supersede());
        let live = BTreeSet::from_iter(live.map(|event| (event.input, event.file, start(event))));
        let is_superseded = |old: &Event| {
            let span = spans.get(usize::from(old.input)).copied().unwrap_or_default();
            let [from, to] =
                [start(old).minus(span), start(old).plus(span)].map(|it| (old.input, old.file, it));
            live.range(from..=to).next().is_some()
        };
        self.retain(|event| !(is_found(event, Kind::Historical) && is_superseded(event)));
    }

    /// Also gives back the room of those that go.
    pub fn retain(&mut self, keep: impl FnMut(&Event) -> bool) {
        let before = self.events.len();
        self.events.retain(keep);
        self.is_stored &= self.events.len() == before;
        if self.events.capacity() > 2 * self.events.len() {
            self.events.shrink_to_fit();
        }
    }

    /// Such a match helps no sliding window to be met, but with a refund they may lower a sum.
    pub fn drop_alerted(&mut self, rule: &Counting) {
        if self.events.iter().any(|event| event.is_refund(rule)) {
            return;
        }
        let mut alerted = std::mem::take(&mut self.alerted);
        // The rule may yet alert by itself, and then needs those.
        let silent = alerted.take_silent();
        let is_covered = |event: &Event| alerted.covers(event.time, Kind::Live);
        if rule.measure != Measure::Sum {
            self.retain(|event| !is_covered(event));
        } else if let covered = self.events.iter().filter(|it| is_covered(it)).count()
            && covered > MOST_UNPACKED
        {
            // What a search found must stay beside its twin.
            let searched = self.events.iter().filter(|it| it.origin.is_searched());
            let (searched, mut older) = (BTreeSet::from_iter(searched.map(|it| it.time)), Vec::new());
            self.retain(|event| {
                let goes = older.len() < covered - MOST_UNPACKED / 2
                    && is_covered(event)
                    && !searched.contains(&event.time);
                older.extend(goes.then(|| event.clone()));
                !goes
            });
            self.packed.get_or_insert_default().payments.add(older);
        }
        alerted.join(silent);
        self.alerted = alerted;
    }

    /// A search finds all the lines of an instant, and so those that had been packed.
    pub fn drop_packed_twins(&mut self) {
        let Some(packed) = &mut self.packed else { return };
        let mut instants = HashMap::<_, BTreeSet<_>>::new();
        let searched = self.events.iter().filter(|it| it.origin == Origin::Searched);
        for (source, time) in searched.filter_map(|it| Some((it.source?, it.time))) {
            instants.entry(source).or_default().insert(time);
        }
        instants.iter().for_each(|(source, times)| packed.payments.remove_instants(*source, times));
    }

    pub fn packed_payments(&self) -> &[Chunk] {
        self.packed.as_deref().map_or(&[], |it| it.payments.chunks())
    }

    pub fn bytes_of_payments(&self) -> usize {
        self.packed_payments().iter().map(Chunk::bytes).sum()
    }

    /// For a threshold of distinct values: a window that holds a value also holds one of its neighbours in
    /// time, if those are at most a span apart. They must be alike in all that an alert says of its matches.
    pub fn drop_repeats(&mut self, rule: &Counting) {
        // Such a finding may yet be superseded, and then stands for no other.
        let is_lasting = |event: &Event| event.origin != Origin::Finding || rule.measure.is_temporal();
        let (mut stays, mut last_two) = (vec![true; self.events.len()], HashMap::new());
        for at in 0..self.events.len() {
            let event @ &Event { value, kind, source, is_time_guessed, time, .. } = &self.events[at];
            if !is_lasting(event) {
                continue;
            }
            let sources = source.ok_or_else(|| event.sources().to_vec());
            let [before, middle] = last_two.entry((value, kind, sources, is_time_guessed)).or_insert([at; 2]);
            if before != middle && time <= self.events[*before].time.plus(rule.span) {
                stays[*middle] = false;
                let repeat = self.events[*middle].clone();
                [*before, at].into_iter().for_each(|heir| self.events[heir].stand_for(&repeat));
            } else {
                *before = *middle;
            }
            *middle = at;
        }
        let times = Vec::from_iter(self.events.iter().zip(&stays).filter(|it| !it.1).map(|it| it.0.time));
        if !times.is_empty() {
            self.packed.get_or_insert_default().repeats.add(times);
        }
        let mut stays = stays.into_iter();
        self.retain(|_| stays.next().unwrap_or(true));
    }

    pub fn bytes_of_repeats(&self) -> usize {
        self.packed.as_deref().map_or(0, |it| it.repeats.bytes())
    }

    /// The first repeat from that time on that no alert of this kind covers.
    pub fn first_open_repeat(&self, mut from: Timestamp, kind: Kind) -> Option<Timestamp> {
        loop {
            let time = self.packed.as_ref()?.repeats.first_from(from)?;
            let Some(cover) = self.alerted.muting(time, Duration::ZERO, kind) else { return Some(time) };
            from = Timestamp(cover.last.0.checked_add(1)?);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
            && self.packed.as_deref().is_none_or(Packed::is_empty)
            && self.alerted.0.is_empty()
    }

    /// Those that hold its lines, or that led to its alerts, of what arrived after that time or has yet to be judged.
    pub fn batches(&self, after: Timestamp) -> impl Iterator<Item = u64> {
        let events = self.events.iter().filter(move |it| it.arrived > after || it.is_fresh());
        let alerts = self.alerted.0.iter().filter(move |it| it.at > after);
        let payments = self.packed_payments().iter().filter(move |it| it.arrived > after);
        events.map(|it| it.line.batch).chain(alerts.map(|it| it.batch)).chain(payments.map(|it| it.batch))
    }

    /// The earliest with a match that may yet get a verdict with no other coming.
    pub fn awaited_batch(&self) -> Option<u64> {
        let awaited = self.events.iter().filter(|it| it.is_fresh() || it.progress == Progress::Withheld);
        awaited.map(|it| it.line.batch).min()
    }

    /// How many of its windows have had their verdict withheld.
    pub fn withheld(&self) -> u32 {
        self.events.iter().filter(|event| event.progress == Progress::Withheld).count() as u32
    }

    /// Has those looked at again.
    pub fn release(&mut self) {
        for event in self.events.iter_mut().filter(|event| event.progress == Progress::Withheld) {
            (event.progress, self.changed, self.is_stored) = (Progress::Fresh, true, false);
        }
    }

    /// By the stopwatch.
    pub fn last_used(&self) -> Timestamp {
        let matches =
            self.events.iter().map(|it| it.arrived).chain(self.packed_payments().iter().map(|it| it.arrived));
        matches.chain(self.alerted.0.iter().map(|it| it.at)).fold(Timestamp::MIN, Timestamp::max)
    }
}

/// By start, and so by end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretches(pub Vec<Stretch>);

impl Stretches {
    pub fn add(&mut self, stretch: Stretch) {
        if self.0.is_empty() {
            self.0.reserve_exact(1);
        }
        self.0.insert(self.0.partition_point(|it| it.first <= stretch.first), stretch);
    }

    pub fn add_finding(&mut self, finding: &Finding, span: Duration, is_silent: bool) {
        self.add(Stretch::of(finding, span, is_silent));
    }

    pub fn take_silent(&mut self) -> Self {
        Self(self.0.extract_if(.., |it| it.is_silent).collect())
    }

    pub fn join(&mut self, other: Self) {
        if !other.0.is_empty() {
            self.0.extend(other.0);
            self.0.sort_by_key(|stretch| stretch.first);
        }
    }

    /// Whether an alert that mutes this kind shares an instant with the span that starts at `first`.
    pub fn mutes(&self, first: Timestamp, span: Duration, kind: Kind) -> bool {
        self.muting(first, span, kind).is_some()
    }

    fn muting(&self, first: Timestamp, span: Duration, kind: Kind) -> Option<&Stretch> {
        let begun = &self.0[..self.0.partition_point(|it| it.first <= first.plus(span))];
        begun.iter().rev().take_while(|it| it.last >= first).find(|it| it.kind >= kind)
    }

    pub fn shows(&self, event: &Event, view: View) -> bool {
        view.is_none_or(|kind| !self.covers(event.time, kind))
    }

    pub fn covers(&self, time: Timestamp, kind: Kind) -> bool {
        self.mutes(time, Duration::ZERO, kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_that_go_give_back_their_room() {
        let mut group = Group::default();
        (0..1_000).for_each(|time| group.push(Event::new(Timestamp(time), Timestamp(0))));
        group.retain(|event| event.time < Timestamp(3));
        assert_eq!(group.events.capacity(), 3);
        // The manual gives this figure.
        assert_eq!(size_of::<Event>(), 88);
    }
}

//! The groups of one rule that are in memory, with the indexes that make a round cost only what it changes.
//!
//! Every change goes through here, so their weight, which are to be judged and which to be stored are known without
//! a pass over them. The indexes name groups by position, which only [`Groups::extract`] changes.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;

use indexmap::IndexMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spoor_model::Timestamp;

use super::event::Event;
use super::group::Group;
use super::weight::{bare_bytes, group_bytes};

#[derive(Clone, Debug, Default)]
pub struct Groups {
    /// In the order of their coming, so that nothing depends on the hasher's seed.
    slots: IndexMap<Vec<String>, Slot, foldhash::fast::RandomState>,
    indexes: Indexes,
    /// Since the last store, of those that were stored.
    removed: Vec<Vec<String>>,
}

#[derive(Clone, Debug, Default)]
struct Slot {
    group: Group,
    stored: Option<Fingerprint>,
    /// What the indexes know of it.
    withheld: u32,
    is_queued: bool,
    is_unstored: bool,
}

#[derive(Clone, Debug, Default)]
struct Indexes {
    bytes: usize,
    withheld: u64,
    to_judge: VecDeque<usize>,
    to_store: Vec<usize>,
    due: BTreeSet<(Timestamp, usize)>,
}

impl Indexes {
    fn enter(&mut self, at: usize, key: &[String], slot: &mut Slot) {
        slot.withheld = slot.group.withheld();
        self.withheld += u64::from(slot.withheld);
        self.bytes += group_bytes(key, &slot.group);
        self.due.extend(slot.group.due.map(|due| (due, at)));
        self.queue(at, slot);
    }

    fn leave(&mut self, at: usize, key: &[String], slot: &Slot) {
        self.withheld -= u64::from(slot.withheld);
        self.bytes -= group_bytes(key, &slot.group);
        if let Some(due) = slot.group.due {
            self.due.remove(&(due, at));
        }
    }

    fn queue(&mut self, at: usize, slot: &mut Slot) {
        if slot.group.changed && !std::mem::replace(&mut slot.is_queued, true) {
            self.to_judge.push_back(at);
        }
        if !slot.group.is_stored && !std::mem::replace(&mut slot.is_unstored, true) {
            self.to_store.push(at);
        }
    }
}

/// Tells whether the matches that were stored are still as they were, so that no code which changes one has to say so.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Fingerprint {
    last_arrival: Timestamp,
    sum_of_hashes: u64,
}

impl Fingerprint {
    fn of<'a>(events: impl Iterator<Item = &'a Event>) -> Self {
        let (mut last_arrival, mut sum_of_hashes) = (Timestamp::MIN, 0u64);
        for it in events {
            let line = (it.order(), it.value, it.input, it.line, it.arrived);
            let state = (it.kind, it.origin, it.progress, it.reported, it.is_newly_read, it.replaced);
            let hash = foldhash::quality::FixedState::default().hash_one((line, state));
            (last_arrival, sum_of_hashes) = (last_arrival.max(it.arrived), sum_of_hashes.wrapping_add(hash));
        }
        Self { last_arrival, sum_of_hashes }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct GroupChanges {
    removed: Vec<Vec<String>>,
    /// Each says whether its stored matches stay, beside those that it has.
    changed: Vec<(Vec<String>, Group, bool)>,
}

impl GroupChanges {
    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.changed.is_empty()
    }
}

impl Groups {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bytes(&self) -> usize {
        self.indexes.bytes
    }

    /// How many of their windows have had their verdict withheld.
    pub fn withheld(&self) -> u64 {
        self.indexes.withheld
    }

    pub fn next_due(&self) -> Option<Timestamp> {
        self.indexes.due.first().map(|(due, _)| *due)
    }

    pub fn get(&self, key: &[String]) -> Option<&Group> {
        self.slots.get(key).map(|slot| &slot.group)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Vec<String>, &Group)> {
        self.slots.iter().map(|(key, slot)| (key, &slot.group))
    }

    /// Of a group that is made if need be.
    fn position(&mut self, key: Vec<String>) -> usize {
        let entry = self.slots.entry(key);
        let at = entry.index();
        entry.or_insert_with_key(|key| {
            self.indexes.bytes += bare_bytes(key);
            Slot::default()
        });
        at
    }

    /// Unlike [`Self::update`], it takes no pass over the group.
    pub fn push(&mut self, key: Vec<String>, events: impl Iterator<Item = Event>) {
        let at = self.position(key);
        let slot = &mut self.slots[at];
        let room = slot.group.events.capacity();
        events.for_each(|event| slot.group.push(event));
        self.indexes.bytes += (slot.group.events.capacity() - room) * size_of::<Event>();
        self.indexes.queue(at, slot);
    }

    pub fn update(&mut self, key: Vec<String>, change: impl FnOnce(&mut Group)) {
        let at = self.position(key);
        self.update_at(at, |_, group| change(group));
    }

    fn update_at(&mut self, at: usize, change: impl FnOnce(&[String], &mut Group)) {
        let (key, slot) =
            self.slots.get_index_mut(at).expect("the indexes are rebuilt when positions change");
        self.indexes.leave(at, key, slot);
        change(key, &mut slot.group);
        slot.group.is_stored = false;
        self.indexes.enter(at, key, slot);
    }

    /// Adds a piece to what its group has in memory.
    pub fn join(&mut self, key: Vec<String>, piece: Group) {
        self.update(key, |group| if group.is_empty() { *group = piece } else { group.join(piece) });
    }

    /// Has those judged that have a window which is due.
    pub fn queue_due(&mut self, now: Timestamp) {
        while let Some(&(due, at)) = self.indexes.due.first()
            && due <= now
        {
            self.update_at(at, |_, group| (group.due, group.changed) = (None, true));
        }
    }

    pub fn to_judge(&self) -> usize {
        self.indexes.to_judge.len()
    }

    /// A group that stays `changed` goes to the back of the queue.
    pub fn judge_next(&mut self, judge: impl FnOnce(&[String], &mut Group)) {
        if let Some(at) = self.indexes.to_judge.pop_front() {
            self.slots[at].is_queued = false;
            self.update_at(at, judge);
        }
    }

    /// One pass over all, in the order of [`Self::iter`]. A group that is changed and stays must clear its `is_stored`.
    pub fn extract(
        &mut self,
        mut goes: impl FnMut(&[String], &mut Group) -> bool,
    ) -> Vec<(Vec<String>, Group)> {
        let mut gone = Vec::new();
        for (key, slot) in
            self.slots.extract_if(.., |key, slot| goes(key, &mut slot.group) || slot.group.is_empty())
        {
            self.removed.extend(slot.stored.map(|_| key.clone()));
            gone.extend((!slot.group.is_empty()).then_some((key, slot.group)));
        }
        self.slots.shrink_to(2 * self.slots.len());
        self.reindex();
        gone
    }

    fn reindex(&mut self) {
        self.indexes = Indexes::default();
        for (at, (key, slot)) in self.slots.iter_mut().enumerate() {
            (slot.is_queued, slot.is_unstored) = (false, false);
            self.indexes.enter(at, key, slot);
        }
    }

    pub fn mark_stored(&mut self) {
        self.removed = Vec::new();
        for at in std::mem::take(&mut self.indexes.to_store) {
            let slot = &mut self.slots[at];
            (slot.group.is_stored, slot.is_unstored) = (true, false);
            slot.stored = Some(Fingerprint::of(slot.group.events.iter()));
        }
    }

    /// Since [`Self::mark_stored`].
    pub fn take_changes(&mut self) -> GroupChanges {
        let change = |&at: &usize| {
            let (key, Slot { group, stored, .. }) = self.slots.get_index(at)?;
            let is_old = |event: &Event| stored.is_some_and(|it| event.arrived <= it.last_arrival);
            let has_only_grown =
                *stored == Some(Fingerprint::of(group.events.iter().filter(|it| is_old(it))));
            let events = group.events.iter().filter(|it| !(has_only_grown && is_old(it))).cloned().collect();
            let (packed, alerted) = (group.packed.clone(), group.alerted.clone());
            Some((key.clone(), Group { events, packed, alerted, ..*group }, has_only_grown))
        };
        let changed = self.indexes.to_store.iter().filter_map(change).collect();
        let removed = std::mem::take(&mut self.removed);
        self.mark_stored();
        GroupChanges { removed, changed }
    }

    /// Those that were removed are left empty, for the next [`Self::extract`].
    pub fn apply(&mut self, changes: GroupChanges) {
        for key in changes.removed {
            self.update(key, |group| *group = Group::default());
        }
        for (key, mut new, has_only_grown) in changes.changed {
            self.update(key, |group| {
                if has_only_grown {
                    // Judging puts them in order.
                    new.changed |= group.changed || !new.events.is_empty();
                    new.events.drain(..).for_each(|event| group.push(event));
                    new.events = std::mem::take(&mut group.events);
                }
                *group = new;
            });
        }
    }
}

impl FromIterator<(Vec<String>, Group)> for Groups {
    fn from_iter<I: IntoIterator<Item = (Vec<String>, Group)>>(all: I) -> Self {
        let mut groups = Self::default();
        all.into_iter().for_each(|(key, group)| groups.join(key, group));
        groups
    }
}

impl Serialize for Groups {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Groups {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

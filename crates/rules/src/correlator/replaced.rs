//! A source that is removed and added again reads its files anew, so its matches take the place of the old ones.
//!
//! They do so one for one, since some old files may be gone, and their matches must go on counting.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spoor_model::{Source, SourceId, TimeRange, Timestamp};

use super::event::{Event, Kind, Origin};
use super::group::Group;
use super::ranges::{joined, overlaps, widened};
use crate::counting::Counting;

/// They are kept in the catalog. Only a source that takes the place of an older one than these counts lines twice.
const REMOVALS_KEPT: usize = 1_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    present: BTreeMap<SourceId, Identity>,
    pub removals: Removals,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Removals {
    removed: BTreeMap<SourceId, Identity>,
    /// Each source that took the place of a removed one, and that one.
    successions: BTreeSet<(SourceId, SourceId)>,
    /// The highest ID that has been seen.
    newest: Option<SourceId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Identity {
    name: String,
    /// With a last slash. None if the source was gone before it was seen.
    url: Option<String>,
}

impl Identity {
    /// It has the same files, or has the same name, as when its folder has moved.
    fn is_like(&self, other: &Self) -> bool {
        let urls = self.url.as_deref().zip(other.url.as_deref());
        self.name == other.name || urls.is_some_and(|(a, b)| a.starts_with(b) || b.starts_with(a))
    }
}

impl Sources {
    pub fn after(removals: Removals) -> Self {
        Self { present: BTreeMap::new(), removals }
    }

    /// Whether anything changed.
    pub fn follow(&mut self, sources: &[&Source]) -> bool {
        if sources.iter().map(|it| it.id).eq(self.present.keys().copied()) {
            return false;
        }
        let identity = |it: &&Source| {
            let url = format!("{}/", it.url.trim_end_matches('/'));
            (it.id, Identity { name: it.name.clone(), url: Some(url) })
        };
        let before = std::mem::replace(&mut self.present, sources.iter().map(identity).collect());
        let Removals { removed, successions, newest } = &mut self.removals;
        removed.extend(before.into_iter().filter(|(id, _)| !self.present.contains_key(id)));
        // One that was there beside the removed one had other files.
        for (id, added) in self.present.iter().filter(|(id, _)| Some(**id) > *newest) {
            successions
                .extend(removed.iter().filter(|(_, old)| old.is_like(added)).map(|(old, _)| (*id, *old)));
        }
        *newest = self.present.keys().copied().chain(*newest).max();
        while removed.len() > REMOVALS_KEPT {
            removed.pop_first();
        }
        successions.retain(|(_, old)| removed.contains_key(old));
        true
    }

    /// Whether it was news. Of a source that was gone before it was seen, only the name is known.
    pub fn note(&mut self, id: SourceId, name: &str) -> bool {
        let Removals { removed, successions, .. } = &mut self.removals;
        if self.present.contains_key(&id) || removed.contains_key(&id) {
            return false;
        }
        let namesakes = self.present.iter().chain(&*removed).filter(|(_, it)| it.name == name);
        successions.extend(namesakes.map(|(&other, _)| (other.max(id), other.min(id))));
        removed.insert(id, Identity { name: name.to_owned(), url: None });
        true
    }

    /// Drops the matches of a group that their source's successor has read again.
    ///
    /// Those that await a verdict are not simply dropped, or a live alert could be lost. A threshold judges them first,
    /// without the successor's, which are given back to be added afterwards. In a window that waits they stay until
    /// the successor has read files again, which then count as live.
    pub fn retire(&self, group: &mut Group, rule: &Counting) -> Vec<Event> {
        let successions = &self.removals.successions;
        if successions.is_empty() {
            return Vec::new();
        }
        // A finding is not found twice, since its alert mutes.
        let source_of = |event: &Event| event.source.filter(|_| !event.is_derived());
        let fresh = group.events.iter().filter(|it| it.is_fresh());
        let fresh = BTreeSet::from_iter(fresh.filter_map(|it| Some((source_of(it)?, it.kind))));
        let has_fresh = |id, kind| fresh.contains(&(id, kind));
        let has_any = |id| has_fresh(id, Kind::Live) || has_fresh(id, Kind::Historical);
        let mut postponed = Vec::new();
        for &(new, old) in successions.iter().filter(|(new, _)| has_any(*new)) {
            let is_of = |event: &Event, id| source_of(event) == Some(id);
            if rule.is_threshold() && has_any(old) {
                postponed.extend(group.events.extract_if(.., |it| is_of(it, new) && it.is_fresh()));
            } else if has_fresh(new, Kind::Historical) {
                let awaited = group.events.iter().filter(|it| is_of(it, old) && it.is_fresh());
                let live = awaited.filter(|it| it.kind == Kind::Live);
                let live = joined(live.map(|it| widened(TimeRange::at(it.time), rule.span)));
                drop_payments_read_again(group, new, old);
                drop_lines_read_again(group, new, |event| is_of(event, old));
                for event in group.events.iter_mut().filter(|it| is_of(it, new) && it.is_fresh()) {
                    event.kind = event.kind.max(Kind::of(!overlaps(&live, TimeRange::at(event.time))));
                }
            } else {
                drop_lines_read_again(group, new, |event| is_of(event, old) && !event.is_fresh());
            }
        }
        postponed
    }
}

/// What two readings of one line share. A new setting changes its time, and an edit or a rotation its place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    Time(Timestamp, u64),
    Place {
        key: u32,
        record: u64,
    },
    /// It has no time of its own, so nothing else is left of it once its file has moved.
    Undated(u64),
}

impl Likeness {
    /// The surest first. In a live file, only a line with no time of its own is known by its place, as keys are used again.
    fn all(event: &Event, may_be_old_file: bool) -> [Option<Self>; 3] {
        let place = Self::Place { key: event.key_hash(), record: event.record };
        [
            Some(Self::Time(event.time, event.value)),
            (may_be_old_file || event.is_time_guessed).then_some(place),
            (may_be_old_file && event.is_time_guessed).then_some(Self::Undated(event.value)),
        ]
    }
}

/// Each new match of `successor` takes the place of at most one of those that `may_go`.
fn drop_lines_read_again(group: &mut Group, successor: SourceId, may_go: impl Fn(&Event) -> bool) {
    if !group.events.iter().any(&may_go) {
        return;
    }
    let is_new = |it: &Event| it.source == Some(successor) && it.origin == Origin::Line && it.is_fresh();
    let mut stays = vec![true; group.events.len()];
    for likeness in 0..3 {
        let mut old = BTreeMap::<_, Vec<usize>>::new();
        for (at, event) in group.events.iter().enumerate().filter(|&(at, it)| stays[at] && may_go(it)) {
            old.entry((event.input, Likeness::all(event, true)[likeness])).or_default().push(at);
        }
        for event in group.events.iter_mut().filter(|it| is_new(it)) {
            if let own @ Some(_) = Likeness::all(event, event.kind == Kind::Historical)[likeness]
                && let Some(at) = old.get_mut(&(event.input, own)).and_then(Vec::pop)
            {
                (stays[at], event.origin) = (false, Origin::LineReadAgain);
            }
        }
    }
    let mut stays = stays.into_iter();
    group.retain(|_| stays.next().unwrap_or(true));
}

/// Packed payments have no lines to compare, so a chunk goes once an older file of its time is read.
fn drop_payments_read_again(group: &mut Group, successor: SourceId, removed: SourceId) {
    let Some(packed) = &mut group.packed else { return };
    let is_read_again =
        |it: &&Event| it.source == Some(successor) && it.kind == Kind::Historical && it.is_fresh();
    let times = BTreeSet::from_iter(group.events.iter().filter(is_read_again).map(|it| it.time));
    packed
        .payments
        .retain(|it| it.source != Some(removed) || times.range(it.first..=it.last).next().is_none());
}

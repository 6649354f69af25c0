//! A source that is removed and added again reads its files anew, so its matches take the place of the old ones.
//!
//! No line is compared with another: a new setting changes its time, and an edit its number. The sources are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spoor_model::{Source, SourceId, TimeRange};

use super::event::{Event, Kind};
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

    /// Drops the matches of a group whose source has a successor with new matches in it.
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
        let source_of = |event: &Event| event.source.filter(|_| !event.is_derived);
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
                for event in group.events.iter_mut().filter(|it| is_of(it, new) && it.is_fresh()) {
                    event.kind = event.kind.max(Kind::of(!overlaps(&live, TimeRange::at(event.time))));
                }
                Self::drop_where(group, |event| is_of(event, old), old);
            } else {
                Self::drop_where(group, |event| is_of(event, old) && !event.is_fresh(), old);
            }
        }
        postponed
    }

    fn drop_where(group: &mut Group, goes: impl Fn(&Event) -> bool, source: SourceId) {
        group.retain(|event| !goes(event));
        if let Some(packed) = &mut group.packed {
            packed.payments.retain(|chunk| chunk.source != Some(source));
        }
    }
}

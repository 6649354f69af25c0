//! A source that is removed and added again reads its files anew, and each line then takes the place of its old self.
//!
//! A match gives way only to a new reading of its own line. Its file may be gone, and a burst must still count it.
//! As with a file that changes, two equal lines are one only on evidence, unless the source's `overwrites` says so.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use serde::{Deserialize, Serialize};
use spoor_model::{Overwrites, Source, SourceId};

use super::event::{Event, Kind, Origin, Progress};
use super::group::Group;
use crate::counting::stable_hash;

/// They are kept in the catalog. Only a source that takes the place of an older one than these counts lines twice.
const REMOVALS_KEPT: usize = 1_000;
const FIRST_RECORD: u64 = 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    present: BTreeMap<SourceId, Identity>,
    /// Those whose equal lines are one without further evidence.
    merging: BTreeSet<SourceId>,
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
    /// A hash of those by which its files are read. None if they are not known, or have changed.
    #[serde(skip)]
    settings: Option<u64>,
    /// The last source that is known to have been there while this one was.
    newest_beside: SourceId,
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
        Self { removals, ..Self::default() }
    }

    /// For [`super::Appendix`].
    pub fn known_settings(&self) -> BTreeMap<SourceId, u64> {
        let all = self.present.iter().chain(&self.removals.removed);
        all.filter_map(|(id, it)| Some((*id, it.settings?))).collect()
    }

    pub fn recall_settings(&mut self, known: &BTreeMap<SourceId, u64>) {
        let all = self.present.iter_mut().chain(&mut self.removals.removed);
        all.for_each(|(id, it)| it.settings = known.get(id).copied());
    }

    pub fn has_removed(&self) -> bool {
        !self.removals.removed.is_empty()
    }

    /// Whether anything changed.
    pub fn follow(&mut self, sources: &[&Source]) -> bool {
        let merging = sources.iter().filter(|it| it.settings.overwrites != Overwrites::Keep);
        self.merging = merging.map(|it| it.id).collect();
        let mut is_changed = false;
        for Source { id, settings, .. } in sources {
            if let Some(known) = self.present.get_mut(id) {
                is_changed |= known.settings.take_if(|it| *it != stable_hash(&settings.read)).is_some();
            }
        }
        if sources.iter().map(|it| it.id).eq(self.present.keys().copied()) {
            return is_changed;
        }
        let newest_beside = sources.last().map_or(SourceId(0), |it| it.id);
        let identity = |it: &&Source| {
            let url = format!("{}/", it.url.trim_end_matches('/'));
            let known = self.present.get(&it.id);
            let settings = known.map_or_else(|| Some(stable_hash(&it.settings.read)), |it| it.settings);
            (it.id, Identity { name: it.name.clone(), url: Some(url), settings, newest_beside })
        };
        let present = sources.iter().map(identity).collect();
        let before = std::mem::replace(&mut self.present, present);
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
        removed.insert(id, Identity { name: name.to_owned(), url: None, settings: None, newest_beside: id });
        true
    }

    /// Drops each match of a removed source whose line another has read again.
    pub fn retire(&self, group: &mut Group) {
        if self.has_removed() {
            let events = std::mem::take(&mut group.events);
            self.retire_packed(group, &events);
            group.events = events;
            self.retire_by(group, &LIKENESSES, &mut Evidence::default());
        }
    }

    /// Whether it has taken the place of a removed one.
    pub fn is_successor(&self, source: SourceId) -> bool {
        self.removals.successions.range((source, SourceId(0))..).next().is_some_and(|it| it.0 == source)
    }

    pub fn is_removed(&self, source: SourceId) -> bool {
        self.removals.removed.contains_key(&source)
    }

    /// Whether its line may have been read again with another time. Only the group's matches of all times can tell.
    pub fn may_have_moved(&self, event: &Event) -> bool {
        let Removals { removed, successions, .. } = &self.removals;
        let Some((id, old)) = source_of(event).and_then(|id| removed.get_key_value(&id)) else {
            return false;
        };
        let reads_alike = |new| {
            let new = self.present.get(new).or(removed.get(new));
            old.settings.is_some() && new.is_some_and(|it| it.settings == old.settings)
        };
        successions.iter().any(|(new, of)| of == id && (event.is_time_guessed || !reads_alike(new)))
    }

    /// Of packed payments only the instants are known.
    pub fn retire_packed(&self, group: &mut Group, events: &[Event]) {
        let Some(packed) = &mut group.packed else { return };
        for &(new, old) in &self.removals.successions {
            if packed.payments.chunks().iter().any(|chunk| chunk.source == Some(old)) {
                let again = events.iter().filter(|it| {
                    (it.source, it.origin, it.kind) == (Some(new), Origin::Recorded, Kind::Historical)
                });
                packed.payments.remove_instants(old, &again.map(|it| it.time).collect());
            }
        }
    }

    pub fn retire_by(&self, group: &mut Group, likenesses: &[Likeness], evidence: &mut Evidence) {
        let Removals { removed, successions, .. } = &self.removals;
        let mut sources = BTreeSet::new();
        sources.extend(group.events.iter().filter_map(source_of));
        for &new in &sources {
            for &old in sources.range(..new).rev() {
                if successions.contains(&(new, old)) {
                    for &likeness in likenesses {
                        let needs_evidence = !self.merging.contains(&new);
                        drop_twins(group, [new, old], likeness, needs_evidence.then_some(evidence));
                    }
                } else if likenesses.contains(&LIKENESSES[0])
                    && removed.get(&old).is_some_and(|it| it.newest_beside < new)
                {
                    // A folder that has moved and has a new name is known only by its lines.
                    drop_twins(group, [new, old], LIKENESSES[0], Some(evidence));
                }
            }
        }
    }
}

/// A finding is not found twice, since its alert mutes. What a search found gives way to what a later one finds.
fn source_of(event: &Event) -> Option<SourceId> {
    event.source.filter(|_| event.origin.is_line())
}

/// What the two readings of a line still have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Likeness {
    /// Its file's key, and its number, time and text.
    Everything,
    /// Its file was edited, or has another key.
    TimeAndText,
    /// Its time came from the file's date or from a setting.
    PlaceAndText,
    /// The same, and its file has another key.
    NumberAndText,
    /// It is decoded or cut in another way, or was half written.
    PlaceAndTime,
}

/// The surest first, so that a line is not taken for its equal while its own old self is there.
pub const LIKENESSES: [Likeness; 5] = {
    use Likeness::*;
    [Everything, TimeAndText, PlaceAndText, NumberAndText, PlaceAndTime]
};

impl Likeness {
    pub fn of(self, event: &Event) -> impl Hash + Eq + use<> {
        let (key, record, time, text) =
            (Some(event.key()), Some(event.record), Some(event.time), Some(event.text));
        let line = match self {
            Self::Everything => (key, record, time, text),
            Self::TimeAndText => (None, None, time, text),
            Self::PlaceAndText => (key, record, None, text),
            Self::NumberAndText => (None, record, None, text),
            Self::PlaceAndTime => (key, record, time, None),
        };
        (line, event.input, event.value, event.origin)
    }

    /// It does not tell the old file under another name, or with other lines, from a new one that says the same.
    pub fn is_across_files(self) -> bool {
        matches!(self, Self::TimeAndText | Self::NumberAndText)
    }

    /// A live line landed after its source was added, so one that is only somewhat alike is a new event.
    fn suffices_for(self, kind: Kind) -> bool {
        kind == Kind::Historical || !matches!(self, Self::NumberAndText | Self::PlaceAndTime)
    }
}

/// What is known of pairs of an old file and a new one.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    first_shared: HashMap<(Likeness, [u64; 2]), [u8; 7]>,
    evident: HashSet<(Likeness, [u64; 2])>,
}

/// Keeps the pairs of an old match and a new one whose two files show that they are one log: they share two different
/// lines, or the new one was there when its source was added and has a line of that time as far into it.
/// A file that was there under its old name needs no more. One that landed later may be a new log of that name, and under
/// an unrelated name it is another log.
fn keep_evident(events: &[Event], pairs: &mut Vec<[usize; 2]>, likeness: Likeness, evidence: &mut Evidence) {
    pairs.retain(|&[old, new]| {
        events[new].kind == Kind::Historical || events[new].may_be_of_log(&events[old])
    });
    let files = |pair: &[usize; 2]| (likeness, pair.map(|at| events[at].file));
    let Evidence { first_shared, evident } = evidence;
    for pair in &*pairs {
        let [old, new] = pair.map(|at| &events[at]);
        let is_renamed = new.kind == Kind::Historical
            && (old.time, old.record) == (new.time, new.record)
            && new.record > FIRST_RECORD;
        if *first_shared.entry(files(pair)).or_insert(new.text) != new.text || is_renamed {
            evident.insert(files(pair));
        }
    }
    let was_there =
        |&[_, new]: &[usize; 2]| events[new].kind == Kind::Historical && !likeness.is_across_files();
    pairs.retain(|pair| was_there(pair) || evident.contains(&files(pair)));
}

/// One for one, since a file may have equal lines.
fn drop_twins(
    group: &mut Group,
    [new, old]: [SourceId; 2],
    likeness: Likeness,
    evidence: Option<&mut Evidence>,
) {
    // Sources that share a bit can only leave a match counted twice.
    let bit = 1 << (old.0 % u8::BITS);
    let is_candidate =
        |it: &Event| source_of(it) == Some(new) && it.replaced & bit == 0 && likeness.suffices_for(it.kind);
    let mut candidates = HashMap::<_, Vec<usize>>::new();
    for (at, event) in group.events.iter().enumerate().rev().filter(|(_, it)| is_candidate(it)) {
        candidates.entry(likeness.of(event)).or_default().push(at);
    }
    if candidates.is_empty() {
        return;
    }
    let olds = group.events.iter().enumerate().filter(|(_, it)| source_of(it) == Some(old));
    let pair = |(at, event)| Some([at, candidates.get_mut(&likeness.of(event))?.pop()?]);
    let mut pairs = Vec::from_iter(olds.filter_map(pair));
    if let Some(evidence) = evidence {
        keep_evident(&group.events, &mut pairs, likeness, evidence);
    }
    let mut stays = vec![true; group.events.len()];
    for [at, twin] in pairs {
        let Event { time, kind, progress, reported, replaced, line, .. } = group.events[at];
        let twin = &mut group.events[twin];
        stays[at] = false;
        twin.replaced |= bit | replaced;
        // At another time it is judged anew, and must not page for what has been judged.
        if kind > twin.kind && (progress == Progress::Fresh || time == twin.time) {
            // Only the old line's batch tells a rebuild that it is live.
            (twin.kind, twin.line) = (kind, line);
        }
        if progress == Progress::Fresh {
            twin.progress = progress;
        } else if kind == twin.kind && time == twin.time && twin.is_fresh() {
            (twin.progress, twin.reported) = (progress, reported);
        }
    }
    let mut stays = stays.into_iter();
    group.retain(|_| stays.next().unwrap_or(true));
}

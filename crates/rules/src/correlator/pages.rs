//! The pieces of one rule's groups that are not in memory. They wait in pages, which the caller stores.
//!
//! A page is never rewritten: it only notes which of its pieces have been taken back. It holds pieces of about one
//! time, so that live matches, which need only the last span, leave nearly all pages alone. Which groups a page has is
//! only cached, so nothing in memory need grow with their number.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, TimeRange, Timestamp};

use super::bounds::{Keys, Part, Sketch, Threshold, WHOLE};
use super::group::Group;
use super::ranges::{joined, overlaps};
use super::retention::Expiry;
use super::spilled::{Listed, Piece, SpilledPage};
use super::weight::group_bytes;
use crate::counting::{Counting, key_hash};

/// With more small pages than this, they are all taken back, to be written anew as few.
const MOST_SMALL_PAGES: usize = 16;
/// Asking a page for one group takes about as long as adding so many pieces to a sketch.
const PIECES_PER_QUESTION: usize = 8;
/// Finding one group in a page decodes about so many pieces.
const PIECES_PER_SEARCH: usize = 8;

/// Which of a group's pieces are wanted.
#[derive(Clone, Debug)]
struct Sought {
    /// Sorted.
    times: Vec<TimeRange>,
    only_alerts: bool,
}

impl Sought {
    fn includes(&self, piece: &Listed) -> bool {
        overlaps(&self.times, piece.time) && (piece.has_alerts || !self.only_alerts)
    }
}

fn keys_of<'a>(rule: &Counting, pieces: impl Iterator<Item = &'a Piece>) -> Arc<Keys> {
    let threshold = Threshold::of(rule);
    // A sum's window that waits is ended by any later match, however far from its threshold that is.
    let part = |group: &Group| if group.due.is_some() { WHOLE } else { threshold.part(group.events.iter()) };
    Arc::new(Keys::new(pieces.map(|piece| (key_hash(&piece.key), part(&piece.group)))))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pages {
    /// By the end of their times.
    all: BTreeMap<Name, Page>,
    /// By the hash of the group's key.
    #[serde(skip)]
    sought: HashMap<u64, Sought>,
    #[serde(skip)]
    unstored: BTreeSet<Name>,
    #[serde(skip)]
    sketch: Option<Sketch>,
    /// Since the sketch was made: how often a page has had to be asked, and the pieces of those pages.
    #[serde(skip)]
    asked: (usize, usize),
}

/// The end of a page's times, and its object.
type Name = (Timestamp, ObjectId);

/// None for a page that has gone.
#[derive(Serialize, Deserialize)]
pub struct PageChanges(Vec<(Name, Option<Page>)>);

impl PageChanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Page {
    summary: Summary,
    /// The positions of the pieces that it no longer stands for.
    taken: BTreeSet<u32>,
    /// Only nodes of format 4 read it.
    is_doubted: bool,
    /// Of the pieces that it stood for when it was last read whole.
    #[serde(skip)]
    keys: Option<Arc<Keys>>,
    /// Since the sketch was made.
    #[serde(skip)]
    was_asked: bool,
    /// What it still has of the groups for which it has been read, if its keys name them.
    #[serde(skip)]
    listed: HashMap<u64, Vec<Listed>>,
    /// It may have a piece that is sought.
    #[serde(skip)]
    is_sought: bool,
    /// Of these groups, if its keys are cached.
    #[serde(skip)]
    sought_for: Vec<u64>,
    #[serde(skip)]
    chore: Option<Chore>,
}

impl Page {
    /// What the sought pieces of a group take. None if only reading the page can tell.
    fn bytes_of(&self, hash: u64, sought: &Sought) -> Option<usize> {
        let own = match self.listed.get(&hash) {
            Some(own) => &own[..],
            None => self.keys.as_ref()?.part_of(hash).is_none().then_some(&[][..])?,
        };
        Some(own.iter().filter(|piece| sought.includes(piece)).map(|piece| piece.bytes).sum())
    }

    /// Those that it still stands for, with their positions.
    fn pieces_of(&self, stored: &SpilledPage, hash: u64) -> Vec<(u32, Piece)> {
        stored.find(hash).filter(|(position, _)| !self.taken.contains(position)).collect()
    }
}

/// `times` are sorted.
fn of_times<'a>(
    all: &'a mut BTreeMap<Name, Page>,
    times: &[TimeRange],
) -> impl Iterator<Item = (ObjectId, &'a mut Page)> {
    let from = times.first().map_or(Timestamp::MAX, |first| first.from);
    let later = all.iter_mut().rev().take_while(move |((to, _), _)| *to > from);
    let within =
        later.filter(|((to, _), page)| overlaps(times, TimeRange { from: page.summary.from, to: *to }));
    within.map(|((_, object), page)| (*object, page))
}

/// Why a page is wanted when no group seeks it.
#[derive(Clone, Copy, Debug, Default)]
struct Chore {
    due_by: Option<Timestamp>,
    /// Its windows whose verdicts were withheld are to be looked at again.
    releases: bool,
    takes_all: bool,
}

/// Of the pieces that a page stood for when it was last read whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    from: Timestamp,
    bytes: usize,
    pub due: Option<Timestamp>,
    pub withheld: u64,
    /// The earliest batch with a match that awaits a verdict.
    pub awaited_batch: Option<u64>,
    pub oldest_batch: Option<u64>,
    /// The latest arrival, by the stopwatch.
    pub last_used: Timestamp,
}

impl Summary {
    fn of<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Self {
        let mut all = Self {
            from: Timestamp::MAX,
            bytes: 0,
            due: None,
            withheld: 0,
            awaited_batch: None,
            oldest_batch: None,
            last_used: Timestamp::MIN,
        };
        for Piece { key, time, group } in pieces {
            all.from = all.from.min(time.from);
            all.bytes += group_bytes(key, group);
            all.due = all.due.into_iter().chain(group.due).min();
            all.withheld += u64::from(group.withheld());
            all.awaited_batch = all.awaited_batch.into_iter().chain(group.awaited_batch()).min();
            all.oldest_batch = all.oldest_batch.into_iter().chain(group.batches(Timestamp::MIN)).min();
            all.last_used = all.last_used.max(group.last_used());
        }
        all
    }
}

/// Whether a group has all its matches and alerts of some times in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Whole,
    /// The rest is wanted now.
    Coming,
    /// With the rest it would take too much.
    TooLarge,
}

impl Pages {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.all.keys().map(|(_, object)| *object)
    }

    pub fn summaries(&self) -> impl Iterator<Item = &Summary> {
        self.all.values().map(|page| &page.summary)
    }

    /// Those that groups wait for come first, since those groups cannot leave memory meanwhile.
    pub fn wanted(&self) -> impl Iterator<Item = ObjectId> {
        let sought = self.all.iter().filter(|(_, page)| page.is_sought);
        let chores = self.all.iter().filter(|(_, page)| !page.is_sought && page.chore.is_some());
        sought.chain(chores).map(|((_, object), _)| *object)
    }

    /// `times` are sorted, and `room` is how much more the group may take.
    pub fn seek(&mut self, key: &[String], times: &[TimeRange], mut room: usize) -> Presence {
        if self.all.is_empty() {
            return Presence::Whole;
        }
        let (hash, sought) = (key_hash(key), Sought { times: times.to_vec(), only_alerts: false });
        let mut found = Vec::new();
        for (_, page) in of_times(&mut self.all, times) {
            let bytes = page.bytes_of(hash, &sought);
            // Pieces of unknown size come until the group is full.
            let Some(left) = room.checked_sub(bytes.unwrap_or(1)) else {
                self.sought.remove(&hash);
                return Presence::TooLarge;
            };
            room = left;
            found.extend((bytes != Some(0)).then_some(page));
        }
        if found.is_empty() {
            return Presence::Whole;
        }
        for page in found {
            page.is_sought = true;
            page.sought_for.extend(page.keys.is_some().then_some(hash));
        }
        self.sought.insert(hash, sought);
        Presence::Coming
    }

    /// Whether the group's pieces of these times may make up what it lacks of its threshold.
    pub fn may_add(&mut self, key: &[String], times: &[TimeRange], lacking: Part) -> bool {
        if lacking == 0 || self.all.is_empty() {
            return lacking == 0;
        }
        let (hash, mut most): (_, Part) = (key_hash(key), 0);
        let sketched = self.sketch.as_ref().and_then(|sketch| sketch.part_of(hash, times));
        if sketched.is_some_and(|most| most < lacking) {
            return false;
        }
        let (questions, pieces) = &mut self.asked;
        for (_, page) in of_times(&mut self.all, times) {
            let Some(keys) = &page.keys else {
                // If a full sketch is why pages must be read, a new one is cheap beside that.
                *questions += sketched.and(self.sketch.as_ref()).map_or(0, |sketch| sketch.pieces);
                return true;
            };
            most = most.saturating_add(keys.part_of(hash).unwrap_or(0));
            *questions += 1;
            *pieces += if std::mem::replace(&mut page.was_asked, true) { 0 } else { keys.len() };
        }
        // Once asking has cost as much as a new sketch would, whether the old one is too full or is of other times.
        if *questions * PIECES_PER_QUESTION
            > *pieces + self.sketch.as_ref().map_or(0, |it| it.pieces) + self.all.len()
        {
            self.sketch_those_asked();
        }
        most >= lacking
    }

    fn sketch_those_asked(&mut self) {
        let (mut inside, mut outside) = (Vec::new(), Vec::new());
        (self.sketch, self.asked) = Default::default();
        for (&(to, _), page) in &mut self.all {
            match (std::mem::take(&mut page.was_asked), page.keys.as_deref()) {
                (true, Some(keys)) => inside.push(keys),
                _ => outside.push(TimeRange { from: page.summary.from, to }),
            }
        }
        self.sketch = Some(Sketch::new(&inside, joined(outside)));
    }

    /// They are parts of a threshold, so call it when that may have changed.
    pub fn forget_bounds(&mut self) {
        self.sketch = None;
        self.all.values_mut().for_each(|page| page.keys = None);
    }

    pub fn sketch_bytes(&self) -> usize {
        self.sketch.as_ref().map_or(0, Sketch::bytes)
    }

    pub fn take_changes(&mut self) -> PageChanges {
        let names = std::mem::take(&mut self.unstored).into_iter();
        PageChanges(names.map(|name| (name, self.all.get(&name).cloned())).collect())
    }

    pub fn apply(&mut self, changes: PageChanges) {
        for (name, page) in changes.0 {
            self.all.remove(&name);
            self.all.extend(page.map(|page| (name, page)));
        }
    }

    /// The pages that may have pieces of the group at these times, and the most that those take.
    pub fn holding(
        &mut self,
        key: &[String],
        times: &[TimeRange],
        only_alerts: bool,
    ) -> (Vec<ObjectId>, usize) {
        let (hash, sought) = (key_hash(key), Sought { times: times.to_vec(), only_alerts });
        let (mut objects, mut total) = (Vec::new(), 0);
        for (object, page) in of_times(&mut self.all, times) {
            let bytes = page.bytes_of(hash, &sought).unwrap_or(page.summary.bytes);
            if bytes > 0 {
                objects.push(object);
                total += bytes;
            }
        }
        (objects, total)
    }

    /// Copies of a group's pieces, for which the page goes on standing.
    pub fn lend(&mut self, object: ObjectId, stored: SpilledPage, key: &[String]) -> Vec<Group> {
        let Some((_, page)) = self.all.iter_mut().find(|((_, it), _)| *it == object) else {
            return Vec::new();
        };
        let own = page.pieces_of(&stored, key_hash(key));
        page.listed.insert(key_hash(key), own.iter().map(|(_, piece)| piece.listed()).collect());
        own.into_iter().filter(|(_, it)| it.key == key).map(|(_, it)| it.group).collect()
    }

    fn chores_where(&mut self, is_hit: impl Fn(&Summary) -> bool) -> impl Iterator<Item = &mut Chore> {
        self.all.values_mut().filter(move |it| is_hit(&it.summary)).map(|it| it.chore.get_or_insert_default())
    }

    pub fn want_due(&mut self, now: Timestamp) {
        self.chores_where(|it| it.due.is_some_and(|due| due <= now)).for_each(|it| it.due_by = Some(now));
    }

    pub fn want_all(&mut self) {
        self.chores_where(|_| true).for_each(|it| it.takes_all = true);
    }

    pub fn want_withheld(&mut self) {
        self.chores_where(|it| it.withheld > 0).for_each(|it| it.releases = true);
    }

    pub fn want_expired(&mut self, Expiry { arrived_by, dated_before }: Expiry) {
        let is_old = |it: &Summary| it.due.is_none() && it.last_used <= arrived_by && it.from < dated_before;
        self.chores_where(is_old).for_each(|it| it.takes_all = true);
    }

    pub fn want_small(&mut self, page_bytes: usize) {
        let is_small = |it: &Summary| it.bytes < page_bytes / 4;
        if self.summaries().filter(|it| is_small(it)).count() > MOST_SMALL_PAGES {
            self.chores_where(is_small).for_each(|it| it.takes_all = true);
        }
    }

    /// What is cached of each page: its last use, the size, and a way to drop it.
    pub fn cached(&mut self) -> impl Iterator<Item = (Timestamp, usize, impl FnOnce())> {
        self.all.values_mut().map(|page| {
            let listed: usize = page.listed.values().map(|own| (own.len() + 2) * size_of::<Listed>()).sum();
            let bytes = page.keys.as_deref().map_or(0, Keys::bytes) + listed;
            (page.summary.last_used, bytes, || (page.keys, page.listed) = Default::default())
        })
    }

    pub fn write(
        &mut self,
        rule: &Counting,
        groups: Vec<(Vec<String>, Group)>,
        page_bytes: usize,
        mut new_object: impl FnMut() -> ObjectId,
    ) -> Vec<(ObjectId, SpilledPage)> {
        let mut pieces = Vec::new();
        for (key, group) in groups {
            let cut = group.cut(rule, page_bytes / 4).into_iter();
            pieces.extend(cut.map(|group| Piece { key: key.clone(), time: group.time(rule), group }));
        }
        pieces.sort_by_key(|piece| piece.time.to);
        let (mut pages, mut room) = (Vec::<Vec<Piece>>::new(), 0);
        for piece in pieces {
            if room == 0 {
                pages.push(Vec::new());
                room = page_bytes.max(1);
            }
            room = room.saturating_sub(group_bytes(&piece.key, &piece.group));
            pages.last_mut().expect("one was just begun").push(piece);
        }
        let add = |mut pieces: Vec<Piece>| {
            let to = pieces.last().map_or(Timestamp::MIN, |piece| piece.time.to);
            pieces.sort_by_cached_key(|piece| key_hash(&piece.key));
            let keys = keys_of(rule, pieces.iter());
            self.sketch.iter_mut().for_each(|sketch| sketch.add(&keys));
            let page = Page {
                summary: Summary::of(pieces.iter()),
                taken: BTreeSet::new(),
                is_doubted: false,
                keys: Some(keys),
                was_asked: false,
                listed: HashMap::new(),
                sought_for: Vec::new(),
                is_sought: false,
                chore: None,
            };
            let object = new_object();
            self.all.insert((to, object), page);
            self.unstored.insert((to, object));
            (object, SpilledPage::new(&pieces))
        };
        pages.into_iter().map(add).collect()
    }

    /// The pieces that were wanted. All, if few would be left, or pages would pile up that stand for next to nothing.
    pub fn take_back(
        &mut self,
        rule: &Counting,
        object: ObjectId,
        stored: SpilledPage,
        is_own: impl Fn(&[String]) -> bool,
    ) -> Vec<(Vec<String>, Group)> {
        let Some((&name, page)) = self.all.iter_mut().find(|((_, it), _)| *it == object) else {
            return Vec::new();
        };
        let chore = if std::mem::take(&mut page.is_sought) { None } else { page.chore.take() };
        let Chore { due_by, releases, takes_all } = chore.unwrap_or_default();
        let hashes = BTreeSet::from_iter(std::mem::take(&mut page.sought_for));
        let is_for_few = chore.is_none()
            && page.summary.withheld == 0
            && page.keys.as_ref().is_some_and(|keys| {
                hashes.len() < keys.len() / PIECES_PER_SEARCH && page.taken.len() < keys.len() / 2
            });
        let (mut pieces, mut own) = (Vec::new(), 0);
        if is_for_few {
            pieces.extend(hashes.iter().flat_map(|hash| page.pieces_of(&stored, *hash)));
        } else {
            let all = stored.pieces().filter(|(_, piece)| is_own(&piece.key)).inspect(|_| own += 1);
            pieces.extend(all.filter(|(position, _)| !page.taken.contains(position)));
        }
        let mut listed = HashMap::<_, Vec<_>>::from_iter(hashes.into_iter().map(|hash| (hash, Vec::new())));
        let (mut taken, mut left) = (Vec::new(), Vec::new());
        for (position, mut piece) in pieces {
            let (hash, entry) = (key_hash(&piece.key), piece.listed());
            let sought = self.sought.get(&hash);
            // So that it stays in memory until it has been judged.
            piece.group.changed = sought.is_some_and(|it| it.includes(&entry))
                || piece.group.due.is_some_and(|due| Some(due) <= due_by)
                || (releases && piece.group.withheld() > 0);
            if sought.is_some() || listed.contains_key(&hash) || page.listed.contains_key(&hash) {
                listed.entry(hash).or_default().extend((!piece.group.changed).then_some(entry));
            }
            if piece.group.changed { &mut taken } else { &mut left }.push((position, piece));
        }
        self.unstored.insert(name);
        page.listed.extend(listed);
        page.taken.extend(taken.iter().map(|(position, _)| position));
        if !is_for_few {
            if takes_all || (left.len() <= own / 2 && page.chore.is_none()) {
                taken.append(&mut left);
                self.all.remove(&name);
            } else {
                page.summary = Summary::of(left.iter().map(|(_, piece)| piece));
                page.keys = Some(keys_of(rule, left.iter().map(|(_, piece)| piece)));
            }
        }
        if !self.all.values().any(|page| page.is_sought) {
            self.sought = HashMap::new();
        }
        taken.into_iter().map(|(_, piece)| (piece.key, piece.group)).collect()
    }
}

//! The pieces of one rule's groups that are not in memory. They wait in pages, which the caller stores.
//!
//! A page is never rewritten: it only notes which of its pieces have been taken back. It holds pieces of about one
//! time, so that live matches, which need only the last span, leave nearly all pages alone. Which groups a page has is
//! only cached, so nothing in memory need grow with their number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, TimeRange, Timestamp};

use super::bounds::{Part, Threshold, WHOLE};
use super::group::Group;
use super::lots::assign_lots;
use super::page_index::{IndexedPage, Note, PageIndex, TableUse};
use super::ranges::overlaps;
use super::retention::Expiry;
use super::spilled::{
    Address, DamagedPage, Directory, Listed, NO_LOT, PageName, PageRead, Piece, SpilledPage, encode_page,
};
use super::weight::group_bytes;
use crate::counting::{Counting, key_hash};

/// With more small pages than this, they are all taken back, to be written anew as few.
const MOST_SMALL_PAGES: usize = 16;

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

fn note_of(piece: &Piece, has_lots: bool, threshold: Threshold) -> Note {
    if has_lots {
        return piece.lot;
    }
    // A sum's window that waits is ended by any later match, however far from its threshold that is.
    if piece.group.due.is_some() { WHOLE } else { threshold.part(piece.group.events.iter()) }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pages {
    all: BTreeMap<PageName, Page>,
    /// By the hash of the group's key.
    #[serde(skip)]
    sought: HashMap<u64, Sought>,
    /// The pages that may have a piece that is sought, each with the hashes of those groups if it is in the index.
    #[serde(skip)]
    asked: BTreeMap<PageName, Vec<u64>>,
    #[serde(skip)]
    unstored: BTreeSet<PageName>,
    #[serde(skip)]
    index: PageIndex,
    /// The pages that are not in the index, in order and each with the start of its times. None after a change.
    #[serde(skip)]
    unindexed: Option<Vec<(PageName, Timestamp)>>,
}

/// None for a page that has gone.
#[derive(Serialize, Deserialize)]
pub struct PageChanges(Vec<(PageName, Option<Page>)>);

impl PageChanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Page {
    summary: Summary,
    /// A bit for each piece that it no longer stands for.
    taken: Vec<u64>,
    /// Its windows that wait may lack matches.
    is_doubted: bool,
    /// While it is in the index.
    #[serde(skip)]
    contents: Option<Contents>,
    /// What it still has of the groups for which it has been read, unless the index rules them out.
    #[serde(skip)]
    listed: HashMap<u64, Vec<Listed>>,
    #[serde(skip)]
    chore: Option<Chore>,
}

#[derive(Clone, Debug)]
struct Contents {
    directory: Arc<Directory>,
    /// How many pieces it has of this shard's groups, and for how many of those it still stands.
    own: usize,
    left: usize,
}

impl Page {
    fn new(summary: Summary) -> Self {
        let (taken, is_doubted, contents, listed, chore) = Default::default();
        Self { summary, taken, is_doubted, contents, listed, chore }
    }

    fn as_stored(&self) -> Self {
        Self { taken: self.taken.clone(), is_doubted: self.is_doubted, ..Self::new(self.summary) }
    }

    /// What the sought pieces of a group take. None if only reading the page can tell.
    fn bytes_of(&self, hash: u64, sought: &Sought) -> Option<usize> {
        Some(self.listed.get(&hash)?.iter().filter(|it| sought.includes(it)).map(|it| it.bytes).sum())
    }

    fn stands_for(&self, position: u32) -> bool {
        self.taken.get(position as usize / 64).is_none_or(|word| word >> (position % 64) & 1 == 0)
    }

    fn give_up(&mut self, position: u32) {
        let word = position as usize / 64;
        self.taken.resize(self.taken.len().max(word + 1), 0);
        self.taken[word] |= 1 << (position % 64);
    }

    /// The hashes for which it is asked. None if it is to be read whole.
    fn few<'a>(&self, asked: Option<&'a Vec<u64>>) -> Option<&'a [u64]> {
        let (hashes, Contents { own, left, .. }) = (asked?, self.contents.as_ref()?);
        (self.summary.withheld == 0 && hashes.len() < left / 2 && *left > own / 2).then_some(hashes)
    }

    fn open(&self, read: &PageRead, parts: Vec<Bytes>) -> Result<SpilledPage, DamagedPage> {
        SpilledPage::open(read, parts, self.contents.as_ref().map(|it| it.directory.clone()))
    }

    fn unpack(&self, Piece { key, mut group, .. }: Piece) -> (Vec<String>, Group) {
        if self.is_doubted {
            group.doubt_waiting();
        }
        (key, group)
    }
}

/// Where a page may have pieces of these groups, sorted. None for anywhere.
fn addresses(index: &PageIndex, page: PageName, hashes: Option<&[u64]>) -> Option<Vec<Address>> {
    let mut all = Vec::new();
    for &hash in hashes? {
        all.extend(index.lots_of(page, hash)?.into_iter().map(|lot| (lot, hash)));
    }
    all.sort_unstable();
    Some(all)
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
    fn for_index(&self, name @ (to, _): PageName, has_lots: bool) -> IndexedPage {
        let &Self { from, due, last_used, .. } = self;
        IndexedPage { name, time: TimeRange { from, to }, waits: due.is_some(), has_lots, last_used }
    }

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
        for Piece { key, time, group, .. } in pieces {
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

    /// Without what is only cached.
    pub fn as_stored(&self) -> Self {
        Self {
            all: self.all.iter().map(|(name, page)| (*name, page.as_stored())).collect(),
            ..Self::default()
        }
    }

    pub fn has(&self, page: PageName) -> bool {
        self.all.contains_key(&page)
    }

    /// Those that groups wait for come first, since those groups cannot leave memory meanwhile.
    pub fn wanted(&self) -> impl Iterator<Item = PageName> {
        let chores =
            self.all.iter().filter(|(name, it)| it.chore.is_some() && !self.asked.contains_key(name));
        self.asked.keys().chain(chores.map(|(name, _)| name)).copied()
    }

    /// What [`Self::lend`] needs for a group, or with none what [`Self::take_back`] does.
    pub fn read_of(&self, name @ (end, object): PageName, key: Option<&[String]>) -> PageRead {
        let ranges = self.all.get(&name).and_then(|page| {
            let borrower = key.map(|key| [key_hash(key)]);
            let hashes = borrower.as_ref().map(|it| &it[..]).or_else(|| page.few(self.asked.get(&name)));
            Some(page.contents.as_ref()?.directory.ranges(addresses(&self.index, name, hashes).as_deref()))
        });
        PageRead { object, end, ranges }
    }

    /// Those of these times, which are sorted.
    fn unindexed(&mut self, times: &[TimeRange]) -> impl Iterator<Item = PageName> {
        let all = self.all.iter().filter(|(_, page)| page.contents.is_none());
        let all =
            self.unindexed.get_or_insert_with(|| all.map(|(name, it)| (*name, it.summary.from)).collect());
        let start = times.first().map_or(Timestamp::MAX, |first| first.from);
        let later = all.iter().rev().take_while(move |((to, _), _)| *to > start);
        later.filter(|&&((to, _), from)| overlaps(times, TimeRange { from, to })).map(|(name, _)| *name)
    }

    /// The pages that may have sought pieces of a group, each with what those take if that is known.
    fn candidates(&mut self, hash: u64, sought: &Sought) -> Vec<(PageName, Option<usize>)> {
        let mut names = Vec::from_iter(self.unindexed(&sought.times));
        self.index.find(hash, &sought.times, |page, _| names.push(page.name));
        names.sort_unstable();
        names.dedup();
        let sized = names.into_iter().rev().map(|name| (name, self.all[&name].bytes_of(hash, sought)));
        sized.filter(|(_, bytes)| *bytes != Some(0)).collect()
    }

    /// `times` are sorted, and `room` is how much more the group may take.
    pub fn seek(&mut self, key: &[String], times: &[TimeRange], room: usize) -> Presence {
        if self.all.is_empty() {
            return Presence::Whole;
        }
        let (hash, sought) = (key_hash(key), Sought { times: times.to_vec(), only_alerts: false });
        let found = self.candidates(hash, &sought);
        if found.is_empty() {
            return Presence::Whole;
        }
        // Pieces of unknown size come until the group is full.
        if found.iter().map(|(_, bytes)| bytes.unwrap_or(1)).sum::<usize>() > room {
            self.sought.remove(&hash);
            return Presence::TooLarge;
        }
        for (name, _) in found {
            self.asked.entry(name).or_default().extend(self.index.covers(name).then_some(hash));
        }
        self.sought.insert(hash, sought);
        Presence::Coming
    }

    pub fn seeks_all_of(&self, key: &[String]) -> bool {
        self.sought.get(&key_hash(key)).is_some_and(|it| it.times == [TimeRange::ALL])
    }

    /// Whether the group's pieces of these times may make up what it lacks of its threshold.
    pub fn may_add(&mut self, key: &[String], times: &[TimeRange], lacking: Part) -> bool {
        if lacking == 0 || self.all.is_empty() {
            return lacking == 0;
        }
        let mut most: Part = 0;
        self.index.find(key_hash(key), times, |page, note| most = most.saturating_add(page.part(note)));
        most >= lacking || self.unindexed(times).next().is_some()
    }

    /// They are parts of a threshold, so call it when that may have changed.
    pub fn forget_bounds(&mut self) {
        Vec::from_iter(self.tables()).into_iter().for_each(|table| self.evict(table));
    }

    pub fn take_changes(&mut self) -> PageChanges {
        let names = std::mem::take(&mut self.unstored).into_iter();
        PageChanges(names.map(|name| (name, self.all.get(&name).map(Page::as_stored))).collect())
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
    ) -> (Vec<PageName>, usize) {
        let found = self.candidates(key_hash(key), &Sought { times: times.to_vec(), only_alerts });
        let total = found.iter().map(|(name, bytes)| bytes.unwrap_or(self.all[name].summary.bytes)).sum();
        (found.into_iter().map(|(name, _)| name).collect(), total)
    }

    /// Copies of a group's pieces, for which the page goes on standing.
    pub fn lend(
        &mut self,
        read: &PageRead,
        parts: Vec<Bytes>,
        key: &[String],
    ) -> Result<Vec<Group>, DamagedPage> {
        let Some(page) = self.all.get_mut(&(read.end, read.object)) else { return Ok(Vec::new()) };
        let addresses = addresses(&self.index, (read.end, read.object), Some(&[key_hash(key)]));
        let mut own = page.open(read, parts)?.pieces(addresses.as_deref())?;
        own.retain(|(position, _)| page.stands_for(*position));
        page.listed.insert(key_hash(key), own.iter().map(|(_, piece)| piece.listed()).collect());
        Ok(own.into_iter().filter(|(_, it)| it.key == key).map(|(_, it)| page.unpack(it).1).collect())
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

    /// The earliest batch of a match for which that is news.
    pub fn doubt_waiting(&mut self) -> Option<u64> {
        let trusted = self.all.iter_mut().filter(|(_, page)| !page.is_doubted && page.summary.due.is_some());
        let doubt = |(name, page): (&PageName, &mut Page)| {
            let batch = page.summary.awaited_batch?;
            page.is_doubted = true;
            self.unstored.insert(*name);
            Some(batch)
        };
        trusted.filter_map(doubt).min()
    }

    pub fn limit_tables(&mut self, bytes: usize) {
        self.index.largest_table = bytes;
    }

    /// Those of the index. Each is weighed with the directories of its pages.
    pub fn tables(&self) -> impl Iterator<Item = TableUse> {
        self.index.uses().map(|(mut table, pages)| {
            let contents = pages.filter_map(|name| self.all[&name].contents.as_ref());
            table.bytes += contents.map(|it| it.directory.bytes()).sum::<usize>();
            table
        })
    }

    pub fn evict(&mut self, table: TableUse) {
        self.unindexed = None;
        for name in self.index.evict(table.id) {
            self.all.entry(name).and_modify(|page| page.contents = None);
        }
    }

    /// Forgets the pieces that are listed if they take more than that. Gives what they take then.
    pub fn trim_listed(&mut self, room: usize) -> usize {
        let listed = self.all.values().flat_map(|page| page.listed.values());
        let bytes = listed.map(|own| (own.len() + 2) * size_of::<Listed>()).sum();
        if bytes <= room {
            return bytes;
        }
        self.all.values_mut().for_each(|page| page.listed = HashMap::new());
        0
    }

    pub fn write(
        &mut self,
        rule: &Counting,
        groups: Vec<(Vec<String>, Group)>,
        page_bytes: usize,
        mut new_object: impl FnMut() -> ObjectId,
    ) -> Vec<(ObjectId, Bytes)> {
        let mut pieces = Vec::with_capacity(groups.len());
        for (key, group) in groups {
            let (hash, cut) = (key_hash(&key), group.cut(rule, page_bytes / 4));
            let own = std::iter::repeat_n(key, cut.len()).zip(cut);
            pieces.extend(own.map(|(key, group)| Piece {
                lot: NO_LOT,
                key,
                time: group.time(rule),
                group,
                hash,
            }));
        }
        pieces.sort_by_cached_key(|piece| piece.time.to);
        let (mut rest, mut pages, threshold) = (&mut pieces[..], Vec::new(), Threshold::of(rule));
        while !rest.is_empty() {
            let mut room = page_bytes;
            let is_last = |piece: &Piece| {
                room = room.saturating_sub(group_bytes(&piece.key, &piece.group));
                room == 0
            };
            let length = rest.iter().position(is_last).map_or(rest.len(), |last| last + 1);
            let own = rest.split_off_mut(..length).expect("it has so many");
            let name @ (_, object) = (own[length - 1].time.to, new_object());
            if !rule.is_threshold() {
                assign_lots(&mut self.index, own);
            }
            own.sort_by_cached_key(Piece::address);
            let ((directory, bytes), summary) = (encode_page(own), Summary::of(own.iter()));
            let entries = own.iter().map(|it| (it.hash, note_of(it, directory.has_lots(), threshold)));
            self.index.add(summary.for_index(name, directory.has_lots()), entries);
            let contents = Some(Contents { directory: Arc::new(directory), own: length, left: length });
            self.all.insert(name, Page { contents, ..Page::new(summary) });
            self.unstored.insert(name);
            pages.push((object, bytes));
        }
        pages
    }

    /// The pieces that were wanted. All, if few would be left, or pages would pile up that stand for next to nothing.
    pub fn take_back(
        &mut self,
        rule: &Counting,
        read: &PageRead,
        parts: Vec<Bytes>,
        is_own: impl Fn(&[String]) -> bool,
    ) -> Result<Vec<(Vec<String>, Group)>, DamagedPage> {
        let (name, threshold) = ((read.end, read.object), Threshold::of(rule));
        let Some(mut page) = self.all.remove(&name) else { return Ok(Vec::new()) };
        let asked = self.asked.remove(&name);
        let Chore { due_by, releases, takes_all } =
            page.chore.take_if(|_| asked.is_none()).unwrap_or_default();
        let (few, stored) = (page.few(asked.as_ref()), page.open(read, parts)?);
        let mut pieces = stored.pieces(addresses(&self.index, name, few).as_deref())?;
        pieces.retain(|(_, piece)| is_own(&piece.key));
        let (own, has_lots) = (pieces.len(), stored.directory.has_lots());
        pieces.retain(|(position, _)| page.stands_for(*position));
        let mut listed = HashMap::<_, Vec<_>>::from_iter(asked.iter().flatten().map(|it| (*it, Vec::new())));
        for (_, piece) in &mut pieces {
            let (hash, entry, sought) = (piece.hash, piece.listed(), self.sought.get(&piece.hash));
            // So that it stays in memory until it has been judged.
            piece.group.changed = sought.is_some_and(|it| it.includes(&entry))
                || piece.group.due.is_some_and(|due| Some(due) <= due_by)
                || (releases && piece.group.withheld() > 0);
            if sought.is_some() || listed.contains_key(&hash) || page.listed.contains_key(&hash) {
                listed.entry(hash).or_default().extend((!piece.group.changed).then_some(entry));
            }
        }
        self.unstored.insert(name);
        if self.asked.is_empty() {
            self.sought = HashMap::new();
        }
        self.unindexed.take_if(|_| page.contents.is_none());
        let (wanted, left): (Vec<_>, Vec<_>) =
            pieces.iter().map(|(_, it)| it).partition(|it| it.group.changed);
        if few.is_none() && (takes_all || (left.len() <= own / 2 && page.chore.is_none())) {
            self.index.remove_page(name);
            return Ok(pieces.into_iter().map(|(_, piece)| page.unpack(piece)).collect());
        }
        let entry = |piece: &Piece| (piece.hash, note_of(piece, has_lots, threshold));
        self.index.remove_pieces(name, wanted.iter().copied().map(entry));
        if let Some(contents) = page.contents.as_mut().filter(|_| few.is_some()) {
            contents.left -= wanted.len();
        } else {
            page.summary = Summary::of(left.iter().copied());
            let contents = Contents { directory: stored.directory, own, left: left.len() };
            if page.contents.replace(contents).is_none() {
                self.index.add(page.summary.for_index(name, has_lots), left.into_iter().map(entry));
            }
        }
        for (hash, own) in listed {
            if self.index.lots_of(name, hash).is_some_and(|lots| lots.is_empty()) {
                page.listed.remove(&hash);
            } else {
                page.listed.insert(hash, own);
            }
        }
        pieces.retain(|(_, piece)| piece.group.changed);
        pieces.iter().for_each(|(position, _)| page.give_up(*position));
        let taken = pieces.into_iter().map(|(_, piece)| page.unpack(piece)).collect();
        self.all.insert(name, page);
        Ok(taken)
    }
}

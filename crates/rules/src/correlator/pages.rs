//! The pieces of one rule's groups that are not in memory. They wait in pages, which the caller stores.
//!
//! A page is never rewritten: it only notes which of its pieces have been taken back. It holds pieces of about one
//! time, so that live matches, which need only the last span, leave nearly all pages alone. Which groups a page has is
//! only cached, so nothing in memory need grow with their number.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, TimeRange, Timestamp};

use super::bounds::{Part, Threshold, WHOLE};
use super::group::Group;
use super::page_index::{IndexedPage, PageIndex, TableUse};
use super::ranges::overlaps;
use super::retention::Expiry;
use super::spilled::{DamagedPage, Directory, Listed, PageName, PageRead, Piece, encode_page};
use super::weight::group_bytes;
use crate::counting::{Counting, key_hash};

/// With more small pages than this, they are all taken back, to be written anew as few.
const MOST_SMALL_PAGES: usize = 16;
/// What is inflated to find one group, unless pages are tiny.
const BLOCK_BYTES: usize = 4 << 10;
/// Finding one group in a page that is not in blocks decodes about so many pieces.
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

/// What the index keeps of it.
fn entry_of(threshold: Threshold, Piece { hash, group, .. }: &Piece) -> (u64, Part) {
    // A sum's window that waits is ended by any later match, however far from its threshold that is.
    (*hash, if group.due.is_some() { WHOLE } else { threshold.part(group.events.iter()) })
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
    /// The positions of the pieces that it no longer stands for.
    taken: BTreeSet<u32>,
    /// Only nodes of format 4 read it.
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
    directory: Option<Directory>,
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

    /// Whether so many groups are better found one by one than by reading it whole, which also brings its summary up to date.
    fn is_searched_for(&self, groups: usize) -> bool {
        let is_few = |Contents { directory, own, left }: &Contents| {
            let share = if directory.is_some() { 2 } else { PIECES_PER_SEARCH };
            groups < left / share && *left > own / 2
        };
        self.summary.withheld == 0 && self.contents.as_ref().is_some_and(is_few)
    }

    fn directory(&self) -> Option<&Directory> {
        self.contents.as_ref()?.directory.as_ref()
    }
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
    fn for_index(&self, name @ (to, _): PageName) -> IndexedPage {
        let &Self { from, due, last_used, .. } = self;
        IndexedPage { name, time: TimeRange { from, to }, waits: due.is_some(), last_used }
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
    pub fn read_of(&self, name: PageName, borrower: Option<&[String]>) -> PageRead {
        let page = self.all.get(&name);
        let few =
            || self.asked.get(&name).filter(|it| page.is_some_and(|page| page.is_searched_for(it.len())));
        match borrower.map(|key| vec![key_hash(key)]).or_else(|| few().cloned()) {
            Some(hashes) => PageRead::of_groups(name, hashes, page.and_then(Page::directory)),
            None => PageRead::of_all(name),
        }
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
        self.index.find(hash, &sought.times, |page, _| names.push(page));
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

    /// Whether the group's pieces of these times may make up what it lacks of its threshold.
    pub fn may_add(&mut self, key: &[String], times: &[TimeRange], lacking: Part) -> bool {
        if lacking == 0 || self.all.is_empty() {
            return lacking == 0;
        }
        let mut most: Part = 0;
        self.index.find(key_hash(key), times, |_, part| most = most.saturating_add(part));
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
        self.unindexed = None;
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
        parts: &[Bytes],
        key: &[String],
    ) -> Result<Vec<Group>, DamagedPage> {
        let Some(page) = self.all.get_mut(&read.name) else { return Ok(Vec::new()) };
        let (mut own, _) = read.decode(parts)?;
        own.retain(|(position, _)| !page.taken.contains(position));
        page.listed.insert(key_hash(key), own.iter().map(|(_, piece)| piece.listed()).collect());
        Ok(own.into_iter().filter(|(_, it)| it.key == key).map(|(_, it)| it.group).collect())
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

    pub fn limit_tables(&mut self, bytes: usize) {
        self.index.largest_table = bytes;
    }

    /// Those of the index. Each is weighed with the directories of its pages.
    pub fn tables(&self) -> impl Iterator<Item = TableUse> {
        self.index.uses().map(|(mut table, pages)| {
            let directories = pages.filter_map(|name| self.all[&name].directory());
            table.bytes += directories.map(Directory::bytes).sum::<usize>();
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
            pieces.extend(own.map(|(key, group)| Piece { key, time: group.time(rule), group, hash }));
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
            own.sort_by_cached_key(|piece| piece.hash);
            let (bytes, directory) = encode_page(own, BLOCK_BYTES.min(page_bytes / 32));
            let summary = Summary::of(own.iter());
            self.index.add(summary.for_index(name), own.iter().map(|piece| entry_of(threshold, piece)));
            let contents = Some(Contents { directory, own: length, left: length });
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
        parts: &[Bytes],
        is_own: impl Fn(&[String]) -> bool,
    ) -> Result<Vec<(Vec<String>, Group)>, DamagedPage> {
        let (name, threshold) = (read.name, Threshold::of(rule));
        let (mut pieces, directory) = read.decode(parts)?;
        let Some(page) = self.all.get_mut(&name) else { return Ok(Vec::new()) };
        let asked = self.asked.remove(&name);
        let Chore { due_by, releases, takes_all } =
            page.chore.take_if(|_| asked.is_none()).unwrap_or_default();
        pieces.retain(|(_, piece)| is_own(&piece.key));
        let own = pieces.len();
        pieces.retain(|(position, _)| !page.taken.contains(position));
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
        if read.is_of_all() && (takes_all || (left.len() <= own / 2 && page.chore.is_none())) {
            self.index.remove_page(name);
            self.all.remove(&name);
        } else {
            let entry = |piece| entry_of(threshold, piece);
            self.index.remove_pieces(name, wanted.iter().copied().map(entry));
            if read.is_of_all() {
                page.summary = Summary::of(left.iter().copied());
                if page.contents.replace(Contents { directory, own, left: left.len() }).is_none() {
                    self.index.add(page.summary.for_index(name), left.into_iter().map(entry));
                }
            } else if let Some(contents) = &mut page.contents {
                contents.left -= wanted.len();
            }
            for (hash, own) in listed {
                if self.index.rules_out(name, hash) {
                    page.listed.remove(&hash);
                } else {
                    page.listed.insert(hash, own);
                }
            }
            pieces.retain(|(_, piece)| piece.group.changed);
            page.taken.extend(pieces.iter().map(|(position, _)| position));
        }
        Ok(pieces.into_iter().map(|(_, piece)| (piece.key, piece.group)).collect())
    }
}

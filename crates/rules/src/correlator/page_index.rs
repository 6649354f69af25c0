//! Which pages have pieces of a group, and what part of its threshold each is, in under five bytes a piece.
//!
//! Asking each page in turn would cost more with every page. So up to 256 of them share a hash table, and a question
//! costs a miss of the cache for each table of its times. A table is never rebuilt: it is filled once, and goes when
//! its pages have, or when memory is short. An answer may name a page too many, which costs a read, but never too few.

use std::collections::HashMap;

use spoor_model::{TimeRange, Timestamp};

use super::bounds::Part;
use super::ranges::overlaps;
use super::spilled::PageName;

const ENTRIES_IN_A_BUCKET: usize = 16;
/// On average, in a full table. With more, a question would pass many full buckets.
const USED_IN_A_BUCKET: usize = 14;
const PAGES_IN_A_TABLE: usize = 256;

/// Sixteen bits of a hash, which are never all zero, then eight for the page and eight for the part.
type Entry = u32;
const FREE: Entry = 0;
const REMOVED: Entry = 1;

/// One line of cache. It fills from the front, and then overflows into the next.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Bucket([Entry; ENTRIES_IN_A_BUCKET]);

/// The lowest bits choose a group's shard, and the upper half its bucket.
fn fingerprint(hash: u64) -> u32 {
    (hash as u32 >> 16).max(1)
}

fn entry(hash: u64, slot: u8, part: Part) -> Entry {
    fingerprint(hash) << 16 | u32::from(slot) << 8 | u32::from(part)
}

/// What the index is told of a page, beside its pieces.
#[derive(Clone, Copy, Debug)]
pub struct IndexedPage {
    pub name: PageName,
    pub time: TimeRange,
    /// It goes when its windows close. Such pages have tables of their own, which then go too.
    pub waits: bool,
    /// By the stopwatch.
    pub last_used: Timestamp,
}

#[derive(Clone, Debug)]
struct Table {
    id: u64,
    buckets: Box<[Bucket]>,
    /// Those that were removed included.
    entries: usize,
    /// By slot. None for one that has gone.
    pages: Vec<Option<IndexedPage>>,
    time: TimeRange,
    waits: bool,
    last_used: Timestamp,
    last_question: usize,
}

impl Table {
    fn has_room_for(&self, pieces: usize) -> bool {
        self.pages.len() < PAGES_IN_A_TABLE && self.entries + pieces <= self.buckets.len() * USED_IN_A_BUCKET
    }

    fn home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize
    }

    /// The buckets in which its entries may be, in order. They end with the first that is not full.
    fn path(&self, hash: u64) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(self.home(hash)), |&at| {
            let is_full = self.buckets[at].0[ENTRIES_IN_A_BUCKET - 1] != FREE;
            is_full.then(|| if at + 1 == self.buckets.len() { 0 } else { at + 1 })
        })
    }

    /// An equal entry of another hash does as well, since that one's path then leads to the entry that stays.
    fn replace(&mut self, hash: u64, old: Entry, new: Entry) {
        let find = |at: usize| Some((at, self.buckets[at].0.iter().position(|it| *it == old)?));
        let found = self.path(hash).find_map(find);
        if let Some((bucket, at)) = found {
            self.buckets[bucket].0[at] = new;
        }
    }

    fn find(&self, hash: u64, mut visit: impl FnMut(u8, Part)) {
        let wanted = fingerprint(hash);
        for Bucket(entries) in self.path(hash).map(|at| &self.buckets[at]) {
            // With no branch, this compiles to a few vector instructions.
            if entries.iter().fold(false, |any, it| any | (it >> 16 == wanted)) {
                entries
                    .iter()
                    .filter(|it| *it >> 16 == wanted)
                    .for_each(|it| visit((it >> 8) as u8, *it as u8));
            }
        }
    }
}

/// What decides whether a table stays in memory. The greatest has the best claim.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableUse {
    pub is_hot: bool,
    last_used: Timestamp,
    pub id: u64,
    pub bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub struct PageIndex {
    /// By ID.
    tables: Vec<Table>,
    /// Each page's table and slot.
    slots: HashMap<PageName, (u64, u8)>,
    tables_made: u64,
    questions: usize,
    /// In bytes, unless one page needs more.
    pub largest_table: usize,
}

impl PageIndex {
    pub fn covers(&self, page: PageName) -> bool {
        self.slots.contains_key(&page)
    }

    /// With the hash and the part of each piece.
    pub fn add(&mut self, page: IndexedPage, pieces: impl ExactSizeIterator<Item = (u64, Part)>) {
        let newest = self.tables.iter().rposition(|it| it.waits == page.waits);
        let open = newest.filter(|at| self.tables[*at].has_room_for(pieces.len()));
        let at = open.unwrap_or_else(|| self.add_table(page.waits, pieces.len()));
        let table = &mut self.tables[at];
        let slot = table.pages.len() as u8;
        table.pages.push(Some(page));
        table.entries += pieces.len();
        (table.time, table.last_used) = (table.time.hull(page.time), table.last_used.max(page.last_used));
        pieces.for_each(|(hash, part)| table.replace(hash, FREE, entry(hash, slot, part)));
        self.slots.insert(page.name, (table.id, slot));
    }

    /// Three times as large as those before it, so that they are few, but no larger than its pages can fill.
    fn add_table(&mut self, waits: bool, pieces: usize) -> usize {
        let alike = || self.tables.iter().filter(|it| it.waits == waits);
        let entries: usize = alike().map(|it| it.entries).sum();
        let usual_page = entries / alike().map(|it| it.pages.len()).sum::<usize>().max(1);
        let wanted = (3 * entries).min(PAGES_IN_A_TABLE * usual_page.max(pieces)) / USED_IN_A_BUCKET;
        let buckets = wanted.min(self.largest_table / size_of::<Bucket>()).max(pieces / USED_IN_A_BUCKET + 1);
        self.tables_made += 1;
        self.tables.push(Table {
            id: self.tables_made,
            buckets: vec![Bucket([FREE; ENTRIES_IN_A_BUCKET]); buckets].into(),
            entries: 0,
            pages: Vec::new(),
            time: TimeRange::EMPTY,
            waits,
            last_used: Timestamp::MIN,
            last_question: self.questions,
        });
        self.tables.len() - 1
    }

    /// The position of its table, and its slot there.
    fn slot_of(&self, page: PageName) -> Option<(usize, u8)> {
        let &(id, slot) = self.slots.get(&page)?;
        Some((self.tables.binary_search_by_key(&id, |it| it.id).ok()?, slot))
    }

    /// Visits each piece that the group may have in the pages of these times, which are sorted.
    pub fn find(&mut self, hash: u64, times: &[TimeRange], mut visit: impl FnMut(PageName, Part)) {
        self.questions += 1;
        // Touching every table before searching one lets their misses of the cache overlap.
        let asked = self.tables.iter().filter(|it| overlaps(times, it.time));
        std::hint::black_box(asked.fold(FREE, |all, it| all | it.buckets[it.home(hash)].0[0]));
        for table in self.tables.iter_mut().filter(|it| overlaps(times, it.time)) {
            table.last_question = self.questions;
            table.find(hash, |slot, part| {
                if let Some(page) = table.pages[usize::from(slot)].filter(|it| overlaps(times, it.time)) {
                    visit(page.name, part);
                }
            });
        }
    }

    /// Whether the page is in the index, and has nothing of the group.
    pub fn rules_out(&self, page: PageName, hash: u64) -> bool {
        let Some((table, own)) = self.slot_of(page) else { return false };
        let mut is_absent = true;
        self.tables[table].find(hash, |slot, _| is_absent &= slot != own);
        is_absent
    }

    pub fn remove_pieces(&mut self, page: PageName, pieces: impl Iterator<Item = (u64, Part)>) {
        let Some((table, slot)) = self.slot_of(page) else { return };
        pieces.for_each(|(hash, part)| self.tables[table].replace(hash, entry(hash, slot, part), REMOVED));
    }

    pub fn remove_page(&mut self, page: PageName) {
        let Some((table, slot)) = self.slot_of(page) else { return };
        self.slots.remove(&page);
        self.tables[table].pages[usize::from(slot)] = None;
        if self.tables[table].pages.iter().all(Option::is_none) {
            self.tables.remove(table);
        }
    }

    /// A table is hot until so many questions have passed it by that building it again would be cheap beside them.
    pub fn uses(&self) -> impl Iterator<Item = (TableUse, impl Iterator<Item = PageName>)> {
        self.tables.iter().map(|table| {
            let &Table { id, last_used, last_question, entries, .. } = table;
            let (is_hot, bytes) =
                (self.questions - last_question <= entries / 8, size_of_val(&*table.buckets));
            (TableUse { is_hot, last_used, id, bytes }, table.pages.iter().flatten().map(|page| page.name))
        })
    }

    /// Gives the pages that it no longer covers.
    pub fn evict(&mut self, table: u64) -> Vec<PageName> {
        let pages = self.tables.extract_if(.., |it| it.id == table).flat_map(|it| it.pages).flatten();
        pages.map(|page| page.name).inspect(|name| _ = self.slots.remove(name)).collect()
    }
}

#[test]
fn every_piece_is_found_until_it_is_removed_and_few_others_are() {
    let hash = |group: usize| xxhash_rust::xxh3::xxh3_64(&group.to_le_bytes());
    let name = |page: usize| (Timestamp(page as i64), spoor_model::ObjectId { born: 0, random: 0 });
    // Page n has every nth group, and then loses every other one of those.
    let pieces = |step: usize| (0..30_000).step_by(step).map(|group| (hash(group), group as Part));
    let mut index = PageIndex { largest_table: 1 << 20, ..PageIndex::default() };
    for page in 1..600 {
        let (time, last_used) = (TimeRange::at(name(page).0), Timestamp::MIN);
        index.add(IndexedPage { name: name(page), time, waits: false, last_used }, pieces(page));
    }
    (1..600).for_each(|page| index.remove_pieces(name(page), pieces(2 * page)));
    index.remove_page(name(3));
    let (times, mut extra) = ([TimeRange { from: Timestamp(2), to: Timestamp::MAX }], 0);
    for group in 0..30_000 {
        let mut found = Vec::new();
        index.find(hash(group), &times, |page, part| found.push((page, part)));
        let own = Vec::from_iter((2..600).filter(|page| *page != 3 && group % (2 * page) == *page));
        assert!(own.iter().all(|page| found.contains(&(name(*page), group as Part))), "{group}");
        extra += found.len() - own.len();
    }
    // A question should pass under two buckets of each table, and one entry in 65,536 has its fingerprint by chance.
    let by_chance = 30_000 * index.tables.len() * 2 * ENTRIES_IN_A_BUCKET / 65_536;
    assert!(extra < by_chance && index.tables.len() < 6, "{extra} {}", index.tables.len());
}

//! Works out which entries an update adds, changes and removes. No I/O.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use serde::Serialize;
use spoor_query::{Feed, FeedEntry, Rejected};

use crate::entry::{Added, Entry, EntryId, Second};
use crate::list::Likeness;
use crate::part::{Content, Digest, Marks, content_of};

const MOST_REJECTED_SHOWN: usize = 100;

/// What an update did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Changes {
    pub added: u64,
    /// Their rows are new. They are not hunted again.
    pub changed: u64,
    pub unchanged: u64,
    pub removed: u64,
    /// Left out, since their publisher has revoked them, or they are past their time or not meant for detection.
    pub withdrawn: u64,
    /// Left out, since they only narrow another indicator, as a file's name does its hash.
    pub narrowing: u64,
    /// How many were not understood, and are not in the list.
    pub rejected_count: u64,
    /// The first of those.
    pub rejected: Vec<Rejected>,
    /// The columns whose text is no indicator.
    pub other_columns: Option<Rejected>,
}

/// An entry of the list as it was.
struct Known {
    id: EntryId,
    content: Content,
    /// Among the distinct ones, since a list has millions of entries and few updates.
    added: u32,
    number: u32,
    part: u16,
    is_listed: bool,
}

#[derive(Default)]
pub(super) struct Difference {
    now: Second,
    /// An entry that is listed as it was is written again, so that it expires later than the others.
    renews_singly: bool,
    known: Vec<Known>,
    additions: Vec<Added>,
    new: HashSet<EntryId>,
    /// The places in `known` of those that the feed withdraws.
    withdrawn: Vec<usize>,
    has_had_non_key: bool,
    pub likeness: Likeness,
    /// For each old part.
    pub removed: Vec<Marks>,
    /// Still to be written.
    pub entries: Vec<Entry>,
    pub changes: Changes,
}

impl Difference {
    pub fn new(now: Second, renews_singly: bool, known: usize) -> Self {
        Self { now, renews_singly, known: Vec::with_capacity(known), ..Self::default() }
    }

    /// Takes the old parts in order. Entries that are left out stay as they are.
    pub fn add_part(&mut self, live: Vec<(u32, Digest)>, removed: Marks) {
        let (part, mut places) = (self.removed.len() as u16, HashMap::default());
        for (number, Digest { id, content, added, .. }) in live {
            let added = *places.entry(added).or_insert_with(|| {
                self.additions.push(added);
                self.additions.len() as u32 - 1
            });
            self.known.push(Known { id, content, added, number, part, is_listed: false });
        }
        self.removed.push(removed);
    }

    /// Comes between the old parts and the feed.
    pub fn sort(&mut self) {
        self.known.par_sort_unstable_by_key(|known| known.id);
    }

    pub fn add_feed(
        &mut self,
        Feed { entries, withdrawn, narrowing, rejected, unsearched, key_columns, .. }: Feed,
    ) {
        let changes = &mut self.changes;
        changes.withdrawn += withdrawn.iter().filter(|it| it.is_indicator).count() as u64;
        changes.narrowing += narrowing;
        changes.rejected_count += rejected.len() as u64;
        changes.rejected.extend(rejected.into_iter().take(MOST_REJECTED_SHOWN - changes.rejected.len()));
        changes.other_columns = changes.other_columns.take().or(unsearched);
        if self.likeness.key_columns.is_empty() {
            self.likeness.key_columns = key_columns;
        }
        self.withdrawn.extend(Vec::from_iter(withdrawn.iter().filter_map(|entry| self.find(entry).1)));
        let found: Vec<_> = entries.par_iter().map(|entry| (self.find(entry), entry.target.kind())).collect();
        let (mut row, mut keys_of_row) = (Arc::default(), BTreeSet::new());
        for (entry, (found, kind)) in entries.into_iter().zip(found) {
            if !self.likeness.kinds.contains(kind) {
                self.likeness.kinds.insert(kind.to_owned());
            }
            if !Arc::ptr_eq(&entry.row, &row) {
                row = entry.row.clone();
                keys_of_row.clear();
            }
            let is_first_in_row = entry.is_key && (row.is_empty() || keys_of_row.insert(found.0));
            self.has_had_non_key |= !entry.is_key;
            // An earlier row has this indicator, but a lookup must find this row too.
            if let Some(repeat) = self.add_entry(entry, found)
                && repeat.is_indicator
                && is_first_in_row
                && (repeat.row.starts_with('{') || self.has_had_non_key)
            {
                let key = FeedEntry { is_indicator: false, ..repeat };
                let found = self.find(&key);
                self.add_entry(key, found);
            }
        }
    }

    fn find(&self, entry: &FeedEntry) -> (EntryId, Option<usize>) {
        let id = EntryId::of(entry);
        (id, self.known.binary_search_by_key(&id, |known| known.id).ok())
    }

    /// Gives it back if the feed has had it before.
    fn add_entry(&mut self, listed: FeedEntry, (id, place): (EntryId, Option<usize>)) -> Option<FeedEntry> {
        let added = match place.map(|place| &mut self.known[place]) {
            Some(Known { is_listed: true, .. }) => return Some(listed),
            Some(known) => {
                known.is_listed = true;
                let is_unchanged = known.content == content_of(&listed);
                *(if is_unchanged { &mut self.changes.unchanged } else { &mut self.changes.changed }) += 1;
                if is_unchanged && !self.renews_singly {
                    return None;
                }
                self.removed[usize::from(known.part)].add(known.number);
                self.additions[known.added as usize]
            }
            None if !self.new.insert(id) => return Some(listed),
            None => {
                self.changes.added += 1;
                Added { revision: 0, at: self.now }
            }
        };
        self.entries.push(Entry { listed, added, written: self.now });
        None
    }

    pub fn listed(&self) -> u64 {
        self.changes.added + self.changes.changed + self.changes.unchanged
    }

    /// Those that the feed withdraws and does not list too. Gives their number.
    pub fn remove_withdrawn(&mut self) -> u64 {
        let withdrawn = std::mem::take(&mut self.withdrawn);
        self.remove(withdrawn)
    }

    /// Gives their number.
    pub fn remove_unlisted(&mut self) -> u64 {
        self.remove(0..self.known.len())
    }

    fn remove(&mut self, places: impl IntoIterator<Item = usize>) -> u64 {
        let before = self.changes.removed;
        for place in places {
            let Known { part, number, is_listed, .. } = &mut self.known[place];
            if !std::mem::replace(is_listed, true) {
                self.removed[usize::from(*part)].add(*number);
                self.changes.removed += 1;
            }
        }
        self.changes.removed - before
    }
}

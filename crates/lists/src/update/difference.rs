//! Works out which entries an update adds, changes and removes. No I/O.

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use serde::Serialize;
use spoor_query::{Feed, FeedEntry, Rejected};

use crate::entry::{Added, Entry, EntryId, Second};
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

    pub fn add_feed(&mut self, Feed { entries, rejected, unsearched, .. }: Feed) {
        let changes = &mut self.changes;
        changes.rejected_count += rejected.len() as u64;
        changes.rejected.extend(rejected.into_iter().take(MOST_REJECTED_SHOWN - changes.rejected.len()));
        changes.other_columns = changes.other_columns.take().or(unsearched);
        let found: Vec<_> = entries.par_iter().map(|entry| self.find(entry)).collect();
        let (mut entries, mut is_row_kept) = (entries.into_iter().zip(found).peekable(), false);
        while let Some((entry, found)) = entries.next() {
            let ends_row = entries.peek().is_none_or(|(next, _)| next.row != entry.row);
            match self.add_entry(entry, found) {
                None => is_row_kept = true,
                // Other rows have all of this one's indicators, but a lookup must find it too.
                Some(repeat) if ends_row && !is_row_kept => {
                    if let Some(entry) = repeat.for_row_alone() {
                        let found = self.find(&entry);
                        self.add_entry(entry, found);
                    }
                }
                Some(_) => {}
            }
            is_row_kept &= !ends_row;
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

    pub fn remove_unlisted(&mut self) {
        for known in self.known.iter().filter(|known| !known.is_listed) {
            self.removed[usize::from(known.part)].add(known.number);
            self.changes.removed += 1;
        }
    }
}

//! Works out which entries an update adds, changes and removes. No I/O.

use foldhash::{HashMap, HashSet};
use indexmap::IndexMap;
use rayon::prelude::*;
use serde::Serialize;
use spoor_query::{FeedEntry, Rejected, Target};

use super::reserves::Leaving;
use crate::entry::{Added, Entry, EntryId, Second};
use crate::feed::{Format, Piece};
use crate::list::Likeness;
use crate::part::{Content, Digest, Marks, Roles, content_of};

const MOST_SHOWN: usize = 100;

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
    pub read_as: Format,
    /// Where the file could be read in another way.
    pub warnings: Vec<String>,
}

/// An entry of the list as it was.
struct Known {
    id: EntryId,
    content: Content,
    /// Among the distinct ones, since a list has millions of entries and few updates.
    added: u32,
    number: u32,
    part: u16,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// The file is appended, and says nothing of the statement that it came from.
    Stays,
    /// Unless the file lists it.
    Leaves,
    Listed {
        is_key: bool,
    },
}

/// Why a statement does not get the entry of its indicator.
enum Taken {
    ByAnEarlierFile,
    ByThisFile { is_key: bool },
}

#[derive(Default)]
pub(super) struct Difference {
    now: Second,
    /// An entry that is listed as it was is written again, so that it expires later than the others.
    renews_singly: bool,
    /// Each statement of the file may expire or be withdrawn by itself.
    pub has_objects: bool,
    known: Vec<Known>,
    additions: Vec<Added>,
    roles: Vec<Roles>,
    /// Those that are no keys, and those that are.
    new: [HashSet<EntryId>; 2],
    passed_over: IndexMap<String, (usize, String)>,
    pub likeness: Likeness,
    /// Of the file, but for repeats.
    pub last_entry: Option<EntryId>,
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

    /// Takes the old parts in order. Entries that are left out stay as they are, and so do those that are not `replaced`.
    pub fn add_part(
        &mut self,
        roles: Roles,
        live: Vec<(u32, Digest)>,
        removed: Marks,
        is_replaced: impl Fn(u32) -> bool,
    ) {
        let (part, mut places) = (self.removed.len() as u16, HashMap::default());
        for (number, Digest { id, content, added, .. }) in live {
            let added = *places.entry(added).or_insert_with(|| {
                self.additions.push(added);
                self.additions.len() as u32 - 1
            });
            let fate = if is_replaced(number) { Fate::Leaves } else { Fate::Stays };
            self.known.push(Known { id, content, added, number, part, fate });
        }
        self.roles.push(roles);
        self.removed.push(removed);
    }

    /// Comes between the old parts and the feed.
    pub fn sort(&mut self) {
        self.known.par_sort_unstable_by_key(|known| known.id);
    }

    pub fn add_pieces(&mut self, pieces: Vec<Piece>) {
        let find = |entry: &FeedEntry| (self.find(entry), entry.target.kind());
        let found: Vec<Vec<_>> = pieces.par_iter().map(|it| it.entries.iter().map(find).collect()).collect();
        for (mut piece, found) in pieces.into_iter().zip(found) {
            for (entry, (found, kind)) in std::mem::take(&mut piece.entries).into_iter().zip(found) {
                if !self.likeness.kinds.contains(kind) && Roles::of(&entry) != Roles::RESERVE {
                    self.likeness.kinds.insert(kind.to_owned());
                }
                self.add_statement(entry, found);
            }
            self.add_reports(piece);
        }
    }

    fn add_reports(&mut self, piece: Piece) {
        let changes = &mut self.changes;
        changes.withdrawn += piece.withdrawn;
        changes.narrowing += piece.narrowing;
        changes.rejected_count += piece.rejected_count;
        changes.rejected.extend(piece.rejected.into_iter().take(MOST_SHOWN - changes.rejected.len()));
        if changes.warnings.is_empty() {
            changes.warnings.extend(piece.warning);
        }
        for (column, first) in piece.passed_over.into_iter().take(MOST_SHOWN - self.passed_over.len()) {
            self.passed_over.entry(column).or_insert(first);
        }
        if self.likeness.key_columns.is_empty() {
            self.likeness.key_columns = piece.key_columns.into_iter().collect();
        }
    }

    fn find(&self, entry: &FeedEntry) -> (EntryId, Option<usize>) {
        let id = EntryId::of(entry);
        (id, self.known.binary_search_by_key(&id, |known| known.id).ok())
    }

    /// If another has the entry of its indicator, it is still a key with its own row, and may be a [reserve](super::reserves).
    fn add_statement(&mut self, entry: FeedEntry, found: (EntryId, Option<usize>)) {
        let Err((entry, taken)) = self.add_entry(entry, found) else {
            self.last_entry = Some(found.0);
            return;
        };
        if !entry.is_indicator {
            return;
        }
        let may_outlast = self.has_objects || matches!(taken, Taken::ByAnEarlierFile);
        let says_more = may_outlast
            || !matches!(taken, Taken::ByThisFile { is_key: true })
            || !is_only_its_target(&entry);
        for (is_key, is_needed) in [(true, entry.is_key && says_more), (false, may_outlast)] {
            if is_needed {
                let beside = FeedEntry { is_indicator: false, is_key, ..entry.clone() };
                let found = self.find(&beside);
                _ = self.add_entry(beside, found);
            }
        }
    }

    #[expect(clippy::result_large_err, reason = "it gives back what it was given")]
    fn add_entry(
        &mut self,
        listed: FeedEntry,
        (id, place): (EntryId, Option<usize>),
    ) -> Result<(), (FeedEntry, Taken)> {
        let (is_key, counts) = (listed.is_key, u64::from(Roles::of(&listed) != Roles::RESERVE));
        let added = match place.map(|place| &mut self.known[place]) {
            Some(&mut Known { fate: Fate::Listed { is_key }, .. }) => {
                return Err((listed, Taken::ByThisFile { is_key }));
            }
            Some(known) => {
                let is_unchanged = known.content == content_of(&listed);
                if known.fate == Fate::Stays && listed.is_indicator && !is_unchanged {
                    return Err((listed, Taken::ByAnEarlierFile));
                }
                known.fate = Fate::Listed { is_key };
                *(if is_unchanged { &mut self.changes.unchanged } else { &mut self.changes.changed }) +=
                    counts;
                if is_unchanged && !self.renews_singly {
                    return Ok(());
                }
                self.removed[usize::from(known.part)].add(known.number);
                self.additions[known.added as usize]
            }
            None if self.new[usize::from(!is_key)].contains(&id) => {
                return Err((listed, Taken::ByThisFile { is_key: !is_key }));
            }
            None if !self.new[usize::from(is_key)].insert(id) => {
                return Err((listed, Taken::ByThisFile { is_key }));
            }
            None => {
                self.changes.added += counts;
                Added { revision: 0, at: self.now }
            }
        };
        self.entries.push(Entry { listed, added, written: self.now });
        Ok(())
    }

    pub fn listed(&self) -> u64 {
        self.changes.added + self.changes.changed + self.changes.unchanged
    }

    /// Whether the file brings nothing new, withdraws nothing, and lacks this entry of the list.
    pub fn stops_before(&self, entry: EntryId) -> bool {
        let place = self.known.binary_search_by_key(&entry, |known| known.id);
        self.changes.added + self.changes.withdrawn == 0
            && place.is_ok_and(|it| self.known[it].fate == Fate::Leaves)
    }

    /// Comes after the feed. Gives the indicators that leave, if an earlier file may have reserves for them.
    pub fn finish(&mut self) -> Leaving {
        let mut leaving = Leaving::default();
        for Known { id, added, part, number, .. } in self.known.iter().filter(|it| it.fate == Fate::Leaves) {
            let roles = self.roles[usize::from(*part)];
            self.removed[usize::from(*part)].add(*number);
            self.changes.removed += u64::from(roles != Roles::RESERVE);
            leaving.extend(
                (roles.indicator && self.renews_singly).then(|| (*id, self.additions[*added as usize])),
            );
        }
        self.changes.other_columns = self.passed_over.first().map(|(_, (line, _))| {
            let text = Vec::from_iter(
                self.passed_over.iter().map(|(column, (_, text))| format!("{column} ({text})")),
            );
            let reason =
                "their text was not taken for indicators; choose columns with --column, by title or number";
            let columns = self.passed_over.keys().cloned().collect();
            Rejected {
                line: *line,
                text: text.join(", "),
                reason: reason.to_owned(),
                columns,
                searched: Vec::new(),
            }
        });
        leaving
    }
}

/// Whether it has no cells to look up, and no spelling that every key of its indicator would not match.
fn is_only_its_target(FeedEntry { text, target, row, .. }: &FeedEntry) -> bool {
    !row.starts_with('{')
        && match target {
            Target::Network(_) | Target::Mac(..) => true,
            Target::Domain(folded) | Target::Word(folded) => folded.eq_ignore_ascii_case(text),
            Target::Url(_) => false,
        }
}

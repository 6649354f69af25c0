//! Finds the ledger entries whose lines a version may have.
//!
//! Most objects are written once under a name of their own. They cost a few lookups that the ledger's filters answer, and
//! are not read. Any other file is also looked up by its inode and by how its text opens.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use spoor_catalog::{CatalogError, Clue, FileEntry, FileOutcome, Guard, Lead, Ledger, Mark, Overlap, Stream};
use spoor_model::rotation::{
    COMPRESSIONS, earlier_keys, former_names, generation, previous_generation, split, uncompressed,
};
use spoor_model::{FileId, FileRef, Overwrites, SourceId, Timestamp};
use spoor_store::{Abilities, OldVersion};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::opening::Opening;
use super::sections::Checksums;
use super::subject::{Context, Subject};
use crate::exclusions::Exclusions;
use crate::failure::failed_before;

const DIGITS_OF_A_TIME: usize = 6;
/// Of a key's earlier versions, so many are compared whatever their times, if its source merges or replaces them.
pub(super) const VERSIONS_COMPARED: usize = 16;

/// From the newest stream that a clue leads to.
type GuardOf = fn(u64) -> Guard;

/// An entry, and what has been found out about its text.
pub(super) struct Earlier {
    pub entry: FileEntry,
    /// Its key as the subject's source would write it. It starts with `../` if it lies outside that.
    pub name: String,
    /// If it has no mark, what its text is known by.
    pub checksums: Option<Arc<Checksums>>,
    pub is_copied: bool,
    /// If it has no copy and has left its object, the version that its bucket has kept.
    pub old_version: Option<Arc<OldVersion>>,
    /// How much of the subject's text is the entry's, if it starts with all of that.
    pub whole: Option<u64>,
    /// The subject starts with what other files have taken of it.
    pub has_given_start: bool,
    /// Whether the last two are known.
    pub is_compared: bool,
    /// The subject has its inode, and another text.
    pub is_overwritten: bool,
    /// It is of another folder's log, whose names only resemble the subject's.
    pub is_stranger: bool,
    /// The subject starts with its bytes, which were decoded otherwise then.
    pub is_recoded: bool,
}

impl Earlier {
    /// By the ledger, which lags behind the store.
    pub fn seems_gone(&self) -> bool {
        self.entry.facts.gone || self.entry.is_displaced()
    }

    pub fn stream(&self) -> Option<&Stream> {
        self.entry.facts.stream.as_ref()
    }

    /// Whether each of its lines can be compared, and not only those that alerted.
    pub fn has_lines_at_hand(&self) -> bool {
        self.is_copied || self.old_version.is_some()
    }

    /// Whether that file, whose text has this length, is its own version again. Azure and KMS then give it another ETag. One that
    /// states no time may be a state that has recurred, such as `auditing disabled`, unless its ID shows the very same write.
    pub fn is_put_back_as(&self, file: &FileRef, text_bytes: Option<u64>, store: Abilities) -> bool {
        let has_its_text =
            file.version.etag.inode().is_none() && self.whole.is_some() && self.whole == text_bytes;
        let is_same_write =
            store.are_of_one_write(self.entry.file.version.id.as_ref(), file.version.id.as_ref());
        self.name == file.key
            && (self.entry.file.version.same_content(&file.version) || has_its_text)
            && (!self.entry.stated().is_empty() || is_same_write)
    }

    pub fn is_rest(&self) -> bool {
        self.stream().is_some_and(|it| it.is_rest)
    }

    pub fn log(&self) -> u64 {
        self.stream().map_or(self.entry.stream_id(), |it| it.log)
    }

    pub fn links(&self) -> &[String] {
        self.stream().map_or(&[], |it| &it.links)
    }

    pub fn first_name(&self) -> &str {
        self.stream().and_then(|it| it.first_name.as_deref()).unwrap_or(&self.name)
    }

    /// False if its text and one with this head are sure to differ before either ends.
    pub fn may_start_like(&self, head: &[u8]) -> bool {
        let fits = |Mark { bytes, hash }| head.get(..bytes as usize).is_none_or(|it| xxh3_64(it) == hash);
        self.stream().and_then(|it| it.head).is_none_or(fits)
    }
}

/// One without a mark is of an earlier release, has expired unread, or was read from its copy.
pub(super) fn has_text(entry: &FileEntry) -> bool {
    entry.knows_a_text()
        || entry.records() > 0
        || entry.is_gap()
        || entry.outcome == FileOutcome::Expired
        || failed_before(entry, spoor_model::Reading::OF_FORMAT_4)
}

/// For a version that does not continue its key's entry. Equal lines in equal places must get other alert IDs.
pub fn next_generation(own: Option<&FileEntry>) -> u32 {
    own.map_or(0, |own| own.facts.generation + u32::from(has_text(own)))
}

/// The entries that a version is compared with, and what it must leave for later files to find it.
#[derive(Default)]
pub(super) struct Found {
    pub entries: Vec<Earlier>,
    /// Those that can give it nothing.
    pub present: Vec<Earlier>,
    /// Those that have given.
    pub given: Vec<FileId>,
    pub clues: Vec<Clue>,
    /// The keys that it would have been compared with, had they an entry.
    pub absent: Vec<String>,
    pub absent_clues: Vec<u64>,
    /// Its key, or one that its name could have been made from or into, has had a file.
    pub has_kin: bool,
    /// No text of its inode has been judged.
    pub is_inode_new: bool,
}

/// A ledger in which to look: the subject's own source, or one that divides its folder with that.
struct Scope<'a> {
    source: SourceId,
    /// The subject's key there.
    key: String,
    /// For another source: the pair, and the keys that it has given up.
    other: Option<(Overlap<'a>, Exclusions)>,
}

pub(super) struct Search<'a> {
    ledger: &'a Ledger,
    subject: &'a Subject<'a>,
    scopes: Vec<Scope<'a>>,
}

impl<'a> Search<'a> {
    pub fn new(context: &'a Context<'a>, subject: &'a Subject<'a>) -> Self {
        let FileRef { source, key, .. } = &*subject.file;
        let mut scopes = vec![Scope { source: *source, key: key.clone(), other: None }];
        for &pair in context.divisions.iter().filter(|_| !subject.exclusions.contain(key)) {
            let Some((source, key)) = pair.counterpart(*source, key) else { continue };
            let other = if pair.outer.source.id == source { pair.outer } else { pair.inner };
            if let Ok(given_up) = Exclusions::among(&context.divisions, &other.source) {
                scopes.push(Scope { source, key, other: Some((pair, given_up)) });
            }
        }
        Self { ledger: context.ledger, subject, scopes }
    }

    fn add(&self, found: &mut Found, scope: &Scope<'_>, entry: FileEntry) {
        let is_known = found.entries.iter().chain(&found.present).any(|it| it.entry.file.id == entry.file.id);
        if !has_text(&entry) || is_known || found.given.contains(&entry.file.id) {
            return;
        }
        let name = match &scope.other {
            None => entry.name().to_owned(),
            Some((_, given_up)) if !given_up.contain(entry.name()) => return,
            Some((pair, _)) => match pair.counterpart(scope.source, entry.name()) {
                Some((_, name)) => name,
                None => format!("../{}", entry.name()),
            },
        };
        let is_copied = entry.facts.copied;
        let (checksums, whole, has_given_start, is_compared, is_overwritten) = Default::default();
        found.entries.push(Earlier {
            entry,
            name,
            checksums,
            is_copied,
            old_version: None,
            whole,
            has_given_start,
            is_compared,
            is_overwritten,
            is_stranger: false,
            is_recoded: false,
        });
    }

    /// By its key and the names that go with that.
    pub async fn by_name(&self) -> Result<Found, CatalogError> {
        let (mut found, subject) =
            (Found { has_kin: self.subject.has_kin, ..Found::default() }, self.subject);
        for scope in &self.scopes {
            let own = match scope.other {
                None => subject.own.cloned(),
                Some(_) => self.ledger.file(scope.source, &scope.key).await?,
            };
            if let Some(own) = own {
                // A version that could not be read hides nothing of the one before it.
                let is_unread = matches!(own.outcome, FileOutcome::Failed { .. });
                let is_merged = subject.source.settings.overwrites != Overwrites::Keep;
                found.has_kin |= !subject.is_redone || scope.other.is_some();
                self.add(&mut found, scope, own);
                if !subject.is_redone && (is_unread || is_merged) {
                    self.add_displaced(&mut found, scope, &scope.key).await?;
                }
            }
            if !subject.is_redone || scope.other.is_some() {
                self.add_namesakes(&mut found, scope).await?;
            }
        }
        // A log that is uploaded after its rotated file has no other way to that.
        let log = former_names(uncompressed(&subject.file.key)).into_iter().next();
        found
            .clues
            .extend(log.filter(|_| subject.folder.is_none()).map(|it| Clue::unguarded(clue_of_name(&it))));
        Ok(found)
    }

    async fn add_displaced(
        &self,
        found: &mut Found,
        scope: &Scope<'_>,
        key: &str,
    ) -> Result<(), CatalogError> {
        let mut entries = self.ledger.displaced(scope.source, key).await?;
        entries.sort_by_key(|entry| Reverse(entry.seq));
        entries.into_iter().take(VERSIONS_COMPARED).for_each(|entry| self.add(found, scope, entry));
        Ok(())
    }

    async fn add_namesakes(&self, found: &mut Found, scope: &Scope<'_>) -> Result<(), CatalogError> {
        let (key, is_local) = (&scope.key, self.subject.folder.is_some());
        let (plain, compression) = key.split_at(uncompressed(key).len());
        let mut names = earlier_keys(key);
        names.extend(previous_generation(key));
        match compression {
            "" => names.extend(COMPRESSIONS.map(|ending| format!("{key}{ending}"))),
            // A log may be uploaded compressed while it is still the live one.
            _ => names.extend(Vec::from_iter(names.iter().map(|name| format!("{name}{compression}")))),
        }
        names.retain(|name| name != key);
        names.sort();
        names.dedup();
        for name in names {
            match self.ledger.file(scope.source, &name).await? {
                Some(entry) => {
                    found.has_kin = true;
                    let has_had_others = entry.facts.generation > 0;
                    self.add(found, scope, entry);
                    if has_had_others {
                        self.add_displaced(found, scope, &name).await?;
                    }
                }
                None if scope.other.is_none() && !is_local => found.absent.push(name),
                None => {}
            }
        }
        if !is_local {
            let hash = clue_of_name(plain);
            let leads = self.follow(found, scope, hash).await?;
            found.has_kin |= !leads.is_empty() || generation(key).is_some();
            if scope.other.is_none() && !found.has_kin {
                found.absent_clues.push(hash);
            }
        }
        Ok(())
    }

    async fn follow(
        &self,
        found: &mut Found,
        scope: &Scope<'_>,
        clue: u64,
    ) -> Result<Vec<Lead>, CatalogError> {
        let leads = self.ledger.leads(scope.source, clue).await?;
        for lead in &leads {
            if let Some(entry) = self.ledger.follow(scope.source, lead).await? {
                self.add(found, scope, entry);
            }
        }
        Ok(leads)
    }

    /// By its inode, and by the start of its text.
    pub async fn by_clues(
        &self,
        found: &mut Found,
        head: &[u8],
        links: &[String],
    ) -> Result<(), CatalogError> {
        let FileRef { key, version, .. } = &*self.subject.file;
        let newest = |leads: &[Lead]| leads.first().map_or(0, |lead| lead.stream);
        let mut clues: Vec<(u64, GuardOf)> = Vec::new();
        clues.extend(Clue::of_inode(&version.etag).map(|hash| (hash, Guard::Any as _)));
        let of_inode = clues.len();
        if let Some(line) = opening(head) {
            let names = links.iter().chain([key]).map(|name| split(name).1.trim_start_matches('.'));
            for first_word in BTreeSet::from_iter(names.filter_map(|name| name.split(['.', '_', '-']).next()))
            {
                clues.push((xxh3_64_with_seed(line, xxh3_64(first_word.as_bytes())), Guard::Namesakes));
            }
            if self.subject.folder.is_some() {
                // Any number of files may open alike, so only the first two are kept from passing each other.
                clues.push((clue_of_line(line), |it| if it == 0 { Guard::Any(0) } else { Guard::None }));
            }
        }
        for (at, (hash, guard)) in clues.into_iter().enumerate() {
            for scope in &self.scopes {
                // A file that is indexed again has the lines that it had. Only earlier releases doubled any.
                let is_followed = !self.subject.is_redone || at < of_inode || scope.other.is_some();
                let leads = if is_followed { self.follow(found, scope, hash).await? } else { Vec::new() };
                if scope.other.is_none() {
                    found.is_inode_new |= at < of_inode && leads.is_empty();
                    // A guard keeps two files from both showing the same lines, and an empty one has none.
                    let is_guarded = is_followed && version.size > 0;
                    let guard = if is_guarded { guard(newest(&leads)) } else { Guard::None };
                    found.clues.push(Clue { hash, guard });
                }
            }
        }
        Ok(())
    }

    /// The local texts that open as this part of its own does.
    pub async fn by_part(&self, given: &[FileId], part: &[u8]) -> Result<Vec<Earlier>, CatalogError> {
        let mut found = Found { given: given.to_vec(), ..Found::default() };
        if let Some(line) = opening(part) {
            self.follow(&mut found, &self.scopes[0], clue_of_line(line)).await?;
        }
        found.entries.retain(|it| it.may_start_like(part));
        Ok(found.entries)
    }

    /// The objects that open as it does, under any key.
    pub async fn by_opening(&self, found: &mut Found, opening: Opening) -> Result<(), CatalogError> {
        for hash in opening.clues() {
            let leads = self.follow(found, &self.scopes[0], hash).await?;
            let guard = Guard::Namesakes(leads.first().map_or(0, |lead| lead.stream));
            found.clues.extend((hash == opening.clue()).then_some(Clue { hash, guard }));
        }
        Ok(())
    }

    /// Entries of the subject's own source.
    pub fn add_own(&self, found: &mut Found, entries: Vec<FileEntry>) {
        entries.into_iter().for_each(|entry| self.add(found, &self.scopes[0], entry));
    }

    /// The gone texts of its family of names whose lines reach to this time or later, if `is_wanted`.
    pub async fn by_time(
        &self,
        found: &mut Found,
        from: Timestamp,
        is_wanted: impl Fn(&Earlier) -> bool,
    ) -> Result<(), CatalogError> {
        for scope in &self.scopes {
            let mut entries = self.ledger.gone_since(scope.source, &scope.key, from);
            while let Some(entry) = entries.try_next().await? {
                let known = found.entries.len();
                self.add(found, scope, entry);
                if found.entries.get(known).is_some_and(|it| !is_wanted(it)) {
                    found.entries.pop();
                }
            }
        }
        Ok(())
    }

    /// False if no text can have left its file unless it was found by now.
    pub fn may_have_gone_texts(&self) -> bool {
        self.scopes.iter().filter_map(|scope| self.ledger.snapshot().source(scope.source)).any(|state| {
            let totals = state.totals;
            totals.files_gone + totals.files_failed + totals.files_dismissed > 0
                || state.source.settings.overwrites == Overwrites::Replace
        })
    }
}

/// It leads to the objects that were rotated from a key.
pub fn clue_of_name(key: &str) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), 2)
}

/// It leads to the rewrites that have spent the text.
pub(super) fn clue_of_takers(text: Mark) -> u64 {
    xxh3_64_with_seed(&text.hash.to_le_bytes(), 4)
}

/// It leads to the folders in which a file has had the spent text.
pub fn clue_of_places(text: Mark) -> u64 {
    xxh3_64_with_seed(&text.hash.to_le_bytes(), 5)
}

/// It leads to the local texts that open with the line.
fn clue_of_line(line: &[u8]) -> u64 {
    xxh3_64_with_seed(line, 1)
}

/// The first line that could state a time, since all tables of a kind share their first. Or else the first line.
fn opening(head: &[u8]) -> Option<&[u8]> {
    let has_digits = |line: &&[u8]| line.iter().filter(|it| it.is_ascii_digit()).count() >= DIGITS_OF_A_TIME;
    let lines = || head.split(|byte| b"\n\r\0".contains(byte)).filter(|line| !line.is_empty());
    lines().find(has_digits).or_else(|| lines().next())
}

/// For the memory of a removed source's file, which may be renamed before its new source reads it.
pub fn clues_of_removed(file: &FileRef) -> Vec<Clue> {
    Vec::from_iter(Clue::of_inode(&file.version.etag).map(Clue::unguarded))
}

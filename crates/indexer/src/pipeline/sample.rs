//! Finds whose text a local file has, since logs are written in place, renamed, linked, copied and compressed.
//!
//! Text alone proves nothing, as logs without times repeat themselves. It takes the same inode, the same key, a
//! rotated name, or lines with times that have left another file.

use std::io::{Read, Seek};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use spoor_catalog::{CatalogError, Clue, FileEntry, FileOutcome, Ledger, LocalFile, Mark, Original, Stream};
use spoor_model::{FileId, FileRef, FileVersion, SourceId, TimeRange};
use spoor_records::preview;
use spoor_store::{ReadError, has_grown, inode_of, is_draft, without_draft_suffix};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::folder::{Folder, Stat};
use super::lineage::{Kin, is_dated, is_rest};
use super::local::explain;
use super::marks::{Marker, first_line, has_line, has_most_lines, head, opening_of_table};
use super::old_logs::{OldLog, has_drafts_name};
use super::rotation::{
    archived_by_zeek, downloaded_as, earlier_keys, generation, previous_generation, uncompressed,
};

/// A log may be written to for this long between being copied and being truncated.
const COPY_TIME: Duration = Duration::from_secs(60);

/// A file that is written to for longer is a log, whatever its name.
const DOWNLOAD_TIME: Duration = Duration::from_mins(15);

const LOGS_MAX: usize = 8;

/// A version of a local file, opened.
pub(super) struct Sample {
    folder: Folder,
    key: String,
    file: std::fs::File,
    size: u64,
    pub stat: Stat,
    /// `None` if it has no text.
    pub local: Option<LocalFile>,
    pub head: Vec<u8>,
}

/// The streams that a file's clues lead to, apart from the one under its key.
#[derive(Default)]
pub(super) struct Candidates {
    same_inode: Vec<FileEntry>,
    /// Of the same log, if the file has a rotated name.
    same_log: Vec<FileEntry>,
    same_start: Vec<FileEntry>,
    pub clues: Vec<Clue>,
    /// No text of this inode has been judged.
    pub is_inode_new: bool,
}

impl Sample {
    pub fn open(folder: Folder, FileRef { key, version, .. }: &FileRef) -> Result<Self, ReadError> {
        let (file, stat) = folder.open(key).map_err(explain)?;
        if stat.version.etag != version.etag && !has_grown(&version.etag, &stat.version.etag) {
            return Err(ReadError::Changed);
        }
        let first_line = first_line(&mut (&file).take(version.size));
        let local = first_line.map(|first_line| LocalFile { identity: stat.identity, first_line });
        (&file).rewind().map_err(explain)?;
        let head = head(&mut (&file).take(version.size));
        Ok(Self { folder, key: key.clone(), file, size: version.size, stat, local, head })
    }

    fn read(&self, marker: Marker) -> Result<Marker, ReadError> {
        (&self.file).rewind().map_err(explain)?;
        Ok(marker.read(&mut (&self.file).take(self.size)))
    }

    /// Whether it is the entry's file, and its text has only grown. Most versions are, and need no clues.
    pub fn extends(&self, own: &FileEntry) -> Result<bool, ReadError> {
        match &own.facts.stream {
            Some(stream) if stream.local.is_some() && stream.local == self.local => {
                Ok(self.read(Marker::stopping_at([stream.mark.bytes]))?.has_passed(stream.mark))
            }
            _ => Ok(false),
        }
    }

    /// Those of these that were this very file, had no times, and whose text it has again.
    pub fn says_again(&self, mut entries: Vec<FileEntry>) -> Result<Vec<FileEntry>, ReadError> {
        let was_this_file = |it: &Stream| it.local.is_some() && it.local == self.local;
        entries.retain(|entry| !is_dated(entry) && entry.facts.stream.as_ref().is_some_and(was_this_file));
        let text = self.read(Marker::stopping_at(entries.iter().map(|entry| stream(entry).mark.bytes)))?;
        entries.retain(|entry| text.has_passed(stream(entry).mark));
        Ok(entries)
    }

    pub fn has_text_of(&self, entry: &FileEntry) -> Result<bool, ReadError> {
        let mark = stream(entry).mark;
        Ok(self.read(Marker::stopping_at([mark.bytes]))?.has_passed(mark))
    }

    /// How much of its text is the old log's, if it is that file or has taken its place.
    pub fn old_bytes(&self, log: &OldLog) -> Option<u64> {
        log.text_bytes_in(&self.file).filter(|_| log.is_file(&self.stat) || !log.is_in(&self.folder))
    }

    /// The name under which the file was written. A number in a name proves no rotation, so the name without it
    /// must be known too.
    pub async fn log_name(&self, ledger: &Ledger, source: SourceId) -> Result<String, CatalogError> {
        for name in earlier_keys(&self.key) {
            let exists = async || tokio::fs::try_exists(self.folder.root.join(&name)).await.unwrap_or(false);
            if ledger.file(source, &name).await?.is_some() || exists().await {
                return Ok(name);
            }
        }
        Ok(uncompressed(&self.key).to_owned())
    }

    /// Files that were all there together are not each other's earlier selves, so for an old one only the inode counts.
    pub async fn candidates(
        &self,
        ledger: &Ledger,
        source: SourceId,
        log: &str,
        is_old: bool,
    ) -> Result<Candidates, CatalogError> {
        let Some(LocalFile { identity, first_line }) = self.local else { return Ok(Candidates::default()) };
        let mut clues = Vec::new();
        let mut follow = async |hash: u64, guards: bool, is_followed: bool| {
            let leads = if guards || is_followed { ledger.leads(source, hash).await? } else { Vec::new() };
            clues.push(Clue { hash, newest: guards.then(|| leads.first().map_or(0, |lead| lead.stream)) });
            let mut entries = Vec::new();
            for lead in leads.iter().filter(|_| is_followed) {
                let is_other = |entry: &FileEntry| entry.file.key != self.key && entry.facts.stream.is_some();
                entries.extend(ledger.follow(source, lead).await?.filter(is_other));
            }
            Ok::<_, CatalogError>(entries)
        };
        let same_inode = follow(identity, true, true).await?;

        let is_rotated = !is_old && log != self.key;
        let mut same_log = follow(clue_of_log(log, first_line), !is_old, is_rotated).await?;
        // It may have been indexed unpacked when nothing showed that its name was a rotated one.
        if self.is_compressed() && uncompressed(&self.key) != log {
            same_log
                .extend(follow(clue_of_log(uncompressed(&self.key), first_line), !is_old, is_rotated).await?);
        }
        let mut same_start = follow(first_line, false, !is_old).await?;
        if let Some(hash) = opening_of_table(&self.head) {
            let mut more = follow(hash, false, !is_old).await?;
            more.retain(|entry| !same_start.contains(entry));
            same_start.extend(more);
        }
        // A clue leads to few streams, and all generations of a table have one first line.
        let mut more = Vec::new();
        if log != self.key {
            more = follow(clue_of_log(log, xxh3_64(&self.head)), false, is_rotated).await?;
        }
        let unpacked = [uncompressed(&self.key).to_owned()].into_iter().chain(previous_generation(&self.key));
        let names = [log.to_owned()].into_iter().chain(unpacked.filter(|_| self.is_compressed()));
        for name in names.filter(|_| is_rotated) {
            let named =
                ledger.displaced(source, &name).await?.into_iter().chain(ledger.file(source, &name).await?);
            more.extend(named.filter(|entry| {
                let local = entry.facts.stream.as_ref().and_then(|stream| stream.local);
                local.is_some_and(|it| it.first_line == first_line)
                    || (name == log && may_end_in_first_line(entry))
            }));
        }
        for entry in more {
            if !same_log.contains(&entry) {
                same_log.push(entry);
            }
        }
        let is_inode_new = clues[0].newest == Some(0);
        Ok(Candidates { same_inode, same_log, same_start, clues, is_inode_new })
    }

    /// Fills in where its text has come from, and where that of its key's entry has gone.
    pub fn trace(&self, kin: &mut Kin, own: Option<&FileEntry>, found: Candidates) -> Result<(), ReadError> {
        let Candidates { mut same_inode, mut same_log, mut same_start, .. } = found;
        let alike = Vec::from_iter(same_log.iter().chain(&same_start).cloned());
        let is_this_inode = |entry: &FileEntry| identity(entry) == Some(self.stat.identity);
        same_inode.retain(|entry| is_this_inode(entry) && !self.is_only_namesake(entry.name()));
        same_log.sort_by_key(|entry| std::cmp::Reverse(stream(entry).mark.bytes));
        // Moving and compressing keep a file's date, to the nanosecond.
        let is_unique =
            |entry: &FileEntry| is_dated(entry) || entry.file.version.modified == self.stat.version.modified;
        let is_emptied =
            |entry: &&FileEntry| entry.name() == self.key && !is_dated(entry) && !stream(entry).has_moved;
        let emptied =
            Vec::from_iter(same_start.iter().filter(is_emptied).filter(|it| it.is_listed()).cloned());
        same_start.retain(|entry| self.is_retry_of(entry) || (is_unique(entry) && !self.is_unchanged(entry)));
        same_start.sort_by_key(|entry| std::cmp::Reverse(stream(entry).mark.bytes));
        let has_failed = own.is_some_and(|own| matches!(own.outcome, FileOutcome::Failed { .. }));
        let is_vacated = own.is_some_and(|own| {
            let is_sent_again = || own.file.version.size == self.size && self.states_times(&self.head);
            own.facts.duplicate_of.is_some()
                && (own.file.version.same_content(&self.stat.version) || is_sent_again())
        });
        // Equal files that were there together are two files, unless their names show a rotation under way.
        let may_be_old_twin = own.is_none() && !earlier_keys(uncompressed(&self.key)).is_empty();
        let own = own.filter(|own| own.facts.stream.is_some());
        let all = own.into_iter().chain(&same_inode).chain(&same_log).chain(&same_start).chain(&emptied);
        let text = self.read(Marker::stopping_at(all.map(|entry| stream(entry).mark.bytes)))?;
        let holds = |entry: &&FileEntry| text.has_passed(stream(entry).mark);

        let grown = own.filter(holds).filter(|own| is_this_inode(own));
        // A file that is older than the live log got its name by rotation, so it rewrites nothing.
        let is_rotated_in = |own: &FileEntry| {
            let live = self.folder.stat(&kin.log).ok().filter(|_| kin.log != self.key);
            !is_this_inode(own) && !holds(&own) && live.is_some_and(|live| !self.stat.may_be_copy_of(&live))
        };
        kin.has_moved = grown.is_none() && own.is_some_and(|own| is_rotated_in(own) || self.has_moved(own));
        kin.duplicate_of = same_inode.iter().find_map(|entry| self.link_to(entry));
        // A log that was emptied in place, and has no times, may well say the same again.
        let is_renamed = |entry: &&FileEntry| entry.name() != self.key || has_failed;
        let is_packed =
            |entry: &FileEntry| self.is_compressed() && entry.name() != kin.log && self.has_left(entry);
        let is_awaited = |entry: &&FileEntry| {
            (entry.is_displaced() && stream(entry).has_moved && !self.is_renamed(entry)) || is_packed(entry)
        };
        let mut continued = grown.or_else(|| same_inode.iter().filter(holds).find(is_renamed));
        // A file that listings pass over shows no lines, so it can stand for no other.
        let shown_original_among = |mut keys: Vec<String>| {
            let is_indexed = |key: &str| alike.iter().any(|it| it.file.key == key && it.is_listed());
            keys.retain(|key| !has_drafts_name(key) || has_drafts_name(&self.key) || is_indexed(key));
            self.original_among(keys)
        };
        let is_undecided = |kin: &Kin, continued: Option<_>| {
            continued.is_none() && kin.duplicate_of.is_none() && (!kin.is_old || may_be_old_twin)
        };
        if is_undecided(kin, continued) && self.is_compressed() {
            kin.duplicate_of = shown_original_among(self.unpacked_names())?;
        }
        continued = continued.or_else(|| {
            // Of two generations that begin alike, the longer is the better match.
            let awaited = same_log.iter().filter(holds).find(is_awaited)?;
            same_log.iter().filter(holds).find(|entry| *entry == awaited || self.has_left(entry))
        });
        if is_undecided(kin, continued) && is_vacated && kin.log == self.key {
            kin.duplicate_of = self.longer_generation()?;
        }
        if is_undecided(kin, continued)
            && (!kin.is_old || (kin.log != self.key && self.states_times(&self.head)))
        {
            // A mirror may bring a generation's new name before it overwrites the old one.
            let is_mirrored = |entry: &&FileEntry| {
                let numbers = generation(&entry.file.key).zip(generation(&self.key));
                is_dated(entry) && numbers.is_some_and(|(old, new)| old.0 == new.0 && old.1 < new.1)
            };
            let mirrored =
                same_log.iter().filter(holds).filter(is_mirrored).map(|entry| entry.file.key.clone());
            let original =
                shown_original_among(earlier_keys(&self.key).into_iter().chain(mirrored).collect())?;
            kin.duplicate_of = original.filter(|it| !kin.is_old || !self.is_refilled(&it.key));
        }
        if kin.duplicate_of.is_some() {
            kin.continues = own.filter(holds).filter(|_| !kin.has_moved).cloned();
            return Ok(());
        }
        continued = continued
            .or_else(|| {
                let own = own
                    .filter(holds)
                    .filter(|own| !kin.has_moved || (is_dated(own) && !self.is_renamed(own)))?;
                let is_better = |entry: &&FileEntry| {
                    stream(entry).mark.bytes > stream(own).mark.bytes && self.has_left(entry)
                };
                same_log.iter().filter(holds).find(is_better).or(Some(own))
            })
            .or_else(|| same_log.iter().chain(&same_start).filter(holds).find(|entry| self.has_left(entry)));
        if continued.is_none() && same_log.iter().filter(holds).any(|it| self.is_mirrored_log(kin, it)) {
            let bytes = self.whole()?.bytes;
            let is_outgrown =
                |it: &&FileEntry| self.is_mirrored_log(kin, it) && stream(it).mark.bytes < bytes;
            continued = same_log.iter().filter(holds).find(is_outgrown);
        }
        kin.is_being_copied = continued.is_none()
            && (self.is_new_download() || (kin.log != self.key && self.is_being_copied(&alike)?));
        kin.continues = continued.cloned();
        kin.repeated = emptied.iter().filter(holds).filter(|_| continued.is_none()).cloned().collect();
        if continued.is_some_and(is_rest) {
            // The shorter version that the rest was parted from is a start of this text too.
            let is_start = |it: &&FileEntry| Some(*it) != continued && is_dated(it) && self.has_left(it);
            kin.repeated.extend(same_log.iter().filter(holds).filter(is_start).cloned());
        }
        if continued.is_some() {
            // The stream's entry guards it, and new files of its log must not hold it up. The inode's clue comes first.
            kin.clues.iter_mut().skip(1).for_each(|clue| clue.newest = None);
        }
        self.note_other_logs(kin);
        let is_longer =
            |entry: &FileEntry| continued.is_none() && stream(entry).mark.bytes > text.mark().bytes;
        let is_in_place = |entry: &FileEntry| {
            let now = self.folder.stat(entry.name());
            now.is_ok_and(|now| Some(now.identity) == identity(entry) && self.stat.may_be_copy_of(&now))
        };
        let is_cut_off = |entry: &&FileEntry| {
            entry.name() == kin.log
                && !is_rest(entry)
                && is_in_place(entry)
                && is_dated(entry)
                && !may_end_in_first_line(entry)
                && is_longer(entry)
                && self.has_left(entry)
        };
        kin.longer = same_log.iter().rfind(is_cut_off).cloned();
        let is_being_trimmed = |entry: &FileEntry| {
            entry.file.key == kin.log && is_longer(entry) && self.has_left(entry) && self.keeps_its_end(entry)
        };
        // Listings pass over a link that stays within the source.
        kin.awaits_log =
            same_log.iter().any(is_being_trimmed) && !self.folder.root.join(&kin.log).is_symlink();
        // A copy that was still being made when this version was seen.
        let is_whole = || self.folder.stat(&self.key).is_ok_and(|now| now.version.size == self.size);
        let mut originals = same_log.iter().chain(same_start.iter().filter(|_| self.is_compressed()));
        if originals.any(is_longer) && !is_whole() { Err(ReadError::Changed) } else { Ok(()) }
    }

    fn whole(&self) -> Result<Mark, ReadError> {
        Ok(self.read(Marker::stopping_at([u64::MAX]))?.mark())
    }

    /// A mirror may bring the rotated file while the live log is still as it was.
    fn is_mirrored_log(&self, kin: &Kin, entry: &FileEntry) -> bool {
        entry.file.key == kin.log && entry.is_listed() && spans_time(entry) && self.is_unchanged(entry)
    }

    /// The rotated file that has taken this log's text over. It must be longer, or each could stand for the other.
    fn longer_generation(&self) -> Result<Option<Original>, ReadError> {
        let (whole, neighbours) = (self.whole()?, self.folder.neighbours(&self.key));
        Ok(neighbours.rotated_from(&self.key).iter().find_map(|key| {
            let stat =
                self.folder.find(key).filter(|_| !has_drafts_name(key) && self.folder.holds(key, whole))?;
            let text = self.folder.read_to(key, Mark { bytes: whole.bytes + 1, ..whole });
            (text.mark().bytes > whole.bytes).then(|| Original { key: key.clone(), etag: stat.version.etag })
        }))
    }

    /// Whether it is on its way to replacing a file that starts like it.
    fn is_new_download(&self) -> bool {
        let is_young = self.stat.born.is_some_and(|born| self.stat.changed.since(born) < DOWNLOAD_TIME);
        let old = downloaded_as(&self.key).filter(|key| is_young && self.began_after(key));
        old.map(|key| self.folder.head(key)).is_some_and(|old| {
            (old.starts_with(&self.head) || self.head.starts_with(&old)) && self.states_times(&old)
        })
    }

    /// Whether that log has been written to since this file was, and yet is no longer.
    fn is_refilled(&self, key: &str) -> bool {
        let Ok(Stat { version: log, .. }) = self.folder.stat(key) else { return false };
        let has_more = |own: Mark| log.size > own.bytes;
        log.modified > self.stat.version.modified && !self.whole().is_ok_and(has_more)
    }

    /// Whether that is another file, and was finished before this one was begun.
    fn began_after(&self, key: &str) -> bool {
        let other = self.folder.stat(key);
        other.is_ok_and(|it| it.identity != self.stat.identity && Some(it.version.modified) <= self.stat.born)
    }

    /// Whether a line of that text does, if it is read as this file with no settings.
    fn states_times(&self, head: &[u8]) -> bool {
        let (key, version) = (self.key.clone(), self.stat.version.clone());
        let file = FileRef { id: FileId(0), source: SourceId(0), key, version };
        let read = || preview(head, file.into(), &Default::default(), usize::MAX).ok();
        let preview = catch_unwind(AssertUnwindSafe(read)).ok().flatten();
        preview.is_some_and(|it| it.records.iter().any(|record| !record.time_is_guessed))
    }

    /// Whether one of these entries' files, finished before this one was begun, still has all its text under some name.
    fn is_being_copied(&self, entries: &[FileEntry]) -> Result<bool, ReadError> {
        let names_of = |entry: &FileEntry| match identity(entry) {
            Some(id) if self.folder.stat(entry.name()).is_ok_and(|it| it.identity == id) => {
                vec![entry.name().to_owned()]
            }
            Some(id) => [entry.name(), &self.key]
                .map(|key| self.folder.neighbours(key).names_of(id).to_vec())
                .concat(),
            None => Vec::new(),
        };
        let originals = entries.iter().flat_map(|entry| {
            names_of(entry).into_iter().filter(move |key| spans_time(entry) || has_drafts_name(key))
        });
        Ok(self.original_among(originals.filter(|key| self.began_after(key)).collect())?.is_some())
    }

    /// Whichever of its names holds the stream, a file that is rotated from any other must find it.
    fn note_other_logs(&self, kin: &mut Kin) {
        let mut logs = Vec::from_iter(kin.continues.iter().flat_map(|entry| stream(entry).logs.clone()));
        // Its log may be between two files, and not yet known.
        if kin.log == uncompressed(&self.key) && !kin.is_old {
            logs.extend(earlier_keys(&self.key));
        }
        if self.stat.has_links && !kin.is_old {
            let neighbours = self.folder.neighbours(&self.key);
            let links = neighbours.names_of(self.stat.identity).iter().take(LOGS_MAX).cloned();
            logs.extend(links.flat_map(|link| earlier_keys(&link).into_iter().chain([link])));
        }
        kin.logs = vec![kin.log.clone()];
        for (log, local) in logs.into_iter().zip(self.local.into_iter().cycle()) {
            if !kin.logs.contains(&log) && kin.logs.len() < LOGS_MAX {
                kin.clues.push(Clue { hash: clue_of_log(&log, local.first_line), newest: None });
                kin.logs.push(log);
            }
        }
    }

    /// Whether the file under that key has this one's identity on another file system, as the logs of cloned hosts do.
    fn is_only_namesake(&self, key: &str) -> bool {
        self.folder
            .stat(key)
            .is_ok_and(|it| it.identity == self.stat.identity && it.device != self.stat.device)
    }

    fn link_to(&self, entry: &FileEntry) -> Option<Original> {
        // Whatever has a displaced entry's name is a later text, and may be this very one. Expiry clears `gone`.
        let is_shown = entry.outcome != FileOutcome::Forgotten && !entry.facts.gone && !entry.is_displaced();
        let stat =
            self.folder.find(entry.name()).filter(|it| is_shown && it.identity == self.stat.identity)?;
        Some(Original { key: entry.name().to_owned(), etag: stat.version.etag })
    }

    /// The file that this one was copied or compressed from, if that still has all its text.
    fn original_among(&self, keys: Vec<String>) -> Result<Option<Original>, ReadError> {
        if self.local.is_none() {
            return Ok(None);
        }
        let mut whole = None;
        for key in keys.into_iter().filter(|key| *key != self.key) {
            let Some(stat) = self.folder.find(&key).filter(|stat| self.stat.may_be_copy_of(stat)) else {
                continue;
            };
            if stat.identity != self.stat.identity && self.folder.head(&key).starts_with(&self.head) {
                if whole.is_none() {
                    whole = Some(self.whole()?);
                }
                if whole.is_some_and(|whole| self.folder.holds(&key, whole)) {
                    return Ok(Some(Original { key, etag: stat.version.etag }));
                }
            }
        }
        Ok(None)
    }

    /// What the file that it is compressed from may be called. Zeek renames a log in its own folder first.
    fn unpacked_names(&self) -> Vec<String> {
        let closed =
            archived_by_zeek(&self.key).map(|log| self.folder.neighbours(&log).rotated_from(&log).to_vec());
        closed.into_iter().flatten().chain([uncompressed(&self.key).to_owned()]).collect()
    }

    fn is_compressed(&self) -> bool {
        uncompressed(&self.key) != self.key
    }

    fn is_unchanged(&self, entry: &FileEntry) -> bool {
        let now = self.folder.stat(&entry.file.key);
        now.is_ok_and(|now| now.version.same_content(&entry.file.version))
    }

    /// Whether the entry's text is no longer under its name, nor in its own file under another.
    fn has_left(&self, entry: &FileEntry) -> bool {
        let is_there = |now: Stat| {
            now.version.same_content(&entry.file.version)
                || (Some(now.identity) == identity(entry)
                    && self.folder.holds(entry.name(), stream(entry).mark))
        };
        let now = self.folder.stat(entry.name()).ok().filter(|_| !entry.is_displaced());
        self.is_retry_of(entry) || (!now.is_some_and(is_there) && !self.is_renamed(entry))
    }

    /// Whether the entry's name is a draft of this one. Listings pass over a draft that starts like its final file.
    fn is_retry_of(&self, entry: &FileEntry) -> bool {
        let (folder, name) = entry.name().split_at(entry.name().rfind('/').map_or(0, |slash| slash + 1));
        let last = name.strip_prefix('.').or_else(|| without_draft_suffix(name));
        last.is_some_and(|last| self.key.strip_prefix(folder) == Some(last))
    }

    /// Whether the entry's file, with its text, is another one than this and has another name.
    fn is_renamed(&self, entry: &FileEntry) -> bool {
        let Some(identity) = identity(entry).filter(|it| *it != self.stat.identity) else { return false };
        let is_it = |key: &String| key != entry.name() && self.folder.holds(key, stream(entry).mark);
        self.folder.neighbours(entry.name()).names_of(identity).iter().any(is_it)
    }

    /// Whether the file under the entry's key still has its last lines, so that a copy of its start has not taken all.
    /// The next generation may well repeat those of the last instant.
    fn keeps_its_end(&self, entry: &FileEntry) -> bool {
        let (key, sketch) = (&entry.file.key, &stream(entry).sketch);
        let of_last_instant =
            |text: u32| sketch.lines().any(|it| it.text == text && it.time >= sketch.last.time);
        let earlier = Vec::from_iter(sketch.lines().map(|it| it.text).filter(|text| !of_last_instant(*text)));
        stream(entry).ends.is_some_and(|ends| self.has_line(key, |hash| hash == ends.last))
            && self.has_line(key, |hash| earlier.contains(&(hash as u32)))
    }

    /// Whether that file still has the entry's first row and the other has not, so that they share only a header.
    fn keeps_its_start_from(&self, entry: &FileEntry, other: &str) -> bool {
        let has_start =
            |key: &str| stream(entry).ends.is_some_and(|ends| self.has_line(key, |it| it == ends.first));
        !has_start(other) && has_start(&entry.file.key)
    }

    fn has_line(&self, key: &str, is_wanted: impl Fn(u64) -> bool) -> bool {
        let has_it =
            |(file, stat): (std::fs::File, Stat)| has_line(&mut file.take(stat.version.size), is_wanted);
        !self.folder.excludes(key) && self.folder.open(key).is_ok_and(has_it)
    }

    /// Whether the text that was under this key has been rotated.
    fn has_moved(&self, own: &FileEntry) -> bool {
        let Stream { mark, local: Some(local), .. } = *stream(own) else { return false };
        let log = [earlier_keys(&self.key), vec![self.key.clone()], stream(own).logs.clone()].concat();
        let is_copied = |key: &String| {
            let is_alike = *key != self.key
                && self
                    .folder
                    .find(key)
                    .is_some_and(|it| it.changed >= own.file.version.modified.minus(COPY_TIME))
                && (may_end_in_first_line(own) || self.folder.starts_with(key, local.first_line));
            is_alike && {
                let text = self.folder.read_to(key, mark);
                text.has_passed(mark)
                    || (is_dated(own)
                        && !may_end_in_first_line(own)
                        && text.mark().bytes < mark.bytes
                        && !self.keeps_its_end(own)
                        && !self.keeps_its_start_from(own, key))
            }
        };
        let neighbours = self.folder.neighbours(&self.key);
        log.iter().flat_map(|log| neighbours.rotated_from(log)).any(is_copied)
            || self.is_renamed(own)
            || self.is_far_away(own)
    }

    /// The files anywhere in the source that have the text of a log of one instant, whose name this one has taken.
    pub fn far_copies_of(&self, own: &FileEntry) -> Vec<(String, FileVersion)> {
        let Some(Stream { stated, mark, local: Some(local), .. }) = own.facts.stream else {
            return Vec::new();
        };
        if stated != TimeRange::at(stated.from) || local.identity == self.stat.identity {
            return Vec::new();
        }
        let copy = |key: &String| {
            let stat = self.folder.find(key).filter(|it| it.changed >= own.file.version.modified)?;
            // A draft may be on its way to a name that is read, or be a backup that never will be.
            let is_backup = || key.split('/').any(is_draft) && self.has_lines_of(key, mark.bytes);
            (*key != self.key && self.folder.holds(key, mark) && !is_backup())
                .then(|| (key.clone(), stat.version))
        };
        self.folder.latest_starting_with(local.first_line).iter().filter_map(copy).collect()
    }

    /// Whether it has most lines in so much of the other file's text.
    fn has_lines_of(&self, key: &str, bytes: u64) -> bool {
        let Ok((mut other, _)) = self.folder.open(key) else { return false };
        (&self.file).rewind().is_ok() && has_most_lines(&mut (&self.file).take(self.size), &mut other, bytes)
    }

    /// Times cannot always tell a log that is rewritten from the next one. So its file is looked for in all of the source,
    /// and for a log of one instant or of none also under hidden names, which may be backups.
    fn is_far_away(&self, own: &FileEntry) -> bool {
        let Stream { stated, mark, .. } = *stream(own);
        let is_it = |key: &String| {
            (stated.is_empty() || stated == TimeRange::at(stated.from) || !has_drafts_name(key))
                && self.folder.find(key).is_some_and(|it| Some(it.identity) == identity(own))
                && self.folder.holds(key, mark)
        };
        identity(own) != Some(self.stat.identity)
            && inode_of(&own.file.version.etag)
                .is_some_and(|inode| self.folder.keys_of(inode).iter().any(is_it))
    }
}

/// Another log may only happen to say the same as one of a single instant, or of none.
fn spans_time(entry: &FileEntry) -> bool {
    let stated = stream(entry).stated;
    is_dated(entry) && stated != TimeRange::at(stated.from)
}

/// Its first line may then have gone on since, and is no clue.
fn may_end_in_first_line(entry: &FileEntry) -> bool {
    let is_one_line = |it: &Stream| it.local.is_some_and(|local| local.first_line == it.mark.hash);
    let is_one_record = matches!(entry.outcome, FileOutcome::Indexed { records: 1, .. });
    entry.facts.stream.as_ref().is_some_and(|it| is_one_record || is_one_line(it))
}

fn clue_of_log(log: &str, first_line: u64) -> u64 {
    xxh3_64_with_seed(log.as_bytes(), first_line)
}

fn stream(entry: &FileEntry) -> &Stream {
    entry.facts.stream.as_ref().expect("only entries with streams are candidates")
}

fn identity(entry: &FileEntry) -> Option<u64> {
    stream(entry).local.map(|local| local.identity)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;

    use spoor_catalog::FileFacts;

    use super::*;
    use crate::exclusions::Exclusions;

    #[test]
    fn one_inode_number_on_two_file_systems_is_two_logs() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("a"), "evil\n").unwrap();
        fs::hard_link(root.path().join("a"), root.path().join("b")).unwrap();
        let folder = Folder::new(root.path().into(), Arc::new(Exclusions::of_globs(&[]).unwrap()));
        let file = |key: &str| {
            let version = folder.stat(key).unwrap().version;
            FileRef { id: FileId(1), source: SourceId(1), key: key.into(), version }
        };
        let mut sample = Sample::open(folder.clone(), &file("b")).unwrap();
        let stream = Stream {
            id: 1,
            mark: sample.read(Marker::stopping_at([u64::MAX])).unwrap().mark(),
            cut: 0,
            asides: 0,
            stated: TimeRange::EMPTY,
            ends: None,
            sketch: Default::default(),
            rest: None,
            matched: Vec::new(),
            alerted_as: Vec::new(),
            is_rewrite: false,
            has_moved: false,
            local: sample.local,
            logs: Vec::new(),
        };
        let entry = FileEntry {
            file: file("a"),
            outcome: FileOutcome::Indexed { records: 1, log_bytes: 5, time: TimeRange::ALL, warning: None },
            facts: FileFacts { stream: Some(stream), ..FileFacts::default() },
            seq: 1,
            segments: Vec::new(),
            alerts: Vec::new(),
        };
        let is_taken_for_it = |sample: &Sample| {
            let mut kin = Kin { log: "b".into(), ..Kin::default() };
            let found = Candidates { same_inode: vec![entry.clone()], ..Candidates::default() };
            sample.trace(&mut kin, None, found).unwrap();
            kin.duplicate_of.is_some() || kin.continues.is_some()
        };
        assert!(is_taken_for_it(&sample));
        sample.stat.device += 1;
        assert!(!is_taken_for_it(&sample));
    }
}

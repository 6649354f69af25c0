//! Follows the text of entries that have no mark: those of earlier releases, and those that were read from a copy.
//! Such an entry leaves no clues, so it is looked for by name and by inode, and known by its imprint.

use std::collections::{BTreeSet, HashMap};
use std::io::Read;
use std::ops::Bound::Unbounded;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{CatalogError, Clue, FileEntry, FileOutcome, Ledger};
use spoor_model::{FileId, FileRef, FileVersion, SourceId};
use spoor_store::{ReadError, Reader, inode_of};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::admit::Admitted;
use super::folder::Folder;
use super::held_blocks::HeldBlocks;
use super::imprint::{Imprint, lengths_in, lengths_in_file};
use super::lineage::{had_own_times, is_dated, is_unmarked};
use super::marks::Marker;
use super::origin::Origin;
use super::rotation::earlier_keys;
use super::tools::Tools;
use super::untraced::{Untraced, blocking};
use super::uploaded_rotation::generations_of;
use super::whereabouts::has_heir;
use crate::failure::failed_in_earlier_release;
use crate::task::{Reason, Task};

/// So many of a source's entries, and as many of its deleted and of its kept ones, are searched for a file that has any new name.
const ENTRIES_SEARCHED_MAX: usize = 20_000;

/// What the files of one batch share.
pub(super) struct Search<'a> {
    ledger: &'a Ledger,
    tools: &'a Tools,
    index: Reader,
    imprints: Mutex<HashMap<FileId, Option<Arc<Imprint>>>>,
    of_source: Mutex<HashMap<SourceId, Arc<[FileEntry]>>>,
}

/// An entry whose text a file may have.
struct Suspect {
    entry: FileEntry,
    imprint: Option<Arc<Imprint>>,
}

/// Whether an earlier release has met its text, which is then no news.
fn is_sought(entry: &FileEntry) -> bool {
    let was_met = entry.outcome == FileOutcome::Expired || failed_in_earlier_release(entry);
    is_unmarked(entry) || (was_met && entry.facts.stream.is_none())
}

fn is_same_inode(one: &FileVersion, other: &FileVersion) -> bool {
    inode_of(&one.etag).is_some_and(|inode| Some(inode) == inode_of(&other.etag))
}

fn clue_of_inode(version: &FileVersion) -> Option<u64> {
    inode_of(&version.etag).map(|inode| xxh3_64(inode.as_bytes()))
}

/// Earlier generations are older. Some tools cut dates to the second.
fn may_come_from(file: &FileVersion, entry: &FileEntry) -> bool {
    is_same_inode(file, &entry.file.version)
        || file.modified.seconds() >= entry.file.version.modified.seconds()
}

/// All of these block.
impl Suspect {
    fn is_in(&self, folder: &Folder, key: &str) -> bool {
        let Some((file, stat)) = folder.find(key).and_then(|_| folder.open(key).ok()) else { return false };
        let imprint = std::slice::from_ref(&self.imprint);
        stat.version.same_content(&self.entry.file.version)
            || (may_come_from(&stat.version, &self.entry)
                && lengths_in_file(&mut file.take(stat.version.size), imprint)[0].is_some())
    }

    /// A name of its own inode, if that still has its text.
    fn own_file(&self, folder: &Folder) -> Option<String> {
        let version = &self.entry.file.version;
        let names = folder.keys_of(inode_of(&version.etag)?).iter().map(String::as_str);
        let is_it = |key: &&str| {
            folder.stat(key).is_ok_and(|now| is_same_inode(&now.version, version)) && self.is_in(folder, key)
        };
        [self.entry.name()].into_iter().chain(names).find(is_it).map(str::to_owned)
    }

    /// The file under another name that has its text.
    fn heir(&self, folder: &Folder) -> Option<String> {
        let name = self.entry.name();
        self.own_file(folder).filter(|key| key != name).or_else(|| {
            let (neighbours, logs) = (folder.neighbours(name), earlier_keys(name));
            let logs = logs.iter().map(String::as_str).chain([name]);
            let mut rotated = logs.flat_map(|log| neighbours.rotated_from(log));
            rotated.find(|key| *key != name && self.is_in(folder, key)).cloned()
        })
    }
}

impl<'a> Search<'a> {
    pub fn new(ledger: &'a Ledger, tools: &'a Tools, index: Reader) -> Self {
        Self { ledger, tools, index, imprints: Mutex::default(), of_source: Mutex::default() }
    }

    /// Once it has been compared with the entries that have marks.
    pub async fn trace(&self, file: &mut Admitted) -> Result<(), Untraced> {
        let is_new = file.kin.continues.is_none() && file.kin.duplicate_of.is_none();
        if !file.item.is_redone {
            let mut entries = Vec::from_iter(file.replaces.clone().filter(is_sought));
            if is_new {
                entries.extend(self.others(file).await?);
            }
            let suspects = self.with_imprints(entries).await?;
            let lengths = self.lengths_of(file, &suspects).await?;
            match file.folder.clone() {
                Some(folder) => self.place_local(file, folder, suspects, lengths).await?,
                None => place_object(file, suspects, lengths),
            }
        } else if matches!(file.origin, Origin::Copy(_)) {
            // It is due no more, and no listing may have shown yet that it is gone.
            file.kin
                .clues
                .extend(clue_of_inode(&file.item.file.version).map(|hash| Clue { hash, newest: None }));
        }
        if is_new && file.folder.is_some() {
            self.note_alerts(file).await?;
        }
        Ok(())
    }

    /// Those under other keys than its own that its names, its inode or its date lead to.
    async fn others(&self, file: &Admitted) -> Result<Vec<FileEntry>, CatalogError> {
        let FileRef { source, key, version, .. } = &*file.item.file;
        let mut entries = file.kin.displaced.clone();
        if !file.item.historical {
            entries.extend(generations_of(self.ledger, *source, key, file.folder.is_some()).await?);
        }
        if file.folder.is_some() {
            // Moving and compressing keep a file's date.
            let is_related = |entry: &&FileEntry| {
                is_same_inode(version, &entry.file.version)
                    || (!file.item.historical && version.modified == entry.file.version.modified)
            };
            entries.extend(self.of_source(*source).await?.iter().filter(is_related).cloned());
        }
        if let Some(clue) = clue_of_inode(version) {
            for lead in self.ledger.leads(*source, clue).await? {
                entries.extend(self.ledger.follow(*source, &lead).await?);
            }
        }
        let mut seen = BTreeSet::new();
        entries.retain(|entry| is_sought(entry) && entry.file.key != *key && seen.insert(entry.file.id));
        Ok(entries)
    }

    async fn of_source(&self, source: SourceId) -> Result<Arc<[FileEntry]>, CatalogError> {
        let mut known = self.of_source.lock().await;
        if let Some(entries) = known.get(&source) {
            return Ok(entries.clone());
        }
        let Some(state) = self.ledger.snapshot().source(source) else { return Ok(Arc::default()) };
        let due = (!state.reindexing.is_done()).then(|| self.ledger.files(source, (Unbounded, Unbounded)));
        let gone = (state.totals.files_gone > 0).then(|| self.ledger.gone_files(source));
        let kept = (state.totals.files_kept > 0).then(|| self.ledger.troubled_files(source));
        let mut entries = Vec::new();
        for found in Vec::from_iter(due.into_iter().chain(gone).chain(kept)) {
            entries.extend(found.take(ENTRIES_SEARCHED_MAX).try_collect::<Vec<_>>().await?);
        }
        entries.retain(is_sought);
        Ok(known.entry(source).or_insert(entries.into()).clone())
    }

    async fn with_imprints(&self, entries: Vec<FileEntry>) -> Result<Vec<Suspect>, Untraced> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let mut known = self.imprints.lock().await;
        let unknown = Vec::from_iter(entries.iter().filter(|entry| !known.contains_key(&entry.file.id)));
        let held = HeldBlocks::of(self.ledger, &self.index, unknown.clone()).await;
        let mut held = held.map_err(|error| Untraced(ReadError::Unavailable(error.to_string())))?;
        for entry in unknown {
            known.insert(entry.file.id, Imprint::of(entry, held.take_rows(entry)).map(Arc::new));
        }
        let suspect = |entry: FileEntry| Suspect { imprint: known[&entry.file.id].clone(), entry };
        Ok(entries.into_iter().map(suspect).collect())
    }

    /// For each, how much of the file's text is the entry's, if it starts with all of that.
    async fn lengths_of(&self, file: &Admitted, suspects: &[Suspect]) -> Result<Vec<Option<u64>>, Untraced> {
        let imprints = Vec::from_iter(suspects.iter().map(|it| it.imprint.clone()));
        let mut lengths = vec![None; suspects.len()];
        if imprints.iter().any(Option::is_some) {
            let read = self.tools.read(file.input(), move |stored| lengths_in_file(stored, &imprints));
            lengths = read.await.map_err(Untraced)?.unwrap_or(lengths);
        }
        let FileRef { key, version, .. } = &*file.item.file;
        for (length, suspect) in lengths.iter_mut().zip(suspects) {
            let old = &suspect.entry.file;
            if old.version.same_content(version) {
                *length = Some(u64::MAX);
            } else if length.is_none() && (old.key == *key || is_same_inode(&old.version, version)) {
                *length = self.length_as_stored(file, suspect).await.map_err(Untraced)?;
            }
        }
        Ok(lengths)
    }

    /// An earlier release decoded some files otherwise, or not at all.
    async fn length_as_stored(&self, file: &Admitted, suspect: &Suspect) -> Result<Option<u64>, ReadError> {
        let digest = Imprint::digest_of(&suspect.entry).map(Arc::new);
        let Some(imprint) = digest.or(suspect.imprint.clone()) else { return Ok(None) };
        let found = self.tools.read(file.input(), |stored| lengths_in(stored, &[Some(imprint)])[0]).await?;
        let Some(bytes) = found.flatten() else { return Ok(None) };
        let decode =
            move |stored: &mut dyn Read| Marker::stopping_at([u64::MAX]).read(&mut stored.take(bytes));
        Ok(self.tools.read(file.input(), decode).await?.map(|text| text.mark().bytes))
    }

    async fn place_local(
        &self,
        file: &mut Admitted,
        folder: Folder,
        suspects: Vec<Suspect>,
        lengths: Vec<Option<u64>>,
    ) -> Result<(), Untraced> {
        if suspects.is_empty() {
            return Ok(());
        }
        let (version, log) = (file.item.file.clone(), file.kin.log.clone());
        let is_of_log = |it: &&Suspect| it.entry.name() == log || it.entry.name() == version.key;
        file.kin.unmarked.is_unknown = suspects.iter().filter(is_of_log).any(|it| it.imprint.is_none());
        let is_new = file.kin.continues.is_none() && file.kin.duplicate_of.is_none();
        let has_failed =
            file.replaces.as_ref().is_some_and(|own| matches!(own.outcome, FileOutcome::Failed { .. }));
        let look = move || {
            let mut found = Vec::from_iter(suspects.iter().zip(lengths));
            let is_truncated = |it: &&Suspect| {
                let is_log = it.entry.name() == log && log != version.key && it.imprint.is_some();
                is_log && is_dated(&it.entry) && it.own_file(&folder).is_none() && it.heir(&folder).is_none()
            };
            let truncated = suspects.iter().filter(|_| is_new).find(is_truncated).map(|it| it.entry.clone());
            let own = found.iter().find(|(it, _)| it.entry.file.key == version.key).copied();
            let fate = own.map(|(own, length)| fate_of(own, length.is_some(), &version, &folder));
            let is_its_text = |Suspect { entry, .. }: &Suspect, is_in_own_file: &dyn Fn() -> bool| {
                if entry.file.key == version.key {
                    return matches!(fate, Some(Fate::Here));
                }
                // A log that was emptied, and has no times, may well say the same again.
                (entry.name() != version.key || had_own_times(entry) || has_failed)
                    && may_come_from(&version.version, entry)
                    && (is_same_inode(&version.version, &entry.file.version) || !is_in_own_file())
            };
            found.retain(|(it, length)| {
                is_new && length.is_some() && is_its_text(it, &|| it.own_file(&folder).is_some())
            });
            let likeness = |(it, length): &(&Suspect, Option<u64>)| {
                let (old, new) = (&it.entry.file.version, &version.version);
                (*length, is_same_inode(old, new), old.modified == new.modified)
            };
            let earlier = found.into_iter().max_by_key(likeness);
            Ok((earlier.and_then(|(it, length)| Some((it.entry.clone(), length?))), fate, truncated))
        };
        let (earlier, fate, truncated) = blocking(look).await?;
        if earlier.is_none() && truncated.is_some() {
            file.kin.regains = truncated;
        }
        file.kin.unmarked.earlier = earlier;
        let is_rotated = file.kin.log != file.item.file.key;
        match fate {
            None => {}
            Some(Fate::Here) => file.kin.unmarked.is_shown_elsewhere = true,
            Some(Fate::Nowhere { is_replaced }) => file.kin.has_moved = is_replaced && is_rotated,
            Some(Fate::Unknown { may_have_heir }) => {
                file.kin.unmarked.is_shown_elsewhere = may_have_heir && !file.kin.unmarked.is_copied;
            }
            Some(Fate::Moved { key, version }) => {
                // One that has been indexed already will not take the entry over.
                let heir = self.ledger.file(file.item.file.source, &key).await?;
                let is_indexed = |heir: FileEntry| {
                    matches!(heir.outcome, FileOutcome::Indexed { records: 1.., .. })
                        && version.is_some_and(|now| now.same_content(&heir.file.version))
                };
                (file.kin.has_moved, file.kin.unmarked.is_shown_elsewhere) =
                    (true, heir.is_some_and(is_indexed));
            }
        }
        Ok(())
    }

    /// Text that was last indexed by a release without marks may have alerted under any name of its log.
    async fn note_alerts(&self, file: &mut Admitted) -> Result<(), CatalogError> {
        let (ledger, FileRef { source, key, .. }) = (self.ledger, &*file.item.file);
        let earlier = file.kin.unmarked.earlier.as_ref().map(|(entry, _)| entry);
        let own = file.replaces.as_ref().filter(|own| is_unmarked(own) && !file.kin.has_moved);
        let mut entries = Vec::from_iter(own.into_iter().chain(earlier).cloned());
        let log = &file.kin.log;
        if !log.is_empty() && log != key && (file.item.is_redone || !file.item.historical) {
            let live = ledger.file(*source, log).await?;
            let has_been_rotated_since = live.as_ref().is_none_or(|live| live.facts.generation > 1);
            entries.extend(ledger.displaced(*source, log).await?.into_iter().chain(live).filter(is_unmarked));
            if entries.is_empty() && has_been_rotated_since {
                return Ok(());
            }
        } else if entries.is_empty() {
            return Ok(());
        }
        let keys = [key.as_str()].into_iter().chain(earlier.map(FileEntry::name));
        let names = BTreeSet::from_iter(keys.flat_map(|it| [earlier_keys(it), vec![it.to_owned()]].concat()));
        let mut batches = BTreeSet::from_iter(entries.iter().flat_map(|entry| &entry.alerts).copied());
        for name in &names {
            batches.extend(ledger.log_alerts(*source, name).await?);
        }
        // Lines cannot have come from a file that alerted only after they were indexed.
        let indexed = file.replaces.as_ref().filter(|_| file.item.is_redone).map(|entry| entry.seq);
        batches.retain(|batch| indexed.is_none_or(|seq| batch.born < seq));
        let reading = file.descent().reading;
        let unmarked = &mut file.kin.unmarked;
        unmarked.is_reframed = entries.iter().any(|entry| entry.facts.reading != reading);
        unmarked.names = if batches.is_empty() { BTreeSet::new() } else { names };
        unmarked.batches = batches;
        Ok(())
    }
}

/// Where the text of a local key's entry is, now that the key has a new version.
enum Fate {
    Here,
    Moved { key: String, version: Option<FileVersion> },
    Nowhere { is_replaced: bool },
    Unknown { may_have_heir: bool },
}

/// It blocks.
fn fate_of(own: &Suspect, is_held: bool, new: &FileRef, folder: &Folder) -> Fate {
    let is_replaced = !is_same_inode(&own.entry.file.version, &new.version);
    let heir = match (is_held, is_replaced) {
        (true, false) => None,
        // Of a log with times, a second file with its text is a copy.
        (true, true) if had_own_times(&own.entry) => own.own_file(folder),
        _ => own.heir(folder),
    };
    match heir {
        Some(key) => Fate::Moved { version: folder.stat(&key).ok().map(|now| now.version), key },
        None if is_held => Fate::Here,
        None if own.imprint.is_some() => Fate::Nowhere { is_replaced },
        None => Fate::Unknown {
            may_have_heir: has_heir(folder, &Task::of(own.entry.file.clone(), Reason::Fresh)),
        },
    }
}

/// An object continues only an entry that had its key. Another generation with times has raised its alerts.
fn place_object(file: &mut Admitted, suspects: Vec<Suspect>, lengths: Vec<Option<u64>>) {
    let (key, unmarked) = (&file.item.file.key, &mut file.kin.unmarked);
    let is_own = |it: &Suspect| it.entry.file.key == *key;
    unmarked.is_unknown = suspects.iter().any(|it| is_own(it) && it.imprint.is_none());
    let held = suspects.into_iter().zip(lengths).filter_map(|(it, length)| Some((it.entry, length?)));
    unmarked.held = held.collect();
    let earlier = unmarked.held.iter().filter(|(entry, _)| entry.name() == key || had_own_times(entry));
    let earlier = earlier.filter(|_| file.kin.continues.is_none());
    unmarked.earlier = earlier.max_by_key(|(entry, length)| (entry.name() == key, *length)).cloned();
}

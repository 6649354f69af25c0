//! Logs that are rotated on their host and then uploaded, so that each key is overwritten with the text of another.
//! A version that was displaced or deleted must not stay beside the object that has its lines now.
//!
//! The commit that would bring the two together hides the old one. Both sides leave a clue of the text, so of two
//! commits that have not seen each other the later is refused.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    CatalogError, Clue, FileEntry, FileFacts, FileOutcome, Former, Ledger, PublishedFile, Stream,
};
use spoor_model::{FileRef, SourceId};
use spoor_store::ReadError;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::admit::{Admitted, trouble};
use super::lineage::is_dated;
use super::marks::Marker;
use super::origin::Origin;
use super::rotation::{earlier_keys, uncompressed};
use super::tools::Tools;
use crate::exclusions::Exclusions;
use crate::task::Outcome;

const LOGS_AT_ONCE: usize = 32;
const GENERATIONS_MAX: usize = 10_000;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Log {
    source: SourceId,
    key: String,
}

/// The files of a commit, each as it was admitted and as it is to be published.
struct Batch<'a> {
    admitted: &'a [Admitted],
    files: &'a [PublishedFile],
}

/// What the commit must do for one log.
#[derive(Default)]
struct Findings {
    /// With the position of the file that leaves each.
    clues: Vec<(usize, Clue)>,
    /// Likewise, of a file that can take it out.
    repeats: Vec<(usize, FileEntry)>,
}

fn split(key: &str) -> (&str, &str) {
    key.split_at(key.rfind('/').map_or(0, |slash| slash + 1))
}

/// A log may be uploaded compressed while it is still the live one.
fn rotated_from(key: &str) -> impl Iterator<Item = String> {
    let (plain, compression) = key.split_at(uncompressed(key).len());
    let logs = earlier_keys(key).into_iter().filter(move |it| split(it).1 != split(plain).1);
    logs.flat_map(move |log| {
        (!compression.is_empty()).then(|| format!("{log}{compression}")).into_iter().chain([log])
    })
}

fn clue_of(log: &str, text: &Stream) -> u64 {
    xxh3_64_with_seed(log.as_bytes(), text.ends.map_or(text.mark.hash, |ends| ends.first))
}

/// An entry without a mark is known by its version, which stays when it is read from its copy.
fn clue_of_unmarked(log: &str, entry: &FileEntry) -> u64 {
    xxh3_64_with_seed(entry.file.version.etag.as_bytes(), xxh3_64(log.as_bytes()))
}

/// Whether an object that starts with so many bytes of the entry's text has taken its place. Only a live log grows.
fn succeeds(log: &str, new: &Stream, (old, bytes): &(FileEntry, u64)) -> bool {
    let is_as_long =
        matches!(old.outcome, FileOutcome::Indexed { log_bytes, .. } if log_bytes == new.mark.bytes);
    old.name() == log || new.mark.bytes <= *bytes || is_as_long
}

/// The shown objects under other rotated names that were found to have the text of an entry without a mark.
async fn heirs_of_unmarked(
    ledger: &Ledger,
    log: &str,
    old: &FileEntry,
) -> Result<Vec<FileEntry>, CatalogError> {
    let mut heirs = Vec::new();
    for lead in ledger.leads(old.file.source, clue_of_unmarked(log, old)).await? {
        heirs.extend(ledger.follow(old.file.source, &lead).await?);
    }
    heirs.retain(|it| it.is_listed() && !it.facts.gone && it.name() != old.name() && it.name() != log);
    Ok(heirs)
}

/// Has the commit of these files hide the gone versions whose lines another object has.
pub(super) async fn hide_repeats(
    ledger: &Ledger,
    tools: &Tools,
    admitted: &[Admitted],
    files: &mut [PublishedFile],
) -> Result<(), Outcome> {
    let batch = &Batch { admitted, files };
    let find =
        |(log, members): (Log, Vec<usize>)| async move { batch.find(ledger, tools, &log, &members).await };
    let found: Vec<_> = stream::iter(batch.logs()).map(find).buffered(LOGS_AT_ONCE).try_collect().await?;
    let successor: HashMap<_, _> =
        files.iter().enumerate().filter_map(|(at, it)| Some((it.replaces?, at))).collect();
    let mut taken: HashSet<_> =
        files.iter().flat_map(|it| &it.log).flat_map(|it| &it.taken).map(|it| it.id).collect();
    for Findings { clues, repeats } in found {
        clues.into_iter().for_each(|(at, clue)| files[at].log.get_or_insert_default().clues.push(clue));
        for (at, old) in repeats.into_iter().filter(|(_, old)| taken.insert(old.file.id)) {
            match successor.get(&old.file.id) {
                Some(&at) => files[at].log.get_or_insert_default().former = Former::Remembered,
                None => files[at].log.get_or_insert_default().taken.push(old.taken(false)),
            }
        }
    }
    Ok(())
}

/// The other generations of its log, by any name that they have had, whose lines an object with this key may have.
/// Logs without times say the same again, so they are not among them.
pub(super) async fn dated_generations(
    ledger: &Ledger,
    FileRef { source, key, .. }: &FileRef,
) -> Result<Vec<FileEntry>, CatalogError> {
    let mut entries = remembered_generations_of(ledger, *source, key, false).await?;
    entries.retain(|entry| entry.name() != key && is_dated(entry));
    Ok(entries)
}

/// The entries of the logs that a file with this key may have been rotated from. Only a local file is followed when it
/// is merely compressed.
pub(super) async fn generations_of(
    ledger: &Ledger,
    source: SourceId,
    key: &str,
    is_local: bool,
) -> Result<Vec<FileEntry>, CatalogError> {
    let mut entries = remembered_generations_of(ledger, source, key, is_local).await?;
    entries.retain(FileEntry::is_listed);
    Ok(entries)
}

/// Also those whose lines have expired or left the index.
async fn remembered_generations_of(
    ledger: &Ledger,
    source: SourceId,
    key: &str,
    is_local: bool,
) -> Result<Vec<FileEntry>, CatalogError> {
    let (logs, mut entries) =
        (if is_local { earlier_keys(key) } else { rotated_from(key).collect() }, Vec::new());
    for log in logs.into_iter().map(|key| Log { source, key }) {
        if ledger.file(log.source, &log.key).await?.is_some() {
            entries.extend(generations(ledger, &log, [split(key).0].into_iter()).await?);
        }
    }
    Ok(entries)
}

/// The other generations of its log that the ledger has with just the text of this object.
pub(crate) async fn equal_generations(
    ledger: &Ledger,
    source: SourceId,
    key: &str,
) -> Result<Vec<FileRef>, CatalogError> {
    let mut equal = Vec::new();
    let Some(own) = ledger.file(source, key).await? else { return Ok(equal) };
    for log in rotated_from(key).chain([key.to_owned()]) {
        let Some(text) = &own.facts.stream else {
            equal.extend(heirs_of_unmarked(ledger, &log, &own).await?.into_iter().map(|it| it.file));
            continue;
        };
        let has_text = |entry: &FileEntry| {
            let is_shown =
                entry.is_listed() && !entry.facts.gone && entry.name() != key && entry.name() != log;
            is_shown && entry.facts.stream.as_ref().is_some_and(|it| it.mark == text.mark)
        };
        for lead in ledger.leads(source, clue_of(&log, text)).await? {
            equal.extend(ledger.follow(source, &lead).await?.filter(has_text).map(|it| it.file));
        }
    }
    Ok(equal)
}

impl Batch<'_> {
    /// The logs of which its objects may displace a version, or be a generation, with those objects' positions.
    fn logs(&self) -> BTreeMap<Log, Vec<usize>> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for (at, Admitted { item, replaces, folder, .. }) in self.admitted.iter().enumerate() {
            let FileRef { source, key, .. } = &*item.file;
            let keys = rotated_from(key).chain(replaces.is_some().then(|| key.clone()));
            for key in keys.filter(|_| folder.is_none() && !item.historical) {
                logs.entry(Log { source: *source, key }).or_default().push(at);
            }
        }
        logs
    }

    /// The entry that is to stay as a deleted file does.
    fn displaced_by(&self, at: usize) -> Option<&FileEntry> {
        let stays = self.files[at].log.as_ref().is_some_and(|it| matches!(it.former, Former::Stays { .. }));
        self.admitted[at].replaces.as_ref().filter(|own| stays && own.is_listed())
    }

    /// The entries without marks whose place this file takes.
    fn unmarked_in(&self, at: usize, log: &Log) -> impl Iterator<Item = &FileEntry> {
        let PublishedFile { file, facts, .. } = &self.files[at];
        let new = facts.stream.as_ref().filter(|_| file.key != log.key);
        let held = self.admitted[at].kin.unmarked.held.iter();
        held.filter(move |it| it.0.name() != file.key && new.is_some_and(|new| succeeds(&log.key, new, it)))
            .map(|it| &it.0)
    }

    async fn find(
        &self,
        ledger: &Ledger,
        tools: &Tools,
        log: &Log,
        members: &[usize],
    ) -> Result<Findings, Outcome> {
        // A number in a name proves no rotation, so the name without it must be known too.
        if ledger.file(log.source, &log.key).await.map_err(trouble)?.is_none() {
            return Ok(Findings::default());
        }
        let (clues, mut entries) = self.follow_clues(ledger, log, members).await.map_err(trouble)?;
        let displaced = Vec::from_iter(members.iter().filter_map(|&at| self.displaced_by(at)));
        let globs = &self.admitted[members[0]].item.source.settings.exclude;
        if !displaced.is_empty()
            || !globs.is_empty()
            || ledger
                .snapshot()
                .source(log.source)
                .is_some_and(|it| it.totals.files_gone + it.totals.files_failed > 0)
        {
            let folders = members.iter().map(|&at| split(&self.files[at].file.key).0);
            entries.extend(generations(ledger, log, folders).await.map_err(trouble)?);
        }
        let replaced: HashSet<_> = self.files.iter().filter_map(|it| it.replaces).collect();
        entries.retain(|entry| entry.is_listed() && !replaced.contains(&entry.file.id));
        let (gone, present): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| entry.facts.gone);
        let published =
            Vec::from_iter(members.iter().map(|&at| (&self.files[at].file, &self.files[at].facts)));
        let holders = Vec::from_iter(present.iter().map(|it| (&it.file, &it.facts)).chain(published.clone()));
        let (origin, mut repeats) = (&self.admitted[members[0]].origin, Vec::new());
        for old in gone.into_iter().chain(displaced) {
            let Some(text) = &old.facts.stream else {
                let is_its_own = |entry: &FileEntry| {
                    entry.name() == old.name() && entry.file.version.same_content(&old.file.version)
                };
                let heirs = heirs_of_unmarked(ledger, &log.key, old).await.map_err(trouble)?;
                let is_twin =
                    |it: &&FileEntry| it.name() != log.key && it.file.version.same_content(&old.file.version);
                if members.iter().any(|&at| self.unmarked_in(at, log).any(is_its_own))
                    || heirs.iter().any(|heir| !replaced.contains(&heir.file.id))
                    || present.iter().any(is_twin)
                {
                    repeats.push((members[0], old.clone()));
                }
                continue;
            };
            if is_held(tools, origin, log, (old, text), &holders).await? {
                repeats.push((members[0], old.clone()));
            }
        }
        // No listing will show that an excluded object was overwritten or deleted. An earlier generation without
        // times may only say the same.
        let exclusions = Exclusions::of_globs(globs).map_err(trouble)?;
        for old in present.into_iter().filter(|it| exclusions.contain(&it.file.key)) {
            if let Some(text) = old.facts.stream.as_ref().filter(|_| old.name() == log.key || is_dated(old))
                && is_held(tools, origin, log, (old, text), &published).await?
            {
                repeats.push((members[0], old.clone()));
            }
        }
        Ok(Findings { clues, repeats })
    }

    /// Gives the clues to leave, and the entries that have left them before.
    async fn follow_clues(
        &self,
        ledger: &Ledger,
        log: &Log,
        members: &[usize],
    ) -> Result<(Vec<(usize, Clue)>, Vec<FileEntry>), CatalogError> {
        let (mut clues, mut entries) = (Vec::new(), Vec::new());
        for &at in members {
            let PublishedFile { file, facts, .. } = &self.files[at];
            let own = facts.stream.iter().filter(|_| file.key != log.key).map(|text| clue_of(&log.key, text));
            let of_entry = |entry: &FileEntry| match &entry.facts.stream {
                Some(text) => clue_of(&log.key, text),
                None => clue_of_unmarked(&log.key, entry),
            };
            let others = self.displaced_by(at).into_iter().chain(self.unmarked_in(at, log));
            for hash in Vec::from_iter(own.chain(others.map(of_entry))) {
                let leads = ledger.leads(log.source, hash).await?;
                clues.push((at, Clue { hash, newest: Some(leads.first().map_or(0, |lead| lead.stream)) }));
                for lead in &leads {
                    entries.extend(ledger.follow(log.source, lead).await?);
                }
            }
        }
        Ok((clues, entries))
    }
}

/// The log's entries in its own folder and in these.
async fn generations<'a>(
    ledger: &Ledger,
    log: &'a Log,
    folders: impl Iterator<Item = &'a str>,
) -> Result<Vec<FileEntry>, CatalogError> {
    let (folder, name) = split(uncompressed(&log.key));
    let (stem, mut entries) = (name.rsplit_once('.').map_or(name, |it| it.0), Vec::new());
    for folder in BTreeSet::from_iter(folders.chain([folder])) {
        let (first, end) = (format!("{folder}{stem}"), format!("{folder}{stem}/"));
        let named = ledger.entries(log.source, (Included(&first), Excluded(&end))).take(GENERATIONS_MAX);
        entries.extend(named.try_collect::<Vec<_>>().await?);
    }
    let is_rotated =
        |name: &str| earlier_keys(name).contains(&log.key) || rotated_from(name).any(|it| it == log.key);
    entries.retain(|entry| entry.name() == log.key || is_rotated(entry.name()));
    Ok(entries)
}

/// Whether one of these objects, under a rotated name, has the entry's text.
async fn is_held(
    tools: &Tools,
    origin: &Origin,
    log: &Log,
    (old, text): (&FileEntry, &Stream),
    holders: &[(&FileRef, &FileFacts)],
) -> Result<bool, Outcome> {
    for &(file, facts) in holders {
        let Some(new) = facts.stream.as_ref().filter(|_| file.key != log.key) else { continue };
        let may_have_grown = old.name() == log.key && starts_alike_and_is_longer(new, text);
        if new.mark == text.mark || (may_have_grown && starts_with(tools, origin, file, text).await?) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn starts_alike_and_is_longer(new: &Stream, old: &Stream) -> bool {
    new.ends.zip(old.ends).is_some_and(|(new, old)| new.first == old.first) && new.mark.bytes > old.mark.bytes
}

/// Reads the object as far as the text goes. One that cannot be fetched any more shows nothing.
async fn starts_with(tools: &Tools, origin: &Origin, file: &FileRef, text: &Stream) -> Result<bool, Outcome> {
    let marker = Marker::stopping_at([text.mark.bytes]);
    match tools.read_marks((origin.clone(), Arc::new(file.clone())), marker).await {
        Ok(read) => Ok(read.is_some_and(|it| it.has_passed(text.mark))),
        Err(error @ ReadError::Unavailable(_)) => Err(trouble(error)),
        Err(_) => Ok(false),
    }
}

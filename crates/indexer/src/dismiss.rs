//! Lets a user accept that a file is lost, so that answers stop being partial for it.
//!
//! That is never final for a file that was only denied or archived: it is indexed once it can be read.

use std::collections::BTreeSet;
use std::future::ready;
use std::io::Read;
use std::ops::Bound::Unbounded;
use std::path::Path;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Amend, Command, CommitError, FileEntry, FileFacts, FileOutcome, Lead, Ledger, PublishedFile, Refusal,
    RegisterUpdate, Snapshot, Succession, Undecoded,
};
use spoor_model::{FileRef, FileVersion, Source};
use spoor_store::Abilities;
use tokio::time::timeout;

use crate::discovery::Lister;
use crate::exclusions::Exclusions;
use crate::failure::Failure;
use crate::node::Place;
use crate::pipeline::{digest_and_end, open, own_matches};
use crate::readable::can_be_read;
use crate::recheck::tighten_gap;
use crate::remains::Remains;
use crate::{Error, Indexer};

const FILES_PER_COMMIT: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 64;
/// The matches of each are held in memory while it is read.
const COPIES_AT_ONCE: usize = 4;
/// A large source, or one with a backlog, is judged by what its last listings found.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

/// Whether a local file starts with what was indexed, as a restored one does. `None` if nothing tells.
async fn has_indexed_bytes(source: &Source, entry: &FileEntry) -> Option<bool> {
    let indexed = entry.facts.digest.filter(|_| Abilities::of(&source.url).is_file_system)?;
    let (path, size) = (Path::new(&source.url).join(&entry.file.key), entry.file.version.size);
    let read = move || open(&path).and_then(|file| digest_and_end(file.take(size)));
    let (digest, _) = tokio::task::spawn_blocking(read).await.ok()?.ok()?;
    Some(digest == indexed)
}

type Change = (FileEntry, Amend);

/// The entry that stands for the same text, if any is listed.
async fn as_it_is_now(ledger: &Ledger, old: &FileEntry) -> Result<Option<FileEntry>, Error> {
    let (source, lead) = (old.file.source, Lead { name: old.name().to_owned(), stream: old.stream_id() });
    let is_it = |now: &FileEntry| now.is_listed() && now.file.version.same_content(&old.file.version);
    match ledger.file(source, &old.file.key).await?.filter(is_it) {
        None => Ok(ledger.follow(source, &lead).await?.filter(is_it)),
        found => Ok(found),
    }
}

fn has_had(entry: &FileEntry, change: &Amend) -> bool {
    match change {
        Amend::Dismiss => !entry.is_unread() && !entry.is_undecoded(),
        Amend::Gone(gone) => entry.facts.gone == *gone,
        _ => false,
    }
}

impl Indexer {
    /// All that failed, were cut short, are gone and have no copy, or have undecoded text. Gives how many there were.
    pub async fn dismiss_lost_files(&self, source: &Source) -> Result<usize, Error> {
        let _ = timeout(CATCH_UP_PATIENCE, self.catch_up(source)).await;
        self.note_excluded_losses(source).await?;
        let ledger = &self.node.catalog.confirmed_ledger().await?;
        let unread = ledger.troubled_files(source.id).err_into().try_filter_map(|entry| {
            ready(Ok((entry.is_unread() && !entry.facts.gone).then_some((entry, Amend::Dismiss))))
        });
        let mut count = self.amend(source, unread).await?;
        let mut groups = ledger.gone_files(source.id).try_chunks(FILES_PER_COMMIT);
        while let Some(gone) = groups.try_next().await.map_err(|failed| failed.1)? {
            let if_lost = |(entry, remains): (FileEntry, Remains)| match remains {
                Remains::Nothing => Some((entry, Amend::ForgetIfGone)),
                _ => entry.is_unread().then_some((entry, Amend::Dismiss)),
            };
            let amendments =
                Vec::from_iter(self.remains_of(ledger, source, gone).await?.into_iter().filter_map(if_lost));
            count += self.amend(source, stream::iter(amendments).map(Ok)).await?;
        }
        // Those that were dismissed above are no longer among them.
        let undecoded = self.node.catalog.confirmed_ledger().await?.undecoded_files(source.id);
        let undecoded = undecoded.err_into().map_ok(|entry| (entry, Amend::Dismiss));
        Ok(count + self.amend(source, undecoded).await?)
    }

    /// Listings do not see what becomes of a file that was excluded after it was indexed. A bucket's ledger can be too
    /// long to walk, so its objects must be named.
    async fn note_excluded_losses(&self, source: &Source) -> Result<(), Error> {
        if (source.settings.exclude.is_empty() && source.settings.include.is_empty())
            || !Abilities::of(&source.url).is_file_system
        {
            return Ok(());
        }
        let ledger = self.node.catalog.confirmed_ledger().await?;
        let exclusions = Exclusions::of(&self.node, ledger.snapshot(), source).map_err(Error::Invalid)?;
        let lister = &Lister::unfiltered(&self.node, Place::of(source), &source.settings)
            .map_err(Error::Unavailable)?;
        let if_lost = |entry: FileEntry| async move {
            let old = &entry.file.version;
            let now = lister.file(&entry.file.key).await;
            let is_lost = match now {
                Ok(None) => true,
                Ok(Some(it)) if it.version.size < old.size => true,
                Ok(Some(it)) if it.version.etag.inode() != old.etag.inode() => {
                    has_indexed_bytes(source, &entry).await == Some(false)
                }
                _ => false,
            };
            Ok(is_lost.then_some((entry, Amend::Gone(true))))
        };
        let files = ledger.files(source.id, (Unbounded, Unbounded)).err_into();
        let excluded = files.try_filter(|it| ready(!it.facts.gone && exclusions.contain(&it.file.key)));
        let lost = excluded.map_ok(if_lost).try_buffered(REQUESTS_AT_ONCE).try_filter_map(|it| ready(Ok(it)));
        self.amend(source, lost).await.map(drop)
    }

    /// Each must have failed, be cut short, have undecoded text, defy a rebuild, or be indexed and gone from the source, as are the earlier
    /// files of its name. Otherwise none is dismissed. Copies go only if nothing else is wrong under the name, since that is
    /// what was meant.
    pub async fn dismiss_files(&self, source: &Source, keys: &[String]) -> Result<usize, Error> {
        let ledger = &self.node.catalog.confirmed_ledger().await?;
        // Without the source's exclusions, which would make a file that is there look gone.
        let lister = &Lister::unfiltered(&self.node, Place::of(source), &source.settings)
            .map_err(Error::Unavailable)?;
        let exclusions = &Exclusions::of(&self.node, ledger.snapshot(), source).map_err(Error::Invalid)?;
        let judge = |key: String| async move {
            let mut gone = ledger.displaced(source.id, &key).await?;
            gone.retain(FileEntry::is_listed);
            let (mut amendments, mut unrebuilt) = (Vec::new(), None);
            let refusal = match ledger.file(source.id, &key).await?.filter(FileEntry::is_listed) {
                None => format!("{} has no file `{key}`", source.name),
                Some(entry) => {
                    // No new version of an excluded file will take its place.
                    let is_another = |now: &FileVersion| {
                        let old = &entry.file.version;
                        exclusions.contain(&key)
                            && !old.same_content(now)
                            && !old.etag.has_grown_to(&now.etag)
                    };
                    if matches!(entry.outcome, FileOutcome::Failed { .. }) {
                        amendments.push((entry, Amend::Dismiss));
                    } else if lister
                        .file_even_if_denied(&key)
                        .await
                        .map_err(Error::unavailable)?
                        .is_none_or(|it| is_another(&it.version))
                        && has_indexed_bytes(source, &entry).await != Some(true)
                    {
                        gone.push(entry);
                    } else if self.has_lost_rows(ledger, &entry).await?
                        && !self.can_fetch(source, &entry).await?
                    {
                        unrebuilt = Some(entry.file.clone());
                        gone.push(entry);
                    } else if (entry.facts.cut_short.is_some() || entry.facts.undecoded != Undecoded::Nothing)
                        // Or each further dismissal would go to this, and none to the lines that have left it.
                        && (gone.is_empty() || !has_had(&entry, &Amend::Dismiss))
                    {
                        amendments.push((entry, Amend::Dismiss));
                    }
                    format!("`{key}` is indexed, and still there")
                }
            };
            if amendments.is_empty() && gone.is_empty() {
                Err(Error::Invalid(refusal))
            } else {
                Ok(((amendments, gone), unrebuilt))
            }
        };
        let judged = stream::iter(BTreeSet::from_iter(keys.to_vec())).map(judge).buffered(REQUESTS_AT_ONCE);
        let (judged, unrebuilt): (Vec<_>, Vec<_>) = judged.try_collect().await?;
        // Asking the index takes a while, and a listing can then say that a file is back.
        let unnoted = judged.iter().flat_map(|(_, gone)| gone).filter(|it| !it.facts.gone);
        let unnoted = Vec::from_iter(unnoted.map(|entry| Ok((entry.clone(), Amend::Gone(true)))));
        self.amend(source, stream::iter(unnoted)).await?;
        let choose = |(mut amendments, gone): (Vec<Change>, Vec<FileEntry>)| async move {
            let gone = self.remains_of(ledger, source, gone).await?;
            if let [_, _, ..] = &gone[..]
                && let Some((entry, _)) = gone.iter().find(|(_, remains)| *remains == Remains::Unknown)
            {
                let name = entry.name();
                return Err(Error::Unavailable(format!(
                    "the index is still being checked for what it has of `{name}`"
                )));
            }
            let (sound, lost): (Vec<_>, Vec<_>) = gone.into_iter().partition(|(_, it)| *it == Remains::Sound);
            let undecoded = sound.iter().filter(|(entry, _)| entry.is_undecoded());
            amendments.extend(undecoded.map(|(entry, _)| (entry.clone(), Amend::Dismiss)));
            let forgotten = if lost.is_empty() && amendments.is_empty() { sound } else { lost };
            amendments.extend(forgotten.into_iter().map(|(entry, _)| (entry, Amend::ForgetIfGone)));
            Ok::<_, Error>(amendments)
        };
        let amendments: Vec<_> =
            stream::iter(judged).map(choose).buffered(REQUESTS_AT_ONCE).try_concat().await?;
        let forgotten =
            amendments.iter().filter(|(_, change)| *change == Amend::ForgetIfGone).map(|(entry, _)| entry);
        let mut alerted = Vec::new();
        for entry in Vec::from_iter(forgotten) {
            if self.node.rules.may_have_alerted(ledger, entry).await.map_err(Error::unavailable)? {
                alerted.push(entry);
            }
        }
        let own = stream::iter(0..alerted.len()).map(|at| own_matches(&self.node, ledger, alerted[at]));
        let own: Vec<_> = own.buffered(COPIES_AT_ONCE).try_collect().await?;
        let texts = Vec::from_iter(alerted.into_iter().zip(own));
        self.node.rules.note_dismissal(&texts).await.map_err(Error::unavailable)?;
        let count = self.amend(source, stream::iter(amendments).map(Ok)).await?;
        self.excuse_as_unreadable(source, unrebuilt.into_iter().flatten().collect()).await.map(|()| count)
    }

    async fn can_fetch(&self, source: &Source, FileEntry { file, .. }: &FileEntry) -> Result<bool, Error> {
        let logs = self.node.reader(Place::of(source)).map_err(Error::unavailable)?;
        can_be_read(&logs, &file.key, &file.version).await.map_err(Error::unavailable)
    }

    /// These have left the index but are still there, so a listing would make failed files of them.
    async fn excuse_as_unreadable(&self, source: &Source, unrebuilt: Vec<FileRef>) -> Result<(), Error> {
        for group in unrebuilt.chunks(FILES_PER_COMMIT) {
            let (ledger, mut files) = (self.node.catalog.confirmed_ledger().await?, Vec::new());
            for file in group {
                let now = ledger.file(source.id, &file.key).await?;
                if now.as_ref().is_some_and(|it| it.records() > 0) {
                    continue;
                }
                let failure =
                    Failure::Unreadable("its part of the index was lost, and it cannot be read".into());
                files.push(PublishedFile {
                    file: FileRef { id: file.id.again(self.node.environment.random()), ..file.clone() },
                    replaces: now.map(|it| it.file.id),
                    outcome: failure.into_outcome(&source.settings.read),
                    facts: FileFacts { dismissed: true, ..FileFacts::default() },
                    alerts: Vec::new(),
                    log: Some(Succession::default()),
                });
            }
            if !files.is_empty() {
                self.node
                    .catalog
                    .commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() })
                    .await?;
            }
        }
        Ok(())
    }

    /// Gives how many took effect.
    async fn amend(
        &self,
        source: &Source,
        amendments: impl Stream<Item = Result<Change, Error>>,
    ) -> Result<usize, Error> {
        let (mut groups, mut count) = (std::pin::pin!(amendments.try_chunks(FILES_PER_COMMIT)), 0);
        while let Some(mut changes) = groups.try_next().await.map_err(|failed| failed.1)? {
            // The catalog passes over an entry that has been indexed again meanwhile, so the ledger is asked what came of each.
            while !changes.is_empty() {
                let files = changes.iter().map(|(entry, change)| entry.amend(change.clone())).collect();
                let amend = Command::Amend { source: source.id, files };
                match changes.iter().any(|(_, change)| *change == Amend::ForgetIfGone) {
                    true => self.commit_and_end_cursors(source, amend).await?,
                    false => drop(self.node.catalog.commit(amend).await?),
                }
                let ledger = &self.node.catalog.confirmed_ledger().await?;
                let look = |(old, change): Change| async move {
                    Ok::<_, Error>((as_it_is_now(ledger, &old).await?, old, change))
                };
                let looked = stream::iter(std::mem::take(&mut changes)).map(look).buffered(REQUESTS_AT_ONCE);
                for (now, old, change) in looked.try_collect::<Vec<_>>().await? {
                    match now.filter(|now| !has_had(now, &change)) {
                        None => count += 1,
                        Some(now) if (now.file.id, &now.file.key) != (old.file.id, &old.file.key) => {
                            changes.push((now, change))
                        }
                        // Its file has come back.
                        Some(_) => {}
                    }
                }
            }
        }
        tighten_gap(&self.node, source.id).await?;
        Ok(count)
    }

    /// Their snapshots still have the lines that it dismisses.
    async fn commit_and_end_cursors(&self, source: &Source, amend: Command) -> Result<(), Error> {
        let (catalog, name) = (&self.node.catalog, Snapshot::register_of_dismissals(source.id));
        loop {
            let version = catalog.latest().register(&name).map(|it| it.version);
            let end = Command::Transact {
                registers: vec![RegisterUpdate::set(&name, version, "")],
                alerts: Vec::new(),
            };
            match catalog.commit(Command::Together(vec![amend.clone(), end])).await {
                // Another dismissal has set it since.
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => {}
                committed => return Ok(committed.map(drop)?),
            }
        }
    }
}

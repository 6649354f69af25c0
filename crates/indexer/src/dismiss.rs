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
use spoor_catalog::{Amend, Amendment, Command, FileEntry, FileOutcome, Ledger, Undecoded};
use spoor_model::{FileVersion, Source};
use spoor_store::{Abilities, Reader};
use tokio::time::timeout;

use crate::discovery::Lister;
use crate::exclusions::Exclusions;
use crate::node::Place;
use crate::pipeline::{HeldBlocks, digest_and_end, open};
use crate::readable::old_version_of;
use crate::recheck::tighten_gap;
use crate::{Error, Indexer};

const FILES_PER_COMMIT: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 64;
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

impl Indexer {
    /// All that failed, were cut short, are gone and have no copy, or have undecoded text. Gives how many there were.
    pub async fn dismiss_lost_files(&self, source: &Source) -> Result<usize, Error> {
        let _ = timeout(CATCH_UP_PATIENCE, self.catch_up(source)).await;
        self.note_excluded_losses(source).await?;
        let ledger = &self.node.catalog.confirmed_ledger().await?;
        let unread = ledger.troubled_files(source.id).err_into().try_filter_map(|entry| {
            ready(Ok((entry.is_unread() && !entry.facts.gone).then(|| entry.amend(Amend::Dismiss))))
        });
        let mut count = self.amend(source, unread).await?;
        let mut groups = ledger.gone_files(source.id).try_chunks(FILES_PER_COMMIT);
        while let Some(gone) = groups.try_next().await.map_err(|failed| failed.1)? {
            let (mut copied, lost) = self.split_by_copy(ledger, source, gone).await?;
            copied.retain(FileEntry::is_unread);
            let mut amendments = Vec::from_iter(copied.iter().map(|entry| entry.amend(Amend::Dismiss)));
            amendments.extend(lost.iter().map(|entry| entry.amend(Amend::ForgetIfGone)));
            count += self.amend(source, stream::iter(amendments).map(Ok)).await?;
        }
        // Those that were dismissed above are no longer among them.
        let undecoded = self.node.catalog.confirmed_ledger().await?.undecoded_files(source.id);
        let undecoded = undecoded.err_into().map_ok(|entry| entry.amend(Amend::Dismiss));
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
            Ok(is_lost.then(|| entry.amend(Amend::Gone(true))))
        };
        let files = ledger.files(source.id, (Unbounded, Unbounded)).err_into();
        let excluded = files.try_filter(|it| ready(!it.facts.gone && exclusions.contain(&it.file.key)));
        let lost = excluded.map_ok(if_lost).try_buffered(REQUESTS_AT_ONCE).try_filter_map(|it| ready(Ok(it)));
        self.amend(source, lost).await.map(drop)
    }

    /// Those of which the index may have a copy or the bucket has an old version, and the others. It asks the index itself,
    /// since neither an entry nor an attempt that failed proves that there is none.
    async fn split_by_copy(
        &self,
        ledger: &Ledger,
        source: &Source,
        entries: Vec<FileEntry>,
    ) -> Result<(Vec<FileEntry>, Vec<FileEntry>), Error> {
        let unsure = entries.iter().filter(|entry| !entry.facts.copied).collect();
        let held = HeldBlocks::of(ledger, &Reader::from(self.node.config.index.clone()), unsure).await?;
        let (mut copied, others): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|it| held.may_have_copy(it));
        let Ok(logs) = &self.node.reader(Place::of(source)) else { return Ok((copied, others)) };
        let ask = |entry: FileEntry| async move { (old_version_of(logs, entry.name(), &entry).await, entry) };
        let (mut asked, mut lost) = (stream::iter(others).map(ask).buffered(REQUESTS_AT_ONCE), Vec::new());
        while let Some((old, entry)) = asked.next().await {
            match old.map_err(Error::unavailable)? {
                Some(_) => copied.push(entry),
                None => lost.push(entry),
            }
        }
        Ok((copied, lost))
    }

    /// Each must have failed, be cut short, have undecoded text, or be indexed and gone from the source, as are the earlier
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
            let mut amendments = Vec::new();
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
                        amendments.push(entry.amend(Amend::Dismiss));
                    } else if lister
                        .file(&key)
                        .await
                        .map_err(Error::unavailable)?
                        .is_none_or(|it| is_another(&it.version))
                        && has_indexed_bytes(source, &entry).await != Some(true)
                    {
                        gone.push(entry);
                    } else if entry.facts.cut_short.is_some() || entry.facts.undecoded != Undecoded::Nothing {
                        amendments.push(entry.amend(Amend::Dismiss));
                    }
                    format!("`{key}` is indexed, and still there")
                }
            };
            if amendments.is_empty() && gone.is_empty() {
                Err(Error::Invalid(refusal))
            } else {
                Ok((amendments, gone))
            }
        };
        let judged = stream::iter(BTreeSet::from_iter(keys.to_vec())).map(judge).buffered(REQUESTS_AT_ONCE);
        let judged: Vec<_> = judged.try_collect().await?;
        // Asking the index takes a while, and a listing can then say that a file is back.
        let unnoted = judged.iter().flat_map(|(_, gone)| gone).filter(|it| !it.facts.gone);
        let unnoted = Vec::from_iter(unnoted.map(|entry| Ok(entry.amend(Amend::Gone(true)))));
        self.amend(source, stream::iter(unnoted)).await?;
        let choose = |(mut amendments, gone): (Vec<Amendment>, Vec<FileEntry>)| async move {
            let (copied, lost) = self.split_by_copy(ledger, source, gone).await?;
            let undecoded = copied.iter().filter(|entry| entry.is_undecoded());
            amendments.extend(undecoded.map(|entry| entry.amend(Amend::Dismiss)));
            let forgotten = if lost.is_empty() && amendments.is_empty() { copied } else { lost };
            amendments.extend(forgotten.iter().map(|entry| entry.amend(Amend::ForgetIfGone)));
            Ok::<_, Error>(amendments)
        };
        let amendments: Vec<_> =
            stream::iter(judged).map(choose).buffered(REQUESTS_AT_ONCE).try_concat().await?;
        self.amend(source, stream::iter(amendments).map(Ok)).await
    }

    async fn amend(
        &self,
        source: &Source,
        amendments: impl Stream<Item = Result<Amendment, Error>>,
    ) -> Result<usize, Error> {
        let (mut groups, mut count) = (std::pin::pin!(amendments.try_chunks(FILES_PER_COMMIT)), 0);
        while let Some(files) = groups.try_next().await.map_err(|failed| failed.1)? {
            count += files.len();
            self.node.catalog.commit(Command::Amend { source: source.id, files }).await?;
        }
        tighten_gap(&self.node, source.id).await?;
        Ok(count)
    }
}

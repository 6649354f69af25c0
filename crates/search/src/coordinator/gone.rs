//! Tells which of an answer's lines are no longer in their files.
//!
//! Segments never change, so only the ledger knows. It is asked once for each file, and only about lines that came from
//! the index's copy or an old version, in a source that has lost files. Any other line was just read in its file.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, FileFailure, FileOutcome, Ledger, Snapshot};
use spoor_model::{FileId, FileRef};
use spoor_store::Retry;
use tokio::time::Instant;

use crate::lines::BlockLines;

const LOOKUPS_AT_ONCE: usize = 32;
const PATIENCE: Duration = Duration::from_secs(20);
const UNKNOWN: &str =
    "The list of indexed files could not be read, so some of these lines may no longer be in their files.";

pub struct GoneFiles {
    /// As of the query's start, so at most a moment later than a first page's snapshot.
    ledger: Ledger,
    /// None where the ledger could not be read.
    known: HashMap<FileId, Option<bool>>,
    /// An answer waits for the ledger only once.
    has_given_up: bool,
}

impl GoneFiles {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, known: HashMap::new(), has_given_up: false }
    }

    pub async fn look_up(&mut self, snapshot: &Snapshot, blocks: &[BlockLines]) {
        let may_be_gone = |block: &&BlockLines| {
            block.may_be_gone
                && !self.known.contains_key(&block.file.id)
                && snapshot.source(block.file.source).is_some_and(|state| state.totals.files_gone > 0)
        };
        self.mark(blocks.iter().filter(may_be_gone).map(|it| (it.file.id, it.file.clone())).collect()).await;
    }

    /// The lines have been read, so an unreadable ledger costs only their marks. It never makes one up.
    async fn mark(&mut self, files: BTreeMap<FileId, Arc<FileRef>>) {
        self.known.extend(files.keys().map(|id| (*id, None)));
        if self.has_given_up {
            return;
        }
        match marks_of(&self.ledger, files).await {
            Ok(marks) => self.known.extend(marks.into_iter().map(|(id, is_gone)| (id, Some(is_gone)))),
            Err(error) => {
                tracing::warn!(%error, "cannot tell which lines of an answer are gone");
                self.has_given_up = true;
            }
        }
    }

    /// None if it is not known.
    pub fn is_gone(&self, file: FileId) -> Option<bool> {
        self.known.get(&file).copied().unwrap_or(Some(false))
    }

    pub fn warning(&self) -> Option<String> {
        self.has_given_up.then(|| UNKNOWN.to_owned())
    }
}

async fn marks_of(
    ledger: &Ledger,
    files: BTreeMap<FileId, Arc<FileRef>>,
) -> Result<Vec<(FileId, bool)>, CatalogError> {
    let mark_of =
        |(id, file): (FileId, Arc<FileRef>)| async move { is_gone(ledger, &file).await.map(|it| (id, it)) };
    let look_up = || stream::iter(files.clone()).map(mark_of).buffer_unordered(LOOKUPS_AT_ONCE).try_collect();
    let started = Instant::now();
    Retry::FOR_EVER.run(look_up, |_| (started.elapsed() < PATIENCE).into()).await
}

/// A version that has been indexed again since the snapshot has another ID. One with no entry at all has passed its lines
/// to a later file.
async fn is_gone(ledger: &Ledger, file: &FileRef) -> Result<bool, CatalogError> {
    if let Some(entry) = ledger.entry_of(file).await? {
        return Ok(entry.facts.gone && !awaits_comparison(ledger, &entry).await?);
    }
    let mut entries = ledger.displaced(file.source, &file.key).await?;
    entries.extend(ledger.file(file.source, &file.key).await?);
    Ok(is_gone_among(&entries, file))
}

/// Whether the next version of its key could not be fetched, and so may have all its lines.
async fn awaits_comparison(ledger: &Ledger, entry: &FileEntry) -> Result<bool, CatalogError> {
    let source = entry.file.source;
    let is_whole = entry.facts.stream.as_ref().is_none_or(|it| !it.is_rest);
    let has_failures = ledger.snapshot().source(source).is_some_and(|it| it.totals.files_failed > 0);
    Ok(entry.is_displaced()
        && is_whole
        && has_failures
        && ledger.file(source, entry.name()).await?.is_some_and(|next| {
            matches!(
                next.outcome,
                FileOutcome::Failed(FileFailure::Unreadable { .. } | FileFailure::OverwrittenUnread)
            ) && next.facts.generation == entry.facts.generation + 1
        }))
}

/// Finds the version among its key's entries. Uploading the same bytes again may have given its entry another ETag, but
/// leaves its date and size.
fn is_gone_among(entries: &[FileEntry], file: &FileRef) -> bool {
    let has_its_tag = |it: &&FileEntry| it.file.version == file.version;
    let may_be_retagged = |it: &&FileEntry| {
        (it.file.version.modified, it.file.version.size) == (file.version.modified, file.version.size)
    };
    // A rest has only some of its version's lines, and the others are in a file.
    let is_all_gone =
        |it: &FileEntry| it.facts.gone && it.facts.stream.as_ref().is_none_or(|stream| !stream.is_rest);
    if entries.iter().any(|it| has_its_tag(&it)) {
        return entries.iter().filter(has_its_tag).any(is_all_gone);
    }
    let mut alike = entries.iter().filter(may_be_retagged).peekable();
    alike.peek().is_some() && alike.all(is_all_gone)
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use spoor_catalog::{Amend, Catalog, Command, Config, FileFacts, Member, PublishedFile};
    use spoor_model::{Environment, FileVersion, SourceId, TimeRange, Timestamp};
    use spoor_net::{Services, memory::Network};
    use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};
    use tokio::time::sleep;

    use super::*;

    fn entry(etag: &str, second: i64, gone: bool) -> FileEntry {
        let version = FileVersion::new(etag, 100, Timestamp::from_seconds(second));
        FileEntry {
            file: FileRef { id: FileId(1), source: SourceId(1), key: "a".into(), version },
            outcome: FileOutcome::Indexed { records: 1, log_bytes: 100, time: TimeRange::ALL, warning: None },
            facts: FileFacts { gone, ..FileFacts::default() },
            seq: 1,
            segments: Vec::new(),
            alerts: Vec::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_mark_outlasts_a_passing_failure_of_the_ledger_and_is_never_guessed() {
        let store = FaultyStore::new(Arc::new(InMemory::new()), 1, Faults::default());
        let (services, me) = (Services::default(), Member::new("a", 1));
        let transport = Network::default().join("a", services.clone());
        // Every row soon leaves memory.
        let config =
            Config { chunk_bytes: 1, chunks_per_checkpoint: 1, ledger_cache_bytes: 1, ..Config::default() };
        let catalog =
            Catalog::start(Arc::new(store.clone()), transport, &services, me, Environment::system(), config);
        let catalog = catalog.await.unwrap();
        let add = |name: String| Command::AddSource {
            url: format!("/{name}"),
            name,
            added_at: Timestamp(0),
            settings: Default::default(),
        };
        catalog.commit(add("logs".into())).await.unwrap();
        let FileEntry { file, outcome, facts, .. } = entry("first", 1, false);
        let files = vec![PublishedFile {
            file: file.clone(),
            replaces: None,
            outcome,
            facts,
            alerts: vec![],
            log: None,
        }];
        catalog.commit(Command::Publish { files, segments: vec![], alerts: vec![] }).await.unwrap();
        let saved = catalog.ledger().entry_of(&file).await.unwrap().unwrap();
        catalog
            .commit(Command::Amend { source: file.source, files: vec![saved.amend(Amend::Gone(true))] })
            .await
            .unwrap();
        for number in 0..20 {
            catalog.commit(add(format!("other{number}"))).await.unwrap();
            sleep(Duration::from_secs(5)).await;
        }

        let broken = Some(Broken { verb: Verb::Get, keys: "catalog/objects", after: Duration::ZERO });
        let files = || BTreeMap::from([(file.id, Arc::new(file.clone()))]);
        let marks = async || {
            let mut gone = GoneFiles::new(catalog.ledger());
            gone.mark(files()).await;
            gone
        };
        store.set_faults(Faults { broken, ..Faults::default() });
        let mut unread = marks().await;
        let given_up = Instant::now();
        unread.mark(files()).await;
        assert_eq!((unread.is_gone(file.id), unread.warning().as_deref()), (None, Some(UNKNOWN)));
        assert_eq!(given_up.elapsed(), Duration::ZERO);
        let recovery = async {
            sleep(Duration::from_secs(10)).await;
            store.set_faults(Faults::default());
        };
        let (read, ()) = tokio::join!(marks(), recovery);
        assert_eq!((read.is_gone(file.id), read.warning()), (Some(true), None));
    }

    #[test]
    fn a_version_that_was_uploaded_twice_is_still_known_to_be_gone_once_it_is_indexed_again() {
        let file = entry("first", 1, false).file;
        assert!(is_gone_among(&[entry("again", 1, true), entry("next", 2, false)], &file));
        assert!(!is_gone_among(&[entry("earlier", 0, true), entry("again", 1, false)], &file));
        assert!(!is_gone_among(&[entry("twin", 1, true), entry("first", 1, false)], &file));
        assert!(!is_gone_among(&[entry("next", 2, true)], &file));
    }
}

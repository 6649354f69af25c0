//! Lets a user accept that a file is lost, so that answers stop being partial for it.
//!
//! That is never final for a file that was only denied or archived: it is indexed once it can be read.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use spoor_catalog::{Amend, Amendment, Command, FileEntry, FileOutcome};
use spoor_model::{CopyPolicy, Reading, Source};
use tokio::time::timeout;

use crate::discovery::Lister;
use crate::failure::was_unreadable;
use crate::node::Place;
use crate::recheck::tighten_gap;
use crate::{Error, Indexer};

const FILES_PER_COMMIT: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 64;
/// A large source, or one with a backlog, is judged by what its last listings found.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

impl Indexer {
    /// All that failed, were cut short, or are gone and have no copy. Gives how many there were.
    pub async fn dismiss_lost_files(&self, source: &Source) -> Result<usize, Error> {
        let _ = timeout(CATCH_UP_PATIENCE, self.catch_up(source)).await;
        let ledger = self.node.catalog.confirmed_ledger().await?;
        // 0.1.0 and 0.2.0 did not note copies. Only an attempt to index the file again shows that there is none.
        let copies_all = source.settings.read.copy == CopyPolicy::Always;
        let may_have_copy = |entry: &FileEntry| {
            entry.facts.copied
                || (entry.facts.reading == Reading::default() && (copies_all || !was_unreadable(entry)))
        };
        let is_lost = |entry: &FileEntry| entry.facts.gone && !may_have_copy(entry);
        let unread = ledger
            .troubled_files(source.id)
            .map_ok(|entry| (entry.is_unread() && !is_lost(&entry)).then(|| entry.amend(Amend::Dismiss)));
        let gone =
            ledger.gone_files(source.id).map_ok(|entry| is_lost(&entry).then(|| entry.amend(Amend::Forget)));
        let amendments = unread.chain(gone).filter_map(|amendment| std::future::ready(amendment.transpose()));
        self.amend(source, amendments.err_into()).await
    }

    /// Each must have failed, be cut short, or be indexed and gone from the source, as are the earlier files of its name.
    /// Otherwise none is dismissed.
    pub async fn dismiss_files(&self, source: &Source, keys: &[String]) -> Result<usize, Error> {
        let ledger = &self.node.catalog.confirmed_ledger().await?;
        // Without the source's exclusions, which would make a file that is there look gone.
        let lister = &Lister::new(&self.node, Place::of(source), &[]).map_err(Error::Unavailable)?;
        let judge = |key: String| async move {
            let displaced = ledger.displaced(source.id, &key).await?.into_iter().filter(FileEntry::is_listed);
            let mut amendments = Vec::from_iter(displaced.map(|entry| entry.amend(Amend::Forget)));
            let refusal = match ledger.file(source.id, &key).await?.filter(FileEntry::is_listed) {
                None => format!("{} has no file `{key}`", source.name),
                Some(entry) => {
                    if matches!(entry.outcome, FileOutcome::Failed { .. }) {
                        amendments.push(entry.amend(Amend::Dismiss));
                    } else if lister.file(&key).await.map_err(Error::unavailable)?.is_none() {
                        amendments.push(entry.amend(Amend::Forget));
                    } else if entry.facts.cut_short.is_some() {
                        amendments.push(entry.amend(Amend::Dismiss));
                    }
                    format!("`{key}` is indexed, and still there")
                }
            };
            if amendments.is_empty() { Err(Error::Invalid(refusal)) } else { Ok(amendments) }
        };
        let judged = stream::iter(BTreeSet::from_iter(keys.to_vec())).map(judge).buffered(REQUESTS_AT_ONCE);
        let amendments: Vec<_> = judged.try_concat().await?;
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

//! Finds lines that removing a source would drop, and that adding it again would not bring back.

use std::ops::Bound::Unbounded;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, FileOutcome, Ledger};
use spoor_model::Source;
use spoor_store::Reader;
use tokio::time::{Instant, timeout};

use crate::discovery::Lister;
use crate::node::Place;
use crate::pipeline::HeldBlocks;
use crate::readable::can_be_read;
use crate::versions::states::{OldVersions, VersionState};
use crate::{Error, Indexer};

const LISTING_PATIENCE: Duration = Duration::from_secs(5);
const FILES_AT_ONCE: usize = 1_000;
const GROUPS_SEARCHED: usize = 20;
const REQUESTS_AT_ONCE: usize = 128;

impl Indexer {
    /// A file whose lines may be searchable only by the index's copy or the bucket's old version.
    pub async fn find_only_copy(&self, source: &Source) -> Result<Option<String>, Error> {
        let first_page = async {
            Lister::unfiltered(&self.node, Place::of(source), &source.settings)?
                .page("", None, Instant::now())
                .await
        };
        let can_be_listed = matches!(timeout(LISTING_PATIENCE, first_page).await, Ok(Ok(_)));
        if can_be_listed {
            // So that a file which was only renamed does not count.
            let _ = timeout(LISTING_PATIENCE, self.catch_up(source)).await;
        }
        let logs = self.node.reader(Place::of(source)).ok().filter(|_| can_be_listed);
        let (ledger, versions) = (self.node.catalog.confirmed_ledger().await?, self.old_versions(source));
        let mut groups = ledger.files(source.id, (Unbounded, Unbounded)).try_chunks(FILES_AT_ONCE);
        let has_failed = &AtomicBool::new(false);
        for _ in 0..GROUPS_SEARCHED {
            let Some(entries) = groups.try_next().await.map_err(|failed| failed.1)? else {
                return Ok(None);
            };
            if let Some(entry) =
                self.only_copy_among(&ledger, logs.as_ref(), &versions, has_failed, entries).await?
            {
                return Ok(Some(entry.name().to_owned()));
            }
        }
        // Asking is cheaper than looking through them all.
        Ok(groups.try_next().await.map_err(|failed| failed.1)?.map(|entries| entries[0].name().to_owned()))
    }

    /// Each file is tried, since no listing tells of one that is excluded or archived. `logs` is `None` if they are away.
    /// Once the store `has_failed`, all count as away: a failing request takes seconds, and asking the user is safe.
    async fn only_copy_among(
        &self,
        ledger: &Ledger,
        logs: Option<&Reader>,
        versions: &OldVersions,
        has_failed: &AtomicBool,
        mut entries: Vec<FileEntry>,
    ) -> Result<Option<FileEntry>, Error> {
        entries.retain(|it| matches!(it.outcome, FileOutcome::Indexed { time, .. } if !time.is_empty()));
        let if_away = |entry: FileEntry| async move {
            let (is_there, fail) =
                (!entry.facts.gone && !entry.is_displaced(), || has_failed.store(true, Relaxed));
            if let Some(logs) = logs.filter(|_| is_there && !has_failed.load(Relaxed))
                && can_be_read(logs, entry.name(), &entry.file.version).await.map_err(|_| fail()) == Ok(true)
            {
                return None;
            }
            let state = match has_failed.load(Relaxed) {
                true => Err(()),
                false => versions.state_of(&entry).await.map_err(|_| fail()),
            };
            let if_unknown = entry.file.version.id.is_some() || entry.facts.gone;
            Some((state.map_or(if_unknown, |it| it != VersionState::NotKept), entry))
        };
        let tried = stream::iter(entries).map(if_away).buffered(REQUESTS_AT_ONCE);
        let away: Vec<(bool, FileEntry)> = tried.filter_map(std::future::ready).collect().await;
        let unsure = Vec::from_iter(away.iter().map(|it| &it.1).filter(|it| !it.facts.copied));
        let held = HeldBlocks::of(&self.node, ledger, unsure).await?;
        Ok(away.into_iter().find(|(has_version, it)| *has_version || held.may_have_copy(it)).map(|it| it.1))
    }
}

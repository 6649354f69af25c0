//! Looks among the versions that a bucket keeps for those that are [owed](crate::versions::owed).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::Ledger;
use spoor_model::{FileId, FileRef, FileVersion};
use spoor_store::{KeyHistory, OldVersion, ReadError, Reader, object_path};
use tokio::time::timeout;

use super::lister::Lister;
use super::precedence::UnreadVersion;
use crate::node::Node;
use crate::patience::Patience;
use crate::task::{Reason, Task};
use crate::versions::kept::KeptVersions;
use crate::versions::owed::Judged;

/// A range may have any number of versions, and its new files wait meanwhile. So the next look goes on from there.
const VERSIONS_PER_LOOK: usize = 3_000;
const PATIENCE: Duration = Duration::from_secs(10);
const REQUESTS_AT_ONCE: usize = 32;

pub(super) struct Look<'a> {
    pub node: &'a Node,
    pub kept: KeptVersions<'a>,
    /// The bucket is known to keep versions.
    pub is_on: bool,
    pub lister: &'a Lister,
    pub logs: &'a Reader,
    pub through: Option<&'a str>,
}

#[derive(Default)]
pub(super) struct Findings {
    /// For the keys of which no ordinary listing tells: they have been deleted, or have the bytes that were read.
    pub tasks: Vec<Task>,
    /// Of any key.
    pub unread: Vec<UnreadVersion>,
    /// The keys above this one are still to be looked at.
    pub stopped_at: Option<String>,
    pub failure: Option<String>,
}

fn unavailable(error: impl ToString) -> ReadError {
    ReadError::Unavailable(error.to_string())
}

impl Look<'_> {
    /// A failure must not keep the range's other files from being found.
    pub async fn after(&self, key: &str) -> Findings {
        let mut found = Findings { stopped_at: Some(key.into()), ..Findings::default() };
        match timeout(PATIENCE, self.go_on(&mut found)).await {
            Ok(Ok(())) => {}
            Err(_) if found.stopped_at.as_deref() != Some(key) => {}
            // A role need not have the permission. What lands meanwhile is owed all the same, once it has.
            Ok(Err(ReadError::Denied(_))) => {
                found.stopped_at = None;
                if let Some(note) = self.kept.note_listing(true).filter(|_| self.is_on) {
                    let _ = timeout(PATIENCE, self.node.catalog.commit(note)).await;
                }
            }
            Ok(Err(error)) => found.failure = Some(format!("cannot list its versions: {error}")),
            Err(_) => found.failure = Some("the listing of its versions timed out".into()),
        }
        found
    }

    async fn go_on(&self, found: &mut Findings) -> Result<(), ReadError> {
        let (mut listed, mut is_noted) = (0, false);
        let is_in_range = |key: &str| self.through.is_none_or(|through| key <= through);
        while let Some(after) = found.stopped_at.clone().filter(|_| listed < VERSIONS_PER_LOOK) {
            let (histories, last) = self.kept.page(&self.lister.past_index_area(&after)).await?;
            let shows_ids = histories.values().any(|it| it.shows_ids(self.logs.abilities()));
            if let Some(note) = self.kept.note_listing(shows_ids).filter(|_| !is_noted) {
                // Another range's look may be quicker, and the next notes what is left.
                is_noted = self.node.catalog.commit(note).await.is_ok();
            }
            listed += histories.values().map(|it| it.newest_first.len() + it.deletions.len()).sum::<usize>();
            let is_in_doubt = |(key, history): &(String, KeyHistory)| {
                let versions = &history.newest_first;
                let has_changed = versions.iter().any(|it| !it.same_content(&versions[0]));
                let may_be_owed = (history.is_deleted || has_changed) && self.may_be_wanted(versions);
                *key > after && is_in_range(key) && (may_be_owed || Some(key) == last.as_ref())
            };
            let in_doubt = Vec::from_iter(histories.into_iter().filter(is_in_doubt));
            if !in_doubt.is_empty() {
                let ledger = &self.node.catalog.confirmed_ledger().await.map_err(unavailable)?;
                let whole = |(key, history)| (Some(history).filter(|_| Some(&key) != last.as_ref()), key);
                let keys = stream::iter(in_doubt).map(whole).map(|(it, key)| self.at_key(ledger, key, it));
                for (task, unread) in keys.buffered(REQUESTS_AT_ONCE).try_collect::<Vec<_>>().await? {
                    found.tasks.extend(task);
                    found.unread.extend(unread);
                }
            }
            found.stopped_at = last.filter(|key| *key > after && is_in_range(key));
        }
        Ok(())
    }

    /// An older version is wanted only if it is a gap.
    fn may_be_wanted(&self, newest_first: &[FileVersion]) -> bool {
        let snapshot = self.node.catalog.latest();
        newest_first.first().zip(self.kept.owed_from).is_some_and(|(newest, from)| newest.modified >= from)
            || snapshot.source(self.kept.source.id).is_some_and(|it| it.totals.files_failed > 0)
    }

    /// It has no `history` if the page may have only some of that.
    async fn at_key(
        &self,
        ledger: &Ledger,
        key: String,
        history: Option<KeyHistory>,
    ) -> Result<(Option<Task>, Vec<UnreadVersion>), ReadError> {
        if key.ends_with('/') || self.lister.leaves_out(&key).await.map_err(unavailable)? {
            return Ok(Default::default());
        }
        let source = self.kept.source.id;
        let mut judged = Judged::of(ledger, &self.kept, &key).await.map_err(unavailable)?;
        let history = match history {
            Some(history) => history,
            None => self.kept.open_history(&judged).await?,
        };
        judged.learn(ledger, source, &history.newest_first).await.map_err(unavailable)?;
        let present = history.newest_first.first().filter(|_| !history.is_deleted);
        let owed = judged.owed(&history.newest_first, usize::from(present.is_some()));
        // The present one is read only after them.
        let unread = owed.iter().chain(present.filter(|_| !owed.is_empty()));
        let unread = Vec::from_iter(unread.map(|it| UnreadVersion::of(&key, it, &history)));
        // The job for a present version reads those before it.
        if present.is_some_and(|it| !judged.has_bytes_of(it)) {
            return Ok((None, unread));
        }
        let task = self.newest_to_offer(&judged, owed).await?.map(|version| Task {
            found_by: ledger.snapshot().seq(),
            // The key is then looked at again, for its present version.
            overwrites: present.is_some(),
            ..Task::of(FileRef { id: FileId(0), source, key: key.clone(), version }, Reason::Fresh)
        });
        Ok((task, unread))
    }

    /// Its job gives those before it their turns first. Of the gaps, one is tried in each look.
    async fn newest_to_offer(
        &self,
        judged: &Judged<'_>,
        owed: Vec<FileVersion>,
    ) -> Result<Option<FileVersion>, ReadError> {
        let news = owed.into_iter().filter(|it| !judged.has_bytes_of(it));
        let (mut gaps, mut others): (Vec<_>, Vec<_>) = news.partition(|it| judged.is_gap(it));
        if gaps.is_empty() || !others.is_empty() {
            return Ok(others.pop());
        }
        let gap = gaps.swap_remove(self.node.environment.random() as usize % gaps.len());
        let Some(old) = OldVersion::of(self.logs, object_path(judged.key), &gap) else { return Ok(None) };
        // One that keeps failing must not end the look at the others.
        Ok(Patience::after(1).read(0..1, |range| old.range(range)).await.is_ok().then_some(gap))
    }
}

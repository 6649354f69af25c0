//! Has old versions indexed once their bucket gives them: those that gaps stand for, and those that could not be indexed
//! again. A permission comes, or an archive is restored, with no change that a listing would show.

use std::collections::HashMap;
use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::FileEntry;
use spoor_model::{FileId, Source};
use spoor_store::Abilities;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::discovery::{Order, order};
use crate::node::Node;
use crate::task::{Reason, Task};
use crate::versions::states::{OldVersions, VersionState};

const ENTRIES_PER_STEP: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 32;
/// The files are indexed all the same, and other sources are waiting.
const ORDER_PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_hours(12);

/// When each of a source's versions is next asked for. One that is denied has no entry, and is asked for in every round.
#[derive(Default)]
pub(crate) struct VersionRetry(HashMap<FileId, Backoff>);

struct Backoff {
    next: Instant,
    pause: Duration,
}

fn reason_to_retry(entry: &FileEntry) -> Option<Reason> {
    // A rest's version also has the lines that other files have taken.
    let is_whole = entry.facts.stream.as_ref().is_some_and(|it| !it.is_rest);
    match entry.is_gap() {
        true => (is_whole && !entry.facts.successors.is_empty()).then(|| Reason::rebuild(entry)),
        false => (entry.facts.kept.is_some() && !entry.facts.copied && entry.file.version.id.is_some())
            .then(|| Reason::reindex(entry)),
    }
}

impl VersionRetry {
    /// Gives about how many requests it took.
    pub async fn round(&mut self, node: &Node, source: &Source) -> Result<u32, Error> {
        let (now, ledger) = (Instant::now(), node.catalog.ledger());
        self.0.retain(|_, it| now < it.next + LONGEST_PAUSE);
        let mut entries = ledger.troubled_files(source.id).try_filter(|it| ready(it.is_gap())).boxed();
        if Abilities::of(&source.url).is_file_system {
            return Ok(0);
        } else if ledger.snapshot().source(source.id).is_some_and(|state| state.totals.files_kept > 0) {
            entries = ledger.gone_files(source.id);
        }
        let (mut groups, mut requests) = (entries.try_chunks(ENTRIES_PER_STEP), 0u32);
        while let Some(mut group) = groups.try_next().await.map_err(|failed| failed.1)? {
            group.retain(|it| {
                reason_to_retry(it).is_some() && self.0.get(&it.file.id).is_none_or(|it| it.next <= now)
            });
            requests = requests.saturating_add(group.len() as u32 + 1);
            let versions = &OldVersions::of(node, source);
            let ask = |entry: FileEntry| async move { (versions.state_of(&entry).await, entry) };
            let (mut states, mut tasks) =
                (stream::iter(group).map(ask).buffered(REQUESTS_AT_ONCE), Vec::new());
            while let Some((state, entry)) = states.next().await {
                let state = state.map_err(Error::unavailable)?;
                // An attempt is dear, and may fail each time. A version that is said to be gone most likely is.
                if state != VersionState::Withheld {
                    let last = self.0.get(&entry.file.id).map_or(ORDER_PATIENCE, |it| it.pause);
                    let pause = (last * 2).min(LONGEST_PAUSE);
                    self.0.insert(entry.file.id, Backoff { next: Instant::now() + pause, pause });
                }
                let reason = reason_to_retry(&entry).filter(|_| state == VersionState::Readable);
                tasks.extend(reason.map(|reason| Task::of(entry.file, reason)));
            }
            if !tasks.is_empty() {
                timeout(ORDER_PATIENCE, order(node, source.id, Order::Redo(tasks)))
                    .await
                    .unwrap_or(Ok(()))?;
            }
        }
        Ok(requests)
    }
}

//! Has the old versions that gaps stand for indexed, once their bucket gives them. A permission comes, or an archive is
//! restored, with no change that a listing would show.

use std::collections::HashMap;
use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::FileEntry;
use spoor_model::{FileId, Source};
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::discovery::{Order, order};
use crate::node::Node;
use crate::old_versions::{OldVersions, VersionState};
use crate::task::{Reason, Task};

const GAPS_PER_STEP: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 32;
/// The files are indexed all the same, and other sources are waiting.
const ORDER_PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_hours(12);

/// When each of a source's gaps is next asked for. One that is denied has no entry, and is asked for in every round.
#[derive(Default)]
pub(crate) struct GapRetry(HashMap<FileId, Backoff>);

struct Backoff {
    next: Instant,
    pause: Duration,
}

impl GapRetry {
    /// Gives how many were asked for.
    pub async fn round(&mut self, node: &Node, source: &Source) -> Result<u32, Error> {
        let now = Instant::now();
        self.0.retain(|_, it| now < it.next + LONGEST_PAUSE);
        let troubled = node.catalog.ledger().troubled_files(source.id);
        let mut groups = troubled.try_filter(|entry| ready(entry.is_gap())).try_chunks(GAPS_PER_STEP);
        let mut asked = 0u32;
        while let Some(mut gaps) = groups.try_next().await.map_err(|failed| failed.1)? {
            gaps.retain(|gap| self.0.get(&gap.file.id).is_none_or(|it| it.next <= now));
            asked = asked.saturating_add(gaps.len() as u32);
            let versions = &OldVersions::of(node, source);
            let ask = |gap: FileEntry| async move { (versions.state_of(&gap).await, gap) };
            let (mut states, mut tasks) =
                (stream::iter(gaps).map(ask).buffered(REQUESTS_AT_ONCE), Vec::new());
            while let Some((state, gap)) = states.next().await {
                let last = self.0.get(&gap.file.id).map_or(ORDER_PATIENCE, |it| it.pause);
                let pause = match state {
                    VersionState::Withheld | VersionState::Unknown => continue,
                    VersionState::NotKept => LONGEST_PAUSE,
                    // An attempt is dear, and fails for as long as a successor cannot be read.
                    VersionState::Readable => {
                        tasks.push(Task::of(gap.file.clone(), Reason::rebuild(&gap)));
                        (last * 2).min(LONGEST_PAUSE)
                    }
                };
                self.0.insert(gap.file.id, Backoff { next: Instant::now() + pause, pause });
            }
            if !tasks.is_empty() {
                timeout(ORDER_PATIENCE, order(node, source.id, Order::Redo(tasks)))
                    .await
                    .unwrap_or(Ok(()))?;
            }
        }
        Ok(asked)
    }
}

//! Looks again at the files that could not be read. An archive is restored, or access comes back, with no change
//! that a listing would show.

mod version_retry;

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, FileEntry};
use spoor_model::{Source, SourceId, Tag, TimeRange};
use spoor_store::{ReadError, Reader, object_path};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use self::version_retry::VersionRetry;
use crate::Error;
use crate::discovery::{Order, order};
use crate::failure::{bytes_at_fault, was_unreadable};
use crate::node::{Node, Place};
use crate::patience::Patience;
use crate::witness::others_are_served;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const SOURCES_AT_ONCE: usize = 32;
const FILES_PER_STEP: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 32;
/// Twenty requests a second for a source, about $20 a month.
const PAUSE_PER_FILE: Duration = Duration::from_millis(50);
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// A restored copy lasts for at least a day.
const LONGEST_PAUSE: Duration = Duration::from_hours(12);
/// So many are tried during a longer pause. Files that failed together are mostly mended together.
const SAMPLE_FILES: usize = 16;

/// When one source's files are tried.
#[derive(Default)]
struct Retries {
    next_round: Option<Instant>,
    next_sample: Option<Instant>,
    sample: Vec<FileEntry>,
    versions: VersionRetry,
}

#[derive(Default)]
pub(crate) struct Round {
    tried: u32,
    /// Of those that still cannot be read, each with the lot that chose it.
    sample: Vec<(u64, FileEntry)>,
}

/// Each source goes at its own pace, since the reads of one may hang.
pub(crate) async fn run(node: Arc<Node>) {
    // `None` while it is being looked at.
    let mut sources: HashMap<SourceId, Option<Retries>> = HashMap::new();
    let (mut looks, mut due) = (FuturesUnordered::new(), Vec::new());
    let mut ticks = interval_at(Instant::now() + LOOK_EVERY, LOOK_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some((id, retries)) = looks.next() => drop(sources.insert(id, Some(retries))),
            _ = ticks.tick(), if due.is_empty() => {
                let snapshot = node.catalog.latest();
                sources.retain(|id, _| snapshot.source(*id).is_some());
                let own = snapshot.sources().filter(|it| node.catalog.owns(&format!("recheck/{}", it.source.id.0)));
                due.extend(own.map(|state| state.source.clone()));
            }
        }
        while looks.len() < SOURCES_AT_ONCE
            && let Some(source) = due.pop()
        {
            let retries = sources.entry(source.id).or_insert_with(|| Some(Retries::default())).take();
            looks.extend(retries.map(|it| it.look(&node, source)));
        }
    }
}

impl Retries {
    async fn look(mut self, node: &Node, source: Arc<Source>) -> (SourceId, Self) {
        if self.next_round <= Some(Instant::now()) || self.is_any_mended(node, &source).await {
            let Round { tried, sample } = retry_unreadable(node, &source).await.unwrap_or_default();
            let old = self.versions.round(node, &source).await.unwrap_or_default();
            let pause = PAUSE_PER_FILE.saturating_mul(tried.saturating_add(old));
            self.next_round = Some(Instant::now() + pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
            self.next_sample = Some(Instant::now() + SHORTEST_PAUSE);
            self.sample = sample.into_iter().map(|(_, entry)| entry).collect();
        }
        if let Err(error) = tighten_gap(node, source.id).await {
            tracing::debug!(source = source.name, %error, "cannot narrow the gap of failed files yet");
        }
        (source.id, self)
    }

    async fn is_any_mended(&mut self, node: &Node, source: &Source) -> bool {
        if self.sample.is_empty() || Some(Instant::now()) < self.next_sample {
            return false;
        }
        let Ok(logs) = node.reader(Place::of(source)) else { return false };
        let tries = FuturesUnordered::from_iter(self.sample.iter().map(|entry| try_again(&logs, entry)));
        let is_any_mended = tries.any(|it| ready(it.is_ok())).await;
        self.next_sample = Some(Instant::now() + SHORTEST_PAUSE);
        is_any_mended
    }
}

async fn try_again(logs: &Reader, entry: &FileEntry) -> Result<(), ReadError> {
    let (path, etag) = (object_path(&entry.file.key), Some(&entry.file.version.etag));
    let bytes = bytes_at_fault(entry).unwrap_or(0..1);
    Patience::after(2).read(bytes, |range| logs.range(&path, range, etag)).await.map(drop)
}

/// Queues those that can be read by now.
pub(crate) async fn retry_unreadable(node: &Node, source: &Source) -> Result<Round, Error> {
    let troubled = node.catalog.ledger().troubled_files(source.id);
    // A name without a version is a denied folder's, which listings try.
    let is_tried = |entry: &FileEntry| {
        was_unreadable(entry) && !entry.is_displaced() && entry.file.version.etag != Tag::Unknown
    };
    let mut groups = troubled.try_filter(|entry| ready(is_tried(entry))).try_chunks(FILES_PER_STEP);
    let mut round = Round::default();
    while let Some(group) = groups.try_next().await.map_err(|failed| failed.1)? {
        round.tried = round.tried.saturating_add(group.len() as u32);
        let logs = &node.reader(Place::of(source)).map_err(Error::unavailable)?;
        let tries = stream::iter(group).map(|entry| async move { (try_again(logs, &entry).await, entry) });
        let (mut tries, mut keys, mut unanswered) = (tries.buffer_unordered(REQUESTS_AT_ONCE), Vec::new(), 0);
        while let Some((read, entry)) = tries.next().await {
            unanswered = if matches!(read, Err(ReadError::Unavailable(_))) { unanswered + 1 } else { 0 };
            // An outage must not be waited out for each file.
            if unanswered == REQUESTS_AT_ONCE
                && !others_are_served(node, logs, source.id, &entry.file.key).await
            {
                return Err(Error::Unavailable("the store does not answer".into()));
            }
            unanswered %= REQUESTS_AT_ONCE;
            match read {
                Ok(()) => keys.push(entry.file.key),
                Err(_) => round.sample.push((node.environment.random(), entry)),
            }
        }
        round.sample.sort_unstable_by_key(|(lot, _)| *lot);
        round.sample.truncate(SAMPLE_FILES);
        if !keys.is_empty() {
            order(node, source.id, Order::Inspect(keys)).await?;
        }
    }
    Ok(round)
}

/// Once the earliest or latest of a source's unread files is mended, its gap is as wide as the others.
pub(crate) async fn tighten_gap(node: &Node, source: SourceId) -> Result<(), Error> {
    let ledger = node.catalog.ledger();
    if ledger.snapshot().source(source).is_none_or(|state| state.unread.is_tight) {
        return Ok(());
    }
    let wider = |time: TimeRange, entry: FileEntry| async move {
        Ok(if entry.is_unread() { time.hull(entry.time()) } else { time })
    };
    let time = ledger.troubled_files(source).try_fold(TimeRange::EMPTY, wider).await?;
    node.catalog.commit(Command::BoundUnread { source, as_of: ledger.snapshot().seq(), time }).await?;
    Ok(())
}

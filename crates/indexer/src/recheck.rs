//! Looks again at the files that could not be read. An archive is restored, or access comes back, with no change
//! that a listing would show.

mod version_retry;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, FileEntry};
use spoor_model::{Source, SourceId, Tag, TimeRange};
use tokio::time::{Instant, sleep};

use self::version_retry::VersionRetry;
use crate::Error;
use crate::discovery::{Order, order};
use crate::failure::was_unreadable;
use crate::node::{Node, Place};
use crate::readable::can_be_read;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const FILES_PER_STEP: usize = 1_000;
const REQUESTS_AT_ONCE: usize = 32;
/// Twenty requests a second for a source, about $20 a month.
const PAUSE_PER_FILE: Duration = Duration::from_millis(50);
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// A restored copy lasts for at least a day.
const LONGEST_PAUSE: Duration = Duration::from_hours(12);

pub(crate) async fn run(node: Arc<Node>) {
    let mut next_try: HashMap<SourceId, Instant> = HashMap::new();
    let mut versions: HashMap<SourceId, VersionRetry> = HashMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        let snapshot = node.catalog.latest();
        for state in
            snapshot.sources().filter(|state| node.catalog.owns(&format!("recheck/{}", state.source.id.0)))
        {
            let source = &state.source;
            if next_try.get(&source.id).is_none_or(|at| *at <= Instant::now()) {
                let files = retry_unreadable(&node, source).await.unwrap_or_default();
                let old = versions.entry(source.id).or_default().round(&node, source).await;
                let files = files.saturating_add(old.unwrap_or_default());
                let pause = PAUSE_PER_FILE.saturating_mul(files).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                next_try.insert(source.id, Instant::now() + pause);
            }
            if let Err(error) = tighten_gap(&node, source.id).await {
                tracing::debug!(source = source.name, %error, "cannot narrow the gap of failed files yet");
            }
        }
    }
}

/// Queues those that can be read by now, and gives how many were tried.
pub(crate) async fn retry_unreadable(node: &Node, source: &Source) -> Result<u32, Error> {
    let troubled = node.catalog.ledger().troubled_files(source.id);
    // A name without a version is a denied folder's, which listings try.
    let is_tried = |entry: &FileEntry| {
        was_unreadable(entry) && !entry.is_displaced() && entry.file.version.etag != Tag::Unknown
    };
    let mut groups =
        troubled.try_filter(|entry| std::future::ready(is_tried(entry))).try_chunks(FILES_PER_STEP);
    let mut tried = 0u32;
    while let Some(group) = groups.try_next().await.map_err(|failed| failed.1)? {
        tried = tried.saturating_add(group.len() as u32);
        let reader = &node.reader(Place::of(source)).map_err(Error::unavailable)?;
        let probe = |FileEntry { file, .. }| async move {
            can_be_read(reader, &file.key, &file.version).await.map(|readable| readable.then_some(file.key))
        };
        let probed: Vec<_> = stream::iter(group)
            .map(probe)
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_collect()
            .await
            .map_err(Error::unavailable)?;
        let keys: Vec<_> = probed.into_iter().flatten().collect();
        if !keys.is_empty() {
            order(node, source.id, Order::Inspect(keys)).await?;
        }
    }
    Ok(tried)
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

//! Rebuilds a damaged segment: its files are indexed again as replacements, and then it is dropped.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, FileEntry, FileOutcome, Ledger, Segment};
use spoor_model::{FileRef, SegmentId, SourceId, Timestamp};
use spoor_segment::SegmentReader;
use spoor_store::Reader;
use std::collections::hash_map::Entry;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::discovery::{Order, order};
use crate::node::Node;
use crate::readable::is_damage;
use crate::task::{Reason, Task};

const DUTY: &str = "rebuild";
const LOOK_EVERY: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(3_600);
const FILES_PER_ORDER: usize = 10_000;
const LOOKUPS_AT_ONCE: usize = 64;

pub(crate) async fn run(node: Arc<Node>) {
    let mut pauses: HashMap<SegmentId, (Instant, Duration)> = HashMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        if !node.catalog.owns(DUTY) {
            continue;
        }
        let snapshot = node.catalog.latest();
        pauses.retain(|&id, _| snapshot.segment(id).is_some());
        for id in
            snapshot.segments().filter(|segment| segment.damaged.is_some()).map(|segment| segment.meta.id)
        {
            let (tried, pause) = pauses.get(&id).copied().unwrap_or((Instant::now(), Duration::ZERO));
            if tried.elapsed() >= pause
                && let Err(error) = rebuild(&node, id).await
            {
                tracing::warn!(segment = %id, %error, "cannot rebuild a damaged segment yet");
                pauses.insert(id, (Instant::now(), (pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)));
            }
        }
    }
}

async fn rebuild(node: &Node, id: SegmentId) -> Result<(), Error> {
    if is_sound(node, id).await? {
        tracing::info!(segment = %id, "a segment that was reported as damaged is sound");
        node.catalog.commit(Command::MarkSound { segment: id }).await?;
        return Ok(());
    }
    let damage = node.catalog.latest().segment(id).and_then(|segment| segment.damaged.clone());
    tracing::info!(segment = %id, damage, "rebuilding a damaged segment from its log files");
    let mut by_source = BTreeMap::<SourceId, Vec<Task>>::new();
    for file in current_files(node, id).await? {
        let reason = Reason::Rebuild(file.id);
        by_source.entry(file.source).or_default().push(Task::of(file, reason));
    }
    for (source, tasks) in by_source {
        for tasks in tasks.chunks(FILES_PER_ORDER) {
            order(node, source, Order::Redo(tasks.to_vec())).await?;
        }
    }
    // While it holds lines that are nowhere else, it stays, and answers that meet the damage name a gap.
    if let Some(file) = current_files(node, id).await?.first() {
        return Err(Error::Unavailable(format!("{} cannot be read as it was", file.key)));
    }
    node.catalog.commit(Command::Merge { inputs: vec![id], output: None, dropped: Vec::new() }).await?;
    tracing::info!(segment = %id, "a damaged segment has been replaced");
    Ok(())
}

/// The report may have come of a bad read, and reading the segment costs far less than indexing its files.
async fn is_sound(node: &Node, id: SegmentId) -> Result<bool, Error> {
    let Some(meta) = node.catalog.latest().segment(id).map(|segment| segment.meta.clone()) else {
        return Ok(false);
    };
    let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &meta);
    match async { reader?.verify().await }.await {
        Ok(()) => Ok(true),
        Err(error) if is_damage(&error) => Ok(false),
        Err(error) => Err(Error::unavailable(error)),
    }
}

/// The files whose current version has lines in the segment that are within retention.
async fn current_files(node: &Node, id: SegmentId) -> Result<Vec<FileRef>, Error> {
    let ledger = node.catalog.confirmed_ledger().await?;
    let snapshot = ledger.snapshot();
    let Some(segment) = snapshot.segment(id) else { return Ok(Vec::new()) };
    let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta);
    let mut files = match async { reader?.files().await }.await {
        Ok(files) => files.into_iter().map(Arc::unwrap_or_clone).collect(),
        Err(error) if is_damage(&error) => from_ledger(&ledger, segment).await?,
        Err(error) => return Err(Error::unavailable(error)),
    };
    let hidden: HashSet<_> = segment.hidden.iter().collect();
    let kept_from = |source| snapshot.source(source).map_or(Timestamp::MAX, |state| state.searchable_from());
    files
        .retain(|file: &FileRef| !hidden.contains(&file.id) && kept_from(file.source) < segment.meta.time.to);
    let current = |file: FileRef| {
        let ledger = &ledger;
        async move {
            let entry = ledger.entry_of(&file).await?;
            let is_kept = |entry: &FileEntry| entry.is_listed() && kept_from(file.source) < entry.time().to;
            Ok(entry.filter(is_kept).map(|entry| entry.file))
        }
    };
    let current = stream::iter(files).map(current).buffered(LOOKUPS_AT_ONCE);
    current.try_filter_map(|file| std::future::ready(Ok(file))).try_collect().await
}

/// Reads every entry of the segment's sources, which is slow but needs nothing of the segment.
async fn from_ledger(ledger: &Ledger, segment: &Segment) -> Result<Vec<FileRef>, Error> {
    let (mut files, mut merged_into_it) = (Vec::new(), HashMap::new());
    for &source in &segment.meta.sources {
        let mut entries = ledger.files(source, (Unbounded, Unbounded));
        while let Some(entry) = entries.try_next().await? {
            if !matches!(entry.outcome, FileOutcome::Indexed { time, .. } if time.overlaps(segment.meta.time))
            {
                continue;
            }
            for &first in &entry.segments {
                if let Entry::Vacant(unknown) = merged_into_it.entry(first) {
                    unknown.insert(ledger.live_segment(first).await? == Some(segment.meta.id));
                }
            }
            files.extend(entry.segments.iter().any(|first| merged_into_it[first]).then_some(entry.file));
        }
    }
    Ok(files)
}

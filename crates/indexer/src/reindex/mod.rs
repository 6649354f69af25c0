//! Indexes again what an earlier release indexed, or what `source reindex` has ordered.
//!
//! It keeps nothing: the ledger says which files are due. One node goes through all sources together, newest first,
//! because segments mix sources, and a segment goes only when all its files have been replaced.

mod bounds;
mod orders;
mod queue;
mod redating;
mod survey;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Command, FileEntry, Ledger, Segment, Snapshot, SourceState};
use spoor_model::{Seq, SourceId, TimeRange, Timestamp};
use tokio::time::{sleep, timeout};

pub(crate) use self::orders::{FILES_PER_STEP, Orders};
pub(crate) use self::queue::{ALL_KEYS, Queue};
pub(crate) use self::redating::redate;
use crate::Error;
use crate::node::Node;
use crate::task::{Reason, Task, newest};

const DUTY: &str = "reindex";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// Enough to count the files of all but the largest sources.
const COUNT_PATIENCE: Duration = Duration::from_secs(5);
/// The files of a last pass are queued as if they were this much older, since few of them will turn out to differ.
const AFTER_ALL_ORDERS: Duration = Duration::from_hours(100 * 365 * 24);

/// Gives how many files are due, or at most how many.
pub(crate) async fn request(node: &Node, source: SourceId, time: TimeRange) -> Result<u64, Error> {
    if time.is_empty() {
        return Err(Error::invalid("`from` must be earlier than `to`"));
    }
    let catalog = &node.catalog;
    let before = catalog.confirmed_ledger().await?;
    catalog.commit(Command::Reindex { source, time }).await?;
    let Some(state) = catalog.latest().source(source).cloned() else { return Ok(0) };
    let counted = timeout(COUNT_PATIENCE, Queue::new(&if_due).survey(&before, &state, ALL_KEYS)).await;
    counted.unwrap_or(Ok(state.totals.files_indexed))
}

/// Returns unless a format is about to start that has files read again.
pub(crate) async fn format_settled(node: &Node) -> Result<(), Error> {
    let catalog = &node.catalog;
    let is_about_to_rise = async || {
        let known = catalog.releases().await.into_values().map(|it| it.latest_format);
        catalog.format() < known.fold(catalog.latest_format(), u16::min)
    };
    while catalog.format() < catalog.latest_format() && is_about_to_rise().await {
        sleep(LOOK_EVERY).await;
        catalog.confirmed().await?;
    }
    Ok(())
}

/// Returns once no file is due.
pub(crate) async fn finished(node: &Node) {
    let none_due = |snapshot: &Arc<Snapshot>| snapshot.sources().all(|state| state.files_to_reindex() == 0);
    let _ = node.catalog.changes().wait_for(none_due).await;
}

pub(crate) async fn run(node: Arc<Node>) {
    loop {
        sleep(LOOK_EVERY).await;
        if node.catalog.owns(DUTY) && node.catalog.do_round(DUTY, work(&node)).await.is_none() {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

async fn work(node: &Arc<Node>) -> Result<(), Error> {
    if survey::is_awaited(&node.catalog.latest()) {
        survey::run(node).await?;
    }
    if orders(&node.catalog.latest()).is_empty() {
        return Ok(());
    }
    tokio::select! {
        ended = round(node) => ended,
        never = bounds::narrow_gaps(node) => never,
    }
}

/// A source waits for its survey, and until its misdated files have been read, which are its oldest and would else go last.
fn unfinished(snapshot: &Snapshot) -> impl Iterator<Item = &SourceState> {
    snapshot.sources().filter(|SourceState { reindexing, .. }| {
        !reindexing.is_done() && reindexing.awaited_survey().is_none() && reindexing.unredated().is_none()
    })
}

fn orders(snapshot: &Snapshot) -> BTreeMap<SourceId, Option<Seq>> {
    unfinished(snapshot).map(|state| (state.source.id, state.reindexing.newest_order())).collect()
}

fn if_due(state: &SourceState, entry: &FileEntry) -> Option<Timestamp> {
    let delay = if state.reindexing.last_pass().is_some() { AFTER_ALL_ORDERS } else { Duration::ZERO };
    state.must_reindex(entry).then(|| newest(entry).minus(delay))
}

/// Adds the source's due files to the queue. Only such a count shows that a source is done.
async fn count(
    node: &Node,
    ledger: &Ledger,
    state: &SourceState,
    queue: &mut Queue<'_>,
) -> Result<(), Error> {
    let (as_of, files) = (ledger.snapshot().seq(), queue.survey(ledger, state, ALL_KEYS).await?);
    node.catalog.commit(Command::CountReindexing { source: state.source.id, as_of, files }).await?;
    let source = &state.source.name;
    if files == 0 {
        tracing::info!(source, "no file is left to index again");
    } else if !state.reindexing.is_counted() {
        tracing::info!(source, files, "indexing files again, as an upgrade or `source reindex` has ordered");
    }
    Ok(())
}

/// Counts what is due and has it indexed. It ends early for a new order.
async fn round(node: &Arc<Node>) -> Result<(), Error> {
    let (ledger, mut queue) = (node.catalog.confirmed_ledger().await?, Queue::new(&if_due));
    let mut known = orders(ledger.snapshot());
    for state in unfinished(ledger.snapshot()) {
        count(node, &ledger, state, &mut queue).await?;
    }
    drop(ledger);
    let mut running = Orders::new(node.clone(), SourceState::files_to_reindex);
    loop {
        let snapshot = node.catalog.latest();
        let is_news = |it: &SourceState| known.get(&it.source.id) != Some(&it.reindexing.newest_order());
        // Sources begin their last pass one by one, and a new round for each would count all the others again.
        if unfinished(&snapshot).any(|it| is_news(it) && it.reindexing.last_pass().is_none())
            || survey::is_awaited(&snapshot)
            || !node.catalog.owns(DUTY)
            || running.should_retry_stalled()
        {
            return Ok(());
        }
        // A source's answers are in doubt until it is done, so it does not wait for the others.
        let to_count = unfinished(&snapshot).find(|it| is_news(it) || it.reindexing.is_counted_off());
        if let Some(id) = to_count.map(|it| it.source.id) {
            let ledger = node.catalog.confirmed_ledger().await?;
            if let Some(state) = unfinished(ledger.snapshot()).find(|it| it.source.id == id) {
                known.insert(id, state.reindexing.newest_order());
                count(node, &ledger, state, &mut queue).await?;
            }
        }
        if running.has_room() && !queue.is_empty() && merges_keep_up(&snapshot) {
            let step = queue.take(&node.catalog.ledger(), FILES_PER_STEP, running.stalled()).await?;
            for (source, entries) in step {
                let task = |entry: &FileEntry| Task::of(entry.file.clone(), Reason::reindex(entry));
                running.start(source, entries.iter().map(task).collect(), async {});
            }
        } else if running.is_empty() && queue.is_empty() {
            return Ok(());
        } else {
            running.next().await;
        }
    }
}

/// Every node holds the lists of replaced files, and merges set about them at half of this.
fn merges_keep_up(snapshot: &Snapshot) -> bool {
    let mergeable = snapshot.segments().filter(|segment| segment.damaged.is_none());
    mergeable.map(|segment| segment.hidden.len()).sum::<usize>() < 2 * Segment::HIDDEN_FILES_IN_ALL
}

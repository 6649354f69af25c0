//! One pass over the files of the damaged segments, newest first, and the commits that tell how far it has come.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use spoor_catalog::{
    CatalogError, Command, FileEntry, Lead, Ledger, RegisterUpdate, Segment, SourceState, Unrebuilt,
};
use spoor_model::{Reading, SegmentId, SourceId, TimeRange};
use tokio::time::Instant;

use super::SURVEY_SHARE;
use super::damage::{Damage, Held, LOOKUPS_AT_ONCE, retained_time};
use super::examine::{SEGMENTS_PER_COMMIT, is_missing};
use super::remaining::{OrderId, Remaining};
use crate::Error;
use crate::certainty::LASTING_REGISTERS;
use crate::node::Node;
use crate::reindex::{ALL_KEYS, FILES_PER_STEP, Orders, Queue};
use crate::task::{Reason, Task};

const REPORT_EVERY: Duration = Duration::from_secs(1);

struct Round<'a> {
    node: &'a Arc<Node>,
    damage: &'a Damage,
    queue: Queue<'a>,
    running: Orders<(OrderId, Result<Vec<Held>, CatalogError>)>,
    remaining: Remaining,
    /// By source, the times of the files of which the damaged segments may hold copies.
    copies: BTreeMap<SourceId, TimeRange>,
    /// Those of which some objects are left.
    partly_there: BTreeSet<SegmentId>,
}

/// `should_end` is asked every second, with how long the ledger took to read. That is also what it gives.
pub(super) async fn run<F: Future<Output = bool>>(
    node: &Arc<Node>,
    damage: &Damage,
    should_end: impl Fn(Duration) -> F,
) -> Result<Duration, Error> {
    let (began, copies) = (Instant::now(), Mutex::new(BTreeMap::<_, TimeRange>::new()));
    let if_due = |state: &SourceState, entry: &FileEntry| {
        let until = damage.may_hold_until(state, entry)?;
        // 0.1.0 and 0.2.0 noted no copies in the ledger.
        if entry.facts.copied || entry.facts.reading == Reading::default() {
            let time = retained_time(state, entry);
            copies.lock().entry(state.source.id).and_modify(|it| *it = it.hull(time)).or_insert(time);
        }
        Some(until)
    };
    let mut queue = Queue::new(&if_due);
    survey(&mut queue, &node.catalog.confirmed_ledger().await?, damage).await?;
    let last_commit = |state: &SourceState| state.totals.last_published.map_or(0, |at| at.0.unsigned_abs());
    let (running, copies) = (Orders::new(node.clone(), last_commit), copies.lock().clone());
    let (remaining, partly_there) = Default::default();
    let mut round = Round { node, damage, queue, running, remaining, copies, partly_there };
    let (surveyed_in, mut reported) = (began.elapsed(), Instant::now());
    let mut retired = reported;
    while !(round.queue.is_empty() && round.running.is_empty()) {
        round.step().await?;
        if reported.elapsed() >= REPORT_EVERY {
            if should_end(surveyed_in).await {
                break;
            }
            let done = round.report().await?;
            if !done.is_empty() && retired.elapsed() >= surveyed_in * SURVEY_SHARE {
                round.retire(done).await?;
                retired = Instant::now();
            }
            round.bound_hidden_files().await?;
            reported = Instant::now();
        }
    }
    let done = round.report().await?;
    round.retire(done).await.map(|()| surveyed_in)
}

async fn survey(queue: &mut Queue<'_>, ledger: &Ledger, damage: &Damage) -> Result<(), Error> {
    for (source, bounds) in &damage.sources {
        let Some(state) = ledger.snapshot().source(*source) else { continue };
        if bounds.has_unnamed_files {
            queue.survey(ledger, state, ALL_KEYS).await?;
        } else if let Some((first, last)) = &bounds.names {
            queue.survey(ledger, state, (Included(first), Excluded(&Queue::key_after(last)))).await?;
        }
    }
    Ok(())
}

impl Round<'_> {
    async fn step(&mut self) -> Result<(), Error> {
        let Some(queued_until) = self.queue.newest().filter(|_| self.running.has_room()) else {
            if let Some((order, not_replaced)) = self.running.next().await {
                self.remaining.end(order, &not_replaced?);
            }
            return Ok(());
        };
        self.running.stalled().iter().for_each(|source| self.remaining.leave_out(*source, queued_until));
        let ledger = self.node.catalog.ledger();
        for (source, entries) in self.queue.take(&ledger, FILES_PER_STEP, self.running.stalled()).await? {
            let files = self.damage.held(&ledger, entries).await?;
            if !files.is_empty() {
                let task = |Held { entry, .. }: &Held| Task::of(entry.file.clone(), Reason::rebuild(entry));
                let (tasks, order) = (files.iter().map(task).collect(), self.remaining.begin(&files));
                let node = self.node.clone();
                self.running.start(source, tasks, async move { (order, not_replaced(&node, files).await) });
            }
        }
        Ok(())
    }

    /// Narrows the gaps of the segments, and gives those that are done.
    async fn report(&self) -> Result<BTreeSet<SegmentId>, Error> {
        let (snapshot, mut done, mut narrowed) = (self.node.catalog.latest(), BTreeSet::new(), Vec::new());
        for segment in self.damage.segments.keys().filter_map(|id| snapshot.segment(*id)) {
            let (id, now) = (segment.meta.id, self.remaining.of(&segment.meta, self.queue.newest()));
            if now == Unrebuilt::NOTHING {
                done.insert(id);
            } else if now != Unrebuilt::ALL {
                // An earlier round may have come further, and what it said stays true.
                let known = snapshot.unrebuilt(segment);
                narrowed
                    .extend((now != known && now.before <= known.before).then(|| now.update(&snapshot, id)));
            }
        }
        commit_registers(self.node, narrowed).await?;
        Ok(done)
    }

    /// Drops those to which no entry leads any more. The catalog cannot tell what a segment holds, and the round's own
    /// account is of a ledger that changed meanwhile, so the ledger is read once more.
    async fn retire(&self, mut done: BTreeSet<SegmentId>) -> Result<(), Error> {
        if done.is_empty() {
            return forget_rebuilt(self.node).await;
        }
        let (ledger, damage) = (self.node.catalog.confirmed_ledger().await?, self.damage);
        let if_due = |state: &SourceState, entry: &FileEntry| damage.may_hold_until(state, entry);
        let mut left = Queue::new(&if_due);
        survey(&mut left, &ledger, damage).await?;
        let earliest = done.iter().map(|id| damage.segments[id].meta.time.from).min();
        while left.newest() > earliest {
            for entries in left.take(&ledger, FILES_PER_STEP, &BTreeSet::new()).await?.into_values() {
                let held = damage.held(&ledger, entries).await?;
                held.iter().flat_map(|file| &file.holders).for_each(|(id, _)| _ = done.remove(id));
            }
        }
        for inputs in Vec::from_iter(done).chunks(SEGMENTS_PER_COMMIT) {
            let retire = Command::Merge { inputs: inputs.to_vec(), output: None, dropped: Vec::new() };
            self.node.catalog.commit(retire).await?;
            inputs.iter().for_each(|id| tracing::info!(segment = %id, "a damaged segment has been replaced"));
        }
        forget_rebuilt(self.node).await
    }

    /// A missing segment is kept as it was, in case its objects are put back. That takes a list of its replaced files
    /// on every node, so past a bound the longest is given up, unless it may hold the only copy of a line.
    async fn bound_hidden_files(&mut self) -> Result<(), Error> {
        let snapshot = self.node.catalog.latest();
        let mut damaged = Vec::from_iter(self.damage.segments.keys().filter_map(|id| snapshot.segment(*id)));
        let mut hidden: usize = damaged.iter().map(|segment| segment.hidden.len()).sum();
        damaged.retain(|segment| !segment.hidden.is_empty());
        damaged.sort_by_key(|segment| segment.hidden.len());
        while let Some(segment) = damaged.pop_if(|_| hidden > self.node.config.hidden_files_max) {
            if self.may_give_up(segment).await {
                self.node.catalog.commit(Command::MarkLost { segment: segment.meta.id }).await?;
                hidden -= segment.hidden.len();
            }
        }
        Ok(())
    }

    async fn may_give_up(&mut self, Segment { meta, .. }: &Segment) -> bool {
        let may_hold_copies =
            meta.sources.iter().filter_map(|source| self.copies.get(source)).any(|it| it.overlaps(meta.time));
        if may_hold_copies || self.partly_there.contains(&meta.id) {
            return false;
        }
        for &object in &meta.objects {
            if !is_missing(self.node, object).await {
                self.partly_there.insert(meta.id);
                return false;
            }
        }
        true
    }
}

/// An order's end says only that its files were tried, so the ledger is asked what came of each.
async fn not_replaced(node: &Node, files: Vec<Held>) -> Result<Vec<Held>, CatalogError> {
    let ledger = &node.catalog.confirmed_ledger().await?;
    let if_still_held = |file: Held| async move {
        let Held { entry: old, .. } = &file;
        let lead = Lead { name: old.name().to_owned(), stream: old.stream_id() };
        let now = ledger.follow(old.file.source, &lead).await?.filter(|it| it.file.id == old.file.id);
        let state = ledger.snapshot().source(old.file.source);
        let is_held = state.zip(now).is_some_and(|(state, now)| !retained_time(state, &now).is_empty());
        Ok(is_held.then_some(file))
    };
    let checks = stream::iter(files).map(if_still_held).buffered(LOOKUPS_AT_ONCE);
    let held: Vec<Held> = checks.try_filter_map(|file| std::future::ready(Ok(file))).try_collect().await?;
    if let Some(Held { entry, .. }) = held.first() {
        let (source, first, files) = (entry.file.source.0, entry.name(), held.len());
        tracing::warn!(source, first, files, "files of a damaged segment cannot be read as they were");
    }
    Ok(held)
}

/// Deletes what was noted of segments that have since gone.
pub(super) async fn forget_rebuilt(node: &Node) -> Result<(), Error> {
    let snapshot = node.catalog.latest();
    let is_gone = |name: &str| SegmentId::from_key(name).is_none_or(|id| snapshot.segment(id).is_none());
    let outdated = snapshot
        .registers(Unrebuilt::REGISTERS)
        .chain(snapshot.registers(LASTING_REGISTERS))
        .filter(|(name, _)| is_gone(name));
    let deletions = outdated.map(|(name, it)| RegisterUpdate::delete(name, it.version)).collect();
    commit_registers(node, deletions).await
}

pub(super) async fn commit_registers(node: &Node, updates: Vec<RegisterUpdate>) -> Result<(), Error> {
    for registers in updates.chunks(SEGMENTS_PER_COMMIT) {
        node.catalog.commit(Command::Transact { registers: registers.to_vec(), alerts: Vec::new() }).await?;
    }
    Ok(())
}

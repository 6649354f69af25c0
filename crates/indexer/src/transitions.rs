//! Carries out the changes of settings that take a full listing, and ends the gap that answers have meanwhile: a longer
//! retention, whose two steps the catalog's `RestorationStep` explains, and the division of an earlier release's nested pair.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, CommitError, Ledger, Refusal, RestorationStep, Segment, SourceState};
use spoor_model::{FileId, FileRef, SourceId};
use spoor_segment::SegmentReader;
use spoor_store::Reader;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Error;
use crate::certainty::report;
use crate::discovery::{Order, order};
use crate::node::Node;
use crate::readable::is_damage;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
const LOOKUPS_AT_ONCE: usize = 64;

/// Sees to the sources whose duty this node has. One may take days, so they run side by side.
pub(crate) async fn run(node: Arc<Node>) {
    let (mut running, mut busy) = (JoinSet::new(), HashSet::new());
    loop {
        sleep(LOOK_EVERY).await;
        while let Some(ended) = running.try_join_next() {
            busy.remove(&ended.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())));
        }
        for state in node.catalog.latest().sources().filter(|state| is_changing(state)) {
            let (node, source) = (node.clone(), state.source.clone());
            let duty = format!("restore/{}", source.id.0);
            if node.catalog.owns(&duty) && busy.insert(source.id) {
                running.spawn(async move {
                    if node.catalog.do_round(&duty, finish(&node, source.id)).await.is_none() {
                        sleep(PAUSE_AFTER_FAILURE).await;
                    }
                    source.id
                });
            }
        }
    }
}

fn is_changing(state: &SourceState) -> bool {
    state.dividing_since.is_some()
        || state.reindexing.unredated().is_some()
        || matches!(state.restoration_step(), Some(RestorationStep::Hiding | RestorationStep::Reading))
}

/// Any number may run at once.
pub(crate) async fn finish(node: &Node, source: SourceId) -> Result<(), Error> {
    crate::reindex::redate(node, source).await?;
    restore(node, source).await?;
    divide(node, source).await
}

/// Returns once the source no longer shows the files that it had in common with one within it.
async fn divide(node: &Node, source: SourceId) -> Result<(), Error> {
    let snapshot = node.catalog.latest();
    let Some(since) = snapshot.source(source).and_then(|state| state.dividing_since) else { return Ok(()) };
    if let Some(parent) = snapshot.source(source).and_then(|state| snapshot.handing_over_to(state)) {
        if crate::handover::finish(node, &parent.source, source).await? {
            node.catalog.commit(Command::EndDividing { source, since }).await?;
            // It forgets the failures that the new source has read past.
            order(node, parent.source.id, Order::Settle).await?;
        }
        return Ok(());
    }
    // Its listing has the inner sources read their twins again, which takes its entries.
    order(node, source, Order::Settle).await?;
    let pairs = snapshot.overlaps().into_iter().filter(|pair| pair.outer.source.id == source);
    for inner in Vec::from_iter(pairs.map(|pair| pair.inner.source.id)) {
        order(node, inner, Order::Settle).await?;
    }
    node.catalog.commit(Command::EndDividing { source, since }).await?;
    Ok(())
}

/// Returns once the source has all the lines within its retention that can be read.
async fn restore(node: &Node, source: SourceId) -> Result<(), Error> {
    loop {
        let ledger = node.catalog.ledger();
        let Some(state) = ledger.snapshot().source(source).cloned() else { return Ok(()) };
        let command = match state.restoration_step() {
            None | Some(RestorationStep::Done(_)) => return Ok(()),
            Some(RestorationStep::Hiding) => match hide_expired_files(node, &ledger, &state).await? {
                Some(command) => command,
                None => {
                    sleep(LOOK_EVERY).await;
                    continue;
                }
            },
            Some(RestorationStep::Reading) => {
                drop(ledger);
                order(node, source, Order::Settle).await?;
                let mut snapshots = node.catalog.changes();
                let _ =
                    snapshots.wait_for(|it| it.source(source).is_none_or(|it| it.files_ordered() == 0)).await;
                Command::EndRestoration { source, bound_moved_back: state.bound_moved_back }
            }
        };
        match node.catalog.commit(command).await {
            Ok(_) | Err(CommitError::Refused(Refusal::SegmentGone(_) | Refusal::SourceChanged(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// `None` while a segment that cannot be read is being rebuilt. It may prove sound or be put back, and would then show its
/// expired files beside their new reading.
async fn hide_expired_files(
    node: &Node,
    ledger: &Ledger,
    state: &SourceState,
) -> Result<Option<Command>, Error> {
    let (source, mut expired) = (state.source.id, Vec::new());
    let may_hold_some =
        |it: &&Segment| it.meta.sources.contains(&source) && it.meta.time.from < state.retained_from;
    let mut segments =
        Vec::from_iter(ledger.snapshot().segments().filter(may_hold_some).filter(|it| !it.is_lost()));
    segments.sort_by_key(|it| it.damaged.is_none());
    for segment in segments {
        let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta);
        match async { reader?.files().await }.await {
            Ok(files) => expired.push((segment.meta.id, unlisted(ledger, source, segment, files).await?)),
            Err(error) if is_damage(&error) && ledger.snapshot().unrebuilt(segment).all_were_tried() => {
                return Err(Error::Unavailable(format!(
                    "the longer retention of `{}` waits for a damaged segment: bring back or dismiss its unreadable files",
                    state.source.name
                )));
            }
            Err(error) if is_damage(&error) => {
                return report(node, segment.meta.id, &error).await.map(|()| None);
            }
            Err(error) => return Err(Error::unavailable(error)),
        }
    }
    expired.retain(|(_, files)| !files.is_empty());
    Ok(Some(Command::MoveBoundBack { source, bound_moved_back: state.bound_moved_back, expired }))
}

/// Those of the source's files in the segment that are not hidden, yet have left the ledger's lists.
async fn unlisted(
    ledger: &Ledger,
    source: SourceId,
    segment: &Segment,
    mut files: Vec<Arc<FileRef>>,
) -> Result<Vec<FileId>, Error> {
    let hidden: HashSet<_> = segment.hidden.iter().collect();
    files.retain(|file| file.source == source && !hidden.contains(&file.id));
    let if_unlisted = |file: Arc<FileRef>| async move {
        let is_listed = ledger.entry_of(&file).await?.is_some_and(|entry| entry.is_listed());
        Ok((!is_listed).then_some(file.id))
    };
    let judged = stream::iter(files).map(if_unlisted).buffered(LOOKUPS_AT_ONCE);
    judged.try_filter_map(|file| std::future::ready(Ok(file))).try_collect().await
}

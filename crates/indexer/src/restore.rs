//! Brings a source's expired lines back once its retention is longer. The catalog's `RestorationStep` says why that takes
//! two steps.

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
use crate::discovery::{Order, order};
use crate::node::Node;
use crate::readable::is_damage;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKUPS_AT_ONCE: usize = 64;

/// Sees to the restorations of the sources whose duty this node has. One may take days, so they run side by side.
pub(crate) async fn run(node: Arc<Node>) {
    let (mut running, mut busy) = (JoinSet::new(), HashSet::new());
    loop {
        sleep(LOOK_EVERY).await;
        while let Some(ended) = running.try_join_next() {
            busy.remove(&ended.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())));
        }
        for state in node.catalog.latest().sources().filter(|state| is_restoring(state)) {
            let (node, source) = (node.clone(), state.source.clone());
            if node.catalog.owns(&format!("restore/{}", source.id.0)) && busy.insert(source.id) {
                running.spawn(async move {
                    if let Err(error) = restore(&node, source.id).await {
                        tracing::warn!(source = source.name, %error, "cannot bring back expired lines yet");
                    }
                    source.id
                });
            }
        }
    }
}

fn is_restoring(state: &SourceState) -> bool {
    matches!(state.restoration_step(), Some(RestorationStep::Hiding | RestorationStep::Reading))
}

/// Returns once the source has all the lines within its retention that can be read. Any number may run at once.
pub(crate) async fn restore(node: &Node, source: SourceId) -> Result<(), Error> {
    loop {
        let ledger = node.catalog.ledger();
        let Some(state) = ledger.snapshot().source(source).cloned() else { return Ok(()) };
        let command = match state.restoration_step() {
            None | Some(RestorationStep::Done(_)) => return Ok(()),
            Some(RestorationStep::Hiding) => hide_expired_files(node, &ledger, &state).await?,
            Some(RestorationStep::Reading) => {
                drop(ledger);
                order(node, source, Order::Settle).await?;
                let mut snapshots = node.catalog.changes();
                let _ = snapshots
                    .wait_for(|it| it.source(source).is_none_or(|it| it.files_to_reindex() == 0))
                    .await;
                Command::EndRestoration { source, bound_moved_back: state.bound_moved_back }
            }
        };
        match node.catalog.commit(command).await {
            Ok(_) | Err(CommitError::Refused(Refusal::SegmentGone(_) | Refusal::SourceChanged(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

async fn hide_expired_files(node: &Node, ledger: &Ledger, state: &SourceState) -> Result<Command, Error> {
    let (source, mut expired, mut commands) = (state.source.id, Vec::new(), Vec::new());
    let may_hold_some =
        |it: &&Segment| it.meta.sources.contains(&source) && it.meta.time.from < state.retained_from;
    for segment in ledger.snapshot().segments().filter(may_hold_some) {
        let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta);
        match async { reader?.files().await }.await {
            Ok(files) => expired.push((segment.meta.id, unlisted(ledger, source, segment, files).await?)),
            // It is rebuilt from the files that the ledger lists, and so without the expired ones.
            Err(error) if is_damage(&error) => {
                commands.push(Command::MarkDamaged { segment: segment.meta.id, cause: error.to_string() })
            }
            Err(error) => return Err(Error::unavailable(error)),
        }
    }
    expired.retain(|(_, files)| !files.is_empty());
    commands.push(Command::MoveBoundBack { source, bound_moved_back: state.bound_moved_back, expired });
    Ok(Command::Together(commands))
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

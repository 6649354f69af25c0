//! What a change of retention means for a source's files: how many lines a shorter one would take, and the steps that
//! bring lines back under a longer one. The catalog's `Restoration` says why there are two.

use std::collections::HashSet;
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Command, CommitError, FileEntry, FileOutcome, Ledger, Refusal, RestorationStep, Segment, SourceState,
};
use spoor_model::{FileId, FileRef, SourceId, SourceSettings, TimeRange, Timestamp};
use spoor_segment::SegmentReader;
use spoor_store::Reader;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::discovery::{Order, order};
use crate::node::Node;
use crate::readable::is_damage;
use crate::{Error, Indexer};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKUPS_AT_ONCE: usize = 64;
/// Enough to go through the files of all but the largest sources.
const COUNT_PATIENCE: Duration = Duration::from_secs(5);

/// What a shorter retention would take from a source at once.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub before: Timestamp,
    /// An estimate. `None` if the source has too many files to count them now.
    pub records: Option<u64>,
    pub of_records: u64,
}

impl Indexer {
    /// `None` unless these settings shorten the source's retention.
    pub async fn expiry_under(
        &self,
        source: SourceId,
        settings: &SourceSettings,
    ) -> Result<Option<Expiry>, Error> {
        let ledger = self.node.catalog.confirmed_ledger().await?;
        let Some(state) = ledger.snapshot().source(source) else { return Ok(None) };
        let (now, mut changed) = (self.node.environment.now(), state.clone());
        Arc::make_mut(&mut changed.source).settings = settings.clone();
        let lost = TimeRange { from: state.bound_at(now), to: changed.bound_at(now) };
        if lost.is_empty() {
            return Ok(None);
        }
        let add = async |sum: u64, entry: FileEntry| Ok(sum + records_within(&entry, lost));
        let count = ledger.files(source, (Unbounded, Unbounded)).try_fold(0, add);
        let records = timeout(COUNT_PATIENCE, count).await.ok().transpose()?;
        Ok(Some(Expiry { before: lost.to, records, of_records: state.totals.records }))
    }
}

/// As if the file's records were spread evenly over its times.
fn records_within(entry: &FileEntry, range: TimeRange) -> u64 {
    match entry.outcome {
        FileOutcome::Indexed { records, time, .. } if time.overlaps(range) => {
            let length = |time: TimeRange| time.to.since(time.from);
            (records as f64 * length(time.intersect(range)).div_duration_f64(length(time))).round() as u64
        }
        _ => 0,
    }
}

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

//! The duty of adding new alerts to the index of IDs. It runs behind the commits, so no alert waits for it.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, Ledger, RecordedBatch};
use spoor_model::ObjectKind;

use super::index::{Index, REGISTER, split};
use super::run::{Entry, Run, Shard, key_of};
use crate::batch::{READ_AHEAD, batch_at, sections_of};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};

const INTERVAL: Duration = Duration::from_secs(10);
const BATCHES_PER_ROUND: usize = 2_000;
const ENTRIES_PER_ROUND: usize = 500_000;
/// Beyond so many the index stands still, and lookups read the later batches themselves.
const MOST_UNREAD: usize = 100_000;

pub(crate) async fn run(backend: &Backend) {
    let mut first_retry = 0;
    loop {
        tokio::time::sleep(INTERVAL).await;
        while backend.catalog.owns(REGISTER)
            && backend.catalog.do_round(REGISTER, round(backend, first_retry)).await == Some(true)
        {}
        first_retry += READ_AHEAD;
    }
}

/// Whether there is more to do at once.
async fn round(backend: &Backend, first_retry: usize) -> Result<bool> {
    let ledger = backend.catalog.ledger();
    let mut index = Index::of(ledger.snapshot())?;
    let mut entries = retry_unread(backend, &ledger, &mut index, first_retry).await?;
    let before = index.through;
    let batches = ledger.alert_batches(before).take(BATCHES_PER_ROUND).err_into();
    let mut reads = batches.map_ok(|batch| read(backend, batch)).try_buffered(READ_AHEAD).boxed();
    while entries.len() < ENTRIES_PER_ROUND
        && index.unread.len() < MOST_UNREAD
        && let Some((position, found)) = reads.try_next().await?
    {
        match found {
            Some(found) => entries.extend(found),
            None => index.unread.push(position),
        }
        index.through = position;
    }
    drop(reads);
    if entries.is_empty() && index.through == before {
        return Ok(false);
    }
    match add(backend, &mut index, entries).await {
        Err(AlertsError::Damaged(cause)) => discard(backend, &index, &cause).await.map(|()| false),
        Err(error) => Err(error),
        Ok(()) => {
            let is_saved = backend.transact(vec![index.update()], Vec::new()).await?.is_some();
            Ok(is_saved && index.through < ledger.snapshot().alert_position())
        }
    }
}

pub(super) async fn discard(backend: &Backend, index: &Index, cause: &str) -> Result<()> {
    if backend.transact(vec![index.discarded().update()], Vec::new()).await?.is_some() {
        tracing::warn!(cause, "the index of alerts' IDs is damaged, and will be made again");
    }
    Ok(())
}

async fn retry_unread(
    backend: &Backend,
    ledger: &Ledger,
    index: &mut Index,
    first: usize,
) -> Result<Vec<Entry>> {
    let count = index.unread.len();
    let due = Vec::from_iter((first..first + count.min(READ_AHEAD)).map(|at| index.unread[at % count]));
    let retry = async |position| match batch_at(ledger, position).await? {
        Some(batch) => read(backend, batch).await,
        None => Ok((position, None)),
    };
    let tried: Vec<_> = stream::iter(due).map(retry).buffered(READ_AHEAD).boxed().try_collect().await?;
    let mut entries = Vec::new();
    for (position, found) in tried {
        if let Some(found) = found {
            entries.extend(found);
            index.unread.retain(|it| *it != position);
        }
    }
    Ok(entries)
}

/// No entries if any of the batch's alerts cannot be read.
async fn read(backend: &Backend, batch: RecordedBatch) -> Result<(AlertPosition, Option<Vec<Entry>>)> {
    let sections = sections_of(&batch)?;
    if !sections.iter().any(|section| section.label.alerts) {
        return Ok((batch.position, Some(Vec::new())));
    }
    let entries = async {
        let room = &backend.rooms.queries;
        let _room = room.for_frames(&sections).await;
        let object = backend.read_once(ObjectKind::Alerts, batch.meta.object, None).await?;
        let mut entries = Vec::new();
        for at in sections.iter().filter(|section| section.label.alerts) {
            let ids = room.ids_in(at, &object).await?;
            entries.extend(ids.into_iter().chain([at.stand_in_id(0)]).map(|id| (key_of(id), at.place)));
        }
        Ok(entries)
    };
    match entries.await {
        Ok(entries) => Ok((batch.position, Some(entries))),
        Err(AlertsError::Damaged(_)) => Ok((batch.position, None)),
        Err(error) => Err(error),
    }
}

async fn add(backend: &Backend, index: &mut Index, entries: Vec<Entry>) -> Result<()> {
    let mut work = Vec::from_iter(Some((Shard::default(), entries)).filter(|(_, it)| !it.is_empty()));
    while let Some((shard, mut entries)) = work.pop() {
        let read = async |run: Run| {
            Ok::<_, AlertsError>((run, backend.read_once(ObjectKind::Blob, run.object, None).await?))
        };
        let inputs = index.take_inputs(shard, entries.len() as u64);
        let inputs: Vec<_> =
            stream::iter(inputs).map(read).buffered(READ_AHEAD).boxed().try_collect().await?;
        let object = backend.new_object();
        let merge = move || {
            for (run, bytes) in inputs {
                entries.extend(run.all_entries(&bytes)?);
            }
            entries.sort_unstable();
            Ok::<_, AlertsError>(match split(shard, &entries) {
                Some(parts) => Merged::Split(parts),
                None => Merged::Written(Run::write(object, shard, &entries)),
            })
        };
        match compute(merge).await?? {
            Merged::Split(parts) => work.extend(parts),
            Merged::Written((run, bytes)) => {
                backend.upload(ObjectKind::Blob, object, bytes.into()).await?;
                index.runs.push(run);
            }
        }
    }
    Ok(())
}

enum Merged {
    Written((Run, Vec<u8>)),
    Split(Vec<(Shard, Vec<Entry>)>),
}

//! Deletes objects that nothing can name any more.
//!
//! Each deletion follows a commit that makes it safe: `Forget` for retired objects, `FenceUploads` for
//! abandoned ones. Clocks decide only when those commits are made.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Seq, Timestamp};
use spoor_store::{Path, object_path, remove_staged_files};

use crate::Context;

const DUTY: &str = "collector";
/// Its version and value pair a catalog position with the time of the last sweep.
const MARK: &str = "collector/mark";
const ROUNDS_PER_PERIOD: u32 = 8;
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// Bounds a sweep's memory at some 20 MB. The more alerts are looked up together, the more of them share a read, and
/// each step of segments or blobs goes through all that the snapshot names.
const OBJECTS_PER_STEP: usize = 100_000;

pub(crate) async fn run(context: Arc<Context>) {
    let interval = |period: Duration| (period / ROUNDS_PER_PERIOD).max(INTERVAL_MIN);
    let (grace, long_ago) = (context.config.retired_grace, AtomicU64::new(0));
    tokio::join!(
        trail(&context, &long_ago),
        context.every(interval(grace), DUTY, || collect_retired(&context, long_ago.load(Relaxed))),
        context.every(interval(context.config.orphan_age), DUTY, || collect_orphans(&context)),
    );
}

/// Keeps `long_ago` at a commit that this node saw at least the grace period ago. A commit's own time is the
/// leader's, whose clock may be ahead, which would stop collection, or behind, which would cut the grace.
async fn trail(context: &Context, long_ago: &AtomicU64) {
    loop {
        let seq = context.catalog.latest().seq();
        tokio::time::sleep(context.config.retired_grace.max(INTERVAL_MIN)).await;
        long_ago.store(seq, Relaxed);
    }
}

async fn collect_retired(context: &Context, long_ago: Seq) -> Result<()> {
    let snapshot = context.catalog.latest();
    let ripe = snapshot.retired().take_while(|retired| retired.seq <= long_ago);
    let Some(ripe) = ripe.last() else {
        return Ok(());
    };
    let Some(oldest_pin) = context.catalog.oldest_pin().await else { return Ok(()) };
    let through = ripe.seq.min(oldest_pin);
    let forgotten = snapshot.retired().take_while(|retired| retired.seq <= through);
    let paths: Vec<_> = forgotten
        .flat_map(|retired| retired.objects.iter().map(|id| object_path(&id.key(retired.kind))))
        .collect();
    if paths.is_empty() {
        return Ok(());
    }
    assert_none_is_live(&snapshot, through);
    context.catalog.commit(Command::Forget { through }).await?;
    // Whatever a failure leaves behind here is an orphan, and the sweep finds it.
    delete(context, paths).await
}

fn assert_none_is_live(snapshot: &Snapshot, through: Seq) {
    let forgotten = snapshot.retired().take_while(|retired| retired.seq <= through);
    let doomed: HashSet<_> = forgotten.flat_map(|retired| &retired.objects).collect();
    let live = snapshot.segments().flat_map(|segment| &segment.meta.objects).find(|id| doomed.contains(id));
    assert_eq!(live, None, "an object of a live segment was about to be deleted");
}

async fn collect_orphans(context: &Context) -> Result<()> {
    let (snapshot, now) = (context.catalog.latest(), context.environment.now());
    let mark = snapshot.register(MARK);
    if let Some(mark) = mark {
        let marked_at: Timestamp = postcard::from_bytes(&mark.value)?;
        // A mark from the future was set by a wrong clock, and is only replaced.
        if marked_at <= now.plus(context.config.orphan_age) {
            if now.since(marked_at) < context.config.orphan_age {
                return Ok(());
            }
            context.catalog.commit(Command::FenceUploads { born_before: mark.version }).await?;
            for kind in ObjectKind::ALL {
                sweep(context, kind).await?;
            }
            sweep_staged_files(context).await?;
        }
    }
    let value = postcard::to_stdvec(&context.environment.now())?;
    let registers = vec![RegisterUpdate::set(MARK, mark.map(|mark| mark.version), value)];
    context.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

async fn sweep(context: &Context, kind: ObjectKind) -> Result<()> {
    let listing = context.store.list(Some(&object_path(kind.folder())));
    let ids = listing.try_filter_map(async |object| Ok(ObjectId::from_key(object.location.as_ref())));
    let mut steps = std::pin::pin!(ids.try_chunks(OBJECTS_PER_STEP));
    while let Some(candidates) = steps.try_next().await.map_err(|failed| failed.1)? {
        let orphans = context.catalog.ledger().orphans(kind, &candidates).await?;
        if !orphans.is_empty() {
            tracing::info!(?kind, objects = orphans.len(), "deleting uploads that were never committed");
        }
        delete(context, orphans.into_iter().map(|id| object_path(&id.key(kind))).collect()).await?;
    }
    Ok(())
}

async fn sweep_staged_files(context: &Context) -> Result<()> {
    let Some(directory) = &context.config.directory else { return Ok(()) };
    // Only Spoor's own folders, since the directory may hold other things.
    for folder in spoor_catalog::index_folders() {
        let (folder, age) = (directory.join(folder), context.config.orphan_age);
        tokio::task::spawn_blocking(move || remove_staged_files(&folder, age)).await??;
    }
    Ok(())
}

async fn delete(context: &Context, paths: Vec<Path>) -> Result<()> {
    if paths.is_empty() {
        return Ok(());
    }
    // This fails if another catalog, or another history of this one, has come to lie at the index's URL.
    context.catalog.confirmed().await?;
    let deletions = context.store.delete_stream(stream::iter(paths).map(Ok).boxed());
    let gone = deletions.map(|result| match result {
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
        Err(error) => Err(error),
    });
    Ok(gone.try_collect().await?)
}

//! Moves segments between storage classes, as [`crate::cold_storage`] is set.
//!
//! An object keeps its name and its bytes, so a move needs no pin and no search depends on it. A segment's record is
//! written once all its objects have moved, and a move that was cut short is finished by whoever has the duty next.
//! One that meets a deletion may bring the object back, as an orphan for the collector.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::Error::NotFound;
use spoor_catalog::{Command, RegisterUpdate};
use spoor_model::{ObjectId, ObjectKind, SegmentId, SegmentMeta};
use spoor_store::{Path, StorageClasses, move_to_class, object_path};
use tokio::sync::Mutex;

use crate::Context;
use crate::class_records::{RECORDS, class_of, record_name};
use crate::cold_storage::Setting;

pub(crate) const DUTY: &str = "cold-storage";
const INTERVAL: Duration = Duration::from_secs(2);
/// The store does the work, at some seconds an object.
const OBJECTS_AT_ONCE: usize = 32;
const RECORDS_PER_ROUND: usize = 1_000;

/// What this process has seen for itself. A restored or imported catalog names classes that its objects no longer
/// have, perhaps in another store, and its nodes are always new ones.
#[derive(Default)]
struct Verified {
    class: Option<&'static str>,
    segments: BTreeSet<SegmentId>,
}

pub(crate) async fn run(context: Arc<Context>) {
    let verified = Mutex::new(Verified::default());
    let round = || async {
        let verified = &mut *verified.lock().await;
        drop_false_records(&context, &mut verified.segments).await?;
        move_due_segments(&context, verified).await
    };
    context.every(INTERVAL, DUTY, round).await;
}

fn path_of(object: ObjectId) -> Path {
    object_path(&object.key(ObjectKind::Segment))
}

async fn drop_false_records(context: &Context, verified: &mut BTreeSet<SegmentId>) -> Result<()> {
    let snapshot = context.catalog.latest();
    verified.retain(|id| snapshot.segment(*id).is_some());
    let (mut kept, mut asked) = (BTreeSet::new(), 0);
    for meta in Vec::from_iter(snapshot.segments().map(|segment| &segment.meta)) {
        let (Some(recorded), Some(classes)) = (class_of(&snapshot, meta.id), &context.config.storage_classes)
        else {
            continue;
        };
        if !verified.contains(&meta.id)
            && asked < RECORDS_PER_ROUND
            && let Some(&object) = meta.objects.last()
        {
            asked += 1;
            match classes.class_of(&path_of(object)).await {
                Ok(class) if class == recorded => verified.insert(meta.id),
                Ok(_) | Err(NotFound { .. }) => continue,
                Err(error) => return Err(error.into()),
            };
        }
        kept.insert(record_name(meta.id));
    }
    let others =
        snapshot.registers(RECORDS).filter(|(name, _)| !kept.contains(*name)).take(RECORDS_PER_ROUND);
    let deletions = others.map(|(name, record)| RegisterUpdate::delete(name, record.version)).collect();
    commit(context, deletions).await
}

async fn move_due_segments(context: &Context, verified: &mut Verified) -> Result<()> {
    let Context { catalog, config, environment, store, .. } = context;
    let snapshot = catalog.latest();
    let setting = Setting::of(&snapshot);
    let Some(class) = &setting.class else { return Ok(()) };
    let (classes, class) = config.storage_class(class).map_err(anyhow::Error::msg)?;
    let mut due = config.due_to_move(&snapshot, environment.now());
    let Some(first) = (environment.random() as usize).checked_rem(due.len()) else { return Ok(()) };
    if verified.class != Some(class) {
        config.try_storage_class(store, environment, snapshot.seq(), class).await?;
        verified.class = Some(class);
    }
    // A failure ends the round, so no segment may always be the first.
    due.rotate_left(first);
    for meta in due {
        let latest = catalog.latest();
        if !catalog.owns(DUTY) || Setting::of(&latest) != setting {
            break;
        }
        if latest.segment(meta.id).is_some() && move_segment(context, classes, &meta, class).await? {
            verified.segments.insert(meta.id);
        }
    }
    Ok(())
}

/// False if an object is missing. A restore may yet bring it, and damage is for its readers to report.
async fn move_segment(
    context: &Context,
    classes: &dyn StorageClasses,
    meta: &SegmentMeta,
    class: &'static str,
) -> Result<bool> {
    let move_one = |object| async move { move_to_class(classes, &path_of(object), class).await };
    match stream::iter(meta.objects.clone()).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, move_one).await
    {
        Err(NotFound { .. }) => return Ok(false),
        moved => moved?,
    }
    let name = record_name(meta.id);
    let version = context.catalog.latest().register(&name).map(|record| record.version);
    let update = match class == classes.names()[0] {
        true => version.map(|version| RegisterUpdate::delete(name, version)),
        false => Some(RegisterUpdate::set(name, version, class)),
    };
    commit(context, update.into_iter().collect()).await?;
    tracing::info!(segment = %meta.id, class, index_bytes = meta.index_bytes, "moved to another storage class");
    Ok(true)
}

async fn commit(context: &Context, registers: Vec<RegisterUpdate>) -> Result<()> {
    if !registers.is_empty() {
        context.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).boxed().await?;
    }
    Ok(())
}

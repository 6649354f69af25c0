//! Moves holdings between storage classes, as [`crate::cold_storage`] is set.
//!
//! An object keeps its name and its bytes, so a move needs no pin and no search depends on it. A holding's record marks
//! it as moving until all its objects have moved. Whoever has the duty next takes it to the class that is wanted then.
//! One that meets a deletion may bring the object back, as an orphan for the collector.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::Error::NotFound;
use spoor_catalog::{Command, RegisterUpdate, SEVENTH};
use spoor_store::{StorageClasses, move_to_class};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::Context;
use crate::class_records::{ClassRecord, RECORDS, SETTING};
use crate::cold_storage::Setting;
use crate::holding::Holding;

pub(crate) const DUTY: &str = "cold-storage";
const INTERVAL: Duration = Duration::from_secs(2);
/// A round goes through all segments and routers, so one that finds nothing to do is not repeated at once.
const REST_MAX: Duration = Duration::from_mins(5);
/// The store does the work, at some seconds an object.
const OBJECTS_AT_ONCE: usize = 32;
const RECORDS_PER_ROUND: usize = 1_000;

/// What this process has seen for itself. A restored or imported catalog names classes that its objects no longer
/// have, perhaps in another store, and its nodes are always new ones.
#[derive(Default)]
struct Verified {
    classes: BTreeSet<&'static str>,
    records: BTreeSet<String>,
    /// When there was last nothing to do, and under which setting.
    idle: Option<(Instant, Setting)>,
}

pub(crate) async fn run(context: Arc<Context>) {
    let verified = Mutex::new(Verified::default());
    context.every(INTERVAL, DUTY, || async { round(&context, &mut *verified.lock().await).await }).await;
}

async fn round(context: &Context, verified: &mut Verified) -> Result<()> {
    let snapshot = context.catalog.latest();
    let setting = Setting::of(&snapshot);
    let rest = REST_MAX.min(Duration::from_secs(setting.after_seconds));
    let is_resting =
        verified.idle.as_ref().is_some_and(|(since, then)| since.elapsed() < rest && *then == setting);
    if is_resting || snapshot.register(SETTING).is_none() {
        return Ok(());
    }
    let checked = drop_false_records(context, &mut verified.records).await?;
    let moved = move_what_is_due(context, verified).await?;
    verified.idle = (checked + moved == 0).then(|| (Instant::now(), setting));
    Ok(())
}

/// Gives how many it checked or dropped.
async fn drop_false_records(context: &Context, verified: &mut BTreeSet<String>) -> Result<usize> {
    let snapshot = context.catalog.latest();
    verified.retain(|name| snapshot.register(name).is_some());
    let (mut kept, mut asked) = (BTreeSet::new(), 0);
    for holding in Vec::from_iter(Holding::all_in(&snapshot)) {
        let (Some(record), Some(classes)) = (holding.record(&snapshot), &context.config.storage_classes)
        else {
            continue;
        };
        let name = holding.record_name();
        if !record.is_moving && !verified.contains(&name) && asked < RECORDS_PER_ROUND {
            asked += 1;
            if let Some(path) = holding.paths().pop() {
                match classes.class_of(&path).await {
                    Ok(class) if class == record.class => {}
                    Ok(_) | Err(NotFound { .. }) => continue,
                    Err(error) => return Err(error.into()),
                }
            }
            verified.insert(name.clone());
        }
        kept.insert(name);
    }
    let others =
        snapshot.registers(RECORDS).filter(|(name, _)| !kept.contains(*name)).take(RECORDS_PER_ROUND);
    let deletions = Vec::from_iter(others.map(|(name, record)| RegisterUpdate::delete(name, record.version)));
    let done = asked + deletions.len();
    commit(context, deletions).await.map(|()| done)
}

/// Gives how many holdings have moved.
async fn move_what_is_due(context: &Context, verified: &mut Verified) -> Result<usize> {
    let Context { catalog, config, environment, store, .. } = context;
    let snapshot = catalog.latest();
    let (setting, mut due) = (Setting::of(&snapshot), config.due_to_move(&snapshot, environment.now()));
    let Some(classes) = config.storage_classes.as_deref().filter(|_| !due.is_empty()) else { return Ok(0) };
    // A failure ends the round, so none may always be the first.
    let (first, mut moved) = (environment.random() as usize % due.len(), 0);
    due.rotate_left(first);
    for (holding, class) in due {
        let latest = catalog.latest();
        if !catalog.owns(DUTY) || Setting::of(&latest) != setting {
            break;
        }
        if !verified.classes.contains(class) {
            config.try_storage_class(store, environment, latest.seq(), class).await?;
            verified.classes.insert(class);
        }
        if holding.is_in(&latest) && move_holding(context, classes, &holding, class).await? {
            verified.records.insert(holding.record_name());
            moved += 1;
        }
    }
    Ok(moved)
}

/// False if an object is missing. A restore may yet bring it, and damage is for its readers to report.
async fn move_holding(
    context: &Context,
    classes: &dyn StorageClasses,
    holding: &Holding,
    class: &'static str,
) -> Result<bool> {
    let record = || ClassRecord {
        class: class.into(),
        since: context.environment.now(),
        bytes: holding.bytes(),
        fingerprint: holding.fingerprint(),
        is_moving: false,
    };
    let earlier = holding.record(&context.catalog.latest());
    // An earlier release would take the mark for a move that has ended.
    if context.catalog.format() >= SEVENTH
        && holding.bytes() > 0
        && earlier.as_ref().is_none_or(|it| !it.is_moving)
    {
        save_record(
            context,
            holding,
            Some(ClassRecord { is_moving: true, ..earlier.unwrap_or_else(record) }),
        )
        .await?;
    }
    let move_one = |path| async move { move_to_class(&context.store, classes, &path, class).await };
    match stream::iter(holding.paths()).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, move_one).await {
        Err(NotFound { .. }) => return Ok(false),
        moved => moved?,
    }
    save_record(context, holding, (class != classes.all()[0].name).then(record)).await?;
    tracing::info!(
        record = holding.record_name(),
        class,
        bytes = holding.bytes(),
        "moved to another storage class"
    );
    Ok(true)
}

async fn save_record(context: &Context, holding: &Holding, record: Option<ClassRecord>) -> Result<()> {
    let name = holding.record_name();
    let version = context.catalog.latest().register(&name).map(|record| record.version);
    let update = match record {
        Some(record) => Some(RegisterUpdate::set(&name, version, serde_json::to_vec(&record)?)),
        None => version.map(|version| RegisterUpdate::delete(&name, version)),
    };
    commit(context, update.into_iter().collect()).await
}

async fn commit(context: &Context, registers: Vec<RegisterUpdate>) -> Result<()> {
    if !registers.is_empty() {
        context.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).boxed().await?;
    }
    Ok(())
}

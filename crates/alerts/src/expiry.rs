//! Deletes alerts that are older than the retention, if one is set, and that nothing waits for.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use spoor_catalog::{AlertPosition, Command, ExpiredBatch, RecordedBatch, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Timestamp};
use spoor_store::{object_path, store_time};

use crate::batch::{Appendix, READ_AHEAD, SectionRef, leave_traces, sections_of};
use crate::destination::Stored;
use crate::error::{AlertsError, Result};
use crate::retention::{REGISTER, guard, retention_days};
use crate::stored::Backend;
use crate::{DeliveryState, counting, sighted, triage};

const INTERVAL: Duration = Duration::from_secs(600);
/// The clock is also read so long before each round, so that no short jump of it expires anything.
const SECOND_READING: Duration = Duration::from_secs(120);
const DAY: Duration = Duration::from_secs(86_400);
const BATCHES_PER_COMMIT: usize = 1_000;

pub(crate) async fn run(backend: &Backend) {
    let mut expired_through = 0;
    loop {
        tokio::time::sleep(INTERVAL - SECOND_READING).await;
        let latest = backend.environment.now().plus(SECOND_READING);
        tokio::time::sleep(SECOND_READING).await;
        let round = async {
            expire(backend, latest, &mut expired_through).await?;
            triage::forget(backend, expired_through).await
        };
        if backend.catalog.owns(REGISTER) {
            backend.catalog.do_round(REGISTER, round).await;
        }
    }
}

/// Keeps `expired_through` at a position up to which every batch is known to be expired.
async fn expire(backend: &Backend, latest: Timestamp, expired_through: &mut AlertPosition) -> Result<()> {
    let mut after = *expired_through;
    loop {
        let ledger = backend.catalog.ledger();
        let snapshot = ledger.snapshot();
        let Some(days) = retention_days(snapshot)? else { return Ok(()) };
        // One machine that is set to next year must not expire everything.
        let of_store = store_time(backend.store()).await;
        let of_store = of_store.map_err(|error| AlertsError::Unavailable(error.to_string()))?;
        let now = backend.environment.now().min(of_store);
        let kept_from = snapshot.credible(now.min(latest)).minus(DAY * days);
        let (readers, mut due) = (Readers::of(snapshot)?, Vec::new());
        let mut batches = ledger.alert_batches(after);
        while due.len() < BATCHES_PER_COMMIT
            && let Some(batch) = batches.try_next().await?
            && !(kept_from..=now).contains(&batch.recorded_at)
        {
            after = batch.position;
            // A fast clock dated it, so it says nothing of those that follow.
            if batch.recorded_at > now {
                continue;
            }
            if !batch.is_expired() {
                let date = Appendix::of(&batch)?.written_at;
                due.extend(readers.release(&batch)?.then_some((batch.position, batch.meta.object, date)));
            } else if ledger.keeps_alerts(batch.meta.object).await? {
                // Format 4 kept the objects of a directory's alerts, for want of traces.
                due.push((batch.position, batch.meta.object, Some(Timestamp::MIN)));
            } else if batch.position == *expired_through + 1 {
                *expired_through = batch.position;
            }
        }
        let (found, due) = (due.len(), stored_before(backend, kept_from, due).await?);
        if due.is_empty() {
            return Ok(());
        }
        let is_last = due.len() < found;
        commit(backend, snapshot, &due).await?;
        if is_last {
            return Ok(());
        }
    }
}

async fn commit(backend: &Backend, snapshot: &Snapshot, mut due: &[(AlertPosition, ObjectId)]) -> Result<()> {
    while !due.is_empty() {
        let (done, traces) = leave_traces(backend, due.iter().map(|(_, object)| *object).collect()).await?;
        let batches = due[..done].iter().map(|&(position, _)| ExpiredBatch { position, keep_object: false });
        let expire = Command::ExpireAlerts { register: guard(snapshot)?, batches: batches.collect() };
        backend.catalog.commit(Command::Together(vec![expire, traces])).await?;
        due = &due[done..];
    }
    Ok(())
}

/// The batches up to the first that is younger by the store's clock. A slow one may have recorded it.
async fn stored_before(
    backend: &Backend,
    time: Timestamp,
    batches: Vec<(AlertPosition, ObjectId, Option<Timestamp>)>,
) -> Result<Vec<(AlertPosition, ObjectId)>> {
    let backend = &backend.with_one_wait();
    let if_old = async |(batch, object, date): (AlertPosition, ObjectId, Option<Timestamp>)| {
        let is_old = date.is_some_and(|date| date < time) || is_older(backend, object, time).await?;
        Result::Ok(is_old.then_some((batch, object)))
    };
    let (mut checks, mut old) = (stream::iter(batches).map(if_old).buffered(READ_AHEAD).boxed(), Vec::new());
    while let Some(Some(batch)) = checks.try_next().await? {
        old.push(batch);
    }
    Ok(old)
}

/// By its object's date, which starts anew when the index is copied.
async fn is_older(backend: &Backend, object: ObjectId, time: Timestamp) -> Result<bool> {
    match backend.store().head(&object_path(&object.key(ObjectKind::Alerts))).await {
        Ok(meta) => Ok(Timestamp::from_millis(meta.last_modified.timestamp_millis()) < time),
        Err(object_store::Error::NotFound { .. }) => {
            match backend.read(ObjectKind::Alerts, object, Some(0..1)).await {
                Err(AlertsError::Damaged(_)) => Ok(true),
                found => found.map(|_| false),
            }
        }
        Err(error) => Err(AlertsError::Unavailable(error.to_string())),
    }
}

/// All that may still need a batch.
struct Readers {
    destinations: Vec<Stored>,
    counting: counting::Cursors,
    first_seen: sighted::Cursors,
}

impl Readers {
    fn of(snapshot: &Snapshot) -> Result<Self> {
        let (destinations, counting) = (Stored::all(snapshot)?, counting::Cursors::of(snapshot)?);
        Ok(Self { destinations, counting, first_seen: sighted::Cursors::of(snapshot)? })
    }

    fn release(&self, batch: &RecordedBatch) -> Result<bool> {
        Ok(!sections_of(batch)?.iter().any(|section| self.awaits(section)))
    }

    fn awaits(&self, section: &SectionRef) -> bool {
        let mut states =
            self.destinations.iter().filter_map(|it| it.cursor.state_of(section, &it.destination));
        self.counting.may_need(section)
            || self.first_seen.may_need(section)
            || states.any(|state| state != DeliveryState::Delivered)
    }
}

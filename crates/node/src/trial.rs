//! A *trial* is a copy of an index that must not page the original's destinations or empty its queues. That lasts until an
//! admin ends it, or an outage of the original would send all that it has held.
//!
//! A restore asks its operator. Nobody is asked about a copy that other tools make, so that is one if its first node sees
//! the original run.

use spoor_backup::Restored;
use spoor_catalog::{Catalog, Command, CommitError, Refusal, RegisterUpdate, Revival, Snapshot};

use crate::error::ApiError;

pub(crate) const NOTICE: &str = "This index is a trial copy of another. It sends no alerts and reads no queue until \
    you run `spoor take-over`.";

/// Call it before any duty starts. `original` is the URL that the index had before.
pub(crate) async fn begin_if_running(
    catalog: &Catalog,
    index_url: &str,
    original: &str,
) -> anyhow::Result<()> {
    if Restored::of(&catalog.latest()).is_some_and(|it| it.takes_over_at.as_deref() == Some(index_url)) {
        return Ok(());
    }
    let Ok(area) = spoor_store::open(original) else { return Ok(()) };
    if !catalog.latest().is_trial() && catalog.sees_a_cluster_on(area.clone()).await? {
        // Nodes that start on an emptied bucket make an empty index, which stands in for nothing.
        let there = Revival::existing(area, catalog.latest_format()).await;
        if !there.is_ok_and(|it| it.sources().all(|state| state.source.is_internal())) {
            begin(catalog).await?;
        }
    }
    Ok(())
}

async fn begin(catalog: &Catalog) -> anyhow::Result<()> {
    let registers = vec![RegisterUpdate::set(Snapshot::TRIAL, None, "")];
    match catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
        // Another node was first.
        Err(CommitError::Refused(Refusal::RegisterChanged(_))) => Ok(catalog.confirmed().await.map(drop)?),
        committed => Ok(committed.map(drop)?),
    }
}

pub(crate) async fn end(catalog: &Catalog) -> Result<(), ApiError> {
    if let Some(register) = catalog.confirmed().await?.register(Snapshot::TRIAL) {
        let registers = vec![RegisterUpdate::delete(Snapshot::TRIAL, register.version)];
        catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    }
    Ok(())
}

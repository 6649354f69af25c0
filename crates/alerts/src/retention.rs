//! For how long alerts are kept.

use spoor_catalog::{RegisterUpdate, Snapshot};

use crate::error::{AlertsError, Result};
use crate::stored::{Backend, decode, encode};

pub(crate) const REGISTER: &str = "alert-retention";

// Off by default, because an upgrade must delete nothing. It frees all but a few dozen bytes of each expired batch;
// the total was not measured. Set it when alerts take too much room, or may not be kept. See
// journal/alert-delivery.md.
pub(crate) fn retention_days(snapshot: &Snapshot) -> Result<Option<u32>> {
    snapshot.register(REGISTER).map_or(Ok(None), |register| decode(&register.value))
}

fn update(snapshot: &Snapshot, days: Option<u32>) -> RegisterUpdate {
    RegisterUpdate::set(REGISTER, snapshot.register(REGISTER).map(|register| register.version), encode(&days))
}

/// Changes nothing, but of two commits that carry it from one snapshot only one succeeds. So no batch
/// expires that a new destination has counted, or that a longer retention was meant to keep.
pub(crate) fn guard(snapshot: &Snapshot) -> Result<RegisterUpdate> {
    Ok(update(snapshot, retention_days(snapshot)?))
}

pub(crate) async fn set_retention_days(backend: &Backend, days: Option<u32>) -> Result<()> {
    if days == Some(0) {
        return Err(AlertsError::Invalid("a retention of 0 days would keep nothing".to_owned()));
    }
    while backend
        .transact(vec![update(&*backend.catalog.confirmed().await?, days)], Vec::new())
        .await?
        .is_none()
    {}
    Ok(())
}

//! The changes that are not in the pages yet, each in a register of its own. Its version is its place in their order.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Command, RegisterUpdate, Snapshot};
use spoor_model::Seq;

use super::event::TriageEvent;
use crate::batch::Place;
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, decode, encode};

pub(super) const PREFIX: &str = "triage-log/";
/// So many fit in a register. A larger change takes several.
const RUNS_MAX: usize = 20_000;
/// Every node holds them all, so changes are refused if folding has stopped for so long.
const REGISTERS_MAX: usize = 20_000;
const BYTES_MAX: usize = 32 << 20;

/// Some consecutive alerts of a section.
pub(super) type Run = (Place, Range<usize>);

#[derive(Serialize, Deserialize)]
pub(super) struct LoggedChange {
    /// None erases the comments that the alerts have so far.
    pub event: Option<TriageEvent>,
    /// In order.
    pub runs: Vec<Run>,
}

pub(super) fn append(
    backend: &Backend,
    alerts: &BTreeSet<(Place, usize)>,
    event: Option<TriageEvent>,
) -> Command {
    let alerts = Vec::from_iter(alerts.iter().copied());
    let runs =
        alerts.chunk_by(|a, b| (a.0, a.1 + 1) == *b).map(|run| (run[0].0, run[0].1..run[0].1 + run.len()));
    let register = |runs: &[Run]| {
        let name = format!("{PREFIX}{:016x}", backend.environment.random());
        RegisterUpdate::set(name, None, encode(&LoggedChange { event: event.clone(), runs: runs.to_vec() }))
    };
    let registers = Vec::from_iter(runs).chunks(RUNS_MAX).map(register).collect();
    Command::Transact { registers, alerts: Vec::new() }
}

/// In order, each with its register's version and name.
pub(super) fn read(snapshot: &Snapshot) -> Result<Vec<(Seq, &str, LoggedChange)>> {
    let all = snapshot.registers(PREFIX).map(|(name, it)| Ok((it.version, name, decode(&it.value)?)));
    let mut all: Vec<_> = all.collect::<Result<_>>()?;
    all.sort_by_key(|(order, ..)| *order);
    Ok(all)
}

pub(super) fn check_room(snapshot: &Snapshot) -> Result<()> {
    let sizes = Vec::from_iter(snapshot.registers(PREFIX).map(|(_, it)| it.value.len()));
    if sizes.len() < REGISTERS_MAX && sizes.iter().sum::<usize>() < BYTES_MAX {
        return Ok(());
    }
    Err(AlertsError::Unavailable(
        "too many earlier changes wait to be filed, so this one was not made".to_owned(),
    ))
}

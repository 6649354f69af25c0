//! How far counting has come, as the catalog keeps it and as the status shows it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Ledger, Snapshot};
use spoor_model::Timestamp;
use spoor_rules::Omissions;

use crate::Failure;
use crate::batch::sections_of;
use crate::error::Result;
use crate::stored::decode;

pub(crate) const REGISTER: &str = "counting";
/// The stopwatch's reading when the windows were stored. Those of 0.2.0 have none.
pub(super) const STOPWATCH_REGISTER: &str = "counting-stopwatch";
/// Windows that have none are in an earlier format.
pub(super) const DETAILS_REGISTER: &str = "counting-details";
/// Its blobs are the pages of groups that do not fit in memory.
pub(super) const PAGES_REGISTER: &str = "counting-pages";
/// The version of the rules in the last round. Else each new owner would commit a round, and two would only oust each other.
pub(super) const RULES_SEEN_REGISTER: &str = "counting-rules-seen";
pub(super) const LOSS_REGISTER: &str = "counting-loss";
const LOSS_SHOWN_FOR: Duration = Duration::from_secs(7 * 86_400);
/// The status must stay quick, however far behind counting is.
const BACKLOG_BATCHES: usize = 20_000;

/// The register's value. Its first blob holds the windows, and a second what has changed since.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    pub counted_through: AlertPosition,
    pub overflow: Vec<(String, u64)>,
    pub last_error: Option<Failure>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Details {
    /// Later batches hold the lines of the open windows, and would rebuild them.
    pub needed_after: AlertPosition,
    pub doubted: Vec<(String, u64)>,
    pub held_seconds: Vec<(String, u64)>,
    pub omissions: Omissions,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CountingStatus {
    /// Matches that are recorded and not yet counted. Of a very long backlog, only its beginning.
    pub backlog: u64,
    /// The age of the oldest of them.
    pub lag_seconds: f64,
    /// For each rule whose verdict waits for files that are not indexed yet, for how long it has.
    pub held_seconds: BTreeMap<String, u64>,
    /// For each rule whose windows outgrew the memory, how many matches it forgot early.
    pub forgotten_early: BTreeMap<String, u64>,
    /// For each rule, how many verdicts it did not give because their windows may have lacked matches.
    pub not_judged: BTreeMap<String, u64>,
    /// What is holding counting up. No match is skipped meanwhile.
    pub last_error: Option<Failure>,
    /// Stored matches or windows were damaged. Shown for a week.
    pub last_loss: Option<Failure>,
}

pub(super) fn read<T: serde::de::DeserializeOwned>(snapshot: &Snapshot, register: &str) -> Result<Option<T>> {
    snapshot.register(register).map(|it| decode(&it.value)).transpose()
}

pub(super) fn progress(snapshot: &Snapshot) -> Result<Progress> {
    Ok(read(snapshot, REGISTER)?.unwrap_or_default())
}

/// Counting may still need the batches after this one.
pub(crate) fn needed_after(snapshot: &Snapshot) -> Result<AlertPosition> {
    match read::<Details>(snapshot, DETAILS_REGISTER)? {
        Some(details) => Ok(details.needed_after),
        None => Ok(progress(snapshot)?.counted_through),
    }
}

pub(crate) async fn status(ledger: &Ledger, now: Timestamp) -> Result<CountingStatus> {
    let snapshot = ledger.snapshot();
    let Progress { counted_through, overflow, last_error } = progress(snapshot)?;
    let Details { doubted, held_seconds, .. } = read(snapshot, DETAILS_REGISTER)?.unwrap_or_default();
    let last_loss =
        read::<Failure>(snapshot, LOSS_REGISTER)?.filter(|loss| now.since(loss.at) < LOSS_SHOWN_FOR);
    let (mut backlog, mut oldest) = (0, None);
    if counted_through < snapshot.alert_position() {
        let mut batches = ledger.alert_batches(counted_through).take(BACKLOG_BATCHES);
        while let Some(batch) = batches.try_next().await? {
            for section in sections_of(&batch)?.iter().filter(|section| section.label.has_tallies) {
                backlog += section.matches;
                oldest.get_or_insert(section.recorded_at);
            }
        }
    }
    Ok(CountingStatus {
        backlog,
        lag_seconds: oldest.map_or(0.0, |oldest| now.since(oldest).as_secs_f64()),
        held_seconds: held_seconds.into_iter().collect(),
        forgotten_early: overflow.into_iter().collect(),
        not_judged: doubted.into_iter().collect(),
        last_error,
        last_loss,
    })
}

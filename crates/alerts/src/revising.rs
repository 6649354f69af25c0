//! The duty of revising recorded batches: those of format 4 get an appendix, and erased lines leave any.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, Command, RegisterUpdate, SIXTH};

use crate::batch::{READ_AHEAD, add_appendix, unless_damaged};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, decode, encode};
use crate::{LineSearch, RuleBook, erasure};

/// Its register has the position up to which the batches of format 4 have had their turn.
pub(crate) const DUTY: &str = "alert-revisions";
const INTERVAL: Duration = Duration::from_secs(1);
const AFTER_A_FAILURE: Duration = Duration::from_secs(60);
/// Each appendix may take some tens of kilobytes.
const BATCHES_PER_COMMIT: usize = 32;

pub(crate) async fn run(backend: &Backend, book: &RuleBook, search: &LineSearch) {
    let (mut has_all_appendices, mut changes) = (false, backend.catalog.changes());
    let mut waiting = erasure::Waiting::default();
    changes.mark_changed();
    loop {
        // An old batch that is lost before it has its appendix takes its IDs with it.
        tokio::select! {
            biased;
            Ok(()) = changes.changed(), if !has_all_appendices => {}
            () = tokio::time::sleep(INTERVAL) => {}
        }
        if !backend.catalog.owns(DUTY) || backend.catalog.format() < SIXTH {
            continue;
        }
        let round = async {
            while !has_all_appendices {
                has_all_appendices = add_appendices(backend).await?;
            }
            erasure::carry_out(backend, book, search, &mut waiting).await;
            Ok::<_, AlertsError>(())
        };
        if backend.catalog.do_round(DUTY, round).await.is_none() {
            tokio::time::sleep(AFTER_A_FAILURE).await;
        }
    }
}

/// Whether the last has had its turn. One that is damaged by then goes without.
async fn add_appendices(backend: &Backend) -> Result<bool> {
    let (ledger, backend) = (backend.catalog.ledger(), &backend.with_one_wait());
    let register = ledger.snapshot().register(DUTY);
    let after: AlertPosition = register.map_or(Ok(0), |it| decode(&it.value))?;
    let (mut batches, mut old) = (ledger.alert_batches(after), Vec::new());
    while old.len() < BATCHES_PER_COMMIT
        && let Some(batch) = batches.try_next().await?
    {
        match batch.is_expired() {
            true => {}
            false if ledger.alert_batch_of(batch.meta.object).await?.is_none() => old.push(batch),
            false => break,
        }
    }
    let Some(last) = old.last().map(|it| it.position) else { return Ok(true) };
    let revise = |batch| async move { unless_damaged(add_appendix(backend, batch).await) };
    let revisions: Vec<_> = stream::iter(old).map(revise).buffered(READ_AHEAD).boxed().try_collect().await?;
    let registers = vec![RegisterUpdate::set(DUTY, register.map(|it| it.version), encode(&last))];
    let commands =
        revisions.into_iter().flatten().chain([Command::Transact { registers, alerts: Vec::new() }]);
    backend.catalog.commit(Command::Together(commands.collect())).await?;
    Ok(false)
}

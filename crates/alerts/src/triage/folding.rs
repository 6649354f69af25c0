//! The duty of moving changes from their registers into the pages, and of taking those of expired alerts out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, RegisterUpdate, Snapshot};

use super::log::{self, LoggedChange};
use super::page::Page;
use super::pages::{self, PageRef};
use crate::batch::{Place, READ_AHEAD};
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

/// Whoever writes a page changes the register of this name too, so no two make pages that overlap.
pub(crate) const DUTY: &str = "triage-folding";
/// Each round writes two objects or more.
const INTERVAL: Duration = Duration::from_secs(5);
/// A round holds them in memory, and takes no further change once it has so many.
const PAGES_PER_ROUND: usize = 64;

pub(crate) async fn run(backend: &Backend) {
    let mut changes = backend.catalog.changes();
    while changes.wait_for(|it| it.registers(log::PREFIX).next().is_some()).await.is_ok() {
        tokio::time::sleep(INTERVAL).await;
        if backend.catalog.owns(DUTY) {
            backend.catalog.do_round(DUTY, fold(backend, &backend.catalog.latest())).await;
        }
    }
}

fn turn(snapshot: &Snapshot) -> RegisterUpdate {
    RegisterUpdate::set(DUTY, snapshot.register(DUTY).map(|it| it.version), Vec::new())
}

async fn fold(backend: &Backend, snapshot: &Snapshot) -> Result<()> {
    // By the position of the page that it lies in or after. None is before the first.
    let mut open = BTreeMap::<Option<usize>, (Option<&PageRef>, Page)>::new();
    let (all, mut updates, mut has_passed_over) = (PageRef::all(snapshot)?, Vec::new(), false);
    let home = |(place, _): &(Place, _)| PageRef::at_or_before(&all, *place);
    let mut purges = false;
    for (order, name, LoggedChange { event, runs }) in log::read(snapshot)? {
        if open.len() >= PAGES_PER_ROUND {
            break;
        }
        let unread = BTreeSet::from_iter(runs.iter().map(home).filter(|at| !open.contains_key(at)));
        let reads = Vec::from_iter(unread.into_iter().map(|at| read(backend, &all, at)));
        open.extend(stream::iter(reads).buffered(READ_AHEAD).boxed().try_collect::<Vec<_>>().await?);
        // No wait proves that a page is lost, so its changes stay in their registers. So does an erasure that comes after.
        let is_lost = |run: &(Place, _)| {
            home(run).is_some_and(|at| open[&Some(at)].0.is_none() && run.0 <= all[at].last)
        };
        if runs.iter().any(is_lost) || (event.is_none() && has_passed_over) {
            has_passed_over = true;
            continue;
        }
        for runs in runs.chunk_by(|a, b| home(a) == home(b)) {
            let (_, page) = open.get_mut(&home(&runs[0])).expect("it has just been read");
            match &event {
                Some(event) => page.add(order, event, runs),
                None => page.erase_comments(order, runs),
            }
            purges |= event.is_none() && page.bounds().is_some();
        }
        updates.push(RegisterUpdate::delete(name, order));
    }
    if updates.is_empty() {
        return Ok(());
    }
    let writes = Vec::from_iter(open.into_values().map(|(old, page)| pages::write(backend, old, page)));
    updates.extend(stream::iter(writes).buffered(READ_AHEAD).boxed().try_concat().await?);
    // The catalog's log still has the comments as they were made.
    let purged = snapshot.register(RegisterUpdate::PURGE).map(|it| it.version);
    updates.extend(purges.then(|| RegisterUpdate::set(RegisterUpdate::PURGE, purged, Vec::new())));
    updates.push(turn(snapshot));
    backend.transact(updates, Vec::new()).await.map(drop)
}

/// A new page takes the alerts after one that is lost, or before the first.
async fn read<'a>(
    backend: &Backend,
    all: &'a [PageRef],
    at: Option<usize>,
) -> Result<(Option<usize>, (Option<&'a PageRef>, Page))> {
    let Some(old) = at.map(|at| &all[at]) else { return Ok((at, Default::default())) };
    match old.read(backend).await {
        Err(AlertsError::Damaged(_)) => Ok((at, Default::default())),
        page => Ok((at, (Some(old), page?))),
    }
}

/// Deletes the history of the alerts up to this batch, all of which have expired.
pub(crate) async fn forget(backend: &Backend, expired_through: AlertPosition) -> Result<()> {
    let (snapshot, mut updates) = (backend.catalog.latest(), Vec::new());
    for old in PageRef::all(&snapshot)?.iter().filter(|it| it.first.batch <= expired_through) {
        if old.last.batch <= expired_through {
            updates.push(old.deletion());
        } else if let Some(mut page) = crate::batch::unless_damaged(old.read(backend).await)? {
            page.forget_through(expired_through);
            updates.extend(pages::write(backend, Some(old), page).await?);
        }
    }
    if !updates.is_empty() {
        updates.push(turn(&snapshot));
        backend.transact(updates, Vec::new()).await?;
    }
    Ok(())
}

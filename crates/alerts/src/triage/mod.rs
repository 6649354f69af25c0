//! Who has each alert, whether it is closed and why, and how it came to that.
//!
//! An alert never changes, so this lives beside it: events, in pages that follow the alerts' own order. A change is one
//! commit of a new register, so it is whole or absent, and waits for nobody's. A duty folds those into the pages. Since format 6.

mod event;
mod folding;
mod log;
mod page;
mod pages;
mod reader;

use std::collections::BTreeSet;

use spoor_catalog::{Command, SIXTH, Snapshot};
use spoor_model::Seq;

pub(crate) use self::event::State;
pub use self::event::{Reason, Status, TriageChange, TriageEvent};
pub(crate) use self::folding::{DUTY, forget, run as keep_folding};
pub(crate) use self::page::Touches;
pub(crate) use self::pages::PREFIX as PAGES_PREFIX;
use self::pages::PageRef;
pub(crate) use self::reader::Reader;
use crate::batch::Place;
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

/// Of a page that cannot be split.
const PAGE_BYTES_MAX: usize = 32 << 20;

/// Changes with every change to any alert.
pub(crate) fn version_in(snapshot: &Snapshot) -> Seq {
    let registers = snapshot.registers(log::PREFIX).map(|(_, it)| it).chain(snapshot.register(DUTY));
    registers.map(|it| it.version).max().unwrap_or(0)
}

pub(crate) async fn record(
    backend: &Backend,
    alerts: BTreeSet<(Place, usize)>,
    event: TriageEvent,
) -> Result<()> {
    event.change.check().map_err(AlertsError::Invalid)?;
    if backend.catalog.format() < SIXTH {
        return Err(AlertsError::needs_sixth_format("triage"));
    }
    let snapshot = backend.catalog.latest();
    log::check_room(&snapshot)?;
    let is_full = |page: &PageRef| {
        page.bytes > PAGE_BYTES_MAX
            && alerts.range((page.first, 0)..=(page.last, usize::MAX)).next().is_some()
    };
    if event.change.comment.is_some() && PageRef::all(&snapshot)?.iter().any(is_full) {
        let most = PAGE_BYTES_MAX >> 20;
        return Err(AlertsError::Invalid(format!(
            "a rule's alerts that were recorded together take no comment past {most} MiB of history"
        )));
    }
    if !alerts.is_empty() {
        backend.catalog.commit(log::append(backend, &alerts, Some(event))).await?;
    }
    Ok(())
}

/// To be committed with the erasure of these alerts' lines, which their comments may quote.
pub(crate) fn erase_comments(backend: &Backend, alerts: &BTreeSet<(Place, usize)>) -> Command {
    log::append(backend, alerts, None)
}

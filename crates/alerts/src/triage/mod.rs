//! Who has each alert, whether it is closed and why, and how it came to that.
//!
//! An alert never changes, so this lives beside it: events, in pages that follow the alerts' own order. A listing then
//! reads the pages in step with the alerts. A change adds its event to the newest version of each page that it
//! touches, in one compare-and-swap, so it is whole or absent and overwrites nobody's.

mod event;
mod page;
mod pages;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::RegisterUpdate;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

pub(crate) use self::event::State;
pub use self::event::{Reason, Status, TriageChange, TriageEvent};
pub(crate) use self::page::Page;
use self::pages::PageRef;
pub(crate) use self::pages::{PageReader, forget, version_in};
use crate::batch::{READ_AHEAD, SectionPosition};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};

/// Of a page that cannot be split.
const PAGE_BYTES_MAX: usize = 32 << 20;
const PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE_MS: u64 = 500;

/// `turns` saves one node's changes from racing each other.
pub(crate) async fn record(
    backend: &Backend,
    turns: &Mutex<()>,
    alerts: BTreeSet<(SectionPosition, usize)>,
    event: TriageEvent,
) -> Result<()> {
    event.change.check().map_err(AlertsError::Invalid)?;
    if alerts.is_empty() {
        return Ok(());
    }
    let busy = || {
        AlertsError::Unavailable(
            "too many alerts are being changed one by one, so this change was not made".to_owned(),
        )
    };
    let (alerts, deadline) = (Vec::from_iter(alerts), Instant::now() + PATIENCE);
    let _turn = timeout_at(deadline, turns.lock()).await.map_err(|_| busy())?;
    while Instant::now() < deadline {
        let all = PageRef::all(&*backend.catalog.confirmed().await?)?;
        let page_of = |alert: &(SectionPosition, usize)| PageRef::at_or_before(&all, alert.0);
        let by_page = alerts.chunk_by(|a, b| page_of(a).map(|it| it.first) == page_of(b).map(|it| it.first));
        let rewrites =
            Vec::from_iter(by_page.map(|alerts| rewrite(backend, page_of(&alerts[0]), alerts, &event)));
        let updates = stream::iter(rewrites).buffered(READ_AHEAD).boxed().try_concat().await?;
        if backend.transact(updates, Vec::new()).await?.is_some() {
            return Ok(());
        }
        sleep(Duration::from_millis(backend.environment.random() % LONGEST_PAUSE_MS)).await;
    }
    Err(busy())
}

async fn rewrite(
    backend: &Backend,
    found: Option<&PageRef>,
    alerts: &[(SectionPosition, usize)],
    event: &TriageEvent,
) -> Result<Vec<RegisterUpdate>> {
    let mut guard = None;
    let (old, from, mut page) = match found {
        // From the very start, so that two who both write the first page meet at one register.
        None => (None, SectionPosition::default(), Page::default()),
        Some(found) => match found.read(backend).await {
            // A lost page must not stop the work on later alerts.
            Err(AlertsError::Damaged(_)) if found.last < alerts[0].0 => {
                guard = Some(found.guard());
                (None, SectionPosition { section: found.last.section + 1, ..found.last }, Page::default())
            }
            page => (Some(found), found.first, page?),
        },
    };
    page.add(event, alerts);
    let pages = compute(move || page.split()).await?;
    if pages.iter().any(|page| page.bytes() > PAGE_BYTES_MAX) {
        let most = PAGE_BYTES_MAX >> 20;
        return Err(AlertsError::Invalid(format!(
            "a rule's alerts that were recorded together may have {most} MiB of history"
        )));
    }
    Ok(pages::write(backend, old, from, pages).await?.into_iter().chain(guard).collect())
}

//! An upgrade's last pass reads the files that its survey passed over. Answers warn of their times until then.

use std::future::ready;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{Command, FileEntry};
use spoor_model::Timestamp;
use tokio::time::{Instant, sleep};

use super::queue::ALL_KEYS;
use crate::Error;
use crate::node::Node;

/// Its files are queued as if they were this much older, since no answer is partial for them.
pub(super) const AFTER_ALL_ORDERS: Duration = Duration::from_hours(100 * 365 * 24);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
/// The ledger is read for one part of the time in this many.
const READING_SHARE: u32 = 20;

/// Follows the pass back in time, so that searches of the days that it has read get no warning.
pub(super) async fn narrow_warnings(node: &Node) -> ! {
    loop {
        let began = Instant::now();
        if let Err(error) = narrow(node).await {
            tracing::warn!(%error, "cannot tell yet which times an upgrade has still to read");
        }
        sleep(SHORTEST_PAUSE.max(began.elapsed() * READING_SHARE)).await;
    }
}

async fn narrow(node: &Node) -> Result<(), Error> {
    for source in Vec::from_iter(node.catalog.latest().sources().map(|it| it.source.id)) {
        let ledger = node.catalog.ledger();
        let Some(state) = ledger.snapshot().source(source) else { continue };
        let Some((last_pass, known)) = state.reindexing.last_pass().zip(state.passed_over()) else {
            continue;
        };
        // Today's reading may give a line any time until its file landed.
        let later =
            |until: Timestamp, it: FileEntry| ready(Ok(until.max(it.until_landed().hull(it.time()).to)));
        let due = ledger.entries(source, ALL_KEYS).try_filter(|it| ready(state.must_reindex(it)));
        let until = due.try_fold(Timestamp::MIN, later).await?;
        // With no file left, the count ends the pass.
        if Timestamp::MIN < until && until < known.to {
            node.catalog.commit(Command::BoundPassedOver { source, last_pass, until }).await?;
        }
    }
    Ok(())
}

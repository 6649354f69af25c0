//! Notes in the catalog which segments have stayed damaged for so long that nothing need wait for them any more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{RegisterUpdate, Segment};
use tokio::time::{Instant, sleep};

use super::DUTY;
use super::examine::examine;
use super::round::commit_registers;
use crate::certainty::{Certainty, lasting_register};
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It runs beside the rounds, which can take weeks, and wait for the files that wait for this.
pub(crate) async fn run(node: Arc<Node>) {
    let mut marked_since = BTreeMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        let (before, now) = (std::mem::take(&mut marked_since), Instant::now());
        if !node.catalog.owns(DUTY) || node.config.restoring.is_under_way() {
            continue;
        }
        let snapshot = node.catalog.latest();
        let is_open =
            |it: &&Segment| it.damaged.is_some() && Certainty::of(&snapshot, it) < Certainty::Lasting;
        let open = snapshot.segments().filter(is_open).map(|it| it.meta.id);
        marked_since.extend(open.map(|id| (id, before.get(&id).copied().unwrap_or(now))));
        let due = marked_since.extract_if(.., |_, since| now - *since >= node.config.absence_patience);
        let due = Vec::from_iter(due.map(|(id, _)| id));
        let damaged = examine(&node, due).await;
        let notes = Vec::from_iter(
            damaged.iter().map(|it| RegisterUpdate::set(lasting_register(it.meta.id), None, "")),
        );
        if let Err(error) = commit_registers(&node, notes).await {
            tracing::warn!(%error, "cannot note yet that segments stay damaged");
        }
    }
}

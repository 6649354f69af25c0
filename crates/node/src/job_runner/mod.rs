//! Sees to it that this node runs the jobs that fall to it, and deletes those that have expired.

mod attempt;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use spoor_catalog::{Catalog, Snapshot};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::jobs::{Progress, Stored};
use crate::state::Node;

const INTERVAL: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Jobs that run again take turns. One change makes many due at once, and together they would exhaust the memory.
type Turn = Arc<tokio::sync::Mutex<()>>;

struct Known {
    stored: Stored,
    task: Option<AbortOnDropHandle<()>>,
}

/// A node that drains drops its attempts at once, since its workers' leaving would make their answers partial.
pub(crate) fn start(node: Arc<Node>, catalog: Catalog) {
    tokio::spawn(node.draining.clone().run_until_cancelled_owned(async move {
        catalog.keep_running("jobs", || supervise(&node, &catalog)).await;
    }));
}

async fn supervise(node: &Arc<Node>, catalog: &Catalog) {
    let (mut known, again) = (HashMap::<String, Known>::new(), Arc::default());
    loop {
        known = refreshed(known, catalog);
        known.values_mut().for_each(|job| tend(node, catalog, &again, job));
        sleep(INTERVAL).await;
    }
}

/// Reads only the registers that have changed. The task of a job that was removed is dropped.
fn refreshed(mut known: HashMap<String, Known>, catalog: &Catalog) -> HashMap<String, Known> {
    let snapshot = catalog.latest();
    let jobs =
        snapshot.registers(Snapshot::JOBS).filter_map(|(name, register)| match known.remove_entry(name) {
            Some((name, same)) if same.stored.version == Some(register.version) => Some((name, same)),
            earlier => {
                let stored = Stored::read(name, register)?;
                Some((name.to_owned(), Known { stored, task: earlier.and_then(|(_, it)| it.task) }))
            }
        });
    jobs.collect()
}

fn tend(node: &Arc<Node>, catalog: &Catalog, again: &Turn, Known { stored, task }: &mut Known) {
    if !is_ours(catalog, stored) {
        *task = None;
        return;
    }
    let (now, end, snapshot) = (node.clock.now(), stored.job.expires_at(), catalog.latest());
    let left = now.until(end);
    let has_work = || match left.is_zero() {
        // Even the store's clock may be wrong for a moment.
        true => end <= snapshot.credible(now.timestamp()),
        false => stored.job.progress(&snapshot) == Progress::Running,
    };
    if task.as_ref().is_none_or(AbortOnDropHandle::is_finished) && has_work() {
        *task = Some(AbortOnDropHandle::new(tokio::spawn(work_on(
            node.clone(),
            catalog.clone(),
            stored.clone(),
            left,
            again.clone(),
        ))));
    }
}

/// A job stays with the node that began it for as long as that is a member, so that a new node does not restart it.
fn is_ours(catalog: &Catalog, Stored { id, job, .. }: &Stored) -> bool {
    match &job.node {
        Some(node) if *node == catalog.me().address => true,
        Some(node) if catalog.members().iter().any(|member| member.address == *node) => false,
        _ => catalog.owns(id),
    }
}

async fn work_on(node: Arc<Node>, catalog: Catalog, stored: Stored, left: Duration, again: Turn) {
    let id = stored.id.clone();
    let run = async |stored: Stored| {
        let _turn = OptionFuture::from(stored.job.has_run().then(|| again.lock())).await;
        attempt::run(&node, &catalog, stored).await
    };
    let outcome = match left.is_zero() {
        true => stored.delete(&catalog).await.map_err(Into::into),
        false => tokio::time::timeout(left, run(stored)).await.unwrap_or(Ok(())),
    };
    if let Err(error) = outcome {
        tracing::warn!(job = id, error = error.message(), "a detached search is left to a later attempt");
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}

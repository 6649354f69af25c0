//! Merging, routing, retention, cold storage and collection of unused objects.
//!
//! Each is a duty that one node takes on. Two may do so for a moment; the catalog refuses the loser.

mod class_records;
pub mod cold_storage;
mod collector;
mod failure;
mod holding;
mod merger;
mod mover;
mod planner;
pub mod policy;
mod retention;
mod router_builder;
mod router_drafts;
pub mod router_policy;
mod slots;
mod task;
mod unreadable;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Catalog, Snapshot};
use spoor_model::{Environment, Timestamp};
use spoor_net::{Services, Transport};
use spoor_store::{Priority, Reader, StorageClasses, Store};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

#[derive(Clone, Debug)]
pub struct Config {
    pub policy: policy::Policy,
    pub routers: router_policy::RouterPolicy,
    /// How much index one machine takes of a large merge.
    pub merge_task_bytes: u64,
    /// A router of more objects than this commits them as it goes, so that they do not count as abandoned.
    pub router_draft_objects: usize,
    /// Where merge tasks compute. The current runtime if unset.
    pub merge_runtime: Option<Handle>,
    /// How long retired segments stay, even unpinned. A cursor lasts this long.
    pub retired_grace: Duration,
    /// How long an upload may wait for its commit before it counts as abandoned.
    pub orphan_age: Duration,
    /// The index area, if it is a directory. A crash leaves half-written files there that no listing shows.
    pub directory: Option<PathBuf>,
    /// Those of the index area, if its store has any.
    pub storage_classes: Option<Arc<dyn StorageClasses>>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            policy: policy::Policy::default(),
            routers: router_policy::RouterPolicy::default(),
            merge_task_bytes: 256 << 20,
            router_draft_objects: 4096,
            merge_runtime: None,
            retired_grace: Duration::from_secs(15 * 60),
            orphan_age: Duration::from_secs(6 * 3600),
            directory: None,
            storage_classes: None,
        }
    }
}

/// What upkeep would do now, were there machines enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Debt {
    /// Due for merging or routing.
    pub segments: usize,
    /// Due for merging.
    pub index_bytes: u64,
}

impl Config {
    /// Divides every size at which segments are merged or routed, so that fewer logs take a larger index's shape.
    pub fn scale_down(&mut self, factor: u64) {
        let Self { policy, routers, .. } = self;
        let sizes = policy.tier_bytes.iter_mut().chain([&mut routers.full_bytes, &mut routers.least_bytes]);
        sizes.for_each(|bytes| *bytes = bytes.div_ceil(factor));
    }

    /// Work under way counts too, since its inputs are still as they were.
    pub fn debt(&self, snapshot: &Snapshot, format: u16, now: Timestamp) -> Debt {
        let merges = self.policy.plan_snapshot(snapshot, |_| false, &BTreeSet::new(), now);
        let routings = self.routers.plan_snapshot(snapshot, format, |_| false, now);
        let due =
            merges.iter().map(|merge| &merge.inputs).chain(routings.iter().map(|routing| &routing.members));
        Debt {
            segments: BTreeSet::from_iter(due.flatten()).len(),
            index_bytes: merges.iter().map(|merge| merge.index_bytes).sum(),
        }
    }
}

/// What every duty works with.
struct Context {
    catalog: Catalog,
    store: Store,
    transport: Arc<dyn Transport>,
    environment: Environment,
    config: Config,
    slots: slots::Slots,
    unreadable: unreadable::Unreadable,
}

/// Runs until it is dropped.
pub struct Upkeep {
    _duties: JoinSet<()>,
}

impl Upkeep {
    pub fn start(
        catalog: Catalog,
        store: Store,
        transport: Arc<dyn Transport>,
        services: &Services,
        environment: Environment,
        config: Config,
    ) -> Self {
        let (slots, unreadable) = Default::default();
        let context = Arc::new(Context { catalog, store, transport, environment, config, slots, unreadable });
        task::register::<task::MergeTask>(&context, services);
        task::register::<task::RouterTask>(&context, services);
        task::register::<spoor_segment::WideTask>(&context, services);
        let mut duties = JoinSet::new();
        duties.spawn(context.clone().keep_running(planner::REGISTER, merger::run));
        duties.spawn(context.clone().keep_running(planner::REGISTER, router_builder::run));
        duties.spawn(context.clone().keep_running(planner::REGISTER, unreadable::run));
        duties.spawn(context.clone().keep_running("retention", retention::run));
        duties.spawn(context.clone().keep_running(mover::DUTY, mover::run));
        duties.spawn(context.keep_running("collector", collector::run));
        Self { _duties: duties }
    }
}

fn reader_of(index: &Store) -> Reader {
    Reader::from(index.clone()).with_priority(Priority::Background).naming_failures()
}

impl Context {
    async fn keep_running<F: Future<Output = ()> + Send>(
        self: Arc<Self>,
        name: &str,
        run: fn(Arc<Self>) -> F,
    ) {
        self.catalog.keep_running(name, || run(self.clone())).await;
    }

    /// Runs `step` every `interval` for as long as this node owns the duty.
    async fn every<F>(&self, interval: Duration, duty: &str, step: impl Fn() -> F)
    where
        F: Future<Output = anyhow::Result<()>>,
    {
        loop {
            tokio::time::sleep(interval).await;
            if self.catalog.owns(duty) {
                self.catalog.do_round(duty, step()).await;
            }
        }
    }
}

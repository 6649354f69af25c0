//! Merging, retention and collection of unused objects.
//!
//! Each is a duty that one node takes on. Two may do so for a moment; the catalog refuses the loser.

mod collector;
mod merge_task;
mod merger;
mod office;
pub mod policy;
mod retention;
mod slots;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::Catalog;
use spoor_model::Environment;
use spoor_net::{Services, Transport};
use spoor_store::Store;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

#[derive(Clone, Debug)]
pub struct Config {
    pub policy: policy::Policy,
    /// How much index one machine takes of a large merge.
    pub merge_task_bytes: u64,
    /// Where merge tasks compute. The current runtime if unset.
    pub merge_runtime: Option<Handle>,
    /// How long retired segments stay, even unpinned. A cursor lasts this long.
    pub retired_grace: Duration,
    /// How long an upload may wait for its commit before it counts as abandoned.
    pub orphan_age: Duration,
    /// The index area, if it is a directory. A crash leaves half-written files there that no listing shows.
    pub directory: Option<PathBuf>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            policy: policy::Policy::default(),
            merge_task_bytes: 256 << 20,
            merge_runtime: None,
            retired_grace: Duration::from_secs(15 * 60),
            orphan_age: Duration::from_secs(6 * 3600),
            directory: None,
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
        let context = Arc::new(Context { catalog, store, transport, environment, config });
        merge_task::register(&context, services);
        let mut duties = JoinSet::new();
        duties.spawn(merger::run(context.clone()));
        duties.spawn(retention::run(context.clone()));
        duties.spawn(collector::run(context));
        Self { _duties: duties }
    }
}

impl Context {
    /// Runs `step` every `interval` for as long as this node owns the duty.
    async fn every<F>(&self, interval: Duration, duty: &str, step: impl Fn() -> F)
    where
        F: Future<Output = anyhow::Result<()>>,
    {
        loop {
            tokio::time::sleep(interval).await;
            if self.catalog.owns(duty)
                && let Err(error) = step().await
            {
                tracing::warn!(duty, error = format!("{error:#}"), "upkeep will try again");
            }
        }
    }
}

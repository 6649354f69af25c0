//! Runs a query across nodes and worker processes.
#![allow(unused, clippy::todo)]

mod api;
mod config;
mod metrics;

use std::sync::Arc;

pub use api::*;
pub use config::Config;
pub use metrics::{Metrics, QueryTotals};

/// Dropping it cancels the query. Not reading it holds the query back.
pub type Events = futures::stream::BoxStream<'static, Event>;

pub trait Launcher: Send + Sync {}
pub struct WorkerCommand {}
impl Launcher for WorkerCommand {}
impl WorkerCommand {
    pub fn new(program: std::path::PathBuf, arguments: Vec<String>) -> Self { todo!() }
}

/// What `spoor worker` runs. Call it before starting any runtime or thread.
pub fn worker_main() -> std::io::Result<()> { todo!() }

#[derive(Clone)]
pub struct Searcher {}

impl Searcher {
    pub fn start(
        catalog: spoor_catalog::Catalog,
        transport: Arc<dyn spoor_net::Transport>,
        services: &spoor_net::Services,
        index_url: &str,
        launcher: Arc<dyn Launcher>,
        config: Config,
    ) -> Self { todo!() }
    pub async fn search(&self, request: SearchRequest) -> Result<Events, SearchError> { todo!() }
    pub async fn sweep(&self, request: SweepRequest) -> Result<Events, SearchError> { todo!() }
    /// Lines in file order, then a summary.
    pub async fn context(&self, request: ContextRequest) -> Result<Events, SearchError> { todo!() }
    pub async fn explain(&self, request: SearchRequest) -> Result<Explanation, SearchError> { todo!() }
    pub fn metrics(&self) -> Metrics { todo!() }
}

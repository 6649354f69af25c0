//! The services of a running node.

use std::sync::Arc;

use spoor_alerts::Alerts;
use spoor_catalog::ClusterClock;
use spoor_indexer::Indexer;
use spoor_model::Environment;
use spoor_search::Searcher;
use tokio_util::sync::CancellationToken;

use crate::access::provider::Provider;
use crate::access::{Tokens, Views};
use crate::audit::Audit;
use crate::jobs::Jobs;
use crate::saved_searches::SavedSearches;

/// What request handlers work with.
pub(crate) struct Node {
    pub catalog: Views,
    pub searcher: Searcher,
    pub indexer: Indexer,
    pub alerts: Alerts,
    pub jobs: Jobs,
    pub saved_searches: SavedSearches,
    pub tokens: Arc<Tokens>,
    pub provider: Option<Provider>,
    pub audit: Audit,
    pub upkeep: spoor_upkeep::Config,
    pub environment: Environment,
    pub clock: ClusterClock,
    pub index: spoor_store::Store,
    pub index_url: String,
    pub restoring: spoor_backup::Restoring,
    /// Held while this node makes a backup, which bounds the memory that they take.
    pub backups: Arc<tokio::sync::Mutex<()>>,
    pub draining: CancellationToken,
    /// For clients that follow the alerts. Each holds a descriptor, and is never idle.
    pub feeds: spoor_search::FairQueue,
    /// Turns to find an alert by its ID.
    pub lookups: spoor_search::FairQueue,
}

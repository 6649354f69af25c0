//! One node's part in every query: it runs a slice on a worker, or relays it to several.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use spoor_catalog::Catalog;
use spoor_net::{NetError, NodeAddress, Services, Transport, call_stream};
use xxhash_rust::xxh3::xxh3_64;

use crate::Config;
use crate::coordinator::{KnownSources, Recall};
use crate::filters::Filters;
use crate::large_jobs::LargeJobs;
use crate::outcome::{Outcome, USUAL_TABLE_BYTES};
use crate::peers::Peers;
use crate::piece::cut;
use crate::protocol::{Reply, Task, Terms, Vitals};
use crate::scatter::Scatter;
use crate::schedule::guesses::Guesses;
use crate::schedule::hedging::{PULSE, Role};
use crate::schedule::pace::SLICE_OUTPUT_BYTES;
use crate::schedule::placement::Neighbours;
use crate::segment_groups::KnownGroups;
use crate::worker::Pool;

/// The number rises with every release that changes a task or a reply, so that nodes of different releases
/// refuse each other's slices and never misread them.
pub const SERVICE: &str = "search.slice.4";

pub struct LocalNode {
    pub catalog: Catalog,
    pub config: Config,
    pub index_url: String,
    pub peers: Arc<Peers>,
    /// For hunts, and for bulk work.
    pub guesses: [Guesses; 2],
    pub pool: Arc<Pool>,
    pub recall: Option<Recall>,
    pub groups: Arc<KnownGroups>,
    pub sources: Arc<KnownSources>,
    pub filters: Option<Filters>,
    transport: Arc<dyn Transport>,
    jobs: LargeJobs,
    waves: AtomicU64,
}

impl LocalNode {
    pub fn new(
        catalog: Catalog,
        transport: Arc<dyn Transport>,
        services: &Services,
        pool: Arc<Pool>,
        index_url: &str,
        config: Config,
    ) -> Self {
        let peers = Peers::start(catalog.clone(), transport.clone(), services);
        let recall = pool.resident().map(Recall::new);
        let groups = Arc::default();
        let filters = Filters::start(&catalog, &groups, &transport, services, &peers, index_url, &config);
        Self {
            waves: xxh3_64(catalog.me().address.as_bytes()).into(),
            catalog,
            config,
            index_url: index_url.into(),
            recall,
            groups,
            sources: Arc::default(),
            filters,
            peers,
            guesses: Default::default(),
            pool,
            transport,
            jobs: LargeJobs::start(services),
        }
    }

    pub fn neighbours(&self) -> Arc<Neighbours> {
        self.peers.neighbours()
    }

    /// Differs from other nodes' too.
    pub fn next_wave(&self) -> u64 {
        self.waves.fetch_add(1, Relaxed)
    }

    pub fn call(
        self: &Arc<Self>,
        node: &NodeAddress,
        task: &Task,
    ) -> BoxStream<'static, Result<Reply, NetError>> {
        let (me, mut task) = (&self.catalog.me().address, task.clone());
        if node == me {
            return self.clone().run(task).map(Ok).boxed();
        }
        if let Terms { large_job: Some(large), job, sources, .. } = &mut task.terms {
            self.jobs.leave_out(large, job, sources, me);
        }
        call_stream(&*self.transport, node, SERVICE, &task)
    }

    /// Pulses, and then the one answer. Dropping the stream cancels the work.
    pub fn run(self: Arc<Self>, task: Task) -> BoxStream<'static, Reply> {
        let vitals = Vitals::default();
        let work = self.work(task, vitals.clone()).boxed();
        let replies = stream::unfold(Some((work, vitals)), |running| async move {
            let (mut work, vitals) = running?;
            Some(match tokio::time::timeout(PULSE, &mut work).await {
                Ok(answer) => (answer, None),
                Err(_) => (vitals.pulse(), Some((work, vitals))),
            })
        });
        replies.boxed()
    }

    async fn work(self: Arc<Self>, mut task: Task, vitals: Vitals) -> Reply {
        if let Terms { large_job: Some(large), job, sources, .. } = &mut task.terms
            && let Err(error) = self.jobs.put_back(large, job, sources, &*self.transport).await
        {
            return Reply::Refused(error.to_string());
        }
        if task.workers > 1 {
            return self.relay(task, vitals).await;
        }
        self.pool.clone().run(task, vitals).await
    }

    async fn relay(self: Arc<Self>, task: Task, vitals: Vitals) -> Reply {
        let Task { terms, pieces, segments, workers, output_bytes } = task;
        let mut scatter = Scatter::new(self, Role::Relay, terms.hedging, vitals);
        // Matches come in bursts, so one worker may find much more than its share.
        let output_of_one = (output_bytes / workers).max(output_bytes.min(SLICE_OUTPUT_BYTES));
        for pieces in cut(pieces, workers) {
            scatter.launch(Task::new(
                terms.clone(),
                pieces,
                |id| segments.get(&id).cloned(),
                1,
                output_of_one,
            ));
        }
        let mut merged = Outcome::default();
        while let Some(settled) = scatter.next().await {
            if merged.bytes() < output_bytes && merged.table_bytes() < USUAL_TABLE_BYTES {
                merged.absorb(settled.outcome);
            } else {
                merged.next.extend_from_slice(&settled.task.pieces);
            }
        }
        let workers = scatter.workers().iter().copied().collect();
        Reply::Done { outcome: merged.encode(), spent: scatter.spent(), workers }
    }
}

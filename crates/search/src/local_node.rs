//! One node's part in every query: it runs a slice on a worker, or relays it to several.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use spoor_catalog::{Catalog, Member};
use spoor_net::{NetError, NodeAddress, Services, Transport, call, call_stream, serve};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::Config;
use crate::coordinator::{KnownRouters, Recall};
use crate::large_jobs::LargeJobs;
use crate::outcome::{Outcome, USUAL_TABLE_BYTES};
use crate::piece::cut;
use crate::protocol::{Reply, Task, Vitals};
use crate::scatter::Scatter;
use crate::schedule::hedging::{PULSE, Role};
use crate::schedule::pace::SLICE_OUTPUT_BYTES;
use crate::schedule::placement::{Neighbours, Peer, Placement};
use crate::worker::Pool;

/// The number rises with every release that changes a task or a reply, so that nodes of different releases
/// refuse each other's slices and never misread them.
pub const SERVICE: &str = "search.slice.4";
const PING: &str = "search.ping";
/// Behind a slower link a node does better alone.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);

/// Slow enough that a large cluster that starts at once does not shake all its hands at once.
const PAUSE_BETWEEN_PEERS: Duration = Duration::from_millis(200);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(2);

pub struct LocalNode {
    pub catalog: Catalog,
    pub config: Config,
    pub index_url: String,
    pub placement: Placement,
    pub pool: Arc<Pool>,
    pub recall: Option<Recall>,
    pub routers: KnownRouters,
    transport: Arc<dyn Transport>,
    jobs: LargeJobs,
    waves: AtomicU64,
    neighbours: Mutex<(Arc<[Member]>, Arc<Neighbours>)>,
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
        let neighbours = Mutex::new(survey(&catalog));
        services.register(PING, serve(|(): ()| std::future::ready(())));
        let recall = pool.resident().map(Recall::new);
        Self {
            waves: xxh3_64(catalog.me().address.as_bytes()).into(),
            catalog,
            config,
            index_url: index_url.into(),
            recall,
            routers: KnownRouters::default(),
            placement: Placement::default(),
            pool,
            transport,
            jobs: LargeJobs::start(services),
            neighbours,
        }
    }

    pub fn neighbours(&self) -> Arc<Neighbours> {
        let mut known = self.neighbours.lock();
        if !Arc::ptr_eq(&known.0, &self.catalog.members()) {
            *known = survey(&self.catalog);
        }
        known.1.clone()
    }

    /// Differs from other nodes' too.
    pub fn next_wave(&self) -> u64 {
        self.waves.fetch_add(1, Relaxed)
    }

    /// In a large cluster a node seldom coordinates, and would otherwise begin most hunts with handshakes.
    pub async fn keep_peers_ready(local: Weak<Self>) {
        while let Some((neighbours, transport)) =
            local.upgrade().map(|local| (local.neighbours(), local.transport.clone()))
        {
            for peer in neighbours.likely_peers() {
                transport.keep_ready(peer);
                sleep(PAUSE_BETWEEN_PEERS).await;
            }
            sleep(PAUSE_BETWEEN_ROUNDS).await;
        }
    }

    /// Also asks it how long a reply takes, since from behind a slow link every node seems silent.
    pub fn avoid_silent(self: &Arc<Self>, node: &NodeAddress) {
        if !self.placement.avoid(node) || *node == self.catalog.me().address {
            return;
        }
        let (local, node, asked) = (self.clone(), node.clone(), Instant::now());
        tokio::spawn(async move {
            if let Ok(Ok(())) = timeout(LONGEST_ROUND_TRIP, call(&*local.transport, &node, PING, &())).await {
                local.placement.answered(&local.neighbours(), &node, asked.elapsed());
            }
        });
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
        if let Some(large) = &mut task.terms.large_job {
            self.jobs.leave_out(&mut task.terms.job, large, me);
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
        if let Some(large) = task.terms.large_job.as_ref().filter(|_| task.terms.job.is_empty()) {
            match self.jobs.get(large, &*self.transport).await {
                Ok(job) => task.terms.job = job,
                Err(error) => return Reply::Refused(error.to_string()),
            }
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

fn survey(catalog: &Catalog) -> (Arc<[Member]>, Arc<Neighbours>) {
    let peer = |member: &Member| Peer { address: member.address.clone(), cores: member.cores as usize };
    let members = catalog.members();
    let working = members.iter().filter(|member| member.cores > 0);
    let neighbours = Neighbours::new(&peer(catalog.me()), working.map(peer).collect());
    (members, Arc::new(neighbours))
}

//! Takes leases while this node has room for them, and keeps them alive.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use spoor_catalog::SIXTH;
use spoor_model::Seq;
use spoor_net::{NodeAddress, Services, serve_stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::breadcrumbs::Breadcrumbs;
use super::out_of_sight;
use crate::node::{Node, RETRY_PAUSE};
use crate::patience::PatienceBySource;
use crate::pipeline::fetch::fetched::{Tell, Teller};
use crate::pipeline::fetch::fetcher::Fetcher;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::index::stripes::{self, STRIPE, StripeRequest};
use crate::pipeline::job::Job;
use crate::pipeline::threads::pool::Pool;
use crate::pipeline::threads::workload::{Slot, Taken, Workload};
use crate::protocol::{
    Claim, Finish, Heartbeat, Lags, Lane, Lease, LeaseId, LeasedFile, Want, fewest_troubles,
};
use crate::task::{Outcome, Task};
use crate::{lag_relay, timeline};

const HEARTBEAT: Duration = Duration::from_secs(1);
const LEASE_PATIENCE: Duration = Want::WAIT.saturating_add(Duration::from_secs(3));
const FINISH_PATIENCE: Duration = Duration::from_secs(5);
const CLAIM_PAUSE: Duration = Duration::from_millis(50);
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// Tiny files are bound by the store's latency, so each thread needs many of them on their way.
const REQUESTS_PER_THREAD: usize = 128;
const REQUESTS_MAX: usize = 768;

/// What follows a job, in the parts of the indexer that are built on this one. Neither can fail it.
pub(crate) struct AfterJob {
    /// Takes the objects that it has fetched and not committed, with their glimpses.
    pub note_fetched: Tell,
    /// Takes the new local files that are done, and the last commit before the job.
    pub end_gaps: fn(&Node, Vec<Task>, Seq) -> BoxFuture<'_, ()>,
}

pub(crate) struct Worker {
    node: Arc<Node>,
    after_job: AfterJob,
    breadcrumbs: Breadcrumbs,
    held: Mutex<BTreeSet<LeaseId>>,
    /// While the fresh lane takes work.
    for_stripes: Mutex<Option<(Tools, Workload)>>,
}

/// A lease is renewed for as long as this lives.
struct Holding(Arc<Worker>, LeaseId);

impl Drop for Holding {
    fn drop(&mut self) {
        self.0.held.lock().remove(&self.1);
    }
}

struct CloseOnDrop(Arc<Pool>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Worker {
    pub fn new(node: Arc<Node>, after_job: AfterJob) -> Arc<Self> {
        Arc::new(Self {
            breadcrumbs: Breadcrumbs::open(node.config.breadcrumbs.clone()),
            node,
            after_job,
            held: Mutex::default(),
            for_stripes: Mutex::default(),
        })
    }

    /// Lets other nodes share their large files with this one.
    pub fn offer_stripes(self: &Arc<Self>, services: &Services) {
        let worker = Arc::downgrade(self);
        let index = move |request: StripeRequest| {
            let worker = worker.upgrade();
            async move {
                let worker = worker?;
                let (tools, workload) = worker.for_stripes.lock().clone()?;
                let slot = workload.take(request.work());
                tokio::select! {
                    biased;
                    () = worker.until_link_is_slow() => None,
                    indexed = request.serve(&worker.node, &tools, slot) => indexed,
                }
            }
        };
        services.register(STRIPE, serve_stream(move |request| stripes::replies(index(request))));
    }

    pub fn has_work(&self) -> bool {
        !self.held.lock().is_empty()
    }

    /// Renews this node's leases, and brings back the lag.
    pub async fn beat(self: Arc<Self>) {
        let mut had_work = false;
        loop {
            let (asked, leases) = (Instant::now(), Vec::from_iter(self.held.lock().iter().copied()));
            let has_work = !leases.is_empty();
            // A `Finish` may be lost, so the leader must hear once that nothing is held.
            had_work |= has_work;
            match self.renew_and_ask(leases, had_work).await {
                Some(lags) => {
                    had_work = has_work;
                    self.node.lag.hear_lags(lags, asked);
                    sleep_until(asked + HEARTBEAT).await;
                }
                None => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Most nodes of a large cluster hold no lease, and need not trouble the leader.
    async fn renew_and_ask(&self, leases: Vec<LeaseId>, had_work: bool) -> Option<Lags> {
        if !had_work && let Some(lags) = lag_relay::ask_relay(&self.node, HEARTBEAT / 2).await {
            return Some(lags);
        }
        self.node
            .ask_dispatcher(&Heartbeat { node: self.node.config.me.clone(), leases }, HEARTBEAT * 2)
            .await
    }

    /// Once `draining` is cancelled, ends as soon as the jobs under way have.
    pub async fn work(self: Arc<Self>, draining: CancellationToken) {
        if self.node.config.threads > 0 {
            tokio::join!(self.work_in(Lane::Fresh, &draining), self.work_in(Lane::Bulk, &draining));
        }
        self.breadcrumbs.tidy();
    }

    async fn work_in(self: &Arc<Self>, lane: Lane, draining: &CancellationToken) {
        let (threads, config) = (self.node.config.threads, &self.node.config);
        let pool = CloseOnDrop(match lane {
            Lane::Fresh => Pool::new(config, "index-fresh", threads, 5),
            Lane::Bulk => Pool::new(config, "index-bulk", threads, 10),
        });
        let tools = Tools {
            pool: pool.0.clone(),
            fetcher: Fetcher::new(
                (threads * REQUESTS_PER_THREAD).min(REQUESTS_MAX),
                config.scheduler.clone(),
            ),
        };
        // Jobs that fetch while every thread is busy, so that no thread waits for the store.
        let ahead = threads.div_ceil(4);
        let work_max = self.node.config.file_work_per_thread.saturating_mul(threads as u64);
        // A second job covers the first one's waits and its last step, which has one thread.
        let has_room = |it: &Taken| it.jobs < 2 || (it.jobs < threads + ahead && it.work < work_max);
        let (workload, teller) =
            (Workload::default(), Arc::new(Teller::new(self.node.clone(), self.after_job.note_fetched)));
        if lane == Lane::Fresh {
            *self.for_stripes.lock() = Some((tools.clone(), workload.clone()));
        }
        // Jobs that upload and commit hold memory too.
        let jobs_max = 2 * (threads + ahead);
        let mut jobs = JoinSet::new();
        let take_leases = async {
            loop {
                let taken = workload.wait_for(has_room).await;
                while jobs.try_join_next().is_some() {}
                if jobs.len() >= jobs_max {
                    jobs.join_next().await;
                }
                let catalog = &self.node.catalog;
                while catalog.only_leads() || !catalog.can_use_store() || catalog.has_slow_link() {
                    sleep(HEARTBEAT).await;
                }
                let want = Want {
                    node: self.node.config.me.clone(),
                    threads: threads as u64,
                    lane,
                    idle: taken.jobs < threads && taken.work < work_max,
                };
                let dispatcher = self.node.dispatcher();
                match self.node.ask_dispatcher(&want, LEASE_PATIENCE).await {
                    Some(Some(lease)) => {
                        let fresh = lease.files.iter().filter(|_| lane == Lane::Fresh);
                        let slot = workload.take(fresh.map(|file| file.task.work()).sum());
                        let claim = Claim { node: self.node.config.me.clone(), lane, lease };
                        jobs.spawn(self.clone().run(claim, dispatcher, tools.clone(), slot, teller.clone()));
                    }
                    Some(None) => {}
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        };
        draining.run_until_cancelled(take_leases).await;
        self.for_stripes.lock().take();
        let _ = timeout(DRAIN_PATIENCE, jobs.join_all()).await;
    }

    async fn run(
        self: Arc<Self>,
        claim: Claim,
        dispatcher: Option<NodeAddress>,
        mut tools: Tools,
        slot: Slot,
        teller: Arc<Teller>,
    ) {
        let (lease, fetched) = (claim.lease.id, teller.watch(&claim.lease.files));
        tools.fetcher.fetched = fetched.clone();
        tools.fetcher.patience = Some(PatienceBySource::after(fewest_troubles(&claim.lease.files)).into());
        let began = self.node.catalog.latest().seq();
        self.held.lock().insert(lease);
        let _holding = Holding(self.clone(), lease);
        let keys = || claim.lease.files.iter().map(|file| &*file.task.key);
        timeline::reached("leased", keys());
        let outcomes = tokio::select! {
            biased;
            // Another node is done with all of it sooner than this one with the rest.
            () = self.until_link_is_slow() => Vec::new(),
            outcomes = self.index(claim.lease.clone(), tools, slot) => outcomes,
            () = self.tell_new_dispatchers(&claim, dispatcher) => unreachable!(),
        };
        let is_done = |(key, outcome): (_, &Outcome)| (*outcome == Outcome::Done).then_some(key);
        timeline::reached("committed", keys().zip(&outcomes).filter_map(is_done));
        teller.tell(&fetched, &outcomes);
        let done = claim.lease.files.into_iter().zip(&outcomes).filter(|(_, it)| **it == Outcome::Done);
        let is_local = |it: &Task| it.version.etag.inode().is_some() && it.reason.redoes().is_none();
        (self.after_job.end_gaps)(&self.node, done.map(|(it, _)| it.task).filter(is_local).collect(), began)
            .await;
        self.node.insist(&Finish { lease, outcomes }, FINISH_PATIENCE).await;
    }

    async fn index(&self, mut lease: Lease, tools: Tools, slot: Slot) -> Vec<Outcome> {
        lease.files.iter_mut().for_each(|file| file.suspect |= self.breadcrumbs.suspects(&file.task));
        let left_out = out_of_sight::outcomes(&self.node, &lease.files).await;
        let files = lease.files.into_iter().zip(&left_out);
        lease.files = files.filter_map(|(file, outcome)| outcome.is_none().then_some(file)).collect();
        let _crumb = self.breadcrumbs.leave(&lease);
        let mut done =
            Job::run(self.node.clone(), tools, lease.files, Some((lease.id, slot))).await.into_iter();
        left_out.into_iter().filter_map(|outcome| outcome.or_else(|| done.next())).collect()
    }

    /// Or they would have its files indexed a second time, just when the cluster is behind.
    async fn tell_new_dispatchers(&self, claim: &Claim, mut told: Option<NodeAddress>) {
        loop {
            self.node.dispatcher_replaced(told.as_ref()).await;
            let dispatcher = self.node.dispatcher();
            // Others may turn to a node a moment before it dispatches.
            if self.node.catalog.format() < SIXTH
                || self.node.ask_dispatcher(claim, HEARTBEAT).await.is_some()
            {
                told = dispatcher;
            } else {
                sleep(CLAIM_PAUSE).await;
            }
        }
    }

    async fn until_link_is_slow(&self) {
        while !self.node.catalog.has_slow_link() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Runs jobs of one file that no dispatcher has leased, one at a time.
pub(crate) struct LoneJobs {
    node: Arc<Node>,
    pool: CloseOnDrop,
}

impl LoneJobs {
    pub fn new(node: Arc<Node>) -> Self {
        Self { pool: CloseOnDrop(Pool::new(&node.config, "index-lone", 1, 0)), node }
    }

    pub async fn run(&self, file: LeasedFile) -> Outcome {
        let fetcher = Fetcher::new(REQUESTS_PER_THREAD, self.node.config.scheduler.clone());
        Job::run(self.node.clone(), Tools { pool: self.pool.0.clone(), fetcher }, vec![file], None)
            .await
            .remove(0)
    }
}

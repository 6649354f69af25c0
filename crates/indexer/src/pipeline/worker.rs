//! Takes leases while this node has room for them, and keeps them alive.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::breadcrumbs::Breadcrumbs;
use super::fetch::Fetcher;
use super::job::Job;
use super::out_of_sight;
use super::pool::Pool;
use super::tools::Tools;
use crate::lag_relay;
use crate::node::{Node, RETRY_PAUSE};
use crate::protocol::{Finish, Heartbeat, Lags, Lane, Lease, LeaseId, LeasedFile, Want};
use crate::task::Outcome;

const HEARTBEAT: Duration = Duration::from_secs(1);
const LEASE_PATIENCE: Duration = Want::WAIT.saturating_add(Duration::from_secs(3));
const FINISH_PATIENCE: Duration = Duration::from_secs(5);
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// Tiny files are bound by the store's latency, so each thread needs many of them on their way.
const REQUESTS_PER_THREAD: usize = 128;
const REQUESTS_MAX: usize = 768;

pub(crate) struct Worker {
    node: Arc<Node>,
    breadcrumbs: Breadcrumbs,
    held: Mutex<BTreeSet<LeaseId>>,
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
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            breadcrumbs: Breadcrumbs::open(node.config.breadcrumbs.clone()),
            node,
            held: Mutex::default(),
        })
    }

    pub fn has_work(&self) -> bool {
        !self.held.lock().is_empty()
    }

    /// Renews this node's leases, and brings back the lag.
    pub async fn beat(self: Arc<Self>) {
        loop {
            let asked = Instant::now();
            match self.renew_and_ask().await {
                Some(lags) => {
                    self.node.lag.hear_lags(lags, asked);
                    sleep_until(asked + HEARTBEAT).await;
                }
                None => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Most nodes of a large cluster hold no lease, and need not trouble the leader.
    async fn renew_and_ask(&self) -> Option<Lags> {
        if !self.has_work()
            && let Some(lags) = lag_relay::ask_relay(&self.node, HEARTBEAT / 2).await
        {
            return Some(lags);
        }
        let leases = self.held.lock().iter().copied().collect();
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
        let (threads, scheduler) = (self.node.config.threads, &self.node.config.scheduler);
        let pool = CloseOnDrop(match lane {
            Lane::Fresh => Pool::new(scheduler.clone(), "index-fresh", threads, 5),
            Lane::Bulk => Pool::new(scheduler.clone(), "index-bulk", threads, 10),
        });
        let tools = Tools {
            pool: pool.0.clone(),
            fetcher: Fetcher::new((threads * REQUESTS_PER_THREAD).min(REQUESTS_MAX), scheduler.clone()),
        };
        // Jobs that fetch while every thread is busy, so that no thread waits for the store.
        let ahead = threads.div_ceil(4);
        let turns = Arc::new(Semaphore::new(threads + ahead));
        // Jobs that upload and commit hold memory too.
        let jobs_max = 2 * (threads + ahead);
        let mut jobs = JoinSet::new();
        let take_leases = async {
            while let Ok(turn) = turns.clone().acquire_owned().await {
                while jobs.try_join_next().is_some() {}
                if jobs.len() >= jobs_max {
                    jobs.join_next().await;
                }
                while self.node.catalog.only_leads() || !self.node.catalog.can_use_store() {
                    sleep(HEARTBEAT).await;
                }
                let want = Want {
                    node: self.node.config.me.clone(),
                    threads: threads as u64,
                    lane,
                    idle: turns.available_permits() >= ahead,
                };
                match self.node.ask_dispatcher(&want, LEASE_PATIENCE).await {
                    Some(Some(lease)) => drop(jobs.spawn(self.clone().run(lease, tools.clone(), turn))),
                    Some(None) => {}
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        };
        draining.run_until_cancelled(take_leases).await;
        let _ = timeout(DRAIN_PATIENCE, jobs.join_all()).await;
    }

    async fn run(self: Arc<Self>, mut lease: Lease, tools: Tools, turn: tokio::sync::OwnedSemaphorePermit) {
        self.held.lock().insert(lease.id);
        let _holding = Holding(self.clone(), lease.id);
        lease.files.iter_mut().for_each(|file| file.suspect |= self.breadcrumbs.suspects(&file.task));
        let left_out = out_of_sight::outcomes(&self.node, &lease.files).await;
        let files = lease.files.into_iter().zip(&left_out);
        lease.files = files.filter_map(|(file, outcome)| outcome.is_none().then_some(file)).collect();
        let crumb = self.breadcrumbs.leave(&lease);
        let mut done = Job::run(self.node.clone(), tools, lease.files, turn).await.into_iter();
        drop(crumb);
        let outcomes = left_out.into_iter().filter_map(|outcome| outcome.or_else(|| done.next())).collect();
        self.node.insist(&Finish { lease: lease.id, outcomes }, FINISH_PATIENCE).await;
    }
}

/// Runs jobs of one file that no dispatcher has leased, one at a time.
pub(crate) struct LoneJobs {
    node: Arc<Node>,
    pool: CloseOnDrop,
}

impl LoneJobs {
    pub fn new(node: Arc<Node>) -> Self {
        Self { pool: CloseOnDrop(Pool::new(node.config.scheduler.clone(), "index-lone", 1, 0)), node }
    }

    pub async fn run(&self, file: LeasedFile) -> Outcome {
        let fetcher = Fetcher::new(REQUESTS_PER_THREAD, self.node.config.scheduler.clone());
        let turn = Arc::new(Semaphore::new(1)).try_acquire_owned().expect("nobody else has this semaphore");
        Job::run(self.node.clone(), Tools { pool: self.pool.0.clone(), fetcher }, vec![file], turn)
            .await
            .remove(0)
    }
}

//! A node's workers: started on demand, one slice at a time each, and kept briefly for the next.

use std::any::Any;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::launch::{Launcher, Link};
use super::resident::Resident;
use crate::Config;
use crate::metrics::Counters;
use crate::piece::Piece;
use crate::protocol::{Lane, Order, Reply, Report, Task, Vitals};
use crate::schedule::cpu_share::CpuShare;
use crate::schedule::fair::{FairQueue, Limits};
use crate::schedule::right_of_way::RightOfWay;

/// A worker that takes longer than this to drop its slice is paused or stuck, and is killed.
const CANCEL_WITHIN: Duration = Duration::from_millis(500);
/// A worker that is silent for this long gives up its slot, which the hedge of its slice may be waiting for.
const SET_ASIDE_AFTER: Duration = Duration::from_secs(1);
/// Each request under way needs a connection, and a node with tens of thousands does little but open them.
const REQUESTS_PER_HUNT_SLOT: usize = 32;
const MOST_SLOTS_OF_A_SLICE: usize = 4;
const WAITING_SLICES_PER_PRINCIPAL: usize = 10_000;

pub struct Pool {
    launcher: Arc<dyn Launcher>,
    resident: Option<Arc<Resident>>,
    hunts: Workers,
    background: Workers,
    idle_for: Duration,
    /// Longer than any parent waits for a silent worker, unless its hedge is stuck in the queue.
    longest_silence: Duration,
    cpu_share: CpuShare,
    right_of_way: RightOfWay,
    /// Makes this node's worker IDs differ from other nodes'.
    first_id: u64,
    counters: Arc<Counters>,
}

struct Workers {
    slots: FairQueue,
    /// Room for as many silent workers again.
    aside: Semaphore,
    /// The most recently used is last and is taken first, so that a surplus ages out.
    idle: Mutex<Vec<(Instant, Worker)>>,
}

struct Worker {
    id: u64,
    /// Its last slice was of lookups, for which it holds many connections to the index.
    probed: bool,
    link: Link,
    _handle: Box<dyn Any + Send>,
}

impl Pool {
    pub fn start(
        launcher: Arc<dyn Launcher>,
        config: &Config,
        cores: usize,
        first_id: u64,
        counters: Arc<Counters>,
    ) -> Arc<Self> {
        let workers = |per_core: usize| {
            let slots = per_core * cores;
            let limits = Limits {
                slots,
                slots_per_principal: slots,
                waiting_per_principal: WAITING_SLICES_PER_PRINCIPAL,
            };
            Workers { slots: FairQueue::new(limits), aside: Semaphore::new(slots), idle: Mutex::default() }
        };
        let pool = Arc::new(Self {
            launcher,
            resident: config.own_reads.clone().map(Resident::new),
            hunts: workers(config.hunt_workers_per_core),
            background: workers(config.background_workers_per_core),
            idle_for: config.worker_idle_for,
            longest_silence: config.patience * 2,
            cpu_share: CpuShare::new(cores, config.indexing_has_work.clone()),
            right_of_way: RightOfWay::new(cores),
            first_id,
            counters,
        });
        tokio::spawn(Self::end_idle_workers(Arc::downgrade(&pool)));
        pool
    }

    pub async fn run(self: Arc<Self>, task: Task, vitals: Vitals) -> Reply {
        let (lane, probes) = (task.terms.lane, task.pieces.iter().all(Piece::is_lookup));
        vitals.set_queued(true);
        let Ok(slot) = self.lane(lane).slots.enter_for(&task.terms.principal, slots_for(&task)).await else {
            return Reply::Refused("too many slices are waiting".into());
        };
        self.cpu_share.wait_for_turn(lane).await;
        let slot = (slot, self.right_of_way.enter(lane).await);
        if let Some(resident) = self.resident.as_ref().filter(|_| Resident::takes(&task)) {
            vitals.set_queued(false);
            let Some((outcome, spent)) = resident.run(task, vitals).await else { return self.crashed() };
            self.cpu_share.charge(spent.worker_cpu_seconds);
            return Reply::Done {
                outcome: outcome.encode(),
                spent,
                workers: vec![self.first_id.wrapping_sub(1)],
            };
        }
        let mut worker = match self.take_idle(lane, probes) {
            Some(worker) => worker,
            None => match self.launch(lane).await {
                Ok(worker) => worker,
                Err(error) => return Reply::Refused(format!("cannot start a worker: {error}")),
            },
        };
        vitals.set_queued(false);
        worker.probed = probes;

        match worker.link.queue(&Order::Run(task)).await {
            Ok(()) => Busy { pool: self.clone(), lane, worker: Some(worker) }.finish(slot, &vitals).await,
            Err(error) => Reply::Refused(format!("cannot pass the slice to a worker: {error}")),
        }
    }

    fn crashed(&self) -> Reply {
        self.counters.worker_crashes.fetch_add(1, Relaxed);
        Reply::Crashed
    }

    pub fn resident(&self) -> Option<&Resident> {
        self.resident.as_deref()
    }

    pub fn busy_workers(&self) -> usize {
        self.hunts.slots.holders() + self.background.slots.holders()
    }

    pub fn idle_workers(&self) -> usize {
        self.hunts.idle.lock().len() + self.background.idle.lock().len()
    }

    pub fn waiting_slices(&self) -> usize {
        self.hunts.slots.waiting() + self.background.slots.waiting()
    }

    fn lane(&self, lane: Lane) -> &Workers {
        match lane {
            Lane::Hunt => &self.hunts,
            Lane::Background => &self.background,
        }
    }

    /// Prefers a worker that last did the same kind of slice, since it has the connections for it.
    fn take_idle(&self, lane: Lane, probes: bool) -> Option<Worker> {
        let mut idle = self.lane(lane).idle.lock();
        loop {
            let alike = idle.iter().rposition(|(_, worker)| worker.probed == probes);
            let place = alike.or(idle.len().checked_sub(1))?;
            let (_, mut worker) = idle.remove(place);
            // An idle worker has nothing to say, so one whose link is readable has died. That is no slice's fault.
            if worker.link.receive::<Report>().now_or_never().is_none() {
                return Some(worker);
            }
        }
    }

    async fn launch(&self, lane: Lane) -> std::io::Result<Worker> {
        let launched = self.launcher.launch(lane).await?;
        let id = self.first_id.wrapping_add(self.counters.workers_started.fetch_add(1, Relaxed));
        Ok(Worker { id, probed: false, link: Link::new(launched.stream), _handle: launched.handle })
    }

    fn keep(&self, lane: Lane, worker: Worker) {
        if !self.idle_for.is_zero() {
            self.lane(lane).idle.lock().push((Instant::now(), worker));
        }
    }

    async fn end_idle_workers(pool: Weak<Self>) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let Some(pool) = pool.upgrade() else { return };
            for workers in [&pool.hunts, &pool.background] {
                let mut idle = workers.idle.lock();
                let expired = idle.partition_point(|(since, _)| since.elapsed() >= pool.idle_for);
                let ended: Vec<_> = idle.drain(..expired).collect();
                drop(idle);
                drop(ended);
            }
        }
    }
}

fn slots_for(task: &Task) -> usize {
    if task.terms.lane == Lane::Background {
        return 1;
    }
    // A block's log bytes and its sidecar are fetched side by side.
    let requests: u64 =
        task.pieces.iter().map(|piece| if piece.is_lookup() { 1 } else { 2 * piece.blocks() }).sum();
    (requests as usize).div_ceil(REQUESTS_PER_HUNT_SLOT).clamp(1, MOST_SLOTS_OF_A_SLICE)
}

/// A worker with a slice. Dropping this cancels the slice.
struct Busy {
    pool: Arc<Pool>,
    lane: Lane,
    worker: Option<Worker>,
}

impl Busy {
    async fn finish(&mut self, slot: impl Send, vitals: &Vitals) -> Reply {
        let (mut slot, mut aside) = (Some(slot), None);
        let (mut charged_seconds, mut silence) = (0.0, Duration::ZERO);
        while let Some(worker) = &mut self.worker {
            let Ok(report) = timeout(SET_ASIDE_AFTER, worker.link.receive()).await else {
                aside = aside.or_else(|| self.pool.lane(self.lane).aside.try_acquire().ok());
                slot.take_if(|_| aside.is_some());
                silence += SET_ASIDE_AFTER;
                if silence >= self.pool.longest_silence {
                    return Reply::Refused("its worker stopped answering".into());
                }
                continue;
            };
            let Ok(Report::Spent { spent, progressed, outcome }) = report else { break };
            silence = Duration::ZERO;
            self.pool.cpu_share.charge(spent.worker_cpu_seconds - charged_seconds);
            charged_seconds = spent.worker_cpu_seconds;
            vitals.report(spent, progressed);
            if let Some(outcome) = outcome
                && let Some(worker) = self.worker.take()
            {
                let workers = vec![worker.id];
                self.pool.keep(self.lane, worker);
                return Reply::Done { outcome, spent, workers };
            }
        }
        self.worker = None;
        self.pool.crashed()
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let (Some(mut worker), Ok(runtime)) = (self.worker.take(), tokio::runtime::Handle::try_current())
        else {
            return;
        };
        let (pool, lane) = (self.pool.clone(), self.lane);
        runtime.spawn(async move {
            let cancel = async {
                worker.link.send(&Order::Cancel).await?;
                while !matches!(worker.link.receive().await?, Report::Cancelled) {}
                std::io::Result::Ok(())
            };
            match timeout(CANCEL_WITHIN, cancel).await {
                Ok(Ok(())) => pool.keep(lane, worker),
                _ => _ = pool.counters.workers_killed.fetch_add(1, Relaxed),
            }
        });
    }
}

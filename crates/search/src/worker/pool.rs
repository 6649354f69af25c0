//! A node's workers: started on demand, one slice at a time each, and kept briefly for the next.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::execute::AT_ONCE;
use super::idle::{Connections, Idle, Worker};
use super::launch::Launcher;
use super::resident::Resident;
use crate::Config;
use crate::metrics::Counters;
use crate::protocol::{Lane, Order, Reply, Report, Task, Vitals};
use crate::schedule::cpu_share::CpuShare;
use crate::schedule::fair::{FairQueue, Limits, QueueFull, Slot};
use crate::schedule::right_of_way::RightOfWay;

/// A worker that takes longer than this to drop its slice is paused or stuck, and is killed.
const CANCEL_WITHIN: Duration = Duration::from_millis(500);
/// A worker that is silent for this long gives up its slot, which the hedge of its slice may be waiting for.
const SET_ASIDE_AFTER: Duration = Duration::from_secs(1);
const QUEUE_STUCK_AFTER: Duration = Duration::from_secs(5);
/// Of hunts' slices. A slice waits for its slowest request, so about a quarter of these are under way on
/// average, which keeps a core busy. More would only queue for the processor, where no one sees it.
const REQUESTS_PER_CORE: usize = 512;
/// Each request under way needs a connection, and a machine has only 16,000 to 28,000 ports for a store.
const MOST_REQUESTS: usize = 8_192;
const MOST_CONNECTIONS: usize = 10_000;
/// Slices that take longer are queueing in the store or on the way there, and more at once would add to that.
const SLOWEST_HEALTHY_SLICE: Duration = Duration::from_millis(500);
const LEAST_SHARE_OF_REQUESTS: f64 = 0.25;
const WAITING_SLICES_PER_PRINCIPAL: usize = 10_000;

pub struct Pool {
    launcher: Arc<dyn Launcher>,
    resident: Option<Arc<Resident>>,
    hunts: Workers,
    background: Workers,
    most_requests: usize,
    /// What the smallest slice in a process counts as.
    least_requests: usize,
    cores: usize,
    /// Longer than any parent waits for a silent worker, unless its hedge is stuck in the queue.
    longest_silence: Duration,
    cpu_share: CpuShare,
    right_of_way: Mutex<RightOfWay>,
    /// Makes this node's worker IDs differ from other nodes'.
    first_id: u64,
    counters: Arc<Counters>,
}

struct Workers {
    /// Hunts' slices take one for each request, and others one each.
    slots: FairQueue,
    /// Slots for silent workers. A store that stalls silences them all, so these too must be few.
    aside: Semaphore,
    idle: Idle,
    last_progress: Mutex<Instant>,
}

impl Workers {
    /// Waiting is progress only behind slices that progress. Against a store that hangs, queued hedges
    /// would otherwise keep each other's slices from ever being given up.
    async fn wait_for(&self, principal: &str, slots: usize, vitals: &Vitals) -> Result<Slot, QueueFull> {
        if self.slots.holders() == 0 {
            self.note_progress();
        }
        let mut entered = pin!(self.slots.enter_for(principal, slots));
        loop {
            vitals.set_queued(self.last_progress.lock().elapsed() < QUEUE_STUCK_AFTER);
            if let Ok(entered) = timeout(SET_ASIDE_AFTER, &mut entered).await {
                return entered;
            }
        }
    }

    fn note_progress(&self) {
        *self.last_progress.lock() = Instant::now();
    }
}

impl Pool {
    pub fn start(
        launcher: Arc<dyn Launcher>,
        config: &Config,
        cores: usize,
        first_id: u64,
        counters: Arc<Counters>,
    ) -> Arc<Self> {
        let requests = MOST_REQUESTS.min(REQUESTS_PER_CORE * cores);
        let background_workers = config.background_workers_per_core * cores;
        let workers = |slots: usize, aside: usize| {
            let limits = Limits {
                slots,
                slots_per_principal: slots,
                waiting_per_principal: WAITING_SLICES_PER_PRINCIPAL,
            };
            let idle = Idle::new(config.worker_idle_for, MOST_CONNECTIONS.min(3 * requests));
            Workers {
                slots: FairQueue::new(limits),
                aside: Semaphore::new(aside),
                idle,
                last_progress: Mutex::new(Instant::now()),
            }
        };
        let pool = Arc::new(Self {
            launcher,
            resident: config.own_reads.clone().map(Resident::new),
            hunts: workers(requests, requests / 2),
            background: workers(background_workers, background_workers),
            most_requests: requests,
            least_requests: REQUESTS_PER_CORE.div_ceil(config.hunt_workers_per_core),
            cores,
            longest_silence: config.patience * 2,
            cpu_share: CpuShare::new(cores, config.indexing_has_work.clone()),
            right_of_way: Mutex::new(RightOfWay::new(cores, background_workers)),
            first_id,
            counters,
        });
        tokio::spawn(Self::end_idle_workers(Arc::downgrade(&pool)));
        pool
    }

    pub async fn run(self: Arc<Self>, task: Task, vitals: Vitals) -> Reply {
        let (lane, needed) = (task.terms.lane, Connections::needed_by(&task));
        let resident = self.resident.as_ref().filter(|_| Resident::takes(&task));
        let slots = match lane {
            Lane::Hunt => {
                self.pace_hunts();
                needed.total().max(if resident.is_some() { 1 } else { self.least_requests })
            }
            Lane::Background => {
                self.pace_background(RightOfWay::note_slice);
                1
            }
        };
        let Ok(slot) = self.lane(lane).wait_for(&task.terms.principal, slots, &vitals).await else {
            return Reply::Refused("too many slices are waiting".into());
        };
        vitals.set_queued(true);
        self.cpu_share.wait_for_turn(lane).await;
        if let Some(resident) = resident {
            vitals.set_queued(false);
            let Some((outcome, spent)) = resident.run(task, vitals).await else { return self.crashed() };
            self.hunts.note_progress();
            self.cpu_share.charge(spent.worker_cpu_seconds);
            return Reply::Done {
                outcome: outcome.encode(),
                spent,
                workers: vec![self.first_id.wrapping_sub(1)],
            };
        }
        let mut worker = match self.lane(lane).idle.take(needed, task.terms.wave) {
            Some(worker) => worker,
            None => match self.launch(lane).await {
                Ok(worker) => worker,
                Err(error) => return Reply::Refused(format!("cannot start a worker: {error}")),
            },
        };
        vitals.set_queued(false);
        self.lane(lane).idle.connect(&mut worker, needed);
        worker.wave = task.terms.wave;

        let window = (lane == Lane::Background).then(|| self.window_of_a_slice());
        match worker.link.queue(&Order::Run(task, window)).await {
            Ok(()) => {
                Busy { pool: self.clone(), lane, window, worker: Some(worker) }.finish(slot, &vitals).await
            }
            Err(error) => Reply::Refused(format!("cannot pass the slice to a worker: {error}")),
        }
    }

    /// How many slices of hunts are waiting, or None if one more would start at once.
    pub fn queue_if_full(&self) -> Option<usize> {
        self.hunts.slots.is_full().then(|| self.hunts.slots.waiting())
    }

    /// How long the slices of one more hunt would wait. It brings a node up to one large slice for each core.
    pub fn backlog(&self, principal: &str) -> Duration {
        self.hunts.slots.expected_wait(principal, self.cores * AT_ONCE)
    }

    fn pace_hunts(&self) {
        self.right_of_way.lock().note_hunt();
        let share = SLOWEST_HEALTHY_SLICE.div_duration_f64(self.hunts.slots.usual_hold());
        self.hunts
            .slots
            .resize((self.most_requests as f64 * share.clamp(LEAST_SHARE_OF_REQUESTS, 1.0)) as usize);
    }

    fn pace_background(&self, tell: impl FnOnce(&mut RightOfWay)) {
        let mut right_of_way = self.right_of_way.lock();
        tell(&mut right_of_way);
        self.background.slots.resize(right_of_way.slices());
    }

    fn window_of_a_slice(&self) -> u64 {
        self.right_of_way.lock().bytes_for_each_of(self.background.slots.holders())
    }

    fn crashed(&self) -> Reply {
        self.counters.worker_crashes.fetch_add(1, Relaxed);
        Reply::Crashed
    }

    pub fn resident(&self) -> Option<Arc<Resident>> {
        self.resident.clone()
    }

    pub fn busy_workers(&self) -> usize {
        self.hunts.slots.holders() + self.background.slots.holders()
    }

    pub fn idle_workers(&self) -> usize {
        self.hunts.idle.len() + self.background.idle.len()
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

    async fn launch(&self, lane: Lane) -> std::io::Result<Worker> {
        let launched = self.launcher.launch(lane).await?;
        let id = self.first_id.wrapping_add(self.counters.workers_started.fetch_add(1, Relaxed));
        Ok(self.lane(lane).idle.enrol(id, launched))
    }

    async fn end_idle_workers(pool: Weak<Self>) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let Some(pool) = pool.upgrade() else { return };
            pool.hunts.idle.end_expired();
            pool.background.idle.end_expired();
        }
    }
}

/// A worker with a slice. Dropping this cancels the slice.
struct Busy {
    pool: Arc<Pool>,
    lane: Lane,
    /// As the worker was last told.
    window: Option<u64>,
    worker: Option<Worker>,
}

impl Busy {
    async fn finish(&mut self, slot: Slot, vitals: &Vitals) -> Reply {
        let (slots, mut slot, mut aside) = (slot.size() as u32, Some(slot), None);
        let (mut charged_seconds, mut silence) = (0.0, Duration::ZERO);
        while let Some(worker) = &mut self.worker {
            let Ok(report) = timeout(SET_ASIDE_AFTER, worker.link.receive()).await else {
                aside = aside.or_else(|| self.pool.lane(self.lane).aside.try_acquire_many(slots).ok());
                slot.take_if(|_| aside.is_some());
                silence += SET_ASIDE_AFTER;
                if silence >= self.pool.longest_silence {
                    return Reply::Refused("its worker stopped answering".into());
                }
                continue;
            };
            let Ok(Report::Spent { spent, progressed, readings, outcome }) = report else { break };
            silence = Duration::ZERO;
            self.pool.cpu_share.charge(spent.worker_cpu_seconds - charged_seconds);
            charged_seconds = spent.worker_cpu_seconds;
            vitals.report(spent, progressed);
            if progressed {
                self.pool.lane(self.lane).note_progress();
            }
            if let Some(window) = &mut self.window {
                self.pool.pace_background(|right_of_way| right_of_way.hear(&readings));
                let due = self.pool.window_of_a_slice();
                if std::mem::replace(window, due) != due
                    && worker.link.queue(&Order::Resize(due)).await.is_err()
                {
                    break;
                }
            }
            if let Some(outcome) = outcome
                && let Some(worker) = self.worker.take()
            {
                let workers = vec![worker.id];
                self.pool.lane(self.lane).idle.keep(worker);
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
                Ok(Ok(())) => pool.lane(lane).idle.keep(worker),
                _ => _ = pool.counters.workers_killed.fetch_add(1, Relaxed),
            }
        });
    }
}

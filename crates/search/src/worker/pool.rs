//! A node's slots for slices, and its workers: started on demand, one slice at a time each, and kept briefly for the next.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::Either;
use parking_lot::Mutex;
use spoor_store::Reading;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use super::busy::{Busy, Ending};
use super::execute::requests_at_once;
use super::idle::{Idle, Worker};
use super::launch::{Launched, Launcher, Link};
use super::resident::Resident;
use crate::metrics::Counters;
use crate::protocol::{Lane, Order, Reply, Task, Terms, Vitals};
use crate::schedule::fair::{FairQueue, Limits, QueueFull, Slot};
use crate::schedule::giving_way::GivingWay;
use crate::schedule::right_of_way::RightOfWay;
use crate::{Config, Stats, timeline};

/// Beyond this, the slice itself may be what blocks its workers, as a read of a slow disk does.
const MOST_REPLACEMENTS: u64 = 2;
const QUEUE_STUCK_AFTER: Duration = Duration::from_secs(5);
/// Each request under way needs a connection, and a machine has only 16,000 to 28,000 ports for a store.
const MOST_REQUESTS: usize = 4_096;
const WAITING_SLICES_PER_PRINCIPAL: usize = 10_000;

pub struct Pool {
    launcher: Arc<dyn Launcher>,
    resident: Option<Arc<Resident>>,
    lanes: [Workers; Lane::ALL.len()],
    /// Mebibytes, for the slices that take far more memory than usual. The last to enter may overdraw it.
    memory: Line,
    memory_bytes: usize,
    /// What the smallest slice in a process counts as.
    least_requests: usize,
    /// Of one lane, beyond which even the slices of a wave share processes.
    most_workers: usize,
    /// Longer than any parent waits for a silent worker, unless its hedge is stuck in the queue.
    pub(super) longest_silence: Duration,
    pub(super) giving_way: GivingWay,
    /// Makes this node's worker IDs differ from other nodes'.
    first_id: u64,
    pub(super) counters: Arc<Counters>,
}

struct Workers {
    /// Hunts' slices take one for each request, and others one each.
    line: Line,
    /// Slots for silent workers. A store that stalls silences them all, so these too must be few.
    aside: Semaphore,
    idle: Idle,
    /// Of a bulk lane. Each has its own, since a scan that waits for a core takes that for a queue at the store.
    right_of_way: Option<Mutex<RightOfWay>>,
}

struct Line {
    slots: FairQueue,
    last_progress: Mutex<Instant>,
}

/// A running slice's slots: its own, or once it has long been silent, some of those set aside.
pub struct Place<'a> {
    workers: &'a Workers,
    held: Either<Slot, SemaphorePermit<'a>>,
}

impl Place<'_> {
    pub fn set_aside(&mut self) {
        if let Either::Left(slot) = &self.held
            && let Ok(aside) = self.workers.aside.try_acquire_many(slot.size() as u32)
        {
            self.held = Either::Right(aside);
        }
    }
}

impl Workers {
    /// Gives the window of each slice.
    fn pace(&self, tell: impl FnOnce(&mut RightOfWay)) -> u64 {
        let mut right_of_way = self.right_of_way.as_ref().expect("the lane is a bulk one").lock();
        tell(&mut right_of_way);
        self.line.slots.resize(right_of_way.slices());
        right_of_way.bytes_for_each_of(self.line.slots.holders())
    }
}

impl Line {
    fn new(slots: usize) -> Self {
        let limits =
            Limits { slots, slots_per_principal: slots, waiting_per_principal: WAITING_SLICES_PER_PRINCIPAL };
        Self { slots: FairQueue::new(limits), last_progress: Mutex::new(Instant::now()) }
    }

    /// Waiting is progress only behind slices that progress. Against a store that hangs, queued hedges
    /// would otherwise keep each other's slices from ever being given up.
    async fn wait_for(&self, terms: &Terms, slots: usize, vitals: &Vitals) -> Result<Slot, QueueFull> {
        if self.slots.holders() == 0 {
            self.note_progress();
        }
        let mut entered = pin!(self.slots.enter_for((&terms.principal, terms.query()), slots));
        loop {
            vitals.set_queued(self.last_progress.lock().elapsed() < QUEUE_STUCK_AFTER);
            if let Ok(entered) = timeout(QUEUE_STUCK_AFTER / 5, &mut entered).await {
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
        let requests = MOST_REQUESTS.min(config.hunt_requests_per_core * cores);
        let background_workers = config.background_workers_per_core * cores;
        let workers = |lane: Lane, slots: usize, aside: usize| Workers {
            line: Line::new(slots),
            aside: Semaphore::new(aside),
            idle: Idle::new(config.worker_idle_for),
            right_of_way: lane.is_bulk().then(|| Mutex::new(RightOfWay::new(cores, slots))),
        };
        let pool = Arc::new(Self {
            launcher,
            resident: config.own_reads.clone().map(|reads| Resident::new(reads, config.index_cache_bytes)),
            lanes: Lane::ALL.map(|lane| match lane.is_bulk() {
                true => workers(lane, background_workers, background_workers),
                false => workers(lane, requests, requests / 4),
            }),
            memory: Line::new((config.memory_bytes >> 20).max(1)),
            memory_bytes: config.memory_bytes,
            least_requests: config.hunt_requests_per_core.div_ceil(config.hunt_workers_per_core),
            most_workers: config.hunt_workers_per_core * cores,
            longest_silence: config.patience * 2,
            giving_way: GivingWay::start(),
            first_id,
            counters,
        });
        tokio::spawn(Self::end_idle_workers(Arc::downgrade(&pool)));
        pool
    }

    pub async fn run(self: Arc<Self>, task: Task, vitals: Vitals) -> Reply {
        let (lane, resident) = (task.terms.lane, self.resident.as_ref().filter(|_| Resident::takes(&task)));
        let refused = || Reply::Refused("too many slices are waiting".into());
        // Two jobs that each take over half of the budget would overdraw it by far, and a hedge is such a second.
        let is_huge = 2 * task.terms.compiled_bytes > self.memory_bytes;
        let _memory = match task.appetite().max(if is_huge { self.memory_bytes } else { 0 }).div_ceil(1 << 20)
        {
            0 => None,
            mebibytes => match self.memory.wait_for(&task.terms, mebibytes, &vitals).await {
                Ok(memory) => Some(memory),
                Err(QueueFull) => return refused(),
            },
        };
        let slots = if lane.is_bulk() {
            self.lane(lane).pace(RightOfWay::note_slice);
            1
        } else {
            self.lanes.iter().flat_map(|it| &it.right_of_way).for_each(|it| it.lock().note_hunt());
            requests_at_once(&task).max(if resident.is_some() { 1 } else { self.least_requests })
        };
        let asked = Instant::now();
        let Ok(slot) = self.lane(lane).line.wait_for(&task.terms, slots, &vitals).await else {
            return refused();
        };
        timeline::got_slots(&task, asked);
        let _precedence = (lane == Lane::Large).then(|| self.giving_way.precedence());
        if let Some(resident) = resident {
            vitals.set_queued(false);
            let Some((outcome, spent)) = resident.run(task, slot, vitals).await else {
                return self.crashed();
            };
            self.note_progress(lane);
            return Reply::Done {
                outcome: outcome.encode(),
                spent,
                workers: vec![self.first_id.wrapping_sub(1)],
            };
        }
        let place = Place { workers: self.lane(lane), held: Either::Left(slot) };
        self.run_in_process(task, place, &vitals).await.unwrap_or_else(Reply::Refused)
    }

    /// Only the node can tell a stuck worker from a slow one, so it replaces those itself, and sooner than
    /// the parent would hedge them.
    async fn run_in_process(
        self: &Arc<Self>,
        task: Task,
        mut place: Place<'_>,
        vitals: &Vitals,
    ) -> Result<Reply, String> {
        let Terms { lane, wave, hedging, .. } = task.terms;
        let window = lane.is_bulk().then(|| self.window_after(lane, &[]));
        // A process keeps the buffers that it has grown.
        let is_reusable = task.pieces.iter().all(|piece| piece.appetite() == 0);
        let has_large_job = task.terms.compiled_bytes > 0;
        let (order, idle, mut spent) =
            (Order::Run(task.with_sources_in_job().into(), window), &self.lane(lane).idle, Stats::default());
        loop {
            // A wave's finished workers hold no slot, so nothing else would bound them.
            let has_room = idle.len() + self.lane(lane).line.slots.holders() <= self.most_workers;
            let mut worker = match idle.take(wave.filter(|_| has_room)) {
                Some(worker) => worker,
                None => self.launch(lane).await.map_err(|error| format!("cannot start a worker: {error}"))?,
            };
            vitals.set_queued(false);
            worker.wave = wave;
            worker
                .link
                .queue(&order)
                .await
                .map_err(|error| format!("cannot pass the slice to a worker: {error}"))?;

            let may_replace = hedging && spent.retries < MOST_REPLACEMENTS;
            let mut busy =
                Busy { pool: self.clone(), lane, window, is_reusable, has_large_job, worker: Some(worker) };
            match busy.follow(&mut place, vitals, &mut spent, may_replace).await {
                Ending::Done { outcome, worker } => {
                    return Ok(Reply::Done { outcome, spent, workers: vec![worker] });
                }
                Ending::Crashed => return Ok(self.crashed()),
                Ending::Silent => return Err("its worker stopped answering".into()),
                Ending::Stuck => {
                    self.counters.workers_killed.fetch_add(1, Relaxed);
                    spent.retries += 1;
                    // The next worker starts afresh, so the parent need not hedge it yet.
                    vitals.report(spent, true);
                }
            }
        }
    }

    pub(super) fn note_progress(&self, lane: Lane) {
        self.lane(lane).line.note_progress();
        self.memory.note_progress();
    }

    pub(super) fn keep(&self, lane: Lane, worker: Worker) {
        self.lane(lane).idle.keep(worker);
    }

    /// Whether one more slice would have to wait.
    pub fn is_full(&self, lane: Lane) -> bool {
        self.lane(lane).line.slots.is_full()
    }

    /// The bytes that one slice of a bulk lane may have under way.
    pub(super) fn window_after(&self, lane: Lane, readings: &[Reading]) -> u64 {
        let bytes = self.lane(lane).pace(|right_of_way| right_of_way.hear(readings));
        if *self.giving_way.is_held().borrow() { 0 } else { bytes }
    }

    fn crashed(&self) -> Reply {
        self.counters.worker_crashes.fetch_add(1, Relaxed);
        Reply::Crashed
    }

    pub fn resident(&self) -> Option<Arc<Resident>> {
        self.resident.clone()
    }

    pub fn busy_workers(&self) -> usize {
        self.lanes.iter().map(|lane| lane.line.slots.holders()).sum()
    }

    pub fn idle_workers(&self) -> usize {
        self.lanes.iter().map(|lane| lane.idle.len()).sum()
    }

    pub fn waiting_slices(&self) -> usize {
        self.lanes.iter().map(|lane| lane.line.slots.waiting()).sum::<usize>() + self.memory.slots.waiting()
    }

    fn lane(&self, lane: Lane) -> &Workers {
        &self.lanes[lane as usize]
    }

    async fn launch(&self, lane: Lane) -> std::io::Result<Worker> {
        let Launched { stream, process } = self.launcher.launch(lane).await?;
        let id = self.first_id.wrapping_add(self.counters.workers_started.fetch_add(1, Relaxed));
        Ok(Worker { id, link: Link::new(stream), process, wave: None })
    }

    async fn end_idle_workers(pool: Weak<Self>) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let Some(pool) = pool.upgrade() else { return };
            pool.lanes.iter().for_each(|lane| lane.idle.end_expired());
        }
    }
}

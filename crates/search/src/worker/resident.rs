//! Runs hunts' slices inside the node, whose connections to the store are open. A process would spend more on
//! starting and on handshakes than on the slice.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::ClockId;
use spoor_store::{Pools, RangeCache};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::compiled::CompiledJobs;
use super::serve::cpu_time;
use super::slice::{Host, SliceRunner};
use super::stores::Stores;
use crate::outcome::Outcome;
use crate::piece::Piece;
use crate::protocol::{Lane, Task, Vitals};
use crate::schedule::fair::Slot;
use crate::{OwnReads, Stats};

/// Each holds the buffers of a block.
const MOST_IDLE_RUNNERS: usize = 8;
/// More than the hunts that a node has a part in during a burst.
const MOST_JOBS_KEPT: usize = 64;

pub struct Resident {
    /// Of the quick and the large lane.
    threads: [Vec<Arc<Thread>>; 2],
    jobs: Arc<CompiledJobs>,
}

/// Its connections and buffers stay on it, which is cheaper than letting work move between threads.
pub struct Thread {
    pub stores: Stores,
    runtime: Handle,
    idle: Mutex<Vec<SliceRunner>>,
    weight: AtomicU64,
}

/// Counts towards its thread's weight until dropped.
struct Burden(Arc<Thread>, u64);

impl Resident {
    pub fn new(OwnReads { opener, threads }: OwnReads, index_cache_bytes: u64) -> Arc<Self> {
        let (index_cache, pools) = (Arc::new(RangeCache::new(index_cache_bytes)), Pools::default());
        let thread = |runtime| {
            let stores =
                Stores::new(opener.clone(), pools.sibling(), Some(index_cache.clone())).hedging_hunts_early();
            Arc::new(Thread { stores, runtime, idle: Mutex::default(), weight: AtomicU64::new(0) })
        };
        let threads = threads.map(|lane| lane.into_iter().map(thread).collect());
        Arc::new(Self { threads, jobs: CompiledJobs::keeping(MOST_JOBS_KEPT) })
    }

    pub fn takes(task: &Task) -> bool {
        !task.terms.lane.is_bulk()
            && task.terms.wave.is_none()
            && !task.pieces.iter().any(Piece::needs_process)
    }

    /// None if the slice panicked. Dropping the future cancels it.
    pub async fn run(&self, task: Task, slot: Slot, vitals: Vitals) -> Option<(Outcome, Stats)> {
        let jobs = self.jobs.clone();
        self.on_idlest_thread(task.terms.lane, task.weight(), async move |thread| {
            let mut runner = thread.idle.lock().pop().unwrap_or_else(|| SliceRunner::new(jobs));
            let report = |spent, progressed| vitals.report(spent, progressed);
            let ((outcome, spent), cpu) =
                timed(runner.run(&thread.stores, task, Host::Node(slot), report)).await;
            let mut idle = thread.idle.lock();
            if idle.len() < MOST_IDLE_RUNNERS {
                idle.push(runner);
            }
            (outcome, Stats { worker_cpu_seconds: cpu.as_secs_f64(), ..spent })
        })
        .await
    }

    /// Ties go to the first, so a quiet node uses the same few, whose connections are open.
    pub async fn on_idlest_thread<F>(
        &self,
        lane: Lane,
        weight: u64,
        work: impl FnOnce(Arc<Thread>) -> F,
    ) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let thread =
            self.threads.get(lane as usize)?.iter().min_by_key(|thread| thread.weight.load(Relaxed))?;
        thread.weight.fetch_add(weight, Relaxed);
        let _burden = Burden(thread.clone(), weight);
        AbortOnDropHandle::new(thread.runtime.spawn(work(thread.clone()))).await.ok()
    }
}

impl Drop for Burden {
    fn drop(&mut self) {
        self.0.weight.fetch_sub(self.1, Relaxed);
    }
}

/// With the processor time that polling it took.
async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut cpu) = (pin!(work), Duration::ZERO);
    let result = std::future::poll_fn(|context| {
        let before = cpu_time(ClockId::ThreadCPUTime);
        let polled = work.as_mut().poll(context);
        cpu += cpu_time(ClockId::ThreadCPUTime) - before;
        polled
    });
    (result.await, cpu)
}

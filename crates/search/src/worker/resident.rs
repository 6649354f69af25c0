//! Runs slices inside the node when they are too small to pay for a process and its connections.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::serve::cpu_time;
use super::slice::Bench;
use super::stores::Stores;
use crate::outcome::Outcome;
use crate::piece::{LOOKUP_WEIGHT, Piece};
use crate::protocol::{Lane, Task, Vitals};
use crate::{OwnReads, Stats};

const MOST_WEIGHT: u64 = 64 * LOOKUP_WEIGHT;
/// A block of more holds a giant record, whose memory is better taken from a process that can die alone.
const MOST_PIECE_WEIGHT: u64 = 4 << 20;
/// Each holds the buffers of a block.
const MOST_IDLE_BENCHES: usize = 32;

pub struct Resident {
    runtime: Handle,
    stores: Arc<Stores>,
    idle: Mutex<Vec<Bench>>,
}

impl Resident {
    pub fn new(OwnReads { opener, runtime }: OwnReads) -> Arc<Self> {
        Arc::new(Self { runtime, stores: Arc::new(Stores::new(opener)), idle: Mutex::default() })
    }

    pub fn stores(&self) -> &Arc<Stores> {
        &self.stores
    }

    pub fn takes(task: &Task) -> bool {
        let is_ordinary = |piece: &Piece| !piece.suspect && piece.weight <= MOST_PIECE_WEIGHT;
        task.terms.lane == Lane::Hunt
            && !task.terms.only_processes
            && task.weight() <= MOST_WEIGHT
            && task.pieces.iter().all(is_ordinary)
    }

    /// None if the slice panicked. Dropping the future cancels it.
    pub async fn run(self: &Arc<Self>, task: Task, vitals: Vitals) -> Option<(Outcome, Stats)> {
        let resident = self.clone();
        let work = async move {
            let mut bench = resident.idle.lock().pop().unwrap_or_default();
            let report = |spent, progressed| vitals.report(spent, progressed);
            let ((outcome, spent), cpu) = timed(bench.run(&resident.stores, task, None, report)).await;
            let mut idle = resident.idle.lock();
            if idle.len() < MOST_IDLE_BENCHES {
                idle.push(bench);
            }
            (outcome, Stats { worker_cpu_seconds: cpu.as_secs_f64(), ..spent })
        };
        AbortOnDropHandle::new(self.runtime.spawn(work)).await.ok()
    }
}

/// With the processor time that polling it took, on whichever threads that was.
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

//! The workers that wait for a slice, and the store connections that all workers hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::execute::{AT_ONCE, batches_at_once};
use super::launch::{Launched, Link, Process};
use crate::piece::Piece;
use crate::protocol::{Report, Task};

/// A worker opens one for each request under way, and keeps them for its next slice.
#[derive(Clone, Copy, Default)]
pub struct Connections {
    index: usize,
    logs: usize,
}

impl Connections {
    /// A block's log bytes and its sidecar are fetched side by side.
    pub fn needed_by(task: &Task) -> Self {
        let lookups = task.pieces.iter().filter(|piece| piece.is_lookup()).count();
        let reads = task.pieces.iter().filter(|piece| !piece.is_lookup());
        let blocks = reads.map(Piece::blocks).sum::<u64>() as usize;
        let logs = batches_at_once(task).min(blocks);
        Self { index: AT_ONCE.min(lookups).max(logs), logs }
    }

    pub fn total(self) -> usize {
        self.index + self.logs
    }

    fn with(self, other: Self) -> Self {
        Self { index: self.index.max(other.index), logs: self.logs.max(other.logs) }
    }
}

pub struct Worker {
    pub id: u64,
    pub link: Link,
    pub process: Box<dyn Process>,
    /// Of its last slice.
    pub wave: Option<u64>,
    connections: Connections,
    of_all_workers: Arc<AtomicUsize>,
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.of_all_workers.fetch_sub(self.connections.total(), Relaxed);
    }
}

pub struct Idle {
    /// The most recently used is last and is taken first, so that a surplus ages out.
    workers: Mutex<Vec<(Instant, Worker)>>,
    kept_for: Duration,
    /// Those of busy workers too.
    connections: Arc<AtomicUsize>,
    most_connections: usize,
}

impl Idle {
    pub fn new(kept_for: Duration, most_connections: usize) -> Self {
        Self { workers: Mutex::default(), kept_for, connections: Arc::default(), most_connections }
    }

    pub fn len(&self) -> usize {
        self.workers.lock().len()
    }

    pub fn enrol(&self, id: u64, Launched { stream, process }: Launched) -> Worker {
        let (link, of_all_workers) = (Link::new(stream), self.connections.clone());
        Worker { id, link, wave: None, connections: Connections::default(), of_all_workers, process }
    }

    /// The worker that has to open the fewest connections, and then the one that leaves the fewest unused.
    pub fn take(&self, needed: Connections, wave: Option<u64>) -> Option<Worker> {
        let misfit = |held: Connections| (held.with(needed).total() - held.total(), held.total());
        let mut workers = self.workers.lock();
        loop {
            let free =
                (0..workers.len()).rev().filter(|place| wave.is_none() || workers[*place].1.wave != wave);
            let best = free.min_by_key(|place| misfit(workers[*place].1.connections))?;
            let (_, mut worker) = workers.remove(best);
            // An idle worker has nothing to say, so one whose link is readable has died. That is no slice's fault.
            if worker.link.receive::<Report>().now_or_never().is_none() {
                return Some(worker);
            }
        }
    }

    /// Counts the connections that the worker is about to open, and ends idle workers to make room for them.
    pub fn connect(&self, worker: &mut Worker, needed: Connections) {
        let held = worker.connections;
        worker.connections = held.with(needed);
        self.connections.fetch_add(worker.connections.total() - held.total(), Relaxed);
        while self.connections.load(Relaxed) > self.most_connections
            && let Some(oldest) = self.take_oldest(Duration::ZERO)
        {
            drop(oldest);
        }
    }

    pub fn keep(&self, worker: Worker) {
        if !self.kept_for.is_zero() {
            self.workers.lock().push((Instant::now(), worker));
        }
    }

    pub fn end_expired(&self) {
        while self.take_oldest(self.kept_for).is_some() {}
    }

    fn take_oldest(&self, idle_for: Duration) -> Option<Worker> {
        let mut workers = self.workers.lock();
        workers.first().is_some_and(|(since, _)| since.elapsed() >= idle_for).then(|| workers.remove(0).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Process for () {
        fn wants_processor(&self) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn workers_are_matched_to_slices_and_ended_for_their_connections() {
        let (idle, mut far_ends) = (Idle::new(Duration::from_secs(10), 300), Vec::new());
        let mut run = |id, index| {
            let (ours, theirs) = tokio::io::duplex(1);
            far_ends.push(theirs);
            let mut worker = idle.enrol(id, Launched { stream: Box::new(ours), process: Box::new(()) });
            idle.connect(&mut worker, Connections { index, logs: 0 });
            idle.keep(worker);
        };
        for (id, index) in [(0, 128), (1, 4), (2, 128), (3, 100)] {
            run(id, index);
        }
        let take = |index| idle.take(Connections { index, logs: 0 }, None).map(|worker| worker.id);
        assert_eq!([2, 120, 120, 120].map(take), [Some(1), Some(2), Some(3), None]);
        assert_eq!(idle.connections.load(Relaxed), 0);
    }
}

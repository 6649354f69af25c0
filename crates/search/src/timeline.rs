//! Where a hunt's time goes, as log events that `SPOOR_LOG=spoor_search::timeline=trace` turns on.
//!
//! `experiments/twelve-machines/timeline.py` joins those of all nodes. Times are in milliseconds.

use tokio::time::Instant;
use tracing::{Level, enabled, trace};

use crate::Stats;
use crate::piece::{Load, Piece};
use crate::protocol::{Task, Terms};

/// One attempt at a slice, on the thread that does it. It is logged when dropped, so also if it loses to a hedge.
pub struct SliceTimes<'a> {
    task: &'a Task,
    started: Instant,
    looked_up: Instant,
    thread: ThreadTimes,
}

/// As the kernel counts them. The rest of a thread's time is sleep, which here is waiting for the store.
#[derive(Default)]
struct ThreadTimes {
    running: f64,
    awaiting_core: f64,
}

impl<'a> SliceTimes<'a> {
    pub fn start(task: &'a Task) -> Option<Self> {
        let started = Instant::now();
        is_traced(task).then(|| Self { task, started, looked_up: started, thread: ThreadTimes::now() })
    }

    pub fn note_lookup(&mut self) {
        self.looked_up = Instant::now();
    }
}

impl Drop for SliceTimes<'_> {
    fn drop(&mut self) {
        let thread = ThreadTimes::now();
        trace!(
            slice = name(self.task),
            ran = since(self.started),
            after_lookups = since(self.looked_up),
            running = thread.running - self.thread.running,
            awaiting_core = thread.awaiting_core - self.thread.awaiting_core,
            "ran"
        );
    }
}

impl ThreadTimes {
    /// Zero on other systems than Linux.
    fn now() -> Self {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let mut times = text.split(' ').map(|nanoseconds| nanoseconds.parse().unwrap_or(0.0) / 1e6);
        Self { running: times.next().unwrap_or(0.0), awaiting_core: times.next().unwrap_or(0.0) }
    }
}

pub fn got_slots(task: &Task, asked: Instant) {
    if is_traced(task) {
        trace!(slice = name(task), queued = since(asked), "got slots");
    }
}

/// The coordinator has accepted an attempt.
pub fn settled(task: &Task, launched: Instant, node: &str, attempts: usize, spent: Stats) {
    if is_traced(task) {
        let Load { routers, probes, .. } =
            task.pieces.iter().map(Piece::load).fold(Load::default(), |a, b| a + b);
        let (pieces, took, requests) = (task.pieces.len(), since(launched), spent.store_requests);
        trace!(slice = name(task), node, took, attempts, pieces, routers, probes, requests, "settled");
    }
}

/// `elapsed` is as in the summary, by which a client's record of its wait is found.
pub fn answered(terms: &Terms, lines: u64, stats: Stats) {
    trace!(query = terms.query(), lane = ?terms.lane, lines, elapsed = stats.elapsed_seconds, "answered");
}

/// The audit record is stored, so the summary may leave.
pub fn released(stats: Stats) {
    trace!(elapsed = stats.elapsed_seconds, "released");
}

fn is_traced(task: &Task) -> bool {
    !task.terms.lane.is_bulk() && enabled!(Level::TRACE)
}

fn name(task: &Task) -> String {
    let first = task.pieces.first().map(|piece| piece.segment.to_string()).unwrap_or_default();
    format!("{} {first} {} {}", task.terms.query(), task.pieces.len(), task.weight())
}

fn since(then: Instant) -> f64 {
    then.elapsed().as_secs_f64() * 1e3
}

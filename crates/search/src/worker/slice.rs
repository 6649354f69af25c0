//! One slice from its job to its outcome, wherever it runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use spoor_store::Window;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::compiled::CompiledJobs;
use super::execute::Execution;
use super::sift::Buffers;
use super::stores::Stores;
use crate::Stats;
use crate::config::USUAL_PATIENCE;
use crate::outcome::{Cause, Outcome};
use crate::protocol::Task;
use crate::schedule::fair::Slot;
use crate::schedule::hedging::PULSE;

/// Less than its parent's, which would give up the whole slice with all that it has found.
const PATIENCE: Duration = USUAL_PATIENCE.saturating_sub(Duration::from_secs(5));

/// Where a slice runs.
pub enum Host {
    /// It gives back its slots as its requests end.
    Node(Slot),
    /// With the bytes that it may have under way, if they are limited.
    Process(Option<Arc<Window>>),
}

/// What is worth keeping from one slice to the next.
pub struct SliceRunner {
    jobs: Arc<CompiledJobs>,
    buffers: Buffers,
}

impl SliceRunner {
    pub fn new(jobs: Arc<CompiledJobs>) -> Self {
        Self { jobs, buffers: Buffers::default() }
    }

    /// `report` is told, whenever there is news, what has been spent and whether the slice has progressed.
    /// Processor time is the caller's to measure.
    pub async fn run(
        &mut self,
        stores: &Stores,
        task: Task,
        host: Host,
        mut report: impl FnMut(Stats, bool),
    ) -> (Outcome, Stats) {
        let (slot, window) = match host {
            Host::Node(slot) => (Some(slot), None),
            Host::Process(window) => (None, window),
        };
        let compiled = match self.jobs.get(&task.terms.job, task.terms.sources.as_ref()) {
            Ok(compiled) => compiled,
            Err(refusal) => {
                return (Outcome { refusal: Some(refusal), ..Outcome::default() }, Stats::default());
            }
        };
        let reads = match stores.reads(&compiled.job.index_url, &task.terms, &compiled.counters) {
            Ok(reads) => reads.through(window.clone()),
            Err(error) => return (Outcome::unread(&task.pieces, &Cause::Other(error)), Stats::default()),
        };

        let (steps, stalled) = (AtomicU64::new(0), Notify::new());
        let work = Execution::new(&compiled, &reads, &task, &steps, slot, &mut self.buffers).run(&stalled);
        let mut work = std::pin::pin!(match &window {
            Some(window) => window.run(work).left_future(),
            None => work.right_future(),
        });
        // Twice the node's rate, so that none of its pulses misses a report.
        let mut checks = interval_at(Instant::now() + PULSE / 2, PULSE / 2);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut reported_progress, mut reported_requests) = ((0, 0, 0), 0);
        // Counted in checks, so that a process which was paused does not blame the store.
        let mut still_for = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                _ = checks.tick() => {
                    let spent = reads.spent();
                    let progress = (steps.load(Relaxed), spent.index_bytes, spent.raw_bytes);
                    let progressed = std::mem::replace(&mut reported_progress, progress) != progress
                        || reads.is_held_back()
                        || window.as_deref().is_some_and(Window::is_shut);
                    still_for = if progressed { Duration::ZERO } else { still_for + checks.period() };
                    if still_for >= PATIENCE {
                        stalled.notify_waiters();
                    }
                    if std::mem::replace(&mut reported_requests, spent.store_requests) != spent.store_requests || progressed {
                        report(spent, progressed);
                    }
                }
                mut outcome = &mut work => {
                    let told = &mut outcome.done.requests;
                    *told = if compiled.job.tells_purposes { reads.purposes(*told) } else { Default::default() };
                    return (outcome, reads.spent());
                }
            }
        }
    }
}

//! A worker's life: it takes one slice at a time from its node, and ends when the node hangs up or dies.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::compiled::Compiled;
use super::execute::{Execution, Tools};
use super::launch::{Duplex, Link};
use super::stores::{Opener, Stores, real_stores};
use crate::Stats;
use crate::outcome::{Cause, Outcome};
use crate::protocol::{Order, Report, Task};
use crate::schedule::hedging::PULSE;

/// What `spoor worker` runs. Call it before starting any runtime or thread.
pub fn worker_main() -> io::Result<()> {
    let socket = std::os::unix::net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    if socket.local_addr().is_err() {
        return Err(io::Error::other("workers are started by a node, not by hand"));
    }
    socket.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let served = runtime.block_on(async {
        serve_worker(Box::new(tokio::net::UnixStream::from_std(socket)?), real_stores()).await;
        Ok(())
    });
    runtime.shutdown_background();
    served
}

/// Returns once the node has gone.
pub async fn serve_worker(stream: Box<dyn Duplex>, opener: Opener) {
    let mut worker = Worker {
        link: Link::new(stream),
        stores: Stores::new(opener),
        compiled: None,
        tools: Tools::default(),
        cpu_reported: 0.0,
    };
    while worker.obey().await.is_ok() {}
}

struct Worker {
    link: Link,
    stores: Stores,
    /// The last job, since a query's next slice often comes to the same worker.
    compiled: Option<Compiled>,
    tools: Tools,
    /// So that the first slice bears the cost of starting the process.
    cpu_reported: f64,
}

impl Worker {
    async fn obey(&mut self) -> io::Result<()> {
        let order = self.link.receive().await?;
        let is_warm_up = matches!(&order, Order::Run(task) if task.pieces.is_empty());
        let report = match order {
            Order::Run(task) => self.run(task).await?,
            Order::Cancel => Report::Cancelled,
        };
        if !is_warm_up {
            self.cpu_reported = cpu_seconds();
        }
        self.link.send(&report).await
    }

    async fn run(&mut self, task: Task) -> io::Result<Report> {
        let finished = |outcome: Outcome, spent| {
            Ok(Report::Spent { spent, progressed: true, outcome: Some(outcome.encode()) })
        };
        let known = self.compiled.take().filter(|compiled| compiled.encoded == task.terms.job);
        let compiled = match known.map_or_else(|| Compiled::new(task.terms.job.clone()), Ok) {
            Ok(compiled) => self.compiled.insert(compiled),
            Err(refusal) => {
                return finished(Outcome { refusal: Some(refusal), ..Outcome::default() }, Stats::default());
            }
        };
        let reads = match self.stores.reads(&compiled.job.index_url, &task.terms) {
            Ok(reads) => reads,
            Err(error) => {
                return finished(Outcome::unread(&task.pieces, &Cause::Other(error)), Stats::default());
            }
        };
        let spent = || {
            let (index, logs) = (reads.index.totals(), reads.log_counters.totals());
            Stats {
                store_requests: index.requests + logs.requests,
                index_bytes: index.bytes,
                raw_bytes: logs.bytes,
                worker_cpu_seconds: cpu_seconds() - self.cpu_reported,
                ..Stats::default()
            }
        };

        let steps = AtomicU64::new(0);
        let execution = Execution { compiled, reads: &reads, steps: &steps, output_bytes: task.output_bytes };
        let mut work = std::pin::pin!(execution.run(task.pieces, &mut self.tools));
        // Twice the node's rate, so that none of its pulses misses a report.
        let mut checks = interval_at(Instant::now() + PULSE / 2, PULSE / 2);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut reported_progress, mut reported_requests) = ((0, 0, 0), 0);
        loop {
            tokio::select! {
                biased;
                order = self.link.receive::<Order>() => return order.map(|_| Report::Cancelled),
                _ = checks.tick() => {
                    let spent = spent();
                    let progress = (steps.load(Relaxed), spent.index_bytes, spent.raw_bytes);
                    let progressed = std::mem::replace(&mut reported_progress, progress) != progress;
                    if std::mem::replace(&mut reported_requests, spent.store_requests) != spent.store_requests || progressed {
                        self.link.send(&Report::Spent { spent, progressed, outcome: None }).await?;
                    }
                }
                outcome = &mut work => return finished(outcome, spent()),
            }
        }
    }
}

fn cpu_seconds() -> f64 {
    let used = clock_gettime(ClockId::ProcessCPUTime);
    used.tv_sec as f64 + used.tv_nsec as f64 / 1e9
}

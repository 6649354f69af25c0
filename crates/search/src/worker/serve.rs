//! A worker's life: it takes one slice at a time from its node, and ends when the node hangs up or dies.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use spoor_store::{Cloud, Window};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::compiled::CompiledJobs;
use super::launch::RESTORING;
use super::launch::{Duplex, Link};
use super::slice::{Host, SliceRunner};
use super::stores::{Opener, Stores, real_stores, with_backup};
use crate::Stats;
use crate::protocol::{BEAT, Order, Report, Task};

/// What `spoor worker` runs. Call it before starting any runtime or thread.
pub fn worker_main() -> io::Result<()> {
    let restoring: Option<[String; 3]> =
        std::env::var(RESTORING).map_or(Ok(None), |it| serde_json::from_str(&it))?;
    let socket = std::os::unix::net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    if socket.local_addr().is_err() {
        return Err(io::Error::other("workers are started by a node, not by hand"));
    }
    socket.set_nonblocking(true)?;
    let lender = std::os::unix::net::UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    lender.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let served = runtime.block_on(async {
        let cloud = Cloud::of_a_worker(tokio::net::UnixStream::from_std(lender)?);
        serve_worker(
            Box::new(tokio::net::UnixStream::from_std(socket)?),
            restoring.into_iter().fold(real_stores(cloud), with_backup),
        )
        .await;
        Ok(())
    });
    runtime.shutdown_background();
    served
}

/// Returns once the node has gone.
pub async fn serve_worker(stream: Box<dyn Duplex>, opener: Opener) {
    let mut worker = Worker {
        link: Link::new(stream),
        stores: Stores::new(opener, Default::default(), None),
        runner: SliceRunner::new(CompiledJobs::keeping(1)),
        cpu_reported: Duration::ZERO,
    };
    while worker.obey().await.is_ok() {}
}

struct Worker {
    link: Link,
    stores: Stores,
    runner: SliceRunner,
    /// So that the first slice bears the cost of starting the process.
    cpu_reported: Duration,
}

impl Worker {
    async fn obey(&mut self) -> io::Result<()> {
        let report = match self.link.receive().await? {
            Order::Run(task, window) => self.run(*task, window.map(Window::new).map(Arc::new)).await?,
            Order::Resize(_) => return Ok(()),
            Order::Cancel => Report::Cancelled,
        };
        self.cpu_reported = cpu_time(ClockId::ProcessCPUTime);
        self.link.send(&report).await
    }

    async fn run(&mut self, task: Task, window: Option<Arc<Window>>) -> io::Result<Report> {
        let report = |spent, progressed, outcome| {
            let worker_cpu_seconds = (cpu_time(ClockId::ProcessCPUTime) - self.cpu_reported).as_secs_f64();
            let readings = window.as_deref().map(Window::take_readings).unwrap_or_default();
            Report::Spent { spent: Stats { worker_cpu_seconds, ..spent }, progressed, readings, outcome }
        };
        let (tell, mut news) = mpsc::unbounded_channel();
        let tell = |spent, progressed| _ = tell.send(report(spent, progressed, None));
        let mut work =
            std::pin::pin!(self.runner.run(&self.stores, task, Host::Process(window.clone()), tell));
        let mut beats = interval_at(Instant::now() + BEAT, BEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                order = self.link.receive::<Order>() => match (order?, &window) {
                    (Order::Resize(bytes), Some(window)) => window.resize(bytes),
                    _ => return Ok(Report::Cancelled),
                },
                Some(news) = news.recv() => self.link.send(&news).await?,
                _ = beats.tick() => self.link.send(&Report::Beat).await?,
                (outcome, spent) = &mut work => return Ok(report(spent, true, Some(outcome.encode()))),
            }
        }
    }
}

pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

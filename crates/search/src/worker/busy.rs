//! A node's watch over a worker that has a slice.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use spoor_store::Reading;
use tokio::time::{Instant, timeout};

use super::idle::Worker;
use super::pool::{Place, Pool};
use crate::Stats;
use crate::protocol::{BEAT, Lane, Order, Report, Vitals};

/// A worker that takes longer than this to drop its slice is paused or stuck, and is killed.
const CANCEL_WITHIN: Duration = Duration::from_millis(500);
/// A worker that has no news for this long gives up its slot, which the hedge of its slice may be waiting for.
const SET_ASIDE_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = BEAT.saturating_add(Duration::from_millis(15));
/// One would not do: after the whole machine has stood still, the node may be the first to wake.
const LOOKS_UNTIL_STUCK: u32 = 2;

pub enum Ending {
    Done {
        outcome: Bytes,
        worker: u64,
    },
    Crashed,
    /// It misses its beats, and not for want of a processor: it is stopped, frozen or blocked.
    Stuck,
    /// It has had no news for longer than any parent waits.
    Silent,
}

/// A worker with a slice. Dropping this cancels the slice.
pub struct Busy {
    pub pool: Arc<Pool>,
    pub lane: Lane,
    /// As the worker was last told.
    pub window: Option<u64>,
    pub is_reusable: bool,
    /// It is ended if its slice is called off. While it finished, another would take as much memory again.
    pub has_large_job: bool,
    pub worker: Option<Worker>,
}

impl Busy {
    /// Adds to `spent`, which may hold what other workers have spent on the slice.
    pub async fn follow(
        &mut self,
        place: &mut Place<'_>,
        vitals: &Vitals,
        spent: &mut Stats,
        may_replace: bool,
    ) -> Ending {
        let (spent_before, mut last_news, mut looks) = (*spent, Instant::now(), 0);
        let mut is_held = self.pool.giving_way.is_held();
        is_held.mark_changed();
        while let Some(worker) = &mut self.worker {
            let under_way = worker.link.bytes_under_way();
            let report = tokio::select! {
                biased;
                Ok(()) = is_held.changed(), if self.window.is_some() => match self.resize_window(&[]).await {
                    Ok(()) => continue,
                    Err(_) => break,
                },
                report = timeout(LOOK_EVERY, worker.link.receive()) => report,
            };
            let is_still = report.is_err()
                && worker.link.bytes_under_way() == under_way
                && !worker.process.wants_processor();
            looks = if is_still { looks + 1 } else { 0 };
            let (own, progressed, readings, outcome) = match report {
                Ok(Ok(Report::Spent { spent, progressed, readings, outcome })) => {
                    (spent, progressed, readings, outcome)
                }
                Err(_) if may_replace && looks >= LOOKS_UNTIL_STUCK => {
                    self.worker = None;
                    return Ending::Stuck;
                }
                Err(_) | Ok(Ok(Report::Beat)) => {
                    if last_news.elapsed() >= self.pool.longest_silence {
                        return Ending::Silent;
                    } else if last_news.elapsed() >= SET_ASIDE_AFTER {
                        place.set_aside();
                    }
                    continue;
                }
                Ok(Ok(Report::Cancelled) | Err(_)) => break,
            };
            last_news = Instant::now();
            *spent = spent_before;
            *spent += own;
            if progressed {
                self.pool.note_progress(self.lane);
            }
            vitals.report(*spent, progressed);
            if self.resize_window(&readings).await.is_err() {
                break;
            }
            if let Some(outcome) = outcome
                && let Some(worker) = self.worker.take()
            {
                let id = worker.id;
                if self.is_reusable {
                    self.pool.keep(self.lane, worker);
                }
                return Ending::Done { outcome, worker: id };
            }
        }
        self.worker = None;
        Ending::Crashed
    }

    async fn resize_window(&mut self, readings: &[Reading]) -> std::io::Result<()> {
        let (Some(window), Some(worker)) = (&mut self.window, &mut self.worker) else { return Ok(()) };
        let due = self.pool.window_after(self.lane, readings);
        if std::mem::replace(window, due) != due {
            worker.link.queue(&Order::Resize(due)).await?;
        }
        Ok(())
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let (Some(mut worker), Ok(runtime)) = (self.worker.take(), tokio::runtime::Handle::try_current())
        else {
            return;
        };
        if !self.is_reusable || self.has_large_job {
            return;
        }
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

//! When to send a slow request again.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::Instant;

const SAMPLES_MAX: usize = 256;
const SAMPLES_BETWEEN_ESTIMATES: usize = 32;
const USUAL_PERCENTILE: usize = 95;
const DELAY_UNTIL_MEASURED: Duration = Duration::from_millis(120);
/// Below this, a late reply says more about our own scheduler than about the store.
const DELAY_MIN: Duration = Duration::from_millis(40);
/// Half of what one S3 connection carries.
const SLOW_BYTES_PER_SECOND: f64 = 40e6;
const HEDGES_PER_REQUEST: f64 = 0.06;
const HEDGES_SAVED_MAX: f64 = 20.0;
/// Only requests that are far overdue may spend these, so the ordinary tail cannot starve a stalled one.
const HEDGES_RESERVED: f64 = 10.0;
/// What each of its first requests brings a hedger that starts without savings.
const ADVANCE_PER_REQUEST: f64 = 0.2;
const OVERDUE_FACTOR: u32 = 3;

/// Sends a request again once it has outlasted nearly all recent ones. Hedges are paid from a budget
/// that ordinary requests earn, so a store that is slow for everyone sees at most 6% more of them.
pub struct Hedger {
    enabled: bool,
    state: Mutex<State>,
}

struct State {
    latencies: VecDeque<Duration>,
    since_estimate: usize,
    usual: Duration,
    budget: f64,
    /// The part of the first savings that has not been paid out yet.
    withheld: f64,
}

impl Default for Hedger {
    fn default() -> Self {
        Self::new(true)
    }
}

impl Hedger {
    pub fn new(enabled: bool) -> Self {
        let state = State {
            latencies: VecDeque::new(),
            since_estimate: 0,
            usual: DELAY_UNTIL_MEASURED,
            budget: HEDGES_SAVED_MAX,
            withheld: 0.0,
        };
        Self { enabled, state: Mutex::new(state) }
    }

    /// For one of thousands, whose first savings would together double the load on a slow store. It starts
    /// with one hedge, and gets the rest in step with its first requests.
    pub fn one_of_many() -> Self {
        let mut hedger = Self::default();
        let state = hedger.state.get_mut();
        (state.budget, state.withheld) = (1.0, HEDGES_SAVED_MAX - 1.0);
        hedger
    }

    /// The first success among the attempts, or the last failure. `attempt` is told whether it is a hedge.
    pub async fn run<T, E, F>(&self, bytes: u64, attempt: impl FnMut(bool) -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        self.run_unless(|| false, bytes, attempt).await
    }

    /// Sends no hedge while an attempt `is_moving`: on a slow link it would only take half of the link from it.
    pub(crate) async fn run_unless<T, E, F>(
        &self,
        is_moving: impl Fn() -> bool,
        bytes: u64,
        mut attempt: impl FnMut(bool) -> F,
    ) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        let transfer = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        let mut delay = self.state.lock().begin() + transfer;
        let mut reserve = HEDGES_RESERVED;
        let started = Instant::now();
        let mut attempts = FuturesUnordered::from_iter([attempt(false)]);
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => {
                    if result.is_ok() {
                        self.state.lock().observe(started.elapsed().saturating_sub(transfer));
                    }
                    if result.is_ok() || attempts.is_empty() {
                        return result;
                    }
                }
                () = tokio::time::sleep_until(started + delay), if self.enabled => {
                    if !is_moving() && self.state.lock().spend(reserve) {
                        attempts.push(attempt(true));
                    }
                    reserve = 0.0;
                    delay = delay.max(started.elapsed()) * OVERDUE_FACTOR;
                }
            }
        }
    }
}

impl State {
    fn begin(&mut self) -> Duration {
        let advance = self.withheld.min(ADVANCE_PER_REQUEST);
        self.withheld -= advance;
        self.budget = (self.budget + advance.max(HEDGES_PER_REQUEST)).min(HEDGES_SAVED_MAX);
        self.usual
    }

    fn spend(&mut self, reserve: f64) -> bool {
        let reserve = (reserve * (1.0 - self.withheld / HEDGES_SAVED_MAX)).floor();
        let affordable = self.budget >= reserve + 1.0;
        if affordable {
            self.budget -= 1.0;
        }
        affordable
    }

    fn observe(&mut self, latency: Duration) {
        if self.latencies.len() == SAMPLES_MAX {
            self.latencies.pop_front();
        }
        self.latencies.push_back(latency);
        self.since_estimate += 1;
        if self.since_estimate == SAMPLES_BETWEEN_ESTIMATES {
            self.since_estimate = 0;
            let mut sorted = Vec::from(self.latencies.clone());
            sorted.sort_unstable();
            let (median, tail) = (sorted[sorted.len() / 2], sorted[sorted.len() * USUAL_PERCENTILE / 100]);
            // A steady store has a tail so near its median that hedging there gains nothing.
            self.usual = tail.max(median * 2).max(DELAY_MIN);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    async fn reply_after(millis: u64) -> Result<u64, ()> {
        tokio::time::sleep(Duration::from_millis(millis)).await;
        Ok(millis)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_request_is_overtaken_unless_hedging_is_off() {
        let stall_first = |hedge| reply_after(if hedge { 30 } else { 10_000 });
        assert_eq!(Hedger::new(true).run(100, stall_first).await, Ok(30));
        assert_eq!(Hedger::new(false).run(100, stall_first).await, Ok(10_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_overtaken_only_once_it_has_stopped_moving() {
        let stall_first = |hedge| reply_after(if hedge { 30 } else { 100_000 });
        assert_eq!(Hedger::default().run_unless(|| true, 100, stall_first).await, Ok(100_000));
        let (started, moves_for) = (Instant::now(), Duration::from_secs(5));
        let is_moving = || started.elapsed() < moves_for;
        assert_eq!(Hedger::default().run_unless(is_moving, 100, stall_first).await, Ok(30));
        assert!(started.elapsed() > moves_for);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_everyone_sees_no_storm() {
        let (hedger, sent) = (Hedger::default(), AtomicU32::new(0));
        let request = || {
            hedger.run(100, |_| {
                sent.fetch_add(1, Relaxed);
                reply_after(5_000)
            })
        };
        futures::stream::iter(0..2_000).map(|_| request()).buffer_unordered(200).count().await;
        assert!((2_001..2_140).contains(&sent.into_inner()));
    }
}

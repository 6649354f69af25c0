//! When to send a slow request again.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::counters::HuntRead;
use crate::race::first_of;

const SAMPLES_MAX: usize = 256;
const SAMPLES_BETWEEN_ESTIMATES: usize = 32;
/// Below this, a late reply says more about our own scheduler than about the store.
const DELAY_MIN: Duration = Duration::from_millis(40);
/// Half of what one S3 connection carries.
const SLOW_BYTES_PER_SECOND: f64 = 40e6;
/// Only requests that are far overdue may spend these, so the ordinary tail cannot starve a stalled one.
const HEDGES_RESERVED: f64 = 10.0;
/// A store that answers sooner leaves a second request nothing to gain.
const LEAST_WAIT_OF_THE_LAST: Duration = Duration::from_millis(3);
/// What each of its first requests brings a hedger that starts without savings.
const ADVANCE_PER_REQUEST: f64 = 0.2;

/// How many further requests a shorter wait is worth. journal/store-waits.md compares the choices.
#[derive(Clone, Copy)]
pub struct HedgePolicy {
    /// A request is late once it has outlasted this percentile of recent ones, so many medians, and the least delay.
    percentile: usize,
    medians: f64,
    least_delay: Duration,
    delay_until_measured: Duration,
    /// It is hedged again whenever it has waited so many times longer.
    overdue_factor: u32,
    hedges_per_request: f64,
    hedges_saved_max: f64,
    /// Whether a hunt's last reads are hedged before they are late.
    hurries_the_last: bool,
}

/// Why a request is to be sent again, from the weakest reason.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reason {
    AmongTheLast,
    Late,
    FarOverdue,
}

impl HedgePolicy {
    /// Two medians, since a steady store has a tail so near its median that hedging there gains nothing.
    pub const THRIFTY: Self = Self {
        percentile: 95,
        medians: 2.0,
        least_delay: DELAY_MIN,
        delay_until_measured: Duration::from_millis(120),
        overdue_factor: 3,
        hedges_per_request: 0.06,
        hedges_saved_max: 20.0,
        hurries_the_last: false,
    };
    /// At about S3's 80th percentile: for small hunts, whose every step is the slowest of a few dozen reads.
    pub const EAGER: Self = Self {
        percentile: 0,
        medians: 1.6,
        least_delay: DELAY_MIN,
        delay_until_measured: Duration::from_millis(60),
        overdue_factor: 2,
        hedges_per_request: 0.3,
        hedges_saved_max: 60.0,
        hurries_the_last: false,
    };
    /// For large hunts, whose bursts overflow a short queue. More than a twentieth of the replies are then lost at once,
    /// so a percentile would take the loss for the usual, and small savings would run out.
    /// journal/giving-way.md has the figures. The hunt ends with its slowest chain of reads, and so few are left by
    /// then that sending them twice is cheap: see journal/large-hunts.md.
    pub const IN_BURSTS: Self = Self {
        medians: 3.0,
        delay_until_measured: Duration::from_millis(120),
        hedges_per_request: 0.2,
        hedges_saved_max: 200.0,
        hurries_the_last: true,
        ..Self::EAGER
    };
    pub(crate) const URGENT_UPLOAD: Self =
        Self { medians: 1.0, hedges_per_request: 0.7, hedges_saved_max: 20.0, ..Self::EAGER };
    /// Nearly at once, since a second HEAD costs a twelfth of the upload that it checks.
    pub(crate) const URGENT_CHECK: Self = Self {
        medians: 0.0,
        least_delay: Duration::from_millis(3),
        delay_until_measured: Duration::from_millis(3),
        hedges_per_request: 1.1,
        ..Self::URGENT_UPLOAD
    };
}

/// Sends a request again once it is late beside recent ones. Hedges are paid from a budget that ordinary
/// requests earn, so a store that is slow for everyone sees at most the policy's share more of them.
pub struct Hedger {
    enabled: bool,
    state: Mutex<State>,
}

struct State {
    policy: HedgePolicy,
    latencies: VecDeque<Duration>,
    since_estimate: usize,
    usual: Duration,
    budget: f64,
    /// The part of the first savings that has not been paid out yet.
    withheld: f64,
}

impl From<HedgePolicy> for Hedger {
    fn from(policy: HedgePolicy) -> Self {
        let state = State {
            policy,
            latencies: VecDeque::new(),
            since_estimate: 0,
            usual: policy.delay_until_measured,
            budget: policy.hedges_saved_max,
            withheld: 0.0,
        };
        Self { enabled: true, state: Mutex::new(state) }
    }
}

impl Default for Hedger {
    fn default() -> Self {
        Self::new(true)
    }
}

impl Hedger {
    pub fn new(enabled: bool) -> Self {
        Self { enabled, ..HedgePolicy::THRIFTY.into() }
    }

    /// For one of thousands, whose first savings would together double the load on a slow store. It starts
    /// with one hedge, and gets the rest in step with its first requests.
    pub fn one_of_many() -> Self {
        let mut hedger = Self::default();
        let state = hedger.state.get_mut();
        (state.budget, state.withheld) = (1.0, state.budget - 1.0);
        hedger
    }

    /// The first success among the attempts, or the last failure. `attempt` is told whether it is a hedge.
    pub async fn run<T, E, F>(&self, bytes: u64, attempt: impl FnMut(bool) -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>> + Send,
    {
        self.run_if(|_| true, None, bytes, attempt).await
    }

    /// `permit` has the last word on each hedge.
    pub(crate) async fn run_if<T, E, F>(
        &self,
        permit: impl Fn(Reason) -> bool,
        of_a_hunt: Option<&HuntRead<'_>>,
        bytes: u64,
        mut attempt: impl FnMut(bool) -> F,
    ) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>> + Send,
    {
        let transfer = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        let (usual, policy) = self.state.lock().begin();
        let (started, mut delay, mut reason) = (Instant::now(), usual + transfer, Reason::Late);
        let not_before = started + LEAST_WAIT_OF_THE_LAST + transfer;
        let hurried = of_a_hunt.filter(|_| self.enabled && policy.hurries_the_last);
        let mut is_among_the_last =
            pin!(OptionFuture::from(hurried.map(|it| it.is_among_the_last(not_before).fuse())));
        let mut attempts = vec![attempt(false).boxed()];
        loop {
            tokio::select! {
                biased;
                result = first_of(&mut attempts) => {
                    if result.is_ok() {
                        self.state.lock().observe(started.elapsed().saturating_sub(transfer));
                    }
                    if result.is_ok() || attempts.is_empty() {
                        return result;
                    }
                }
                Some(()) = &mut is_among_the_last, if attempts.len() == 1 => {
                    if self.state.lock().spend(Reason::AmongTheLast, &permit) {
                        attempts.push(attempt(true).boxed());
                    }
                }
                () = tokio::time::sleep_until(started + delay), if self.enabled => {
                    if self.state.lock().spend(reason, &permit) {
                        attempts.push(attempt(true).boxed());
                    }
                    reason = Reason::FarOverdue;
                    delay = delay.max(started.elapsed()).max(DELAY_MIN) * policy.overdue_factor;
                }
            }
        }
    }
}

impl State {
    fn begin(&mut self) -> (Duration, HedgePolicy) {
        let HedgePolicy { hedges_per_request, hedges_saved_max, .. } = self.policy;
        let advance = self.withheld.min(ADVANCE_PER_REQUEST);
        self.withheld -= advance;
        self.budget = (self.budget + advance.max(hedges_per_request)).min(hedges_saved_max);
        (self.usual, self.policy)
    }

    fn spend(&mut self, reason: Reason, permit: impl Fn(Reason) -> bool) -> bool {
        let reserve = if reason == Reason::FarOverdue { 0.0 } else { HEDGES_RESERVED };
        let reserve = (reserve * (1.0 - self.withheld / self.policy.hedges_saved_max)).floor();
        let affordable = self.budget >= reserve + 1.0 && permit(reason);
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
            let [median, tail] =
                [50, self.policy.percentile].map(|percentile| sorted[sorted.len() * percentile / 100]);
            self.usual = tail.max(median.mul_f64(self.policy.medians)).max(self.policy.least_delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::StreamExt;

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
        assert_eq!(Hedger::default().run_if(|_| false, None, 100, stall_first).await, Ok(100_000));
        let (started, moves_for) = (Instant::now(), Duration::from_secs(5));
        let has_stopped = |_| started.elapsed() >= moves_for;
        assert_eq!(Hedger::default().run_if(has_stopped, None, 100, stall_first).await, Ok(30));
        assert!(started.elapsed() > moves_for);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_everyone_sees_no_storm() {
        for (policy, most) in
            [(HedgePolicy::THRIFTY, 2_140), (HedgePolicy::EAGER, 2_660), (HedgePolicy::IN_BURSTS, 2_600)]
        {
            let (hedger, sent) = (Hedger::from(policy), AtomicU32::new(0));
            let request = || {
                hedger.run(100, |_| {
                    sent.fetch_add(1, Relaxed);
                    reply_after(5_000)
                })
            };
            futures::stream::iter(0..2_000).map(|_| request()).buffer_unordered(200).count().await;
            assert!((2_001..most).contains(&sent.into_inner()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_loses_a_third_of_its_replies_is_soon_made_good() {
        let (hedger, started) = (Hedger::from(HedgePolicy::IN_BURSTS), Instant::now());
        let request =
            |nth| hedger.run(100, move |hedge| reply_after(if nth % 3 == 0 && !hedge { 1_000 } else { 30 }));
        futures::future::join_all((0..256).map(request)).await;
        assert!(started.elapsed() < Duration::from_millis(200));
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_eager_hedger_goes_by_the_median_however_long_the_tail() {
        for (policy, late) in [(HedgePolicy::THRIFTY, 900), (HedgePolicy::EAGER, 160)] {
            let hedger = Hedger::from(policy);
            (0..64)
                .for_each(|nth| hedger.state.lock().observe(Duration::from_millis([100, 100, 900][nth % 3])));
            let started = Instant::now();
            hedger.run(0, |hedge| reply_after(if hedge { 0 } else { 10_000 })).await.unwrap();
            assert_eq!(started.elapsed().as_millis(), late);
        }
    }
}

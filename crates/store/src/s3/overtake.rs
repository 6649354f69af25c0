//! Gets round connections that have fallen silent, as all open ones do when a NAT or a proxy forgets them.
//!
//! From outside they look like a slow store, which more requests would only harm. So one late request at a time is
//! sent again as a scout, on a new connection. Only if it overtakes its original do the other late ones follow.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::race::first_of;

const LATE: Duration = Duration::from_secs(2);
const BETWEEN_SCOUTS: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// How often a scout of this process has overtaken. It has connections for each thread and source, and a search
/// would otherwise find each set silent in turn.
pub(super) type Silences = Arc<AtomicU64>;

/// For the requests that share connections.
pub(super) struct Scouts {
    state: Mutex<State>,
    silences: Silences,
    silences_heeded: AtomicU64,
}

#[derive(Default)]
struct State {
    last_left: Option<Instant>,
    /// When the last scout that overtook had left. What was sent before it is likely to be lost too.
    last_winner_left: Option<Instant>,
}

#[derive(PartialEq)]
enum Repeat {
    Scout,
    Follower,
}

impl Scouts {
    pub fn new(silences: Silences) -> Self {
        Self { state: Mutex::default(), silences_heeded: silences.load(Relaxed).into(), silences }
    }

    /// The outcome of the first attempt, or an earlier one of a repeat that `is_answer`.
    pub async fn run<T, F: Future<Output = T> + Send>(
        &self,
        attempt: impl Fn() -> F,
        is_answer: impl Fn(&T) -> bool,
        close_idle_connections: impl Fn(),
    ) -> T {
        let silences = self.silences.load(Relaxed);
        if self.silences_heeded.fetch_max(silences, Relaxed) < silences {
            close_idle_connections();
        }
        let (mut first, mut repeats) = (pin!(attempt()), Vec::new());
        let mut last_sent = Instant::now();
        let mut look_at = last_sent + LATE;
        loop {
            tokio::select! {
                biased;
                outcome = &mut first => return outcome,
                (repeat, left, outcome) = first_of(&mut repeats) => {
                    if is_answer(&outcome) {
                        if repeat == Repeat::Scout {
                            self.state.lock().last_winner_left = Some(left);
                            self.silences.fetch_add(1, Relaxed);
                        }
                        return outcome;
                    }
                }
                () = sleep_until(look_at) => {
                    look_at = Instant::now() + LOOK_EVERY;
                    let Some(repeat) = self.state.lock().allow(last_sent) else { continue };
                    if repeat == Repeat::Scout {
                        close_idle_connections();
                    }
                    last_sent = Instant::now();
                    look_at = last_sent + LATE;
                    let outcome = attempt();
                    repeats.push(async move { (repeat, last_sent, outcome.await) }.boxed());
                }
            }
        }
    }
}

impl State {
    fn allow(&mut self, last_sent: Instant) -> Option<Repeat> {
        if self.last_winner_left > Some(last_sent) {
            return Some(Repeat::Follower);
        }
        if self.last_left.is_some_and(|left| left.elapsed() < BETWEEN_SCOUTS) {
            return None;
        }
        self.last_left = Some(Instant::now());
        Some(Repeat::Scout)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Of 100 requests at once: the seconds until all have ended, and how many were sent. `seconds_for` is given
    /// when an attempt was sent.
    async fn burst(seconds_for: impl Fn(u64) -> u64) -> (u64, u32) {
        let (scouts, sent, began) = (Scouts::new(Silences::default()), Cell::new(0), Instant::now());
        let attempt = || {
            sent.set(sent.get() + 1);
            sleep(Duration::from_secs(seconds_for(began.elapsed().as_secs())))
        };
        join_all((0..100).map(|_| scouts.run(attempt, |()| true, || ()))).await;
        (began.elapsed().as_secs(), sent.get())
    }

    #[tokio::test(start_paused = true)]
    async fn lost_requests_end_soon_after_new_ones_work_and_a_slow_store_gets_few_more() {
        for silent_for in 1..25 {
            let (seconds, sent) = burst(|sent_at| if sent_at < silent_for { 30 } else { 0 }).await;
            assert!(seconds <= silent_for + 3 && sent < 210, "{silent_for}: {seconds} s, {sent} requests");
        }
        assert_eq!(burst(|_| 1).await, (1, 100));
        assert_eq!(burst(|_| 10).await, (10, 103));
    }
}

//! Whoever holds a duty does it or gives it up. A node declines one that keeps failing, and hashing passes over it.

use std::any::Any;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use spoor_net::NodeAddress;
use tokio::time::{Instant, sleep, timeout};

use super::failures::Declined;
use super::members::{Fitness, followers, owner};
use super::node::Node;
use super::store_watch::until_leader_has_written;

const STALLED_AFTER: Duration = Duration::from_secs(20);
/// The leader writes once a second if the store is quick. No step takes this many requests in a row.
const WRITES_DURING_A_STEP_MAX: u32 = 15;
const RESTART_PAUSE_FIRST: Duration = Duration::from_millis(250);
const RESTART_PAUSE_MAX: Duration = Duration::from_secs(10);
/// After the longest pause each. A follower is known for minutes to have panicked, though it may have recovered.
const PANICS_UNTIL_ANY_SUCCESSOR: u32 = 5;

impl Node {
    pub fn owner(&self, duty: &str) -> Option<NodeAddress> {
        if !self.knows_members.load(Relaxed) || self.replica.is_displaced() {
            return None;
        }
        let declined = self.declined.lock().clone();
        let fitness = |node: &NodeAddress| {
            let declines = declined.iter().filter(|it| it.covers(duty) && it.node == *node);
            let each =
                declines.map(|it| if it.has_recovered { Fitness::Recovered } else { Fitness::Failing });
            each.min().unwrap_or(Fitness::Sound)
        };
        owner(&self.members(), duty, fitness).cloned()
    }

    pub fn own_declines(&self) -> Vec<Declined> {
        // The leader misses a node that is unable, but not one that is leaving.
        let cause = self.inability().filter(|_| !self.is_leaving());
        let all = cause.map(|cause| Declined::every_duty(&self.me.address, cause));
        all.into_iter().chain(self.failures.lock().declined(&self.me.address, Instant::now())).collect()
    }

    pub fn duty_failed(&self, duty: &str, cause: &str) {
        // Without the store the node either leaves the member list, or no other would do better.
        if self.reached_store.load(Relaxed) {
            self.failures.lock().note(duty, cause, Instant::now());
        } else {
            self.failures.lock().break_series(duty);
        }
    }

    pub fn round_ended(&self, duty: &str, failure: Option<String>) {
        let mut failures = self.failures.lock();
        match failure {
            None => failures.forgive(duty),
            Some(cause) if self.reached_store.load(Relaxed) => {
                failures.note_round(duty, &cause, Instant::now())
            }
            Some(_) => failures.break_series(duty),
        }
    }

    pub fn duty_stalled(&self, duty: &str, cause: &str) {
        if self.reached_store.load(Relaxed) {
            self.failures.lock().decline(duty, cause, Instant::now());
        }
    }

    pub fn duty_worked(&self, duty: &str) {
        self.failures.lock().forgive(duty);
    }

    pub async fn attend<T>(&self, duty: &str, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        loop {
            match timeout(STALLED_AFTER, &mut step).await {
                Ok(outcome) => return outcome,
                Err(_) => self.duty_failed(duty, "it makes no progress"),
            }
        }
    }

    pub async fn until_overdue(&self) {
        tokio::join!(sleep(STALLED_AFTER), until_leader_has_written(self, WRITES_DURING_A_STEP_MAX + 1));
    }

    pub async fn keep_running<F: Future<Output = ()> + Send>(&self, name: &str, mut run: impl FnMut() -> F) {
        let (mut pause, mut panics_as_leader) = (RESTART_PAUSE_FIRST, 0);
        let mut panics_borne = PANICS_UNTIL_ANY_SUCCESSOR;
        let before_step = || (self.config.before_step)(&self.me.address, name);
        let mut outcome = catch_panic(run().boxed(), before_step).await;
        while let Err(panic) = outcome {
            let cause = format!("it panicked: {}", message_of(&*panic));
            self.failures.lock().decline(name, &cause, Instant::now());
            self.failures.lock().last_panic = Some(Instant::now());
            let is_lasting = pause == RESTART_PAUSE_MAX && self.leader().is_some();
            panics_as_leader = if is_lasting { panics_as_leader + 1 } else { 0 };
            let to_any = panics_as_leader >= panics_borne;
            if to_any {
                // If the lead comes back, the loop panics everywhere, and each move costs seconds.
                panics_borne = panics_borne.saturating_mul(4);
            }
            if pause > RESTART_PAUSE_FIRST {
                self.hand_on_leadership(name, to_any);
            }
            sleep(pause).await;
            pause = (pause * 2).min(RESTART_PAUSE_MAX);
            outcome = self.watch_recovery(name, catch_panic(run().boxed(), before_step)).await;
        }
    }

    /// A loop has recovered once it has run for longer than a broken one is ever down.
    async fn watch_recovery<T>(&self, name: &str, run: impl Future<Output = T>) -> T {
        let (mut run, restarted) = (pin!(run), Instant::now());
        if let Ok(outcome) = timeout(RESTART_PAUSE_MAX, &mut run).await {
            return outcome;
        }
        self.failures.lock().note_recovery(name, restarted);
        run.await
    }

    /// Some loops work for all while their node leads. One that panics everywhere must not keep the lead moving.
    fn hand_on_leadership(&self, name: &str, to_any: bool) {
        let Some(leader) = self.leader() else { return };
        let declined = self.declined.lock().clone();
        let is_sound = |node: &NodeAddress| !declined.iter().any(|it| it.node == *node && it.duty == name);
        if followers(&self.members(), Some(&self.me.address)).any(|node| to_any || is_sound(node)) {
            tracing::warn!(name, "a loop keeps panicking, so this node hands on the leadership");
            leader.resign();
        }
    }

    pub fn has_panicked_lately(&self) -> bool {
        self.failures.lock().last_panic.is_some_and(|at| at.elapsed() < RESTART_PAUSE_MAX)
    }
}

async fn catch_panic(mut run: BoxFuture<'_, ()>, before_step: impl Fn()) -> std::thread::Result<()> {
    let steps = poll_fn(|context| {
        before_step();
        run.poll_unpin(context)
    });
    AssertUnwindSafe(steps).catch_unwind().await
}

fn message_of(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

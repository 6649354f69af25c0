//! Whoever holds a duty does it or gives it up. A node declines one that keeps failing, and hashing passes over it.

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use tokio::time::{Instant, sleep, timeout};

use super::members::owner;
use super::node::Node;

/// What a node that is off the member list is shown to decline.
const EVERY_DUTY: &str = "all";
const FAILING_FOR_MAX: Duration = Duration::from_secs(20);
/// Failures further apart than this are not one trouble. A request that hangs takes about a minute to fail.
const FAILURES_APART_MAX: Duration = Duration::from_secs(90);
const STALLED_AFTER: Duration = Duration::from_secs(20);
const DECLINED_FOR: Duration = Duration::from_secs(300);
const RESTART_PAUSE_FIRST: Duration = Duration::from_millis(250);
const RESTART_PAUSE_MAX: Duration = Duration::from_secs(10);
/// Every node is told of it.
const CAUSE_CHARACTERS_MAX: usize = 300;

/// Work that has kept failing on a node in the last minutes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declined {
    pub node: NodeAddress,
    pub duty: String,
    pub cause: String,
}

/// This node's own, by duty.
#[derive(Default)]
pub struct Failures {
    /// The first and the last of an unbroken series.
    series: BTreeMap<String, (Instant, Instant)>,
    declined: BTreeMap<String, (Instant, String)>,
}

impl Failures {
    fn note(&mut self, duty: &str, cause: &str, now: Instant) {
        self.series.retain(|_, (_, last)| now - *last <= FAILURES_APART_MAX);
        let (first, last) = self.series.entry(duty.to_owned()).or_insert((now, now));
        *last = now;
        if now - *first >= FAILING_FOR_MAX {
            self.decline(duty, cause, now);
        }
    }

    fn decline(&mut self, duty: &str, cause: &str, now: Instant) {
        let (at, _) = self.declined.entry(duty.to_owned()).or_insert_with(|| {
            tracing::warn!(duty, cause, "this node declines a duty that fails here");
            (now, cause.chars().take(CAUSE_CHARACTERS_MAX).collect())
        });
        *at = now;
    }
}

impl Node {
    pub fn owner(&self, duty: &str) -> Option<NodeAddress> {
        if !self.knows_members.load(Relaxed) || self.replica.is_displaced() {
            return None;
        }
        let declined = self.declined.lock().clone();
        let declines = |node: &NodeAddress| declined.iter().any(|it| it.duty == duty && it.node == *node);
        owner(&self.members(), duty, declines).cloned()
    }

    pub fn own_declines(&self) -> Vec<Declined> {
        let mut failures = self.failures.lock();
        failures.declined.retain(|_, (at, _)| at.elapsed() < DECLINED_FOR);
        let single = failures.declined.iter().map(|(duty, (_, cause))| (duty.as_str(), cause.as_str()));
        let all = self.inability().map(|cause| (EVERY_DUTY, cause));
        let declined = |(duty, cause): (&str, &str)| Declined {
            node: self.me.address.clone(),
            duty: duty.to_owned(),
            cause: cause.to_owned(),
        };
        all.into_iter().chain(single).map(declined).collect()
    }

    pub fn duty_failed(&self, duty: &str, cause: &str) {
        // Without the store the node either leaves the member list, or no other would do better.
        if self.reached_store.load(Relaxed) {
            self.failures.lock().note(duty, cause, Instant::now());
        } else {
            self.failures.lock().series.remove(duty);
        }
    }

    pub fn duty_worked(&self, duty: &str) {
        let mut failures = self.failures.lock();
        failures.series.remove(duty);
        failures.declined.remove(duty);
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

    pub async fn keep_running<F: Future<Output = ()>>(&self, name: &str, mut run: impl FnMut() -> F) {
        let mut pause = RESTART_PAUSE_FIRST;
        while let Err(panic) = AssertUnwindSafe(run()).catch_unwind().await {
            let cause = format!("it panicked: {}", message_of(&*panic));
            self.failures.lock().decline(name, &cause, Instant::now());
            sleep(pause).await;
            pause = (pause * 2).min(RESTART_PAUSE_MAX);
        }
    }
}

fn message_of(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

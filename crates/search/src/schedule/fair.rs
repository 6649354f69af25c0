//! A fixed number of slots, shared fairly between principals when more are wanted than there are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// How long a slot is taken to be held until that has been measured: a few round trips to the store.
const FIRST_USUAL_HOLD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub slots: usize,
    /// Below `slots`, this keeps room for others when one principal holds its slots for long.
    pub slots_per_principal: usize,
    pub waiting_per_principal: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub struct QueueFull;

/// A free slot goes to the waiting principal that holds the fewest, and among equals to the longest wait.
#[derive(Clone)]
pub struct FairQueue(Arc<Mutex<State>>);

struct State {
    limits: Limits,
    held: usize,
    holders: usize,
    arrivals: u64,
    usual_hold: Duration,
    principals: BTreeMap<Arc<str>, Principal>,
}

#[derive(Default)]
struct Principal {
    held: usize,
    waiting: BTreeMap<u64, Waiter>,
    /// The slots of all its waiters.
    wanted: usize,
}

struct Waiter {
    slots: usize,
    sender: oneshot::Sender<()>,
}

/// Given back when dropped. Until it is granted, it is a place in the queue.
pub struct Slot {
    queue: FairQueue,
    principal: Arc<str>,
    arrival: u64,
    slots: usize,
    granted: Option<Instant>,
}

impl FairQueue {
    pub fn new(limits: Limits) -> Self {
        Self(Arc::new(Mutex::new(State {
            limits,
            held: 0,
            holders: 0,
            arrivals: 0,
            usual_hold: FIRST_USUAL_HOLD,
            principals: BTreeMap::new(),
        })))
    }

    pub async fn enter(&self, principal: &str) -> Result<Slot, QueueFull> {
        self.enter_for(principal, 1).await
    }

    /// Takes several slots as one. It needs only the first to be free, so small entries cannot starve it.
    pub async fn enter_for(&self, principal: &str, slots: usize) -> Result<Slot, QueueFull> {
        let (sender, receiver) = oneshot::channel();
        let principal: Arc<str> = principal.into();
        let arrival = self.0.lock().join(&principal, Waiter { slots, sender })?;
        let mut slot = Slot { queue: self.clone(), principal, arrival, slots, granted: None };
        receiver.await.map_err(|_| QueueFull)?;
        slot.granted = Some(Instant::now());
        Ok(slot)
    }

    /// Slots that are held beyond the new number stay held.
    pub fn resize(&self, slots: usize) {
        let mut state = self.0.lock();
        state.limits.slots = slots;
        state.grant();
    }

    pub fn holders(&self) -> usize {
        self.0.lock().holders
    }

    pub fn usual_hold(&self) -> Duration {
        self.0.lock().usual_hold
    }

    pub fn is_full(&self) -> bool {
        let state = self.0.lock();
        state.held >= state.limits.slots
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().principals.values().map(|principal| principal.waiting.len()).sum()
    }

    pub fn is_waiting(&self, principal: &str) -> bool {
        self.0.lock().principals.get(principal).is_some_and(|principal| !principal.waiting.is_empty())
    }

    /// How long the principal would wait for `slots` more. Of others' entries only as many count as it has
    /// itself, since the rest would go after its own.
    pub fn expected_wait(&self, principal: &str, slots: usize) -> Duration {
        let state = self.0.lock();
        let demand = |principal: &Principal| principal.held + principal.wanted;
        let own = state.principals.get(principal).map_or(0, demand) + slots;
        let ahead: usize = state.principals.values().map(|other| demand(other).min(own)).sum();
        state.usual_hold.mul_f64(ahead.saturating_sub(state.limits.slots) as f64 / state.limits.slots as f64)
    }
}

impl State {
    fn join(&mut self, name: &Arc<str>, waiter: Waiter) -> Result<u64, QueueFull> {
        let principal = self.principals.entry(name.clone()).or_default();
        if principal.waiting.len() >= self.limits.waiting_per_principal {
            return Err(QueueFull);
        }
        self.arrivals += 1;
        principal.wanted += waiter.slots;
        principal.waiting.insert(self.arrivals, waiter);
        self.grant();
        Ok(self.arrivals)
    }

    fn leave(&mut self, slot: &Slot) {
        let Some(principal) = self.principals.get_mut(&slot.principal) else { return };
        if principal.waiting.remove(&slot.arrival).is_some() {
            principal.wanted -= slot.slots;
        } else {
            principal.held -= slot.slots;
            self.held -= slot.slots;
            self.holders -= 1;
        }
        if principal.held == 0 && principal.waiting.is_empty() {
            self.principals.remove(&slot.principal);
        }
        if let Some(granted) = slot.granted {
            // An average over about the last round of all slots.
            let weight = (slot.slots as f64 / self.limits.slots as f64).min(1.0);
            self.usual_hold = self.usual_hold.mul_f64(1.0 - weight) + granted.elapsed().mul_f64(weight);
        }
        self.grant();
    }

    fn grant(&mut self) {
        while self.held < self.limits.slots {
            let next = (self.principals.values_mut())
                .filter(|principal| principal.held < self.limits.slots_per_principal)
                .filter_map(|principal| {
                    Some(((principal.held, *principal.waiting.keys().next()?), principal))
                })
                .min_by_key(|(turn, _)| *turn);
            let Some((_, principal)) = next else { break };
            let Some((_, Waiter { slots, sender })) = principal.waiting.pop_first() else { break };
            principal.wanted -= slots;
            principal.held += slots;
            self.held += slots;
            self.holders += 1;
            // If the waiter is just leaving, its `Slot` gives these back.
            _ = sender.send(());
        }
    }
}

impl Slot {
    pub fn size(&self) -> usize {
        self.slots
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.queue.0.lock().leave(self);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    fn queue(slots: usize, slots_per_principal: usize) -> FairQueue {
        FairQueue::new(Limits { slots, slots_per_principal, waiting_per_principal: 2 })
    }

    #[tokio::test]
    async fn a_newcomer_goes_before_a_principal_that_holds_slots() {
        let queue = queue(2, 2);
        let (first, _second) = (queue.enter("busy").await, queue.enter("busy").await);
        let (mut busy, mut newcomer) = (queue.enter("busy").boxed(), queue.enter("newcomer").boxed());
        assert!(poll!(&mut busy).is_pending() && poll!(&mut newcomer).is_pending());
        drop(first);
        assert!(poll!(&mut busy).is_pending());
        assert!(poll!(&mut newcomer).is_ready());
    }

    #[tokio::test]
    async fn a_large_entry_keeps_others_waiting_until_it_leaves() {
        let queue = queue(4, 4);
        let large = queue.enter_for("a", 4).await;
        let mut small = queue.enter("b").boxed();
        assert!(poll!(&mut small).is_pending());
        drop(large);
        assert!(poll!(&mut small).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn the_expected_wait_follows_the_principals_own_backlog_and_the_measured_pace() {
        let queue = queue(4, 4);
        let first = queue.enter_for("busy", 4).await;
        tokio::time::advance(Duration::from_secs(3)).await;
        drop(first);
        let _held = queue.enter_for("busy", 4).await;
        let mut waiting = [queue.enter_for("busy", 4).boxed(), queue.enter_for("busy", 4).boxed()];
        for waiter in &mut waiting {
            assert!(poll!(waiter).is_pending());
        }
        assert_eq!(["busy", "other"].map(|name| queue.expected_wait(name, 1).as_secs()), [6, 0]);
        drop(waiting);
        assert_eq!(queue.expected_wait("busy", 1), Duration::ZERO);
    }

    #[tokio::test]
    async fn one_principal_is_refused_without_harm_to_others() {
        let queue = queue(2, 1);
        let held = queue.enter("busy").await;
        let mut waiting = [queue.enter("busy").boxed(), queue.enter("busy").boxed()];
        for waiter in &mut waiting {
            assert!(poll!(waiter).is_pending());
        }
        assert_eq!(queue.enter("busy").await.err(), Some(QueueFull));
        assert!(queue.enter("other").await.is_ok());
        drop((waiting, held));
        assert_eq!((queue.holders(), queue.waiting()), (0, 0));
    }
}

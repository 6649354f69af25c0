//! A fixed number of slots, shared fairly between principals when more are wanted than there are.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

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
    principals: BTreeMap<Arc<str>, Principal>,
}

#[derive(Default)]
struct Principal {
    held: usize,
    waiting: BTreeMap<u64, Waiter>,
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
}

impl FairQueue {
    pub fn new(limits: Limits) -> Self {
        Self(Arc::new(Mutex::new(State {
            limits,
            held: 0,
            holders: 0,
            arrivals: 0,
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
        let slot = Slot { queue: self.clone(), principal, arrival, slots };
        receiver.await.map_err(|_| QueueFull)?;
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

    pub fn is_full(&self) -> bool {
        let state = self.0.lock();
        state.held >= state.limits.slots
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().principals.values().map(|principal| principal.waiting.len()).sum()
    }
}

impl Slot {
    /// Whether giving it back would let in someone who waits.
    pub fn is_awaited(&self) -> bool {
        let state = self.queue.0.lock();
        state.principals.iter().any(|(name, principal)| {
            let freed = if *name == self.principal { self.slots } else { 0 };
            !principal.waiting.is_empty() && principal.held - freed < state.limits.slots_per_principal
        })
    }
}

impl State {
    fn join(&mut self, name: &Arc<str>, waiter: Waiter) -> Result<u64, QueueFull> {
        let principal = self.principals.entry(name.clone()).or_default();
        if principal.waiting.len() >= self.limits.waiting_per_principal {
            return Err(QueueFull);
        }
        self.arrivals += 1;
        principal.waiting.insert(self.arrivals, waiter);
        self.grant();
        Ok(self.arrivals)
    }

    fn leave(&mut self, slot: &Slot) {
        let Some(principal) = self.principals.get_mut(&slot.principal) else { return };
        if principal.waiting.remove(&slot.arrival).is_none() {
            principal.held -= slot.slots;
            self.held -= slot.slots;
            self.holders -= 1;
        }
        if principal.held == 0 && principal.waiting.is_empty() {
            self.principals.remove(&slot.principal);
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

    /// Gives back all but `slots` of a granted entry's, and never the last.
    pub fn shrink_to(&mut self, slots: usize) {
        let spare = self.slots.saturating_sub(slots.max(1));
        if spare > 0 {
            let mut state = self.queue.0.lock();
            state.principals.get_mut(&self.principal).expect("it holds slots").held -= spare;
            (state.held, self.slots) = (state.held - spare, self.slots - spare);
            state.grant();
        }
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
    async fn a_large_entry_keeps_others_waiting_until_it_shrinks() {
        let queue = queue(4, 4);
        let mut large = queue.enter_for("a", 5).await.unwrap();
        let mut small = queue.enter("b").boxed();
        large.shrink_to(4);
        assert!(poll!(&mut small).is_pending());
        large.shrink_to(3);
        assert!(poll!(&mut small).is_ready());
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

//! A fixed number of slots, shared fairly between principals when more are wanted than there are.

use std::collections::{BTreeMap, VecDeque};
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
    waiting: VecDeque<Waiter>,
}

struct Waiter {
    arrival: u64,
    slots: usize,
    sender: oneshot::Sender<Slot>,
}

/// Given back when dropped.
pub struct Slot(Option<(FairQueue, Arc<str>, usize)>);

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
        {
            let mut state = self.0.lock();
            state.arrivals += 1;
            let (arrival, most) = (state.arrivals, state.limits.waiting_per_principal);
            let waiting = &mut state.principals.entry(principal.into()).or_default().waiting;
            if waiting.len() >= most {
                waiting.retain(|waiter| !waiter.sender.is_closed());
            }
            if waiting.len() >= most {
                return Err(QueueFull);
            }
            waiting.push_back(Waiter { arrival, slots, sender });
            self.grant(&mut state);
        }
        receiver.await.map_err(|_| QueueFull)
    }

    pub fn holders(&self) -> usize {
        self.0.lock().holders
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().principals.values().map(|principal| principal.waiting.len()).sum()
    }

    fn grant(&self, state: &mut State) {
        while state.held < state.limits.slots {
            let next = (state.principals.iter_mut())
                .filter(|(_, principal)| principal.held < state.limits.slots_per_principal)
                .filter_map(|(name, principal)| {
                    Some(((principal.held, principal.waiting.front()?.arrival), name, principal))
                })
                .min_by_key(|(turn, ..)| *turn);
            let Some((_, name, principal)) = next else { break };
            let Some(Waiter { slots, sender, .. }) = principal.waiting.pop_front() else { break };
            match sender.send(Slot(Some((self.clone(), name.clone(), slots)))) {
                Ok(()) => {
                    principal.held += slots;
                    state.held += slots;
                    state.holders += 1;
                }
                // The waiter left. Disarmed, because giving the slot back would take the lock we hold.
                Err(mut slot) => slot.0 = None,
            }
        }
        state.principals.retain(|_, principal| principal.held > 0 || !principal.waiting.is_empty());
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Some((queue, name, slots)) = self.0.take() else { return };
        let mut state = queue.0.lock();
        state.held -= slots;
        state.holders -= 1;
        if let Some(principal) = state.principals.get_mut(&name) {
            principal.held -= slots;
        }
        queue.grant(&mut state);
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

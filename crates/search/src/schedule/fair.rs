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
    arrivals: u64,
    principals: BTreeMap<Arc<str>, Principal>,
}

#[derive(Default)]
struct Principal {
    held: usize,
    waiting: VecDeque<(u64, oneshot::Sender<Slot>)>,
}

/// Given back when dropped.
pub struct Slot(Option<(FairQueue, Arc<str>)>);

impl FairQueue {
    pub fn new(limits: Limits) -> Self {
        Self(Arc::new(Mutex::new(State { limits, held: 0, arrivals: 0, principals: BTreeMap::new() })))
    }

    pub async fn enter(&self, principal: &str) -> Result<Slot, QueueFull> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.arrivals += 1;
            let (arrival, most) = (state.arrivals, state.limits.waiting_per_principal);
            let waiting = &mut state.principals.entry(principal.into()).or_default().waiting;
            if waiting.len() >= most {
                waiting.retain(|(_, sender)| !sender.is_closed());
            }
            if waiting.len() >= most {
                return Err(QueueFull);
            }
            waiting.push_back((arrival, sender));
            self.grant(&mut state);
        }
        receiver.await.map_err(|_| QueueFull)
    }

    pub fn held(&self) -> usize {
        self.0.lock().held
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().principals.values().map(|principal| principal.waiting.len()).sum()
    }

    fn grant(&self, state: &mut State) {
        while state.held < state.limits.slots {
            let next = (state.principals.iter_mut())
                .filter(|(_, principal)| principal.held < state.limits.slots_per_principal)
                .filter_map(|(name, principal)| {
                    Some(((principal.held, principal.waiting.front()?.0), name, principal))
                })
                .min_by_key(|(turn, ..)| *turn);
            let Some((_, name, principal)) = next else { break };
            let Some((_, sender)) = principal.waiting.pop_front() else { break };
            match sender.send(Slot(Some((self.clone(), name.clone())))) {
                Ok(()) => {
                    principal.held += 1;
                    state.held += 1;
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
        let Some((queue, name)) = self.0.take() else { return };
        let mut state = queue.0.lock();
        state.held -= 1;
        if let Some(principal) = state.principals.get_mut(&name) {
            principal.held -= 1;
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
        assert_eq!((queue.held(), queue.waiting()), (0, 0));
    }
}

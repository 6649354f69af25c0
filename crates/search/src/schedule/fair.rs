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

/// A free slot goes to the waiting principal that holds the fewest, within it to the query that holds the fewest, and among
/// equals to the longest wait. One program sends hunts of every size, and its small ones must not wait for its large ones.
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
    waiting: usize,
    queries: BTreeMap<u64, Query>,
}

#[derive(Default)]
struct Query {
    held: usize,
    waiting: BTreeMap<u64, Waiter>,
}

impl Principal {
    /// The arrival of the entry whose turn it is, and its query.
    fn next(&self) -> Option<(u64, u64)> {
        let firsts =
            self.queries.iter().filter_map(|(id, it)| Some((it.held, *it.waiting.keys().next()?, *id)));
        firsts.min().map(|(_, arrival, query)| (arrival, query))
    }
}

struct Waiter {
    slots: usize,
    sender: oneshot::Sender<()>,
}

/// Given back when dropped. Until it is granted, it is a place in the queue.
pub struct Slot {
    queue: FairQueue,
    principal: Arc<str>,
    query: u64,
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
        self.enter_for((principal, 0), 1).await
    }

    /// None if it would have to wait.
    pub fn try_enter(&self, principal: &str) -> Option<Slot> {
        futures::FutureExt::now_or_never(tokio::task::coop::unconstrained(self.enter(principal)))?.ok()
    }

    /// Takes several slots as one. It needs only the first to be free, so small entries cannot starve it.
    /// `query` is any number that tells the principal's queries apart.
    pub async fn enter_for(&self, (principal, query): (&str, u64), slots: usize) -> Result<Slot, QueueFull> {
        let (sender, receiver) = oneshot::channel();
        let principal: Arc<str> = principal.into();
        let arrival = self.0.lock().join(&principal, query, Waiter { slots, sender })?;
        let slot = Slot { queue: self.clone(), principal, query, arrival, slots };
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
        self.0.lock().principals.values().map(|principal| principal.waiting).sum()
    }
}

impl Slot {
    /// Whether giving it back would let in someone who waits.
    pub fn is_awaited(&self) -> bool {
        let state = self.queue.0.lock();
        state.principals.iter().any(|(name, principal)| {
            let freed = if *name == self.principal { self.slots } else { 0 };
            principal.waiting > 0 && principal.held - freed < state.limits.slots_per_principal
        })
    }
}

impl State {
    fn join(&mut self, name: &Arc<str>, query: u64, waiter: Waiter) -> Result<u64, QueueFull> {
        let principal = self.principals.entry(name.clone()).or_default();
        if principal.waiting >= self.limits.waiting_per_principal {
            return Err(QueueFull);
        }
        self.arrivals += 1;
        principal.waiting += 1;
        principal.queries.entry(query).or_default().waiting.insert(self.arrivals, waiter);
        self.grant();
        Ok(self.arrivals)
    }

    fn leave(&mut self, slot: &Slot) {
        let Some(principal) = self.principals.get_mut(&slot.principal) else { return };
        let Some(query) = principal.queries.get_mut(&slot.query) else { return };
        let given_back = match query.waiting.remove(&slot.arrival) {
            Some(_) => {
                principal.waiting -= 1;
                0
            }
            None => {
                self.holders -= 1;
                slot.slots
            }
        };
        self.take_back(slot, given_back);
    }

    fn take_back(&mut self, from: &Slot, slots: usize) {
        let principal = self.principals.get_mut(&from.principal).expect("it has an entry");
        let query = principal.queries.get_mut(&from.query).expect("it has an entry");
        for held in [&mut query.held, &mut principal.held, &mut self.held] {
            *held -= slots;
        }
        if query.held == 0 && query.waiting.is_empty() {
            principal.queries.remove(&from.query);
        }
        if principal.queries.is_empty() {
            self.principals.remove(&from.principal);
        }
        self.grant();
    }

    fn grant(&mut self) {
        while self.held < self.limits.slots {
            let next = (self.principals.values_mut())
                .filter(|principal| principal.waiting > 0 && principal.held < self.limits.slots_per_principal)
                .filter_map(|principal| Some(((principal.held, principal.next()?), principal)))
                .min_by_key(|(turn, _)| *turn);
            let Some(((_, (arrival, query)), principal)) = next else { break };
            let query = principal.queries.get_mut(&query).expect("it was just found");
            let Waiter { slots, sender } = query.waiting.remove(&arrival).expect("it was just found");
            for held in [&mut query.held, &mut principal.held, &mut self.held] {
                *held += slots;
            }
            principal.waiting -= 1;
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
            self.slots -= spare;
            self.queue.0.lock().take_back(self, spare);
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
    async fn a_principals_new_query_goes_before_its_own_that_holds_slots() {
        let queue = queue(2, 2);
        let enter = |query| queue.enter_for(("program", query), 1).boxed();
        let (first, second) = (enter(1).await, enter(1).await);
        let (mut busy, mut new) = (enter(1), enter(2));
        assert!(poll!(&mut busy).is_pending() && poll!(&mut new).is_pending());
        drop(first);
        assert!(poll!(&mut busy).is_pending() && poll!(&mut new).is_ready());
        drop((second, busy, new));
        assert!(queue.0.lock().principals.is_empty());
    }

    #[tokio::test]
    async fn a_large_entry_keeps_others_waiting_until_it_shrinks() {
        let queue = queue(4, 4);
        let mut large = queue.enter_for(("a", 0), 5).await.unwrap();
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

//! The one budget of memory for the queries that a node coordinates.
//!
//! What a query cannot do without, it *holds*: its buffers, and an aggregate's table. A principal may hold
//! most of what the others leave, and is refused beyond that. The rest of the budget is *shared* equally between
//! principals and then between their running queries, which pace themselves and spill to keep within it.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// Enough to keep a query moving.
pub const LEAST_SHARE: usize = 4 << 20;
/// Of what the other principals leave. Tables stop growing first, so that they never keep a hunt out.
const HELD_AT_START: f64 = 0.875;
const HELD_BY_GROWING: f64 = 0.75;

#[derive(Debug, PartialEq, Eq)]
pub struct OverBudget;

#[derive(Clone)]
pub struct Memory(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    budget: usize,
    held: usize,
    refusals: u64,
    principals: HashMap<Arc<str>, Account>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    held: usize,
    running: usize,
}

/// One query's part of the budget, given back when dropped.
pub struct Claim {
    memory: Memory,
    principal: Arc<str>,
    buffers: usize,
    own: Account,
}

impl Memory {
    pub fn new(budget: usize) -> Self {
        Self(Arc::new(Mutex::new(State { budget, ..State::default() })))
    }

    pub fn claim(&self, principal: &str, buffers: usize) -> Result<Claim, OverBudget> {
        let mut claim =
            Claim { memory: self.clone(), principal: principal.into(), buffers, own: Account::default() };
        claim.grow_to(buffers, HELD_AT_START).map(|()| claim)
    }

    /// What a query can start with on an idle node.
    pub fn largest_claim(&self) -> usize {
        (self.0.lock().budget as f64 * HELD_AT_START) as usize
    }

    pub fn held(&self) -> usize {
        self.0.lock().held
    }

    /// Rises whenever memory is refused.
    pub fn refusals(&self) -> u64 {
        self.0.lock().refusals
    }
}

impl Claim {
    /// Holds this much besides the buffers, in place of what it held before.
    pub fn hold(&mut self, bytes: usize) -> Result<(), OverBudget> {
        self.grow_to(self.buffers + bytes, HELD_BY_GROWING)
    }

    pub fn could_hold_when_idle(&self, bytes: usize) -> bool {
        (self.buffers + bytes) as f64 <= self.memory.0.lock().budget as f64 * HELD_BY_GROWING
    }

    /// An empty claim of the same principal, for work that may outlast this one.
    pub fn another(&self) -> Self {
        Self {
            memory: self.memory.clone(),
            principal: self.principal.clone(),
            buffers: 0,
            own: Account::default(),
        }
    }

    pub fn holds_more_than_a_share(&self) -> bool {
        self.own.held > LEAST_SHARE
    }

    pub fn set_running(&mut self, running: bool) {
        let new = Account { running: running.into(), ..self.own };
        self.memory.0.lock().change(&self.principal, &mut self.own, new);
    }

    /// What it may use for now, besides what it holds.
    pub fn share(&self) -> usize {
        let state = self.memory.0.lock();
        let principals = state.principals.values().filter(|account| account.running > 0).count();
        let queries = state.principals.get(&self.principal).map_or(0, |account| account.running);
        (state.budget.saturating_sub(state.held) / (principals * queries).max(1)).max(LEAST_SHARE)
    }

    fn grow_to(&mut self, held: usize, part: f64) -> Result<(), OverBudget> {
        let mut state = self.memory.0.lock();
        let of_principal = state.principals.get(&self.principal).map_or(0, |account| account.held);
        let left_by_others = state.budget.saturating_sub(state.held - of_principal);
        if held > self.own.held && (of_principal - self.own.held + held) as f64 > left_by_others as f64 * part
        {
            state.refusals += 1;
            return Err(OverBudget);
        }
        let new = Account { held, ..self.own };
        state.change(&self.principal, &mut self.own, new);
        Ok(())
    }
}

impl State {
    fn change(&mut self, principal: &Arc<str>, own: &mut Account, new: Account) {
        let old = std::mem::replace(own, new);
        let account = self.principals.entry(principal.clone()).or_default();
        account.held = account.held + new.held - old.held;
        account.running = account.running + new.running - old.running;
        self.held = self.held + new.held - old.held;
        if account.held == 0 && account.running == 0 {
            self.principals.remove(principal);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.memory.0.lock().change(&self.principal, &mut self.own, Account::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn a_principal_that_takes_all_it_can_leaves_room_for_others() {
        let memory = Memory::new(800 * MIB);
        let mut table = memory.claim("greedy", MIB).unwrap();
        assert_eq!((table.hold(599 * MIB), table.hold(600 * MIB)), (Ok(()), Err(OverBudget)));
        let hunts: Vec<_> = std::iter::from_fn(|| memory.claim("greedy", MIB).ok()).collect();
        assert_eq!(hunts.len(), 100);
        assert!(memory.claim("modest", 80 * MIB).is_ok());
        drop((table, hunts));
        assert_eq!(memory.held(), 0);
    }

    #[test]
    fn the_rest_is_shared_by_principal_and_then_by_running_query() {
        let memory = Memory::new(804 * MIB);
        let mut claims = ["busy", "busy", "busy", "modest"].map(|name| memory.claim(name, MIB).unwrap());
        claims[1..].iter_mut().for_each(|claim| claim.set_running(true));
        assert_eq!([1, 3].map(|at| claims[at].share() / MIB), [200, 400]);
    }
}

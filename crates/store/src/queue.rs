//! The order in which requests get what they wait for: a turn at a bucket that throttles, or a connection.
//!
//! A hunt's size is not known beforehand, so each read is ranked by how many its hunt has asked for before it. All of a
//! small hunt then goes before the bulk of a large one. journal/small-hunts-first.md has the figures.

use std::collections::{BTreeMap, BTreeSet};

/// One in so many turns goes to whoever has waited longest, so that nobody starves.
const BY_AGE_EVERY: u64 = 4;

/// The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(pub u64);

impl Rank {
    /// For the catalog's reads. Writes and listings, which are few too, have it when they wait for a connection.
    pub const FIRST: Self = Self(0);
    /// Up to here, a hunt may still prove to be small.
    pub const SMALL_HUNTS: Self = Self(256);
    /// For indexing and alerts: after the small hunts, and before most of a large one.
    pub const OUTSIDE_HUNTS: Self = Self(1_000);
    pub const LAST: Self = Self(u64::MAX);
}

#[derive(Debug)]
pub(crate) struct Queue<T> {
    /// Numbered in order of arrival.
    by_age: BTreeMap<u64, (Rank, T)>,
    by_rank: BTreeSet<(Rank, u64)>,
    arrived: u64,
    served: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { by_age: BTreeMap::new(), by_rank: BTreeSet::new(), arrived: 0, served: 0 }
    }
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.by_age.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_age.is_empty()
    }

    /// Gives its number.
    pub fn push(&mut self, rank: Rank, waiter: T) -> u64 {
        self.arrived += 1;
        self.by_age.insert(self.arrived, (rank, waiter));
        self.by_rank.insert((rank, self.arrived));
        self.arrived
    }

    pub fn pop(&mut self) -> Option<T> {
        let [oldest, best] = self.heads()?;
        self.served += 1;
        self.remove(if self.served.is_multiple_of(BY_AGE_EVERY) { oldest } else { best })
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let (rank, waiter) = self.by_age.remove(&number)?;
        self.by_rank.remove(&(rank, number));
        Some(waiter)
    }

    /// Roughly, and none for the next. `None` if it waits no longer.
    pub fn ahead_of(&self, number: u64) -> Option<u64> {
        self.by_age.get(&number)?;
        self.heads()?.into_iter().filter_map(|head| number.checked_sub(head)).min()
    }

    fn heads(&self) -> Option<[u64; 2]> {
        Some([*self.by_age.keys().next()?, self.by_rank.first()?.1])
    }
}

#[test]
fn the_least_rank_goes_first_and_every_fourth_turn_to_the_oldest() {
    let mut queue = Queue::default();
    let ranks = [99, 98].into_iter().chain((1..=7).rev());
    ranks.for_each(|rank| _ = queue.push(Rank(rank), rank));
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [1, 2, 3, 99, 4, 5, 6, 98, 7]);
}

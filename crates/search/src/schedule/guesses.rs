//! What a node may spend on hedging slices that it has nothing to compare with, and on hedges of relays and by them.
//!
//! Such a slice may be on a slow node, or the store may be slow for everyone, and only the hedge can tell. A small hunt is too
//! short to learn from that, so its node does: a guess that wins pays for two more, and one that loses pays for none.
//! Where the trouble is everywhere the later attempt mostly loses, and guesses stop. See `journal/needless-hedges.md`.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::piece::LOOKUP_WEIGHT;

/// No slice counts for more, or one guess of a large hunt would leave dozens of small ones none.
const MOST_COST: i64 = 32 * LOOKUP_WEIGHT as i64;
const MOST_EARNED: i64 = 2 * MOST_COST;
/// Enough for a burst of hunts on a node that has proved slow.
const MOST_WON: i64 = 16 * MOST_COST;
/// Each slice earns this part of its own cost, so a node never stops guessing for good.
const EARNED_ONE_IN: i64 = 10;

/// In slices' weights. The last guess may overdraw it.
#[derive(Clone)]
pub struct Guesses(Arc<Mutex<i64>>);

impl Default for Guesses {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(MOST_EARNED)))
    }
}

impl Guesses {
    pub fn launched(&self, weight: u64) {
        self.add(cost(weight) / EARNED_ONE_IN, MOST_EARNED);
    }

    /// Half of the savings are kept for slices that stand still, which may never end.
    pub fn take(&self, weight: u64, stands_still: bool) -> bool {
        let mut credit = self.0.lock();
        let has_credit = *credit > if stands_still { 0 } else { MOST_EARNED / 2 };
        *credit -= if has_credit { cost(weight) } else { 0 };
        has_credit
    }

    pub fn won(&self, weight: u64) {
        self.add(2 * cost(weight), MOST_WON);
    }

    fn add(&self, amount: i64, up_to: i64) {
        let mut credit = self.0.lock();
        *credit += amount.min(up_to - *credit).max(0);
    }
}

fn cost(weight: u64) -> i64 {
    weight.min(MOST_COST as u64) as i64
}

//! How the shards of a node share counting's memory.
//!
//! Judged matches can leave memory, so each shard keeps only its allowance of them. Unjudged ones cannot. All shards may
//! hold a few of those, and for more they take turns, so that no file is judged in smaller steps on a crowded node.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_rules::Limits;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::shard::Shard;
use crate::Config;

/// A batch is read in one round however large it is, so this bounds what a turn holds before it is judged.
pub(super) const UNJUDGED_BYTES: usize = 128 << 20;
/// Of all shards together. Judging takes more than the matches do, so they must not all judge a burst at once.
const BYTES_WITHOUT_A_TURN: usize = UNJUDGED_BYTES / 4;
const LEAST_TURNS: usize = 2;

#[derive(Clone)]
pub(crate) struct Memory(Arc<Budget>);

struct Budget {
    total: usize,
    page: usize,
    /// By the windows of each shard.
    taken: Mutex<BTreeMap<Shard, usize>>,
    turns: Semaphore,
}

impl Memory {
    pub fn new(config: &Config) -> Self {
        let (total, page) = (config.counting_bytes, config.counting_page_bytes);
        let turns = Semaphore::new((total / UNJUDGED_BYTES / 2).clamp(LEAST_TURNS, Semaphore::MAX_PERMITS));
        Self(Arc::new(Budget { total, page, taken: Mutex::default(), turns }))
    }

    pub(super) fn share(&self, shard: Shard) -> MemoryShare {
        self.0.taken.lock().insert(shard, 0);
        MemoryShare { budget: self.0.clone(), shard }
    }
}

/// One shard's part.
pub(super) struct MemoryShare {
    budget: Arc<Budget>,
    pub shard: Shard,
}

impl MemoryShare {
    /// Another part, as if for a shard of its own.
    pub fn for_a_debt(&self) -> Self {
        Memory(self.budget.clone()).share(Shard { index: !self.shard.index, ..self.shard })
    }

    /// How many this node counts.
    pub fn shards(&self) -> usize {
        self.budget.taken.lock().len().max(1)
    }

    pub fn note(&self, taken: usize) {
        self.budget.taken.lock().insert(self.shard, taken);
    }

    /// An equal part, or all that the others leave.
    fn allowance(&self, all: &BTreeMap<Shard, usize>) -> usize {
        let others = all.iter().filter(|(shard, _)| **shard != self.shard).map(|(_, bytes)| bytes).sum();
        self.budget.total.saturating_sub(others).max(self.budget.total / all.len().max(1))
    }

    /// Whether other shards now need what it took while they did not.
    pub fn is_overdrawn(&self, taken: usize) -> bool {
        taken > self.allowance(&self.budget.taken.lock())
    }

    /// For windows of this size. What they will keep is booked at once, so that no other shard is promised the same.
    pub fn limits(&self, wanted: usize) -> Limits {
        let mut all = self.budget.taken.lock();
        let memory = self.allowance(&all);
        all.insert(self.shard, wanted.min(memory));
        Limits { memory, page: self.budget.page / (self.budget.total / memory.max(1)).max(1) }
    }

    /// Waits for a turn, if so many unjudged bytes need one.
    pub async fn turn_for(&self, grown: usize) -> Option<SemaphorePermit<'_>> {
        // The quiet rules must not wait for the busy ones.
        if self.shard == Shard::ROOT || grown < BYTES_WITHOUT_A_TURN / self.shards() {
            return None;
        }
        self.budget.turns.acquire().await.ok()
    }
}

impl Drop for MemoryShare {
    fn drop(&mut self) {
        self.budget.taken.lock().remove(&self.shard);
    }
}

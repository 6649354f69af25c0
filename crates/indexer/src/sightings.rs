//! Since when this node has seen a file in some state, which bounds how long it is waited for.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const STATES_REMEMBERED: usize = 1_000_000;

#[derive(Default)]
pub(crate) struct Sightings(Mutex<HashMap<u64, Instant>>);

fn hash_of(state: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    state.hash(&mut hasher);
    hasher.finish()
}

impl Sightings {
    /// Gives the time since it was first noted.
    pub fn note(&self, state: impl Hash) -> Duration {
        let mut all = self.0.lock();
        if all.len() > STATES_REMEMBERED {
            all.clear();
        }
        all.entry(hash_of(state)).or_insert_with(Instant::now).elapsed()
    }

    pub fn contain(&self, state: impl Hash) -> bool {
        self.0.lock().contains_key(&hash_of(state))
    }
}

//! Which waiting files have the same bytes, as policy with no I/O.

use std::collections::HashMap;
use std::sync::Arc;

use crate::task::Task;
use crate::versions::fingerprint::bytes_hash;

/// The last key that was found with each version.
#[derive(Default)]
pub(super) struct Heirs(HashMap<u64, Arc<str>>);

impl Heirs {
    /// Gives the other key that it may have been moved from.
    pub fn add(&mut self, task: &Task) -> Option<Arc<str>> {
        self.0.insert(bytes_hash(&task.key, &task.version), task.key.clone()).filter(|key| *key != task.key)
    }

    pub fn key_of(&self, task: &Task) -> Option<&Arc<str>> {
        self.0.get(&bytes_hash(&task.key, &task.version))
    }

    pub fn has(&self, task: &Task) -> bool {
        self.0.contains_key(&bytes_hash(&task.key, &task.version))
    }

    pub fn remove(&mut self, task: &Task) {
        if self.0.get(&bytes_hash(&task.key, &task.version)) == Some(&task.key) {
            self.0.remove(&bytes_hash(&task.key, &task.version));
        }
    }
}

//! Which waiting files have the same bytes, as policy with no I/O.

use std::collections::HashMap;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::task::Task;

/// The last key that was found with each version.
#[derive(Default)]
pub(super) struct Heirs(HashMap<u64, Arc<str>>);

/// An object keeps it when it is copied, and a local file when it is renamed or linked.
fn content(Task { version, .. }: &Task) -> u64 {
    xxh3_64_with_seed(version.etag.text().as_bytes(), version.size)
}

impl Heirs {
    /// Gives the other key that it may have been moved from.
    pub fn add(&mut self, task: &Task) -> Option<Arc<str>> {
        self.0.insert(content(task), task.key.clone()).filter(|key| *key != task.key)
    }

    pub fn remove(&mut self, task: &Task) {
        if self.0.get(&content(task)) == Some(&task.key) {
            self.0.remove(&content(task));
        }
    }
}

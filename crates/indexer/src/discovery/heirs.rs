//! Which files may have the lines of one that has left its name, as policy with no I/O.

use std::collections::HashMap;
use std::sync::Arc;

use spoor_store::inode_of;
use xxhash_rust::xxh3::xxh3_64;

use crate::pipeline::{earlier_keys, previous_generation};
use crate::task::Task;

/// The keys and sizes of the files that wait, by what stays the same when they are moved.
#[derive(Default)]
pub(super) struct Heirs(HashMap<u64, (Arc<str>, u64)>);

/// A local file keeps its inode if it is renamed, and its name, date and size if it is moved from another file system.
fn traits(Task { key, version, .. }: &Task) -> Vec<u64> {
    let Some((inode, date_and_size)) = inode_of(&version.etag).and(version.etag.split_once('-')) else {
        return vec![xxh3_64(version.etag.as_bytes())];
    };
    let name = key.rsplit('/').next().unwrap_or_default();
    vec![xxh3_64(inode.as_bytes()), xxh3_64(format!("{name}/{date_and_size}").as_bytes())]
}

impl Heirs {
    /// Gives the other keys that it may have been moved, rotated or compressed from.
    pub fn add(&mut self, task: &Task) -> Vec<Arc<str>> {
        let size = task.version.size;
        let alike = traits(task).into_iter().filter_map(|it| self.0.insert(it, (task.key.clone(), size)));
        // A shorter file has only been given a deleted one's inode.
        let alike = alike.filter_map(|(key, before)| (before <= size).then_some(key));
        let named = earlier_keys(&task.key).into_iter().chain(previous_generation(&task.key));
        alike.chain(named.map(Into::into)).filter(|key| *key != task.key).collect()
    }

    pub fn twin_of(&self, task: &Task) -> Option<Arc<str>> {
        traits(task).iter().find_map(|it| self.0.get(it)).map(|(key, _)| key.clone())
    }

    pub fn remove(&mut self, task: &Task) {
        for hash in traits(task) {
            if self.0.get(&hash).is_some_and(|(key, _)| *key == task.key) {
                self.0.remove(&hash);
            }
        }
    }
}

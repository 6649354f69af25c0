//! Remembers, on the local disk, which files this node was reading when it died.
//!
//! The dispatcher counts lost leases, but in a cluster of one it dies with the indexer. Without this, a
//! file that crashes the process would do so after every restart.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::protocol::Lease;
use crate::task::Task;

/// Errors are ignored throughout: a node with no usable disk still indexes.
pub(crate) struct Breadcrumbs {
    folder: Option<PathBuf>,
    left_behind: HashSet<u64>,
}

/// Removes its file when the job ends in any way but the death of the process.
pub(crate) struct Crumb(PathBuf);

fn fingerprint(task: &Task) -> u64 {
    xxh3_64_with_seed(task.key.as_bytes(), task.source.0.into())
}

impl Breadcrumbs {
    pub fn open(folder: Option<PathBuf>) -> Self {
        let mut left_behind = HashSet::new();
        let entries = folder.iter().flat_map(fs::read_dir);
        for path in entries.flatten().flatten().map(|entry| entry.path()) {
            if path.extension().is_some_and(|extension| extension == "crumb") {
                let bytes = fs::read(&path).unwrap_or_default();
                left_behind.extend(bytes.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes)));
                let _ = fs::remove_file(path);
            }
        }
        Self { folder, left_behind }
    }

    pub fn suspects(&self, task: &Task) -> bool {
        self.left_behind.contains(&fingerprint(task))
    }

    pub fn leave(&self, lease: &Lease) -> Option<Crumb> {
        let folder = self.folder.as_ref()?;
        fs::create_dir_all(folder).ok()?;
        let path = folder.join(format!("{:016x}.crumb", lease.id.0));
        let bytes: Vec<u8> =
            lease.files.iter().flat_map(|file| fingerprint(&file.task).to_le_bytes()).collect();
        fs::write(&path, bytes).ok().map(|()| Crumb(path))
    }

    /// Removes the folder, unless a job that never ended left a crumb in it.
    pub fn tidy(&self) {
        let _ = self.folder.as_ref().map(fs::remove_dir);
    }
}

impl Drop for Crumb {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

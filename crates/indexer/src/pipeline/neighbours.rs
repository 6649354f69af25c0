//! The files in a log's folder and in those right below it, where rotation puts logs.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use super::rotation::earlier_keys;

#[derive(Default)]
pub(super) struct Neighbours {
    pub files: usize,
    by_identity: HashMap<u64, Vec<String>>,
    by_earlier_key: HashMap<String, Vec<String>>,
}

/// Each key, and whether it is a folder's.
fn list(root: &Path, prefix: &str) -> Vec<(String, bool)> {
    let entries = fs::read_dir(root.join(prefix)).into_iter().flatten().flatten();
    let describe = |entry: fs::DirEntry| {
        Some((format!("{prefix}{}", entry.file_name().to_str()?), entry.file_type().ok()?.is_dir()))
    };
    entries.filter_map(describe).collect()
}

impl Neighbours {
    /// It blocks. `identity` gives none for a key that is not the source's.
    pub fn read(root: &Path, prefix: &str, identity: impl Fn(&str) -> Option<u64>) -> Self {
        let with_below = |(key, is_folder): (String, bool)| match is_folder {
            true => list(root, &format!("{key}/")),
            false => vec![(key, false)],
        };
        let mut neighbours = Self::default();
        for (key, _) in list(root, prefix).into_iter().flat_map(with_below) {
            let Some(identity) = identity(&key) else { continue };
            for earlier in earlier_keys(&key) {
                neighbours.by_earlier_key.entry(earlier).or_default().push(key.clone());
            }
            neighbours.by_identity.entry(identity).or_default().push(key);
            neighbours.files += 1;
        }
        neighbours
    }

    pub fn names_of(&self, identity: u64) -> &[String] {
        self.by_identity.get(&identity).map_or(&[], Vec::as_slice)
    }

    pub fn rotated_from(&self, key: &str) -> &[String] {
        self.by_earlier_key.get(key).map_or(&[], Vec::as_slice)
    }
}

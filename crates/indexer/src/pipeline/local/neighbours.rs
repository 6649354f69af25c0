//! The files in a log's folder and in those right below it, where rotation puts logs, and those further away.

use std::collections::{HashMap, VecDeque};
use std::fs;
use std::os::unix::fs::DirEntryExt;
use std::path::Path;

use spoor_model::rotation::earlier_keys;

/// About a tenth of a second's worth.
const NAMES_SEARCHED_MAX: usize = 100_000;

#[derive(Default)]
pub(crate) struct Neighbours {
    pub files: usize,
    by_identity: HashMap<u64, Vec<String>>,
    by_earlier_key: HashMap<String, Vec<String>>,
}

struct Name {
    key: String,
    is_folder: bool,
    inode: u64,
}

fn list(root: &Path, prefix: &str) -> impl Iterator<Item = Name> + use<> {
    let entries = fs::read_dir(root.join(prefix)).into_iter().flatten().flatten();
    let prefix = prefix.to_owned();
    entries.filter_map(move |entry| {
        let key = format!("{prefix}{}", entry.file_name().to_str()?);
        Some(Name { key, is_folder: entry.file_type().ok()?.is_dir(), inode: entry.ino() })
    })
}

/// It blocks.
pub(crate) fn keys_in_folder(root: &Path, prefix: &str, inode: u64) -> Vec<String> {
    list(root, prefix)
        .take(NAMES_SEARCHED_MAX)
        .filter(|name| name.inode == inode)
        .map(|name| name.key)
        .collect()
}

/// Of the files at any depth, the shallowest first. It blocks, but reads only folders.
pub(crate) fn keys_by_inode(root: &Path) -> HashMap<u64, Vec<String>> {
    let (mut keys, mut folders) = (HashMap::<_, Vec<_>>::new(), VecDeque::from([String::new()]));
    let mut left = NAMES_SEARCHED_MAX;
    while let Some(prefix) = folders.pop_front_if(|_| left > 0) {
        for Name { key, is_folder, inode } in list(root, &prefix).take(left) {
            left -= 1;
            match is_folder {
                true => folders.push_back(key + "/"),
                false => keys.entry(inode).or_default().push(key),
            }
        }
    }
    keys
}

impl Neighbours {
    /// It blocks. `identity` gives none for a key that is not the source's.
    pub fn read(root: &Path, prefix: &str, identity: impl Fn(&str) -> Option<u64>) -> Self {
        let with_below = |name: Name| match name.is_folder {
            true => list(root, &format!("{}/", name.key)).collect(),
            false => vec![name],
        };
        let mut neighbours = Self::default();
        for Name { key, .. } in list(root, prefix).flat_map(with_below) {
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

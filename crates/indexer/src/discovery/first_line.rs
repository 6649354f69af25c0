//! How long the lines of a local file may have waited, when no earlier listing can tell.
//!
//! Its own date is that of its last write. What it holds beyond the ledger came after the version that the ledger
//! has, under this name or one from before a rotation, or else after the file was made.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use spoor_model::{FileVersion, Timestamp};
use spoor_store::inode_of;

use crate::pipeline::{earlier_keys, previous_generation, uncompressed};
use crate::task::Task;

/// By name, the versions that the ledger has of the files that have had it.
pub(super) type Indexed = BTreeMap<String, Vec<FileVersion>>;

pub(super) fn names_of(task: &Task) -> impl Iterator<Item = String> {
    earlier_keys(&task.key).into_iter().chain([task.key.to_string()])
}

/// It blocks.
pub(super) fn date(task: &Task, root: &Path, indexed: &Indexed) -> Timestamp {
    let versions = |name: &String| indexed.get(name).into_iter().flatten();
    let (names, inode) = (Vec::from_iter(names_of(task)), inode_of(&task.version.etag));
    let same_file = names.iter().flat_map(versions).filter(|it| inode_of(&it.etag) == inode);
    // An inode may have been given to a copy, so it alone does not settle the matter.
    let start = same_file.map(|it| it.modified).max().or_else(|| birth(&root.join(&*task.key)));
    let before_copy = |name: &String| {
        let dates = versions(name).map(|it| it.modified).filter(|date| *date <= task.version.modified);
        dates.max().or_else(|| birth(&root.join(name)).filter(|_| **name != *task.key))
    };
    // The file in which its lines were written may be gone, and then nothing shows when that began.
    let was_seen = names.iter().flat_map(versions).any(|it| it.modified <= task.version.modified);
    if !was_seen && is_compressed_generation(&task.key, root) {
        return Timestamp(0);
    }
    names.iter().filter_map(before_copy).chain(start).fold(task.waits_from, Timestamp::min)
}

fn is_compressed_generation(key: &str, root: &Path) -> bool {
    let has_log = || earlier_keys(key).iter().any(|name| root.join(name).exists());
    uncompressed(key) != key && (previous_generation(key).is_some() || has_log())
}

/// Not every file system keeps it.
fn birth(path: &Path) -> Option<Timestamp> {
    let born = fs::metadata(path).ok()?.created().ok()?;
    Some(Timestamp(0).plus(born.duration_since(UNIX_EPOCH).ok()?))
}

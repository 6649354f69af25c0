//! Tells a local file that was removed from one whose volume is away on every node.

use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use spoor_model::Timestamp;

use crate::views::{changed, nearest_folder};

/// Whether a file that was there at `seen` or later can have been taken out of the folders that are there now. That changes
/// the nearest of them, while a bare mount point is as it was before, or as it was made. A folder that was made since, in one
/// that was there before, is no mount point of that time. It blocks.
pub(super) fn can_have_been_removed(root: &Path, key: &str, seen: Timestamp) -> bool {
    let is_as_made =
        |it: &fs::Metadata| it.created().is_ok_and(|born| it.modified().is_ok_and(|at| at == born));
    let is_new = |it: &fs::Metadata| {
        let born = it.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        born.is_some_and(|born| Timestamp(0).plus(born) > seen)
    };
    let has_changed = |(_, it): &(&str, fs::Metadata)| changed(it) >= seen && !is_as_made(it);
    let folders = std::iter::successors(nearest_folder(root, key), |(prefix, _)| {
        nearest_folder(root, prefix.strip_suffix('/')?)
    });
    let folders = Vec::from_iter(folders);
    root.join(key).symlink_metadata().is_ok()
        || folders.first().is_some_and(has_changed)
        || folders.iter().find(|(_, it)| !is_new(it)).is_some_and(has_changed)
}

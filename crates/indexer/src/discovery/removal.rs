//! Tells a local file that was removed from one whose volume is away on every node.

use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use spoor_model::Timestamp;

use crate::views::{FolderId, changed, folders_above};

/// Whether a file that was there at `seen` or later can have been taken out of the folders that are there now. That changes
/// the nearest of them, while a bare mount point is as it was before, or as it was made. A folder that was made since, in one
/// that was there before, is no mount point of that time.
///
/// A write under a bare mount point changes it too. So the nearest folder that was there before must be one of those that the
/// file was in `then`, if they were noted. It blocks.
pub(super) fn can_have_been_removed(root: &Path, key: &str, seen: Timestamp, then: &[FolderId]) -> bool {
    let is_as_made =
        |it: &fs::Metadata| it.created().is_ok_and(|born| it.modified().is_ok_and(|at| at == born));
    let is_new = |it: &fs::Metadata| {
        let born = it.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        born.is_some_and(|born| Timestamp(0).plus(born) > seen)
    };
    let has_changed = |(_, it): &(&str, fs::Metadata)| changed(it) >= seen && !is_as_made(it);
    let is_as_then = |prefix: &str| then.iter().any(|it| it.is_still_at(root, prefix));
    let folders = Vec::from_iter(folders_above(root, key));
    let lasting = folders.iter().find(|(prefix, it)| is_as_then(prefix) || !is_new(it));
    let lasting = lasting.filter(|(prefix, _)| then.is_empty() || is_as_then(prefix));
    root.join(key).symlink_metadata().is_ok()
        || lasting.is_some_and(|it| has_changed(it) || has_changed(&folders[0]))
}

//! Tells a local file that was removed from one whose volume is away on every node.

use std::fs;
use std::path::Path;

use spoor_model::Timestamp;

use crate::views::{changed, nearest_folder};

/// Whether a file that was there at `seen` or later can have been taken out of the folders that are there now. That changes
/// the nearest of them, while a bare mount point is as it was before, or as it was made. It blocks.
pub(super) fn can_have_been_removed(root: &Path, key: &str, seen: Timestamp) -> bool {
    let is_as_made =
        |it: &fs::Metadata| it.created().is_ok_and(|born| it.modified().is_ok_and(|at| at == born));
    root.join(key).symlink_metadata().is_ok()
        || nearest_folder(root, key)
            .is_some_and(|(_, folder)| changed(&folder) >= seen && !is_as_made(&folder))
}

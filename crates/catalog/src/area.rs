//! The folders of an index area. Backups take these, and no source reads them.

use spoor_model::ObjectKind;

/// Those whose objects are named by an [`ObjectId`](spoor_model::ObjectId), and are never changed or deleted.
pub const LASTING_FOLDERS: [&str; 2] = ["traces", "rule-texts"];

pub fn index_folders() -> impl Iterator<Item = &'static str> {
    ObjectKind::ALL
        .map(ObjectKind::folder)
        .into_iter()
        .chain(["catalog", "audit", "cluster"])
        .chain(LASTING_FOLDERS)
}

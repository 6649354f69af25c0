//! Remembers that a version of an object was read, once a later one has taken its lines. It may have no entry then, and a note of
//! waiting files or a late notification that names it must not make a gap.

use spoor_catalog::{CatalogError, Clue, FileEntry, Ledger};
use spoor_model::{FileRef, FileVersion};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Stored, so it must not change.
pub(crate) fn hash_of(key: &str, version: &FileVersion) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(version.etag.text().as_bytes(), version.size))
}

/// For the commit that takes the entry's lines.
pub(crate) fn clue_of(entry: &FileEntry) -> Option<Clue> {
    let version = &entry.file.version;
    (version.etag.inode().is_none() && entry.knows_a_text())
        .then(|| Clue::unguarded(hash_of(entry.name(), version)))
}

pub(crate) async fn was_read(ledger: &Ledger, object: &FileRef) -> Result<bool, CatalogError> {
    Ok(!ledger.leads(object.source, hash_of(&object.key, &object.version)).await?.is_empty())
}

//! Hashes that stand for a version. They are stored, so they must not change.

use spoor_catalog::displaced_key;
use spoor_model::{FileId, FileVersion, SourceId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) fn fingerprint(key: &str, version: &FileVersion) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), xxh3_64(&content_hash(version).to_le_bytes()))
}

/// An object keeps it when it is copied, and a local file when it is renamed or linked.
pub(crate) fn content_hash(version: &FileVersion) -> u64 {
    xxh3_64_with_seed(version.etag.text().as_bytes(), version.size)
}

/// Equal for two files that their tags show to have the same bytes. A blob's tag shows that only under its own key.
pub(crate) fn bytes_hash(key: &str, version: &FileVersion) -> u64 {
    if version.etag.is_of_blob() { fingerprint(key, version) } else { content_hash(version) }
}

/// The ID and key of a version's gap, if another has its name. They are the same whoever records it, so that one loss makes
/// one entry.
pub(crate) fn displaced_gap(source: SourceId, key: &str, version: &FileVersion) -> (FileId, String) {
    let id = FileId(fingerprint(key, version) ^ u64::from(source.0));
    (id, displaced_key(key, id.0))
}

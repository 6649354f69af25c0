//! Whether a log file or a segment can be read.

use spoor_catalog::FileEntry;
use spoor_model::FileVersion;
use spoor_segment::SegmentError;
use spoor_store::{OldVersion, ReadError, Reader, object_path};

/// An error if the store does not say.
pub(crate) async fn can_be_read(
    reader: &Reader,
    key: &str,
    version: &FileVersion,
) -> Result<bool, ReadError> {
    Ok(why_unreadable(reader, key, version).await?.is_none())
}

/// For a caller to whom a refusal is not the same as a file that has gone.
pub(crate) async fn why_unreadable(
    reader: &Reader,
    key: &str,
    version: &FileVersion,
) -> Result<Option<ReadError>, ReadError> {
    match reader.range(&object_path(key), 0..1, Some(&version.etag)).await {
        Err(error @ ReadError::Unavailable(_)) => Err(error),
        read => Ok(read.err()),
    }
}

/// The version that has the entry's lines, if its bucket still gives that by its ID. `key` is as `reader` names the file.
pub(crate) async fn old_version_of(
    reader: &Reader,
    key: &str,
    entry: &FileEntry,
) -> Result<Option<OldVersion>, ReadError> {
    match OldVersion::of(reader, object_path(key), &entry.file.version) {
        Some(old) if entry.records() > 0 && old.can_be_read().await? => Ok(Some(old)),
        _ => Ok(None),
    }
}

/// Whether reading the segment again would not help.
pub(crate) fn is_damage(error: &SegmentError) -> bool {
    matches!(error, SegmentError::Corrupt { .. } | SegmentError::Read(ReadError::Missing))
}

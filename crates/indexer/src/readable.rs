//! Whether a log file or a segment can be read.

use spoor_model::FileVersion;
use spoor_segment::SegmentError;
use spoor_store::{ReadError, Reader, object_path};

/// An error if the store does not say.
pub(crate) async fn can_be_read(
    reader: &Reader,
    key: &str,
    version: &FileVersion,
) -> Result<bool, ReadError> {
    match reader.range(&object_path(key), 0..1, Some(&version.etag)).await {
        Err(error @ ReadError::Unavailable(_)) => Err(error),
        read => Ok(read.is_ok()),
    }
}

/// Whether reading the segment again would not help.
pub(crate) fn is_damage(error: &SegmentError) -> bool {
    matches!(error, SegmentError::Corrupt { .. } | SegmentError::Read(ReadError::Missing))
}

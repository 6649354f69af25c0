//! Where the catalog notes the storage class of each segment, which both merging and moving go by.

use spoor_catalog::Snapshot;
use spoor_model::SegmentId;

/// Holds the setting in JSON. It is never deleted, so without it no segment has moved.
pub(crate) const SETTING: &str = "cold-storage";
/// Each is named after a segment that is not in the usual class, and holds its class.
pub(crate) const RECORDS: &str = "cold/";

pub(crate) fn record_name(segment: SegmentId) -> String {
    format!("{RECORDS}{segment}")
}

/// `None` for the usual class.
pub fn class_of(snapshot: &Snapshot, segment: SegmentId) -> Option<&str> {
    snapshot.register(SETTING)?;
    str::from_utf8(&snapshot.register(&record_name(segment))?.value).ok()
}

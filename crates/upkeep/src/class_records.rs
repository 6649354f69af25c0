//! Where the catalog notes what is in which storage class, which merging, routing and moving go by.

use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_model::{ObjectId, Timestamp};

/// Holds the setting in JSON. It is never deleted, so without it nothing has moved.
pub(crate) const SETTING: &str = "cold-storage";
/// Each is named after something that is not in the usual class, and holds a [`ClassRecord`] in JSON.
pub(crate) const RECORDS: &str = "cold/";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClassRecord {
    pub class: String,
    pub since: Timestamp,
    pub bytes: u64,
    /// Of the objects that were moved. A router that is mended gets new ones, in the usual class.
    #[serde(default)]
    pub fingerprint: u64,
    /// A move has begun and not ended, so each object may be in any class.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_moving: bool,
}

pub(crate) fn record_name(segment_or_router: ObjectId) -> String {
    format!("{RECORDS}{segment_or_router}")
}

pub(crate) fn is_cold(snapshot: &Snapshot, segment_or_router: ObjectId) -> bool {
    snapshot.register(SETTING).is_some() && snapshot.register(&record_name(segment_or_router)).is_some()
}

//! What a catalog knows of its own backups, in two registers.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_model::Timestamp;

/// The newest whole backup, to any place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastBackup {
    pub url: String,
    pub taken_at: Timestamp,
}

/// The backup that this catalog was made from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restored {
    pub url: String,
    pub number: u64,
    pub taken_at: Timestamp,
    pub(crate) image: u64,
    /// The URL at which the operator has told it to take its original's place. That does not hold for a copy elsewhere.
    #[serde(default)]
    pub takes_over_at: Option<String>,
    /// When a backup of format 4 was restored. Its original may have sent alerts for earlier lines, under that format's IDs.
    #[serde(default)]
    pub has_old_ids_before: Option<Timestamp>,
}

impl LastBackup {
    pub(crate) const REGISTER: &str = "backup/last";

    pub fn of(snapshot: &Snapshot) -> Option<Self> {
        decode(snapshot, Self::REGISTER)
    }
}

impl Restored {
    pub(crate) const REGISTER: &str = "backup/restored";

    pub fn of(snapshot: &Snapshot) -> Option<Self> {
        decode(snapshot, Self::REGISTER)
    }
}

fn decode<T: DeserializeOwned>(snapshot: &Snapshot, name: &str) -> Option<T> {
    serde_json::from_slice(&snapshot.register(name)?.value).ok()
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it has only string keys").into()
}

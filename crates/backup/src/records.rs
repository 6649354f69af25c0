//! What a catalog knows of its own backups, in its registers.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_model::{Access, Timestamp};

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
    /// How nodes reach the backup until the restore has ended.
    #[serde(default, skip_serializing_if = "Access::is_default")]
    pub access: Access,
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

/// Set before the first backup of format 5 or later. It has no value.
pub(crate) const KNOWS_NEW_IDS: &str = "backup/new-ids";

/// Whether the newest backup is of format 4. An index that is restored from it cannot know when its original was upgraded,
/// so both must go on giving alerts the IDs of that format.
pub fn needs_old_ids(snapshot: &Snapshot) -> bool {
    let has = |name| snapshot.register(name).is_some();
    (has(LastBackup::REGISTER) || has(Restored::REGISTER)) && !has(KNOWS_NEW_IDS)
}

pub(crate) fn decode<T: DeserializeOwned>(snapshot: &Snapshot, name: &str) -> Option<T> {
    serde_json::from_slice(&snapshot.register(name)?.value).ok()
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it has only string keys").into()
}

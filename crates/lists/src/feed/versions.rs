//! Which version of each object of STIX, or attribute of MISP, is the latest. Only that one says anything.

use std::borrow::Cow;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use serde::Deserialize;
use serde_json::Value;
use sha2::{Digest, Sha256};
use spoor_model::Timestamp;

/// A row with neither of these keys is no indicator of STIX and no attribute of MISP.
pub(super) const TELLING_KEYS: [&str; 2] = ["pattern", "to_ids"];

/// What both formats say of an object's identity and standing. A stored entry's row has it too.
#[derive(Deserialize)]
struct Standing<'a> {
    #[serde(default)]
    id: Value,
    #[serde(default)]
    uuid: Value,
    #[serde(borrow)]
    pattern: Option<Cow<'a, str>>,
    #[serde(default)]
    value: Value,
    #[serde(default)]
    modified: Value,
    #[serde(default)]
    timestamp: Value,
    #[serde(default)]
    revoked: Value,
    #[serde(default)]
    deleted: Value,
    #[serde(default)]
    to_ids: Value,
}

#[derive(Clone, Copy)]
pub(crate) struct Version {
    /// A hash of its ID, or of what it lists if it has none.
    object: [u8; 12],
    has_id: bool,
    /// STIX revokes for good. Otherwise the later counts, and of two at one time, the one that withdraws.
    rank: (bool, Timestamp, bool),
}

impl Version {
    /// Of an object in JSON. None if it is no indicator or attribute.
    pub fn of(object: &str) -> Option<Self> {
        let it: Standing<'_> = serde_json::from_str(object).ok()?;
        let stix_id = it.id.as_str().filter(|id| id.starts_with("indicator--"));
        let (id, listed) = match it.to_ids.is_null() {
            true => (stix_id, it.pattern.as_deref()),
            false => (it.uuid.as_str().filter(|it| !it.is_empty()), it.value.as_str().or(Some(object))),
        };
        let digest = Sha256::digest(id.or(listed)?);
        let seconds = it.timestamp.as_i64().or_else(|| it.timestamp.as_str()?.parse().ok());
        let time = it
            .modified
            .as_str()
            .and_then(|it| it.parse().ok())
            .or(seconds.map(|it| Timestamp::from_seconds(it.clamp(0, u32::MAX.into()))));
        let is_revoked = truth(&it.revoked) == Some(true);
        let is_off = truth(&it.deleted) == Some(true) || truth(&it.to_ids) == Some(false);
        let rank = (is_revoked, time.unwrap_or(Timestamp::MIN), is_off);
        Some(Self { object: std::array::from_fn(|at| digest[at]), has_id: id.is_some(), rank })
    }

    pub(super) fn withdrawn(self) -> Self {
        Self { rank: (self.rank.0, self.rank.1, true), ..self }
    }

    fn withdraws(&self) -> bool {
        self.rank.0 || self.rank.2
    }
}

/// MISP's exports write them in each of these ways.
pub(super) fn truth(value: &Value) -> Option<bool> {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_ascii_lowercase);
    match &*text {
        "true" | "1" => Some(true),
        "false" | "0" => Some(false),
        _ => None,
    }
}

#[derive(Clone, Default)]
pub(crate) struct Versions {
    latest: HashMap<[u8; 12], (bool, Timestamp, bool)>,
    /// Whether the file has any indicator or attribute.
    pub(super) has_any: bool,
}

impl Versions {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// An object with no ID has no other versions, but it can withdraw its like from a list that it is appended to.
    pub fn extend(&mut self, versions: impl IntoIterator<Item = Version>) {
        for version in versions {
            self.has_any = true;
            match self.latest.entry(version.object) {
                Entry::Occupied(mut known) => *known.get_mut() = version.rank.max(*known.get()),
                Entry::Vacant(new) if version.has_id || version.withdraws() => _ = new.insert(version.rank),
                Entry::Vacant(_) => {}
            }
        }
    }

    /// Of an object in the file.
    pub fn stands(&self, version: &Version) -> bool {
        !version.withdraws() && (!version.has_id || self.is_latest(version))
    }

    /// False for an object with no ID.
    pub fn is_latest(&self, version: &Version) -> bool {
        version.has_id && self.latest.get(&version.object).is_none_or(|it| *it <= version.rank)
    }

    /// How the file's latest version of a stored object compares with the stored one, if the file has any.
    pub fn compare(&self, stored: &Version) -> Option<std::cmp::Ordering> {
        self.latest.get(&stored.object).map(|latest| latest.cmp(&stored.rank))
    }
}

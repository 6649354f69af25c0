//! What STIX and MISP say of an indicator's standing. Other objects and tables may use the same keys for other things.

use serde_json::{Map, Value};
use spoor_model::Timestamp;

/// The end of its validity, if it has one. The earliest of all times for one that is not to be detected at all.
pub(super) fn valid_until(row: &Map<String, Value>) -> Option<Timestamp> {
    let is_stix = row.contains_key("pattern");
    let is_misp = row.contains_key("to_ids");
    let says = |key: &str, wanted: bool| row.get(key).and_then(truth) == Some(wanted);
    if is_stix && says("revoked", true) || is_misp && (says("deleted", true) || says("to_ids", false)) {
        return Some(Timestamp::MIN);
    }
    row.get("valid_until").filter(|_| is_stix)?.as_str()?.parse().ok()
}

/// STIX revokes an object in a later version of it, which a bundle may hold beside the earlier ones.
pub(super) fn stix_id(row: &Map<String, Value>) -> Option<&str> {
    row.get("id")?.as_str().filter(|id| id.starts_with("indicator--"))
}

/// MISP's exports write them in each of these ways.
fn truth(value: &Value) -> Option<bool> {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_ascii_lowercase);
    match &*text {
        "true" | "1" => Some(true),
        "false" | "0" => Some(false),
        _ => None,
    }
}

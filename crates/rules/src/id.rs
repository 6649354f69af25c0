//! Alert IDs. They are stored and sent to others, so how they are made must never change.

use sha2::{Digest, Sha256};
use spoor_model::{AlertId, SourceId, Timestamp};

/// For a line that has a time of its own. It is the same wherever the line stands in any file of its log.
pub fn line_id(rule: &str, log: &str, time: Timestamp, raw: &[u8]) -> AlertId {
    digest([b"line", rule.as_bytes(), log.as_bytes(), &time.0.to_le_bytes(), raw])
}

/// For one that so many equal lines of its log have alerted before.
pub fn nth_id(first: AlertId, before: u64) -> AlertId {
    if before == 0 { first } else { digest([&b"repeat"[..], &first.0, &before.to_le_bytes()]) }
}

/// The same for every attempt at, and every version of, a file that has this line in this place.
pub fn alert_id(rule: &str, source: SourceId, key: &str, record: u64, raw: &[u8]) -> AlertId {
    digest([b"match", rule.as_bytes(), &source.0.to_le_bytes(), key.as_bytes(), &record.to_le_bytes(), raw])
}

/// Tells a match from one of the same line and place in an earlier file of the same name.
pub fn in_generation(id: AlertId, generation: u32) -> AlertId {
    if generation == 0 { id } else { digest([&b"generation"[..], &id.0, &generation.to_le_bytes()]) }
}

/// For a counting rule. A match completes at most one window of a group.
pub fn window_id(rule: &str, group: &[String], last_match: AlertId) -> AlertId {
    digest([b"window", rule.as_bytes(), &last_match.0].into_iter().chain(group.iter().map(String::as_bytes)))
}

/// For a row of the period that has this end, by its text.
pub fn row_id(rule: &str, end: Timestamp, row: &str) -> AlertId {
    digest([b"row", rule.as_bytes(), &end.0.to_le_bytes(), row.as_bytes()])
}

/// For the first line with a combination. With its match, since a combination is new again once its lines are gone.
pub fn first_sighting_id(combination: [u8; 16], first_match: AlertId) -> AlertId {
    digest([&b"first"[..], &combination, &first_match.0])
}

/// `values` has the elements of each field.
pub(crate) fn combination_key(fields: &[String], values: &[Vec<String>]) -> [u8; 16] {
    digest([&b"combination"[..], &postcard::to_stdvec(&(fields, values)).expect("plain data always encodes")])
        .0
}

/// Whoever writes a log line must not be able to choose its ID, since equal IDs are dropped as repeats.
fn digest<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> AlertId {
    let mut hash = Sha256::new();
    for part in parts {
        hash.update((part.len() as u64).to_le_bytes());
        hash.update(part);
    }
    let digest = hash.finalize();
    AlertId(std::array::from_fn(|at| digest[at]))
}

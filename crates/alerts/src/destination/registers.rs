//! How a cursor is kept in the catalog.
//!
//! It has an entry for each rule with alerts waiting, which may be more than a register holds. So many lanes, and all
//! that is set aside, are spread over further registers. The cursor's own is set with them, and its version guards all.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Snapshot};
use spoor_model::Seq;

use super::aside::{Rejected, Stretch};
use super::cursor::{Cursor, Lane};
use super::lane_key::LaneKey;
use crate::error::Result;
use crate::stored::{decode, encode};

const LANES_IN_THE_CURSOR: usize = 2_000;
const PARTS: u8 = 64;

#[derive(Default, Serialize, Deserialize)]
struct Part {
    lanes: BTreeMap<LaneKey, Lane>,
    aside: BTreeMap<LaneKey, Vec<Rejected>>,
}

pub(crate) fn cursor_register(name: &str) -> String {
    format!("delivery/{name}")
}

fn unreadable_register(name: &str) -> String {
    format!("delivery-unreadable/{name}")
}

fn parts_prefix(name: &str) -> String {
    format!("delivery-parts/{name}/")
}

pub(super) fn read(snapshot: &Snapshot, name: &str, own: &[u8]) -> Result<Cursor> {
    let mut cursor: Cursor = decode(own)?;
    for (_, register) in snapshot.registers(&parts_prefix(name)) {
        let Part { lanes, aside } = decode(&register.value)?;
        cursor.lanes.extend(lanes);
        cursor.aside.0.extend(aside);
    }
    if let Some(register) = snapshot.register(&unreadable_register(name)) {
        cursor.unreadable.0 = decode::<BTreeMap<LaneKey, Vec<Stretch>>>(&register.value)?;
    }
    Ok(cursor)
}

/// The snapshot must have the cursor's register at the `expected` version. Parts that are unchanged are left out.
pub(crate) fn write(
    snapshot: &Snapshot,
    name: &str,
    expected: Option<Seq>,
    mut cursor: Cursor,
) -> Vec<RegisterUpdate> {
    let (prefix, mut parts) = (parts_prefix(name), BTreeMap::<u8, Part>::new());
    let part_of = |key: LaneKey| encode(&key.rule)[1] % PARTS;
    if cursor.lanes.len() > LANES_IN_THE_CURSOR {
        for (key, lane) in std::mem::take(&mut cursor.lanes) {
            parts.entry(part_of(key)).or_default().lanes.insert(key, lane);
        }
    }
    for (key, rejected) in std::mem::take(&mut cursor.aside.0) {
        parts.entry(part_of(key)).or_default().aside.insert(key, rejected);
    }
    let update = |name: String, new: Option<Vec<u8>>| match (new, snapshot.register(&name)) {
        (Some(new), Some(old)) if new == old.value => None,
        (Some(new), old) => Some(RegisterUpdate::set(name, old.map(|it| it.version), new)),
        (None, old) => old.map(|old| RegisterUpdate::delete(name, old.version)),
    };
    let own = RegisterUpdate::set(cursor_register(name), expected, encode(&cursor));
    let unreadable = Some(&cursor.unreadable.0).filter(|all| !all.is_empty()).map(encode);
    let parts =
        (0..PARTS).filter_map(|number| update(format!("{prefix}{number}"), parts.get(&number).map(encode)));
    [own].into_iter().chain(update(unreadable_register(name), unreadable)).chain(parts).collect()
}

pub(super) fn delete(snapshot: &Snapshot, name: &str, version: Seq) -> Vec<RegisterUpdate> {
    let prefix = parts_prefix(name);
    let parts = snapshot.registers(&prefix).map(|(name, it)| RegisterUpdate::delete(name, it.version));
    let unreadable = unreadable_register(name);
    let unreadable = snapshot.register(&unreadable).map(|it| RegisterUpdate::delete(&unreadable, it.version));
    parts.chain(unreadable).chain([RegisterUpdate::delete(cursor_register(name), version)]).collect()
}

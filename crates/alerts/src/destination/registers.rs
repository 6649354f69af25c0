//! How a cursor is kept in the catalog.
//!
//! It has an entry for each rule with alerts waiting, which may be more than a register holds. So many lanes, and all
//! that is set aside, are spread over further registers. The cursor's own is set with them, and its version guards all.
//! More stretches than one register could hold are cut into pages.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Snapshot};
use spoor_model::Seq;
use xxhash_rust::xxh3::xxh3_128;

use super::aside::{Rejected, Stretch};
use super::cursor::{Cursor, Lane};
use super::lane_key::LaneKey;
use crate::error::Result;
use crate::stored::{decode, encode};

const LANES_IN_THE_CURSOR: usize = 2_000;
const PARTS: u8 = 64;
/// On average. A register holds forty times as many.
const STRETCHES_IN_A_PAGE: u128 = 256;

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

fn announced_register(name: &str) -> String {
    format!("delivery-groups/{name}")
}

fn parts_prefix(name: &str) -> String {
    format!("delivery-parts/{name}/")
}

fn pages_prefix(name: &str, kind: &str) -> String {
    format!("delivery-pages/{name}/{kind}")
}

/// A page ends at a stretch with a certain hash, so that a change rewrites only the page that it is in.
fn pages<T: Serialize>(
    prefix: &str,
    lanes: BTreeMap<LaneKey, Vec<T>>,
    stretch: fn(&T) -> Stretch,
) -> Vec<(String, Vec<u8>)> {
    let all =
        Vec::from_iter(lanes.into_iter().flat_map(|(key, all)| all.into_iter().map(move |it| (key, it))));
    let hash = |(key, it): &(LaneKey, T)| xxh3_128(&encode(&(key, stretch(it).last)));
    let pages = all.split_inclusive(|it| hash(it).is_multiple_of(STRETCHES_IN_A_PAGE));
    pages.map(|page| (format!("{prefix}{:x}", hash(&page[page.len() - 1])), encode(&page))).collect()
}

fn read_pages<T: DeserializeOwned>(
    snapshot: &Snapshot,
    prefix: &str,
    lanes: &mut BTreeMap<LaneKey, Vec<T>>,
    stretch: fn(&T) -> Stretch,
) -> Result<()> {
    for (_, register) in snapshot.registers(prefix) {
        for (key, it) in decode::<Vec<(LaneKey, T)>>(&register.value)? {
            lanes.entry(key).or_default().push(it);
        }
    }
    lanes.values_mut().for_each(|all| all.sort_by_key(|it| stretch(it).last));
    Ok(())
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
    if let Some(register) = snapshot.register(&announced_register(name)) {
        cursor.announced = decode(&register.value)?;
    }
    read_pages(snapshot, &pages_prefix(name, "aside/"), &mut cursor.aside.0, |it| it.stretch)?;
    read_pages(snapshot, &pages_prefix(name, "unreadable/"), &mut cursor.unreadable.0, |it| *it)?;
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
    let mut paged = BTreeMap::new();
    if !cursor.aside.fits_a_register() {
        paged.extend(pages(&pages_prefix(name, "aside/"), std::mem::take(&mut cursor.aside.0), |it| {
            it.stretch
        }));
    }
    if !cursor.unreadable.fits_a_register() {
        paged.extend(pages(
            &pages_prefix(name, "unreadable/"),
            std::mem::take(&mut cursor.unreadable.0),
            |it| *it,
        ));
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
    let old_pages = pages_prefix(name, "");
    let mut pages =
        BTreeMap::from_iter(snapshot.registers(&old_pages).map(|(name, _)| (name.to_owned(), None)));
    pages.extend(paged.into_iter().map(|(name, page)| (name, Some(page))));
    let pages = pages.into_iter().filter_map(|(name, page)| update(name, page));
    let announced = Some(&cursor.announced).filter(|all| !all.is_empty()).map(encode);
    let others = [update(unreadable_register(name), unreadable), update(announced_register(name), announced)];
    [own].into_iter().chain(others.into_iter().flatten()).chain(parts).chain(pages).collect()
}

pub(super) fn delete(snapshot: &Snapshot, name: &str, version: Seq) -> Vec<RegisterUpdate> {
    let prefixes = [parts_prefix(name), pages_prefix(name, "")];
    let parts = prefixes.iter().flat_map(|prefix| snapshot.registers(prefix));
    let parts = parts.map(|(name, it)| RegisterUpdate::delete(name, it.version));
    let others = [unreadable_register(name), announced_register(name)].into_iter();
    let others =
        others.filter_map(|name| Some(RegisterUpdate::delete(&name, snapshot.register(&name)?.version)));
    parts.chain(others).chain([RegisterUpdate::delete(cursor_register(name), version)]).collect()
}

//! A mark in the catalog that the ledger has every file that a source began with. Any other is new from then on,
//! whatever its date, and whichever discoverer finds it.

use spoor_catalog::{Command, RegisterUpdate, Snapshot};
use spoor_model::{Source, SourceId};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) fn register_name(source: SourceId) -> String {
    format!("history-end/{}", source.0)
}

/// Of all that decides which keys a listing leaves out. When that changes, old files may come to light.
fn selection(snapshot: &Snapshot, source: &Source) -> Vec<u8> {
    let pairs = snapshot.nestings().into_iter().map(|pair| [&*pair.outer.source, &*pair.inner.source]);
    let neighbours = pairs.filter(|pair| pair.iter().any(|it| it.id == source.id)).flatten();
    let globs = neighbours.chain([source]).map(|it| (it.id, &it.settings.include, &it.settings.exclude));
    xxh3_64(&postcard::to_stdvec(&Vec::from_iter(globs)).unwrap_or_default()).to_string().into()
}

pub(super) fn is_marked(snapshot: &Snapshot, source: &Source) -> bool {
    snapshot.register(&register_name(source.id)).is_some_and(|it| it.value[..] == selection(snapshot, source))
}

/// `listed_under` is the snapshot by which keys were left out.
pub(super) fn mark(listed_under: &Snapshot, source: &Source) -> Command {
    let name = register_name(source.id);
    let expected = listed_under.register(&name).map(|it| it.version);
    let update = RegisterUpdate::set(name, expected, selection(listed_under, source));
    Command::Transact { registers: vec![update], alerts: Vec::new() }
}

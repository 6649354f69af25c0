//! Security Lake's `unmapped` has keys such as `rules[].port`, with `[]` after each list.
//!
//! A rule does not say which names are lists, and each name doubles the spellings that it must try. So a key with a list
//! past those that rules try is also a field in one plain spelling: with `[]` after its first name, and its last as it is.

use crate::FieldPath;
use crate::table::Table;
use crate::table::move_under;
use crate::table::nodes::{KeyHome, Kind, Node, signature_of};
use crate::text::Span;

const MAP: &[u8] = b"unmapped";

#[inline]
pub(super) fn respell_deep_keys(raw: &[u8], table: &mut Table) {
    if table.nodes.may_have(signature_of(MAP)) || !table.wrappers.is_empty() {
        respell(raw, table);
    }
}

#[inline(never)]
fn respell(raw: &[u8], table: &mut Table) {
    let top = table.view(raw, &[]);
    let Some(map) = std::iter::once(top).chain(top.unwrapped()).find_map(|it| it.find(MAP).next()) else {
        return;
    };
    let members =
        top.descendants(map).iter().filter(|it| it.parent as usize == map + 1 && it.kind != Kind::Object);
    for (name, node) in Vec::from_iter(members.filter_map(|it| Some((respelt(top.key(it))?, *it)))) {
        let (index, start) = (table.nodes.count(), table.names.len());
        table.names.extend_from_slice(name.as_bytes());
        table
            .nodes
            .push(Node { key: Span::new(start, table.names.len()), key_home: KeyHome::Names, ..node }, 0);
        if table.nodes.count() > index {
            move_under(raw, table, index, node.parent);
        }
    }
}

fn respelt(key: &[u8]) -> Option<String> {
    let (parents, last) = key.contains(&b'[').then(|| str::from_utf8(key))?.ok()?.rsplit_once('.')?;
    let is_deep = parents.split('.').chain([last]).skip(FieldPath::LISTS_TRIED).any(|it| it.ends_with("[]"));
    is_deep.then_some(())?;
    let mut plain = format!("{}.{last}", parents.replace("[]", ""));
    plain.insert_str(plain.find('.')?, "[]");
    (plain.as_bytes() != key).then_some(plain)
}

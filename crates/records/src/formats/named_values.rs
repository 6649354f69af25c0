//! Lists of objects that each hold a name and its value. Without a field for each name, a query could not tell one
//! element's value from another's.

use crate::edition::Change;
use crate::table::Table;
use crate::table::move_under;
use crate::table::nodes::{Kind, Node, signature, signature_of};
use crate::table::view::View;
use crate::text::Span;

struct List {
    paths: &'static [&'static [u8]],
    name_keys: &'static [&'static [u8]],
    /// With none, all the other members stand under the name.
    value_key: Option<&'static [u8]>,
    /// Whether the new fields stand beside the list, and not under it.
    is_beside: bool,
    since: Change,
}

const LISTS: [List; 4] = [
    // Windows events whose XML a generic converter made into JSON. Others give `Event.EventData.Image`.
    List {
        paths: &[b"Event.EventData.Data"],
        name_keys: &[b"@Name", b"Name"],
        value_key: Some(b"#text"),
        is_beside: true,
        since: Change::NamedEventData,
    },
    // AWS WAF, as `httpRequest.headers.User-Agent`, and the same in OCSF.
    List {
        paths: &[b"httpRequest.headers", b"http_request.http_headers"],
        name_keys: &[b"name"],
        value_key: Some(b"value"),
        is_beside: false,
        since: Change::NamedHttpHeaders,
    },
    // Microsoft 365, as `Parameters.ForwardTo`. The search of its audit log wraps each record.
    List {
        paths: &[
            b"Parameters",
            b"ExtendedProperties",
            b"DeviceProperties",
            b"OperationProperties",
            b"AuditData.Parameters",
            b"AuditData.ExtendedProperties",
            b"AuditData.DeviceProperties",
            b"AuditData.OperationProperties",
        ],
        name_keys: &[b"Name"],
        value_key: Some(b"Value"),
        is_beside: false,
        since: Change::NamedMicrosoftProperties,
    },
    // Likewise, as `ModifiedProperties.Role.DisplayName.NewValue`.
    List {
        paths: &[b"ModifiedProperties", b"AuditData.ModifiedProperties"],
        name_keys: &[b"Name"],
        value_key: None,
        is_beside: false,
        since: Change::NamedMicrosoftProperties,
    },
];

/// The signatures of each list, and of a name in it.
const SIGNATURES: [[u16; 2]; 14] = {
    let (mut signatures, mut count, mut at) = ([[0; 2]; _], 0, 0);
    while at < LISTS.len() {
        let (List { paths, name_keys, .. }, mut pair) = (&LISTS[at], 0);
        while pair < paths.len() * name_keys.len() {
            let (path, key) = (paths[pair / name_keys.len()], name_keys[pair % name_keys.len()]);
            signatures[count] =
                [signature_of(path), signature(path.len() + 1 + key.len(), key[key.len() - 1])];
            (count, pair) = (count + 1, pair + 1);
        }
        at += 1;
    }
    assert!(count == signatures.len());
    signatures
};

/// `columns` if the record stands under a header.
#[inline]
pub(crate) fn name_values(raw: &[u8], columns: Option<&[String]>, table: &mut Table) {
    let mut may_have_list = !table.wrappers.is_empty();
    for [list, name] in SIGNATURES {
        may_have_list |= table.nodes.may_have(list) && table.nodes.may_have(name);
    }
    if may_have_list {
        add_lists(raw, columns, table);
    }
    if table.edition.has(Change::DeepKeysOfSecurityLake) && columns.is_none() {
        super::flattened::respell_deep_keys(raw, table);
    }
}

#[inline(never)]
fn add_lists(raw: &[u8], columns: Option<&[String]>, table: &mut Table) {
    for list in &LISTS {
        let may_be_in_row = matches!(list.since, Change::NamedMicrosoftProperties);
        if table.edition.lacks(list.since) || columns.is_some() && !may_be_in_row {
            continue;
        }
        for path in list.paths {
            if table.nodes.may_have(signature_of(path)) || !table.wrappers.is_empty() {
                list.add_fields(path, raw, columns.unwrap_or_default(), table);
            }
        }
    }
}

impl List {
    #[inline(never)]
    fn add_fields(&self, path: &[u8], raw: &[u8], columns: &[String], table: &mut Table) {
        let top = table.view(raw, columns);
        let in_view = |view| View::find(view, path);
        let found =
            std::iter::once(top).chain(top.unwrapped()).map(in_view).find(|matches| !matches.is_empty());
        let Some(elements) = found else { return };
        let mut named = Vec::new();
        for index in elements {
            let mut members = top.descendants(index).iter().filter(|node| node.parent as usize == index + 1);
            let is_name = |it: &&Node| self.name_keys.contains(&top.key(it)) && it.kind == Kind::String;
            let Some(name) = members.clone().find(is_name) else { continue };
            let parent = if self.is_beside { top.table.nodes.all()[index].parent } else { index as u32 + 1 };
            let empty = Span { start: name.value.end, end: name.value.end };
            let place = Node { key: name.value, value: empty, parent, ..*name };
            if let Some(key) = self.value_key {
                let text = members.find(|it| top.key(it) == key && it.kind != Kind::Object);
                named.push(text.map_or(place, |text| Node { value: text.value, kind: text.kind, ..place }));
            } else {
                named.push(Node { kind: Kind::Object, ..place });
                let parent = (top.table.nodes.count() + named.len()) as u32;
                let others = members.filter(|it| !is_name(it) && it.kind != Kind::Object);
                named.extend(others.map(|it| Node { parent, ..*it }));
            }
        }
        add_all(raw, table, named);
    }
}

pub(super) fn add_all(raw: &[u8], table: &mut Table, nodes: Vec<Node>) {
    for node in nodes {
        let index = table.nodes.count();
        table.nodes.push(node, 0);
        if table.nodes.count() > index {
            move_under(raw, table, index, node.parent);
        }
    }
}

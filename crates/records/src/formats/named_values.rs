//! Lists of objects that each hold a name and its value. Without a field for each name, a query could not tell one
//! element's value from another's.

use crate::decode::move_under;
use crate::edition::Edition;
use crate::fields::Table;
use crate::nodes::{Kind, Node, Span};
use crate::view::View;

struct List {
    path: &'static [u8],
    name_keys: &'static [&'static [u8]],
    value_key: &'static [u8],
    /// Whether the new fields stand beside the list, and not under it.
    is_beside: bool,
    since: Edition,
}

const LISTS: [List; 3] = [
    // Windows events whose XML a generic converter made into JSON. Others give `Event.EventData.Image`.
    List {
        path: b"Event.EventData.Data",
        name_keys: &[b"@Name", b"Name"],
        value_key: b"#text",
        is_beside: true,
        since: Edition::Third,
    },
    // AWS WAF, as `httpRequest.headers.User-Agent`.
    List {
        path: b"httpRequest.headers",
        name_keys: &[b"name"],
        value_key: b"value",
        is_beside: false,
        since: Edition::Fourth,
    },
    // The same in OCSF.
    List {
        path: b"http_request.http_headers",
        name_keys: &[b"name"],
        value_key: b"value",
        is_beside: false,
        since: Edition::Fourth,
    },
];

#[inline]
pub(crate) fn name_values(raw: &[u8], table: &mut Table) {
    for list in &LISTS {
        if table.edition >= list.since {
            list.add_fields(raw, table);
        }
    }
    if table.edition.since_fifth() {
        super::flattened::respell_deep_keys(raw, table);
    }
}

impl List {
    #[inline]
    fn add_fields(&self, raw: &[u8], table: &mut Table) {
        let top = table.view(raw, &[]);
        let in_view = |view| View::find(view, self.path);
        let found =
            std::iter::once(top).chain(top.unwrapped()).map(in_view).find(|matches| !matches.is_empty());
        let Some(elements) = found else { return };
        let named = |index: usize| {
            let mut members = top.descendants(index).iter().filter(|node| node.parent as usize == index + 1);
            let name = members
                .clone()
                .find(|it| self.name_keys.contains(&top.key(it)) && it.kind == Kind::String)?;
            let text = members.find(|it| top.key(it) == self.value_key && it.kind != Kind::Object);
            let empty = Span { start: name.value.end, end: name.value.end };
            let (value, kind) = text.map_or((empty, Kind::String), |text| (text.value, text.kind));
            let parent = if self.is_beside { top.table.nodes.all()[index].parent } else { index as u32 + 1 };
            Some(Node { key: name.value, value, kind, parent, ..*name })
        };
        for node in Vec::from_iter(elements.filter_map(named)) {
            let index = table.nodes.count();
            table.nodes.push(node, 0);
            if table.nodes.count() > index {
                move_under(raw, table, index, node.parent);
            }
        }
    }
}

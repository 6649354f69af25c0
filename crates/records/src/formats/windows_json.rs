//! Windows events whose XML a generic converter made into JSON, with each `Data` element an object.

use crate::decode::move_under;
use crate::fields::Table;
use crate::nodes::{Kind, Node, Span};
use crate::view::View;

/// Gives `{"@Name": "Image", "#text": "a.exe"}` the path `Event.EventData.Image` too, as other converters do.
#[inline]
pub(crate) fn name_data(raw: &[u8], table: &mut Table) {
    let top = table.view(raw, &[]);
    let in_view = |view| View::find(view, b"Event.EventData.Data");
    let found = std::iter::once(top).chain(top.unwrapped()).map(in_view).find(|matches| !matches.is_empty());
    let Some(elements) = found else { return };
    let named = |index: usize| {
        let mut members = top.descendants(index).iter().filter(|node| node.parent as usize == index + 1);
        let name = members
            .clone()
            .find(|it| matches!(top.key(it), b"@Name" | b"Name") && it.kind == Kind::String)?;
        let text = members.find(|it| top.key(it) == b"#text" && it.kind != Kind::Object);
        let empty = Span { start: name.value.end, end: name.value.end };
        let (value, kind) = text.map_or((empty, Kind::String), |text| (text.value, text.kind));
        Some(Node { key: name.value, value, kind, parent: top.table.nodes.all()[index].parent, ..*name })
    };
    for node in Vec::from_iter(elements.filter_map(named)) {
        let index = table.nodes.count();
        table.nodes.push(node, 0);
        if table.nodes.count() > index {
            move_under(raw, table, index, node.parent);
        }
    }
}

//! Which fields of a record are wrappers: those that hold another program's whole record, whose fields then answer
//! at the top too. The source's settings may name them, and otherwise they are known by their usual names.

use std::ops::Range;

use crate::FieldPath;
use crate::edition::Change;
use crate::formats::add_wrapped_line;
use crate::table::nodes::{KeyHome, Kind, Node, signature_of};
use crate::table::view::View;
use crate::table::{Table, Wrapper};
use crate::text::Span;

/// Such as Docker's inside Filebeat's inside Logstash's.
const DEPTH_MAX: usize = 3;
pub(super) const LINES_MAX: usize = DEPTH_MAX * FieldPath::WRAPPERS.len();

/// The record's own wrapper, if the source's settings name one that it has. It then has no other.
#[derive(Clone, Copy)]
pub(super) struct Own(Option<usize>);

/// Reads the lines in the record's own wrappers. `copy` is only there to be reused.
#[inline]
pub(super) fn add_own_lines(
    raw: &[u8],
    columns: Option<&[String]>,
    table: &mut Table,
    copy: &mut Vec<u8>,
) -> Own {
    if table.edition.has(Change::BridgedEvents) && table.declared.allows_only(b"detail") {
        table.wrappers.extend(bridged_event(table.view(raw, &[])));
    }
    let is_json = table.json_nodes.is_some() && !table.has_inner_record && table.wrappers.is_empty();
    if table.edition.lacks(Change::WrappedLines) || table.declared.is_none() || !is_json && columns.is_none()
    {
        return Own(None);
    }
    let may_have = |name: &str| table.nodes.may_have(signature_of(name.as_bytes()));
    if table.declared.is_unset() && table.line_key.is_none() && !FieldPath::WRAPPERS.into_iter().any(may_have)
    {
        return Own(None);
    }
    add_lines(raw, columns, is_json, table, copy)
}

#[inline(never)]
fn add_lines(
    raw: &[u8],
    columns: Option<&[String]>,
    is_json: bool,
    table: &mut Table,
    copy: &mut Vec<u8>,
) -> Own {
    let view = table.view(raw, columns.unwrap_or_default());
    let declared = table.declared.paths().find_map(|path| text_at(view, path));
    if let Some(node) = declared {
        add_wrapped_line(raw, table, Wrapper { node, json_bytes: None, is_declared: true }, copy);
    } else if is_json {
        for name in names(table) {
            if let Some(node) = text_at(table.view(raw, &[]), name.as_bytes()).filter(|_| takes_lines(table))
            {
                add_wrapped_line(raw, table, Wrapper { node, json_bytes: None, is_declared: false }, copy);
            }
        }
    }
    Own(declared)
}

#[inline]
fn names(table: &Table) -> impl Iterator<Item = &'static str> + use<> {
    FieldPath::WRAPPERS.into_iter().chain(table.line_key)
}

/// EventBridge holds an event as an object, and not as text.
#[inline]
fn bridged_event(view: View<'_>) -> Option<Wrapper> {
    const KEYS: [&[u8]; 3] = [b"detail-type", b"source", b"detail"];
    KEYS.iter().all(|key| view.table.nodes.may_have(signature_of(key))).then_some(())?;
    let at_top = |path: &[u8]| view.find(path).next();
    let node = at_top(KEYS[0]).and_then(|_| at_top(KEYS[1])).and_then(|_| at_top(KEYS[2]))?;
    let event = Some(view.value(node)).filter(|it| it.kind == Kind::Object)?;
    Some(Wrapper { node, json_bytes: Some(event.bytes.len()), is_declared: false })
}

#[inline]
fn text_at(view: View<'_>, path: &[u8]) -> Option<usize> {
    view.find(path).next().filter(|&index| view.table.nodes.all()[index].kind == Kind::String)
}

pub(super) fn takes_lines(table: &Table) -> bool {
    table.lines.is_empty() || table.edition.has(Change::NestedTextOfAnyFormat)
}

/// The node as the next wrapper, if it may be that. JSON that is only a part of some text may be a client's, and has none.
pub(super) fn as_next(raw: &[u8], table: &Table, own: Own, index: usize) -> Option<Wrapper> {
    let wrapper = |is_declared| Some(Wrapper { node: index, json_bytes: None, is_declared });
    let (view, node) = (table.view(raw, &[]), &table.nodes.all()[index]);
    match own {
        _ if table.declared.is_none() => return None,
        Own(Some(own)) if table.wrappers.is_empty() => return wrapper(true).filter(|_| own == index),
        _ => {}
    }
    let is_in_a_record = || match table.wrappers.last() {
        Some(&outer) => table.wrappers.len() < DEPTH_MAX && view.wraps_only_json(outer),
        None => table.is_json_after_header || table.inner_json_at.is_some() && index < table.own_nodes,
    };
    let is_placed = || {
        table.json_nodes.is_some_and(|count| index < count) && node.parent == 0
            || table.edition.has(Change::WrappedLines) && node.key_home == KeyHome::Text && is_in_a_record()
    };
    let innermost = view.unwrapped().last().unwrap_or(view);
    let is_inside = || table.wrappers.last().is_none_or(|outer| is_under(table, index, outer.node));
    if table.declared.paths().any(|path| innermost.is_at(index, path, false) && is_inside()) {
        return wrapper(true).filter(|_| is_placed());
    }
    let is_named = |name: &str| view.key(node).eq_ignore_ascii_case(name.as_bytes());
    wrapper(false)
        .filter(|_| node.parent == table.innermost_root() && names(table).any(is_named) && is_placed())
}

fn is_under(table: &Table, index: usize, ancestor: usize) -> bool {
    let parent = |&index: &usize| (table.nodes.all()[index].parent as usize).checked_sub(1);
    std::iter::successors(parent(&index), parent).any(|at| at == ancestor)
}

/// Lets the innermost line answer at the top, unless JSON beside it does. `loose_pairs` are the record's own.
#[inline]
pub(super) fn finish(table: &mut Table, loose_pairs: Range<usize>) {
    if table.wrappers.iter().any(|it| it.json_bytes.is_some()) && table.format != "json" {
        table.inner_formats.push("json");
    }
    let innermost = table.lines.iter().filter(|line| line.depth == table.wrappers.len());
    let Some(line) = innermost.rev().max_by_key(|line| line.sure.len()) else { return };
    table.wrappers.push(line.wrapper);
    // Before the JSON was read, pairs were taken from it still escaped. They would hide the line's own.
    if table.is_json_after_header && table.edition.has(Change::NestedTextOfAnyFormat) {
        hide(table, loose_pairs.start, |index| loose_pairs.contains(&index));
    }
}

/// Takes the names and values from the chosen nodes, of which none is before `first`, and from all below them. Removing them would move the others.
#[cold]
pub(crate) fn hide(table: &mut Table, first: usize, is_chosen: impl Fn(usize) -> bool) {
    let (key, value) = (Span::default(), Span::default());
    let nameless = Node { key, value, parent: 0, kind: Kind::Object, key_home: KeyHome::Names };
    let mut is_hidden = vec![false; table.nodes.count()];
    for index in first..is_hidden.len() {
        let parent = (table.nodes.all()[index].parent as usize).checked_sub(1);
        if is_chosen(index) || parent.is_some_and(|parent| is_hidden[parent]) {
            is_hidden[index] = true;
            table.nodes.room().write(index, nameless, signature_of(b""));
        }
    }
}

//! The records of batches whose keys are fixed. Each holds its names apart from its values, and here they are joined.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::json;
use super::named_values::add_all;
use crate::edition::Edition;
use crate::table::move_under;
use crate::table::nodes::{KeyHome, Kind, Node};
use crate::table::view::View;
use crate::table::{Fields, Table};
use crate::text::Span;
use crate::{limits, time};

/// The paths and values of a page's own members, which each of its records has too.
pub(crate) type SharedMembers = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BatchKind {
    /// OpenTelemetry's log records. They share their resource's and their scope's fields.
    Otlp,
    /// A result of CloudWatch Logs Insights, whose rows are lists of `field` and `value`.
    Insights,
    /// A result of Azure's Log Analytics. Its rows share the names of their columns, which have no values.
    Tables,
}

/// Of a resource or a scope. Every block stores them, and every record has them as fields.
const SHARED_BYTES_MAX: usize = 16 << 10;

/// Protobuf's JSON may have either `logRecords` or `log_records`. `name` is the latter.
#[inline]
pub(crate) fn is_key(key: &[u8], name: &str) -> bool {
    key.first().map(u8::to_ascii_lowercase) == name.bytes().next()
        && (key.eq_ignore_ascii_case(name.as_bytes())
            || key.iter().map(u8::to_ascii_lowercase).eq(name.bytes().filter(|&byte| byte != b'_')))
}

/// Puts a member of the batch in place of the last of its name. False unless its records then have all that it says.
pub(crate) fn share(
    kind: BatchKind,
    name: &str,
    value: &[u8],
    edition: Edition,
    members: &mut SharedMembers,
) -> bool {
    let mut table = Table { edition, ..Table::default() };
    if json::parse_any(value, &mut Fields::new(&mut table, value, value, 0)).is_none() {
        return false;
    }
    let written = table.nodes.count();
    if kind == BatchKind::Tables {
        let view = table.view(value, &[]);
        let name = |(column, _)| child(view, column, "name").map_or(&[][..], |it| view.value(it).bytes);
        members.extend(top_level(view).take(limits::COLUMNS).map(|it| (name(it).to_vec(), Vec::new())));
        return false;
    }
    name_attributes(value, &mut table);
    let (view, prefix) = (table.view(value, &[]), format!("{name}."));
    members.retain(|(path, _)| !path.starts_with(prefix.as_bytes()));
    let has_pairs = |node: &Node| node.parent == 0 && view.key(node) == b"attributes";
    let (mut is_in_pairs, mut fields) = (false, Vec::new());
    for (index, node) in table.nodes.all().iter().enumerate() {
        is_in_pairs = index < written && if node.parent == 0 { has_pairs(node) } else { is_in_pairs };
        if !is_in_pairs && !matches!(node.kind, Kind::Object | Kind::Null) {
            fields.push(node);
        }
    }
    // A long value, which may be a client's text, must not push out the others.
    fields.sort_by_key(|node| node.value.end - node.value.start);
    let mut left = SHARED_BYTES_MAX;
    fields.into_iter().all(|node| {
        let (mut path, value) = (prefix.clone().into_bytes(), node.value.of(view.text));
        view.write_path(node, &mut path);
        let rest = left.checked_sub(path.len() + value.len());
        members.extend(rest.map(|_| (path, value.to_vec())));
        rest.inspect(|rest| left = *rest).is_some()
    })
}

/// None if the record is no JSON.
pub(super) fn parse(kind: BatchKind, shared: &SharedMembers, fields: &mut Fields<'_>) -> Option<()> {
    let raw = fields.raw;
    (json::starts_record(raw) == (kind == BatchKind::Otlp)).then(|| json::parse_any(raw, fields))??;
    match kind {
        BatchKind::Otlp => parse_log_record(raw, fields.table),
        BatchKind::Insights => name_cells(raw, fields.table),
        BatchKind::Tables => name_columns(raw, fields.table, shared),
    }
    Some(())
}

fn parse_log_record(raw: &[u8], table: &mut Table) {
    let view = table.view(raw, &[]);
    let at_top = |name| top_level(view).find(|(_, node)| is_key(view.key(node), name)).map(|it| it.0);
    // Zero stands for a time that is not known.
    let time = ["time_unix_nano", "observed_time_unix_nano"]
        .iter()
        .find_map(|it| time::epoch(view.value(at_top(it)?).bytes));
    let body = at_top("body").and_then(|body| Some((body, held(view, body)?)));
    let (mut named, mut plain_body) = (Vec::new(), None);
    match body {
        Some((body, (list, node))) if node.kind == Kind::Object => {
            children(view, list).for_each(|(pair, _)| name_pair(view, pair, body as u32 + 1, &mut named));
        }
        Some((body, (_, node))) => plain_body = Some((body, node.value, node.kind)),
        None => {}
    }
    add_all(raw, table, named);
    if let Some((body, value, kind)) = plain_body {
        let node = &mut table.nodes.room().nodes[body];
        (node.value, node.kind) = (value, kind);
    }
    name_attributes(raw, table);
    (table.time, table.line_key) = (time, Some("body"));
}

fn name_attributes(raw: &[u8], table: &mut Table) {
    let (view, mut named) = (table.view(raw, &[]), Vec::new());
    for (pair, _) in top_level(view).filter(|(_, node)| view.key(node) == b"attributes") {
        name_pair(view, pair, pair as u32 + 1, &mut named);
    }
    add_all(raw, table, named);
}

/// `named` will follow the table's nodes.
fn name_pair(view: View<'_>, pair: usize, parent: u32, named: &mut Vec<Node>) {
    let name =
        child(view, pair, "key").map(|it| view.table.nodes.all()[it]).filter(|it| it.kind == Kind::String);
    if let (Some(name), Some(value)) = (name, child(view, pair, "value")) {
        name_value(view, value, Node { key: name.value, parent, ..name }, named);
    }
}

/// The one member of an `AnyValue`, whose key says what it holds. OTLP has readers pass over unknown keys.
fn held(view: View<'_>, any: usize) -> Option<(usize, &Node)> {
    children(view, any).find(|(_, node)| matches!(view.key(node), [.., b'V' | b'v', b'a', b'l', b'u', b'e']))
}

fn name_value(view: View<'_>, any: usize, place: Node, named: &mut Vec<Node>) {
    let Some((index, inner)) = held(view, any) else { return };
    if inner.kind != Kind::Object {
        named.push(Node { value: inner.value, kind: inner.kind, ..place });
    } else if is_key(view.key(inner), "array_value") {
        children(view, index).for_each(|(element, _)| name_value(view, element, place, named));
    } else {
        named.push(Node { value: Span::default(), kind: Kind::Object, ..place });
        let parent = (view.table.nodes.count() + named.len()) as u32;
        children(view, index).for_each(|(pair, _)| name_pair(view, pair, parent, named));
    }
}

/// Leaves a row that has anything else as it is written.
fn name_cells(raw: &[u8], table: &mut Table) {
    let view = table.view(raw, &[]);
    let named = |(cell, _)| {
        let scalar =
            |key| child(view, cell, key).map(|it| table.nodes.all()[it]).filter(|it| it.kind != Kind::Object);
        let (name, value) = (scalar("field").filter(|it| it.kind == Kind::String)?, scalar("value")?);
        (view.descendants(cell).len() == 2).then_some(Node { key: name.value, parent: 0, ..value })
    };
    let Some(cells) = top_level(view).map(named).collect::<Option<Vec<_>>>() else {
        return crate::table::adopt(raw, table, 0, None, true);
    };
    table.nodes.set_count(0);
    add_all(raw, table, cells);
    (table.json_nodes, table.line_key) = (Some(table.nodes.count()), Some("@message"));
}

fn name_columns(raw: &[u8], table: &mut Table, columns: &SharedMembers) {
    /// An array has no node, but each of its elements has.
    fn nodes_of(cell: &Value) -> usize {
        cell.as_array().map_or(1, |elements| elements.iter().map(nodes_of).sum::<usize>().max(1))
    }
    let is_flat = top_level(table.view(raw, &[])).count() == columns.len();
    let cells: Vec<Value> =
        if is_flat { Vec::new() } else { serde_json::from_slice(raw).unwrap_or_default() };
    let (mut column, mut key, mut left) = (0, Span::default(), 0);
    for index in 0..table.nodes.count() {
        let parent = table.nodes.all()[index].parent;
        if parent == 0 {
            if left == 0 {
                let start = table.names.len();
                match columns.get(column) {
                    Some((name, _)) => table.names.extend(name),
                    None => table.names.extend(format!("column{}", column + 1).bytes()),
                }
                (key, left) = (Span::new(start, table.names.len()), cells.get(column).map_or(1, nodes_of));
                column += 1;
            }
            let node = &mut table.nodes.room().nodes[index];
            (node.key, node.key_home, left) = (key, KeyHome::Names, left - 1);
        }
        move_under(raw, table, index, parent);
    }
}

fn top_level(view: View<'_>) -> impl Iterator<Item = (usize, &Node)> {
    view.table.nodes.all().iter().enumerate().filter(|(_, node)| node.parent == 0)
}

fn children(view: View<'_>, index: usize) -> impl Iterator<Item = (usize, &Node)> {
    (index + 1..).zip(view.descendants(index)).filter(move |(_, node)| node.parent as usize == index + 1)
}

fn child(view: View<'_>, index: usize, key: &str) -> Option<usize> {
    children(view, index).find(|(_, node)| view.key(node) == key.as_bytes()).map(|it| it.0)
}

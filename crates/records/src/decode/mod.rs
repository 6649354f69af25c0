//! The one decoding step: what a record says once its text is decoded, whatever its format.
//!
//! A *reading* is a key, a value or a line with a layer of encoding taken off. Readings follow the written text in
//! the record's text, so the index, sweeps and rules meet them there without knowing of any encoding.

mod embedded;
mod wrappers;

use std::mem;

use crate::edition::Change;
use crate::encodings::{Buffers, Encoding, audit_value, find_signs, is_in_journald_name};
use crate::table::nodes::{KeyHome, Kind, Node};
use crate::table::{Reading, Table};
use crate::text::Span;
use crate::{formats, limits};

pub(crate) use wrappers::hide;

/// For a record that its format has parsed. `columns` if it stands under a header.
///
/// `add_shared` adds values that are not in the raw bytes. A prefilter meets them in `Block::shared_values`.
#[inline]
pub(crate) fn add_readings(
    raw: &[u8],
    columns: Option<&[String]>,
    table: &mut Table,
    add_shared: impl FnOnce(&mut Table),
) {
    table.own_nodes = table.nodes.count();
    // The index of such a block has no terms for readings, and an answer must not depend on which blocks are read.
    if table.edition.lacks(Change::Decoding) {
        return add_shared(table);
    }
    let may_hold_json = match table.json_nodes {
        Some(_) => table.inner_json_at.is_some() || table.strings.have_inner_quotes(),
        None => memchr::memchr(b'}', raw).is_some(),
    };
    let mut copy = mem::take(&mut table.decoding.copy);
    let first_loose = if table.format == formats::TEXT { Some(0) } else { table.loose_from };
    let loose_pairs = first_loose.unwrap_or(table.own_nodes)..table.own_nodes;
    let own_wrappers = wrappers::add_own_lines(raw, columns, table, &mut copy);
    if may_hold_json {
        embedded::add_fields(raw, columns.is_some(), own_wrappers, table, &mut copy);
    }
    table.decoding.copy = copy;
    wrappers::finish(table, loose_pairs);
    formats::name_values(raw, columns, table);
    add_shared(table);
    if !table.wants_readings {
        return;
    }
    let text = if table.text.is_empty() { raw } else { &table.text };
    find_signs(table.level, table.edition, text, &mut table.decoding.signs);
    if !table.decoding.signs.is_empty() || !table.written_values.is_empty() {
        add_at_signs(raw, table);
    }
}

/// How far a text has come.
#[derive(Clone, Copy)]
enum Stage {
    /// As it was before its format took escapes out, perhaps wrongly.
    BeforeFormat,
    Encoded,
    /// An array's key once more, which is written only once and so earns no further allowance.
    Repeated,
    Decoded,
}

/// How many bytes decoding may make of a record.
fn allowance(raw: &[u8]) -> usize {
    (limits::DECODED_FREE_BYTES + limits::DECODED_RATIO * raw.len()).min(limits::DECODED_BYTES)
}

#[inline(never)]
fn add_at_signs(raw: &[u8], table: &mut Table) {
    let Table { decoding: Buffers { signs, layers, copy }, text, nodes, readings, json_nodes, level, .. } =
        table;
    let mut written_values = table.written_values.iter().peekable();
    let written = if text.is_empty() { raw } else { &text[..] };
    let within = |span: Span| {
        let first = signs.partition_point(|sign| sign.at < span.start);
        signs.get(first).is_some_and(|sign| sign.at < span.end)
    };
    let has = |encoding| signs.iter().any(|sign| sign.encoding == encoding);
    let (is_audit, has_byte_arrays) = (has(Encoding::Audit), has(Encoding::ByteArray));
    layers.begin(*level, table.edition, allowance(raw), written.len());
    let mut add = |node: usize, is_of_key, text: &[u8], stage| {
        let found = match stage {
            Stage::Repeated => layers.add(text, false),
            Stage::Encoded => layers.allow_for(text).add(text, false),
            Stage::Decoded => layers.allow_for(text).add(text, true),
            Stage::BeforeFormat => layers.add_as_it_is(text),
        };
        readings.extend(found.iter().map(|&text| Reading { node: node as u32, is_of_key, text }));
    };
    // In auditd's own lines, quotes say that a value is text.
    let may_be_hex = |node: &Node| {
        node.kind == Kind::String
            && (node.key_home == KeyHome::Text
                || node.key_home == KeyHome::Line && written[..node.value.start as usize].ends_with(b"="))
    };
    let all = nodes.all();
    for (index, node) in all.iter().enumerate() {
        if node.key_home == KeyHome::Text && within(node.key) && !follows_sibling(all, index) {
            let stage = if repeats_key(all, index) { Stage::Repeated } else { Stage::Encoded };
            add(index, true, node.key.of(written), stage);
        }
        if node.kind == Kind::String && within(node.value) {
            add(index, false, node.value.of(written), Stage::Encoded);
        } else if is_audit
            && may_be_hex(node)
            && audit_value(node.key.of(written), node.value.of(written), copy).is_some()
            || has_byte_arrays && byte_array(node, written, copy).is_some()
        {
            add(index, false, copy, Stage::Decoded);
        }
        while let Some((_, value)) = written_values.next_if(|(node, _)| *node == index) {
            add(index, false, value.of(written), Stage::BeforeFormat);
        }
    }
    if json_nodes.is_none() && within(Span::new(0, raw.len())) {
        add(Reading::LINE as usize, false, raw, Stage::Encoded);
    }
    table.is_past_limits |= layers.is_past_limits;
    if !readings.is_empty() {
        if text.is_empty() {
            text.extend_from_slice(raw);
        }
        text.extend_from_slice(layers.text());
    }
}

/// Whether the node is a later element of an array.
fn follows_sibling(nodes: &[Node], index: usize) -> bool {
    nodes[..index].last().is_some_and(|before| before.key == nodes[index].key)
}

/// Like [`follows_sibling`], also after an element that is an object.
fn repeats_key(nodes: &[Node], index: usize) -> bool {
    let parent = |node: &&Node| nodes.get((node.parent as usize).wrapping_sub(1));
    std::iter::successors(nodes[..index].last(), parent).any(|above| above.key == nodes[index].key)
}

/// journald writes a value with a control character as an array of its bytes, which stands in an array of values if
/// the name repeats. Its names are in capitals, which tells such an array from a list of ports.
fn byte_array(&Node { key, kind, value, .. }: &Node, text: &[u8], out: &mut Vec<u8>) -> Option<()> {
    const LONGEST_NAME: usize = 64;
    let (before, rest) = (kind == Kind::Number).then(|| text.split_at(value.start as usize))?;
    if !before.trim_ascii_end().ends_with(b"[") || !(1..=LONGEST_NAME).contains(&key.of(text).len()) {
        return None;
    }
    if !key.of(text).iter().all(is_in_journald_name) {
        return None;
    }
    out.clear();
    for element in rest.split_inclusive(|byte| b",]".contains(byte)) {
        let (&end, number) = element.split_last()?;
        out.push(str::from_utf8(number.trim_ascii()).ok()?.parse().ok()?);
        if end == b']' {
            break;
        }
    }
    (out.len() > 1).then_some(())
}

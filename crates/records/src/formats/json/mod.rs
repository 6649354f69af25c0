//! JSON, parsed straight into a table with no allocation.
//!
//! If there are escapes, the record is written out again with them decoded. That copy is the record's text,
//! and the nodes point into it.

pub(super) mod broken;
mod structure;
#[cfg(test)]
mod tests;
mod value_end;

use memchr::memchr;

use self::structure::Walk;
use super::Head;
use crate::edition::{Change, older_limits};
use crate::table::nodes::Kind;
use crate::table::{Fields, Table};
use crate::text::Span;

pub(crate) use self::value_end::has_stray_quotes;

/// Whether a file's JSON starts at this line.
pub(super) fn starts_at(head: &Head<'_>, index: usize) -> bool {
    let Some(line) = head.lines.get(index) else { return false };
    match head.bytes[line.start as usize..].trim_ascii() {
        // The writer has got no further.
        b"{" | b"[" => index == 0,
        [b'{', rest @ ..] => matches!(rest.trim_ascii_start().first(), Some(b'"' | b'}')),
        [b'[', rest @ ..] => match rest.trim_ascii_start() {
            [b'{', ..] => true,
            [b']', rest @ ..] => matches!(rest.trim_ascii_start().first(), None | Some(b'[')),
            _ => false,
        },
        _ => false,
    }
}

#[inline]
pub(crate) fn starts_record(record: &[u8]) -> bool {
    record.trim_ascii_start().starts_with(b"{")
}

/// For a record that is all JSON.
#[inline]
pub(super) fn parse_record(record: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !matches!(record.trim_ascii_start(), [b'{', ..] | [b'[', b'"' | b'{' | b'[', ..]) {
        return None;
    }
    parse_any(record, fields)
}

/// Likewise, whatever an array starts with.
#[inline]
pub(super) fn parse_any(record: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !matches!(record.trim_ascii_start(), [b'{' | b'[', ..]) {
        return None;
    }
    fields.attempt(|fields| parse(record, fields.table, 0, 0))?;
    fields.table.json_nodes = Some(fields.table.nodes.count());
    Some(())
}

/// For an object that ends a line of another format.
pub(super) fn parse_embedded(part: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !starts_record(part) {
        return None;
    }
    parse_inner(part, fields)?;
    fields.table.inner_json_at = Some(fields.span(part).start);
    Some(())
}

/// For an object or an array that is a part of the line.
pub(crate) fn parse_inner(part: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let written_at = fields.span(part).start as usize;
    fields.attempt(|fields| {
        let decoded_at = if memchr(b'\\', part).is_some() { fields.begin_decoded() } else { written_at };
        parse(part, fields.table, written_at, decoded_at)
    })
}

/// Objects will point to where the document is written, and keys and scalars to where it is decoded.
#[inline]
fn parse(document: &[u8], table: &mut Table, written_at: usize, decoded_at: usize) -> Option<()> {
    let Table { nodes, text, strings, level, edition, .. } = table;
    strings.read(*level, document, text)?;
    let (text, quotes) =
        (if strings.were_decoded() { &text[decoded_at..] } else { document }, strings.quotes());
    let first = nodes.count();
    let (count, has_objects) = loop {
        let mut walk = Walk::new(text, quotes, nodes.room(), first, *edition);
        let (outcome, Walk { count, has_objects, .. }) = (walk.document(), walk);
        match outcome {
            Some(()) => break (count, has_objects),
            None => (count == nodes.room().nodes.len() && nodes.grow()).then_some(())?,
        }
    };
    if count > older_limits::FIELDS && edition.lacks(Change::JsonOfAnySize) {
        return None;
    }
    nodes.set_count(count);
    if decoded_at != 0 || has_objects && strings.were_decoded() {
        let moved = |span: Span| Span::new(decoded_at + span.start as usize, decoded_at + span.end as usize);
        let as_written = |position: u32| written_at + strings.as_written(position as usize);
        for node in &mut nodes.room().nodes[first..count] {
            node.key = moved(node.key);
            node.value = match node.kind {
                Kind::Object => Span::new(as_written(node.value.start), as_written(node.value.end - 1) + 1),
                _ => moved(node.value),
            };
        }
    }
    Some(())
}

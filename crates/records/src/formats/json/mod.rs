//! JSON, parsed straight into a table with no allocation.
//!
//! If there are escapes, the record is written out again with them decoded. That copy is the record's text,
//! and the nodes point into it.

mod strings;
mod structure;
#[cfg(test)]
mod tests;

use memchr::memchr;

pub(crate) use self::strings::Strings;
use self::structure::Walk;
use super::Head;
use super::escapes::hex;
use crate::fields::{Fields, Kind, Span, Table};

/// Whether a file's JSON starts at this line.
pub(super) fn starts_at(head: &Head<'_>, index: usize) -> bool {
    let Some(line) = head.lines.get(index) else { return false };
    match head.bytes[line.start as usize..].trim_ascii_start() {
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
pub(super) fn starts_record(record: &[u8]) -> bool {
    record.trim_ascii_start().starts_with(b"{")
}

/// For a record that is all JSON.
#[inline]
pub(super) fn parse_record(record: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    matches!(record.trim_ascii_start(), [b'{', ..] | [b'[', b'"' | b'{' | b'[', ..]).then_some(())?;
    fields.attempt(|fields| parse(record, fields.table, 0, 0))?;
    fields.table.json_nodes = Some(fields.table.nodes.count());
    Some(())
}

/// For an object that ends a line of another format.
pub(super) fn parse_embedded(part: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    starts_record(part).then_some(())?;
    let written_at = fields.span(part).start as usize;
    fields.attempt(|fields| {
        let decoded_at = if memchr(b'\\', part).is_some() { fields.begin_decoded() } else { written_at };
        parse(part, fields.table, written_at, decoded_at)
    })
}

/// Objects will point to where the document is written, and keys and scalars to where it is decoded.
#[inline]
fn parse(document: &[u8], table: &mut Table, written_at: usize, decoded_at: usize) -> Option<()> {
    let Table { nodes, text, strings, level, .. } = table;
    strings.read(*level, document, text)?;
    let (text, quotes) =
        (if strings.were_decoded() { &text[decoded_at..] } else { document }, strings.quotes());
    let first = nodes.count();
    let (count, has_objects) = loop {
        let mut walk = Walk::new(text, quotes, nodes.room(), first);
        let (outcome, Walk { count, has_objects, .. }) = (walk.document(), walk);
        match outcome {
            Some(()) => break (count, has_objects),
            None => (count == nodes.room().nodes.len() && nodes.grow()).then_some(())?,
        }
    };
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

/// The contents of a string, or None if it has a bad escape.
pub(super) fn unescape(mut rest: &[u8]) -> Option<Vec<u8>> {
    let mut decoded = Vec::with_capacity(rest.len());
    while let Some(position) = memchr(b'\\', rest) {
        decoded.extend_from_slice(&rest[..position]);
        rest = &rest[position + decode_escape(&rest[position..], &mut decoded)?..];
    }
    decoded.extend_from_slice(rest);
    Some(decoded)
}

/// Gives the length of the escape.
#[inline]
fn decode_escape(escape: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    out.push(match *escape.get(1)? {
        byte @ (b'"' | b'\\' | b'/') => byte,
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 8,
        b'f' => 12,
        b'u' => return decode_unicode(escape, out),
        _ => return None,
    });
    Some(2)
}

fn decode_unicode(escape: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let unit = |start: usize| Some(hex(escape.get(start..start + 6)?.strip_prefix(b"\\u")?)? as u16);
    let decoded = char::decode_utf16([unit(0)?].into_iter().chain(unit(6))).next()?;
    let character = decoded.unwrap_or(char::REPLACEMENT_CHARACTER);
    out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
    Some(6 * character.len_utf16())
}

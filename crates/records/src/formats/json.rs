//! JSON, parsed straight into a table in one pass with no allocation.
//!
//! If there are escapes, the same pass writes the record out again with them decoded. That copy is the
//! record's text, and the nodes point into it.

use memchr::memchr;
use wide::u8x16;

use super::Head;
use super::escapes::hex;
use crate::fields::{Fields, KeyHome, Kind, NO_CHARACTER, Node, Span, Table, signature};
use crate::limits;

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
    fields.attempt(|fields| JsonParser::new(record, fields.table, 0, 0).document())?;
    fields.table.json_nodes = Some(fields.table.nodes.len());
    Some(())
}

/// For an object that ends a line of another format.
pub(super) fn parse_embedded(part: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    starts_record(part).then_some(())?;
    let written_at = fields.span(part).start as usize;
    fields.attempt(|fields| {
        let decoded_at = if memchr(b'\\', part).is_some() { fields.begin_decoded() } else { written_at };
        JsonParser::new(part, fields.table, written_at, decoded_at).document()
    })
}

/// Where a value stands.
#[derive(Clone, Copy)]
struct Place {
    key: Span,
    parent: u32,
    path_length: usize,
    signature: u16,
}

struct JsonParser<'a> {
    input: &'a [u8],
    table: &'a mut Table,
    /// Added to a position in the input, gives the undecoded bytes.
    written_at: usize,
    /// Added (wrapping) to a position after the latest escape, gives its position in the text.
    shift: usize,
    /// The input up to here has been decoded into the text. Zero until the first escape.
    copied: usize,
}

impl<'a> JsonParser<'a> {
    #[inline]
    fn new(input: &'a [u8], table: &'a mut Table, written_at: usize, decoded_at: usize) -> Self {
        Self { input, table, written_at, shift: decoded_at, copied: 0 }
    }

    fn document(mut self) -> Option<()> {
        let (start, first) = self.token(0)?;
        let end = if first == b'{' {
            self.members(start + 1, 0, 0, 1)?
        } else {
            let place = Place {
                key: Span::default(),
                parent: 0,
                path_length: 0,
                signature: signature(0, NO_CHARACTER),
            };
            self.elements(start, place, 1)?
        };
        if self.copied > 0 {
            self.table.text.extend_from_slice(&self.input[self.copied..]);
        }
        self.token(end).is_none().then_some(())
    }

    /// The next byte that is not white space, and where it is.
    #[inline(always)]
    fn token(&self, mut position: usize) -> Option<(usize, u8)> {
        loop {
            let byte = *self.input.get(position)?;
            if byte > b' ' || !byte.is_ascii_whitespace() {
                return Some((position, byte));
            }
            position += 1;
        }
    }

    /// Reads from after `{` to after `}`. `prefix_length` is that of the path so far, with its dot.
    fn members(&mut self, position: usize, parent: u32, prefix_length: usize, depth: usize) -> Option<usize> {
        let (mut position, mut byte) = self.token(position)?;
        while byte == b'"' && self.table.nodes.len() < limits::FIELDS {
            let (key, after_key) = self.string(position + 1)?;
            let last = match after_key - 1 {
                _ if key.start == key.end => NO_CHARACTER,
                quote if quote == self.copied => *self.table.text.last()?,
                quote => self.input[quote - 1],
            };
            let path_length = prefix_length + (key.end - key.start) as usize;
            let place = Place { key, parent, path_length, signature: signature(path_length, last) };
            let (colon, b':') = self.token(after_key)? else { return None };
            let after_value = self.value(colon + 1, place, depth)?;
            match self.token(after_value)? {
                (comma, b',') => (position, byte) = self.token(comma + 1)?,
                (brace, b'}') => return Some(brace + 1),
                _ => return None,
            }
        }
        // The object is empty, or has a comma after its last member.
        (byte == b'}').then_some(position + 1)
    }

    /// Reads from `[` to after `]`.
    fn elements(&mut self, start: usize, place: Place, depth: usize) -> Option<usize> {
        if let (bracket, b']') = self.token(start + 1)? {
            self.push(place, Kind::Object, Span::new(self.written_at + start, self.written_at + bracket + 1));
            return Some(bracket + 1);
        }
        let mut position = start;
        while self.table.nodes.len() < limits::FIELDS {
            let after_value = self.value(position + 1, place, depth)?;
            match self.token(after_value)? {
                (comma, b',') => position = comma,
                (bracket, b']') => return Some(bracket + 1),
                _ => break,
            }
        }
        None
    }

    /// Gives the position after the value.
    #[inline(always)]
    fn value(&mut self, position: usize, place: Place, depth: usize) -> Option<usize> {
        let (start, first) = self.token(position)?;
        let (kind, end) = match first {
            b'"' => {
                let (value, end) = self.string(start + 1)?;
                self.push(place, Kind::String, value);
                return Some(end);
            }
            b'{' | b'[' if depth == limits::NESTING => return None,
            b'{' => {
                let index = self.table.nodes.len();
                self.push(place, Kind::Object, Span::default());
                let end = self.members(start + 1, index as u32 + 1, place.path_length + 1, depth + 1)?;
                self.table.nodes[index].value = Span::new(self.written_at + start, self.written_at + end);
                return Some(end);
            }
            b'[' => return self.elements(start, place, depth + 1),
            _ => scalar(&self.input[start..]).map(|(kind, length)| (kind, start + length))?,
        };
        self.push(place, kind, Span::new(start.wrapping_add(self.shift), end.wrapping_add(self.shift)));
        Some(end)
    }

    #[inline(always)]
    fn push(&mut self, place: Place, kind: Kind, value: Span) {
        self.table.push(
            Node { key: place.key, value, parent: place.parent, kind, key_home: KeyHome::Text },
            place.signature,
        );
    }

    /// Reads from after the opening quote. Gives the contents and the position after the closing quote.
    #[inline(always)]
    fn string(&mut self, start: usize) -> Option<(Span, usize)> {
        let text_start = start.wrapping_add(self.shift);
        let mut position = quote_or_backslash(self.input, start)?;
        if self.input[position] == b'\\' {
            position = self.decode_rest_of_string(position)?;
        }
        Some((Span::new(text_start, position.wrapping_add(self.shift)), position + 1))
    }

    /// Goes from a backslash to the closing quote.
    #[inline(never)]
    fn decode_rest_of_string(&mut self, mut position: usize) -> Option<usize> {
        let text = &mut self.table.text;
        while self.input[position] == b'\\' {
            text.extend_from_slice(&self.input[self.copied..position]);
            self.copied = position + decode_escape(&self.input[position..], text)?;
            position = quote_or_backslash(self.input, self.copied)?;
        }
        self.shift = text.len().wrapping_sub(self.copied);
        Some(position)
    }
}

#[inline(always)]
fn quote_or_backslash(input: &[u8], mut position: usize) -> Option<usize> {
    while let Some(chunk) = input.get(position..)?.first_chunk::<16>() {
        let chunk = u8x16::from_array(*chunk);
        let hits = (chunk.simd_eq(u8x16::splat(b'"')) | chunk.simd_eq(u8x16::splat(b'\\'))).to_bitmask();
        if hits != 0 {
            return Some(position + hits.trailing_zeros() as usize);
        }
        position += 16;
    }
    Some(position + input[position..].iter().position(|byte| matches!(byte, b'"' | b'\\'))?)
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

/// The kind and length of the number or word that `text` starts with.
#[inline(always)]
fn scalar(text: &[u8]) -> Option<(Kind, usize)> {
    let word = |word: &[u8], kind| text.starts_with(word).then_some((kind, word.len()));
    match text {
        [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..] => Some((Kind::Number, number_length(text)?)),
        [b't', ..] => word(b"true", Kind::Bool),
        [b'f', ..] => word(b"false", Kind::Bool),
        [b'n', ..] => word(b"null", Kind::Null),
        // Python writes these, and the rest of such a record is worth having.
        _ => [&b"NaN"[..], b"Infinity", b"-Infinity"].into_iter().find_map(|name| word(name, Kind::String)),
    }
}

#[inline(always)]
fn number_length(text: &[u8]) -> Option<usize> {
    let after_digits = |start: usize| {
        let count = text.get(start..)?.iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(start + count)
    };
    let mut end = after_digits(usize::from(text[0] == b'-'))?;
    if text.get(end) == Some(&b'.') {
        end = after_digits(end + 1)?;
    }
    if matches!(text.get(end), Some(b'e' | b'E')) {
        end = after_digits(end + 1 + usize::from(matches!(text.get(end + 1), Some(b'+' | b'-'))))?;
    }
    Some(end)
}

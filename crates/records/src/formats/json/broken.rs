//! The fields of JSON that does not parse, as when a shipper cut it off or left a backslash unescaped.
//!
//! Whoever can put such a value into a record must not be able to hide its other fields by that.

use super::structure::any_scalar;
use super::unescape;
use crate::fields::Fields;

/// Longer paths would let a record of many values take memory without bound.
const PATH_BYTES_MAX: usize = 128;
const VALUES_MAX: usize = 1 << 16;

/// Takes each string after a colon or in an array, and each number or word, for a value of the last key.
pub(crate) fn add_fields(mut rest: &[u8], fields: &mut Fields<'_>) {
    // For each open bracket, whether it is an array's, and the length of the path outside it.
    let (mut path, mut open) = (Vec::new(), Vec::<(bool, usize)>::new());
    let mut is_value = false;
    while let Some(&first) = rest.first().filter(|_| fields.table.nodes.count() < VALUES_MAX) {
        let is_named = is_value && (1..=PATH_BYTES_MAX).contains(&path.len());
        fields.table.is_past_limits |= is_value && path.len() > PATH_BYTES_MAX;
        let mut length = 1;
        match first {
            b'{' | b'[' => open.push((first == b'[', path.len())),
            b'}' | b']' if open.len() > 1 => path.truncate(open.pop().map_or(0, |(_, outside)| outside)),
            b'"' => {
                let text = &rest[1..][..string_length(&rest[1..])];
                length = rest.len().min(text.len() + 2);
                let decoded = text.contains(&b'\\').then(|| unescape(text)).flatten();
                match decoded {
                    Some(decoded) if is_named => fields.add_decoded(&path, |out| out.extend(decoded)),
                    None if is_named => fields.add(&path, text),
                    _ if is_value => {}
                    _ => {
                        path.truncate(open.last().map_or(0, |(_, outside)| *outside));
                        path.extend(if path.is_empty() { &b""[..] } else { b"." }.iter().chain(text));
                    }
                }
            }
            _ if first.is_ascii_alphanumeric() || first == b'-' => {
                length = rest.iter().take_while(|byte| !b",:{}[]\" \t\r\n".contains(byte)).count();
                let word = &rest[..length];
                if is_named && word != b"null" && any_scalar(word).is_some_and(|(_, all)| all == length) {
                    fields.add(&path, word);
                }
            }
            _ => {}
        }
        is_value = match first {
            b':' => true,
            b',' | b'{' | b'[' => open.last().is_some_and(|(is_array, _)| *is_array),
            _ => is_value && first.is_ascii_whitespace(),
        };
        rest = &rest[length..];
    }
    fields.table.is_past_limits |= !rest.is_empty();
}

/// A quote ends a string if punctuation follows it. After a backslash it takes the next key, or the record's end.
fn string_length(text: &[u8]) -> usize {
    let ends = |&at: &usize| {
        let (is_escaped, after) =
            (super::super::split::is_escaped(text, at), text[at + 1..].trim_ascii_start());
        match after {
            [b',', b'"', ..] | [b',', b' ', b'"', ..] | [b'}'] => true,
            [] | [b',' | b':' | b'}' | b']', ..] => !is_escaped,
            _ => false,
        }
    };
    memchr::memchr_iter(b'"', text).find(ends).unwrap_or(text.len())
}

//! The fields of JSON that does not parse, as when a shipper cut it off or left a backslash unescaped.
//!
//! Whoever can put such a value into a record must not be able to hide its other fields by that.

use super::structure::any_scalar;
use super::value_end::{Values, plain_length};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::escapes::unescape;

/// Longer paths would let a record of many values take memory without bound.
const PATH_BYTES_MAX: usize = 128;
const VALUES_MAX: usize = 1 << 16;

/// Takes each string after a colon or in an array, and each number or word, for a value of the last key.
pub(crate) fn add_fields(mut rest: &[u8], fields: &mut Fields<'_>) {
    // For each open bracket, whether it is an array's, and the length of the path outside it.
    let (mut path, mut open, mut outside) = (Vec::new(), Vec::new(), Vec::new());
    let (mut is_value, mut values) = (false, Values::of(rest));
    while let Some(&first) = rest.first().filter(|_| fields.table.nodes.count() < VALUES_MAX) {
        let is_named = is_value && (1..=PATH_BYTES_MAX).contains(&path.len());
        fields.table.is_past_limits |= is_value && path.len() > PATH_BYTES_MAX;
        let mut length = 1;
        match first {
            b'{' | b'[' => {
                open.push(first == b'[');
                outside.push(path.len());
            }
            b'}' | b']' if open.len() > 1 => path.truncate(open.pop().and(outside.pop()).unwrap_or(0)),
            b'"' => {
                let (after, may_have_quotes) =
                    (&rest[1..], is_value && fields.table.edition.has(Change::StrayQuotesInJson));
                let text =
                    &after[..if may_have_quotes { values.length(after, &open) } else { plain_length(after) }];
                length = rest.len().min(text.len() + 2);
                let decoded = text.contains(&b'\\').then(|| unescape(text)).flatten();
                match decoded {
                    Some(decoded) if is_named => fields.add_decoded(&path, |out| out.extend(decoded)),
                    None if is_named => fields.add(&path, text),
                    _ if is_value => {}
                    _ => {
                        path.truncate(outside.last().copied().unwrap_or(0));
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
            b',' | b'{' | b'[' => open.last() == Some(&true),
            _ => is_value && first.is_ascii_whitespace(),
        };
        rest = &rest[length..];
    }
    fields.table.is_past_limits |= !rest.is_empty() || values.is_in_doubt;
}

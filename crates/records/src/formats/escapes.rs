//! Backslash escapes outside JSON, and the test for escapes that hide letters.

use memchr::memchr;

use crate::fields::Fields;

pub(super) fn hex(digits: &[u8]) -> Option<u32> {
    digits.iter().try_fold(0, |sum, &digit| Some(sum * 16 + char::from(digit).to_digit(16)?))
}

/// Whether any escape in these bytes could stand for more than `"`, `\`, `/` or a control character.
pub(super) fn has_coded_characters(bytes: &[u8]) -> bool {
    // Windows logs have a backslash every few bytes, so pairs of bytes are tested 64 at a time first.
    const CHUNK: usize = 64;
    let has_likely_pair = |chunk: &[u8; CHUNK + 1]| {
        let pairs = chunk[..CHUNK].iter().zip(&chunk[1..]);
        let is_likely = |next: u8| (next == b'u') | (next == b'x') | (next == b'=') | (next == b'|');
        pairs.fold(false, |found, (&byte, &next)| found | (byte == b'\\') & is_likely(next))
    };
    let Some(first) = memchr(b'\\', bytes) else { return false };
    (first..bytes.len())
        .step_by(CHUNK)
        .filter(|&start| bytes[start..].first_chunk().is_none_or(has_likely_pair))
        .any(|start| {
            (start..bytes.len().min(start + CHUNK)).any(|position| is_coded_character(&bytes[position..]))
        })
}

fn is_coded_character(text: &[u8]) -> bool {
    match text {
        [b'\\', b'u', digits @ ..] => digits.get(..4).and_then(hex).is_some(),
        [b'\\', b'x', digits @ ..] => digits.get(..2).and_then(hex).is_some(),
        _ => matches!(text, [b'\\', b'=' | b'|', ..]),
    }
}

/// Given what follows a backslash, gives the byte it stands for and how many bytes that took.
pub(super) type Escape = fn(&[u8]) -> Option<(u8, usize)>;

/// `\xHH`, `\\` and `\"`, as Apache, nginx and Zeek write them.
pub(super) fn byte_escape(after: &[u8]) -> Option<(u8, usize)> {
    match *after {
        [byte @ (b'\\' | b'"'), ..] => Some((byte, 1)),
        [b'x', high, low, ..] => Some((hex(&[high, low])? as u8, 3)),
        _ => None,
    }
}

/// Adds a value with its escapes decoded. A value with any other backslash was not escaped by its writer,
/// as with a Windows path, and stays as it is.
#[inline]
pub(super) fn add_unescaped(fields: &mut Fields<'_>, name: impl AsRef<[u8]>, value: &[u8], escape: Escape) {
    if memchr(b'\\', value).is_some() && unescape(value, escape, |_| {}).is_some() {
        fields.add_decoded(name, |out| {
            unescape(value, escape, |part| out.extend_from_slice(part));
        });
    } else {
        fields.add(name, value);
    }
}

fn unescape(mut rest: &[u8], escape: Escape, mut write: impl FnMut(&[u8])) -> Option<()> {
    while let Some(position) = memchr(b'\\', rest) {
        let (byte, length) = escape(&rest[position + 1..])?;
        write(&rest[..position]);
        write(&[byte]);
        rest = &rest[position + 1 + length..];
    }
    write(rest);
    Some(())
}

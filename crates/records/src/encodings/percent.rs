//! Percent-encoding, and the plus that stands for a space in queries and in IIS's user agents.

use percent_encoding::percent_decode;

use crate::text::escapes::hex;

/// The number that `%HH` or `%uHHHH` gives, and its length.
pub(super) fn code_at(text: &[u8], at: usize) -> Option<(u32, usize)> {
    match &text[at + 1..] {
        [b'u', digits @ ..] => Some((hex(digits.get(..4)?)?, 6)),
        // Windows writes `%%1842` for a message of its own.
        [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', ..] if text[..at].ends_with(b"%") => None,
        digits => Some((hex(digits.get(..2)?)?, 3)),
    }
}

/// Decodes one escape, and says how long it was.
pub(super) fn decode(text: &[u8], at: usize, out: &mut Vec<u8>) -> Option<usize> {
    let (code, length) = code_at(text, at).filter(|_| !is_zone(text, at) && !is_variable(text, at))?;
    match length {
        3 => out.extend(percent_decode(&text[at..at + length])),
        _ => out.extend_from_slice(char::from_u32(code)?.encode_utf8(&mut [0; 4]).as_bytes()),
    }
    Some(length)
}

/// `%DATE%`, unless another escape starts at its end.
fn is_variable(text: &[u8], at: usize) -> bool {
    let name = text[at + 1..]
        .iter()
        .take(32)
        .take_while(|&&byte| byte.is_ascii_alphabetic() || byte == b'_')
        .count();
    name > 2 && text.get(at + 1 + name) == Some(&b'%') && code_at(text, at + 1 + name).is_none()
}

/// `fe80::1%31` is an address and its interface, not `fe80::11`.
fn is_zone(text: &[u8], at: usize) -> bool {
    let in_address =
        text[..at].iter().rev().take(39).take_while(|&&byte| byte.is_ascii_hexdigit() || byte == b':');
    text[at - in_address.count()..at]
        .windows(5)
        .any(|start| start.eq_ignore_ascii_case(b"fe80:") || start.eq_ignore_ascii_case(b"ff02:"))
}

/// Whether the plus stands between two words, and not before the zone of a time or the offset in a call stack.
#[inline]
pub(super) fn is_space_at(text: &[u8], at: usize) -> bool {
    let (before, after) = (&text[..at], &text[at + 1..]);
    let is_in_word = |byte: Option<&u8>| byte.is_some_and(|&byte| byte > b' ');
    let starts_zone = || {
        if !matches!(after, [b'0' | b'1', b'0'..=b'9', ..]) {
            return false;
        }
        let seconds =
            before.iter().rev().take(12).take_while(|byte| matches!(byte, b'0'..=b'9' | b'.')).count();
        matches!(before[..at - seconds], [.., b'0'..=b'9', b':'])
    };
    let starts_offset = || {
        matches!(
            before,
            [.., b'.', b'd' | b'D', b'l' | b'L', b'l' | b'L']
                | [.., b'.', b'e' | b'E', b'x' | b'X', b'e' | b'E']
        ) && after.first_chunk::<3>().is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit))
    };
    // A crawler's user agent has a plus of its own, as in `; +http://`, which IIS leaves as it is.
    let marks_link = || matches!(before, [.., b'+' | b'(']) && after.starts_with(b"http");
    is_in_word(before.last())
        && is_in_word(after.first())
        && !marks_link()
        && !starts_offset()
        && !starts_zone()
}

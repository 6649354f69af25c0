//! Where a record's searchable text may hold characters that its raw bytes do not show.
//!
//! Elsewhere, any part of a piece, value or reading that is free of `"`, `\`, `/` and ASCII control characters also
//! occurs in the raw bytes, though perhaps next to the letters and digits of an escape (`\nword`). The one exception
//! is [`crate::Block::shared_values`].

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use super::signs::{Encoding, Patterns, encoding_at, may_combine};
use super::{backslash, code_page, marks, percent};
use crate::text::escapes::hex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hidden {
    /// A space, a control character or a punctuation mark.
    Mark(u8),
    /// None for a part of a character.
    BeyondAscii(Option<char>),
    /// More than one character, or one that may be part of a further escape, or a code that joins what it parts.
    Anything,
}

/// Visits every escape that may stand for more than `"`, `\`, `/` or a control character. It needs no
/// parse, so it also reports what only looks like one. A plus may be left out unless the caller `seeks_spaces`.
pub fn find_hidden(bytes: &[u8], seeks_spaces: bool, mut visit: impl FnMut(Range<usize>, Hidden)) {
    static PATTERNS: Patterns = Patterns::new(b"uUxe=|]'0123");
    let mut examine = |start: usize| {
        if let Some((length, hidden)) = hidden_at(bytes, start) {
            visit(start..start + length, hidden);
        }
    };
    let is_ascii =
        dispatch!(Level::new(), simd => PATTERNS.each_place(simd, bytes, seeks_spaces, &mut examine));
    if !is_ascii {
        code_page::strays(bytes).for_each(|stray| visit(stray, Hidden::BeyondAscii(None)));
    }
}

#[inline]
fn hidden_at(text: &[u8], at: usize) -> Option<(usize, Hidden)> {
    let (before, rest) = text.split_at(at);
    let (code, length) = match encoding_at(text, at)? {
        Encoding::Backslash => match rest {
            [_, b'U', ..] | [_, b'u', b'{', ..] => {
                return Some((backslash::long_character(rest)?.1, Hidden::Anything));
            }
            [_, b'u', digits @ ..] => (hex(digits.get(..4)?)?, 6),
            &[_, mark @ (b'=' | b'|' | b']' | b'\''), ..] => (mark.into(), 2),
            [_, b'e', b'[', ..] => (marks::COLOUR_ESCAPE.into(), 2),
            _ => (backslash::coded_byte(rest)?.into(), 4),
        },
        Encoding::Percent => percent::code_at(text, at)?,
        Encoding::Plus => (b' '.into(), 1),
        Encoding::Rsyslog => marks::hash_escape(rest).map(|(byte, length)| (byte.into(), length))?,
        // Their readings have only parts of the text, and control characters.
        Encoding::NamedPort | Encoding::BreakInPath => return None,
        Encoding::Colour
        | Encoding::Guest
        | Encoding::Entity
        | Encoding::DnsName
        | Encoding::Link
        | Encoding::MailWord
        | Encoding::Accent
        | Encoding::CodePage
        | Encoding::Audit
        | Encoding::ByteArray => return Some((1, Hidden::Anything)),
    };
    let hidden = match u8::try_from(code).ok().filter(u8::is_ascii) {
        Some(byte) if may_be_in_escape(before, byte, &rest[length..]) => Hidden::Anything,
        // JSON inside a string may spell a byte array with escapes.
        Some(b':' | b'[' | b',' | b' ' | b'\t' | b'\r' | b'\n') if rest[0] == b'\\' => Hidden::Anything,
        Some(mark) => Hidden::Mark(mark),
        None => Hidden::BeyondAscii(char::from_u32(code).filter(|&c| length == 6 && !may_combine(c))),
    };
    Some((length, hidden))
}

/// Whether the byte, once it stands between these, could be part of a further escape.
fn may_be_in_escape(before: &[u8], byte: u8, after: &[u8]) -> bool {
    let is_before = |next: &[u8]| after.first().is_some_and(|it| next.contains(it) || b"\\%".contains(it));
    // Each layer of quoting doubles an escape's backslash.
    let plain =
        &before[..before.len() - before.iter().rev().take(256).take_while(|&&it| it == b'\\').count()];
    match byte {
        b'\\' | b'%' | b'+' | b'#' | b'^' | marks::COLOUR_ESCAPE => true,
        b'&' => matches!(
            after[marks::entity_name_length(after)..],
            [b';' | b'\\', ..] | [b'%', b'u', ..] | [b'%', b'3', b'B' | b'b', ..]
        ),
        b';' => plain[..plain.len() - marks::entity_name_length(plain.iter().rev())].ends_with(b"&"),
        b'=' => after.starts_with(b"?") || after.starts_with(b"2F"),
        b'"' => after.starts_with(b"2F"),
        // After an equals sign, as it is or in any escape.
        b'?' => matches!(plain, [.., b'='] | [.., b'3', b'D' | b'd'] | [.., b'0', b'7', b'5']),
        b'(' => is_before(b"0123456789"),
        b'[' => matches!(plain, [.., b'^'] | [.., b'^', b'['] | [.., b'\\', b'e']),
        b'{' => plain.ends_with(br"\u"),
        b'}' => before.iter().rev().take(9).any(|&it| it == b'\\'),
        b')' => plain.last().is_some_and(u8::is_ascii_digit),
        _ => byte.is_ascii_alphanumeric(),
    }
}

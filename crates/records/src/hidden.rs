//! Where a record's searchable text may hold characters that its raw bytes do not show.
//!
//! Elsewhere, any part of a piece or value that is free of `"`, `\`, `/` and ASCII control characters also occurs
//! in the raw bytes, though perhaps next to the letters and digits of an escape (`\nword`). The one exception is
//! [`crate::Block::shared_values`].

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};

use crate::formats::{COLOUR_ESCAPE, hex};
use crate::vector::{CHUNK, Chunk, ones};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hidden {
    /// A space, a control character or a punctuation mark.
    Mark(u8),
    /// None for a part of a character.
    BeyondAscii(Option<char>),
    /// A letter, digit or backslash, which may be part of a further escape; or a colour code, which joins what it parts.
    Anything,
}

/// Visits every escape that may stand for more than `"`, `\`, `/` or a control character, in order. It needs no
/// parse, so it also reports what only looks like one.
pub fn find_hidden(bytes: &[u8], mut visit: impl FnMut(Range<usize>, Hidden)) {
    let mut examine = |start: usize| {
        if let Some((length, hidden)) = hidden_by(&bytes[start..]) {
            visit(start..start + length, hidden);
        }
    };
    dispatch!(Level::new(), simd => each_likely_escape(simd, bytes, &mut examine));
}

#[inline(always)]
fn each_likely_escape<S: Simd>(simd: S, bytes: &[u8], visit: &mut impl FnMut(usize)) {
    for position in (0..bytes.len()).step_by(CHUNK) {
        let chunk = Chunk::at(simd, bytes, position);
        // Windows logs have a backslash every few bytes, so the byte after it is tested too.
        let before_code =
            (chunk.equal(b'u') | chunk.equal(b'x') | chunk.equal(b'=') | chunk.equal(b'|')) >> 1 | 1 << 63;
        for bit in ones(chunk.equal(b'\\') & before_code | chunk.equal(COLOUR_ESCAPE)) {
            visit(chunk.start + bit);
        }
    }
}

fn hidden_by(text: &[u8]) -> Option<(usize, Hidden)> {
    let (length, code) = match text {
        [b'\\', b'u', digits @ ..] => (6, hex(digits.get(..4)?)?),
        [b'\\', b'x', digits @ ..] => (4, hex(digits.get(..2)?)?),
        &[b'\\', mark @ (b'=' | b'|'), ..] => (2, mark.into()),
        [COLOUR_ESCAPE, ..] => return Some((1, Hidden::Anything)),
        _ => return None,
    };
    Some(match u8::try_from(code).ok().filter(u8::is_ascii) {
        Some(byte) if byte.is_ascii_alphanumeric() || byte == b'\\' => (length, Hidden::Anything),
        Some(mark) => (length, Hidden::Mark(mark)),
        None => (length, Hidden::BeyondAscii(char::from_u32(code).filter(|_| text[1] == b'u'))),
    })
}

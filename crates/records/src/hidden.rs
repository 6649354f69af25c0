//! Where a record's searchable text may hold characters that its raw bytes do not show.
//!
//! Elsewhere, any part of a piece or value that is free of `"`, `\`, `/` and ASCII control characters also occurs
//! in the raw bytes, though perhaps next to the letters and digits of an escape (`\nword`). The one exception is
//! [`crate::Block::shared_values`].

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use crate::formats::{COLOUR_ESCAPE, hex};
use crate::vector::{CHUNK, look_up, ones};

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
    /// What may follow the backslash, each at its low four bits.
    const CODES: [u8; 16] = *b"\x01\0\0\0\0u\0\0x\0\0\0|=\0\0";
    let (chunks, nexts) =
        (bytes.as_chunks::<CHUNK>().0, bytes.get(1..).unwrap_or_default().as_chunks::<CHUNK>().0);
    for (index, (chunk, next)) in chunks.iter().zip(nexts).enumerate() {
        let (chunk, next) = (u8x64::from_slice(simd, chunk), u8x64::from_slice(simd, next));
        // Windows logs have a backslash every few bytes, so the byte after it is tested too.
        let likely = chunk.simd_eq(b'\\') & look_up(simd, CODES, next & 0xf).simd_eq(next)
            | chunk.simd_eq(COLOUR_ESCAPE);
        if likely.any_true() {
            ones(likely.to_bitmask()).for_each(|lane| visit(index * CHUNK + lane));
        }
    }
    (nexts.len() * CHUNK..bytes.len()).for_each(visit);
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

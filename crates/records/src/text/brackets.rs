//! Finds the end of a JSON object or array, 64 bytes at a time, without checking its grammar.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};

use crate::edition::{Change, Edition};
use crate::limits;
use crate::text::vector::{CHUNK, Chunk, escaped, ones, prefix_xor};

pub(crate) enum Extent {
    Closed {
        length: usize,
        has_line_end: bool,
    },
    /// It cannot be JSON.
    Broken,
    /// The bytes ran out.
    Open,
}

/// `bytes` starts with `{` or `[`.
#[inline]
pub(crate) fn extent(bytes: &[u8], edition: Edition) -> Extent {
    let depth_max = if edition.lacks(Change::JsonOfAnySize) { limits::NESTING } else { usize::MAX };
    dispatch!(Level::new(), simd => extent_with(simd, bytes, depth_max, |_, _| ()))
}

/// Where the brackets stand that are still open when [`extent`] gives up, in an edition with no bound on depth.
pub(crate) fn left_open(bytes: &[u8]) -> Vec<u32> {
    let mut open = Vec::new();
    let note = |position: usize, opens: bool| if opens { open.push(position as u32) } else { _ = open.pop() };
    dispatch!(Level::new(), simd => extent_with(simd, bytes, usize::MAX, note));
    open
}

#[inline(always)]
fn extent_with<S: Simd>(
    simd: S,
    bytes: &[u8],
    depth_max: usize,
    mut on_bracket: impl FnMut(usize, bool),
) -> Extent {
    let (mut depth, mut has_line_end) = (0, false);
    let (mut in_string, mut first_is_escaped) = (0u64, false);
    for start in (0..bytes.len()).step_by(CHUNK) {
        let chunk = Chunk::at(simd, bytes, start);
        // Square brackets differ from braces in one bit.
        let folded = chunk.bytes | 0x20;
        let brackets = chunk.bits(folded.simd_eq(b'{') | folded.simd_eq(b'}'));
        let [quotes, backslashes, brackets, line_ends] =
            [chunk.equal(b'"'), chunk.equal(b'\\'), brackets, chunk.equal(b'\n')]
                .map(|bits| bits >> (start - chunk.start));
        let quotes = quotes & !escaped(backslashes, &mut first_is_escaped);
        if brackets | line_ends == 0 {
            in_string ^= u64::from(quotes.count_ones() % 2).wrapping_neg();
            continue;
        }
        let strings = prefix_xor(quotes) ^ in_string;
        in_string = ((strings as i64) >> 63) as u64;

        for bit in ones(brackets & !strings | line_ends) {
            let position = start + bit;
            match bytes[position] {
                b'{' | b'[' if depth == depth_max => return Extent::Broken,
                b'{' | b'[' => {
                    depth += 1;
                    on_bracket(position, true);
                }
                b'}' | b']' if depth == 1 => return Extent::Closed { length: position + 1, has_line_end },
                b'}' | b']' => {
                    depth -= 1;
                    on_bracket(position, false);
                }
                _ if strings >> bit & 1 == 1 || !can_continue(bytes, position) => return Extent::Broken,
                _ => has_line_end = true,
            }
        }
    }
    Extent::Open
}

/// Whether what follows a line end can belong to the same value. This is what keeps a line that was cut
/// off from swallowing the lines after it.
fn can_continue(bytes: &[u8], line_end: usize) -> bool {
    // Blank lines are judged by the last line end among them.
    let Some(&next) = bytes[line_end + 1..].iter().find(|byte| !matches!(byte, b' ' | b'\t' | b'\r')) else {
        return true;
    };
    match next {
        b'\n' | b'}' | b']' | b',' | b':' => true,
        b'{' | b'[' | b'"' | b'-' | b'0'..=b'9' | b't' | b'f' | b'n' => {
            matches!(bytes[..line_end].trim_ascii_end().last(), Some(b'{' | b'[' | b',' | b':'))
        }
        _ => false,
    }
}

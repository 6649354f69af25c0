//! Finds the end of a JSON object or array, 64 bytes at a time, without checking its grammar.

use wide::u8x16;

use crate::limits;

pub(super) enum Extent {
    Closed {
        length: usize,
        has_line_end: bool,
    },
    /// It cannot be JSON.
    Broken,
    /// The bytes ran out.
    Open,
}

const CHUNK: usize = 64;

/// `bytes` starts with `{` or `[`.
pub(super) fn extent(bytes: &[u8]) -> Extent {
    let (mut depth, mut has_line_end) = (0, false);
    let (mut in_string, mut first_is_escaped) = (0u64, false);
    let mut padded = [b' '; CHUNK];
    for start in (0..bytes.len()).step_by(CHUNK) {
        let chunk = bytes[start..].first_chunk().unwrap_or_else(|| {
            padded[..bytes.len() - start].copy_from_slice(&bytes[start..]);
            &padded
        });
        let [mut quotes, backslashes, brackets, line_ends] = classify(chunk);
        if backslashes != 0 || first_is_escaped {
            quotes &= !escaped(backslashes, &mut first_is_escaped);
        }
        let strings = prefix_xor(quotes) ^ in_string;
        in_string = ((strings as i64) >> 63) as u64;

        let mut events = brackets & !strings | line_ends;
        while events != 0 {
            let bit = events.trailing_zeros();
            events &= events - 1;
            let position = start + bit as usize;
            match bytes[position] {
                b'{' | b'[' if depth == limits::NESTING => return Extent::Broken,
                b'{' | b'[' => depth += 1,
                b'}' | b']' if depth == 1 => return Extent::Closed { length: position + 1, has_line_end },
                b'}' | b']' => depth -= 1,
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

/// Bit masks of quotes, backslashes, brackets and line ends.
#[inline]
fn classify(chunk: &[u8; CHUNK]) -> [u64; 4] {
    let mut masks = [0; 4];
    for (index, part) in chunk.as_chunks::<16>().0.iter().enumerate() {
        let part = u8x16::from_array(*part);
        let is = |vector: u8x16, byte| vector.simd_eq(u8x16::splat(byte));
        // Square brackets differ from braces in one bit.
        let folded = part | u8x16::splat(0x20);
        let found = [is(part, b'"'), is(part, b'\\'), is(folded, b'{') | is(folded, b'}'), is(part, b'\n')];
        for (mask, found) in masks.iter_mut().zip(found) {
            *mask |= u64::from(found.to_bitmask()) << (16 * index);
        }
    }
    masks
}

/// The bytes that a backslash escapes. `carry` says so of the next chunk's first byte.
#[inline]
fn escaped(backslashes: u64, carry: &mut bool) -> u64 {
    const EVEN: u64 = 0x5555_5555_5555_5555;
    let first = u64::from(*carry);
    let backslashes = backslashes & !first;
    let after_backslash = backslashes << 1 | first;
    // Adding a run's first bit to the run clears it, which singles out the runs that start on odd bits.
    let (sum, overflowed) = (backslashes & !EVEN & !after_backslash).overflowing_add(backslashes);
    *carry = overflowed;
    (EVEN ^ sum << 1) & after_backslash
}

/// Each bit becomes the parity of the bits up to and including it.
#[inline]
fn prefix_xor(bits: u64) -> u64 {
    [1, 2, 4, 8, 16, 32].into_iter().fold(bits, |bits, shift| bits ^ bits << shift)
}

//! Walks a deflate stream's symbols without decoding them, to see what its matches refer to.
//!
//! No inflating library reports that. Only valid streams matter: on any other the walk just ends somewhere.

use super::codes::{Bits, Codes};

/// A copy of earlier output.
#[derive(Clone, Copy)]
pub(super) struct Match {
    /// Where it is written, counted from the start of the walk.
    pub position: usize,
    pub distance: usize,
    pub length: usize,
}

/// Gives `visit` the matches that start within the first `length` bytes of output, going from the deflate
/// block at `bit` of `input` to the end of its gzip member at most.
pub(super) fn each_match(input: &[u8], bit: u8, length: usize, mut visit: impl FnMut(Match)) -> Option<()> {
    let (mut bits, mut position, mut codes) = (Bits { input, position: bit.into() }, 0, Codes::default());
    while position < length && bits.position < input.len() * 8 {
        let header = codes.read_header(&mut bits).ok()?;
        match header.stored_bytes {
            Some(stored) => (bits.position, position) = (bits.position + 8 * stored, position + stored),
            None => position = walk_block(&mut bits, &codes, position..length, &mut visit)?,
        }
        if header.is_last {
            break;
        }
    }
    Some(())
}

/// Gives the position at which the block ended, or passed the end of `output`.
fn walk_block(
    bits: &mut Bits<'_>,
    codes: &Codes,
    output: std::ops::Range<usize>,
    visit: &mut impl FnMut(Match),
) -> Option<usize> {
    let mut position = output.start;
    while position < output.end {
        // A match takes at most 48 bits.
        let word = bits.word();
        let symbol = codes.literals.read(word)?;
        bits.position += symbol.bits() as usize;
        if symbol.is_literal() {
            position += 1;
        } else if symbol.is_special() {
            break;
        } else {
            let (length, word) = (symbol.value(word), word >> symbol.bits());
            let symbol = codes.distances.read(word)?;
            bits.position += symbol.bits() as usize;
            visit(Match { position, distance: symbol.value(word), length });
            position += length;
        }
    }
    Some(position)
}

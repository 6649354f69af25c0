//! The runs of letters and digits in folded text, found eight bytes at a time.

use std::ops::Range;

use crate::text::{is_unspaced, is_word_char, next_beyond_ascii};

#[derive(Default)]
pub(super) struct Tokens {
    /// One bit a byte, set inside a token. The last bit is always clear.
    masks: Vec<u64>,
    /// Where each token starts and ends, in turn.
    edges: Vec<usize>,
}

impl Tokens {
    pub fn read(&mut self, folded: &[u8]) {
        let (chunks, tail) = folded.as_chunks::<64>();
        let mut padded = [0; 64];
        padded[..tail.len()].copy_from_slice(tail);
        self.masks.clear();
        self.masks.extend(chunks.iter().chain([&padded]).map(ascii_word_bits));
        let mut from = 0;
        while let Some((at, c)) = next_beyond_ascii(folded, from) {
            from = at + c.len_utf8();
            // A letter that needs no spaces is a token alone. Just its second byte counts, which keeps it apart.
            let inside = if is_unspaced(c) { at + 1..at + 2 } else { at..from };
            inside.for_each(|byte| self.masks[byte / 64] |= u64::from(is_word_char(c)) << (byte % 64));
        }
        self.edges.clear();
        let mut carry = 0;
        for (index, &mask) in self.masks.iter().enumerate() {
            let mut changes = mask ^ (mask << 1 | carry);
            carry = mask >> 63;
            self.edges.extend((0..changes.count_ones()).map(|_| {
                let at = index * 64 + changes.trailing_zeros() as usize;
                changes &= changes - 1;
                at
            }));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<usize>> + Clone {
        self.edges.as_chunks().0.iter().map(|&[start, end]| start..end)
    }
}

fn ascii_word_bits(chunk: &[u8; 64]) -> u64 {
    /// Multiplying by it gathers the lowest bit of each byte into the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let flags = chunk.map(|byte| u8::from(byte.is_ascii_lowercase() | byte.is_ascii_digit()));
    let eights =
        flags.as_chunks().0.iter().map(|eight| u64::from_le_bytes(*eight).wrapping_mul(GATHER) >> 56);
    eights.rev().fold(0, |bits, eight| bits << 8 | eight)
}

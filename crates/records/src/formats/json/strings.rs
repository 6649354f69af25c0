//! The first pass over a JSON document: finds the quotes of its strings, and decodes their escapes.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, u8x64};

use super::decode_escape;
use crate::vector::{CHUNK, Chunk, below, escaped, look_up, ones, prefix_xor, room, write_positions};

/// Follows the last quote this many times, so that a key's and a value's quotes can be read at once.
pub(super) const END_MARKS: usize = 4;

/// The simple escapes that are decoded by vector, each at its hash, and what they stand for.
const ESCAPES: [u8; 16] = *b"\"\0\0t\0r\0\0n\\\0\0\0/\0\0";
const MEANINGS: [u8; 16] = *b"\"\0\0\t\0\r\0\0\n\\\0\0\0/\0\0";

#[derive(Default)]
pub(crate) struct Strings {
    /// Only the first `count` are in use.
    quotes: Vec<u32>,
    count: usize,
    /// Empty if nothing was decoded.
    stretches: Vec<Stretch>,
}

/// Up to a chunk of the document, as it was decoded.
struct Stretch {
    decoded: u32,
    written: u32,
    /// The backslashes, counted from `written`.
    dropped: u64,
}

impl Strings {
    /// If there are escapes, appends the decoded document to `text`. None if one is bad or outside a string.
    #[inline]
    pub fn read(&mut self, level: Level, document: &[u8], text: &mut Vec<u8>) -> Option<()> {
        self.stretches.clear();
        self.count = dispatch!(level, simd => self.find(simd, document, text))?;
        *room(&mut self.quotes, self.count).first_chunk_mut()? = [u32::MAX; END_MARKS];
        self.count.is_multiple_of(2).then_some(())
    }

    pub fn were_decoded(&self) -> bool {
        !self.stretches.is_empty()
    }

    /// Positions in the decoded document, and the end marks.
    #[inline]
    pub fn quotes(&self) -> &[u32] {
        &self.quotes[..self.count + END_MARKS]
    }

    /// Where a byte that is outside any string stood before decoding.
    pub fn as_written(&self, decoded: usize) -> usize {
        let after = self.stretches.partition_point(|stretch| stretch.decoded as usize <= decoded);
        let Some(stretch) = self.stretches[..after].last() else { return decoded };
        let offset = decoded - stretch.decoded as usize;
        let offset =
            ones(stretch.dropped).fold(offset, |offset, dropped| offset + usize::from(dropped <= offset));
        stretch.written as usize + offset
    }

    #[inline(always)]
    fn find<S: Simd>(&mut self, simd: S, document: &[u8], text: &mut Vec<u8>) -> Option<usize> {
        let (mut position, mut count) = (0, 0);
        while position < document.len() {
            let chunk = Chunk::at(simd, document, position);
            if chunk.equal(b'\\') != 0 {
                return self.decode(simd, document, position, count, text);
            }
            count += write_positions(simd, chunk.equal(b'"'), chunk.start, room(&mut self.quotes, count));
            position += CHUNK;
        }
        Some(count)
    }

    #[inline(always)]
    fn decode<S: Simd>(
        &mut self,
        simd: S,
        document: &[u8],
        mut position: usize,
        mut count: usize,
        text: &mut Vec<u8>,
    ) -> Option<usize> {
        let origin = text.len();
        text.extend_from_slice(&document[..position]);
        while position < document.len() {
            let chunk = Chunk::at(simd, document, position);
            let mut ends_in_escape = false;
            let escaped = escaped(chunk.equal(b'\\'), &mut ends_in_escape);
            let hashes = (chunk.bytes ^ (chunk.bytes >> 4)) & 0xf;
            let (escapes, meanings) = (look_up(simd, ESCAPES, hashes), look_up(simd, MEANINGS, hashes));

            // The chunk is taken up to the first escape that is not simple, or that goes on past its end.
            let others =
                (escaped & !escapes.simd_eq(chunk.bytes).to_bitmask()) >> 1 | u64::from(ends_in_escape) << 63;
            let taken = chunk.wanted & below(others.trailing_zeros() as usize);
            let (dropped, all_quotes) = (escaped >> 1 & taken, chunk.equal(b'"') & taken);
            let quotes = all_quotes & !escaped;
            let outside_strings = prefix_xor(quotes) ^ (count as u64 & 1).wrapping_sub(1);
            (dropped & outside_strings == 0).then_some(())?;

            let kept = taken & !dropped;
            let (keep, length) = (mask8x64::from_bitmask(simd, kept), kept.count_ones() as usize);
            let decoded = mask8x64::from_bitmask(simd, escaped).select(meanings, chunk.bytes).compress(keep);
            let moved_quotes = match quotes == all_quotes {
                true => decoded,
                false => mask8x64::from_bitmask(simd, quotes)
                    .select(chunk.bytes, u8x64::splat(simd, 0))
                    .compress(keep),
            };
            let start = text.len() - origin;
            let moved_quotes = moved_quotes.simd_eq(b'"').to_bitmask();
            count += write_positions(simd, moved_quotes, start, room(&mut self.quotes, count));
            text.extend_from_slice(decoded.as_slice());
            text.truncate(origin + start + length);
            let dropped = dropped >> (position - chunk.start);
            self.stretches.push(Stretch { decoded: start as u32, written: position as u32, dropped });

            if others == 0 {
                position += CHUNK;
                continue;
            }
            (count % 2 == 1).then_some(())?;
            position = chunk.start + others.trailing_zeros() as usize;
            while document.get(position) == Some(&b'\\') {
                position += decode_escape(&document[position..], text)?;
            }
        }
        Some(count)
    }
}

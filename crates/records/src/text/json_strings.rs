//! The first pass over a JSON document: finds the quotes of its strings, and decodes their escapes.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use super::escapes::{MEANINGS, decode_escape};
use crate::text::vector::{CHUNK, Chunk, below, ones, room, write_positions};

/// Follows the last quote this many times, so that a key's and a value's quotes can be read at once.
pub(crate) const END_MARKS: usize = 4;

/// A chunk may end in a backslash, and a whole chunk is copied from after it.
const WINDOW: usize = 2 * CHUNK;

#[derive(Default)]
pub(crate) struct Strings {
    /// Only the first `count` are in use.
    quotes: Vec<u32>,
    count: usize,
    /// Empty if nothing was decoded.
    stretches: Vec<Stretch>,
    /// Some string holds a quote.
    has_inner_quotes: bool,
    /// The document from its first escape on, and a window of zeros.
    padded: Vec<u8>,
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
        self.padded.clear();
        self.has_inner_quotes = false;
        self.count = dispatch!(level, simd => self.find(simd, document, text))?;
        *room(&mut self.quotes, self.count).first_chunk_mut()? = [u32::MAX; END_MARKS];
        self.count.is_multiple_of(2).then_some(())
    }

    pub fn were_decoded(&self) -> bool {
        !self.stretches.is_empty()
    }

    pub fn have_inner_quotes(&self) -> bool {
        self.has_inner_quotes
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

    /// Goes on from `first`. Each chunk is copied, and then again from after each of its backslashes.
    #[inline(always)]
    fn decode<S: Simd>(
        &mut self,
        simd: S,
        document: &[u8],
        first: usize,
        mut count: usize,
        text: &mut Vec<u8>,
    ) -> Option<usize> {
        let (origin, length) = (text.len(), document.len() - first);
        for (buffer, bytes) in [(&mut *text, document), (&mut self.padded, &document[first..])] {
            buffer.extend_from_slice(bytes);
            buffer.extend_from_slice(&[0; WINDOW]);
        }
        let (source, target) = (&self.padded[..], &mut text[origin..]);
        let (mut read, mut written, mut inside_strings) = (0, first, 1);
        while read < length {
            let (window, out) =
                (source[read..].first_chunk::<WINDOW>()?, target[written..].first_chunk_mut::<WINDOW>()?);
            let bytes = u8x64::from_slice(simd, &window[..CHUNK]);
            bytes.store_slice(&mut out[..CHUNK]);
            let (mut backslashes, mut quotes) =
                (bytes.simd_eq(b'\\').to_bitmask(), bytes.simd_eq(b'"').to_bitmask());
            let written_quotes = quotes;
            let (mut dropped, mut taken, mut decoded) = (0u64, CHUNK, CHUNK);
            while backslashes != 0 {
                let from = backslashes.trailing_zeros() as usize;
                let to = (from - dropped.count_ones() as usize) % CHUNK;
                let (before, meaning) = (below(to), MEANINGS[usize::from(window[from + 1])]);
                inside_strings &= count + (quotes & before).count_ones() as usize;
                if meaning == 0 || from == CHUNK - 1 {
                    let (character, length) = decode_escape(&document[first + read + from..])?;
                    self.has_inner_quotes |= character == '"';
                    quotes &= before;
                    (taken, decoded) = (
                        from + length,
                        to + dropped.count_ones() as usize + character.encode_utf8(&mut out[to..]).len(),
                    );
                    break;
                }
                out[to..to + CHUNK].copy_from_slice(&window[from + 1..from + 1 + CHUNK]);
                out[to] = meaning;
                quotes = quotes & before | quotes >> 1 & !before << 1;
                (dropped, backslashes) = (dropped | 1 << from, backslashes & !(3 << from));
            }
            self.has_inner_quotes |= written_quotes & dropped << 1 != 0;
            count += write_positions(simd, quotes, written, room(&mut self.quotes, count));
            self.stretches.push(Stretch { decoded: written as u32, written: (first + read) as u32, dropped });
            (read, written) = (read + taken, written + decoded - dropped.count_ones() as usize);
        }
        text.truncate(origin + written - (read - length));
        (inside_strings == 1).then_some(count)
    }
}

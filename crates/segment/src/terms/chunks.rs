//! Splits text into chunks, and passes on only those that are new to the block.
//!
//! A chunk is a maximal run of letters, digits, joiners and bytes beyond ASCII. Its terms follow from it
//! alone, and nine in ten chunks of a log are repeats, so most text costs one comparison of 32 bytes.

use xxhash_rust::xxh3::xxh3_64;

use super::token::{CLASS, JOINERS};

/// Text is handled in batches that stay in the first-level cache.
const BATCH_BYTES: usize = 12 << 10;
const STRIDE: usize = 64;
/// The last byte of a slot holds the epoch.
const SHORT_BYTES_MAX: usize = 31;
const SHORT_SLOT_BITS: u32 = 13;
const LONG_SLOTS: usize = 1 << 12;
const LONG_TEXT_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(align(32))]
struct Slot([u64; 4]);

/// For each length, the bits of a slot that a chunk fills.
static KEEP: [Slot; SHORT_BYTES_MAX + 1] = {
    let mut masks = [Slot([0; 4]); SHORT_BYTES_MAX + 1];
    let mut length = 1;
    while length <= SHORT_BYTES_MAX {
        masks[length] = masks[length - 1];
        masks[length].0[(length - 1) / 8] |= 0xff << ((length - 1) % 8 * 8);
        length += 1;
    }
    masks
};

/// Both caches compare whole chunks and simply overwrite on a collision. So a repeat may be reported again,
/// but no text, however chosen, can make a new chunk pass for an old one.
pub struct Chunker {
    text: Vec<u8>,
    /// Alternately the start and the end of a chunk.
    edges: Vec<u32>,
    fresh: Vec<[u32; 2]>,
    short: Box<[Slot; 1 << SHORT_SLOT_BITS]>,
    /// Never zero. A new block takes a new one, because clearing the slots would dwarf a tiny block.
    epoch: u8,
    /// Offsets into `long_text`, which needs no epoch as it starts each block empty.
    long: Box<[u32; LONG_SLOTS]>,
    long_text: Vec<u8>,
}

impl Default for Chunker {
    fn default() -> Self {
        let short = vec![Slot::default(); 1 << SHORT_SLOT_BITS].try_into().ok().expect("the length is right");
        let (text, edges, fresh, long_text) = Default::default();
        Self { text, edges, fresh, short, epoch: 1, long: Box::new([0; LONG_SLOTS]), long_text }
    }
}

impl Chunker {
    /// True when it is time to call [`Self::drain`].
    #[inline]
    pub fn push(&mut self, text: &[u8]) -> bool {
        self.text.extend_from_slice(text);
        self.text.push(b'\n');
        self.text.len() >= BATCH_BYTES
    }

    /// Forgets the text that waits and every chunk seen.
    pub fn reset(&mut self) {
        self.text.clear();
        self.long_text.clear();
        self.epoch = self.epoch.checked_add(1).unwrap_or_else(|| {
            self.short.fill(Slot::default());
            1
        });
    }

    pub fn drain(&mut self, visit: &mut impl ChunkVisitor) {
        #[cfg(target_arch = "x86_64")]
        if x86::is_supported() {
            // SAFETY: the processor has the features that the function is compiled for.
            return unsafe { x86::drain(self, visit) };
        }
        self.drain_with(in_chunk_portably, visit);
    }

    #[inline(always)]
    fn drain_with(&mut self, in_chunk: impl Fn(&[u8; STRIDE]) -> u64, visit: &mut impl ChunkVisitor) {
        let padded = self.text.len().next_multiple_of(STRIDE);
        self.text.resize(padded + STRIDE, 0);
        let edges = self.find_edges(padded, in_chunk);
        let fresh = self.keep_fresh(edges);
        for &[start, end] in &self.fresh[..fresh] {
            let chunk = &self.text[start as usize..end as usize];
            if chunk.len() <= SHORT_BYTES_MAX || note_long(&mut self.long, &mut self.long_text, chunk) {
                visit.chunk(chunk);
            }
        }
        self.text.clear();
    }

    /// Fills `edges`, and says how far.
    #[inline(always)]
    fn find_edges(&mut self, bytes: usize, in_chunk: impl Fn(&[u8; STRIDE]) -> u64) -> usize {
        let (mut count, mut carry) = (0, 0);
        for (stride, base) in self.text[..bytes].as_chunks().0.iter().zip((0..).step_by(STRIDE)) {
            let inside = in_chunk(stride);
            let mut changes = inside ^ (inside << 1 | carry);
            carry = inside >> 63;
            if self.edges.len() < count + STRIDE {
                self.edges.resize(2 * (count + STRIDE), 0);
            }
            let found = changes.count_ones() as usize;
            // Sixteen at a time, wanted or not, is quicker than a loop whose end cannot be predicted.
            for group in self.edges[count..count + STRIDE].as_chunks_mut::<16>().0 {
                for edge in group {
                    *edge = base + changes.trailing_zeros();
                    changes &= changes.wrapping_sub(1);
                }
                if changes == 0 {
                    break;
                }
            }
            count += found;
        }
        count
    }

    /// Fills `fresh` with the short chunks that are not in the cache and all long ones, and says how far.
    #[inline(always)]
    fn keep_fresh(&mut self, edges: usize) -> usize {
        if self.fresh.len() <= edges / 2 {
            self.fresh.resize(edges / 2 + 1, [0; 2]);
        }
        let mut count = 0;
        for &[start, end] in self.edges[..edges].as_chunks().0 {
            let length = (end - start) as usize;
            let long = length > SHORT_BYTES_MAX;
            let words = self.text[start as usize..start as usize + 32].as_chunks::<8>().0;
            let keep = &KEEP[if long { 0 } else { length }].0;
            let mut slot = Slot(std::array::from_fn(|at| u64::from_le_bytes(words[at]) & keep[at]));
            let [a, b, c, d] = slot.0;
            let hash = (a ^ b.rotate_left(23) ^ c.rotate_left(37) ^ d.rotate_left(11))
                .wrapping_mul(0x9e37_79b9_7f4a_7c15);
            slot.0[3] |= u64::from(self.epoch) << 56;
            let cached = &mut self.short[(hash >> (64 - SHORT_SLOT_BITS)) as usize];
            let differences = (0..4).fold(0, |differences, at| differences | (cached.0[at] ^ slot.0[at]));
            *cached = slot;
            self.fresh[count] = [start, end];
            count += usize::from((differences != 0) | long);
        }
        count
    }
}

/// A trait, not a closure, so that its body is compiled with the caller's vector instructions.
pub trait ChunkVisitor {
    fn chunk(&mut self, chunk: &[u8]);
}

/// True if the chunk is new. In `seen`, a newline stands on both sides of every chunk.
#[inline]
fn note_long(slots: &mut [u32; LONG_SLOTS], seen: &mut Vec<u8>, chunk: &[u8]) -> bool {
    let slot = &mut slots[xxh3_64(chunk) as usize % LONG_SLOTS];
    let at = *slot as usize;
    if matches!(seen.get(at..at + chunk.len() + 2), Some([b'\n', text @ .., b'\n']) if text == chunk) {
        return false;
    }
    if seen.len() + chunk.len() < LONG_TEXT_BYTES_MAX {
        *slot = seen.len() as u32;
        seen.push(b'\n');
        seen.extend_from_slice(chunk);
        seen.push(b'\n');
    }
    true
}

fn in_chunk_portably(stride: &[u8; STRIDE]) -> u64 {
    static IN_CHUNK: [u8; 256] = {
        let (mut table, mut at) = (CLASS, 0);
        while at < JOINERS.len() {
            table[JOINERS[at] as usize] = 1;
            at += 1;
        }
        table
    };
    stride.iter().rev().fold(0, |mask, &byte| mask << 1 | u64::from(IN_CHUNK[byte as usize] != 0))
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{ChunkVisitor, Chunker, STRIDE};

    pub fn is_supported() -> bool {
        is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    pub fn drain(chunker: &mut Chunker, visit: &mut impl ChunkVisitor) {
        chunker.drain_with(|stride| in_chunk(stride), visit);
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn in_chunk(stride: &[u8; STRIDE]) -> u64 {
        let splat = |byte: u8| _mm256_set1_epi8(byte as i8);
        let within = |bytes, first: u8, last: u8| {
            _mm256_and_si256(
                _mm256_cmpgt_epi8(bytes, splat(first - 1)),
                _mm256_cmpgt_epi8(splat(last + 1), bytes),
            )
        };
        let half = |offset: usize| {
            // SAFETY: 32 bytes follow either offset in an array of 64.
            let bytes = unsafe { _mm256_loadu_si256(stride.as_ptr().add(offset).cast()) };
            let is = |byte| _mm256_cmpeq_epi8(bytes, splat(byte));
            let ranges = [within(bytes, b'-', b'9'), within(bytes, b'@', b'Z'), within(bytes, b'a', b'z')];
            // A byte beyond ASCII is its own mask.
            let inside =
                ranges.into_iter().chain([is(b'_'), is(b'\\')]).fold(bytes, |a, b| _mm256_or_si256(a, b));
            u64::from(_mm256_movemask_epi8(inside) as u32) << offset
        };
        half(0) | half(32)
    }

    #[test]
    fn classifies_as_the_portable_code_does() {
        let bytes: Vec<u8> = (0..=255).collect();
        for stride in bytes.array_windows().filter(|_| is_supported()) {
            // SAFETY: the feature was just detected.
            assert_eq!(unsafe { in_chunk(stride) }, super::in_chunk_portably(stride));
        }
    }
}

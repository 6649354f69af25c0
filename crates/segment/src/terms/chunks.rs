//! Splits text into chunks, and passes on only those that are new to the block.
//!
//! A chunk is a maximal run of letters, digits, joiners and bytes beyond ASCII. Its terms follow from it
//! alone, and nine in ten chunks of a log are repeats, so most text costs one comparison of 32 bytes.

use std::mem;

use xxhash_rust::xxh3::xxh3_64;

#[cfg(target_arch = "x86_64")]
use super::edges::has_avx2;
use super::edges::{STRIDE, lower_and_find_edges};
use super::emit::{Emitter, select};
use super::rules::{DIGITS_MIN, JOINERS};
use super::text::{Classes, first_bits};

/// Text is handled in batches that stay in the first-level cache.
const BATCH_BYTES: usize = 12 << 10;
/// The last byte of a slot holds the epoch.
const SHORT_BYTES_MAX: usize = 31;
const SHORT_SLOT_BITS: u32 = 13;
const LONG_SLOTS: usize = 1 << 12;
const LONG_TEXT_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Default, PartialEq)]
#[repr(align(32))]
struct Slot([u64; 4]);

impl Slot {
    /// For the chunk at the start of `text`, with its place in the cache.
    #[inline(always)]
    fn of(text: &[u8], length: usize, epoch: u8) -> (Self, usize) {
        let (words, keep) = (text[..32].as_chunks::<8>().0, &KEEP[length].0);
        let word = |at: usize| u64::from_le_bytes(words[at]) & keep[at];
        let [a, b, c, d] = [word(0), word(1), word(2), word(3)];
        let hash = (a ^ b.rotate_left(23) ^ c.rotate_left(37) ^ d.rotate_left(11))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (Self([a, b, c, d | u64::from(epoch) << 56]), (hash >> (64 - SHORT_SLOT_BITS)) as usize)
    }
}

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
    /// Some of the text may wait for [`Self::drain`].
    #[inline]
    pub fn add(&mut self, mut text: &[u8], emitter: &mut Emitter) {
        while !text.is_empty() {
            // A huge record is cut between chunks, as the buffers take many times a batch's size.
            let between_chunks =
                |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric() && !JOINERS.contains(byte);
            let beyond = text.get(BATCH_BYTES..).and_then(|rest| rest.iter().position(between_chunks));
            let piece;
            (piece, text) = text.split_at(beyond.map_or(text.len(), |beyond| BATCH_BYTES + beyond));
            self.text.extend_from_slice(piece);
            self.text.push(b'\n');
            if self.text.len() >= BATCH_BYTES {
                self.drain(emitter);
            }
        }
    }

    /// Forgets the text that waits and every chunk seen.
    pub fn reset(&mut self) {
        self.text.clear();
        self.text.shrink_to(4 * BATCH_BYTES);
        self.long_text.clear();
        self.epoch = self.epoch.checked_add(1).unwrap_or_else(|| {
            self.short.fill(Slot::default());
            1
        });
    }

    pub fn drain(&mut self, emitter: &mut Emitter) {
        let padded = self.text.len().next_multiple_of(STRIDE);
        self.text.resize(padded + STRIDE, 0);
        let edges = lower_and_find_edges(self.text[..padded].as_chunks_mut().0, &mut self.edges);
        #[cfg(target_arch = "x86_64")]
        if has_avx2() {
            // SAFETY: the processor has the features that the function is compiled for.
            return unsafe { self.emit_with_avx2(edges, emitter) };
        }
        self.emit(edges, emitter);
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    fn emit_with_avx2(&mut self, edges: usize, emitter: &mut Emitter) {
        self.emit(edges, emitter);
    }

    #[inline(always)]
    fn emit(&mut self, edges: usize, emitter: &mut Emitter) {
        self.keep_fresh(edges);
        for &[start, end] in &self.fresh {
            let chunk = start as usize..end as usize;
            let is_ascii = if chunk.len() <= SHORT_BYTES_MAX {
                let (classes, own) = (Classes::at(&self.text, chunk.start), first_bits(chunk.len()));
                let long_numbers =
                    (1..DIGITS_MIN).fold(classes.digit, |runs, shift| runs & classes.digit >> shift);
                let (slot, place) = Slot::of(&self.text[chunk.start..], chunk.len(), self.epoch);
                // Small numbers are cached too, or each would come this far every time.
                let is_new = mem::replace(&mut self.short[place], slot) != slot;
                if !is_new | ((classes.letter | long_numbers) & own == 0) {
                    continue;
                }
                classes.beyond_ascii & own == 0
            } else if note_long(&mut self.long, &mut self.long_text, &self.text[chunk.clone()]) {
                self.text[chunk.clone()].iter().fold(0, |bits, byte| bits | byte) < 0x80
            } else {
                continue;
            };
            emitter.add_chunk(&self.text, chunk, is_ascii);
        }
        emitter.flush();
        self.text.clear();
    }

    /// Fills `fresh` with the short chunks that are not in the cache, and all long ones.
    ///
    /// It asks for all of a group's slots before it compares any, as most are not in the nearest cache.
    #[inline(always)]
    fn keep_fresh(&mut self, edges: usize) {
        let (text, short, epoch) = (&self.text[..], &*self.short, self.epoch);
        self.fresh.clear();
        let (mut slots, mut places) = ([Slot::default(); 64], [0u16; 64]);
        for group in self.edges[..edges].as_chunks::<2>().0.chunks(64) {
            for ((&[start, end], slot), place) in group.iter().zip(&mut slots).zip(&mut places) {
                // A long chunk stands in as an empty one, which is never stored.
                let length = Some((end - start) as usize).filter(|&length| length <= SHORT_BYTES_MAX);
                let (own, at) = Slot::of(&text[start as usize..], length.unwrap_or(0), epoch);
                prefetch(&short[at]);
                (*slot, *place) = (own, at as u16);
            }
            let mut fresh = 0u64;
            for (slot, &place) in slots[..group.len()].iter().zip(&places).rev() {
                fresh = fresh << 1 | u64::from(*slot != short[usize::from(place) % short.len()]);
            }
            self.fresh.extend(select(group, fresh));
        }
    }
}

#[inline(always)]
fn prefetch(_slot: &Slot) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it has no effect but on the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(_slot).cast());
    }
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

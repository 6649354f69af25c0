//! The chunks that a block has had, and in which of its sections.
//!
//! A chunk is passed on when it leaves its cache, since only then is it known where it stood. Both caches compare whole
//! chunks and simply overwrite on a collision. So a repeat may be passed on again, but no text, however chosen, can
//! make a new chunk pass for an old one.

use std::mem;

use fearless_simd::{prelude::*, u8x32};

use super::list::List;
use super::pending::Pending;
use super::text::STRIDE;
use crate::lists::cover::Cover;

/// So long that nothing which is read at a 16-bit position needs a check.
pub type Batch = [u8; (1 << 16) + STRIDE];
/// Where a chunk starts and ends in a batch.
pub type Span = [u16; 2];

pub const SHORT_BYTES_MAX: usize = 31;
const SHORT_SLOT_BITS: u32 = 12;
const SHORT_SLOTS: usize = 1 << SHORT_SLOT_BITS;
const LONG_SLOT_BITS: u32 = 12;
const LONG_TEXT_BYTES_MAX: usize = 128 << 10;
/// Chunks that are looked up together, with a bit for each.
const GROUP: usize = 64;

/// A chunk, zeros after it, and in the last byte the last section of its cover. No chunk has a byte so low.
///
/// So a chunk seems absent whenever its cover must grow, and the loop that looks up every chunk need store nothing.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Slot([u8; 32]);

/// For each length, the bits of a slot that a chunk fills. A long chunk fills all, and so equals none that is kept.
static KEEP: [Slot; SHORT_BYTES_MAX + 2] = {
    let (mut masks, mut length) = ([Slot([0; 32]); SHORT_BYTES_MAX + 2], 1);
    while length < masks.len() {
        masks[length] = masks[length - 1];
        masks[length].0[length - 1] = 0xff;
        length += 1;
    }
    masks
};

#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("the length is right"))
}

#[inline(always)]
fn place(folded: u64, bits: u32) -> usize {
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize
}

/// What a chunk's slot would hold, and which slot that is.
#[inline(always)]
fn short_entry<S: Simd>(simd: S, text: &Batch, [start, end]: Span, section: u8) -> (u8x32<S>, usize) {
    let bytes = &text[start.into()..][..32];
    let length = usize::from(end).wrapping_sub(start.into());
    let keep = &KEEP[length.min(SHORT_BYTES_MAX + 1)].0;
    let word = |at| word_at(bytes, at) & word_at(keep, at);
    let folded = word(0) ^ word(8).rotate_left(23) ^ length as u64;
    let section = u8x32::splat(simd, section) & !chunk_bits(simd);
    (u8x32::from_slice(simd, bytes) & u8x32::from_slice(simd, keep) | section, place(folded, SHORT_SLOT_BITS))
}

#[inline(always)]
fn chunk_bits<S: Simd>(simd: S) -> u8x32<S> {
    u8x32::from_slice(simd, &KEEP[SHORT_BYTES_MAX].0)
}

pub struct SeenShort {
    slots: Box<[Slot; SHORT_SLOTS]>,
    /// Where each slot's chunk has stood.
    covers: Box<[Cover; SHORT_SLOTS]>,
    /// Places, so that a tiny block has little to clear.
    filled: List<u16>,
}

impl Default for SeenShort {
    fn default() -> Self {
        let slots = vec![Slot::default(); SHORT_SLOTS].try_into().ok().expect("the length is right");
        Self { slots, covers: Box::new([Cover::WHOLE; _]), filled: List::default() }
    }
}

impl SeenShort {
    /// Lists the chunks that the cache does not have for this section, which includes all long ones.
    #[inline(always)]
    pub fn sift<S: Simd>(
        &self,
        simd: S,
        text: &Batch,
        chunks: &[Span],
        section: u8,
        unseen: &mut List<Span>,
    ) {
        let (slots, mut unseen) = (&*self.slots, unseen.writer(chunks.len()));
        // Brings a cover that ends later down to this section.
        let ceiling = u8x32::splat(simd, section) | chunk_bits(simd);
        for group in chunks.chunks(GROUP) {
            let mut absent = 0u64;
            for &chunk in group.iter().rev() {
                let (own, place) = short_entry(simd, text, chunk, section);
                let held = u8x32::from_slice(simd, &slots[place].0).min(ceiling);
                absent = absent * 2 + u64::from(own.simd_eq(held).any_false());
            }
            while absent != 0 {
                unseen.push(group[absent.trailing_zeros() as usize]);
                absent &= absent - 1;
            }
        }
    }

    /// Takes in the short chunks, and passes on those whose slots they take.
    /// Moves the long ones to the front, and says how many they are.
    #[inline(always)]
    pub fn admit<S: Simd>(
        &mut self,
        simd: S,
        text: &Batch,
        chunks: &mut [Span],
        section: u8,
        out: &mut Pending,
    ) -> usize {
        let mut filled = self.filled.writer(chunks.len());
        let (slots, covers, mut long) = (&mut *self.slots, &mut *self.covers, 0);
        for at in 0..chunks.len() {
            let chunk @ [start, end] = chunks[at];
            let length = usize::from(end - start);
            if length > SHORT_BYTES_MAX {
                chunks[long] = chunk;
                long += 1;
                continue;
            }
            let (own, place) = short_entry(simd, text, chunk, section);
            let held = u8x32::from_slice(simd, &slots[place].0) & chunk_bits(simd);
            let is_new = (own & chunk_bits(simd)).simd_eq(held).any_false();
            own.store_slice(&mut slots[place].0);
            if is_new {
                let cover = mem::replace(&mut covers[place], Cover::only(section));
                match length_of(held) {
                    0 => filled.push(place as u16),
                    length => out.push(cover, length + 1, held.as_slice()),
                }
            } else {
                covers[place] = Cover::only(section).join(covers[place]);
                [_, slots[place].0[SHORT_BYTES_MAX]] = covers[place].ends();
            }
        }
        long
    }

    #[inline(always)]
    pub fn drain_into<S: Simd>(&mut self, simd: S, out: &mut Pending) {
        for place in self.filled.iter().map(|&place| usize::from(place)) {
            let Slot(slot) = mem::take(&mut self.slots[place]);
            let held = u8x32::from_slice(simd, &slot) & chunk_bits(simd);
            out.push(self.covers[place], length_of(held) + 1, held.as_slice());
        }
        self.filled.clear();
    }
}

#[inline(always)]
fn length_of<S: Simd>(chunk: u8x32<S>) -> usize {
    chunk.simd_eq(0).to_bitmask().trailing_zeros() as usize
}

struct LongChunk {
    /// Where it is in the cache's text, and where the zero after it is.
    start: u32,
    end: u32,
    cover: Cover,
}

pub struct SeenLong {
    /// Some more bits of a chunk's hash, which spare most new chunks a comparison, and its place in `chunks`. One that
    /// is out of date finds another chunk or none.
    slots: Box<[[u16; 2]; 1 << LONG_SLOT_BITS]>,
    /// One whose slot is taken stays here until all are passed on.
    chunks: Vec<LongChunk>,
    text: Vec<u8>,
}

const _: () = assert!(LONG_TEXT_BYTES_MAX / SHORT_BYTES_MAX <= u16::MAX as usize);

impl Default for SeenLong {
    fn default() -> Self {
        Self { slots: Box::new([[0; 2]; _]), chunks: Vec::new(), text: Vec::new() }
    }
}

impl SeenLong {
    /// Takes in the chunk. If there is no room for it, all others are passed on.
    #[inline(always)]
    pub fn admit<S: Simd>(&mut self, simd: S, chunk: &[u8], here: Cover, out: &mut Pending) {
        let fold =
            |at: usize| (0..4).fold(0u64, |sum, word| sum.rotate_left(13) ^ word_at(chunk, at + 8 * word));
        let hash =
            place(fold(0).wrapping_add(fold(chunk.len() - 32).rotate_left(7)), LONG_SLOT_BITS + u16::BITS);
        let (place, tag) = (hash >> u16::BITS, hash as u16);
        let [held_tag, at] = self.slots[place];
        if held_tag == tag
            && let Some(held) = self.chunks.get_mut(usize::from(at))
            && are_equal(simd, &self.text[held.start as usize..held.end as usize], chunk)
        {
            held.cover = here.join(held.cover);
            return;
        }
        if self.text.len() + chunk.len() >= LONG_TEXT_BYTES_MAX {
            self.drain_into(out);
        }
        self.slots[place] = [tag, self.chunks.len() as u16];
        let start = self.text.len() as u32;
        self.chunks.push(LongChunk { start, end: start + chunk.len() as u32, cover: here });
        self.text.extend_from_slice(chunk);
        self.text.push(0);
    }

    pub fn drain_into(&mut self, out: &mut Pending) {
        for LongChunk { start, end, cover } in self.chunks.drain(..) {
            let bytes = &self.text[start as usize..=end as usize];
            out.push(cover, bytes.len(), bytes);
        }
        self.text.clear();
    }
}

/// For long chunks. Most take two comparisons, which is quicker than a call.
#[inline(always)]
fn are_equal<S: Simd>(simd: S, a: &[u8], b: &[u8]) -> bool {
    let load = |bytes: &[u8], at: usize| u8x32::from_slice(simd, &bytes[at..][..32]);
    let (last, difference) = (a.len() - 32, |at| load(a, at) ^ load(b, at));
    a.len() == b.len()
        && (difference(0) | difference(last)).simd_eq(0).all_true()
        && (last <= 32 || a[32..last] == b[32..last])
}

//! The chunks that a block has had.
//!
//! Both caches compare whole chunks and simply overwrite on a collision. So a repeat may be reported again, but no
//! text, however chosen, can make a new chunk pass for an old one.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::{prelude::*, u8x32};
use spoor_records::vector::below;

use super::list::{List, Writer};
use super::rules::{IDENTIFIER_BYTES_MIN, may_hold_identifier};
use super::text::{STRIDE, Stride};

/// So long that nothing which is read at a 16-bit position needs a check.
pub type Batch = [u8; (1 << 16) + STRIDE];
/// Where a chunk starts and ends in a batch.
pub type Span = [u16; 2];

pub const SHORT_BYTES_MAX: usize = 31;
const SHORT_SLOT_BITS: u32 = 12;
const LONG_SLOT_BITS: u32 = 12;
const LONG_TEXT_BYTES_MAX: usize = 128 << 10;
/// Chunks that are looked up together, with a bit for each.
const GROUP: usize = 64;

/// A chunk, and zeros after it. No chunk has a zero.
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
fn short_entry<S: Simd>(simd: S, text: &Batch, [start, end]: Span) -> (u8x32<S>, usize) {
    let bytes = &text[start.into()..][..32];
    let length = usize::from(end).wrapping_sub(start.into());
    let keep = &KEEP[length.min(SHORT_BYTES_MAX + 1)].0;
    let word = |at| word_at(bytes, at) & word_at(keep, at);
    let folded = word(0) ^ word(8).rotate_left(23) ^ length as u64;
    (u8x32::from_slice(simd, bytes) & u8x32::from_slice(simd, keep), place(folded, SHORT_SLOT_BITS))
}

pub struct SeenShort {
    slots: Box<[Slot; 1 << SHORT_SLOT_BITS]>,
    /// Places, so that a tiny block has little to clear.
    filled: List<u16>,
    with_identifiers: List<u16>,
}

impl Default for SeenShort {
    fn default() -> Self {
        let slots = vec![Slot::default(); 1 << SHORT_SLOT_BITS].try_into().ok().expect("the length is right");
        Self { slots, filled: List::default(), with_identifiers: List::default() }
    }
}

impl SeenShort {
    /// Lists the chunks that are not in the cache, which includes all long ones.
    #[inline(always)]
    pub fn sift<S: Simd>(&self, simd: S, text: &Batch, chunks: &[Span], unseen: &mut List<Span>) {
        let (slots, mut unseen) = (&*self.slots, unseen.writer(chunks.len()));
        for group in chunks.chunks(GROUP) {
            let mut absent = 0u64;
            for &chunk in group.iter().rev() {
                let (own, place) = short_entry(simd, text, chunk);
                absent =
                    absent * 2 + u64::from(own.simd_eq(u8x32::from_slice(simd, &slots[place].0)).any_false());
            }
            while absent != 0 {
                unseen.push(group[absent.trailing_zeros() as usize]);
                absent &= absent - 1;
            }
        }
    }

    /// Takes in the short chunks, and writes out those that are new, each with a zero after it.
    /// Moves the long ones to the front, and says how many they are.
    #[inline(always)]
    pub fn admit<S: Simd>(
        &mut self,
        simd: S,
        text: &Batch,
        chunks: &mut [Span],
        out: &mut Writer<'_, u8>,
    ) -> usize {
        let (mut filled, mut with_identifiers) =
            (self.filled.writer(chunks.len()), self.with_identifiers.writer(chunks.len()));
        let (slots, mut long) = (&mut *self.slots, 0);
        for at in 0..chunks.len() {
            let chunk @ [start, end] = chunks[at];
            let length = usize::from(end - start);
            if length > SHORT_BYTES_MAX {
                chunks[long] = chunk;
                long += 1;
                continue;
            }
            let (own, place) = short_entry(simd, text, chunk);
            // It may have come earlier in the same batch.
            let is_new = own.simd_eq(u8x32::from_slice(simd, &slots[place].0)).any_false();
            own.store_slice(&mut slots[place].0);
            filled.push(place as u16);
            // Folding can lengthen a letter that is beyond ASCII.
            let is_ascii = own.simd_ge(0x80).to_bitmask() == 0;
            if length >= IDENTIFIER_BYTES_MIN[0] || !is_ascii {
                let (digits, letters) = ((own - b'0').simd_le(9), ((own | 0x20) - b'a').simd_le(25));
                let may_hold_one = !is_ascii | may_hold_identifier(digits.to_bitmask(), letters.to_bitmask());
                with_identifiers.push_if(may_hold_one, place as u16);
            }
            out.push_first(select_unpredictable(is_new, length + 1, 0), own.as_slice());
        }
        long
    }

    pub fn forget_identifiers(&mut self) {
        forget(&mut self.slots[..], &mut self.with_identifiers);
    }

    pub fn forget_all(&mut self) {
        forget(&mut self.slots[..], &mut self.filled);
        self.with_identifiers.clear();
    }
}

fn forget<T: Copy + Default>(slots: &mut [T], places: &mut List<u16>) {
    if places.len() < slots.len() {
        places.iter().for_each(|&place| slots[usize::from(place)] = T::default());
    } else {
        slots.fill(T::default());
    }
    places.clear();
}

pub struct SeenLong {
    /// Where in `text` the chunk starts, or zero. One that is out of date finds another chunk or none.
    slots: Box<[u32; 1 << LONG_SLOT_BITS]>,
    /// A newline stands on both sides of every chunk.
    text: Vec<u8>,
    with_identifiers: List<u16>,
}

impl Default for SeenLong {
    fn default() -> Self {
        Self {
            slots: Box::new([0; 1 << LONG_SLOT_BITS]),
            text: Vec::new(),
            with_identifiers: List::default(),
        }
    }
}

impl SeenLong {
    /// Takes in the chunk, and writes it out with a newline if it is new.
    #[inline(always)]
    pub fn admit<S: Simd>(&mut self, simd: S, text: &Batch, span: Range<usize>, out: &mut Writer<'_, u8>) {
        let chunk = &text[span.clone()];
        let fold =
            |at: usize| (0..4).fold(0u64, |sum, word| sum.rotate_left(13) ^ word_at(chunk, at + 8 * word));
        let place = place(fold(0).wrapping_add(fold(chunk.len() - 32).rotate_left(7)), LONG_SLOT_BITS);
        let before = (self.slots[place] as usize).wrapping_sub(1);
        let held = self.text.get(before..).and_then(|rest| rest.get(..chunk.len() + 2));
        if matches!(held, Some([b'\n', held @ .., b'\n']) if held == chunk) {
            return;
        }
        if self.text.len() + chunk.len() >= LONG_TEXT_BYTES_MAX {
            self.forget_all();
        }
        self.text.push(b'\n');
        self.slots[place] = self.text.len() as u32;
        self.text.extend_from_slice(chunk);
        self.text.push(b'\n');
        out.push_first(chunk.len(), chunk);
        out.push(b'\n');

        let mut has_identifier = false;
        for at in span.clone().step_by(STRIDE - IDENTIFIER_BYTES_MIN[1]) {
            let (stride, own) = (Stride::at(simd, text, at), below(span.end - at));
            let letters = Stride(stride.0 | 0x20).within(b'a', b'z');
            has_identifier |= (stride.beyond_ascii() & own != 0)
                | may_hold_identifier(stride.digits() & own, letters & own);
        }
        self.with_identifiers.writer(1).push_if(has_identifier, place as u16);
    }

    pub fn forget_identifiers(&mut self) {
        forget(&mut self.slots[..], &mut self.with_identifiers);
    }

    pub fn forget_all(&mut self) {
        self.text.clear();
        self.with_identifiers.clear();
    }
}

//! A list that is filled without branching on what goes in.
//!
//! Whether a token is a word, a number or a repeat follows no pattern, and a wrong guess costs the processor as
//! much as several tokens. So every candidate is written, and the length moves on only for those that count.

use std::ops::{Add, Deref, DerefMut, Range};

use fearless_simd::{mask8x64, prelude::*, u8x64};

use super::text::STRIDE;

/// Room for more is given back, so that one huge record does not burden a thread for good.
const KEPT_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct List<T> {
    /// Anything may stand after the first `length`.
    items: Vec<T>,
    length: usize,
}

pub struct Writer<'a, T> {
    items: &'a mut [T],
    length: usize,
    list_length: &'a mut usize,
}

impl<T: Copy + Default> List<T> {
    #[inline(always)]
    pub fn clear(&mut self) {
        self.length = 0;
        if size_of_val(&self.items[..]) > KEPT_BYTES_MAX {
            self.items = Vec::new();
        }
    }

    /// For up to `most` more items.
    #[inline(always)]
    pub fn writer(&mut self, most: usize) -> Writer<'_, T> {
        if self.items.len() <= self.length + most {
            self.items.resize(self.length + most + 1, T::default());
        }
        Writer { items: &mut self.items, length: self.length, list_length: &mut self.length }
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) {
        self.writer(1).push(item);
    }
}

impl<T> Deref for List<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.items[..self.length]
    }
}

impl<T> DerefMut for List<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[..self.length]
    }
}

impl<T: Copy> Writer<'_, T> {
    #[inline(always)]
    pub fn push(&mut self, item: T) {
        self.push_if(true, item);
    }

    #[inline(always)]
    pub fn push_if(&mut self, wanted: bool, item: T) {
        self.items[self.length] = item;
        self.length += usize::from(wanted);
    }

    /// Needs room for all the items, and keeps the first `count`.
    #[inline(always)]
    pub fn push_first(&mut self, count: usize, items: &[T]) {
        self.items[self.length..][..items.len()].copy_from_slice(items);
        self.length += count;
    }
}

/// A place in a text.
pub trait Position: Copy + Add<Output = Self> + From<u8> {
    fn new(at: usize) -> Self;
}

impl Position for u16 {
    #[inline(always)]
    fn new(at: usize) -> Self {
        at as Self
    }
}

impl Position for u32 {
    #[inline(always)]
    fn new(at: usize) -> Self {
        at as Self
    }
}

impl<P: Position> Writer<'_, P> {
    /// Adds the position of each bit to `base`. Needs room for a stride.
    ///
    /// Unlike the parsers' `write_positions` it is made for dense bits, where a table takes fewer instructions.
    #[inline(always)]
    pub fn push_bits<S: Simd>(&mut self, simd: S, bits: u64, base: usize) {
        let (out, count) = (&mut self.items[self.length..][..STRIDE], bits.count_ones() as usize);
        self.length += count;
        // Several at a time, wanted or not, is quicker than a loop whose end cannot be predicted.
        if S::u8s::LEN == STRIDE {
            let offsets = u8x64::from_fn(simd, |at| at as u8).compress(mask8x64::from_bitmask(simd, bits));
            let mut put =
                |half: Range<usize>| half.for_each(|at| out[at] = P::new(base) + offsets[at].into());
            put(0..STRIDE / 2);
            if count > STRIDE / 2 {
                put(STRIDE / 2..STRIDE);
            }
            return;
        }
        let (mut written, mut bases) = (0, [P::new(base); 8]);
        for byte in bits.to_le_bytes() {
            let offsets = &BITS_OF_BYTE[usize::from(byte)];
            let group: &mut [P; 8] = out[written..].first_chunk_mut().expect("eight are left");
            *group = std::array::from_fn(|at| bases[at] + offsets[at].into());
            bases = bases.map(|base| base + P::new(8));
            written += byte.count_ones() as usize;
        }
    }
}

/// The positions of each byte's bits.
static BITS_OF_BYTE: [[u8; 8]; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0);
    while at < 256 * 8 {
        let (byte, bit) = (at / 8, at % 8);
        if byte >> bit & 1 == 1 {
            table[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
        }
        at += 1;
    }
    table
};

impl<T> Drop for Writer<'_, T> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.list_length = self.length;
    }
}

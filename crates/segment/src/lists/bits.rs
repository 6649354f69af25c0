//! Bit streams, lowest bit first, and the integer codes built on them.
//!
//! These count leading zeros and shift by varying amounts all the time, which only newer processors do in one
//! instruction. So the loops that use them are compiled for each kind of processor with `dispatch!`.

use std::hint::select_unpredictable;

/// The most bits that one unaligned 64-bit access is sure to reach.
const STEP: u32 = 56;
/// A Rice quotient this large is spelled out, so that one outlier cannot cost thousands of bits.
const RICE_ESCAPE: u32 = 12;

#[inline(always)]
fn low_bits(width: u32) -> u64 {
    (1 << width) - 1
}

/// How many of the values below `limit` have the shorter length in the truncated binary code.
#[inline(always)]
pub fn short_codes(limit: u32) -> u64 {
    (2 << limit.ilog2()) - u64::from(limit)
}

#[derive(Default)]
pub struct BitWriter {
    /// Longer than what is written, so that every write is one 8-byte store.
    buffer: Vec<u8>,
    bits: usize,
    /// The last, incomplete byte.
    partial: u64,
}

impl BitWriter {
    pub fn bits(&self) -> usize {
        self.bits
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.bits.div_ceil(8)]
    }

    pub fn clear(&mut self) {
        (self.bits, self.partial) = (0, 0);
    }

    /// `value` must fit in `width` bits, which is at most 56.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        debug_assert!(width <= STEP && value >> width == 0);
        let (at, used) = (self.bits / 8, (self.bits % 8) as u32);
        if self.buffer.len() < at + 8 {
            self.grow();
        }
        let word = self.partial | value << used;
        self.buffer[at..at + 8].copy_from_slice(&word.to_le_bytes());
        self.partial = word >> ((used + width) & !7);
        self.bits += width as usize;
    }

    #[cold]
    fn grow(&mut self) {
        self.buffer.resize(self.buffer.len() * 2 + 64, 0);
    }

    #[inline(always)]
    pub fn put_wide(&mut self, mut value: u128, mut width: u32) {
        while width > STEP {
            self.put(value as u64 & low_bits(STEP), STEP);
            (value, width) = (value >> STEP, width - STEP);
        }
        self.put(value as u64, width);
    }

    /// Elias's gamma code, for a value from 1.
    #[inline(always)]
    pub fn put_gamma(&mut self, value: u32) {
        let width = value.ilog2();
        let rest = u64::from(value) & low_bits(width);
        if 2 * width < STEP {
            self.put((rest << 1 | 1) << width, 2 * width + 1);
        } else {
            self.put(1 << width, width + 1);
            self.put(rest, width);
        }
    }

    /// The truncated binary code for a value below `limit`: no bits at all if there is no choice.
    #[inline(always)]
    pub fn put_below(&mut self, value: u32, limit: u32) {
        let width = limit.ilog2();
        let (value, short_codes) = (u64::from(value), short_codes(limit));
        let long = value >= short_codes;
        let spread = value + short_codes;
        let code = select_unpredictable(long, spread >> 1 | (spread & 1) << width, value);
        self.put(code, width + u32::from(long));
    }

    #[inline(always)]
    pub fn put_rice(&mut self, value: u128, width: u32) {
        match u64::try_from(value) {
            Ok(value) if width <= STEP - RICE_ESCAPE && value >> width < RICE_ESCAPE.into() => {
                let quotient = (value >> width) as u32;
                self.put(((value & low_bits(width)) << 1 | 1) << quotient, quotient + 1 + width);
            }
            _ => self.put_long_rice(value, width),
        }
    }

    fn put_long_rice(&mut self, value: u128, width: u32) {
        let quotient = value >> width;
        if quotient >= RICE_ESCAPE.into() {
            let digits = value.ilog2();
            self.put(u64::from(digits) << RICE_ESCAPE, RICE_ESCAPE + 7);
            self.put_wide(value ^ 1 << digits, digits);
        } else {
            self.put(1 << quotient, quotient as u32 + 1);
            self.put_wide(value ^ quotient << width, width);
        }
    }

    #[inline(always)]
    pub fn append(&mut self, other: &Self) {
        let mut reader = BitReader::new(&other.buffer, 0);
        while reader.position < other.bits {
            let width = (other.bits - reader.position).min(STEP as usize) as u32;
            self.put(reader.take(width), width);
        }
    }
}

/// Reads zeros past the end, so decoders check [`BitReader::overran`] once instead of at every step.
#[derive(Clone, Copy)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    pub position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8], position: usize) -> Self {
        Self { bytes, position }
    }

    pub fn overran(&self) -> bool {
        self.position > self.bytes.len() * 8
    }

    pub fn left(&self) -> usize {
        (self.bytes.len() * 8).saturating_sub(self.position)
    }

    #[inline(always)]
    fn peek(&self) -> u64 {
        let at = self.position / 8;
        let word = match self.bytes.get(at..at + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("eight bytes")),
            None => Self::tail(self.bytes, at),
        };
        word >> (self.position % 8)
    }

    #[cold]
    fn tail(bytes: &[u8], at: usize) -> u64 {
        bytes.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }

    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u64 {
        let value = self.peek() & low_bits(width);
        self.position += width as usize;
        value
    }

    #[inline(always)]
    pub fn take_wide(&mut self, width: u32) -> u128 {
        let (mut value, mut done) = (0, 0);
        while width - done > STEP {
            value |= u128::from(self.take(STEP)) << done;
            done += STEP;
        }
        value | u128::from(self.take(width - done)) << done
    }

    #[inline(always)]
    pub fn take_gamma(&mut self) -> u32 {
        let word = self.peek();
        let width = word.trailing_zeros().min(31);
        self.position += width as usize + 1;
        if 2 * width >= STEP {
            return 1 << width | self.take(width) as u32;
        }
        self.position += width as usize;
        1 << width | (word >> (width + 1) & low_bits(width)) as u32
    }

    /// Below `limit` whatever the bits are.
    #[inline(always)]
    pub fn take_below(&mut self, limit: u32) -> u32 {
        let width = limit.ilog2();
        let short_codes = short_codes(limit);
        let word = self.peek();
        let short = word & low_bits(width);
        let long = short >= short_codes;
        self.position += (width + u32::from(long)) as usize;
        select_unpredictable(long, (short << 1 | word >> width & 1).wrapping_sub(short_codes), short) as u32
    }

    #[inline(always)]
    pub fn take_rice(&mut self, width: u32) -> u128 {
        let word = self.peek();
        let quotient = word.trailing_zeros();
        if quotient < RICE_ESCAPE && width <= STEP - RICE_ESCAPE {
            self.position += (quotient + 1 + width) as usize;
            return (u64::from(quotient) << width | word >> (quotient + 1) & low_bits(width)).into();
        }
        if quotient >= RICE_ESCAPE {
            self.position += RICE_ESCAPE as usize;
            let digits = self.take(7) as u32;
            return 1 << digits | self.take_wide(digits);
        }
        self.position += quotient as usize + 1;
        u128::from(quotient) << width | self.take_wide(width)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_code_reads_back_at_every_size() {
        let mut random = StdRng::seed_from_u64(1);
        let cases: Vec<(u128, u32, u32, u32)> = (0..20_000)
            .map(|_| {
                let limit = (random.random::<u32>() >> random.random_range(0..32)).max(1);
                let wide = random.random::<u128>() >> random.random_range(0..128);
                (wide, random.random_range(0..128), limit, random.random_range(0..limit))
            })
            .collect();
        let (mut writer, mut one) = (BitWriter::default(), BitWriter::default());
        for &(wide, width, limit, below) in &cases {
            one.clear();
            one.put_rice(wide, width);
            one.put_gamma(limit);
            one.put_below(below, limit);
            writer.append(&one);
        }
        let mut reader = BitReader::new(writer.bytes(), 0);
        for &(wide, width, limit, below) in &cases {
            assert_eq!(reader.take_rice(width), wide);
            assert_eq!(reader.take_gamma(), limit);
            assert_eq!(reader.take_below(limit), below);
        }
        assert_eq!(reader.position, writer.bits());
    }
}

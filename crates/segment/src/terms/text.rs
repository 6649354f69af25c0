//! Normalised text and its tokens, read 32 bytes at a time.
//!
//! A token is a maximal run of letters and digits.

use std::ops::Range;

use spoor_query::text::{fold_char, is_word_char};
use wide::u8x16;

/// Text here is followed by this many bytes, the first of them no letter or digit.
pub const PADDING: usize = 32;

/// Appends the text with case folded and a space for all beyond ASCII that is no letter or digit, and then
/// padding. Gives where the text is.
pub fn normalise(text: &[u8], out: &mut Vec<u8>) -> Range<usize> {
    let start = out.len();
    for chunk in text.utf8_chunks() {
        for c in chunk.valid().chars() {
            let c = if c.is_ascii() || is_word_char(c) { fold_char(c) } else { ' ' };
            out.extend_from_slice(c.encode_utf8(&mut [0; 4]).as_bytes());
        }
        out.extend(chunk.invalid().first().map(|_| b' '));
    }
    out.extend([0; PADDING]);
    start..out.len() - PADDING
}

/// A bit for each of 32 bytes of folded text.
#[derive(Clone, Copy)]
pub struct Classes {
    pub digit: u32,
    /// In normalised text, every byte beyond ASCII is part of a letter or digit, and counts as a letter.
    pub letter: u32,
    /// `a` to `f`.
    pub hex_letter: u32,
    pub beyond_ascii: u32,
}

impl Classes {
    #[inline(always)]
    pub fn at(text: &[u8], at: usize) -> Self {
        let bytes = Lanes::at(text, at);
        let beyond_ascii = bytes.top_bits();
        let letter = bytes.within(b'a', b'z') | beyond_ascii;
        Self { digit: bytes.within(b'0', b'9'), letter, hex_letter: bytes.within(b'a', b'f'), beyond_ascii }
    }
}

#[derive(Clone, Copy)]
pub struct Lanes(u8x16, u8x16);

impl Lanes {
    #[inline(always)]
    pub fn at(text: &[u8], at: usize) -> Self {
        let halves = text[at..at + 32].as_chunks::<16>().0;
        Self(u8x16::from_array(halves[0]), u8x16::from_array(halves[1]))
    }

    #[inline(always)]
    fn top_bits(self) -> u32 {
        self.0.to_bitmask() | self.1.to_bitmask() << 16
    }

    #[inline(always)]
    pub fn within(self, first: u8, last: u8) -> u32 {
        let (first, width) = (u8x16::splat(first), u8x16::splat(last - first));
        let (low, high) = (self.0 - first, self.1 - first);
        Self(low.min(width).simd_eq(low), high.min(width).simd_eq(high)).top_bits()
    }

    #[inline(always)]
    pub fn among<const N: usize>(self, bytes: &[u8; N]) -> u32 {
        let mut found = Self(u8x16::splat(0), u8x16::splat(0));
        for &byte in bytes {
            let byte = u8x16::splat(byte);
            found = Self(found.0 | self.0.simd_eq(byte), found.1 | self.1.simd_eq(byte));
        }
        found.top_bits()
    }
}

/// The lowest bits, up to all 32.
#[inline(always)]
pub fn first_bits(count: usize) -> u32 {
    ((1u64 << count.min(32)) - 1) as u32
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    /// All of the padded text that it stands in.
    pub around: &'a [u8],
    pub start: usize,
    pub end: usize,
    pub has_digit: bool,
    pub has_letter: bool,
    /// It has no letter after `f`.
    pub is_hex: bool,
}

impl<'a> Token<'a> {
    #[inline(always)]
    pub fn text(&self) -> &'a [u8] {
        &self.around[self.start..self.end]
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.end - self.start
    }

    /// Its first 16 bytes, and zeros if it is shorter.
    #[inline(always)]
    pub fn beginning(&self) -> u128 {
        let bytes = self.around[self.start..].first_chunk().expect("the text is padded");
        u128::from_le_bytes(*bytes) & u128::MAX >> (128 - 8 * self.len().min(16))
    }
}

/// The tokens in a range of padded, normalised text. The range must cut none.
pub struct Tokens<'a> {
    pub text: &'a [u8],
    pub rest: Range<usize>,
}

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Token<'a>> {
        while !self.rest.is_empty() {
            let (start, mut end) = (self.rest.start, self.rest.start);
            let (mut digit, mut letter, mut late_letter) = (0, 0, 0);
            loop {
                let classes = Classes::at(self.text, end);
                let length = (classes.digit | classes.letter).trailing_ones() as usize;
                let own = first_bits(length);
                digit |= classes.digit & own;
                letter |= classes.letter & own;
                late_letter |= classes.letter & !classes.hex_letter & own;
                end += length;
                if length < 32 {
                    break;
                }
            }
            self.rest.start = end + 1;
            if end > start {
                let (has_digit, has_letter, is_hex) = (digit != 0, letter != 0, late_letter == 0);
                return Some(Token { around: self.text, start, end, has_digit, has_letter, is_hex });
            }
        }
        None
    }
}

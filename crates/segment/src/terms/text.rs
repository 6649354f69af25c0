//! Normalised text and its tokens.
//!
//! A token is a maximal run of letters and digits.

use std::ops::{BitAnd, Range, Shr};

use fearless_simd::{prelude::*, u8x64};
use spoor_query::text::{char_at, fold_char, is_joining};

/// Text is classified this many bytes at a time, as a bit for each.
pub const STRIDE: usize = spoor_records::vector::CHUNK;
/// Text here is followed by this many bytes, none of them a letter or digit.
pub const PADDING: usize = 2 * STRIDE;

/// It joins no tokens, as a space would.
const BLANK: u8 = b'\n';

/// Appends the text with case folded and a blank for all after `z` that is no joining letter or digit, and then
/// padding. Gives where the text is.
pub fn normalise(text: &[u8], out: &mut Vec<u8>) -> Range<usize> {
    normalise_by(is_joining, text, out)
}

pub fn normalise_by(is_word_char: impl Fn(char) -> bool, mut text: &[u8], out: &mut Vec<u8>) -> Range<usize> {
    let start = out.len();
    while !text.is_empty() {
        let groups = text.as_chunks::<16>().0.iter().take_while(|group| group.is_ascii()).count();
        let ascii = 16 * groups + text[16 * groups..].iter().take_while(|byte| byte.is_ascii()).count();
        out.extend(
            text[..ascii].iter().map(|&byte| if byte > b'z' { BLANK } else { byte.to_ascii_lowercase() }),
        );
        text = &text[ascii..];
        if !text.is_empty() {
            let next = char_at(text, 0);
            let folded = next.filter(|&c| is_word_char(c)).map_or(BLANK.into(), fold_char);
            out.extend_from_slice(folded.encode_utf8(&mut [0; 4]).as_bytes());
            text = &text[next.map_or(1, char::len_utf8)..];
        }
    }
    out.extend([0; PADDING]);
    start..out.len() - PADDING
}

/// In normalised text, every byte after `z` is part of a letter or digit, and counts as a letter.
#[inline(always)]
pub fn is_word(byte: u8) -> bool {
    byte.is_ascii_digit() | (byte >= b'a')
}

#[derive(Clone, Copy)]
pub struct Stride<S: Simd>(pub u8x64<S>);

impl<S: Simd> Stride<S> {
    #[inline(always)]
    pub fn at(simd: S, text: &[u8], at: usize) -> Self {
        Self(u8x64::from_slice(simd, &text[at..at + STRIDE]))
    }

    #[inline(always)]
    pub fn within(self, first: u8, last: u8) -> u64 {
        (self.0 - first).simd_le(last - first).to_bitmask()
    }

    #[inline(always)]
    pub fn digits(self) -> u64 {
        self.within(b'0', b'9')
    }

    /// Of normalised text, as in [`is_word`].
    #[inline(always)]
    pub fn letters(self) -> u64 {
        self.0.simd_ge(b'a').to_bitmask()
    }

    /// Those that are not hex.
    #[inline(always)]
    pub fn late_letters(self) -> u64 {
        self.0.simd_ge(b'g').to_bitmask()
    }
}

/// The bits at which `length` set bits in a row begin.
#[inline(always)]
pub fn runs_of<B: Copy + BitAnd<Output = B> + Shr<u32, Output = B>>(length: usize, bits: B) -> B {
    let doubled = (0..length.ilog2()).fold(bits, |runs, step| runs & runs >> (1u32 << step));
    doubled & doubled >> (length as u32 - (1 << length.ilog2()))
}

/// All that most rules need to know of a token.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub length: usize,
    pub starts_with_digit: bool,
    pub has_digit: bool,
    pub has_letter: bool,
    /// As random tokens do, and names with a number after them do not.
    pub has_letter_after_digit: bool,
    /// It has no letter after `f`.
    pub is_hex: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    /// All of the padded text that it stands in.
    pub around: &'a [u8],
    pub start: usize,
    pub end: usize,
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
    pub fn beginning(&self) -> [u64; 2] {
        const KEEP: [[u64; 2]; 17] = {
            let (mut masks, mut length) = ([[0; 2]; 17], 1);
            while length <= 16 {
                let mask = u128::MAX >> (128 - 8 * length);
                masks[length] = [mask as u64, (mask >> 64) as u64];
                length += 1;
            }
            masks
        };
        let (words, keep) = (self.around[self.start..][..16].as_chunks().0, &KEEP[self.len().min(16)]);
        [u64::from_le_bytes(words[0]) & keep[0], u64::from_le_bytes(words[1]) & keep[1]]
    }

    pub fn shape(&self) -> Shape {
        let text = self.text();
        Shape {
            length: text.len(),
            starts_with_digit: text[0].is_ascii_digit(),
            has_digit: text.iter().any(u8::is_ascii_digit),
            has_letter: !text.iter().all(u8::is_ascii_digit),
            has_letter_after_digit: text
                .array_windows()
                .any(|[a, b]| a.is_ascii_digit() && !b.is_ascii_digit()),
            is_hex: text.iter().all(u8::is_ascii_hexdigit),
        }
    }
}

/// The tokens of padded, normalised text, one by one.
pub fn tokens(text: &[u8]) -> impl Iterator<Item = Token<'_>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + text[end..].iter().position(|&byte| is_word(byte))?;
        end = start + text[start..].iter().take_while(|&&byte| is_word(byte)).count();
        Some(Token { around: text, start, end })
    })
}

//! The terms that find part of a token. They need no token boundaries, so any range of normalised text will do.

use std::ops::Range;

use fearless_simd::prelude::*;
use spoor_records::vector::below;

use super::SHORT_TERM_BITS;
use super::list::List;
use super::rules::{Kind, term};
use super::text::{STRIDE, Stride, runs_of};

const GRAM_BYTES: usize = 4;
/// A token that gave samples is found by any this many letters in a row.
const SAMPLE_WINDOW: usize = 7;
const BRIDGE_BYTES: usize = 6;

/// Appends a term for each run of four letters.
#[inline(always)]
pub fn add_grams<S: Simd>(simd: S, text: &[u8], range: Range<usize>, terms: &mut List<u32>) {
    let first = terms.len();
    find(
        simd,
        text,
        range,
        GRAM_BYTES,
        terms,
        #[inline(always)]
        |stride| {
            let inside_a_character = stride.within(0x80, 0xbf);
            letter_runs(stride, GRAM_BYTES) & !inside_a_character
        },
    );
    // In two loops, so that the second is vectorised.
    for position in &mut terms[first..] {
        *position = gram_at(text, *position as usize);
    }
    for gram in &mut terms[first..] {
        *gram = gram_term(*gram);
    }
}

/// Appends a minimiser of each window of letters: the one of its grams with the least hash.
/// Neighbouring windows mostly agree, so there are far fewer distinct ones than grams.
#[inline(always)]
pub fn add_samples<S: Simd>(
    simd: S,
    text: &[u8],
    range: Range<usize>,
    scratch: &mut List<u32>,
    terms: &mut List<u64>,
) {
    scratch.clear();
    find(
        simd,
        text,
        range,
        SAMPLE_WINDOW,
        scratch,
        #[inline(always)]
        |stride| letter_runs(stride, SAMPLE_WINDOW),
    );
    let mut terms = terms.writer(scratch.len());
    for &at in scratch.iter() {
        let mut least = u32::MAX;
        for offset in 0..=SAMPLE_WINDOW - GRAM_BYTES {
            least = least.min(gram_at(text, at as usize + offset).wrapping_mul(0x9e37_79b1));
        }
        terms.push(term(Kind::Sample, least.into()));
    }
}

/// Appends a term for each slash with two letters before it and three after. It ties the end of one name in a
/// path to the start of the next, as in `*\Temp\evil*`.
#[inline(always)]
pub fn add_bridges<S: Simd>(
    simd: S,
    text: &[u8],
    range: Range<usize>,
    scratch: &mut List<u32>,
    terms: &mut List<u64>,
) {
    scratch.clear();
    find(
        simd,
        text,
        range,
        BRIDGE_BYTES,
        scratch,
        #[inline(always)]
        |stride| {
            let (letters, slashes) =
                (stride.letters(), stride.within(b'/', b'/') | stride.within(b'\\', b'\\'));
            runs_of(2, letters) & slashes >> 2 & runs_of(3, letters) >> 3
        },
    );
    let mut terms = terms.writer(scratch.len());
    for &at in scratch.iter() {
        let [a, b, _, c, d, e] = *text[at as usize..].first_chunk().expect("the text is padded");
        terms.push(term(Kind::Bridge, u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])));
    }
}

/// Appends where a pattern of `length` bytes starts in the range. Strides overlap, so that each is whole in one.
#[inline(always)]
fn find<S: Simd>(
    simd: S,
    text: &[u8],
    range: Range<usize>,
    length: usize,
    positions: &mut List<u32>,
    starts_in: impl Fn(Stride<S>) -> u64,
) {
    let (step, end) = (STRIDE - length + 1, (range.end + 1).saturating_sub(length));
    let mut positions = positions.writer(range.len() + STRIDE);
    for at in (range.start..end).step_by(step) {
        let starts = starts_in(Stride::at(simd, text, at)) & below(end - at);
        if starts != 0 {
            positions.push_bits(simd, starts, at);
        }
    }
}

/// Runs of `a` to `f` alone are left out, as any block with hashes has them all.
#[inline(always)]
fn letter_runs<S: Simd>(stride: Stride<S>, length: usize) -> u64 {
    runs_of(length, stride.letters()) & !runs_of(length, !stride.late_letters())
}

#[inline(always)]
fn gram_at(text: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(text[at..at + GRAM_BYTES].try_into().expect("the length is right"))
}

/// No two grams of ASCII letters have the same.
#[inline(always)]
fn gram_term(gram: u32) -> u32 {
    let pairs = gram & 0x001f_001f | gram >> 3 & 0x03e0_03e0;
    let letters = pairs & 0x3ff | pairs >> 6 & 0xf_fc00;
    let beyond_ascii = ((gram ^ 0x6060_6060) & 0xe0e0_e0e0).wrapping_mul(0x85eb_ca6b) >> 12;
    ((letters ^ beyond_ascii).wrapping_mul(0x9e377 << 2) % (1 << SHORT_TERM_BITS)) | 2
}

//! Tokens, and the terms that are made of them.
//!
//! A token is a maximal run of letters and digits. All that this file decides about one follows from its
//! folded text, so a query decides the same.

use spoor_query::text::{fold_char, is_word_char};
use xxhash_rust::xxh3::xxh3_64;

use super::TERM_BITS;

pub const DIGIT: u8 = 1;
/// `a` to `f`.
pub const HEX_LETTER: u8 = 2;
/// Any other letter, and any byte of a letter or digit beyond ASCII.
pub const OTHER_LETTER: u8 = 4;
pub const LETTER: u8 = HEX_LETTER | OTHER_LETTER;

/// Joined tokens are indexed together, so they must be in one chunk.
pub const JOINERS: &[u8] = b".-_@\\/";
pub const CHAIN_TOKENS_MAX: usize = 4;
pub const GRAM_BYTES: usize = 4;
/// A random-looking token is found by any this many letters in a row.
pub const SAMPLE_WINDOW: usize = 7;
const SAMPLE_BYTES: usize = 4;
pub const HEAD_BYTES: usize = 4;
/// Shorter hex tokens are the groups of UUIDs and the like, whose beginnings nobody searches for.
pub const HEX_HEAD_TOKEN_BYTES: usize = 13;
/// Tokens such as a UUID's first group share this many terms, which halves what each costs.
const COARSE_BITS: u32 = 20;

pub static CLASS: [u8; 256] = {
    let mut classes = [0; 256];
    let mut byte = 0;
    while byte < 256 {
        classes[byte] = match (byte as u8).to_ascii_lowercase() {
            b'0'..=b'9' => DIGIT,
            b'a'..=b'f' => HEX_LETTER,
            b'g'..=b'z' | 0x80.. => OTHER_LETTER,
            _ => 0,
        };
        byte += 1;
    }
    classes
};

/// Appends the text with case folded, and a space for all beyond ASCII that is no letter or digit.
pub fn normalise(text: &[u8], out: &mut Vec<u8>) {
    for chunk in text.utf8_chunks() {
        for c in chunk.valid().chars() {
            let c = if c.is_ascii() || is_word_char(c) { fold_char(c) } else { ' ' };
            out.extend_from_slice(c.encode_utf8(&mut [0; 4]).as_bytes());
        }
        out.extend(chunk.invalid().first().map(|_| b' '));
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub text: &'a [u8],
    pub start: usize,
    /// The union of its bytes' classes.
    pub classes: u8,
}

/// The tokens of normalised text.
#[inline(always)]
pub fn tokens(text: &[u8]) -> impl Iterator<Item = Token<'_>> {
    let mut at = 0;
    std::iter::from_fn(move || {
        while CLASS[*text.get(at)? as usize] == 0 {
            at += 1;
        }
        let (start, mut classes) = (at, 0);
        while let Some(class @ 1..) = text.get(at).map(|&byte| CLASS[byte as usize]) {
            classes |= class;
            at += 1;
        }
        Some(Token { text: &text[start..at], start, classes })
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// So few tokens are like it that most blocks of some source would hold it.
    LeftOut,
    Coarse,
    Whole,
}

impl Token<'_> {
    #[inline(always)]
    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    #[inline(always)]
    pub fn is_hex(&self) -> bool {
        self.classes & OTHER_LETTER == 0
    }

    #[inline(always)]
    pub fn treatment(&self) -> Treatment {
        let with_digit = self.classes & DIGIT != 0;
        match self.text.len() {
            ..=1 => Treatment::LeftOut,
            ..=5 if self.classes == DIGIT => Treatment::LeftOut,
            ..=4 if with_digit && self.is_hex() => Treatment::LeftOut,
            // The ends of timestamps: `26t16` and `971z`.
            5 if matches!(self.text, [b'0'..=b'3', b'0'..=b'9', b't', b'0'..=b'2', b'0'..=b'9']) => {
                Treatment::LeftOut
            }
            3..=4 if self.is_zulu_number() => Treatment::LeftOut,
            ..=9 if with_digit && self.is_hex() => Treatment::Coarse,
            _ => Treatment::Whole,
        }
    }

    #[inline(always)]
    fn is_zulu_number(&self) -> bool {
        matches!(self.text, [digits @ .., b'z'] if digits.iter().all(u8::is_ascii_digit))
    }

    /// Whether it reads like the fraction of a second, which is new in every line and never searched for.
    /// After a digit and a dot, such a token gives only [`fraction_term`].
    #[inline(always)]
    pub fn may_be_fraction(&self) -> bool {
        (5..=10).contains(&self.text.len())
            && (self.classes == DIGIT && self.text.len() < 10 || self.is_zulu_number())
    }

    /// Whether it takes part in chains. Numbers and identifiers need no neighbour to be rare.
    #[inline(always)]
    pub fn is_wordy(&self) -> bool {
        match self.classes & DIGIT {
            0 => self.text.len() <= 24,
            _ => !self.is_hex() && self.text.len() <= 12 && !self.text[0].is_ascii_digit(),
        }
    }

    #[inline(always)]
    pub fn hash(&self) -> u64 {
        xxh3_64(self.text)
    }

    /// Its own term, unless it is left out.
    #[inline(always)]
    pub fn term(&self, hash: u64) -> Option<u64> {
        match self.treatment() {
            Treatment::LeftOut => None,
            Treatment::Coarse => Some(term(Kind::Coarse, hash >> (64 - COARSE_BITS))),
            Treatment::Whole => Some(hash >> (64 - TERM_BITS)),
        }
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Coarse = 1,
    Chain,
    Gram,
    Sample,
    Head,
    Bridge,
    Fraction,
    Noise,
}

#[inline(always)]
fn mix(value: u64) -> u64 {
    let once = (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (once ^ once >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

#[inline(always)]
fn term(kind: Kind, value: u64) -> u64 {
    mix(value ^ (kind as u64) << 56) >> (64 - TERM_BITS)
}

#[inline(always)]
fn packed(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// The block has a token that looks random, and so gave samples in place of grams.
pub fn noise_term() -> u64 {
    term(Kind::Noise, 0)
}

pub fn fraction_term(token: &Token<'_>) -> u64 {
    term(Kind::Fraction, token.text.len() as u64)
}

/// The token must have at least [`HEAD_BYTES`].
#[inline(always)]
pub fn head_term(token: &Token<'_>) -> u64 {
    term(Kind::Head, packed(&token.text[..HEAD_BYTES]))
}

/// The last few wordy tokens in a row with one joiner between each and the next.
#[derive(Default)]
pub struct Chain {
    /// The latest first.
    hashes: [u64; CHAIN_TOKENS_MAX],
    length: usize,
    end: usize,
}

impl Chain {
    /// Takes each wordy token in turn, and reports the terms that end with it, with how many tokens each has.
    ///
    /// Any joiner makes a pair. A dot makes longer terms too, so that the name of a domain is one term even
    /// if every pair of its words is common. Slashes make none: paths are too varied.
    #[inline(always)]
    pub fn push(&mut self, text: &[u8], token: &Token<'_>, hash: u64, mut report: impl FnMut(usize, u64)) {
        let joiner = if self.length > 0 && token.start == self.end + 1 { text[self.end] } else { b' ' };
        let (joined, longest) = match joiner {
            b'.' => (self.length, CHAIN_TOKENS_MAX),
            b'-' | b'_' | b'@' => (self.length, 2),
            _ => (0, 1),
        };
        let [first, second, third, _] = self.hashes;
        self.hashes = [hash, first, second, third];
        (self.length, self.end) = ((joined + 1).min(CHAIN_TOKENS_MAX), token.end());
        let mut combined = hash;
        for earlier in 1..self.length.min(longest) {
            combined = mix(combined).wrapping_add(self.hashes[earlier]);
            report(earlier + 1, term(Kind::Chain, combined));
        }
    }
}

/// Reports the term of each run of four letters in a token, or in part of one.
///
/// Runs of `a` to `f` alone are left out, since any block with hashes has them all.
#[inline(always)]
pub fn grams(token: &[u8], mut report: impl FnMut(u64)) {
    for gram in token.array_windows::<GRAM_BYTES>() {
        let classes = gram.iter().fold(0, |classes, &byte| classes | CLASS[byte as usize]);
        let starts_inside_a_character = (0x80..0xc0).contains(&gram[0]);
        if classes & (DIGIT | OTHER_LETTER) == OTHER_LETTER && !starts_inside_a_character {
            report(term(Kind::Gram, u32::from_le_bytes(*gram).into()));
        }
    }
}

/// Reports a minimiser of each window of seven letters: the one of its grams with the least term.
/// Neighbouring windows mostly agree, so there are far fewer of these than grams.
#[inline(always)]
pub fn samples(token: &[u8], mut report: impl FnMut(u64)) {
    let (mut letters, mut gram, mut reported) = (0, 0u64, u64::MAX);
    let mut recent = [0; SAMPLE_WINDOW - SAMPLE_BYTES + 1];
    for (at, &byte) in token.iter().enumerate() {
        letters = if byte.is_ascii_digit() { 0 } else { letters + 1 };
        gram = (gram << 8 | u64::from(byte)) & ((1 << (8 * SAMPLE_BYTES)) - 1);
        recent[at % recent.len()] = term(Kind::Sample, gram);
        let least = recent.into_iter().fold(u64::MAX, u64::min);
        if letters >= SAMPLE_WINDOW && least != reported {
            reported = least;
            // The least of several is not spread evenly, as terms must be.
            report(term(Kind::Sample, least));
        }
    }
}

/// The term for the slash before a token: two letters before it and three after. It ties the end of one
/// name in a path to the start of the next, as in `*\Temp\evil*`.
#[inline(always)]
pub fn bridge_term(text: &[u8], token: &Token<'_>) -> Option<u64> {
    let &[a, b, b'\\' | b'/', c, d, e] = text.get(token.start.checked_sub(3)?..token.start + 3)? else {
        return None;
    };
    let letters = [a, b, c, d, e];
    letters
        .iter()
        .all(|&byte| CLASS[byte as usize] & LETTER != 0)
        .then(|| term(Kind::Bridge, packed(&letters)))
}

//! The terms that are made of tokens. All that is decided here follows from folded text, so a query
//! decides the same.

use xxhash_rust::xxh3::xxh3_64;

use super::text::{Classes, Token, first_bits};
use super::{SHORT_TERM_BITS, TERM_BITS};

/// Joined tokens are indexed together, so they must be in one chunk.
pub const JOINERS: &[u8; 6] = b".-_@\\/";
/// A number with fewer digits gives no term.
pub const DIGITS_MIN: usize = 6;
const CHAIN_TOKENS_MAX: usize = 4;
const GRAM_BYTES: usize = 4;
/// A token that gave samples is found by any this many letters in a row.
const SAMPLE_WINDOW: usize = 7;
/// Shorter hex tokens are the groups of UUIDs and the like, whose beginnings nobody searches for.
const HEX_HEAD_TOKEN_BYTES: usize = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// So few tokens are like it that most blocks of some source would hold it.
    LeftOut,
    /// Tokens such as a UUID's first group share a million terms, which halves what each costs.
    Coarse,
    Whole,
}

impl Token<'_> {
    /// A short number, decimal or hex: it has no term of its own, and is in no chain.
    #[inline(always)]
    pub fn is_short_number(&self) -> bool {
        self.has_digit & self.is_hex & (self.len() < DIGITS_MIN - usize::from(self.has_letter))
    }

    #[inline(always)]
    pub fn treatment(&self) -> Treatment {
        if self.len() == 1 || self.is_short_number() || self.len() <= 5 && self.ends_a_date_or_time() {
            Treatment::LeftOut
        } else if self.has_digit & self.is_hex & (self.len() <= 9) {
            Treatment::Coarse
        } else {
            Treatment::Whole
        }
    }

    /// As `26t16` and `971z` do.
    #[inline(always)]
    fn ends_a_date_or_time(&self) -> bool {
        match self.text() {
            [b'0'..=b'3', b'0'..=b'9', b't', b'0'..=b'2', b'0'..=b'9'] => true,
            [b'0'..=b'9', digits @ .., b'z'] => digits.iter().all(u8::is_ascii_digit),
            _ => false,
        }
    }

    /// Whether it reads like the fraction of a second, which is new in every line and never searched for.
    /// After a digit and a dot, such a token gives only [`fraction_term`].
    #[inline(always)]
    pub fn may_be_fraction(&self) -> bool {
        match self.has_letter {
            false => (DIGITS_MIN..=9).contains(&self.len()),
            true => self.has_digit & (DIGITS_MIN..=10).contains(&self.len()) && self.ends_a_date_or_time(),
        }
    }

    #[inline(always)]
    fn starts_with_digit(&self) -> bool {
        self.around[self.start].is_ascii_digit()
    }

    /// Whether it takes part in chains. Numbers and identifiers need no neighbour to be rare.
    #[inline(always)]
    pub fn is_wordy(&self) -> bool {
        !self.has_digit & (self.len() <= 24) | !self.is_hex & (self.len() <= 12) & !self.starts_with_digit()
    }

    #[inline(always)]
    pub fn hash(&self) -> u64 {
        if self.len() > 16 {
            return xxh3_64(self.text());
        }
        let bytes = self.beginning();
        mix(mix(bytes as u64).wrapping_add((bytes >> 64) as u64))
    }

    /// Its own term, unless it is left out.
    #[inline(always)]
    pub fn term(&self, hash: u64) -> Option<u64> {
        match self.treatment() {
            Treatment::LeftOut => None,
            Treatment::Coarse => Some(coarse_term(hash)),
            Treatment::Whole => Some(hash >> (64 - TERM_BITS)),
        }
    }

    /// The term for its first four bytes. If the start of a token has one, the token has the same.
    #[inline(always)]
    pub fn head_term(&self) -> Option<u64> {
        let is_word = (self.len() >= 4) & !self.is_hex & !self.starts_with_digit();
        (is_word | (self.len() >= HEX_HEAD_TOKEN_BYTES)).then(|| head_term(self.beginning() as u32))
    }

    /// The term for a slash before it: two letters before the slash and three after. It ties the end of one
    /// name in a path to the start of the next, as in `*\Temp\evil*`.
    #[inline(always)]
    pub fn bridge_term(&self) -> Option<u64> {
        let &[a, b, b'\\' | b'/', c, d, e] = &self.around[self.start.checked_sub(3)?..self.start + 3] else {
            return None;
        };
        let letters = Classes::at(self.around, self.start - 3).letter;
        (!letters & 0b111_011 == 0).then(|| term(Kind::Bridge, u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])))
    }

    /// Calls `visit` with the offset of every run of `RUN` letters that is not all from `a` to `f`.
    /// Any block with hashes has all of those.
    #[inline(always)]
    fn each_letter_run<const RUN: usize>(&self, mut visit: impl FnMut(usize)) {
        let step = 32 - RUN + 1;
        let mut at = self.start;
        while at + RUN <= self.end {
            let Classes { letter, hex_letter, .. } = Classes::at(self.around, at);
            let runs = |mask: u32| (1..RUN).fold(mask, |runs, shift| runs & mask >> shift);
            let mut starts = runs(letter & first_bits(self.end - at)) & !runs(hex_letter);
            while starts != 0 {
                visit(at + starts.trailing_zeros() as usize);
                starts &= starts - 1;
            }
            at += step;
        }
    }

    #[inline(always)]
    fn gram_at(&self, at: usize) -> u32 {
        u32::from_le_bytes(*self.around[at..].first_chunk::<GRAM_BYTES>().expect("the text is padded"))
    }

    /// Reports the term of each run of four letters.
    #[inline(always)]
    pub fn grams(&self, terms: &mut Vec<u64>) {
        self.each_letter_run::<GRAM_BYTES>(
            #[inline(always)]
            |at| {
                let starts_inside_a_character = (0x80..0xc0).contains(&self.around[at]);
                if !starts_inside_a_character {
                    terms.push(gram_term(self.gram_at(at)));
                }
            },
        );
    }

    /// Reports a minimiser of each window of letters: the one of its grams with the least hash.
    /// Neighbouring windows mostly agree, so there are far fewer distinct ones than grams.
    #[inline(always)]
    pub fn samples(&self, terms: &mut Vec<u64>) {
        self.each_letter_run::<SAMPLE_WINDOW>(
            #[inline(always)]
            |at| {
                let mut least = u32::MAX;
                for offset in 0..=SAMPLE_WINDOW - GRAM_BYTES {
                    least = least.min(self.gram_at(at + offset).wrapping_mul(0x9e37_79b1));
                }
                terms.push(term(Kind::Sample, least.into()));
            },
        );
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Chain = 1,
    Sample,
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

// The lowest two bits of a short term tell its kind, so that their table is even whatever the mix.

#[inline(always)]
fn coarse_term(hash: u64) -> u64 {
    hash >> (64 - SHORT_TERM_BITS) & !3
}

/// No two grams of ASCII letters have the same.
#[inline(always)]
fn gram_term(gram: u32) -> u64 {
    let pairs = gram & 0x001f_001f | gram >> 3 & 0x03e0_03e0;
    let letters = pairs & 0x3ff | pairs >> 6 & 0xf_fc00;
    let beyond_ascii = ((gram ^ 0x6060_6060) & 0xe0e0_e0e0).wrapping_mul(0x85eb_ca6b) >> 12;
    u64::from(((letters ^ beyond_ascii).wrapping_mul(0x9e377 << 2) % (1 << SHORT_TERM_BITS)) | 2)
}

#[inline(always)]
fn head_term(head: u32) -> u64 {
    mix(head.into()) >> (64 - SHORT_TERM_BITS) | 1
}

/// Some token of the block gave samples in place of grams.
pub fn noise_term() -> u64 {
    term(Kind::Noise, 0)
}

#[inline(always)]
pub fn fraction_term(token: &Token<'_>) -> u64 {
    term(Kind::Fraction, token.len() as u64)
}

/// Set in the term of a chain that `domain()` would match where it stands. The two terms of a chain are
/// neighbours, so one lookup finds either or both, and `not-evil.com` is no candidate for `domain(evil.com)`.
pub const STANDS_ALONE: u64 = 1;

/// The last few wordy tokens in a row with one joiner between each and the next.
#[derive(Default)]
pub struct Chain {
    /// The hash and start of each, the latest first.
    tokens: [(u64, usize); CHAIN_TOKENS_MAX],
    length: usize,
    end: usize,
}

impl Chain {
    /// Takes each wordy token in turn, and reports the terms that end with it, shortest first, each with
    /// where it starts.
    ///
    /// Any joiner makes a pair. A dot makes longer terms too, so that the name of a domain is one term even
    /// if every pair of its words is common. Slashes make none: paths are too varied.
    #[inline(always)]
    pub fn push(&mut self, token: &Token<'_>, hash: u64, mut report: impl FnMut(u64, usize)) {
        let text = token.around;
        let joiner = if self.length > 0 && token.start == self.end + 1 { text[self.end] } else { b' ' };
        let (joined, longest) = match joiner {
            b'.' => (self.length, CHAIN_TOKENS_MAX),
            b'-' | b'_' | b'@' => (self.length, 2),
            _ => (0, 1),
        };
        let [first, second, third, _] = self.tokens;
        self.tokens = [(hash, token.start), first, second, third];
        (self.length, self.end) = ((joined + 1).min(CHAIN_TOKENS_MAX), token.end);

        let is_word = |byte: u8| byte.is_ascii_alphanumeric() | (byte >= 0x80);
        let goes_on = matches!(text[token.end], b'.' | b'-' | b'_') & is_word(text[token.end + 1]);
        let mut combined = hash;
        for &(earlier, start) in &self.tokens[1..self.length.min(longest)] {
            combined = mix(combined).wrapping_add(earlier);
            let alone = !goes_on & !matches!(text.get(start.wrapping_sub(1)), Some(b'-' | b'_'));
            report(term(Kind::Chain, combined) & !STANDS_ALONE | u64::from(alone), start);
        }
    }
}

//! The terms that are made of tokens. All that is decided here follows from folded text, so a query
//! decides the same.

use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64;

use super::SHORT_TERM_BITS;
use super::text::{Shape, Token};
use crate::key::{TAIL_BITS, TERM_BITS};

/// Joined tokens are indexed together, so they must be in one chunk.
pub const JOINERS: &[u8; 6] = b".-_@\\/";
/// A number with fewer digits gives no term.
pub const DIGITS_MIN: usize = 6;
/// No rule here tells longer tokens apart by their length.
pub const LENGTH_JUDGED_MAX: usize = 25;
/// For a token with a digit, and for one without.
const IDENTIFIER_BYTES_MIN: [usize; 2] = [10, 16];
/// Shorter hex tokens are the groups of UUIDs and the like, whose beginnings nobody searches for.
const HEX_HEAD_TOKEN_BYTES: usize = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// So few tokens are like it that most blocks of some source would hold it.
    LeftOut,
    /// There are only some millions like it, so they share a million terms, which halves what each costs.
    Coarse,
    /// As a UUID's first group. A year holds every one, so a key wider than they are would rule out no more.
    ShortId,
    Whole,
}

impl Shape {
    /// Unless the token [`Token::ends_a_date_or_time`].
    pub const fn treatment(self) -> Treatment {
        let is_number = self.has_digit && self.is_hex;
        if self.length == 1 || is_number && self.length < DIGITS_MIN - self.has_letter as usize {
            Treatment::LeftOut
        } else if is_number && self.length <= 6 {
            Treatment::Coarse
        } else if is_number && self.length <= 9 {
            Treatment::ShortId
        } else {
            Treatment::Whole
        }
    }

    /// False if such a token can neither end a date or time nor be a fraction of a second.
    pub const fn may_be_in_time(self) -> bool {
        let is_long_number = !self.has_letter && self.length == DIGITS_MIN;
        self.starts_with_digit && self.length <= 10 && (is_long_number || !self.is_hex)
    }

    /// Whether it is so likely to be rare that even format 3 says in which sections of a block it stands.
    pub const fn is_identifier(self) -> bool {
        self.length >= IDENTIFIER_BYTES_MIN[!self.has_digit as usize]
    }

    /// Whether its first four bytes are a term. If they are for the start of a token, they are for the token.
    pub const fn has_head(self) -> bool {
        self.length >= 4 && !self.is_hex && !self.starts_with_digit || self.length >= HEX_HEAD_TOKEN_BYTES
    }
}

impl Token<'_> {
    pub fn treatment(&self) -> Treatment {
        if self.ends_a_date_or_time() { Treatment::LeftOut } else { self.shape().treatment() }
    }

    /// As `26t16` and `971z` do.
    #[inline(always)]
    pub fn ends_a_date_or_time(&self) -> bool {
        matches!(self.text(), [b'0'..=b'3', b'0'..=b'9', b't', b'0'..=b'2', b'0'..=b'9'])
            || self.ends_a_time()
    }

    /// `7z` does not.
    #[inline(always)]
    pub fn ends_a_time(&self) -> bool {
        self.is_digits_and_zone(2..=4)
    }

    /// Whether it reads like the fraction of a second, which is new in every line and never searched for.
    /// A longer number without a zone is too like an ID to be left out.
    #[inline(always)]
    pub fn may_be_fraction(&self) -> bool {
        self.len() == DIGITS_MIN && self.text().iter().all(u8::is_ascii_digit)
            || self.may_be_fraction_with_zone()
    }

    #[inline(always)]
    pub fn may_be_fraction_with_zone(&self) -> bool {
        self.is_digits_and_zone(5..=9)
    }

    #[inline(always)]
    fn is_digits_and_zone(&self, count: RangeInclusive<usize>) -> bool {
        matches!(self.text(), [digits @ .., b'z'] if count.contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit))
    }

    /// Such a token gives only [`fraction_term`].
    #[inline(always)]
    pub fn is_fraction(&self) -> bool {
        matches!(self.around[..self.start], [.., b'0'..=b'9', b'.']) && self.may_be_fraction()
    }

    #[inline(always)]
    pub fn hash(&self) -> u64 {
        if self.len() > 16 {
            return xxh3_64(self.text());
        }
        hash_of_words(self.beginning())
    }

    /// Its own term, unless it is left out or a short ID.
    pub fn term(&self) -> Option<u64> {
        match self.treatment() {
            Treatment::LeftOut | Treatment::ShortId => None,
            Treatment::Coarse => Some(coarse_term(self.hash()).into()),
            Treatment::Whole => Some(whole_term(self.hash())),
        }
    }

    /// Whether its first four bytes are all letters, and one is past `f`, which makes them a gram.
    #[inline(always)]
    pub fn starts_with_letters(&self) -> bool {
        let head = self.head();
        (head & 0xe0e0_e0e0 == 0x6060_6060) & (head.wrapping_add(0x1919_1919) & 0x8080_8080 != 0)
    }

    #[inline(always)]
    fn head(&self) -> u32 {
        u32::from_le_bytes(*self.around[self.start..].first_chunk().expect("the text is padded"))
    }

    /// A hash has its prefix in place of one, and a word its first gram.
    pub fn has_head(&self) -> bool {
        self.shape().has_head() && self.prefix_term().is_none() && !self.starts_with_letters()
    }

    /// Only if it [`Self::has_head`].
    #[inline(always)]
    pub fn head_term(&self) -> u32 {
        (mix(self.head().into()) >> (64 - SHORT_TERM_BITS)) as u32 & !3 | 1
    }
}

#[derive(Clone, Copy)]
pub enum Kind {
    Chain = 1,
    Sample,
    Bridge,
    Fraction,
    Noise,
    Unspaced,
    List,
    HexSample,
    Unsampled,
    Stray,
    Value,
}

#[inline(always)]
pub fn mix(value: u64) -> u64 {
    let once = (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (once ^ once >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Of up to 16 bytes.
#[inline(always)]
pub fn hash_of_words([low, high]: [u64; 2]) -> u64 {
    mix(mix(low).wrapping_add(high))
}

#[inline(always)]
pub fn term(kind: Kind, value: u64) -> u64 {
    whole_term(mix(value ^ (kind as u64) << 56))
}

#[inline(always)]
pub fn whole_term(hash: u64) -> u64 {
    const SPARE_BITS: u32 = 64 - TERM_BITS;
    let tail = 1 + ((hash % (1 << SPARE_BITS) * ((1 << TAIL_BITS) - 1)) >> SPARE_BITS);
    tail << TERM_BITS | hash >> SPARE_BITS
}

/// The lowest two bits of a short term tell its kind (coarse, head or either gram), so that their table is even
/// whatever the mix.
#[inline(always)]
pub fn coarse_term(hash: u64) -> u32 {
    (hash >> (64 - SHORT_TERM_BITS)) as u32 & !3
}

/// Some token of the block gave samples in place of grams.
pub fn noise_term() -> u64 {
    term(Kind::Noise, 0)
}

#[inline(always)]
pub fn fraction_term(token: &Token<'_>) -> u64 {
    term_of_fractions(token.text().ends_with(b"z"))
}

#[inline(always)]
pub fn term_of_fractions(has_zone: bool) -> u64 {
    term(Kind::Fraction, has_zone.into())
}

/// The key of a token whose treatment is [`Treatment::ShortId`].
#[inline(always)]
pub fn short_id(hash: u64) -> u32 {
    (hash >> u32::BITS) as u32
}

//! Clears from the masks of a text the chunks that would give no term of their own: ports, IPv4 addresses, and seconds
//! with their fractions. They are new in nearly every line, so each would pass through the caches and the emitter.
//!
//! It may leave any of them in, which only costs time.

use fearless_simd::{prelude::*, u64x8};

use super::rules::DIGITS_MIN;
use super::text::runs_of;

/// Eight stretches of 64 bytes, with a bit for each byte.
pub struct Stretches<S: Simd> {
    /// The bytes of chunks.
    pub inside: u64x8<S>,
    /// One if the byte before the stretch is.
    pub was_inside: u64x8<S>,
    pub digits: u64x8<S>,
    /// From 2 on. A gram may take 0 and 1 for letters.
    pub high_digits: u64x8<S>,
    pub dots: u64x8<S>,
    /// Digits, dots and slashes.
    pub numeric: u64x8<S>,
    /// Each `Z`.
    pub zones: u64x8<S>,
}

impl<S: Simd> Stretches<S> {
    /// What is left of `inside`, and a bit for each fraction that was cleared and so owes its block the term of all fractions.
    /// A chunk that is not wholly in its stretch stays, as does a number of over 16 bytes.
    #[inline(always)]
    pub fn sieve(self) -> (u64x8<S>, u64x8<S>) {
        let Self { inside, was_inside, digits, high_digits, dots, numeric, zones } = self;
        let (starts, outside) = (inside & !(inside << 1 | was_inside), !inside);
        // Adding its first bit to a run carries to the bit after it.
        let points = (digits + (starts & digits)) & dots;
        let long_numbers = runs_of(DIGITS_MIN, digits);
        // `21.014404` and `59.952Z`
        let micros = points & long_numbers >> 1 & outside >> (DIGITS_MIN as u32 + 1);
        let has_no_gram = high_digits >> 1 | high_digits >> 2 | high_digits >> 3;
        let millis = points & runs_of(3, digits) >> 1 & has_no_gram & zones >> 4 & outside >> 5;
        let inside = inside & !(((micros << (DIGITS_MIN as u32 + 1)) - micros) | ((millis << 5) - millis));

        // Cisco writes a MAC in fours.
        let fours = runs_of(4, digits);
        let small = numeric & inside & !long_numbers & !(fours & fours >> 5);
        let starts = starts & small;
        // No carry goes from a run's end to its start, so that takes steps.
        let (mut reached, mut run) = (((small + starts) & !inside) >> 1, inside);
        for shift in [1, 2, 4, 8] {
            reached |= reached >> shift & run;
            run &= run >> shift;
        }
        (inside & (inside + (reached & starts)), micros)
    }
}

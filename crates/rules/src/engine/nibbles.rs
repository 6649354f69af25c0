//! Says where one of a few three-byte grams may stand, 64 places at a time.
//!
//! The grams are dealt into eight groups. For each of the three bytes, one table lookup by its low half and one by
//! its high half give the groups that have such a byte there, and a place passes if some group is in all six.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use spoor_records::vector::{CHUNK, below, look_up, ones};

const WIDTH: usize = 3;
const WINDOW: usize = CHUNK + WIDTH - 1;
/// With more, so many places would pass that probing them all is quicker.
const MOST_GRAMS: usize = 40;

pub struct Nibbles {
    low: [[u8; 16]; WIDTH],
    high: [[u8; 16]; WIDTH],
}

impl Nibbles {
    /// Bit 5 of each byte is ignored. None if the grams are too many.
    pub fn new(mut grams: Vec<[u8; WIDTH]>) -> Option<Self> {
        // Grams that are alike widen a group least.
        grams.sort_unstable();
        grams.dedup();
        let mut tables = (grams.len() <= MOST_GRAMS)
            .then(|| Self { low: Default::default(), high: Default::default() })?;
        for (index, gram) in grams.iter().enumerate() {
            let group = 1 << (index * 8 / grams.len());
            for (at, &byte) in gram.iter().enumerate() {
                tables.low[at][usize::from(byte & 0xf)] |= group;
                tables.high[at][usize::from((byte | 0x20) >> 4)] |= group;
                tables.high[at][usize::from((byte & !0x20) >> 4)] |= group;
            }
        }
        Some(tables)
    }

    /// Visits places among `starts`, each of which has three bytes of `text` from it on.
    #[inline]
    pub fn each_place(&self, text: &[u8], starts: Range<usize>, visit: &mut impl FnMut(usize)) {
        dispatch!(Level::new(), simd => self.each_place_with(simd, text, starts, visit));
    }

    #[inline(always)]
    fn each_place_with<S: Simd>(
        &self,
        simd: S,
        text: &[u8],
        starts: Range<usize>,
        visit: &mut impl FnMut(usize),
    ) {
        let mut padded;
        let mut text = text;
        if text.len() < WINDOW {
            padded = [0; WINDOW];
            padded[..text.len()].copy_from_slice(text);
            text = &padded;
        }
        for position in starts.clone().step_by(CHUNK) {
            let start = position.min(text.len() - WINDOW);
            let (window, mut groups) = (&text[start..start + WINDOW], u8x64::splat(simd, u8::MAX));
            for at in 0..WIDTH {
                let bytes = u8x64::from_slice(simd, &window[at..at + CHUNK]);
                groups &= look_up(simd, self.low[at], bytes & 0xf) & look_up(simd, self.high[at], bytes >> 4);
            }
            let wanted = below(starts.end - start) & !below(position - start);
            for lane in ones(!groups.simd_eq(0).to_bitmask() & wanted) {
                visit(start + lane);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use spoor_records::vector::levels;

    use super::*;

    #[test]
    fn with_a_group_for_each_gram_exactly_their_places_pass() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let mut bytes = |count: usize| -> Vec<u8> {
                (0..count).map(|_| b"aAq1\xe1"[random.random_range(0..5)]).collect()
            };
            let (grams, text) = (bytes(8 * WIDTH).as_chunks().0.to_vec(), bytes(200));
            let text = &text[..random.random_range(WIDTH..=200)];
            let end = random.random_range(0..=text.len() - WIDTH + 1);
            let starts = random.random_range(0..=end)..end;
            let stands =
                |at: &usize| grams.iter().any(|gram| gram.eq_ignore_ascii_case(&text[*at..at + WIDTH]));
            let (nibbles, expected) =
                (Nibbles::new(grams.clone()).unwrap(), Vec::from_iter(starts.clone().filter(stands)));
            for level in levels() {
                let mut found = Vec::new();
                dispatch!(level, simd => nibbles.each_place_with(simd, text, starts.clone(), &mut |at| found.push(at)));
                assert_eq!(found, expected);
            }
        }
    }
}

//! Says quickly that a text holds none of many indicators, from the bytes at the start of each of its words.
//!
//! Each indicator is filed under a few ASCII bytes that start one of its own words. Nothing is folded or hashed
//! whole, and hardly a branch depends on the text.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};
use foldhash::{HashSet, HashSetExt};
use spoor_records::vector::{CHUNK, Chunk, below, write_positions};

/// Each width in use costs a pass over the words, so there are few.
const WIDTHS: [usize; 3] = [8, 4, 1];
const CASE_BITS: u64 = 0x2020_2020_2020_2020;

pub(super) struct Anchors {
    bits: Bloom,
    /// Without these, one common word that the bits let through would pass every record.
    anchors: HashSet<u64>,
    /// Selects the bytes of each width in use.
    masks: Vec<u64>,
    /// Some indicator has no word that starts in ASCII.
    passes_beyond_ascii: bool,
}

/// Two bits of one word for each key.
pub(super) struct Bloom(Vec<u64>);

impl Bloom {
    /// Small enough to stay in the processor's cache.
    pub fn for_keys(count: usize) -> Self {
        Self(vec![0; (count / 2).next_power_of_two().max(1024)])
    }

    #[inline(always)]
    fn place(&self, key: u64) -> (usize, u64) {
        let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (
            (hash >> self.0.len().leading_zeros() >> 1) as usize,
            1 << (hash >> 32 & 63) | 1 << (hash >> 26 & 63),
        )
    }

    pub fn add(&mut self, key: u64) {
        let (word, bits) = self.place(key);
        self.0[word] |= bits;
    }

    #[inline(always)]
    pub fn may_have(&self, key: u64) -> bool {
        let (word, bits) = self.place(key);
        !self.0[word] & bits == 0
    }
}

impl Anchors {
    pub fn new(indicators: usize) -> Self {
        Self {
            bits: Bloom::for_keys(indicators),
            anchors: HashSet::with_capacity(indicators),
            masks: Vec::new(),
            passes_beyond_ascii: false,
        }
    }

    /// The indicator matches only where no letter or digit comes before it.
    pub fn add(&mut self, indicator: &[u8]) {
        let starts_word = |&at: &usize| {
            indicator[at].is_ascii_alphanumeric()
                && !indicator[..at].last().is_some_and(u8::is_ascii_alphanumeric)
        };
        let anchors = (0..indicator.len()).filter(starts_word).filter_map(|at| {
            let rest = &indicator[at..];
            let width = WIDTHS.into_iter().find(|&width| rest.get(..width).is_some_and(<[u8]>::is_ascii))?;
            // A long word is rarer than `www` or `http`.
            Some((width, rest.iter().take_while(|byte| byte.is_ascii_alphanumeric()).count(), at))
        });
        let Some((width, _, at)) = anchors.max() else { return self.passes_beyond_ascii = true };
        let mask = below(8 * width);
        let anchor = head(indicator, at) & mask;
        self.bits.add(anchor);
        self.anchors.insert(anchor);
        if !self.masks.contains(&mask) {
            self.masks.push(mask);
        }
    }

    pub fn may_be_in(&self, text: &[u8]) -> bool {
        self.passes_beyond_ascii && !text.is_ascii()
            || dispatch!(Level::new(), simd => self.starts_a_word(simd, text))
    }

    #[inline(always)]
    fn starts_a_word<S: Simd>(&self, simd: S, text: &[u8]) -> bool {
        const STRETCH: usize = 8 * CHUNK;
        let (mut starts, mut follows_word) = ([0; STRETCH / 2 + CHUNK], 0);
        for first in (0..text.len()).step_by(STRETCH) {
            let mut count = 0;
            for position in (first..text.len().min(first + STRETCH)).step_by(CHUNK) {
                let chunk = Chunk::at(simd, text, position);
                let in_word = ((chunk.bytes | 0x20) - b'a').simd_lt(26) | (chunk.bytes - b'0').simd_lt(10);
                let in_word = chunk.bits(in_word) >> (position - chunk.start);
                let room = starts[count..].first_chunk_mut().expect("at most every other byte starts a word");
                count += write_positions(simd, in_word & !(in_word << 1 | follows_word), position, room);
                follows_word = in_word >> 63;
            }
            for &mask in &self.masks {
                for &start in &starts[..count] {
                    let word = head(text, start as usize) & mask;
                    if self.bits.may_have(word) && self.has(word) {
                        return true;
                    }
                }
            }
        }
        false
    }

    #[cold]
    fn has(&self, word: u64) -> bool {
        self.anchors.contains(&word)
    }
}

/// The eight bytes from `at` on, whatever their ASCII case.
#[inline(always)]
pub(super) fn head(text: &[u8], at: usize) -> u64 {
    let word = match (text.get(at..at + 8), text.last_chunk()) {
        (Some(eight), _) => u64::from_le_bytes(eight.try_into().expect("there are eight")),
        (None, Some(&last)) => u64::from_le_bytes(last) >> (8 * (at + 8 - text.len())),
        (None, None) => text[at..].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word | CASE_BITS
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use spoor_records::vector::levels;

    use super::*;

    #[test]
    fn an_indicator_is_noticed_at_any_place_and_other_text_is_not() {
        let mut random = StdRng::seed_from_u64(1);
        for indicator in ["www.evil-host.com", "d41d8cd98f00b204", "a.ru", "é.ab", "-x"] {
            let mut anchors = Anchors::new(1);
            anchors.add(indicator.as_bytes());
            for _ in 0..500 {
                let mut filler = |most| {
                    (0..random.random_range(0..most))
                        .map(|_| ["q", "z ", "0."][random.random_range(0..3)])
                        .collect()
                };
                let (before, after): (String, String) = (filler(700), filler(5));
                for level in levels() {
                    let passes =
                        |text: String| dispatch!(level, simd => anchors.starts_a_word(simd, text.as_bytes()));
                    assert!(passes(format!("{before} {}{after}", indicator.to_uppercase())));
                    assert!(!passes(format!("{before} {after}")));
                }
            }
        }
    }
}

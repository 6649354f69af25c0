//! Two Bloom filters over the triggers of all watched lists, each with all of a trigger's bits in one word.
//!
//! Nearly every key of a block stops at the first, for one read of memory that depends on no other, so the misses overlap.
//! It is small, so that they are few. The second is large, so that the parts' tables are seldom asked in vain.

use crate::part::{EVERY_BLOCK, share_of};
use crate::prefetch::prefetch;

/// Of both filters together. One absent trigger in some 20,000 passes.
const TRIGGERS_PER_WORD: usize = 2;
/// One in 25 passes.
const TRIGGERS_PER_COARSE_WORD: usize = 8;
/// A small list gets a filter that next to nothing passes.
const LEAST_WORDS: usize = 2048;

#[derive(Default)]
pub(crate) struct Filter {
    coarse: Bloom<3, 1>,
    fine: Bloom<6, 0x9e37_79b9_7f4a_7c15>,
}

impl Filter {
    pub fn of(count: usize, triggers: impl Iterator<Item = u64>) -> Self {
        let coarse = count / TRIGGERS_PER_COARSE_WORD;
        let mut filter =
            Self { coarse: Bloom::new(coarse), fine: Bloom::new(count / TRIGGERS_PER_WORD - coarse) };
        triggers.for_each(|trigger| {
            filter.coarse.add(trigger);
            filter.fine.add(trigger);
        });
        filter
    }

    /// Sorted, and each once.
    pub fn passing(&self, triggers: &[u64]) -> Vec<u64> {
        let mut passed = self.fine.passing(&self.coarse.passing(triggers));
        passed.retain(|trigger| *trigger != EVERY_BLOCK);
        passed.sort_unstable();
        passed.dedup();
        passed
    }
}

/// A trigger has so many bits, which the salt chooses.
#[derive(Default)]
struct Bloom<const BITS: u32, const SALT: u64>(Vec<u64>);

impl<const BITS: u32, const SALT: u64> Bloom<BITS, SALT> {
    fn new(words: usize) -> Self {
        Self(vec![0; words.max(LEAST_WORDS)])
    }

    #[inline(always)]
    fn bits_of(trigger: u64) -> u64 {
        let salted = trigger.swap_bytes().wrapping_mul(SALT);
        (0..BITS).fold(0, |bits, at| bits | 1 << (salted >> (58 - 6 * at) & 63))
    }

    fn add(&mut self, trigger: u64) {
        let word = share_of(trigger, self.0.len());
        self.0[word] |= Self::bits_of(trigger);
    }

    fn passing(&self, triggers: &[u64]) -> Vec<u64> {
        /// So many words are on their way from memory.
        const AHEAD: usize = 128;
        let word = |trigger: u64| &self.0[share_of(trigger, self.0.len())];
        triggers.iter().take(AHEAD).for_each(|&trigger| prefetch(word(trigger)));
        let mut passed = Vec::new();
        for (at, &trigger) in triggers.iter().enumerate() {
            triggers.get(at + AHEAD).inspect(|&&later| prefetch(word(later)));
            if Self::bits_of(trigger) & !word(trigger) == 0 {
                passed.push(trigger);
            }
        }
        passed
    }
}

#[test]
fn every_trigger_passes_and_next_to_no_other() {
    let triggers =
        |range: std::ops::Range<u64>| range.map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()));
    let (filter, mut own) = (Filter::of(100_000, triggers(0..100_000)), Vec::from_iter(triggers(0..100_000)));
    let passed = filter.passing(&own);
    own.sort_unstable();
    assert_eq!(passed, own);
    assert!(filter.passing(&Vec::from_iter(triggers(100_000..1_100_000))).len() < 100);
}

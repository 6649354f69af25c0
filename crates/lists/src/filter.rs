//! A Bloom filter over the triggers of all watched lists, with all of a trigger's bits in one word.
//!
//! Nearly every key of a block stops here, for one read of memory that depends on no other, so the misses overlap.

use crate::part::{EVERY_BLOCK, share_of};

/// With five bits each, one absent trigger in some 3,000 passes.
const TRIGGERS_PER_WORD: usize = 2;
const BITS_PER_TRIGGER: u32 = 5;
/// A small list gets a filter that next to nothing passes.
const LEAST_WORDS: usize = 4096;

#[derive(Default)]
pub(crate) struct Filter(Vec<u64>);

impl Filter {
    pub fn of(count: usize, triggers: impl Iterator<Item = u64>) -> Self {
        let mut filter = Self(vec![0; (count / TRIGGERS_PER_WORD).max(LEAST_WORDS)]);
        triggers.for_each(|trigger| {
            let word = filter.word_of(trigger);
            filter.0[word] |= bits_of(trigger);
        });
        filter
    }

    #[inline(always)]
    fn word_of(&self, trigger: u64) -> usize {
        share_of(trigger, self.0.len())
    }

    /// Sorted, and each once.
    pub fn passing(&self, triggers: &[u64]) -> Vec<u64> {
        const RUN: usize = 256;
        let (mut passed, mut words) = (Vec::new(), [0; RUN]);
        for run in triggers.chunks(RUN) {
            // A loop that does nothing else has the most reads under way.
            words.iter_mut().zip(run).for_each(|(word, &trigger)| *word = self.0[self.word_of(trigger)]);
            let passes = |(trigger, word): &(&u64, u64)| bits_of(**trigger) & !word == 0;
            passed.extend(run.iter().zip(words).filter(passes).map(|(trigger, _)| *trigger));
        }
        passed.retain(|trigger| *trigger != EVERY_BLOCK);
        passed.sort_unstable();
        passed.dedup();
        passed
    }
}

#[inline(always)]
fn bits_of(trigger: u64) -> u64 {
    (0..BITS_PER_TRIGGER).fold(0, |bits, at| bits | 1 << (trigger >> (6 * at) & 63))
}

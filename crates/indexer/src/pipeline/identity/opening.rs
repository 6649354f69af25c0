//! How a text opens, which every copy of it and every longer form shares, whatever its name or compression.

use spoor_records::{Block, Parser};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A banner or a title is no longer.
const RECORDS_SEARCHED: usize = 16;
/// Stored in clues, so it must not change.
const SEED: u64 = 3;

#[derive(Clone, Copy)]
pub struct Opening {
    first: u64,
    first_dated: Option<u64>,
}

impl Opening {
    /// `None` for a block of asides.
    pub fn of(first: &Block<'_>) -> Option<Self> {
        let records =
            || first.records().take(RECORDS_SEARCHED).filter(|it| it.number < spoor_model::FIRST_ASIDE);
        let mut parser = Parser::default();
        let dated = records().find(|raw| parser.parse(first, *raw).has_own_time());
        let [first, first_dated] =
            [records().next(), dated].map(|it| Some(xxh3_64_with_seed(it?.bytes, SEED)));
        Some(Self { first: first?, first_dated })
    }

    /// The one that the text leaves.
    pub fn clue(self) -> u64 {
        self.first_dated.unwrap_or(self.first)
    }

    /// That, and the one that it left if it was read before it had a dated record.
    pub fn clues(self) -> impl Iterator<Item = u64> {
        [self.clue()].into_iter().chain(Some(self.first).filter(|it| *it != self.clue()))
    }
}

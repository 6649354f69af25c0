//! The tables of a segment, and the keys that they are sorted by.

use serde::{Deserialize, Serialize};

pub type Key = u128;

pub type Keys = std::ops::RangeInclusive<Key>;

/// Of a term's short key. A year has 10^10 blocks of some 10,000 terms, and a name is two neighbouring keys. That is 3 blocks
/// whose terms only share its hash.
pub const TERM_BITS: u32 = 46;
/// A long key has so many more. A term carries them above its short key, so that a name's two terms stay neighbours.
pub const TAIL_BITS: u32 = 4;
/// In the first generation.
pub const FIRST_TERM_BITS: u32 = 40;

/// In the tables of summaries.
pub const SUMMARY_KEY_MAX: Key = 1023;

#[inline(always)]
pub fn without_tail(term: u64) -> u64 {
    term % (1 << TERM_BITS)
}

#[inline(always)]
pub fn long_key(term: u64) -> u64 {
    without_tail(term) << TAIL_BITS | term >> TERM_BITS
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Table {
    /// By block number.
    Blocks,
    /// By block number, divided by 256.
    Zones,
    /// The blocks of each file and of each source.
    Owners,
    Terms,
    ShortTerms,
    Numbers,
    Ipv4,
    Ipv6,
    Ipv4Networks,
    Ipv6Networks,
    /// The first generation lacks it.
    ShortIds,
    /// By the hash of a field's name, its counts in each group of blocks. Formats before 4 lack it.
    GroupSummaries,
    /// The same for each source, unless there are few groups.
    SourceSummaries,
}

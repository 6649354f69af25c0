//! The tables of a segment, and the keys that they are sorted by.

use serde::{Deserialize, Serialize};

pub type Key = u128;

pub type Keys = std::ops::RangeInclusive<Key>;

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
}

//! Where a key lies in a router.
//!
//! Terms and addresses are spread evenly over their tables, so stretching each table to the same length
//! keeps both their order and their evenness. A range of positions is then one range of each table.

use super::MEMBER_BITS;
use crate::Generation;
use crate::key::{Key, Keys, Table};
use crate::table::Layout;
use crate::term_keys::with_any_tail;

/// The tables whose keys are exact and hashed. Those of the others are in most segments anyway.
pub const ROUTED_TABLES: [Table; 3] = [Table::Terms, Table::Ipv4, Table::Ipv6];

/// What is read of a segment to learn those keys.
pub fn routed_key_bytes(layout: &Layout) -> u64 {
    ROUTED_TABLES.iter().map(|&table| layout.stream_bytes(table)).sum()
}

/// A fraction of 2^64. Its low bits are zero, to leave room for a member.
pub type Position = u64;

const POSITION_MASK: u64 = u64::MAX << MEMBER_BITS;

/// Between one table's keys and positions.
#[derive(Clone, Copy)]
pub struct Stretch {
    shift: u32,
    /// They are left out.
    tail_bits: u32,
}

impl Stretch {
    /// For short keys.
    pub fn new(generation: Generation, table: Table) -> Self {
        Self { shift: generation.key_max(table).leading_zeros(), tail_bits: 0 }
    }

    /// A long key lies where its short one does.
    pub fn of(layout: &Layout, table: Table) -> Self {
        Self { tail_bits: layout.term_keys.tail_bits(table), ..Self::new(layout.generation, table) }
    }

    #[inline(always)]
    pub fn position(self, key: Key) -> Position {
        (key >> self.tail_bits << self.shift >> 64) as u64 & POSITION_MASK
    }

    /// Every key in one of `shares` equal shares of the line, and perhaps a few beside it.
    pub fn keys(self, share: u32, shares: u32) -> Keys {
        let start = |share: u32| (u128::from(share) << 64) / u128::from(shares);
        let last = start(share + 1).min(u64::MAX.into()) | u128::from(!POSITION_MASK);
        with_any_tail(
            start(share) << 64 >> self.shift..=(last << 64 | u128::from(u64::MAX)) >> self.shift,
            self.tail_bits,
        )
    }
}

/// Which of `shares` equal shares holds the position, and where in that share it lies.
#[inline(always)]
pub fn locate(position: Position, shares: u32) -> (u32, Position) {
    let scaled = u128::from(position) * u128::from(shares);
    ((scaled >> 64) as u32, scaled as u64)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_share_has_every_key_that_is_located_in_it() {
        let mut random = StdRng::seed_from_u64(1);
        for generation in Generation::ALL {
            for table in ROUTED_TABLES {
                let (stretch, key_max) = (Stretch::new(generation, table), generation.key_max(table));
                for _ in 0..2000 {
                    let shares = random.random_range(1..30_000);
                    let edges = stretch.keys(random.random_range(0..shares), shares);
                    let beside = [edges.start().saturating_sub(1), edges.end().saturating_add(1)];
                    for key in [0, key_max, *edges.start(), *edges.end()].into_iter().chain(beside) {
                        let key = key.min(key_max);
                        let (share, _) = locate(stretch.position(key), shares);
                        assert!(stretch.keys(share, shares).contains(&key));
                    }
                }
            }
        }
    }
}

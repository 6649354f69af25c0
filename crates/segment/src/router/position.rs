//! Where a key lies in a router.
//!
//! Terms and addresses are spread evenly over their tables, so stretching each table to the same length
//! keeps both their order and their evenness. A range of positions is then one range of each table. Networks lie in
//! their tables in order of address, so their positions are hashes, and a range of those is scattered over the whole table.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::MEMBER_BITS;
use crate::Generation;
use crate::key::{Key, Keys, Table};
use crate::table::Layout;
use crate::term_keys::{TermKeys, with_any_tail};

/// The tables that a narrow router has the keys of.
pub const NARROW_TABLES: [Table; 3] = [Table::Terms, Table::Ipv4, Table::Ipv6];
/// Those of a wide router or a filter. The keys of the others are in most segments anyway.
pub const WIDE_TABLES: [Table; 6] =
    [Table::Terms, Table::Ipv4, Table::Ipv6, Table::ShortIds, Table::Ipv4Networks, Table::Ipv6Networks];

#[inline(always)]
pub fn is_scattered(table: Table) -> bool {
    matches!(table, Table::Ipv4Networks | Table::Ipv6Networks)
}

/// What is read of a segment to learn those keys.
pub fn key_bytes(layout: &Layout, tables: &[Table]) -> u64 {
    tables.iter().map(|&table| layout.stream_bytes(table)).sum()
}

/// How many bits of each term's position the segment knows.
pub fn exact_bits(layout: &Layout) -> u32 {
    let shortest = if layout.term_keys == TermKeys::Long { TermKeys::Long } else { TermKeys::Short };
    shortest.key_max(layout.generation, Table::Terms).count_ones()
}

/// The keys that a router or a filter is asked for.
#[derive(Clone, Copy)]
pub struct Line {
    pub generation: Generation,
    pub term_keys: TermKeys,
    pub tables: &'static [Table],
}

impl Line {
    pub const OF_FILTERS: Self = Self { tables: &WIDE_TABLES, ..Self::narrow(Generation::Current) };

    pub const fn narrow(generation: Generation) -> Self {
        Self { generation, term_keys: TermKeys::Short, tables: &NARROW_TABLES }
    }

    /// The fingerprints of a member that has short keys end before the tail.
    pub fn wide(generation: Generation) -> Self {
        let term_keys = if generation == Generation::First { TermKeys::Short } else { TermKeys::Long };
        Self { generation, term_keys, tables: &WIDE_TABLES }
    }
}

/// A fraction of 2^64. Its low bits are zero, to leave room for a member.
pub type Position = u64;

const POSITION_MASK: u64 = u64::MAX << MEMBER_BITS;

/// Between one table's keys and positions.
#[derive(Clone, Copy)]
pub struct Stretch {
    table: Table,
    /// Of a short key.
    shift: u32,
    tail_bits: u32,
    /// The bits of a position that it gives.
    mask: u64,
}

impl Stretch {
    pub fn new(generation: Generation, term_keys: TermKeys, table: Table) -> Self {
        let (shift, tail_bits) = (generation.key_max(table).leading_zeros(), term_keys.tail_bits(table));
        Self { table, shift, tail_bits, mask: POSITION_MASK }
    }

    pub fn with_tails(layout: &Layout, table: Table) -> Self {
        Self::new(layout.generation, layout.term_keys, table)
    }

    /// A long key lies where its short one does.
    pub fn of(layout: &Layout, table: Table) -> Self {
        let exact = Self::with_tails(layout, table);
        if exact.tail_bits == 0 { exact } else { Self { mask: u64::MAX << (exact.shift - 64), ..exact } }
    }

    #[inline(always)]
    pub fn position(self, key: Key) -> Position {
        self.mask
            & match self.table {
                table if is_scattered(table) => xxh3_64_with_seed(&(key as u64).to_le_bytes(), table as u64),
                // Halfway to the next, or each would lie just where an IPv4 address does.
                Table::ShortIds => (key as u64) << u32::BITS | 1 << (u32::BITS - 1),
                _ => (key << (self.shift - self.tail_bits) >> 64) as u64,
            }
    }

    /// Every key in one of `shares` equal shares of the line, and perhaps a few beside it. Not for a scattered table.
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
            for table in WIDE_TABLES.into_iter().filter(|&it| !is_scattered(it)) {
                let (stretch, key_max) =
                    (Stretch::new(generation, TermKeys::Short, table), generation.key_max(table));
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

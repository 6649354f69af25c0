//! How wide the keys of a segment's terms are.
//!
//! A long key is the short one and then a *tail* of four more bits of the term's hash, which is never zero. A merge gives a
//! short key the tail zero. So both kinds keep their order, and merge and route together. See journal/segment-format-4.md.

use std::ops::{BitOr, RangeInclusive};

use spoor_model::SegmentMeta;

use crate::Generation;
use crate::key::{Key, Keys, TAIL_BITS, Table, long_key, without_tail};

const LONG_FORMAT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TermKeys {
    /// Formats 1 to 3.
    Short,
    Long,
    /// Long ones, of which some have the tail zero.
    Both,
}

impl TermKeys {
    /// Costs no decoding. A layout that is damaged or of an unknown format fails when it is opened.
    pub(crate) fn of(meta: &SegmentMeta) -> Self {
        match meta.layout[..] {
            [LONG_FORMAT, 0, ..] => Self::Long,
            [LONG_FORMAT, ..] => Self::Both,
            _ => Self::Short,
        }
    }

    /// How a layout starts. Its first byte is the segment's format.
    pub(crate) fn header(self, generation: Generation) -> &'static [u8] {
        match (generation, self) {
            (Generation::First, _) => &[2],
            (Generation::Current, Self::Short) => &[3],
            (Generation::Current, Self::Long) => &[LONG_FORMAT, 0],
            (Generation::Current, Self::Both) => &[LONG_FORMAT, 1],
        }
    }

    /// By how many bits the table's keys are longer than short ones.
    pub(crate) fn tail_bits(self, table: Table) -> u32 {
        if self != Self::Short && table == Table::Terms { TAIL_BITS } else { 0 }
    }

    pub(crate) fn key_max(self, generation: Generation, table: Table) -> Key {
        *with_any_tail(0..=generation.key_max(table), self.tail_bits(table)).end()
    }

    /// Where these terms lie in the table of terms. They are one or two, and have one tail.
    pub(crate) fn ranges(self, terms: RangeInclusive<u64>) -> Vec<Keys> {
        let only = |term| long_key(term).into()..=long_key(term).into();
        match self {
            Self::Short => vec![without_tail(*terms.start()).into()..=without_tail(*terms.end()).into()],
            Self::Long => terms.map(only).collect(),
            Self::Both => terms.flat_map(|term| [without_tail(term), term]).map(only).collect(),
        }
    }
}

/// Those of a segment or a router that holds the keys of both.
impl BitOr for TermKeys {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        if self == other { self } else { Self::Both }
    }
}

/// The long keys of these short ones.
pub fn with_any_tail(short: Keys, tail_bits: u32) -> Keys {
    short.start() << tail_bits..=short.end() << tail_bits | ((1 << tail_bits) - 1)
}

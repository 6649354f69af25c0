//! Sets of a block's sections.

use std::ops::{BitAnd, BitOr, BitOrAssign, RangeInclusive};

use serde::{Deserialize, Serialize};

/// A block is cut into sections of whole records, which can be read apart. These are some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sections(u8);

impl Sections {
    /// No block has more.
    pub const MOST: usize = 8;
    pub const NONE: Self = Self(0);
    /// The whole block, however many sections it has.
    pub const ALL: Self = Self(u8::MAX);

    #[inline]
    pub fn only(section: u8) -> Self {
        Self(1 << section)
    }

    #[inline]
    pub fn between(first: u8, last: u8) -> Self {
        Self(u8::MAX << first & u8::MAX >> (7 - last))
    }

    /// The first and the last. There must be one.
    #[inline]
    pub fn hull(self) -> RangeInclusive<u8> {
        self.0.trailing_zeros() as u8..=self.0.ilog2() as u8
    }

    #[inline]
    pub fn is_single(self) -> bool {
        self.0.is_power_of_two()
    }
}

impl BitOr for Sections {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Sections {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Sections {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

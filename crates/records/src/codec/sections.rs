//! Sets of a block's sections.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, RangeInclusive};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A block is cut into sections of whole records, which can be read apart. These are some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sections(u16);

impl Sections {
    /// No block has more.
    pub const MOST: usize = 16;
    pub const NONE: Self = Self(0);
    /// The whole block, however many sections it has.
    pub const ALL: Self = Self(u16::MAX);

    #[inline]
    pub fn only(section: u8) -> Self {
        Self(1 << section)
    }

    #[inline]
    pub fn between(first: u8, last: u8) -> Self {
        Self(u16::MAX << first & u16::MAX >> (15 - last))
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

/// Any of the first eight are the one byte that format 5 sends, in which all eight stand for the whole block. Any others are a
/// zero and then all their bits.
impl Serialize for Sections {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            1..=0xff | u16::MAX => (self.0 as u8,).serialize(serializer),
            bits => (0u8, bits).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Sections {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, SectionsVisitor)
    }
}

struct SectionsVisitor;

impl<'de> Visitor<'de> for SectionsVisitor {
    type Value = Sections;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("sections")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Sections, A::Error> {
        let bits = match parts.next_element::<u8>()? {
            Some(0) => parts.next_element()?,
            Some(u8::MAX) => Some(u16::MAX),
            byte => byte.map(u16::from),
        };
        bits.map(Sections).ok_or_else(|| Error::invalid_length(0, &self))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sections_are_sent_as_format_5_does_where_it_can_name_them() {
        for sections in (0..=u16::MAX).map(Sections) {
            let sent = postcard::to_stdvec(&(sections, 7u8)).unwrap();
            let received = if sections.0 == 0xff { Sections::ALL } else { sections };
            assert_eq!(postcard::from_bytes(&sent), Ok((received, 7u8)));
            if (1..=0xff).contains(&sections.0) || sections == Sections::ALL {
                assert_eq!(sent, [sections.0 as u8, 7]);
            }
        }
    }
}

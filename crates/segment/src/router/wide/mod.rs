//! The routers of format 6, which have thousands of members and are merged without reading them.
//!
//! A key's *fingerprint* is the first bits of its position. Each member has a *width* for them, which never changes, so
//! a merge only copies them. The members of one width are a *band*, and are numbered together.
//!
//! `chunk` codes the fingerprints of some positions, and `page` stores chunks in an object. `find` reads a few of them,
//! `input` all. `plan` cuts a router into each `task`.

mod chunk;
mod find;
mod input;
mod page;
mod plan;
mod task;
#[cfg(test)]
mod tests;

pub use find::{Stored, find};
pub use plan::WidePlan;
use serde::{Deserialize, Serialize};
pub use task::{WidePart, WideTask};

use super::position::Position;

pub const MEMBER_BITS: u32 = 13;

/// A fingerprint, with a member's number within its band in the low bits.
type Pair = u64;

const MEMBER_MASK: u64 = (1 << MEMBER_BITS) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Band {
    width: u8,
    members: u16,
}

impl Band {
    const WIDTH_MAX: u8 = (64 - MEMBER_BITS) as u8;

    /// Whether these can be the bands of so many members.
    pub fn hold(bands: &[Self], members: usize) -> bool {
        bands.iter().all(|band| (1..=Self::WIDTH_MAX).contains(&band.width) && band.members > 0)
            && bands.iter().map(|band| usize::from(band.members)).sum::<usize>() == members
    }

    #[inline(always)]
    fn fingerprint(self, position: Position) -> u64 {
        position >> (64 - self.width)
    }

    #[inline(always)]
    fn pair(self, fingerprint: u64, member: u32) -> Pair {
        fingerprint << (64 - self.width) | u64::from(member)
    }

    /// Of sorted pairs, those that a key in the span could have. One that is coarser than the span is in its neighbours too.
    fn within(self, pairs: &[Pair], span: Span) -> std::ops::Range<usize> {
        let [first, last] = [span.first, span.last].map(|it| self.fingerprint(it));
        pairs.partition_point(|&pair| self.fingerprint(pair) < first)
            ..pairs.partition_point(|&pair| self.fingerprint(pair) <= last)
    }
}

/// The number in the router of each band's first member.
fn firsts(bands: &[Band]) -> Vec<u32> {
    bands
        .iter()
        .scan(0, |next, band| Some(std::mem::replace(next, *next + u32::from(band.members))))
        .collect()
}

/// Some positions in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    first: Position,
    last: Position,
}

impl Span {
    const ALL: Self = Self { first: 0, last: Position::MAX };

    fn len(self) -> u128 {
        u128::from(self.last - self.first) + 1
    }

    /// Some of so many equal shares.
    fn shares(self, these: std::ops::Range<u32>, of: u32) -> Self {
        let start =
            |share: u32| u128::from(self.first) + (self.len() * u128::from(share)).div_ceil(of.into());
        Self { first: start(these.start) as u64, last: (start(these.end) - 1) as u64 }
    }

    fn share(self, share: u32, of: u32) -> Self {
        self.shares(share..share + 1, of)
    }

    /// The share that holds the position, or is nearest to it.
    fn share_with(self, position: Position, of: u32) -> u32 {
        (u128::from(position.clamp(self.first, self.last) - self.first) * u128::from(of) / self.len()) as u32
    }

    /// The shares that overlap `other`, which overlaps this.
    fn shares_with(self, other: Self, of: u32) -> std::ops::Range<u32> {
        self.share_with(other.first, of)..self.share_with(other.last, of) + 1
    }
}

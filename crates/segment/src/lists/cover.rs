//! The sets of sections that a posting can name.
//!
//! Most keys stand once in a block, and get their very section. One that stands in several gets a range in coarser
//! steps, which takes fewer bits, and which the tokeniser must widen less often.

use spoor_records::Sections;

pub const SECTION_BITS: u32 = Sections::MOST.ilog2();
const SECTIONS: u8 = Sections::MOST as u8;
const EIGHTH: u8 = SECTIONS / 8;
/// A wider range saves too little of a block to be worth its bits.
const EIGHTHS_MAX: u8 = 4;
pub(super) const RANGE_BITS: u32 = 5;

/// One section, one to four eighths of a block in a row, or all of it.
///
/// ```text
/// 0 section: 5 bits  |  1 (eighths - 1): 2 bits  first eighth: 3 bits
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cover(u8);

impl Cover {
    pub const COUNT: usize = 2 << RANGE_BITS;
    /// Four eighths from the last one, which is no range.
    pub const WHOLE: Self = Self(Self::COUNT as u8 - 1);

    #[inline(always)]
    pub fn only(section: u8) -> Self {
        debug_assert!(section < SECTIONS);
        Self(section)
    }

    /// The least that holds them. There must be one.
    #[inline(always)]
    pub fn of(sections: Sections) -> Self {
        Self::between(*sections.hull().start(), *sections.hull().end())
    }

    #[inline(always)]
    const fn between(first: u8, last: u8) -> Self {
        match last / EIGHTH - first / EIGHTH {
            _ if first == last => Self(first),
            more @ ..EIGHTHS_MAX => Self(1 << RANGE_BITS | more << 3 | (first / EIGHTH)),
            _ => Self::WHOLE,
        }
    }

    /// Of its low bits.
    #[inline(always)]
    pub fn from_code(code: u64) -> Self {
        Self(code as u8 & Self::WHOLE.0)
    }

    #[inline(always)]
    pub fn code(self) -> usize {
        usize::from(self.0) % Self::COUNT
    }

    #[inline(always)]
    pub fn is_single(self) -> bool {
        self.0 < SECTIONS
    }

    /// The first section and the last.
    #[inline(always)]
    pub const fn ends(self) -> [u8; 2] {
        let (first, count) = (self.0 % 8, self.0 / 8 % EIGHTHS_MAX + 1);
        match first + count {
            _ if self.0 < SECTIONS => [self.0; 2],
            end @ ..=8 => [first * EIGHTH, end * EIGHTH - 1],
            _ => [0, SECTIONS - 1],
        }
    }

    #[inline(always)]
    pub fn sections(self) -> Sections {
        let [first, last] = self.ends();
        Sections::between(first, last)
    }

    /// The least that holds both.
    #[inline(always)]
    pub fn join(self, other: Self) -> Self {
        static JOINED: [[Cover; Cover::COUNT]; Cover::COUNT] = {
            let (mut joined, mut at) = ([[Cover::WHOLE; _]; _], 0);
            while at < Cover::COUNT * Cover::COUNT {
                let (row, column) = (at / Cover::COUNT, at % Cover::COUNT);
                let ([a, b], [c, d]) = (Cover(row as u8).ends(), Cover(column as u8).ends());
                joined[row][column] = Cover::between(if a < c { a } else { c }, if b > d { b } else { d });
                at += 1;
            }
            joined
        };
        JOINED[self.code()][other.code()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tokeniser joins a term's places in whatever order its caches let them go.
    #[test]
    fn a_cover_holds_its_sections_however_they_were_joined() {
        for at in 0..Sections::MOST.pow(3) {
            let places = [0, 1, 2].map(|digit| (at >> (digit * SECTION_BITS)) as u8 % SECTIONS);
            let all = places.map(Sections::only).into_iter().fold(Sections::NONE, |all, one| all | one);
            let [a, b, c] = places.map(Cover::only);
            let cover = Cover::of(all);
            assert_eq!([a.join(b).join(c), Cover::of(cover.sections())], [cover; 2]);
            assert_eq!((cover.sections() & all, cover.is_single()), (all, all.is_single()));
        }
    }
}

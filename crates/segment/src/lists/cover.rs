//! The sets of sections that a posting can name.
//!
//! Most keys stand once in a block, and get their very section. One that stands in several gets a range in coarser
//! steps, which takes fewer bits, and which the tokeniser must widen less often.

use spoor_records::Sections;

pub const SECTION_BITS: u32 = Sections::MOST.ilog2();
const SECTIONS: u8 = Sections::MOST as u8;
pub const SECTIONS_PER_EIGHTH: u8 = SECTIONS / 8;
/// A wider range saves too little of a block to be worth its bits. Format 3 draws the same line.
pub(super) const EIGHTHS_MAX: u8 = 5;
pub(super) const RANGE_BITS: u32 = 5;

/// One section, one to five eighths of a block in a row, or all of it.
///
/// ```text
/// 0 section: 5 bits  |  1 range: 5 bits, which counts those of one eighth from the first on, then those of two, ...
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cover(u8);

impl Cover {
    pub const COUNT: usize = 2 << RANGE_BITS;
    /// It comes after the last range.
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
        match last / SECTIONS_PER_EIGHTH - first / SECTIONS_PER_EIGHTH {
            _ if first == last => Self(first),
            more @ ..EIGHTHS_MAX => {
                Self(1 << RANGE_BITS | (more * (17 - more) / 2 + first / SECTIONS_PER_EIGHTH))
            }
            _ => Self::WHOLE,
        }
    }

    /// Of its low bits.
    #[inline(always)]
    pub fn from_code(code: u64) -> Self {
        Self(code as u8 & Self::WHOLE.0)
    }

    #[inline(always)]
    pub const fn code(self) -> usize {
        self.0 as usize % Self::COUNT
    }

    #[inline(always)]
    pub fn is_single(self) -> bool {
        self.0 < SECTIONS
    }

    /// The first section and the last.
    #[inline(always)]
    pub const fn ends(self) -> [u8; 2] {
        static ENDS: [[u8; 2]; Cover::COUNT] = {
            let (mut ends, mut at) = ([[0, SECTIONS - 1]; _], 0);
            while at < Sections::MOST * Sections::MOST {
                let (first, last) = ((at / Sections::MOST) as u8, (at % Sections::MOST) as u8);
                let is_of_eighths = first % SECTIONS_PER_EIGHTH == 0 && (last + 1) % SECTIONS_PER_EIGHTH == 0;
                if first == last
                    || (is_of_eighths && first < last && last - first < EIGHTHS_MAX * SECTIONS_PER_EIGHTH)
                {
                    ends[Cover::between(first, last).code()] = [first, last];
                }
                at += 1;
            }
            ends
        };
        ENDS[self.code()]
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

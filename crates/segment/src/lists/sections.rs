//! Which sections of its block each posting of a list names.
//!
//! ```text
//! sections = 0 section...            each names one
//!            1 0                     each stands for its whole block
//!            1 1 each...
//! each     = 0 section  |  1 0  |  1 1 range: 5 bits
//! ```

use spoor_records::Sections;

use super::bits::{BitReader, BitWriter};
use super::cover::{Cover, EIGHTHS_MAX, RANGE_BITS, SECTION_BITS};

/// The first bits of a list or of a posting, lowest first.
const WHOLE: u64 = 0b01;
const OTHERWISE: u64 = 0b11;

/// How many sections a list can tell apart. A section's number means the same in both, so a merge only codes it anew.
#[derive(Clone, Copy, Debug)]
pub enum Width {
    /// Formats 2 and 3. A range is its first section in 3 bits, and then how many more than two it has.
    Eight,
    /// A range is the low bits of a [`Cover`].
    Sixteen,
}

impl Width {
    #[inline(always)]
    fn bits(self) -> u32 {
        match self {
            Self::Eight => 3,
            Self::Sixteen => SECTION_BITS,
        }
    }

    #[inline(always)]
    pub fn write_one(self, out: &mut BitWriter, only: Sections) {
        out.put((*only.hull().start()).into(), self.bits());
    }

    #[inline(always)]
    pub fn read_one(self, bits: &mut BitReader<'_>) -> Sections {
        Sections::only(bits.take(self.bits()) as u8)
    }

    /// Of several sections. None if they lie too far apart for one.
    #[inline(always)]
    fn range_code(self, sections: Sections) -> Option<u64> {
        let (first, last) = sections.hull().into_inner();
        match (self, Cover::of(sections)) {
            (Self::Eight, _) => {
                (last - first < EIGHTHS_MAX).then(|| ((last - first - 1) << 3 | first).into())
            }
            (Self::Sixteen, Cover::WHOLE) => None,
            (Self::Sixteen, cover) => Some(cover.code() as u64 % (1 << RANGE_BITS)),
        }
    }

    #[inline(always)]
    fn range(self, code: u64) -> Sections {
        match self {
            Self::Eight => Sections::between(code as u8 % 8, (code as u8 % 8 + code as u8 / 8 + 1).min(7)),
            Self::Sixteen => Cover::from_code(1 << RANGE_BITS | code).sections(),
        }
    }
}

/// `sections` may stop short of the list's `count` postings. The others stand for their whole blocks.
#[inline(always)]
pub fn write(out: &mut BitWriter, width: Width, sections: &[Sections], count: usize) {
    if sections.len() == count && sections.iter().all(|it| it.is_single()) {
        out.put(0, 1);
        return sections.iter().for_each(|&only| width.write_one(out, only));
    }
    // If most postings need their whole blocks, reading the others whole too changes little.
    if sections.iter().filter(|it| it.is_single() || width.range_code(**it).is_some()).count() * 2 < count {
        return out.put(WHOLE, 2);
    }
    out.put(OTHERWISE, 2);
    for at in 0..count {
        let own = sections.get(at).copied().unwrap_or(Sections::ALL);
        if own.is_single() {
            out.put(0, 1);
            width.write_one(out, own);
        } else if let Some(code) = width.range_code(own) {
            out.put(code << 2 | OTHERWISE, 2 + RANGE_BITS);
        } else {
            out.put(WHOLE, 2);
        }
    }
}

/// For the postings from `start` to `end`. Leaves `into` as it is if each stands for its whole block.
#[inline(always)]
pub fn read(bits: &mut BitReader<'_>, width: Width, start: usize, end: usize, into: &mut Vec<Sections>) {
    let all_single = bits.take(1) == 0;
    if !all_single && bits.take(1) == 0 {
        return;
    }
    into.resize(start, Sections::ALL);
    for _ in start..end {
        into.push(if all_single || bits.take(1) == 0 {
            width.read_one(bits)
        } else if bits.take(1) == 0 {
            Sections::ALL
        } else {
            width.range(bits.take(RANGE_BITS))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(out: &mut BitWriter, width: Width, count: usize) -> Vec<Sections> {
        let mut all = Vec::new();
        read(&mut BitReader::new(out.bytes(), 0), width, 0, count, &mut all);
        all
    }

    #[test]
    fn a_list_of_an_earlier_format_keeps_its_bits_and_loses_no_section_in_a_merge() {
        for (first, more) in (0..8).flat_map(|first| (1..5.min(8 - first)).map(move |more| (first, more))) {
            let (mut stored, mut again, mut merged) = <(BitWriter, BitWriter, BitWriter)>::default();
            for (value, bits) in [(3, 2), (0, 1), (first, 3), (1, 2), (3, 2), (first, 3), (more - 1, 2)] {
                stored.put(u64::from(value), bits);
            }
            let old = read_all(&mut stored, Width::Eight, 3);
            assert_eq!(old, [Sections::only(first), Sections::ALL, Sections::between(first, first + more)]);
            write(&mut again, Width::Eight, &old, 3);
            assert_eq!(again.bytes(), stored.bytes());
            write(&mut merged, Width::Sixteen, &old, 3);
            let new = read_all(&mut merged, Width::Sixteen, 3);
            assert_eq!([new[0], new[1], new[2] & old[2]], old[..]);
        }
    }
}

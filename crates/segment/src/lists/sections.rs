//! Which sections of its block each posting of a list names.
//!
//! ```text
//! sections = 0 section...            each names one; a section is 3 bits
//!            1 0                     each stands for its whole block
//!            1 1 each...
//! each     = 0 section  |  1 0  |  1 1 section (sections - 2): 2 bits
//! ```

use spoor_records::Sections;

use super::bits::{BitReader, BitWriter};
use crate::terms::recent::SECTION_BITS;

/// A wider range saves too little of a block to be worth its bits.
const RANGE_SECTIONS_MAX: u8 = 5;
/// The first bits of a list or of a posting, lowest first.
const WHOLE: u64 = 0b01;
const OTHERWISE: u64 = 0b11;

fn is_narrow(sections: &Sections) -> bool {
    sections.hull().len() <= RANGE_SECTIONS_MAX.into()
}

/// `sections` may stop short of the list's `count` postings. The others stand for their whole blocks.
#[inline(always)]
pub fn write(out: &mut BitWriter, sections: &[Sections], count: usize) {
    if sections.len() == count && sections.iter().all(|it| it.is_single()) {
        out.put(0, 1);
        return sections.iter().for_each(|only| out.put((*only.hull().start()).into(), SECTION_BITS));
    }
    // If most postings need their whole blocks, reading the others whole too changes little.
    if sections.iter().filter(|it| is_narrow(it)).count() * 2 < count {
        return out.put(WHOLE, 2);
    }
    out.put(OTHERWISE, 2);
    for at in 0..count {
        let Some(own) = sections.get(at).filter(|it| is_narrow(it)) else {
            out.put(WHOLE, 2);
            continue;
        };
        let (first, last) = own.hull().into_inner();
        match u64::from(last - first) {
            0 => out.put(u64::from(first) << 1, 1 + SECTION_BITS),
            more => {
                out.put(((more - 1) << SECTION_BITS | u64::from(first)) << 2 | OTHERWISE, 4 + SECTION_BITS)
            }
        }
    }
}

/// For the postings from `start` to `end`. Leaves `into` as it is if each stands for its whole block.
#[inline(always)]
pub fn read(bits: &mut BitReader<'_>, start: usize, end: usize, into: &mut Vec<Sections>) {
    let all_single = bits.take(1) == 0;
    if !all_single && bits.take(1) == 0 {
        return;
    }
    into.resize(start, Sections::ALL);
    for _ in start..end {
        into.push(if all_single || bits.take(1) == 0 {
            Sections::only(bits.take(SECTION_BITS) as u8)
        } else if bits.take(1) == 0 {
            Sections::ALL
        } else {
            let (first, more) = (bits.take(SECTION_BITS) as u8, bits.take(2) as u8 + 1);
            Sections::between(first, (first + more).min(Sections::MOST as u8 - 1))
        });
    }
}

//! One page of a router: the fingerprints of keys, with the members that have them.
//!
//! ```text
//! page   = crc32  header common...  header rare...  zeros
//! header = scale: 32 bits  gamma(entries + 1)  rice width: 5 bits
//! common = rice(gap between fingerprints)  gamma(members)  members, in interpolative code
//! rare   = rice(gap between fingerprints)  member
//! ```
//!
//! All pages have one size, so finding one takes no table. A fingerprint is a key's position in its page, scaled
//! down to `0..scale`. A page that comes out too long takes lower scales, which names more members in vain but
//! never fewer, so none needs room to spare. If long lists are what fills it, it lists every member for the commonest
//! keys, which takes no bits.

use std::mem;

use fearless_simd::{Level, dispatch};
use spoor_model::ObjectId;

use super::MEMBER_BITS;
use super::position::{Position, locate};
use crate::error::{Malformed, ensure};
use crate::lists::bits::{BitReader, BitWriter};
use crate::lists::interpolative;
use crate::table::checksum;

pub const PAGE_BYTES: usize = 4096;
const BODY_BITS: usize = (PAGE_BYTES - 4) * 8;
/// A member that lacks a key is named once in this many lookups: 4 of a year's segments. Each doubling costs a
/// bit for each key, on top of 12.
const LOOKUPS_PER_FALSE_MEMBER: f64 = 1024.0;
/// A key in this many members is listed once, with all of them.
const COMMON_FROM: usize = 4;
/// An absent key that is taken for a common one may cost hundreds of probes, so those have longer fingerprints.
const LOOKUPS_PER_FALSE_COMMON_KEY: f64 = 16384.0;
/// How full a page is on average. Those that would run over are coded twice.
const FILL: f64 = 0.985;
/// A page gives up its longest lists before it goes below this share of the precision. That costs only hunts for those
/// keys, which probe many members anyway, where coarse fingerprints cost every hunt that reads the page.
const PRECISION_KEPT: f64 = 0.25;
/// But such a hunt probes at most about this many times the members that it needs.
const WIDENING_MAX: u32 = 8;

/// A position, with a member's number in its low bits.
pub type Pair = u64;

const MEMBER_MASK: u64 = (1 << MEMBER_BITS) - 1;

#[inline(always)]
pub fn pair_position(pair: Pair) -> Position {
    pair & !MEMBER_MASK
}

/// The fingerprints of a list run from 0 to its scale.
#[derive(Clone, Copy)]
struct Header {
    scale: u32,
    entries: u32,
    width: u32,
}

impl Header {
    fn new(scale: f64, entries: usize) -> Self {
        let scale = (scale as u32).max(1);
        // The best Rice width for gaps of this mean.
        Self {
            scale,
            entries: entries as u32,
            width: (scale as usize / entries.max(1) * 3 / 4).max(1).ilog2(),
        }
    }

    fn write(self, bits: &mut BitWriter) {
        bits.put(self.scale.into(), 32);
        bits.put_gamma(self.entries + 1);
        bits.put(self.width.into(), 5);
    }

    fn read(bits: &mut BitReader<'_>) -> Self {
        Self { scale: bits.take(32) as u32, entries: bits.take_gamma() - 1, width: bits.take(5) as u32 }
    }

    #[inline(always)]
    fn fingerprint(self, in_page: Position) -> u32 {
        locate(in_page, self.scale).0
    }
}

pub struct PageWriter {
    members: u32,
    bits: BitWriter,
    /// Both with positions in the page.
    common: Vec<Pair>,
    rare: Vec<Pair>,
    list: Vec<u32>,
}

impl PageWriter {
    pub fn new(members: u32) -> Self {
        Self { members, bits: BitWriter::default(), common: Vec::new(), rare: Vec::new(), list: Vec::new() }
    }

    /// How many pages a part needs, given the sorted pairs of the first of its `stretches` equal stretches.
    pub fn pages_for(&mut self, sample: &[Pair], stretches: u32) -> u32 {
        self.divide(sample, stretches);
        self.code(1.0, self.members);
        (self.bits.bits() as f64 * f64::from(stretches) / (BODY_BITS as f64 * FILL)).ceil() as u32
    }

    /// Appends to an object of `pages` pages the one that has these pairs, which are sorted.
    pub fn write(&mut self, pairs: &[Pair], pages: u32, id: ObjectId, object: &mut Vec<u8>) {
        self.divide(pairs, pages);
        let (mut precision, mut longest_list) = (1.0, self.members);
        loop {
            let entries = self.code(precision, longest_list);
            let Some(excess) = self.bits.bits().checked_sub(BODY_BITS).filter(|&bits| bits > 0) else {
                break;
            };
            // Halving the precision saves a bit for each entry.
            let coarser = precision * (-0.05 - excess as f64 / entries as f64).exp2();
            if coarser < PRECISION_KEPT && longest_list > self.members / WIDENING_MAX {
                longest_list = longest_list * 3 / 4;
                continue;
            }
            if precision < 1.0 / LOOKUPS_PER_FALSE_MEMBER {
                // A rare key takes bits however coarse it is, but common ones are joined until there is just one.
                self.common.append(&mut self.rare);
                self.common.sort_unstable();
            }
            precision = coarser;
        }
        let start = object.len();
        object.extend_from_slice(&[0; 4]);
        object.extend_from_slice(self.bits.bytes());
        object.resize(start + PAGE_BYTES, 0);
        let (slot, body) = object[start..].split_first_chunk_mut().expect("a page was just added");
        *slot = checksum(id.random, start as u64, body);
    }

    fn divide(&mut self, mut pairs: &[Pair], pages: u32) {
        let in_page = |&pair: &Pair| locate(pair_position(pair), pages).1 | pair & MEMBER_MASK;
        self.common.clear();
        self.rare.clear();
        while !pairs.is_empty() {
            let starts_common = |run: &[Pair; COMMON_FROM]| same_key(&run[0], &run[COMMON_FROM - 1]);
            let (rare, rest) =
                pairs.split_at(pairs.array_windows().position(starts_common).unwrap_or(pairs.len()));
            let common = rest.chunk_by(same_key).next().unwrap_or_default();
            self.rare.extend(rare.iter().map(in_page));
            self.common.extend(common.iter().map(in_page));
            pairs = &rest[common.len()..];
        }
    }

    /// Gives the number of entries. A list longer than `longest_list` becomes that of all members.
    fn code(&mut self, precision: f64, longest_list: u32) -> usize {
        let Self { members, bits, common, rare, list } = self;
        let keys = common.chunk_by(same_key).count();
        let mut header = Header::new(keys as f64 * LOOKUPS_PER_FALSE_COMMON_KEY * precision, keys);
        let alike = move |a: &Pair, b: &Pair| {
            header.fingerprint(pair_position(*a)) == header.fingerprint(pair_position(*b))
        };
        header.entries = common.chunk_by(alike).count() as u32;
        bits.clear();
        header.write(bits);
        let mut last = 0;
        for entry in common.chunk_by(alike) {
            let fingerprint = header.fingerprint(pair_position(entry[0]));
            bits.put_rice((fingerprint - mem::replace(&mut last, fingerprint)).into(), header.width);
            list.clear();
            list.extend(entry.iter().map(|pair| (pair & MEMBER_MASK) as u32));
            list.sort_unstable();
            list.dedup();
            if list.len() > longest_list as usize {
                list.splice(.., 0..*members);
            }
            bits.put_gamma(list.len() as u32);
            interpolative::write(bits, list, 0, *members);
        }
        let common_entries = header.entries as usize;

        let scale = rare.len() as f64 * LOOKUPS_PER_FALSE_MEMBER * precision / f64::from(*members);
        let (header, members, mut last) = (Header::new(scale, rare.len()), *members, 0);
        header.write(bits);
        dispatch!(Level::new(), _ => for &pair in &*rare {
            let fingerprint = header.fingerprint(pair_position(pair));
            bits.put_rice((fingerprint - mem::replace(&mut last, fingerprint)).into(), header.width);
            bits.put_below((pair & MEMBER_MASK) as u32, members);
        });
        common_entries + rare.len()
    }
}

#[inline(always)]
fn same_key(a: &Pair, b: &Pair) -> bool {
    (a ^ b) >> MEMBER_BITS == 0
}

/// Gives `visit` the index of one of `wanted` and a member that may have it, for each such pair and perhaps more than
/// once. `wanted` are rising positions in the page, which was read at `offset` of the object `id`.
pub fn find(
    page: &[u8],
    (id, offset): (ObjectId, u64),
    members: u32,
    wanted: &[Position],
    mut visit: impl FnMut(usize, u32),
) -> Result<(), Malformed> {
    const BAD: &str = "a page is malformed";
    let (stored, body) = page.split_first_chunk().ok_or(Malformed(BAD))?;
    ensure(*stored == checksum(id.random, offset, body), "a page fails its checksum")?;
    let (mut bits, mut list) = (BitReader::new(body, 0), vec![0; members as usize]);
    for is_common in [true, false] {
        let header = Header::read(&mut bits);
        ensure(header.entries as usize <= BODY_BITS, BAD)?;
        let sought: Vec<u32> = wanted.iter().map(|&position| header.fingerprint(position)).collect();
        let (mut fingerprint, mut passed) = (0u32, 0);
        for _ in 0..header.entries {
            fingerprint = fingerprint.wrapping_add(bits.take_rice(header.width) as u32);
            let list = list
                .get_mut(..if is_common { bits.take_gamma() as usize } else { 1 })
                .ok_or(Malformed(BAD))?;
            match is_common {
                true => interpolative::read::<true>(&mut bits, list, 0, members),
                false => list[0] = bits.take_below(members),
            }
            passed += sought[passed..].iter().take_while(|&&it| it < fingerprint).count();
            if passed == sought.len() && !is_common {
                break;
            }
            for index in (passed..sought.len()).take_while(|&index| sought[index] == fingerprint) {
                list.iter().for_each(|&member| visit(index, member));
            }
        }
    }
    ensure(!bits.overran(), BAD)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const ID: ObjectId = ObjectId { born: 1, random: 2 };

    fn members_of(page: &[u8], members: u32, position: Position) -> Vec<u32> {
        let mut found = Vec::new();
        find(page, (ID, 0), members, &[position], |_, member| found.push(member)).unwrap();
        found
    }

    fn random_page(random: &mut StdRng, keys: usize, members: u32) -> (Vec<Pair>, Vec<u8>) {
        let mut pairs = Vec::new();
        for _ in 0..keys {
            let (position, is_common) = (pair_position(random.random()), random.random_ratio(1, 200));
            let count = if is_common { random.random_range(1..=members) } else { 1 };
            pairs.extend((0..count).map(|_| position | u64::from(random.random_range(0..members))));
        }
        pairs.sort_unstable();
        let mut page = Vec::new();
        PageWriter::new(members).write(&pairs, 1, ID, &mut page);
        (pairs, page)
    }

    #[test]
    fn a_page_names_every_member_however_overfull_it_is() {
        let mut random = StdRng::seed_from_u64(1);
        for (keys, members) in [(0, 2), (1, 1), (2000, 8), (2600, 3), (9000, 512), (100_000, 1024)] {
            let (pairs, page) = random_page(&mut random, keys, members);
            assert_eq!(page.len(), PAGE_BYTES);
            for &pair in pairs.iter().step_by(1 + pairs.len() / 500) {
                assert!(
                    members_of(&page, members, pair_position(pair)).contains(&((pair & MEMBER_MASK) as u32))
                );
            }
        }
    }

    #[test]
    fn a_page_that_fits_names_about_one_member_in_a_thousand_in_vain() {
        let mut random = StdRng::seed_from_u64(2);
        let (_, page) = random_page(&mut random, 2000, 64);
        let named: usize = (0..8000).map(|_| members_of(&page, 64, random.random()).len()).sum();
        assert!((250..750).contains(&named), "{named}");
    }

    #[test]
    fn a_page_that_long_lists_overfill_still_rules_out_an_absent_key() {
        let (mut random, mut page) = (StdRng::seed_from_u64(4), Vec::new());
        let mut pairs: Vec<Pair> = (0..500).map(|_| pair_position(random.random()) | 7).collect();
        for position in Vec::from_iter((0..50).map(|_| pair_position(random.random()))) {
            let share = random.random();
            pairs.extend((0..1000).filter(|_| random.random_bool(share)).map(|member| position | member));
        }
        pairs.sort_unstable();
        PageWriter::new(1000).write(&pairs, 1, ID, &mut page);
        let named: usize = (0..2000).map(|_| members_of(&page, 1000, random.random()).len()).sum();
        assert!(named < 2000 * 6, "{named}");
        for &pair in pairs.iter().step_by(50) {
            assert!(members_of(&page, 1000, pair_position(pair)).contains(&((pair & MEMBER_MASK) as u32)));
        }
    }

    #[test]
    fn an_absent_key_is_hardly_ever_taken_for_a_common_one() {
        let (mut random, mut page) = (StdRng::seed_from_u64(3), Vec::new());
        let mut pairs: Vec<Pair> = (0..2000).map(|_| pair_position(random.random()) | 7).collect();
        for position in Vec::from_iter((0..20).map(|_| pair_position(random.random()))) {
            pairs.extend((0..512).map(|member| position | member));
        }
        pairs.sort_unstable();
        PageWriter::new(512).write(&pairs, 1, ID, &mut page);
        assert!((0..20_000).filter(|_| members_of(&page, 512, random.random()).len() > 100).count() <= 4);
    }
}

//! The fingerprints of a span of positions, with the members that have them.
//!
//! ```text
//! chunk  = (gamma(entries + 1) common...  gamma(entries + 1) rare...)...      for each band
//! rare   = rice(gap between fingerprints)  member
//! common = rice(gap between fingerprints)  gamma(members)  list
//! list   = members, in interpolative code                                     up to 8 of them
//!          0 members  |  1 gamma(its bytes in the heap)                       more
//! ```

use std::mem;
use std::ops::Range;

use fearless_simd::{Level, dispatch};

use super::{Band, MEMBER_BITS, MEMBER_MASK, Pair, Span};
use crate::error::{Malformed, ensure};
use crate::lists::bits::{BitReader, BitWriter};
use crate::lists::interpolative;
use crate::table::checksum;

/// A fingerprint in this many members is listed once, with all of them.
const COMMON_FROM: usize = 4;
const ALWAYS_INLINE: usize = 8;
/// A longer list costs its key one more read. In the page it would make room scarce for all the others.
const INLINE_BITS_MAX: usize = 512;
const BAD: &str = "a page is malformed";

/// What follows the pages of an object. Each item ends with its checksum.
pub struct Heap {
    pub salt: u64,
    pub bytes: Vec<u8>,
}

impl Heap {
    pub fn end(&self) -> u32 {
        self.bytes.len() as u32
    }

    pub fn add(&mut self, item: &[u8]) {
        let sum = checksum(!self.salt, self.end().into(), item);
        self.bytes.extend(item.iter().chain(&sum));
    }

    /// The item that was stored at `offset` of the heap.
    pub fn checked(stored: &[u8], salt: u64, offset: u32) -> Result<&[u8], Malformed> {
        let (item, sum) = stored.split_last_chunk().ok_or(Malformed(BAD))?;
        ensure(*sum == checksum(!salt, offset.into(), item), "a list fails its checksum").map(|()| item)
    }
}

/// The best for so many entries that are spread evenly.
fn rice_width(band: Band, span: Span, entries: usize) -> u32 {
    let fingerprints = band.fingerprint(span.last) - band.fingerprint(span.first) + 1;
    (fingerprints * 3 / 4 / entries.max(1) as u64).max(1).ilog2()
}

#[inline(always)]
fn same_fingerprint(a: &Pair, b: &Pair) -> bool {
    (a ^ b) >> MEMBER_BITS == 0
}

#[derive(Default)]
pub struct ChunkWriter {
    pub bits: BitWriter,
    common: Vec<Range<usize>>,
    list: Vec<u32>,
    list_bits: BitWriter,
}

impl ChunkWriter {
    /// `pairs` has those of each band, sorted. It may have others than the span's.
    pub fn write(&mut self, bands: &[Band], pairs: &[Vec<Pair>], span: Span, heap: &mut Heap) {
        self.bits.clear();
        for (&band, pairs) in bands.iter().zip(pairs) {
            let pairs = &pairs[band.within(pairs, span)];
            self.find_common(pairs);
            self.write_common(band, pairs, span, heap);
            self.write_rare(band, pairs, span);
        }
    }

    fn find_common(&mut self, pairs: &[Pair]) {
        let is_common = |run: &[Pair; COMMON_FROM]| same_fingerprint(&run[0], &run[COMMON_FROM - 1]);
        let mut end = 0;
        self.common.clear();
        while let Some(start) = pairs[end..].array_windows().position(is_common).map(|at| end + at) {
            end = start + pairs[start..].iter().take_while(|it| same_fingerprint(it, &pairs[start])).count();
            self.common.push(start..end);
        }
    }

    fn write_common(&mut self, band: Band, pairs: &[Pair], span: Span, heap: &mut Heap) {
        let Self { bits, common, list, list_bits } = self;
        let (width, mut last) = (rice_width(band, span, common.len()), band.fingerprint(span.first));
        bits.put_gamma(common.len() as u32 + 1);
        for entry in common.iter().map(|range| &pairs[range.clone()]) {
            let fingerprint = band.fingerprint(entry[0]);
            bits.put_rice((fingerprint - mem::replace(&mut last, fingerprint)).into(), width);
            bits.put_gamma(entry.len() as u32);
            list.clear();
            list.extend(entry.iter().map(|pair| (pair & MEMBER_MASK) as u32));
            list_bits.clear();
            interpolative::write(list_bits, list, 0, band.members.into());
            let is_in_heap = list.len() > ALWAYS_INLINE && list_bits.bits() > INLINE_BITS_MAX;
            bits.put(is_in_heap.into(), (list.len() > ALWAYS_INLINE).into());
            if is_in_heap {
                let start = heap.end();
                heap.add(list_bits.bytes());
                bits.put_gamma(heap.end() - start);
            } else {
                bits.append(list_bits);
            }
        }
    }

    fn write_rare(&mut self, band: Band, pairs: &[Pair], span: Span) {
        let Self { bits, common, .. } = self;
        let entries = pairs.len() - common.iter().map(Range::len).sum::<usize>();
        let (width, mut last) = (rice_width(band, span, entries), band.fingerprint(span.first));
        bits.put_gamma(entries as u32 + 1);
        let mut start = 0;
        dispatch!(Level::new(), _ => for skipped in common.iter().cloned().chain(std::iter::once(pairs.len()..pairs.len())) {
            for &pair in &pairs[mem::replace(&mut start, skipped.end)..skipped.start] {
                let fingerprint = band.fingerprint(pair);
                bits.put_rice((fingerprint - mem::replace(&mut last, fingerprint)).into(), width);
                bits.put_below((pair & MEMBER_MASK) as u32, band.members.into());
            }
        });
    }
}

/// The members of one band that have a fingerprint.
pub enum Entry<'a> {
    Rare(u32),
    Common(&'a [u32]),
    InHeap(LongList),
}

pub struct LongList {
    pub bytes: Range<u32>,
    length: usize,
    members: u32,
}

impl LongList {
    pub fn read(&self, stored: &[u8], salt: u64, into: &mut Vec<u32>) -> Result<(), Malformed> {
        let mut bits = BitReader::new(Heap::checked(stored, salt, self.bytes.start)?, 0);
        into.resize(self.length, 0);
        interpolative::read::<true>(&mut bits, into, 0, self.members);
        ensure(!bits.overran(), BAD)
    }
}

#[derive(Clone, Copy)]
pub struct Chunk<'a> {
    pub bytes: &'a [u8],
    pub span: Span,
    /// Where its long lists start in the heap.
    pub lists: u32,
}

impl Chunk<'_> {
    /// Gives `visit` each entry, with the place of its band and its fingerprint. Those of one band and kind come in order.
    #[inline(always)]
    pub fn read(
        self,
        bands: &[Band],
        mut visit: impl FnMut(usize, u64, Entry<'_>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let Self { bytes, span, mut lists } = self;
        let (mut bits, mut list) = (BitReader::new(bytes, 0), Vec::new());
        dispatch!(Level::new(), _ => {
            for (at, &band) in bands.iter().enumerate() {
                let members = u32::from(band.members);
                let header = |bits: &mut BitReader<'_>| {
                    let entries = bits.take_gamma() as usize - 1;
                    ensure(entries <= 8 * bytes.len(), BAD)?;
                    Ok((entries, rice_width(band, span, entries), band.fingerprint(span.first)))
                };
                let (entries, width, mut fingerprint) = header(&mut bits)?;
                for _ in 0..entries {
                    fingerprint = fingerprint.wrapping_add(bits.take_rice(width) as u64);
                    let length = bits.take_gamma() as usize;
                    ensure(length <= members as usize, BAD)?;
                    if length > ALWAYS_INLINE && bits.take(1) == 1 {
                        let end = lists.checked_add(bits.take_gamma()).ok_or(Malformed(BAD))?;
                        let bytes = mem::replace(&mut lists, end)..end;
                        visit(at, fingerprint, Entry::InHeap(LongList { bytes, length, members }))?;
                    } else {
                        list.resize(length, 0);
                        interpolative::read::<true>(&mut bits, &mut list, 0, members);
                        visit(at, fingerprint, Entry::Common(&list))?;
                    }
                }
                let (entries, width, mut fingerprint) = header(&mut bits)?;
                for _ in 0..entries {
                    fingerprint = fingerprint.wrapping_add(bits.take_rice(width) as u64);
                    visit(at, fingerprint, Entry::Rare(bits.take_below(members)))?;
                }
            }
            ensure(!bits.overran(), BAD)
        })
    }
}

//! `SegmentMeta::layout`: a version byte, from format 4 on another for its kind of keys, where each table's parts are, and a checksum.

use std::hint::select_unpredictable;
use std::mem;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, SegmentMeta, TimeRange, Timestamp};

use super::frames::stored_bytes;
use super::placement::Piece;
use crate::error::Malformed;
use crate::key::{Key, Keys, Table};
use crate::lists::bits::{BitReader, BitWriter};
use crate::lists::postings::Coding;
use crate::term_keys::TermKeys;
use crate::{Generation, SegmentError};

/// It has the terms of format 2, and differs only in how lists are coded.
const FIRST_VERSION: u8 = 1;
const LAST_VERSION: u8 = 4;
/// One for each of its columns.
const PIECE_BITS_MIN: usize = 6;

/// A range of one table's keys, stored in one object as a heap and then a stream of frames.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// An index into the segment's objects.
    pub object: u32,
    pub heap: Range<u64>,
    /// At least one.
    pub pieces: Vec<Piece>,
}

impl Part {
    pub fn keys(&self) -> Keys {
        *self.pieces[0].keys.start()..=*self.pieces[self.pieces.len() - 1].keys.end()
    }

    pub fn stream_bytes(&self) -> u64 {
        self.pieces[self.pieces.len() - 1].stream.end
    }

    /// The bytes of the stream that hold every frame with one of these keys. None if there can be none.
    pub fn window(&self, keys: &Keys) -> Option<Range<u64>> {
        let first = self.pieces.partition_point(|piece| piece.keys.end() < keys.start());
        let end = self.pieces.partition_point(|piece| piece.keys.start() <= keys.end());
        (first < end).then(|| self.pieces[first].window(keys).start..self.pieces[end - 1].window(keys).end)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// What the times of addresses are relative to. It covers the segment's time.
    pub span: TimeRange,
    pub generation: Generation,
    pub term_keys: TermKeys,
    pub coding: Coding,
    /// For each table, in key order.
    pub parts: [Vec<Part>; Table::COUNT],
}

/// The numbers of a layout. Each is stored as its difference from the last in the same column, without
/// trailing zero bits. A large segment's parts are alike and their sizes round, so each takes a few bytes.
#[derive(Clone, Copy)]
enum Column {
    Count,
    Time,
    ObjectStep,
    HeapStart,
    HeapBytes,
    Pieces,
    KeyGap,
    Keys,
    StreamBytes,
    Spread,
    Before,
    After,
}

type Previous = [Key; Column::After as usize + 1];

#[derive(Default)]
struct ColumnWriter {
    bits: BitWriter,
    previous: Previous,
}

impl ColumnWriter {
    fn put(&mut self, column: Column, value: impl Into<Key>) {
        let value = value.into();
        let change = value.wrapping_sub(mem::replace(&mut self.previous[column as usize], value)) as i128;
        self.bits.put(u64::from(change != 0), 1);
        if change != 0 {
            let zeros = change.trailing_zeros();
            let odd = change.unsigned_abs() >> zeros;
            self.bits.put(u64::from(change < 0), 1);
            self.bits.put_rice(zeros.into(), 3);
            self.bits.put_rice(odd.ilog2().into(), 2);
            self.bits.put_wide((odd ^ 1 << odd.ilog2()) >> 1, odd.ilog2().saturating_sub(1));
        }
    }

    fn put_table(&mut self, parts: &[Part]) {
        self.put(Column::Count, parts.len() as u64);
        let (mut object, mut next_key) = (0, 0);
        for part in parts {
            self.put(Column::ObjectStep, part.object - mem::replace(&mut object, part.object));
            self.put(Column::HeapStart, part.heap.start);
            self.put(Column::HeapBytes, part.heap.end - part.heap.start);
            self.put(Column::Pieces, part.pieces.len() as u64);
            for Piece { keys, stream, spread, before, after } in &part.pieces {
                self.put(
                    Column::KeyGap,
                    keys.start() - mem::replace(&mut next_key, keys.end().wrapping_add(1)),
                );
                self.put(Column::Keys, keys.end() - keys.start());
                self.put(Column::StreamBytes, stream.end - stream.start);
                self.put(Column::Spread, *spread);
                self.put(Column::Before, *before);
                self.put(Column::After, *after);
            }
        }
    }
}

struct ColumnReader<'a> {
    bits: BitReader<'a>,
    previous: Previous,
}

#[inline(always)]
fn take_change(bits: &mut BitReader<'_>) -> Key {
    let negative = bits.take(1) == 1;
    let (zeros, top) = (bits.take_rice(3).min(127) as u32, bits.take_rice(2).min(127) as u32);
    let size = (1 << top | bits.take_wide(top.saturating_sub(1)) << 1 | 1) << zeros;
    select_unpredictable(negative, size.wrapping_neg(), size)
}

impl ColumnReader<'_> {
    /// Past the end nothing changes, so it is enough that each count and table looks for that.
    #[inline(always)]
    fn take<T: TryFrom<Key>>(&mut self, column: Column) -> Option<T> {
        let value = &mut self.previous[column as usize];
        if self.bits.take(1) == 1 {
            *value = value.wrapping_add(take_change(&mut self.bits));
        }
        T::try_from(*value).ok()
    }

    /// Objects are far smaller than 4 GiB, and refusing more keeps all later sums from overflowing.
    #[inline(always)]
    fn take_size(&mut self, column: Column) -> Option<u64> {
        self.take::<u32>(column).map(u64::from)
    }

    /// Each of the things counted takes some bits, which bounds what is set aside for them.
    #[inline(always)]
    fn take_count(&mut self, column: Column) -> Option<usize> {
        self.take(column).filter(|&count| count <= self.bits.left() / PIECE_BITS_MIN && !self.bits.overran())
    }

    fn take_table(&mut self, objects: usize) -> Option<Vec<Part>> {
        let count = self.take_count(Column::Count)?;
        let (mut parts, mut object, mut next_key) = (Vec::with_capacity(count), 0u32, Some(0));
        for _ in 0..count {
            object =
                object.checked_add(self.take(Column::ObjectStep)?).filter(|&at| (at as usize) < objects)?;
            let heap_start = self.take_size(Column::HeapStart)?;
            let heap = heap_start..heap_start + self.take_size(Column::HeapBytes)?;
            let count = self.take_count(Column::Pieces).filter(|&count| count > 0)?;
            let (mut pieces, mut position) = (Vec::with_capacity(count), 0);
            for _ in 0..count {
                let first = Key::checked_add(next_key?, self.take(Column::KeyGap)?)?;
                let keys = first..=first.checked_add(self.take(Column::Keys)?)?;
                let stream = position..position + self.take_size(Column::StreamBytes)?;
                (next_key, position) = (keys.end().checked_add(1), stream.end);
                let spread = self.take_size(Column::Spread)?;
                let (before, after) = (self.take_size(Column::Before)?, self.take_size(Column::After)?);
                pieces.push(Piece { keys, stream, spread, before, after });
            }
            parts.push(Part { object, heap, pieces });
        }
        (!self.bits.overran()).then_some(parts)
    }

    fn take_layout(&mut self, version: u8, meta: &SegmentMeta) -> Option<Layout> {
        let term_keys = TermKeys::of(meta);
        let coding = if version == FIRST_VERSION {
            Coding::Format1
        } else {
            Coding::new(term_keys, self.bits.take(1) == 1)
        };
        let [from, to] = [(); 2].map(|()| self.take::<u64>(Column::Time).map(|time| Timestamp(time as i64)));
        let stored = match Generation::of(meta) {
            Generation::First => Table::ShortIds as usize,
            Generation::Current => Table::COUNT_IN_FORMAT_3,
        };
        let mut parts: [Vec<Part>; Table::COUNT] = Default::default();
        for table in &mut parts[..stored] {
            *table = self.take_table(meta.objects.len())?;
        }
        // Past the end there are zeros.
        if term_keys != TermKeys::Short && self.bits.take(1) == 1 {
            for table in Table::OF_SUMMARIES {
                parts[table as usize] = self.take_table(meta.objects.len())?;
            }
        }
        Some(Layout {
            span: TimeRange { from: from?, to: to? },
            generation: Generation::of(meta),
            term_keys,
            coding,
            parts,
        })
    }
}

impl Layout {
    pub fn encode(&self) -> Vec<u8> {
        let mut columns = ColumnWriter::default();
        columns.bits.put(self.coding.has_sections().into(), 1);
        columns.put(Column::Time, self.span.from.0 as u64);
        columns.put(Column::Time, self.span.to.0 as u64);
        let (usual, summaries) = self.parts.split_at(Table::COUNT_IN_FORMAT_3);
        usual.iter().for_each(|parts| columns.put_table(parts));
        if self.has_summaries() {
            columns.bits.put(1, 1);
            summaries.iter().for_each(|parts| columns.put_table(parts));
        }
        let mut bytes = [self.term_keys.header(self.generation), columns.bits.bytes()].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(meta: &SegmentMeta) -> Result<Self, SegmentError> {
        let damaged = || Malformed("its layout does not decode").of(meta.id);
        let (covered, checksum) = meta.layout.split_last_chunk().ok_or_else(damaged)?;
        match covered {
            _ if crc32fast::hash(covered).to_le_bytes() != *checksum => Err(damaged()),
            [version @ FIRST_VERSION..=LAST_VERSION, ..] => {
                let header = TermKeys::of(meta).header(Generation::of(meta));
                let rest = covered.get(header.len()..).ok_or_else(damaged)?;
                let mut columns =
                    ColumnReader { bits: BitReader::new(rest, 0), previous: Previous::default() };
                columns.take_layout(*version, meta).ok_or_else(damaged)
            }
            &[version, ..] => Err(SegmentError::Unsupported { segment: meta.id, version }),
            [] => Err(damaged()),
        }
    }

    pub fn has_summaries(&self) -> bool {
        !self.table(Table::GroupSummaries).is_empty()
    }

    pub fn table(&self, table: Table) -> &[Part] {
        &self.parts[table as usize]
    }

    /// The objects that hold only prints, which are those without a part, and their bytes.
    pub fn prints_apart(&self, meta: &SegmentMeta) -> (Vec<ObjectId>, u64) {
        let (mut objects, mut bytes) =
            (Vec::from_iter(meta.objects.iter().copied().map(Some)), meta.index_bytes);
        for part in self.parts.iter().flatten() {
            objects[part.object as usize] = None;
            bytes = bytes.saturating_sub(part.heap.end - part.heap.start + stored_bytes(part.stream_bytes()));
        }
        (objects.into_iter().flatten().collect(), bytes)
    }

    pub fn key_max(&self, table: Table) -> Key {
        self.term_keys.key_max(self.generation, table)
    }

    /// Without its heaps.
    pub fn stream_bytes(&self, table: Table) -> u64 {
        self.table(table).iter().map(Part::stream_bytes).sum()
    }

    pub fn table_bytes(&self, table: Table) -> u64 {
        self.table(table).iter().map(|part| part.heap.end - part.heap.start + part.stream_bytes()).sum()
    }
}

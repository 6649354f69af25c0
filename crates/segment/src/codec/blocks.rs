//! Frames of the block table, whose heap holds the sidecars, and of the zones that summarise it.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileRef, SourceId, TimeRange, Timestamp};

use crate::error::{Malformed, ensure};
use crate::table::{Frame, Key, Share, Table, TableWriter};
use crate::{Candidate, Sidecar};

pub const ZONE_BLOCKS: u32 = 256;
const FRAME_ZONES: usize = 64;
/// Enough for the keys and formats of neighbours to compress each other.
const FRAME_BLOCKS: usize = 32;
/// A large block has sections, which make its row long and do not compress, so fewer make a frame.
const FRAME_LOG_BYTES: u64 = 5 << 20;
const FRAME_HEAP_BYTES: usize = 512 << 10;
/// Rows differ from source to source, too slowly to even out. They are so small a part of the index that
/// padding can do it, at up to 0.012% of the logs' size.
const LOG_BYTES_PER_SPARE_BYTE: u32 = 8 << 10;
/// Far above 32 blocks with the longest keys and headers.
const FRAME_PLAIN_BYTES_MAX: usize = 256 << 20;

/// A block, as differences from the one before it in its frame.
#[derive(Serialize, Deserialize)]
struct Row<'a> {
    /// None if it is the same.
    file: Option<Arc<FileRef>>,
    first_record: i64,
    records: u32,
    bytes: u32,
    from: i64,
    duration: i64,
    raw_start: i64,
    raw_bytes: u64,
    #[serde(borrow)]
    resume: Cow<'a, [u8]>,
    sidecar_bytes: u32,
    sidecar_checksum: u32,
}

/// What the differences in a row are taken from.
#[derive(Clone, Copy, Default)]
struct Expected {
    record: u64,
    time: i64,
    raw: u64,
}

impl Expected {
    fn after(info: &BlockInfo) -> Self {
        let record = info.first_record.wrapping_add(info.records.into());
        Self { record, time: info.time.to.0, raw: info.raw.end }
    }

    fn in_new_file(self) -> Self {
        Self { time: self.time, ..Self::default() }
    }
}

/// Sums over some blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub time: TimeRange,
    pub records: u64,
    pub log_bytes: u64,
    pub compressed_bytes: u64,
}

impl Default for Totals {
    fn default() -> Self {
        Self { time: TimeRange::EMPTY, records: 0, log_bytes: 0, compressed_bytes: 0 }
    }
}

impl Totals {
    pub fn add(&mut self, other: Self) {
        self.time = self.time.hull(other.time);
        self.records += other.records;
        self.log_bytes += other.log_bytes;
        self.compressed_bytes = self.compressed_bytes.saturating_add(other.compressed_bytes);
    }
}

/// Takes consecutive blocks, from the start of a zone.
pub struct BlockWriter {
    pub table: TableWriter,
    next: u32,
    rows: Vec<Row<'static>>,
    sidecars: Vec<u8>,
    file: Option<Arc<FileRef>>,
    expected: Expected,
    first_zone: u32,
    zones: Vec<Totals>,
    sources: BTreeSet<SourceId>,
    compressor: zstd::bulk::Compressor<'static>,
}

pub struct WrittenBlocks {
    pub tables: [TableWriter; 2],
    pub totals: Totals,
    pub sources: BTreeSet<SourceId>,
}

impl BlockWriter {
    pub fn new(share: Share) -> Self {
        let (first, table) = (*share.keys.start() as u32, TableWriter::new(Table::Blocks, share));
        let (rows, sidecars, file, expected, zones, sources, compressor) = Default::default();
        let first_zone = first / ZONE_BLOCKS;
        Self { table, next: first, rows, sidecars, file, expected, first_zone, zones, sources, compressor }
    }

    pub fn push(&mut self, info: BlockInfo, sidecar: &[u8]) {
        if self.next.is_multiple_of(ZONE_BLOCKS) {
            self.zones.push(Totals::default());
        }
        let raw_bytes = info.raw.end - info.raw.start;
        self.zones.last_mut().expect("the first block starts a zone").add(Totals {
            time: info.time,
            records: info.records.into(),
            log_bytes: info.bytes.into(),
            compressed_bytes: if raw_bytes > 0 { raw_bytes } else { sidecar.len() as u64 },
        });
        self.table.spare_bytes += u64::from(info.bytes / LOG_BYTES_PER_SPARE_BYTE);
        self.sources.insert(info.file.source);

        let new_file = self.file.replace(info.file.clone()).is_none_or(|file| file != info.file);
        let expected = if new_file { self.expected.in_new_file() } else { self.expected };
        self.expected = Expected::after(&info);
        self.rows.push(Row {
            file: new_file.then_some(info.file),
            first_record: info.first_record.wrapping_sub(expected.record) as i64,
            records: info.records,
            bytes: info.bytes,
            from: info.time.from.0.wrapping_sub(expected.time),
            duration: info.time.to.0.wrapping_sub(info.time.from.0),
            raw_start: info.raw.start.wrapping_sub(expected.raw) as i64,
            raw_bytes,
            resume: info.resume.into(),
            sidecar_bytes: sidecar.len() as u32,
            sidecar_checksum: crc32fast::hash(sidecar),
        });
        self.sidecars.extend_from_slice(sidecar);
        self.next += 1;
        if self.rows.len() == FRAME_BLOCKS
            || self.sidecars.len() >= FRAME_HEAP_BYTES
            || self.rows.iter().map(|row| u64::from(row.bytes)).sum::<u64>() >= FRAME_LOG_BYTES
        {
            self.end_frame();
        }
    }

    fn end_frame(&mut self) {
        if self.rows.is_empty() {
            return;
        }
        let plain = postcard::to_stdvec(&self.rows).expect("rows are plain data");
        let body = self.compressor.compress(&plain).expect("the buffer is sized by zstd");
        let numbers = Key::from(self.next - self.rows.len() as u32)..=Key::from(self.next - 1);
        self.table.push(numbers, &body, &self.sidecars);
        self.rows.clear();
        self.sidecars.clear();
        (self.file, self.expected) = Default::default();
    }

    pub fn finish(mut self) -> WrittenBlocks {
        self.end_frame();
        let mut zone_table = TableWriter::new(Table::Zones, Share::WHOLE);
        let mut totals = Totals::default();
        let mut first = Key::from(self.first_zone);
        for zones in self.zones.chunks(FRAME_ZONES) {
            let body = postcard::to_stdvec(zones).expect("totals are plain data");
            zone_table.push(first..=first + zones.len() as Key - 1, &body, &[]);
            first += zones.len() as Key;
            zones.iter().for_each(|&zone| totals.add(zone));
        }
        WrittenBlocks { tables: [self.table, zone_table], totals, sources: self.sources }
    }
}

/// The numbers that a frame of `count` rows stands for.
fn numbers_of(frame: &Frame, count: usize) -> Result<std::ops::RangeInclusive<u32>, Malformed> {
    let (first, last) = (*frame.keys.start(), *frame.keys.end());
    ensure(last < u32::MAX.into() && last - first + 1 == count as Key, "a frame has the wrong length")?;
    Ok(first as u32..=last as u32)
}

thread_local! {
    /// Making one takes longer than a frame does.
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

pub fn read_blocks(frame: &Frame) -> Result<Vec<Candidate>, Malformed> {
    const BAD: Malformed = Malformed("a frame of blocks does not decode");
    let plain_bytes = zstd::zstd_safe::get_frame_content_size(&frame.body).ok().flatten().ok_or(BAD)?;
    let most = FRAME_PLAIN_BYTES_MAX.min(plain_bytes as usize);
    let plain = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&frame.body, most)).map_err(|_| BAD)?;
    let rows: Vec<Row<'_>> = postcard::from_bytes(&plain).map_err(|_| BAD)?;
    let (mut file, mut expected, mut heap_used) = (None, Expected::default(), 0);
    let mut blocks = Vec::with_capacity(rows.len());
    for (number, row) in numbers_of(frame, rows.len())?.zip(rows) {
        if row.file.is_some() {
            (file, expected) = (row.file, expected.in_new_file());
        }
        let from = expected.time.wrapping_add(row.from);
        let raw_start = expected.raw.wrapping_add_signed(row.raw_start);
        let info = BlockInfo {
            file: file.clone().ok_or(BAD)?,
            first_record: expected.record.wrapping_add_signed(row.first_record),
            records: row.records,
            bytes: row.bytes,
            time: TimeRange { from: Timestamp(from), to: Timestamp(from.wrapping_add(row.duration)) },
            raw: raw_start..raw_start.checked_add(row.raw_bytes).ok_or(BAD)?,
            resume: row.resume.into_owned(),
        };
        expected = Expected::after(&info);
        let within = heap_used..heap_used + u64::from(row.sidecar_bytes);
        heap_used = within.end;
        ensure(heap_used <= frame.heap.len(), "a sidecar lies outside its heap")?;
        let sidecar = Sidecar { extent: frame.heap.slice(within), checksum: row.sidecar_checksum };
        blocks.push(Candidate { number, info, sidecar });
    }
    Ok(blocks)
}

pub fn read_zones(frame: &Frame) -> Result<impl Iterator<Item = (u32, Totals)>, Malformed> {
    let zones: Vec<Totals> =
        postcard::from_bytes(&frame.body).map_err(|_| Malformed("a frame of zones does not decode"))?;
    Ok(numbers_of(frame, zones.len())?.zip(zones))
}

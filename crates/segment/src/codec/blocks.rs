//! Frames of the block table, and of the zones that summarise it.
//!
//! A frame of blocks is their rows, compressed. Their sidecars follow, unless they are in its heap. Their prints, which no
//! search reads, end the heap, and the lengths and checksums of those follow the rows. Where prints lie *apart*, in an
//! object of their own, that and their place in it follow too.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileRef, ObjectId, SourceId, TimeRange, Timestamp};

use super::candidate::Place;
use super::sidecars::{BESIDE_BYTES_MAX, Sizes, WINDOW_BYTES, arrange};
use super::times::{self, ZONE_BLOCKS};
use crate::error::{Malformed, ensure};
use crate::key::{Key, Table};
use crate::table::{Extent, Frame, Share, Span, TableWriter, stretches};
use crate::{Candidate, Sidecar};

const FRAME_ZONES: usize = 64;
/// Enough for the keys and formats of neighbours to compress each other.
const FRAME_BLOCKS: usize = 32;
/// A large block has sections, which make its row long and do not compress, so fewer make a frame.
const FRAME_LOG_BYTES: u64 = 5 << 20;
/// The homes of a frame's blocks lie within one window, so the more room a block takes, the fewer share a frame.
const FRAME_HOMES_BYTES: u64 = WINDOW_BYTES / 4;
/// Besides its resume point, roughly.
const ROW_BYTES: u64 = 60;
const FRAME_HEADER_BYTES: u64 = 12;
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

/// A block with all that is stored of it.
pub struct Stored {
    pub info: BlockInfo,
    pub sidecar: Box<[u8]>,
    pub prints: Box<[u8]>,
}

/// An object that holds only prints.
pub struct PrintsApart {
    pub object: ObjectId,
    pub bytes: Vec<u8>,
}

/// Takes consecutive blocks, from the start of a zone.
pub struct BlockWriter {
    pub table: TableWriter,
    /// The number of the first that waits.
    next: u32,
    /// Frames are cut once the sizes of a whole part are known.
    waiting: Vec<Stored>,
    waiting_bytes: usize,
    first_zone: u32,
    zones: Vec<Totals>,
    times: Vec<TimeRange>,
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
        let (waiting, waiting_bytes, zones, times, sources, compressor) = Default::default();
        let first_zone = first / ZONE_BLOCKS;
        Self { table, next: first, waiting, waiting_bytes, first_zone, zones, times, sources, compressor }
    }

    pub fn push(&mut self, block: Stored) {
        let Stored { info, sidecar, prints } = &block;
        if (self.next + self.waiting.len() as u32).is_multiple_of(ZONE_BLOCKS) {
            self.zones.push(Totals::default());
        }
        let raw_bytes = info.raw.end - info.raw.start;
        self.zones.last_mut().expect("the first block starts a zone").add(Totals {
            time: info.time,
            records: info.records.into(),
            log_bytes: info.bytes.into(),
            compressed_bytes: if raw_bytes > 0 { raw_bytes } else { sidecar.len() as u64 },
        });
        self.times.push(info.time);
        self.sources.insert(info.file.source);
        self.waiting_bytes += ROW_BYTES as usize + info.resume.len() + sidecar.len() + prints.len();
        self.waiting.push(block);
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub fn waiting_print_bytes(&self) -> usize {
        self.waiting.iter().map(|it| it.prints.len()).sum()
    }

    /// Of all the blocks that wait, which must then be packed as one part.
    pub fn write_frames(&mut self, mut apart: Option<&mut PrintsApart>) {
        let (blocks, mut end) = (mem::take(&mut self.waiting), 0);
        self.waiting_bytes = 0;
        let span = |(number, Stored { info, sidecar, .. }): (Key, &Stored)| {
            let beside = Some(sidecar.len() as u64).filter(|bytes| *bytes <= BESIDE_BYTES_MAX);
            let start = end;
            end += ROW_BYTES + info.resume.len() as u64 + beside.unwrap_or(0);
            Span { keys: number..=number, packed: start..end }
        };
        let spans: Vec<Span> = (0..).zip(&blocks).map(span).collect();
        for (range, spread) in stretches(&spans, self.table.pieces_max()) {
            let most = (FRAME_HOMES_BYTES * range.len() as u64 / spread) as usize;
            self.write_stretch(&blocks[range], most.clamp(1, FRAME_BLOCKS), apart.as_deref_mut());
        }
    }

    fn write_stretch(
        &mut self,
        mut blocks: &[Stored],
        frame_blocks: usize,
        mut apart: Option<&mut PrintsApart>,
    ) {
        let (mut frames, mut sizes) = (Vec::new(), Vec::new());
        while !blocks.is_empty() {
            let mut size = Sizes { blocks: 0, log_bytes: 0, rows: FRAME_HEADER_BYTES, sidecars: 0 };
            for Stored { info, sidecar, .. } in blocks.iter().take(frame_blocks) {
                size.blocks += 1;
                size.log_bytes += u64::from(info.bytes);
                size.sidecars += sidecar.len() as u64;
                if size.log_bytes >= FRAME_LOG_BYTES || size.sidecars >= FRAME_HOMES_BYTES {
                    break;
                }
            }
            let own = blocks.split_off(..size.blocks as usize).expect("they were counted");
            let place = apart.as_deref_mut().map(|PrintsApart { object, bytes }| {
                let start = bytes.len() as u32;
                own.iter().for_each(|it| bytes.extend(&it.prints));
                (*object, start)
            });
            let rows = self.compressor.compress(&rows(own, place)).expect("the buffer is sized by zstd");
            size.rows += rows.len() as u64;
            frames.push((own, rows));
            sizes.push(size);
        }
        let arranged = arrange(&sizes);
        for ((own, mut body), beside) in frames.into_iter().zip(arranged.beside) {
            let mut heap = Vec::new();
            own.iter().for_each(|it| if beside { &mut body } else { &mut heap }.extend(&it.sidecar));
            own.iter().filter(|_| apart.is_none()).for_each(|it| heap.extend(&it.prints));
            let first = Key::from(self.next);
            self.next += own.len() as u32;
            self.table.push(first..=Key::from(self.next - 1), &body, &heap);
        }
        self.table.end_stretch(arranged.spread);
    }

    pub fn finish(self) -> WrittenBlocks {
        assert!(self.waiting.is_empty(), "frames are written first");
        let mut zone_table = TableWriter::new(Table::Zones, Share::WHOLE);
        let mut totals = Totals::default();
        let mut first = Key::from(self.first_zone);
        let mut times = (self.first_zone..).zip(self.times.chunks(ZONE_BLOCKS as usize));
        for zones in self.zones.chunks(FRAME_ZONES) {
            let mut heap = Vec::new();
            times.by_ref().take(zones.len()).for_each(|(zone, own)| times::write(&mut heap, zone, own));
            let body = postcard::to_stdvec(zones).expect("totals are plain data");
            zone_table.push(first..=first + zones.len() as Key - 1, &body, &heap);
            first += zones.len() as Key;
            zones.iter().for_each(|&zone| totals.add(zone));
        }
        WrittenBlocks { tables: [self.table, zone_table], totals, sources: self.sources }
    }
}

fn rows(blocks: &[Stored], prints_apart: Option<(ObjectId, u32)>) -> Vec<u8> {
    let (mut file, mut after_last) = (None, Expected::default());
    let rows = blocks.iter().map(|Stored { info, sidecar, .. }| {
        let new_file = file.replace(&info.file) != Some(&info.file);
        let expected = if new_file { after_last.in_new_file() } else { after_last };
        after_last = Expected::after(info);
        Row {
            file: new_file.then(|| info.file.clone()),
            first_record: info.first_record.wrapping_sub(expected.record) as i64,
            records: info.records,
            bytes: info.bytes,
            from: info.time.from.0.wrapping_sub(expected.time),
            duration: info.time.to.0.wrapping_sub(info.time.from.0),
            raw_start: info.raw.start.wrapping_sub(expected.raw) as i64,
            raw_bytes: info.raw.end - info.raw.start,
            resume: info.resume[..].into(),
            sidecar_bytes: sidecar.len() as u32,
            sidecar_checksum: crc32fast::hash(sidecar),
        }
    });
    let rows = postcard::to_stdvec(&rows.collect::<Vec<_>>()).expect("rows are plain data");
    if blocks.iter().all(|it| it.prints.is_empty()) {
        return rows;
    }
    let prints =
        Vec::from_iter(blocks.iter().map(|it| (it.prints.len() as u32, crc32fast::hash(&it.prints))));
    let all = match prints_apart {
        None => postcard::to_extend(&prints, rows),
        Some(place) => postcard::to_extend(&(prints, place), rows),
    };
    all.expect("numbers are plain data")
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

/// The window of a sidecar that lies beside its row is left for the caller to fill in.
pub fn read_blocks(frame: &Frame) -> Result<Vec<Candidate>, Malformed> {
    const BAD: Malformed = Malformed("a frame of blocks does not decode");
    let plain_bytes = zstd::zstd_safe::get_frame_content_size(&frame.body).ok().flatten().ok_or(BAD)?;
    let most = FRAME_PLAIN_BYTES_MAX.min(plain_bytes as usize);
    let mut beside = frame.body.clone();
    let packed_bytes = zstd::zstd_safe::find_frame_compressed_size(&beside).map_err(|_| BAD)?;
    let packed = beside.split_to(packed_bytes.min(beside.len()));
    let plain = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&packed, most)).map_err(|_| BAD)?;
    let (rows, more): (Vec<Row<'_>>, _) = postcard::take_from_bytes(&plain).map_err(|_| BAD)?;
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
        let room = if beside.is_empty() { frame.heap.len() } else { beside.len() as u64 };
        ensure(heap_used <= room, "a sidecar lies outside its heap")?;
        let place = match beside.is_empty() || within.is_empty() {
            true => Place::Heap(frame.heap.slice(within)),
            false => {
                let held = beside.slice(within.start as usize..within.end as usize);
                Place::BesideRow { number, window: frame.heap.clone(), held }
            }
        };
        let sidecar = Sidecar { place, bytes: row.sidecar_bytes, checksum: row.sidecar_checksum };
        blocks.push(Candidate { number, info, sidecar, prints: None });
    }
    if !more.is_empty() {
        let (prints, place): (Vec<(u32, u32)>, _) = postcard::take_from_bytes(more).map_err(|_| BAD)?;
        let (heap, mut start) = if place.is_empty() {
            (frame.heap.clone(), if beside.is_empty() { heap_used } else { 0 })
        } else {
            let (object, start): (ObjectId, u32) = postcard::from_bytes(place).map_err(|_| BAD)?;
            (Extent { object, range: 0..u32::MAX.into(), ..frame.heap }, start.into())
        };
        for (block, (bytes, checksum)) in blocks.iter_mut().zip(prints).filter(|(_, (bytes, _))| *bytes > 0) {
            let within = start..start + u64::from(bytes);
            start = within.end;
            ensure(start <= heap.len(), "prints lie outside their heap")?;
            block.prints = Some(Sidecar { place: Place::Heap(heap.slice(within)), bytes, checksum }.into());
        }
    }
    Ok(blocks)
}

pub fn read_zones(frame: &Frame) -> Result<impl Iterator<Item = (u32, Totals)>, Malformed> {
    let zones: Vec<Totals> =
        postcard::from_bytes(&frame.body).map_err(|_| Malformed("a frame of zones does not decode"))?;
    Ok(numbers_of(frame, zones.len())?.zip(zones))
}

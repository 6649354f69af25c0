//! Frames of keys and their postings.
//!
//! ```text
//! gamma(entries)  rice width: 7 bits  rice(gap - 1) for each key but the first  entry...
//! entry: length  [seen]  blocks [lines]                    up to 8 postings
//!        length  [seen]  0 blocks [lines]                  more
//!        length  [seen]  1 gamma(bytes of blocks) [gamma(bytes of lines) rice(all lines)]
//! blocks: numbers [sections]
//! heap:  blocks  crc32  [lines  crc32]
//! ```

use std::ops::Range;

use bytes::Bytes;
use fearless_simd::{Level, dispatch};

use crate::error::{Malformed, ensure};
use crate::key::Key;
use crate::lists::bits::{BitReader, BitWriter};
use crate::lists::postings::{Length, ListCodec, Postings};
use crate::table::{Frame, TableWriter};

const ALWAYS_INLINE: u32 = 8;
/// Some fifty postings in a segment of five million blocks, and more in a smaller one.
const INLINE_BITS: usize = 1216;
/// A lookup decodes the lists that lie before its own, so long runs stay out although they are small.
const INLINE_POSTINGS: u32 = 1024;
const FRAME_ENTRIES: usize = 512;
const FRAME_PAYLOAD_BITS: usize = 10_000;
/// A merge holds at least one frame of each input, with its heap.
const FRAME_HEAP_BYTES: usize = 128 << 10;
const TOTAL_LINES_RICE_WIDTH: u32 = 8;

/// A list that is coded once for all the keys that have it. Most keys stand in just one place.
#[derive(Clone, Copy)]
pub struct Code {
    bits: u64,
    width: u32,
}

/// Takes keys in rising order.
pub struct EntryWriter {
    pub table: TableWriter,
    codec: ListCodec,
    keys: Vec<Key>,
    payload: BitWriter,
    heap: Vec<u8>,
    scratch: BitWriter,
    scratch_lines: BitWriter,
}

impl EntryWriter {
    pub fn new(table: TableWriter, codec: ListCodec) -> Self {
        let (keys, payload, heap, scratch, scratch_lines) = Default::default();
        Self { table, codec, keys, payload, heap, scratch, scratch_lines }
    }

    /// `postings` must not be empty.
    #[inline(always)]
    pub fn push(&mut self, key: Key, postings: &Postings) {
        self.keys.push(key);
        let length = self.codec.write_length(&mut self.payload, postings);
        if self.codec.has_lines {
            self.codec.write_seen(&mut self.payload, postings.seen);
        }
        if length.blocks <= ALWAYS_INLINE {
            self.codec.write_blocks(&mut self.payload, length, postings);
            self.codec.write_lines(&mut self.payload, postings);
        } else {
            self.push_long_list(key, length, postings);
        }
        self.end_frame_if_full();
    }

    /// For a list of one posting, in a table that counts no lines.
    pub fn code_of(&mut self, posting: &Postings) -> Code {
        self.scratch.clear();
        let length = self.codec.write_length(&mut self.scratch, posting);
        self.codec.write_blocks(&mut self.scratch, length, posting);
        let width = self.scratch.bits() as u32;
        Code { bits: BitReader::new(self.scratch.bytes(), 0).take(width), width }
    }

    #[inline(always)]
    pub fn push_code(&mut self, key: Key, code: Code) {
        self.keys.push(key);
        self.payload.put(code.bits, code.width);
        self.end_frame_if_full();
    }

    #[inline(always)]
    fn end_frame_if_full(&mut self) {
        if self.keys.len() == FRAME_ENTRIES
            || self.payload.bits() >= FRAME_PAYLOAD_BITS
            || self.heap.len() >= FRAME_HEAP_BYTES
        {
            self.end_frame();
        }
    }

    #[inline(never)]
    fn push_long_list(&mut self, key: Key, length: Length, postings: &Postings) {
        self.scratch.clear();
        self.scratch_lines.clear();
        dispatch!(Level::new(), _ => {
            self.codec.write_blocks(&mut self.scratch, length, postings);
            self.codec.write_lines(&mut self.scratch_lines, postings);
        });
        let inline = self.scratch.bits() + self.scratch_lines.bits() <= INLINE_BITS
            && postings.blocks.len() <= INLINE_POSTINGS as usize;
        self.payload.put(u64::from(!inline), 1);
        if inline {
            self.payload.append(&self.scratch);
            return self.payload.append(&self.scratch_lines);
        }
        let mut seal = |list: &[u8]| {
            self.payload.put_gamma(list.len() as u32 + 4);
            self.heap.extend_from_slice(list);
            self.heap.extend_from_slice(&list_checksum(key, list));
        };
        seal(self.scratch.bytes());
        if self.codec.has_lines {
            seal(self.scratch_lines.bytes());
            let total: u64 = postings.lines.iter().map(|&lines| u64::from(lines)).sum();
            self.payload.put_rice(total.into(), TOTAL_LINES_RICE_WIDTH);
        }
    }

    #[inline(never)]
    fn end_frame(&mut self) {
        let (Some(&first), Some(&last)) = (self.keys.first(), self.keys.last()) else { return };
        self.scratch.clear();
        dispatch!(Level::new(), _ => {
            write_keys(&mut self.scratch, &self.keys);
            self.scratch.append(&self.payload);
        });
        self.table.push(first..=last, self.scratch.bytes(), &self.heap);
        self.keys.clear();
        self.payload.clear();
        self.heap.clear();
    }

    pub fn finish(mut self) -> TableWriter {
        self.end_frame();
        self.table
    }
}

#[inline(always)]
fn write_keys(out: &mut BitWriter, keys: &[Key]) {
    // The mean of the logarithms is not thrown by one wide gap, as the logarithm of the mean is. For
    // evenly spread keys it lies about 0.8 below the best width.
    let mut logarithms = 0;
    for [key, next] in keys.array_windows() {
        logarithms += ((next - key - 1) | 1).ilog2() as usize;
    }
    let width = ((logarithms * 10 / (keys.len() - 1).max(1) + 13) / 10).min(127) as u32;
    out.put_gamma(keys.len() as u32);
    out.put(width.into(), 7);
    for [key, next] in keys.array_windows() {
        out.put_rice(next - key - 1, width);
    }
}

fn list_checksum(key: Key, list: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(key as u32);
    hasher.update(list);
    hasher.finalize().to_le_bytes()
}

/// A list that is too long for its frame. An address's counts of lines are most of its list, so its blocks
/// can be read without them, and their sum without either.
#[derive(Clone, Debug)]
pub struct HeapList {
    pub key: Key,
    pub count: u32,
    pub total_lines: u64,
    /// Within the frame's heap.
    pub bytes: Range<u64>,
    /// How many of those hold the blocks.
    pub blocks_bytes: u64,
}

impl HeapList {
    /// `stored` is all of its bytes, or just those of its blocks.
    pub fn read(&self, codec: &ListCodec, stored: &[u8], into: &mut Postings) -> Result<(), Malformed> {
        const SHORT: Malformed = Malformed("a list is cut short");
        let mut read = |sealed: &[u8], decode: fn(&ListCodec, &mut BitReader<'_>, Length, &mut Postings)| {
            let (list, checksum) = sealed.split_last_chunk().ok_or(SHORT)?;
            ensure(*checksum == list_checksum(self.key, list), "a list fails its checksum")?;
            let mut bits = BitReader::new(list, 0);
            decode(codec, &mut bits, Length { blocks: self.count, is_point: false }, into);
            ensure(!bits.overran(), SHORT.0)
        };
        let (blocks, lines) = stored.split_at_checked(self.blocks_bytes as usize).ok_or(SHORT)?;
        read(blocks, ListCodec::read_blocks)?;
        if lines.is_empty() { Ok(()) } else { read(lines, ListCodec::read_lines) }
    }
}

/// Walks the entries of one frame after another.
#[derive(Default)]
pub struct EntryReader {
    body: Bytes,
    keys: Vec<Key>,
    next: usize,
    position: usize,
    heap_used: u64,
    heap_bytes: u64,
}

impl EntryReader {
    pub fn open(&mut self, frame: &Frame) -> Result<(), Malformed> {
        dispatch!(Level::new(), _ => self.read_keys(frame))
    }

    #[inline(always)]
    fn read_keys(&mut self, frame: &Frame) -> Result<(), Malformed> {
        let mut bits = BitReader::new(&frame.body, 0);
        let (count, width) = (bits.take_gamma() as usize, bits.take(7) as u32);
        ensure(count <= FRAME_ENTRIES, "a frame has too many entries")?;
        let mut key = *frame.keys.start();
        self.keys.clear();
        self.keys.resize(count, key);
        for slot in &mut self.keys[1..] {
            let next = key.wrapping_add(bits.take_rice(width)).wrapping_add(1);
            ensure(next > key, "keys are out of order")?;
            (key, *slot) = (next, next);
        }
        ensure(key == *frame.keys.end(), "a frame ends with the wrong key")?;
        (self.body, self.position, self.next) = (frame.body.clone(), bits.position, 0);
        (self.heap_used, self.heap_bytes) = (0, frame.heap.len());
        Ok(())
    }

    /// The keys that have not been read.
    #[inline]
    pub fn keys(&self) -> &[Key] {
        &self.keys[self.next..]
    }

    /// Adds the next entry to `into`, but for a list in the heap, which is left to the caller.
    #[inline(always)]
    pub fn read(&mut self, codec: &ListCodec, into: &mut Postings) -> Result<Option<HeapList>, Malformed> {
        let mut bits = BitReader::new(&self.body, self.position);
        let length = codec.read_length(&mut bits);
        let count = length.blocks;
        ensure(count <= codec.blocks, "a list is longer than the segment")?;
        if codec.has_lines {
            into.seen = codec.read_seen(&mut bits).zip(into.seen).map(|(new, old)| new.hull(old));
        }
        let mut outside = None;
        if count <= ALWAYS_INLINE || bits.take(1) == 0 {
            ensure(count <= INLINE_POSTINGS, "a list is too long for its frame")?;
            codec.read_blocks(&mut bits, length, into);
            codec.read_lines(&mut bits, length, into);
        } else {
            let (start, blocks_bytes, mut total_lines) = (self.heap_used, bits.take_gamma().into(), 0);
            self.heap_used += blocks_bytes;
            if codec.has_lines {
                self.heap_used += u64::from(bits.take_gamma());
                total_lines = bits.take_rice(TOTAL_LINES_RICE_WIDTH) as u64;
            }
            ensure(self.heap_used <= self.heap_bytes, "a list lies outside its heap")?;
            let (key, bytes) = (self.keys[self.next], start..self.heap_used);
            outside = Some(HeapList { key, count, total_lines, bytes, blocks_bytes });
        }
        ensure(!bits.overran(), "a frame is cut short")?;
        (self.position, self.next) = (bits.position, self.next + 1);
        Ok(outside)
    }
}

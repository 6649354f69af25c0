//! Collects frames into parts, and parts into objects.

use std::mem;

use bytes::Bytes;
use spoor_model::{Environment, ObjectId, Seq};

use super::frames::{SectorWriter, write_frame};
use super::placement::{Span, place};
use super::{Keys, Part, Table};

/// A part is placed in memory and an object is one upload, so this bounds a merge's memory.
pub const PART_BYTES_MAX: usize = 192 << 20;

/// The frames of one table that are in no object yet. Takes them in key order.
pub struct TableWriter {
    table: Table,
    pieces_max: usize,
    heap: Vec<u8>,
    frames: Vec<u8>,
    spans: Vec<Span>,
}

impl TableWriter {
    /// `shares` is how many parts the table is expected to have.
    pub fn new(table: Table, shares: usize) -> Self {
        let pieces_max = table.pieces_max().div_ceil(shares);
        Self { table, pieces_max, heap: Vec::new(), frames: Vec::new(), spans: Vec::new() }
    }

    pub fn push(&mut self, keys: Keys, body: &[u8], heap: &[u8]) {
        let (start, heap_start) = (self.frames.len() as u64, self.heap.len() as u64);
        self.heap.extend_from_slice(heap);
        write_frame(&mut self.frames, &keys, heap_start..self.heap.len() as u64, body);
        self.spans.push(Span { keys, packed: start..self.frames.len() as u64 });
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.heap.len() + self.frames.len()
    }
}

/// Small parts share an object, so a small segment is one upload.
pub struct Packer {
    part_bytes: usize,
    first_id: ObjectId,
    open: Vec<u8>,
    /// Of every object that is no longer open.
    pub ids: Vec<ObjectId>,
    pub bytes: u64,
    /// For the caller to take and upload.
    pub closed: Vec<(ObjectId, Bytes)>,
    pub parts: [Vec<Part>; Table::COUNT],
}

impl Packer {
    pub fn new(environment: &Environment, born: Seq, part_bytes: usize) -> Self {
        let (open, ids, bytes, closed, parts) = Default::default();
        Self { part_bytes, first_id: ObjectId::new(environment, born), open, ids, bytes, closed, parts }
    }

    /// Names that differ only at their ends compress in the catalog, and still spread over key prefixes.
    fn open_id(&self) -> ObjectId {
        let step = (self.ids.len() as u64).wrapping_mul(157 << 56 | 1);
        ObjectId { random: self.first_id.random.wrapping_add(step), ..self.first_id }
    }

    #[inline]
    pub fn pack_if_full(&mut self, table: &mut TableWriter) {
        if table.bytes() >= self.part_bytes {
            self.pack(table);
        }
    }

    /// Makes a part of what the writer holds, and leaves it empty.
    pub fn pack(&mut self, table: &mut TableWriter) {
        if table.spans.is_empty() {
            return;
        }
        let (heap, frames) = (mem::take(&mut table.heap), mem::take(&mut table.frames));
        let spans = mem::take(&mut table.spans);
        let (pieces, starts) = place(&spans, table.pieces_max);
        let heap_range = self.open.len() as u64..(self.open.len() + heap.len()) as u64;
        if self.open.is_empty() {
            self.open = heap;
        } else {
            self.open.extend(heap);
        }
        self.open.reserve_exact(frames.len() + frames.len() / 30 + 64);
        let salt = self.open_id().random;
        let mut sectors = SectorWriter::new(&mut self.open, salt);
        for (span, start) in spans.iter().zip(starts) {
            sectors.write(start, &frames[span.packed.start as usize..span.packed.end as usize]);
        }
        sectors.finish();
        self.parts[table.table as usize].push(Part {
            object: self.ids.len() as u32,
            heap: heap_range,
            pieces,
        });
        if self.open.len() >= self.part_bytes / 3 {
            self.close();
        }
    }

    pub fn close(&mut self) {
        if !self.open.is_empty() {
            let id = self.open_id();
            self.bytes += self.open.len() as u64;
            self.closed.push((id, mem::take(&mut self.open).into()));
            self.ids.push(id);
        }
    }
}

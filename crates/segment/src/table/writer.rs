//! Collects frames into parts, and parts into objects.

use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::ObjectId;

use super::Part;
use super::frames::{SectorWriter, stored_bytes, write_frame};
use super::placement::{Span, Stretch, place, round_size, stretches};
use crate::key::{Key, Keys, Table};
use crate::names::Names;

/// A part is placed in memory and an object is one upload, so this bounds a merge's memory.
pub const PART_BYTES_MAX: usize = 256 << 20;

/// The part of a table that one writer is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub keys: Keys,
    /// How many writers the table has.
    pub of: usize,
}

impl Share {
    pub const WHOLE: Self = Self { keys: 0..=Key::MAX, of: 1 };

    /// Widens the frames at either end to the share's bounds, where those are too near to matter. The
    /// parts of an even table then all have the same width, which the layout stores once.
    fn widen(&self, spans: &mut [Span]) {
        let last = spans.len() - 1;
        let near = (spans[last].keys.end() - spans[0].keys.start()) / spans.len() as Key / 8;
        if spans[0].keys.start() - self.keys.start() <= near {
            spans[0].keys = *self.keys.start()..=*spans[0].keys.end();
        }
        if self.keys.end() - spans[last].keys.end() <= near {
            spans[last].keys = *spans[last].keys.start()..=*self.keys.end();
        }
    }
}

/// The frames of one table that are in no object yet. Takes them in key order.
pub struct TableWriter {
    table: Table,
    share: Share,
    /// Its share has turned out too large for one part.
    is_cut: bool,
    heap: Vec<u8>,
    frames: Vec<u8>,
    spans: Vec<Span>,
    /// Only if the caller has chosen them, and then for all the frames.
    stretches: Vec<Stretch>,
}

impl TableWriter {
    pub fn new(table: Table, share: Share) -> Self {
        Self {
            table,
            share,
            is_cut: false,
            heap: Vec::new(),
            frames: Vec::new(),
            spans: Vec::new(),
            stretches: Vec::new(),
        }
    }

    pub fn push(&mut self, keys: Keys, body: &[u8], heap: &[u8]) {
        let (start, heap_start) = (self.frames.len() as u64, self.heap.len() as u64);
        self.heap.extend_from_slice(heap);
        write_frame(&mut self.frames, &keys, heap_start..self.heap.len() as u64, body);
        self.spans.push(Span { keys, packed: start..self.frames.len() as u64 });
    }

    /// Makes one piece of the frames since the last, with their homes spread over so many bytes.
    pub fn end_stretch(&mut self, spread: u64) {
        let first = self.stretches.last().map_or(0, |(frames, _)| frames.end);
        self.stretches.push((first..self.spans.len(), spread));
    }

    pub fn pieces_max(&self) -> usize {
        self.table.pieces_max().div_ceil(self.share.of)
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.heap.len() + self.frames.len()
    }
}

/// Small parts share an object, so a small segment is one upload.
pub struct Packer {
    pub part_bytes: usize,
    names: Names,
    open: Vec<u8>,
    /// Of every object that is no longer open.
    pub ids: Vec<ObjectId>,
    pub bytes: u64,
    /// For the caller to take and upload.
    pub closed: Vec<(ObjectId, Bytes)>,
    pub parts: [Vec<Part>; Table::COUNT],
}

impl Packer {
    pub fn new(names: Names, part_bytes: usize) -> Self {
        let (open, ids, bytes, closed, parts) = Default::default();
        Self { part_bytes, names, open, ids, bytes, closed, parts }
    }

    fn open_id(&self) -> ObjectId {
        self.names.nth(self.ids.len() as u64)
    }

    #[inline]
    pub fn pack_if_full(&mut self, table: &mut TableWriter) {
        if table.bytes() >= self.part_bytes {
            self.pack_cut(table);
        }
    }

    /// As `pack`, for a writer that has more to come.
    pub fn pack_cut(&mut self, table: &mut TableWriter) {
        table.is_cut = true;
        self.pack(table);
    }

    /// Makes a part of what the writer holds, and leaves it empty.
    pub fn pack(&mut self, table: &mut TableWriter) {
        if table.spans.is_empty() {
            return;
        }
        let (heap, frames) = (mem::take(&mut table.heap), mem::take(&mut table.frames));
        let mut spans = mem::take(&mut table.spans);
        if !table.is_cut {
            table.share.widen(&mut spans);
        }
        let chosen = Some(mem::take(&mut table.stretches)).filter(|chosen| !chosen.is_empty());
        let (pieces, starts) = place(&spans, chosen.unwrap_or_else(|| stretches(&spans, table.pieces_max())));
        let heap_start = self.open.len() as u64;
        let heap_range = heap_start..heap_start + round_size(heap.len() as u64);
        let part = Part { object: self.ids.len() as u32, heap: heap_range, pieces };

        if self.open.is_empty() {
            self.open = heap;
        } else {
            self.open.extend(heap);
        }
        let end = part.heap.end + stored_bytes(part.stream_bytes());
        self.open.reserve_exact(end as usize - self.open.len());
        self.open.resize(part.heap.end as usize, 0);
        let salt = self.open_id().random;
        let mut sectors = SectorWriter::new(&mut self.open, salt);
        for (span, start) in spans.iter().zip(starts) {
            sectors.write(start, &frames[span.packed.start as usize..span.packed.end as usize]);
        }
        sectors.finish(part.stream_bytes());
        self.parts[table.table as usize].push(part);
        if self.open.len() >= self.part_bytes / 4 {
            self.close();
        }
    }

    /// An object that holds no part. `fill` is told its name.
    pub fn add_object(&mut self, fill: impl FnOnce(ObjectId) -> Vec<u8>) {
        self.close();
        self.open = fill(self.open_id());
        self.close();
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

//! Finds frames by key, or streams them in order.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use spoor_model::SegmentMeta;
use spoor_store::Reader;

use super::frames::{FrameParser, sectors_of, stored_range};
use super::{Extent, Fetcher, Frame, Layout, Part};
use crate::SegmentError;
use crate::error::Malformed;
use crate::key::{Key, Keys, Table};
use crate::lists::postings::ListCodec;

/// Overlapping windows are checked and parsed as one, up to this many sectors.
const SHARED_SECTORS_MAX: u64 = 1024;

/// The stored tables of one segment.
pub struct Tables {
    pub meta: SegmentMeta,
    pub layout: Layout,
    pub fetcher: Fetcher,
}

/// Some sectors, and the indices of the key ranges that need them.
struct Window<'a> {
    part: &'a Part,
    sectors: Range<u64>,
    wanted: Range<usize>,
}

impl Tables {
    pub fn new(reader: Reader, meta: &SegmentMeta) -> Result<Self, SegmentError> {
        Ok(Self { layout: Layout::decode(meta)?, meta: meta.clone(), fetcher: Fetcher::new(reader) })
    }

    /// Reads the segment into memory with one request, if it is one object of at most this size.
    pub async fn hold_if_within(&mut self, bytes_max: u64) -> Result<(), SegmentError> {
        match self.meta.objects[..] {
            [object] if self.meta.index_bytes <= bytes_max => {
                self.fetcher
                    .hold(&Extent { segment: self.meta.id, object, range: 0..self.meta.index_bytes })
                    .await
            }
            _ => Ok(()),
        }
    }

    /// The same for only the keys of these tables, and whatever lies between them.
    pub async fn hold_streams_if_within(
        &mut self,
        tables: &[Table],
        bytes_max: u64,
    ) -> Result<(), SegmentError> {
        let parts = tables.iter().flat_map(|&table| self.layout.table(table));
        let streams = parts.map(|part| self.stored(part, &sectors_of(0..part.stream_bytes())).range);
        match (&self.meta.objects[..], streams.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))) {
            (&[object], Some(range)) if range.end - range.start <= bytes_max => {
                self.fetcher.hold(&Extent { segment: self.meta.id, object, range }).await
            }
            _ => Ok(()),
        }
    }

    pub fn codec(&self, table: Table) -> ListCodec {
        ListCodec::new(table, self.meta.blocks, self.layout.span, self.layout.coding)
    }

    pub fn heap(&self, part: &Part) -> Extent {
        Extent {
            segment: self.meta.id,
            object: self.meta.objects[part.object as usize],
            range: part.heap.clone(),
        }
    }

    fn stored(&self, part: &Part, sectors: &Range<u64>) -> Extent {
        let Range { start, end } = stored_range(sectors, part.stream_bytes());
        Extent { range: part.heap.end + start..part.heap.end + end, ..self.heap(part) }
    }

    /// `wanted` must be rising and must not overlap.
    fn windows<'a>(&'a self, table: Table, wanted: &[Keys]) -> Vec<Window<'a>> {
        let mut windows: Vec<Window<'a>> = Vec::new();
        for part in self.layout.table(table) {
            for index in overlapping(wanted, &part.keys()) {
                let Some(sectors) = part.window(&wanted[index]).map(sectors_of) else { continue };
                match windows.last_mut() {
                    Some(last)
                        if std::ptr::eq(last.part, part)
                            && sectors.start <= last.sectors.end
                            && (sectors.end <= last.sectors.end
                                || sectors.end - last.sectors.start <= SHARED_SECTORS_MAX) =>
                    {
                        last.sectors.end = last.sectors.end.max(sectors.end);
                        last.wanted.end = index + 1;
                    }
                    _ => windows.push(Window { part, sectors, wanted: index..index + 1 }),
                }
            }
        }
        windows
    }

    /// What [`Self::find`] reads for this key alone.
    pub fn extent_of(&self, table: Table, key: Key) -> Option<Extent> {
        self.windows(table, &[key..=key]).first().map(|window| self.stored(window.part, &window.sectors))
    }

    /// One round trip. Gives `visit` frames and the indices of the ranges that each may hold keys of, in no
    /// set order, and no frame twice for one range. `wanted` must be rising and must not overlap.
    pub async fn find(
        &self,
        table: Table,
        wanted: &[Keys],
        mut visit: impl FnMut(&Frame, Range<usize>) -> Result<(), Malformed>,
    ) -> Result<(), SegmentError> {
        let windows = self.windows(table, wanted);
        let extents: Vec<Extent> =
            windows.iter().map(|window| self.stored(window.part, &window.sectors)).collect();
        let on_window = |index: usize, bytes: Bytes| {
            let window = &windows[index];
            for frame in
                FrameParser::default().feed(&bytes, extents[index].range.start, &self.heap(window.part))?
            {
                let Range { start, end } = overlapping(&wanted[window.wanted.clone()], &frame.keys);
                if start < end {
                    visit(&frame, window.wanted.start + start..window.wanted.start + end)?;
                }
            }
            Ok(())
        };
        self.fetcher.read_each(&extents, on_window).await
    }

    /// The frames that may hold these keys, in order, each with its heap.
    pub fn scan(&self, table: Table, keys: Keys) -> Scan<'_> {
        let windows = self.windows(table, std::slice::from_ref(&keys)).into();
        let (parser, parsed, ready, ready_bytes) = Default::default();
        Scan { tables: self, keys, with_heaps: true, windows, parser, parsed, ready, ready_bytes }
    }
}

fn overlapping(ranges: &[Keys], keys: &Keys) -> Range<usize> {
    let start = ranges.partition_point(|range| range.end() < keys.start());
    start..ranges.partition_point(|range| range.start() <= keys.end())
}

/// Reading and consuming are apart, so that a merge can fill all of its inputs in one round trip.
pub struct Scan<'a> {
    pub tables: &'a Tables,
    keys: Keys,
    with_heaps: bool,
    /// The sectors still to read.
    windows: VecDeque<Window<'a>>,
    parser: FrameParser,
    /// Frames of one part whose heap has not been read.
    parsed: VecDeque<Frame>,
    ready: VecDeque<(Frame, Bytes)>,
    ready_bytes: u64,
}

impl Scan<'_> {
    /// For a reader of keys alone.
    pub fn without_heaps(self) -> Self {
        Self { with_heaps: false, ..self }
    }

    /// None if it has ended, or must be filled.
    pub fn pop(&mut self) -> Option<(Frame, Bytes)> {
        let (frame, heap) = self.ready.pop_front()?;
        self.ready_bytes -= (frame.body.len() + heap.len()) as u64;
        Some((frame, heap))
    }

    pub fn has_ended(&self) -> bool {
        self.ready.is_empty() && self.parsed.is_empty() && self.windows.is_empty()
    }

    /// Unless it has ended, makes a frame or more ready, by reads of about `read_bytes`. It reads nothing
    /// while half of that is still waiting.
    pub async fn fill(&mut self, read_bytes: u64) -> Result<(), SegmentError> {
        if self.ready_bytes > read_bytes / 2 {
            return Ok(());
        }
        while self.parsed.is_empty() && !self.windows.is_empty() {
            self.read_sectors(read_bytes).await?;
        }
        let mut heap_bytes = 0;
        let fits = |frame: &&Frame| {
            let fits = heap_bytes < read_bytes;
            heap_bytes += frame.heap.len();
            fits
        };
        let count = self.parsed.iter().take_while(fits).count();
        let frames: Vec<Frame> = self.parsed.drain(..count).collect();
        let heaps: Vec<&Extent> =
            frames.iter().map(|frame| &frame.heap).filter(|heap| heap.len() > 0).collect();
        let (start, end) =
            (heaps.iter().map(|heap| heap.range.start), heaps.iter().map(|heap| heap.range.end));
        let Some(any) = frames.first() else { return Ok(()) };
        let all = Extent { range: start.min().unwrap_or(0)..end.max().unwrap_or(0), ..any.heap };
        let bytes = self.tables.fetcher.read(&all).await?;
        for frame in frames {
            let heap = if frame.heap.len() > 0 {
                bytes.slice_ref(all.cut(&bytes, &frame.heap))
            } else {
                Bytes::new()
            };
            self.ready_bytes += (frame.body.len() + heap.len()) as u64;
            self.ready.push_back((frame, heap));
        }
        Ok(())
    }

    async fn read_sectors(&mut self, read_bytes: u64) -> Result<(), SegmentError> {
        let window = &mut self.windows[0];
        let end = window.sectors.end.min(window.sectors.start + sectors_of(0..read_bytes).end);
        let extent = self.tables.stored(window.part, &(window.sectors.start..end));
        let bytes = self.tables.fetcher.read(&extent).await?;
        let frames = self.parser.feed(&bytes, extent.range.start, &self.tables.heap(window.part));
        let frames = frames.map_err(|malformed| malformed.of(extent.segment))?;
        let wanted =
            |frame: &Frame| frame.keys.start() <= self.keys.end() && self.keys.start() <= frame.keys.end();
        let trim = |frame: Frame| match self.with_heaps {
            true => frame,
            false => Frame { heap: frame.heap.slice(0..0), ..frame },
        };
        self.parsed.extend(frames.into_iter().filter(wanted).map(trim));
        window.sectors.start = end;
        if window.sectors.is_empty() {
            self.windows.pop_front();
            self.parser = FrameParser::default();
        }
        Ok(())
    }
}

//! One object of a router: pages that share its positions equally, and then a heap.
//!
//! ```text
//! page = crc32  kept  lists  rest's lists  rest  end  chunk  zeros       4,096 bytes; each number has 4
//! heap = (long lists  long lists of the rest  rest)...                   for each page
//! ```
//!
//! All pages have one size, so finding one takes no table. One that would run over keeps only its first positions, and
//! the *rest* are a chunk in the heap. That costs those keys one more read and no precision, so pages need little slack.

use std::ops::Range;

use spoor_model::ObjectId;

use super::chunk::{Chunk, ChunkWriter, Heap};
use super::{Band, Pair, Span};
use crate::error::{Malformed, ensure};
use crate::router::page::PAGE_BYTES;
use crate::router::position::Position;
use crate::table::checksum;

const HEADER_BYTES: usize = 24;
const BODY_BITS: usize = (PAGE_BYTES - HEADER_BYTES) * 8;
/// How full a page is on average.
const FILL: f64 = 0.96;
/// A page keeps some of this many equal shares of its positions.
const SHARES: u32 = 1 << 16;

pub struct Page<'a> {
    span: Span,
    kept: u32,
    /// Where its lists, those of the rest and the rest itself start in the heap, and where that ends.
    offsets: [u32; 4],
    body: &'a [u8],
}

/// The positions that their page has no room for.
pub struct Rest {
    pub bytes: Range<u32>,
    pub span: Span,
    lists: u32,
}

impl Rest {
    pub fn chunk<'a>(&self, stored: &'a [u8], salt: u64) -> Result<Chunk<'a>, Malformed> {
        Ok(Chunk {
            bytes: Heap::checked(stored, salt, self.bytes.start)?,
            span: self.span,
            lists: self.lists,
        })
    }
}

pub fn offset_of(page: u32) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}

impl<'a> Page<'a> {
    pub fn open(bytes: &'a [u8], object: ObjectId, number: u32, span: Span) -> Result<Self, Malformed> {
        let (header, body) = bytes.split_at(HEADER_BYTES);
        let (sum, numbers) = (&header[..4], header[4..].as_chunks().0);
        ensure(sum == checksum(object.random, offset_of(number), &bytes[4..]), "a page fails its checksum")?;
        let [kept, offsets @ ..] = std::array::from_fn::<_, 5, _>(|at| u32::from_le_bytes(numbers[at]));
        ensure(kept <= SHARES && offsets.is_sorted(), "a page's header is malformed")?;
        Ok(Self { span, kept, offsets, body })
    }

    pub fn chunk(&self) -> Option<Chunk<'a>> {
        let span = (self.kept > 0).then(|| self.span.shares(0..self.kept, SHARES))?;
        Some(Chunk { bytes: self.body, span, lists: self.offsets[0] })
    }

    pub fn rest(&self) -> Option<Rest> {
        let [_, lists, start, end] = self.offsets;
        let span = (self.kept < SHARES).then(|| self.span.shares(self.kept..SHARES, SHARES))?;
        Some(Rest { bytes: start..end, span, lists })
    }

    /// All that it has in the heap.
    pub fn heap(&self) -> Range<u32> {
        self.offsets[0]..self.offsets[3]
    }
}

pub struct ObjectWriter<'a> {
    bands: &'a [Band],
    span: Span,
    pages: u32,
    object: Vec<u8>,
    heap: Heap,
    coder: ChunkWriter,
}

impl<'a> ObjectWriter<'a> {
    /// It is sized by the `pairs` of the first of its equal `stretches`.
    pub fn new(id: ObjectId, bands: &'a [Band], span: Span, pairs: &[Vec<Pair>], stretches: u32) -> Self {
        let (mut coder, mut heap) = (ChunkWriter::default(), Heap { salt: id.random, bytes: Vec::new() });
        coder.write(bands, pairs, span.share(0, stretches), &mut heap);
        let pages =
            (coder.bits.bits() as f64 * f64::from(stretches) / (BODY_BITS as f64 * FILL)).ceil() as u32;
        let heap_bytes = std::mem::take(&mut heap.bytes).len() * stretches as usize;
        let object = Vec::with_capacity(offset_of(pages + 1) as usize + heap_bytes + heap_bytes / 8);
        Self { bands, span, pages, object, heap, coder }
    }

    /// Writes the pages that end by this position, up to which `pairs` must be complete, and takes out what they have used up.
    pub fn write_through(&mut self, last: Position, pairs: &mut [Vec<Pair>]) {
        for number in (self.object.len() / PAGE_BYTES) as u32..self.pages {
            let span = self.span.share(number, self.pages);
            if span.last > last {
                let used =
                    |(band, pairs): (&Band, &mut Vec<_>)| drop(pairs.drain(..band.within(pairs, span).start));
                return self.bands.iter().zip(pairs).for_each(used);
            }
            self.write_page(span, pairs);
        }
    }

    fn write_page(&mut self, span: Span, pairs: &[Vec<Pair>]) {
        let Self { bands, object, heap, coder, .. } = self;
        let (start, lists, mut kept) = (object.len(), heap.end(), SHARES);
        object.resize(start + PAGE_BYTES, 0);
        let page = &mut object[start..];
        while kept > 0 {
            coder.write(bands, pairs, span.shares(0..kept, SHARES), heap);
            if coder.bits.bits() <= BODY_BITS {
                page[HEADER_BYTES..][..coder.bits.bytes().len()].copy_from_slice(coder.bits.bytes());
                break;
            }
            heap.bytes.truncate(lists as usize);
            kept = (f64::from(kept) * 0.99 * BODY_BITS as f64 / coder.bits.bits() as f64) as u32;
        }
        let (lists_of_rest, mut rest) = (heap.end(), heap.end());
        if kept < SHARES {
            coder.write(bands, pairs, span.shares(kept..SHARES, SHARES), heap);
            rest = heap.end();
            heap.add(coder.bits.bytes());
        }
        let numbers = [kept, lists, lists_of_rest, rest, heap.end()].map(u32::to_le_bytes);
        page[4..HEADER_BYTES].copy_from_slice(numbers.as_flattened());
        let sum = checksum(heap.salt, start as u64, &page[4..]);
        page[..4].copy_from_slice(&sum);
    }

    /// Gives its bytes, and how many pages they start with.
    pub fn finish(mut self) -> (Vec<u8>, u32) {
        assert_eq!(self.object.len() as u64, offset_of(self.pages), "a router's object lacks pages");
        self.object.append(&mut self.heap.bytes);
        (self.object, self.pages)
    }
}

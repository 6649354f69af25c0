//! Reads all the fingerprints that a router has for a span, to merge them into another.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::chunk::{Chunk, Entry};
use super::page::{Page, offset_of};
use super::{Band, Pair, Span, firsts};
use crate::SegmentError;
use crate::error::Malformed;
use crate::router::RouterPart;
use crate::router::page::PAGE_BYTES;
use crate::router::position::Position;
use crate::table::{Extent, Fetcher};

const PAGES_IN_A_READ: usize = 1024;

/// As much of a router as one task reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    /// None if it numbers its members as the output does.
    pub renumbering: Option<Renumbering>,
    pub all_parts: u32,
    pub first_part: u32,
    pub parts: Vec<RouterPart>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renumbering {
    pub bands: Vec<Band>,
    /// For each member that stays, its number within the output's band of its width.
    pub members: Vec<Option<u16>>,
}

/// The pairs of each band. Each input adds to both lists in order, which the sort makes use of.
pub struct Gathered {
    pub rare: Vec<Vec<Pair>>,
    pub common: Vec<Vec<Pair>>,
}

/// Some pages of one part.
struct Batch {
    part: RouterPart,
    /// Of the whole part.
    span: Span,
    numbers: Range<u32>,
    pages: Bytes,
    heap: Bytes,
    heap_start: u32,
}

pub struct InputCursor<'a> {
    input: &'a Input,
    fetcher: &'a Fetcher,
    bands: &'a [Band],
    /// For each of its bands, its first member and the output's band.
    targets: Vec<(u32, usize)>,
    unread: VecDeque<Batch>,
    ready: VecDeque<Batch>,
}

impl<'a> InputCursor<'a> {
    pub fn new(input: &'a Input, fetcher: &'a Fetcher, output: &'a [Band], span: Span) -> Self {
        let bands = input.renumbering.as_ref().map_or(output, |it| &it.bands);
        let target = |band: &Band| output.partition_point(|it| it.width < band.width);
        let batch = |(&part, place): (&RouterPart, u32)| {
            let whole = Span::ALL.share(place, input.all_parts);
            let (numbers, pages, heap) = (whole.shares_with(span, part.pages), Bytes::new(), Bytes::new());
            Batch { part, span: whole, numbers, pages, heap, heap_start: 0 }
        };
        Self {
            targets: firsts(bands).into_iter().zip(bands.iter().map(target)).collect(),
            unread: input.parts.iter().zip(input.first_part..).map(batch).collect(),
            ready: VecDeque::new(),
            input,
            fetcher,
            bands,
        }
    }

    pub fn unread_bytes(&self) -> u64 {
        self.unread.iter().map(|batch| offset_of(batch.numbers.len() as u32)).sum()
    }

    /// Adds the pairs of the pages that start by this position. False if it must be filled to find the rest.
    pub fn take(&mut self, last: Position, into: &mut Gathered) -> Result<bool, SegmentError> {
        let next_span = |batch: &Batch| batch.span.share(batch.numbers.start, batch.part.pages);
        while let Some(batch) = self.ready.front() {
            let span = next_span(batch);
            if span.first > last {
                return Ok(true);
            }
            self.take_page(batch, span, into).map_err(|malformed| malformed.of(batch.part.object))?;
            let batch = &mut self.ready[0];
            (batch.numbers.start, batch.pages) = (batch.numbers.start + 1, batch.pages.slice(PAGE_BYTES..));
            self.ready.pop_front_if(|batch| batch.numbers.is_empty());
        }
        Ok(self.unread.front().is_none_or(|batch| next_span(batch).first > last))
    }

    fn take_page(&self, batch: &Batch, span: Span, into: &mut Gathered) -> Result<(), Malformed> {
        let (object, mut list) = (batch.part.object, Vec::new());
        let page = Page::open(&batch.pages[..PAGE_BYTES], object, batch.numbers.start, span)?;
        let in_heap = |bytes: &Range<u32>| {
            let [start, end] = [bytes.start, bytes.end].map(|it| it.wrapping_sub(batch.heap_start) as usize);
            batch.heap.get(start..end).ok_or(Malformed("a list lies outside its heap"))
        };
        let rest = page.rest().map(|rest| rest.chunk(in_heap(&rest.bytes)?, object.random)).transpose()?;
        let renumbered = self.input.renumbering.as_ref().map(|it| &it.members[..]);
        let take_chunk = |chunk: Chunk<'_>| {
            chunk.read(
                self.bands,
                #[inline(always)]
                |at, fingerprint, entry| {
                    let (band, (first, target)) = (self.bands[at], self.targets[at]);
                    let add = |lists: &mut [Vec<Pair>], member: u32| {
                        let stays =
                            renumbered.map_or(Some(member as u16), |it| it[(first + member) as usize]);
                        if let Some(member) = stays {
                            lists[target].push(band.pair(fingerprint, member.into()));
                        }
                    };
                    match entry {
                        Entry::Rare(member) => add(&mut into.rare, member),
                        Entry::Common(members) => members.iter().for_each(|&it| add(&mut into.common, it)),
                        Entry::InHeap(long) => {
                            long.read(in_heap(&long.bytes)?, object.random, &mut list)?;
                            list.iter().for_each(|&it| add(&mut into.common, it));
                        }
                    }
                    Ok(())
                },
            )
        };
        page.chunk().into_iter().chain(rest).try_for_each(take_chunk)
    }

    /// Reads about so many bytes of pages, with their heap, unless half of that is still waiting.
    pub async fn fill(&mut self, read_bytes: u64) -> Result<(), SegmentError> {
        if self.ready.iter().map(|batch| batch.pages.len() as u64).sum::<u64>() > read_bytes / 2 {
            return Ok(());
        }
        let (mut left, mut reads) = ((read_bytes as usize).div_ceil(PAGE_BYTES), Vec::new());
        while let Some(unread) = self.unread.front_mut().filter(|_| left > 0) {
            let count = unread.numbers.len().min(left).min(PAGES_IN_A_READ);
            let numbers = unread.numbers.start..unread.numbers.start + count as u32;
            (unread.numbers.start, left) = (numbers.end, left - count);
            reads.push(Batch { numbers, pages: Bytes::new(), heap: Bytes::new(), ..*unread });
            self.unread.pop_front_if(|batch| batch.numbers.is_empty());
        }
        self.ready
            .extend(futures::future::try_join_all(reads.into_iter().map(|batch| self.read(batch))).await?);
        Ok(())
    }

    async fn read(&self, batch: Batch) -> Result<Batch, SegmentError> {
        let Batch { part: RouterPart { object, pages: count }, span, numbers, .. } = batch;
        let extent = |range| Extent { segment: object, object, range };
        let pages = self.fetcher.read(&extent(offset_of(numbers.start)..offset_of(numbers.end))).await?;
        let heap_of = |number: u32| {
            let bytes = &pages[offset_of(number - numbers.start) as usize..][..PAGE_BYTES];
            let page = Page::open(bytes, object, number, span.share(number, count));
            page.map(|it| it.heap()).map_err(|malformed| malformed.of(object))
        };
        let (heap_start, end) = (heap_of(numbers.start)?.start, heap_of(numbers.end - 1)?.end);
        let [from, to] = [heap_start, end.max(heap_start)].map(|it| offset_of(count) + u64::from(it));
        let heap = self.fetcher.read(&extent(from..to)).await?;
        Ok(Batch { part: batch.part, span, numbers, pages, heap, heap_start })
    }
}

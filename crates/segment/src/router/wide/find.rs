//! Looks some positions up in a router.

use std::collections::BTreeMap;
use std::ops::Range;

use super::chunk::{Chunk, Entry, LongList};
use super::page::{Page, offset_of};
use super::{Band, Span, firsts};
use crate::SegmentError;
use crate::error::Malformed;
use crate::router::RouterPart;
use crate::router::position::Position;
use crate::table::{Extent, Fetcher};

struct Finder<'a, F> {
    bands: &'a [Band],
    firsts: Vec<u32>,
    keys: &'a [Position],
    add: F,
    /// Each with its part, its band's first member, and the keys that have its fingerprint.
    lists: Vec<(RouterPart, LongList, u32, Range<usize>)>,
}

impl<F: FnMut(Position, u32)> Finder<'_, F> {
    fn keys_in(&self, span: Span) -> Range<usize> {
        self.keys.partition_point(|&key| key < span.first)..self.keys.partition_point(|&key| key <= span.last)
    }

    fn search(&mut self, part: RouterPart, chunk: Chunk<'_>) -> Result<(), Malformed> {
        let wanted = self.keys_in(chunk.span);
        let Self { bands, firsts, keys, add, lists } = self;
        let own = &keys[wanted.clone()];
        chunk.read(
            bands,
            #[inline(always)]
            |band, fingerprint, entry| {
                let of = |key: &Position| bands[band].fingerprint(*key);
                let start = own.partition_point(|key| of(key) < fingerprint);
                if own.get(start).map(of) != Some(fingerprint) {
                    return Ok(());
                }
                let (end, first) = (own.partition_point(|key| of(key) <= fingerprint), firsts[band]);
                let mut name =
                    |member: &u32| own[start..end].iter().for_each(|&key| add(key, first + member));
                match entry {
                    Entry::Rare(member) => name(&member),
                    Entry::Common(members) => members.iter().for_each(name),
                    Entry::InHeap(list) => {
                        lists.push((part, list, first, wanted.start + start..wanted.start + end))
                    }
                }
                Ok(())
            },
        )
    }
}

/// A router, with those of its parts that hold the keys.
pub struct Stored<'a> {
    pub bands: &'a [Band],
    pub all_parts: u32,
    pub parts: &'a BTreeMap<u32, RouterPart>,
}

/// Gives `add` each of the rising `keys` with each member that may have it.
///
/// One round trip; one more for a key that its page has no room for, and one more for a key in many members. An error for
/// damage names the object.
pub async fn find(
    fetcher: &Fetcher,
    Stored { bands, all_parts, parts }: Stored<'_>,
    keys: &[Position],
    add: impl FnMut(Position, u32),
) -> Result<(), SegmentError> {
    let extent = |part: RouterPart, range| Extent { segment: part.object, object: part.object, range };
    let in_heap = |part: RouterPart, bytes: &Range<u32>| {
        let [start, end] = [bytes.start, bytes.end].map(|it| offset_of(part.pages) + u64::from(it));
        extent(part, start..end)
    };
    let page_of = |&key: &Position| {
        let place = Span::ALL.share_with(key, all_parts);
        let (part, span) = (parts[&place], Span::ALL.share(place, all_parts));
        let number = span.share_with(key, part.pages);
        (part, number, span.share(number, part.pages))
    };
    let mut finder = Finder { bands, firsts: firsts(bands), keys, add, lists: Vec::new() };
    let (mut pages, mut rests) = (Vec::from_iter(keys.iter().map(page_of)), Vec::new());
    pages.dedup();

    let extents =
        Vec::from_iter(pages.iter().map(|&(part, at, _)| extent(part, offset_of(at)..offset_of(at + 1))));
    let on_page = |index: usize, bytes: bytes::Bytes| {
        let (part, number, span) = pages[index];
        let page = Page::open(&bytes, part.object, number, span)?;
        rests.extend(page.rest().filter(|it| !finder.keys_in(it.span).is_empty()).map(|it| (part, it)));
        page.chunk().map_or(Ok(()), |chunk| finder.search(part, chunk))
    };
    fetcher.read_each(&extents, on_page).await?;

    rests.sort_by_key(|(_, rest)| rest.span.first);
    let extents = Vec::from_iter(rests.iter().map(|(part, rest)| in_heap(*part, &rest.bytes)));
    let on_rest = |index: usize, bytes: bytes::Bytes| {
        let (part, rest) = &rests[index];
        finder.search(*part, rest.chunk(&bytes, part.object.random)?)
    };
    fetcher.read_each(&extents, on_rest).await?;

    let Finder { mut lists, mut add, .. } = finder;
    lists.sort_by_key(|(part, list, ..)| (part.object, list.bytes.start));
    let extents = Vec::from_iter(lists.iter().map(|(part, list, ..)| in_heap(*part, &list.bytes)));
    let mut members = Vec::new();
    let on_list = |index: usize, bytes: bytes::Bytes| {
        let (part, list, first, wanted) = &lists[index];
        list.read(&bytes, part.object.random, &mut members)?;
        keys[wanted.clone()]
            .iter()
            .for_each(|&key| members.iter().for_each(|member| add(key, first + member)));
        Ok(())
    };
    fetcher.read_each(&extents, on_list).await
}

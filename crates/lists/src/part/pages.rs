//! A part's entries, compressed a few at a time, so that a node can hold millions and still get at one in microseconds.
//!
//! The blob starts with the offset of each page and of its own end, in four bytes each. A page is a zstd frame.

use bytes::Bytes;
use rayon::prelude::*;
use zstd::bulk::{Compressor, Decompressor};

use crate::blobs::{decode, encode};
use crate::entry::Entry;
use crate::error::{ListsError, Result};

const ENTRIES_PER_PAGE: usize = 128;
const ZSTD_LEVEL: i32 = 6;

#[derive(Clone)]
pub(crate) struct Pages(Bytes);

impl Pages {
    pub fn encode(entries: &[Entry]) -> Vec<u8> {
        let compress = |compressor: &mut Compressor<'_>, page: &[Entry]| {
            let each = Vec::from_iter(page.iter().map(|entry| Bytes::from(encode(entry))));
            compressor.compress(&encode(&each)).expect("compressing in memory cannot fail").into_boxed_slice()
        };
        let compressor = || Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        let frames: Vec<_> = entries.par_chunks(ENTRIES_PER_PAGE).map_init(compressor, compress).collect();
        let mut offset = 4 * (frames.len() as u32 + 1);
        let mut blob = Vec::from(offset.to_le_bytes());
        for frame in &frames {
            offset += frame.len() as u32;
            blob.extend(offset.to_le_bytes());
        }
        frames.iter().for_each(|frame| blob.extend_from_slice(frame));
        blob
    }

    pub fn new(blob: Bytes) -> Self {
        Self(blob)
    }

    fn frame(&self, page: usize) -> Option<Bytes> {
        let offset = |at: usize| Some(u32::from_le_bytes(*self.0.get(4 * at..)?.first_chunk()?) as usize);
        self.0.get(offset(page)?..offset(page + 1)?).map(|frame| self.0.slice_ref(frame))
    }
}

/// Keeps the last page that it has opened.
#[derive(Default)]
pub(crate) struct PageReader {
    decompressor: Option<Decompressor<'static>>,
    frame: Bytes,
    entries: Vec<Bytes>,
}

impl PageReader {
    pub fn entry(&mut self, pages: &Pages, number: u32) -> Result<Entry> {
        let absent = || ListsError::Damaged(format!("a part has no entry {number}"));
        let frame = pages.frame(number as usize / ENTRIES_PER_PAGE).ok_or_else(absent)?;
        if frame.as_ptr() != self.frame.as_ptr() {
            let size = zstd::zstd_safe::get_frame_content_size(&frame).ok().flatten().ok_or_else(absent)?;
            let page = self.decompressor.get_or_insert_default().decompress(&frame, size as usize);
            let page = Bytes::from(page.map_err(ListsError::damaged)?);
            let entries = decode::<Vec<&[u8]>>(&page)?.into_iter().map(|entry| page.slice_ref(entry));
            (self.entries, self.frame) = (entries.collect(), frame);
        }
        decode(self.entries.get(number as usize % ENTRIES_PER_PAGE).ok_or_else(absent)?)
    }
}

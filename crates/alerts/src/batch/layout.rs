//! How a batch's frames are written and read. No I/O.
//!
//! Since format 7 a batch may begin with *pages*, which hold the lines that many alerts share. A section names the place of
//! each such line, and the summary the pages that each section needs. See journal/a-line-once-in-its-batch.md.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::line_text::{LineText, PagePlace};
use super::{Label, Section, SummaryEntry};
use crate::error::{AlertsError, Result};
use crate::stored::{Trailing, compress, decode, inflate, pack, unpack};

/// A page has no more text, unless it is one line. So a section of one alert costs little to read.
const PAGE_BYTES: usize = 256 << 10;
/// A page's first byte, which no section has.
const PAGE_MARK: u8 = 0;
/// The lines of sections that were written together take less, so a reader of all of them unpacks each page once.
const OPEN_PAGES_BYTES: usize = 16 << 20;

/// What the summary says of a batch's pages.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Pages {
    pub bytes: u64,
    /// By section, from the first page that it needs to the last.
    pub of_sections: Vec<Option<Range<u64>>>,
}

/// A section whose shared lines are left empty. Their places follow it, each with its entry's number.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredSection {
    pub section: Section,
    #[serde(skip_serializing_if = "Trailing::is_default")]
    shared: Trailing<Vec<(u32, PagePlace)>>,
}

#[derive(Default)]
pub(super) struct FrameWriter {
    pages: Vec<u8>,
    page_starts: Vec<u64>,
    /// It is compressed only when the next begins.
    last_page: Vec<LineText>,
    last_page_bytes: usize,
    sections: Vec<u8>,
    summary: Vec<SummaryEntry>,
    /// By section, the starts of its first and last page.
    needs: Vec<Option<(u64, u64)>>,
}

impl FrameWriter {
    /// Stores the line, and gives what entries must hold to refer to it.
    pub fn share(&mut self, line: LineText) -> LineText {
        if self.last_page_bytes + line.len() > PAGE_BYTES {
            self.close_page();
        }
        let line =
            line.shared_at(PagePlace { page: self.pages.len() as u64, line: self.last_page.len() as u32 });
        self.last_page_bytes += line.len();
        self.last_page.push(line.clone());
        line
    }

    fn close_page(&mut self) {
        if !self.last_page.is_empty() {
            let page =
                postcard::to_extend(&self.last_page, vec![PAGE_MARK]).expect("plain data always encodes");
            self.page_starts.push(self.pages.len() as u64);
            self.pages.extend(compress(&page));
            (self.last_page, self.last_page_bytes) = Default::default();
        }
    }

    /// Its shared lines must have come from [`Self::share`].
    pub fn add(&mut self, label: Label, mut section: Section) {
        let mut shared = Vec::new();
        for (entry, number) in section.entries.iter_mut().zip(0..) {
            if let Some(place) = entry.raw.place() {
                entry.raw = LineText::default();
                shared.push((number, place));
            }
        }
        let pages = shared.iter().map(|(_, place)| place.page);
        self.needs.push(pages.clone().min().zip(pages.max()));
        let matches = section.entries.len() as u32;
        let frame = pack(&StoredSection { section, shared: Trailing(shared) });
        self.summary.push(SummaryEntry { label, matches, bytes: frame.len() as u64 });
        self.sections.extend_from_slice(&frame);
    }

    /// Without the last page, or a very long line would fill a batch as soon as it had one alert.
    pub fn memory_bytes(&self) -> usize {
        self.pages.capacity() + self.sections.capacity() + size_of_val(&self.summary[..])
    }

    pub fn finish(mut self) -> (Bytes, Vec<SummaryEntry>, Pages) {
        self.close_page();
        let Self { mut pages, page_starts, sections, summary, needs, .. } = self;
        if pages.is_empty() {
            return (sections.into(), summary, Pages::default());
        }
        let bytes = pages.len() as u64;
        let end_of =
            |page| page_starts.get(page_starts.partition_point(|it| *it <= page)).map_or(bytes, |it| *it);
        let of_sections = needs.into_iter().map(|it| it.map(|(first, last)| first..end_of(last))).collect();
        pages.extend(sections);
        (pages.into(), summary, Pages { bytes, of_sections })
    }
}

/// Opens the sections of one batch, and gives them their shared lines.
pub(super) struct FrameReader<'a> {
    /// The batch from `start` on, or as much of it as has the pages that are needed.
    bytes: &'a [u8],
    start: u64,
    open_pages: HashMap<u64, Vec<LineText>>,
    open_bytes: usize,
}

impl<'a> FrameReader<'a> {
    pub fn new(bytes: &'a [u8], start: u64) -> Self {
        Self { bytes, start, open_pages: HashMap::default(), open_bytes: 0 }
    }

    /// Empty if the batch is cut short.
    pub fn frame(&self, range: &Range<u64>) -> &'a [u8] {
        self.bytes
            .get((range.start - self.start) as usize..(range.end - self.start) as usize)
            .unwrap_or_default()
    }

    pub fn section(&mut self, frame: &[u8]) -> Result<Section> {
        self.with_lines(unpack(frame)?)
    }

    /// For a frame that no summary has named. None if it is a page.
    pub fn section_or_page(&mut self, frame: &[u8]) -> Result<Option<Section>> {
        match &inflate(frame)?[..] {
            [PAGE_MARK, ..] => Ok(None),
            section => self.with_lines(decode(section)?).map(Some),
        }
    }

    fn with_lines(&mut self, StoredSection { mut section, shared }: StoredSection) -> Result<Section> {
        let is_open = |(_, place): &(u32, PagePlace)| self.open_pages.contains_key(&place.page);
        if self.open_bytes > OPEN_PAGES_BYTES && !shared.0.iter().all(is_open) {
            (self.open_pages, self.open_bytes) = Default::default();
        }
        for (number, PagePlace { page, line }) in shared.0 {
            if !self.open_pages.contains_key(&page) {
                let lines = self.page_at(page)?;
                self.open_bytes += lines.iter().map(|it| it.len()).sum::<usize>();
                self.open_pages.insert(page, lines);
            }
            let found =
                section.entries.get_mut(number as usize).zip(self.open_pages[&page].get(line as usize));
            let (entry, line) = found.ok_or_else(no_such_line)?;
            entry.raw = line.clone();
        }
        Ok(section)
    }

    fn page_at(&self, page: u64) -> Result<Vec<LineText>> {
        let rest = page.checked_sub(self.start).and_then(|at| self.bytes.get(at as usize..));
        let text = inflate(first_frame(rest.unwrap_or_default()))?;
        let lines =
            text.strip_prefix(&[PAGE_MARK]).and_then(|it| postcard::from_bytes::<Vec<LineText>>(it).ok());
        let lines = lines.ok_or_else(no_such_line)?.into_iter().zip(0..);
        Ok(lines.map(|(text, line)| text.shared_at(PagePlace { page, line })).collect())
    }
}

fn no_such_line() -> AlertsError {
    AlertsError::Damaged("the line of an alert is not where its batch says".to_owned())
}

/// Empty if it is not whole.
pub(super) fn first_frame(bytes: &[u8]) -> &[u8] {
    &bytes[..zstd::zstd_safe::find_frame_compressed_size(bytes).unwrap_or_default()]
}

/// What a row of frames says that it unpacks to. The most there is if it is damaged.
pub(super) fn unpacked_bytes(mut frames: &[u8]) -> usize {
    let mut bytes = 0usize;
    while !frames.is_empty() {
        let frame = first_frame(frames);
        let Ok(Some(size)) = zstd::zstd_safe::get_frame_content_size(frame) else { return usize::MAX };
        (bytes, frames) = (bytes.saturating_add(size as usize), &frames[frame.len()..]);
    }
    bytes
}

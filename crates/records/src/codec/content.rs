//! A sliding view of a file's text that picks where blocks end and how each is found again.

use std::io::Read;
use std::ops::Range;

use spoor_model::{CopyPolicy, ReadSettings};

use super::cuts::{Grain, choose_entries, section_starts};
use super::fill::FillTrimmer;
use super::gzip::Stream;
use super::layers::{Encoding, Layer};
use super::seek::SeekPoint;
use super::zstandard::{FOR_COPIES, FOR_WINDOWS, Packer};
use super::{Entry, encoding_named, window};
use crate::ReadError;
use crate::edition::Edition;

const STEP_BYTES_MIN: usize = 256;
/// A block is copied if more than this would have to be decoded and thrown away to reach it.
const SKIP_BYTES_MAX: u64 = 2 << 20;
/// Fetching and decoding this much takes about as long as the request's own latency.
const WHOLE_FRAME_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Plain,
    Gzip,
    Zstd,
    Copy,
}

/// What the text was made from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Bytes,
    Utf16,
    /// The source's encoding.
    Chosen,
}

/// How to get a section back.
pub(crate) struct Location {
    /// None if it is reached through the sections before it.
    pub entry: Option<Entry>,
    /// What to fetch of the log file.
    pub raw: Range<u64>,
}

pub(crate) struct Content<'a> {
    layer: Layer<'a>,
    trimmer: Option<FillTrimmer>,
    encodings: Vec<Encoding>,
    access: Access,
    block_bytes: usize,
    grain: Grain,
    buffer: Vec<u8>,
    /// Where `buffer` starts in the text.
    buffer_position: u64,
    /// The part of `buffer` that is decoded and not yet in a block.
    live: Range<usize>,
    has_all: bool,
    /// Further ways into the next block.
    entries: Vec<SeekPoint>,
    used: Vec<u8>,
    packer: Packer,
    sidecar: Vec<u8>,
}

impl<'a> Content<'a> {
    pub fn open(
        input: &'a mut dyn Read,
        block_bytes: usize,
        edition: Edition,
        settings: &ReadSettings,
    ) -> Result<Self, ReadError> {
        let grain = Grain::of(edition);
        let (layer, encodings) = Layer::open(input, encoding_named(settings.encoding.as_deref())?, grain)?;
        let access = match (settings.copy, &encodings[..]) {
            (CopyPolicy::Auto, []) => Access::Plain,
            (CopyPolicy::Auto, [Encoding::Gzip]) => Access::Gzip,
            (CopyPolicy::Auto, [Encoding::Zstd]) => Access::Zstd,
            _ => Access::Copy,
        };
        Ok(Self {
            layer,
            trimmer: None,
            encodings,
            access,
            block_bytes,
            grain,
            buffer: Vec::new(),
            buffer_position: 0,
            live: 0..0,
            has_all: false,
            entries: Vec::new(),
            used: Vec::new(),
            packer: Packer::default(),
            sidecar: Vec::new(),
        })
    }

    /// Call it before anything is decoded. A compressed file is not filled in place.
    pub fn end_before_fill(&mut self) {
        self.trimmer = matches!(self.encodings[..], [] | [Encoding::Utf16 | Encoding::Chosen(_)])
            .then(FillTrimmer::default);
    }

    /// How many zeros were left out, once it is finished.
    pub fn fill_bytes(&self) -> u64 {
        self.trimmer.as_ref().map_or(0, |it| it.zeros)
    }

    pub fn encodings(&self) -> Vec<String> {
        self.encodings.iter().map(|encoding| encoding.name()).collect()
    }

    /// The text was made here, with one object of JSON a line, so there is no layout to be guessed or set.
    pub fn is_json_lines(&self) -> bool {
        self.encodings.last() == Some(&Encoding::Parquet)
    }

    pub fn origin(&self) -> Origin {
        match self.encodings.last() {
            Some(Encoding::Utf16) => Origin::Utf16,
            Some(Encoding::Chosen(_)) => Origin::Chosen,
            _ => Origin::Bytes,
        }
    }

    /// A warning, if the head of the file plainly is no log's, or is not in the source's encoding.
    pub fn misfit(&self) -> Option<String> {
        if let Encoding::NoLog(name) = self.encodings.last()? {
            return Some(format!("it is a {name} file, and no log"));
        }
        let &Encoding::Chosen(encoding) = self.encodings.last()? else { return None };
        let text = self.bytes().utf8_chunks().next()?.valid();
        // No code page's text is all UTF-8 by chance, unless it is very short.
        let written = encoding.encode(text).0;
        let is_utf8 = encoding.is_ascii_compatible()
            && !written.is_ascii()
            && !str::from_utf8(&written).is_err_and(|error| error.error_len().is_some());
        is_utf8.then(|| {
            format!("it looks like UTF-8, but was read as {}, the source's encoding", encoding.name())
        })
    }

    /// What is decoded, from the start of the next block.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.live.clone()]
    }

    /// Where `bytes` starts in the text.
    pub fn position(&self) -> u64 {
        self.buffer_position + self.live.start as u64
    }

    /// `bytes` reaches the end of the file.
    pub fn has_all(&self) -> bool {
        self.has_all
    }

    /// Why the text has ended before the file did.
    pub fn damage(&self) -> Option<&str> {
        self.layer.damage().filter(|_| self.has_all)
    }

    pub fn is_finished(&self) -> bool {
        self.has_all && self.live.is_empty()
    }

    /// Decodes until `bytes` is this long or the file ends.
    pub fn fill(&mut self, length: usize) -> Result<(), ReadError> {
        while self.live.len() < length && !self.has_all {
            self.step(length - self.live.len())?;
        }
        Ok(())
    }

    fn step(&mut self, most: usize) -> Result<(), ReadError> {
        // Growing by halves keeps a tiny file from paying for a large buffer.
        if self.buffer.len() == self.live.end {
            self.buffer.resize(self.live.end + (self.live.end / 2).clamp(16 << 10, 1 << 20), 0);
        }
        let step_bytes = (self.block_bytes / self.grain.steps).max(STEP_BYTES_MIN);
        let end = self.buffer.len().min(self.live.end + most.min(step_bytes));
        let room = &mut self.buffer[self.live.end..end];
        let length = match &mut self.trimmer {
            Some(trimmer) => trimmer.next(&mut self.layer, room)?,
            None => self.layer.next(room)?,
        };
        self.live.end += length;
        self.has_all = length == 0;
        if self.layer.has_recoded() {
            self.access = Access::Copy;
        }
        Ok(())
    }

    /// Decodes up to where the next block should end, and gives the offsets in `bytes` where its sections should.
    pub fn next_cuts(&mut self) -> Result<Vec<usize>, ReadError> {
        let cut = self.next_cut()?;
        let (start, length, map) = (self.position(), cut.min(self.live.len()), &self.layer.map);
        let end = start + length as u64;
        self.entries =
            self.seek_point().zip(map.input_needed_for(end)).map_or(Vec::new(), |(first, input_end)| {
                choose_entries(
                    map.points_within(start + 1..end),
                    first.input_bit / 8..input_end,
                    length,
                    self.block_bytes,
                    self.grain,
                )
            });
        let entries: Vec<usize> = self.entries.iter().map(|point| (point.output - start) as usize).collect();
        let mut cuts = section_starts(&entries, length, self.block_bytes, self.grain);
        cuts.push(cut);
        Ok(cuts)
    }

    /// Ending just after a seek point means that the block after it starts with almost nothing to skip.
    fn next_cut(&mut self) -> Result<usize, ReadError> {
        if matches!(self.access, Access::Gzip | Access::Zstd) {
            let start = self.position();
            let (earliest, latest) = (self.block_bytes - self.block_bytes / 8, self.block_bytes_max());
            loop {
                match self.layer.map.point_at_or_after(start + earliest as u64) {
                    Some(point) if point.output - start <= latest as u64 => {
                        let cut = (point.output - start) as usize;
                        self.fill(cut)?;
                        return Ok(cut);
                    }
                    None if self.has_all && self.live.len() <= latest => return Ok(latest),
                    None if !self.has_all && self.live.len() <= latest => self.step(usize::MAX)?,
                    _ => break,
                }
            }
        }
        self.fill(self.block_bytes)?;
        Ok(self.block_bytes)
    }

    /// A zstd frame can only be entered at its start, so one of ordinary size stays whole and needs no copy.
    fn block_bytes_max(&self) -> usize {
        let usual = self.block_bytes * 3 / 2;
        if self.access == Access::Zstd && self.seek_point().is_some() {
            usual.max(WHOLE_FRAME_BYTES_MAX.min(self.block_bytes * 16))
        } else {
            usual
        }
    }

    /// Says how to get back each section of the first `length` of `bytes`, and makes the sidecar.
    pub fn locate(&mut self, section_starts: &[usize], length: usize) -> Vec<Location> {
        let ends = section_starts[1..].iter().copied().chain([length]);
        let sections: Vec<Range<usize>> =
            section_starts.iter().zip(ends).map(|(&start, end)| start..end).collect();
        let position = self.position();
        self.sidecar.clear();
        let entry = match self.access {
            Access::Plain => Entry::Plain,
            _ => match self.locate_compressed(&sections, length) {
                Some(locations) => return locations,
                None => {
                    self.packer.pack(
                        &self.buffer[self.live.start..][..length],
                        FOR_COPIES,
                        &mut self.sidecar,
                    );
                    Entry::Copy
                }
            },
        };
        let locate = |Range { start, end }| Location {
            entry: (start == 0).then_some(entry),
            raw: if entry == Entry::Plain { position + start as u64..position + end as u64 } else { 0..0 },
        };
        sections.into_iter().map(locate).collect()
    }

    /// None if the block cannot be read in place.
    fn locate_compressed(&mut self, sections: &[Range<usize>], length: usize) -> Option<Vec<Location>> {
        let position = self.position();
        // A very short block is smaller than its window would be.
        let mut point =
            self.seek_point().filter(|point| point.window == 0 || length >= self.block_bytes / 64)?;
        self.used.clear();
        let mut locations = Vec::with_capacity(sections.len());
        for section in sections {
            let start = position + section.start as u64;
            let nearer =
                self.entries.iter().copied().rfind(|it| (point.output + 1..=start).contains(&it.output));
            point = nearer.unwrap_or(point);
            let entry = match nearer.is_some() || section.start == 0 {
                true => Some(self.enter(point, start, position + length as u64)?),
                false => None,
            };
            let input_end = self.layer.map.input_needed_for(position + section.end as u64)?;
            locations.push(Location { entry, raw: point.input_bit / 8..input_end });
        }
        if !self.used.is_empty() {
            self.packer.pack(&self.used, FOR_WINDOWS, &mut self.sidecar);
        }
        Some(locations)
    }

    /// The way from a seek point to the text from `start` to `end`. Adds what it needs of a window to `used`.
    fn enter(&mut self, point: SeekPoint, start: u64, end: u64) -> Option<Entry> {
        let (skip, bit, used_start) =
            ((start - point.output) as u32, (point.input_bit % 8) as u8, self.used.len());
        if self.access == Access::Zstd {
            return Some(Entry::Zstd { skip });
        }
        if point.window > 0 {
            let offset = (point.output - self.buffer_position) as usize;
            let stream = Stream {
                input: self.layer.map.input_from(point)?,
                bit,
                length: (end - point.output) as usize,
            };
            window::gather(&self.buffer[offset - point.window..offset], stream, &mut self.used);
        }
        let (used_start, used_bytes) = (used_start as u32, (self.used.len() - used_start) as u32);
        Some(Entry::Gzip { bit, skip, used_start, used_bytes })
    }

    pub fn sidecar(&self) -> &[u8] {
        &self.sidecar
    }

    /// The seek point from which the next block can be read in place.
    fn seek_point(&self) -> Option<SeekPoint> {
        let point = self.layer.map.point_at_or_before(self.position())?;
        (self.access != Access::Copy && self.position() - point.output <= SKIP_BYTES_MAX).then_some(point)
    }

    /// Moves the start of `bytes` on.
    pub fn advance(&mut self, length: usize) {
        self.live.start += length;
        let position = self.position();
        self.layer.map.forget_before(position);
        // A later seek point's window may reach back before `position` too.
        let window_end =
            self.seek_point().filter(|point| point.window > 0).map_or(position, |point| point.output);
        let keep_from = window_end.saturating_sub(window::WINDOW_BYTES as u64);
        let dead = keep_from.saturating_sub(self.buffer_position) as usize;
        if dead > (self.live.end - dead) / 2 {
            self.buffer.copy_within(dead..self.live.end, 0);
            self.buffer_position += dead as u64;
            self.live = self.live.start - dead..self.live.end - dead;
        }
    }
}

//! A sliding view of a file's text that picks where blocks end and how each is found again.

use std::io::Read;
use std::ops::Range;

use spoor_model::CopyPolicy;

use super::Entry;
use super::layers::{Encoding, Layer};
use super::seek::SeekPoint;
use super::window::Thinner;
use super::zstandard::Packer;
use crate::ReadError;

/// The end of a block's range is only known to within one step.
const STEP_BYTES: usize = 128 << 10;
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

pub(crate) struct Content<'a> {
    layer: Layer<'a>,
    encodings: Vec<Encoding>,
    access: Access,
    block_bytes: usize,
    buffer: Vec<u8>,
    /// Where `buffer` starts in the text.
    buffer_position: u64,
    /// The part of `buffer` that is decoded and not yet in a block.
    live: Range<usize>,
    has_all: bool,
    thinner: Thinner,
    packer: Packer,
    sidecar: Vec<u8>,
}

impl<'a> Content<'a> {
    pub fn open(input: &'a mut dyn Read, block_bytes: usize, copy: CopyPolicy) -> Result<Self, ReadError> {
        let (layer, encodings) = Layer::open(input)?;
        let access = match (copy, &encodings[..]) {
            (CopyPolicy::Auto, []) => Access::Plain,
            (CopyPolicy::Auto, [Encoding::Gzip]) => Access::Gzip,
            (CopyPolicy::Auto, [Encoding::Zstd]) => Access::Zstd,
            _ => Access::Copy,
        };
        Ok(Self {
            layer,
            encodings,
            access,
            block_bytes,
            buffer: Vec::new(),
            buffer_position: 0,
            live: 0..0,
            has_all: false,
            thinner: Thinner::default(),
            packer: Packer::default(),
            sidecar: Vec::new(),
        })
    }

    pub fn encodings(&self) -> Vec<String> {
        self.encodings.iter().map(|encoding| encoding.name().into()).collect()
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
        let end = self.buffer.len().min(self.live.end + most.min(STEP_BYTES));
        let length = self.layer.next(&mut self.buffer[self.live.end..end])?;
        self.live.end += length;
        self.has_all = length == 0;
        Ok(())
    }

    /// Decodes up to where the next block should end, and gives that offset in `bytes`.
    ///
    /// Ending just after a seek point means that the block after it starts with almost nothing to skip.
    pub fn next_cut(&mut self) -> Result<usize, ReadError> {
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
                    None if !self.has_all && self.live.len() <= latest => self.step(STEP_BYTES)?,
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

    /// Says how to get the first `length` of `bytes` back and what to fetch for that, and makes the sidecar.
    pub fn locate(&mut self, length: usize) -> (Entry, Range<u64>) {
        let (start, end) = (self.position(), self.position() + length as u64);
        self.sidecar.clear();
        if self.access == Access::Plain {
            return (Entry::Plain, start..end);
        }
        // A very short block is smaller than its window would be.
        let point = self.seek_point().filter(|point| point.window == 0 || length >= self.block_bytes / 64);
        let Some((point, input_end)) = point.zip(self.layer.map.input_needed_for(end)) else {
            let bytes = &self.buffer[self.live.start..][..length];
            self.packer.pack(bytes, &mut self.sidecar);
            return (Entry::Copy, 0..0);
        };
        let bit = (point.input_bit % 8) as u8;
        if point.window > 0 {
            let point_offset = (point.output - self.buffer_position) as usize;
            let window = &self.buffer[point_offset - point.window..point_offset];
            let output = &self.buffer[point_offset..self.live.start + length];
            let used = self
                .layer
                .map
                .input_from(point)
                .and_then(|input| self.thinner.thin(window, input, bit, output));
            self.packer.pack(used.unwrap_or(window), &mut self.sidecar);
        }
        let skip = (start - point.output) as u32;
        let entry = match self.access {
            Access::Gzip => Entry::Gzip { bit, skip },
            _ => Entry::Zstd { skip },
        };
        (entry, point.input_bit / 8..input_end)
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
        let keep_from = window_end.saturating_sub(super::gzip::WINDOW_BYTES as u64);
        let dead = keep_from.saturating_sub(self.buffer_position) as usize;
        if dead > (self.live.end - dead) / 2 {
            self.buffer.copy_within(dead..self.live.end, 0);
            self.buffer_position += dead as u64;
            self.live = self.live.start - dead..self.live.end - dead;
        }
    }
}

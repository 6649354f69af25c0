//! Decodes blocks from their entries, reusing its buffers.

use std::ops::Range;

use super::gzip::{Resumer, Stream};
use super::symbols::OUTPUT_SLACK_BYTES;
use super::window::{self, WINDOW_BYTES};
use super::zstandard::Unpacker;
use super::{Checksum, Entry, checksum};
use crate::{ReadError, limits};

/// What is known of a block before it is decoded.
pub(crate) struct Stored<'a, 'b> {
    pub entry: Entry,
    pub raw: &'a [u8],
    pub sidecar: &'b [u8],
    /// The length and the checksum of each section.
    pub sections: &'b [(usize, Checksum)],
    /// It probably starts where the block decoded last ended.
    pub follows: bool,
}

impl Stored<'_, '_> {
    fn length(&self) -> usize {
        self.sections.iter().map(|(length, _)| length).sum()
    }

    fn is_intact(&self, mut bytes: &[u8]) -> bool {
        self.sections
            .iter()
            .all(|&(length, expected)| bytes.split_off(..length).map(checksum) == Some(expected))
            && bytes.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct Reopener {
    resumer: Resumer,
    unpacker: Unpacker,
    used: Vec<u8>,
    output: Vec<u8>,
    /// Where in `output` the last block is, if it was inflated.
    inflated: Range<usize>,
}

impl Reopener {
    pub fn decode<'a>(&'a mut self, stored: &Stored<'a, '_>) -> Result<&'a [u8], ReadError> {
        let previous = std::mem::take(&mut self.inflated);
        let bytes = match stored.entry {
            Entry::Plain => stored.raw,
            Entry::Copy => self.unpack(stored.sidecar, 0, stored.length())?,
            Entry::WithinCopy { skip } => self.unpack(stored.sidecar, skip as usize, stored.length())?,
            Entry::Zstd { skip } => self.unpack(stored.raw, skip as usize, stored.length())?,
            Entry::Gzip { bit, skip, .. } | Entry::GzipWithWholeWindow { bit, skip } => {
                let stream = Stream { input: stored.raw, bit, length: skip as usize + stored.length() };
                self.inflated = self.inflate(stored, stream, previous)?;
                return Ok(&self.output[self.inflated.clone()]);
            }
        };
        if stored.is_intact(bytes) { Ok(bytes) } else { Err(not_as_indexed()) }
    }

    /// Gives where in `output` the block is, having checked it.
    fn inflate(
        &mut self,
        stored: &Stored<'_, '_>,
        stream: Stream<'_>,
        previous: Range<usize>,
    ) -> Result<Range<usize>, ReadError> {
        let (skip, end) = (stream.length - stored.length(), WINDOW_BYTES + stream.length);
        let block = WINDOW_BYTES + skip..end;
        let output = room(&mut self.output, previous.end.max(end + OUTPUT_SLACK_BYTES))?;
        // In a scan the window is at hand, which saves unpacking it.
        if stored.follows && previous.len() >= WINDOW_BYTES + skip {
            output.copy_within(previous.end - skip - WINDOW_BYTES..previous.end - skip, 0);
            if self.resumer.resume(stream, (), output, WINDOW_BYTES)
                && stored.is_intact(&output[block.clone()])
            {
                return Ok(block);
            }
        }
        let is_whole = match stored.entry {
            Entry::Gzip { used_bytes: 0, .. } => self.resumer.resume(stream, (), output, WINDOW_BYTES),
            Entry::Gzip { used_start, used_bytes, .. } => {
                let used = room(&mut self.used, used_start as usize + used_bytes as usize)?;
                self.unpacker.prefix(stored.sidecar, used)?;
                let window = window::scattering(&used[used_start as usize..]);
                self.resumer.resume(stream, window, output, WINDOW_BYTES)
            }
            _ => {
                let length = self.unpacker.whole(stored.sidecar, &mut output[..WINDOW_BYTES])?;
                output.copy_within(..length, WINDOW_BYTES - length);
                self.resumer.resume(stream, (), output, WINDOW_BYTES)
            }
        };
        if is_whole && stored.is_intact(&output[block.clone()]) { Ok(block) } else { Err(not_as_indexed()) }
    }

    fn unpack(&mut self, input: &[u8], skip: usize, length: usize) -> Result<&[u8], ReadError> {
        let output = room(&mut self.output, skip + length)?;
        self.unpacker.prefix(input, output)?;
        Ok(&output[skip..])
    }
}

fn not_as_indexed() -> ReadError {
    ReadError::Damaged("the block's bytes are not those that were indexed".into())
}

fn room(buffer: &mut Vec<u8>, length: usize) -> Result<&mut [u8], ReadError> {
    if length > 4 * limits::RECORD_BYTES {
        return Err(ReadError::Damaged(format!("no block is {length} bytes long")));
    }
    if buffer.len() < length {
        buffer.resize(length, 0);
    }
    Ok(&mut buffer[..length])
}

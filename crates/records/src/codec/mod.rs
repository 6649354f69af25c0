//! Compression and text encodings, told by content, and the way back into the middle of a file.

mod content;
mod cuts;
mod deflate;
mod gzip;
mod inflate;
mod layers;
mod seek;
mod sniff;
mod splice;
mod window;
mod zstandard;

use serde::{Deserialize, Serialize};

pub(crate) use content::{Content, Location};

use crate::{ReadError, limits};
use gzip::WINDOW_BYTES;
use inflate::Inflater;
use window::Stream;

/// How a block's bytes follow from its range of the log file and its sidecar. Decoding starts `skip` decoded
/// bytes before the block, and for gzip at a deflate block at `bit` of the first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Plain,
    /// Format 1. The sidecar is the zstd-compressed window, if one is needed.
    GzipWithWholeWindow {
        bit: u8,
        skip: u32,
    },
    /// A frame starts at the first byte.
    Zstd {
        skip: u32,
    },
    /// The sidecar is the block, zstd-compressed.
    Copy,
    /// The sidecar is the used bytes of each of the block's windows in turn, zstd-compressed. This one's are
    /// `used_bytes` from `used_start`.
    Gzip {
        bit: u8,
        skip: u32,
        used_start: u32,
        used_bytes: u32,
    },
    /// Some sections of a copy.
    WithinCopy {
        skip: u32,
    },
}

impl Entry {
    /// The entry for what lies `bytes` further on, and where its range of the log file starts.
    pub fn further(mut self, raw_start: u64, bytes: u32) -> Option<(Self, u64)> {
        match &mut self {
            Self::Plain => return Some((self, raw_start.checked_add(bytes.into())?)),
            Self::Copy => self = Self::WithinCopy { skip: bytes },
            Self::GzipWithWholeWindow { skip, .. }
            | Self::Zstd { skip }
            | Self::Gzip { skip, .. }
            | Self::WithinCopy { skip } => *skip = skip.checked_add(bytes)?,
        }
        Some((self, raw_start))
    }

    pub fn needs_sidecar(self) -> bool {
        !matches!(self, Self::Plain | Self::Zstd { .. } | Self::Gzip { used_bytes: 0, .. })
    }
}

/// CRC-32 of a section's bytes. An array, so that it is not stored as a variable-length integer.
pub(crate) type Checksum = [u8; 4];

pub(crate) fn checksum(bytes: &[u8]) -> Checksum {
    crc32fast::hash(bytes).to_le_bytes()
}

/// `checks` are the length and the checksum of each section.
fn is_intact(mut bytes: &[u8], mut checks: impl Iterator<Item = (usize, Checksum)>) -> bool {
    checks.all(|(length, expected)| bytes.split_off(..length).map(checksum) == Some(expected))
        && bytes.is_empty()
}

/// Decodes blocks from their entries, reusing its buffers.
#[derive(Default)]
pub(crate) struct Reopener {
    splicer: splice::Splicer,
    inflater: Option<Inflater>,
    unpacker: zstandard::Unpacker,
    used: Vec<u8>,
    window: Vec<u8>,
    output: Vec<u8>,
}

impl Reopener {
    pub fn decode<'a>(
        &'a mut self,
        entry: Entry,
        raw: &'a [u8],
        sidecar: &[u8],
        length: usize,
        checks: impl Iterator<Item = (usize, Checksum)> + Clone,
    ) -> Result<&'a [u8], ReadError> {
        let bytes = match entry {
            Entry::Plain => raw,
            Entry::Copy => self.unpack(sidecar, 0, length)?,
            Entry::WithinCopy { skip } => self.unpack(sidecar, skip as usize, length)?,
            Entry::Zstd { skip } => self.unpack(raw, skip as usize, length)?,
            Entry::Gzip { bit, skip, .. } | Entry::GzipWithWholeWindow { bit, skip } => {
                let stream = Stream { input: raw, bit, length: skip as usize + length };
                let window_length = self.restore_window(entry, stream, sidecar)?;
                let window = &self.window[..window_length];
                let block = window_length + skip as usize..window_length + stream.length;
                self.splicer.inflate(
                    window,
                    raw,
                    bit,
                    room(&mut self.output, block.end + splice::OUTPUT_SLACK_BYTES)?,
                );
                if is_intact(&self.output[block.clone()], checks.clone()) {
                    return Ok(&self.output[block]);
                }
                // The block spans members, or is damaged.
                let inflater = self.inflater.get_or_insert_with(Inflater::new);
                gzip::resume(inflater, raw, bit, window, &mut self.output[window_length..block.end])?;
                &self.output[block]
            }
        };
        if !is_intact(bytes, checks) {
            return Err(ReadError::Damaged("the block's bytes are not those that were indexed".into()));
        }
        Ok(bytes)
    }

    /// Gives the window's length.
    fn restore_window(
        &mut self,
        entry: Entry,
        stream: Stream<'_>,
        sidecar: &[u8],
    ) -> Result<usize, ReadError> {
        self.window.resize(WINDOW_BYTES, 0);
        match entry {
            Entry::Gzip { used_bytes: 0, .. } => Ok(0),
            Entry::Gzip { used_start, used_bytes, .. } => {
                let used = room(&mut self.used, used_start as usize + used_bytes as usize)?;
                self.unpacker.prefix(sidecar, used)?;
                window::scatter(&used[used_start as usize..], stream, &mut self.window);
                Ok(WINDOW_BYTES)
            }
            _ => self.unpacker.whole(sidecar, &mut self.window),
        }
    }

    fn unpack(&mut self, input: &[u8], skip: usize, length: usize) -> Result<&[u8], ReadError> {
        let output = room(&mut self.output, skip + length)?;
        self.unpacker.prefix(input, output)?;
        Ok(&output[skip..])
    }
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

//! Compression and text encodings, told by content, and the way back into the middle of a file.

mod content;
mod gzip;
mod inflate;
mod layers;
mod seek;
mod sniff;
mod splice;
mod window;
mod zstandard;

use serde::{Deserialize, Serialize};

pub(crate) use content::Content;

use crate::{ReadError, limits};
use inflate::Inflater;

/// How a block's bytes follow from its range of the log file and its sidecar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Plain,
    /// A deflate block starts at `bit` of the first byte, `skip` decoded bytes before this block.
    /// The sidecar is the zstd-compressed window, if one is needed.
    Gzip {
        bit: u8,
        skip: u32,
    },
    /// A frame starts at the first byte, `skip` decoded bytes before this block.
    Zstd {
        skip: u32,
    },
    /// The sidecar is the block, zstd-compressed.
    Copy,
}

/// CRC-32 of a block's bytes. An array, so that it is not stored as a variable-length integer.
pub(crate) type Checksum = [u8; 4];

pub(crate) fn checksum(bytes: &[u8]) -> Checksum {
    crc32fast::hash(bytes).to_le_bytes()
}

/// Decodes blocks from their entries, reusing its buffers.
#[derive(Default)]
pub(crate) struct Reopener {
    splicer: splice::Splicer,
    inflater: Option<Inflater>,
    unpacker: zstandard::Unpacker,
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
        expected: Checksum,
    ) -> Result<&'a [u8], ReadError> {
        let bytes = match entry {
            Entry::Plain => raw,
            Entry::Copy => self.unpack(sidecar, 0, length)?,
            Entry::Zstd { skip } => self.unpack(raw, skip as usize, length)?,
            Entry::Gzip { bit, skip } => {
                self.window.resize(gzip::WINDOW_BYTES, 0);
                let window_length = self.unpacker.whole(sidecar, &mut self.window)?;
                let window = &self.window[..window_length];
                let block = window_length + skip as usize..window_length + skip as usize + length;
                self.splicer.inflate(
                    window,
                    raw,
                    bit,
                    room(&mut self.output, block.end + splice::OUTPUT_SLACK_BYTES)?,
                );
                if checksum(&self.output[block.clone()]) == expected {
                    return Ok(&self.output[block]);
                }
                // The block spans members, or is damaged.
                let inflater = self.inflater.get_or_insert_with(Inflater::new);
                gzip::resume(inflater, raw, bit, window, &mut self.output[window_length..block.end])?;
                &self.output[block]
            }
        };
        if checksum(bytes) != expected {
            return Err(ReadError::Damaged("the block's bytes are not those that were indexed".into()));
        }
        Ok(bytes)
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

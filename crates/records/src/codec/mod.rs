//! Compression and text encodings, told by content, and the way back into the middle of a file.

mod content;
mod gzip;
mod inflate;
mod layers;
mod seek;
mod sniff;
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

/// Decodes blocks from their entries, reusing its buffers.
#[derive(Default)]
pub(crate) struct Reopener {
    inflater: Option<Inflater>,
    unzstd: zstandard::Unpacker,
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
    ) -> Result<&'a [u8], ReadError> {
        let skip = match entry {
            Entry::Plain => return Ok(raw),
            Entry::Gzip { skip, .. } | Entry::Zstd { skip } => skip as usize,
            Entry::Copy => 0,
        };
        let end = skip + length;
        if end > 4 * limits::RECORD_BYTES {
            return Err(ReadError::Damaged(format!("no block is {end} bytes long")));
        }
        if self.output.len() < end {
            self.output.resize(end, 0);
        }
        let output = &mut self.output[..end];
        match entry {
            Entry::Gzip { bit, .. } => {
                self.window.resize(gzip::WINDOW_BYTES, 0);
                let window_length = self.unzstd.whole(sidecar, &mut self.window)?;
                let inflater = self.inflater.get_or_insert_with(Inflater::new);
                gzip::resume(inflater, raw, bit, &self.window[..window_length], output)?;
            }
            Entry::Zstd { .. } => self.unzstd.prefix(raw, output)?,
            Entry::Copy | Entry::Plain => self.unzstd.prefix(sidecar, output)?,
        }
        Ok(&output[skip..])
    }
}

//! Compression and text encodings, told by content, and the way back into the middle of a file.

mod appended_gzip;
mod chosen;
mod codes;
mod content;
mod cuts;
mod fill;
mod gzip;
mod input;
mod lanes;
mod layers;
mod members;
mod parquet;
mod reopener;
mod sections;
mod seek;
mod snappy;
mod sniff;
mod stretches;
mod symbols;
mod utf16;
mod window;
mod zstandard;

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

pub(crate) use chosen::encoding_named;
pub(crate) use content::{Content, Location, Origin};
pub use fill::FILL_BYTES_MIN;
pub use layers::{is_damaged, text_in, text_of};
pub(crate) use reopener::{Reopener, Stored};
pub use sections::Sections;
pub use sniff::starts_as_parquet;
pub(crate) use sniff::{is_binary, signatures};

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

/// The sidecar of a block whose entry is [`Entry::Copy`].
pub(crate) fn copy_of(bytes: &[u8]) -> Vec<u8> {
    thread_local! {
        // Making one takes longer than packing a header with it.
        static PACKER: RefCell<zstandard::Packer> = RefCell::default();
    }
    let mut copy = Vec::new();
    PACKER.with_borrow_mut(|packer| packer.pack(bytes, zstandard::FOR_COPIES, &mut copy));
    copy
}

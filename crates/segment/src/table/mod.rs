//! How a segment is stored: as tables of frames in key order, placed so that a key's frame is one range
//! request away. What a frame holds is the business of `codec`.

mod fetch;
mod frames;
mod layout;
mod placement;
mod reader;
mod writer;

use crate::key::{Key, SUMMARY_KEY_MAX, TERM_BITS, Table};
use crate::terms::addresses::IPV4_NETWORK_KEY_MAX;
use crate::terms::numbers::NUMBER_KEY_BITS;
use crate::terms::{SHORT_TERM_BITS, SOURCE_KEYS};
pub use fetch::{Extent, Fetcher};
pub use frames::FrameParser;
pub use frames::{Frame, checksum};
#[cfg(test)]
pub use frames::{SectorWriter, write_frame};
pub use layout::{Layout, Part};
pub use placement::{Span, WINDOW_BYTES_GOOD, stretches};
pub use reader::{Scan, Tables};

pub use writer::{PART_BYTES_MAX, Packer, Share, TableWriter};

impl Table {
    pub const COUNT: usize = 13;
    /// All but those of summaries, which are stored and sent only if there are any.
    pub const COUNT_IN_FORMAT_3: usize = Self::GroupSummaries as usize;
    pub const OF_SUMMARIES: [Self; 2] = [Self::GroupSummaries, Self::SourceSummaries];
    pub const OF_POSTINGS: [Self; 9] = [
        Self::Owners,
        Self::Terms,
        Self::ShortTerms,
        Self::Numbers,
        Self::Ipv4,
        Self::Ipv6,
        Self::Ipv4Networks,
        Self::Ipv6Networks,
        Self::ShortIds,
    ];

    pub fn holds_addresses(self) -> bool {
        matches!(self, Self::Ipv4 | Self::Ipv6)
    }

    /// In the current generation, without a tail.
    pub fn key_max(self) -> Key {
        match self {
            Self::Blocks | Self::Zones | Self::Ipv4 | Self::ShortIds => u32::MAX.into(),
            Self::Owners => *SOURCE_KEYS.end(),
            Self::Terms => (1 << TERM_BITS) - 1,
            Self::Numbers => (1 << NUMBER_KEY_BITS) - 1,
            Self::ShortTerms => (1 << SHORT_TERM_BITS) - 1,
            Self::GroupSummaries | Self::SourceSummaries => SUMMARY_KEY_MAX,
            Self::Ipv6 => Key::MAX,
            Self::Ipv4Networks => IPV4_NETWORK_KEY_MAX,
            Self::Ipv6Networks => u64::MAX.into(),
        }
    }

    /// The most pieces worth their room in the catalog, where a table's keys are not spread evenly.
    pub fn pieces_max(self) -> usize {
        match self {
            Self::Numbers | Self::Ipv4Networks => 32,
            Self::Blocks | Self::Ipv6Networks => 12,
            Self::Zones
            | Self::Owners
            | Self::Terms
            | Self::ShortTerms
            | Self::Ipv4
            | Self::Ipv6
            | Self::ShortIds => 4,
            Self::GroupSummaries | Self::SourceSummaries => 1,
        }
    }
}

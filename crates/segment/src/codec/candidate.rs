//! What a row of the block table says of its block.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::BlockInfo;

use crate::table::Extent;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sidecar {
    pub(crate) place: Place,
    pub(crate) bytes: u32,
    pub(crate) checksum: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place {
    Heap(Extent),
    BesideRow {
        number: u32,
        window: Extent,
        /// Most blocks that are sent elsewhere are never read, so those that are read their window again.
        #[serde(skip)]
        held: Bytes,
    },
}

/// A block that may hold a match, and all that is needed to read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// Its place in the segment.
    pub number: u32,
    /// Of the block, or of those of its sections that matter.
    pub info: BlockInfo,
    pub sidecar: Sidecar,
    /// What its records can be known by once its file has changed. Only `spoor-indexer` reads them.
    #[serde(skip)]
    pub prints: Option<Box<Sidecar>>,
}

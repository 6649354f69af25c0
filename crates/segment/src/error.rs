use serde::{Deserialize, Serialize};
use spoor_model::SegmentId;
use spoor_store::ReadError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum SegmentError {
    #[error("cannot read the index: {0}")]
    Read(#[from] ReadError),
    #[error("cannot write the index: {0}")]
    Write(String),
    /// The segment must be rebuilt from its log files.
    #[error("segment {segment} is damaged: {cause}")]
    Corrupt { segment: SegmentId, cause: String },
    /// Written by another version of Spoor. It is not damaged.
    #[error("segment {segment} has format {version}, which this version cannot read")]
    Unsupported { segment: SegmentId, version: u8 },
}

/// What a decoder found wrong. Only its caller knows the segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Malformed(pub &'static str);

impl Malformed {
    pub fn of(self, segment: SegmentId) -> SegmentError {
        SegmentError::Corrupt { segment, cause: self.0.to_owned() }
    }
}

#[inline]
pub(crate) fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed(otherwise)) }
}

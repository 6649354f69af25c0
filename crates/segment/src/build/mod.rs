//! From records to a fresh segment.

mod builder;
mod segment;
mod sort;

pub use builder::{Builder, IndexedBlocks};
pub(crate) use segment::invert_pairs;
pub use segment::{BuiltSegment, build_segment};
pub(crate) use sort::sort_in_pieces;

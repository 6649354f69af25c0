//! The index format: building, probing and merging segments. `docs/internals/index-format.md` describes the bytes.
//!
//! The index may offer too many blocks, never too few, and damage gives an error, never a wrong answer.
//!
//! `terms` says which keys stand for which text; `codec` packs keys and lists into frames; `table` places
//! frames in objects and finds them again. `build`, `read` and `merge` are made of those three.

mod block_set;
mod build;
mod codec;
mod error;
mod generation;
mod key;
mod lists;
mod merge;
mod names;
mod output;
mod plan;
mod prints;
mod read;
mod router;
mod summary;
mod table;
mod term_keys;
mod terms;
mod triggers;

pub use block_set::BlockSet;
pub use build::{Builder, BuiltSegment, IndexedBlocks, build_segment};
pub use codec::candidate::{Candidate, Sidecar};
pub use codec::times::ZONE_BLOCKS;
pub use error::SegmentError;
pub use generation::Generation;
pub use merge::{MAX_BLOCKS, MergeInput, MergePlan, extract_files};
pub use output::Written as MergeOutput;
pub use plan::Plan;
pub use prints::prints_apart;
pub use read::{End, FEW_BLOCKS, Scope, SegmentReader, Sightings, Zone};
pub use router::{
    Excerpt, FilterSize, KeyFilter, Named, NamedPlans, Router, RouterPart, RouterPlan, SoughtKeys, WidePart,
    WidePlan, WideTask,
};
pub use triggers::{Prefixes, Triggers};

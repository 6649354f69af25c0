//! Counts of each field's values, so that `count by` and its like need not read the logs.
//!
//! Each block is counted as it is indexed. A segment keeps the sums for *groups* of blocks of one source, and for each
//! source as a whole. A query takes a source's sum if it wants all those lines, else the sums of the groups that it
//! wants whole, and reads the other blocks. Nothing is ever subtracted: a merge that leaves out a block of a group
//! forgets the group's sum, and the rest of its blocks are read from then on.

mod collect;
mod combine;
mod field;
mod group;
mod stored;
mod values;
mod write;

pub use collect::{BlockSummary, Collector};
pub use field::{Bucket, key_of};
pub use group::{Directory, Group};
pub use stored::{Buckets, DIRECTORY_KEY, read_buckets, verify_frame};
pub use write::{SummariesWriter, write_summaries};

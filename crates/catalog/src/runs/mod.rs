//! The large part of the catalog: immutable sorted runs that any node can read.
//!
//! A run is blocks of rows. Each *partition* of blocks has a filter and a list of its blocks, and the
//! run's index lists the partitions. So a node holds only the parts that its lookups touch.

mod compaction;
pub mod filter;
mod run;
pub mod scan;
mod shared_read;
mod writer;

pub use compaction::{choose_compaction, compact};
pub use run::{Cache, Run};
pub use writer::RunWriter;

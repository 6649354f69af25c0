//! The threads that index, and what watches over them.
//!
//! Indexing is heavy on the processor and a hostile file may hang it, so it runs outside the async runtime.

pub(super) mod pool;
pub(super) mod stall_detector;
pub(super) mod turns;

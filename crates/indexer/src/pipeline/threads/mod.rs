//! The threads that index, and how much they have left to do.

pub(super) mod pool;
pub(super) mod stall_detector;
pub(super) mod workload;

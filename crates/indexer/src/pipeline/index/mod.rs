//! Reads files into segments and alerts, and uploads those.
//!
//! Parsing is most of the cost, so one pass serves the index, the rules and the watched lists. Nothing is committed here.

pub(super) mod crew;
pub(super) mod doubts;
pub(super) mod pass;
pub(super) mod reading;
pub(super) mod recut;
mod strays;
pub(super) mod stripes;
pub(super) mod trial;
pub(super) mod watching;

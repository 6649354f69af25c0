//! Parses each record once, for the index and for the rules.

pub(super) mod as_indexed;
pub(super) mod assignment;
pub(super) mod crew;
pub(super) mod doubts;
pub(super) mod findings;
pub(super) mod pass;
pub(super) mod recut;
pub(super) mod strays;
pub(super) mod stripes;
pub(super) mod trial;
pub(super) mod unzoned;
pub(super) mod watching;

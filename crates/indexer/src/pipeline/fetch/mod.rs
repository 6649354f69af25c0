//! Gets a file's bytes, from its source or from the index's copy.

pub(super) mod download;
pub(super) mod fetched;
pub(super) mod fetcher;
pub(super) mod held_blocks;
pub(super) mod index_copy;
pub(super) mod input;
pub(super) mod origin;
pub(super) mod splice;
pub(super) mod tools;
pub(super) mod whole_copy;

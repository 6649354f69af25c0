//! Gets one version of a file to the thread that reads it: from its source, an old version, or the index's copy.
//!
//! Every read is conditional on the version, so a file that changes midway gives an error and never a mix of two texts.

mod download;
pub(super) mod fetcher;
pub(super) mod held_blocks;
pub(super) mod index_copy;
pub(super) mod input;
pub(super) mod origin;
pub(super) mod stored_blocks;
pub(super) mod tools;
pub(super) mod whole_copy;

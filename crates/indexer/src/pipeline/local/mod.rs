//! The files of a directory source.
//!
//! Unlike objects they grow, are renamed and have several names, all while they are read. So the steps ask the folder
//! itself, and do not rely on a listing.

pub(super) mod file;
pub(super) mod filled;
pub(super) mod folder;
mod neighbours;
pub(super) mod old_logs;
pub(super) mod whereabouts;

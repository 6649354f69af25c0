//! A file's decoded text as plain bytes, before it is cut into records.
//!
//! Versions are compared by their text, since compressing a log changes its bytes but none of its lines.

pub(super) mod decoding;
pub(super) mod marks;
pub(super) mod running_hash;

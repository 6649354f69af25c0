//! Decodes and hashes a file's text.

pub(super) mod decoding;
pub(super) mod marks;

//! Lists of blocks as bits. Nothing here knows of frames.

pub mod bits;
pub mod cover;
pub mod interpolative;
pub mod postings;
mod sections;

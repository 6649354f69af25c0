//! Azure Blob Storage, as far as it differs from S3.
//!
//! Its requests take the same way as those to S3, and so are paced, hedged, retried and counted alike.
//! journal/other-clouds.md says why it is built so.

mod account;
mod container;
mod listing;
mod protocol;
mod tiers;

pub(crate) use container::require_version;
pub(crate) use protocol::{Md5, advice, note_properties, sign};

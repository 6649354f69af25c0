//! The catalog as it lies in the bucket.

mod bucket;
mod head;

pub use bucket::{Bucket, Glance, Swap};
pub use head::{
    CheckpointRef, ChunkRef, Extent, Group, Head, Label, Layout, LeaderInfo, Leadership, Mark, Name, RunRef,
    StoredHead, size,
};

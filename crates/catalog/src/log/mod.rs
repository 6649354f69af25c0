//! The catalog as it lies in the bucket.

mod bucket;
mod head;

pub use bucket::{Bucket, Swap};
pub use head::{
    CheckpointRef, ChunkRef, Extent, Group, Head, Layout, LeaderInfo, Leadership, Mark, Name, RunRef,
    StoredHead,
};

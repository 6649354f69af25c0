//! Fetches sections before they are needed. A node's shards together ask for about as much at once as one alone would.
//!
//! Each read of a directory takes a thread, and the allocator keeps megabytes for each thread that has made a large one.

use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::batch::SectionRef;
use crate::error::Result;
use crate::stored::Backend;

const MATCHES_OF_A_NODE: u32 = 64_000;
/// At 50 ms a read, so many keep a core busy.
const LEAST_MATCHES_OF_A_SHARD: u32 = 8_000;

/// One shard's own, so that it never waits for another's reads.
pub(super) struct ReadAhead {
    matches: u32,
    room: Semaphore,
}

impl ReadAhead {
    pub fn for_one_of(shards: usize) -> Self {
        let matches = (MATCHES_OF_A_NODE / shards.max(1) as u32).max(LEAST_MATCHES_OF_A_SHARD);
        Self { matches, room: Semaphore::new(matches as usize) }
    }

    pub async fn fetch(&self, backend: &Backend, section: &SectionRef) -> Result<Bytes> {
        let _room = self.room.acquire_many(section.matches.min(self.matches.into()) as u32).await;
        section.fetch(backend).await
    }
}

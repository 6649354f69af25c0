//! Reads sections within a budget of bytes, and unpacks them off the threads that serve requests.
//!
//! A reader keeps only what it needs of a section, and gives the room back before it waits for anything else.

use bytes::Bytes;
use spoor_model::AlertId;

use super::layout::unpacked_bytes;
use super::{Section, SectionRef};
use crate::budget::{ReadingRoom, Room};
use crate::error::Result;
use crate::stored::{Backend, compute};

/// The text, in a buffer that doubles as it grows, and the entries that are made of it.
const COPIES_WHILE_UNPACKING: usize = 3;
/// Besides its text.
const BYTES_PER_ENTRY: usize = 500;
/// So little takes less time than the way to another thread.
const UNPACKED_IN_PLACE_BYTES: usize = 64 << 10;

/// An unpacked section, with the room that it takes.
pub(crate) struct Opened {
    section: Section,
    room: Room,
}

impl ReadingRoom {
    /// To be held from before the sections are fetched until they have been opened.
    pub async fn for_frames<'a>(&self, sections: impl IntoIterator<Item = &'a SectionRef>) -> Room {
        let bytes = sections.into_iter().map(SectionRef::stored_bytes).sum();
        self.fetching.take(bytes).await
    }

    pub async fn open(&self, at: &SectionRef, fetched: Bytes) -> Result<Opened> {
        let bytes = unpacked_bytes(&fetched).saturating_mul(COPIES_WHILE_UNPACKING);
        let room = self.unpacking.take(bytes.saturating_add(at.matches as usize * BYTES_PER_ENTRY)).await;
        let at = at.clone();
        work_in(room, move |room| Ok(Opened { section: at.unpack(&fetched)?, room })).await?
    }

    /// Of a section of this batch. It unpacks no shared line.
    pub async fn ids_in(&self, at: &SectionRef, batch: &Bytes) -> Result<Vec<AlertId>> {
        let frame = batch.get(at.bytes.start as usize..at.bytes.end as usize).unwrap_or_default();
        let opened = self.open(&SectionRef { pages: None, ..at.clone() }, batch.slice_ref(frame)).await?;
        opened.keep(|section| section.entries.iter().map(|entry| entry.id).collect()).await
    }

    /// As [`SectionRef::read`]. It holds no room while it waits for damage to pass.
    pub async fn read(&self, at: &SectionRef, backend: &Backend) -> Result<Opened> {
        let read = || async {
            let _room = self.for_frames([at]).await;
            self.open(at, at.fetch_once(backend).await?).await
        };
        backend.patiently(read).await
    }

    /// For a section that was made and not read.
    pub async fn admit(&self, section: Section) -> Opened {
        Opened { room: self.unpacking.take(section.entries.len() * BYTES_PER_ENTRY).await, section }
    }
}

impl Opened {
    pub fn is_stand_in(&self) -> bool {
        self.section.is_stand_in()
    }

    /// Gives the room back. What is kept must be small, or counted elsewhere.
    pub async fn keep<T: Send + 'static>(
        self,
        keep: impl FnOnce(Section) -> T + Send + 'static,
    ) -> Result<T> {
        let Self { section, room } = self;
        work_in(room, move |_room| keep(section)).await
    }
}

/// The work owns the room, since another thread goes on with it even if nobody waits for it any more.
async fn work_in<T: Send + 'static>(room: Room, work: impl FnOnce(Room) -> T + Send + 'static) -> Result<T> {
    if room.num_permits() <= UNPACKED_IN_PLACE_BYTES { Ok(work(room)) } else { compute(|| work(room)).await }
}

impl SectionRef {
    /// About what it takes once these bytes of it have been opened.
    pub fn opened_bytes(&self, fetched: &[u8]) -> usize {
        unpacked_bytes(fetched).saturating_add(self.matches as usize * BYTES_PER_ENTRY)
    }
}

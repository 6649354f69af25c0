//! Reads sections within a budget of bytes, and unpacks them off the threads that serve requests.
//!
//! A reader keeps only what it needs of a section, and gives the room back before it waits for anything else.

use bytes::Bytes;
use spoor_model::ObjectKind;

use super::{Section, SectionRef};
use crate::budget::{ReadingRoom, Room};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, unpack};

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

    pub async fn open(&self, at: &SectionRef, frame: Bytes) -> Result<Opened> {
        let text_bytes = zstd::zstd_safe::get_frame_content_size(&frame).ok().flatten().unwrap_or(u64::MAX);
        let bytes = (text_bytes as usize).saturating_mul(COPIES_WHILE_UNPACKING);
        let room = self.unpacking.take(bytes.saturating_add(at.matches as usize * BYTES_PER_ENTRY)).await;
        let at = at.clone();
        let open = move |room| match unpack(&frame) {
            Ok(section) => Ok(Opened { section: at.checked(section)?, room }),
            Err(AlertsError::Damaged(cause)) => {
                Err(AlertsError::Damaged(format!("{}: {cause}", at.object.key(ObjectKind::Alerts))))
            }
            Err(error) => Err(error),
        };
        work_in(room, open).await?
    }

    /// As [`SectionRef::read`]. It holds no room while it waits for damage to pass.
    pub async fn read(&self, at: &SectionRef, backend: &Backend) -> Result<Opened> {
        let read = || async {
            let _room = self.for_frames([at]).await;
            self.open(at, backend.read_once(ObjectKind::Alerts, at.object, Some(at.bytes.clone())).await?)
                .await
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
    pub fn stored_bytes(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize
    }

    /// Empty if the batch is cut short.
    pub fn frame_in(&self, batch: &Bytes) -> Bytes {
        batch.slice_ref(batch.get(self.bytes.start as usize..self.bytes.end as usize).unwrap_or_default())
    }

    /// It never returns if no other node can read it.
    pub async fn fetch_through_peers(&self, backend: &Backend) -> Bytes {
        backend.catalog.read_through_peers(self.object, self.bytes.clone()).await
    }
}

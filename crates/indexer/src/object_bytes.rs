//! Gives the stored bytes of one version of an object to code that blocks, a few MiB at a time.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use spoor_catalog::Mark;
use spoor_model::FileVersion;
use spoor_records::text_of;
use spoor_store::{OldVersion, ReadError, Reader, object_path};
use tokio::sync::{mpsc, oneshot};
use xxhash_rust::xxh3::Xxh3Default;

use crate::scheduler::Scheduler;

const BYTES_PER_READ: u64 = 8 << 20;
/// As that of the threads that index new files, so that no search waits for it.
pub(crate) const NICENESS: i32 = 5;

pub(crate) struct Object<'a> {
    pub scheduler: &'a Arc<dyn Scheduler>,
    pub logs: &'a Reader,
    pub key: &'a str,
    pub version: &'a FileVersion,
}

impl Object<'_> {
    /// Looks at its first bytes, at `most` so many. `None` if it has gone, or if decoding it panics.
    pub async fn examine<T: Send + 'static>(
        &self,
        most: u64,
        look: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<Option<T>, ReadError> {
        self.examine_as(None, most, look).await
    }

    /// Whether its bucket has kept both versions, and all the text of `earlier` is the start of its own.
    pub async fn goes_on_from(&self, earlier: &FileVersion) -> Result<bool, ReadError> {
        let Some(start) = Object { version: earlier, ..*self }.mark_of_kept_text(u64::MAX).await? else {
            return Ok(false);
        };
        Ok(self.mark_of_kept_text(start.bytes).await? == Some(start))
    }

    async fn mark_of_kept_text(&self, most: u64) -> Result<Option<Mark>, ReadError> {
        let Some(kept) = OldVersion::of(self.logs, object_path(self.key), self.version) else {
            return Ok(None);
        };
        let look = move |stored: &mut dyn Read| {
            let (mut text, mut buffer) = (text_of(stored).ok()?.take(most), vec![0; 64 << 10]);
            let (mut bytes, mut hash) = (0, Xxh3Default::new());
            while let length @ 1.. = text.read(&mut buffer).ok()? {
                hash.update(&buffer[..length]);
                bytes += length as u64;
            }
            Some(Mark { bytes, hash: hash.digest() })
        };
        match self.examine_as(Some(&kept), u64::MAX, look).await {
            Err(ReadError::Denied(_) | ReadError::Archived) => Ok(None),
            seen => seen.map(Option::flatten),
        }
    }

    async fn examine_as<T: Send + 'static>(
        &self,
        kept: Option<&OldVersion>,
        most: u64,
        look: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<Option<T>, ReadError> {
        let end = most.min(self.version.size);
        let mut ranges = (0..end).step_by(BYTES_PER_READ as usize).map(|it| it..end.min(it + BYTES_PER_READ));
        let feed = async {
            let chunk = match ranges.next() {
                Some(range) => self.read(kept, range).await?,
                None => Bytes::new(),
            };
            let (sender, rest) = mpsc::channel(1);
            let (mut chunks, (seen, looking)) =
                (Chunks { chunk, rest, scheduler: self.scheduler.clone() }, oneshot::channel());
            let work = Box::new(move || drop(seen.send(look(&mut chunks))));
            self.scheduler
                .spawn("examine", NICENESS, work)
                .map_err(|it| ReadError::Unavailable(it.to_string()))?;
            for range in ranges {
                let Ok(room) = sender.reserve().await else { break };
                room.send(self.read(kept, range).await?);
            }
            drop(sender);
            Ok(looking.await.ok())
        };
        match feed.await {
            Err(ReadError::Missing | ReadError::Changed) => Ok(None),
            seen => seen,
        }
    }

    async fn read(&self, kept: Option<&OldVersion>, range: Range<u64>) -> Result<Bytes, ReadError> {
        match kept {
            Some(kept) => kept.range(range).await,
            None => self.logs.range(&object_path(self.key), range, Some(&self.version.etag)).await,
        }
    }
}

struct Chunks {
    chunk: Bytes,
    rest: mpsc::Receiver<Bytes>,
    scheduler: Arc<dyn Scheduler>,
}

impl Read for Chunks {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            self.chunk = self.scheduler.wait(self.rest.recv()).unwrap_or_default();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

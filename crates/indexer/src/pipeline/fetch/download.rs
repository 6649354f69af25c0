//! The reading end of a file that is being fetched.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Buf;
use spoor_store::{Body, ReadError};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::scheduler::Scheduler;

pub(crate) type Fetching = (AbortOnDropHandle<Result<Body, ReadError>>, OwnedSemaphorePermit);

/// One file's ranges, for a thread outside the runtime. Dropping it skips the rest of the file.
pub(crate) struct Download {
    pub ranges: mpsc::UnboundedReceiver<Fetching>,
    pub current: Option<Body>,
    /// Its ranges cannot be conditional on an ETag. The version ID that is noted must be true of them all.
    pub is_of_append_blob: bool,
    /// By how much the job's window may still grow.
    pub growth_left: Arc<AtomicUsize>,
    pub scheduler: Arc<dyn Scheduler>,
}

impl Download {
    /// Waits for the next range, unless some of the last is left.
    pub fn fill(&mut self) -> Result<&mut Body, ReadError> {
        let body = match self.current.take() {
            Some(last) if !last.bytes.is_empty() => last,
            last => {
                let next = self.next_range()?;
                if self.is_of_append_blob && last.is_some_and(|last| last.id != next.id) {
                    return Err(ReadError::Changed);
                }
                next
            }
        };
        Ok(self.current.insert(body))
    }

    fn next_range(&mut self) -> Result<Body, ReadError> {
        let stopped = || ReadError::Unavailable("the node is stopping".into());
        let (fetching, space) = self.scheduler.wait(self.ranges.recv()).ok_or_else(stopped)?;
        let take_growth = |left: usize| left.checked_sub(space.num_permits());
        if !fetching.is_finished() && self.growth_left.fetch_update(Relaxed, Relaxed, take_growth).is_ok() {
            space.semaphore().add_permits(space.num_permits());
        }
        self.scheduler.wait(fetching).map_err(|_| stopped())?
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let bytes = &mut self.fill()?.bytes;
        let length = buffer.len().min(bytes.len());
        bytes.copy_to_slice(&mut buffer[..length]);
        Ok(length)
    }
}

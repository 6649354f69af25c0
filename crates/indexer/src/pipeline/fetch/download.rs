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
    pub current: Body,
    /// By how much the job's window may still grow.
    pub growth_left: Arc<AtomicUsize>,
    pub scheduler: Arc<dyn Scheduler>,
}

impl Download {
    /// Waits for the next range, unless some of the last is left.
    pub fn fill(&mut self) -> Result<&mut Body, ReadError> {
        if self.current.bytes.is_empty() {
            let stopped = || ReadError::Unavailable("the node is stopping".into());
            let (fetching, space) = self.scheduler.wait(self.ranges.recv()).ok_or_else(stopped)?;
            let take_growth = |left: usize| left.checked_sub(space.num_permits());
            if !fetching.is_finished() && self.growth_left.fetch_update(Relaxed, Relaxed, take_growth).is_ok()
            {
                space.semaphore().add_permits(space.num_permits());
            }
            self.current = self.scheduler.wait(fetching).map_err(|_| stopped())??;
        }
        Ok(&mut self.current)
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let bytes = &mut self.fill()?.bytes;
        let length = buffer.len().min(bytes.len());
        bytes.copy_to_slice(&mut buffer[..length]);
        Ok(length)
    }
}

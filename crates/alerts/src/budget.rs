//! A number of bytes that many tasks share, and wait for in turn.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A claim of up to this need not wait behind larger ones.
const SMALL_CLAIM_BYTES: usize = 256 << 10;
/// One part in so many is kept for those.
const PARTS: usize = 8;

pub(crate) struct Budget {
    for_all: Arc<Semaphore>,
    for_small: Arc<Semaphore>,
    largest_claim: usize,
}

/// Given back when dropped.
pub(crate) type Room = OwnedSemaphorePermit;

/// Fetching and unpacking have a budget each, so that what is fetched can always be unpacked.
pub(crate) struct ReadingRoom {
    pub fetching: Budget,
    pub unpacking: Budget,
}

impl ReadingRoom {
    pub fn new(bytes: usize) -> Self {
        Self { fetching: Budget::new(bytes / 2), unpacking: Budget::new(bytes / 2) }
    }
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let for_small = (bytes / PARTS).max(SMALL_CLAIM_BYTES);
        Self {
            for_all: Semaphore::new(bytes - for_small).into(),
            for_small: Semaphore::new(for_small).into(),
            largest_claim: (bytes - for_small).min(u32::MAX as usize),
        }
    }

    /// A claim of more than there is gets it all, and so runs alone.
    pub async fn take(&self, bytes: usize) -> Room {
        let claim = bytes.min(self.largest_claim) as u32;
        let room = tokio::select! {
            biased;
            room = self.for_all.clone().acquire_many_owned(claim) => room,
            room = self.for_small.clone().acquire_many_owned(claim), if bytes <= SMALL_CLAIM_BYTES => room,
        };
        room.expect("nothing closes a budget")
    }
}

#[tokio::test]
async fn large_claims_wait_for_room_and_hold_up_no_small_one() {
    use futures::{FutureExt, poll};
    let budget = Budget::new(8 << 20);
    let all = budget.take(usize::MAX).await;
    let mut large = budget.take(1 << 20).boxed();
    assert!(poll!(&mut large).is_pending());
    assert!(budget.take(SMALL_CLAIM_BYTES).now_or_never().is_some());
    drop(all);
    assert!(poll!(large).is_ready());
}

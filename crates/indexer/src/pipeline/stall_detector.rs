//! Tells a thread that hangs on a file from one that works, or waits for the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Counted in looks rather than time, so that a process that was paused blames nobody.
const LOOKS: u32 = 10;

/// Even while the thread is queued or reads its input, and odd while it works on what it has read.
#[derive(Clone, Default)]
pub(super) struct StallDetector(Arc<AtomicU64>);

impl StallDetector {
    /// Passes from waiting to working, or back.
    pub fn beat(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Any thread of the crew has got further.
    pub fn progress(&self) {
        self.0.fetch_add(2, Relaxed);
    }

    /// Ends once the thread has worked for `limit` with no progress, and without asking for more input.
    pub async fn stalled(&self, limit: Duration) {
        let (mut last, mut unchanged) = (0, 0);
        while unchanged < LOOKS {
            tokio::time::sleep(limit / LOOKS).await;
            let beats = self.0.load(Relaxed);
            unchanged = if beats == last && beats % 2 == 1 { unchanged + 1 } else { 0 };
            last = beats;
        }
    }
}

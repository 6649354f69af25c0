//! Tells a thread that hangs on a file from one that works, or waits for the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Counted in looks rather than time, so that a process that was paused blames nobody.
const LOOKS: u32 = 10;

#[derive(Clone, Default)]
pub(crate) struct StallDetector(Arc<Signs>);

#[derive(Default)]
struct Signs {
    /// Even while the thread is queued or reads its input, and odd while it works on what it has read.
    beats: AtomicU64,
    /// Since the last look.
    has_progressed: AtomicBool,
}

impl StallDetector {
    /// Passes from waiting to working, or back.
    pub fn beat(&self) {
        self.0.beats.fetch_add(1, Relaxed);
    }

    /// Any thread of the crew has got further. All of them say so for each record, so it seldom writes.
    pub fn progress(&self) {
        if !self.0.has_progressed.load(Relaxed) {
            self.0.has_progressed.store(true, Relaxed);
        }
    }

    /// Ends once the thread has worked for `limit` with no progress, and without asking for more input.
    pub async fn stalled(&self, limit: Duration) {
        let (mut last, mut unchanged) = (0, 0);
        while unchanged < LOOKS {
            tokio::time::sleep(limit / LOOKS).await;
            let beats = self.0.beats.load(Relaxed);
            let has_progressed = self.0.has_progressed.swap(false, Relaxed);
            unchanged = if !has_progressed && beats == last && beats % 2 == 1 { unchanged + 1 } else { 0 };
            last = beats;
        }
    }
}

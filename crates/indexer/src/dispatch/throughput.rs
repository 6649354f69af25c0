//! The recent pace of indexing, for estimating a backfill.

use std::time::Duration;

const MEMORY_SECONDS: f64 = 60.0;

/// Exponentially weighted. Only time with work to do counts, so an idle night does not spoil it.
#[derive(Default)]
pub(super) struct Throughput {
    bytes: f64,
    files: f64,
    seconds: f64,
}

impl Throughput {
    pub fn finished(&mut self, bytes: u64) {
        self.bytes += bytes as f64;
        self.files += 1.0;
    }

    pub fn worked_for(&mut self, elapsed: Duration) {
        let kept = (-elapsed.as_secs_f64() / MEMORY_SECONDS).exp();
        self.bytes *= kept;
        self.files *= kept;
        self.seconds = self.seconds * kept + elapsed.as_secs_f64();
    }

    /// Bytes and files.
    pub fn per_second(&self) -> (f64, f64) {
        let seconds = self.seconds.max(1.0);
        (self.bytes / seconds, self.files / seconds)
    }
}

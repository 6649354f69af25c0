//! Keeps a shard's queue of large reads out of its network interface.
//!
//! One machine stands in for thousands of S3's. Once its interface is full, a hunt's few bytes wait seconds
//! behind a scan's, and the test measures that machine.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Reads up to this size, such as a page of the index or one block, are sent at once.
const SMALL_READ_BYTES: u64 = 256 << 10;

pub struct Bandwidth {
    bytes_per_second: f64,
    free_at: Mutex<Instant>,
}

impl Bandwidth {
    pub fn new(bytes_per_second: u64) -> Bandwidth {
        Bandwidth { bytes_per_second: bytes_per_second.max(1) as f64, free_at: Mutex::new(Instant::now()) }
    }

    /// When a chunk of a read of `read_bytes` may leave. Small reads use up bandwidth too.
    pub fn reserve(&self, now: Instant, read_bytes: u64, chunk_bytes: usize) -> Instant {
        let mut free_at = self.free_at.lock();
        let turn = now.max(*free_at);
        *free_at = turn + Duration::from_secs_f64(chunk_bytes as f64 / self.bytes_per_second);
        if read_bytes <= SMALL_READ_BYTES { now } else { turn }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_reads_take_turns_and_small_ones_pass_them() {
        let (bandwidth, now) = (Bandwidth::new(1_000), Instant::now());
        let waits = [1 << 20, 1 << 20, 1_000, 1 << 20].map(|read| bandwidth.reserve(now, read, 1_000) - now);
        assert_eq!(waits, [0, 1, 0, 3].map(Duration::from_secs));
        let later = now + Duration::from_secs(60);
        assert_eq!(bandwidth.reserve(later, 1 << 20, 1_000), later);
    }
}

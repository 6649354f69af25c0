//! Keeps the way to the store clear for hunts. Scans and sweeps run at low priority, but that rules only the
//! processor: a hunt's small reads would queue behind all the bytes that they have under way.
//!
//! So a node's background slices share a window of bytes. It follows how long their own requests wait for a
//! first byte, which is what a hunt's request would wait, wherever the queue is. A wait that is
//! the same under the least window is no queue of this node's, and leaves it a slice for each core.

use std::time::Duration;

use spoor_store::Reading;
use tokio::time::Instant;

const MIB: u64 = 1 << 20;
/// A slice with less would mostly wait, so a small window runs fewer slices.
const LEAST_SLICE_BYTES: u64 = MIB;
/// On average; a slice that runs alone has the whole window.
const MOST_SLICE_BYTES: u64 = 16 * MIB;
/// Every node of a cluster starts a sweep at the same moment, and none has measured anything yet.
const FIRST_BYTES_PER_CORE_BESIDE_HUNTS: u64 = 2 * MIB;
const FIRST_BYTES_PER_CORE_ALONE: u64 = 6 * MIB;
/// A node that has served a hunt expects another for this long.
const HUNTS_EXPECTED_FOR: Duration = Duration::from_secs(10);
/// A hunt is three or four requests in a row, each of which may be delayed by this much.
const DELAY_BESIDE_HUNTS: Duration = Duration::from_millis(60);
/// More would make nothing faster, and only hold up the next hunt and the catalog.
const DELAY_ALONE: Duration = Duration::from_millis(400);
const LEAST_READINGS: usize = 6;
const SHORTEST_ROUND: Duration = Duration::from_millis(50);
/// After this long without a slice, the window says nothing about the next.
const STALE_AFTER: Duration = Duration::from_secs(2);
const QUICKEST_KEPT_FOR: Duration = Duration::from_secs(30);

pub struct RightOfWay {
    cores: u64,
    most_slices: usize,
    bytes: u64,
    last_hunt: Option<Instant>,
    last_active: Option<Instant>,
    round: (Instant, Vec<Reading>),
    /// Requests made before this met a queue that the window has already been cut for.
    last_cut: Instant,
    /// The store's latency without a queue, in this period and the one before.
    quickest: (Instant, [Duration; 2]),
    /// The wait in the last round that had the least window.
    wait_at_least_window: Option<Duration>,
}

impl RightOfWay {
    pub fn new(cores: usize, most_slices: usize) -> Self {
        let now = Instant::now();
        Self {
            cores: cores as u64,
            most_slices,
            bytes: LEAST_SLICE_BYTES,
            last_hunt: None,
            last_active: None,
            round: (now, Vec::new()),
            last_cut: now,
            quickest: (now, [Duration::MAX; 2]),
            wait_at_least_window: None,
        }
    }

    pub fn note_hunt(&mut self) {
        self.last_hunt = Some(Instant::now());
    }

    /// Call it when a background slice arrives.
    pub fn note_slice(&mut self) {
        let now = Instant::now();
        if self.last_active.replace(now).is_none_or(|last| now - last > STALE_AFTER) {
            self.bytes = self.first_bytes();
            (self.round, self.wait_at_least_window) = ((now, Vec::new()), None);
        }
    }

    /// How many background slices may run.
    pub fn slices(&self) -> usize {
        ((self.bytes / LEAST_SLICE_BYTES) as usize).clamp(1, self.most_slices)
    }

    /// The window of each of them.
    pub fn bytes_for_each_of(&self, slices: usize) -> u64 {
        self.bytes / slices.max(1) as u64
    }

    pub fn hear(&mut self, readings: &[Reading]) {
        let now = Instant::now();
        self.last_active = Some(now);
        let (since, quickest) = &mut self.quickest;
        if now - *since > QUICKEST_KEPT_FOR {
            (*since, *quickest) = (now, [Duration::MAX, quickest[0]]);
        }
        quickest[0] = readings.iter().map(|reading| reading.first_byte).fold(quickest[0], Duration::min);

        let (elapsed, round) = (now - self.round.0, &mut self.round.1);
        round.extend(readings.iter().filter(|reading| reading.first_byte <= now - self.last_cut));
        if round.len() >= LEAST_READINGS && elapsed >= SHORTEST_ROUND {
            let (_, round) = std::mem::replace(&mut self.round, (now, Vec::new()));
            self.end_round(round, elapsed);
        }
    }

    fn end_round(&mut self, mut readings: Vec<Reading>, elapsed: Duration) {
        let delay = if self.expects_hunts() { DELAY_BESIDE_HUNTS } else { DELAY_ALONE };
        // A store's usual latency is about twice its quickest.
        let target = (self.quickest.1[0].min(self.quickest.1[1]) * 2 + delay).as_secs_f64();
        let rank = readings.len() * 2 / 3;
        let waited = readings.select_nth_unstable_by_key(rank, |reading| reading.waited).1.waited;
        let change = (target / waited.as_secs_f64().max(1e-3)).clamp(0.25, 2.0);
        // A window that a scan is too busy to use would be filled at once by the next sweep.
        let rate = readings.iter().map(|reading| reading.bytes as f64).sum::<f64>() / elapsed.as_secs_f64();
        let bytes = (self.bytes as f64 * change).min((rate * target * 4.0).max(self.first_bytes() as f64));
        let bytes = bytes.max(self.harmless_bytes(waited, delay) as f64);
        if bytes < self.bytes as f64 * 0.75 {
            self.last_cut = Instant::now();
        }
        self.bytes = (bytes as u64).clamp(LEAST_SLICE_BYTES, self.most_slices as u64 * MOST_SLICE_BYTES);
    }

    /// The quickest reply can be far from the usual one, and then no cut reaches the target. So the window may grow
    /// for as long as that delays nothing. The queue may still be other nodes', hence the bound.
    fn harmless_bytes(&mut self, waited: Duration, delay: Duration) -> u64 {
        if self.bytes == LEAST_SLICE_BYTES {
            self.wait_at_least_window = Some(waited);
        }
        match self.wait_at_least_window {
            Some(least) if waited <= least + delay => (self.bytes * 2).min(self.cores * LEAST_SLICE_BYTES),
            _ => 0,
        }
    }

    fn first_bytes(&self) -> u64 {
        self.cores
            * if self.expects_hunts() {
                FIRST_BYTES_PER_CORE_BESIDE_HUNTS
            } else {
                FIRST_BYTES_PER_CORE_ALONE
            }
    }

    fn expects_hunts(&self) -> bool {
        self.last_hunt.is_some_and(|last| last.elapsed() < HUNTS_EXPECTED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full over a link of `rate` bytes a second. Gives the last delay and the share of the rate.
    async fn settle(rate: f64, latency: Duration, hunts: bool) -> (Duration, f64) {
        let mut way = RightOfWay::new(8, 24);
        let mut first_byte = latency;
        for _ in 0..50 {
            if hunts {
                way.note_hunt();
            }
            way.note_slice();
            first_byte = latency.max(Duration::from_secs_f64(way.bytes as f64 / rate));
            tokio::time::advance(first_byte).await;
            let mut readings = [Reading { bytes: way.bytes / 8, first_byte, waited: first_byte }; 8];
            readings[0].first_byte = latency;
            way.hear(&readings);
        }
        (first_byte - latency, way.bytes as f64 / first_byte.as_secs_f64() / rate)
    }

    #[tokio::test(start_paused = true)]
    async fn one_quick_reply_leaves_scans_a_slice_for_each_core() {
        let (mut way, latency) = (RightOfWay::new(8, 24), Duration::from_millis(150));
        way.hear(&[Reading { bytes: MIB, first_byte: latency / 30, waited: latency / 30 }]);
        for _ in 0..50 {
            way.note_hunt();
            way.note_slice();
            tokio::time::advance(latency).await;
            way.hear(&[Reading { bytes: way.bytes / 8, first_byte: latency, waited: latency }; 8]);
        }
        assert_eq!(way.slices(), 8);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_and_fast_links_near_and_far_are_filled_without_a_long_queue() {
        for (rate, millis) in [(30e6, 25), (100e6, 25), (3e9, 25), (100e6, 300)] {
            let latency = Duration::from_millis(millis);
            for (hunts, allowed) in [(true, DELAY_BESIDE_HUNTS), (false, DELAY_ALONE)] {
                let (delay, used) = settle(rate, latency, hunts).await;
                assert!(
                    delay <= (latency + allowed).mul_f64(1.01) && used > 0.95,
                    "{rate}: {delay:?} {used}"
                );
            }
        }
    }
}

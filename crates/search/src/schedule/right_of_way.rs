//! Keeps a node's network link clear for hunts. Scans run at low priority, but that rules only the processor:
//! each has megabytes on their way, and a hunt's small reads would queue behind all of them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::protocol::Lane;

const CORES_PER_SLICE: usize = 4;
/// A node that has served a hunt expects another for this long.
const HUNTS_EXPECTED_FOR: Duration = Duration::from_secs(2);

pub struct RightOfWay {
    beside_hunts: Semaphore,
    hunts_expected_until: Mutex<Instant>,
}

impl RightOfWay {
    pub fn new(cores: usize) -> Self {
        Self {
            beside_hunts: Semaphore::new(cores.div_ceil(CORES_PER_SLICE)),
            hunts_expected_until: Mutex::new(Instant::now()),
        }
    }

    /// A hunt never waits. Other slices wait only while hunts are expected, and then hold a permit.
    pub async fn enter(&self, lane: Lane) -> Option<SemaphorePermit<'_>> {
        if lane == Lane::Hunt {
            *self.hunts_expected_until.lock() = Instant::now() + HUNTS_EXPECTED_FOR;
            return None;
        }
        tokio::select! {
            biased;
            () = self.hunts_have_stopped() => None,
            permit = self.beside_hunts.acquire() => permit.ok(),
        }
    }

    async fn hunts_have_stopped(&self) {
        loop {
            let until = *self.hunts_expected_until.lock();
            if until <= Instant::now() {
                return;
            }
            tokio::time::sleep_until(until).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn scans_are_narrowed_only_while_hunts_keep_coming() {
        let way = RightOfWay::new(8);
        let scans = |count| join_all((0..count).map(|_| way.enter(Lane::Background))).now_or_never();
        assert!(scans(24).is_some());

        way.enter(Lane::Hunt).await;
        let running = scans(2).expect("scans are never stopped altogether");
        assert!(scans(1).is_none());
        assert!(way.enter(Lane::Hunt).now_or_never().is_some());

        let started = Instant::now();
        way.enter(Lane::Background).await;
        assert_eq!(started.elapsed(), HUNTS_EXPECTED_FOR);
        drop(running);
    }
}

//! Leaves part of a node's processor time to indexing, which runs at low priority and would otherwise get
//! nothing while searches overload the node.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::protocol::Lane;

const SEARCH_SHARE: f64 = 0.7;
/// Searches may have the whole node for a few times this long before they are held to their share.
const BURST: Duration = Duration::from_secs(3);
/// Scans stop this much sooner, so that a hunt never waits off their debt.
const KEPT_FOR_HUNTS: Duration = Duration::from_secs(2);

pub struct CpuShare {
    cores: f64,
    indexing_has_work: Arc<dyn Fn() -> bool + Send + Sync>,
    /// When the time that searches have used will have been earned.
    earned_at: Mutex<Instant>,
}

impl CpuShare {
    pub fn new(cores: usize, indexing_has_work: Arc<dyn Fn() -> bool + Send + Sync>) -> Self {
        Self { cores: cores as f64 * SEARCH_SHARE, indexing_has_work, earned_at: Mutex::new(Instant::now()) }
    }

    /// Time used while indexing is idle is free.
    pub fn charge(&self, cpu_seconds: f64) {
        if (self.indexing_has_work)() {
            let mut earned_at = self.earned_at.lock();
            let cost = Duration::try_from_secs_f64(cpu_seconds / self.cores).unwrap_or_default();
            *earned_at = Instant::now().max(*earned_at) + cost;
        }
    }

    pub async fn wait_for_turn(&self, lane: Lane) {
        let allowed = if lane == Lane::Hunt { BURST } else { BURST - KEPT_FOR_HUNTS };
        loop {
            let debt = self.earned_at.lock().duration_since(Instant::now());
            if debt <= allowed || !(self.indexing_has_work)() {
                return;
            }
            sleep(debt - allowed).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hunt_does_not_wait_for_time_that_scans_have_used() {
        let cpu = CpuShare::new(1, Arc::new(|| true));
        while cpu.wait_for_turn(Lane::Background).now_or_never().is_some() {
            cpu.charge(0.3);
        }
        assert!(cpu.wait_for_turn(Lane::Hunt).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn searches_get_the_whole_node_only_while_indexing_is_idle() {
        for (indexing, share) in [(false, 0.99..1.01), (true, 0.69..0.72)] {
            let (cpu, start) = (CpuShare::new(1, Arc::new(move || indexing)), Instant::now());
            for _ in 0..1000 {
                cpu.wait_for_turn(Lane::Hunt).await;
                sleep(Duration::from_millis(100)).await;
                cpu.charge(0.1);
            }
            assert!(share.contains(&(100.0 / start.elapsed().as_secs_f64())), "{:?}", start.elapsed());
        }
    }
}

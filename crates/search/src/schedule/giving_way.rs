//! Stops a node's scans and sweeps from reading while it has a part in a large hunt.
//!
//! Such a hunt wants the whole link and every core for a few tenths of a second. The [window](super::right_of_way)
//! takes longer than that to shrink, and does not see a short queue that drops packets in place of delaying them.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Background work has the rest of the time, however many hunts come.
const SHARE_HELD: f64 = 0.5;
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// After a hold that outlasted its credit: time for a few rounds of reads.
const LEAST_TURN: Duration = Duration::from_millis(500);

pub struct GivingWay {
    hunt_slices: watch::Sender<usize>,
    is_held: watch::Receiver<bool>,
}

/// Holds background work back until dropped.
pub struct Precedence<'a>(&'a GivingWay);

impl GivingWay {
    pub fn start() -> Self {
        let ((hunt_slices, slices), (hold, is_held)) = (watch::channel(0), watch::channel(false));
        tokio::spawn(hold_for_hunts(slices, hold));
        Self { hunt_slices, is_held }
    }

    pub fn precedence(&self) -> Precedence<'_> {
        self.hunt_slices.send_modify(|slices| *slices += 1);
        Precedence(self)
    }

    pub fn is_held(&self) -> watch::Receiver<bool> {
        self.is_held.clone()
    }
}

impl Drop for Precedence<'_> {
    fn drop(&mut self) {
        self.0.hunt_slices.send_modify(|slices| *slices -= 1);
    }
}

async fn hold_for_hunts(mut slices: watch::Receiver<usize>, hold: watch::Sender<bool>) {
    let (mut credit, mut credited_at) = (LONGEST_HOLD, Instant::now());
    while slices.wait_for(|slices| *slices > 0).await.is_ok() {
        credit = LONGEST_HOLD.min(credit + credited_at.elapsed().mul_f64(SHARE_HELD));
        credited_at = Instant::now();
        hold.send_replace(true);
        let is_cut_short = timeout(credit, slices.wait_for(|slices| *slices == 0)).await.is_err();
        hold.send_replace(false);
        credit = credit.saturating_sub(credited_at.elapsed());
        if is_cut_short {
            sleep(LEAST_TURN).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of so many moments, 10 ms apart.
    async fn share_held(way: &GivingWay, moments: u32) -> f64 {
        let mut held = 0;
        for _ in 0..moments {
            sleep(Duration::from_millis(10)).await;
            held += u32::from(*way.is_held().borrow());
        }
        f64::from(held) / f64::from(moments)
    }

    #[tokio::test(start_paused = true)]
    async fn a_hunt_holds_scans_until_its_last_slice_ends_and_endless_hunts_leave_them_half() {
        let way = GivingWay::start();
        let (first, second) = (way.precedence(), way.precedence());
        assert_eq!(share_held(&way, 50).await, 1.0);
        drop(first);
        assert_eq!(share_held(&way, 50).await, 1.0);
        drop(second);
        assert_eq!(share_held(&way, 50).await, 0.0);
        let _endless = way.precedence();
        assert!((0.45..0.55).contains(&share_held(&way, 10_000).await));
    }
}

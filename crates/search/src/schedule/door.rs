//! Lets hunts in only as fast as the workers get through them.
//!
//! A hunt's slices queue once in each of its rounds, so it is cheaper to keep a hunt waiting here, and it can
//! still be refused cleanly. Slices join the shortest queue that they find, which makes this node's backlog a
//! fair sample of the cluster's.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::fair::{FairQueue, Limits, QueueFull};

/// Enough that no worker runs dry, and little beside a hunt's own time.
const MOST_BACKLOG: Duration = Duration::from_millis(250);
/// By then a burst has joined the line whole. A line that grows after this is no burst.
const BURST: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// Under a lasting overload a longer line would serve no more hunts, and only outlast the overload.
const LONGEST_WAIT_UNDER_OVERLOAD: Duration = Duration::from_millis(500);
/// After the last refusal.
const OVERLOAD_LASTS: Duration = Duration::from_secs(2);
/// A hunt that was let in takes a moment to show in the backlog, so the next follows only after this.
const SPACING: Duration = Duration::from_millis(10);
/// With each hunt that leaves the backlog short, since small hunts come by the thousand.
const SPACING_SHRINKS_TO: f64 = 0.9;
const LEAST_TIMED_SPACING: Duration = Duration::from_millis(1);

pub struct Door {
    line: FairQueue,
    spacing: Mutex<Duration>,
    overloaded_until: Mutex<Instant>,
}

impl Door {
    pub fn new(waiting_per_principal: usize) -> Self {
        let line = FairQueue::new(Limits { slots: 1, slots_per_principal: 1, waiting_per_principal });
        Self { line, spacing: Mutex::new(SPACING), overloaded_until: Mutex::new(Instant::now()) }
    }

    /// `backlog` is how long a slice of this principal would wait for a worker now. The workers' queue is
    /// fair, so it stays short for a principal that asks little, who therefore passes the line.
    pub async fn pass(&self, principal: &str, backlog: impl Fn() -> Duration) -> Result<(), QueueFull> {
        if backlog() <= MOST_BACKLOG && !self.line.is_waiting(principal) {
            return Ok(());
        }
        tokio::select! {
            biased;
            passed = self.wait_in_line(principal, backlog) => passed,
            () = self.until_hopeless() => {
                *self.overloaded_until.lock() = Instant::now() + OVERLOAD_LASTS;
                Err(QueueFull)
            }
        }
    }

    async fn until_hopeless(&self) {
        let (joined, mut after_burst) = (Instant::now(), None);
        while joined.elapsed() < LONGEST_WAIT {
            sleep(LONGEST_WAIT_UNDER_OVERLOAD).await;
            let waiting = self.waiting();
            let has_grown = joined.elapsed() >= BURST && {
                let before = *after_burst.get_or_insert(waiting);
                waiting > before + before / 8 + 1
            };
            if has_grown || Instant::now() < *self.overloaded_until.lock() {
                return;
            }
        }
    }

    async fn wait_in_line(&self, principal: &str, backlog: impl Fn() -> Duration) -> Result<(), QueueFull> {
        let _first_in_line = self.line.enter(principal).await?;
        loop {
            let spacing = *self.spacing.lock();
            if spacing >= LEAST_TIMED_SPACING {
                sleep(spacing).await;
            }
            let backlog = backlog();
            *self.spacing.lock() =
                if backlog > MOST_BACKLOG / 2 { SPACING } else { spacing.mul_f64(SPACING_SHRINKS_TO) };
            if backlog <= MOST_BACKLOG {
                return Ok(());
            }
        }
    }

    pub fn waiting(&self) -> usize {
        self.line.waiting() + self.line.holders()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_for_as_long_as_it_takes() {
        let (door, backlog) = (Door::new(100), Cell::new(MOST_BACKLOG * 2));
        let relief = async {
            sleep(LONGEST_WAIT / 2).await;
            assert_eq!(door.pass("modest", || Duration::ZERO).now_or_never(), Some(Ok(())));
            backlog.set(Duration::ZERO);
        };
        let (burst, ()) =
            tokio::join!(join_all((0..50).map(|_| door.pass("busy", || backlog.get()))), relief);
        assert!(burst.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_keeps_growing_is_refused_ever_sooner() {
        let door = Door::new(100);
        let wait = async |number| {
            sleep(Duration::from_millis(100) * number).await;
            let joined = Instant::now();
            assert_eq!(door.pass("busy", || MOST_BACKLOG * 2).await, Err(QueueFull));
            joined.elapsed()
        };
        let waits = join_all((0..40).map(wait)).await;
        assert!(waits[0] <= BURST * 2 && waits[20..].iter().all(|wait| *wait == LONGEST_WAIT_UNDER_OVERLOAD));
    }
}

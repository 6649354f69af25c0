//! Lets hunts in only as fast as the workers get through them.
//!
//! A hunt's slices queue once in each of its rounds, so it is cheaper to keep a hunt waiting here, and it can
//! still be refused cleanly. Slices join the shortest queue that they find, which makes this node's backlog a
//! fair sample of the cluster's.

use std::time::Duration;

use tokio::time::sleep;

use super::fair::{FairQueue, Limits, QueueFull};

/// Enough that no worker runs dry, and little beside a hunt's own time.
const MOST_BACKLOG: Duration = Duration::from_millis(250);
/// A burst joins the line whole. Once the line has stood for this long, the overload is no burst.
const LONGEST_STANDING: Duration = Duration::from_secs(2);
/// A hunt that was let in takes a moment to show in the backlog, so the next follows after this part of it.
const SPACING: u32 = 25;

pub struct Door {
    line: FairQueue,
}

impl Door {
    pub fn new(waiting_per_principal: usize) -> Self {
        Self { line: FairQueue::new(Limits { slots: 1, slots_per_principal: 1, waiting_per_principal }) }
    }

    /// `backlog` is how long a slice of this principal would wait for a worker now. The workers' queue is
    /// fair, so it stays short for a principal that asks little, who therefore passes the line.
    pub async fn pass(&self, principal: &str, backlog: impl Fn() -> Duration) -> Result<(), QueueFull> {
        if backlog() <= MOST_BACKLOG && !self.line.is_waiting(principal) {
            return Ok(());
        }
        if self.line.longest_wait() > LONGEST_STANDING {
            return Err(QueueFull);
        }
        let _first_in_line = self.line.enter(principal).await?;
        loop {
            let backlog = backlog();
            if backlog > MOST_BACKLOG / 2 {
                sleep(backlog / SPACING).await;
            }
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

    use futures::future::join_all;
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_and_a_lasting_overload_is_refused_until_it_ends() {
        let (door, backlog) = (Door::new(100), Cell::new(MOST_BACKLOG * 2));
        let pass = || door.pass("busy", || backlog.get());
        let mut burst = join_all((0..20).map(|_| pass()));
        assert!(poll!(&mut burst).is_pending());
        sleep(LONGEST_STANDING * 2).await;
        assert_eq!(pass().now_or_never(), Some(Err(QueueFull)));
        assert_eq!(door.pass("modest", || Duration::ZERO).now_or_never(), Some(Ok(())));

        backlog.set(Duration::ZERO);
        assert!(burst.await.iter().all(Result::is_ok));
        assert_eq!(pass().now_or_never(), Some(Ok(())));
    }
}

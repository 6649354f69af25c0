//! How long a reader waits for an object that the store denies or garbles.
//!
//! A store or a gateway may be wrong for a while, so a short wait spares people most stand-ins. The wait proves
//! nothing: when it ends the object is unreadable so far, and nobody may give its alerts up for that.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;

pub(crate) const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(2);
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(45);

#[derive(Clone)]
pub(crate) enum Patience {
    None,
    ForEachRead,
    /// One wait for all of a task's reads, from the first that fails. Else thousands would hold it up for hours.
    Shared(Arc<OnceLock<Instant>>),
}

impl Patience {
    /// Until when to try again a read that has just failed for the first time.
    pub fn deadline(&self, now: Instant) -> Instant {
        match self {
            Self::None => now,
            Self::ForEachRead => now + LONGEST_WAIT,
            Self::Shared(deadline) => *deadline.get_or_init(|| now + LONGEST_WAIT),
        }
    }
}

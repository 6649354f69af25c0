//! How long the store has been denying files that it lists, as policy with no I/O.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

pub(super) struct Absences {
    patience: Duration,
    /// When each was first and last missed, by fingerprint.
    missed: HashMap<u64, (Instant, Instant)>,
    tidied: Instant,
}

/// A file that waits is asked for again and again, so one that was not missed for this long has been read.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

impl Absences {
    pub fn new(patience: Duration) -> Self {
        Self { patience, missed: HashMap::new(), tidied: Instant::now() }
    }

    /// Notes that the file is missing now.
    pub fn has_lasted(&mut self, file: u64, now: Instant) -> bool {
        if now - self.tidied > FORGOTTEN_AFTER {
            self.missed.retain(|_, (_, last)| now - *last < FORGOTTEN_AFTER);
            self.tidied = now;
        }
        let (first, last) = self.missed.entry(file).or_insert((now, now));
        *last = now;
        now - *first > self.patience
    }
}

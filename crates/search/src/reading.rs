//! Reads queries and lists away from the threads that serve, a few at a time, since one may take seconds.

use crate::SearchError;
use crate::schedule::fair::{FairQueue, Limits, QueueFull};

/// With no regular expression, this takes less time than handing it to another thread.
const MOST_BYTES_OF_A_QUICK_QUERY: usize = 1 << 10;

pub struct Readers(FairQueue);

impl Readers {
    pub fn new(cores: usize, waiting_per_principal: usize) -> Self {
        let slots_per_principal = cores.div_ceil(2);
        Self(FairQueue::new(Limits {
            slots: slots_per_principal + 2,
            slots_per_principal,
            waiting_per_principal,
        }))
    }

    /// Two at most, since each may take much memory, and never both for one principal.
    pub fn of_rules(waiting_per_principal: usize) -> Self {
        Self(FairQueue::new(Limits { slots: 2, slots_per_principal: 1, waiting_per_principal }))
    }

    pub fn is_quick(query: &str) -> bool {
        let starts_term = |at: usize| at == 0 || query[..at].ends_with(|c: char| !c.is_ascii_digit());
        query.len() <= MOST_BYTES_OF_A_QUICK_QUERY && !query.match_indices('/').any(|(at, _)| starts_term(at))
    }

    /// The turn lasts as long as the work, even if the caller leaves.
    pub async fn run<T: Send + 'static>(
        &self,
        principal: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, SearchError> {
        let turn = self.0.enter(principal).await.map_err(|QueueFull| SearchError::Overloaded)?;
        let done = tokio::task::spawn_blocking(move || (work(), turn).0);
        done.await.map_err(|error| SearchError::Unavailable(error.to_string()))
    }
}

//! Reads queries and lists away from the threads that serve, a few at a time, since one may take seconds.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;

use crate::SearchError;
use crate::schedule::fair::{FairQueue, Limits, QueueFull, Slot};

/// With no regular expression, this takes less time than handing it to another thread.
const MOST_BYTES_OF_A_QUICK_QUERY: usize = 1 << 10;

/// Work that can pause does so this often while other work waits.
const TURN: Duration = Duration::from_millis(200);
/// Each keeps its thread.
const PAUSED: Limits = Limits { slots: 32, slots_per_principal: 8, waiting_per_principal: 1 };

pub struct Readers {
    turns: FairQueue,
    paused: FairQueue,
}

/// The turn of some work, for as long as it is kept.
pub struct Turn {
    readers: Arc<Readers>,
    principal: String,
    slot: Option<Slot>,
    since: Instant,
}

impl Turn {
    /// Blocks while others have their turn, if they have waited. Only the turns bound what work takes, so it goes on
    /// instead unless `reserve` finds room for it, which is held meanwhile.
    pub fn give_way<T>(&mut self, reserve: impl FnOnce() -> Option<T>) {
        if self.since.elapsed() < TURN {
            return;
        }
        let Readers { turns, paused } = &*self.readers;
        if turns.waiting() > 0
            && let Some(Ok(_place)) = paused.enter(&self.principal).now_or_never()
            && let Some(_memory) = reserve()
        {
            // It joins the line first, which may be full.
            let mut next = pin!(turns.enter(&self.principal));
            if next.as_mut().now_or_never().is_none() {
                self.slot = None;
                self.slot = futures::executor::block_on(next).ok();
            }
        }
        self.since = Instant::now();
    }
}

impl Readers {
    pub fn new(cores: usize, waiting_per_principal: usize) -> Self {
        let slots_per_principal = cores.div_ceil(2);
        Self::within(Limits { slots: slots_per_principal + 2, slots_per_principal, waiting_per_principal })
    }

    fn within(limits: Limits) -> Self {
        Self { turns: FairQueue::new(limits), paused: FairQueue::new(PAUSED) }
    }

    /// Two at most, since each may take much memory, and never both for one principal.
    pub fn of_rules(waiting_per_principal: usize) -> Self {
        Self::within(Limits { slots: 2, slots_per_principal: 1, waiting_per_principal })
    }

    pub fn is_quick(query: &str) -> bool {
        let starts_term = |at: usize| at == 0 || query[..at].ends_with(|c: char| !c.is_ascii_digit());
        query.len() <= MOST_BYTES_OF_A_QUICK_QUERY && !query.match_indices('/').any(|(at, _)| starts_term(at))
    }

    /// The turn lasts as long as the work, even if the caller leaves.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        principal: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, SearchError> {
        self.run_in_turns(principal, |turn| (work(), turn).0).await
    }

    pub async fn run_in_turns<T: Send + 'static>(
        self: &Arc<Self>,
        principal: &str,
        work: impl FnOnce(Turn) -> T + Send + 'static,
    ) -> Result<T, SearchError> {
        let slot = Some(self.turns.enter(principal).await.map_err(|QueueFull| SearchError::Overloaded)?);
        let turn =
            Turn { readers: self.clone(), principal: principal.to_owned(), slot, since: Instant::now() };
        let done = tokio::task::spawn_blocking(move || work(turn));
        done.await.map_err(|error| SearchError::Unavailable(error.to_string()))
    }
}

#[cfg(test)]
#[tokio::test]
#[ignore = "known issue: a long rule test keeps its turn if the search memory has no room for it, so others wait for its end"]
async fn known_issue_rule_test_keeps_its_turn_without_memory() {
    let readers = Arc::new(Readers::of_rules(4));
    let (has_run, seen) = std::sync::mpsc::channel();
    let long = readers.run_in_turns("ann", move |mut turn| {
        while turn.readers.turns.waiting() == 0 {
            std::thread::sleep(TURN);
        }
        std::thread::sleep(TURN);
        turn.give_way(|| None::<()>);
        seen.try_recv().is_ok()
    });
    let (gave_way, _) = futures::join!(long, readers.run("ann", move || has_run.send(())));
    assert!(gave_way.unwrap());
}

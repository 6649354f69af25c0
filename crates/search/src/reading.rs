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
    /// Blocks while others have their turn, if they wait for this one. Only the turns bound what work takes, so
    /// `reserve` must find room for it, which is held meanwhile. Work that cannot pause must end.
    pub fn give_way<T>(&mut self, reserve: impl FnOnce() -> Option<T>) -> Result<(), SearchError> {
        if self.since.elapsed() < TURN {
            return Ok(());
        }
        if self.slot.as_ref().is_some_and(Slot::is_awaited) {
            let Readers { turns, paused } = &*self.readers;
            let Some(Ok(_place)) = paused.enter(&self.principal).now_or_never() else {
                return Err(SearchError::Overloaded);
            };
            let _memory = reserve().ok_or(SearchError::Overloaded)?;
            // It joins the line before it leaves its turn, or the line could fill up in between.
            let mut next = pin!(turns.enter(&self.principal));
            if next.as_mut().now_or_never().is_some() {
                return Err(SearchError::Overloaded);
            }
            self.slot = None;
            self.slot = Some(futures::executor::block_on(next).map_err(|QueueFull| SearchError::Overloaded)?);
        }
        self.since = Instant::now();
        Ok(())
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
mod tests {
    use super::*;

    /// What came of giving way once the others had asked for their turns, and whether one of them had then run.
    async fn give_way_to(others: &[&str], room: Option<()>) -> (bool, bool) {
        let readers = Arc::new(Readers::of_rules(4));
        let (release, released) = std::sync::mpsc::channel::<()>();
        let (has_run, seen) = std::sync::mpsc::channel();
        let long = readers.run_in_turns("ann", move |mut turn| {
            _ = released.recv();
            turn.since -= TURN;
            (turn.give_way(|| room).is_ok(), seen.try_recv().is_ok())
        });
        let mut long = pin!(long);
        assert!(long.as_mut().now_or_never().is_none());
        let mut holders = Vec::new();
        for other in &others[1..] {
            holders.push(readers.turns.enter(other).await.unwrap());
        }
        let mut short = pin!(readers.run(others[0], move || _ = has_run.send(())));
        assert!(short.as_mut().now_or_never().is_none());
        drop(release);
        let long = async {
            let outcome = long.await.unwrap();
            drop(holders);
            outcome
        };
        let (outcome, short) = futures::join!(long, short);
        short.unwrap();
        outcome
    }

    #[tokio::test]
    async fn long_work_pauses_for_others_or_ends_if_there_is_no_room_for_it() {
        for others in [&["ann"][..], &["bob", "eve"]] {
            assert_eq!(give_way_to(others, Some(())).await, (true, true));
            assert_eq!(give_way_to(others, None).await, (false, false));
        }
    }

    #[tokio::test]
    async fn it_goes_on_beside_work_that_waits_for_another_turn() {
        assert_eq!(give_way_to(&["bob", "bob"], None).await, (true, false));
    }
}

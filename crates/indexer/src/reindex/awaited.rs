//! Narrows the times over which answers are partial because files await a new reading.
//!
//! Only the ledger tells which files are left, and a query cannot read it all. So it is read here, now and then.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use spoor_catalog::{Command, FileEntry, SourceState};
use spoor_model::{Seq, SourceId, TimeRange};
use tokio::time::{Instant, sleep};

use super::{ALL_KEYS, Queue, if_due};
use crate::Error;
use crate::failure::may_read_otherwise;
use crate::node::Node;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
/// A pause is this many times as long as the reading before it, since a large ledger takes minutes.
const PAUSE_FACTOR: u32 = 9;

/// The times that a source's due files could have, of those that were read in another way.
pub(super) struct Awaited<'a> {
    state: &'a SourceState,
    time: TimeRange,
}

impl<'a> Awaited<'a> {
    pub fn of(state: &'a SourceState) -> Self {
        Self { state, time: TimeRange::EMPTY }
    }

    pub fn note(&mut self, due: &FileEntry) {
        let time = due.time_in_any_reading();
        if self.state.awaited().is_some()
            && !self.time.covers(time)
            && may_read_otherwise(due, &self.state.source.settings.read)
        {
            self.time = self.time.hull(time);
        }
    }

    /// Every file that was due in the ledger of `as_of` must have been noted.
    pub async fn commit(self, node: &Node, as_of: Seq) -> Result<(), Error> {
        let Self { state, time } = self;
        if state.awaited().is_some_and(|known| !time.covers(known)) {
            node.catalog.commit(Command::BoundAwaited { source: state.source.id, as_of, time }).await?;
        }
        Ok(())
    }
}

/// A round can take weeks, and the sources and times that it is done with must not wait for its end.
pub(super) async fn keep_narrow(node: &Node) -> Infallible {
    let (mut pause, mut due_when_read) = (SHORTEST_PAUSE, BTreeMap::new());
    loop {
        sleep(pause).await;
        let (started, snapshot) = (Instant::now(), node.catalog.latest());
        for state in snapshot.sources().filter(|state| state.awaited().is_some()) {
            let (source, due) = (state.source.id, state.reindexing.count());
            if due_when_read.get(&source) != Some(&due) || due == Some(0) {
                match narrow(node, source).await {
                    Ok(()) => _ = due_when_read.insert(source, due),
                    Err(error) => {
                        tracing::warn!(source = source.0, %error, "cannot tell which files await a new reading")
                    }
                }
            }
        }
        pause = SHORTEST_PAUSE.max(started.elapsed() * PAUSE_FACTOR);
    }
}

async fn narrow(node: &Node, source: SourceId) -> Result<(), Error> {
    let ledger = node.catalog.ledger();
    let Some(state) = ledger.snapshot().source(source) else { return Ok(()) };
    let mut awaited = Awaited::of(state);
    Queue::new(&if_due).survey_each(&ledger, state, ALL_KEYS, |entry| awaited.note(entry)).await?;
    awaited.commit(node, ledger.snapshot().seq()).await
}

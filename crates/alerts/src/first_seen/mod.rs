//! The duties that judge the matches of rules with `first_seen`, one for each rule.
//!
//! A file's lines and its matches are one commit, so in any snapshot the index has just the lines that are old, those
//! that were judged, and those of the matches past the rule's cursor. A combination is new if it has only the last
//! kind. Its alert and the cursor are one commit too. See journal/first-sightings.md.

mod history;
mod intake;
mod judge;
mod known;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub use self::history::{Found, HistoryGap, HistorySearch, HistorySearcher, RuleHistory, Seen};
use self::judge::{Judge, Shared};
use crate::RuleBook;
use crate::sighted::PREFIX;
use crate::stored::Backend;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// It bounds their memory.
const ROUNDS_AT_ONCE: usize = 8;

pub(crate) async fn run(backend: Backend, book: RuleBook, searcher: Arc<dyn HistorySearcher>) {
    let (known, turns) = (Default::default(), Semaphore::new(ROUNDS_AT_ONCE));
    let (shared, mut running) = (Arc::new(Shared { backend, book, searcher, known, turns }), BTreeMap::new());
    let catalog = &shared.backend.catalog;
    loop {
        let (snapshot, mut earlier) = (catalog.latest(), std::mem::take(&mut running));
        for (duty, _) in snapshot.registers(PREFIX).filter(|(duty, _)| catalog.owns(duty)) {
            let task = earlier.remove(duty).unwrap_or_else(|| start(shared.clone(), duty.to_owned()));
            running.insert(duty.to_owned(), task);
        }
        drop((snapshot, earlier));
        sleep(LOOK_INTERVAL).await;
    }
}

fn start(shared: Arc<Shared>, duty: String) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        shared.backend.catalog.keep_running(&duty, || Judge::new(&shared, &duty).run()).await
    }))
}

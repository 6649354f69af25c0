//! Shuts out the files that were judged without a list's new entries, before those are hunted.
//!
//! A job that is under way would be refused and have to start again, so the fence waits a little. No wait is needed for
//! safety. A job that is refused all the same asks for a longer one, so a busy feed cannot keep a large file out for ever.
//! It may only have been paused, so the longer wait lasts only while some file is still to be indexed.

use std::time::Duration;

use spoor_catalog::{RegisterUpdate, Snapshot};
use spoor_model::Seq;

use crate::error::Result;
use crate::stored::{Backend, decode, encode};

const WAIT: &str = "list-fence-wait";
const PAUSE: Duration = Duration::from_secs(1);

fn wait_in(snapshot: &Snapshot) -> Result<Duration> {
    let asked = snapshot.register(WAIT).map(|register| decode(&register.value)).transpose()?;
    Ok(asked.unwrap_or_default())
}

fn set(snapshot: &Snapshot, name: &str, value: Vec<u8>) -> RegisterUpdate {
    RegisterUpdate::set(name, snapshot.register(name).map(|register| register.version), value)
}

/// Afterwards this node's latest snapshot has every file that will ever have been judged by an earlier version.
pub(super) async fn raise(backend: &Backend, version: Seq, least_wait: Duration) -> Result<()> {
    let mut waited = Duration::ZERO;
    loop {
        let snapshot = backend.catalog.latest();
        if snapshot.list_fence() >= version {
            return Ok(());
        }
        let wait = wait_in(&snapshot)?.max(least_wait);
        let is_reindexing = || snapshot.sources().any(|it| !it.reindexing.is_done());
        if waited < least_wait || (waited < wait && ((backend.may_be_indexing)(waited) || is_reindexing())) {
            let pause = least_wait.saturating_sub(waited).max(PAUSE).min(wait - waited);
            tokio::time::sleep(pause).await;
            waited += pause;
            continue;
        }
        let mut registers = vec![set(&snapshot, Snapshot::LIST_FENCE, version.to_le_bytes().into())];
        registers.extend((wait > least_wait).then(|| set(&snapshot, WAIT, encode(&(wait * 3 / 4)))));
        backend.transact(registers, Vec::new()).await?;
    }
}

/// For a job that took so long, and was refused for the fence.
pub(crate) async fn ask_for_time(backend: &Backend, took: Duration) -> Result<()> {
    loop {
        let snapshot = backend.catalog.latest();
        if wait_in(&snapshot)? >= 2 * took {
            return Ok(());
        }
        backend.transact(vec![set(&snapshot, WAIT, encode(&(2 * took)))], Vec::new()).await?;
    }
}

//! The segments and routers that the store does not give just now. Plans leave them out, or each merge would take one and
//! fail, and so hold back all its other inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use spoor_model::ObjectId;
use spoor_store::{FailedRead, Path, ReadError, Reader};
use tokio::time::{sleep, timeout};

use crate::{Context, reader_of};

const RECHECK_EVERY: Duration = Duration::from_secs(10);
const READ_PATIENCE: Duration = Duration::from_secs(10);
const READS_AT_ONCE: usize = 128;

#[derive(Default)]
pub(crate) struct Unreadable(Mutex<BTreeMap<ObjectId, FailedRead>>);

impl Unreadable {
    pub fn ids(&self) -> BTreeSet<ObjectId> {
        self.0.lock().keys().copied().collect()
    }

    /// Takes the read that ended some work, and the objects of each of its inputs. Those are tried too, since one key or
    /// policy may cover many. True if any is set aside.
    pub async fn find(
        &self,
        reader: &Reader,
        failed: FailedRead,
        inputs: Vec<(ObjectId, Vec<Path>)>,
    ) -> bool {
        let to_try = |(id, paths): (ObjectId, Vec<Path>)| match paths.contains(&failed.path) {
            true => Some((id, failed.clone())),
            false => Some((id, FailedRead { path: paths.into_iter().next()?, range: 0..1 })),
        };
        let found = failing(reader, inputs.into_iter().filter_map(to_try).collect()).await;
        for (input, FailedRead { path, .. }) in &found {
            tracing::warn!(%input, %path, "it is left out of merges and routers until it can be read");
        }
        let is_any_found = !found.is_empty();
        self.0.lock().extend(found);
        is_any_found
    }
}

pub(crate) async fn run(context: Arc<Context>) {
    loop {
        sleep(RECHECK_EVERY).await;
        let before = context.unreadable.0.lock().clone();
        let still = failing(&reader_of(&context.store), before.clone()).await;
        context.unreadable.0.lock().retain(|id, _| still.contains_key(id) || !before.contains_key(id));
    }
}

/// An object that is missing has been collected, or is damage, which the next merge reports.
async fn failing(reader: &Reader, reads: BTreeMap<ObjectId, FailedRead>) -> BTreeMap<ObjectId, FailedRead> {
    let if_failing = |(id, read): (ObjectId, FailedRead)| async move {
        let outcome = timeout(READ_PATIENCE, reader.range(&read.path, read.range.clone(), None)).await;
        (!matches!(outcome, Ok(Ok(_) | Err(ReadError::Missing)))).then_some((id, read))
    };
    stream::iter(reads).map(if_failing).buffered(READS_AT_ONCE).filter_map(ready).collect().await
}

//! How late a line can be in each source's denied files. The shards of a node share the reading of the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all, ready};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use spoor_catalog::{Catalog, Ledger, Snapshot, SourceState};
use spoor_model::{Seq, SourceId, Timestamp};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

/// An archive may have millions of failed files, and thresholds must not wait for those to be read.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct DeniedFiles(Arc<Mutex<BTreeMap<SourceId, Scan>>>);

#[derive(Clone)]
struct Scan {
    of: Stamp,
    awaited_until: Instant,
    /// None if it has failed.
    outcome: Shared<BoxFuture<'static, Option<Option<Timestamp>>>>,
}

/// Changes with the denied files.
type Stamp = (Seq, Seq, u64);

fn stamp(state: &SourceState) -> Stamp {
    (state.denials.changed, state.unread.grown, state.totals.files_failed)
}

/// That of all failed files, which needs no reading.
pub(super) fn at_most(state: &SourceState) -> Option<Timestamp> {
    (state.totals.files_failed > 0).then_some(state.unread.until)
}

/// Those that have an [`at_most`].
pub(super) fn failing(snapshot: &Snapshot) -> impl Iterator<Item = &SourceState> {
    snapshot.unusual_sources().filter(|it| at_most(it).is_some())
}

impl DeniedFiles {
    /// As of this very ledger. A source has [`at_most`] until its files have been read.
    pub(super) async fn until(&self, catalog: &Catalog, ledger: &Ledger) -> BTreeMap<SourceId, Timestamp> {
        self.0.lock().retain(|id, _| catalog.latest().source(*id).is_some());
        let failing = failing(ledger.snapshot());
        let reads = failing.map(|it| async { Some((it.source.id, self.of(catalog, ledger, it).await?)) });
        join_all(reads).await.into_iter().flatten().collect()
    }

    pub(super) async fn of(
        &self,
        catalog: &Catalog,
        ledger: &Ledger,
        state: &SourceState,
    ) -> Option<Timestamp> {
        let (bound, scan) = (at_most(state)?, self.scan(catalog, ledger, state));
        let read = match scan.of == stamp(state) {
            true => timeout_at(scan.awaited_until, scan.outcome).await.ok().flatten(),
            false => None,
        };
        read.unwrap_or(Some(bound))
    }

    /// One that is under way is left to end, though it be of another ledger.
    fn scan(&self, catalog: &Catalog, ledger: &Ledger, state: &SourceState) -> Scan {
        let (mut scans, source, of) = (self.0.lock(), state.source.id, stamp(state));
        let serves =
            |it: &&Scan| it.outcome.clone().now_or_never().is_none_or(|read| read.is_some() && it.of == of);
        if let Some(scan) = scans.get(&source).filter(serves) {
            return scan.clone();
        }
        let (catalog, files) = (catalog.clone(), ledger.troubled_files(source));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let denied = files.try_filter(|it| ready(it.is_denied()));
            let until = denied.try_fold(None, |until, it| ready(Ok(until.max(Some(it.time().to))))).await;
            // A long read may have moved on to a newer ledger.
            until.ok().filter(|_| catalog.latest().source(source).is_some_and(|it| stamp(it) == of))
        }));
        let outcome = task.map(|it| it.ok().flatten()).boxed().shared();
        let scan = Scan { of, awaited_until: Instant::now() + PATIENCE, outcome };
        scans.insert(source, scan.clone());
        scan
    }
}

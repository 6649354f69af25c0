//! How many lines a shorter retention would take from a source, so that a mistake can be refused before it is made.

use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{FileEntry, FileOutcome};
use spoor_model::{SourceId, SourceSettings, TimeRange, Timestamp};
use tokio::time::timeout;

use crate::{Error, Indexer};

/// Enough to go through the files of all but the largest sources.
const COUNT_PATIENCE: Duration = Duration::from_secs(5);

/// What a shorter retention would take from a source at once.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub before: Timestamp,
    /// At most. `None` if the source has too many files to count them now.
    pub records: Option<u64>,
    pub of_records: u64,
}

impl Indexer {
    /// `None` unless these settings shorten the source's retention.
    pub async fn expiry_under(
        &self,
        source: SourceId,
        settings: &SourceSettings,
    ) -> Result<Option<Expiry>, Error> {
        let ledger = self.node.catalog.confirmed_ledger().await?;
        let Some(state) = ledger.snapshot().source(source) else { return Ok(None) };
        // This node's clock may be wrong either way.
        let agreed = ledger.snapshot().retention_clock().map_or(Timestamp::MIN, |clock| clock.time);
        let (now, mut changed) = (self.node.environment.now().max(agreed), state.clone());
        Arc::make_mut(&mut changed.source).settings = settings.clone();
        if changed.bound_at(now) <= state.bound_at(now) {
            return Ok(None);
        }
        let lost = TimeRange { from: state.searchable_from(), to: changed.bound_at(now) };
        let shown = TimeRange { to: Timestamp::MAX, ..lost };
        let add = async |(part, whole): (u64, u64), entry: FileEntry| {
            Ok((part + records_within(&entry, lost), whole + records_within(&entry, shown)))
        };
        let count = ledger.files(source, (Unbounded, Unbounded)).try_fold((0, 0), add);
        let (records, of_records) = timeout(COUNT_PATIENCE, count).await.ok().transpose()?.unzip();
        Ok(Some(Expiry { before: lost.to, records, of_records: of_records.unwrap_or(state.totals.records) }))
    }
}

/// All of a file's, if any may be: one stray time can stretch its range over decades.
fn records_within(entry: &FileEntry, range: TimeRange) -> u64 {
    match entry.outcome {
        FileOutcome::Indexed { records, time, .. } if time.overlaps(range) => records,
        _ => 0,
    }
}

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
    /// An estimate. `None` if the source has too many files to count them now.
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
        let (now, mut changed) = (self.node.environment.now(), state.clone());
        Arc::make_mut(&mut changed.source).settings = settings.clone();
        let lost = TimeRange { from: state.bound_at(now), to: changed.bound_at(now) };
        if lost.is_empty() {
            return Ok(None);
        }
        let add = async |sum: u64, entry: FileEntry| Ok(sum + records_within(&entry, lost));
        let count = ledger.files(source, (Unbounded, Unbounded)).try_fold(0, add);
        let records = timeout(COUNT_PATIENCE, count).await.ok().transpose()?;
        Ok(Some(Expiry { before: lost.to, records, of_records: state.totals.records }))
    }
}

/// As if the file's records were spread evenly over its times.
fn records_within(entry: &FileEntry, range: TimeRange) -> u64 {
    match entry.outcome {
        FileOutcome::Indexed { records, time, .. } if time.overlaps(range) => {
            let length = |time: TimeRange| time.to.since(time.from);
            (records as f64 * length(time.intersect(range)).div_duration_f64(length(time))).round() as u64
        }
        _ => 0,
    }
}

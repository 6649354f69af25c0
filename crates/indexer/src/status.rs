//! What the indexer reports about itself.

use serde::{Deserialize, Serialize};
use spoor_catalog::{CatalogError, FileEntry, FileOutcome, Ledger};
use spoor_model::{SourceId, Tag, Timestamp};

/// The backlog of the whole cluster. Ages keep growing while nothing newer is heard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// One for each source in the catalog.
    pub sources: Vec<SourceStatus>,
    /// Stored bytes finished per second, over about the last minute of work.
    pub bytes_per_second: f64,
    pub files_per_second: f64,
    /// False when the dispatcher did not answer, so the counts are the last that were heard.
    pub current: bool,
}

impl Status {
    pub fn lag(&self) -> Lag {
        largest_lag(&self.sources)
    }

    pub fn files_pending(&self) -> u64 {
        self.sources.iter().map(|source| source.files_pending).sum()
    }

    pub fn bytes_pending(&self) -> u64 {
        self.sources.iter().map(|source| source.bytes_pending).sum()
    }

    /// How long the backlog would take at the recent pace.
    pub fn estimated_seconds(&self) -> Option<f64> {
        (self.files_pending() > 0 && self.bytes_per_second > 0.0)
            .then(|| self.bytes_pending() as f64 / self.bytes_per_second)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceStatus {
    pub source: SourceId,
    #[serde(flatten)]
    pub lag: Lag,
    pub files_pending: u64,
    /// It has not been listed to its end since it was added, or its discovery or the leader moved. More may be pending.
    /// Or the catalog cannot be written, so that some of the files would leave no gap if they were deleted in a restart.
    pub files_pending_is_estimate: bool,
    /// Left out for their names, or as links to files that are indexed under their own. A folder counts as one.
    pub files_skipped: u64,
    /// The first ten of them that look like drafts, and that no exclusion names.
    pub skipped_names: Vec<String>,
    /// As stored, so mostly compressed.
    pub bytes_pending: u64,
    /// The age of the oldest file that is known but not indexed.
    pub oldest_pending_seconds: Option<f64>,
    /// The age of the last finished listing of the places where files are landing.
    pub listing_age_seconds: Option<f64>,
    /// The age of the least recent listing of any part.
    pub full_listing_age_seconds: Option<f64>,
    /// How often those places are listed. `None` for a directory.
    pub poll_seconds: Option<f64>,
    /// What that costs at S3's list price.
    pub polling_dollars_per_month: f64,
    pub notifications_would_save_dollars_per_month: f64,
    /// When the newest file was written, by the store's clock.
    pub last_file_at: Option<Timestamp>,
    /// Set if it shares files with another source. It names none, as the caller may not know of that one.
    pub overlap: Option<String>,
    pub listing_error: Option<String>,
    /// Why files that are still pending had to be put back, such as an unreachable store.
    pub indexing_error: Option<String>,
    pub queue_error: Option<String>,
    /// Messages in the source's queue that had no known shape, since its discovery last started.
    pub unknown_notifications: u64,
}

/// Each is `None` if it is not known, as from when every node has restarted until the source is listed again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    /// How long a file may have waited that is known, or that landed where files have been landing.
    #[serde(rename = "lag_seconds")]
    pub seconds: Option<f64>,
    /// The same for any file, such as a late one under an old prefix.
    #[serde(rename = "late_lag_seconds")]
    pub late_seconds: Option<f64>,
}

fn largest_lag<'a>(sources: impl IntoIterator<Item = &'a SourceStatus>) -> Lag {
    let none = Lag { seconds: Some(0.0), late_seconds: Some(0.0) };
    sources.into_iter().fold(none, |largest, source| largest.max(source.lag))
}

impl Lag {
    /// It is not known unless both are.
    pub fn max(self, other: Self) -> Self {
        let larger = |a: Option<f64>, b: Option<f64>| Some(a?.max(b?));
        Self {
            seconds: larger(self.seconds, other.seconds),
            late_seconds: larger(self.late_seconds, other.late_seconds),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingFile {
    pub source: SourceId,
    pub key: String,
    pub size: u64,
    pub etag: Tag,
}

impl PendingFile {
    /// Whether this version is indexed, as it is just after its commit. An offer that is late may have outlasted the next version's.
    pub async fn is_saved_in(&self, ledger: &Ledger) -> Result<bool, CatalogError> {
        let is_it = |it: &FileEntry| {
            matches!(it.outcome, FileOutcome::Indexed { .. })
                && !it.facts.unfinished
                && it.file.version.etag == self.etag
        };
        Ok(match ledger.file(self.source, &self.key).await? {
            Some(entry) => is_it(&entry) || ledger.displaced(self.source, &self.key).await?.iter().any(is_it),
            None => false,
        })
    }
}

/// This node's own work since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    pub files: u64,
    pub records: u64,
    /// Uncompressed.
    pub log_bytes: u64,
    pub segments: u64,
    pub alerts: u64,
    /// Posted messages that had no known shape.
    pub unknown_notifications: u64,
}

impl Totals {
    pub(crate) fn add(&mut self, more: Self) {
        self.files += more.files;
        self.records += more.records;
        self.log_bytes += more.log_bytes;
        self.segments += more.segments;
        self.alerts += more.alerts;
        self.unknown_notifications += more.unknown_notifications;
    }
}

/// What became of a posted notification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Notified {
    pub files: u64,
    /// Objects that lie in no source.
    pub ignored: u64,
}

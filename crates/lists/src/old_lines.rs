//! How a hunt for a list's new entries searches the index. The crate that records alerts must not know how searches
//! work, nor the one that searches what an alert is, so they meet here.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use spoor_catalog::Snapshot;
use spoor_model::{FileRef, SourceId, TimeRange, Timestamp};
use spoor_query::{Expr, Target};

pub trait OldLines: Send + Sync {
    /// One for each target. None for one that was left out, since it alone would need a scan beyond the limit.
    /// A count of up to `exact_above` may include lines that an exception excuses.
    fn count(
        &self,
        hunt: Hunt,
        exact_above: u64,
    ) -> BoxFuture<'_, Result<Found<Option<Sightings>>, HuntError>>;

    /// In no order. Fails if they take more than `most_bytes`.
    fn lines(&self, hunt: Hunt, most_bytes: usize) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>>;

    /// Any one of them, or none.
    fn a_line(&self, hunt: Hunt) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>>;
}

#[derive(Clone)]
pub struct Hunt {
    pub list: String,
    pub targets: Vec<Target>,
    /// Each with what its lines must also meet, by the list's exceptions.
    pub sources: BTreeMap<SourceId, Expr>,
    pub time: TimeRange,
    pub snapshot: Arc<Snapshot>,
    pub max_scan_bytes: Option<u64>,
}

pub struct Found<T> {
    pub items: Vec<T>,
    /// The times of the indexed lines that could not be read or await a new reading, and the first reason. Files that
    /// have yet to be indexed are not among them, since their own commits settle their lines.
    pub unread: Option<(TimeRange, String)>,
}

#[derive(Clone, Debug)]
pub struct Sightings {
    pub lines: u64,
    pub time: TimeRange,
    pub sources: Vec<SourceId>,
}

impl Sightings {
    pub fn none() -> Self {
        Self { lines: 0, time: TimeRange::EMPTY, sources: Vec::new() }
    }
}

#[derive(Clone, Debug)]
pub struct OldLine {
    pub file: Arc<FileRef>,
    pub record: u64,
    pub time: Timestamp,
    pub time_guessed: bool,
    /// Its time is the same in any file.
    pub has_own_time: bool,
    pub raw: Bytes,
    /// The places among the hunt's targets of those that it holds.
    pub targets: Vec<u32>,
}

#[derive(Debug, thiserror::Error)]
pub enum HuntError {
    #[error("it would read more than the scan limit; raise that with `spoor list add --max-scan`")]
    OverScanLimit,
    #[error("its lines do not fit in memory")]
    TooManyLines,
    #[error("{0}")]
    Failed(String),
}

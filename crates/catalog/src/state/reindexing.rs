//! Which of a source's files are still to be indexed again.
//!
//! No file is marked, since there may be hundreds of millions. An *order* names a commit and a time range, and a
//! file is due for as long as its entry is older than an order for its times.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use spoor_model::{Reading, Seq, TimeRange};

const ORDERS_REMEMBERED: usize = 64;

/// The default is that of format 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reindexing {
    /// The release for which the whole source has been ordered. A later one behaves as if it had just done so.
    reading: u16,
    /// Oldest first. They stay until a count finds no file due.
    orders: Vec<(Seq, TimeRange)>,
    /// Only for show. `None` until the ledger has been counted for the newest order.
    files: Option<u64>,
    /// The times of the last orders, done or not, and the positions of the alert batches that were recorded while each ran.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    history: Vec<(TimeRange, RangeInclusive<u64>)>,
}

impl Reindexing {
    pub(super) fn nothing() -> Self {
        Self { reading: Reading::VERSION, ..Self::default() }
    }

    fn is_behind(&self) -> bool {
        self.reading < Reading::VERSION
    }

    /// Before commit `seq` changes anything, so that the files which it brings are not taken for old ones.
    pub(super) fn catch_up(&mut self, seq: Seq, alerts: u64) {
        if self.is_behind() {
            self.reading = Reading::VERSION;
            self.order(seq, alerts, TimeRange::ALL);
        }
    }

    pub(super) fn order(&mut self, seq: Seq, alerts: u64, time: TimeRange) {
        self.orders.retain(|(_, earlier)| !time.covers(*earlier));
        self.orders.push((seq, time));
        self.files = None;
        self.history.push((time, alerts + 1..=u64::MAX));
        self.history.drain(..self.history.len().saturating_sub(ORDERS_REMEMBERED));
    }

    /// Files never become due without an order, so a count of none is final, however stale its ledger was.
    pub(super) fn counted(&mut self, as_of: Seq, alerts: u64, files: u64) {
        match files {
            _ if self.newest_order().is_none_or(|order| order > as_of) => {}
            0 => {
                let ended = |(time, batches): &(_, RangeInclusive<_>)| {
                    (*time, *batches.start()..=alerts.min(*batches.end()))
                };
                *self = Self { history: self.history.iter().map(ended).collect(), ..Self::nothing() };
            }
            _ => self.files = Some(files),
        }
    }

    pub(super) fn count_off(&mut self) {
        self.files = self.files.map(|files| files.saturating_sub(1));
    }

    /// Whether a file is due that commit `indexed` published with these times.
    pub(super) fn covers(&self, indexed: Seq, times: TimeRange) -> bool {
        self.is_behind() || self.orders.iter().any(|(seq, time)| indexed < *seq && time.overlaps(times))
    }

    pub(super) fn count(&self) -> Option<u64> {
        self.files.filter(|_| !self.is_behind())
    }

    pub fn history(&self) -> &[(TimeRange, RangeInclusive<u64>)] {
        &self.history
    }

    pub fn newest_order(&self) -> Option<Seq> {
        self.orders.last().map(|(seq, _)| *seq)
    }

    pub fn is_done(&self) -> bool {
        !self.is_behind() && self.orders.is_empty()
    }

    pub fn is_counted(&self) -> bool {
        self.is_done() || (!self.is_behind() && self.files.is_some())
    }
}

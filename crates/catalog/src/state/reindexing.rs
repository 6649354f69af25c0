//! Which of a source's files are still to be indexed again.
//!
//! No file is marked, since there may be hundreds of millions. An *order* names a commit and a time range, and a
//! file is due for as long as its entry is older than an order for its times.

use serde::{Deserialize, Serialize};
use spoor_model::{Reading, SegmentMeta, Seq, TimeRange};

use super::coverage::Coverage;

/// The default is that of format 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reindexing {
    /// The release for which the whole source has been ordered. A later one behaves as if it had just done so.
    reading: u16,
    /// Oldest first. They stay until a count finds no file due.
    orders: Vec<(Seq, TimeRange)>,
    /// Which of them an upgrade gave.
    upgrade: Option<Seq>,
    /// Only for show. `None` until the ledger has been counted for the newest order.
    files: Option<u64>,
    #[serde(default)]
    pub(super) coverage: Coverage,
    /// The commit that last dismissed gone lines, until all the source's times have been indexed again.
    pub(super) erased: Option<Seq>,
    /// When an order was last carried out after such a dismissal, and the times of all such orders.
    purge: Option<(Seq, TimeRange)>,
}

impl Reindexing {
    pub(super) fn nothing() -> Self {
        Self { reading: Reading::VERSION, coverage: Coverage::NOTHING, ..Self::default() }
    }

    fn is_behind(&self) -> bool {
        self.reading < Reading::VERSION
    }

    /// Before commit `seq` changes anything, so that the files which it brings are not taken for old ones.
    pub(super) fn catch_up(&mut self, seq: Seq) {
        if self.is_behind() {
            // The others stay, since they ask for more.
            self.orders.retain(|(order, _)| Some(*order) != self.upgrade);
            self.orders.push((seq, TimeRange::ALL));
            (self.reading, self.upgrade, self.files) = (Reading::VERSION, Some(seq), None);
        }
    }

    pub(super) fn order(&mut self, seq: Seq, time: TimeRange) {
        self.orders.retain(|(_, earlier)| !time.covers(*earlier));
        self.orders.push((seq, time));
        self.upgrade.take_if(|upgrade| *upgrade == seq);
        self.files = None;
    }

    /// Files never become due without an order, so a count of none is final, however stale its ledger was.
    pub(super) fn counted(&mut self, as_of: Seq, files: u64) {
        match files {
            _ if self.newest_order().is_none_or(|order| order > as_of) => {}
            0 => {
                for (order, time) in std::mem::take(&mut self.orders) {
                    self.coverage.note_order_done(order, time);
                    self.begin_purge(order, time, as_of);
                }
                (self.reading, self.files) = (Reading::VERSION, None);
            }
            _ => self.files = Some(files),
        }
    }

    fn begin_purge(&mut self, order: Seq, time: TimeRange, done: Seq) {
        if let Some(erased) = self.erased {
            self.purge = Some((done, self.purge.map_or(time, |(_, earlier)| earlier.hull(time))));
            self.erased.take_if(|_| erased < order && time == TimeRange::ALL);
        }
    }

    /// Whether a segment of the source must lose its hidden files, however few, since they may hold erased lines.
    pub fn purges(&self, segment: &SegmentMeta) -> bool {
        self.purge.is_some_and(|(done, time)| segment.id.born <= done && time.overlaps(segment.time))
    }

    pub(super) fn count_off(&mut self) {
        self.files = self.files.map(|files| files.saturating_sub(1));
    }

    /// Whether a file is due that commit `indexed` published with these times.
    pub(super) fn covers(&self, indexed: Seq, times: TimeRange) -> bool {
        self.is_behind() || self.orders.iter().any(|(seq, time)| indexed < *seq && time.overlaps(times))
    }

    /// Whether nothing but an upgrade can have made the file due, so that its index may stay if it reads as it did.
    pub fn is_only_upgraded(&self, entry: &super::FileEntry) -> bool {
        !self.is_behind() && !self.is_asked_for(entry)
    }

    /// Whether a user's order has made the file due.
    pub fn is_asked_for(&self, entry: &super::FileEntry) -> bool {
        let mut asked = self.orders.iter().filter(|(order, _)| Some(*order) != self.upgrade);
        asked.any(|(order, time)| entry.seq < *order && time.overlaps(entry.time()))
    }

    pub(super) fn count(&self) -> Option<u64> {
        self.files.filter(|_| !self.is_behind())
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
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

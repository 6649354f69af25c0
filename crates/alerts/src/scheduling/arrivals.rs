//! Follows the ledger's arrivals, which say the times of the live lines that each commit has brought.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use spoor_catalog::{Arrival, Ledger, LineTimes, RegisterUpdate};
use spoor_model::{Seq, SourceId};

use crate::error::Result;

#[derive(Default)]
pub(super) struct ArrivalCursor {
    /// Of the stored mark.
    version: Option<Seq>,
    through: Seq,
    /// Some lie between the stored mark and `through`.
    pub has_moved: bool,
}

impl ArrivalCursor {
    /// Goes back to the stored mark.
    pub fn rewind(&mut self, ledger: &Ledger) {
        let (through, version) = ledger.snapshot().arrivals_read();
        *self = Self { version, through, has_moved: false };
    }

    /// Whether another has stored a mark.
    pub fn is_overtaken(&self, ledger: &Ledger) -> bool {
        ledger.snapshot().arrivals_read().1 != self.version
    }

    /// Up to the ledger's commit.
    pub async fn read(&mut self, ledger: &Ledger) -> Result<BTreeMap<SourceId, LineTimes>> {
        let (mut commits, mut by_source) = (ledger.arrivals(self.through), BTreeMap::<_, LineTimes>::new());
        while let Some(arrivals) = commits.try_next().await? {
            for Arrival { source, times } in arrivals {
                times.ranges().for_each(|time| by_source.entry(source).or_default().add(time));
            }
        }
        self.through = self.through.max(ledger.snapshot().seq());
        self.has_moved |= !by_source.is_empty();
        Ok(by_source)
    }

    pub fn store(&self) -> RegisterUpdate {
        RegisterUpdate::mark_arrivals_read(self.through, self.version)
    }

    pub fn note_stored(&mut self, version: Seq) {
        (self.version, self.has_moved) = (Some(version), false);
    }
}

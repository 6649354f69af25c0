//! Which segments the last commits have touched, so that what is derived from one snapshot can follow the next without
//! walking tens of thousands. It is not stored.

use rpds::RedBlackTreeSetSync as Set;
use spoor_model::{SegmentId, Seq};

/// About a minute of the largest peak.
const KEPT: usize = 8_192;

#[derive(Clone, Debug, Default, Eq)]
pub(super) struct SegmentChanges {
    /// It has those of all later commits. `None` if nothing is known.
    complete_after: Option<Seq>,
    changes: Set<(Seq, SegmentId)>,
}

/// Snapshots are equal however they came about.
impl PartialEq for SegmentChanges {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl SegmentChanges {
    pub fn note_commit(&mut self, seq: Seq, touched: impl Iterator<Item = SegmentId>) {
        self.complete_after.get_or_insert(seq - 1);
        touched.for_each(|id| self.changes.insert_mut((seq, id)));
        while let Some(&oldest) = self.changes.first().filter(|_| self.changes.size() > KEPT) {
            self.changes.remove_mut(&oldest);
            self.complete_after = Some(oldest.0);
        }
    }

    pub fn after(&self, seq: Seq) -> Option<impl Iterator<Item = SegmentId>> {
        let later = self.changes.iter().rev().take_while(move |(at, _)| *at > seq);
        (self.complete_after? <= seq).then(|| later.map(|(_, id)| *id))
    }
}

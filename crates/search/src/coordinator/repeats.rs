//! Which of two sources with the same files answers for them, as policy with no I/O. It goes by time, since their
//! retentions differ.

use std::collections::BTreeMap;

use spoor_catalog::{Overlap, Snapshot};
use spoor_model::{SourceId, TimeRange};

use crate::job::JobSource;

pub(super) fn divide(snapshot: &Snapshot, sources: &mut BTreeMap<SourceId, JobSource>) {
    for pair @ Overlap { outer, inner } in snapshot.overlaps().into_iter().filter(Overlap::is_repeat) {
        if !sources.contains_key(&outer.source.id) || !sources.contains_key(&inner.source.id) {
            continue;
        }
        // The inner source answers for what only it has kept.
        let (from, to) = (inner.retained_from, outer.retained_from);
        let only_inner = if from < to { TimeRange { from, to } } else { TimeRange::EMPTY };
        sources.entry(inner.source.id).and_modify(|job| job.time = job.time.intersect(only_inner));
        sources.entry(outer.source.id).and_modify(|job| {
            if only_inner.overlaps(job.time) {
                job.ceded.push((pair.prefix(), only_inner));
            }
        });
    }
}

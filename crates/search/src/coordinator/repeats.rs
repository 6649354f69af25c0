//! Which of two sources with the same files answers for them, as policy with no I/O. It goes by time, since their
//! retentions differ.

use std::collections::BTreeMap;

use spoor_catalog::{Overlap, Snapshot};
use spoor_model::{SourceId, TimeRange};

use crate::job::JobSource;

pub(super) fn divide(snapshot: &Snapshot, sources: &mut BTreeMap<SourceId, JobSource>) {
    for pair @ Overlap { outer, inner } in snapshot.overlaps() {
        if !sources.contains_key(&outer.source.id) || !sources.contains_key(&inner.source.id) {
            continue;
        }
        if !pair.is_repeat() {
            // It was one, and the outer source has yet to let go of the inner one's files. The answer is partial meanwhile.
            if outer.dividing_since.is_some() && snapshot.handing_over_to(outer).is_none() {
                sources
                    .entry(outer.source.id)
                    .and_modify(|job| job.ceded.push((pair.prefix(), TimeRange::ALL)));
            }
            continue;
        }
        // The inner source answers for what only it has kept.
        let (from, to) = (inner.retained_from, outer.retained_from);
        let only_inner = if from < to { TimeRange { from, to } } else { TimeRange::EMPTY };
        sources
            .entry(inner.source.id)
            .and_modify(|job| (job.time, job.expired) = (job.time.intersect(only_inner), None));
        sources.entry(outer.source.id).and_modify(|job| {
            if only_inner.overlaps(job.time) || job.expired.is_some_and(|it| it.overlaps(only_inner)) {
                job.ceded.push((pair.prefix(), only_inner));
            }
        });
    }
}

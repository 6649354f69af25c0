//! Which of two sources with the same files answers for them, as policy with no I/O. It goes by time, since their
//! retentions differ.

use std::collections::BTreeMap;

use spoor_catalog::{Overlap, Snapshot};
use spoor_model::{SourceId, TimeRange};

use crate::job::JobSource;

/// The pairs among the sources that have the same files.
pub(super) fn among<'a>(snapshot: &'a Snapshot, sources: &BTreeMap<SourceId, JobSource>) -> Vec<Overlap<'a>> {
    let is_repeat = |pair @ Overlap { outer, inner }: &Overlap<'_>| {
        [outer, inner].iter().all(|it| sources.contains_key(&it.source.id))
            && (pair.is_repeat()
                || outer.dividing_since.is_some() && snapshot.handing_over_to(outer).is_none())
    };
    snapshot.overlaps().into_iter().filter(is_repeat).collect()
}

pub(super) fn divide(pairs: &[Overlap<'_>], sources: &mut BTreeMap<SourceId, JobSource>) {
    for pair @ Overlap { outer, inner } in pairs {
        if !pair.is_repeat() {
            // It was one, and the outer source has yet to let go of the inner one's files. The answer is partial meanwhile.
            sources.entry(outer.source.id).and_modify(|job| job.ceded.push((pair.prefix(), TimeRange::ALL)));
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

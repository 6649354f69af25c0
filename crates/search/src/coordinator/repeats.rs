//! Which of two sources with the same files answers for them, as policy with no I/O. It goes by time, since their
//! retentions differ.

use std::collections::{BTreeMap, BTreeSet};

use spoor_catalog::{Overlap, Snapshot, SourceState};
use spoor_model::{Seq, SourceId, TimeRange, Timestamp};

use crate::job::JobSource;

/// The commit up to which the source's lines of this time have expired. The lower, the more of them it has.
fn expired_through(state: &SourceState, time: Timestamp) -> Seq {
    let floors = state.floors.iter().filter(|floor| time < floor.from).map(|floor| floor.since);
    if time < state.searchable_from() { Seq::MAX } else { floors.max().unwrap_or(0) }
}

pub(super) fn divide(snapshot: &Snapshot, sources: &mut BTreeMap<SourceId, JobSource>) {
    for pair @ Overlap { outer, inner } in snapshot.overlaps().into_iter().filter(Overlap::is_repeat) {
        if !sources.contains_key(&outer.source.id) || !sources.contains_key(&inner.source.id) {
            continue;
        }
        let bounds = [outer, inner]
            .into_iter()
            .flat_map(|state| state.floors.iter().map(|floor| floor.from).chain([state.searchable_from()]));
        let bounds = Vec::from_iter(BTreeSet::from_iter(bounds.chain([Timestamp::MIN, Timestamp::MAX])));
        let (of_inner, of_outer): (Vec<_>, Vec<_>) = bounds
            .array_windows()
            .map(|&[from, to]| TimeRange { from, to })
            .partition(|time| expired_through(inner, time.from) < expired_through(outer, time.from));
        sources.entry(inner.source.id).and_modify(|job| {
            job.time = job.time.intersect(of_inner.iter().copied().fold(TimeRange::EMPTY, TimeRange::hull));
            cede(job, "", &of_outer);
        });
        sources.entry(outer.source.id).and_modify(|job| cede(job, &pair.prefix(), &of_inner));
    }
}

fn cede(job: &mut JobSource, prefix: &str, times: &[TimeRange]) {
    let searched = times.iter().filter(|time| time.overlaps(job.time));
    job.ceded.extend(searched.map(|time| (prefix.to_owned(), *time)));
}

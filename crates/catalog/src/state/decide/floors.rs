//! Lays a floor when a retention is made longer, and carries it through merges.

use std::collections::BTreeSet;

use spoor_model::{SegmentId, SegmentMeta, Seq, SourceId, Timestamp};

use super::{Draft, Stop, require};
use crate::state::{Floor, Segment, Snapshot, SourceState};

fn reaches_below(meta: &SegmentMeta, source: SourceId, time: Timestamp) -> bool {
    meta.time.from < time && meta.sources.contains(&source)
}

fn live_and_retired(snapshot: &Snapshot) -> impl Iterator<Item = &SegmentMeta> {
    let retired = snapshot.retired().filter_map(|retired| retired.segment.as_ref());
    snapshot.segments().chain(retired).map(|segment| &*segment.meta)
}

impl Draft<'_> {
    /// For a change that may move the source's bound, or begin or call off a lengthening.
    pub(super) fn change_retention(
        &mut self,
        id: SourceId,
        change: impl FnOnce(&mut SourceState, Seq),
    ) -> Result<(), Stop> {
        let snapshot = self.snapshot;
        self.change_source(id, |state, seq| {
            change(state, seq);
            if state.lengthening.is_some_and(|it| it.since == seq) {
                let from = state.retained_from;
                let below = live_and_retired(snapshot).filter(|meta| reaches_below(meta, id, from));
                state.floors.retain(|floor| floor.from > from);
                state.floors.push(Floor { since: seq, from, segments: below.map(|meta| meta.id).collect() });
                // Files in flight are being read without it.
                state.revised = seq;
            }
            let bound = state.expired_by();
            state.floors.retain(|floor| floor.from > bound);
        })
    }

    pub(super) fn carry_floors(&mut self, inputs: &[&Segment], output: &SegmentMeta) -> Result<(), Stop> {
        let snapshot = self.snapshot;
        let has_input = |floor: &Floor| inputs.iter().any(|input| floor.segments.contains(&input.meta.id));
        for state in snapshot.sources().filter(|state| state.floors.iter().any(has_input)) {
            let (id, mut floors) = (state.source.id, state.floors.clone());
            let known: BTreeSet<SegmentId> = live_and_retired(snapshot).map(|meta| meta.id).collect();
            for floor in floors.iter_mut().filter(|floor| has_input(floor)) {
                let mut below = inputs.iter().filter(|input| reaches_below(&input.meta, id, floor.from));
                require(
                    below.all(|input| floor.segments.contains(&input.meta.id)),
                    "a merge mixes expired lines with others as old that are kept",
                )?;
                floor.segments.retain(|segment| known.contains(segment));
                floor.segments.extend(reaches_below(output, id, floor.from).then_some(output.id));
            }
            self.change_source(id, |state, _| state.floors = floors)?;
        }
        Ok(())
    }
}

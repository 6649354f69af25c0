//! The segments of a query that wait for a keeper's verdict.

use std::collections::{BTreeMap, HashSet};

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll};
use spoor_catalog::{Segment, Snapshot};
use spoor_model::{SegmentId, TimeRange};
use spoor_segment::SoughtKeys;

use super::question::Question;
use crate::filters::Verdicts;
use crate::job::Goal;
use crate::local_node::LocalNode;
use crate::position::Position;

#[derive(Default)]
pub struct Filtering {
    waiting: BTreeMap<SegmentId, TimeRange>,
    bound: Option<Position>,
    ruled_out: Vec<SegmentId>,
    has_asked: bool,
    verdicts: parking_lot::Mutex<SelectAll<BoxStream<'static, Verdicts>>>,
}

impl Filtering {
    /// Takes from `loose` those that are worth asking about.
    pub fn ask(
        &mut self,
        local: &LocalNode,
        question: &Question,
        snapshot: &Snapshot,
        loose: &mut Vec<SegmentId>,
    ) {
        // Only the workers have a sweep's plans.
        let is_plain = question.tuning.routing
            && question.tuning.workers.is_none()
            && !matches!(question.goal, Goal::Sweep(_));
        let Some(filters) = local.filters.as_ref().filter(|_| is_plain && !loose.is_empty()) else { return };
        let Some(sought) = SoughtKeys::of(&question.plans) else { return };
        let segments = loose.iter().filter_map(|&id| snapshot.segment(id));
        let segments: Vec<&Segment> = segments.filter(|it| filters.may_have_one(it)).collect();
        if segments.len() < if self.has_asked { 1 } else { local.config.filtered_segments_min } {
            return;
        }
        self.has_asked = true;
        self.waiting.extend(segments.iter().map(|it| (it.meta.id, it.meta.time)));
        self.verdicts.get_mut().push(filters.ask(sought, &segments, snapshot.seq()));
        loose.retain(|id| !self.waiting.contains_key(id));
        self.update_bound();
    }

    /// No line of a waiting segment is greater. None if none waits.
    pub fn bound(&self) -> Option<&Position> {
        self.bound.as_ref()
    }

    /// For segments that have left the query's snapshot, or have changed. Gives how many had been ruled out.
    pub fn leave_out(&mut self, stale: &HashSet<SegmentId>) -> usize {
        self.waiting.retain(|id, _| !stale.contains(id));
        self.update_bound();
        self.ruled_out.extract_if(.., |id| stale.contains(id)).count()
    }

    /// None once no segment waits. Safe to drop midway.
    pub async fn next(&mut self) -> Option<Verdicts> {
        self.bound.as_ref()?;
        let all_left =
            || Verdicts { unfiltered: self.waiting.keys().copied().collect(), ..Verdicts::default() };
        let mut verdicts = self.verdicts.get_mut().next().await.unwrap_or_else(all_left);
        for segments in [&mut verdicts.ruled_out, &mut verdicts.may_match, &mut verdicts.unfiltered] {
            segments.retain(|id| self.waiting.remove(id).is_some());
        }
        self.ruled_out.extend(&verdicts.ruled_out);
        self.update_bound();
        Some(verdicts)
    }

    fn update_bound(&mut self) {
        self.bound = self.waiting.values().copied().max_by_key(|time| time.to).map(Position::above);
    }
}

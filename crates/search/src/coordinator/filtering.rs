//! The segments of a query that wait for a keeper's verdict.
//!
//! When keepers and their stand-ins are all late, the fault may be theirs or the store's, and only a probe can tell. So the
//! query then probes one segment, and twice as many each time that its lookups have all come back. Where the store is
//! sound that soon covers them all. Where it is slow for everyone, the filters come first. See `journal/late-keepers.md`.

use std::collections::{BTreeMap, HashSet};

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{BoxStream, SelectAll};
use spoor_catalog::{Segment, Snapshot};
use spoor_model::{SegmentId, TimeRange};
use spoor_segment::SoughtKeys;
use tokio::time::{Instant, sleep_until};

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
    /// None until it has asked.
    late_from: Option<Instant>,
    /// When it last asked, until its lookups have come back.
    asked_at: Option<Instant>,
    /// How many segments it has stopped waiting for.
    given_up: usize,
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
        if segments.len() < if self.late_from.is_some() { 1 } else { local.config.filtered_segments_min } {
            return;
        }
        let now = Instant::now();
        (self.asked_at, self.late_from) = (Some(now), Some(now + filters.patience()));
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
    pub async fn next(&mut self, has_lookups_under_way: bool) -> Option<Verdicts> {
        self.bound.as_ref()?;
        if let Some(asked_at) = self.asked_at.take_if(|_| !has_lookups_under_way) {
            // Keepers read the same store, so they get as long again as the query's own reads took.
            self.late_from = self.late_from.max(Some(Instant::now() + asked_at.elapsed()));
        }
        let oldest = |count| Verdicts {
            unfiltered: self.waiting.keys().copied().take(count).collect(),
            ..Verdicts::default()
        };
        let late = OptionFuture::from(self.late_from.filter(|_| !has_lookups_under_way).map(sleep_until));
        let mut verdicts = tokio::select! {
            biased;
            verdicts = self.verdicts.get_mut().next() => verdicts.unwrap_or_else(|| oldest(usize::MAX)),
            Some(()) = late => {
                let verdicts = oldest(self.given_up + 1);
                self.given_up += verdicts.unfiltered.len();
                verdicts
            }
        };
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

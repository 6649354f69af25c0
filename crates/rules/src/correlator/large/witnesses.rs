//! The few matches that stand for a large window in all but its measure: its ends, its sources, whether it is live,
//! and the line that its alert shows. They are the first and the last of each sort.

use std::collections::{BTreeMap, BTreeSet};

use spoor_model::{SourceId, Timestamp};

use crate::correlator::event::{Event, Kind, Origin, Progress};
use crate::correlator::group::Stretches;
use crate::counting::Counting;

/// All that judging asks of a single match.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Sort {
    kind: Kind,
    origin: Origin,
    progress: Progress,
    /// The only one, which needs no allocation, or else all.
    sources: Result<SourceId, Vec<SourceId>>,
    is_time_guessed: bool,
    is_refund: bool,
    is_covered: [bool; 2],
    value: Option<u64>,
    /// The latest cut that is not after it, and whether it is at that instant.
    cut: Option<(Timestamp, bool)>,
}

#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    /// Each of these values is a sort of its own.
    pub values: BTreeSet<u64>,
    /// By value, the instants that part its matches into more sorts.
    cuts: BTreeSet<(Option<u64>, Timestamp)>,
    kept: BTreeMap<Sort, (Event, Option<Event>)>,
}

impl Witnesses {
    pub fn cut_at(&mut self, time: Timestamp) {
        self.cuts.insert((None, time));
    }

    pub fn add(&mut self, rule: &Counting, alerted: &Stretches, event: &Event) {
        let &Event { kind, origin, progress, source, is_time_guessed, time, .. } = event;
        let value = self.values.get(&event.value).copied();
        let cut = self.cuts.range((value, Timestamp::MIN)..=(value, time)).next_back();
        let sort = Sort {
            kind,
            origin,
            progress,
            sources: source.ok_or_else(|| event.sources().to_vec()),
            is_time_guessed,
            is_refund: event.is_refund(rule),
            is_covered: [Kind::Live, Kind::Historical].map(|kind| alerted.covers(time, kind)),
            value,
            cut: cut.map(|(_, cut)| (*cut, *cut == time)),
        };
        let Some((first, last)) = self.kept.get_mut(&sort) else {
            self.kept.insert(sort, (event.clone(), None));
            return;
        };
        let mut other = event.clone();
        if other.order() < first.order() {
            std::mem::swap(first, &mut other);
        }
        if last.as_ref().is_none_or(|last| last.order() < other.order()) {
            *last = Some(other);
        }
    }

    /// Ends a scan.
    pub fn take(&mut self) -> Vec<Event> {
        let kept = std::mem::take(&mut self.kept).into_values();
        kept.flat_map(|(first, last)| [Some(first), last]).flatten().collect()
    }

    /// Has the next scan keep the nearest steps before and after each of these. A sequence that has any way through
    /// the matches has one by nearest steps, so as many scans as it has steps find it.
    pub fn follow_steps(&mut self, steps: &[Event]) {
        for step in steps {
            self.cuts.extend([step.value.wrapping_sub(1), step.value + 1].map(|it| (Some(it), step.time)));
        }
    }
}

//! What is stored of a detached search, and when its answer may be shown. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Snapshot, SourceState};
use spoor_model::{Seq, SourceId, TimeRange, Timestamp};
use spoor_search::{SearchRequest, Uncovered};

use crate::access::Caller;

const KEPT_FOR: Duration = Duration::from_hours(24);
const EXPIRING: &str = "past the source's retention before this job expires";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Job {
    pub request: SearchRequest,
    /// It runs with these rights, and only while they stand.
    pub caller: Caller,
    pub created_at: Timestamp,
    /// Those begun since it last had an outcome.
    pub attempts: u32,
    /// Of the latest attempt.
    pub node: Option<String>,
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// From the snapshot of commit `as_of`.
    Answered {
        as_of: Seq,
        sources: Vec<SearchedSource>,
    },
    Failed(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchedSource {
    id: SourceId,
    name: String,
    /// No line that the answer shows or counts is earlier.
    earliest: Timestamp,
}

#[derive(PartialEq)]
pub(crate) enum Progress<'a> {
    Running,
    Done,
    Failed(&'a str),
}

/// What one attempt searches.
#[derive(Default)]
pub(super) struct Extent {
    pub as_of: Seq,
    pub sources: Vec<SearchedSource>,
    pub not_before: BTreeMap<SourceId, Timestamp>,
    pub left_out: Vec<Uncovered>,
}

impl Job {
    pub fn new(request: SearchRequest, caller: Caller, created_at: Timestamp) -> Self {
        Self { request, caller, created_at, attempts: 0, node: None, outcome: None }
    }

    pub fn expires_at(&self) -> Timestamp {
        self.created_at.plus(KEPT_FOR)
    }

    /// An answer with lines that have since been given up is never shown. The job runs again instead.
    pub fn progress(&self, snapshot: &Snapshot) -> Progress<'_> {
        let is_kept =
            |it: &SearchedSource| snapshot.source(it.id).is_some_and(|now| bound(now) <= it.earliest);
        match &self.outcome {
            Some(Outcome::Answered { as_of, sources })
                if self.last_dismissal(snapshot) <= *as_of && sources.iter().all(is_kept) =>
            {
                Progress::Done
            }
            Some(Outcome::Failed(error)) => Progress::Failed(error),
            _ => Progress::Running,
        }
    }

    /// A source that has divided a folder may have taken its files from one that was searched.
    fn last_dismissal(&self, snapshot: &Snapshot) -> Seq {
        let relevant = snapshot.sources().filter(|it| it.has_divided || self.searches(&it.source.name));
        relevant.map(|it| it.last_dismissal).max().unwrap_or(0)
    }

    /// An answer made with unlimited rights has statistics that tell of other sources.
    pub fn may_be_read_by(&self, reader: &Caller) -> bool {
        matches!(&self.outcome, Some(Outcome::Answered { sources, .. }) if sources.iter().all(|it| reader.may_read(&it.name)))
            && (reader.sources.is_none() || self.caller.sources.is_some())
    }

    fn searches(&self, source: &String) -> bool {
        (self.request.sources.as_ref())
            .map_or_else(|| self.caller.sees_by_default(source), |it| it.contains(source))
    }

    /// A count cannot shed a line later. So lines that will expire while the answer is kept are left out at once.
    pub(super) fn extent(&self, snapshot: &Snapshot) -> Extent {
        let SearchRequest { from, to, .. } = self.request;
        let asked = TimeRange { from: from.unwrap_or(Timestamp::MIN), to: to.unwrap_or(Timestamp::MAX) };
        let mut firsts = BTreeMap::new();
        for meta in snapshot.segments().map(|segment| &segment.meta) {
            for state in meta.sources.iter().filter_map(|id| snapshot.source(*id)) {
                let held =
                    meta.time.intersect(asked).intersect(TimeRange { from: state.retained_from, ..asked });
                if !held.is_empty() {
                    let first = firsts.entry(state.source.id).or_insert(held.from);
                    *first = held.from.min(*first);
                }
            }
        }
        let mut extent = Extent { as_of: snapshot.seq(), ..Extent::default() };
        for state in snapshot.sources().filter(|state| self.searches(&state.source.name)) {
            let (id, name) = (state.source.id, state.source.name.clone());
            let first = firsts.get(&id).copied().unwrap_or(Timestamp::MAX);
            let last_bound = state.bound_at(self.expires_at()).max(bound(state));
            if first < last_bound {
                extent.not_before.insert(id, last_bound);
                let (from, to) = (state.retained_from.max(asked.from), last_bound.min(asked.to));
                extent.left_out.push(Uncovered { source: name.clone(), from, to, reason: EXPIRING.into() });
            }
            extent.sources.push(SearchedSource { id, name, earliest: first.max(last_bound) });
        }
        extent
    }
}

/// From here on the source has given up no line.
fn bound(state: &SourceState) -> Timestamp {
    state.only_guesses_before.map_or(state.retained_from, |time| time.max(state.retained_from))
}

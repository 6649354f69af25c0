//! What is stored of a detached search, and when its answer may be shown. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{ClusterTime, Snapshot, SourceState};
use spoor_model::{Seq, SourceId, TimeRange, Timestamp};
use spoor_search::SearchRequest;

use crate::access::Caller;
use crate::names::fits;

const KEPT_FOR: Duration = Duration::from_hours(24);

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
    Answered(Basis),
    Failed(String),
}

/// What an answer was made from. It does not list the sources, since there may be thousands and every node holds every job.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Basis {
    /// The snapshot's commit.
    as_of: Seq,
    /// Sources are numbered as they are added, so the count up to this one changes only when one is removed.
    newest_source: Option<SourceId>,
    sources: usize,
}

#[derive(PartialEq)]
pub(crate) enum Progress<'a> {
    Running,
    Done,
    Failed(&'a str),
}

/// What one attempt searches.
pub(crate) struct Extent {
    pub basis: Basis,
    pub names: Vec<String>,
    pub not_before: BTreeMap<SourceId, Timestamp>,
    pub expiring: BTreeSet<SourceId>,
}

impl Job {
    pub fn new(request: SearchRequest, caller: Caller, now: ClusterTime) -> Self {
        Self { request, caller, created_at: now.timestamp(), attempts: 0, node: None, outcome: None }
    }

    pub fn has_run(&self) -> bool {
        self.node.is_some()
    }

    pub fn expires_at(&self) -> Timestamp {
        self.created_at.plus(KEPT_FOR)
    }

    /// An answer with lines that have since been given up is never shown. The job runs again instead.
    pub fn progress(&self, snapshot: &Snapshot) -> Progress<'_> {
        match &self.outcome {
            Some(Outcome::Answered(basis)) if self.stands(basis, snapshot) => Progress::Done,
            Some(Outcome::Failed(error)) => Progress::Failed(error),
            _ => Progress::Running,
        }
    }

    fn stands(&self, basis: &Basis, snapshot: &Snapshot) -> bool {
        // A source that has divided a folder may have taken its files from one that was searched.
        let dividing = snapshot.sources().filter(|it| it.has_divided);
        self.searched(basis, snapshot).count() == basis.sources
            && self.searched(basis, snapshot).chain(dividing).all(|it| it.last_intervention() <= basis.as_of)
            && !self.may_have_given_up_files(basis, snapshot)
            && !self.has_lost_rights_to_lines(basis, snapshot)
    }

    /// Others may still read those lines, so their jobs need not run again for each file that moves.
    fn has_lost_rights_to_lines(&self, basis: &Basis, snapshot: &Snapshot) -> bool {
        self.caller.sources.is_some()
            && self.searched(basis, snapshot).any(|it| it.gave_up_lines > Some(basis.as_of))
    }

    /// A source within or around one that was searched takes that one's excluded files as it reads its old ones.
    fn may_have_given_up_files(&self, basis: &Basis, snapshot: &Snapshot) -> bool {
        let has_read_since = |it: &SourceState| {
            snapshot
                .backfill(&it.source.name)
                .is_some_and(|(it, set_by)| it.has_ended && set_by > basis.as_of)
        };
        let mut pairs =
            snapshot.nestings().into_iter().flat_map(|it| [(it.outer, it.inner), (it.inner, it.outer)]);
        pairs.any(|(own, other)| self.has_searched(basis, own) && has_read_since(other))
    }

    /// An answer made with unlimited rights has statistics that tell of other sources.
    pub(super) fn may_be_read_by(&self, reader: &Caller, snapshot: &Snapshot) -> bool {
        let Some(Outcome::Answered(basis)) = &self.outcome else { return false };
        self.searched(basis, snapshot).all(|it| reader.may_read(&it.source.name))
            && (reader.sources.is_none() || self.caller.sources.is_some())
    }

    fn searched<'a>(
        &'a self,
        basis: &'a Basis,
        snapshot: &'a Snapshot,
    ) -> impl Iterator<Item = &'a SourceState> {
        snapshot.sources().filter(|it| self.has_searched(basis, it))
    }

    fn has_searched(&self, basis: &Basis, state: &SourceState) -> bool {
        Some(state.source.id) <= basis.newest_source && self.searches(&state.source.name)
    }

    fn searches(&self, source: &str) -> bool {
        let is_usual = self.caller.sees_by_default(source);
        let names_it = |name: &String| name == source || (is_usual && fits(name, source));
        self.request.sources.as_ref().map_or(is_usual, |names| names.iter().any(names_it))
    }

    /// A count cannot shed a line later. So lines that will expire while the answer is kept are left out at once.
    pub fn extent(&self, snapshot: &Snapshot) -> Extent {
        let searched = Vec::from_iter(snapshot.sources().filter(|it| self.searches(&it.source.name)));
        let newest_source = searched.iter().map(|it| it.source.id).max();
        let basis = Basis { as_of: snapshot.seq(), newest_source, sources: searched.len() };
        let from = self.request.from.unwrap_or(Timestamp::MIN);
        let expiring = BTreeMap::from_iter(searched.iter().filter_map(|it| {
            let time = TimeRange { from: it.retained_from.max(from), to: it.bound_at(self.expires_at()) };
            (!time.is_empty()).then_some((it.source.id, time))
        }));
        // Segments are shared, so their times would tell a limited caller of other sources.
        let with_lines = match self.caller.sources {
            None => with_lines(snapshot, &expiring),
            Some(_) => expiring.keys().copied().collect(),
        };
        let not_before = expiring.iter().map(|(id, time)| (*id, time.to)).collect();
        let names = searched.iter().map(|it| it.source.name.clone()).collect();
        Extent { basis, names, not_before, expiring: with_lines }
    }
}

/// The sources that may have lines in their range.
fn with_lines(snapshot: &Snapshot, times: &BTreeMap<SourceId, TimeRange>) -> BTreeSet<SourceId> {
    let ranges = BTreeSet::from_iter(times.values().map(|time| (time.from, time.to)));
    let is_near = |time: TimeRange| ranges.iter().any(|&(from, to)| time.overlaps(TimeRange { from, to }));
    let near = snapshot.segments().map(|it| &it.meta).filter(|meta| is_near(meta.time));
    near.flat_map(|meta| {
        meta.sources.iter().filter(|id| times.get(id).is_some_and(|it| it.overlaps(meta.time)))
    })
    .copied()
    .collect()
}

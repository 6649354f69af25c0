//! The search of one period. This crate must not know how searches work, so the node does them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::BoxFuture;
use spoor_catalog::Snapshot;
use spoor_model::{SourceId, TimeRange};
use spoor_rules::Rule;

use crate::batch::PeriodAnswer;

pub trait PeriodSearcher: Send + Sync + 'static {
    /// The largest of these sources'. None if one is not known.
    fn lag(&self, sources: &BTreeSet<SourceId>) -> Option<Duration>;

    /// On a snapshot that it confirms.
    fn answer(&self, search: PeriodSearch) -> BoxFuture<'_, Result<PeriodAnswer, PeriodFailure>>;
}

#[derive(Clone, Debug)]
pub struct PeriodFailure {
    pub reason: String,
    /// It might have fitted in the node's memory without the searches beside it.
    pub is_crowded_out: bool,
}

impl From<String> for PeriodFailure {
    fn from(reason: String) -> Self {
        Self { reason, is_crowded_out: false }
    }
}

#[derive(Clone, Debug)]
pub struct PeriodSearch {
    pub query: String,
    pub time: TimeRange,
    pub sources: Vec<String>,
}

/// Those that a rule searches.
pub struct SearchedSources {
    pub(super) ids: BTreeSet<SourceId>,
    pub names: Vec<String>,
    /// Without one of its sources, a rule would take that one for silent.
    pub missing: Option<String>,
}

impl SearchedSources {
    pub fn of(rule: &Rule, snapshot: &Snapshot) -> Self {
        let read = Vec::from_iter(snapshot.sources().map(|it| &it.source).filter(|it| rule.reads_source(it)));
        let known = BTreeSet::from_iter(read.iter().flat_map(|it| it.names()));
        let unknown = rule.sources().iter().find(|name| !known.contains(name));
        let missing = unknown.map(|name| format!("there is no source named `{name}`"));
        Self {
            ids: read.iter().map(|it| it.id).collect(),
            names: read.iter().map(|it| it.name.clone()).collect(),
            missing: missing.or_else(|| read.is_empty().then(|| "there is no source".to_owned())),
        }
    }

    /// Whether lines may have moved to a source that is not among these.
    pub(super) fn has_been_split(&self, rule: &Rule, snapshot: &Snapshot) -> bool {
        let mut parts = snapshot.sources().map(|it| &it.source).filter(|it| it.settings.split_from.is_some());
        parts.any(|it| rule.reads_source(it) && !self.ids.contains(&it.id))
    }

    /// A search only warns of expired lines. That will do for a window that is longer than the retention, and so always
    /// has some, but not for a period that has lost lines by being judged late.
    pub fn check_retention(&self, snapshot: &Snapshot, time: TimeRange) -> Result<(), String> {
        let days_in_window = time.to.since(time.from).as_secs() / 86_400;
        let states = self.ids.iter().filter_map(|id| snapshot.source(*id));
        let mut expired = states.filter(|it| it.searchable_from() > time.from);
        match expired
            .find(|it| it.source.settings.retention_days.is_none_or(|days| u64::from(days) > days_in_window))
        {
            Some(state) => Err(format!("{}: some of the period's lines have expired", state.source.name)),
            None => Ok(()),
        }
    }
}

//! The catalog as handlers get it. A snapshot is given only for a caller, and lacks the sources that are not theirs to read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Catalog, CatalogError, Declined, Ledger, Member, Pin, Release, Snapshot};
use spoor_model::SourceId;
use spoor_search::SearchRequest;

use super::{AUDIT_SOURCE, Caller, Role};
use crate::error::ApiError;
use crate::names::fits;

/// Each is held against every source.
pub(crate) const SOURCE_PATTERNS_MAX: usize = 100;

#[derive(Clone)]
pub(crate) struct Views(Catalog);

fn view(snapshot: &Snapshot, caller: &Caller) -> Arc<Snapshot> {
    let audit = snapshot.source_named(AUDIT_SOURCE).filter(|_| !caller.may_read(AUDIT_SOURCE));
    Arc::new(match caller.sources {
        None => snapshot.without_sources(audit.map(|state| state.source.id)),
        Some(_) => snapshot.with_sources(|source| caller.may_read(&source.name)),
    })
}

impl Views {
    pub fn of(catalog: Catalog) -> Self {
        Self(catalog)
    }

    pub fn latest(&self, caller: &Caller) -> Arc<Snapshot> {
        view(&self.0.latest(), caller)
    }

    pub async fn confirmed(&self, caller: &Caller) -> Result<Arc<Snapshot>, CatalogError> {
        Ok(view(&*self.0.confirmed().await?, caller))
    }

    /// The ledger is asked by the IDs of the snapshot's sources.
    pub async fn confirmed_ledger(&self, caller: &Caller) -> Result<(Arc<Snapshot>, Ledger), CatalogError> {
        let ledger = self.0.confirmed_ledger().await?;
        Ok((view(ledger.snapshot(), caller), ledger))
    }

    /// Puts in place of each name with a `*` the sources that it fits, of those that the caller sees by default.
    pub async fn expand_sources(
        &self,
        caller: &Caller,
        asked: &mut Option<Vec<String>>,
    ) -> Result<(), ApiError> {
        let Some(names) = asked else { return Ok(()) };
        let patterns = BTreeSet::from_iter(names.extract_if(.., |name| name.contains('*')));
        if patterns.is_empty() {
            return Ok(());
        }
        if patterns.len() > SOURCE_PATTERNS_MAX {
            return Err(ApiError::invalid(format!(
                "at most {SOURCE_PATTERNS_MAX} names of sources may have a `*`"
            )));
        }
        // Or a source that was just added through another node would be left out in silence.
        let snapshot = self.confirmed(caller).await?;
        let seen = Vec::from_iter(caller.default_sources(&snapshot).map(|state| &state.source.name));
        if let Some(unmet) = patterns.iter().find(|pattern| !seen.iter().any(|name| fits(pattern, name))) {
            return Err(ApiError::no_such("source", unmet));
        }
        names.extend(seen.into_iter().filter(|name| patterns.iter().any(|it| fits(it, name))).cloned());
        Ok(())
    }

    /// Only an administrator may read every source.
    pub fn whole(&self, caller: &Caller) -> Result<&Catalog, ApiError> {
        caller.require(Role::Admin).map(|()| &self.0)
    }

    /// For searches that make one answer. The searcher confines each to its caller's sources.
    pub async fn pin_for(&self, request: &mut SearchRequest) -> Result<Pin, CatalogError> {
        let snapshot = self.0.confirmed().await?;
        Ok(self.0.pin(request.snapshot.insert(snapshot)))
    }

    pub fn added_within(&self, source: SourceId) -> Option<Duration> {
        self.0.added_within(source)
    }

    /// They name sources.
    pub fn declined(&self, caller: &Caller) -> Vec<Declined> {
        if caller.sources.is_none() { self.0.declined().to_vec() } else { Vec::new() }
    }
}

/// What tells of no source.
impl Views {
    pub async fn answers(&self) -> bool {
        self.0.confirmed().await.is_ok()
    }

    pub fn format(&self) -> u16 {
        self.0.format()
    }

    pub fn require_sixth_format(&self, what: &str) -> Result<(), ApiError> {
        super::require_sixth_format(&self.0, what)
    }

    pub fn members_and_leader(&self) -> Vec<Member> {
        self.0.members_and_leader()
    }

    pub fn leader(&self) -> Option<String> {
        self.0.leader()
    }

    pub fn is_leader(&self) -> bool {
        self.0.is_leader()
    }

    pub async fn silent_nodes(&self) -> Vec<(String, Duration)> {
        self.0.silent_nodes().await
    }

    pub async fn releases(&self) -> BTreeMap<String, Release> {
        self.0.releases().await
    }
}

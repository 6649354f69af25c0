//! Tells a horizon which times the denied files leave open.

use std::collections::{BTreeMap, BTreeSet};

use spoor_catalog::{Ledger, Snapshot};
use spoor_model::{Seq, SourceId};
use spoor_rules::Horizon;

use super::Counter;
use crate::counting::denied::{DeniedFiles, at_most, failing};

impl Counter<'_> {
    /// The ledger must be no older than the lags, which a file leaves by failing, and no newer than the matches that are read.
    pub async fn add_denials(&self, files: &DeniedFiles, ledger: &Ledger, horizon: &mut Horizon) {
        let matters = self.assignment.rules.has_windows_that_wait() || !self.state.debts.is_empty();
        let until = match matters {
            true => files.until(&self.backend.catalog, ledger).await,
            false => failing(ledger.snapshot()).filter_map(|it| Some((it.source.id, at_most(it)?))).collect(),
        };
        horizon.lags.iter_mut().for_each(|lag| lag.denied_until = until.get(&lag.source.id).copied());
        self.prolong_denials(ledger.snapshot(), ledger.snapshot().seq(), horizon);
    }

    /// A denial counts until all that had landed by its end is indexed. A folder that has opened has yet to give its files,
    /// and a file that has gone may have been moved. So does one that ended after the last commit that was read.
    pub(super) fn prolong_denials(&self, snapshot: &Snapshot, as_of: Seq, horizon: &mut Horizon) {
        for state in snapshot.sources().filter(|it| it.denials.ended_until(|_| true).is_some()) {
            let Ok(at) = horizon.lags.binary_search_by_key(&state.source.id, |lag| lag.source.id) else {
                continue;
            };
            let lag = &mut horizon.lags[at];
            let complete_at = lag.complete_at(horizon.at);
            let is_recent = |commit| {
                commit > as_of || self.stopwatch.committed_by(commit).is_none_or(|it| it >= complete_at)
            };
            lag.denied_until = lag.denied_until.max(state.denials.ended_until(is_recent));
        }
    }

    pub(super) fn denied_sources(&self, horizon: &Horizon) -> BTreeMap<String, BTreeSet<SourceId>> {
        let debts = self.state.debts.iter().map(|it| &it.debt);
        self.state.windows.denied_sources(&self.assignment.rules, horizon, debts)
    }
}

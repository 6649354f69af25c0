//! Tells a horizon which times the denied files leave open.

use std::collections::{BTreeMap, BTreeSet};

use spoor_catalog::{Ledger, Snapshot};
use spoor_model::{Seq, SourceId};
use spoor_rules::Horizon;

use super::Counter;
use crate::counting::denied::{DeniedFiles, at_most};

impl Counter<'_> {
    /// The ledger must be no older than the lags, which a file leaves by failing, and no newer than the matches that are read.
    pub async fn add_denials(&self, files: &DeniedFiles, ledger: &Ledger, horizon: &mut Horizon) {
        let matters = self.assignment.rules.has_windows_that_wait() || !self.state.debts.is_empty();
        let exact = if matters { Some(files.until(&self.backend.catalog, ledger).await) } else { None };
        for lag in &mut horizon.lags {
            lag.denied_until = match &exact {
                Some(exact) => exact.get(&lag.source.id).copied(),
                None => ledger.snapshot().source(lag.source.id).and_then(at_most),
            };
        }
        self.prolong_denials(ledger.snapshot(), ledger.snapshot().seq(), horizon);
    }

    /// A denial counts until all that had landed by its end is indexed. A folder that has opened has yet to give its files,
    /// and a file that has gone may have been moved. So does one that ended after the last commit that was read.
    pub(super) fn prolong_denials(&self, snapshot: &Snapshot, as_of: Seq, horizon: &mut Horizon) {
        for lag in &mut horizon.lags {
            let complete_at = lag.complete_at(horizon.at);
            let is_recent = |commit| {
                commit > as_of || self.stopwatch.committed_by(commit).is_none_or(|it| it >= complete_at)
            };
            let ended = snapshot.source(lag.source.id).and_then(|it| it.denials.ended_until(is_recent));
            lag.denied_until = lag.denied_until.max(ended);
        }
    }

    pub(super) fn denied_sources(&self, horizon: &Horizon) -> BTreeMap<String, BTreeSet<SourceId>> {
        let debts = self.state.debts.iter().map(|it| &it.debt);
        self.state.windows.denied_sources(&self.assignment.rules, horizon, debts)
    }
}

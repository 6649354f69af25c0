//! Ends a period: the windows that were due by a save get the verdicts of the rules that it replaced.

use spoor_catalog::Snapshot;
use spoor_model::Timestamp;
use spoor_rules::Horizon;

use super::Counter;
use crate::book::Ending;

impl Counter<'_> {
    /// Call it when the period has changed. A save is dated once, since a later owner's stopwatch may have lost time.
    pub(super) fn date_saves(&mut self) {
        let (period, saves) = (&self.assignment.period, &mut self.state.progress.saves.0);
        saves.version = saves.version.max(Some(period.version));
        let date = |commit| saves.times.get(&commit).copied().unwrap_or(self.stopwatch.newest_until(commit));
        saves.times = period.endings.iter().map(|it| (it.commit, date(it.commit))).collect();
    }

    /// That of the period, once all its batches have been taken.
    pub(super) fn ending(&self) -> Option<&Ending> {
        let (period, progress) = (&self.assignment.period, &self.state.progress);
        period
            .end
            .filter(|end| end.batch <= progress.counted_through && !progress.place().has_passed(*end))?;
        period.endings.first().filter(|_| progress.replay_through.is_none())
    }

    /// The horizon that a shard with no backlog had at the save. None unless this round ends the period.
    pub(super) fn horizon_at_ending(&self, snapshot: &Snapshot, present: &Horizon) -> Option<Horizon> {
        let ending = self.ending()?;
        let at = self.state.progress.saves.0.times.get(&ending.commit).copied().unwrap_or(Timestamp::MIN);
        let mut horizon = Horizon { at, ..present.clone() };
        for lag in &mut horizon.lags {
            (lag.usual, lag.is_reindexing) = ending.state_of(lag.source.id);
            lag.longest = None;
            lag.reindexed.retain(|(order, _)| *order <= ending.commit);
        }
        self.prolong_denials(snapshot, ending.commit, &mut horizon);
        Some(horizon)
    }
}

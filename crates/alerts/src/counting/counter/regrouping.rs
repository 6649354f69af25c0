//! Brings the spellings of each value together, once the cluster has format 6.
//!
//! A shard that has all its rules' groups does so in place. Where format 5 has halved them, the spellings lie in
//! different shards. Those come to one cursor, and then one commit has them all rebuild, divided by plain spellings.

use spoor_catalog::{AlertPosition, Ledger, SIXTH, Snapshot};
use spoor_rules::{Correlator, Recording};

use super::Counter;
use crate::counting::progress::{DEBTS_REGISTER, ERROR_REGISTER, Progress};
use crate::counting::shard::{Shard, duties};
use crate::counting::state::{Commit, ShardState};
use crate::counting::upgrade;
use crate::error::Result;
use crate::stored::Trailing;

impl Counter<'_> {
    fn keeps_spellings_apart_needlessly(&self) -> bool {
        !self.state.progress.joins_spellings.0 && self.backend.catalog.format() >= SIXTH
    }

    /// Whether a round must follow.
    pub async fn join_spellings_in_place(&mut self, snapshot: &Snapshot) -> Result<bool> {
        if !self.keeps_spellings_apart_needlessly() || self.range().bits > 0 {
            return Ok(false);
        }
        self.state.progress.joins_spellings.0 = true;
        if self.state.windows.bytes() == 0 && self.state.windows.pages().next().is_none() {
            return Ok(false);
        }
        self.follow_rules(snapshot).await?;
        self.state.windows.look_for_spellings(&self.assignment.rules);
        Ok(true)
    }

    /// The shards of its partition, if they are to regroup now. None waits for one that fails or rebuilds, and a debt's
    /// groups cannot move.
    fn shards_to_regroup(&self, snapshot: &Snapshot) -> Result<Vec<(Shard, Progress)>> {
        if !self.keeps_spellings_apart_needlessly() || self.state.progress.replay_through.is_some() {
            return Ok(Vec::new());
        }
        let mut all = Vec::new();
        let partition = self.state.shard.partition;
        for shard in duties(snapshot).filter_map(Shard::of_duty).filter(|it| it.partition == partition) {
            let stored = upgrade::progress(snapshot, shard)?;
            let has = |kind| snapshot.register(&shard.register(kind)).is_some();
            if stored.replay_through.is_some() || has(DEBTS_REGISTER) || has(ERROR_REGISTER) {
                return Ok(Vec::new());
            }
            all.push((shard, stored));
        }
        Ok(all)
    }

    /// The batch at which it waits for the others: the last that any has judged.
    pub fn meeting_point(&self, snapshot: &Snapshot) -> Result<Option<AlertPosition>> {
        let furthest = self.shards_to_regroup(snapshot)?.iter().map(|(_, it)| it.read_through).max();
        Ok(furthest.map(|it| it.max(self.state.progress.counted_through)))
    }

    /// Whether it has come there, and the others can see that.
    pub fn is_at(&self, meeting_point: AlertPosition) -> bool {
        self.saved.read_through == meeting_point
            && self.state.progress.counted_through == meeting_point
            && !self.has_unsaved()
            && !self.has_reached_a_save()
    }

    /// The first shard does it for all, once they have met. True if it has tried, which makes this state worthless.
    pub async fn regroup(&self, ledger: &Ledger) -> Result<bool> {
        let (snapshot, rules) = (ledger.snapshot(), &self.assignment.rules);
        let all = self.shards_to_regroup(snapshot)?;
        let place = |it: &Progress| (it.read_through, it.saves.0.version);
        if self.state.shard.index != 0 || all.iter().any(|(_, it)| place(it) != place(&self.saved)) {
            return Ok(false);
        }
        let (mut windows, waits) = (Vec::new(), rules.has_waiting_windows());
        for (shard, _) in &all {
            windows.push(self.original(snapshot, *shard, waits).await?);
        }
        let (recovery, stored) = (Correlator::recovery_of_all(&windows, rules), all.iter().map(|(_, it)| it));
        let mut unreadable = Vec::from_iter(stored.clone().flat_map(|it| it.unreadable.iter().copied()));
        unreadable.sort();
        unreadable.dedup();
        let recording = stored.clone().filter_map(|it| it.recording.0.clone()).reduce(Recording::join);
        let after = stored.map(|it| it.needed_after).min().unwrap_or_default();
        let mut commit = Commit::after(snapshot);
        for (shard, own) in all {
            let progress = Progress {
                counted_through: after,
                replay_through: Some(own.read_through),
                unreadable: unreadable.clone(),
                recording: Trailing(recording.clone()),
                joins_spellings: Trailing(true),
                ..own
            };
            let mut state =
                ShardState::new(shard, progress, Correlator::recovering(recovery.clone()), Vec::new());
            state.store_pages_and_recovery(rules, &mut commit);
            state.store_windows(self.backend, &mut commit).await?;
        }
        if commit.make(self.backend).await?.is_some() {
            tracing::info!(partition = self.state.shard.partition, "counting rebuilds, to join spellings");
        }
        Ok(true)
    }
}

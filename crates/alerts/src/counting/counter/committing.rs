//! Ends a round: the cursor, the windows and the alerts that they gave become one commit.

use std::collections::BTreeMap;

use spoor_catalog::Snapshot;
use spoor_rules::Debt;

use super::Counter;
use crate::counting::progress::{
    ERROR_REGISTER, LOSS_REGISTER, PAGED_REGISTER, PAGES_REGISTER, Progress, RECOVERY_REGISTER, REGISTER,
};
use crate::counting::removed::NOTABLE_LAG;
use crate::counting::state::Commit;
use crate::counting::upgrade;
use crate::error::Result;
use crate::stored::encode;

impl Counter<'_> {
    pub(super) fn update_progress(&mut self) {
        self.state.progress.denied_sources.0 = self.denied_sources(&self.all_read);
        let (progress, windows) = (&mut self.state.progress, &self.state.windows);
        let (debts, now) = (self.state.debts.iter().map(|it| &it.debt), self.stopwatch.read());
        let owed =
            debts.clone().flat_map(Debt::held).map(|(rule, due)| (rule.to_owned(), Some(now.since(due))));
        let held = windows.overdue(&self.assignment.rules, &self.all_read).into_iter().chain(owed);
        let held =
            held.filter_map(|(rule, held)| Some((rule, held.filter(|it| *it >= NOTABLE_LAG)?.as_secs())));
        progress.read_through = progress.counted_through;
        progress.stopwatch = now;
        progress.held_seconds = held.collect();
        // A rule that has lived on withholds the same windows as its debts.
        let mut not_judged = BTreeMap::from_iter(windows.doubted());
        for (rule, withheld) in debts.flat_map(|it| &it.withheld) {
            let most = not_judged.entry(rule.clone()).or_default();
            *most = *withheld.max(most);
        }
        progress.not_judged = Vec::from_iter(not_judged);
        self.state.note_unjudged_sums(&self.assignment.rules);
    }

    /// Windows that raised nothing follow from the batches, so a new owner can as well read those again.
    fn can_store_later(&self) -> bool {
        let Progress { stopwatch, ref unreadable, .. } = self.state.progress;
        self.store_by.is_some_and(|due| stopwatch < due)
            && *unreadable == self.saved.unreadable
            && self.saved.replay_through.is_none()
            && !self.is_stored_before_a_save()
    }

    /// False if another node committed first, which makes this state worthless.
    pub(super) async fn commit(&mut self, mut commit: Commit<'_>) -> Result<bool> {
        let shard = self.state.shard;
        self.update_progress();
        self.state.store_pages_and_recovery(&self.assignment.rules, &mut commit);
        if let Some(loss) = self.unsaved_loss.take() {
            commit.set(&shard.register(LOSS_REGISTER), encode(&loss), Vec::new());
        }
        commit.delete(&shard.register(ERROR_REGISTER));
        upgrade::OLD_REGISTERS.into_iter().for_each(|name| commit.delete(name));
        self.is_unstored = commit.is_empty() && self.can_store_later();
        if self.is_unstored {
            let Progress { read_through, held_seconds, not_judged, denied_sources, .. } =
                self.state.progress.clone();
            self.saved =
                Progress { read_through, held_seconds, not_judged, denied_sources, ..self.saved.clone() };
            commit.set(&self.duty, encode(&self.saved), self.state.log.blobs());
        } else {
            self.state.store_windows(self.backend, &mut commit).await?;
            self.saved = self.state.progress.clone();
            self.store_by = Some(self.saved.stopwatch.plus(shard.stored_every()));
        }
        self.version = self.backend.catalog.attend(&self.duty, commit.make(self.backend)).await?;
        Ok(self.version.is_some())
    }

    /// For a shard whose rules have all gone.
    pub async fn dissolve(&self, snapshot: &Snapshot) -> Result<()> {
        let mut commit = Commit::after(snapshot);
        for kind in
            [REGISTER, PAGED_REGISTER, PAGES_REGISTER, RECOVERY_REGISTER, ERROR_REGISTER, LOSS_REGISTER]
        {
            commit.delete(&self.state.shard.register(kind));
        }
        commit.make(self.backend).await.map(drop)
    }
}

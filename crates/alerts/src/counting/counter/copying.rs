//! Takes a shard back over the recorded matches when it gets the copy of a rule that other shards count.

use spoor_catalog::Snapshot;
use spoor_model::Timestamp;
use spoor_rules::{Correlator, Family, Horizon, ShardedRule};

use super::Counter;
use crate::counting::log::WindowLog;
use crate::counting::progress::{self, RECOVERY_REGISTER};
use crate::counting::shard::{Shard, duties};
use crate::counting::upgrade;
use crate::error::{AlertsError, Result};

impl Counter<'_> {
    pub fn family_with_new_copy(&self, snapshot: &Snapshot) -> Option<&Family> {
        let has_one = |family: &&Family| family.rules.iter().any(|rule| self.state.windows.is_new_copy(rule));
        self.assignment.families.iter().find(has_one).filter(|_| self.is_assigned(snapshot))
    }

    fn shards_with_original(&self, snapshot: &Snapshot, copy: &ShardedRule) -> Vec<Shard> {
        let is_original = |it: &ShardedRule| it.id == copy.id && it.is_in(&self.assignment.rules);
        let has_original = |shard: &Shard| {
            self.assignment
                .partitions
                .all
                .get(&shard.partition)
                .is_some_and(|it| it.rules.iter().any(is_original))
        };
        duties(snapshot).filter_map(Shard::of_duty).filter(has_original).collect()
    }

    /// Whether the original of a new copy has yet to record what it found before the save.
    pub fn awaits_an_original(&self, snapshot: &Snapshot) -> Result<bool> {
        let all = self.assignment.families.iter().flat_map(|family| &family.rules);
        for copy in all.filter(|rule| self.state.windows.is_new_copy(rule)) {
            for shard in self.shards_with_original(snapshot, copy) {
                if !upgrade::progress(snapshot, shard)?.place().has_passed(self.assignment.period.start) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub async fn go_back_for_copies(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.follow_rules(snapshot).await?;
        let rules = &self.assignment.rules;
        let (mut windows, mut after) = (std::mem::take(&mut self.state.windows), self.saved.needed_after);
        // A replay need not find what was found in the order of arrival, so it would move the other rules' mutes.
        if self.state.progress.replay_through.is_none() {
            self.state.progress.spared.0 = rules.counting_ids().map(String::from).collect();
        }
        let all = self.assignment.families.iter().flat_map(|family| &family.rules);
        let copies = Vec::from_iter(all.filter(|rule| windows.is_new_copy(rule)));
        self.state.progress.spared.0.retain(|id| copies.iter().all(|copy| copy.id != *id));
        windows.spared.clone_from(&self.state.progress.spared.0);
        windows.forget_matches(self.state.progress.counted_through);
        for copy in copies {
            let (mut originals, birth) = (Vec::new(), self.state.progress.furthest());
            for shard in self.shards_with_original(snapshot, copy) {
                let stored = upgrade::progress(snapshot, shard)?;
                after = after.min(stored.needed_after);
                if let Some(own) = &mut self.state.progress.recording.0 {
                    own.after = own.after.max(stored.recording.0.map_or(birth, |it| it.after.min(birth)));
                    own.copies.insert(copy.id.clone(), self.assignment.period.version);
                }
                originals.push(self.original(snapshot, shard, copy.waits(rules)).await?);
            }
            windows.base_copy_on(copy, &originals);
        }
        let progress = &mut self.state.progress;
        (progress.replay_through, progress.counted_through) = (Some(progress.furthest()), after);
        (self.state.windows, self.store_by, self.all_read) = (windows, None, Horizon::at(Timestamp::MIN));
        Ok(())
    }

    /// Another shard's windows, without their matches.
    pub(super) async fn original(
        &self,
        snapshot: &Snapshot,
        shard: Shard,
        waits: bool,
    ) -> Result<Correlator> {
        if waits && let Some(register) = snapshot.register(&shard.duty()) {
            let stored = upgrade::progress(snapshot, shard)?;
            match WindowLog::read(&self.backend.with_one_wait(), &register.blobs, stored.stored_bytes).await {
                Ok((_, windows)) => {
                    return Ok(windows.without_matches(&self.assignment.rules, stored.counted_through));
                }
                // That shard may never read them, and so never mend them.
                Err(AlertsError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let recovery = progress::read(snapshot, &shard.register(RECOVERY_REGISTER))?;
        Ok(Correlator::recovering(recovery.unwrap_or_default()))
    }
}

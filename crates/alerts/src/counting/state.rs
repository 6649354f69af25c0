//! A shard's cursor and windows, and what storing them adds to a commit.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use spoor_catalog::{RegisterChange, RegisterUpdate, Snapshot, SourcesStamp};
use spoor_model::{AlertBatchMeta, ObjectId, ObjectKind, Seq};
use spoor_rules::{Correlator, Recovery, RuleSet};

use super::debts::{self, Payment, StoredDebt};
use super::log::WindowLog;
use super::progress::{DEBTS_REGISTER, PAGED_REGISTER, PAGES_REGISTER, Progress, RECOVERY_REGISTER};
use super::shard::{Shard, duties};
use super::threads::compute;
use crate::Batch;
use crate::error::Result;
use crate::stored::{Backend, encode};

/// One commit, which holds only if the registers that it names are still as in the snapshot.
pub(super) struct Commit<'a> {
    snapshot: &'a Snapshot,
    updates: Vec<RegisterUpdate>,
    uploads: Vec<(ObjectKind, ObjectId, Bytes)>,
    alerts: Vec<AlertBatchMeta>,
    /// It is made again at once if rivals have paged meanwhile, but none of these windows. Or a storm would starve it.
    pub payment: Option<Payment>,
}

impl<'a> Commit<'a> {
    pub fn after(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, updates: Vec::new(), uploads: Vec::new(), alerts: Vec::new(), payment: None }
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_empty() && self.alerts.is_empty()
    }

    fn change(&mut self, name: &str, change: RegisterChange) {
        let expected = self.snapshot.register(name).map(|it| it.version);
        self.updates.push(RegisterUpdate { name: name.to_owned(), expected, change });
    }

    pub fn keep(&mut self, name: &str) {
        if self.updates.iter().all(|it| it.name != name) {
            self.change(name, RegisterChange::Keep);
        }
    }

    pub fn set(&mut self, name: &str, value: Vec<u8>, blobs: Vec<ObjectId>) {
        self.change(name, RegisterChange::Set { value: value.into(), blobs });
    }

    fn set_if_other(&mut self, name: &str, value: Vec<u8>, blobs: Vec<ObjectId>) {
        let stored = self.snapshot.register(name);
        if !stored.map_or(value.is_empty() && blobs.is_empty(), |it| it.value == value && it.blobs == blobs) {
            self.set(name, value, blobs);
        }
    }

    pub fn delete(&mut self, name: &str) {
        if self.snapshot.register(name).is_some() {
            self.change(name, RegisterChange::Delete);
        }
    }

    pub fn record(&mut self, batch: Batch) {
        self.uploads.push((ObjectKind::Alerts, batch.meta.object, batch.bytes));
        self.alerts.push(batch.meta);
    }

    /// The registers' new version. None if another node committed first.
    pub async fn make(mut self, backend: &Backend) -> Result<Option<Seq>> {
        try_join_all(self.uploads.into_iter().map(|(kind, id, bytes)| backend.upload(kind, id, bytes)))
            .await?;
        let Some(mut payment) = self.payment else {
            return backend.transact(self.updates, self.alerts).await;
        };
        loop {
            if let Some(version) = backend.transact(self.updates.clone(), self.alerts.clone()).await? {
                return Ok(Some(version));
            }
            let ledger = backend.catalog.confirmed_ledger().await?;
            let version = |name: &str| ledger.snapshot().register(name).map(|it| it.version);
            let changed =
                Vec::from_iter(self.updates.iter_mut().filter(|it| it.expected != version(&it.name)));
            let is_a_rival_s = |it: &&mut RegisterUpdate| {
                it.name.starts_with(PAGED_REGISTER) && matches!(it.change, RegisterChange::Keep)
            };
            if changed.is_empty()
                || !changed.iter().all(is_a_rival_s)
                || !duties(ledger.snapshot()).eq(duties(self.snapshot))
                || payment.drop_repeats(&backend.with_one_wait(), &ledger).await?
            {
                return Ok(None);
            }
            changed.into_iter().for_each(|update| update.expected = version(&update.name));
        }
    }
}

pub(super) struct ShardState {
    pub shard: Shard,
    /// As the next commit will have it.
    pub progress: Progress,
    pub windows: Correlator,
    pub log: WindowLog,
    pub debts: Vec<StoredDebt>,
    /// The sources that the windows were last told of.
    followed: Option<SourcesStamp>,
}

impl ShardState {
    pub fn new(shard: Shard, progress: Progress, windows: Correlator, debts: Vec<StoredDebt>) -> Self {
        Self { shard, progress, windows, log: WindowLog::default(), debts, followed: None }
    }

    /// Every commit brings a snapshot, and few change any of its thousands of sources.
    pub fn follow_sources(&mut self, snapshot: &Snapshot) {
        if self.followed.replace(snapshot.sources_stamp().clone()).as_ref() != Some(snapshot.sources_stamp())
        {
            self.windows.follow_sources(&Vec::from_iter(snapshot.sources().map(|it| &*it.source)));
        }
    }

    /// During a rebuild the windows do not tell.
    pub fn note_unjudged_sums(&mut self, rules: &RuleSet) {
        if let (Some(recording), None) = (&mut self.progress.recording.0, self.progress.replay_through) {
            recording.unjudged_from = self.windows.unjudged_sums(rules);
        }
    }

    /// The registers that change less often than every round.
    pub fn store_pages_and_recovery(&self, rules: &RuleSet, commit: &mut Commit<'_>) {
        // With tens of thousands of rules that wait, a rebuild does without it rather than no round being committed.
        let recovery = Some(encode(&self.windows.recovery(rules)))
            .filter(|value| value.len() <= RegisterUpdate::MAX_VALUE_BYTES)
            .unwrap_or_else(|| encode(&Recovery::default()));
        commit.set_if_other(&self.shard.register(RECOVERY_REGISTER), recovery, Vec::new());
        commit.set_if_other(&self.shard.register(PAGES_REGISTER), Vec::new(), self.windows.pages().collect());
        let blobs = BTreeSet::from_iter(self.debts.iter().flat_map(|it| it.blobs.iter().copied()));
        let register = &self.shard.register(DEBTS_REGISTER);
        match blobs.is_empty() {
            true => commit.delete(register),
            false => commit.set_if_other(register, debts::to_bytes(&self.debts), Vec::from_iter(blobs)),
        }
    }

    pub async fn store_windows(&mut self, backend: &Backend, commit: &mut Commit<'_>) -> Result<()> {
        let (mut windows, mut log) = (std::mem::take(&mut self.windows), std::mem::take(&mut self.log));
        let (object, blob);
        object = backend.new_object();
        (blob, self.windows, self.log) =
            compute(move || (log.append(&mut windows, object), windows, log)).await?;
        commit.uploads.extend(blob.map(|blob| (ObjectKind::Blob, object, blob)));
        let oldest = self.debts.iter().filter_map(|it| it.oldest_batch).chain(self.windows.oldest_batch());
        let before_oldest = oldest.min().map(|oldest| oldest.saturating_sub(1));
        self.progress.needed_after = before_oldest.unwrap_or(u64::MAX).min(self.progress.counted_through);
        self.progress.stored_bytes = self.log.bytes();
        commit.set(&self.shard.duty(), encode(&self.progress), self.log.blobs());
        Ok(())
    }
}

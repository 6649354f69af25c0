//! Keeps a shard's [debts](Debt) in the store, and judges one apart from the shard's rounds, since it has to search.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Ledger};
use spoor_model::{ObjectId, ObjectKind};
use spoor_rules::{Appendix, Correlator, Debt, HashRange, Horizon, Recording, RuleSet, Verdict};

use super::memory::MemoryShare;
use super::read_ahead::ReadAhead;
use super::reading::Reading;
use super::searching::LineSearch;
use super::threads::compute;
use crate::batch::{RuleKey, sections_of, unless_damaged};
use crate::book::KeptRules;
use crate::error::Result;
use crate::stopwatch::Stopwatch;
use crate::stored::{Backend, pack, unpack};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredDebt {
    pub debt: Debt,
    /// The last batch before the save.
    pub after: AlertPosition,
    /// The first that has a line of its windows.
    pub oldest_batch: Option<AlertPosition>,
    /// The first has its rules and windows, and the others are their pages.
    pub blobs: Vec<ObjectId>,
}

impl StoredDebt {
    pub async fn write(
        backend: &Backend,
        (debt, mut windows): (Debt, Correlator),
        saved: RuleSet,
        after: AlertPosition,
    ) -> Result<Self> {
        let blobs = Vec::from_iter([backend.new_object()].into_iter().chain(windows.pages()));
        let oldest_batch = windows.oldest_batch();
        let bytes = compute(move || {
            windows.mark_stored();
            pack(&(KeptRules::of(&saved), &windows, windows.appendix()))
        });
        backend.upload(ObjectKind::Blob, blobs[0], bytes.await?.into()).await?;
        Ok(Self { debt, after, oldest_batch, blobs })
    }
}

/// One try at a debt. It changes nothing until a round commits its outcome.
pub(super) struct Attempt {
    pub stored: StoredDebt,
    pub duty: String,
    pub backend: Backend,
    pub ledger: Ledger,
    pub search: LineSearch,
    pub memory: MemoryShare,
    pub largest_group: usize,
    pub stopwatch: Stopwatch,
    pub range: HashRange,
    pub recording: Recording,
    /// Those that have not changed need not be loaded again.
    pub present: RuleSet,
    pub horizon: Horizon,
}

pub(super) struct Payment {
    pub verdicts: Vec<Verdict>,
    pub rest: Option<StoredDebt>,
    rules: RuleSet,
    after: AlertPosition,
}

impl Attempt {
    async fn read(&self) -> Result<(RuleSet, Correlator)> {
        let bytes = self.backend.read_once(ObjectKind::Blob, self.stored.blobs[0], None).await?;
        let present = self.present.clone();
        compute(move || {
            let (rules, mut windows, appendix): (KeptRules, Correlator, Appendix) = unpack(&bytes)?;
            windows.apply_appendix(appendix);
            windows.mark_stored();
            Ok((rules.compile(&present), windows))
        })
        .await?
    }

    pub async fn run(self) -> Result<Payment> {
        let (saved, mut windows) = self.backend.patiently(|| self.read()).await?;
        let StoredDebt { debt, after, .. } = self.stored;
        let rules = debt.open(&mut windows, &saved, self.range);
        // The debt expires as a whole.
        let horizon = Horizon { due_by: debt.due_by, retention: None, ..self.horizon };
        windows.follow_sources(&Vec::from_iter(self.ledger.snapshot().sources().map(|it| &*it.source)));
        windows.follow_older_lines(&rules, &horizon);
        windows.recording = Some(Recording { version: debt.version, ..self.recording });
        let mut reading = Reading {
            duty: &self.duty,
            backend: &self.backend,
            backend_for_pages: &self.backend,
            read_ahead: &ReadAhead::for_one_of(self.memory.shards()),
            ledger: &self.ledger,
            search: &self.search,
            search_until: None,
            slow_rules: &mut BTreeSet::new(),
            rules: rules.clone(),
            memory: &self.memory,
            turn: None,
            largest_group: self.largest_group,
            now: horizon.at,
            stopwatch: &self.stopwatch,
            is_replay: false,
            windows,
            verdicts: Vec::new(),
            batch: None,
            unreadable: Vec::new(),
        };
        reading.count(Vec::new(), Some([&horizon; 2])).await?;
        let Reading { windows, verdicts, .. } = { reading };
        let rest = match debt.after(&windows, &rules, &horizon) {
            Some(rest) => Some(StoredDebt::write(&self.backend, (rest, windows), saved, after).await?),
            None => None,
        };
        Ok(Payment { verdicts, rest, rules, after })
    }
}

impl Payment {
    /// Leaves out what the rules that lived on, or their other debts, have found since the save.
    pub async fn drop_repeats(&mut self, backend: &Backend, ledger: &Ledger) -> Result<()> {
        if self.verdicts.is_empty() {
            return Ok(());
        }
        let own = BTreeSet::from_iter(self.rules.counting_ids().map(RuleKey::of));
        let (mut by_group, mut repeats) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (at, verdict) in self.verdicts.iter().enumerate() {
            by_group.entry(&verdict.window.group).or_default().push(at);
        }
        let mut batches = ledger.alert_batches(self.after);
        while let Some(batch) = batches.try_next().await? {
            for place in sections_of(&batch)? {
                if place.label.has_tallies || !own.contains(&place.label.rule) {
                    continue;
                }
                let Some(section) = unless_damaged(place.read(backend).await)? else { continue };
                for found in section.entries.into_iter().filter_map(|it| it.counted.into_window()) {
                    let of_group = by_group.get(&found.window.group).into_iter().flatten().copied();
                    let is_historical = place.label.historical;
                    repeats.extend(
                        of_group.filter(|&at| self.verdicts[at].repeats(&self.rules, &found, is_historical)),
                    );
                }
            }
        }
        let mut numbers = 0..;
        self.verdicts.retain(|_| numbers.next().is_some_and(|at| !repeats.contains(&at)));
        Ok(())
    }
}

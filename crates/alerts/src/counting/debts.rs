//! Keeps a shard's [debts](Debt) in the store, and judges one apart from the shard's rounds, since it has to search.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Ledger, RegisterUpdate, SIXTH, Snapshot};
use spoor_model::{ObjectId, ObjectKind};
use spoor_rules::{Appendix, Correlator, Debt, HashRange, Horizon, Recording, Recovery, RuleSet, Verdict};

use super::memory::MemoryShare;
use super::progress::{self, DEBTS_REGISTER};
use super::read_ahead::ReadAhead;
use super::reading::Reading;
use super::shard::Shard;
use super::threads::compute;
use crate::RuleBook;
use crate::batch::{RuleKey, SectionRef, sections_of, unless_damaged};
use crate::book::{KeptRules, RuleVersions};
use crate::error::{AlertsError, Result};
use crate::line_search::LineSearch;
use crate::stopwatch::Stopwatch;
use crate::stored::{Backend, Trailing, encode, pack, unpack};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredDebt {
    pub debt: Debt,
    /// The last batch before the save.
    pub after: AlertPosition,
    /// The first that has a line of its windows.
    pub oldest_batch: Option<AlertPosition>,
    /// The first has its rules and windows, and the others are their pages.
    pub blobs: Vec<ObjectId>,
    /// Stored after all the debts, from format 6 on.
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// What makes a debt's windows again from the recorded matches, if one of its blobs is lost.
type Origin = (RuleVersions, Recovery);

pub(super) fn read(snapshot: &Snapshot, shard: Shard) -> Result<Vec<StoredDebt>> {
    let stored = progress::read(snapshot, &shard.register(DEBTS_REGISTER))?;
    let (mut debts, Trailing(origins)): (Vec<StoredDebt>, Trailing<Vec<_>>) = stored.unwrap_or_default();
    debts.iter_mut().zip(origins).for_each(|(debt, origin)| debt.origin = origin);
    Ok(debts)
}

pub(super) fn to_bytes(debts: &[StoredDebt]) -> Vec<u8> {
    let origins = Vec::from_iter(debts.iter().map(|it| &it.origin));
    let whole = origins.iter().any(|it| it.is_some()).then(|| encode(&(debts, &origins)));
    whole.filter(|it| it.len() <= RegisterUpdate::MAX_VALUE_BYTES).unwrap_or_else(|| encode(&debts))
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
        let rules = RuleVersions::of(&saved, &debt.bearing_rules(&saved));
        let packing = compute(move || {
            windows.mark_stored();
            let bytes = pack(&(KeptRules::of(&saved), &windows, windows.appendix()));
            (bytes, windows.without_matches(&saved, after).recovery(&saved))
        });
        let (bytes, recovery) = packing.await?;
        backend.upload(ObjectKind::Blob, blobs[0], bytes.into()).await?;
        let origin = (backend.catalog.format() >= SIXTH).then_some((rules, recovery));
        Ok(Self { debt, after, oldest_batch, blobs, origin })
    }
}

/// One try at a debt. It changes nothing until a round commits its outcome.
pub(super) struct Attempt {
    pub stored: StoredDebt,
    pub duty: String,
    pub backend: Backend,
    pub book: RuleBook,
    pub ledger: Ledger,
    pub search: LineSearch,
    pub memory: MemoryShare,
    pub largest_group: usize,
    pub stopwatch: Stopwatch,
    pub range: HashRange,
    pub joins_spellings: bool,
    pub recording: Recording,
    /// Those that have not changed need not be loaded again.
    pub present: RuleSet,
    pub horizon: Horizon,
}

pub(super) struct Payment {
    pub verdicts: Vec<Verdict>,
    pub rest: Option<StoredDebt>,
    /// How many windows it has given up.
    pub given_up: u64,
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
        let from_blobs = async { self.judge(self.backend.patiently(|| self.read()).await?, None).await };
        match (from_blobs.await, self.stored.origin.as_ref().zip(self.stored.oldest_batch)) {
            (Err(AlertsError::Damaged(cause)), Some(((rules, recovery), first))) => {
                tracing::warn!(cause, "windows that waited under earlier rules are rebuilt");
                let (kept, present) = (rules.with_texts(&self.book).await?, self.present.clone());
                let saved = compute(move || kept.compile(&present)).await?;
                self.judge((saved, Correlator::recovering(recovery.clone())), Some(first)).await
            }
            (outcome, _) => outcome,
        }
    }

    /// The matches that its rules counted, and their findings, some of which were recorded after the save.
    async fn recorded_from(&self, first: AlertPosition, saved: &RuleSet) -> Result<Vec<SectionRef>> {
        let own = BTreeSet::from_iter(self.stored.debt.bearing_rules(saved).into_iter().map(RuleKey::of));
        let (mut batches, mut sections) = (self.ledger.alert_batches(first.saturating_sub(1)), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            let is_wanted = |it: &SectionRef| {
                own.contains(&it.label.rule) && (batch.position <= self.stored.after || !it.label.has_tallies)
            };
            sections.extend(sections_of(&batch)?.into_iter().filter(is_wanted));
        }
        Ok(sections)
    }

    async fn judge(
        &self,
        (saved, mut windows): (RuleSet, Correlator),
        rebuild_from: Option<AlertPosition>,
    ) -> Result<Payment> {
        let (mut debt, after) = (self.stored.debt.clone(), self.stored.after);
        windows.join_spellings(self.joins_spellings);
        let rules = debt.open(&mut windows, &saved, self.range);
        let (saved_at, doubted) = (debt.due_by, windows.given_up());
        if rebuild_from.is_some() {
            debt.owe_open_windows(&rules);
        }
        // Its matches must last until they are judged.
        let horizon = Horizon { due_by: debt.due_by, retention: None, ..self.horizon.clone() };
        windows.follow_sources(&Vec::from_iter(self.ledger.snapshot().sources().map(|it| &*it.source)));
        windows.follow_older_lines(&rules, &horizon);
        windows.recording = Some(Recording { version: debt.version, ..self.recording.clone() });
        let mut reading = Reading {
            duty: &self.duty,
            backend: &self.backend,
            backend_for_pages: &self.backend,
            read_ahead: &ReadAhead::for_one_of(self.memory.shards()),
            ledger: &self.ledger,
            book: &self.book,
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
        if let Some(first) = rebuild_from {
            (reading.is_replay, reading.now) = (true, saved_at.min(horizon.at));
            reading.count(self.recorded_from(first, &saved).await?, None).await?;
            (reading.is_replay, reading.now) = (false, horizon.at);
            reading.windows.note_lost(&rules, |_| true);
        }
        reading.count(Vec::new(), Some([&horizon; 2])).await?;
        let Reading { windows, verdicts, .. } = { reading };
        let given_up = windows.given_up() - doubted;
        let rest = match debt.after(&windows, &rules, &horizon) {
            Some(rest) => Some(StoredDebt::write(&self.backend, (rest, windows), saved, after).await?),
            None => None,
        };
        Ok(Payment { verdicts, rest, given_up, rules, after })
    }
}

impl Payment {
    /// Leaves out what the rules with its IDs, or their other debts, have found since the save or the last call, and says
    /// whether there was any.
    pub async fn drop_repeats(&mut self, backend: &Backend, ledger: &Ledger) -> Result<bool> {
        if self.verdicts.is_empty() {
            return Ok(false);
        }
        let own = BTreeSet::from_iter(self.rules.counting_ids().map(RuleKey::of));
        let (mut by_group, mut repeats) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (at, verdict) in self.verdicts.iter().enumerate() {
            by_group.entry(verdict.window.plain_values()).or_default().push(at);
        }
        let mut batches = ledger.alert_batches(self.after);
        while let Some(batch) = batches.try_next().await? {
            for place in sections_of(&batch)? {
                if place.label.has_tallies || !own.contains(&place.label.rule) {
                    continue;
                }
                let Some(section) = unless_damaged(place.read(backend).await)? else { continue };
                for found in section.entries.into_iter().filter_map(|it| it.counted.into_window()) {
                    let of_group = by_group.get(&found.window.plain_values()).into_iter().flatten().copied();
                    let is_historical = place.label.historical;
                    repeats.extend(of_group.filter(|&at| {
                        self.verdicts[at].repeats(&self.rules, (&section.rule.id, &found), is_historical)
                    }));
                }
            }
        }
        let mut numbers = 0..;
        self.verdicts.retain(|_| numbers.next().is_some_and(|at| !repeats.contains(&at)));
        self.after = ledger.snapshot().alert_position();
        Ok(!repeats.is_empty())
    }
}

//! One node's copy of the state of a shard, and the round that takes it from one commit to the next.

mod committing;
mod copying;
mod denials;
mod dividing;
mod ending;
mod intake;
mod owing;
mod regrouping;
mod rivals;

use std::collections::BTreeSet;
use std::time::Duration;

use spoor_catalog::{Ledger, Snapshot};
use spoor_model::{Seq, Timestamp};
use spoor_rules::{Correlator, GRACE, Horizon, Recording, Recovery, SourceLag};
use tokio::time::Instant;

use super::log::WindowLog;
use super::memory::MemoryShare;
use super::policy::Pace;
use super::progress::{self, ERROR_REGISTER, Progress, RECOVERY_REGISTER};
use super::read_ahead::ReadAhead;
use super::reading::Reading;
use super::shard::{Assignment, PARTITIONS_REGISTER, Shard};
use super::state::{Commit, ShardState};
use super::{debts, lines, removed, upgrade};
use crate::batch::SectionRef;
use crate::error::{AlertsError, Result};
use crate::retention::retention_days;
use crate::stopwatch::Stopwatch;
use crate::stored::{Backend, encode};
use crate::{BatchWriter, Config, Failure, RuleBook};

/// Batches with nothing to count are passed over in memory. This bounds how many a new owner passes again.
const UNSAVED_BATCHES: u64 = 5_000;
const QUICKLY_REPLAYED_BATCHES: u64 = 200;
/// While a window waits, the stopwatch is stored this often. A new owner waits again for what was not stored.
const STOPWATCH_SAVED_EVERY: Duration = Duration::from_secs(30);
/// How long a rule's searches may keep the others of the root waiting.
const SHARED_SEARCH_TIME: Duration = Duration::from_secs(3);

pub(super) struct Counter<'a> {
    backend: &'a Backend,
    book: &'a RuleBook,
    config: &'a Config,
    duty: String,
    memory: MemoryShare,
    version: Option<Seq>,
    state: ShardState,
    /// As it was last committed.
    saved: Progress,
    /// By the stopwatch. Until then a round that raises nothing need not store the windows.
    store_by: Option<Timestamp>,
    is_unstored: bool,
    assignment: Assignment,
    stopwatch: Stopwatch,
    retried_at: Timestamp,
    /// Every match recorded by then has been read, so windows are judged as of then.
    all_read: Horizon,
    unsaved_loss: Option<Failure>,
    pace: Pace,
    slow_rules: BTreeSet<String>,
    trying: Option<owing::Trying>,
}

/// What time asks of counting.
pub(super) struct Agenda {
    /// A round is needed now, though nothing was recorded.
    pub is_due: bool,
    /// A verdict waits for files to be indexed.
    pub is_held: bool,
    pub next: Option<Timestamp>,
}

impl<'a> Counter<'a> {
    pub async fn load(
        backend: &'a Backend,
        book: &'a RuleBook,
        config: &'a Config,
        memory: MemoryShare,
        stopwatch: &Stopwatch,
    ) -> Result<Self> {
        let ledger = stopwatch.look(&backend.catalog).await?;
        let (snapshot, shard) = (ledger.snapshot(), memory.shard);
        let (saved, register) = (upgrade::progress(snapshot, shard)?, snapshot.register(&shard.duty()));
        let debts = debts::read(snapshot, shard)?;
        let mut counter = Self {
            backend,
            book,
            config,
            duty: shard.duty(),
            memory,
            version: register.map(|register| register.version),
            state: ShardState::new(shard, saved.clone(), Correlator::default(), debts),
            store_by: None,
            is_unstored: false,
            assignment: Assignment::default(),
            stopwatch: stopwatch.resume(saved.stopwatch, register.map(|register| register.version)),
            retried_at: saved.stopwatch,
            all_read: Horizon::at(Timestamp::MIN),
            unsaved_loss: None,
            pace: Pace::default(),
            slow_rules: BTreeSet::new(),
            trying: None,
            saved,
        };
        let Some(blobs @ [_, ..]) = register.map(|it| &it.blobs[..]) else { return Ok(counter) };
        counter.assign(snapshot).await?;
        if upgrade::is_needed(snapshot) {
            let recovery;
            (counter.saved.needed_after, recovery) =
                upgrade::recovery(&ledger, &counter.assignment.rules).await?;
            counter.go_back(recovery);
            return Ok(counter);
        }
        match WindowLog::read(&counter.backend_for_windows(), blobs, counter.saved.stored_bytes).await {
            Ok(read) => (counter.state.log, counter.state.windows) = read,
            Err(error @ AlertsError::Damaged(_)) => counter.start_over(snapshot, &error)?,
            Err(error) => return Err(error),
        }
        Ok(counter)
    }

    /// Windows that seem lost are waited for only if rebuilding them would take longer.
    fn backend_for_windows(&self) -> Backend {
        match self.saved.counted_through.saturating_sub(self.saved.needed_after) > QUICKLY_REPLAYED_BATCHES {
            true => self.backend.with_one_wait(),
            false => self.backend.without_waiting(),
        }
    }

    fn start_over(&mut self, snapshot: &Snapshot, cause: &AlertsError) -> Result<()> {
        self.go_back(
            progress::read(snapshot, &self.state.shard.register(RECOVERY_REGISTER))?.unwrap_or_default(),
        );
        self.note_loss("rebuilt its open windows from the stored matches", cause);
        Ok(())
    }

    /// The next rounds make the windows what they were at the last commit.
    fn go_back(&mut self, recovery: Recovery) {
        let Progress { counted_through, needed_after, replay_through, .. } = self.saved;
        let replay_through = replay_through.or(Some(counted_through));
        let progress = Progress {
            counted_through: needed_after,
            replay_through,
            spared: Default::default(),
            ..self.saved.clone()
        };
        let debts = std::mem::take(&mut self.state.debts);
        self.state = ShardState::new(self.state.shard, progress, Correlator::recovering(recovery), debts);
        (self.store_by, self.assignment.versions) = Default::default();
        self.all_read = Horizon::at(Timestamp::MIN);
    }

    fn note_loss(&mut self, what: &str, cause: &dyn std::fmt::Display) {
        let message = format!("Counting {what}, so it may have missed alerts; {cause}");
        tracing::error!("{message}");
        self.unsaved_loss = Some(Failure { at: self.backend.shared_time(), message });
    }

    /// Asking for every source's lag is not free, so it is left unknown unless something is due.
    pub fn horizon(&mut self, snapshot: &Snapshot) -> Result<Horizon> {
        let at = self.stopwatch.read();
        let matters = self
            .state
            .windows
            .next_due()
            .into_iter()
            .chain(self.state.windows.next_sweep())
            .any(|due| due <= at);
        let matters = matters || !self.state.debts.is_empty();
        let lags = snapshot.sources().map(|state| {
            let had_denials = state.denials.ended_until(|_| true).is_some();
            let [usual, longest] =
                if matters || had_denials { (self.config.indexing_lag)(state.source.id) } else { [None; 2] };
            let coverage = state.reindexing.coverage();
            SourceLag {
                source: state.source.clone(),
                usual,
                longest,
                is_reindexing: !state.reindexing.is_done(),
                denied_until: None,
                judged: coverage.judged.clone(),
                reindexed: coverage.reindexed.clone(),
            }
        });
        let kept_for = retention_days(snapshot)?.map(|days| Duration::from_hours(24) * days);
        Ok(Horizon {
            lags: lags.collect(),
            removed: removed::with_unread_files(snapshot)?,
            retention: kept_for.map(|kept_for| (kept_for, self.backend.shared_time())),
            ..Horizon::at(at)
        })
    }

    pub fn agenda(&self, horizon: &Horizon) -> Agenda {
        let (windows, save_at) = (&self.state.windows, self.saved.stopwatch.plus(STOPWATCH_SAVED_EVERY));
        let overdue = windows.overdue(&self.assignment.rules, horizon);
        let chores = [
            self.store_by.filter(|_| self.is_unstored),
            windows.next_due().map(|_| save_at),
            self.state.debts.first().map(|_| save_at),
            windows.next_sweep().map(|due| due.max(save_at)),
        ];
        let chore = chores.into_iter().flatten().min();
        Agenda {
            is_due: overdue.iter().any(|(_, held)| held.is_none())
                || self.memory.is_overdrawn(windows.booked_bytes())
                || chore.is_some_and(|due| due <= horizon.at)
                || windows.has_caught_up(&self.assignment.rules, horizon)
                || self.has_payment()
                || self.denied_sources(horizon) != self.saved.denied_sources.0,
            is_held: !overdue.is_empty() || !self.state.debts.is_empty(),
            next: chore.into_iter().chain(windows.next_due()).min(),
        }
    }

    /// Whether a debt, or a match that has not been read, may have waited long enough for its verdict.
    pub fn may_read_due_windows(&self, horizon: &Horizon) -> bool {
        self.all_read.at.plus(GRACE) <= horizon.at || self.ripe_debt(horizon).is_some()
    }

    /// Whether no other node has committed a round since this one's last.
    pub fn is_current(&self, snapshot: &Snapshot) -> bool {
        snapshot.register(&self.duty).map(|register| register.version) == self.version
    }

    /// Whether the snapshot calls for a round: the rules have changed, or an error is to be cleared.
    pub async fn look_at(&mut self, snapshot: &Snapshot) -> bool {
        self.state.follow_sources(snapshot);
        let after = self.state.progress.furthest();
        self.state.progress.recording.0.get_or_insert(Recording { after, ..Recording::default() });
        if self.has_reached_a_save() {
            self.assignment.versions = Default::default();
        }
        // Rules that cannot be read are this duty's error only once it has something to count.
        (self.assign(snapshot).await.is_ok() && !self.assignment.is_followed && !self.follows_rules())
            || self.assignment.pruned(snapshot).is_some()
            || snapshot.register(&self.state.shard.register(ERROR_REGISTER)).is_some()
    }

    async fn assign(&mut self, snapshot: &Snapshot) -> Result<()> {
        if self.assignment.versions != Assignment::versions_in(snapshot) {
            let period = self.book.period_after(snapshot, self.state.progress.place());
            let period = self.backend.catalog.attend(&self.duty, period).await?;
            self.assignment = Assignment::new(self.state.shard, snapshot, period)?;
            self.date_saves();
        }
        Ok(())
    }

    /// Whether the next batch is counted under later rules.
    pub fn has_reached_a_save(&self) -> bool {
        self.assignment.versions != [None; 2]
            && self.assignment.period.end.is_some_and(|end| self.state.progress.place().has_passed(end))
    }

    pub fn has_pages_to_recut(&self) -> bool {
        !self.assignment.is_followed && self.state.windows.has_pages_to_recut(&self.assignment.rules)
    }

    fn follows_rules(&mut self) -> bool {
        self.assignment.is_followed = self.state.windows.follows(&self.assignment.rules);
        self.assignment.is_followed
    }

    async fn follow_rules(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.assign(snapshot).await?;
        self.state.windows.follow_rules(&self.assignment.rules, self.assignment.period.version);
        self.state.windows.join_spellings(self.state.progress.joins_spellings.0);
        if let Some(partition) = self.assignment.partitions.all.get(&self.state.shard.partition) {
            self.state.windows.confine(self.range(), &partition.rules);
        }
        Ok(())
    }

    /// Whether its partition has gone.
    pub fn is_idle_for_good(&self, snapshot: &Snapshot) -> bool {
        self.state.shard != Shard::ROOT
            && self.state.debts.is_empty()
            && self.is_assigned(snapshot)
            && !self.assignment.partitions.all.contains_key(&self.state.shard.partition)
    }

    fn is_assigned(&self, snapshot: &Snapshot) -> bool {
        self.assignment.versions == Assignment::versions_in(snapshot)
    }

    pub fn has_unsaved(&self) -> bool {
        self.unsaved_loss.is_some()
            || self.is_stored_before_a_save()
            || self.ending().is_some()
            || self.state.progress.replay_through.is_some()
            || self.state.progress.unreadable.len() != self.saved.unreadable.len()
            || self.state.progress.counted_through > self.saved.counted_through + UNSAVED_BATCHES
    }

    /// The earlier rules are kept until it is not.
    fn is_stored_before_a_save(&self) -> bool {
        !self.saved.place().has_passed(self.assignment.period.start)
    }

    pub fn has_read_all(&self, ledger: &Ledger) -> bool {
        self.state.progress.counted_through >= ledger.snapshot().alert_position()
    }

    /// In place of a round that had nothing to do.
    pub fn rest(&mut self, horizon: Horizon) {
        self.all_read = horizon;
    }

    /// False if another node committed first, which makes this state worthless.
    pub async fn round(
        &mut self,
        ledger: &Ledger,
        sections: Vec<SectionRef>,
        horizon: Horizon,
    ) -> Result<bool> {
        self.follow_rules(ledger.snapshot()).await?;
        let is_replay = self.state.progress.replay_through.is_some();
        let (backend, config) = (&self.backend.with_one_wait(), self.config);
        self.state.windows.follow_older_lines(&self.assignment.rules, &horizon);
        self.state.windows.spared.clone_from(&self.state.progress.spared.0);
        let (version, through) = (self.assignment.period.version, self.state.progress.counted_through);
        self.state.windows.recording =
            self.state.progress.recording.0.clone().map(|it| Recording { version, through, ..it });
        let (payment, debts) = self.take_payment(ledger, &horizon).await?;
        let mut paid = Vec::from_iter(payment.iter().flat_map(|it| it.verdicts.clone()));
        for verdict in &mut paid {
            let Assignment { rules, period, .. } = &self.assignment;
            self.state.windows.recall_paid([rules, &period.rules], verdict, horizon.at);
        }
        let paid_verdicts = paid.len();
        let at_ending = self.horizon_at_ending(ledger.snapshot(), &horizon);
        let is_last = at_ending.is_some();
        if is_last {
            let Assignment { rules, period, .. } = &self.assignment;
            self.state.windows.give_sums_their_last_search(rules, &period.changing);
        }
        let read_ahead = &ReadAhead::for_one_of(self.memory.shards());
        let mut reading = Reading {
            duty: &self.duty,
            backend,
            backend_for_pages: &self.backend_for_windows(),
            ledger,
            book: self.book,
            search: &config.search,
            search_until: (self.can_detach() && !is_last).then(|| Instant::now() + SHARED_SEARCH_TIME),
            rules: self.assignment.rules.clone(),
            memory: &self.memory,
            turn: None,
            read_ahead,
            is_replay,
            largest_group: config.counting_group_bytes,
            now: self.stopwatch.read(),
            stopwatch: &self.stopwatch,
            windows: std::mem::take(&mut self.state.windows),
            verdicts: paid,
            batch: Some(BatchWriter::in_format(self.backend.catalog.format())),
            unreadable: Vec::new(),
            slow_rules: &mut self.slow_rules,
        };
        // Matches that are not read yet may belong in an open window.
        let is_complete = self.state.progress.counted_through >= ledger.snapshot().alert_position()
            && self.assignment.period.end.is_none()
            && !is_replay;
        let horizon = if is_complete { horizon } else { at_ending.unwrap_or_else(|| self.all_read.clone()) };
        let outcome = reading.count(sections, (!is_replay).then_some([&self.all_read, &horizon])).await;
        let Reading { windows, verdicts, batch, unreadable, .. } = { reading };
        let mut batch = batch.unwrap_or_default();
        match outcome {
            Err(error @ AlertsError::Damaged(_)) if !upgrade::is_needed(ledger.snapshot()) => {
                self.start_over(ledger.snapshot(), &error)?;
                return Ok(true);
            }
            outcome => outcome?,
        }
        (self.state.windows, self.state.debts, self.all_read) = (windows, debts, horizon);
        if is_last {
            self.incur_debt().await?;
            self.state.windows.close_judged_batches(&self.assignment.rules);
            self.state.progress.saves.0.version = self.assignment.period.end.map(|end| end.version);
        }
        if let Some((_, error)) = unreadable.last() {
            let matches: u64 = unreadable.iter().map(|(section, _)| section.matches).sum();
            self.note_loss(&format!("goes on without {matches} matches until they can be read"), error);
        }
        let awaited = unreadable.into_iter().filter(|(section, _)| section.label.has_tallies);
        self.state.progress.unreadable.extend(awaited.map(|(section, _)| section.place));
        if self
            .state
            .progress
            .replay_through
            .take_if(|last| *last <= self.state.progress.counted_through)
            .is_some()
        {
            self.state.progress.spared = Default::default();
        }

        let live = rivals::paging(&verdicts[paid_verdicts..]);
        let mut commit = Commit::after(ledger.snapshot());
        backend
            .catalog
            .attend(&self.duty, lines::write_alerts(backend, read_ahead, ledger, verdicts, &mut batch))
            .await?;
        if let Some(batch) = batch.finish(backend.new_object()) {
            commit.record(backend.catalog.attend(&self.duty, batch.with_appendix(backend)).await?);
        }
        // Were a rule to come back with batches unread, both its old shards and the root would count those.
        if let Some(pruned) = self.assignment.pruned(ledger.snapshot()).filter(|_| is_complete) {
            commit.set(PARTITIONS_REGISTER, encode(pruned), Vec::new());
            commit.keep(crate::book::REGISTER);
        }
        self.exclude_rivals(ledger.snapshot(), payment, &live, &mut commit)?;
        self.commit(commit).await
    }
}

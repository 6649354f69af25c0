//! Feeds recorded matches to the counting rules.
//!
//! The cursor, the open windows and the alerts that they gave are one commit, conditional on the version of
//! the state that was read. So each match counts once, however many nodes try and wherever one dies.

mod lines;
mod progress;
mod reading;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{AlertPosition, Ledger, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Seq, SourceId, Timestamp};
use spoor_rules::{Correlator, Horizon, RuleSet, SettledCorrelator, SourceLag, Verdict, WallClockCorrelator};

pub use self::progress::CountingStatus;
use self::progress::{
    DETAILS_REGISTER, Details, LOSS_REGISTER, PAGES_REGISTER, Progress, RULES_SEEN_REGISTER,
    STOPWATCH_REGISTER, progress,
};
pub(crate) use self::progress::{REGISTER, needed_after, status};
use self::reading::Reading;
use crate::batch::{SectionRef, sections_of};
use crate::error::{AlertsError, Result};
use crate::stopwatch::{Stopwatch, TICK};
use crate::stored::{Backend, compute, encode, pack};
use crate::{Config, Failure, RuleBook};

/// Bounds how long a storm keeps other rules' alerts waiting.
const MATCHES_PER_ROUND: u64 = 100_000;
/// Batches with nothing to count are passed over in memory. This bounds how many a new owner passes again.
const UNSAVED_BATCHES: u64 = 5_000;
/// While a window waits, the stopwatch is stored this often. A new owner waits again for what was not stored.
const STOPWATCH_SAVED_EVERY: Duration = Duration::from_secs(30);
/// How often a verdict that is held back looks at the lag again.
const HOLD_CHECKED_EVERY: Duration = Duration::from_secs(1);
/// A shorter hold is the ordinary lag of indexing.
const HOLD_SHOWN_AFTER: Duration = Duration::from_secs(25);

/// How long a file of a source may have waited to be indexed: one where files have been landing, and any.
/// `None` if that is not known.
pub type IndexingLag = Arc<dyn Fn(SourceId) -> [Option<Duration>; 2] + Send + Sync>;

/// Returns when another node has changed the state.
pub(crate) async fn run(backend: &Backend, rules: &RuleBook, config: &Config) -> Result<()> {
    let outcome = count(backend, rules, config).await;
    if let Err(error) = &outcome {
        report(backend, error.to_string()).await?;
    }
    outcome
}

async fn report(backend: &Backend, message: String) -> Result<()> {
    let snapshot = backend.catalog.latest();
    let (mut progress, register) = (progress(&snapshot)?, snapshot.register(REGISTER));
    if progress.last_error.as_ref().is_none_or(|known| known.message != message) {
        progress.last_error = Some(Failure { at: backend.environment.now(), message });
        let blobs = register.map(|it| it.blobs.clone()).unwrap_or_default();
        let change = RegisterChange::Set { value: encode(&progress).into(), blobs };
        let update =
            RegisterUpdate { name: REGISTER.to_owned(), expected: register.map(|it| it.version), change };
        backend.transact(vec![update], Vec::new()).await?;
    }
    Ok(())
}

async fn count(backend: &Backend, book: &RuleBook, config: &Config) -> Result<()> {
    let mut changes = backend.catalog.changes();
    let mut counter = backend.catalog.attend(REGISTER, Counter::load(backend, book, config)).await?;
    loop {
        changes.mark_unchanged();
        // The lag comes before the ledger, so that a file which it no longer shows is in that.
        let horizon = counter.horizon(&backend.catalog.latest(), config);
        let (now, windows) = (horizon.at, &counter.windows);
        let overdue = windows.overdue(&counter.rules, &horizon);
        let save = windows.next_due().map(|_| counter.saved_at.plus(STOPWATCH_SAVED_EVERY));
        let sweep = windows.next_sweep().map(|due| due.max(counter.saved_at.plus(STOPWATCH_SAVED_EVERY)));
        let chore = save.into_iter().chain(sweep).min();
        let is_due = overdue.iter().any(|(_, held)| held.is_none()) || chore.is_some_and(|due| due <= now);
        let wake = chore.into_iter().chain(windows.next_due()).min();
        // A window that closes on too few matches must not be judged on a stale view.
        let ledger =
            if is_due { backend.catalog.confirmed_ledger().await? } else { backend.catalog.ledger() };
        if ledger.snapshot().register(REGISTER).map(|register| register.version) != counter.version {
            return Ok(());
        }
        let sections = counter.take_uncounted(&ledger).await?;
        // Matches that are not read yet may belong in an open window.
        let is_all_read = counter.read_through >= ledger.snapshot().alert_position();
        let horizon = if is_all_read { horizon } else { counter.all_read.clone() };
        // A window that waits must learn that its rule is disabled, however briefly.
        let rules_version = ledger.snapshot().register(crate::book::REGISTER).map(|it| it.version);
        if !sections.is_empty()
            || (counter.windows.next_due().is_some() && rules_version != counter.rules_version)
            || is_due
            || counter.has_error
            || counter.unsaved_loss.is_some()
            || counter.read_through > counter.saved_through + UNSAVED_BATCHES
        {
            // An empty round may succeed on a node that can count nothing.
            let has_matches = !sections.is_empty();
            let round = async {
                counter.rules = book.for_snapshot(ledger.snapshot()).await?;
                counter.rules_version = rules_version;
                let verdicts = counter.count(backend, config, &ledger, sections, horizon).await?;
                counter.commit(backend, &ledger, verdicts).await
            };
            if !backend.catalog.attend(REGISTER, round).await? {
                return Ok(());
            }
            if has_matches {
                backend.catalog.duty_worked(REGISTER);
            }
            if is_all_read {
                tokio::time::sleep(config.counting_interval).await;
            }
        } else {
            counter.all_read = horizon;
            let wait = wake.map_or(TICK, |due| due.since(now).min(TICK));
            tokio::select! {
                Ok(()) = changes.changed() => {}
                () = tokio::time::sleep(if overdue.is_empty() { wait } else { HOLD_CHECKED_EVERY }) => {}
            }
        }
    }
}

struct Counter {
    version: Option<Seq>,
    rules: RuleSet,
    /// That of the rules' register in the last round.
    rules_version: Option<Seq>,
    windows: Correlator,
    /// The blob that holds the whole of the windows, as they once were.
    whole: Option<ObjectId>,
    stopwatch: Stopwatch,
    saved_at: Timestamp,
    /// Every match recorded by then has been read, so windows are judged as of then.
    all_read: Horizon,
    saved_through: AlertPosition,
    read_through: AlertPosition,
    has_error: bool,
    unsaved_loss: Option<Failure>,
}

impl Counter {
    async fn load(backend: &Backend, book: &RuleBook, config: &Config) -> Result<Self> {
        let ledger = backend.catalog.confirmed_ledger().await?;
        let snapshot = ledger.snapshot();
        let (progress, register) = (progress(snapshot)?, snapshot.register(REGISTER));
        let saved_at = progress::read(snapshot, STOPWATCH_REGISTER)?.unwrap_or_default();
        let mut counter = Self {
            version: register.map(|register| register.version),
            rules: RuleSet::default(),
            rules_version: progress::read(snapshot, RULES_SEEN_REGISTER)?.flatten(),
            windows: Correlator::default(),
            whole: None,
            stopwatch: Stopwatch::resume(saved_at),
            saved_at,
            all_read: Horizon::at(Timestamp::MIN),
            saved_through: progress.counted_through,
            read_through: progress.counted_through,
            has_error: progress.last_error.is_some(),
            unsaved_loss: None,
        };
        let Some([whole, changes @ ..]) = register.map(|it| &it.blobs[..]) else { return Ok(counter) };
        counter.rules = book.for_snapshot(snapshot).await?;
        match read_windows(backend, snapshot, &counter.rules, *whole, changes.first()).await {
            Ok(windows) => (counter.windows, counter.whole) = (windows, Some(*whole)),
            Err(error @ AlertsError::Damaged(_)) => counter.rebuild(backend, config, &ledger, error).await?,
            Err(error) => return Err(error),
        }
        Ok(counter)
    }

    /// Makes the windows what they were at the last commit.
    async fn rebuild(
        &mut self,
        backend: &Backend,
        config: &Config,
        ledger: &Ledger,
        cause: AlertsError,
    ) -> Result<()> {
        let details: Details = progress::read(ledger.snapshot(), DETAILS_REGISTER)?.unwrap_or_default();
        self.windows = Correlator::after_loss(details.omissions);
        let mut reading = self.reading(backend, config, ledger);
        reading.loss = Some(("rebuilt its open windows from the stored matches".to_owned(), cause));
        reading.rebuild(details.needed_after, self.saved_through).await?;
        self.take_back(reading);
        Ok(())
    }

    /// Asking for every source's lag is not free, so it is left unknown unless something is due.
    fn horizon(&mut self, snapshot: &Snapshot, config: &Config) -> Horizon {
        let at = self.stopwatch.read();
        let matters =
            self.windows.next_due().into_iter().chain(self.windows.next_sweep()).any(|due| due <= at);
        let lags = snapshot.sources().map(|state| {
            let [usual, longest] = if matters { (config.indexing_lag)(state.source.id) } else { [None; 2] };
            SourceLag {
                source: state.source.clone(),
                usual,
                longest,
                is_reindexing: !state.reindexing.is_done(),
                reindexed: state.reindexing.history().to_vec(),
            }
        });
        Horizon { lags: lags.collect(), ..Horizon::at(at) }
    }

    /// Whole batches only, since the cursor cannot point inside one.
    async fn take_uncounted(&mut self, ledger: &Ledger) -> Result<Vec<SectionRef>> {
        let (mut sections, mut matches) = (Vec::new(), 0);
        let mut batches = ledger.alert_batches(self.read_through);
        while matches < MATCHES_PER_ROUND
            && let Some(batch) = batches.try_next().await?
        {
            for section in sections_of(&batch)?.into_iter().filter(|section| section.label.has_tallies) {
                matches += section.matches;
                sections.push(section);
            }
            self.read_through = batch.position;
        }
        Ok(sections)
    }

    fn reading<'a>(&mut self, backend: &'a Backend, config: &Config, ledger: &'a Ledger) -> Reading<'a> {
        Reading {
            backend,
            ledger,
            rules: self.rules.clone(),
            budget: config.counting_bytes,
            spill_limit: config.counting_spilled_bytes,
            now: self.stopwatch.read(),
            windows: std::mem::take(&mut self.windows),
            verdicts: Vec::new(),
            loss: None,
        }
    }

    fn take_back(&mut self, reading: Reading<'_>) -> Vec<Verdict> {
        if let Some((what, error)) = reading.loss {
            let message = format!("Counting {what}, so it may have missed alerts; {error}");
            tracing::error!("{message}");
            self.unsaved_loss = Some(Failure { at: reading.backend.environment.now(), message });
        }
        self.windows = reading.windows;
        reading.verdicts
    }

    async fn count(
        &mut self,
        backend: &Backend,
        config: &Config,
        ledger: &Ledger,
        sections: Vec<SectionRef>,
        horizon: Horizon,
    ) -> Result<Vec<Verdict>> {
        let forgotten = self.windows.overflow();
        let mut reading = self.reading(backend, config, ledger);
        match reading.count(sections.clone(), &self.all_read, &horizon).await {
            Err(error @ AlertsError::Damaged(_)) => {
                drop(reading);
                self.rebuild(backend, config, ledger, error).await?;
                reading = self.reading(backend, config, ledger);
                reading.count(sections, &self.all_read, &horizon).await?;
            }
            outcome => outcome?,
        }
        self.all_read = horizon;
        for (rule, matches) in reading.windows.overflow().into_iter().filter(|it| !forgotten.contains(it)) {
            tracing::error!(rule, matches, "counting is out of memory, and has forgotten matches early");
        }
        Ok(self.take_back(reading))
    }

    /// False if another node committed first, which makes this state worthless.
    async fn commit(&mut self, backend: &Backend, ledger: &Ledger, verdicts: Vec<Verdict>) -> Result<bool> {
        let batch =
            lines::write_alerts(backend, ledger, &self.windows, verdicts).await?.finish(backend.new_object());
        let (mut windows, saved_at) = (std::mem::take(&mut self.windows), self.stopwatch.read());
        let (stored, is_whole);
        (self.windows, stored, is_whole) = compute(move || {
            let changes = windows.changes();
            let stored = pack(changes.as_ref().unwrap_or(&windows));
            if changes.is_none() {
                windows.mark_stored();
            }
            (windows, stored, changes.is_none())
        })
        .await?;
        let blob = backend.new_object();
        let uploads = batch.iter().map(|batch| (ObjectKind::Alerts, batch.meta.object, batch.bytes.clone()));
        let uploads = uploads.chain([(ObjectKind::Blob, blob, stored.into())]);
        futures::future::try_join_all(uploads.map(|(kind, id, bytes)| backend.upload(kind, id, bytes)))
            .await?;

        let blobs = Vec::from_iter(self.whole.filter(|_| !is_whole).into_iter().chain([blob]));
        self.whole = Some(blobs[0]);
        let progress = Progress {
            counted_through: self.read_through,
            overflow: self.windows.overflow(),
            last_error: None,
        };
        let change = RegisterChange::Set { value: encode(&progress).into(), blobs };
        let update = RegisterUpdate { name: REGISTER.to_owned(), expected: self.version, change };
        let set = |name, value: Vec<u8>| {
            RegisterUpdate::set(name, ledger.snapshot().register(name).map(|it| it.version), value)
        };
        let loss = self.unsaved_loss.take().map(|loss| set(LOSS_REGISTER, encode(&loss)));
        let (pages, stored) =
            (Vec::from_iter(self.windows.pages()), ledger.snapshot().register(PAGES_REGISTER));
        let pages = (pages != stored.map_or(&[][..], |it| &it.blobs)).then(|| RegisterUpdate {
            name: PAGES_REGISTER.to_owned(),
            expected: stored.map(|it| it.version),
            change: RegisterChange::Set { value: Default::default(), blobs: pages },
        });
        let updates = [
            update,
            set(STOPWATCH_REGISTER, encode(&saved_at)),
            set(RULES_SEEN_REGISTER, encode(&self.rules_version)),
            set(DETAILS_REGISTER, encode(&self.details())),
        ];
        let alerts = batch.into_iter().map(|batch| batch.meta).collect();
        self.version =
            backend.transact(updates.into_iter().chain(loss).chain(pages).collect(), alerts).await?;
        (self.saved_through, self.saved_at, self.has_error) = (self.read_through, saved_at, false);
        Ok(self.version.is_some())
    }

    fn details(&self) -> Details {
        let held = self.windows.overdue(&self.rules, &self.all_read).into_iter();
        let held = held
            .filter_map(|(rule, held)| Some((rule, held.filter(|it| *it >= HOLD_SHOWN_AFTER)?.as_secs())));
        Details {
            needed_after: self.windows.oldest_batch().map_or(self.read_through, |oldest| oldest - 1),
            doubted: self.windows.doubted(),
            held_seconds: held.collect(),
            omissions: self.windows.omissions(),
        }
    }
}

async fn read_windows(
    backend: &Backend,
    snapshot: &Snapshot,
    rules: &RuleSet,
    whole: ObjectId,
    changes: Option<&ObjectId>,
) -> Result<Correlator> {
    if snapshot.register(DETAILS_REGISTER).is_none() {
        let old: SettledCorrelator = match snapshot.register(STOPWATCH_REGISTER) {
            Some(_) => backend.read_packed(ObjectKind::Blob, whole, None).await?,
            None => backend.read_packed::<WallClockCorrelator>(ObjectKind::Blob, whole, None).await?.into(),
        };
        return Ok(old.upgrade(rules));
    }
    // These can be rebuilt, which is quicker than waiting to be sure that they are lost.
    let mut windows: Correlator = backend.read_packed_once(ObjectKind::Blob, whole, None).await?;
    windows.mark_stored();
    if let Some(&changes) = changes {
        windows.apply(backend.read_packed_once(ObjectKind::Blob, changes, None).await?);
    }
    Ok(windows)
}

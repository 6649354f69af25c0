//! The duty that runs the scheduled rules.
//!
//! A period's alerts and its rule's progress are one commit, which is refused if the progress has changed since it was
//! read. So each row alerts once, however many nodes have searched its period, and however often. See
//! journal/scheduled-rules.md and journal/late-lines.md.

pub(crate) mod alerted;
mod arrivals;
mod judge;
mod search;
mod track;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Command, CommitError, Ledger, LineTimes, Refusal, RegisterUpdate, SEVENTH, Snapshot};
use spoor_model::{ObjectKind, Seq, TimeRange, Timestamp};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::arrivals::ArrivalCursor;
use self::judge::{Outcome, judge};
pub use self::search::{PeriodFailure, PeriodSearch, PeriodSearcher, SearchedSources};
use self::track::{Times, Track};
use crate::RuleBook;
use crate::batch::{BatchWriter, JudgedPeriod};
use crate::error::Result;
use crate::schedules::{PREFIX, register_of};
use crate::stored::{Backend, compute, decode, encode};

const DUTY: &str = "scheduled-rules";
/// Each makes one commit at most, for all rules.
const ROUND: Duration = Duration::from_secs(1);
/// How often progress that brought no alert is stored. After a crash, so much is searched again.
const STORE_INTERVAL: Duration = Duration::from_secs(15);
/// Half of the scans that a node coordinates at once.
const SEARCHES_AT_ONCE: usize = 8;
/// With this much, no search starts until it is recorded.
const UNRECORDED_BYTES_MAX: usize = 32 << 20;
/// How far the lag may be below a file's true wait.
const LAG_ERROR: Duration = Duration::from_secs(2);

pub(crate) async fn run(backend: &Backend, book: &RuleBook, searcher: Arc<dyn PeriodSearcher>) {
    let catalog = &backend.catalog;
    let is_ours = || catalog.latest().registers(PREFIX).next().is_some() && catalog.owns(DUTY);
    let run = || async {
        loop {
            sleep(ROUND).await;
            let mut scheduler = Scheduler::new(backend, book, searcher.clone());
            while is_ours() {
                match scheduler.round().await {
                    Ok(()) => catalog.duty_worked(DUTY),
                    Err(error) => {
                        tracing::warn!(%error, "the scheduled rules are held up");
                        catalog.duty_failed(DUTY, &error.to_string());
                        sleep(ROUND).await;
                    }
                }
            }
        }
    };
    catalog.keep_running(DUTY, run).await;
}

struct Scheduler<'a> {
    backend: &'a Backend,
    book: &'a RuleBook,
    searcher: Arc<dyn PeriodSearcher>,
    tracks: BTreeMap<String, Track>,
    /// The rules that wait in `queue`, or are being searched for. To drop one's guard ends that.
    busy: HashMap<String, DropGuard>,
    /// A rule goes to the back after each period, so one that has many to make up holds up no other.
    queue: VecDeque<Turn>,
    searches: JoinSet<Option<Searched>>,
    /// Large searches run one at a time, or they would all outgrow the memory together, and all fail.
    large_slot: Arc<Semaphore>,
    unrecorded_bytes: usize,
    store_at: Instant,
    /// From format 7 on.
    arrivals: Option<ArrivalCursor>,
}

struct Turn {
    rule: String,
    /// How far its sources had been indexed.
    times: Times,
    dropped: CancellationToken,
}

struct Searched {
    turn: Turn,
    outcome: std::result::Result<Outcome, PeriodFailure>,
}

impl<'a> Scheduler<'a> {
    fn new(backend: &'a Backend, book: &'a RuleBook, searcher: Arc<dyn PeriodSearcher>) -> Self {
        let (tracks, busy, queue, searches, unrecorded_bytes, arrivals) = Default::default();
        let store_at = Instant::now() + STORE_INTERVAL;
        let large_slot = Arc::new(Semaphore::new(1));
        Self {
            backend,
            book,
            searcher,
            tracks,
            busy,
            queue,
            searches,
            large_slot,
            unrecorded_bytes,
            store_at,
            arrivals,
        }
    }

    async fn round(&mut self) -> Result<()> {
        if self.arrivals.is_none() && self.backend.catalog.format() >= SEVENTH {
            self.book.reserve_lists_of_scheduled_rules().await?;
            self.arrivals = Some(ArrivalCursor::default());
        }
        let (ledger, until) = (self.backend.catalog.ledger(), Instant::now() + ROUND);
        self.follow(&ledger).await?;
        self.backend.catalog.attend(DUTY, self.heed_arrivals(&ledger)).await?;
        self.queue_those_due(ledger.snapshot());
        loop {
            self.start_searches();
            tokio::select! {
                biased;
                () = sleep_until(until) => break,
                Some(ended) = self.searches.join_next() => match ended {
                    Ok(Some(searched)) => self.note(searched),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    _ => {}
                },
            }
        }
        self.backend.catalog.attend(DUTY, self.commit()).await
    }

    /// Takes up the saved rules. Where a register has been changed by another, or by a commit whose answer was lost, what
    /// was built on it is dropped.
    async fn follow(&mut self, ledger: &Ledger) -> Result<()> {
        let (snapshot, now) = (ledger.snapshot(), self.backend.shared_time());
        let (rules, mut earlier) = (self.book.as_written(snapshot).await?, std::mem::take(&mut self.tracks));
        if let Some(arrivals) = &mut self.arrivals
            && (earlier.is_empty() || arrivals.is_overtaken(ledger))
        {
            earlier.clear();
            arrivals.rewind(ledger);
        }
        for (name, register) in snapshot.registers(PREFIX) {
            let id = &name[PREFIX.len()..];
            let Some(rule) = rules.get(id).filter(|rule| rule.schedule().is_some()) else { continue };
            let mut track = match earlier.remove(id).filter(|track| track.version == register.version) {
                Some(track) => track,
                None => {
                    self.busy.remove(id);
                    Track::new(rule.clone(), register.version, decode(&register.value)?)
                }
            };
            if track.follow(rule, now, self.arrivals.is_some()) {
                self.busy.remove(id);
            }
            self.tracks.insert(id.to_owned(), track);
        }
        self.busy.retain(|id, _| self.tracks.contains_key(id));
        let unrecorded = self.tracks.values().flat_map(|track| &track.unrecorded);
        self.unrecorded_bytes = unrecorded.map(JudgedPeriod::bytes).sum();
        Ok(())
    }

    /// Reopens the periods that have gained lines.
    async fn heed_arrivals(&mut self, ledger: &Ledger) -> Result<()> {
        let Some(arrivals) = &mut self.arrivals else { return Ok(()) };
        let (by_source, now) = (arrivals.read(ledger).await?, self.backend.shared_time());
        let mut by_sources = HashMap::<Vec<String>, LineTimes>::new();
        for track in self.tracks.values_mut().filter(|_| !by_source.is_empty()) {
            let of_its_sources = || {
                let mut all = LineTimes::default();
                for (id, times) in &by_source {
                    let state =
                        ledger.snapshot().source(*id).filter(|it| track.rule().reads_source(&it.source));
                    let kept = state.map_or(TimeRange::EMPTY, |it| TimeRange {
                        from: it.searchable_from(),
                        ..TimeRange::ALL
                    });
                    times.ranges().for_each(|time| all.add(time.intersect(kept)));
                }
                all
            };
            let times = by_sources.entry(track.rule().sources().to_vec()).or_insert_with(of_its_sources);
            times.ranges().for_each(|time| track.note_arrival(time, now));
        }
        Ok(())
    }

    /// The time is read before the lag, and the lag before each search confirms its snapshot.
    fn queue_those_due(&mut self, snapshot: &Snapshot) {
        let (now, mut by_sources) = (self.backend.shared_time(), HashMap::<_, Times>::new());
        for (id, track) in &self.tracks {
            if self.busy.contains_key(id) || track.next_period(Times { now, indexed_through: now }).is_none()
            {
                continue;
            }
            let times = *by_sources.entry(track.rule().sources()).or_insert_with(|| {
                let sources = SearchedSources::of(track.rule(), snapshot);
                let lag = if sources.missing.is_some() {
                    Some(Duration::ZERO)
                } else {
                    self.searcher.lag(&sources.ids)
                };
                let indexed_through = lag.map_or(Timestamp::MIN, |lag| now.minus(lag).minus(LAG_ERROR));
                Times { now, indexed_through }
            });
            let turn = Turn { rule: id.clone(), times, dropped: CancellationToken::new() };
            self.busy.insert(id.clone(), turn.dropped.clone().drop_guard());
            self.queue.push_back(turn);
        }
    }

    fn next_turn(&mut self) -> Option<Turn> {
        let is_large = |turn: &Turn| self.tracks.get(&turn.rule).is_some_and(Track::is_large);
        let at =
            self.queue.iter().position(|turn| self.large_slot.available_permits() > 0 || !is_large(turn))?;
        self.queue.remove(at)
    }

    fn start_searches(&mut self) {
        while self.searches.len() < SEARCHES_AT_ONCE
            && self.unrecorded_bytes < UNRECORDED_BYTES_MAX
            && let Some(turn) = self.next_turn()
        {
            let Some(track) = self.tracks.get_mut(&turn.rule).filter(|_| !turn.dropped.is_cancelled()) else {
                continue;
            };
            let Some(task) = track.start(turn.times) else {
                self.busy.remove(&turn.rule);
                continue;
            };
            let (backend, searcher, rule) =
                (self.backend.clone(), self.searcher.clone(), track.rule().clone());
            let slot = track.is_large().then(|| self.large_slot.clone().try_acquire_owned());
            self.searches.spawn(async move {
                let _slot = slot;
                let judging = judge(&backend, &*searcher, &rule, &task);
                let outcome = turn.dropped.run_until_cancelled(judging).await?;
                Some(Searched { turn, outcome })
            });
        }
    }

    fn note(&mut self, Searched { turn, outcome }: Searched) {
        if let Some(track) = self.tracks.get_mut(&turn.rule).filter(|_| !turn.dropped.is_cancelled()) {
            self.unrecorded_bytes +=
                outcome.iter().flat_map(|it| &it.alerts).map(JudgedPeriod::bytes).sum::<usize>();
            track.note(outcome, self.backend.shared_time());
            self.queue.push_back(turn);
        }
    }

    /// If it is refused, the next round finds out which registers have changed.
    async fn commit(&mut self) -> Result<()> {
        let (backend, stores_all) = (self.backend, Instant::now() >= self.store_at);
        let is_due = |track: &Track| track.has_news() || stores_all && !track.is_stored();
        let is_cursor_due = stores_all && self.arrivals.as_ref().is_some_and(|it| it.has_moved);
        if !is_cursor_due && !self.tracks.values().any(is_due) {
            return Ok(());
        }
        let due = self.tracks.iter_mut().filter(|(_, track)| is_due(track) || track.has_heeded_arrivals());
        let due = Vec::from_iter(due);
        let store = |(id, track): &(&String, &mut Track)| {
            RegisterUpdate::set(register_of(id), Some(track.version), encode(&track.progress))
        };
        let registers = due.iter().map(store).chain(self.arrivals.iter().map(ArrivalCursor::store)).collect();
        let periods = Vec::from_iter(due.iter().flat_map(|(_, track)| track.unrecorded.clone()));
        let Some(version) = record(backend, registers, periods, self.arrivals.is_some()).await? else {
            return Ok(backend.catalog.confirmed().await.map(drop)?);
        };
        due.into_iter().for_each(|(_, track)| track.note_stored(version));
        self.arrivals.iter_mut().for_each(|it| it.note_stored(version));
        if stores_all {
            self.store_at = Instant::now() + STORE_INTERVAL;
        }
        Ok(())
    }
}

/// The registers' new version. None if the commit was refused.
async fn record(
    backend: &Backend,
    registers: Vec<RegisterUpdate>,
    periods: Vec<JudgedPeriod>,
    leaves_notes: bool,
) -> Result<Option<Seq>> {
    let (object, mut alerts) = (backend.new_object(), Vec::new());
    let noted = periods.iter().filter(|_| leaves_notes);
    let notes = Vec::from_iter(noted.map(|it| alerted::note(&it.rule.info().id, it.time.to, object)));
    let mut writer = BatchWriter::in_format(backend.catalog.format());
    let write = move || {
        periods.iter().for_each(|period| writer.push_period(period));
        writer.finish(object)
    };
    if let Some(batch) = compute(write).await? {
        let batch = batch.with_appendix(backend).await?;
        backend.upload(ObjectKind::Alerts, object, batch.bytes).await?;
        alerts.push(batch.meta);
    }
    // The registers' versions already keep rivals out.
    let notes = Command::NoteAlerted { as_of: Seq::MAX, notes };
    match backend
        .catalog
        .commit(Command::Together(vec![Command::Transact { registers, alerts }, notes]))
        .await
    {
        Ok(committed) => Ok(Some(committed.seq)),
        Err(CommitError::Refused(Refusal::RegisterChanged(_) | Refusal::Fenced(_))) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

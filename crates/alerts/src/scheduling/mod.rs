//! The duty that runs the scheduled rules.
//!
//! A period's alerts and its rule's progress are one commit, which is refused if the progress has changed since it was
//! read. So each period has one verdict, however many nodes have searched it. See journal/scheduled-rules.md.

mod search;
mod track;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{RegisterUpdate, SEVENTH, Snapshot};
use spoor_model::{ObjectKind, Timestamp};
use spoor_rules::Rule;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::search::{PeriodSearch, PeriodSearcher, SearchedSources};
use self::track::Track;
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

/// A rule's sources, and a time before which all that landed in them had been indexed.
type Readiness = Arc<(SearchedSources, Timestamp)>;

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
    unrecorded_bytes: usize,
    store_at: Instant,
    has_reserved_lists: bool,
}

struct Turn {
    rule: String,
    readiness: Readiness,
    dropped: CancellationToken,
}

struct Searched {
    turn: Turn,
    end: Timestamp,
    outcome: std::result::Result<JudgedPeriod, String>,
}

impl<'a> Scheduler<'a> {
    fn new(backend: &'a Backend, book: &'a RuleBook, searcher: Arc<dyn PeriodSearcher>) -> Self {
        let (tracks, busy, queue, searches, unrecorded_bytes, has_reserved_lists) = Default::default();
        let store_at = Instant::now() + STORE_INTERVAL;
        Self {
            backend,
            book,
            searcher,
            tracks,
            busy,
            queue,
            searches,
            unrecorded_bytes,
            store_at,
            has_reserved_lists,
        }
    }

    async fn round(&mut self) -> Result<()> {
        if !self.has_reserved_lists && self.backend.catalog.format() >= SEVENTH {
            self.book.reserve_lists_of_scheduled_rules().await?;
            self.has_reserved_lists = true;
        }
        let (snapshot, until) = (self.backend.catalog.latest(), Instant::now() + ROUND);
        self.follow(&snapshot).await?;
        self.queue_those_due(&snapshot);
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
    async fn follow(&mut self, snapshot: &Snapshot) -> Result<()> {
        let (rules, mut earlier) = (self.book.as_written(snapshot).await?, std::mem::take(&mut self.tracks));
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
            if track.follow(rule) {
                self.busy.remove(id);
            }
            self.tracks.insert(id.to_owned(), track);
        }
        self.busy.retain(|id, _| self.tracks.contains_key(id));
        let unrecorded = self.tracks.values().flat_map(|track| &track.unrecorded);
        self.unrecorded_bytes = unrecorded.map(JudgedPeriod::bytes).sum();
        Ok(())
    }

    /// The time is read before the lag, and the lag before each search confirms its snapshot.
    fn queue_those_due(&mut self, snapshot: &Snapshot) {
        let (now, mut by_sources) = (self.backend.shared_time(), HashMap::<_, Readiness>::new());
        for (id, track) in &self.tracks {
            if self.busy.contains_key(id) || track.next_period(now).is_none() {
                continue;
            }
            let readiness = by_sources.entry(track.rule().sources()).or_insert_with(|| {
                let sources = SearchedSources::of(track.rule(), snapshot);
                let lag = if sources.missing.is_some() {
                    Some(Duration::ZERO)
                } else {
                    self.searcher.lag(&sources.ids)
                };
                Arc::new((sources, lag.map_or(Timestamp::MIN, |lag| now.minus(lag).minus(LAG_ERROR))))
            });
            let turn =
                Turn { rule: id.clone(), readiness: readiness.clone(), dropped: CancellationToken::new() };
            self.busy.insert(id.clone(), turn.dropped.clone().drop_guard());
            self.queue.push_back(turn);
        }
    }

    fn start_searches(&mut self) {
        while self.searches.len() < SEARCHES_AT_ONCE
            && self.unrecorded_bytes < UNRECORDED_BYTES_MAX
            && let Some(turn) = self.queue.pop_front()
        {
            let Some(track) = self.tracks.get(&turn.rule).filter(|_| !turn.dropped.is_cancelled()) else {
                continue;
            };
            let Some(end) = track.next_period(turn.readiness.1) else {
                self.busy.remove(&turn.rule);
                continue;
            };
            let (backend, searcher, rule) =
                (self.backend.clone(), self.searcher.clone(), track.rule().clone());
            self.searches.spawn(async move {
                let judging = judge(&backend, &*searcher, &rule, end, &turn.readiness.0);
                let outcome = turn.dropped.run_until_cancelled(judging).await?;
                Some(Searched { turn, end, outcome })
            });
        }
    }

    fn note(&mut self, Searched { turn, end, outcome }: Searched) {
        if let Some(track) = self.tracks.get_mut(&turn.rule).filter(|_| !turn.dropped.is_cancelled()) {
            self.unrecorded_bytes += outcome.as_ref().map_or(0, JudgedPeriod::bytes);
            track.note(end, outcome);
            self.queue.push_back(turn);
        }
    }

    /// If it is refused, the next round finds out which registers have changed.
    async fn commit(&mut self) -> Result<()> {
        let (backend, stores_all) = (self.backend, Instant::now() >= self.store_at);
        let is_due = |track: &Track| track.has_news() || stores_all && !track.is_stored();
        let due = Vec::from_iter(self.tracks.iter_mut().filter(|(_, track)| is_due(track)));
        if due.is_empty() {
            return Ok(());
        }
        let store = |(id, track): &(&String, &mut Track)| {
            RegisterUpdate::set(register_of(id), Some(track.version), encode(&track.progress))
        };
        let (registers, mut alerts) = (due.iter().map(store).collect(), Vec::new());
        let periods = Vec::from_iter(due.iter().flat_map(|(_, track)| track.unrecorded.clone()));
        let object = backend.new_object();
        let write = move || {
            let mut writer = BatchWriter::default();
            periods.iter().for_each(|period| writer.push_period(period));
            writer.finish(object)
        };
        if let Some(batch) = compute(write).await? {
            let batch = batch.with_appendix(backend).await?;
            backend.upload(ObjectKind::Alerts, object, batch.bytes).await?;
            alerts.push(batch.meta);
        }
        match backend.transact(registers, alerts).await? {
            Some(version) => due.into_iter().for_each(|(_, track)| track.note_stored(version)),
            None => return Ok(backend.catalog.confirmed().await.map(drop)?),
        }
        if stores_all {
            self.store_at = Instant::now() + STORE_INTERVAL;
        }
        Ok(())
    }
}

async fn judge(
    backend: &Backend,
    searcher: &dyn PeriodSearcher,
    rule: &Rule,
    end: Timestamp,
    sources: &SearchedSources,
) -> std::result::Result<JudgedPeriod, String> {
    sources.missing.clone().map_or(Ok(()), Err)?;
    let (query, time) = rule.schedule().expect("only scheduled rules are tracked").search(end);
    let answer = searcher.answer(PeriodSearch { query, time, sources: sources.names.clone() }).await?;
    sources.check_retention(&backend.catalog.latest(), time)?;
    let named = sources.ids.iter().copied().zip(sources.names.iter().cloned());
    let named = (!rule.sources().is_empty()).then(|| named.collect());
    Ok(JudgedPeriod { rule: rule.clone(), time, sources: named, answer: answer.into() })
}

//! One source's discovery: runs listings, offers what they find, and follows it until it is committed.

mod created;
mod overflow_work;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_model::{Seq, Source, Timestamp};
use spoor_store::Abilities;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use self::overflow_work::{OverflowEvent, OverflowWork};
use super::backfill;
use super::in_flight::InFlight;
use super::overflow::Overflow;
use super::pace::{Arrivals, BucketSources, Kind, POLL};
use super::pending::{Lost, Pending, Risk, Serial};
use super::precedence::Precedence;
use super::ranges::{Listed, Ranges, Scan, Unqueued};
use super::reconcile::losses::Successors;
use super::reconcile::{Missing, REQUESTS_AT_ONCE, Reconciler, Scanned};
use super::remote::{Answer, NO_ROOM, Order, duty};
use super::saved_ranges::{self, SaveSchedule};
use super::session::{self, SessionEvent};
use super::sqs::{self, QueueHealth};
use super::stalls::Stalls;
use super::tables::Tables;
use super::waiting::{self, Note, Noted};
use super::watermark;
use crate::age::{Age, UNKNOWN};
use crate::node::{Node, Place, RETRY_PAUSE};
use crate::protocol::polling::Polling;
use crate::protocol::{Ages, Found, Health, LATE_AFTER, Offer};
use crate::task::{Outcome, Reason, Task};

const OFFERS_PER_REPORT: usize = 10_000;
const INHERITED_KEYS_PER_ROUND: usize = 1_000;
/// No further round of them begins while so many looks are under way, or a slow store would get ever more requests.
const INSPECTIONS_BESIDE_INHERITED: usize = 4;
/// Further announcements are refused while so many requests may be open for earlier ones. Their senders try again.
const REQUESTS_FOR_ANNOUNCEMENTS: usize = 1_024;
const GLIMPSES_CONSIDERED: usize = 256;
/// After its last write. To read every older file twice would slow a backfill.
const LOG_IS_LIVE_FOR: Duration = Duration::from_hours(48);
const ALLOWANCE_UNTIL_TOLD: u64 = 20_000;
/// A wait gives up on a source once its listing has failed for this long.
const FAILING_FOR_MAX: Duration = Duration::from_secs(8);
/// The machines of one store agree on the time to within this.
const DATES_DIFFER_BY: Duration = Duration::from_secs(1);
/// Its multiples spread evenly, however many there are.
const GOLDEN_RATIO: f64 = 0.618;
const STALLED: &str = "the listing gets no reply";
const REQUEST_STALLED: &str = "a request to the index or for a file gets no reply";

type Reply = oneshot::Sender<Answer>;

enum Event {
    Opened(Result<(Arc<Reconciler>, Ranges), String>),
    /// The files of another discoverer's note, and its version.
    Inherited(Vec<Task>, Seq),
    Scanned(Scan, Result<Box<Scanned>, String>),
    Inspected {
        keys: Vec<String>,
        missing: Result<Missing, String>,
        asker: Option<(Reply, bool)>,
    },
    /// With the twins that have the lines of some.
    RecordedLost(Vec<Lost>, Successors),
    Overflow(OverflowEvent),
    Glimpsed(Risk, Vec<Task>),
    /// Files that a notification told of, and that neither wait nor are in the ledger.
    Untraced(Result<Vec<Task>, String>, Reply),
    Noted(Option<Note>),
    Marked,
}

#[derive(PartialEq)]
enum NoteWork {
    None,
    Inheriting,
    Writing,
}

/// Somebody who waits for files to be committed.
struct Waiter {
    reply: Reply,
    since: Instant,
    /// `None` until everything has been listed, and queued, since.
    keys: Option<Vec<Arc<str>>>,
    /// To be redone once those are no longer waiting.
    put_off: Vec<Task>,
    /// `None` unless it may need a second listing.
    in_flight: Option<InFlight>,
}

struct Discoverer {
    node: Arc<Node>,
    source: Arc<Source>,
    /// `None` until the source could be opened.
    listing: Option<(Arc<Reconciler>, Ranges)>,
    saves: SaveSchedule,
    arrivals: Arrivals,
    bucket_sources: Arc<Mutex<BucketSources>>,
    polling: Option<Polling>,
    pending: Pending,
    tables: Tables,
    precedence: Precedence,
    note: Note,
    note_work: NoteWork,
    /// Those who wait until the files up to there are noted or committed.
    note_waiters: Vec<(Serial, Reply)>,
    /// Keys from another discoverer that are yet to be looked at. Of a large backlog, listings get to most first.
    inherited_keys: Vec<Arc<str>>,
    /// Each look at keys that nobody waits for holds a clone.
    inspections: Arc<()>,
    requests_for_announcements: Arc<Semaphore>,
    overflow: Overflow,
    overflow_work: OverflowWork,
    is_glimpsing: [bool; 2],
    allowance: u64,
    work: JoinSet<Event>,
    waiters: Vec<Waiter>,
    /// Keys to look at, that came before the source could be opened.
    early_orders: Vec<(Order, Reply)>,
    /// Answered after the next report, so that whoever waited reads a status that agrees.
    satisfied: Vec<Reply>,
    being_reported: Vec<Reply>,
    ready_to_report: Option<oneshot::Sender<(Vec<Offer>, Health, Instant)>>,
    report_due: bool,
    /// A file that is new to a listing cannot have landed before this.
    all_listed_at: Option<Instant>,
    /// Since the places where files land were last listed. What is found may have waited that long, whatever its date
    /// says: that is only of its last write.
    unlisted_for: Option<Age>,
    /// As last reported. Any file that is found next may be what that draft has become.
    oldest_draft: Option<Age>,
    /// `None` until the store's clock or this node's memory gives it.
    source_age: Option<Age>,
    /// The lag of the last report, until the next round.
    reported_lag: Option<Age>,
    last_file_at: Option<Timestamp>,
    /// The last error, and since when listings have been failing.
    failing: Option<(String, Instant)>,
    stalls: Stalls,
    queue_health: Arc<Mutex<QueueHealth>>,
}

pub(super) async fn run(
    node: Arc<Node>,
    source: Arc<Source>,
    bucket_sources: Arc<Mutex<BucketSources>>,
    mut orders: mpsc::UnboundedReceiver<(Order, Reply)>,
) {
    let (session_events, mut session) = mpsc::unbounded_channel();
    let mut discoverer = Discoverer::new(node.clone(), source.clone(), bucket_sources);
    let mut companions = JoinSet::new();
    companions.spawn(session::run(
        node.clone(),
        source.clone(),
        discoverer.queue_health.clone(),
        discoverer.stalls.clone(),
        session_events,
    ));
    companions.spawn(backfill::run(node.clone(), source.clone()));
    if let Some(url) = source.settings.sqs_queue_url.clone() {
        companions.spawn(sqs::consume(
            node,
            url,
            source.settings.access.clone(),
            discoverer.queue_health.clone(),
        ));
    }
    discoverer.open(Duration::ZERO);
    // Buckets that start together must not poll together, or each second's files would come in one burst.
    let phase = POLL.mul_f64((f64::from(source.id.0) * GOLDEN_RATIO).fract());
    let phase = if kind_of(&source) == Kind::Bucket { phase } else { Duration::ZERO };
    let mut rounds = interval_at(Instant::now() + phase, POLL);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(event) = session.recv() => discoverer.on_session(event, Instant::now()),
            Some(Err(error)) = companions.join_next() => {
                return tracing::error!(source = source.name, %error, "discovery stopped");
            }
            _ = rounds.tick() => discoverer.on_round(Instant::now()),
            Some((order, reply)) = orders.recv() => discoverer.on_order(order, reply, Instant::now()),
            Some(event) = discoverer.work.join_next() => match event {
                Ok(event) => discoverer.on_event(event, Instant::now()),
                Err(error) => return tracing::error!(source = source.name, %error, "discovery stopped"),
            },
        }
        discoverer.tend_note(Instant::now());
        discoverer.write_overflow();
        discoverer.start_scans();
        discoverer.report(Instant::now());
    }
}

/// How long a file has waited: since it was written, or since its source was added if that was later. A date in
/// the future comes from a wrong clock, and says nothing.
fn age_by_dates(task: &Task, source_added: Timestamp, store_time: Timestamp) -> Duration {
    let age = |date: Timestamp| {
        if date.since(store_time) > DATES_DIFFER_BY { UNKNOWN } else { store_time.since(date) }
    };
    match age(task.waits_from) {
        // How the note of waiting files holds an age that is not known.
        _ if task.waits_from == Timestamp::MIN => UNKNOWN,
        UNKNOWN if task.reason == Reason::Fresh => UNKNOWN,
        written => written.min(age(source_added)),
    }
}

pub(super) fn kind_of(source: &Source) -> Kind {
    match source {
        _ if source.is_internal() => Kind::Internal,
        _ if !Abilities::of(&source.url).is_file_system => Kind::Bucket,
        _ => Kind::Directory,
    }
}

impl Discoverer {
    fn new(node: Arc<Node>, source: Arc<Source>, bucket_sources: Arc<Mutex<BucketSources>>) -> Self {
        Self {
            allowance: ALLOWANCE_UNTIL_TOLD.min(node.config.queued_files_max),
            stalls: Stalls::new(node.catalog.clone()),
            node,
            source,
            listing: None,
            saves: SaveSchedule::new(Instant::now()),
            arrivals: Arrivals::new(Instant::now()),
            bucket_sources,
            polling: None,
            pending: Pending::default(),
            tables: Tables::default(),
            precedence: Precedence::default(),
            note: Note::default(),
            note_work: NoteWork::None,
            note_waiters: Vec::new(),
            inherited_keys: Vec::new(),
            inspections: Arc::default(),
            requests_for_announcements: Semaphore::new(REQUESTS_FOR_ANNOUNCEMENTS).into(),
            overflow: Overflow::default(),
            overflow_work: OverflowWork::default(),
            is_glimpsing: [false; 2],
            work: JoinSet::new(),
            waiters: Vec::new(),
            early_orders: Vec::new(),
            satisfied: Vec::new(),
            being_reported: Vec::new(),
            ready_to_report: None,
            report_due: true,
            all_listed_at: None,
            unlisted_for: None,
            oldest_draft: None,
            source_age: None,
            reported_lag: None,
            last_file_at: None,
            failing: None,
            queue_health: Arc::default(),
        }
    }

    fn open(&mut self, pause: Duration) {
        let (node, source, stalls) = (self.node.clone(), self.source.clone(), self.stalls.clone());
        let has_failed_for = self.failing.as_ref().map_or(Duration::ZERO, |(_, since)| since.elapsed());
        self.work.spawn(async move {
            sleep(pause).await;
            let opened = async {
                let reconciler = Reconciler::new(node, source, stalls, has_failed_for).await?;
                reconciler.ranges().await.map(|ranges| (Arc::new(reconciler), ranges))
            };
            Event::Opened(opened.await)
        });
    }

    fn on_round(&mut self, now: Instant) {
        self.pending.forget_old_finishes(now);
        if self.queue_health.lock().error.is_some() {
            self.arrivals.distrust();
        }
        if let Some((_, ranges)) = &mut self.listing {
            let bucket_sources = *self.bucket_sources.lock();
            let pace = self.arrivals.pace(kind_of(&self.source), ranges.pages(), bucket_sources, now);
            ranges.plan(pace, self.pending.room(self.allowance), now);
            self.polling = (kind_of(&self.source) == Kind::Bucket).then(|| Polling {
                listings: ranges.polled(now),
                every: pace.poll,
                busy_with_files_a_day: pace.is_busy.then(|| self.arrivals.files_found_a_day(now)),
            });
            self.save_ranges(bucket_sources.sources, now);
        }
        self.early_orders.retain(|(_, reply)| !reply.is_closed());
        self.inspect_inherited();
        if self.has_taken_over() && self.note.is_due(&self.pending, now) {
            self.renew_note(now);
        }
        self.tend_overflow();
        self.glimpse_objects(Risk::Changing, now);
        self.glimpse_objects(Risk::HeldUp, now);
        self.glimpse_logs(now);
        self.advance_watermark(now);
        self.mark_end_of_history();
        self.record_backfill();
        self.report_due = true;
    }

    fn glimpse_objects(&mut self, risk: Risk, now: Instant) {
        if let Some((reconciler, _)) = &self.listing
            && kind_of(&self.source) == Kind::Bucket
            && !self.is_glimpsing[risk as usize]
            && let tasks = self.pending.unseen_objects(risk, GLIMPSES_CONSIDERED, now)
            && !tasks.is_empty()
        {
            let reconciler = reconciler.clone();
            self.is_glimpsing[risk as usize] = true;
            self.work.spawn(async move {
                Event::Glimpsed(risk, reconciler.look_at_some_objects(risk, tasks).await)
            });
        }
    }

    fn glimpse_logs(&mut self, now: Instant) {
        if let Some((reconciler, _)) = &self.listing
            && kind_of(&self.source) == Kind::Directory
            && !self.is_glimpsing[Risk::HeldUp as usize]
            && let since = self.node.time_at(Place::of(&self.source)).from.minus(LOG_IS_LIVE_FOR)
            && let tasks = self.pending.unseen_logs(since, GLIMPSES_CONSIDERED, now)
            && !tasks.is_empty()
        {
            let reconciler = reconciler.clone();
            self.is_glimpsing[Risk::HeldUp as usize] = true;
            self.work.spawn(async move {
                Event::Glimpsed(Risk::HeldUp, reconciler.look_at_some_logs(tasks).await)
            });
        }
    }

    fn save_ranges(&mut self, sources: u32, now: Instant) {
        // A directory costs nothing to list.
        let Some((reconciler, ranges)) =
            self.listing.as_ref().filter(|_| !Abilities::of(&self.source.url).is_file_system)
        else {
            return;
        };
        if ranges.is_small()
            || !self.saves.is_due(
                (ranges.splits(), ranges.awakenings()),
                ranges.summary(now).everything.is_some(),
                sources,
                now,
            )
        {
            return;
        }
        let (node, source, terms) = (self.node.clone(), self.source.id, reconciler.terms);
        let saved = ranges.saved(|after, through| self.pending.has_any_in(after, through), now);
        let saved_at = node.time_at(Place::of(&self.source)).from.minus(now.elapsed());
        self.work.spawn(async move {
            saved_ranges::save(&node, source, terms, (saved, saved_at)).await;
            Event::Marked
        });
    }

    fn mark_end_of_history(&mut self) {
        if let Some((reconciler, ranges)) = &self.listing
            && reconciler.awaits_end_of_history()
            && !self.pending.may_have_history()
            && ranges.is_queued("", None)
        {
            let marking = reconciler.clone().mark_end_of_history();
            self.work.spawn(async {
                marking.await;
                Event::Marked
            });
        }
    }

    fn record_backfill(&mut self) {
        if self.pending.may_have_history()
            && let Some(command) = backfill::begin_if_unrecorded(&self.node, &self.source)
        {
            let node = self.node.clone();
            self.work.spawn(async move {
                let _ = node.catalog.commit(command).await;
                Event::Marked
            });
        }
    }

    fn advance_watermark(&mut self, now: Instant) {
        let Some(lag) = self.reported_lag.take().map(|lag| lag.at(now)) else { return };
        let (node, store_time) = (self.node.clone(), self.node.time_at(Place::of(&self.source)).from);
        if lag != UNKNOWN
            && !self.source.is_internal()
            && let Some(command) =
                watermark::advance(&node.catalog.latest(), &self.source, store_time.minus(lag))
        {
            self.work.spawn(async move {
                let _ = node.catalog.commit(command).await;
                Event::Marked
            });
        }
    }

    /// Whether every file in the catalog's note is known here.
    fn has_taken_over(&self) -> bool {
        let (snapshot, name) = (self.node.catalog.latest(), waiting::register_name(self.source.id));
        match self.note_work {
            NoteWork::None => snapshot.register(&name).map(|it| it.version) == self.note.version,
            NoteWork::Inheriting => false,
            NoteWork::Writing => true,
        }
    }

    fn noted_through(&self) -> Serial {
        if self.source.is_internal() { Serial::MAX } else { self.note.through }
    }

    /// The waiting files that would leave no trace if this node died.
    fn unnoted(&self) -> impl Iterator<Item = (Serial, &Task)> {
        let through = self.noted_through();
        self.pending.waiting().filter(move |file| file.serial > through).map(|file| (file.serial, file.task))
    }

    fn tend_note(&mut self, now: Instant) {
        if self.note_work != NoteWork::None {
            return;
        }
        if !self.has_taken_over() {
            self.take_over_note(now);
        } else if self.note_waiters.iter().any(|(serial, _)| *serial > self.note.through)
            || (self.pending.last_serial() > self.note.through && self.unnoted().next().is_some())
        {
            self.renew_note(now);
        }
    }

    fn take_over_note(&mut self, now: Instant) {
        let snapshot = self.node.catalog.latest();
        let Some(register) = snapshot.register(&waiting::register_name(self.source.id)).cloned() else {
            return self.note = Note::taken_over(None, now);
        };
        let Some((reconciler, _)) = &self.listing else { return };
        let (reconciler, stalls) = (reconciler.clone(), self.stalls.clone());
        self.note_work = NoteWork::Inheriting;
        self.work.spawn(async move {
            let mut _failure;
            loop {
                match reconciler.inherited(&register, now.elapsed()).await {
                    Ok(tasks) => return Event::Inherited(tasks, register.version),
                    Err(cause) => {
                        tracing::warn!(cause, "cannot take over the waiting files yet");
                        _failure = stalls.report_failure(cause);
                    }
                }
                sleep(POLL).await;
            }
        });
    }

    fn renew_note(&mut self, now: Instant) {
        if self.note_work != NoteWork::None || self.source.is_internal() {
            return;
        }
        let (node, source) = (self.node.clone(), self.source.id);
        let store_time = node.time_at(Place::of(&self.source)).from;
        let renewal = self.note.renewal(&self.pending, node.catalog.latest().seq(), store_time, now);
        self.note_work = NoteWork::Writing;
        self.work.spawn(async move {
            let written = renewal.write(&node, source).await;
            if written.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            Event::Noted(written.ok())
        });
    }

    fn answer_once_noted(&mut self, reply: Reply) {
        match self.unnoted().map(|(serial, _)| serial).max() {
            Some(serial) => self.note_waiters.push((serial, reply)),
            None => self.satisfied.push(reply),
        }
        self.report_due = true;
    }

    fn inherit(&mut self, tasks: Vec<Task>, now: Instant) {
        let store_time = self.node.time_at(Place::of(&self.source)).to;
        for task in tasks {
            let (key, age) = (task.key.clone(), age_by_dates(&task, self.source.added_at, store_time));
            if self.pending.inherit(task, age, now) {
                self.listing.iter_mut().for_each(|(_, ranges)| ranges.repay(&key, now));
                self.inherited_keys.push(key);
            }
        }
        self.inspect_inherited();
    }

    fn inspect_inherited(&mut self) {
        if Arc::strong_count(&self.inspections) > INSPECTIONS_BESIDE_INHERITED {
            return;
        }
        let stale = std::iter::from_fn(|| self.inherited_keys.pop()).filter(|key| self.pending.is_stale(key));
        let keys = Vec::from_iter(stale.take(INHERITED_KEYS_PER_ROUND).map(|key| key.to_string()));
        if !keys.is_empty() {
            self.inspect(keys, Duration::ZERO, None);
        }
    }

    /// Until it has listed the source itself, a discoverer goes by what its predecessors knew. Call it only once the
    /// store has answered, and so told its time.
    fn unlisted_for(&mut self, now: Instant) -> Duration {
        let (node, source) = (&self.node, &self.source);
        let age = |watermark| node.time_at(Place::of(source)).to.since(watermark);
        let by_watermark = || watermark::of(&node.catalog.latest(), source).map_or(UNKNOWN, age);
        let inherited =
            || Age::new(node.lag.of(source.id, &node.catalog, now).unwrap_or_else(by_watermark), now);
        self.unlisted_for.get_or_insert_with(inherited).at(now)
    }

    fn on_session(&mut self, event: SessionEvent, now: Instant) {
        match event {
            SessionEvent::Opened => {
                // Offers that were handed to the old session would be lost.
                self.ready_to_report = None;
                self.satisfied.append(&mut self.being_reported);
                self.pending.offer_all_again();
                self.report_due = true;
            }
            SessionEvent::Replaced(tasks) => tasks
                .iter()
                .for_each(|(task, has_grown)| self.pending.note_replacement(task, *has_grown, now)),
            SessionEvent::News(news) => {
                let stale = news.into_iter().filter_map(|(task, outcome)| {
                    let key = task.key.clone();
                    if let (Outcome::Done, Some((reconciler, _))) = (&outcome, &self.listing) {
                        reconciler.note_done(&task);
                    }
                    self.pending.hear(task, outcome, now).then(|| key.to_string())
                });
                let stale: Vec<_> = stale.collect();
                if !stale.is_empty() {
                    self.inspect(stale, RETRY_PAUSE, None);
                }
                self.report_due = true;
            }
            SessionEvent::ReadyToReport(ready) => self.ready_to_report = Some(ready),
            SessionEvent::Reported(shares) => {
                (self.allowance, self.arrivals.busy_poll) = (shares.allowance, shares.busy_poll);
                for reply in self.being_reported.drain(..) {
                    let _ = reply.send(Ok(()));
                }
            }
        }
    }

    fn on_order(&mut self, order: Order, reply: Reply, now: Instant) {
        match order {
            Order::Settle => {
                if let Some((_, ranges)) = &mut self.listing {
                    ranges.relist(now);
                }
                let mut in_flight = InFlight::default();
                in_flight.add(self.pending.waiting().map(|it| it.task));
                self.waiters.push(Waiter {
                    reply,
                    since: now,
                    keys: None,
                    in_flight: Some(in_flight),
                    put_off: Vec::new(),
                });
                self.report_due = true;
            }
            Order::Take(files) => {
                let tasks = files.into_iter().map(|(task, glimpse)| Task { glimpse, ..task }).collect();
                self.on_order(Order::Note(tasks), reply, now)
            }
            Order::Note(mut tasks) => {
                tasks.iter().for_each(|task| self.pending.note_glimpse(task));
                tasks.retain(|task| !self.pending.knows_version(task));
                self.inherit(tasks, now);
                self.answer_once_noted(reply);
            }
            _ if self.listing.is_none() => self.early_orders.push((order, reply)),
            Order::Inspect(keys) => self.inspect(keys, Duration::ZERO, Some((reply, false))),
            Order::Announce { keys, wait } => {
                self.arrivals.announced(&keys, now);
                let requests = keys.len().min(REQUESTS_AT_ONCE) as u32;
                match self.requests_for_announcements.clone().try_acquire_many_owned(requests) {
                    Ok(held) => self.inspect_holding(held, keys, Duration::ZERO, Some((reply, wait))),
                    Err(_) => drop(reply.send(Err(NO_ROOM.into()))),
                }
            }
            Order::Created(files) => self.trace(files, reply),
            Order::Redo(tasks) => {
                let (mut keys, mut put_off) = (Vec::new(), Vec::new());
                for task in tasks {
                    keys.push(task.key.clone());
                    // A newer version that is on its way replaces the old one just as well.
                    if !self.pending.waits_under(&task.key, now) {
                        self.pending.add(task, Duration::ZERO, now);
                    } else if self.pending.has_as_new(&task) {
                        // That will find its version in the ledger, and index nothing.
                        put_off.push(task);
                    }
                }
                self.waiters.push(Waiter { reply, since: now, keys: Some(keys), put_off, in_flight: None });
                self.report_due = true;
            }
        }
    }

    fn inspect(&mut self, keys: Vec<String>, pause: Duration, asker: Option<(Reply, bool)>) {
        let under_way = asker.is_none().then(|| self.inspections.clone());
        self.inspect_holding(under_way, keys, pause, asker);
    }

    /// `held` is dropped when the look has ended.
    fn inspect_holding(
        &mut self,
        held: impl Send + 'static,
        keys: Vec<String>,
        pause: Duration,
        asker: Option<(Reply, bool)>,
    ) {
        let Some((reconciler, ranges)) = &self.listing else { return };
        let reconciler = reconciler.clone();
        let is_new = |key: &&String| !self.pending.has(key) && ranges.has_only_new_files_at(key);
        let new_keys = keys.iter().filter(is_new).cloned().collect();
        self.work.spawn(async move {
            let _held = held;
            sleep(pause).await;
            Event::Inspected { missing: reconciler.inspect(keys.clone(), new_keys).await, keys, asker }
        });
    }

    /// A local file may only have been renamed, which shows once all has been listed and queued again. An object that is
    /// moved is a new file.
    fn record_lost(&mut self, listed_at: Option<Instant>, now: Instant) {
        let Some((reconciler, _)) = &self.listing else { return };
        let is_local = kind_of(&self.source) == Kind::Directory;
        let (reconciler, lost) =
            (reconciler.clone(), self.pending.take_lost(if is_local { listed_at } else { Some(now + POLL) }));
        if !lost.is_empty() {
            self.work.spawn(async move {
                loop {
                    match reconciler.record_lost(&lost).await {
                        Ok(successors) => return Event::RecordedLost(lost, successors),
                        Err(cause) => {
                            tracing::warn!(cause, "cannot record yet that files were deleted unread")
                        }
                    }
                    sleep(POLL).await;
                }
            });
        }
    }

    fn start_scans(&mut self) {
        let Some((reconciler, ranges)) = &mut self.listing else { return };
        while !self.overflow.is_full()
            && let Some(scan) = ranges.next_scan()
        {
            let reconciler = reconciler.clone();
            self.work.spawn(async move {
                let scanned = reconciler.scan(&scan).await.map(Box::new);
                Event::Scanned(scan, scanned)
            });
        }
    }

    fn on_event(&mut self, event: Event, now: Instant) {
        self.report_due = true;
        match event {
            Event::Opened(Ok((reconciler, mut ranges))) => {
                // Saved ranges were listed before they began to wait.
                if self.waiters.iter().any(|waiter| waiter.keys.is_none()) {
                    ranges.relist(now);
                }
                self.listing = Some((reconciler, ranges));
                // Those that an earlier discoverer offered, and were found stale before they could be looked at.
                let stale = Vec::from_iter(self.pending.keys().iter().map(ToString::to_string));
                if !stale.is_empty() {
                    self.inspect(stale, Duration::ZERO, None);
                }
                for (order, reply) in std::mem::take(&mut self.early_orders) {
                    self.on_order(order, reply, now);
                }
            }
            Event::Opened(Err(cause)) => {
                // Their messages may be holding up those of other sources.
                for (_, reply) in
                    self.early_orders.extract_if(.., |it| matches!(it.0, Order::Announce { .. }))
                {
                    let _ = reply.send(Err(cause.clone()));
                }
                self.fail(cause, now);
                self.open(POLL);
            }
            Event::Scanned(scan, Ok(scanned)) => self.on_scanned(&scan, *scanned, now),
            Event::Scanned(scan, Err(cause)) => {
                self.fail(cause, now);
                if let Some((_, ranges)) = &mut self.listing {
                    ranges.failed(&scan);
                }
            }
            Event::Inspected { keys, missing: Ok(missing), asker } => {
                self.on_inspected(keys, missing, asker, now)
            }
            Event::Inherited(tasks, version) => {
                self.waiters.iter_mut().flat_map(|it| &mut it.in_flight).for_each(|it| it.add(&tasks));
                (self.note, self.note_work) = (Note::taken_over(Some(version), now), NoteWork::None);
                self.inherit(tasks, now);
            }
            Event::Noted(note) => {
                self.note_work = NoteWork::None;
                if let Some(note) = note {
                    self.note = note;
                }
            }
            Event::Marked => {}
            Event::Glimpsed(risk, tasks) => {
                self.is_glimpsing[risk as usize] = false;
                tasks.iter().for_each(|task| self.pending.note_look(task));
            }
            Event::Untraced(Ok(tasks), reply) => self.note_untraced(tasks, reply),
            Event::Untraced(Err(cause), reply) => drop(reply.send(Err(cause))),
            Event::Overflow(event) => self.on_overflow(event, now),
            Event::RecordedLost(lost, Successors { twins, holders, moves }) => {
                let entered = Vec::from_iter(moves.iter().map(|(lost, ..)| self.pending.entered(lost)));
                lost.iter().for_each(|it| self.pending.recorded(it));
                holders.into_iter().for_each(|task| self.pending.add_holder(task, now));
                for ((lost, key, version), entered) in moves.iter().zip(entered) {
                    self.pending.pass_waiters_on(lost, entered.unwrap_or(now), (key, version));
                }
                twins.iter().for_each(|twin| self.pending.disown_heir(twin));
                // One may have gone, and been dropped, since it was seen.
                self.inherit(twins, now);
            }
            Event::Inspected { keys, missing: Err(_), asker: None } => self.inspect(keys, POLL, None),
            Event::Inspected { keys, missing: Err(cause), asker: Some((reply, _)) } => {
                // Listings must make up for a notification that is not sent again.
                self.arrivals.distrust();
                if let Some((_, ranges)) = &mut self.listing {
                    keys.iter().for_each(|key| ranges.touch(key, now));
                }
                drop(reply.send(Err(cause)))
            }
        }
    }

    fn fail(&mut self, cause: String, now: Instant) {
        if self.failing.is_none() {
            tracing::warn!(source = self.source.name, cause, "cannot list the source");
        }
        self.failing = Some((cause, self.failing.take().map_or(now, |(_, since)| since)));
    }

    fn on_scanned(&mut self, scan: &Scan, scanned: Scanned, now: Instant) {
        let Missing { tasks, as_of } = &scanned.missing;
        let keys = (&*scan.after, scanned.rest_after.as_deref().or(scan.through.as_deref()));
        for Waiter { in_flight, since, .. } in self.waiters.iter_mut().filter(|it| it.keys.is_none()) {
            match in_flight {
                Some(files) if scan.due < *since => files.add(tasks),
                Some(files) => files.listed(keys, &scanned.fingerprints, tasks),
                None => {}
            }
        }
        let mut landed = false;
        for task in tasks.iter().filter(|task| scan.only_new_files && self.pending.lacks(task, *as_of)) {
            self.arrivals.found(&task.key, now);
            landed = true;
        }
        // Among files that found no room, only dates tell that the source is still busy.
        let store_time = self.node.time_at(Place::of(&self.source)).to;
        if scan.has_overflow && tasks.iter().any(|task| self.has_just_landed(task, store_time)) {
            self.arrivals.landed(now);
        }
        self.precedence.order(&scanned.versions.unread, tasks, now);
        let is_failing = scanned.versions.failure.map(|cause| self.fail(cause, now)).is_some();
        scanned.hidden.into_iter().for_each(|task| self.pending.add_ousted(task, Duration::ZERO, now));
        let unlisted_for = self.unlisted_for(now);
        let (unqueued, overflow) = self.admit(scanned.missing, unlisted_for, scan.landed_since, now);
        self.add_overflow(&scan.after, scanned.rest_after.as_deref().or(scan.through.as_deref()), overflow);
        self.last_file_at = self.last_file_at.max(scanned.newest);
        // A draft's range must be listed again soon, or its end would not be seen.
        landed |= scanned.oldest_draft.is_some();
        let idle = scanned.newest.map(|newest| self.node.time_at(Place::of(&self.source)).from.since(newest));
        // A wait needs another listing, to find a missed file under its next name.
        let is_awaited = |date: Timestamp| {
            self.waiters
                .iter()
                .any(|it| it.keys.is_none() && date <= store_time.minus(now - it.since).plus(DATES_DIFFER_BY))
        };
        let look_again = scanned.missed_since.is_some_and(is_awaited).then(|| scan.after.clone());
        let listed = Listed {
            fingerprints: scanned.fingerprints,
            skipped: scanned.skipped,
            drafts: scanned.drafts,
            oldest_draft: scanned.oldest_draft,
            merged_with_ledger: scanned.merged_with_ledger,
            versions_stopped_at: scanned.versions.stopped_at.or(look_again),
            is_failing,
            rest_after: scanned.rest_after,
            idle: if landed { Some(Duration::ZERO) } else { idle },
            grows_at_end: scanned.grows_at_end,
            outlook: scanned.outlook,
            // Where files have come since the source was added, their times are the better guide.
            series: scanned.series.filter(|_| !landed && scanned.newest < Some(self.source.added_at)),
            unqueued,
        };
        if let Some((_, ranges)) = &mut self.listing {
            ranges.listed(scan, listed, now);
        }
    }

    fn on_inspected(
        &mut self,
        keys: Vec<String>,
        missing: Missing,
        asker: Option<(Reply, bool)>,
        now: Instant,
    ) {
        self.arrivals.accounted_for(&keys);
        let tasks = missing.tasks.iter();
        self.last_file_at = self.last_file_at.max(tasks.map(|task| task.version.modified).max());
        if let Some((_, ranges)) = &mut self.listing {
            keys.iter().for_each(|key| ranges.touch(key, now));
        }
        // Notifications that are relied on would have told of an earlier upload too.
        let unlisted_for =
            if self.arrivals.is_notified(now) { Duration::ZERO } else { self.unlisted_for(now) };
        if self.admit(missing, unlisted_for, None, now).0.files > 0 {
            match asker {
                Some((reply, _)) => drop(reply.send(Err(NO_ROOM.into()))),
                None => self.inspect(keys, POLL, None),
            }
            return;
        }
        match asker {
            None => {
                for key in &keys {
                    if let (true, Some((_, ranges))) =
                        (self.pending.drop_if_stale(key, now), &mut self.listing)
                    {
                        ranges.distrust(key);
                    }
                }
            }
            Some((reply, false)) => self.answer_once_noted(reply),
            Some((reply, true)) => {
                self.waiters.push(Waiter {
                    reply,
                    since: now,
                    keys: Some(keys.into_iter().map(Into::into).collect()),
                    put_off: Vec::new(),
                    in_flight: None,
                });
            }
        }
    }

    fn has_just_landed(&self, task: &Task, store_time: Timestamp) -> bool {
        task.reason == Reason::Fresh && age_by_dates(task, self.source.added_at, store_time) < LATE_AFTER
    }

    /// Queues as many as there is room for, and gives what is left, with those of them whose lines would be lost.
    fn admit(
        &mut self,
        missing: Missing,
        unlisted_for: Duration,
        landed_since: Option<Instant>,
        now: Instant,
    ) -> (Unqueued, Vec<Noted>) {
        let store_time = self.node.time_at(Place::of(&self.source));
        let (mut unqueued, mut overflow) = (Unqueued::default(), Vec::new());
        let is_just_upgraded = watermark::of(&self.node.catalog.latest(), &self.source).is_none();
        let source_age = self.node.catalog.added_within(self.source.id);
        let mut has_overwrites = false;
        for mut task in missing.tasks {
            if !self.pending.lacks(&task, missing.as_of) {
                continue;
            }
            // If it was only renamed, that shows once its heir is indexed.
            if let Some(heir) = self.pending.key_with_bytes_of(&task).filter(|_| task.is_of_deleted_object())
            {
                self.precedence.add(heir, &task.key, now);
            }
            let (fresh, room) = (task.reason == Reason::Fresh, self.pending.room(self.allowance));
            let mut age = age_by_dates(&task, self.source.added_at, store_time.to);
            // A backfill waits from when its source was added, which an earlier release may have taken from a node's clock.
            if is_just_upgraded && matches!(task.reason, Reason::Historical | Reason::Doubtful) {
                age = UNKNOWN;
            }
            if task.reason != Reason::Historical {
                age = age.max(unlisted_for);
            }
            // After a slow reply, the store's time is known only roughly.
            if let Some(most) = source_age.filter(|_| age != UNKNOWN) {
                age = age.min(most);
            }
            if let Some(listed) = landed_since.max(self.all_listed_at.filter(|_| fresh)) {
                age = age.min(now - listed);
            }
            if let Some(draft) = self.oldest_draft.filter(|_| task.reason != Reason::Historical) {
                age = age.max(draft.at(now));
            }
            // An offer that comes back is aged by this alone, and a renamed file may be dated long before it began to wait.
            if age != UNKNOWN {
                task.waits_from = task.waits_from.max(store_time.from.minus(age));
            }
            let has_room = (if fresh { room.fresh } else { room.backfill }) > 0
                || (self.has_just_landed(&task, store_time.to)
                    && self.pending.has_reserve(self.allowance, now));
            // A newer version takes no more room, and in a full queue of stale ones it would wait for ever.
            if has_room || self.pending.has(&task.key) {
                has_overwrites |= task.overwrites || self.pending.has(&task.key);
                self.pending.add_seen(task, age, missing.as_of, now);
            } else {
                if task.reason.redoes().is_none() && task.rechecks.is_none() {
                    overflow.push(Noted::of(&task, store_time.from.minus(age)));
                }
                let oldest = Some(Age::new(age, now));
                unqueued.add(
                    Unqueued { files: 1, bytes: task.version.size, fresh, newest_day: task.day(), oldest },
                    now,
                );
            }
        }
        if has_overwrites {
            self.glimpse_objects(Risk::Changing, now);
        }
        (unqueued, overflow)
    }

    fn report(&mut self, now: Instant) {
        if !self.report_due && self.pending.offers() == 0 {
            return;
        }
        let Some(ready) = self.ready_to_report.take() else { return };
        let mut summary = self.listing.as_ref().map(|(_, ranges)| ranges.summary(now));
        // No listing shows the files that waited under another discoverer and are gone.
        if let Some(summary) = summary.as_mut().filter(|_| !self.has_taken_over() || !self.knows_overflow()) {
            (summary.everything, summary.latest) = (None, None);
        }
        let (everything, unqueued) = summary.map(|it| (it.everything, it.unqueued)).unwrap_or_default();
        if summary.is_some_and(|summary| !summary.failing) {
            self.failing = None;
        }
        let all_queued_at = everything.filter(|_| unqueued.files == 0);
        self.all_listed_at = self.all_listed_at.max(everything.filter(|_| !unqueued.fresh));
        let unaudited = self.overflow.oldest().filter(|_| everything.is_some());
        let with_versions = all_queued_at.min(summary.and_then(|it| it.versions));
        self.release_waiters(with_versions.filter(|_| unaudited.is_none()), now);
        self.pending.hand_on_ages(summary.and_then(|it| it.latest), now);
        self.record_lost(all_queued_at, now);
        let stall = self.listing.as_ref().is_some_and(|(it, _)| it.is_stalled()).then_some(STALLED);
        let stall = stall.or(self.stalls.any().then_some(REQUEST_STALLED));
        if let Some(cause) = stall {
            self.node.catalog.duty_stalled(&duty(self.source.id), cause);
        }

        let (totals, queue) = (self.pending.totals(now), self.queue_health.lock().clone());
        let unaudited = unaudited.map(|since| match since {
            Timestamp::MIN => UNKNOWN,
            since => self.node.time_at(Place::of(&self.source)).to.since(since),
        });
        self.oldest_draft = summary.and_then(|it| it.oldest_draft);
        let outside_queue =
            [unqueued.oldest, self.oldest_draft].into_iter().flatten().map(|age| age.at(now)).max();
        let oldest_pending = totals.oldest.max(outside_queue).max(unaudited);
        let latest = summary.and_then(|it| it.latest);
        let (files_pending, bytes_pending) = (totals.files + unqueued.files, totals.bytes + unqueued.bytes);
        if let Some(listed) = latest {
            self.unlisted_for = Some(Age::new(Duration::ZERO, listed));
            self.reported_lag = Some(Age::new((now - listed).max(oldest_pending.unwrap_or_default()), now));
        }
        let snapshot = self.node.catalog.latest();
        let done = snapshot.source(self.source.id).filter(|_| everything.is_some());
        // A first listing may take an hour, and until then what its predecessors knew still holds.
        let is_large = self.listing.as_ref().is_some_and(|(_, ranges)| !ranges.is_small());
        let inherited = self.unlisted_for.filter(|_| is_large).map(|age| age.at(now));
        let failure = self.failing.as_ref().map(|(cause, _)| cause.clone()).or(self.stalls.failure());
        let health = Health {
            ages: Ages {
                listing: latest.map(|at| now - at).or(inherited),
                full_listing: everything.map(|at| now - at),
                oldest_pending,
                source: latest.and_then(|_| self.source_age(now)),
                found: done.map(|state| Found::of(&state.totals).plus(files_pending, bytes_pending)),
            },
            is_counted: everything.is_some() && !self.has_unwritten_overflow(),
            files_pending,
            unnoted: self.pending.counted_after(self.noted_through()),
            files_skipped: summary.map_or(0, |it| it.skipped),
            skipped_names: self.listing.as_ref().map_or_else(Vec::new, |(_, ranges)| ranges.drafts()),
            bytes_pending,
            last_file_at: self.last_file_at,
            listing_error: failure.or(stall.map(Into::into)),
            indexing_error: totals.trouble,
            polling: self.polling,
            queue_error: queue.error,
            unknown_notifications: queue.unknown_messages,
        };
        if self.pending.offers() <= OFFERS_PER_REPORT {
            self.being_reported.append(&mut self.satisfied);
        }
        let (ranges, limits) = (self.listing.as_ref().map(|(_, it)| it), (OFFERS_PER_REPORT, self.allowance));
        let mut offers = self.tables.take_offers(&mut self.pending, ranges, limits, now);
        self.precedence.sift(&mut offers, &self.pending, now);
        self.report_due = ready.send((offers, health, now)).is_err();
    }

    /// Call it only once the store has told its time.
    fn source_age(&mut self, now: Instant) -> Option<Duration> {
        if self.source_age.is_none() {
            let (added_at, store_time) =
                (self.source.added_at, self.node.time_at(Place::of(&self.source)).to);
            let by_dates = (added_at <= store_time).then(|| store_time.since(added_at));
            self.source_age =
                self.node.catalog.added_within(self.source.id).or(by_dates).map(|it| Age::new(it, now));
        }
        self.source_age.map(|age| age.at(now))
    }

    fn release_waiters(&mut self, all_queued_at: Option<Instant>, now: Instant) {
        if !self.note_waiters.is_empty() {
            let through = self.unnoted().next().map_or(Serial::MAX, |_| self.note.through);
            let done =
                self.note_waiters.extract_if(.., |(last, reply)| *last <= through || reply.is_closed());
            self.satisfied.extend(done.map(|(_, reply)| reply));
        }
        for mut waiter in std::mem::take(&mut self.waiters) {
            if waiter.keys.is_none() && all_queued_at >= Some(waiter.since) {
                (waiter.keys, waiter.since) = (Some(self.pending.keys()), now);
            }
            if let Some(keys) = &mut waiter.keys {
                self.pending.pop_finished(keys, waiter.since);
            }
            let is_done = waiter.keys.as_ref().is_some_and(Vec::is_empty);
            if is_done && waiter.in_flight.take().is_some_and(|it| it.may_have_gone()) {
                self.listing.iter_mut().for_each(|(_, ranges)| ranges.relist(now));
                (waiter.keys, waiter.since) = (None, now);
            }
            match (&waiter.keys, &self.failing) {
                (Some(keys), _) if keys.is_empty() && !waiter.put_off.is_empty() => {
                    self.on_order(Order::Redo(waiter.put_off), waiter.reply, now)
                }
                (Some(keys), _) if keys.is_empty() => self.satisfied.push(waiter.reply),
                (None, Some((cause, since))) if now - waiter.since.max(*since) > FAILING_FOR_MAX => {
                    let _ = waiter.reply.send(Err(cause.clone()));
                }
                _ if waiter.reply.is_closed() => {}
                _ => self.waiters.push(waiter),
            }
        }
    }
}

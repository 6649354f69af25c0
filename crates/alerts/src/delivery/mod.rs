//! Sends one destination its alerts, at least once.
//!
//! The cursor moves only after the receiver has accepted a message, and is saved by compare-and-swap. Two
//! nodes that both believe they have the duty may send something twice, but neither can make the other skip.

mod borrowing;
mod context;
mod digest;
mod excerpt;
mod http;
mod job;
mod news;
mod reading;
mod recheck;
mod refusal;
mod request;
mod schedule;
mod shown;
mod silence;
mod throttle;
mod turn;
mod webhook;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use spoor_catalog::{Ledger, RegisterChange, RegisterUpdate};
use spoor_model::Seq;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::job::{Failed, Headway, Job, Report};
use self::reading::TurnReader;
use self::recheck::recheck;
use self::schedule::{Fault, Form, Next, Queue, Remedy, Schedule};
use self::turn::Turn;
use crate::batch::Place;
use crate::destination::cursor::Cursor;
use crate::destination::pauses::Pauses;
use crate::destination::registers::{self, cursor_register};
use crate::destination::{Destination, Stored, settings_register};
use crate::error::{AlertsError, Failure, Result};
use crate::stored::Backend;
use crate::{Config, RuleBook};

pub use self::http::{HttpSender, Outcome, Sender};
pub use self::request::Request;

/// After so long with only failures, another node tries: this one's route, certificates, address or clock may be why.
const FAILING_FOR_MAX: Duration = Duration::from_secs(25);
/// Delivery stands still for at most so many times its last save, for someone who has asked for the cursor.
const SAVES_TO_GIVE_WAY: u32 = 8;
const LEAST_TIME_TO_GIVE_WAY: Duration = Duration::from_secs(3);

/// Returns when told to stop, or when someone else has changed the cursor.
pub(crate) async fn run(
    backend: &Backend,
    rules: &RuleBook,
    name: &str,
    config: &Config,
    stop: &CancellationToken,
) -> Result<()> {
    let Some(()) = stop.run_until_cancelled(backend.catalog.end_of_trial()).await else { return Ok(()) };
    deliver(backend, rules, name, config, stop).await?;
    // A node that cannot call the leader never hears that the duty has moved, and would send all that its successor does.
    let probe =
        || RegisterUpdate { name: cursor_register(name), expected: None, change: RegisterChange::Keep };
    let until_answered = async {
        while backend.transact(vec![probe()], Vec::new()).await.is_err() {
            sleep(config.save_interval).await;
        }
    };
    stop.run_until_cancelled(until_answered).await;
    Ok(())
}

async fn deliver(
    backend: &Backend,
    rules: &RuleBook,
    name: &str,
    config: &Config,
    stop: &CancellationToken,
) -> Result<()> {
    let mut changes = backend.catalog.changes();
    let Some(stored) = Stored::find(&*backend.catalog.confirmed().await?, name)? else { return Ok(()) };
    let (report_headway, mut headway) = unbounded_channel();
    let mut deliverer = Deliverer::new(backend, rules, config, stored, report_headway);
    let (mut save_at, mut saving) = (Instant::now(), None);
    let (mut recheck_at, mut recheck_from, mut rechecks) = (Instant::now(), Place::default(), JoinSet::new());
    let mut save_began = Instant::now();
    changes.mark_changed();
    loop {
        let gives_way_until = deliverer.gives_way_until();
        let wake_at = gives_way_until.or_else(|| deliverer.start_jobs());
        let may_save = saving.is_none() && deliverer.is_unsaved && gives_way_until.is_none();
        let may_recheck = rechecks.is_empty() && !deliverer.cursor.unreadable.0.is_empty();
        tokio::select! {
            biased;
            () = stop.cancelled() => break,
            // Saving runs beside sending, so that a catalog election holds up no alert that is already recorded.
            Some(outcome) = OptionFuture::from(saving.as_mut()) => {
                let Some(version) = outcome? else { return Ok(()) };
                (deliverer.cursor_version, deliverer.last_save_took, saving) = (version, save_began.elapsed(), None);
                // One rule's success would hide that another's alerts cannot be read here.
                if deliverer.cursor.backlog() == 0 && !deliverer.reader.borrower.is_borrowing() {
                    backend.catalog.duty_worked(&settings_register(name));
                }
            }
            () = sleep_until(save_at), if may_save => {
                save_began = Instant::now();
                (save_at, saving) = (save_began + config.save_interval, Some(deliverer.save()));
            }
            Ok(()) = changes.changed() => {
                if !deliverer.follow(&backend.catalog.ledger(), saving.is_some()).await? {
                    return Ok(());
                }
            }
            Some((queue, made)) = headway.recv() => {
                deliverer.under_way.insert(queue, made);
                deliverer.is_unsaved = true;
            }
            Some(finished) = deliverer.jobs.join_next() => {
                let (queue, report) = finished.map_err(|error| AlertsError::Unavailable(error.to_string()))?;
                // It must not be taken for that of the queue's next turn.
                deliverer.under_way.extend(std::iter::from_fn(|| headway.try_recv().ok()));
                deliverer.record(queue, report);
            }
            () = sleep_until(recheck_at), if may_recheck => {
                rechecks.spawn(recheck(backend.clone(), deliverer.cursor.unreadable.clone(), recheck_from));
            }
            Some(round) = rechecks.join_next() => {
                let round = round.map_err(|error| AlertsError::Unavailable(error.to_string()))?;
                (recheck_at, recheck_from) = (Instant::now() + config.longest_retry, round.next);
                deliverer.is_unsaved |= !round.readable.is_empty();
                round.readable.into_iter().for_each(|(key, stretch)| deliverer.cursor.recover(key, stretch));
            }
            Some(()) = OptionFuture::from(wake_at.map(sleep_until)) => {}
        }
    }
    if let Some(version) = OptionFuture::from(saving).await.transpose()?.flatten() {
        deliverer.cursor_version = version;
    }
    OptionFuture::from(deliverer.is_unsaved.then(|| deliverer.save())).await.transpose().map(drop)
}

struct Deliverer<'a> {
    backend: &'a Backend,
    reader: TurnReader,
    reserve: Arc<Semaphore>,
    rules: &'a RuleBook,
    config: &'a Config,
    destination: Arc<Destination>,
    version: Seq,
    cursor: Cursor,
    cursor_version: Seq,
    /// Of the cursor, when the catalog last changed.
    seen_version: Seq,
    is_unsaved: bool,
    last_save_took: Duration,
    /// When someone last [asked for the cursor](Stored::ask_for_cursor).
    asked_at: Option<Instant>,
    schedule: Schedule,
    /// The first failure since the receiver last took a message or asked for a pause.
    failing_since: Option<Instant>,
    jobs: JoinSet<(Queue, Report)>,
    report_headway: UnboundedSender<(Queue, Headway)>,
    /// It is saved, but `cursor` takes it in only when the turn ends.
    under_way: BTreeMap<Queue, Headway>,
}

impl<'a> Deliverer<'a> {
    fn new(
        backend: &'a Backend,
        rules: &'a RuleBook,
        config: &'a Config,
        stored: Stored,
        report_headway: UnboundedSender<(Queue, Headway)>,
    ) -> Self {
        let Stored { destination, version, cursor, cursor_version } = stored;
        let (pauses, now) = (&cursor.pauses.0, Instant::now());
        let mut schedule = Schedule::new(destination.kind, destination.retry_after, config, now);
        if pauses.receiver == destination.receiver() {
            schedule.take_over(pauses, backend.shared_time().since(pauses.noted_at), now);
        }
        let duty = settings_register(&destination.name);
        schedule.continues_outage =
            cursor.last_error.is_some() && backend.catalog.declined().iter().any(|it| it.duty == duty);
        let destination = Arc::new(destination);
        Self {
            backend,
            reader: TurnReader::new(backend, rules, duty),
            reserve: Semaphore::new(1).into(),
            rules,
            config,
            destination,
            version,
            cursor,
            cursor_version,
            seen_version: cursor_version,
            is_unsaved: false,
            last_save_took: Duration::ZERO,
            asked_at: None,
            schedule,
            failing_since: None,
            jobs: JoinSet::new(),
            report_headway,
            under_way: BTreeMap::new(),
        }
    }

    /// Takes in what the catalog now holds. False if the destination is gone, or its cursor is someone else's.
    async fn follow(&mut self, ledger: &Ledger, is_saving: bool) -> Result<bool> {
        let (snapshot, name) = (ledger.snapshot(), &self.destination.name);
        let registers =
            snapshot.register(&settings_register(name)).zip(snapshot.register(&cursor_register(name)));
        let Some((settings, cursor)) = registers else { return Ok(false) };
        // A save that is under way accounts for one new version.
        let seen = std::mem::replace(&mut self.seen_version, cursor.version);
        let may_be_own = is_saving && (seen <= self.cursor_version || seen == cursor.version);
        if cursor.version > self.cursor_version && !may_be_own {
            return Ok(false);
        }
        if settings.version > self.version {
            let destination = Destination::from_bytes(&settings.value)?;
            if destination.identity != self.destination.identity {
                return Ok(false);
            }
            if destination.to_bytes() == self.destination.to_bytes() {
                self.asked_at = Some(Instant::now());
            }
            if destination.receiver() != self.destination.receiver() {
                self.schedule.forgive(destination.retry_after, Instant::now());
            }
            (self.destination, self.version, self.is_unsaved) =
                (Arc::new(destination), settings.version, true);
        }
        self.is_unsaved |= snapshot.alert_position() > self.cursor.scanned;
        self.cursor.catch_up(ledger, &self.destination).await?;
        Ok(true)
    }

    /// Their commit ends this deliverer, so the time runs out only if they have died.
    fn gives_way_until(&self) -> Option<Instant> {
        let until = self.asked_at? + LEAST_TIME_TO_GIVE_WAY.max(SAVES_TO_GIVE_WAY * self.last_save_took);
        (Instant::now() < until).then_some(until)
    }

    /// Starts all that may start now, and says when another may.
    fn start_jobs(&mut self) -> Option<Instant> {
        loop {
            let queue = match self.schedule.next(&self.cursor, Instant::now()) {
                Next::Send(queue) => queue,
                Next::WaitUntil(instant) => return Some(instant),
                Next::Idle => return None,
            };
            let allowance = self.schedule.allowance(queue, Instant::now());
            let (from, wanted, attempt) = if queue.is_aside {
                let (stretch, wanted) =
                    self.cursor.aside.next(queue.key, self.cursor.delivered, allowance.cut);
                (stretch.from, wanted, None)
            } else {
                let lane = &self.cursor.lanes[&queue.key];
                ((lane.next, 0), lane.attempt.map_or(lane.pending, |attempt| attempt.alerts), lane.attempt)
            };
            let job = Job {
                backend: self.backend.clone(),
                reader: self.reader.clone(),
                reserve: self.reserve.clone(),
                rules: self.rules.clone(),
                sender: self.config.sender.clone(),
                destination: self.destination.clone(),
                page_url: self.config.page_url.clone(),
                announced: self.cursor.announced.clone(),
                queue,
                from,
                wanted,
                attempt,
                allowance,
                headway: self.report_headway.clone(),
            };
            self.jobs.spawn(job.run());
        }
    }

    fn record(&mut self, queue: Queue, report: Report) {
        self.is_unsaved = true;
        self.under_way.remove(&queue);
        self.judge_duty(&report);
        match report {
            Report::Delivered(turn, form, groups) => {
                if !groups.is_empty() {
                    Arc::make_mut(&mut self.cursor.announced).merge(groups);
                }
                self.record_delivery(queue, turn, form);
            }
            Report::Failed(failed) => self.record_failure(queue, failed),
        }
    }

    fn judge_duty(&mut self, report: &Report) {
        let catalog = &self.backend.catalog;
        match report {
            Report::Failed(Failed { fault: Fault::Unreadable, .. })
            | Report::Delivered(_, Form::Repeats, _) => {}
            Report::Failed(Failed {
                fault: Fault::Unreached | Fault::Outage | Fault::Rejected,
                accepted: None,
                turn: Some(_),
                reason,
                ..
            }) => {
                let since = *self.failing_since.get_or_insert_with(Instant::now);
                if since.elapsed() >= FAILING_FOR_MAX && catalog.members().len() > 1 {
                    catalog.duty_stalled(&settings_register(&self.destination.name), reason);
                }
            }
            // A receiver that asks for a pause has been reached.
            _ => self.failing_since = None,
        }
    }

    fn record_delivery(&mut self, queue: Queue, turn: Turn, form: Form) {
        let (key, cursor) = (queue.key, &mut self.cursor);
        let has_more = if queue.is_aside {
            cursor.aside.accepted(key, turn.stretch);
            cursor.aside.0.contains_key(&key)
        } else {
            cursor.aside.overtaken(key);
            cursor.advance(key, turn.stretch, turn.last_recorded_at);
            cursor.lanes.get(&key).is_some_and(|lane| lane.pending > 0)
        };
        if form == Form::StandIns {
            turn.stretches().for_each(|stretch| cursor.unreadable.add(key, stretch));
        } else {
            if form == Form::Repeats {
                cursor.aside.discount(turn.stretch.alerts, cursor.delivered);
            }
            cursor.delivered += turn.stretch.alerts;
        }
        if form == Form::Repeats {
            self.schedule.sent_nothing(queue);
        } else {
            cursor.last_delivered_at = Some(self.backend.environment.now());
            self.schedule.succeeded(queue, form, has_more, Instant::now());
        }
        cursor.last_error.take_if(|_| !self.schedule.is_failing() && cursor.aside.0.is_empty());
    }

    fn record_failure(&mut self, queue: Queue, failed: Failed) {
        let Failed { reason, fault, request, attempt, turn, accepted } = failed;
        tracing::warn!(
            destination = self.destination.name,
            reason,
            "a delivery failed, and will be tried again"
        );
        let (now, key, cursor) = (self.backend.environment.now(), queue.key, &mut self.cursor);
        cursor.last_error = Some(Failure { at: now, message: reason });
        if accepted.is_some() {
            self.schedule.accepted(queue, Instant::now());
        }
        let remedy = self.schedule.failed(queue, fault, request, Instant::now());
        if queue.is_aside {
            // A lane notes how far it came in its attempt. What is set aside has none, and shrinks instead.
            if let Some(start) = accepted {
                cursor.aside.accepted(key, start);
                (cursor.delivered, cursor.last_delivered_at) = (cursor.delivered + start.alerts, Some(now));
            } else if let (Remedy::Isolate, Some(turn)) = (remedy, turn) {
                cursor.aside.rejected(key, turn.stretch, cursor.delivered);
            }
            return;
        }
        let is_in_the_way = match remedy {
            Remedy::Retry => false,
            Remedy::MakeWay => cursor.lanes.get(&key).is_some_and(|lane| lane.pending > 1),
            Remedy::Isolate => true,
        };
        if let Some(turn) = turn.filter(|_| is_in_the_way) {
            cursor.set_aside(key, turn.stretch, turn.last_recorded_at);
            self.schedule.set_aside(key, Instant::now());
        } else {
            cursor.lanes.entry(key).and_modify(|lane| lane.attempt = attempt);
        }
    }

    /// None if someone else has changed the cursor.
    fn save(&mut self) -> BoxFuture<'a, Result<Option<Seq>>> {
        self.is_unsaved = false;
        let (backend, name, expected) =
            (self.backend, self.destination.name.clone(), Some(self.cursor_version));
        let mut cursor = self.cursor.clone();
        for (queue, &Headway { attempt, accepted }) in &self.under_way {
            if queue.is_aside {
                cursor.aside.accepted(queue.key, accepted);
                cursor.delivered += accepted.alerts;
            } else if let Some(lane) = cursor.lanes.get_mut(&queue.key) {
                lane.attempt = Some(attempt);
            }
        }
        let (receiver, noted_at) = (self.destination.receiver(), backend.shared_time());
        cursor.pauses.0 = Pauses { receiver, noted_at, ..self.schedule.pauses(Instant::now()) };
        Box::pin(async move {
            let mut snapshot = backend.catalog.latest();
            if snapshot.register(&cursor_register(&name)).map(|it| it.version) < expected {
                snapshot = backend.catalog.confirmed().await?;
            }
            backend.transact(registers::write(&snapshot, &name, expected, cursor), Vec::new()).await
        })
    }
}

//! Which queue may send next and when, and whether a failure counts against its message. No I/O.
//!
//! An answer does not say whether it is about the receiver or about one message. So a failure is first taken for the
//! receiver's, and a message is blamed only for failing where others do not, or for failing long.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use spoor_model::Level;
use tokio::time::Instant;

use super::silence::Silence;
use super::throttle::{Throttle, pause_when_gone};
use crate::destination::aside::Cut;
use crate::destination::cursor::Cursor;
use crate::destination::lane_key::LaneKey;
use crate::destination::pauses::Pauses;
use crate::patience::{LONGEST_WAIT, LOOK_AGAIN_AFTER};
use crate::{Config, DestinationKind, RetryAfterScope};

/// The first of the growing pauses between one rule's messages.
const FIRST_COOLDOWN: Duration = Duration::from_secs(1);
/// For a rule that has the destination to itself.
const MESSAGES_AT_ONCE: usize = 10;
/// So many rejections in a row are no chance. The message is then also tried without the logs' text.
const REJECTIONS_TO_LEAVE_OUT_TEXT: u32 = 4;
const REJECTIONS_TO_SET_ASIDE: u32 = 6;
/// A message that keeps failing holds up the others of its rule for so long.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(15);
/// A receiver that has asked for less, and accepted nothing, for so long is treated as one that is down.
const THROTTLING_AS_OUTAGE: Duration = Duration::from_secs(120);

/// So many fit in the register of the cursor.
const STORED_PAUSES: usize = 20_000;

/// A lane, or what has been set aside from it. The two take turns as if they were of different rules.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Queue {
    pub key: LaneKey,
    pub is_aside: bool,
}

/// Why a turn failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fault {
    /// Its first alerts cannot be read.
    Unreadable,
    /// The receiver saw nothing of the message.
    Unreached,
    /// It answered as if it were down.
    Outage,
    /// It asked for less, and perhaps for so long a wait.
    Throttled(Duration),
    Rejected,
    Gone,
}

/// What else is known of the request with which a turn failed.
#[derive(Clone, Copy, Default)]
pub(super) struct LastRequest {
    pub went_unanswered: bool,
    pub lacked_text: bool,
    /// It was the message without the logs' text, and was told to wait.
    pub owes_bare_message: bool,
}

/// What to do with the alerts of a turn that failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Remedy {
    Retry,
    /// Set them aside, if that lets others go.
    MakeWay,
    /// Set them aside, or cut them smaller if they are aside already.
    Isolate,
}

pub(super) enum Next {
    Send(Queue),
    WaitUntil(Instant),
    Idle,
}

/// What a turn that has just started may do.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    pub messages_at_once: usize,
    /// A message that is rejected is at once sent again without the logs' text.
    pub may_leave_out_text: bool,
    /// The first message was rejected whole, and a rate limit came between that and the one without text.
    pub starts_without_text: bool,
    /// Stand-ins go in place of alerts that cannot be read.
    pub may_stand_in: bool,
    /// Of what was set aside.
    pub cut: Cut,
}

/// How an accepted message differed from its alerts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    Whole,
    WithoutText,
    StandIns,
    /// None was needed, since earlier messages stand for the groups of them all.
    Repeats,
}

#[derive(Clone, Copy)]
struct Pace {
    in_flight: usize,
    /// From the end of one request to the start of the next.
    gap: Duration,
    /// While a rule keeps firing, the pause between its messages doubles up to this.
    longest_cooldown: Duration,
}

impl Pace {
    fn of(kind: DestinationKind) -> Self {
        let for_people = |gap| Self { in_flight: 1, gap, longest_cooldown: Duration::from_secs(60) };
        match kind {
            DestinationKind::Webhook => {
                Self { in_flight: 8, gap: Duration::ZERO, longest_cooldown: Duration::ZERO }
            }
            // One message a second.
            DestinationKind::Slack => for_people(Duration::from_secs(1)),
            // 120 events a minute.
            DestinationKind::Pagerduty => for_people(Duration::from_millis(500)),
        }
    }
}

/// Turns go by each in turn, so that a storm of lesser rules holds up no grave one, nor the other way round.
#[derive(Clone, Copy)]
enum Order {
    LongestWaiting,
    Gravest,
}

/// What is known against a queue's alerts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Suspicion {
    None,
    /// They were told to wait right after a full pause, when the receiver had accepted so many messages.
    PassedOver {
        accepted: u64,
    },
    Blamed,
}

/// The failures of a queue's first message.
#[derive(Clone, Copy)]
struct Trouble {
    since: Instant,
    failures: u32,
    /// How many of them were 410s.
    times_gone: u32,
    last: Fault,
    last_at: Instant,
}

#[derive(Clone, Copy)]
struct QueueState {
    is_sending: bool,
    last_started: Instant,
    ready_at: Instant,
    cooldown: Duration,
    trouble: Option<Trouble>,
    rejections: u32,
    last_request: LastRequest,
    suspicion: Suspicion,
    unreadable_since: Option<Instant>,
}

impl QueueState {
    fn new(now: Instant) -> Self {
        Self {
            is_sending: false,
            last_started: now,
            ready_at: now,
            cooldown: Duration::ZERO,
            trouble: None,
            rejections: 0,
            last_request: LastRequest::default(),
            suspicion: Suspicion::None,
            unreadable_since: None,
        }
    }

    fn has_met_an_outage(&self) -> bool {
        self.trouble.is_some_and(|it| matches!(it.last, Fault::Unreached | Fault::Outage))
    }
}

pub(super) struct Schedule {
    pace: Pace,
    retry_after_scope: RetryAfterScope,
    first_retry: Duration,
    longest_retry: Duration,
    throttle: Throttle,
    silence: Silence,
    queues: BTreeMap<Queue, QueueState>,
    in_flight: usize,
    order: Order,
    /// The first that was told to wait goes first after the pause. Else one queue might get every slot of a limit.
    first_in_line: Option<Queue>,
    accepted_messages: u64,
    /// Queues that have met an outage share one wait, so that a thousand of them do not hammer a dead receiver.
    outage_retry_at: Instant,
    outage_failures: u32,
    /// Another node has failed for long, and the waits must not start short again at each move.
    pub continues_outage: bool,
}

impl Schedule {
    pub fn new(kind: DestinationKind, scope: RetryAfterScope, config: &Config, now: Instant) -> Self {
        Self {
            pace: Pace::of(kind),
            retry_after_scope: scope,
            first_retry: config.first_retry,
            longest_retry: config.longest_retry,
            throttle: Throttle::new(config.longest_retry, now),
            silence: Silence::new(),
            queues: BTreeMap::new(),
            in_flight: 0,
            order: Order::LongestWaiting,
            first_in_line: None,
            accepted_messages: 0,
            outage_retry_at: now,
            outage_failures: 0,
            continues_outage: false,
        }
    }

    /// Live alerts go before replayed ones; then the queue that has waited longest, or the gravest.
    pub fn next(&mut self, cursor: &Cursor, now: Instant) -> Next {
        if self.in_flight >= self.pace.in_flight.min(self.throttle.requests_at_once()) {
            return Next::Idle;
        }
        let lanes = cursor.lanes.iter().filter(|(_, lane)| lane.pending > 0);
        let lanes = lanes.map(|(&key, lane)| (Queue { key, is_aside: false }, lane.level));
        let aside = cursor.aside.lanes().map(|(key, level)| (Queue { key, is_aside: true }, level));
        let unanswered =
            self.queues.values().filter(|it| it.is_sending && it.last_request.went_unanswered).count();
        let may_start = |queue: &Queue| match self.queues.get(queue) {
            Some(state) if state.is_sending => false,
            Some(state) if state.last_request.went_unanswered => {
                unanswered < self.silence.requests_at_once(true)
            }
            _ => self.in_flight - unanswered < self.silence.requests_at_once(false),
        };
        let idle = lanes.chain(aside).filter(|(queue, _)| may_start(queue));
        let first =
            idle.map(|(queue, level)| (self.ready_at(queue, now), self.rank(queue, level), queue)).min();
        match first {
            None => Next::Idle,
            Some((ready_at, ..)) if ready_at > now => Next::WaitUntil(ready_at),
            Some((.., queue)) => {
                self.start(queue, now);
                Next::Send(queue)
            }
        }
    }

    fn ready_at(&self, queue: Queue, now: Instant) -> Instant {
        let open_at = self.throttle.open_at().max(now);
        match self.queues.get(&queue) {
            Some(state) if state.has_met_an_outage() => open_at.max(state.ready_at).max(self.outage_retry_at),
            // They share a pause, in which the receiver can work off what has timed out.
            Some(state) if state.last_request.went_unanswered => {
                let pause_ends = self.silence.timeouts().map_or(now, |(count, at)| at + self.backoff(count));
                open_at.max(state.ready_at).max(pause_ends)
            }
            Some(state) => open_at.max(state.ready_at),
            None => open_at,
        }
    }

    /// The least goes first.
    fn rank(&self, queue: Queue, level: Level) -> impl Ord + use<> {
        // What has earned a 410 before must not earn the next pause ahead of the others.
        let stands_back = queue.is_aside && self.throttle.is_gone();
        let by_level = match self.order {
            Order::LongestWaiting => None,
            Order::Gravest => Some(Reverse(level)),
        };
        let last_started = self.queues.get(&queue).map(|state| state.last_started);
        let is_behind = self.first_in_line != Some(queue);
        (stands_back, is_behind, queue.key.historical, by_level, last_started, Reverse(level))
    }

    fn start(&mut self, queue: Queue, now: Instant) {
        self.in_flight += 1;
        if self.first_in_line != Some(queue) {
            self.order = match self.order {
                Order::LongestWaiting => Order::Gravest,
                Order::Gravest => Order::LongestWaiting,
            };
        }
        let state = self.queues.entry(queue).or_insert(QueueState::new(now));
        if now > state.ready_at + self.pace.longest_cooldown {
            state.cooldown = Duration::ZERO;
        }
        (state.is_sending, state.last_started) = (true, now);
        if state.has_met_an_outage() {
            self.outage_retry_at = now + self.backoff(self.outage_failures);
        }
    }

    pub fn allowance(&self, queue: Queue, now: Instant) -> Allowance {
        let state = &self.queues[&queue];
        let LastRequest { went_unanswered, owes_bare_message, .. } = state.last_request;
        let requests = self.throttle.requests_at_once().min(self.silence.requests_at_once(went_unanswered));
        let may_leave_out_text = state.rejections >= REJECTIONS_TO_LEAVE_OUT_TEXT
            || (went_unanswered && self.silence.may_be_about_text(REJECTIONS_TO_LEAVE_OUT_TEXT));
        Allowance {
            messages_at_once: (MESSAGES_AT_ONCE.min(requests) / self.in_flight).max(1),
            may_leave_out_text,
            starts_without_text: may_leave_out_text && owes_bare_message,
            may_stand_in: state.unreadable_since.is_some_and(|since| now - since >= LONGEST_WAIT),
            cut: match state.suspicion {
                Suspicion::Blamed if state.trouble.is_some_and(|it| it.last == Fault::Rejected) => {
                    Cut::DownToOne
                }
                Suspicion::Blamed => Cut::InHalves,
                _ => Cut::No,
            },
        }
    }

    /// A message was accepted, so whatever fails next in this turn is another.
    pub fn accepted(&mut self, queue: Queue, now: Instant) {
        self.accepted_messages += 1;
        let ends_silence = self.state(queue).last_request.went_unanswered;
        self.silence.accepted(ends_silence);
        self.continues_outage = false;
        (self.outage_failures, self.outage_retry_at) = (0, now);
        self.first_in_line.take_if(|first| *first == queue);
        let state = self.state(queue);
        let throttled = state.trouble.take().filter(|it| matches!(it.last, Fault::Throttled(_)));
        (state.rejections, state.last_request) = (0, LastRequest::default());
        // The culprit may still be among the rest of what was set aside.
        if !queue.is_aside || state.suspicion != Suspicion::Blamed {
            state.suspicion = Suspicion::None;
        }
        let sent_at = state.last_started;
        self.throttle.accepted(sent_at, throttled.map(|it| it.last_at), now);
    }

    pub fn succeeded(&mut self, queue: Queue, form: Form, has_more: bool, now: Instant) {
        if form == Form::WithoutText && self.state(queue).last_request.went_unanswered {
            self.silence.was_about_text();
        }
        self.accepted(queue, now);
        self.end(queue, now);
        // What was set aside is late already, and no sign of a rule that keeps firing.
        let longest_cooldown = if queue.is_aside { Duration::ZERO } else { self.pace.longest_cooldown };
        let state = self.state(queue);
        state.cooldown = (state.cooldown * 2).max(FIRST_COOLDOWN).min(longest_cooldown);
        state.ready_at = now + state.cooldown;
        if form == Form::WithoutText {
            // The second rejection is then believed. The first may come from one bad server of two.
            state.rejections = REJECTIONS_TO_LEAVE_OUT_TEXT - 1;
        }
        // One wait covers a run of unreadable alerts, however long.
        if form != Form::StandIns || !has_more {
            state.unreadable_since = None;
        }
        if !has_more {
            state.suspicion = Suspicion::None;
        }
    }

    /// The turn is done, and nothing was learnt of the receiver.
    pub fn sent_nothing(&mut self, queue: Queue) {
        self.in_flight -= 1;
        self.first_in_line.take_if(|first| *first == queue);
        let state = self.state(queue);
        (state.is_sending, state.trouble, state.unreadable_since) = (false, None, None);
    }

    pub fn failed(&mut self, queue: Queue, fault: Fault, request: LastRequest, now: Instant) -> Remedy {
        self.end(queue, now);
        let before = std::mem::replace(&mut self.state(queue).last_request, request);
        if request.went_unanswered {
            self.silence.timed_out(before.went_unanswered, request.lacked_text, now);
        }
        let was_first_in_line = self.first_in_line.take_if(|first| *first == queue).is_some();
        let state = self.state(queue);
        let sent_at = state.last_started;
        let (since, failures, times_gone) =
            state.trouble.map_or((sent_at, 0, 0), |it| (it.since, it.failures, it.times_gone));
        state.trouble = Some(Trouble {
            since,
            failures: failures.saturating_add(1),
            times_gone: times_gone.saturating_add((fault == Fault::Gone).into()),
            last: fault,
            last_at: now,
        });
        let backoff = self.backoff(failures.saturating_add(1));
        let when_late = if now - since >= LONGEST_HOLD_UP { Remedy::MakeWay } else { Remedy::Retry };
        let (wait, remedy) = match fault {
            Fault::Unreadable => {
                // The wait is no failure of the message, and must not count towards setting it aside.
                let state = self.state(queue);
                (state.trouble, state.unreadable_since) = (None, state.unreadable_since.or(Some(now)));
                (LOOK_AGAIN_AFTER, Remedy::Retry)
            }
            Fault::Unreached | Fault::Outage => {
                self.outage_failures = self.outage_failures.saturating_add(1);
                match fault {
                    Fault::Outage if queue.is_aside => (backoff, Remedy::Isolate),
                    Fault::Outage => (backoff, when_late),
                    _ => (backoff, Remedy::Retry),
                }
            }
            Fault::Rejected => {
                // The receiver is alive.
                (self.outage_failures, self.outage_retry_at) = (0, now);
                let state = self.state(queue);
                state.rejections = state.rejections.saturating_add(1);
                let is_hopeless = queue.is_aside || state.rejections >= REJECTIONS_TO_SET_ASIDE;
                (backoff, if is_hopeless { Remedy::Isolate } else { when_late })
            }
            Fault::Gone if queue.is_aside => (pause_when_gone(times_gone), Remedy::Isolate),
            Fault::Gone => {
                self.throttle.gone(sent_at, now);
                (backoff, Remedy::Isolate)
            }
            Fault::Throttled(asked) => match self.throttled(queue, asked, was_first_in_line, now) {
                Throttled::KeepsItsPlace => (asked, when_late),
                Throttled::PassedOver => (asked.max(backoff), when_late),
                Throttled::Blamed => (asked.max(backoff), Remedy::Isolate),
            },
        };
        let state = self.state(queue);
        state.ready_at = now + wait;
        if remedy == Remedy::Isolate {
            state.suspicion = Suspicion::Blamed;
        }
        remedy
    }

    /// Decides whether a plea for less is about the receiver or this message, and pauses the receiver if the former.
    fn throttled(
        &mut self,
        queue: Queue,
        asked: Duration,
        was_first_in_line: bool,
        now: Instant,
    ) -> Throttled {
        let QueueState { suspicion, last_started, .. } = self.queues[&queue];
        let (limit, waited) = (self.throttle.learnt_pause(now), self.throttle.throttled_for(last_started));
        let takes_others = self.throttle.is_accepting() && limit.is_none();
        if self.retry_after_scope == RetryAfterScope::Message
            || (suspicion == Suspicion::Blamed && takes_others)
        {
            return Throttled::Blamed;
        }
        let accepted = self.accepted_messages;
        let was_overtaken = matches!(suspicion, Suspicion::PassedOver { accepted: then } if then < accepted);
        // What overtook it may only have come at a better moment, so it gets more time than that had.
        let overtaker_needed =
            if was_overtaken { self.throttle.last_throttled_for() } else { Duration::ZERO };
        let chance = (2 * overtaker_needed.max(limit.unwrap_or_default())).min(THROTTLING_AS_OUTAGE);
        let has_had_its_chance = was_first_in_line && waited >= chance;
        if has_had_its_chance && was_overtaken && limit.is_none() {
            self.throttle.resume();
            return Throttled::Blamed;
        }
        self.throttle.throttled(asked, now);
        if !has_had_its_chance {
            self.first_in_line.get_or_insert(queue);
            Throttled::KeepsItsPlace
        } else if was_overtaken || suspicion == Suspicion::Blamed || waited >= THROTTLING_AS_OUTAGE {
            Throttled::Blamed
        } else {
            self.state(queue).suspicion = Suspicion::PassedOver { accepted };
            Throttled::PassedOver
        }
    }

    /// The lane's first alerts have been set aside, with all that is known against them.
    pub fn set_aside(&mut self, key: LaneKey, now: Instant) {
        self.first_in_line.take_if(|first| *first == Queue { key, is_aside: false });
        let lane = self.state(Queue { key, is_aside: false });
        let failed = *lane;
        (lane.trouble, lane.suspicion, lane.ready_at) = (None, Suspicion::None, now + FIRST_COOLDOWN);
        lane.last_request.owes_bare_message = false;
        let aside = self.queues.entry(Queue { key, is_aside: true }).or_insert(QueueState::new(now));
        aside.last_request.went_unanswered |= failed.last_request.went_unanswered;
        if aside.suspicion != Suspicion::Blamed {
            aside.suspicion = failed.suspicion;
        }
        if !aside.is_sending && matches!(failed.trouble, Some(Trouble { last: Fault::Throttled(_), .. })) {
            (aside.last_started, aside.ready_at) = (now, aside.ready_at.max(failed.ready_at));
        }
    }

    pub fn is_failing(&self) -> bool {
        self.queues.values().any(|state| state.trouble.is_some() || state.unreadable_since.is_some())
    }

    /// New settings deserve a try at once.
    pub fn forgive(&mut self, scope: RetryAfterScope, now: Instant) {
        (self.retry_after_scope, self.outage_failures, self.outage_retry_at) = (scope, 0, now);
        self.continues_outage = false;
        self.throttle = Throttle::new(self.longest_retry, now + self.pace.gap);
        self.silence = Silence::new();
        let failing =
            self.queues.iter_mut().filter(|(queue, state)| queue.is_aside || state.trouble.is_some());
        failing.for_each(|(_, state)| state.ready_at = now);
    }

    /// What is left of the waits that the receiver has asked for.
    pub fn pauses(&self, now: Instant) -> Pauses {
        let was_asked = |(queue, state): &(&Queue, &QueueState)| match state.trouble {
            Some(Trouble { last, .. }) => matches!(last, Fault::Throttled(_) | Fault::Gone),
            None => queue.is_aside,
        };
        let waiting = self.queues.iter().filter(|(_, state)| state.ready_at > now).filter(was_asked);
        let of_lanes = waiting.map(|(queue, state)| (queue.key, queue.is_aside, state.ready_at - now));
        Pauses {
            of_all: self.throttle.open_at().saturating_duration_since(now),
            times_gone: self.throttle.times_gone(),
            of_lanes: of_lanes.take(STORED_PAUSES).collect(),
            ..Pauses::default()
        }
    }

    /// Goes on with the waits that another node noted so long ago.
    pub fn take_over(&mut self, pauses: &Pauses, age: Duration, now: Instant) {
        self.throttle.take_over(pauses.times_gone, now + pauses.of_all.saturating_sub(age));
        for &(key, is_aside, pause) in pauses.of_lanes.iter().filter(|(.., pause)| *pause > age) {
            let trouble = Some(Trouble {
                since: now,
                failures: 1,
                times_gone: 0,
                last: Fault::Throttled(pause),
                last_at: now,
            });
            let state = QueueState { ready_at: now + (pause - age), trouble, ..QueueState::new(now) };
            self.queues.insert(Queue { key, is_aside }, state);
        }
    }

    fn end(&mut self, queue: Queue, now: Instant) {
        self.in_flight -= 1;
        self.throttle.close_until(now + self.pace.gap);
        self.state(queue).is_sending = false;
    }

    fn state(&mut self, queue: Queue) -> &mut QueueState {
        self.queues.get_mut(&queue).expect("only a queue that was started reports")
    }

    fn backoff(&self, failures: u32) -> Duration {
        let Some(doublings) = failures.checked_sub(1) else { return Duration::ZERO };
        let first = if self.continues_outage { self.longest_retry } else { self.first_retry };
        first.saturating_mul(2u32.saturating_pow(doublings)).min(self.longest_retry)
    }
}

/// What a plea for less means for its message.
enum Throttled {
    /// It came too soon, and goes first after the pause.
    KeepsItsPlace,
    /// It was refused after a full pause too, so the others have their turn.
    PassedOver,
    Blamed,
}

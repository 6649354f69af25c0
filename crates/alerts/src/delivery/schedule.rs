//! Which lane may send next, and when. No I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::DestinationKind;
use crate::destination::cursor::Cursor;
use crate::destination::lane_key::LaneKey;

/// The first of the growing pauses between one rule's messages.
const FIRST_HUSH: Duration = Duration::from_secs(1);

/// For a rule that has the destination to itself.
const MESSAGES_AT_ONCE: usize = 10;

/// So many rejections in a row are no chance. The message is then also tried without the logs' text.
const REJECTIONS_TO_LEAVE_OUT_TEXT: u32 = 4;
const REJECTIONS_TO_SET_ASIDE: u32 = 6;
/// A message that is answered as in an outage holds up the others of its rule for so long.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(15);
/// A message that earns such a rest is set aside, although nothing waits behind it yet.
pub(super) const LONG_REST: Duration = Duration::from_secs(5);
/// The others wait no longer than this for the answer to a first chance, which may never come.
const HEAD_START: Duration = Duration::from_secs(1);
const FIRST_REST_WHEN_GONE: Duration = Duration::from_secs(1);
const LONGEST_REST_WHEN_GONE: Duration = Duration::from_secs(3600);

/// For how long a receiver is left alone after a failure.
#[derive(Clone, Copy)]
pub(super) enum Rest {
    Asked(Duration),
    /// Ever longer, until it accepts something. Its alerts are kept for it, since a 410 may be someone's mistake.
    Gone,
}

/// A lane, or what has been set aside from it. The two take turns as if they were of different rules.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Queue {
    pub key: LaneKey,
    pub is_aside: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Pace {
    in_flight: usize,
    /// From the end of one request to the start of the next.
    gap: Duration,
    /// While a rule keeps firing, the pause between its messages doubles up to this.
    longest_hush: Duration,
}

impl Pace {
    pub fn of(kind: DestinationKind) -> Self {
        let for_people = |gap| Self { in_flight: 1, gap, longest_hush: Duration::from_secs(60) };
        match kind {
            DestinationKind::Webhook => {
                Self { in_flight: 8, gap: Duration::ZERO, longest_hush: Duration::ZERO }
            }
            // One message a second.
            DestinationKind::Slack => for_people(Duration::from_secs(1)),
            // 120 events a minute.
            DestinationKind::Pagerduty => for_people(Duration::from_millis(500)),
        }
    }
}

pub(super) struct Schedule {
    pace: Pace,
    first_retry: Duration,
    longest_retry: Duration,
    turns: BTreeMap<Queue, Turn>,
    in_flight: usize,
    open_at: Instant,
    /// Lanes that have failed share one wait, so that a thousand of them do not hammer a dead receiver.
    /// A rejection ends it, since the receiver is alive.
    retry_at: Instant,
    failures_in_a_row: u32,
    /// How many lanes' messages in a row were answered as gone.
    gone_in_a_row: u32,
    /// Since the whole destination was last told to rest, it has accepted something.
    is_accepting: bool,
    /// It has run into a limit, so what has failed for longest goes next. In plain turns, one lane may get every slot.
    is_eldest_next: bool,
    /// Every other turn goes by level, so that a storm of lesser rules holds up no grave one, nor the other way round.
    is_gravest_next: bool,
    /// A message that was told to wait has since been accepted as it was. So the receiver is known to have a limit
    /// on its rate, until then.
    limited_until: Instant,
    /// What is being sent alone and right after a rest, so that no other message can use up a limit before it.
    first_chance: Option<Queue>,
    /// Under a limit, every other first chance goes by level.
    is_gravest_first: bool,
}

#[derive(Clone, Copy)]
struct Turn {
    is_sending: bool,
    last_started: Instant,
    ready_at: Instant,
    failures: u32,
    /// When the first of those failures was sent.
    first_started: Instant,
    /// The last of them earned a long rest.
    is_rested: bool,
    /// The last of them may be due to what the message holds.
    is_rejected: bool,
    rejections: u32,
    hush: Duration,
    /// The rest that its message was last told to take, if that will be sent again as it was.
    told: Option<Duration>,
    /// The rests that its first chances have earned since its last message was accepted.
    rested_for_it: Duration,
}

impl Turn {
    fn was_refused(&self) -> bool {
        self.failures > 0 || self.told.is_some()
    }

    fn has_met_an_outage(&self) -> bool {
        self.failures > 0 && !self.is_rejected
    }
}

pub(super) enum Next {
    Send(Queue),
    WaitUntil(Instant),
    Idle,
}

impl Schedule {
    pub fn new(pace: Pace, first_retry: Duration, longest_retry: Duration, now: Instant) -> Self {
        let (turns, open_at) = (BTreeMap::new(), now);
        Self {
            pace,
            first_retry,
            longest_retry,
            turns,
            in_flight: 0,
            open_at,
            retry_at: now,
            failures_in_a_row: 0,
            gone_in_a_row: 0,
            is_accepting: false,
            is_eldest_next: false,
            is_gravest_next: false,
            limited_until: now,
            first_chance: None,
            is_gravest_first: false,
        }
    }

    /// Live alerts go before replayed ones; then the lane that has waited longest, the graver first.
    pub fn next(&mut self, cursor: &Cursor, now: Instant) -> Next {
        // Only a second try can show a limit, so the first sign of one earns that try its chance.
        let is_limited = now < self.limited_until;
        let is_first_chance = if is_limited { !self.is_accepting } else { self.is_eldest_next };
        if self.in_flight >= self.pace.in_flight {
            return Next::Idle;
        }
        let head_start = self.first_chance.map(|queue| self.turns[&queue].last_started + HEAD_START);
        if let Some(end) = head_start.filter(|&end| now < end) {
            return Next::WaitUntil(end);
        }
        let lanes = cursor.lanes.iter().filter(|(_, lane)| lane.pending > 0);
        let lanes = lanes.map(|(&key, lane)| (Queue { key, is_aside: false }, lane.level));
        let aside = cursor.aside.lanes().map(|(key, level)| (Queue { key, is_aside: true }, level));
        let is_at_its_limit = is_limited || self.is_at_its_limit();
        let goes_by_level = if is_first_chance {
            is_limited && self.is_gravest_first
        } else {
            self.is_gravest_next && !self.is_eldest_next
        };
        let waiting = lanes.chain(aside).filter_map(|(queue, level)| {
            let turn = self.turns.get(&queue);
            let retry_at = turn.filter(|turn| turn.has_met_an_outage()).map(|_| self.retry_at);
            let ready_at = [turn.map(|turn| turn.ready_at), retry_at]
                .into_iter()
                .flatten()
                .fold(self.open_at.max(now), Ord::max);
            // Right after a rest, what was refused before must not earn the next one ahead of the others.
            // If those are refused too, the receiver has a limit, and whatever stood back would never be sent.
            let stands_back = queue.is_aside && !self.is_accepting && !is_at_its_limit;
            let waits_since = |turn: &Turn| match self.is_eldest_next && turn.was_refused() {
                true => turn.first_started,
                false => turn.last_started,
            };
            let rank = goes_by_level.then_some(Reverse(level));
            let since = turn.map(waits_since).or((is_first_chance && !is_limited).then_some(now));
            let order = (ready_at, stands_back, queue.key.historical, rank, since, Reverse(level));
            turn.is_none_or(|turn| !turn.is_sending).then_some((order, queue))
        });
        match waiting.min() {
            None => Next::Idle,
            Some(((ready_at, ..), _)) if ready_at > now => Next::WaitUntil(ready_at),
            Some((_, key)) => {
                self.start(key, is_first_chance, now);
                Next::Send(key)
            }
        }
    }

    fn start(&mut self, key: Queue, is_first_chance: bool, now: Instant) {
        let fresh = Turn {
            is_sending: false,
            last_started: now,
            ready_at: now,
            failures: 0,
            first_started: now,
            is_rested: false,
            is_rejected: false,
            rejections: 0,
            hush: Duration::ZERO,
            told: None,
            rested_for_it: Duration::ZERO,
        };
        let turn = self.turns.entry(key).or_insert(fresh);
        let was_quiet = now > turn.ready_at + self.pace.longest_hush;
        let has_met_an_outage = turn.has_met_an_outage();
        *turn = Turn {
            is_sending: true,
            is_rejected: false,
            last_started: now,
            first_started: if turn.was_refused() { turn.first_started } else { now },
            hush: if was_quiet { fresh.hush } else { turn.hush },
            ..*turn
        };
        self.in_flight += 1;
        self.first_chance = is_first_chance.then_some(key);
        self.is_gravest_first ^= is_first_chance;
        (self.is_eldest_next, self.is_gravest_next) = (false, !self.is_gravest_next);
        if has_met_an_outage {
            self.retry_at = now + self.backoff(self.failures_in_a_row);
        }
    }

    /// For the lane that has just started.
    pub fn messages_at_once(&self) -> usize {
        (MESSAGES_AT_ONCE / self.in_flight).max(1)
    }

    pub fn may_leave_out_text(&self, key: Queue) -> bool {
        self.turns[&key].rejections >= REJECTIONS_TO_LEAVE_OUT_TEXT
    }

    /// Notes a rejection, and says whether there have been enough to stop waiting for this message.
    pub fn is_hopeless(&mut self, key: Queue, now: Instant) -> bool {
        (self.failures_in_a_row, self.retry_at) = (0, now);
        let turn = self.turns.get_mut(&key).expect("only a lane that was started is rejected");
        (turn.is_rejected, turn.rejections) = (true, turn.rejections.saturating_add(1));
        turn.rejections >= REJECTIONS_TO_SET_ASIDE
    }

    pub fn has_long_failed(&self, key: Queue, now: Instant) -> bool {
        now - self.turns[&key].first_started >= LONGEST_HOLD_UP
    }

    /// Part of the turn was accepted, so the message that has failed now is not the one that failed before.
    pub fn got_further(&mut self, key: Queue, now: Instant) {
        self.accepted(key, now);
        self.first_chance.take_if(|queue| *queue == key);
        self.turns
            .entry(key)
            .and_modify(|turn| (turn.failures, turn.rejections, turn.first_started) = (0, 0, now));
    }

    fn accepted(&mut self, key: Queue, now: Instant) {
        (self.failures_in_a_row, self.retry_at) = (0, now);
        let turn = self.turns.get_mut(&key).expect("only a lane that was started is accepted");
        turn.rested_for_it = Duration::ZERO;
        if let Some(told) = turn.told.take() {
            self.limited_until = now + LONGEST_HOLD_UP + 2 * told;
        }
    }

    /// Whether being told to wait only means that other messages have used up the receiver's limit.
    /// A receiver may ask for less rest than it needs, so a first chance that fails is not believed at once.
    pub fn came_too_late(&self, key: Queue, rest: Duration, now: Instant) -> bool {
        let turn = &self.turns[&key];
        now < self.limited_until && (self.first_chance != Some(key) || turn.rested_for_it + rest < LONG_REST)
    }

    /// It is no failure, so the message keeps its place in line and waits no longer than it was told.
    pub fn postponed(&mut self, key: Queue, rest: Duration, now: Instant) {
        self.rest_all(rest, now);
        self.is_eldest_next = true;
        let earned = if self.first_chance == Some(key) { rest } else { Duration::ZERO };
        let turn = self.end(key, now);
        turn.rested_for_it += earned;
        (turn.ready_at, turn.told) = (now + rest, Some(rest));
    }

    /// The alerts behind those that were set aside have not failed yet.
    pub fn moved_on(&mut self, key: Queue, rest: Rest, now: Instant) {
        self.rest(key, rest, now);
        let turn = self.end(key, now);
        (turn.failures, turn.ready_at, turn.told) = (0, now + FIRST_HUSH, None);
    }

    /// If text had to be left out, the second rejection is believed. The first may come from one bad server of two.
    pub fn succeeded(&mut self, key: Queue, left_out_text: bool, now: Instant) {
        self.accepted(key, now);
        // What was sent beside it may have been told to wait already, and that rest is still to come.
        let is_resting = self.open_at > now + self.pace.gap;
        self.is_eldest_next |= is_resting;
        (self.gone_in_a_row, self.is_accepting) = (0, !is_resting);
        // What was set aside is late already, and no sign of a rule that keeps firing.
        let longest_hush = if key.is_aside { Duration::ZERO } else { self.pace.longest_hush };
        let turn = self.end(key, now);
        turn.hush = (turn.hush * 2).max(FIRST_HUSH).min(longest_hush);
        (turn.failures, turn.ready_at) = (0, now + turn.hush);
        turn.rejections = if left_out_text { REJECTIONS_TO_LEAVE_OUT_TEXT - 1 } else { 0 };
    }

    pub fn failed(&mut self, key: Queue, rest: Rest, now: Instant) {
        if !self.turns[&key].is_rejected {
            self.failures_in_a_row = self.failures_in_a_row.saturating_add(1);
        }
        // What is set aside may be cut before its next try.
        let told = match rest {
            Rest::Asked(rest) if !rest.is_zero() && !key.is_aside => Some(rest),
            _ => None,
        };
        let rest = self.rest(key, rest, now);
        let failures = self.turns[&key].failures.saturating_add(1);
        let ready_at = now + self.backoff(failures).max(rest);
        let turn = self.end(key, now);
        (turn.failures, turn.ready_at, turn.is_rested) = (failures, ready_at, rest >= LONG_REST);
        turn.told = told;
    }

    /// How long this queue rests. The others do too, unless it was set aside and may be the only one that is refused.
    fn rest(&mut self, key: Queue, rest: Rest, now: Instant) -> Duration {
        let when_gone = |times| {
            FIRST_REST_WHEN_GONE.saturating_mul(2u32.saturating_pow(times)).min(LONGEST_REST_WHEN_GONE)
        };
        let rest = match rest {
            Rest::Gone if key.is_aside => return when_gone(self.turns[&key].failures),
            Rest::Asked(rest) if rest.is_zero() || (key.is_aside && self.is_accepting) => return rest,
            Rest::Asked(rest) => rest,
            Rest::Gone => {
                self.gone_in_a_row = self.gone_in_a_row.saturating_add(1);
                when_gone(self.gone_in_a_row - 1)
            }
        };
        self.rest_all(rest, now);
        rest
    }

    fn rest_all(&mut self, rest: Duration, now: Instant) {
        self.is_eldest_next |= self.is_accepting;
        (self.open_at, self.is_accepting) = (self.open_at.max(now + rest), false);
    }

    /// Whether being told to wait says nothing of this message. Not always, as the others may be refused for themselves.
    pub fn blames_the_limit(&self, key: Queue) -> bool {
        self.is_at_its_limit() && !(self.turns[&key].failures + 1).is_multiple_of(REJECTIONS_TO_SET_ASIDE)
    }

    /// Whether messages that were never set aside are told to wait.
    fn is_at_its_limit(&self) -> bool {
        self.turns.iter().any(|(queue, turn)| !queue.is_aside && turn.failures > 0 && turn.is_rested)
    }

    pub fn is_failing(&self) -> bool {
        self.turns.values().any(Turn::was_refused)
    }

    /// New settings deserve a try at once.
    pub fn forgive(&mut self, now: Instant) {
        (self.failures_in_a_row, self.retry_at, self.open_at) = (0, now, now + self.pace.gap);
        self.gone_in_a_row = 0;
        self.turns.values_mut().filter(|turn| turn.was_refused()).for_each(|turn| turn.ready_at = now);
    }

    fn end(&mut self, key: Queue, now: Instant) -> &mut Turn {
        self.in_flight -= 1;
        self.first_chance.take_if(|queue| *queue == key);
        self.open_at = self.open_at.max(now + self.pace.gap);
        let turn = self.turns.get_mut(&key).expect("only a lane that was started ends");
        turn.is_sending = false;
        turn
    }

    fn backoff(&self, failures: u32) -> Duration {
        let Some(doublings) = failures.checked_sub(1) else { return Duration::ZERO };
        self.first_retry.saturating_mul(2u32.saturating_pow(doublings)).min(self.longest_retry)
    }
}

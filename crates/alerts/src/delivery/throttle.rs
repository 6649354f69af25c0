//! Whether a receiver wants to be sent anything now, and how much at once. No I/O.
//!
//! Most limits are a bucket or a window, which a burst and a pause use in full, and a steady rate does not. So what
//! is learnt is the pause: how long the receiver last needed before it took a message that it had refused.

use std::time::Duration;

use tokio::time::Instant;

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
/// A longer wait was an outage, and tells nothing more of a limit.
const LONGEST_LEARNT_PAUSE: Duration = Duration::from_secs(60);
/// Each pause is a little shorter than the last that worked, so that a limit that was raised is found.
const SHORTENING: f64 = 0.8;
/// A limit is forgotten once it has not shown for this long, and two pauses.
const LIMIT_MEMORY: Duration = Duration::from_secs(15);
const FIRST_PAUSE_WHEN_GONE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_WHEN_GONE: Duration = Duration::from_secs(3600);

/// What the receiver last said of itself.
#[derive(Clone, Copy)]
enum State {
    Accepting {
        in_a_row: usize,
    },
    /// It has asked for less, and has accepted nothing that was sent since.
    Throttling {
        since: Instant,
    },
    /// Its latest pause began `since`.
    Gone {
        times: u32,
        since: Instant,
    },
}

#[derive(Clone, Copy)]
struct Limit {
    pause: Duration,
    known_until: Instant,
}

pub(super) struct Throttle {
    state: State,
    limit: Option<Limit>,
    /// For how long it last asked for less before it accepted any message.
    last_throttled_for: Duration,
    open_at: Instant,
    /// For the pauses that the receiver did not ask for.
    longest_pause: Duration,
}

/// Its alerts are kept for it all the same, since a 410 may be someone's mistake.
pub(super) fn pause_when_gone(times: u32) -> Duration {
    FIRST_PAUSE_WHEN_GONE.saturating_mul(2u32.saturating_pow(times)).min(LONGEST_PAUSE_WHEN_GONE)
}

impl Throttle {
    pub fn new(longest_pause: Duration, now: Instant) -> Self {
        Self {
            state: State::Accepting { in_a_row: usize::MAX },
            limit: None,
            last_throttled_for: Duration::ZERO,
            open_at: now,
            longest_pause,
        }
    }

    pub fn open_at(&self) -> Instant {
        self.open_at
    }

    pub fn close_until(&mut self, time: Instant) {
        self.open_at = self.open_at.max(time);
    }

    /// One after a refusal, and one more for every two that are accepted.
    pub fn requests_at_once(&self) -> usize {
        match self.state {
            State::Accepting { in_a_row } => 1 + in_a_row / 2,
            State::Throttling { .. } | State::Gone { .. } => 1,
        }
    }

    pub fn is_gone(&self) -> bool {
        matches!(self.state, State::Gone { .. })
    }

    pub fn times_gone(&self) -> Option<u32> {
        if let State::Gone { times, .. } = self.state { Some(times) } else { None }
    }

    /// Goes on with another node's pause.
    pub fn take_over(&mut self, times_gone: Option<u32>, open_at: Instant) {
        match times_gone {
            Some(times) => self.state = State::Gone { times, since: self.open_at },
            None if open_at > self.open_at => self.resume(),
            None => {}
        }
        self.close_until(open_at);
    }

    pub fn is_accepting(&self) -> bool {
        matches!(self.state, State::Accepting { .. })
    }

    /// The pause that the receiver's limit takes, if it is known to have one.
    pub fn learnt_pause(&self, now: Instant) -> Option<Duration> {
        self.limit.filter(|limit| now < limit.known_until).map(|limit| limit.pause)
    }

    /// For how long it had been asking for less by then.
    pub fn throttled_for(&self, time: Instant) -> Duration {
        match self.state {
            State::Throttling { since } => time.saturating_duration_since(since),
            State::Accepting { .. } | State::Gone { .. } => Duration::ZERO,
        }
    }

    pub fn last_throttled_for(&self) -> Duration {
        self.last_throttled_for
    }

    /// `throttled_at` is when this very message was last told to wait.
    pub fn accepted(&mut self, sent_at: Instant, throttled_at: Option<Instant>, now: Instant) {
        match self.state {
            State::Accepting { in_a_row } => {
                self.state = State::Accepting { in_a_row: in_a_row.saturating_add(1) }
            }
            // It was already on its way, and may be what used the limit up.
            State::Throttling { since } if sent_at < since => {}
            State::Throttling { since } => {
                self.last_throttled_for = sent_at - since;
                // Only the same message, refused and then accepted, shows a limit rather than a dislike.
                if throttled_at.is_some_and(|at| at >= since) {
                    let pause = (sent_at - since).min(LONGEST_LEARNT_PAUSE);
                    self.limit = Some(Limit { pause, known_until: now + LIMIT_MEMORY + 2 * pause });
                }
                self.state = State::Accepting { in_a_row: 1 };
            }
            State::Gone { .. } => self.state = State::Accepting { in_a_row: 1 },
        }
    }

    /// Pauses for as long as was asked, or as its limit takes, or a quarter as long again as it has refused already.
    pub fn throttled(&mut self, asked: Duration, now: Instant) {
        if !matches!(self.state, State::Throttling { .. }) {
            self.state = State::Throttling { since: now };
            // What is known of the limit must last until this pause has tried it.
            if let Some(pause) = self.learnt_pause(now) {
                self.limit = Some(Limit { pause, known_until: now + LIMIT_MEMORY + 2 * pause });
            }
        }
        let waited = self.throttled_for(now);
        let needed = self.learnt_pause(now).unwrap_or_default().mul_f64(SHORTENING).saturating_sub(waited);
        let own = needed.max(waited / 4).max(SHORTEST_PAUSE).min(self.longest_pause);
        self.close_until(now + asked.max(own));
    }

    /// Its refusals have turned out to be about one message.
    pub fn resume(&mut self) {
        self.state = State::Accepting { in_a_row: 0 };
    }

    pub fn gone(&mut self, sent_at: Instant, now: Instant) {
        let times = match self.state {
            // It was already on its way, and says nothing of what the pause has changed.
            State::Gone { since, .. } if sent_at < since => return,
            State::Gone { times, .. } => times.saturating_add(1),
            _ => 0,
        };
        self.state = State::Gone { times, since: now };
        self.close_until(now + pause_when_gone(times));
    }
}

//! How fast one process may send to a bucket that throttles.
//!
//! Each answer raises the rate a little and each refusal lowers it more, so the rate settles where a fixed
//! share of requests is refused. That share is the same for any number of processes, and none needs to know of
//! another. Background work settles at a smaller share, so it keeps slowing down while hunts press on.
//! Small hunts settle at a larger one. They have a rate of their own, since a large hunt keeps having its rate cut.
//!
//! The rate has a low ceiling, since all that is sent before the first refusal arrives may be wasted. Beyond it
//! each answer pays for further requests, as in TCP's slow start, so there is no limit while few are refused.
//!
//! A bucket that has been answering nearly everything is trusted with a burst, since waiting for that start
//! would cost a hunt a round trip or two.
//!
//! It is a rate and not a number of slots, because a read-ahead that nobody polls would keep its slot.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::queue::{Queue, Rank};

/// So long's worth of requests may go at once.
const BURST_SECONDS: f64 = 0.064;
/// Requests that an answer pays for at the top rate. With two, a burst that runs into a limit can waste as many as it was served.
const EARNED_BY_AN_ANSWER: f64 = 1.5;
/// So many refusals in a row are no chance: the rate is far too high, and is cut at once.
const STREAK: u32 = 8;
const CUT: f64 = 0.25;
/// Refusals that do not blame the rate lower it only to this share of the top.
const LEAST_WHILE_BUSY: f64 = 0.1;
/// Each answer adds one to the requests that may be under way unpaced, and each refusal takes so many. Trust
/// thus grows while under 2% are refused, which is less than any temper settles at.
const TRUST_LOST_BY_A_REFUSAL: u32 = 50;
/// A shorter run of answers comes by chance at any limit.
const LEAST_TRUST: u32 = 256;
/// After so long without a request, what was learnt says nothing.
pub(crate) const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// Rates are in requests a second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Temper {
    top_rate: f64,
    least_rate: f64,
    /// What a round trip of answers adds, where one of refusals takes all. About `gain / (1 + gain)` is refused.
    gain: f64,
    /// More for a lone request, so that 503s which have nothing to do with load do not stop it.
    lone_gain: f64,
    /// None for background work, which would no longer give way.
    most_trust: u32,
}

impl Temper {
    pub const NORMAL: Self =
        Self { top_rate: 1_000.0, least_rate: 2.0, gain: 0.12, lone_gain: 0.1, most_trust: 2_048 };
    /// Only a little bolder: at 0.25, a flood of small hunts would leave a tenth of the bucket to all else. The least rate
    /// keeps a large hunt's first reads, which count as a small one's, from leaving the next hunt a trickle.
    pub const SMALL_HUNTS: Self = Self { gain: 0.16, least_rate: 25.0, ..Self::NORMAL };
    pub const BACKGROUND: Self =
        Self { top_rate: 500.0, least_rate: 0.5, gain: 0.03, lone_gain: 0.07, most_trust: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reply {
    /// With what was asked for, or with a lasting reason why not.
    Answered,
    Throttled,
    /// Refused, for a reason that slowing down may not mend.
    Busy,
    Failed,
}

/// A rate, and the requests that wait for it.
#[derive(Debug)]
pub(crate) struct Gate {
    temper: Temper,
    rate: f64,
    /// How many requests may go now.
    credit: f64,
    credited_at: Instant,
    /// Each is told the number of cuts when its turn comes.
    waiting: Queue<oneshot::Sender<u64>>,
    under_way: u32,
    trust: u32,
    refused_in_a_row: u32,
    /// How often the rate has been cut at once.
    cuts: u64,
}

impl Gate {
    pub fn new(temper: Temper, now: Instant) -> Self {
        Self {
            temper,
            rate: temper.top_rate,
            credit: temper.top_rate * BURST_SECONDS,
            credited_at: now,
            waiting: Queue::default(),
            under_way: 0,
            trust: 0,
            refused_in_a_row: 0,
            cuts: 0,
        }
    }

    /// Knows what this one does, and has none of its requests.
    pub fn fork(&self) -> Self {
        Self { waiting: Queue::default(), under_way: 0, ..*self }
    }

    /// Takes over the later requests of one that is idle.
    pub fn absorb(&mut self, other: &Self) {
        self.trust = self.trust.min(other.trust);
    }

    pub fn is_forgotten(&self, now: Instant) -> bool {
        now - self.credited_at > FORGOTTEN_AFTER
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.is_forgotten(now) && self.under_way == 0 && self.waiting.is_empty()
    }

    /// For a request that has ended, or waits no longer. It has a number if it has had to wait.
    pub fn leave(&mut self, number: Option<u64>) {
        if number.and_then(|number| self.waiting.remove(number)).is_none() {
            self.under_way -= 1;
        }
    }

    /// The number of cuts if it may go now, and else its number and its bell.
    pub fn join(&mut self, rank: Rank, now: Instant) -> Result<u64, (u64, oneshot::Receiver<u64>)> {
        if self.is_forgotten(now) {
            self.rate = self.temper.top_rate;
        }
        self.admit(now);
        if self.waiting.is_empty() && self.start_one() {
            return Ok(self.cuts);
        }
        let (bell, rung) = oneshot::channel();
        Err((self.waiting.push(rank, bell), rung))
    }

    /// False if none may go now.
    fn start_one(&mut self) -> bool {
        if self.credit >= 1.0 {
            self.credit -= 1.0;
        } else if self.trust < LEAST_TRUST || self.under_way >= self.trust {
            return false;
        }
        self.under_way += 1;
        true
    }

    fn admit(&mut self, now: Instant) {
        self.credit += self.rate * (now - self.credited_at).as_secs_f64();
        self.credited_at = now;
        while !self.waiting.is_empty() && self.start_one() {
            _ = self.waiting.pop().map(|bell| bell.send(self.cuts));
        }
        self.credit = self.credit.min((self.rate * BURST_SECONDS).max(self.under_way.max(1).into()));
    }

    pub fn wait_of(&mut self, number: u64, now: Instant) -> Option<Duration> {
        self.admit(now);
        let ahead = self.waiting.ahead_of(number)?;
        Some(Duration::from_secs_f64((ahead as f64 + 1.0 - self.credit) / self.rate))
    }

    /// A reply speaks for its share of the requests under way, so the rate moves as far in a round trip of any length.
    pub fn hear(&mut self, cuts: u64, reply: Reply, now: Instant) {
        let reply = match reply {
            Reply::Busy if self.rate > self.temper.top_rate * LEAST_WHILE_BUSY => Reply::Throttled,
            Reply::Busy => return,
            other => other,
        };
        if reply == Reply::Throttled {
            // The rate takes a round trip to fall, so a run of refusals also stops all sending for a moment.
            self.credit = (self.credit.min(0.0) - 2.0).max(-self.rate * BURST_SECONDS);
            self.trust = self.trust.saturating_sub(TRUST_LOST_BY_A_REFUSAL);
        } else {
            self.trust = self.temper.most_trust.min(self.trust + u32::from(reply == Reply::Answered));
            self.credit += EARNED_BY_AN_ANSWER * self.rate / self.temper.top_rate;
        }
        self.admit(now);
        if cuts < self.cuts {
            return;
        }
        let (share, temper) = (1.0 / f64::from(self.under_way.max(1)), self.temper);
        self.refused_in_a_row = if reply == Reply::Throttled { self.refused_in_a_row + 1 } else { 0 };
        let factor = match self.refused_in_a_row {
            0 => 1.0 + (temper.gain + temper.lone_gain * share) * share,
            1..STREAK => 1.0 - share.min(0.5),
            _ => {
                self.refused_in_a_row = 0;
                self.cuts += 1;
                CUT
            }
        };
        self.rate = (self.rate * factor).clamp(temper.least_rate, temper.top_rate);
    }
}

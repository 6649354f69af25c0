//! How many requests may be open once a receiver has left some unanswered. No I/O.
//!
//! A receiver works on through the requests that have timed out, so more of them only lengthen its queue. But a firewall
//! may be silent about one message alone. So the queues that got no answer share their own few requests, and the others
//! are held back only if they meet silence too.

use tokio::time::Instant;

pub(super) struct Silence {
    /// These two are numbers of messages that have been accepted since.
    since_timeout: usize,
    since_overload: usize,
    /// How many requests have timed out since one was accepted, and when the last did.
    timeouts: Option<(u32, Instant)>,
}

impl Silence {
    pub fn new() -> Self {
        Self { since_timeout: usize::MAX, since_overload: usize::MAX, timeouts: None }
    }

    /// For all the queues whose last request went unanswered, or for all the others. One at first, and one more for
    /// every two messages that are accepted.
    pub fn requests_at_once(&self, went_unanswered: bool) -> usize {
        1 + if went_unanswered { self.since_timeout } else { self.since_overload } / 2
    }

    pub fn timeouts(&self) -> Option<(u32, Instant)> {
        self.timeouts
    }

    pub fn accepted(&mut self) {
        self.timeouts = None;
        self.since_timeout = self.since_timeout.saturating_add(1);
        self.since_overload = self.since_overload.saturating_add(1);
    }

    /// `is_repeat` if that queue's last request went unanswered too.
    pub fn timed_out(&mut self, is_repeat: bool, now: Instant) {
        let earlier = self.timeouts.map_or(0, |(count, _)| count);
        if earlier > 0 && !is_repeat {
            self.since_overload = 0;
        }
        (self.since_timeout, self.timeouts) = (0, Some((earlier.saturating_add(1), now)));
    }
}

//! How many requests may be open once a receiver has left some unanswered. No I/O.
//!
//! A receiver works on through the requests that have timed out, so more of them only lengthen its queue. But a firewall
//! may be silent about one message alone. So the queues that got no answer share their own few requests, and the others
//! are held back only if they meet silence too. The message without the logs' text tells the two apart.

use tokio::time::Instant;

pub(super) struct Silence {
    /// These two are numbers of messages that have been accepted since.
    since_timeout: usize,
    since_overload: usize,
    /// How many requests have timed out since one was accepted, and when the last did.
    timeouts: Option<(u32, Instant)>,
    /// How many have timed out since a queue that had met silence was answered.
    unexplained: u32,
    /// A message without the logs' text was accepted between two that had it and got no answer.
    is_about_text: bool,
}

impl Silence {
    pub fn new() -> Self {
        let (since_timeout, since_overload) = (usize::MAX, usize::MAX);
        Self { since_timeout, since_overload, timeouts: None, unexplained: 0, is_about_text: false }
    }

    /// For all the queues whose last request went unanswered, or for all the others. One at first, and one more for
    /// every two messages that are accepted.
    pub fn requests_at_once(&self, went_unanswered: bool) -> usize {
        1 + if went_unanswered { self.since_timeout } else { self.since_overload } / 2
    }

    pub fn timeouts(&self) -> Option<(u32, Instant)> {
        self.timeouts
    }

    /// Whether more than so many timeouts, of whichever queues, may be a firewall's.
    pub fn may_be_about_text(&self, timeouts: u32) -> bool {
        self.is_about_text || self.unexplained > timeouts
    }

    /// The receiver keeps up, then, so nothing is held back.
    pub fn was_about_text(&mut self) {
        *self = Self { is_about_text: true, ..Self::new() };
    }

    /// `ends_silence` if that queue's last request went unanswered.
    pub fn accepted(&mut self, ends_silence: bool) {
        if ends_silence {
            self.unexplained = 0;
        }
        self.timeouts = None;
        self.since_timeout = self.since_timeout.saturating_add(1);
        self.since_overload = self.since_overload.saturating_add(1);
    }

    /// `is_repeat` if that queue's last request went unanswered too.
    pub fn timed_out(&mut self, is_repeat: bool, lacked_text: bool, now: Instant) {
        self.unexplained = self.unexplained.saturating_add(1);
        self.is_about_text &= !lacked_text;
        if self.is_about_text {
            return;
        }
        let earlier = self.timeouts.map_or(0, |(count, _)| count);
        if earlier > 0 && !is_repeat {
            self.since_overload = 0;
        }
        (self.since_timeout, self.timeouts) = (0, Some((earlier.saturating_add(1), now)));
    }
}

#[test]
#[ignore = "known issue: the number of requests that timed out is not recalled"]
fn known_issue_a_slow_receiver_is_not_soon_given_as_many_requests_as_timed_out() {
    let mut silence = Silence::new();
    (0..6).for_each(|_| silence.timed_out(false, false, Instant::now()));
    (0..20).for_each(|_| silence.accepted(false));
    assert!(silence.requests_at_once(false) < 6);
}

//! What some reads have cost, and what a hunt's may still cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::hedge::Reason;
use crate::queue::Rank;
use crate::traffic::Held;

/// A hunt may hedge so many reads, and one in so many more. The rest of its allowance is for those that are far overdue,
/// so that the ordinary tail cannot leave it waiting for one that has stalled. See journal/small-hunts-first.md.
const HEDGES_WHEN_LATE: (u64, u64) = (4, 6);
const HEDGES_WHEN_OVERDUE: (u64, u64) = (8, 5);
const HEDGES_OF_THE_LAST: (u64, u64) = (0, 8);
/// While nothing comes back, the store may be slow for everyone. So many hedges show whether it is. See journal/needless-hedges.md.
const HEDGES_WITH_NO_REPLY: u64 = 2;
/// A hunt is at its last reads once it has under way only one in so many of the most that it had.
const LAST_ONE_IN: u64 = 8;

#[derive(Debug, Default)]
pub struct ReadCounters {
    requests: AtomicU64,
    hedges: AtomicU64,
    bytes: AtomicU64,
    cold_bytes: AtomicU64,
    pub(crate) held: Held,
    /// They have all that these have.
    whole: Option<Arc<Self>>,
    hunt: Option<Arc<Hunt>>,
}

#[derive(Debug, Default)]
struct Hunt {
    reads: AtomicU64,
    hedges: AtomicU64,
    ended: AtomicU64,
    /// Since the last read ended, of reads that began after that.
    hedges_with_no_reply: AtomicU64,
    under_way: AtomicU64,
    most_under_way: AtomicU64,
    few_left: Notify,
}

/// Counts as under way until dropped.
pub(crate) struct HuntRead<'a> {
    hunt: &'a Hunt,
    /// How many of the hunt's reads had ended when it began.
    ended_before: u64,
}

impl HuntRead<'_> {
    pub async fn is_among_the_last(&self, not_before: Instant) {
        loop {
            let few_left = self.hunt.few_left.notified();
            if !self.are_few_left() {
                few_left.await;
            }
            sleep_until(not_before).await;
            if self.are_few_left() {
                return;
            }
        }
    }

    /// False if its hunt has had all that it may.
    pub fn take_hedge(&self, reason: Reason) -> bool {
        let Hunt { reads, hedges, ended, hedges_with_no_reply, .. } = self.hunt;
        let take = |taken: &AtomicU64, most| {
            taken.fetch_update(Relaxed, Relaxed, |it| (it < most).then_some(it + 1)).is_ok()
        };
        let (free, one_in) = match reason {
            Reason::AmongTheLast => HEDGES_OF_THE_LAST,
            Reason::Late => HEDGES_WHEN_LATE,
            Reason::FarOverdue => HEDGES_WHEN_OVERDUE,
        };
        let is_overtaken = ended.load(Relaxed) > self.ended_before || reason == Reason::AmongTheLast;
        (is_overtaken || take(hedges_with_no_reply, HEDGES_WITH_NO_REPLY))
            && take(hedges, free + reads.load(Relaxed) / one_in)
    }

    fn are_few_left(&self) -> bool {
        self.hunt.under_way.load(Relaxed) * LAST_ONE_IN <= self.hunt.most_under_way.load(Relaxed)
    }
}

impl Drop for HuntRead<'_> {
    fn drop(&mut self) {
        self.hunt.under_way.fetch_sub(1, Relaxed);
        self.hunt.ended.fetch_add(1, Relaxed);
        self.hunt.hedges_with_no_reply.store(0, Relaxed);
        if self.are_few_left() {
            self.hunt.few_left.notify_waiters();
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTotals {
    /// Hedges and retries included.
    pub requests: u64,
    pub hedges: u64,
    pub bytes: u64,
    /// Those from storage classes that charge for each.
    pub cold_bytes: u64,
}

impl ReadCounters {
    /// For all of one hunt's reads in this process. They share a cap on hedges, and the earlier go before other hunts' later ones.
    pub fn of_a_hunt() -> Arc<Self> {
        Arc::new(Self { hunt: Some(Arc::default()), ..Self::default() })
    }

    /// For some of its reads.
    pub fn part(self: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { whole: Some(self.clone()), hunt: self.hunt.clone(), ..Self::default() })
    }

    /// Whether a read is waiting for a bucket that throttles. Its turn will come, and asking again would not help.
    /// It does not tell of its parts' reads.
    pub fn is_held_back(&self) -> bool {
        Arc::strong_count(&self.held) > 1
    }

    pub fn totals(&self) -> ReadTotals {
        ReadTotals {
            requests: self.requests.load(Relaxed),
            hedges: self.hedges.load(Relaxed),
            bytes: self.bytes.load(Relaxed),
            cold_bytes: self.cold_bytes.load(Relaxed),
        }
    }

    pub(crate) fn begin_read(&self) -> Rank {
        self.hunt.as_ref().map_or(Rank::OUTSIDE_HUNTS, |hunt| Rank(hunt.reads.fetch_add(1, Relaxed) + 1))
    }

    pub(crate) fn count_under_way(&self) -> Option<HuntRead<'_>> {
        let hunt = self.hunt.as_deref()?;
        hunt.most_under_way.fetch_max(hunt.under_way.fetch_add(1, Relaxed) + 1, Relaxed);
        Some(HuntRead { hunt, ended_before: hunt.ended.load(Relaxed) })
    }

    pub(crate) fn note_request(&self, is_hedge: bool) {
        self.add(|it| &it.requests, 1);
        self.add(|it| &it.hedges, is_hedge.into());
    }

    pub(crate) fn note_bytes(&self, bytes: u64) {
        self.add(|it| &it.bytes, bytes);
    }

    pub(crate) fn note_cold_bytes(&self, bytes: u64) {
        self.add(|it| &it.cold_bytes, bytes);
    }

    fn add(&self, counter: impl Fn(&Self) -> &AtomicU64, amount: u64) {
        for counters in std::iter::successors(Some(self), |it| it.whole.as_deref()) {
            counter(counters).fetch_add(amount, Relaxed);
        }
    }
}

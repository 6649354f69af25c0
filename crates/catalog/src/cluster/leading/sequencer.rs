//! The leader's loop. Each turn writes at most one head.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use super::housekeeping::{Housekeeping, purge_through};
use crate::CatalogError;
use crate::cluster::Node;
use crate::cluster::leader::{Answer, Leader, Proposal, Reply};
use crate::log::{Group, Head, Leadership, StoredHead, Swap};
use crate::replica::View;
use crate::state::{Commit, Decision, Verdict, adopt_reading, decide};

const TICK: Duration = Duration::from_millis(100);
/// How often an idle leader shows in the bucket that it is alive, or a lone one checks that it leads.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the time that one turn takes.
const CHANGES_PER_WRITE_MAX: usize = 8_192;
const STALLED_REQUEST_PROBE: Duration = Duration::from_millis(400);
const PROBES_IN_FLIGHT: usize = 8;
/// After this, reads that still work no longer excuse a request that does not.
const STALLED_REQUEST_LIMIT: Duration = Duration::from_secs(10);
/// A leader that writes without a break wins every race for the head. One that has lost most of its
/// followers therefore leaves gaps, for as long as they could need to replace it.
const MINORITY_WRITE_GAP: Duration = Duration::from_millis(600);
const MINORITY_COURTESY: Duration = Duration::from_secs(10);

struct Sequencer<'a> {
    node: &'a Arc<Node>,
    leader: &'a Leader,
    queue: mpsc::Receiver<Proposal>,
    housekeeping: Housekeeping,
    last_exchange: Instant,
    peak_support: u32,
    majority_seen: Instant,
}

pub async fn run(
    node: &Arc<Node>,
    leader: &Leader,
    queue: mpsc::Receiver<Proposal>,
) -> Result<(), CatalogError> {
    let (housekeeping, now) = (Housekeeping::new(node.clone(), leader.epoch), Instant::now());
    let mut sequencer = Sequencer {
        node,
        leader,
        queue,
        housekeeping,
        last_exchange: now,
        peak_support: 0,
        majority_seen: now,
    };
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let first = tokio::select! {
            biased;
            _ = ticks.tick() => None,
            () = leader.resign.cancelled() => None,
            proposal = sequencer.queue.recv() => proposal,
        };
        if !sequencer.turn(first).await? {
            return Ok(());
        }
    }
}

/// Beside the turns, however long the store holds one up.
pub async fn take_attendance<T>(leader: &Leader) -> T {
    loop {
        leader.roster.lock().take_attendance(Instant::now());
        sleep(TICK).await;
    }
}

impl Sequencer<'_> {
    /// Whether this node still leads.
    async fn turn(&mut self, first: Option<Proposal>) -> Result<bool, CatalogError> {
        let support = self.leader.roster.lock().support(Instant::now());
        if self.is_in_minority(support) {
            sleep_until(self.last_exchange + MINORITY_WRITE_GAP).await;
        }
        let view = self.node.replica.view();
        if view.head.leadership.epoch != self.leader.epoch || self.node.replica.is_displaced() {
            return Ok(false);
        }
        let format =
            self.leader.roster.lock().common_format(Instant::now()).unwrap_or(0).max(view.head.format);
        let (commits, waiting) = self.decide_waiting(&view, format, first);
        let resigning = self.leader.resign.is_cancelled();
        let leadership = self.leadership(&view.head.leadership, support, resigning);
        let layout = self.housekeeping.finished_work(&view.head.layout);
        let overdue = self.last_exchange.elapsed() >= RENEWAL_INTERVAL;
        let renewal = overdue && self.node.has_peers();
        let has_news = format > view.head.format || is_news(&view.head.leadership, &leadership);

        if !commits.is_empty() || layout.is_some() || renewal || has_news {
            let mut head = Head { leadership, format, ..view.head.successor(&self.node.environment) };
            head.layout = layout.unwrap_or(head.layout);
            head.seq += commits.len() as u64;
            head.tail.extend(Group::of(&commits));
            if !self.wait_for_store(self.write(&view, head)).await? {
                return Ok(false);
            }
            if format > view.head.format {
                tracing::info!(format, "every node knows a later format, which is now in force");
            }
            self.last_exchange = Instant::now();
        } else if !waiting.is_empty() {
            // A verdict that changes nothing must still not come from a leader that has been replaced.
            if self.wait_for_store(self.node.replica.confirm()).await?.head.write != view.head.write {
                return Ok(false);
            }
        } else if overdue {
            self.node.replica.confirm_in_background();
            self.last_exchange = Instant::now();
        }

        let view = self.node.replica.view();
        for (reply, verdict) in waiting {
            let _ = reply.send(Reply::Answered(Answer { verdict, write: view.head.write }));
        }
        let leading = view.head.leadership.epoch == self.leader.epoch;
        if leading {
            self.housekeeping.start_work(&view);
        }
        Ok(leading)
    }

    /// Whether the head has replaced that of `view`.
    async fn write(&self, view: &View, mut head: Head) -> Result<bool, CatalogError> {
        let (replica, purge_through) = (&self.node.replica, purge_through(&view.state.snapshot));
        if self.housekeeping.is_overfull(&head) {
            self.housekeeping.spill(&mut head, purge_through).await?;
        }
        self.housekeeping.trim_tail(&mut head, purge_through);
        replica.drafts.send_replace(Some(Arc::new(head.without_commits_through(view.head.seq))));
        let Swap::Won(stored) = replica.bucket.swap_head(Some(&view.etag), &head).await? else {
            return Ok(false);
        };
        replica.absorb(StoredHead { head, etag: stored.etag }).await.map(|()| true)
    }

    fn decide_waiting(
        &mut self,
        view: &View,
        format: u16,
        mut first: Option<Proposal>,
    ) -> (Vec<Commit>, Vec<(oneshot::Sender<Reply>, Verdict)>) {
        let (mut state, now) = (view.state.clone(), self.node.environment.now());
        let (mut commits, mut waiting, mut changes) = (Vec::new(), Vec::new(), 0);
        if let Some(commit) = adopt_reading(&state, now, format) {
            state.apply(&commit).expect("a commit applies to the state it was decided on");
            commits.push(commit);
        }
        while changes < CHANGES_PER_WRITE_MAX
            && let Some(Proposal { request, facts, reply }) =
                first.take().or_else(|| self.queue.try_recv().ok())
        {
            changes += 1;
            match decide(&state, &facts, &request, now, format) {
                Decision::Need(_) => drop(reply.send(Reply::Outdated(request))),
                Decision::Failed(error) => drop(reply.send(Reply::Failed(error))),
                Decision::Decided(verdict, commit) => {
                    if let Some(commit) = commit {
                        state.apply(&commit).expect("a commit applies to the state it was decided on");
                        changes += commit.changes.len();
                        commits.push(commit);
                    }
                    waiting.push((reply, verdict));
                }
            }
        }
        (commits, waiting)
    }

    fn is_in_minority(&mut self, support: u32) -> bool {
        if support * 2 >= self.peak_support {
            (self.peak_support, self.majority_seen) = (self.peak_support.max(support), Instant::now());
        } else if self.majority_seen.elapsed() > MINORITY_COURTESY {
            self.peak_support = support;
        }
        support * 2 < self.peak_support
    }

    fn leadership(&self, current: &Leadership, support: u32, resigning: bool) -> Leadership {
        if resigning {
            return Leadership { epoch: current.epoch + 1, holder: None };
        }
        let mut leadership = current.clone();
        if let Some(holder) = &mut leadership.holder {
            (holder.support, holder.renews) = (support, self.node.has_peers());
        }
        leadership
    }

    /// For every request that holds up the turn. While it is slow, further reads show whether the store is slow or
    /// out of this node's reach, and heartbeats tell the followers.
    async fn wait_for_store<T>(&self, request: impl Future<Output = T>) -> T {
        let (replica, started) = (&self.node.replica, Instant::now());
        let silent_since = |since| *self.leader.store_silent_since.lock() = since;
        let moments = stream::repeat(()).then(|()| sleep(STALLED_REQUEST_PROBE));
        let probes = moments.map(|()| replica.confirm());
        let mut probes = pin!(probes.buffer_unordered(PROBES_IN_FLIGHT));
        let watch_probes = async {
            loop {
                if matches!(probes.next().await, Some(Ok(_))) && started.elapsed() < STALLED_REQUEST_LIMIT {
                    silent_since(Some(Instant::now()));
                }
            }
        };
        silent_since(Some(started));
        let reply = tokio::select! {
            biased;
            reply = request => reply,
            never = watch_probes => never,
        };
        silent_since(None);
        reply
    }
}

/// Whether followers should not have to wait for the next renewal to learn of it.
fn is_news(old: &Leadership, new: &Leadership) -> bool {
    match (&old.holder, &new.holder) {
        (Some(old), Some(new)) => new.renews != old.renews || new.support * 2 < old.support,
        _ => true,
    }
}

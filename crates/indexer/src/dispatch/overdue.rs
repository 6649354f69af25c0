//! Which leases are taking too long, as policy with no I/O.
//!
//! A node whose reads hang still renews its leases. So once a lane's queue is empty, a node with a free thread
//! is given the same files, and the ledger takes whichever commit comes first. New files do not wait for their deadline
//! if their holder has fallen silent, nor for an empty queue if they are *stuck*: late even by what leases take just now.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use spoor_model::SourceId;
use spoor_net::NodeAddress;
use tokio::time::Instant;

use super::speeds::Speeds;
use crate::protocol::{Lane, Lease, LeaseId};

const ALLOWANCE: Duration = Duration::from_secs(3);
/// About half of what a slow core does with thousands of rules.
const SLOW_WORK_PER_SECOND: f64 = 40e6;
/// For the ledger, the upload and the commit.
const WAITS_OF_A_LEASE: Duration = Duration::from_millis(500);
/// Nodes are ranked by when they would be done with one more file of about this time, which is a large one's.
const NEXT_FILE_TAKES: Duration = Duration::from_millis(1_500);
/// Of what a lease of that size has lately taken. The kinds of logs, and the jobs beside one, explain less.
const STUCK_AFTER_TIMES_THE_USUAL: f64 = 4.0;
/// Files that were late on so many nodes are probably late anywhere, and must not take a thread of each.
const HOLDERS_UNTIL_DOUBTED: u8 = 2;
/// So their next holder has until its reads time out, which puts them in quarantine.
const DOUBTED_ALLOWANCE: Duration = Duration::from_secs(70);

struct LeaseTerm {
    holder: NodeAddress,
    lane: Lane,
    sources: BTreeSet<SourceId>,
    /// Of the holder and its partners together.
    work: u64,
    partners: Vec<NodeAddress>,
    began: Instant,
    allowed: Duration,
    earlier_holders: u8,
}

impl LeaseTerm {
    fn expected(&self, threads: impl Fn(&NodeAddress) -> u64) -> Duration {
        WAITS_OF_A_LEASE + time_for(self.work, threads(&self.holder))
    }
}

#[derive(Default)]
pub(super) struct Deadlines {
    /// The nodes that the leader has not heard of lately.
    pub silent: BTreeSet<NodeAddress>,
    running: BTreeMap<LeaseId, LeaseTerm>,
    late: BTreeMap<LeaseId, LeaseTerm>,
    /// Passed on, while their first holders are still at them.
    relieved: BTreeMap<LeaseId, LeaseTerm>,
    /// By node, when the newest lease of new files began that it has done.
    newest_done: HashMap<NodeAddress, Instant>,
    speeds: Speeds,
    /// Some of the late ones, as of the last tick.
    stuck: Vec<LeaseId>,
}

/// Which leases a node may take over, beside those of silent holders.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Relief {
    OfStuck,
    OfLate,
}

fn time_for(work: u64, threads: u64) -> Duration {
    Duration::from_secs_f64(work as f64 / SLOW_WORK_PER_SECOND / threads.max(1) as f64)
}

impl Deadlines {
    pub fn start(&mut self, lease: &Lease, lane: Lane, holder: NodeAddress, now: Instant) {
        let work = lease.files.iter().map(|file| file.task.work()).fold(0, u64::saturating_add);
        let allowed = ALLOWANCE + time_for(work, 1);
        let sources = lease.files.iter().map(|file| file.task.source).collect();
        self.running.insert(
            lease.id,
            LeaseTerm {
                holder,
                lane,
                sources,
                work,
                partners: Vec::new(),
                began: now,
                allowed,
                earlier_holders: 0,
            },
        );
    }

    pub fn tick(
        &mut self,
        is_held: impl Fn(LeaseId) -> bool,
        is_alive: impl Fn(&NodeAddress) -> bool,
        now: Instant,
    ) {
        self.running.retain(|id, _| is_held(*id));
        self.late.retain(|id, _| is_held(*id));
        self.relieved.retain(|_, term| is_alive(&term.holder));
        self.newest_done.retain(|node, _| is_alive(node));
        self.speeds.forget(is_alive, now);
        self.late.extend(self.running.extract_if(.., |_, term| now - term.began > term.allowed));
    }

    /// A busy cluster misses every deadline, and must not do its work twice for that.
    pub fn find_stuck(&mut self, threads: impl Fn(&NodeAddress) -> u64, now: Instant) {
        let stretch = STUCK_AFTER_TIMES_THE_USUAL * self.speeds.usual().max(1.0);
        let is_stuck = |term: &LeaseTerm| now - term.began > term.expected(&threads).mul_f64(stretch);
        let stuck = self.late.iter().filter(|(_, term)| term.lane == Lane::Fresh && is_stuck(term));
        self.stuck = stuck.map(|(id, _)| *id).collect();
    }

    pub fn holder(&self, id: LeaseId) -> Option<&NodeAddress> {
        self.running.get(&id).or(self.late.get(&id)).map(|term| &term.holder)
    }

    /// For a lease whose files are all done. A shared one shows nothing of its holder alone.
    pub fn note_speed(&mut self, id: LeaseId, threads: impl Fn(&NodeAddress) -> u64, now: Instant) {
        let term = [&self.running, &self.late, &self.relieved].into_iter().find_map(|terms| terms.get(&id));
        let Some(term) = term.filter(|it| it.lane == Lane::Fresh) else { return };
        let newest = self.newest_done.entry(term.holder.clone()).or_insert(term.began);
        *newest = term.began.max(*newest);
        if term.partners.is_empty() {
            self.speeds.note(&term.holder, now - term.began, term.expected(threads));
        }
    }

    pub fn finished(&mut self, id: LeaseId) {
        self.running.remove(&id);
        self.late.remove(&id);
        self.relieved.remove(&id);
    }

    pub fn hear(&mut self, node: &NodeAddress, holds: &[LeaseId]) {
        self.relieved.retain(|id, term| term.holder != *node || holds.contains(id));
    }

    fn overdue(&self) -> impl Iterator<Item = &LeaseTerm> {
        self.late.values().chain(self.relieved.values())
    }

    pub fn is_behind(&self, node: &NodeAddress, lane: Lane) -> bool {
        self.overdue().any(|term| term.holder == *node && term.lane == lane)
    }

    pub fn held_by_silent(&self, lane: Lane) -> Option<LeaseId> {
        if lane != Lane::Fresh || self.silent.is_empty() {
            return None;
        }
        let mut terms = self.running.iter();
        terms.find(|(_, term)| term.lane == lane && self.silent.contains(&term.holder)).map(|(id, _)| *id)
    }

    /// Only a node that has been through a later lease has shown that it would do better.
    fn stuck_for(&self, node: &NodeAddress) -> Option<LeaseId> {
        let newest_done = *self.newest_done.get(node)?;
        let is_overtaken = |term: &LeaseTerm| term.holder != *node && term.began < newest_done;
        self.stuck.iter().copied().find(|id| self.late.get(id).is_some_and(is_overtaken))
    }

    /// Gives `node` a late lease under a new ID. Returns the old one, and whether its holder is silent. Files that
    /// have used up their time may be slow for everyone, so each successor gets twice as long.
    pub fn pass_on(
        &mut self,
        lane: Lane,
        relief: Relief,
        node: &NodeAddress,
        id: LeaseId,
        now: Instant,
    ) -> Option<(LeaseId, bool)> {
        let ((old, term), factor) = match self.held_by_silent(lane) {
            Some(old) => (self.running.remove_entry(&old)?, 1),
            None if relief == Relief::OfStuck => (self.late.remove_entry(&self.stuck_for(node)?)?, 2),
            None => {
                (self.late.extract_if(.., |_, term| term.lane == lane && term.holder != *node).next()?, 2)
            }
        };
        let seconds = (now - term.began).as_secs();
        tracing::info!(
            from = term.holder,
            to = node,
            seconds,
            "a lease is overdue, and goes to another node too"
        );
        let earlier_holders = term.earlier_holders.saturating_add(u8::from(factor > 1));
        let least = if earlier_holders < HOLDERS_UNTIL_DOUBTED { Duration::ZERO } else { DOUBTED_ALLOWANCE };
        let (holder, sources, allowed) =
            (node.clone(), term.sources.clone(), least.max(term.allowed * factor));
        self.running.insert(
            id,
            LeaseTerm { holder, sources, partners: Vec::new(), began: now, allowed, earlier_holders, ..term },
        );
        let is_silent = self.silent.contains(&term.holder);
        self.relieved.insert(old, term);
        Some((old, is_silent))
    }

    pub fn needs(&self, relief: Relief, lane: Lane) -> bool {
        self.held_by_silent(lane).is_some()
            || match relief {
                Relief::OfStuck => !self.stuck.is_empty(),
                Relief::OfLate => self.late.values().any(|term| term.lane == lane),
            }
    }

    pub fn is_on_time(&self, id: LeaseId) -> bool {
        self.running.get(&id).is_some_and(|term| !self.silent.contains(&term.holder))
    }

    pub fn note_partners(&mut self, id: LeaseId, partners: Vec<NodeAddress>) {
        self.running.entry(id).and_modify(|term| term.partners = partners);
    }

    /// How long each node's threads are likely to stay busy with new files, and if it is slow, how much longer it would
    /// then take over another. Nodes that would cause no delay are left out.
    pub fn delays(
        &self,
        threads: impl Fn(&NodeAddress) -> u64,
        now: Instant,
    ) -> HashMap<&NodeAddress, Duration> {
        let mut terms =
            Vec::from_iter(self.running.values().chain(self.overdue()).filter(|it| it.lane == Lane::Fresh));
        terms.sort_by_key(|term| term.began);
        let mut ends = HashMap::<_, (Instant, Duration)>::new();
        for term in terms {
            let share = term.work / (1 + term.partners.len() as u64);
            for node in std::iter::once(&term.holder).chain(&term.partners) {
                let takes = time_for(share, threads(node));
                let (end, all) = ends.entry(node).or_insert((term.began, Duration::ZERO));
                (*end, *all) = (term.began.max(*end) + takes, *all + takes);
            }
        }
        // What should have been done by now, and is not, may be on a slow node.
        let mut delays =
            HashMap::from_iter(ends.into_iter().map(|(node, (end, all))| (node, (end - now).max(all / 4))));
        for (node, slowness) in self.speeds.slow_nodes() {
            let delay = delays.entry(node).or_default();
            *delay = (*delay + NEXT_FILE_TAKES).mul_f64(slowness) - NEXT_FILE_TAKES;
        }
        delays
    }

    /// A stripe counts for none, or a holder that hangs would keep its partners from relieving it.
    pub fn leases_by_holder(&self, lane: Lane) -> HashMap<NodeAddress, u64> {
        let mut leases = HashMap::new();
        for term in self.running.values().chain(self.overdue()).filter(|term| term.lane == lane) {
            *leases.entry(term.holder.clone()).or_default() += 1;
        }
        leases
    }

    /// For the source's status, about the lease that is most overdue.
    pub fn complaint(&self, source: SourceId, now: Instant) -> Option<String> {
        let term =
            self.overdue().filter(|term| term.sources.contains(&source)).min_by_key(|term| term.began)?;
        Some(format!(
            "node {} has spent {} s on files that should take under {} s: its reads hang, or it is overloaded",
            term.holder,
            (now - term.began).as_secs(),
            term.allowed.as_secs().max(1),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_that_is_late_everywhere_takes_three_nodes_before_its_reads_time_out() {
        let (mut deadlines, start) = (Deadlines::default(), Instant::now());
        deadlines.start(&Lease { id: LeaseId(0), files: Vec::new() }, Lane::Fresh, "0".into(), start);
        let is_passed_on = |second: &u64| {
            let now = start + Duration::from_secs(*second);
            deadlines.tick(|_| true, |_| true, now);
            deadlines
                .pass_on(Lane::Fresh, Relief::OfLate, &second.to_string(), LeaseId(*second), now)
                .is_some()
        };
        assert_eq!(Vec::from_iter((1..100).filter(is_passed_on)), [4, 11, 82]);
    }

    #[test]
    fn a_lease_takes_no_thread_of_its_holders_partners() {
        let (mut deadlines, partners) = (Deadlines::default(), vec!["partner".to_owned()]);
        let lease = Lease { id: LeaseId(1), files: Vec::new() };
        deadlines.start(&lease, Lane::Fresh, "holder".into(), Instant::now());
        deadlines.note_partners(lease.id, partners);
        assert_eq!(deadlines.leases_by_holder(Lane::Fresh), HashMap::from([("holder".into(), 1)]));
    }
}

//! Which node runs a slice. One `Placement` serves all of a node's queries, so what one query learns about
//! load and failures helps the next.
//!
//! A large cluster is cut into groups. A node talks only to its own group, filled up to 64 nodes, and to one relay in each other
//! group: 79 nodes of 1,000. That is enough to do a hunt's probes without a relay.
//! Groups and relays change little when members come and go, so the connections to them stay useful.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_net::NodeAddress;
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The most slices that one coordinator or relay has running for one query.
pub const FAN_OUT: usize = 100;
const LARGEST_GROUP: usize = 64;
const AVOIDED_FOR: Duration = Duration::from_secs(10);
/// Fewer slices that stall on a node, while it finishes none, may be bad luck with workers or requests.
const STALLS_TO_AVOID: u32 = 3;
/// Longer than a node is avoided, so that the first slice to stall after that is enough.
const STALLS_KEPT_FOR: Duration = Duration::from_secs(60);
/// A node that is out gets a slice only when each of the others has been tried so often.
const OUT_AS_TRIES: usize = 8;
/// Of each other group: its relay, and the one that takes over if that fails.
const RELAYS_KEPT_READY: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub address: NodeAddress,
    pub cores: usize,
}

/// The cluster as one node sees it.
#[derive(Debug)]
pub struct Neighbours {
    /// This node's group, starting with itself, and filled up from the next.
    group: Vec<Peer>,
    /// Every group, each in this node's order of preference. Empty if there is only one.
    groups: Vec<Vec<Peer>>,
    pub cores: usize,
}

impl Neighbours {
    pub fn new(me: &Peer, mut members: Vec<Peer>) -> Self {
        if !members.iter().any(|peer| peer.address == me.address) {
            members.push(me.clone());
        }
        members.sort_by_cached_key(|peer| xxh3_64(peer.address.as_bytes()));
        let cores = members.iter().map(|peer| peer.cores.max(1)).sum();
        // Runs of the order above, and a power of two of them, so that a change in size moves few nodes.
        let (size, count) = (members.len(), members.len().div_ceil(LARGEST_GROUP).next_power_of_two());
        let mut groups = vec![Vec::new(); count];
        for (index, peer) in members.into_iter().enumerate() {
            groups[index * count / size].push(peer);
        }
        // An order of its own, or nodes asked one after the other would all favour the same few.
        let seed = xxh3_64(me.address.as_bytes());
        let preference =
            |peer: &Peer| (peer.address != me.address, xxh3_64_with_seed(peer.address.as_bytes(), seed));
        groups.iter_mut().for_each(|group| group.sort_by_cached_key(preference));
        let own = groups.iter().position(|group| group[0].address == me.address).unwrap_or(0);
        groups.rotate_left(own);
        // A hunt's cores must not halve when the number of groups doubles.
        let group = groups.iter().flatten().take(LARGEST_GROUP).cloned().collect();
        Self { group, groups: if count > 1 { groups } else { Vec::new() }, cores }
    }

    pub fn group_size(&self) -> usize {
        self.group.len()
    }

    /// The other nodes that a query may need at any moment.
    pub fn likely_peers(&self) -> impl Iterator<Item = &NodeAddress> {
        let relays = self.groups.iter().skip(1).flat_map(|group| group.iter().take(RELAYS_KEPT_READY));
        self.group[1..].iter().chain(relays).map(|peer| &peer.address)
    }
}

#[derive(Clone, Default)]
pub struct Placement(Arc<Mutex<HashMap<NodeAddress, Record>>>);

#[derive(Default)]
struct Record {
    workers: usize,
    avoided_until: Option<Instant>,
    /// For each of `Reads`.
    stalls: [Stalls; 2],
    /// A slice has stood still here, so until then it is no proof that the store is sound.
    fitful_until: Option<Instant>,
}

/// What a slice has read. The logs may be out of a node's reach while the index is not.
#[derive(Clone, Copy)]
pub enum Reads {
    Index,
    Logs,
}

/// The slices that stood still on a node while another node did them, since it last finished one.
#[derive(Default)]
struct Stalls {
    count: u32,
    latest: Option<Instant>,
    last_finished: Option<Instant>,
}

impl Stalls {
    fn are_within(&self, time: Duration, now: Instant) -> bool {
        lasts(self.latest.map(|latest| latest + time), now)
    }
}

impl Record {
    fn is_avoided(&self, now: Instant) -> bool {
        lasts(self.avoided_until, now)
            || self.stalls.iter().any(|it| it.count >= STALLS_TO_AVOID && it.are_within(AVOIDED_FOR, now))
    }

    fn is_worth_keeping(&self, now: Instant) -> bool {
        self.workers > 0
            || self.is_avoided(now)
            || lasts(self.fitful_until, now)
            || self.stalls.iter().any(|it| it.are_within(STALLS_KEPT_FOR, now))
    }
}

fn lasts(until: Option<Instant>, now: Instant) -> bool {
    until.is_some_and(|until| now < until)
}

/// Counts towards its node's load until dropped.
pub struct Assignment {
    pub node: NodeAddress,
    workers: usize,
    made: Instant,
    placement: Placement,
}

impl Placement {
    /// The least loaded node that is healthy and not in `tried`, as far as there is one. Ties go to the same
    /// few nodes every time, whose connections are open. More than one worker means a relay, and none a slice
    /// that is best kept on this node, whatever its load.
    pub fn assign(
        &self,
        neighbours: &Neighbours,
        workers: usize,
        tried: &[NodeAddress],
        is_out: impl Fn(&NodeAddress) -> bool,
    ) -> Assignment {
        let now = Instant::now();
        let mut records = self.0.lock();
        let fault = |peer: &Peer| {
            let is_avoided = records.get(&peer.address).is_some_and(|record| record.is_avoided(now));
            let tries = tried.iter().filter(|node| **node == peer.address).count();
            // One that has failed a slice may do the next. One that is out would not even hear of it.
            tries + 2 * usize::from(is_avoided) + OUT_AS_TRIES * usize::from(is_out(&peer.address))
        };
        let rank = |peer: &&Peer| {
            let record = records.get(&peer.address).filter(|_| workers > 0);
            // In thousandths, or a hunt would fill every core of a few nodes and leave the rest idle.
            (fault(peer), record.map_or(0, |record| 1_000 * record.workers / peer.cores.max(1)))
        };
        let relays =
            (neighbours.groups.iter()).filter_map(|group| group.iter().min_by_key(|peer| fault(peer)));
        let direct = neighbours.group.iter().min_by_key(rank).expect("a group holds this node");
        // One worker leaves the group only when the whole group has failed it.
        let leaves_group = workers > 1 || fault(direct) > 0;
        let relay = leaves_group.then(|| relays.min_by_key(rank)).flatten();
        let node = relay.unwrap_or(direct).address.clone();
        records.entry(node.clone()).or_default().workers += workers;
        Assignment { node, workers, made: now, placement: self.clone() }
    }

    /// One worker on that very node.
    pub fn assign_unless_avoided(&self, node: NodeAddress) -> Option<Assignment> {
        let mut records = self.0.lock();
        let record = records.entry(node.clone()).or_default();
        if record.is_avoided(Instant::now()) {
            return None;
        }
        record.workers += 1;
        Some(Assignment { node, workers: 1, made: Instant::now(), placement: self.clone() })
    }

    pub fn avoid(&self, node: &NodeAddress) {
        self.0.lock().entry(node.clone()).or_default().avoided_until = Some(Instant::now() + AVOIDED_FOR);
    }

    /// `winner` has done a slice that stood still on `stalled`. A node whose reads hang shows in no other way, since
    /// it pulses, and its attempts are cancelled before they fail. What hangs or is slow for all blames none: either
    /// there is no winner, or the others finish slices too. Nor does a store that stalls now and then, since it does
    /// so for the winner too.
    pub fn finished(&self, winner: &Assignment, reads: Reads, stalled: &[&Assignment]) {
        let (now, mut records) = (Instant::now(), self.0.lock());
        let winner = records.entry(winner.node.clone()).or_default();
        winner.stalls[reads as usize] = Stalls { last_finished: Some(now), ..Stalls::default() };
        let is_winner_steady = !lasts(winner.fitful_until, now);
        for loser in stalled {
            let record = records.entry(loser.node.clone()).or_default();
            record.fitful_until = Some(now + AVOIDED_FOR);
            let stalls = &mut record.stalls[reads as usize];
            if is_winner_steady && stalls.last_finished <= Some(loser.made) {
                let earlier = if stalls.are_within(STALLS_KEPT_FOR, now) { stalls.count } else { 0 };
                (stalls.count, stalls.latest) = (earlier.saturating_add(1), Some(now));
            }
        }
    }

    pub fn avoided(&self) -> Vec<NodeAddress> {
        let now = Instant::now();
        let mut records = self.0.lock();
        records.retain(|_, record| record.is_worth_keeping(now));
        records.iter().filter(|(_, record)| record.is_avoided(now)).map(|(node, _)| node.clone()).collect()
    }
}

impl Drop for Assignment {
    fn drop(&mut self) {
        if let Some(record) = self.placement.0.lock().get_mut(&self.node) {
            record.workers -= self.workers;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn cluster(nodes: usize, me: usize) -> Neighbours {
        let peers: Vec<_> = (0..nodes).map(|n| Peer { address: format!("n{n:04}"), cores: 1 }).collect();
        Neighbours::new(&peers[me].clone(), peers)
    }

    #[test]
    fn a_node_of_a_thousand_talks_to_few_and_reaches_all() {
        let nodes_used = |me, workers| {
            let (neighbours, placement) = (cluster(1000, me), Placement::default());
            let held: Vec<_> =
                (0..200).map(|_| placement.assign(&neighbours, workers, &[], |_| false)).collect();
            held.iter().map(|assignment| assignment.node.clone()).collect::<BTreeSet<_>>()
        };
        let relays = nodes_used(417, 30);
        assert!(relays.len() + nodes_used(417, 1).len() < FAN_OUT);
        let reached: BTreeSet<_> =
            relays.iter().flat_map(|relay| nodes_used(relay[1..].parse().unwrap(), 1)).collect();
        assert_eq!(reached.len(), 1000);
    }

    #[test]
    fn losing_a_twentieth_of_the_cluster_leaves_most_connections_useful() {
        let peers: Vec<_> = (0..1000).map(|n| Peer { address: format!("n{n:04}"), cores: 1 }).collect();
        let left: Vec<_> = peers.chunks(20).flat_map(|chunk| chunk[1..].to_vec()).collect();
        let kept = |me| {
            let [before, after] = [&peers, &left].map(|members| Neighbours::new(me, members.clone()));
            let ready: BTreeSet<_> = before.likely_peers().collect();
            assert!(ready.len() < FAN_OUT);
            after.likely_peers().filter(|peer| ready.contains(peer)).count() as f64 / ready.len() as f64
        };
        // A node at the edge of its group may end up in the next.
        let shares: Vec<_> = left.iter().step_by(10).map(kept).collect();
        assert!(shares.iter().sum::<f64>() > 0.8 * shares.len() as f64, "{shares:?}");
    }

    #[test]
    fn a_hunt_reaches_as_many_nodes_whatever_the_size_of_a_group() {
        for nodes in [65, 240, 262, 520, 1000] {
            let (neighbours, placement) = (cluster(nodes, 7), Placement::default());
            let held = Vec::from_iter((0..100).map(|_| placement.assign(&neighbours, 1, &[], |_| false)));
            assert_eq!(BTreeSet::from_iter(held.iter().map(|it| &it.node)).len(), LARGEST_GROUP);
            assert!(BTreeSet::from_iter(neighbours.likely_peers()).len() < FAN_OUT);
        }
    }

    #[test]
    fn hunts_on_consecutive_nodes_spread_over_the_cluster() {
        let mut used = BTreeSet::new();
        for me in 0..10 {
            let (neighbours, placement) = (cluster(64, me), Placement::default());
            let held: Vec<_> = (0..10).map(|_| placement.assign(&neighbours, 1, &[], |_| false)).collect();
            used.extend(held.iter().map(|assignment| assignment.node.clone()));
        }
        assert!(used.len() >= 45, "{} nodes", used.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_node_is_avoided_for_a_while() {
        let (neighbours, placement) = (cluster(3, 1), Placement::default());
        assert_eq!(placement.assign(&neighbours, 1, &[], |_| false).node, "n0001");
        placement.avoid(&"n0001".into());
        assert_eq!(placement.assign(&neighbours, 1, &["n0002".into()], |_| false).node, "n0000");
        tokio::time::advance(AVOIDED_FOR).await;
        assert_eq!(placement.assign(&neighbours, 1, &[], |_| false).node, "n0001");
    }
}

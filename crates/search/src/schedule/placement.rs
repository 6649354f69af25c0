//! Which node runs a slice. One `Placement` serves all of a node's queries, so what one query learns about
//! load and failures helps the next.
//!
//! A large cluster is cut into groups. A node talks only to its own group and to one relay in each other
//! group: 78 nodes of 1,000. A group is large enough to do a hunt's probes without a relay.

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
/// A node whose slice lost to its hedge may be slow or may have been unlucky, so for a while it only counts
/// as having this many more workers on each core.
const HANDICAP: usize = 2;
const HANDICAPPED_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub address: NodeAddress,
    pub cores: usize,
}

/// The cluster as one node sees it.
#[derive(Debug)]
pub struct Neighbours {
    /// This node's group, starting with itself.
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
        members.sort_by(|a, b| a.address.cmp(&b.address));
        let cores = members.iter().map(|peer| peer.cores.max(1)).sum();
        let count = members.len().div_ceil(LARGEST_GROUP);
        let rank = members.iter().position(|peer| peer.address == me.address).unwrap_or(0);
        let mut groups = vec![Vec::new(); count];
        for (index, peer) in members.into_iter().enumerate() {
            groups[index % count].push(peer);
        }
        for group in &mut groups {
            let first = rank / count % group.len();
            group.rotate_left(first);
        }
        groups.rotate_left(rank % count);
        let mut group = groups[0].clone();
        // An order of its own, or nodes asked one after the other would all favour the same few.
        let seed = xxh3_64(me.address.as_bytes());
        group[1..].sort_by_cached_key(|peer| xxh3_64_with_seed(peer.address.as_bytes(), seed));
        Self { group, groups: if count > 1 { groups } else { Vec::new() }, cores }
    }
}

#[derive(Clone, Default)]
pub struct Placement(Arc<Mutex<HashMap<NodeAddress, Record>>>);

#[derive(Default)]
struct Record {
    workers: usize,
    avoided_until: Option<Instant>,
    handicapped_until: Option<Instant>,
}

fn lasts(until: Option<Instant>, now: Instant) -> bool {
    until.is_some_and(|until| now < until)
}

/// Counts towards its node's load until dropped.
pub struct Assignment {
    pub node: NodeAddress,
    workers: usize,
    placement: Placement,
}

impl Placement {
    /// The least loaded node that is healthy and not in `tried`, as far as there is one. Ties go to the same
    /// few nodes every time, whose workers are warm. More than one worker means a relay.
    pub fn assign(&self, neighbours: &Neighbours, workers: usize, tried: &[NodeAddress]) -> Assignment {
        let now = Instant::now();
        let mut records = self.0.lock();
        let fault = |peer: &Peer| {
            let avoided = records.get(&peer.address).and_then(|record| record.avoided_until);
            let tries = tried.iter().filter(|node| **node == peer.address).count();
            tries + if lasts(avoided, now) { 2 } else { 0 }
        };
        let rank = |peer: &&Peer| {
            let load = |record: &Record| {
                let handicap = if lasts(record.handicapped_until, now) { HANDICAP } else { 0 };
                record.workers / peer.cores.max(1) + handicap
            };
            (fault(peer), records.get(&peer.address).map_or(0, load))
        };
        let relays =
            (neighbours.groups.iter()).filter_map(|group| group.iter().min_by_key(|peer| fault(peer)));
        let direct = neighbours.group.iter().min_by_key(rank).expect("a group holds this node");
        // One worker leaves the group only when the whole group has failed it.
        let leaves_group = workers > 1 || fault(direct) > 0;
        let relay = leaves_group.then(|| relays.min_by_key(rank)).flatten();
        let node = relay.unwrap_or(direct).address.clone();
        records.entry(node.clone()).or_default().workers += workers;
        Assignment { node, workers, placement: self.clone() }
    }

    pub fn avoid(&self, node: &NodeAddress) {
        self.0.lock().entry(node.clone()).or_default().avoided_until = Some(Instant::now() + AVOIDED_FOR);
    }

    pub fn handicap(&self, node: &NodeAddress) {
        let until = Instant::now() + HANDICAPPED_FOR;
        self.0.lock().entry(node.clone()).or_default().handicapped_until = Some(until);
    }

    pub fn avoided(&self) -> usize {
        let now = Instant::now();
        let mut records = self.0.lock();
        let is_avoided = |record: &Record| lasts(record.avoided_until, now);
        records.retain(|_, record| {
            record.workers > 0 || is_avoided(record) || lasts(record.handicapped_until, now)
        });
        records.values().filter(|record| is_avoided(record)).count()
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
            let held: Vec<_> = (0..200).map(|_| placement.assign(&neighbours, workers, &[])).collect();
            held.iter().map(|assignment| assignment.node.clone()).collect::<BTreeSet<_>>()
        };
        let relays = nodes_used(417, 30);
        assert!(relays.len() + nodes_used(417, 1).len() < FAN_OUT);
        let reached: BTreeSet<_> =
            relays.iter().flat_map(|relay| nodes_used(relay[1..].parse().unwrap(), 1)).collect();
        assert_eq!(reached.len(), 1000);
    }

    #[test]
    fn hunts_on_consecutive_nodes_spread_over_the_cluster() {
        let mut used = BTreeSet::new();
        for me in 0..10 {
            let (neighbours, placement) = (cluster(64, me), Placement::default());
            let held: Vec<_> = (0..10).map(|_| placement.assign(&neighbours, 1, &[])).collect();
            used.extend(held.iter().map(|assignment| assignment.node.clone()));
        }
        assert!(used.len() >= 45, "{} nodes", used.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_lost_a_race_is_used_only_once_the_others_are_busy() {
        let (neighbours, placement) = (cluster(2, 0), Placement::default());
        placement.handicap(&"n0000".into());
        let held: Vec<_> = (0..3).map(|_| placement.assign(&neighbours, 1, &[])).collect();
        assert!(held.iter().map(|assignment| &assignment.node).eq(["n0001", "n0001", "n0000"]));
        drop(held);
        tokio::time::advance(HANDICAPPED_FOR).await;
        assert_eq!(placement.assign(&neighbours, 1, &[]).node, "n0000");
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_node_is_avoided_for_a_while() {
        let (neighbours, placement) = (cluster(3, 1), Placement::default());
        assert_eq!(placement.assign(&neighbours, 1, &[]).node, "n0001");
        placement.avoid(&"n0001".into());
        assert_eq!(placement.assign(&neighbours, 1, &["n0002".into()]).node, "n0000");
        tokio::time::advance(AVOIDED_FOR).await;
        assert_eq!(placement.assign(&neighbours, 1, &[]).node, "n0001");
    }
}

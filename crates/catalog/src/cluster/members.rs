//! What every node works out alike from the member list.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The first followers pass commits down to the others, and heartbeats up. Two levels reach a thousand.
pub const RELAYS: usize = 32;
/// How many nodes try a duty that fails. Each may have to list a whole source first.
const CANDIDATES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub address: NodeAddress,
    /// For indexing, merging and searching. The leader of a large cluster is listed with none.
    pub cores: u32,
    /// Nodes of one zone may fail together. It is sent [apart](super::zones), and not before format 6.
    #[serde(skip)]
    pub zone: Option<String>,
}

impl Member {
    /// In no zone.
    pub fn new(address: impl Into<NodeAddress>, cores: u32) -> Self {
        Self { address: address.into(), cores, zone: None }
    }
}

pub fn signature_of(node: &NodeAddress) -> spoor_model::Signature {
    spoor_model::Signature(xxhash_rust::xxh3::xxh3_64(node.as_bytes()) as u16)
}

pub fn is_large(members: &[Member]) -> bool {
    members.len() > RELAYS
}

/// Rendezvous hashing: the choice changes only when the chosen leaves, or to a node that has just joined.
fn choose<'a>(among: impl Iterator<Item = &'a Member>, key: &str) -> Option<&'a Member> {
    let seed = xxh3_64(key.as_bytes());
    among.max_by_key(|member| xxh3_64_with_seed(member.address.as_bytes(), seed))
}

/// What a node says of a duty, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Failing,
    Recovered,
    Sound,
}

/// The first of the duty's candidates that is sound, or else the last of the fittest. So what fails on all, and is no
/// node's fault, stays with the last. They are of different zones, since what fails on one node may fail in all its zone.
pub fn owner<'a>(
    members: &'a [Member],
    duty: &str,
    fitness: impl Fn(&NodeAddress) -> Fitness,
) -> Option<&'a NodeAddress> {
    let mut passed_over: Vec<&Member> = Vec::new();
    while passed_over.len() < CANDIDATES {
        let left = members.iter().filter(|member| member.cores > 0 && !passed_over.contains(member));
        let elsewhere = left.clone().filter(|member| passed_over.iter().all(|it| it.zone != member.zone));
        let Some(next) = choose(elsewhere, duty).or_else(|| choose(left, duty)) else { break };
        if fitness(&next.address) == Fitness::Sound {
            return Some(&next.address);
        }
        passed_over.push(next);
    }
    passed_over.into_iter().map(|member| &member.address).max_by_key(|node| fitness(node))
}

/// The line of succession, whose first nodes are the relays. Zones take turns in it, the leader's last, so a lost zone
/// takes neither the successor nor most of the relays.
fn line<'a>(members: &'a [Member], leader: Option<&NodeAddress>) -> Vec<&'a Member> {
    let (leading, others): (Vec<_>, Vec<_>) = members.iter().partition(|it| Some(&it.address) == leader);
    let mut turns = BTreeMap::<_, u32>::new();
    let mut places = Vec::from_iter(others.into_iter().map(|member: &Member| {
        let turn = turns.entry(&member.zone).or_default();
        *turn += 1;
        (*turn, leading.iter().any(|leader| leader.zone == member.zone), member)
    }));
    places.sort();
    places.into_iter().map(|(.., member)| member).collect()
}

pub fn followers<'a>(
    members: &'a [Member],
    leader: Option<&NodeAddress>,
) -> impl Iterator<Item = &'a NodeAddress> {
    Vec::from_iter(line(members, leader).into_iter().map(|member| &member.address)).into_iter()
}

/// A node's place in the line of succession, from 0. One that is not listed comes last.
pub fn rank(members: &[Member], leader: Option<&NodeAddress>, me: &NodeAddress) -> usize {
    followers(members, leader).take_while(|address| *address != me).count()
}

/// `None` for a node that deals with the leader itself.
pub fn relay_of<'a>(
    members: &'a [Member],
    leader: &NodeAddress,
    me: &NodeAddress,
) -> Option<&'a NodeAddress> {
    let line = line(members, Some(leader));
    let relays = line.get(..RELAYS)?;
    let is_relayed = me != leader && relays.iter().all(|relay| relay.address != *me);
    choose(relays.iter().copied(), me).filter(|_| is_relayed).map(|relay| &relay.address)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn cluster(size: usize) -> Vec<Member> {
        (0..size).map(|number| Member::new(format!("node{number:04}"), 1)).collect()
    }

    #[test]
    fn the_feed_reaches_a_thousand_nodes_in_two_steps_of_bounded_width() {
        let members = cluster(1_000);
        let leader = &members[500].address;
        let mut children = BTreeMap::<_, usize>::new();
        for member in followers(&members, Some(leader)) {
            let parent = relay_of(&members, leader, member).unwrap_or(leader);
            assert_eq!(relay_of(&members, leader, parent), None);
            *children.entry(parent).or_default() += 1;
        }
        assert_eq!(children[leader], RELAYS);
        assert!(children.values().all(|count| *count < RELAYS * 3 / 2), "{children:?}");
    }

    /// Each has a range of addresses, as subnets do.
    fn three_zones(size: usize) -> Vec<Member> {
        let zoned = |(number, member)| Member { zone: Some(format!("zone{}", number * 3 / size)), ..member };
        cluster(size).into_iter().enumerate().map(zoned).collect()
    }

    #[test]
    fn a_lost_zone_takes_a_third_of_the_relays_and_never_both_leader_and_successor() {
        let members = three_zones(300);
        for leader in &members {
            let line = line(&members, Some(&leader.address));
            assert_ne!(line[0].zone, leader.zone);
            assert_eq!(line[..RELAYS].iter().filter(|relay| relay.zone == leader.zone).count(), RELAYS / 3);
        }
    }

    #[test]
    fn a_duty_that_fails_in_two_zones_ends_up_in_the_third() {
        let members = three_zones(36);
        let is_in_third = |node: &NodeAddress| *node >= members[24].address;
        let fitness = |node: &NodeAddress| if is_in_third(node) { Fitness::Sound } else { Fitness::Failing };
        assert!((0..100).all(|duty| owner(&members, &duty.to_string(), fitness).is_some_and(is_in_third)));
    }

    #[test]
    fn nodes_keep_their_relay_when_others_leave() {
        let members = cluster(1_000);
        let (leader, fewer) = (&members[0].address, [&members[..100], &members[150..]].concat());
        for Member { address, .. } in &fewer {
            assert_eq!(relay_of(&fewer, leader, address), relay_of(&members, leader, address));
        }
    }

    #[test]
    fn a_departure_moves_only_the_leavers_duties() {
        let members = cluster(10);
        let mut moved = 0;
        let owner = |members, duty: &String| owner(members, duty, |_| Fitness::Sound);
        for duty in (0..1_000).map(|number| format!("discover/{number}")) {
            if owner(&members, &duty) != owner(&members[1..], &duty) {
                assert_eq!(owner(&members, &duty), Some(&members[0].address));
                moved += 1;
            }
        }
        assert!((60..140).contains(&moved), "{moved}");
    }
}

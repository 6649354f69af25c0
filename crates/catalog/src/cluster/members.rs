//! What every node works out alike from the member list.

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
}

pub fn is_large(members: &[Member]) -> bool {
    members.len() > RELAYS
}

/// Rendezvous hashing: the choice changes only when the chosen leaves, or to a node that has just joined.
fn choose<'a>(among: impl Iterator<Item = &'a NodeAddress>, key: &str) -> Option<&'a NodeAddress> {
    let seed = xxh3_64(key.as_bytes());
    among.max_by_key(|address| xxh3_64_with_seed(address.as_bytes(), seed))
}

/// What a node says of a duty, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Failing,
    Recovered,
    Sound,
}

/// The first of the duty's candidates that is sound, or else the last of the fittest. So what fails on all, and is no
/// node's fault, stays with the last.
pub fn owner<'a>(
    members: &'a [Member],
    duty: &str,
    fitness: impl Fn(&NodeAddress) -> Fitness,
) -> Option<&'a NodeAddress> {
    let working = members.iter().filter(|member| member.cores > 0).map(|member| &member.address);
    let mut passed_over = Vec::new();
    while passed_over.len() < CANDIDATES
        && let Some(next) = choose(working.clone().filter(|address| !passed_over.contains(address)), duty)
    {
        if fitness(next) == Fitness::Sound {
            return Some(next);
        }
        passed_over.push(next);
    }
    passed_over.into_iter().max_by_key(|node| fitness(node))
}

pub fn followers<'a>(
    members: &'a [Member],
    leader: Option<&NodeAddress>,
) -> impl Iterator<Item = &'a NodeAddress> {
    members.iter().map(|member| &member.address).filter(move |address| Some(*address) != leader)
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
    let relays = || followers(members, Some(leader)).take(RELAYS);
    let is_relayed = me != leader && relays().filter(|relay| *relay != me).count() == RELAYS;
    choose(relays(), me).filter(|_| is_relayed)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn cluster(size: usize) -> Vec<Member> {
        (0..size).map(|number| Member { address: format!("node{number:04}"), cores: 1 }).collect()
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

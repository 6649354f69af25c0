//! What every node works out alike from the member list.

use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How many nodes each passes commits on to. Two levels reach a thousand.
const FEED_FAN_OUT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub address: NodeAddress,
    pub cores: u32,
}

/// Rendezvous hashing: a duty moves only when its owner leaves, or to a node that has just joined.
pub fn owner<'a>(members: &'a [Member], duty: &str) -> Option<&'a Member> {
    let seed = xxh3_64(duty.as_bytes());
    members.iter().max_by_key(|member| xxh3_64_with_seed(member.address.as_bytes(), seed))
}

fn followers<'a>(
    members: &'a [Member],
    leader: Option<&NodeAddress>,
) -> impl Iterator<Item = &'a NodeAddress> {
    members.iter().map(|member| &member.address).filter(move |address| Some(*address) != leader)
}

/// A node's place in the line of succession, from 0. One that is not listed comes last.
pub fn rank(members: &[Member], leader: Option<&NodeAddress>, me: &NodeAddress) -> usize {
    followers(members, leader).take_while(|address| *address != me).count()
}

/// The node that `me` gets commits from.
pub fn feed_parent<'a>(members: &'a [Member], leader: &'a NodeAddress, me: &NodeAddress) -> &'a NodeAddress {
    let relay = (rank(members, Some(leader), me) / FEED_FAN_OUT).checked_sub(1);
    relay.and_then(|relay| followers(members, Some(leader)).nth(relay)).unwrap_or(leader)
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
            let parent = feed_parent(&members, leader, member);
            assert!(parent == leader || feed_parent(&members, leader, parent) == leader);
            *children.entry(parent).or_default() += 1;
        }
        assert_eq!(children.values().max(), Some(&FEED_FAN_OUT));
    }

    #[test]
    fn a_departure_moves_only_the_leavers_duties() {
        let members = cluster(10);
        let mut moved = 0;
        for duty in (0..1_000).map(|number| format!("discover/{number}")) {
            if owner(&members, &duty) != owner(&members[1..], &duty) {
                assert_eq!(owner(&members, &duty), Some(&members[0]));
                moved += 1;
            }
        }
        assert!((60..140).contains(&moved), "{moved}");
    }
}

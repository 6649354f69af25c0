//! Which segments get a filter, and which node keeps it. Nodes that disagree for a moment only probe more.

use std::cmp::Reverse;

use spoor_catalog::{Member, Segment};
use spoor_model::SegmentId;
use spoor_net::NodeAddress;
use spoor_segment::Generation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Each costs every hunt a call, in a cluster of any size.
pub const KEEPERS: usize = 4;

/// A filter takes about a sixth of its segment's size, so several of the largest fit in a keeper's `budget`.
pub fn gets_filter(segment: &Segment, budget: u64) -> bool {
    segment.meta.index_bytes <= budget
        && segment.damaged.is_none()
        && Generation::of(&segment.meta) != Generation::First
}

/// Each with the hash of its address.
pub struct Keepers(Vec<(u64, NodeAddress)>);

impl Keepers {
    pub fn among(members: &[Member]) -> Self {
        let working = members.iter().filter(|member| member.cores > 0);
        let mut ranked = Vec::from_iter(working.map(|it| (xxh3_64(it.address.as_bytes()), &it.address)));
        ranked.sort_unstable();
        Self(ranked.into_iter().take(KEEPERS).map(|(seed, address)| (seed, address.clone())).collect())
    }

    pub fn addresses(&self) -> Vec<NodeAddress> {
        self.0.iter().map(|(_, address)| address.clone()).collect()
    }

    /// The places of the segment's keeper, and then of those that stand in for it. By rendezvous hashing, so that most
    /// filters stay where they are when a keeper is replaced.
    pub fn ranked(&self, segment: SegmentId) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.0.len());
        places.sort_by_key(|&at| Reverse(xxh3_64_with_seed(&segment.random.to_le_bytes(), self.0[at].0)));
        places
    }

    pub fn of(&self, segment: SegmentId) -> Option<&NodeAddress> {
        self.ranked(segment).first().map(|&at| &self.0[at].1)
    }
}

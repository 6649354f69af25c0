//! Which segments get a filter, and which node keeps it. Nodes that disagree for a moment only probe more.

use spoor_catalog::{Member, Segment};
use spoor_model::SegmentId;
use spoor_net::NodeAddress;
use spoor_segment::Generation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Each costs every hunt a call, in a cluster of any size. With fewer, losing one would double a hunt's requests.
const KEEPERS: usize = 4;

/// A filter takes about a sixth of its segment's size, so several of the largest fit in a keeper's `budget`.
pub fn gets_filter(segment: &Segment, budget: u64) -> bool {
    segment.meta.index_bytes <= budget
        && segment.damaged.is_none()
        && Generation::of(&segment.meta) == Generation::Current
}

/// Each with the hash of its address.
pub struct Keepers<'a>(Vec<(u64, &'a NodeAddress)>);

impl<'a> Keepers<'a> {
    pub fn among(members: &'a [Member]) -> Self {
        let working = members.iter().filter(|member| member.cores > 0);
        let mut ranked = Vec::from_iter(working.map(|it| (xxh3_64(it.address.as_bytes()), &it.address)));
        ranked.sort_unstable();
        ranked.truncate(KEEPERS);
        Self(ranked)
    }

    /// By rendezvous hashing, so that most filters stay where they are when a keeper is replaced.
    pub fn of(&self, segment: SegmentId) -> Option<&'a NodeAddress> {
        let score = |seed| xxh3_64_with_seed(&segment.random.to_le_bytes(), seed);
        self.0.iter().max_by_key(|(seed, _)| score(*seed)).map(|(_, address)| *address)
    }
}

//! Which segments get a filter, and which node keeps it. Nodes that disagree for a moment only probe more.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use spoor_catalog::{Catalog, SEVENTH, Segment, signature_of};
use spoor_model::{SegmentId, Signature};
use spoor_net::NodeAddress;
use spoor_segment::Generation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Each costs every hunt a call.
pub const KEEPERS: usize = 4;
/// So does each node that has lately written a segment. In a larger cluster the others leave theirs to these, who then all
/// share that work: it is most of what lands, and would swamp four.
const WRITERS_MAX: usize = 64;

/// A filter takes about a sixth of its segment's size, so several of the largest fit in a keeper's `budget`.
pub fn gets_filter(segment: &Segment, budget: u64) -> bool {
    segment.meta.index_bytes <= budget
        && segment.damaged.is_none()
        && Generation::of(&segment.meta) != Generation::First
}

pub struct Keepers {
    all: Vec<Keeper>,
    /// The first so many stand in for any other, and keep what none of `all` has signed.
    sharers: usize,
}

struct Keeper {
    address: NodeAddress,
    hash: u64,
    signature: Signature,
}

impl Keepers {
    /// Leaves out the writers of no `segments`.
    pub fn of(segments: impl IntoIterator<Item = SegmentId>, catalog: &Catalog) -> Self {
        let members = catalog.members();
        let signatures = BTreeSet::from_iter(segments.into_iter().map(SegmentId::signature));
        let working = members.iter().filter(|member| member.cores > 0);
        let mut ranked = Vec::from_iter(working.map(|it| (xxh3_64(it.address.as_bytes()), &it.address)));
        ranked.sort_unstable();
        let is_large = ranked.len() > WRITERS_MAX && catalog.format() >= SEVENTH;
        let sharers = if is_large { WRITERS_MAX } else { KEEPERS.min(ranked.len()) };
        let keeper = |(place, (hash, address)): (usize, (u64, &NodeAddress))| {
            let signature = signature_of(address);
            (place < sharers || signatures.contains(&signature)).then(|| Keeper {
                address: address.clone(),
                hash,
                signature,
            })
        };
        Self { all: ranked.into_iter().take(WRITERS_MAX).enumerate().filter_map(keeper).collect(), sharers }
    }

    pub fn addresses(&self) -> Vec<NodeAddress> {
        self.all.iter().map(|keeper| keeper.address.clone()).collect()
    }

    /// The places of the segment's keeper, and then of those that stand in for it. By rendezvous hashing, so that most
    /// filters stay where they are when a keeper is replaced.
    pub fn ranked(&self, segment: SegmentId) -> Vec<usize> {
        let writer = self.all.iter().position(|keeper| keeper.signature == segment.signature());
        let mut places = Vec::from_iter((0..self.sharers).filter(|&at| Some(at) != writer));
        places.sort_by_cached_key(|&at| {
            Reverse(xxh3_64_with_seed(&segment.random.to_le_bytes(), self.all[at].hash))
        });
        writer.into_iter().chain(places.into_iter().take(KEEPERS)).collect()
    }

    pub fn first(&self, segment: SegmentId) -> Option<&NodeAddress> {
        self.ranked(segment).first().map(|&at| &self.all[at].address)
    }
}

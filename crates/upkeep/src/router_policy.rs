//! Which routers to build and which to drop: a pure function of catalog records and the time.
//!
//! A hunt makes one request for each router and each segment outside one. Those *lookups* are sorted into classes
//! by size, and eight of a class become one router. So a hunt's requests grow with the logarithm of the logs, up to
//! the largest router. Young, late and finished segments all follow this one rule.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_catalog::Snapshot;
use spoor_model::{ObjectId, SegmentId, Timestamp};
use spoor_segment::Router;

use crate::policy::Candidate;

#[derive(Clone, Debug)]
pub struct RouterPolicy {
    /// This many lookups of a class become one, and each class is this many times as large as the last.
    pub fan_in: usize,
    /// A router over this much of logs is not joined to others, which bounds the work of building one again.
    pub full_bytes: u64,
    /// A smaller segment counts as this large, so that tiny ones do not each have a class of their own.
    pub least_bytes: u64,
    /// A segment is left alone for this long, as most are merged away by then.
    pub settling: Duration,
}

impl Default for RouterPolicy {
    fn default() -> Self {
        Self { fan_in: 8, full_bytes: 1400 << 40, least_bytes: 64 << 20, settling: Duration::from_secs(10) }
    }
}

/// A router is built again once only one part in this many of its logs is in live segments.
const WASTE_RATIO: u64 = 4;

/// What the policy needs to know of a router.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    pub id: ObjectId,
    pub members: &'a [SegmentId],
    pub log_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routing {
    /// Of the new router. None is built if there are none.
    pub members: Vec<SegmentId>,
    /// The routers that it makes needless.
    pub replaces: Vec<ObjectId>,
}

/// A router with its live members, or a segment that is in none.
struct Lookup<'a> {
    router: Option<ObjectId>,
    members: Vec<Candidate<'a>>,
    bytes: u64,
}

pub fn routers_in(snapshot: &Snapshot) -> Vec<Router> {
    let registers = snapshot.registers(Router::REGISTERS);
    registers.filter_map(|(_, register)| Router::decode(&register.value, &register.blobs)).collect()
}

impl RouterPolicy {
    pub(crate) fn plan_snapshot(
        &self,
        snapshot: &Snapshot,
        busy: impl Fn(ObjectId) -> bool,
        now: Timestamp,
    ) -> Vec<Routing> {
        // A router may go on covering a damaged segment, but none can be built from it.
        let sound = snapshot.segments().filter(|segment| segment.damaged.is_none());
        let segments: Vec<_> = sound.map(|segment| Candidate::of(segment, snapshot)).collect();
        let routers = routers_in(snapshot);
        let routers =
            routers.iter().map(|it| Built { id: it.id(), members: &it.members, log_bytes: it.log_bytes });
        self.plan(&segments, &Vec::from_iter(routers), busy, now)
    }

    /// Routings with nothing in common, the smallest first. They leave out the routers and segments that are `busy`.
    pub fn plan(
        &self,
        segments: &[Candidate],
        routers: &[Built],
        busy: impl Fn(ObjectId) -> bool,
        now: Timestamp,
    ) -> Vec<Routing> {
        let mut loose: BTreeMap<_, _> = segments.iter().map(|segment| (segment.meta.id, *segment)).collect();
        let (mut routings, mut lookups) = (Vec::new(), Vec::new());
        for router in routers {
            let members: Vec<_> = router.members.iter().filter_map(|member| loose.remove(member)).collect();
            let live_bytes: u64 = members.iter().map(|member| member.meta.log_bytes).sum();
            let lookup = self.lookup(Some(router.id), members, router.log_bytes);
            if busy(router.id) {
                continue;
            } else if lookup.members.len() < 2 || live_bytes * WASTE_RATIO < router.log_bytes {
                let mut routing = Routing::of(&[lookup]);
                if routing.members.len() < self.fan_in {
                    routing.members.clear();
                }
                routings.push(routing);
            } else if lookup.bytes < self.full_bytes && lookup.members.len() <= Router::MEMBERS_MAX / 2 {
                lookups.push(lookup);
            }
        }
        // The leader's clock may be ahead of this one.
        let has_settled = |added_at: Timestamp| now.since(added_at).max(added_at.since(now)) >= self.settling;
        let ripe =
            loose.into_values().filter(|segment| !busy(segment.meta.id) && has_settled(segment.added_at));
        lookups.extend(ripe.map(|segment| self.lookup(None, vec![segment], 0)));

        let class = |lookup: &Lookup| {
            let steps_below_full =
                (self.full_bytes.saturating_sub(1) / lookup.bytes).checked_ilog(self.fan_in as u64);
            (std::cmp::Reverse(steps_below_full), lookup.members[0].kind())
        };
        // Neighbours in time are wanted by the same hunts, and expire together.
        lookups.sort_by_cached_key(|it| (class(it), it.members[0].meta.time.to, it.members[0].meta.id));
        for mut alike in lookups.chunk_by(|a, b| class(a) == class(b)) {
            while alike.len() >= self.fan_in {
                let group;
                (group, alike) = alike.split_at(self.room_for(alike));
                routings.push(Routing::of(group));
            }
        }
        routings
    }

    fn lookup<'a>(
        &self,
        router: Option<ObjectId>,
        members: Vec<Candidate<'a>>,
        built_for: u64,
    ) -> Lookup<'a> {
        let bytes: u64 =
            members.iter().map(|member| member.meta.log_bytes.max(self.least_bytes).max(1)).sum();
        Lookup { router, members, bytes: bytes.max(built_for) }
    }

    /// How many of the first lookups one router takes: at least two. Taking all that has piled up saves a later build.
    fn room_for(&self, lookups: &[Lookup]) -> usize {
        let (mut bytes, mut members) = (0, 0);
        let fits = |lookup: &&Lookup| {
            let had_room = bytes < self.full_bytes;
            (bytes, members) = (bytes + lookup.bytes, members + lookup.members.len());
            had_room && members <= Router::MEMBERS_MAX
        };
        lookups.iter().take_while(fits).count().max(2)
    }
}

impl Routing {
    fn of(group: &[Lookup]) -> Self {
        Self {
            members: group.iter().flat_map(|lookup| &lookup.members).map(|member| member.meta.id).collect(),
            replaces: group.iter().filter_map(|lookup| lookup.router).collect(),
        }
    }
}

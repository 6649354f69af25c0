//! Which routers to build and which to drop: a pure function of catalog records and the time.
//!
//! A hunt makes one request for each router and each segment outside one. Those *lookups* are sorted into classes
//! by size, and those of a class become one router. So a hunt's requests grow with the logarithm of the logs, up to the
//! largest routers, of which there are only a few. Young, late and finished segments all follow this one rule.
//!
//! Format 5 has only narrow routers, which are built from their members. That is dearer, so it waits for eight of a class.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use spoor_catalog::{SIXTH, Snapshot};
use spoor_model::{ObjectId, SegmentId, Timestamp};
use spoor_segment::Router;

use crate::class_records::is_cold;
use crate::policy::{Candidate, retained_from};

#[derive(Clone, Debug)]
pub struct RouterPolicy {
    /// Fewer lookups than this are left alone. Under format 5 that holds for each class, and is the classes' ratio too.
    pub fan_in: usize,
    /// Each class is this many times as large as the last. More saves hunts a few requests, and writes each key more often.
    pub class_ratio: u64,
    /// No more logs than about this are routed from their segments at once, which bounds the work of one build. It is also
    /// the size of the largest routers, until the estate is [`LARGEST_ROUTERS`] times as large.
    pub full_bytes: u64,
    /// A smaller segment counts as this large, so that tiny ones do not each have a class of their own.
    pub least_bytes: u64,
    /// A segment is left alone for this long, as most are merged away by then.
    pub settling: Duration,
}

impl Default for RouterPolicy {
    fn default() -> Self {
        Self {
            fan_in: 8,
            class_ratio: 8,
            full_bytes: 1400 << 40,
            least_bytes: 64 << 20,
            settling: Duration::from_secs(10),
        }
    }
}

/// A router is built again once only one part in this many of its logs is in live segments.
const WASTE_RATIO: u64 = 4;
/// No router grows past one part in this many of the estate, since it is stored twice while it is rewritten.
const LARGEST_ROUTERS: u64 = 6;

/// What the policy needs to know of a router.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    pub id: ObjectId,
    pub members: &'a [SegmentId],
    pub log_bytes: u64,
    pub is_wide: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routing {
    /// Of the new router. None is built if there are none.
    pub members: Vec<SegmentId>,
    /// The routers that it makes needless.
    pub replaces: Vec<ObjectId>,
    /// The one that it replaces keeps its name, and gets only a damaged object anew.
    pub only_mends: bool,
}

/// A router with its live members, or a segment that is in none.
struct Lookup<'a> {
    router: Option<ObjectId>,
    members: Vec<Candidate<'a>>,
    bytes: u64,
    /// Its keys can be had without reading its members.
    is_wide: bool,
}

pub fn routers_in(snapshot: &Snapshot) -> Vec<Router> {
    let registers = snapshot.registers(Router::REGISTERS);
    registers.filter_map(|(_, register)| Router::decode(&register.value, &register.blobs)).collect()
}

impl RouterPolicy {
    pub(crate) fn plan_snapshot(
        &self,
        snapshot: &Snapshot,
        format: u16,
        busy: impl Fn(ObjectId) -> bool,
        now: Timestamp,
    ) -> Vec<Routing> {
        // A router may go on covering a damaged segment, but none can be built from it.
        let sound = snapshot.segments().filter(|segment| segment.damaged.is_none());
        let segments: Vec<_> = sound.map(|segment| Candidate::of(segment, snapshot)).collect();
        let routers = routers_in(snapshot);
        let built = routers.iter().map(|it| Built {
            id: it.id(),
            members: &it.members,
            log_bytes: it.log_bytes,
            is_wide: it.is_wide(),
        });
        // Reading a cold router would cost far more than it does to keep for its last days.
        let is_ending = |router: &&Router| {
            let live = Vec::from_iter(router.members.iter().filter_map(|id| snapshot.segment(*id)));
            let expires =
                |it| Candidate::of(it, snapshot).expires_soon(|source| retained_from(snapshot, source));
            live.len() >= self.fan_in && live.into_iter().all(expires)
        };
        let cold = routers.iter().filter(|it| is_cold(snapshot, it.id()));
        let ending = Vec::from_iter(cold.filter(is_ending).map(Router::id));
        let damaged = Vec::from_iter(routers.iter().filter(|it| it.damaged_part().is_some()));
        let mend = |router: &&Router| {
            let is_sound = |id: &SegmentId| snapshot.segment(*id).is_some_and(|it| it.damaged.is_none());
            let members = router.members.iter().copied().filter(is_sound).collect();
            Routing { members, replaces: vec![router.id()], only_mends: true }
        };
        let mendings = damaged.iter().filter(|it| !busy(it.id())).map(mend);
        let is_left_alone = |id| busy(id) || ending.contains(&id) || damaged.iter().any(|it| it.id() == id);
        mendings.chain(self.plan(format, &segments, &Vec::from_iter(built), is_left_alone, now)).collect()
    }

    /// For each wide router, given as the size of its logs and the time of its oldest, whether it has no room for the next.
    pub fn have_stopped_growing(&self, routers: &[(u64, Timestamp)], estate_bytes: u64) -> Vec<bool> {
        let largest_bytes = self.largest_bytes(estate_bytes);
        let has_stopped = |&(bytes, start): &(u64, Timestamp)| {
            let later = routers.iter().filter(|(_, other)| *other > start).map(|(bytes, _)| *bytes);
            let next_bytes = later.fold(largest_bytes / self.class_ratio, u64::max);
            bytes > largest_bytes / 2 && bytes.saturating_add(next_bytes) > largest_bytes
        };
        routers.iter().map(has_stopped).collect()
    }

    fn largest_bytes(&self, estate_bytes: u64) -> u64 {
        self.full_bytes.max(estate_bytes / LARGEST_ROUTERS)
    }

    /// Routings with nothing in common, the smallest first. They leave out the routers and segments that are `busy`.
    pub fn plan(
        &self,
        format: u16,
        segments: &[Candidate],
        routers: &[Built],
        busy: impl Fn(ObjectId) -> bool,
        now: Timestamp,
    ) -> Vec<Routing> {
        let mut loose: BTreeMap<_, _> = segments.iter().map(|segment| (segment.meta.id, *segment)).collect();
        let (mut groups, mut lookups) = (Vec::new(), Vec::new());
        for router in routers {
            let members: Vec<_> = router.members.iter().filter_map(|member| loose.remove(member)).collect();
            let live_bytes: u64 = members.iter().map(|member| member.meta.log_bytes).sum();
            let mut lookup = self.lookup(Some(router), members);
            if busy(router.id) {
                continue;
            } else if lookup.members.len() < 2 || live_bytes * WASTE_RATIO < router.log_bytes {
                if lookup.members.len() < self.fan_in {
                    (lookup.members, lookup.bytes) = Default::default();
                }
                groups.push(vec![lookup]);
            } else if format >= SIXTH && !router.is_wide {
                groups.push(vec![lookup]);
            } else {
                lookups.push(lookup);
            }
        }
        // The leader's clock may be ahead of this one.
        let has_settled = |added_at: Timestamp| now.since(added_at).max(added_at.since(now)) >= self.settling;
        let ripe =
            loose.into_values().filter(|segment| !busy(segment.meta.id) && has_settled(segment.added_at));
        lookups.extend(ripe.map(|segment| self.lookup(None, vec![segment])));

        if format < SIXTH {
            groups.extend(self.narrow_groups(lookups));
        } else {
            let bytes_of = |is_counted: &dyn Fn(SegmentId) -> bool| {
                segments.iter().filter(|it| is_counted(it.meta.id)).map(|it| self.bytes_of(it)).sum::<u64>()
            };
            groups.extend(self.wide_groups(lookups, bytes_of(&|_| true)));
            // Each takes all the slots that routers may have. Side by side, they would only all end late.
            let is_large = |bytes: u64| bytes > self.full_bytes / 2;
            let mut has_one = is_large(bytes_of(&busy));
            groups.retain(|group| {
                !is_large(group.iter().map(|it| it.bytes).sum()) || !std::mem::replace(&mut has_one, true)
            });
        }
        groups.iter().map(|group| Routing::of(group)).collect()
    }

    fn bytes_of(&self, segment: &Candidate) -> u64 {
        segment.meta.log_bytes.max(self.least_bytes).max(1)
    }

    fn lookup<'a>(&self, router: Option<&Built>, members: Vec<Candidate<'a>>) -> Lookup<'a> {
        let bytes: u64 = members.iter().map(|member| self.bytes_of(member)).sum();
        Lookup {
            router: router.map(|it| it.id),
            bytes: bytes.max(router.map_or(0, |it| it.log_bytes)),
            is_wide: router.is_some_and(|it| it.is_wide),
            members,
        }
    }

    /// Any two of a class become one, as long as that is not too large.
    fn wide_groups<'a>(&self, mut lookups: Vec<Lookup<'a>>, estate_bytes: u64) -> Vec<Vec<Lookup<'a>>> {
        let mut counts = BTreeMap::<_, usize>::new();
        lookups.iter().for_each(|it| *counts.entry(it.members[0].kind()).or_default() += 1);
        lookups.retain(|it| counts[&it.members[0].kind()] >= self.fan_in);
        let largest_bytes = self.largest_bytes(estate_bytes);
        let mut groups = Vec::new();
        for mut alike in classes(lookups, largest_bytes, self.class_ratio) {
            while !alike.is_empty() {
                let (mut all, mut unrouted) = (Size::default(), Size::default());
                let fits = |lookup: &&Lookup| {
                    let had_room = unrouted.bytes < self.full_bytes;
                    all.add(lookup);
                    if !lookup.is_wide {
                        unrouted.add(lookup);
                    }
                    let is_small = all.bytes <= largest_bytes && all.members <= Router::WIDE_MEMBERS_MAX;
                    is_small && had_room && unrouted.members <= Router::MEMBERS_MAX
                };
                let count = alike.iter().take_while(fits).count().max(1);
                groups.extend(Some(Vec::from_iter(alike.drain(..count))).filter(|group| group.len() > 1));
            }
        }
        groups
    }

    /// Eight of a class become one. Taking all that has piled up saves a later build.
    fn narrow_groups<'a>(&self, mut lookups: Vec<Lookup<'a>>) -> Vec<Vec<Lookup<'a>>> {
        let is_final =
            |it: &Lookup| it.bytes >= self.full_bytes || it.members.len() > Router::MEMBERS_MAX / 2;
        lookups.retain(|it| it.router.is_none() || !is_final(it));
        let mut groups = Vec::new();
        for mut alike in classes(lookups, self.full_bytes, self.fan_in as u64) {
            while alike.len() >= self.fan_in {
                let mut all = Size::default();
                let fits = |lookup: &&Lookup| {
                    let had_room = all.bytes < self.full_bytes;
                    all.add(lookup);
                    had_room && all.members <= Router::MEMBERS_MAX
                };
                let count = alike.iter().take_while(fits).count().max(2);
                groups.push(alike.drain(..count).collect());
            }
        }
        groups
    }
}

#[derive(Default)]
struct Size {
    bytes: u64,
    members: usize,
}

impl Size {
    fn add(&mut self, lookup: &Lookup) {
        (self.bytes, self.members) = (self.bytes + lookup.bytes, self.members + lookup.members.len());
    }
}

/// The lookups of each class and kind, the smallest class first.
fn classes(mut lookups: Vec<Lookup>, largest_bytes: u64, ratio: u64) -> impl Iterator<Item = Vec<Lookup>> {
    // Neighbours in time are wanted by the same hunts, and expire together.
    lookups.sort_by_cached_key(|it| it.members.iter().map(|it| (it.meta.time.to, it.meta.id)).min());
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    for lookup in lookups {
        let steps_below_largest = (largest_bytes.saturating_sub(1) / lookup.bytes).checked_ilog(ratio);
        classes.entry((Reverse(steps_below_largest), lookup.members[0].kind())).or_default().push(lookup);
    }
    classes.into_values()
}

impl Routing {
    fn of(group: &[Lookup]) -> Self {
        Self {
            members: group.iter().flat_map(|lookup| &lookup.members).map(|member| member.meta.id).collect(),
            replaces: group.iter().filter_map(|lookup| lookup.router).collect(),
            only_mends: false,
        }
    }
}

//! A snapshot's segments, grouped by the router that answers for them.
//!
//! A hunt deals with a router's members as one, so its work grows with the routers and not with the segments. Snapshots and
//! queries share the groups, and a commit remakes only those that it has touched.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_catalog::{Segment, Snapshot};
use spoor_model::{ObjectId, SegmentId, SourceId, TimeRange, Timestamp};
use spoor_segment::Router;

use crate::routers::Routers;

#[derive(Clone)]
pub struct Member {
    pub id: SegmentId,
    /// Among its router's members.
    pub position: usize,
    pub segment: Segment,
}

pub struct Group {
    /// `None` for the segments that are in no router.
    pub router: Option<Arc<Router>>,
    /// In order of ID.
    pub members: Vec<Member>,
    /// Holds the lines of all.
    pub time: TimeRange,
    latest_start: Timestamp,
    earliest_end: Timestamp,
    /// One source of each member. `None` if any is damaged or empty.
    first_sources: Option<BTreeSet<SourceId>>,
}

impl Group {
    fn new(router: Option<Arc<Router>>, members: Vec<Member>) -> Arc<Self> {
        let times = || members.iter().map(|member| member.segment.meta.time);
        let first_source = |Member { segment, .. }: &Member| {
            segment
                .meta
                .sources
                .first()
                .copied()
                .filter(|_| segment.damaged.is_none() && !segment.meta.time.is_empty())
        };
        Arc::new(Self {
            router,
            time: times().fold(TimeRange::EMPTY, TimeRange::hull),
            latest_start: times().map(|time| time.from).fold(Timestamp::MIN, Timestamp::max),
            earliest_end: times().map(|time| time.to).fold(Timestamp::MAX, Timestamp::min),
            first_sources: members.iter().map(first_source).collect(),
            members,
        })
    }

    /// True only if every member is sound, and has a source whose `wanted` time it overlaps.
    pub fn is_all_wanted(&self, wanted: impl Fn(SourceId) -> TimeRange) -> bool {
        let overlaps_all = |time: TimeRange| {
            !time.is_empty() && time.from < self.earliest_end && self.latest_start < time.to
        };
        self.first_sources
            .as_ref()
            .is_some_and(|sources| sources.iter().copied().map(wanted).all(overlaps_all))
    }

    pub fn only(self: &Arc<Self>, keep: impl Fn(&Segment) -> bool) -> Arc<Self> {
        if self.members.iter().all(|member| keep(&member.segment)) {
            return self.clone();
        }
        Self::new(self.router.clone(), self.members.iter().filter(|it| keep(&it.segment)).cloned().collect())
    }
}

/// By router. No group is empty, and no segment is in two.
#[derive(Clone, Default)]
pub struct Groups(BTreeMap<Option<ObjectId>, Arc<Group>>);

impl FromIterator<Arc<Group>> for Groups {
    fn from_iter<I: IntoIterator<Item = Arc<Group>>>(groups: I) -> Self {
        let groups = groups.into_iter().filter(|group| !group.members.is_empty());
        Self(groups.map(|group| (group.router.as_deref().map(Router::id), group)).collect())
    }
}

impl Groups {
    pub fn groups(&self) -> impl Iterator<Item = &Arc<Group>> {
        self.0.values()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Segment> {
        self.groups().flat_map(|group| &group.members).map(|member| &member.segment)
    }

    /// Those in no router, in order of ID.
    pub fn loose(&self) -> impl Iterator<Item = &Segment> {
        self.0.get(&None).into_iter().flat_map(|group| &group.members).map(|member| &member.segment)
    }

    /// How many segments they have.
    pub fn len(&self) -> usize {
        self.groups().map(|group| group.members.len()).sum()
    }

    pub fn only(&self, keep: impl Fn(&Segment) -> bool) -> Self {
        self.groups().map(|group| group.only(&keep)).collect()
    }

    /// The segments that `other` lacks, or has with other files hidden.
    pub fn not_in(&self, other: &Self) -> Self {
        let theirs = other.unshared_with(self).flat_map(|group| &group.members);
        let hidden = foldhash::HashMap::from_iter(theirs.map(|member| (member.id, &member.segment.hidden)));
        let differs = |segment: &Segment| hidden.get(&segment.meta.id) != Some(&&segment.hidden);
        self.unshared_with(other).map(|group| group.only(differs)).collect()
    }

    fn unshared_with(&self, other: &Self) -> impl Iterator<Item = &Arc<Group>> {
        let is_shared = |router, group| other.0.get(router).is_some_and(|theirs| Arc::ptr_eq(theirs, group));
        self.0.iter().filter(move |(router, group)| !is_shared(router, group)).map(|(_, group)| group)
    }
}

/// Those of the snapshot that was last asked for.
#[derive(Default)]
pub struct KnownGroups(Mutex<(Arc<Snapshot>, Arc<Routers>, Groups)>);

impl KnownGroups {
    pub fn of(&self, snapshot: &Arc<Snapshot>) -> Groups {
        let mut known = self.0.lock();
        let (last, old_routers, old) = &*known;
        if Arc::ptr_eq(last, snapshot) {
            return old.clone();
        }
        let routers = old_routers.following(snapshot);
        let (mut groups, mut touched) = match snapshot.segments_changed(last) {
            Some(changed) => (old.clone(), changed),
            None => (Groups::default(), snapshot.segments().map(|segment| segment.meta.id).collect()),
        };
        touched.extend(
            routers.not_in(old_routers).chain(old_routers.not_in(&routers)).flat_map(|it| &it.members),
        );

        // The groups that those have left or join are taken apart, and all their segments are dealt out again.
        let owners = |id| [old_routers, &routers].map(|all| all.owner_of(id).map(|(router, _)| router.id()));
        let outdated = BTreeSet::from_iter(touched.iter().copied().flat_map(owners));
        for group in outdated.iter().filter_map(|router| groups.0.remove(router)) {
            touched.extend(group.members.iter().map(|member| member.id));
        }
        let mut remade = BTreeMap::new();
        for segment in BTreeSet::from_iter(touched).into_iter().filter_map(|id| snapshot.segment(id)) {
            let (router, position) = routers.owner_of(segment.meta.id).unzip();
            let (_, members) = remade.entry(router.map(|it| it.id())).or_insert((router, Vec::new()));
            members.push(Member {
                id: segment.meta.id,
                position: position.unwrap_or(0),
                segment: segment.clone(),
            });
        }
        groups.0.extend(
            remade.into_iter().map(|(id, (router, members))| (id, Group::new(router.cloned(), members))),
        );
        *known = (snapshot.clone(), routers, groups.clone());
        groups
    }
}

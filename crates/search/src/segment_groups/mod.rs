//! A snapshot's segments, grouped by the router that answers for them.
//!
//! A hunt deals with a router's members as one, so its work grows with the routers and not with the segments. Snapshots and
//! queries share the groups, and a commit remakes only those that it has touched.

mod group;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_catalog::{Segment, Snapshot};
use spoor_model::{ObjectId, Seq, SourceId, TimeRange};
use spoor_segment::Router;

pub use self::group::{Group, Member};
use crate::routers::Routers;

/// By router. No group is empty, and no segment is in two.
#[derive(Clone, Default)]
pub struct Groups(BTreeMap<Option<ObjectId>, Arc<Group>>);

impl FromIterator<Arc<Group>> for Groups {
    fn from_iter<I: IntoIterator<Item = Arc<Group>>>(groups: I) -> Self {
        let groups = groups.into_iter().filter(|group| group.len() > 0);
        Self(groups.map(|group| (group.router().map(Router::id), group)).collect())
    }
}

impl Groups {
    pub fn groups(&self) -> impl Iterator<Item = &Arc<Group>> {
        self.0.values()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Segment> {
        self.groups().flat_map(|group| group.members()).map(|member| &member.segment)
    }

    /// Those in no router, in order of ID.
    pub fn loose(&self) -> impl Iterator<Item = &Segment> {
        self.0.get(&None).into_iter().flat_map(|group| group.members()).map(|member| &member.segment)
    }

    /// How many segments they have.
    pub fn len(&self) -> usize {
        self.groups().map(|group| group.len()).sum()
    }

    pub fn added_after(&self, seq: Seq) -> Self {
        let newer = self.groups().filter(|group| group.newest_commit() > seq);
        newer.map(|group| group.only(|segment| segment.added > seq)).collect()
    }

    /// For each source, the hull of its segments that overlap the time.
    pub fn times_of_sources(&self, time: TimeRange) -> BTreeMap<SourceId, TimeRange> {
        let mut all = BTreeMap::new();
        for (source, time) in self.groups().flat_map(|group| group.times_of_sources(time)) {
            let hull = all.entry(source).or_insert(TimeRange::EMPTY);
            *hull = hull.hull(time);
        }
        all
    }

    /// The segments that `other` lacks, or has with other files hidden.
    pub fn not_in(&self, other: &Self) -> Self {
        let theirs = other.unshared_with(self).flat_map(|group| group.members());
        let hidden = foldhash::HashMap::from_iter(theirs.map(|member| (member.id, &member.segment.hidden)));
        let differs = |segment: &Segment| hidden.get(&segment.meta.id) != Some(&&segment.hidden);
        self.unshared_with(other).map(|group| group.only(differs)).collect()
    }

    fn unshared_with(&self, other: &Self) -> impl Iterator<Item = &Arc<Group>> {
        let is_shared =
            |router, group: &Group| other.0.get(router).is_some_and(|theirs| group.is_same(theirs));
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
            touched.extend(group.members().map(|member| member.id));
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

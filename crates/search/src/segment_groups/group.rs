//! Some of the segments of one router. A query chooses among thousands by sets of bits, and copies none.

use std::sync::{Arc, OnceLock};

use fixedbitset::FixedBitSet;
use spoor_catalog::Segment;
use spoor_model::{SegmentId, Seq, SourceId, TimeRange, Timestamp};
use spoor_segment::Router;

pub struct Member {
    pub id: SegmentId,
    /// Among its router's members.
    pub position: usize,
    pub segment: Segment,
}

pub struct Group {
    all: Arc<Membership>,
    chosen: FixedBitSet,
    /// Holds the lines of the chosen.
    pub time: TimeRange,
}

/// All that a snapshot has of the router's members.
struct Membership {
    router: Option<Arc<Router>>,
    /// In order of ID.
    members: Vec<Member>,
    times: Vec<TimeRange>,
    /// From the latest start to the earliest end.
    core: TimeRange,
    newest_commit: Seq,
    /// Those that are damaged or empty.
    odd: FixedBitSet,
    /// That settles most queries, and is far quicker to make.
    by_first_source: Vec<Holders>,
    by_source: OnceLock<Vec<Holders>>,
}

/// The members that have lines of a source.
struct Holders {
    source: SourceId,
    members: FixedBitSet,
    time: TimeRange,
}

/// By the first `most` sources of each member.
fn holders(members: &[Member], most: usize) -> Vec<Holders> {
    // Sources are numbered as they are added.
    let mut by_number: Vec<Option<Holders>> = Vec::new();
    for (at, meta) in members.iter().map(|it| &it.segment.meta).enumerate() {
        for &source in meta.sources.iter().take(most) {
            by_number.resize_with(by_number.len().max(source.0 as usize + 1), || None);
            let none =
                || Holders { source, members: FixedBitSet::with_capacity(members.len()), time: meta.time };
            let holders = by_number[source.0 as usize].get_or_insert_with(none);
            holders.members.insert(at);
            holders.time = holders.time.hull(meta.time);
        }
    }
    by_number.into_iter().flatten().collect()
}

impl Membership {
    fn by_source(&self) -> &[Holders] {
        self.by_source.get_or_init(|| holders(&self.members, usize::MAX))
    }

    fn hull(&self, places: impl Iterator<Item = usize>) -> TimeRange {
        places.fold(TimeRange::EMPTY, |hull, at| hull.hull(self.times[at]))
    }

    fn set_of(&self, places: impl Iterator<Item = usize>) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(self.members.len());
        set.extend(places);
        set
    }
}

impl Group {
    pub(super) fn new(router: Option<Arc<Router>>, mut members: Vec<Member>) -> Arc<Self> {
        members.sort_by_key(|member| member.id);
        let segments = || members.iter().map(|member| &member.segment);
        let times = Vec::from_iter(segments().map(|segment| segment.meta.time));
        let [mut chosen, mut odd] = [(); 2].map(|()| FixedBitSet::with_capacity(members.len()));
        chosen.insert_range(..);
        segments()
            .enumerate()
            .for_each(|(at, it)| odd.set(at, it.damaged.is_some() || it.meta.time.is_empty()));
        let all = Membership {
            router,
            core: times
                .iter()
                .fold(TimeRange { from: Timestamp::MIN, to: Timestamp::MAX }, |a, b| a.intersect(*b)),
            newest_commit: segments().map(|segment| segment.added).max().unwrap_or(0),
            by_first_source: holders(&members, 1),
            by_source: OnceLock::new(),
            odd,
            times,
            members,
        };
        Arc::new(Self { time: all.hull(chosen.ones()), all: Arc::new(all), chosen })
    }

    /// `None` for the segments that are in no router.
    pub fn router(&self) -> Option<&Router> {
        self.all.router.as_deref()
    }

    pub fn len(&self) -> usize {
        self.chosen.count_ones(..)
    }

    /// In order of ID.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.chosen.ones().map(|at| &self.all.members[at])
    }

    pub fn member(&self, id: SegmentId) -> Option<&Member> {
        let at = self.all.members.binary_search_by_key(&id, |it| it.id).ok()?;
        self.chosen.contains(at).then(|| &self.all.members[at])
    }

    /// Those that are damaged or empty.
    pub fn odd(&self) -> impl Iterator<Item = &Segment> {
        self.all.odd.ones().filter(|&at| self.chosen.contains(at)).map(|at| &self.all.members[at].segment)
    }

    /// None was added later.
    pub fn newest_commit(&self) -> Seq {
        self.all.newest_commit
    }

    /// It may be false for equal ones of different snapshots.
    pub(super) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.all, &other.all) && self.chosen == other.chosen
    }

    fn with(self: &Arc<Self>, chosen: FixedBitSet) -> Arc<Self> {
        if chosen == self.chosen {
            return self.clone();
        }
        Arc::new(Self { all: self.all.clone(), time: self.all.hull(chosen.ones()), chosen })
    }

    pub fn only(self: &Arc<Self>, keep: impl Fn(&Segment) -> bool) -> Arc<Self> {
        self.with(self.all.set_of(self.chosen.ones().filter(|&at| keep(&self.all.members[at].segment))))
    }

    fn overlapping(&self, time: TimeRange) -> FixedBitSet {
        let Membership { core, times, odd, .. } = &*self.all;
        match !time.is_empty() && time.from < core.to && core.from < time.to && odd.is_clear() {
            true => self.chosen.clone(),
            false => self.all.set_of(self.chosen.ones().filter(|&at| times[at].overlaps(time))),
        }
    }

    /// Those that overlap `time`, and have a source whose `reach` they overlap. The [odd](Self::odd) ones are left to `keeps`.
    pub fn select(
        self: &Arc<Self>,
        time: TimeRange,
        reach: impl Fn(SourceId) -> TimeRange,
        keeps: impl Fn(&Segment) -> bool,
    ) -> Arc<Self> {
        let (all, mut chosen) = (&*self.all, self.overlapping(time));
        let mut unwanted = chosen.clone();
        unwanted.difference_with(&all.odd);
        let by_source = std::iter::once_with(|| all.by_source()).flatten();
        let mut holders = all.by_first_source.iter().chain(by_source);
        while !unwanted.is_clear()
            && let Some(Holders { source, members, time: held }) = holders.next()
        {
            let reach = reach(*source);
            if reach.covers(held.intersect(time)) {
                unwanted.difference_with(members);
            } else if reach.overlaps(*held) {
                (&unwanted & members).ones().for_each(|at| unwanted.set(at, !reach.overlaps(all.times[at])));
            }
        }
        unwanted.extend(all.odd.ones().filter(|&at| !keeps(&all.members[at].segment)));
        chosen.difference_with(&unwanted);
        self.with(chosen)
    }

    /// For each source, the hull of its members that overlap the time.
    pub(super) fn times_of_sources(&self, time: TimeRange) -> impl Iterator<Item = (SourceId, TimeRange)> {
        let within = self.overlapping(time);
        let hull = move |it: &Holders| match it.members.is_subset(&within) {
            true => (it.source, it.time),
            false => (it.source, self.all.hull((&it.members & &within).ones())),
        };
        self.all.by_source().iter().map(hull)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use spoor_model::{ObjectId, SegmentMeta};

    use super::*;

    fn any_time(random: &mut StdRng) -> TimeRange {
        let from = random.random_range(0..40);
        TimeRange { from: Timestamp(from), to: Timestamp(from + random.random_range(0..60)) }
    }

    fn any_member(random: &mut StdRng, born: u64, odd_share: f64) -> Member {
        let (objects, layout, files, blocks, records, log_bytes, compressed_bytes, index_bytes, level) =
            Default::default();
        let (id, time) = (ObjectId { born, random: 0 }, any_time(random));
        let sources = (1..6).filter(|_| random.random_bool(0.4)).map(SourceId).collect();
        let meta = SegmentMeta {
            id,
            objects,
            time,
            sources,
            files,
            blocks,
            records,
            log_bytes,
            compressed_bytes,
            index_bytes,
            level,
            layout,
        };
        // Only the catalog makes segments.
        let (damaged, none) = (random.random_bool(odd_share).then_some("damaged"), [0u8; 0]);
        let stored = postcard::to_stdvec(&(meta, &none[..], damaged, 0u64, Timestamp(0), &none[..])).unwrap();
        Member { id, position: 0, segment: postcard::from_bytes(&stored).unwrap() }
    }

    #[test]
    fn it_chooses_as_a_walk_of_the_members_would() {
        let random = &mut StdRng::seed_from_u64(1);
        for round in 0..3000 {
            let members =
                (0..1 << (round % 8)).map(|born| any_member(random, born, f64::from(round % 3) / 9.0));
            let group = Group::new(None, members.collect());
            let (time, reaches) = (any_time(random), [(); 6].map(|()| any_time(random)));
            let reach = |id: SourceId| reaches[id.0 as usize];
            let keeps = |it: &Segment| it.meta.id.born.is_multiple_of(2);
            let is_wanted = |it: &Segment| {
                let has_lines = it.meta.sources.iter().any(|id| reach(*id).overlaps(it.meta.time));
                it.meta.time.overlaps(time) && if it.damaged.is_some() { keeps(it) } else { has_lines }
            };
            let (selected, walked) = (group.select(time, reach, keeps), group.only(is_wanted));
            assert!(selected.is_same(&walked) && selected.time == walked.time, "{round}");

            let rest = any_time(random);
            for (source, hull) in selected.times_of_sources(rest) {
                let holders =
                    walked.only(|it| it.meta.sources.contains(&source) && it.meta.time.overlaps(rest));
                assert_eq!(hull, holders.time, "{round}");
            }
        }
    }
}

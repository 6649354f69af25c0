//! The merge policy, on records alone: properties, and a year at 30 TB and 2 million files a day.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_catalog::{FIFTH, SIXTH};
use spoor_model::{ObjectId, SegmentId, SegmentMeta, SourceId, TimeRange, Timestamp};
use spoor_segment::MAX_BLOCKS;
use spoor_store::StorageClass;
use spoor_upkeep::cold_storage::{ClassRecord, Setting, Standing};
use spoor_upkeep::policy::{Bounds, Candidate, Merge, Policy};
use spoor_upkeep::router_policy::{Built, RouterPolicy, Routing};

const DAY: i64 = 86_400;
const NOW: Timestamp = Timestamp::from_seconds(1000 * DAY);

fn segment(id: u64, from: i64, to: i64, log_bytes: u64, level: u8) -> SegmentMeta {
    let id = ObjectId { born: id, random: id.wrapping_mul(0x9e37_79b9_7f4a_7c15) };
    SegmentMeta {
        id,
        objects: Vec::new(),
        time: TimeRange { from: Timestamp::from_seconds(from), to: Timestamp::from_seconds(to) },
        sources: vec![SourceId(0)],
        files: 8,
        blocks: 1,
        records: 1,
        log_bytes,
        compressed_bytes: log_bytes / 8,
        index_bytes: log_bytes * 3 / 100,
        level,
        layout: Vec::new(),
    }
}

fn plan(segments: &[SegmentMeta], hidden_files: usize, retained_from: Timestamp) -> Vec<Merge> {
    let added_at = NOW.minus(Duration::from_secs(60));
    let candidates: Vec<_> = segments
        .iter()
        .map(|meta| Candidate { meta, hidden_files, added_at, is_cold: false, is_internal: false })
        .collect();
    Policy::default().plan(&candidates, true, |_| retained_from, NOW)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn merges_share_no_input_and_ignore_the_order_of_records(
        shapes in prop::collection::vec((0..400 * DAY, 10..42u32, 0..5u8), 0..400),
    ) {
        let mut segments: Vec<_> =
            shapes.iter().zip(0..).map(|(&(time, bits, level), id)| segment(id, time, time + 60, 1 << bits, level)).collect();
        let merges = plan(&segments, 0, Timestamp::MIN);
        let inputs: Vec<_> = merges.iter().flat_map(|merge| &merge.inputs).collect();
        prop_assert_eq!(inputs.len(), inputs.iter().collect::<BTreeSet<_>>().len());
        prop_assert!(merges.iter().all(|merge| (3..=128).contains(&merge.inputs.len())));
        segments.reverse();
        prop_assert_eq!(merges, plan(&segments, 0, Timestamp::MIN));
    }
}

#[test]
fn a_backfill_is_not_merged_with_today() {
    let start = |id: u64| if id.is_multiple_of(2) { 100 * DAY } else { 999 * DAY };
    let segments: Vec<_> = (0..80).map(|id| segment(id, start(id), start(id) + 60, 1000, 0)).collect();
    let merges = plan(&segments, 0, Timestamp::MIN);
    assert_eq!(merges.len(), 2);
    assert!(merges.iter().all(|merge| merge.inputs.iter().all(|id| id.born % 2 == merge.inputs[0].born % 2)));
}

#[test]
fn a_year_that_is_declared_finished_is_left_alone_beside_today() {
    let start = |id: u64| if id.is_multiple_of(2) { 100 * DAY } else { 999 * DAY };
    let segments: Vec<_> = (0..80).map(|id| segment(id, start(id), start(id) + 60, 1000, 0)).collect();
    let added_at = NOW.minus(Duration::from_secs(60));
    let candidate = |meta| Candidate { meta, hidden_files: 0, added_at, is_cold: false, is_internal: false };
    let policy = Policy { finished_before: Timestamp::from_seconds(500 * DAY), ..Policy::default() };
    let merges = policy.plan(&Vec::from_iter(segments.iter().map(candidate)), true, |_| Timestamp::MIN, NOW);
    assert!(merges.len() == 1 && merges[0].inputs.iter().all(|id| id.born % 2 == 1));
}

#[test]
fn strays_gather_with_each_other_and_stretch_nothing() {
    let kinds = [(999 * DAY, 0), (0, SegmentMeta::STRAYS), (40_000 * DAY, SegmentMeta::STRAYS)];
    for count in [9, 300] {
        let of_kind = |id: u64| {
            let (time, level) = kinds[id as usize % 3];
            let time = time + if level == 0 { 0 } else { id as i64 * 3 * DAY };
            segment(id, time, time + 60, 1000, level)
        };
        let merges = plan(&Vec::from_iter((0..count).map(of_kind)), 0, Timestamp::MIN);
        assert_eq!(merges.len(), 3);
        for Merge { inputs, level, .. } in merges {
            let kind = inputs[0].born % 3;
            assert!(inputs.len() as u64 == count / 3 && inputs.iter().all(|id| id.born % 3 == kind));
            assert_eq!(level & SegmentMeta::STRAYS, kinds[kind as usize].1);
        }
    }
}

#[test]
fn copies_climb_the_same_tiers_but_only_with_each_other() {
    for count in [8, 80] {
        let of_kind =
            |id: u64| segment(id, 999 * DAY, 999 * DAY + 60, 1000, id as u8 % 2 * SegmentMeta::COPIES);
        let merges = plan(&Vec::from_iter((0..count).map(of_kind)), 0, Timestamp::MIN);
        assert_eq!(Vec::from_iter(merges.iter().map(|merge| merge.level)), [1, 1 | SegmentMeta::COPIES]);
        for (Merge { inputs, .. }, kind) in merges.iter().zip(0..) {
            assert!(inputs.len() as u64 == count / 2 && inputs.iter().all(|id| id.born % 2 == kind));
        }
    }
}

#[test]
fn segments_with_different_rules_for_terms_are_merged_apart() {
    let of_format = |id: u64| SegmentMeta { layout: vec![1 + id as u8 % 3], ..segment(id, 0, 60, 1000, 0) };
    for count in [9, 120] {
        let merges = plan(&Vec::from_iter((0..count).map(of_format)), 0, Timestamp::MIN);
        let formats = |merge: &Merge| {
            Vec::from_iter(BTreeSet::from_iter(merge.inputs.iter().map(|id| 1 + id.born % 3)))
        };
        assert_eq!(Vec::from_iter(merges.iter().map(formats)), [vec![3], vec![1, 2]]);
    }
}

#[test]
fn a_quiet_small_index_is_folded_but_a_large_segment_is_not_rewritten_for_crumbs() {
    let sizes = [20 << 30, 1 << 20, 1 << 20, 2 << 20];
    let segments: Vec<_> = sizes.iter().zip(0..).map(|(&bytes, id)| segment(id, 0, DAY, bytes, 1)).collect();
    let merges = plan(&segments, 0, Timestamp::MIN);
    assert_eq!(merges[0].inputs, [segments[1].id, segments[2].id, segments[3].id]);
}

#[test]
fn a_burst_is_merged_once_when_it_ends_but_a_trickle_or_a_long_flood_does_not_wait() {
    let plan = |log_bytes: u64, landed_over: u64, quiet_for: u64| {
        let segments: Vec<_> =
            (0..100).map(|id| segment(id, id as i64 * DAY, (id as i64 + 1) * DAY, log_bytes, 0)).collect();
        let added_at = |id: u64| NOW.minus(Duration::from_secs(quiet_for + landed_over * id / 99));
        let candidates: Vec<_> = segments
            .iter()
            .map(|meta| Candidate {
                meta,
                hidden_files: 0,
                added_at: added_at(meta.id.born),
                is_cold: false,
                is_internal: false,
            })
            .collect();
        let merges = Policy::default().plan(&candidates, true, |_| Timestamp::MIN, NOW);
        merges.iter().map(|merge| merge.inputs.len()).collect::<Vec<_>>()
    };
    assert_eq!(plan(300 << 20, 10, 0), [0; 0]);
    assert_eq!(plan(300 << 20, 10, 5), [100]);
    assert_eq!(plan(300 << 20, 200, 0).len(), 1);
    assert_eq!(plan(1 << 20, 10, 0).len(), 1);
}

#[test]
fn a_few_more_segments_than_one_merge_takes_end_as_one_and_little_is_written_twice() {
    let mut segments: Vec<_> =
        (0..130).map(|id| segment(id, 0, id as i64 * DAY, (60 + id) << 20, 0)).collect();
    assert_eq!(plan(&segments, 0, Timestamp::MIN)[0].inputs, [0, 1, 2].map(|at| segments[at].id));
    segments.splice(..3, [segment(130, 0, 2 * DAY, 183 << 20, 1)]);
    assert_eq!(plan(&segments, 0, Timestamp::MIN)[0].inputs.len(), 128);
}

#[test]
fn no_merge_has_more_blocks_than_a_segment_holds() {
    for count in [10, 40, 200] {
        let of_tiny_files = |id| SegmentMeta { blocks: MAX_BLOCKS / 8, ..segment(id, 0, 60, 6 << 30, 1) };
        let merges = plan(&Vec::from_iter((0..count).map(of_tiny_files)), 0, Timestamp::MIN);
        assert!(!merges.is_empty() && merges.iter().all(|merge| merge.inputs.len() <= 8));
    }
}

#[test]
fn in_a_large_index_fresh_segments_do_not_wait_by_the_hundred() {
    let fresh = (0..40).map(|id| segment(id, 0, 60, 100 << 20, 0));
    let segments: Vec<_> = fresh.chain([segment(40, 0, 60, 3 << 40, 4)]).collect();
    let merges = |segments: &[SegmentMeta]| {
        let candidates = segments.iter().map(|meta| Candidate {
            meta,
            hidden_files: 0,
            added_at: NOW,
            is_cold: false,
            is_internal: false,
        });
        Policy::default().plan(&Vec::from_iter(candidates), true, |_| Timestamp::MIN, NOW).len()
    };
    assert_eq!((merges(&segments[..40]), merges(&segments)), (0, 1));
}

#[test]
fn the_audit_log_is_merged_apart() {
    let segments: Vec<_> = (0..80).map(|id| segment(id, 0, 60, 1000, 0)).collect();
    let candidates = segments.iter().map(|meta| Candidate {
        meta,
        hidden_files: 0,
        added_at: NOW,
        is_cold: false,
        is_internal: meta.id.born % 2 == 1,
    });
    let merges = Policy::default().plan(&Vec::from_iter(candidates), true, |_| Timestamp::MIN, NOW);
    let parities =
        |merge: &Merge| Vec::from_iter(BTreeSet::from_iter(merge.inputs.iter().map(|id| id.born % 2)));
    assert_eq!(Vec::from_iter(merges.iter().map(parities)), [[0], [1]]);
}

#[test]
fn waste_is_reclaimed_once() {
    let segments = [segment(1, 0, 999 * DAY, 1 << 30, 2)];
    assert_eq!(plan(&segments, 1, Timestamp::MIN), []);
    assert_eq!(plan(&segments, 2, Timestamp::MIN).len(), 1);
    assert_eq!(plan(&segments, 0, Timestamp::MAX).len(), 1);
    // It was just written, so rewriting it again would drop nothing.
    assert_eq!(plan(&segments, 0, Timestamp::from_seconds(600 * DAY)), []);
}

fn route(segments: &[SegmentMeta], routers: &[Built], age_seconds: u64) -> Vec<Routing> {
    route_in(FIFTH, segments, routers, age_seconds)
}

fn route_in(format: u16, segments: &[SegmentMeta], routers: &[Built], age_seconds: u64) -> Vec<Routing> {
    let added_at = NOW.minus(Duration::from_secs(age_seconds));
    let candidates: Vec<_> = segments
        .iter()
        .map(|meta| Candidate { meta, hidden_files: 0, added_at, is_cold: false, is_internal: false })
        .collect();
    RouterPolicy::default().plan(format, &candidates, routers, |_| false, NOW)
}

#[test]
fn segments_are_routed_once_they_are_many_and_settled_and_each_generation_apart() {
    let of_format =
        |id: u64| SegmentMeta { layout: vec![2 + id as u8 % 2], ..segment(id, 0, 60, 1 << 30, 1) };
    let segments: Vec<_> = (0..16).map(of_format).collect();
    let parities =
        |routing: &Routing| BTreeSet::from_iter(routing.members.iter().map(|id| id.born % 2)).len();
    for format in [FIFTH, SIXTH] {
        assert_eq!(route_in(format, &segments, &[], 1), []);
        assert_eq!(route_in(format, &segments[..14], &[], 60), []);
        assert_eq!(Vec::from_iter(route_in(format, &segments, &[], 60).iter().map(parities)), [1, 1]);
    }
}

#[test]
fn a_year_that_was_never_routed_is_routed_in_one_pass() {
    let segments: Vec<_> = (0..3800).map(|id| segment(id, 0, id as i64 * 8000, 2900 << 30, 4)).collect();
    let routings = route(&segments, &[], 60);
    assert_eq!((routings.len(), routings.iter().map(|it| it.members.len()).sum()), (8, 3800));
}

#[test]
fn a_router_is_built_again_when_most_of_it_has_expired_and_dropped_with_its_last_members() {
    let segments: Vec<_> = (0..100).map(|id| segment(id, 0, 60, 1 << 40, 4)).collect();
    let members: Vec<_> = segments.iter().map(|meta| meta.id).collect();
    for format in [FIFTH, SIXTH] {
        let (id, is_wide) = (ObjectId { born: 0, random: 7 }, format == SIXTH);
        let router = Built { id, members: &members, log_bytes: 100 << 40, is_wide };
        let replaced_by = |members: &[SegmentId]| {
            vec![Routing { members: members.to_vec(), replaces: vec![id], only_mends: false }]
        };
        assert_eq!(route_in(format, &segments[70..], &[router], 60), []);
        assert_eq!(route_in(format, &segments[80..], &[router], 60), replaced_by(&members[80..]));
        assert_eq!(route_in(format, &segments[99..], &[router], 60), replaced_by(&[]));
    }
}

#[test]
fn an_estates_narrow_routers_become_a_few_wide_ones_one_at_a_time_and_each_member_is_read_once() {
    let segments = Vec::from_iter((0..38_000).map(|id| segment(id, 0, id as i64 * 2500, 2900 << 30, 4)));
    let ids = Vec::from_iter(segments.iter().map(|meta| meta.id));
    // The last were never routed.
    let narrow =
        ids[..36_000].chunks(500).zip(0..).map(|(members, random)| (random, (members.to_vec(), false)));
    let (mut routers, mut read, mut written) = (BTreeMap::from_iter(narrow), 0, 0);
    for random in 100.. {
        let built = Vec::from_iter(routers.iter().map(|(&random, &(ref members, is_wide))| Built {
            id: ObjectId { born: 0, random },
            log_bytes: members.len() as u64 * (2900 << 30),
            members,
            is_wide,
        }));
        let routings = route_in(SIXTH, &segments, &built, 60);
        let Some(Routing { members, replaces, .. }) = routings.first() else { break };
        assert!(routings.iter().filter(|it| it.members.len() > 250).count() <= 1);
        let replaced = replaces.iter().map(|id| routers.remove(&id.random).unwrap());
        let unread = members.len() - replaced.filter(|it| it.1).map(|it| it.0.len()).sum::<usize>();
        assert!(unread <= 1024 && members.len() <= 38_000 / 6);
        (read, written) = (read + unread, written + members.len());
        routers.insert(random, (members.clone(), true));
    }
    assert!(routers.values().all(|(_, is_wide)| *is_wide) && routers.len() <= 8, "{}", routers.len());
    assert!(read == 38_000 && written <= 3 * 38_000, "{read} {written}");
}

const STEP_SECONDS: i64 = 20;
const FILE_BYTES: u64 = 15_000_000;
const FILES_PER_SECOND: f64 = 2e6 / DAY as f64;
/// Index bytes that the cluster's merge tasks get through; four cores' worth in each lane.
const MERGE_BYTES_PER_SECOND: u64 = 200_000_000;
const MERGE_TASKS: u64 = 56;
/// 7 were measured.
const LAYOUT_BYTES_PER_OBJECT: usize = 8;

const FORMATS: [u16; 2] = [FIFTH, SIXTH];

struct Simulated {
    meta: SegmentMeta,
    added_at: Timestamp,
    rewrites: u8,
}

#[derive(Default)]
struct Year {
    open: BTreeMap<SegmentId, Simulated>,
    /// Kept apart only because showing them to the policy at every step would make the test slow.
    finished: Vec<Simulated>,
    ids: u64,
    bytes_landed: u64,
    bytes_rewritten: u64,
    /// Under each of [`FORMATS`]: the members of each, and their size.
    routers: [BTreeMap<ObjectId, (Vec<SegmentId>, u64)>; 2],
}

impl Year {
    fn add(&mut self, from: i64, to: i64, log_bytes: u64, level: u8, rewrites: u8, now: i64) {
        self.ids += 1;
        let segment = Simulated {
            meta: segment(self.ids, from, to, log_bytes, level),
            added_at: Timestamp::from_seconds(now),
            rewrites,
        };
        if level == 4 || log_bytes >= Policy::default().tier_bytes[3] {
            self.finished.push(segment);
        } else {
            self.open.insert(segment.meta.id, segment);
        }
    }

    /// Files of uneven size land, a few to a segment, some of them hours late.
    fn land(&mut self, random: &mut StdRng, files: f64, file_bytes: u64, event_time: i64, now: i64) {
        let mut files = files as u64;
        while files > 0 {
            let taken = random.random_range(1..=46).min(files);
            let bytes =
                (taken as f64 * file_bytes as f64 * 3.0 * random.random::<f64>().powi(2)) as u64 + 1000;
            let late = if random.random_ratio(1, 200) { random.random_range(0..6 * 3600) } else { 0 };
            self.add(event_time - late - 300, event_time - late, bytes, 0, 0, now);
            self.bytes_landed += bytes;
            files -= taken;
        }
    }

    /// Builds the routers that are due, and gives the lookups of a hunt just before.
    fn route(&mut self, format: u16, now: i64) -> usize {
        let (routers, is_wide) = (&mut self.routers[usize::from(format - FIFTH)], format == SIXTH);
        let live = || self.finished.iter().chain(self.open.values());
        let candidates: Vec<_> = live()
            .map(|it| Candidate {
                meta: &it.meta,
                hidden_files: 0,
                added_at: it.added_at,
                is_cold: false,
                is_internal: false,
            })
            .collect();
        let built: Vec<_> = routers
            .iter()
            .map(|(&id, (members, log_bytes))| Built { id, members, log_bytes: *log_bytes, is_wide })
            .collect();
        let sizes: HashMap<_, _> = live().map(|it| (it.meta.id, it.meta.log_bytes)).collect();
        let live_members = |router: &Built| router.members.iter().filter(|id| sizes.contains_key(id)).count();
        let lookups =
            sizes.len() - built.iter().map(|router| live_members(router).saturating_sub(1)).sum::<usize>();
        for routing in
            RouterPolicy::default().plan(format, &candidates, &built, |_| false, Timestamp::from_seconds(now))
        {
            routers.retain(|id, _| !routing.replaces.contains(id));
            let bytes = routing.members.iter().map(|id| sizes[id]).sum();
            self.ids += 1;
            if bytes > 0 {
                routers.insert(ObjectId { born: self.ids, random: 0 }, (routing.members, bytes));
            }
        }
        lookups
    }

    /// Spends each lane's credit on the policy's merges, in its order. Returns the segments left waiting.
    fn merge(&mut self, credit: &mut [u64; 2], now: i64) -> usize {
        let candidates: Vec<_> = self
            .open
            .values()
            .map(|open| Candidate {
                meta: &open.meta,
                hidden_files: 0,
                added_at: open.added_at,
                is_cold: false,
                is_internal: false,
            })
            .collect();
        let merges =
            Policy::default().plan(&candidates, false, |_| Timestamp::MIN, Timestamp::from_seconds(now));
        let mut waiting = [0, 0];
        for merge in merges {
            let lane = usize::from(merge.level > 2);
            if waiting[lane] > 0 || credit[lane] < merge.index_bytes {
                waiting[lane] += merge.inputs.len();
                continue;
            }
            credit[lane] -= merge.index_bytes;
            let inputs: Vec<_> = merge.inputs.iter().map(|id| self.open.remove(id).unwrap()).collect();
            let time = inputs.iter().fold(TimeRange::EMPTY, |time, input| time.hull(input.meta.time));
            let bytes = inputs.iter().map(|input| input.meta.log_bytes).sum();
            let rewrites = inputs.iter().map(|input| input.rewrites).max().unwrap() + 1;
            self.bytes_rewritten += bytes;
            self.add(time.from.seconds(), time.to.seconds(), bytes, merge.level, rewrites, now);
        }
        for lane in 0..2 {
            credit[lane] =
                credit[lane] * u64::from(waiting[lane] > 0) + MERGE_BYTES_PER_SECOND * STEP_SECONDS as u64;
        }
        waiting.iter().sum()
    }
}

#[test]
fn a_year_with_bursts_an_outage_and_a_backfill_stays_within_bounds() {
    let (mut year, mut random, mut credit) = (Year::default(), StdRng::seed_from_u64(1), [0; 2]);
    let (outage, backfill) = (100 * DAY..101 * DAY, 200 * DAY..210 * DAY);
    let (mut drained_at, mut live_max, mut live_after_outage) = (None, 0, 0);
    let (mut lookups, mut wide_routers_max) = (Vec::new(), 0);
    for now in (0..365 * DAY).step_by(STEP_SECONDS as usize) {
        let files = FILES_PER_SECOND * STEP_SECONDS as f64;
        // For an hour each week, ten times the files and three times the bytes.
        let (files_now, file_bytes) =
            if now % (7 * DAY) < 3600 { (files * 10.0, FILE_BYTES * 3 / 10) } else { (files, FILE_BYTES) };
        year.land(&mut random, files_now, file_bytes, now, now);
        if backfill.contains(&now) {
            year.land(&mut random, files, FILE_BYTES, now - 300 * DAY, now);
        }
        if outage.contains(&now) {
            live_after_outage = year.open.len() + year.finished.len();
            continue;
        }
        let waiting = year.merge(&mut credit, now);
        // Routing at every step would make the test slow, so that is done for a few steps of each day.
        if now % DAY < 100 {
            let before = FORMATS.map(|format| year.route(format, now));
            lookups.extend((now % DAY >= 60 && waiting == 0).then_some(before));
            if now % DAY >= 60 && waiting == 0 {
                wide_routers_max = wide_routers_max.max(year.routers[1].len());
            }
        }
        if now >= outage.end && waiting == 0 {
            drained_at.get_or_insert(now);
        }
        if now < outage.start || drained_at.is_some() {
            live_max = live_max.max(year.open.len() + year.finished.len());
        }
    }

    // Every segment is counted as a final one, as `examples/large.rs` of `spoor-segment` measures it: all 200
    // sources, an object for each 240 MiB, a run of names for each task, and the layout.
    let full = |segment: &Simulated| {
        let objects = 16 + segment.meta.index_bytes / (240 << 20);
        let name = |at: u64| ObjectId {
            born: 1 << 30,
            random: (1 << 63) + ((at * MERGE_TASKS / objects) << 32) + at,
        };
        SegmentMeta {
            sources: (0..200).map(SourceId).collect(),
            objects: (0..objects).map(name).collect(),
            layout: vec![0; LAYOUT_BYTES_PER_OBJECT * objects as usize],
            ..segment.meta.clone()
        }
    };
    let live = || year.finished.iter().chain(year.open.values());
    let map_bytes: usize = live().map(|segment| postcard::to_stdvec(&full(segment)).unwrap().len()).sum();
    let rewrites_max = live().map(|segment| segment.rewrites).max().unwrap();
    let drain_hours = (drained_at.unwrap() - outage.end) as f64 / 3600.0;
    let week = TimeRange { from: Timestamp::from_seconds(203 * DAY), to: Timestamp::from_seconds(210 * DAY) };
    let in_week = live().filter(|segment| segment.meta.time.overlaps(week)).count();
    println!(
        "{:.1} PB; at most {live_max} live segments ({live_after_outage} as the outage ends, drained in {drain_hours:.1} h); \
         map {:.1} MB; rewrites {:.2} on average, {rewrites_max} at most; a week touches {in_week}",
        year.bytes_landed as f64 / 1e15,
        map_bytes as f64 / 1e6,
        year.bytes_rewritten as f64 / year.bytes_landed as f64,
    );
    for at in 0..FORMATS.len() {
        lookups.sort_unstable_by_key(|it| it[at]);
        let [median, greatest] = [lookups.len() / 2, lookups.len() - 1].map(|rank| lookups[rank][at]);
        println!(
            "format {}: a hunt makes {median} lookups at the median and {greatest} at most",
            FORMATS[at]
        );
        assert!(greatest <= 100);
    }
    // The other lookups are mostly segments too young to be routed.
    println!("at most {wide_routers_max} wide routers");
    assert!(wide_routers_max <= 20);
    assert!(year.bytes_landed >= 11_000_000_000_000_000);
    assert_eq!(live().map(|segment| segment.meta.log_bytes).sum::<u64>(), year.bytes_landed);
    assert!(live_max <= 5000);
    assert!(map_bytes < 20_000_000);
    assert!(rewrites_max <= 4);
    assert!(drain_hours < 24.0);
    assert!(in_week < 120);
}

#[test]
fn hidden_files_stay_bounded_when_each_final_segment_has_too_few_to_count_as_waste() {
    let last = |id: u64| SegmentMeta {
        files: 200_000,
        ..segment(id, id as i64 * DAY, id as i64 * DAY + 1, 3 << 40, 4)
    };
    let segments: Vec<_> = (0..300).map(last).collect();
    assert_eq!(plan(&segments, 3_000, Timestamp::MIN), []);
    let left = segments.len() - plan(&segments, 10_000, Timestamp::MIN).len();
    assert_eq!(left, spoor_catalog::Segment::HIDDEN_FILES_IN_ALL / 10_000);
}

fn old_candidate(meta: &SegmentMeta, hidden_files: usize, is_cold: bool) -> Candidate<'_> {
    Candidate { meta, hidden_files, added_at: meta.time.to, is_internal: false, is_cold }
}

/// Of two sources, over day 100.
fn old_segment(level: u8) -> SegmentMeta {
    SegmentMeta {
        sources: vec![SourceId(0), SourceId(1)],
        ..segment(1, 100 * DAY, 101 * DAY, 1 << 30, level)
    }
}

/// Each source keeps its lines from that hour of day 100 on.
fn bounds(hours: [i64; 2]) -> impl Fn(SourceId) -> Timestamp {
    move |SourceId(source)| Timestamp::from_seconds(100 * DAY + hours[source as usize] * 3_600)
}

#[test]
fn a_cold_segment_is_not_read_for_a_rewrite_just_before_all_of_it_goes() {
    const LONG_AGO: i64 = -2_000;
    let meta = old_segment(4);
    for (hours, hidden_files, if_hot, if_cold) in [
        ([12, 12], 0, true, false),
        ([24, 23], 0, true, false),
        ([24, 24], 0, true, true),
        // Expired lines are not kept for the sake of a source with a far longer retention.
        ([24, LONG_AGO], 0, true, true),
        ([LONG_AGO; 2], 7, true, false),
        ([LONG_AGO; 2], 8, true, true),
    ] {
        let is_rewritten = [false, true].map(|is_cold| {
            let candidates = [old_candidate(&meta, hidden_files, is_cold)];
            !Policy::default().plan(&candidates, true, bounds(hours), NOW).is_empty()
        });
        assert_eq!(is_rewritten, [if_hot, if_cold], "{hours:?}, {hidden_files} hidden");
    }
}

#[test]
fn a_segment_is_left_alone_only_if_it_is_final_and_outlasts_a_cold_class_s_least_charge() {
    for (level, days_left, expected) in [(4, 22, true), (3, 22, false), (4, 20, false)] {
        let meta = old_segment(level);
        let is_left = Policy::default().leaves_alone(
            &old_candidate(&meta, 0, false),
            bounds([-24 * days_left; 2]),
            NOW,
        );
        assert_eq!(is_left, expected, "level {level}, {days_left} days");
    }
}

#[test]
fn a_segment_waits_for_its_router_for_as_long_again() {
    let is_time =
        |days: u64, is_routed| Setting::default().is_time(Duration::from_hours(24 * days), is_routed);
    assert_eq!([6, 7].map(|days| is_time(days, true)), [false, true]);
    assert_eq!([13, 14].map(|days| is_time(days, false)), [false, true]);
}

#[test]
fn a_change_of_class_waits_for_the_least_time_if_it_is_to_a_colder_one_and_spares_what_expires_soon() {
    let classes = [StorageClass::new("hot", 0), StorageClass::new("cool", 30), StorageClass::new("cold", 90)];
    for (days_in_cool, is_finished, expires_soon, expected) in [
        (1, true, false, [true, false, false]),
        (30, true, false, [true, false, true]),
        (30, false, false, [true, false, false]),
        (30, false, true, [false; 3]),
    ] {
        let since = NOW.minus(Duration::from_hours(24 * days_in_cool));
        let record =
            Some(ClassRecord { class: "cool".into(), since, bytes: 1, fingerprint: 0, is_moving: false });
        let standing = Standing { record, is_finished, expires_soon, has_new_objects: false };
        assert_eq!(classes.map(|wanted| standing.is_due(&classes, wanted, NOW)), expected, "{standing:?}");
    }
}

#[test]
fn a_router_has_stopped_growing_once_it_has_no_room_for_a_later_one() {
    let stopped = |terabytes: &[u64], estate_terabytes: u64| {
        let routers = (0..).zip(terabytes).map(|(day, it)| (it << 40, Timestamp::from_seconds(day * DAY)));
        RouterPolicy::default().have_stopped_growing(&Vec::from_iter(routers), estate_terabytes << 40)
    };
    assert_eq!(stopped(&[1_100, 1_300, 1_100, 200, 20], 4_000), [true, true, false, false, false]);
    assert_eq!(stopped(&[1_300], 1_300), [true]);
    assert_eq!(stopped(&[16_000, 1_300], 100_000), [true, false]);
}

#[test]
fn settled_segments_are_passed_over_and_change_no_plan() {
    let (policy, mut random) = (Policy::default(), StdRng::seed_from_u64(1));
    let (mut passed_over, mut merges) = (0, 0);
    for _ in 0..300 {
        let expiring = [0.0, 0.01, 0.5][random.random_range(0..3)];
        let bound = |id| match random.random_bool(expiring) {
            true => random
                .random_bool(0.7)
                .then(|| (id, Timestamp::from_seconds(random.random_range(0..999) * DAY))),
            false => Some((id, Timestamp::MIN)),
        };
        let known = BTreeMap::from_iter((1..=100).map(SourceId).filter_map(bound));
        let segments = Vec::from_iter((0..random.random_range(0..80)).map(|id| {
            let (from, share) = (random.random_range(0..990) * DAY, [0.02, 0.9][random.random_range(0..2)]);
            let level =
                [0, 1, 4, 4, 4, 4 | SegmentMeta::STRAYS, 4 | SegmentMeta::COPIES][random.random_range(0..7)];
            let sources = (1..=random.random_range(100..=101)).map(SourceId).collect::<Vec<_>>();
            let sources = sources.into_iter().filter(|_| random.random_bool(share)).collect();
            SegmentMeta { sources, ..segment(id, from, from + DAY, 1 << random.random_range(20..43), level) }
        }));
        let all = Vec::from_iter(segments.iter().map(|meta| Candidate {
            meta,
            hidden_files: if random.random_bool(0.05) { 3 } else { 0 },
            added_at: NOW.minus(Duration::from_secs(1 << random.random_range(0..30))),
            is_internal: random.random_bool(0.1),
            is_cold: random.random_bool(0.2),
        }));
        let bounds = Bounds::new(known.clone());
        let some = policy.without_settled(all.clone(), &bounds, NOW);
        let plan = policy.plan(&all, true, |id| known.get(&id).copied().unwrap_or(Timestamp::MAX), NOW);
        assert_eq!(policy.plan(&some, true, |id| bounds.of(id), NOW), plan);
        (passed_over, merges) = (passed_over + all.len() - some.len(), merges + plan.len());
    }
    assert!(passed_over > 1_000 && merges > 1_000, "{passed_over}, {merges}");
}

#[test]
#[ignore = "it times a plan for journal/catalog-cpu.md, and needs 400 MB"]
fn planning_the_large_estate() {
    let sources = Vec::from_iter((1..=2_000).map(SourceId));
    let finished = |id: i64| segment(id as u64, id * 1_800, id * 1_800 + 1_800, 3 << 40, 4);
    let segments =
        Vec::from_iter((0..46_000).map(|id| SegmentMeta { sources: sources.clone(), ..finished(id) }));
    let all = Vec::from_iter(segments.iter().map(|meta| Candidate {
        meta,
        hidden_files: 0,
        added_at: meta.time.to,
        is_internal: false,
        is_cold: false,
    }));
    for (short_lived, policy) in [0, 200].map(|count| (count, Policy::default())) {
        let bound = |id: SourceId| Timestamp::from_seconds(if id.0 <= short_lived { 900 * DAY } else { -1 });
        let known = BTreeMap::from_iter(sources.iter().map(|id| (*id, bound(*id))));
        let began = std::time::Instant::now();
        let plan = policy.plan(&all, true, |id| known[&id], NOW);
        let (before, bounds) = (began.elapsed(), Bounds::new(known));
        let some = policy.without_settled(all.clone(), &bounds, NOW);
        assert_eq!(policy.plan(&some, true, |id| bounds.of(id), NOW), plan);
        println!("{short_lived} short-lived sources: {before:?}, then {:?}", began.elapsed() - before);
    }
}

//! Counts the lookups of a hunt at the peak, at sizes that no test machine holds.
//!
//! The real policies run on records alone, on simulated time, and their merges and routers take as long as real ones.
//! Logs land at a third of the peak, and at the peak for a quarter of an hour each day, when lookups are counted.
//!
//! `cargo run --release -p spoor-upkeep --example lookups -- PETABYTES PEAK_MB_PER_SECOND SEGMENTS_PER_SECOND DAYS`, and
//! after those, to try other policies, `FORMAT MERGE_FAN_IN ROUTER_FAN_IN CLASS_RATIO SETTLING_SECONDS`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_catalog::SIXTH;
use spoor_model::{ObjectId, SegmentId, SegmentMeta, SourceId, TimeRange, Timestamp};
use spoor_upkeep::policy::{Candidate, Merge, Policy};
use spoor_upkeep::router_policy::{Built, RouterPolicy, Routing};

const DAY: f64 = 86_400.0;
const PEAK_SECONDS: f64 = 900.0;
const INDEX_SHARE: f64 = 0.03;
const KEY_SHARE: f64 = 0.014;
/// Of one task, at S3's latency.
const MERGE_BYTES_PER_SECOND: f64 = 20e6;
const KEY_BYTES_PER_SECOND: f64 = 60e6;
/// The default of `spoor_search::Config::filter_bytes`.
const FILTERED_INDEX_BYTES_MAX: u64 = 128 << 20;

#[derive(Default)]
struct Index {
    format: u16,
    merging: Policy,
    routing: RouterPolicy,
    ids: u64,
    /// With the second of its commit.
    segments: BTreeMap<SegmentId, (SegmentMeta, f64)>,
    routers: BTreeMap<ObjectId, (Vec<SegmentId>, u64)>,
    /// Narrow ones that are final. They and their members are only counted.
    full_routers: usize,
    /// Each with the second at which it ends.
    merges: Vec<(Merge, f64)>,
    routings: Vec<(Routing, u64, f64)>,
    landed: f64,
    merged: f64,
    routed: f64,
}

fn at(second: f64) -> Timestamp {
    Timestamp((second * 1e9) as i64)
}

impl Index {
    fn id(&mut self) -> ObjectId {
        self.ids += 1;
        ObjectId { born: self.ids, random: 0 }
    }

    fn add(&mut self, time: TimeRange, log_bytes: u64, level: u8, now: f64) {
        let meta = SegmentMeta {
            id: self.id(),
            time,
            level,
            log_bytes,
            index_bytes: (log_bytes as f64 * INDEX_SHARE) as u64,
            sources: vec![SourceId(0)],
            objects: Vec::new(),
            layout: Vec::new(),
            compressed_bytes: 1,
            records: 1,
            blocks: 1,
            files: 1,
        };
        self.segments.insert(meta.id, (meta, now));
    }

    /// Wide routers of a sixth of the estate, each of two members that stand for thousands.
    fn add_earlier(&mut self, mut bytes: u64, estate_bytes: u64) {
        while bytes > 0 {
            let (size, second) = (bytes.min(estate_bytes / 6 * 15 / 16), -(bytes as f64) / 1e9);
            let members = [0.0, 1.0].map(|later| {
                self.add(TimeRange { from: at(second), to: at(second + later + 1.0) }, size / 2, 4, -DAY);
                ObjectId { born: self.ids, random: 0 }
            });
            let id = self.id();
            self.routers.insert(id, (members.into(), size));
            bytes -= size;
        }
    }

    /// One segment in 200 is up to six hours late.
    fn land(&mut self, random: &mut StdRng, segments: f64, mean_bytes: f64, now: f64, step: f64) {
        for _ in 0..(segments + random.random::<f64>()) as u64 {
            let bytes = mean_bytes * 3.0 * random.random::<f64>().powi(2);
            let end =
                now - if random.random_ratio(1, 200) { random.random_range(0.0..DAY / 4.0) } else { 0.0 };
            let committed = now - step * random.random::<f64>();
            self.add(TimeRange { from: at(end - 300.0), to: at(end) }, bytes as u64 + 1, 0, committed);
            self.landed += bytes;
        }
    }

    fn finish_work(&mut self, now: f64) {
        for (merge, end) in Vec::from_iter(self.merges.extract_if(.., |(_, end)| *end <= now)) {
            let inputs = Vec::from_iter(merge.inputs.iter().filter_map(|id| self.segments.remove(id)));
            let time = inputs.iter().fold(TimeRange::EMPTY, |time, (input, _)| time.hull(input.time));
            let bytes = inputs.iter().map(|(input, _)| input.log_bytes).sum();
            self.merged += bytes as f64;
            self.add(time, bytes, merge.level, end);
        }
        for (routing, bytes, _) in Vec::from_iter(self.routings.extract_if(.., |(.., end)| *end <= now)) {
            self.routers.retain(|id, _| !routing.replaces.contains(id));
            self.routed += bytes as f64;
            if self.format < SIXTH && (bytes >= self.routing.full_bytes || routing.members.len() > 512) {
                self.full_routers += 1;
                routing.members.iter().for_each(|id| _ = self.segments.remove(id));
            } else if bytes > 0 {
                let id = self.id();
                self.routers.insert(id, (routing.members, bytes));
            }
        }
    }

    fn start_work(&mut self, slots: f64, now: f64) {
        let segments = Vec::from_iter(self.segments.values().map(|(meta, added)| Candidate {
            added_at: at(*added),
            is_cold: false,
            is_internal: false,
            hidden_files: 0,
            meta,
        }));
        let busy = BTreeSet::from_iter(self.merges.iter().flat_map(|(merge, _)| merge.inputs.clone()));
        let free = Vec::from_iter(segments.iter().copied().filter(|it| !busy.contains(&it.meta.id)));
        for merge in self.merging.plan(&free, busy.is_empty(), |_| Timestamp::MIN, at(now)) {
            let bytes = merge.index_bytes as f64;
            let of_one_slot = (bytes / 12.0).clamp(48e6, 256e6).min(bytes).max(bytes / slots);
            self.merges.push((merge, now + 0.4 + of_one_slot / MERGE_BYTES_PER_SECOND));
        }
        let busy = self.routings.iter().flat_map(|(it, ..)| it.members.iter().chain(&it.replaces).copied());
        let busy = BTreeSet::from_iter(busy);
        let is_wide = self.format >= SIXTH;
        let built = self.routers.iter().map(|(&id, (members, bytes))| Built {
            id,
            members,
            log_bytes: *bytes,
            is_wide,
        });
        let built = Vec::from_iter(built);
        for routing in self.routing.plan(self.format, &segments, &built, |id| busy.contains(&id), at(now)) {
            let bytes: u64 = routing.members.iter().map(|id| self.segments[id].0.log_bytes).sum();
            let keys = bytes as f64 * KEY_SHARE;
            let of_one_slot = keys.min(768e6).max(2.0 * keys / slots);
            self.routings.push((routing, bytes, now + 0.4 + of_one_slot / KEY_BYTES_PER_SECOND));
        }
    }

    /// In the order of [`ROWS`].
    fn count(&self, now: f64) -> [usize; ROWS.len()] {
        let routed = BTreeSet::from_iter(self.routers.values().flat_map(|(members, _)| members));
        let loose = self.segments.values().filter(|(meta, _)| !routed.contains(&meta.id));
        let (small, large): (Vec<_>, Vec<_>) =
            loose.partition(|(meta, _)| meta.index_bytes <= FILTERED_INDEX_BYTES_MAX);
        let key_bytes = |meta: &SegmentMeta| meta.log_bytes as f64 * KEY_SHARE;
        let late =
            small.iter().filter(|(meta, added)| now < added + 0.1 + key_bytes(meta) / KEY_BYTES_PER_SECOND);
        let (late, rest) = (late.count(), self.full_routers + self.routers.len() + large.len());
        let filter_bytes = small.iter().map(|(meta, _)| key_bytes(meta) / 3.0).sum::<f64>() as usize;
        [
            self.full_routers + self.routers.len(),
            large.len(),
            small.len(),
            late,
            rest + small.len(),
            rest + late,
            filter_bytes / 1_000_000,
        ]
    }
}

const ROWS: [&str; 7] = [
    "routers",
    "large loose segments",
    "small loose segments",
    "  with no filter yet",
    "lookups without filters",
    "lookups with filters",
    "filters, MB",
];

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter_map(|it| it.parse::<f64>().ok()));
    let [petabytes, peak_megabytes, peak_segments, days, ref policies @ ..] = arguments[..] else {
        return eprintln!(
            "give PETABYTES PEAK_MB_PER_SECOND SEGMENTS_PER_SECOND DAYS, such as 11 1000 50 50"
        );
    };
    let (peak, mut random) = (peak_megabytes * 1e6, StdRng::seed_from_u64(1));
    let mut index = Index { format: SIXTH, ..Index::default() };
    if let [format, merge_fan_in, router_fan_in, class_ratio, settling] = *policies {
        (index.merging.fan_in, index.routing.fan_in) = (merge_fan_in as usize, router_fan_in as usize);
        (index.format, index.routing.class_ratio) = (format as u16, class_ratio as u64);
        index.routing.settling = Duration::from_secs_f64(settling);
    }
    let earlier = (petabytes * 1e15 - days * DAY * peak / 6.0) as u64;
    match index.format {
        SIXTH.. => index.add_earlier(earlier, (petabytes * 1e15) as u64),
        _ => index.full_routers = (earlier / index.routing.full_bytes) as usize,
    }
    let (mut now, mut counts) = (0.0, Vec::new());
    while now < days * DAY {
        let (step, share) = if now % DAY < PEAK_SECONDS { (0.5, 1.0) } else { (30.0, 1.0 / 3.0) };
        now += step;
        // Away from the peak, batches have time to fill.
        let mean_bytes = if share < 1.0 { 64e6 } else { peak / peak_segments };
        index.land(&mut random, peak * share * step / mean_bytes, mean_bytes, now, step);
        index.finish_work(now);
        if now > DAY && (PEAK_SECONDS / 3.0..PEAK_SECONDS).contains(&(now % DAY)) {
            counts.push(index.count(now));
        }
        index.start_work(peak_megabytes / 1000.0 * 24.0, now);
    }
    println!("{:25} {:>6} {:>6} {:>6}", "", "mean", "p99", "most");
    for (row, name) in ROWS.iter().enumerate() {
        let mut values = Vec::from_iter(counts.iter().map(|count| count[row]));
        values.sort_unstable();
        let mean = values.iter().sum::<usize>() as f64 / values.len() as f64;
        println!("{name:25} {mean:6.1} {:6} {:6}", values[values.len() * 99 / 100], values[values.len() - 1]);
    }
    let [merged, routed] = [index.merged, index.routed].map(|bytes| bytes / index.landed);
    println!("each byte is merged {merged:.2} times and routed {routed:.2} times");
}

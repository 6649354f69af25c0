//! The times of the matches that were dropped as repeats. They add no value to a window, but may be where it starts.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

/// A chunk is unpacked whole.
const TIMES_IN_A_CHUNK: usize = 512;

/// In order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RepeatTimes(Box<[Chunk]>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Chunk {
    first: Timestamp,
    last: Timestamp,
    /// Each step to the next time, and how often in a row it is taken (postcard).
    steps: Box<[u8]>,
}

impl Chunk {
    fn of(times: &[Timestamp]) -> Self {
        let steps = Vec::from_iter(times.windows(2).map(|pair| pair[1].0.abs_diff(pair[0].0)));
        let runs = Vec::from_iter(steps.chunk_by(u64::eq).map(|run| (run[0], run.len())));
        let steps = postcard::to_stdvec(&runs).expect("plain data always encodes").into();
        Self { first: times[0], last: times[times.len() - 1], steps }
    }

    fn times(&self) -> impl Iterator<Item = Timestamp> {
        let runs: Vec<(u64, usize)> = postcard::from_bytes(&self.steps).unwrap_or_default();
        let steps = runs.into_iter().flat_map(|(step, count)| std::iter::repeat_n(step, count));
        [0].into_iter().chain(steps).scan(self.first, |time, step| {
            time.0 = time.0.saturating_add_unsigned(step);
            Some(*time)
        })
    }
}

impl RepeatTimes {
    pub fn add(&mut self, mut times: Vec<Timestamp>) {
        times.sort_unstable();
        let (mut old, mut new) = (std::mem::take(&mut self.0).into_iter().peekable(), &times[..]);
        let mut chunks = Vec::new();
        while !new.is_empty() {
            let chunk = old.next();
            let own = old.peek().map_or(new.len(), |next| new.partition_point(|time| *time < next.first));
            if own == 0 {
                chunks.extend(chunk);
                continue;
            }
            let mut all = Vec::from_iter(chunk.iter().flat_map(Chunk::times));
            all.extend(new.split_off(..own).unwrap_or_default());
            all.sort();
            all.dedup();
            // In equal parts, or each late time would split a tiny chunk off a full one.
            chunks
                .extend(all.chunks(all.len().div_ceil(all.len().div_ceil(TIMES_IN_A_CHUNK))).map(Chunk::of));
        }
        self.0 = chunks.into_iter().chain(old).collect();
    }

    /// The first and last time of each, and its bytes.
    pub fn chunks(&self) -> impl Iterator<Item = (Timestamp, Timestamp, usize)> {
        self.0.iter().map(|chunk| (chunk.first, chunk.last, size_of::<Chunk>() + chunk.steps.len()))
    }

    pub fn split_before(&mut self, end: Timestamp) -> Self {
        let mut earlier = std::mem::take(&mut self.0).into_vec();
        self.0 = earlier.split_off(earlier.partition_point(|chunk| chunk.first < end)).into();
        Self(earlier.into())
    }

    pub fn join(&mut self, other: Self) {
        self.add(other.0.iter().flat_map(Chunk::times).collect());
    }

    pub fn first_from(&self, from: Timestamp) -> Option<Timestamp> {
        self.0.get(self.0.partition_point(|chunk| chunk.last < from))?.times().find(|time| *time >= from)
    }

    /// `is_needed` is asked for the first and last time of many at once.
    pub fn retain(&mut self, is_needed: impl Fn(Timestamp, Timestamp) -> bool) {
        self.0 = std::mem::take(&mut self.0).into_iter().filter(|it| is_needed(it.first, it.last)).collect();
    }

    pub fn bytes(&self) -> usize {
        self.chunks().map(|(.., bytes)| bytes).sum()
    }
}

#[test]
fn every_time_is_found_whatever_the_order_of_adding() {
    let (mut packed, mut plain) = (RepeatTimes::default(), std::collections::BTreeSet::new());
    for round in 0..40 {
        let times =
            Vec::from_iter((0..round * 9).map(|at| Timestamp((at * at + round * 7_919) % 9_001 - 500)));
        plain.extend(times.iter().copied());
        packed.add(times);
    }
    assert!(plain.len() > 4 * TIMES_IN_A_CHUNK && packed.bytes() < 3 * plain.len());
    for from in (-510..8_510).map(Timestamp) {
        assert_eq!(packed.first_from(from), plain.range(from..).next().copied());
    }
}

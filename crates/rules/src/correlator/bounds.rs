//! The most that a group's stored matches could add to a threshold, known without reading them.
//!
//! Nearly all groups of a crowd are far from their threshold. For those no page need come back, so a round costs the
//! same however many there are. A bound may be too high, which costs a read, but never too low.

use spoor_model::TimeRange;
use spoor_query::Comparison;

use super::event::Event;
use super::ranges::overlaps;
use crate::counting::{Counting, Measure, nearest_float};

/// A part of a threshold, rounded up.
pub type Part = u8;
pub const WHOLE: Part = Part::MAX;

/// The least measure that meets a rule. Zero if no bound can rule a window out.
#[derive(Clone, Copy)]
pub struct Threshold {
    least: f64,
    is_sum: bool,
}

impl Threshold {
    pub fn of(rule: &Counting) -> Self {
        let is_sum = rule.measure == Measure::Sum;
        let floors = rule.bounds.iter().filter(|_| rule.is_threshold()).map(|(comparison, bound)| {
            let is_exceeded = *comparison == Comparison::Greater && !is_sum && bound.is_integer();
            nearest_float(bound) + f64::from(is_exceeded)
        });
        Self { least: floors.fold(0.0, f64::max), is_sum }
    }

    pub fn part<'a>(self, events: impl Iterator<Item = &'a Event>) -> Part {
        if self.least < f64::MIN_POSITIVE {
            return WHOLE;
        }
        let most: f64 =
            events.map(|it| if self.is_sum { f64::from_bits(it.value).max(0.0) } else { 1.0 }).sum();
        // The margin is far above what doubles lose in such a sum.
        (most / self.least * f64::from(WHOLE) * 1.000_001).ceil() as Part
    }
}

/// Which groups a page has, in five bytes a piece.
#[derive(Debug)]
pub struct Keys {
    /// The upper half of each, sorted.
    hashes: Box<[u32]>,
    parts: Box<[Part]>,
    /// Where each equal range of hashes starts, so that a search touches two lines of cache.
    starts: Box<[u32]>,
}

fn upper_half(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// Keeps the order of hashes.
fn scaled(hash: u32, size: usize) -> usize {
    ((u128::from(hash) * size as u128) >> 32) as usize
}

impl Keys {
    /// From pieces in the order of their hashes.
    pub fn new(pieces: impl Iterator<Item = (u64, Part)>) -> Self {
        let (hashes, parts): (Vec<_>, Vec<_>) = pieces.map(|(hash, part)| (upper_half(hash), part)).unzip();
        let ranges = hashes.len() / 16 + 1;
        let starts =
            (0..=ranges).map(|range| hashes.partition_point(|it| scaled(*it, ranges) < range) as u32);
        Self { starts: starts.collect(), hashes: hashes.into(), parts: parts.into() }
    }

    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.hashes) + self.parts.len() + size_of_val(&*self.starts)
    }

    /// None if the page has nothing of the group.
    pub fn part_of(&self, hash: u64) -> Option<Part> {
        let (hash, ranges) = (upper_half(hash), self.starts.len() - 1);
        let [from, to] = [0, 1].map(|next| self.starts[scaled(hash, ranges) + next] as usize);
        let first = from + self.hashes[from..to].partition_point(|it| *it < hash);
        (first..to)
            .take_while(|at| self.hashes[*at] == hash)
            .map(|at| self.parts[at])
            .reduce(Part::saturating_add)
    }
}

/// A count-min sketch of many pages' keys, which answers for them all with one look.
#[derive(Clone, Debug)]
pub struct Sketch {
    counters: Box<[Part]>,
    pub pieces: usize,
    /// The times of the pages that it leaves out. Sorted.
    outside: Vec<TimeRange>,
}

impl Sketch {
    /// A group's two counters lie in one line of cache.
    const LINE: usize = 64;

    pub fn new(pages: &[&Keys], outside: Vec<TimeRange>) -> Self {
        // So a counter starts at a few hundredths of the threshold, or mostly at zero if one match is much of that.
        let size: usize = pages.iter().flat_map(|it| &it.parts).map(|part| usize::from(*part).min(32)).sum();
        let counters = vec![0; (size / 8 + 1).next_multiple_of(Self::LINE)].into();
        let mut sketch = Self { counters, pieces: 0, outside };
        pages.iter().for_each(|keys| sketch.add(keys));
        sketch
    }

    fn counters_of(&self, hash: u32) -> [usize; 2] {
        let first = scaled(hash, self.counters.len());
        [first, first ^ (1 + hash as usize % (Self::LINE - 1))]
    }

    pub fn add(&mut self, keys: &Keys) {
        self.pieces += keys.len();
        for (hash, part) in keys.hashes.iter().zip(&keys.parts) {
            let [a, b] = self.counters_of(*hash);
            let most = self.counters[a].min(self.counters[b]).saturating_add(*part);
            [a, b].into_iter().for_each(|at| self.counters[at] = self.counters[at].max(most));
        }
    }

    /// None if it leaves out a page of those times.
    pub fn part_of(&self, hash: u64, times: &[TimeRange]) -> Option<Part> {
        if times.iter().any(|time| overlaps(&self.outside, *time)) {
            return None;
        }
        let [a, b] = self.counters_of(upper_half(hash));
        Some(self.counters[a].min(self.counters[b]))
    }

    pub fn bytes(&self) -> usize {
        self.counters.len()
    }
}

#[test]
fn no_bound_is_too_low_and_few_are_far_too_high() {
    let hash = |group: u64| xxhash_rust::xxh3::xxh3_64(&group.to_le_bytes());
    let page = |step: usize| {
        let sorted = std::collections::BTreeSet::from_iter((0..20_000).step_by(step).map(hash));
        Keys::new(sorted.into_iter().map(|hash| (hash, 26)))
    };
    let pages = [2, 3, 5].map(page);
    let sketch = Sketch::new(&pages.each_ref(), Vec::new());
    for group in 0..20_000 {
        let truth = 26 * [2, 3, 5].iter().filter(|step| group % *step == 0).count() as Part;
        assert_eq!(pages.iter().filter_map(|it| it.part_of(hash(group))).sum::<Part>(), truth);
        assert!((truth..WHOLE).contains(&sketch.part_of(hash(group), &[TimeRange::ALL]).unwrap()));
    }
}

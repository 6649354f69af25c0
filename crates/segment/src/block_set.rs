//! Sets of blocks.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};
use spoor_records::Sections;

use crate::lists::postings::Postings;

/// Blocks of one segment by number, some of them only in part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSet {
    numbers: RoaringBitmap,
    /// The members of which it holds only some sections.
    narrowed: BTreeMap<u32, Sections>,
}

impl BlockSet {
    fn of_whole(numbers: RoaringBitmap) -> Self {
        Self { numbers, narrowed: BTreeMap::new() }
    }

    pub(crate) fn of_runs(runs: impl IntoIterator<Item = Range<u32>>) -> Self {
        let mut numbers = RoaringBitmap::new();
        runs.into_iter().for_each(|run| _ = numbers.insert_range(run));
        Self::of_whole(numbers)
    }

    pub fn len(&self) -> usize {
        self.numbers.len() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// Its size in whole blocks, where a block of which it holds some sections counts as that part of one.
    pub fn whole_blocks(&self) -> f64 {
        let sections: usize = self.narrowed.values().map(|sections| sections.hull().len()).sum();
        (self.len() - self.narrowed.len()) as f64 + sections as f64 / Sections::MOST as f64
    }

    pub fn contains(&self, number: u32) -> bool {
        self.numbers.contains(number)
    }

    /// What it holds of a block.
    pub fn sections(&self, number: u32) -> Sections {
        let otherwise = || if self.contains(number) { Sections::ALL } else { Sections::NONE };
        self.narrowed.get(&number).copied().unwrap_or_else(otherwise)
    }

    /// In rising order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u32> + '_ {
        self.numbers.iter()
    }

    pub fn union_of(sets: impl IntoIterator<Item = Self>) -> Self {
        let mut narrowed = BTreeMap::new();
        let whole_blocks = |Self { mut numbers, narrowed: own }| {
            for (number, sections) in own {
                numbers.remove(number);
                *narrowed.entry(number).or_insert(sections) |= sections;
            }
            numbers
        };
        let mut numbers = sets.into_iter().map(whole_blocks).union();
        narrowed.retain(|&number, sections| numbers.insert(number) && *sections != Sections::ALL);
        Self { numbers, narrowed }
    }

    /// A block is left out if the two hold different sections of it.
    pub fn intersection(&self, other: &Self) -> Self {
        let mut both = Self::of_whole(&self.numbers & &other.numbers);
        for &number in self.narrowed.keys().chain(other.narrowed.keys()) {
            match self.sections(number) & other.sections(number) {
                Sections::NONE => _ = both.numbers.remove(number),
                sections => _ = both.narrowed.insert(number, sections),
            }
        }
        both
    }

    /// Without the blocks of which `other` holds anything.
    pub fn difference(&self, other: &Self) -> Self {
        let mut narrowed = self.narrowed.clone();
        narrowed.retain(|&number, _| !other.contains(number));
        Self { numbers: &self.numbers - &other.numbers, narrowed }
    }

    /// With what it holds of each of these, which must be members.
    pub fn subset(&self, numbers: impl Iterator<Item = u32>) -> Self {
        let numbers: RoaringBitmap = numbers.collect();
        let narrowed = numbers.iter().filter_map(|number| Some((number, *self.narrowed.get(&number)?)));
        Self { narrowed: narrowed.collect(), numbers }
    }

    /// Cut into sets of `size` blocks, the last perhaps of fewer.
    pub fn chunks(&self, size: usize) -> Vec<Self> {
        let firsts: Vec<u32> = self.iter().step_by(size).chain([u32::MAX]).collect();
        firsts.array_windows().map(|&[first, next]| self.within(first..next)).collect()
    }

    pub(crate) fn add(&mut self, postings: &Postings) {
        let numbers =
            || RoaringBitmap::from_sorted_iter(postings.blocks.iter().copied()).expect("lists rise");
        if postings.sections.is_empty() && self.narrowed.is_empty() {
            match postings.blocks[..] {
                [only] => _ = self.numbers.insert(only),
                _ => self.numbers |= numbers(),
            }
            return;
        }
        let narrowed = postings.blocks.iter().copied().zip(postings.sections.iter().copied());
        let narrowed = narrowed.filter(|&(_, sections)| sections != Sections::ALL).collect();
        let added = Self { numbers: numbers(), narrowed };
        *self = if self.is_empty() { added } else { Self::union_of([mem::take(self), added]) };
    }

    /// Each `n` for which the set has a number from `n * size` to just before `(n + 1) * size`.
    pub fn groups(&self, size: u32) -> Self {
        let next = |&group: &u32| Some(self.numbers.range((group + 1).checked_mul(size)?..).next()? / size);
        std::iter::successors(self.numbers.min().map(|first| first / size), next).collect()
    }

    pub(crate) fn within(&self, numbers: Range<u32>) -> Self {
        let narrowed = self.narrowed.range(numbers.clone()).map(|(&number, &sections)| (number, sections));
        Self { narrowed: narrowed.collect(), numbers: self.numbers.range(numbers).collect() }
    }

    /// The maximal runs of consecutive numbers.
    pub(crate) fn runs(&self) -> Vec<Range<u32>> {
        let mut runs: Vec<Range<u32>> = Vec::new();
        for number in self.iter() {
            match runs.last_mut() {
                Some(run) if run.end == number => run.end += 1,
                _ => runs.push(number..number + 1),
            }
        }
        runs
    }
}

impl From<Range<u32>> for BlockSet {
    fn from(numbers: Range<u32>) -> Self {
        Self::of_runs([numbers])
    }
}

/// Whole blocks, in any order.
impl FromIterator<u32> for BlockSet {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        Self::of_whole(numbers.into_iter().collect())
    }
}

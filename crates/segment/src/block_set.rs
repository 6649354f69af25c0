//! Sets of block numbers.

use std::ops::Range;

use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

/// Block numbers of one segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSet(RoaringBitmap);

impl BlockSet {
    pub fn len(&self) -> usize {
        self.0.len() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, number: u32) -> bool {
        self.0.contains(number)
    }

    /// In rising order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u32> + '_ {
        self.0.iter()
    }

    pub fn union(&self, other: &Self) -> Self {
        Self(&self.0 | &other.0)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self(&self.0 & &other.0)
    }

    pub fn difference(&self, other: &Self) -> Self {
        Self(&self.0 - &other.0)
    }

    pub(crate) fn union_of(sets: impl IntoIterator<Item = Self>) -> Self {
        Self(sets.into_iter().map(|set| set.0).union())
    }

    pub(crate) fn add_rising(&mut self, numbers: &[u32]) {
        match numbers {
            [only] => _ = self.0.insert(*only),
            _ => self.0 |= RoaringBitmap::from_sorted_iter(numbers.iter().copied()).expect("lists rise"),
        }
    }

    /// Each `n` for which the set has a number from `n * size` to just before `(n + 1) * size`.
    pub(crate) fn groups(&self, size: u32) -> Self {
        let next = |&group: &u32| Some(self.0.range((group + 1).checked_mul(size)?..).next()? / size);
        std::iter::successors(self.0.min().map(|first| first / size), next).collect()
    }

    pub(crate) fn within(&self, numbers: Range<u32>) -> impl Iterator<Item = u32> + '_ {
        self.0.range(numbers)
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
        let mut set = RoaringBitmap::new();
        set.insert_range(numbers);
        Self(set)
    }
}

/// In any order.
impl FromIterator<u32> for BlockSet {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        Self(numbers.into_iter().collect())
    }
}

impl Extend<u32> for BlockSet {
    fn extend<I: IntoIterator<Item = u32>>(&mut self, numbers: I) {
        self.0.extend(numbers);
    }
}

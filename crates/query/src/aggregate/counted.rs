//! Lines that were counted when they were indexed, and which tables can be made of such counts alone.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};
use spoor_records::{FieldNames, FieldPath};

use crate::pipeline::bucket;
use crate::{Aggregate, Function, Input, Key, Pipeline};

/// Some lines: how many, and the tightest range that holds their times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineCount {
    pub lines: u64,
    pub time: TimeRange,
}

impl LineCount {
    pub const NONE: Self = Self { lines: 0, time: TimeRange::EMPTY };
}

impl Default for LineCount {
    fn default() -> Self {
        Self::NONE
    }
}

impl AddAssign for LineCount {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = Self { lines: self.lines + other.lines, time: self.time.hull(other.time) };
    }
}

/// The lines in which a field has one value. One with an array counts for each different element.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueCount<'a> {
    pub text: &'a [u8],
    /// It was a string in at least one of them.
    pub is_quoted: bool,
    pub count: LineCount,
}

/// Some lines of one source, by their values of one field.
pub struct FieldCounts<'a> {
    pub all: LineCount,
    /// Those with no value, or only null.
    pub lacking: LineCount,
    pub values: Vec<ValueCount<'a>>,
}

impl Pipeline {
    /// Whether its table can be made of what the index has counted of each field.
    pub fn takes_counts(&self) -> bool {
        match self {
            Self::Aggregate { aggregate, .. } => {
                aggregate.takes_counts() && aggregate.counted_field().is_none_or(FieldNames::covers)
            }
            Self::FieldSummary { .. } => true,
            Self::Lines { .. } | Self::Sorted { .. } | Self::Timeline { .. } => false,
        }
    }
}

impl Aggregate {
    /// Whether [`FieldCounts`] say all that it needs of lines. They cannot say which values of two fields, or of one
    /// array, came together.
    fn takes_counts(&self) -> bool {
        let is_the_field =
            |input: &Input| matches!(input, Input::Field(it) if Some(it) == self.counted_field());
        let by_field = self.by.iter().filter(|key| matches!(key, Key::Value(Input::Field(_)))).count();
        let takes_key =
            |key: &Key| matches!(key, Key::Bucket(_) | Key::Value(Input::Source | Input::Field(_)));
        let takes_function = |function: &Function| match function {
            Function::Count | Function::Min(Input::Time) | Function::Max(Input::Time) => true,
            Function::CountOf(input) | Function::Distinct(input) | Function::Values(input) => {
                by_field == 0 && is_the_field(input)
            }
            _ => false,
        };
        by_field <= 1
            && self.by.iter().all(takes_key)
            && self.measures.iter().all(|measure| takes_function(&measure.function))
    }

    /// The first that it reads, if it reads any.
    pub fn counted_field(&self) -> Option<&FieldPath> {
        let keys =
            self.by.iter().filter_map(|key| if let Key::Value(input) = key { Some(input) } else { None });
        let mut inputs = keys.chain(self.measures.iter().filter_map(|measure| measure.function.input()));
        inputs.find_map(|input| if let Input::Field(path) = input { Some(path) } else { None })
    }

    /// Whether none of its buckets ends within this time.
    pub fn keeps_together(&self, time: TimeRange) -> bool {
        self.by.iter().all(|key| match *key {
            Key::Bucket(span) => bucket(time.from, span) == bucket(Timestamp(time.to.0 - 1), span),
            Key::Value(_) => true,
        })
    }
}

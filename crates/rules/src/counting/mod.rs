//! Rules that judge many matches together, over a window of event time.

mod doubt;
mod measured;
mod parse;
mod reading;
mod spelling;
mod tally;

use std::collections::BTreeMap;
use std::time::Duration;

use bigdecimal::BigDecimal;
pub use parse::{from_pipeline, from_sigma, span};
use serde::Serialize;
use spoor_query::Comparison;
use spoor_query::text::{Number, nearest_double};

pub(crate) use self::measured::{Exact, Measured};
pub use self::reading::SomeReadings;
pub(crate) use self::reading::{READING, Reading};
pub(crate) use self::spelling::{ANY_SPELLING, plain_spelling};
use self::tally::LONGEST_VALUE;
pub(crate) use self::tally::{EMPTY_VALUE, Feed, shorten, value_in_key};
pub use self::tally::{Rereading, Tally};

pub(crate) const MAX_INPUTS: usize = 1000;

/// What a counting rule asks, as written.
#[derive(Debug)]
pub struct Counting {
    /// IDs or names. A native rule counts its own matches and has none.
    pub inputs: Vec<String>,
    pub group_by: Vec<String>,
    /// From an alias, then an input, to that input's field.
    pub aliases: BTreeMap<String, BTreeMap<String, String>>,
    pub span: Duration,
    pub measure: Measure,
    /// What `measure` reads.
    pub fields: Vec<String>,
    /// All must hold.
    pub bounds: Vec<(Comparison, BigDecimal)>,
    /// The inputs alert by themselves too.
    pub generate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Measure {
    Count,
    Distinct,
    Sum,
    Average,
    Min,
    Max,
    Percentile(f64),
    /// Any one value's percentage of the window's matches.
    Share,
    /// How many of the inputs matched.
    Inputs,
    InputsInOrder,
}

impl Measure {
    fn is_of_numbers(self) -> bool {
        matches!(self, Self::Sum | Self::Average | Self::Min | Self::Max | Self::Percentile(_))
    }

    pub fn is_temporal(self) -> bool {
        matches!(self, Self::Inputs | Self::InputsInOrder)
    }
}

/// Which way a rule's measure must go for it to alert.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    Up,
    Down,
    Either,
}

impl Direction {
    pub fn of(rule: &Counting) -> Self {
        if rule.has_only_floors() {
            Self::Up
        } else if rule.bounds.iter().all(|(it, _)| matches!(it, Comparison::Less | Comparison::LessOrEqual)) {
            Self::Down
        } else {
            Self::Either
        }
    }
}

pub fn decimal(number: Number) -> BigDecimal {
    let (units, exponent) = number.parts();
    BigDecimal::new(units.into(), -i64::from(exponent))
}

/// The shortest number that rounds to it.
pub fn shortest(float: f64) -> Number {
    Number::parse(format!("{float:e}").as_bytes()).unwrap_or_default()
}

pub fn decimal_of_float(float: f64) -> BigDecimal {
    decimal(shortest(float))
}

/// JSON has no infinity.
pub fn nearest_float(number: &BigDecimal) -> f64 {
    nearest_double(number).clamp(f64::MIN, f64::MAX)
}

pub fn stable_hash(of: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(of).expect("plain data always encodes"))
}

/// Of a group's values. It orders stored pages and divides stored windows, so it must never change.
pub fn key_hash<'a>(values: impl IntoIterator<Item = &'a String>) -> u64 {
    values.into_iter().fold(0, |hash, value| xxhash_rust::xxh3::xxh3_64_with_seed(value.as_bytes(), hash))
}

impl Counting {
    pub(crate) fn holds(&self, value: &BigDecimal) -> bool {
        self.bounds.iter().all(|(comparison, bound)| comparison.holds(value.cmp(bound)))
    }

    /// About what its links to its inputs take, with the tallies of one line. Each link has all the fields anew.
    pub(crate) fn links_bytes(&self) -> usize {
        let fields = self.group_by.iter().chain(&self.fields);
        let longest_alias = self.aliases.values().flat_map(BTreeMap::values).map(String::len).max();
        let each = |name: &String| name.len().max(longest_alias.unwrap_or(0)) + LONGEST_VALUE;
        self.inputs.len() * (size_of::<Feed>() + size_of::<Tally>() + fields.map(each).sum::<usize>())
    }

    /// Whether the condition can be declared met before the window is over.
    pub(crate) fn is_threshold(&self) -> bool {
        use Measure::{Count, Distinct, Inputs, InputsInOrder, Sum};
        matches!(self.measure, Count | Distinct | Sum | Inputs | InputsInOrder) && self.has_only_floors()
    }

    fn has_only_floors(&self) -> bool {
        self.bounds.iter().all(|(it, _)| matches!(it, Comparison::Greater | Comparison::GreaterOrEqual))
    }

    /// Whether a window that meets the condition might not if it had more matches.
    pub(crate) fn can_be_undone(&self) -> bool {
        match self.measure {
            Measure::Sum => true,
            Measure::Max => !self.has_only_floors(),
            Measure::Min => Direction::of(self) != Direction::Down,
            _ => !self.is_threshold(),
        }
    }

    /// Whether a window that does not meet the condition might if it had more matches.
    pub(crate) fn can_be_made_up(&self) -> bool {
        use Measure::{Count, Distinct, Inputs, Max, Min};
        !matches!(
            (self.measure, Direction::of(self)),
            (Count | Distinct | Inputs | Max, Direction::Down) | (Min, Direction::Up)
        )
    }

    /// Changes when old tallies would be misread, but not with a new threshold or title. It leaves out what the
    /// inputs match. Earlier versions stored it as the rule's whole shape.
    pub fn outline(&self) -> u64 {
        let closes_after = (!self.is_threshold()).then_some(self.span);
        stable_hash(&(&self.inputs, &self.group_by, &self.aliases, self.measure, &self.fields, closes_after))
    }
}

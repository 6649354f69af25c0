//! Rules that judge many matches together, over a window of event time.

mod measured;
mod parse;

use std::collections::BTreeMap;
use std::time::Duration;

use bigdecimal::BigDecimal;
pub use parse::{from_pipeline, from_sigma};
use serde::{Deserialize, Serialize};
use spoor_query::Comparison;
use spoor_query::text::{Number, nearest_double};

pub(crate) use self::measured::Exact;
use self::measured::Measured;

pub(crate) const MAX_INPUTS: usize = 1000;
/// A longer value of a group keeps [`KEPT_OF_VALUE`] bytes and a hash.
const LONGEST_VALUE: usize = KEPT_OF_VALUE + 20;
const KEPT_OF_VALUE: usize = 512;

/// In a group's key, for the empty text, which there stands for a missing field.
pub(crate) const EMPTY_VALUE: &str = "\u{fffd}empty";

/// None for a missing field.
pub(crate) fn value_in_key(part: &str) -> Option<&str> {
    (!part.is_empty()).then_some(if part == EMPTY_VALUE { "" } else { part })
}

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
    pub fn is_temporal(self) -> bool {
        matches!(self, Self::Inputs | Self::InputsInOrder)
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
            Measure::Min => {
                !self.bounds.iter().all(|(it, _)| matches!(it, Comparison::Less | Comparison::LessOrEqual))
            }
            _ => !self.is_threshold(),
        }
    }

    /// Changes when old tallies would be misread, but not with a new threshold or title. It leaves out what the
    /// inputs match. Earlier versions stored it as the rule's whole shape.
    pub fn outline(&self) -> u64 {
        let closes_after = (!self.is_threshold()).then_some(self.span);
        stable_hash(&(&self.inputs, &self.group_by, &self.aliases, self.measure, &self.fields, closes_after))
    }
}

/// What one match adds to one counting rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub(crate) rule: String,
    pub(crate) shape: u64,
    /// With [`GUESSED_TIME`] and [`GENERATION`].
    pub(crate) input: u16,
    /// The `group-by` values, then those of [`Measured::spelt`], and then [`OLD_LINE`] if so marked.
    pub(crate) group: Vec<String>,
    /// A number's bits or a text's hash, as the measure needs.
    pub(crate) value: u64,
}

/// A bit of a stored tally's `input`, which has no room for another field.
const GUESSED_TIME: u16 = 1 << 15;
/// Those that tell a file from the last 31 of its name, which is enough for the lines of one instant.
const GENERATION: u16 = 0b11111 << 10;
const _: () = assert!(MAX_INPUTS <= 1 << GENERATION.trailing_zeros());
const OLD_LINE: &str = "old";

impl Tally {
    /// Its line had been indexed before, and is counted only now that its file is indexed again.
    pub fn mark_old(&mut self) {
        self.group.push(OLD_LINE.to_owned());
    }

    pub(crate) fn take_old(&mut self, rule: &Counting) -> bool {
        self.group.len() > rule.group_by.len() && self.group.pop_if(|last| last == OLD_LINE).is_some()
    }

    /// How often other text has taken the key of the match's file.
    pub fn mark_generation(&mut self, generation: u32) {
        self.input |= (generation as u16) << GENERATION.trailing_zeros() & GENERATION;
    }

    pub(crate) fn take_generation(&mut self) -> u16 {
        let generation = self.input & GENERATION;
        self.input &= !GENERATION;
        generation
    }

    pub(crate) fn mark_time_guessed(&mut self) {
        self.input |= GUESSED_TIME;
    }

    pub(crate) fn take_time_guessed(&mut self) -> bool {
        let marked = self.input;
        self.input &= !GUESSED_TIME;
        self.input != marked
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let group = self.group.iter().map(|value| size_of::<String>() + value.len());
        size_of::<Self>() + self.rule.len() + group.sum::<usize>()
    }

    /// The counting rule's ID.
    pub fn rule(&self) -> &str {
        &self.rule
    }

    /// Leaves only the `group-by` values in `group`.
    pub(crate) fn take_values(&mut self, rule: &Counting) -> Vec<(u64, Option<Exact>)> {
        let spelt = self.group.drain(rule.group_by.len().min(self.group.len())..).next();
        Measured { first: self.value, spelt }.values(rule.measure)
    }
}

/// The link from a rule to a counting rule that reads its matches.
#[derive(Clone, Debug)]
pub struct Feed {
    pub rule: String,
    pub shape: u64,
    pub input: u16,
    pub measure: Measure,
    /// Under the names that the feeding rule uses.
    pub group_by: Vec<String>,
    pub fields: Vec<String>,
}

impl Feed {
    /// None when the match lacks what is measured. `read` gives a field's values.
    pub fn tally(&self, read: impl Fn(&str) -> Vec<String>) -> Option<Tally> {
        let part_of_key = |text: String| if text.is_empty() { EMPTY_VALUE.to_owned() } else { shorten(text) };
        let whole = |field: &String| Some(read(field)).filter(|it| !it.is_empty()).map(|it| it.join(", "));
        let Measured { first: value, spelt } = match (self.measure, &self.fields[..]) {
            (Measure::Count, _) => Measured::only(0),
            (Measure::Inputs | Measure::InputsInOrder, _) => Measured::only(self.input.into()),
            (Measure::Distinct | Measure::Share, [field]) => Measured::elements(&read(field))?,
            (Measure::Distinct | Measure::Share, fields) => {
                Measured::together(&fields.iter().map(whole).collect::<Option<Vec<_>>>()?)
            }
            (measure, fields) => Measured::numbers(measure, &read(fields.first()?))?,
        };
        let group = self.group_by.iter().map(|field| whole(field).map(part_of_key).unwrap_or_default());
        let group = group.chain(spelt).collect();
        Some(Tally { rule: self.rule.clone(), shape: self.shape, input: self.input, group, value })
    }
}

/// Keeps a huge value from filling the state, while unequal values stay unequal.
fn shorten(text: String) -> String {
    if text.len() <= LONGEST_VALUE {
        return text;
    }
    let hash = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
    format!("{}…{hash:016x}", &text[..text.floor_char_boundary(KEPT_OF_VALUE)])
}

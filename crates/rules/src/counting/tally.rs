//! What one match adds to one counting rule, and the link between rules that makes it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::measured::Measured;
use super::{Counting, Direction, Measure, SomeReadings};

/// A longer value of a group keeps [`KEPT_OF_VALUE`] bytes and a hash.
pub const LONGEST_VALUE: usize = KEPT_OF_VALUE + 20;
const KEPT_OF_VALUE: usize = 512;

/// In a group's key, for the empty text, which there stands for a missing field.
pub const EMPTY_VALUE: &str = "\u{fffd}empty";

/// None for a missing field.
pub fn value_in_key(part: &str) -> Option<&str> {
    (!part.is_empty()).then_some(if part == EMPTY_VALUE { "" } else { part })
}

/// It is stored as a [`crate::RecordedTally`], so another field needs another version of that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub(crate) rule: String,
    pub(crate) shape: u64,
    pub(crate) input: u16,
    /// The `group-by` values.
    pub(crate) group: Vec<String>,
    /// None if it counts under every reading.
    pub(crate) readings: Option<Box<SomeReadings>>,
    pub(crate) measured: Measured,
    pub(crate) is_time_guessed: bool,
    /// How often other text has taken the key of the match's file.
    pub(crate) generation: u32,
    /// It is of a finding whose burst the joint group of its spellings has been given before.
    #[serde(skip)]
    pub(crate) is_repeat: bool,
    #[serde(skip)]
    pub(crate) rereading: Option<Box<Rereading>>,
}

/// Why a line that had been judged is counted only now. Since format 7.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rereading {
    /// Another release, or other settings, have read it.
    NewReading,
    /// It may have been counted, in a batch among these that is lost.
    InPlaceOf(RangeInclusive<u64>),
}

impl Tally {
    pub fn set_rereading(&mut self, rereading: Rereading) {
        self.rereading = Some(rereading.into());
    }

    /// The counting rule's ID.
    pub fn rule(&self) -> &str {
        &self.rule
    }

    /// A hash of the rule, its life and the group that it counts in.
    pub fn place(&self) -> u64 {
        super::stable_hash(&(&self.rule, self.shape, self.input, &self.group))
    }

    /// See [`crate::RecordedTally::shape`].
    pub fn shape(&self) -> u64 {
        self.shape
    }
}

/// The link from a rule to a counting rule that reads its matches.
#[derive(Clone, Debug)]
pub struct Feed {
    pub rule: String,
    pub shape: u64,
    pub input: u16,
    pub measure: Measure,
    pub direction: Direction,
    /// Under the names that the feeding rule uses.
    pub group_by: Vec<String>,
    pub fields: Vec<String>,
}

impl Feed {
    /// Whether its rule is told of every match at which the input holds, and not just of each span's finding.
    pub fn takes_moments_of(&self, input: &Counting) -> bool {
        self.measure.is_temporal() && input.is_threshold()
    }

    /// None when the match lacks what is measured. `read` gives a field's values.
    pub fn tally(&self, read: impl Fn(&str) -> Vec<String>) -> Option<Tally> {
        let [keys, values] =
            [&self.group_by, &self.fields].map(|it| Vec::from_iter(it.iter().map(|it| read(it))));
        self.tally_of(&keys, &values)
    }

    /// From the values of `group_by` and of `fields`.
    pub(super) fn tally_of(&self, keys: &[Vec<String>], values: &[Vec<String>]) -> Option<Tally> {
        let part_of_key = |text: String| if text.is_empty() { EMPTY_VALUE.to_owned() } else { shorten(text) };
        let whole = |texts: &Vec<String>| (!texts.is_empty()).then(|| texts.join(", "));
        let measured = match (self.measure, values) {
            (Measure::Count, _) => Measured::only(0),
            (Measure::Inputs | Measure::InputsInOrder, _) => Measured::only(self.input.into()),
            (Measure::Distinct | Measure::Share, [texts]) => Measured::elements(texts)?,
            (Measure::Distinct | Measure::Share, _) => {
                Measured::together(&values.iter().map(whole).collect::<Option<Vec<_>>>()?)
            }
            (measure, _) => Measured::numbers(measure, values.first()?)?,
        };
        let group = keys.iter().map(|texts| whole(texts).map(part_of_key).unwrap_or_default());
        Some(Tally {
            rule: self.rule.clone(),
            shape: self.shape,
            input: self.input,
            group: group.collect(),
            readings: None,
            measured,
            is_time_guessed: false,
            generation: 0,
            is_repeat: false,
            rereading: None,
        })
    }
}

/// Keeps a huge value from filling the state, while unequal values stay unequal.
pub fn shorten(text: String) -> String {
    if text.len() <= LONGEST_VALUE {
        return text;
    }
    let hash = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
    format!("{}…{hash:016x}", &text[..text.floor_char_boundary(KEPT_OF_VALUE)])
}

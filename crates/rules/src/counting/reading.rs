//! Names the ways to read a record's fields, for the rules that count each way apart.

use serde::{Deserialize, Serialize};

/// Names the last part of a group's key, under any reading but the default.
pub const READING: &str = "@reading";

/// A [`spoor_query::Choice`], and which of the numbers that a cell may be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub level: usize,
    pub client: usize,
    pub number: usize,
}

impl Reading {
    fn each(self, other: Self, pick: fn(usize, usize) -> usize) -> Self {
        Self {
            level: pick(self.level, other.level),
            client: pick(self.client, other.client),
            number: pick(self.number, other.number),
        }
    }

    pub fn at_least(self, other: Self) -> Self {
        self.each(other, usize::max)
    }

    /// What it comes to for lines that have no reading past `last`.
    pub fn at_most(self, last: Self) -> Self {
        self.each(last, usize::min)
    }

    /// The default first.
    pub fn and_earlier(self) -> impl Iterator<Item = Self> {
        let choices = spoor_query::Choice { level: self.level, client: self.client }.and_earlier();
        choices.flat_map(move |it| {
            (0..=self.number).map(move |number| Self { level: it.level, client: it.client, number })
        })
    }

    /// The key of the group with these `group-by` values.
    pub fn key(self, values: &[String]) -> Vec<String> {
        let level = match self.level {
            0 => None,
            1 => Some("shipper".to_owned()),
            2 => Some("line".to_owned()),
            deeper => Some(format!("line {}", deeper - 1)),
        };
        let others = [("client", self.client), ("number", self.number)].into_iter().filter(|it| it.1 > 0);
        let parts =
            Vec::from_iter(level.into_iter().chain(others.map(|(name, at)| format!("{name} {}", at + 1))));
        values.iter().cloned().chain((!parts.is_empty()).then(|| parts.join(", "))).collect()
    }
}

/// The readings that give a tally, where not all do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SomeReadings {
    /// Of all that its line has.
    pub last: Reading,
    pub own: Vec<Reading>,
}

impl SomeReadings {
    pub fn has(&self, reading: Reading) -> bool {
        self.own.contains(&reading.at_most(self.last))
    }
}

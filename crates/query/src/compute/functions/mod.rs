//! Every function and operator of `eval`, each in one row that the parser and the evaluator both read.

mod addresses;
mod logic;
mod numbers;
mod places;
mod texts;
mod times;

use jiff::tz::{TimeZone, TimeZoneDatabase};
use regex::Regex;

use super::room::Room;
use super::value::Value;

pub struct Definition {
    pub name: &'static str,
    /// The last stands for all further arguments.
    pub takes: &'static [Takes],
    pub least: usize,
    pub most: usize,
    pub gives: Gives,
    pub(super) body: Body,
}

/// What an argument must be, as far as the query's text can show it.
#[derive(Clone, Copy, PartialEq)]
pub enum Takes {
    Any,
    Condition,
    Number,
    NumberOrTime,
    Network,
    /// This and the following must be written out.
    Regex,
    Replacement,
    Format,
    Zone,
    Encoding,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Gives {
    Anything,
    Number,
    Time,
    /// The value of an argument that is no condition.
    Argument,
    /// A number, or a time if just one argument is.
    NumberOrTime,
}

type Apply = fn(&[Value<'_>], &Call<'_>) -> Option<Value<'static>>;

#[derive(Clone, Copy)]
pub(super) enum Body {
    /// Null if any argument is. Lists are taken element by element, in step.
    Each(Apply),
    /// Null if either argument is. It holds if it does for any elements of the two.
    Holds(fn(&Value<'_>, &Value<'_>, &Call<'_>) -> Option<bool>),
    /// Takes nulls and lists as they are.
    Whole(Apply),
    /// These work out only the arguments that they need.
    Case,
    Coalesce,
    /// `AND` and `OR`, by the value of an operand that settles the answer.
    SettledBy(bool),
}

/// What is made once of a call's written-out arguments.
#[derive(Debug)]
pub(super) struct Prepared {
    pub regex: Option<Regex>,
    pub zone: TimeZone,
}

pub(super) struct Call<'a> {
    pub prepared: &'a Prepared,
    pub room: &'a Room,
}

impl Call<'_> {
    /// Two long lists have very many pairs. A comparison makes nothing, so it costs far less than its bytes.
    pub fn charge_pair(&self, a: &Value<'_>, b: &Value<'_>) -> Option<()> {
        self.room.take(1 + (a.memory_bytes() + b.memory_bytes()) / 16)
    }
}

const fn define(name: &'static str, takes: &'static [Takes], gives: Gives, body: Body) -> Definition {
    Definition { name, takes, least: takes.len(), most: takes.len(), gives, body }
}

impl Definition {
    pub fn all() -> impl Iterator<Item = &'static Self> {
        [logic::ALL, texts::ALL, numbers::ALL, times::ALL, addresses::ALL, places::ALL].into_iter().flatten()
    }

    pub fn named(name: &str) -> Option<&'static Self> {
        Self::all().find(|it| it.name.eq_ignore_ascii_case(name))
    }

    /// As opposed to an operator.
    pub fn is_function(&self) -> bool {
        self.name.starts_with(|c: char| c.is_ascii_lowercase())
    }

    /// What the argument at this place is, among so many.
    pub fn argument(&self, at: usize, count: usize) -> Takes {
        match self.body {
            Body::Case if at.is_multiple_of(2) && at + 1 < count => Takes::Condition,
            _ => self.takes[at.min(self.takes.len() - 1)],
        }
    }

    const fn last_optional(self) -> Self {
        Self { least: self.least - 1, ..self }
    }

    const fn or_more(self) -> Self {
        Self { most: usize::MAX, ..self }
    }
}

impl std::fmt::Debug for Definition {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name)
    }
}

/// From the program's own copy of the database, so that every node gives one answer.
pub fn time_zone(name: &str) -> Option<TimeZone> {
    TimeZoneDatabase::bundled().get(name).ok()
}

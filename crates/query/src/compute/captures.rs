//! What the groups of `parse` take from a line or a row.

use foldhash::HashSet;
use regex::Regex;

use super::{Inputs, Room, Value, Values, charged};
use crate::Input;

#[derive(Debug)]
pub(super) struct Parse {
    pub input: Input,
    pub regex: Regex,
    /// Each group is its number in the expression, and what it falls back on.
    pub groups: Vec<(usize, Option<Input>)>,
    pub takes_all: bool,
}

/// The groups' values so far.
pub(crate) struct Captures<'a> {
    parse: &'a Parse,
    room: &'a Room,
    values: Values<'static>,
    /// The matches in readings, since each layer of decoding repeats most of the last.
    in_readings: HashSet<String>,
}

impl Parse {
    pub fn values(&self, inputs: &impl Inputs, room: &Room) -> Values<'static> {
        let values = Values::from_elem(Value::Null, self.groups.len());
        let mut captures = Captures { parse: self, room, values, in_readings: HashSet::default() };
        inputs.search(&self.input, &mut captures);
        for (value, (_, earlier)) in captures.values.iter_mut().zip(&self.groups) {
            if let (Value::Null, Some(earlier)) = (&value, earlier) {
                // The index has no terms for an object's own JSON, so it could not narrow a search by this field.
                let kept = charged(inputs.read(earlier), room);
                *value = Value::of_all(kept.scalars().map(Value::borrowed)).into_owned();
            }
        }
        captures.values
    }
}

impl Captures<'_> {
    pub fn takes_all(&self) -> bool {
        self.parse.takes_all
    }

    /// Searches one value, and says whether it has a match.
    pub fn add(&mut self, text: &str) -> bool {
        if !self.takes_all() {
            return self.parse.regex.captures(text).map(|found| self.push(&found)).is_some();
        }
        self.parse.regex.captures_iter(text).map_while(|found| self.push(&found)).count() > 0
    }

    /// Searches a text that may repeat others, and says whether that ends the search.
    pub fn add_reading(&mut self, text: &str) -> bool {
        if !self.takes_all() {
            return self.add(text);
        }
        self.parse.regex.captures_iter(text).any(|found| {
            self.room.take(size_of::<String>() + found[0].len()).is_none()
                || self.in_readings.insert(found[0].to_owned()) && self.push(&found).is_none()
        })
    }

    /// None once there is no room.
    fn push(&mut self, found: &regex::Captures<'_>) -> Option<()> {
        for (value, (number, _)) in self.values.iter_mut().zip(&self.parse.groups) {
            let Some(part) = found.get(*number) else { continue };
            self.room.take(size_of::<Value<'_>>() + part.len())?;
            let part = Value::from(part.as_str().to_owned());
            match value {
                Value::List(parts) => parts.push(part),
                _ => *value = Value::of_all([std::mem::take(value), part]),
            }
        }
        Some(())
    }
}

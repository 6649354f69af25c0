//! What the groups of `parse` take from a line or a row.

use foldhash::HashSet;
use regex::Regex;
use smallvec::SmallVec;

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
    /// For each group, a place for each match.
    places: SmallVec<[SmallVec<[Value<'static>; 1]>; 3]>,
    /// The matches in readings, since each layer of decoding repeats most of the last.
    in_readings: HashSet<String>,
}

impl Parse {
    pub fn values(&self, inputs: &impl Inputs, room: &Room) -> Values<'static> {
        let mut captures = Captures::new(self, room);
        inputs.search(&self.input, &mut captures);
        let mut values = Values::from_iter(captures.into_values());
        for (value, (_, earlier)) in values.iter_mut().zip(&self.groups) {
            if let (Value::Null, Some(earlier)) = (&value, earlier) {
                // The index has no terms for an object's own JSON, so it could not narrow a search by this field.
                *value = charged(inputs.read(earlier), room).without_objects().into_owned();
            }
        }
        values
    }
}

impl<'a> Captures<'a> {
    fn new(parse: &'a Parse, room: &'a Room) -> Self {
        let places = SmallVec::from_elem(SmallVec::new(), parse.groups.len());
        Self { parse, room, places, in_readings: HashSet::default() }
    }

    fn into_values(self) -> impl Iterator<Item = Value<'static>> + use<> {
        self.places.into_iter().map(Value::in_places)
    }

    pub fn takes_all(&self) -> bool {
        self.parse.takes_all
    }

    /// Searches each element, and says whether any has a match. What it finds stays in step with them.
    pub fn add_each(&mut self, value: &Value<'_>) -> bool {
        let Value::List(places) = value else { return value.text().is_some_and(|text| self.add(&text)) };
        let mut has_match = false;
        for place in places {
            let mut inner = Self::new(self.parse, self.room);
            has_match |= inner.add_each(place);
            if self.room.take(self.places.len() * size_of::<Value<'_>>()).is_none() {
                break;
            }
            self.places.iter_mut().zip(inner.into_values()).for_each(|(all, value)| all.push(value));
        }
        if !has_match {
            self.places.iter_mut().for_each(SmallVec::clear);
        }
        has_match
    }

    fn add(&mut self, text: &str) -> bool {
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
        for (places, (number, _)) in self.places.iter_mut().zip(&self.parse.groups) {
            let part = found.get(*number);
            self.room.take(size_of::<Value<'_>>() + part.map_or(0, |it| it.len()))?;
            places.push(part.map_or(Value::Null, |it| it.as_str().to_owned().into()));
        }
        Some(())
    }
}

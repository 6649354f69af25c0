//! What a new field is under the other readings of the fields that it is made from.
//!
//! A condition on a line's own field tries each reading. One on a new field must too, or `lower(f)` would hide
//! text that `f` shows. Fields are decoded apart, so every combination of their readings is tried.

use spoor_records::{FieldPath, Record};

use super::{Captures, Evaluator, Inputs, LineContext, Room, TooMuchComputed, Value};
use crate::Input;

/// Beside their values as written, by slot.
#[derive(Default)]
pub(crate) struct OtherReadings(Vec<(usize, Value<'static>)>);

/// A line in which some inputs have another reading.
struct Reread<'a, Line> {
    line: &'a Line,
    chosen: Vec<(&'a Input, &'a Value<'a>)>,
}

impl OtherReadings {
    pub fn of(&self, slot: usize) -> impl Iterator<Item = &Value<'static>> {
        self.0.iter().filter(move |(of, _)| *of == slot).map(|(_, value)| value)
    }

    /// Adds those of the evaluator's fields, which take the slots after the line's.
    pub fn add(
        &mut self,
        evaluator: &Evaluator,
        line: &(&Record<'_>, LineContext<'_>),
        room: &Room,
    ) -> Result<(), TooMuchComputed> {
        let (record, LineContext { computed, .. }) = line;
        let others_of = |input: &Input| match input {
            Input::Field(path) => of_field(record, path),
            Input::Computed { slot, .. } => self.of(*slot).map(Value::borrowed).collect(),
            _ => Vec::new(),
        };
        let choices = evaluator.inputs.iter().map(|input| (input, others_of(input)));
        let choices = Vec::from_iter(choices.filter(|(_, others)| !others.is_empty()));
        let count = choices.iter().try_fold(1usize, |count, (_, others)| count.checked_mul(others.len() + 1));
        let mut added = Vec::new();
        // Each number has a digit for each input, and 0 stands for the value as written.
        for mut number in 1..count.ok_or(TooMuchComputed)? {
            room.take(choices.len() * size_of::<Value<'_>>()).ok_or(TooMuchComputed)?;
            let mut chosen = Vec::new();
            for (input, others) in &choices {
                chosen.extend((number % (others.len() + 1)).checked_sub(1).map(|at| (*input, &others[at])));
                number /= others.len() + 1;
            }
            let values = evaluator.values(&Reread { line, chosen }, room)?;
            added.extend((computed.len()..).zip(values).filter(|(_, value)| !value.is_null()));
        }
        added.dedup();
        self.0.extend(added);
        Ok(())
    }
}

/// An array stays whole, so that its length and places hold. Each reading takes one more layer off every element.
fn of_field<'a>(record: &Record<'a>, path: &FieldPath) -> Vec<Value<'a>> {
    let [own, shadowed] = record.layers(path);
    let mut readings = Vec::new();
    for (elements, first) in [(own, 1), (shadowed, 0)] {
        let Some(deepest) = elements.iter().map(|(_, layers)| layers.len()).max() else { continue };
        readings.extend((first..=deepest).map(|depth| {
            Value::of_all(elements.iter().map(
                |(written, layers)| match layers.iter().take(depth).next_back() {
                    Some(decoded) => Value::of_bytes(decoded),
                    None => Value::of_field(*written),
                },
            ))
        }));
    }
    readings
}

impl<Line> Reread<'_, Line> {
    fn reading_of(&self, input: &Input) -> Option<&Value<'_>> {
        self.chosen.iter().find(|(of, _)| *of == input).map(|(_, value)| *value)
    }
}

impl<Line: Inputs> Inputs for Reread<'_, Line> {
    fn read(&self, input: &Input) -> Value<'_> {
        self.reading_of(input).map_or_else(|| self.line.read(input), Value::borrowed)
    }

    fn search(&self, input: &Input, captures: &mut Captures<'_>) {
        let Some(reading) = self.reading_of(input) else { return self.line.search(input, captures) };
        reading.scalars().filter_map(Value::text).for_each(|text| _ = captures.add(&text));
    }
}

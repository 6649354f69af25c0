//! Takes a line through its steps once for each reading of the fields that they read.
//!
//! A condition on a line's own field tries each reading. One on a new field must too, or `lower(f)` would hide text that
//! `f` shows. A pass keeps to one reading of each field. Fields are decoded apart, so there is a pass for each combination,
//! but passes become one again as soon as nothing that is still to be read tells them apart.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use spoor_records::{FieldPath, Record};

use super::arrays::{in_arrays, written};
use super::{Captures, Evaluator, Inputs, LineContext, Origin, Room, TooMuchComputed, Value};
use crate::Input;

/// A field goes by its first node, since a query can spell its name in several ways.
type FieldId = usize;

#[derive(Default)]
pub(crate) struct Pass {
    /// By the slots of [`Input::Computed`].
    pub values: Vec<Value<'static>>,
    /// No condition has left it out. One that is left out still counts for a later negation.
    pub is_kept: bool,
    /// The fields that it does not take as written, each with a place among its other readings.
    chosen: Vec<(FieldId, usize)>,
}

/// What the conditions after some point depend on.
#[derive(Clone, Debug, Default)]
pub(crate) struct Needed {
    pub slots: BTreeSet<usize>,
    pub fields: BTreeSet<FieldPath>,
}

pub(crate) struct Passes<'a, 'r> {
    /// The first takes every field as written. Only that one has the values that no condition needs.
    pub all: &'a mut Vec<Pass>,
    record: &'a Record<'r>,
    origin: Origin<'a>,
    /// Of each field that has been read.
    other_readings: Vec<(FieldId, Vec<Value<'r>>)>,
    /// For all passes together.
    room: Room,
}

impl<'a, 'r> Passes<'a, 'r> {
    pub fn start(record: &'a Record<'r>, origin: Origin<'a>, all: &'a mut Vec<Pass>) -> Self {
        all.resize_with(1, Pass::default);
        all[0].values.clear();
        all[0].is_kept = true;
        Self { all, record, origin, other_readings: Vec::new(), room: Room::for_line(record.raw().len()) }
    }

    /// Adds fields that no condition needs.
    pub fn add_as_written(&mut self, evaluator: &Evaluator) -> Result<(), TooMuchComputed> {
        self.add_to(0, evaluator)?;
        let slots = self.all[0].values.len();
        self.all[1..].iter_mut().for_each(|pass| pass.values.resize(slots, Value::Null));
        Ok(())
    }

    /// `needed` is as before this step.
    pub fn add_to_each(&mut self, evaluator: &Evaluator, needed: &Needed) -> Result<(), TooMuchComputed> {
        for input in evaluator.inputs() {
            if let Input::Field(path) = input
                && self.record.may_have_readings()
            {
                self.branch(path, needed)?;
            }
        }
        (0..self.all.len()).try_for_each(|at| self.add_to(at, evaluator))
    }

    fn add_to(&mut self, at: usize, evaluator: &Evaluator) -> Result<(), TooMuchComputed> {
        let Pass { values, chosen, .. } = &mut self.all[at];
        let line = (self.record, LineContext { computed: values, ..self.origin.into() });
        let added = evaluator.values(&Reread { line, chosen, readings: &self.other_readings }, &self.room)?;
        values.extend(added);
        Ok(())
    }

    /// When a field is first read, gives each pass a copy for each of its other readings.
    fn branch(&mut self, path: &FieldPath, needed: &Needed) -> Result<(), TooMuchComputed> {
        let is_new = |field: &FieldId| self.other_readings.iter().all(|(known, _)| known != field);
        let Some(field) = id_of(self.record, path).filter(is_new) else { return Ok(()) };
        let (readings, count) = (other_readings(self.record, path), self.all.len());
        for (reading, at) in (0..readings.len()).flat_map(|reading| (0..count).map(move |at| (reading, at))) {
            let Pass { values, is_kept, chosen } = &self.all[at];
            let copy = |(slot, value): (usize, &Value<'static>)| match needed.slots.contains(&slot) {
                true => value.clone(),
                false => Value::Null,
            };
            let values = Vec::from_iter(values.iter().enumerate().map(copy));
            let chosen = [&chosen[..], &[(field, reading)]].concat();
            let bytes = values.iter().map(|it| size_of_val(it) + it.memory_bytes()).sum::<usize>();
            self.room.take(bytes + size_of_val(&chosen[..])).ok_or(TooMuchComputed)?;
            self.all.push(Pass { values, is_kept: *is_kept, chosen });
        }
        self.other_readings.push((field, readings));
        Ok(())
    }

    /// Keeps the first of all passes that are equal in what is still needed.
    pub fn join_equal(&mut self, needed: &Needed) {
        if self.all.len() == 1 {
            return;
        }
        let fields = HashSet::from_iter(needed.fields.iter().filter_map(|path| id_of(self.record, path)));
        self.all.iter_mut().for_each(|pass| pass.chosen.retain(|(field, _)| fields.contains(field)));
        let mut known = HashMap::default();
        let firsts = Vec::from_iter(self.all.iter().enumerate().map(|(at, pass)| {
            let values = Vec::from_iter(needed.slots.iter().map(|&slot| &pass.values[slot]));
            *known.entry((values, &pass.chosen)).or_insert(at)
        }));
        for (at, &first) in firsts.iter().enumerate() {
            self.all[first].is_kept |= self.all[at].is_kept;
        }
        let mut firsts = firsts.into_iter().enumerate();
        self.all.retain(|_| firsts.next().is_some_and(|(at, first)| at == first));
    }
}

fn id_of(record: &Record<'_>, path: &FieldPath) -> Option<FieldId> {
    record.nodes_at(path).next()
}

/// An array stays whole, so that its length and places hold. Each reading takes one more layer off every element.
fn other_readings<'a>(record: &Record<'a>, path: &FieldPath) -> Vec<Value<'a>> {
    let (nodes, mut readings) = (record.nodes(), Vec::new());
    let (own, shadowed) =
        (Vec::from_iter(record.nodes_at(path)), Vec::from_iter(record.shadowed_nodes(path)));
    for (found, first) in [(own, 1), (shadowed, 0)] {
        let Some(deepest) = found.iter().map(|&node| nodes.readings(node).count()).max() else { continue };
        readings.extend((first..=deepest).map(|depth| {
            in_arrays(nodes, path, found.iter().copied(), |node| {
                match nodes.readings(node).take(depth).last() {
                    Some(decoded) => Value::of_bytes(decoded),
                    None => Value::of_field(written(nodes, node)),
                }
            })
        }));
    }
    readings
}

/// A line as one pass reads it.
struct Reread<'a, 'r> {
    line: (&'a Record<'r>, LineContext<'a>),
    chosen: &'a [(FieldId, usize)],
    readings: &'a [(FieldId, Vec<Value<'r>>)],
}

impl Reread<'_, '_> {
    /// None for one that it takes as written.
    fn reading_of(&self, input: &Input) -> Option<&Value<'_>> {
        let (Input::Field(path), [_, ..]) = (input, self.chosen) else { return None };
        let field = id_of(self.line.0, path)?;
        let (_, at) = self.chosen.iter().find(|(of, _)| *of == field)?;
        Some(&self.readings.iter().find(|(of, _)| *of == field)?.1[*at])
    }
}

impl Inputs for Reread<'_, '_> {
    fn read(&self, input: &Input) -> Value<'_> {
        self.reading_of(input).map_or_else(|| self.line.read(input), Value::borrowed)
    }

    fn search(&self, input: &Input, captures: &mut Captures<'_>) {
        match self.reading_of(input) {
            Some(reading) => _ = captures.add_each(&reading.without_objects()),
            None => self.line.search(input, captures),
        }
    }
}

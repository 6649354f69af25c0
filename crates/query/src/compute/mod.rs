//! The one evaluator of `eval`, `parse` and `lookup`. Searches, rules and the rows of an aggregate all come here.
//!
//! A formula never fails on a line's content: what cannot be worked out is null. Only its size can stop it.

mod arrays;
mod captures;
mod decimal;
mod functions;
mod line;
mod passes;
mod room;
mod value;

use indexmap::IndexSet;
use jiff::tz::TimeZone;
use regex::Regex;
use smallvec::SmallVec;

use self::captures::Captures;
use self::functions::{Body, Call, Prepared};
pub(crate) use self::functions::{Definition, Gives, Takes, time_zone};
pub use self::line::{LineContext, Origin};
pub(crate) use self::passes::{Needed, Pass, Passes};
pub(crate) use self::room::Room;
pub use self::room::TooMuchComputed;
pub(crate) use self::value::Value;
use crate::{Addition, Formula, Input, Lookup};

/// A line or a row.
pub(crate) trait Inputs {
    fn read(&self, input: &Input) -> Value<'_>;

    /// Offers `parse` the input's texts.
    fn search(&self, input: &Input, captures: &mut Captures<'_>) {
        captures.add_each(&self.read(input));
    }
}

/// Lists that would lie deeper in each other are joined, which bounds the stack.
const MOST_LIST_DEPTH: usize = 32;

type Values<'a> = SmallVec<[Value<'a>; 3]>;

/// A compiled [`Addition`]. Share it between threads freely.
#[derive(Debug)]
pub(crate) struct Evaluator {
    work: Work,
    /// With those that `parse` falls back on.
    inputs: IndexSet<Input>,
}

#[derive(Debug)]
enum Work {
    Eval(Node),
    Parse(captures::Parse),
    /// With the column of each output.
    Lookup(Lookup, Vec<Option<usize>>),
}

#[derive(Debug)]
enum Node {
    Constant(Value<'static>),
    Read(Input),
    Call(&'static Definition, Vec<Node>, Prepared),
}

impl Evaluator {
    /// Fails only for what the parser would have refused.
    pub fn new(addition: &Addition) -> Result<Self, String> {
        let mut inputs: IndexSet<_> = addition.inputs().into_iter().cloned().collect();
        let work = match addition {
            Addition::Eval { formula, .. } => Work::Eval(Node::new(formula)?),
            Addition::Parse { input, regex, groups, takes_all } => {
                inputs.extend(groups.iter().filter_map(|(_, earlier)| earlier.clone()));
                let regex = text_regex(regex)?;
                let numbers = regex.capture_names().enumerate().filter_map(|(at, name)| name.and(Some(at)));
                let groups = numbers.zip(groups.iter().map(|(_, earlier)| earlier.clone())).collect();
                Work::Parse(captures::Parse { input: input.clone(), regex, groups, takes_all: *takes_all })
            }
            Addition::Lookup(lookup) => {
                let columns = lookup.outputs.iter().map(|(title, _)| lookup.table.column(title));
                Work::Lookup(lookup.clone(), columns.collect())
            }
        };
        Ok(Self { work, inputs })
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Input> {
        self.inputs.iter()
    }

    /// One value for each of the addition's names.
    pub fn values(&self, inputs: &impl Inputs, room: &Room) -> Result<Values<'static>, TooMuchComputed> {
        let values = match &self.work {
            Work::Eval(node) => Values::from_iter([node.value(inputs, room).into_owned()]),
            Work::Parse(parse) => parse.values(inputs, room),
            Work::Lookup(lookup, columns) => looked_up(inputs, lookup, columns, room).unwrap_or_default(),
        };
        room.check().map(|()| values)
    }
}

/// Unlike a filter's, it cannot match a part of a character.
pub(crate) fn text_regex(regex: &str) -> Result<Regex, String> {
    Regex::new(regex).map_err(|error| {
        error.to_string().lines().last().unwrap_or_default().trim_start_matches("error: ").to_owned()
    })
}

/// Each column's distinct cells, from the rows of each of the key's values. None once there is no room.
fn looked_up(
    inputs: &impl Inputs,
    lookup: &Lookup,
    columns: &[Option<usize>],
    room: &Room,
) -> Option<Values<'static>> {
    let mut rows = SmallVec::<[_; 2]>::new();
    for value in inputs.read(&lookup.key).elements().filter_map(Value::text) {
        let found = lookup.rows_of(&value);
        room.take(found.len() * size_of::<usize>())?;
        rows.extend(found);
    }
    let of_column = |column: &Option<usize>| {
        let mut cells: SmallVec<[_; 2]> = rows.iter().filter_map(|row| row.cell((*column)?)).collect();
        cells.sort_unstable();
        cells.dedup();
        room.take(cells.iter().map(|cell| size_of::<Value<'_>>() + cell.len()).sum())?;
        Some(Value::in_places(cells.into_iter().map(|cell| cell.to_owned().into())))
    };
    columns.iter().map(of_column).collect()
}

fn charged<'a>(value: Value<'a>, room: &Room) -> Value<'a> {
    room.take(value.memory_bytes()).map_or(Value::Null, |()| value)
}

impl Node {
    fn new(formula: &Formula) -> Result<Self, String> {
        Ok(Self::Constant(match formula {
            Formula::Null => Value::Null,
            Formula::Bool(truth) => Value::Bool(*truth),
            Formula::Number(number) => Value::Number(*number),
            Formula::Text(text) | Formula::Regex(text) => text.clone().into(),
            Formula::Time(time) => Value::Time(*time),
            Formula::Read(input) => return Ok(Self::Read(input.clone())),
            Formula::Call(name, arguments) => return Self::call(name, arguments),
        }))
    }

    fn call(name: &str, arguments: &[Formula]) -> Result<Self, String> {
        let definition = Definition::named(name).ok_or_else(|| format!("`{name}` is not a function"))?;
        let mut prepared = Prepared { regex: None, zone: TimeZone::UTC };
        for (at, argument) in arguments.iter().enumerate() {
            match (definition.argument(at, arguments.len()), argument) {
                (_, Formula::Regex(regex)) => prepared.regex = Some(text_regex(regex)?),
                (Takes::Zone, Formula::Text(zone)) => {
                    prepared.zone = time_zone(zone).ok_or_else(|| format!("`{zone}` is not a time zone"))?
                }
                _ => {}
            }
        }
        Ok(Self::Call(definition, arguments.iter().map(Self::new).collect::<Result<_, _>>()?, prepared))
    }

    /// Each value on the way is charged, even a borrowed one, which bounds the time too.
    fn value<'a>(&'a self, inputs: &'a impl Inputs, room: &Room) -> Value<'a> {
        let (definition, arguments, prepared) = match self {
            Self::Constant(value) => return value.borrowed(),
            Self::Read(input) => return charged(inputs.read(input), room),
            Self::Call(definition, arguments, prepared) => (definition, arguments, prepared),
        };
        let call = Call { prepared, room };
        let mut values = arguments.iter().map(|argument| argument.value(inputs, room));
        match definition.body {
            Body::Each(apply) => in_step(&Values::from_iter(values), 0, &|values| {
                room.take(0).and_then(|()| apply(values, &call)).map_or(Value::Null, |it| charged(it, room))
            }),
            Body::Holds(holds) => {
                let first = values.next().unwrap_or_default();
                let (second, call) = (values.next().unwrap_or(Value::Bool(true)), &call);
                // Without its nulls, which would be gone through again for each of the first's elements.
                let seconds = SmallVec::<[_; 2]>::from_iter(second.elements());
                let pairs = first.elements().flat_map(|a| seconds.iter().map(move |b| (a, *b)));
                settled(pairs.map_while(|(a, b)| call.charge_pair(a, b).map(|()| holds(a, b, call))), true)
                    .unwrap_or_default()
            }
            Body::Whole(apply) => charged(apply(&Values::from_iter(values), &call).unwrap_or_default(), room),
            Body::Case => {
                let is_chosen =
                    |arm: &&[Self]| arm.len() == 1 || arm[0].value(inputs, room).truth() == Some(true);
                let chosen = arguments.chunks(2).find(is_chosen).and_then(<[Self]>::last);
                chosen.map_or(Value::Null, |node| node.value(inputs, room))
            }
            Body::Coalesce => values.find(|value| !value.is_null()).unwrap_or_default(),
            Body::SettledBy(truth) => settled(values.map(|value| value.truth()), truth).unwrap_or_default(),
        }
    }
}

/// As in SQL: `by` if any is, otherwise unknown if any is or there is none, and otherwise the opposite.
fn settled(truths: impl Iterator<Item = Option<bool>>, by: bool) -> Option<Value<'static>> {
    let mut are_known = None;
    for truth in truths {
        if truth == Some(by) {
            return Some(Value::Bool(by));
        }
        *are_known.get_or_insert(true) &= truth.is_some();
    }
    are_known?.then_some(Value::Bool(!by))
}

/// Applies it to the first places of the lists, then to the second, until one list ends. Other values go with each.
fn in_step(
    values: &[Value<'_>],
    depth: usize,
    apply: &impl Fn(&[Value<'_>]) -> Value<'static>,
) -> Value<'static> {
    if values.iter().any(Value::is_null) {
        return Value::Null;
    }
    let length = |value: &Value<'_>| if let Value::List(places) = value { Some(places.len()) } else { None };
    let Some(shortest) = values.iter().filter_map(length).min() else { return apply(values) };
    let all = Value::in_places((0..shortest).map(|at| {
        let place = values.iter().map(|it| if let Value::List(places) = it { &places[at] } else { it });
        in_step(&Values::from_iter(place.map(Value::borrowed)), depth + 1, apply)
    }));
    match depth {
        ..MOST_LIST_DEPTH => all,
        _ => Value::in_places(all.elements().cloned()),
    }
}

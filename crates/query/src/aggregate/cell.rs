//! The values in a table, and their order.

use std::cmp::Ordering;

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use spoor_model::Timestamp;
use spoor_records::{Kind, Record};

use super::exact_json;
use crate::compute::Value;
use crate::text::{Number, WideTime};
use crate::{Input, LineContext};

/// Ordered by value: numbers (numeric strings too), then times, then text, then lists, and null last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Cell {
    /// Text from a record. It is `bare` if it stood without quotes in JSON, and so is shown that way.
    Text {
        text: Box<str>,
        bare: bool,
    },
    /// What a measure gives. Unlike a value that may be searched for, it is shown as a number however it is spelt.
    Number(Box<str>),
    Time(Timestamp),
    /// In a table it may have the nulls and inner lists that keep it in step with others. Those are not [shown](Self::shown).
    List(Box<[Cell]>),
    Null,
}

pub(super) enum Shown<'a> {
    /// It is no list.
    One(&'a Cell),
    List(Vec<&'a Cell>),
}

/// One value of an input, borrowed from the record.
#[derive(Clone, Copy)]
pub(super) enum Scalar<'a> {
    Text { bytes: &'a [u8], bare: bool },
    Time(Timestamp),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank<'a> {
    Number(Number, &'a [u8]),
    /// A time before any [`Timestamp`], which is kept as text. One after them all is in order among the texts.
    Early(WideTime, &'a [u8]),
    Time(Timestamp),
    Text(&'a [u8]),
    List(Vec<Rank<'a>>),
    Null,
}

impl Input {
    /// Visits every value but null.
    #[inline(always)]
    pub(super) fn for_each(
        &self,
        record: &Record<'_>,
        context: LineContext<'_>,
        mut visit: impl FnMut(Scalar<'_>),
    ) {
        match self {
            Self::Field(path) => record.get(path).filter_map(Scalar::of).for_each(visit),
            Self::Time => visit(Scalar::Time(record.time())),
            Self::Source => visit(Scalar::string(context.origin.source.as_bytes())),
            Self::File => visit(Scalar::string(context.origin.file.as_bytes())),
            Self::Record => visit(Scalar::Text { bytes: record.number().to_string().as_bytes(), bare: true }),
            Self::Raw => visit(Scalar::string(record.raw())),
            Self::Computed { slot, .. } => each_scalar(&context.computed[*slot], &mut visit),
        }
    }
}

fn each_scalar(value: &Value<'_>, visit: &mut dyn FnMut(Scalar<'_>)) {
    for element in value.elements() {
        match element {
            Value::Time(time) => visit(Scalar::Time(*time)),
            _ => visit(Scalar::Text {
                bytes: &element.bytes().unwrap_or_default(),
                bare: !matches!(element, Value::Text(_)),
            }),
        }
    }
}

impl<'a> Scalar<'a> {
    /// None for a null.
    #[inline]
    pub fn of(value: spoor_records::Value<'a>) -> Option<Self> {
        (value.kind != Kind::Null)
            .then_some(Self::Text { bytes: value.bytes, bare: value.kind != Kind::String })
    }

    pub fn string(bytes: &'a [u8]) -> Self {
        Self::Text { bytes, bare: false }
    }

    /// Any other array gives its elements.
    pub fn is_empty_array(self) -> bool {
        matches!(self, Self::Text { bytes: [b'[', ..], bare: true })
    }

    pub fn number(self) -> Option<Number> {
        match self {
            Self::Text { bytes, .. } => Number::parse(bytes.trim_ascii()),
            Self::Time(_) => None,
        }
    }

    fn rank(self) -> Rank<'a> {
        match (self, self.number()) {
            (Self::Text { bytes, .. }, Some(number)) => Rank::Number(number, bytes),
            (
                Self::Text {
                    bytes: bytes @ [b'0', _, _, _, b'-', ..] | bytes @ [b'1', b'0'..=b'6', _, _, b'-', ..],
                    ..
                },
                None,
            ) if let Some(time) = WideTime::parse(bytes).filter(|it| it.narrow().is_none()) => {
                Rank::Early(time, bytes)
            }
            (Self::Text { bytes, .. }, None) => Rank::Text(bytes),
            (Self::Time(time), _) => Rank::Time(time),
        }
    }

    /// Tells `5` from `"5"` too, so that which of them is kept does not depend on which came first.
    pub fn compare(self, other: Scalar<'_>) -> Ordering {
        let is_bare = |value| matches!(value, Scalar::Text { bare: true, .. });
        (self.rank(), is_bare(self)).cmp(&(other.rank(), is_bare(other)))
    }

    pub fn to_cell(self) -> Cell {
        match self {
            Self::Text { bytes, bare } => Cell::Text { text: String::from_utf8_lossy(bytes).into(), bare },
            Self::Time(time) => Cell::Time(time),
        }
    }
}

impl Cell {
    pub fn number(number: impl ToString) -> Self {
        Self::Number(number.to_string().into())
    }

    /// As the least or greatest of some values.
    pub fn measured(&self) -> Self {
        match self {
            Self::Text { text, bare: true } if Number::parse(text.as_bytes()).is_some() => {
                Self::Number(text.clone())
            }
            other => other.clone(),
        }
    }

    /// All the input's values: null if it has none, and a list if several.
    pub fn read(input: &Input, record: &Record<'_>, context: LineContext<'_>) -> Self {
        if let Input::Computed { slot, .. } = input {
            return Self::of_value(&context.computed[*slot]);
        }
        let mut cells = Vec::new();
        input.for_each(record, context, |value| cells.push(value.to_cell()));
        Self::of_all(cells)
    }

    pub fn of_value(value: &Value<'_>) -> Self {
        match value {
            Value::Number(number) => Self::number(number),
            Value::List(_) => Self::of_all(value.elements().map(Self::of_value).collect()),
            _ => {
                let mut cell = Self::Null;
                each_scalar(value, &mut |scalar| cell = scalar.to_cell());
                cell
            }
        }
    }

    /// For a table, whose later stages may take its lists in step.
    pub fn in_step(value: &Value<'_>) -> Self {
        Self::in_places_of(value, &mut value.elements().map(Self::of_value))
    }

    /// Takes one of the cells for each of the value's elements.
    pub fn in_places_of(value: &Value<'_>, cells: &mut impl Iterator<Item = Self>) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::List(places) => {
                Self::List(places.iter().map(|it| Self::in_places_of(it, cells)).collect())
            }
            _ => cells.next().unwrap_or(Self::Null),
        }
    }

    /// As it is given, sorted, grouped and tested.
    pub fn shown(&self) -> Shown<'_> {
        fn add<'a>(cell: &'a Cell, elements: &mut Vec<&'a Cell>) {
            match cell {
                Cell::Null => {}
                Cell::List(places) => places.iter().for_each(|place| add(place, elements)),
                _ => elements.push(cell),
            }
        }
        let (Self::List(places), mut elements) = (self, Vec::new()) else { return Shown::One(self) };
        add(self, &mut elements);
        match elements[..] {
            // What `values` gives is a list, even of one.
            [only] if places.len() > 1 => Shown::One(only),
            _ => Shown::List(elements),
        }
    }

    pub fn to_value(&self) -> Value<'_> {
        match self {
            Self::Text { text, bare: false } => Value::of_bytes(text.as_bytes()),
            Self::Text { text, .. } | Self::Number(text) => {
                text.parse().map_or_else(|_| Value::bare(text.as_bytes()), Value::Bool)
            }
            Self::Time(time) => Value::Time(*time),
            Self::List(cells) => Value::in_places(cells.iter().map(Self::to_value)),
            Self::Null => Value::Null,
        }
    }

    pub fn of_all(mut cells: Vec<Self>) -> Self {
        if cells.len() > 1 { Self::List(cells.into()) } else { cells.pop().unwrap_or(Self::Null) }
    }

    pub fn as_scalar(&self) -> Option<Scalar<'_>> {
        match self {
            Self::Text { text, bare } => Some(Scalar::Text { bytes: text.as_bytes(), bare: *bare }),
            Self::Number(text) => Some(Scalar::Text { bytes: text.as_bytes(), bare: true }),
            Self::Time(time) => Some(Scalar::Time(*time)),
            Self::List(_) | Self::Null => None,
        }
    }

    fn rank(&self) -> Rank<'_> {
        match self.shown() {
            Shown::List(cells) => Rank::List(cells.into_iter().map(Self::rank).collect()),
            Shown::One(cell) => cell.as_scalar().map_or(Rank::Null, Scalar::rank),
        }
    }

    /// A key that sorts as the cell does, with its number already read. Null is last in either direction.
    pub fn sort_key(&self, descending: bool) -> impl Ord + use<'_> {
        match (self.rank(), descending) {
            (rank @ Rank::Null, _) | (rank, false) => Directed::Rising(rank),
            (rank, true) => Directed::Falling(std::cmp::Reverse(rank)),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text { text, .. } | Self::Number(text) => super::memory::allocation(text.len()),
                Self::List(cells) => cells.iter().map(Self::memory_bytes).sum(),
                Self::Time(_) | Self::Null => 0,
            }
    }

    pub fn to_json(&self) -> Json {
        match self {
            Self::Text { text, bare } => {
                bare.then(|| exact_json::read(text)).flatten().unwrap_or_else(|| (**text).into())
            }
            Self::Number(text) => unquoted(text).unwrap_or_else(|| (**text).into()),
            Self::Time(time) => time.to_string().into(),
            Self::List(_) => match self.shown() {
                Shown::One(cell) => cell.to_json(),
                Shown::List(cells) => cells.into_iter().map(Self::to_json).collect(),
            },
            Self::Null => Json::Null,
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Directed<T> {
    Falling(std::cmp::Reverse<T>),
    Rising(T),
}

/// None for a number that 64 bits would round, which is then shown as a string, exactly.
fn unquoted(text: &str) -> Option<Json> {
    serde_json::from_str(text)
        .ok()
        .filter(|json: &Json| !json.is_f64() || json.to_string().parse::<BigDecimal>() == text.parse())
}

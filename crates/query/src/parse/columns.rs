//! The columns that an aggregate gives and the fields that stages add, with what each holds.
//!
//! They are known before any line is read, so a `where` on them can be checked as one on a line's own fields cannot.

use std::ops::Range;

use super::{ParseError, Parsed};
use crate::compute::{Definition, Gives, Takes};
use crate::pipeline::FIELD_SUMMARY_COLUMNS;
use crate::{Addition, Aggregate, Delta, Formula, Function, Input, Key};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Holds {
    Numbers,
    Times,
    /// Such as `a - b`, where only the line shows which.
    NumbersOrTimes,
    /// The values of a field.
    Anything,
}

/// Which filter of a query is being read.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    /// The one before the first `|`.
    Search,
    /// A `where` before any aggregate.
    Lines(&'a Columns),
    /// A `where` after one.
    Rows(&'a Columns),
}

impl Subject<'_> {
    /// What it holds, if there is such a column or computed field.
    pub fn column(self, name: &str) -> Option<Holds> {
        match self {
            Self::Search => None,
            Self::Lines(columns) | Self::Rows(columns) => columns.holds(name),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Columns {
    known: Vec<(String, Holds)>,
    /// On lines, the fields that stages have added.
    computed: Vec<Input>,
    slots: usize,
    are_of_rows: bool,
    /// `delta` has made rows of the lines, and each of their fields becomes a column if a stage names it.
    are_open: bool,
}

impl Columns {
    pub fn subject(&self) -> Subject<'_> {
        if self.are_of_rows { Subject::Rows(self) } else { Subject::Lines(self) }
    }

    pub fn computed(&self) -> &[Input] {
        &self.computed
    }

    /// None if there is no such column.
    pub fn holds(&self, name: &str) -> Option<Holds> {
        self.find(name).map(|(_, holds)| *holds)
    }

    pub fn are_open(&self) -> bool {
        self.are_open
    }

    /// The exact spelling wins, as with fields. On lines no other counts, since a line may have that very field.
    fn find(&self, name: &str) -> Option<&(String, Holds)> {
        let alike =
            || self.known.iter().find(|(column, _)| self.are_of_rows && column.eq_ignore_ascii_case(name));
        self.known.iter().find(|(column, _)| column == name).or_else(alike)
    }

    /// What a name means here. `span` is where to report a column that the rows lack.
    pub fn resolve(&self, input: Input, span: Range<usize>) -> Parsed<Input> {
        if self.are_open {
            return Ok(Input::Field(input.name().into()));
        }
        if !self.are_of_rows {
            return Ok(input.or_computed(&self.computed));
        }
        let (column, _) = self.find(input.name()).ok_or_else(|| {
            let names = Vec::from_iter(self.known.iter().map(|(name, _)| &**name));
            ParseError::new(span, format!("the rows here have no column `{}`", input.name()))
                .suggest(format!("their columns are {}", names.join(", ")))
        })?;
        Ok(Input::Field(column.as_str().into()))
    }

    pub fn add(&mut self, addition: &Addition) {
        let holds = if let Addition::Eval { formula, .. } = addition {
            self.given_by(formula)
        } else {
            Holds::Anything
        };
        for name in addition.names() {
            self.known.retain(|(column, _)| column != name);
            self.known.push((name.to_owned(), holds));
            self.computed.retain(|field| field.name() != name);
            self.computed.push(Input::Computed { name: name.to_owned(), slot: self.slots });
            self.slots += 1;
        }
    }

    pub fn add_deltas(&mut self, delta: &Delta) {
        if !self.are_of_rows && !self.are_open {
            let holds = |input: &Input| if *input == Input::Time { Holds::Times } else { Holds::Anything };
            self.known.extend(Input::BUILT_IN.iter().map(|input| (input.name().to_owned(), holds(input))));
            self.are_open = true;
        }
        for name in delta.names() {
            self.known.retain(|(column, _)| column != name);
            self.known.push((name.to_owned(), Holds::Numbers));
        }
    }

    /// Lines keep all their fields for later stages.
    pub fn keep(&mut self, inputs: &[Input]) {
        if self.are_of_rows || self.are_open {
            let known = inputs.iter().map(|input| (input.name().to_owned(), self.read_from(input))).collect();
            *self = Self { known, are_of_rows: true, ..Self::default() };
        }
    }

    pub fn after(&self, aggregate: &Aggregate) -> Self {
        let keys = aggregate.by.iter().map(|key| match key {
            Key::Value(input) => self.read_from(input),
            Key::Bucket(_) => Holds::Times,
        });
        let measures = aggregate.measures.iter().map(|measure| match &measure.function {
            Function::Min(input)
            | Function::Max(input)
            | Function::Values(input)
            | Function::First(input)
            | Function::Last(input) => self.read_from(input),
            _ => Holds::Numbers,
        });
        let known = aggregate.columns().into_iter().zip(keys.chain(measures)).collect();
        Self { known, are_of_rows: true, ..Self::default() }
    }

    pub fn of_field_summary() -> Self {
        let holds = [Holds::Anything, Holds::Numbers, Holds::Numbers, Holds::Anything, Holds::Numbers];
        let known = FIELD_SUMMARY_COLUMNS.map(String::from).into_iter().zip(holds).collect();
        Self { known, are_of_rows: true, ..Self::default() }
    }

    fn read_from(&self, input: &Input) -> Holds {
        match input {
            Input::Time => Holds::Times,
            other => self.holds(other.name()).unwrap_or(Holds::Anything),
        }
    }

    pub fn given_by(&self, formula: &Formula) -> Holds {
        let (definition, arguments) = match formula {
            Formula::Number(_) => return Holds::Numbers,
            Formula::Time(_) => return Holds::Times,
            Formula::Read(input) => return self.read_from(input),
            Formula::Call(name, arguments) if let Some(definition) = Definition::named(name) => {
                (definition, arguments)
            }
            _ => return Holds::Anything,
        };
        let is_value = |(at, argument): &(usize, &Formula)| {
            definition.argument(*at, arguments.len()) != Takes::Condition && **argument != Formula::Null
        };
        let values =
            Vec::from_iter(arguments.iter().enumerate().filter(is_value).map(|(_, it)| self.given_by(it)));
        match (definition.gives, &values[..]) {
            (Gives::Number, _) => Holds::Numbers,
            (Gives::Time, _) => Holds::Times,
            (Gives::Argument, [first, rest @ ..]) if rest.iter().all(|it| it == first) => *first,
            (Gives::Argument, all) if !all.is_empty() && !all.contains(&Holds::Anything) => {
                Holds::NumbersOrTimes
            }
            (Gives::NumberOrTime, [Holds::Numbers, Holds::Numbers] | [Holds::Times, Holds::Times]) => {
                Holds::Numbers
            }
            (Gives::NumberOrTime, [Holds::Times, Holds::Numbers] | [Holds::Numbers, Holds::Times]) => {
                Holds::Times
            }
            (Gives::NumberOrTime, _) => Holds::NumbersOrTimes,
            _ => Holds::Anything,
        }
    }
}

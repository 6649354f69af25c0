//! The columns that an aggregate gives, with what each holds.
//!
//! They are known before any line is read, so a `where` on rows can be checked as one on lines cannot.

use crate::{Aggregate, Function, Input, Key, Pipeline, RowOperator};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Holds {
    Numbers,
    Times,
    /// The values of a field.
    Anything,
}

/// Which filter of a query is being read.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    /// The one before the first `|`.
    Search,
    /// A `where` before any aggregate.
    Lines,
    /// A `where` after one.
    Rows(&'a Columns),
}

impl Subject<'_> {
    /// What it holds, if there is such a column.
    pub fn column(self, name: &str) -> Option<Holds> {
        if let Self::Rows(columns) = self { columns.holds(name) } else { None }
    }
}

pub(super) struct Columns(Vec<(String, Holds)>);

impl Columns {
    /// None if the pipeline has no aggregate so far.
    pub fn of(pipeline: &Pipeline) -> Option<Self> {
        let Pipeline::Aggregate { aggregate, steps } = pipeline else { return None };
        let mut columns = Self(Vec::new()).after(aggregate);
        for step in steps {
            match step {
                RowOperator::Aggregate(later) => columns = columns.after(later),
                RowOperator::Fields(kept) => columns.0.retain(|(name, _)| kept.contains(name)),
                _ => {}
            }
        }
        Some(columns)
    }

    /// None if there is no such column. The exact spelling wins, as with fields.
    pub fn holds(&self, name: &str) -> Option<Holds> {
        let exact = self.0.iter().find(|(column, _)| column == name);
        exact.or_else(|| self.0.iter().find(|(column, _)| column.eq_ignore_ascii_case(name))).map(|it| it.1)
    }

    fn after(&self, aggregate: &Aggregate) -> Self {
        let of_input = |input: &Input| match input {
            Input::Time => Holds::Times,
            other => self.holds(other.name()).unwrap_or(Holds::Anything),
        };
        let keys = aggregate.by.iter().map(|key| match key {
            Key::Value(input) => of_input(input),
            Key::Bucket(_) => Holds::Times,
        });
        let measures = aggregate.measures.iter().map(|measure| match &measure.function {
            Function::Min(input) | Function::Max(input) => of_input(input),
            _ => Holds::Numbers,
        });
        Self(aggregate.columns().into_iter().zip(keys.chain(measures)).collect())
    }
}

//! Exact aggregates. Each worker fills a [`Partial`]; partials merge in any order to the same rows.

mod cell;
mod counted;
mod delta;
mod exact_json;
mod field_summary;
mod finish;
mod first_last;
mod groups;
mod measures;
mod memory;
mod percentile;
mod readings;
mod row_reader;
mod sorted;
mod steps;
mod sum;
mod timeline;
mod unsettled;
mod values;

use serde::{Deserialize, Serialize};
use spoor_model::TimeRange;
use spoor_records::{FieldPath, Record};

use self::cell::Cell;
pub use self::counted::{FieldCounts, LineCount, ValueCount};
pub use self::field_summary::CountedField;
use self::field_summary::FieldSummary;
pub use self::finish::{Finish, Unfinished};
use self::groups::Groups;
pub use self::readings::{Choice, Readings, exact_field};
use self::sorted::SortedLines;
use self::timeline::Timeline;
pub use self::unsettled::Unsettled;
use crate::pipeline::Row;
use crate::{Input, LineContext, Origin, Pipeline, TooMuchComputed};

/// What one partial may take, unless [`Partial::with_limit`] says less.
pub const MEMORY_LIMIT: usize = 512 << 20;

type FinishedRows = Box<dyn ExactSizeIterator<Item = Row> + Send>;

/// The partial that gave this is incomplete, and must be thrown away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TooLarge {
    #[error(
        "an exact answer needs more than {} MiB; narrow the search, group by fewer values, or put a `limit` after `sort`",
        .limit >> 20
    )]
    Memory { limit: usize },
    #[error("one line falls in more than {limit} groups; group by fewer fields that hold arrays")]
    Combinations { limit: usize },
    #[error("its table needs more memory than the node has left; ask for fewer groups")]
    Budget,
    #[error(transparent)]
    Computed(#[from] TooMuchComputed),
    #[error(
        "a line has too many field names for `fieldsummary`, which takes 8,192; leave it out with a filter"
    )]
    Names,
    #[error(
        "`delta` puts all the matching lines in order, and their fields need more than {} MiB; narrow the search or its time",
        .limit >> 20
    )]
    Lines { limit: usize },
}

/// What some of the matching lines contribute to a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partial {
    state: State,
    limit: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum State {
    Groups(Groups, Vec<crate::RowOperator>),
    Sorted(SortedLines),
    Fields(FieldSummary, Vec<crate::RowOperator>),
    Timeline(Timeline, Vec<crate::RowOperator>),
}

impl Partial {
    /// None if the pipeline gives lines.
    pub fn new(pipeline: &Pipeline) -> Option<Self> {
        let state = match pipeline.clone() {
            Pipeline::Lines { .. } => return None,
            Pipeline::Sorted { order, limit, fields } => {
                State::Sorted(SortedLines::new(order, limit, fields))
            }
            Pipeline::Aggregate { aggregate, steps } => State::Groups(Groups::new(aggregate), steps),
            Pipeline::FieldSummary { steps } => State::Fields(FieldSummary::default(), steps),
            Pipeline::Timeline { fields, steps } => State::Timeline(Timeline::new(fields), steps),
        };
        Some(Self { state, limit: MEMORY_LIMIT })
    }

    pub fn with_limit(self, bytes: usize) -> Self {
        Self { limit: bytes.min(MEMORY_LIMIT), ..self }
    }

    /// An estimate, which allows for half-empty tables.
    pub fn memory_bytes(&self) -> usize {
        match &self.state {
            State::Groups(groups, _) => groups.memory_bytes(),
            State::Sorted(lines) => lines.memory_bytes(),
            State::Fields(fields, _) => fields.memory_bytes(),
            State::Timeline(lines, _) => lines.memory_bytes(),
        }
    }

    pub fn add(&mut self, record: &Record<'_>, context: LineContext<'_>) -> Result<(), TooLarge> {
        match &mut self.state {
            State::Groups(groups, _) => groups.add(record, context, self.limit)?,
            State::Sorted(lines) => lines.add(record, context, self.limit)?,
            State::Fields(fields, _) => fields.add(record, context)?,
            State::Timeline(lines, _) => lines.add(record, context, self.limit)?,
        }
        self.check_size()
    }

    /// Adds lines that were counted but not read. `time` runs from the first to just after the last, or is
    /// empty if, in a table with no groups, an earlier and a later line are added otherwise. Such a table
    /// also takes the time of lines that were counted before, as no lines. Returns false,
    /// having added nothing, if the table depends on more than that: a count or a histogram often does not.
    pub fn add_unread(&mut self, lines: u64, time: TimeRange, origin: Origin<'_>) -> Result<bool, TooLarge> {
        let added = match &mut self.state {
            State::Groups(groups, _) => groups.add_unread(lines, time, origin),
            State::Sorted(_) | State::Fields(..) | State::Timeline(..) => false,
        };
        self.check_size().map(|()| added)
    }

    /// Adds lines of a source that were counted when they were indexed. The aggregate must
    /// [take counts](Pipeline::takes_counts), and [keep their time together](crate::Aggregate::keeps_together).
    pub fn add_counts(&mut self, source: &str, counts: &FieldCounts<'_>) -> Result<(), TooLarge> {
        let State::Groups(groups, _) = &mut self.state else { unreachable!("only aggregates take counts") };
        groups.add_counts(source, counts);
        self.check_size()
    }

    /// The same for `fieldsummary`, one field at a time.
    pub fn add_field(&mut self, field: CountedField<'_>) -> Result<(), TooLarge> {
        let State::Fields(fields, _) = &mut self.state else {
            unreachable!("only `fieldsummary` takes fields")
        };
        fields.add_counted(field);
        self.check_size()
    }

    /// `other` must come from the same pipeline.
    pub fn merge(&mut self, other: Self) -> Result<(), TooLarge> {
        match (&mut self.state, other.state) {
            (State::Groups(groups, _), State::Groups(other, _)) => groups.merge(other),
            (State::Sorted(lines), State::Sorted(other)) => lines.merge(other),
            (State::Fields(fields, _), State::Fields(other, _)) => fields.merge(other),
            (State::Timeline(lines, _), State::Timeline(other, _)) => lines.merge(other),
            _ => unreachable!("partials of one pipeline are of one kind"),
        }
        self.check_size()
    }

    /// The table, once every partial has been merged into this one. Its lookups must hold their rows.
    pub fn finish(self) -> Result<FinishedRows, TooLarge> {
        match Unfinished::from(self).advance(|_| true, || false)? {
            Finish::Done(rows) => Ok(rows),
            Finish::Lacks(..) => unreachable!("only a search binds a table that stays in the store"),
            Finish::Cancelled => unreachable!("nothing cancels it"),
        }
    }

    fn check_size(&self) -> Result<(), TooLarge> {
        match &self.state {
            State::Timeline(lines, _) => lines.fits(self.limit),
            _ => memory::fits(self.memory_bytes(), self.limit),
        }
    }
}

/// The row that `| fields` makes of one line.
pub fn project(fields: &[Input], record: &Record<'_>, context: LineContext<'_>) -> Row {
    fields
        .iter()
        .map(|input| (input.name().to_owned(), Cell::read(input, record, context).to_json()))
        .collect()
}

/// One value of that row.
pub fn project_field(field: &FieldPath, record: &Record<'_>) -> serde_json::Value {
    Cell::read(&Input::Field(field.clone()), record, LineContext::default()).to_json()
}

/// As [`project`], with the record's fields as [`exact_field`] gives them.
pub fn project_exactly(fields: &[Input], record: &Record<'_>, context: LineContext<'_>) -> Row {
    let value = |input: &Input| match input {
        Input::Field(field) => exact_field(field, record),
        Input::Computed { slot, .. } => readings::exact_value(&context.computed[*slot]),
        _ => Cell::read(input, record, context).to_json(),
    };
    fields.iter().map(|input| (input.name().to_owned(), value(input))).collect()
}

struct Table {
    columns: Vec<String>,
    rows: Vec<Vec<Cell>>,
}

fn to_row(columns: &[String], cells: &[Cell]) -> Row {
    columns.iter().cloned().zip(cells.iter().map(Cell::to_json)).collect()
}

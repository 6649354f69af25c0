//! A parsed query: which records, and what to do with them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use spoor_model::Timestamp;
use spoor_records::FieldPath;

use crate::formula::place_among;
use crate::text::Number;
use crate::{Addition, Expr, Input, Test};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Includes every `where`, `eval` and `parse` that comes before an aggregate.
    pub filter: Expr,
    /// Further conditions, on [`Input::SOURCE_PATH`] and [`Input::FILE_PATH`] alone. A rule has none.
    pub origins: Vec<Expr>,
    pub pipeline: Pipeline,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pipeline {
    /// The matching lines, newest first. With `fields`, one row for each, made by [`crate::project`].
    Lines { limit: Option<u64>, fields: Vec<Input> },
    /// One row for each of the first lines in this order. Gathered by a [`crate::Partial`].
    Sorted { order: Vec<SortKey<Input>>, limit: Option<u64>, fields: Vec<Input> },
    /// One row for each group, which the steps then work on. Gathered by a [`crate::Partial`].
    Aggregate { aggregate: Aggregate, steps: Vec<RowOperator> },
    /// Likewise, with one row for each field.
    FieldSummary { steps: Vec<RowOperator> },
    /// Likewise, with one row for each line, oldest first. Its first step is a [`RowOperator::Delta`].
    Timeline { fields: Vec<Input>, steps: Vec<RowOperator> },
}

pub(crate) const FIELD_SUMMARY_COLUMNS: [&str; 5] = ["field", "lines", "distinct", "top", "top_lines"];

/// `count by`, `top` and `histogram` are all short for `stats`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    pub by: Vec<Key>,
    pub measures: Vec<Measure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    Value(Input),
    /// The start of the span of this length, counted from 1970, that the line's time falls in.
    Bucket(Duration),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measure {
    /// Its column: `count`, `sum(bytes)`, or what follows `as`.
    pub name: String,
    pub function: Function,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Function {
    Count,
    /// The lines in which it has a value.
    CountOf(Input),
    Sum(Input),
    Min(Input),
    Max(Input),
    Avg(Input),
    Distinct(Input),
    /// From 0 to 100.
    Percentile(Number, Input),
    Median(Input),
    Values(Input),
    /// By the lines' times.
    First(Input),
    Last(Input),
    /// Of a sample, so that one number has none.
    Stdev(Input),
}

/// Works on rows, whose columns it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowOperator {
    Where(Expr),
    Sort(Vec<SortKey<String>>),
    Limit(u64),
    Fields(Vec<String>),
    Aggregate(Aggregate),
    Add(Addition),
    Delta(Delta),
}

/// Adds what a column is, less what it was in the last row with the same values of `by`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// Each column, and the name of its difference.
    pub of: Vec<(String, String)>,
    pub by: Vec<String>,
}

impl Delta {
    pub(crate) const DEFAULT_NAME: &str = "delta";

    pub(crate) fn names(&self) -> Vec<&str> {
        self.of.iter().map(|(_, name)| &**name).collect()
    }
}

impl RowOperator {
    /// Of the columns that it adds or replaces.
    pub(crate) fn names(&self) -> Vec<&str> {
        match self {
            Self::Add(addition) => addition.names(),
            Self::Delta(delta) => delta.names(),
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey<T> {
    pub by: T,
    pub descending: bool,
}

impl Query {
    /// All that a line must meet, with the conditions on its origin.
    pub(crate) fn whole_filter(&self) -> Expr {
        match &self.origins[..] {
            [] => self.filter.clone(),
            origins => Expr::all(origins.iter().chain([&self.filter]).cloned()),
        }
    }

    /// Whether nodes of format 5 could not read it.
    pub fn is_past_fifth_format(&self) -> bool {
        let is_new = |Aggregate { measures, .. }: &Aggregate| {
            use Function::{First, Last, Median, Percentile, Stdev, Values};
            measures.iter().any(|it| {
                matches!(it.function, Percentile(..) | Median(_) | Values(_) | First(_) | Last(_) | Stdev(_))
            })
        };
        let is_new_step = |step: &RowOperator| match step {
            RowOperator::Add(_) | RowOperator::Delta(_) => true,
            RowOperator::Aggregate(aggregate) => is_new(aggregate),
            _ => false,
        };
        self.filter.has_steps()
            || !self.lists().is_empty()
            || matches!(self.pipeline, Pipeline::FieldSummary { .. } | Pipeline::Timeline { .. })
            || matches!(&self.pipeline, Pipeline::Aggregate { aggregate, steps }
                if is_new(aggregate) || steps.iter().any(is_new_step))
    }
}

/// Why a query is refused while such nodes may run.
pub const NEEDS_UPGRADE: &str = "`eval`, `parse`, `delta`, `fieldsummary`, lists, subsearches, percentiles, `stdev`, `values`, `first` and \
    `last` need format 6: upgrade every node first";

impl Pipeline {
    /// What is done to the rows of its first table.
    pub fn steps(&self) -> &[RowOperator] {
        match self {
            Self::Lines { .. } | Self::Sorted { .. } => &[],
            Self::Aggregate { steps, .. } | Self::FieldSummary { steps } | Self::Timeline { steps, .. } => {
                steps
            }
        }
    }

    /// Whether its rows are made of many lines each.
    pub fn sums_up(&self) -> bool {
        !matches!(self, Self::Lines { .. } | Self::Sorted { .. })
    }

    /// All that it reads from a line by name, which for `fieldsummary` is nothing. A computed field stands for [what its filter's steps read](Expr::inputs_of_steps).
    pub fn inputs(&self) -> Vec<&Input> {
        match self {
            Self::Lines { fields, .. } => fields.iter().collect(),
            Self::FieldSummary { .. } => Vec::new(),
            Self::Timeline { fields, .. } => fields.iter().chain([&Input::Time]).collect(),
            // Time breaks ties.
            Self::Sorted { order, fields, .. } => {
                order.iter().map(|it| &it.by).chain(fields).chain([&Input::Time]).collect()
            }
            Self::Aggregate { aggregate: Aggregate { by, measures }, .. } => {
                let keys =
                    by.iter().map(|key| if let Key::Value(input) = key { input } else { &Input::Time });
                let is_by_time = |it: &Measure| matches!(it.function, Function::First(_) | Function::Last(_));
                let time = measures.iter().any(is_by_time).then_some(&Input::Time);
                keys.chain(measures.iter().filter_map(|it| it.function.input())).chain(time).collect()
            }
        }
    }
}

impl Key {
    /// Its column.
    pub fn name(&self) -> &str {
        match self {
            Self::Value(input) => input.name(),
            Self::Bucket(_) => "time",
        }
    }
}

/// The start of the [`Key::Bucket`] that holds this time.
pub(crate) fn bucket(time: Timestamp, span: Duration) -> Timestamp {
    let span = i64::try_from(span.as_nanos()).unwrap_or(i64::MAX).max(1);
    Timestamp(time.0.saturating_sub(time.0.rem_euclid(span)))
}

impl Function {
    pub fn input(&self) -> Option<&Input> {
        match self {
            Self::Count => None,
            Self::CountOf(input)
            | Self::Sum(input)
            | Self::Min(input)
            | Self::Max(input)
            | Self::Avg(input)
            | Self::Distinct(input)
            | Self::Percentile(_, input)
            | Self::Median(input)
            | Self::Values(input)
            | Self::First(input)
            | Self::Last(input)
            | Self::Stdev(input) => Some(input),
        }
    }

    pub(crate) fn input_mut(&mut self) -> Option<&mut Input> {
        match self {
            Self::Count => None,
            Self::CountOf(it) | Self::Sum(it) | Self::Min(it) | Self::Max(it) | Self::Avg(it) => Some(it),
            Self::Distinct(it) | Self::Percentile(_, it) | Self::Median(it) => Some(it),
            Self::Values(it) | Self::First(it) | Self::Last(it) | Self::Stdev(it) => Some(it),
        }
    }

    /// Of a percentile or the median.
    pub fn percent(&self) -> Option<Number> {
        match self {
            Self::Percentile(percent, _) => Some(*percent),
            Self::Median(_) => Some(50u64.into()),
            _ => None,
        }
    }

    pub fn keyword(&self) -> String {
        let keyword = match self {
            Self::Count | Self::CountOf(_) => "count",
            Self::Sum(_) => "sum",
            Self::Min(_) => "min",
            Self::Max(_) => "max",
            Self::Avg(_) => "avg",
            Self::Distinct(_) => "distinct",
            Self::Percentile(percent, _) => return format!("p{percent}"),
            Self::Median(_) => "median",
            Self::Values(_) => "values",
            Self::First(_) => "first",
            Self::Last(_) => "last",
            Self::Stdev(_) => "stdev",
        };
        keyword.to_owned()
    }
}

impl From<Function> for Measure {
    fn from(function: Function) -> Self {
        let name = match function.input() {
            Some(input) => format!("{}({})", function.keyword(), input.name()),
            None => function.keyword(),
        };
        Self { name, function }
    }
}

impl Aggregate {
    pub fn columns(&self) -> Vec<String> {
        let names = self.by.iter().map(Key::name).chain(self.measures.iter().map(|measure| &*measure.name));
        names.map(str::to_owned).collect()
    }
}

impl Pipeline {
    /// Whether this is the row that an aggregate with no `by` gives when nothing reaches it.
    pub fn counted_nothing(&self, row: &Row) -> bool {
        let first = match self {
            Self::Aggregate { aggregate, .. } => Some(aggregate),
            Self::Timeline { .. } => None,
            _ => return false,
        };
        let last = self.steps().iter().rev().find_map(|step| match step {
            RowOperator::Aggregate(aggregate) => Some(aggregate),
            _ => None,
        });
        let added = Vec::from_iter(self.steps().iter().flat_map(RowOperator::names));
        let measured = Vec::from_iter(row.iter().filter(|(name, _)| !added.contains(&name.as_str())));
        // With no measure left, what was computed from them must speak for them.
        if measured.is_empty() && !row.values().all(|value| value.is_null() || *value == 0) {
            return false;
        }
        first.into_iter().chain(last).any(|Aggregate { by, measures }| {
            let is_empty = |(name, value): (&String, &Value)| {
                measures.iter().find(|measure| measure.name == *name).is_some_and(|measure| {
                    match measure.function {
                        Function::Count | Function::CountOf(_) | Function::Distinct(_) => *value == 0,
                        _ => value.is_null(),
                    }
                })
            };
            by.is_empty() && measured.iter().copied().all(is_empty)
        })
    }

    /// Each field whose own values a `where` on the rows compares with a number, and that test.
    pub fn compared_fields(&self) -> Vec<(&FieldPath, &Test)> {
        let Self::Aggregate { aggregate, steps } = self else { return Vec::new() };
        let keys = aggregate.by.iter().filter_map(|key| match key {
            Key::Value(Input::Field(field)) => Some((field.as_str(), field)),
            _ => None,
        });
        let extremes = aggregate.measures.iter().filter_map(|measure| match &measure.function {
            Function::Min(Input::Field(field)) | Function::Max(Input::Field(field)) => {
                Some((&*measure.name, field))
            }
            _ => None,
        });
        let (columns, mut compared) = (Vec::from_iter(keys.chain(extremes)), Vec::new());
        for step in steps
            .iter()
            .take_while(|step| !matches!(step, RowOperator::Aggregate(_)) && step.names().is_empty())
        {
            let RowOperator::Where(filter) = step else { continue };
            filter.for_each_leaf(&mut |leaf| {
                if let (Some(column), Test::Compare(..)) = (&leaf.field, &leaf.test) {
                    let fields =
                        columns.iter().filter(|(name, _)| name.eq_ignore_ascii_case(column.as_str()));
                    compared.extend(fields.map(|&(_, field)| (field, &leaf.test)));
                }
            });
        }
        compared
    }

    /// The columns of its rows, in order. Empty when it gives lines.
    pub fn columns(&self) -> Vec<String> {
        let first = match self {
            Self::Lines { fields, .. } | Self::Sorted { fields, .. } | Self::Timeline { fields, .. } => {
                fields.iter().map(|input| input.name().to_owned()).collect()
            }
            Self::Aggregate { aggregate, .. } => aggregate.columns(),
            Self::FieldSummary { .. } => FIELD_SUMMARY_COLUMNS.map(String::from).into(),
        };
        self.steps().iter().fold(first, |mut columns, step| match step {
            RowOperator::Fields(kept) => kept.clone(),
            RowOperator::Aggregate(aggregate) => aggregate.columns(),
            other => {
                place_among(other.names(), &mut columns);
                columns
            }
        })
    }
}

/// From column name to value, in the order of the columns.
pub type Row = serde_json::Map<String, serde_json::Value>;

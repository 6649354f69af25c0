//! The stages that work on a finished table.

use std::io::Write;

use serde_json::{Number, Value};
use spoor_records::{Parser, Record};

use super::cell::Cell;
use super::groups::Groups;
use super::{MEMORY_LIMIT, Origin, Table, TooLarge};
use crate::{Aggregate, Function, Input, Key, Matcher, RowOperator};

pub(super) fn apply(mut table: Table, step: RowOperator) -> Result<Table, TooLarge> {
    match step {
        RowOperator::Where(filter) => {
            let matcher = Matcher::new(&filter).expect("the parser compiled every regular expression");
            let mut reader = RowReader::default();
            table.rows.retain(|cells| matcher.matches(&reader.read(&table.columns, cells)));
        }
        RowOperator::Sort(order) => {
            let order: Vec<_> =
                order.iter().filter_map(|key| Some((table.position(&key.by)?, key.descending))).collect();
            table.sort(order.into_iter());
        }
        RowOperator::Limit(most) => table.rows.truncate(most.try_into().unwrap_or(usize::MAX)),
        RowOperator::Fields(columns) => {
            let kept: Vec<usize> = columns.iter().filter_map(|name| table.position(name)).collect();
            table
                .rows
                .iter_mut()
                .for_each(|row| *row = kept.iter().map(|&column| row[column].clone()).collect());
            table.columns = columns;
        }
        RowOperator::Aggregate(aggregate) => {
            let times = table.time_columns_after(&aggregate);
            let mut reader = RowReader { times_sort_as_text: true, ..RowReader::default() };
            let mut groups = Groups::new(aggregate);
            for cells in table.rows {
                groups.add(&reader.read(&table.columns, &cells), Origin::default(), MEMORY_LIMIT)?;
            }
            table = groups.into_table();
            for row in &mut table.rows {
                times.iter().for_each(|&column| restore_time(&mut row[column]));
            }
        }
    }
    Ok(table)
}

/// Presents a row as a JSON record, so that conditions and aggregates mean on rows what they mean on lines.
#[derive(Default)]
struct RowReader {
    parser: Parser,
    line: Vec<u8>,
    times_sort_as_text: bool,
}

impl RowReader {
    fn read(&mut self, columns: &[String], cells: &[Cell]) -> Record<'_> {
        self.line.clear();
        for (column, cell) in columns.iter().zip(cells) {
            let value = match cell {
                // Numbers keep their spelling.
                Cell::Text { text, bare: true } | Cell::Number(text) if text.parse::<Number>().is_ok() => {
                    text.to_string()
                }
                Cell::Time(time) if self.times_sort_as_text => {
                    format!(
                        "\"{:.9}\"",
                        jiff::Timestamp::UNIX_EPOCH + jiff::SignedDuration::from_nanos(time.0)
                    )
                }
                other => other.to_json().to_string(),
            };
            let before = if self.line.is_empty() { '{' } else { ',' };
            write!(self.line, "{before}{}:{value}", Value::from(&**column))
                .expect("writing to memory cannot fail");
        }
        self.line.push(b'}');
        self.parser.parse_line(&self.line)
    }
}

fn restore_time(cell: &mut Cell) {
    if let Cell::Text { text, .. } = cell
        && let Ok(time) = text.parse()
    {
        *cell = Cell::Time(time);
    }
}

impl Table {
    fn position(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column == name)
    }

    /// The columns of the aggregate's table that will hold times of this one.
    fn time_columns_after(&self, aggregate: &Aggregate) -> Vec<usize> {
        let holds_times = |input: &Input| {
            let alike = || self.columns.iter().position(|column| column.eq_ignore_ascii_case(input.name()));
            let column = self.position(input.name()).or_else(alike);
            column.is_some_and(|column| self.rows.iter().any(|row| matches!(row[column], Cell::Time(_))))
        };
        let keys = aggregate.by.iter().map(|key| matches!(key, Key::Value(input) if holds_times(input)));
        let measures = (aggregate.measures.iter()).map(
            |it| matches!(&it.function, Function::Min(input) | Function::Max(input) if holds_times(input)),
        );
        keys.chain(measures).enumerate().filter_map(|(column, is_time)| is_time.then_some(column)).collect()
    }

    /// Sorts by each (column, descending) in turn. Rows that tie keep their order.
    pub(super) fn sort(&mut self, order: impl DoubleEndedIterator<Item = (usize, bool)>) {
        for (column, descending) in order.rev() {
            let mut places: Vec<usize> = (0..self.rows.len()).collect();
            places.sort_by_cached_key(|&row| self.rows[row][column].sort_key(descending));
            self.rows = places.into_iter().map(|row| std::mem::take(&mut self.rows[row])).collect();
        }
    }
}

//! The first lines in an order other than time.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use spoor_records::Record;

use super::cell::Cell;
use super::memory::{SLACK, fits};
use super::{Table, TooLarge};
use crate::{Input, LineContext, SortKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SortedLines {
    /// The user's keys, then enough to tell any two lines apart, so that a limit always keeps the same ones.
    order: Vec<SortKey<Input>>,
    limit: usize,
    fields: Vec<Input>,
    /// A cell for each key, then one for each field.
    rows: Vec<Vec<Cell>>,
    /// The first `limit` rows are in order, so no line behind the last of them can be kept.
    is_full: bool,
    bytes: usize,
}

fn row_bytes(row: &Vec<Cell>) -> usize {
    SLACK * size_of_val(row) + row.iter().map(Cell::memory_bytes).sum::<usize>()
}

impl SortedLines {
    pub fn new(mut order: Vec<SortKey<Input>>, limit: Option<u64>, fields: Vec<Input>) -> Self {
        let ties =
            [(Input::Time, true), (Input::Source, false), (Input::File, false), (Input::Record, false)];
        order.extend(ties.map(|(by, descending)| SortKey { by, descending }));
        let limit = limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX).max(1);
        Self { order, limit, fields, rows: Vec::new(), is_full: false, bytes: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(
        &mut self,
        record: &Record<'_>,
        context: LineContext<'_>,
        most_bytes: usize,
    ) -> Result<(), TooLarge> {
        let read = |input| Cell::read(input, record, context);
        if self.is_full {
            let against_last = self.order.iter().zip(&self.rows[self.limit - 1]).map(|(key, last)| {
                read(&key.by).sort_key(key.descending).cmp(&last.sort_key(key.descending))
            });
            if against_last.into_iter().find(|ordering| ordering.is_ne()) == Some(Ordering::Greater) {
                return Ok(());
            }
        }
        let (mut row, mut bytes) = (Vec::with_capacity(self.order.len() + self.fields.len()), 0);
        for cell in self.order.iter().map(|key| &key.by).chain(&self.fields).map(read) {
            // Each may be a copy of a long line.
            bytes += cell.memory_bytes();
            fits(bytes, most_bytes)?;
            row.push(cell);
        }
        self.push(row);
        Ok(())
    }

    pub fn merge(&mut self, other: Self) {
        other.rows.into_iter().for_each(|row| self.push(row));
    }

    fn push(&mut self, row: Vec<Cell>) {
        self.bytes += row_bytes(&row);
        self.rows.push(row);
        if self.rows.len() / 2 >= self.limit {
            self.keep_first();
        }
    }

    fn keep_first(&mut self) {
        let mut table = Table { columns: Vec::new(), rows: std::mem::take(&mut self.rows) };
        // Two versions of a file can have lines that tie on every key, and then only what is shown can order them.
        let columns = 0..self.order.len() + self.fields.len();
        table.sort(columns.map(|at| (at, self.order.get(at).is_some_and(|key| key.descending))));
        self.rows = table.rows;
        self.rows.truncate(self.limit);
        self.is_full = self.rows.len() == self.limit;
        self.bytes = self.rows.iter().map(row_bytes).sum();
    }

    pub fn into_table(mut self) -> Table {
        self.keep_first();
        self.rows.iter_mut().for_each(|row| drop(row.drain(..self.order.len())));
        Table { columns: self.fields.iter().map(|input| input.name().to_owned()).collect(), rows: self.rows }
    }
}

//! Every matching line as a row, oldest first, for `delta`.
//!
//! Files overlap in time, so no worker can tell that two of its lines are neighbours. Only the merged whole is put in order.

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_records::Record;

use super::cell::{Cell, Scalar};
use super::memory::{SLACK, allocation};
use super::readings::spelt_exactly;
use super::{Table, TooLarge};
use crate::compute::{Inputs, Value};
use crate::{Input, LineContext};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Timeline {
    fields: Vec<Input>,
    /// Each with its source.
    files: IndexSet<(String, String), foldhash::fast::RandomState>,
    lines: Vec<TimedLine>,
    bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TimedLine {
    time: Timestamp,
    /// A place in [`Timeline::files`].
    file: usize,
    record: u64,
    cells: Vec<Cell>,
}

impl Timeline {
    pub fn new(fields: Vec<Input>) -> Self {
        Self { fields, files: IndexSet::default(), lines: Vec::new(), bytes: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn fits(&self, limit: usize) -> Result<(), TooLarge> {
        if self.bytes > limit { Err(TooLarge::Lines { limit }) } else { Ok(()) }
    }

    pub fn add(
        &mut self,
        record: &Record<'_>,
        context: LineContext<'_>,
        limit: usize,
    ) -> Result<(), TooLarge> {
        let mut cells = Vec::with_capacity(self.fields.len());
        for input in &self.fields {
            let cell = read(input, record, context);
            // Each may be a copy of a long line.
            self.bytes += cell.memory_bytes();
            self.fits(limit)?;
            cells.push(cell);
        }
        let file = self.place_of(context.origin.source, context.origin.file);
        self.push(TimedLine { time: record.time(), file, record: record.number(), cells });
        Ok(())
    }

    pub fn merge(&mut self, other: Self) {
        let places = Vec::from_iter(other.files.iter().map(|(source, file)| self.place_of(source, file)));
        for line in other.lines {
            self.bytes += line.cells.iter().map(Cell::memory_bytes).sum::<usize>();
            self.push(TimedLine { file: places[line.file], ..line });
        }
    }

    fn push(&mut self, line: TimedLine) {
        self.bytes += SLACK * size_of::<TimedLine>();
        self.lines.push(line);
    }

    fn place_of(&mut self, source: &str, file: &str) -> usize {
        if let Some(last) = self.lines.last()
            && let (last_source, last_file) = &self.files[last.file]
            && (&**last_source, &**last_file) == (source, file)
        {
            return last.file;
        }
        let (place, is_new) = self.files.insert_full((source.to_owned(), file.to_owned()));
        if is_new {
            const ENTRY: usize = size_of::<(u64, String, String, usize)>();
            self.bytes += SLACK * ENTRY + allocation(source.len()) + allocation(file.len());
        }
        place
    }

    /// Lines of one time go by source, file and place in the file, as for `first` and `last`.
    pub fn into_table(self) -> Table {
        let Self { fields, files, mut lines, .. } = self;
        let position = |line: &TimedLine| (line.time, &files[line.file], line.record);
        // Two versions of a file can have lines that tie, and then only what is shown can order them.
        let shown = |line: &TimedLine| serde_json::to_string(&line.cells).expect("cells are plain data");
        lines.sort_unstable_by(|a, b| position(a).cmp(&position(b)).then_with(|| shown(a).cmp(&shown(b))));
        Table {
            columns: fields.iter().map(|input| input.name().to_owned()).collect(),
            rows: lines.into_iter().map(|line| line.cells).collect(),
        }
    }
}

/// Later stages group by these cells, so names that are not UTF-8 must stay apart.
fn read(input: &Input, record: &Record<'_>, context: LineContext<'_>) -> Cell {
    let (line, mut cells) = ((record, context), Vec::new());
    let list = Some(line.read(input)).filter(|it| matches!(it, Value::List(_)));
    input.for_each(record, context, |value| {
        if list.is_some() && value.is_empty_array() {
            return;
        }
        cells.push(match value {
            Scalar::Text { bytes, bare } => Cell::Text { text: spelt_exactly(bytes).into(), bare },
            Scalar::Time(time) => Cell::Time(time),
        })
    });
    match list {
        Some(list) => Cell::in_places_of(&list, &mut cells.into_iter()),
        None => Cell::of_all(cells),
    }
}

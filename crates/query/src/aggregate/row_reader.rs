//! Presents a row as a record, so that conditions and aggregates mean on cells what they mean on a line's values.
//!
//! Cells go by position. Under its column's name, a cell would be taken for a shipper's `message` or a part of a path.

use spoor_records::{FieldPath, Parser, Record};

use super::cell::Cell;
use super::exact_json;

/// The path of every cell, for a test that names no column.
pub(super) const ALL: &str = "all";

pub(super) fn path_of(column: usize) -> FieldPath {
    column.to_string().into()
}

#[derive(Default)]
pub(super) struct RowReader {
    parser: Parser,
    line: String,
    /// Whether [`ALL`] is needed.
    pub lists_all: bool,
    pub times_sort_as_text: bool,
}

impl RowReader {
    pub fn read(&mut self, cells: &[Cell]) -> Record<'_> {
        let values = Vec::from_iter(cells.iter().map(|cell| self.spell(cell)));
        let members = values.iter().enumerate().map(|(column, value)| format!("\"{column}\":{value}"));
        let all = self.lists_all.then(|| format!("\"{ALL}\":[{}]", values.join(",")));
        self.line = format!("{{{}}}", Vec::from_iter(members.chain(all)).join(","));
        self.parser.parse_line(self.line.as_bytes())
    }

    fn spell(&self, cell: &Cell) -> String {
        match cell {
            Cell::Text { text, bare: true } | Cell::Number(text) if exact_json::read(text).is_some() => {
                text.to_string()
            }
            Cell::Time(time) if self.times_sort_as_text => {
                format!("\"{:.9}\"", time.to_jiff())
            }
            Cell::List(cells) => {
                format!("[{}]", Vec::from_iter(cells.iter().map(|it| self.spell(it))).join(","))
            }
            other => other.to_json().to_string(),
        }
    }
}

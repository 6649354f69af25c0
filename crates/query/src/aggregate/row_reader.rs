//! Presents a row as a record, so that conditions and aggregates mean on cells what they mean on a line's values.
//!
//! Cells go by position. Under its column's name, a cell would be taken for a shipper's `message` or a part of a path.
//! The keys have no letter or digit, so that no indicator is found in them.

use spoor_records::{FieldPath, Parser, Record};

use super::cell::{Cell, Shown};
use super::exact_json;

/// The path of every cell, for a test that names no column.
pub(super) const ALL: &str = "~";

pub(super) fn path_of(column: usize) -> FieldPath {
    String::from_iter(format!("{column:b}").chars().map(|digit| if digit == '0' { '(' } else { ')' })).into()
}

#[derive(Default)]
pub(super) struct RowReader {
    parser: Parser,
    keys: Vec<FieldPath>,
    line: String,
    /// Whether [`ALL`] is needed.
    pub lists_all: bool,
    pub times_sort_as_text: bool,
}

impl RowReader {
    pub fn read(&mut self, cells: &[Cell]) -> Record<'_> {
        let values = Vec::from_iter(cells.iter().map(|cell| self.spell(cell)));
        self.keys.extend((self.keys.len()..cells.len()).map(path_of));
        let members =
            self.keys.iter().zip(&values).map(|(key, value)| format!("\"{}\":{value}", key.as_str()));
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
            Cell::List(_) => match cell.shown() {
                Shown::One(cell) => self.spell(cell),
                Shown::List(cells) => {
                    format!("[{}]", Vec::from_iter(cells.iter().map(|it| self.spell(it))).join(","))
                }
            },
            other => other.to_json().to_string(),
        }
    }
}

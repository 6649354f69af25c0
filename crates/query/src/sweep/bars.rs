//! Tables whose cells are parted by bars, as databases print them.

use std::borrow::Cow;

use super::entry::is_verbatim;
use super::layout::{SEPARATORS, Table, cells, is_comment};
use super::remarks::file_names;
use super::spot::holds_any;

/// Gives their rows tabs. Each line keeps its number.
pub(super) fn with_tabs_for_bars(text: &str) -> Cow<'_, str> {
    if !text.contains('|') {
        return text.into();
    }
    let (mut bars, mut tabbed) = (Bars::default(), String::new());
    for line in text.split('\n') {
        for part in line.trim_end_matches('\r').split('\r') {
            tabbed.extend([&*bars.read(part), "\r"]);
        }
        tabbed.push('\n');
    }
    tabbed.into()
}

#[derive(Default)]
struct Bars {
    /// Of the last header.
    width: Option<usize>,
    /// Whether no empty line has come since.
    is_in_table: bool,
}

impl Bars {
    /// A line that may be a row or an entry with bars in it is given in both readings, parted by CR.
    fn read<'a>(&mut self, line: &'a str) -> Cow<'a, str> {
        let trimmed = line.trim();
        self.is_in_table &= !trimmed.is_empty();
        if !line.contains('|') || is_comment(trimmed) || is_verbatim(trimmed) {
            return line.into();
        }
        let cells = Vec::from_iter(cells(line, '|'));
        let row = cells.join("\t");
        let is_numbered = cells[0].eq_ignore_ascii_case("id");
        if !self.is_in_table
            && !line.contains(SEPARATORS)
            && Table::headed(&row, is_numbered, false).is_some()
        {
            *self = Self { width: Some(cells.len()), is_in_table: true };
        }
        match (self.is_in_table, self.width == Some(cells.len())) {
            _ if line.contains('\t') => line.into(),
            // As in free text, a file's name counts in any cell.
            (true, true) if holds_any(line) => {
                let files = cells.iter().flat_map(|cell| file_names(cell, None));
                files.fold(row, |row, name| row + "\r" + name).into()
            }
            (true, true) => row.into(),
            (false, false) => line.into(),
            _ => format!("{row}\r{line}").into(),
        }
    }
}

//! Finds the rows that stand above the header of a table, such as a sheet's title and its date.

use super::spot::holds_any;
use super::table::{Readers, is_comment};

const MOST_LINES_COMPARED: usize = 64;

/// How many lines stand above the header. They fill only their first cells, and hold no indicator.
///
/// So may a row, or a header whose other titles are empty, and a row that is passed over loses its key. Hence most lines
/// from the header on must fill more cells.
pub(super) fn count_title_rows(text: &str, readers: &mut Readers) -> usize {
    let lines = Vec::from_iter(text.lines().take(MOST_LINES_COMPARED));
    let mut cells_of = |line: &str| match is_comment(line.trim()) {
        true => Vec::new(),
        false => readers.widest(line, |_| true).map(|(_, cells)| cells).unwrap_or_default(),
    };
    let rows = Vec::from_iter(lines.iter().map(|line| cells_of(line)));
    let is_wide = |row: &&Vec<String>| row.iter().skip(1).any(|cell| !cell.is_empty());
    let is_filled = |row: &&Vec<String>| row.iter().any(|cell| !cell.is_empty());
    let (titles, table) = rows.split_at(rows.iter().take_while(|row| !is_wide(row)).count());
    let (wide, filled) = (table.iter().filter(is_wide).count(), table.iter().filter(is_filled).count());
    // A header has all the delimiters, stands right above its rows, and seldom starts with several words.
    let may_be_header = titles.last().is_some_and(|last| is_filled(&last))
        && titles.iter().filter(is_filled).any(|row| row.len() > 1 && !row[0].contains(' '));
    let has_titles = wide >= 2
        && 2 * wide > filled
        && !may_be_header
        && !lines[..titles.len()].iter().any(|line| holds_any(line))
        && readers.declared(lines[titles.len()]).is_some();
    if has_titles { titles.len() } else { 0 }
}

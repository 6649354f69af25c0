//! Finds the rows that stand above the header of a table, such as a sheet's title and its date.

use super::columns::Columns;
use super::spot::holds_any;
use super::table::{Readers, is_comment};

const MOST_LINES_COMPARED: usize = 64;

/// How many lines stand above the first that has a chosen title, if they fill only their first cells and hold no indicator.
///
/// Their shape alone proves nothing: `Staff list,` above `user,site` is like `user name,` above `ann,left`, whose row
/// would be lost.
pub(super) fn count_title_rows(text: &str, readers: &mut Readers, columns: &Columns) -> usize {
    for (above, line) in text.lines().take(MOST_LINES_COMPARED).enumerate() {
        // A header may be written as a comment.
        let cells = readers.widest(line.trim_start_matches(['#', ' ']), |_| true);
        let cells = cells.map(|(_, cells)| cells).unwrap_or_default();
        let has_chosen = cells.iter().any(|it| columns.is_chosen(it) && it.parse::<usize>().is_err());
        if has_chosen && readers.declared(line).is_some() {
            return above;
        }
        let may_be_row = cells.iter().skip(1).any(|cell| !cell.is_empty()) || holds_any(line);
        if has_chosen || may_be_row && !is_comment(line.trim()) {
            break;
        }
    }
    0
}

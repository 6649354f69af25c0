//! Numbers in a table that is parted by semicolons. Spreadsheets choose that delimiter where the comma is the decimal mark.
//!
//! Such a cell's value is the number with a point, so that it compares and adds up. What is written is one of its readings.

use super::header::{Head, Header};
use super::split::{Cell, Quoting, cells, is_number};
use crate::fields::Fields;
use crate::nodes::Span;

const DELIMITER: u8 = b';';

/// `-1500,5` and `1.500,5`
fn is_decimal(cell: &[u8]) -> bool {
    let unsigned = cell.strip_prefix(b"-").unwrap_or(cell);
    let Some(comma) = memchr::memchr(b',', unsigned) else { return false };
    let (whole, fraction) = (&unsigned[..comma], &unsigned[comma + 1..]);
    let mut groups = whole.split(|&byte| byte == b'.');
    let is_grouped = groups.next().is_some_and(|first| is_number(first) && first.len() <= 3)
        && groups.all(|group| is_number(group) && group.len() == 3);
    is_number(fraction) && (is_number(whole) || is_grouped)
}

/// The columns in whose first cells a comma parts several values, as in `22,80,443`. There `80,443` is no number either.
pub(super) fn lists(head: &Head<'_>, header: &Header, first_row: usize) -> Vec<u16> {
    if header.delimiter != DELIMITER {
        return Vec::new();
    }
    let mut is_list = vec![false; header.columns.len()];
    // The head may end inside its last line.
    let is_row = |line: &&Span| line.start as usize >= first_row && (line.end as usize) < head.bytes.len();
    for line in head.lines.iter().filter(is_row) {
        for (is_list, Cell { bytes, .. }) in
            is_list.iter_mut().zip(cells(line.of(head.bytes), DELIMITER, Quoting::Spaced))
        {
            *is_list |= bytes.first().is_some_and(u8::is_ascii_digit)
                && bytes.iter().filter(|&&byte| byte == b',').count() > 1;
        }
    }
    (0..).zip(is_list).filter(|(_, is_list)| *is_list).map(|(position, _)| position).collect()
}

/// True of any row that [`add`] would take a cell of.
#[inline]
pub(super) fn may_be_in(header: &Header, row: &[u8]) -> bool {
    let is_between_digits =
        |at: usize| at > 0 && row[at - 1].is_ascii_digit() && row.get(at + 1).is_some_and(u8::is_ascii_digit);
    header.delimiter == DELIMITER && memchr::memchr_iter(b',', row).any(is_between_digits)
}

/// False if the cell is no such number.
pub(super) fn add(
    header: &Header,
    position: usize,
    name: &[u8],
    cell: &[u8],
    fields: &mut Fields<'_>,
) -> bool {
    let is_list = u16::try_from(position).is_ok_and(|it| header.lists.binary_search(&it).is_ok());
    if is_list || !is_decimal(cell) {
        return false;
    }
    fields.keep_written(cell);
    fields.add_decoded(name, |out| {
        out.extend(
            cell.iter().filter(|&&byte| byte != b'.').map(|&byte| if byte == b',' { b'.' } else { byte }),
        );
    });
    true
}

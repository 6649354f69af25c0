//! Numbers as spreadsheets write them: `1.500,5` in a table that is parted by semicolons, and `1,500.5` in any other.
//!
//! Such a cell's value is the plain number, so that it compares and adds up. What is written is one of its readings.
//! A list such as `80,443` is spelt alike, so the head of the file says which columns hold which.

use super::header::{Head, Header};
use super::split::{Quoting, cells, is_number};
use crate::fields::Fields;
use crate::nodes::Span;

/// Spreadsheets choose this delimiter where the comma is the decimal mark.
const SEMICOLON: u8 = b';';

struct Number<'a> {
    is_negative: bool,
    /// Before the decimal mark, with the marks between its thousands.
    whole: &'a str,
    fraction: Option<&'a str>,
}

impl<'a> Number<'a> {
    /// None also if the cell is plain as it stands.
    fn of(cell: &'a [u8], delimiter: u8) -> Option<Self> {
        let (decimal_mark, group_marks) = match delimiter {
            SEMICOLON => (',', &['.', ' ', '\u{a0}', '\u{202f}'][..]),
            _ => ('.', &[','][..]),
        };
        // With a semicolon, `1.500` and `192.168.100.200` are no such numbers.
        let text = str::from_utf8(cell).ok().filter(|it| it.contains([',', '\u{a0}', '\u{202f}']))?;
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (whole, fraction) =
            unsigned.split_once(decimal_mark).map_or((unsigned, None), |(a, b)| (a, Some(b)));
        let mut groups = whole.split(group_marks).map(str::as_bytes);
        let is_grouped = groups.next().is_some_and(|first| is_number(first) && first.len() <= 3)
            && groups.all(|group| is_number(group) && group.len() == 3);
        let is_whole = is_grouped || is_number(whole.as_bytes());
        (is_whole && fraction.is_none_or(|it| is_number(it.as_bytes()))).then_some(Self {
            is_negative: unsigned.len() < text.len(),
            whole,
            fraction,
        })
    }

    /// As `1,500.5` and `1,050` cannot.
    fn may_be_list(&self) -> bool {
        self.fraction.is_none() && !self.whole.contains(",0")
    }
}

/// The columns that are not read as is usual for the delimiter. With semicolons these hold lists, as `22,80,443` shows.
/// With any other they hold numbers.
pub(super) fn unusual_columns(head: &Head<'_>, header: &Header, first_row: usize) -> Vec<u16> {
    let shows_it = |cell: &[u8]| match header.delimiter {
        SEMICOLON => cell.split(|&byte| byte == b',').filter(|part| is_number(part)).count() > 2,
        delimiter => Number::of(cell, delimiter).is_some_and(|number| !number.may_be_list()),
    };
    let mut is_unusual = vec![false; header.columns.len()];
    // The head may end inside its last line.
    let is_row = |line: &&Span| line.start as usize >= first_row && (line.end as usize) < head.bytes.len();
    for line in head.lines.iter().filter(is_row) {
        for (is_unusual, cell) in
            is_unusual.iter_mut().zip(cells(line.of(head.bytes), header.delimiter, Quoting::Spaced))
        {
            *is_unusual |= cell.bytes.first().is_some_and(|first| matches!(first, b'0'..=b'9' | b'-'))
                && shows_it(cell.bytes);
        }
    }
    (0..).zip(is_unusual).filter(|(_, is_unusual)| *is_unusual).map(|(position, _)| position).collect()
}

/// True of any row that [`add`] would take a cell of.
#[inline]
pub(super) fn may_be_in(header: &Header, row: &[u8]) -> bool {
    // The last bytes of the two no-break spaces.
    let mut marks = memchr::memchr3_iter(b',', 0xa0, 0xaf, row);
    let is_before_digit = |at: usize| row.get(at + 1).is_some_and(u8::is_ascii_digit);
    (header.delimiter == SEMICOLON || !header.unusual.is_empty() && header.has_quotes())
        && marks.any(is_before_digit)
}

/// False if the cell is no such number.
pub(super) fn add(
    header: &Header,
    position: usize,
    name: &[u8],
    cell: &[u8],
    fields: &mut Fields<'_>,
) -> bool {
    let is_unusual = u16::try_from(position).is_ok_and(|it| header.unusual.binary_search(&it).is_ok());
    let holds_numbers = is_unusual != (header.delimiter == SEMICOLON);
    let Some(number) = holds_numbers.then(|| Number::of(cell, header.delimiter)).flatten() else {
        return false;
    };
    fields.keep_written(cell);
    fields.add_decoded(name, |out| {
        out.extend(number.is_negative.then_some(b'-'));
        out.extend(number.whole.bytes().filter(u8::is_ascii_digit));
        out.extend(number.fraction.iter().flat_map(|fraction| [b'.'].into_iter().chain(fraction.bytes())));
    });
    true
}

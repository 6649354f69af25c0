//! Numbers as spreadsheets write them: `1.500,5` in a table that is parted by semicolons, and `1,500.5` in any other.
//!
//! Such a cell's value is the plain number, so that it compares and adds up. What is written is one of its readings.
//! A list such as `80,443` is spelt alike, so the head of the file says which columns hold which. Where it cannot,
//! the value stays as it is written and the number is the reading.

use super::header::{Head, Header};
use super::split::{Quoting, cells, is_number};
use crate::fields::Fields;
use crate::nodes::Span;

/// Spreadsheets choose this delimiter where the comma is the decimal mark.
const SEMICOLON: u8 = b';';
/// Added to a column's position, if its cells may be either.
const DOUBTFUL: u16 = 1 << 15;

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

    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.is_negative.then_some(b'-'));
        out.extend(self.whole.bytes().filter(u8::is_ascii_digit));
        out.extend(self.fraction.iter().flat_map(|fraction| [b'.'].into_iter().chain(fraction.bytes())));
    }

    /// As `1,500.5` and `1,050` cannot.
    fn may_be_list(&self) -> bool {
        self.fraction.is_none() && !self.whole.contains(",0")
    }
}

/// What a column's first cells with commas show. The last that any of them shows holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shown {
    Nothing,
    Either,
    Lists,
    Numbers,
}

impl Shown {
    fn by(cell: &[u8], delimiter: u8) -> Self {
        if !matches!(cell, [b'0'..=b'9' | b'-', ..]) {
            return Self::Nothing;
        }
        match Number::of(cell, delimiter) {
            Some(number) if delimiter != SEMICOLON && !number.may_be_list() => Self::Numbers,
            Some(_) => Self::Either,
            None if cell.split(|&byte| byte == b',').filter(|part| is_number(part)).count() > 2 => {
                Self::Lists
            }
            None if Number::of(cell, SEMICOLON).is_some() => Self::Either,
            None => Self::Nothing,
        }
    }
}

/// The columns that are not read as is usual for the delimiter: with semicolons those of lists, and else those of numbers.
pub(super) fn unusual_columns(head: &Head<'_>, header: &Header, first_row: usize) -> Vec<u16> {
    let mut shown = vec![Shown::Nothing; header.columns.len()];
    for line in head.lines.iter().filter(|line| line.start as usize >= first_row) {
        let row = cells(line.of(head.bytes), header.delimiter, Quoting::Spaced);
        for (shown, cell) in shown.iter_mut().zip(row) {
            *shown = Shown::by(cell.bytes, header.delimiter).max(*shown);
        }
    }
    let marked = |(position, shown): (u16, Shown)| match (shown, header.delimiter == SEMICOLON) {
        (Shown::Lists, true) | (Shown::Numbers, false) => Some(position),
        (Shown::Either, false) => Some(position + DOUBTFUL),
        _ => None,
    };
    let mut columns = Vec::from_iter((0..).zip(shown).filter_map(marked));
    columns.sort_unstable();
    columns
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
    let is_marked = |mark: u16| {
        position < header.columns.len() && header.unusual.binary_search(&(position as u16 + mark)).is_ok()
    };
    if is_marked(0) != (header.delimiter == SEMICOLON)
        && let Some(number) = Number::of(cell, header.delimiter)
    {
        fields.keep_written(cell);
        fields.add_decoded(name, |out| number.write(out));
        return true;
    }
    if is_marked(DOUBTFUL)
        && let Some(number) = Number::of(cell, header.delimiter).or_else(|| Number::of(cell, SEMICOLON))
    {
        let start = fields.begin_decoded();
        number.write(&mut fields.table.text);
        let reading = (fields.table.nodes.count(), Span::new(start, fields.table.text.len()));
        fields.table.written_values.push(reading);
        fields.add(name, cell);
        return true;
    }
    false
}

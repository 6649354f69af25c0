//! Numbers as spreadsheets write them: `1.500,5` and `1,500.5`.
//!
//! Where the file shows which mark is the decimal one, such a cell's value is the plain number, so that it compares and
//! adds up. What is written, and every other number that the cell may be, is a reading, so that no comparison misses it.

use std::net::Ipv4Addr;

use super::header::{Head, Header};
use crate::table::Fields;
use crate::text::Span;
use crate::text::split::{Quoting, cells, is_number};

/// Spreadsheets choose this delimiter where the comma is the decimal mark.
const SEMICOLON: u8 = b';';
/// Of an entry of [`Header::unusual`], these hold the column's position, and the others what it has [`Shown`].
const POSITION_BITS: u32 = 14;
/// No longer cell is taken for a number, so that looking for one takes linear time.
const CELL_BYTES_MAX: usize = 64;

/// What comes before a fraction.
#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Point,
    Comma,
}

struct Number<'a> {
    is_negative: bool,
    /// Before the decimal mark, with the marks between its thousands.
    whole: &'a str,
    fraction: Option<&'a str>,
}

impl<'a> Number<'a> {
    fn of(cell: &'a [u8], mark: Mark) -> Option<Self> {
        let (decimal_mark, group_marks) = match mark {
            Mark::Comma => (',', &['.', ' ', '\u{a0}', '\u{202f}'][..]),
            Mark::Point => ('.', &[','][..]),
        };
        if !matches!(cell, [b'0'..=b'9' | b'-', ..]) || cell.len() > CELL_BYTES_MAX {
            return None;
        }
        let text = str::from_utf8(cell).ok()?;
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (whole, fraction) =
            unsigned.split_once(decimal_mark).map_or((unsigned, None), |(a, b)| (a, Some(b)));
        let mut groups = whole.split(group_marks).map(str::as_bytes);
        let is_grouped = groups.next().is_some_and(|it| is_number(it) && it.len() <= 3 && it[0] != b'0')
            && groups.all(|group| is_number(group) && group.len() == 3);
        let is_whole = is_number(whole.as_bytes()) || is_grouped && text.parse::<Ipv4Addr>().is_err();
        (is_whole && fraction.is_none_or(|it| is_number(it.as_bytes()))).then_some(Self {
            is_negative: unsigned.len() < text.len(),
            whole,
            fraction,
        })
    }

    /// None also if the cell is that number as it stands. Only with semicolons may `1.500` be 1500.
    fn respelt(cell: &'a [u8], mark: Mark, delimiter: u8) -> Option<Self> {
        let may_group =
            mark == Mark::Comma && delimiter == SEMICOLON && cell.iter().any(|byte| b". ".contains(byte));
        (may_group || has_unusual_mark(cell)).then(|| Self::of(cell, mark))?
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.is_negative.then_some(b'-'));
        out.extend(self.whole.bytes().filter(u8::is_ascii_digit));
        out.extend(self.fraction.iter().flat_map(|fraction| [b'.'].into_iter().chain(fraction.bytes())));
    }
}

/// A comma, or a no-break space.
fn has_unusual_mark(cell: &[u8]) -> bool {
    cell.iter().any(|&byte| byte == b',' || !byte.is_ascii())
}

/// What a column's first cells show.
#[derive(Clone, Copy, PartialEq)]
enum Shown {
    Points,
    Commas,
    Lists,
    /// As `100,200,300` does.
    ListsOrNumbers,
}

impl Shown {
    const ALL: [Self; 4] = [Self::Points, Self::Commas, Self::Lists, Self::ListsOrNumbers];

    fn by(cell: &[u8], delimiter: u8) -> Option<Self> {
        let has_many_parts = || cell.split(|&byte| byte == b',').filter(|part| is_number(part)).count() > 2;
        match (Number::of(cell, Mark::Point), Number::of(cell, Mark::Comma)) {
            (Some(number), None) if number.fraction.is_some() => Some(Self::Points),
            // No item of a list starts with a zero.
            (Some(number), _) if delimiter != SEMICOLON && number.whole.contains(",0") => Some(Self::Points),
            (Some(_), None) => Some(Self::ListsOrNumbers),
            (None, Some(number)) if number.fraction.is_some() => Some(Self::Commas),
            (None, None) if has_many_parts() => Some(Self::Lists),
            _ => None,
        }
    }

    /// `seen` says of each of [`Self::ALL`] whether a cell has shown it.
    fn by_all(seen: [bool; 4]) -> Option<Self> {
        match seen {
            [true, false, ..] => Some(Self::Points),
            [false, _, true, _] => Some(Self::Lists),
            [.., true] => Some(Self::ListsOrNumbers),
            [false, true, ..] => Some(Self::Commas),
            _ => None,
        }
    }

    fn entry(self, position: usize) -> Option<u16> {
        (position < 1 << POSITION_BITS).then_some((self as u16) << POSITION_BITS | position as u16)
    }

    fn of_column(header: &Header, position: usize) -> Option<Self> {
        let is_listed = |entry| header.unusual.binary_search(&entry).is_ok();
        Self::ALL.into_iter().find(|shown| shown.entry(position).is_some_and(is_listed))
    }
}

/// The columns whose first cells show how they are spelt.
pub(super) fn unusual_columns(head: &Head<'_>, header: &Header, first_row: usize) -> Vec<u16> {
    let mut seen = vec![[false; 4]; header.columns.len()];
    for line in head.lines.iter().filter(|line| line.start as usize >= first_row) {
        let row = cells(line.of(head.bytes), header.delimiter, Quoting::Spaced);
        for (seen, cell) in
            seen.iter_mut().zip(row).filter(|(_, cell)| matches!(cell.bytes, [b'0'..=b'9' | b'-', ..]))
        {
            Shown::by(cell.bytes, header.delimiter).inspect(|&shown| seen[shown as usize] = true);
        }
    }
    let entries = seen.into_iter().enumerate().filter_map(|(at, seen)| Shown::by_all(seen)?.entry(at));
    let mut columns = Vec::from_iter(entries);
    columns.sort_unstable();
    columns
}

/// True of any rows that [`add`] would take a cell of.
#[inline]
pub(super) fn may_be_in(header: &Header, rows: &[u8]) -> bool {
    let is_number = |run: &[u8]| {
        let respelt = |mark| Number::respelt(run.trim_ascii(), mark, header.delimiter);
        respelt(Mark::Point).or_else(|| respelt(Mark::Comma)).is_some()
    };
    // The others are the bytes of the two no-break spaces.
    let is_of_number =
        |byte: &&u8| matches!(byte, b'0'..=b'9' | b','..=b'.' | 0xc2 | 0xa0 | 0xe2 | 0x80 | 0xaf | b' ');
    let end_of_run = |at: usize| at + rows[at..].iter().take(CELL_BYTES_MAX).take_while(is_of_number).count();
    let is_in_number = |at: usize| {
        rows.get(at + 1).is_some_and(u8::is_ascii_digit) && {
            let start = at - rows[..at].iter().rev().take(CELL_BYTES_MAX).take_while(is_of_number).count();
            // The seconds of `10:07:00,123` are no cell.
            !rows[..start].ends_with(b":") && is_number(&rows[start..end_of_run(at)])
        }
    };
    let has_marks = || memchr::memchr3_iter(b',', 0xa0, 0xaf, rows).any(is_in_number);
    match header.delimiter {
        _ if !header.has_quotes() => false,
        // A cell with a comma is in quotes, and has a digit on each side of it.
        b',' => {
            memchr::memchr(b'"', rows).is_some()
                && has_comma_between_digits(rows)
                && memchr::memchr_iter(b'"', rows).any(|at| {
                    let end = end_of_run(at + 1);
                    rows.get(end) == Some(&b'"') && is_number(&rows[at + 1..end])
                })
        }
        SEMICOLON => {
            let may_group = |&at: &usize| {
                matches!(rows[..at], [.., b'0'..=b'9'])
                    && matches!(rows[at + 1..], [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', ..])
                    // Of the marks between thousands, only the last need be found.
                    && !matches!(rows.get(at + 4), Some(b'0'..=b'9' | b'.'))
            };
            has_marks() || memchr::memchr2_iter(b'.', b' ', rows).filter(may_group).any(is_in_number)
        }
        _ => has_marks(),
    }
}

fn has_comma_between_digits(rows: &[u8]) -> bool {
    memchr::memchr_iter(b',', rows)
        .any(|at| matches!((&rows[..at], &rows[at + 1..]), ([.., b'0'..=b'9'], [b'0'..=b'9', ..])))
}

/// False if the cell is no such number.
pub(super) fn add(
    header: &Header,
    position: usize,
    name: &[u8],
    cell: &[u8],
    fields: &mut Fields<'_>,
) -> bool {
    let [by_point, by_comma] =
        [Mark::Point, Mark::Comma].map(|it| Number::respelt(cell, it, header.delimiter));
    if by_point.is_none() && by_comma.is_none() || header.delimiter == b',' && !cell.contains(&b',') {
        return false;
    }
    let has_semicolons = header.delimiter == SEMICOLON;
    let (value, readings) = match Shown::of_column(header, position) {
        Some(Shown::Lists) => return false,
        Some(Shown::Points) if Number::of(cell, Mark::Point).is_some() => (by_point, [None, None]),
        Some(Shown::Commas) if by_comma.is_some() && has_semicolons => (by_comma, [None, None]),
        // `22,80` may be a list.
        Some(Shown::Commas) if by_comma.is_some() => (None, [by_comma, None]),
        None if has_semicolons && has_unusual_mark(cell) => (by_comma, [by_point, None]),
        _ => (None, [by_point, by_comma]),
    };
    for number in readings.iter().flatten() {
        let start = fields.begin_decoded();
        number.write(&mut fields.table.text);
        let reading = (fields.table.nodes.count(), Span::new(start, fields.table.text.len()));
        fields.table.written_values.push(reading);
        fields.table.rival_numbers.push(reading);
    }
    match value {
        Some(number) => {
            fields.keep_written(cell);
            fields.add_decoded(name, |out| number.write(out));
        }
        None => fields.add(name, cell),
    }
    true
}

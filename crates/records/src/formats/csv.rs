//! Tables with a row of column names, as programs and spreadsheets save them.

use super::csv_header::{self, is_blank, renamed, shape};
use super::header::{CSV, Head, Header, HeaderFormat, HeaderLine};
use super::{key_value, spelt_numbers};
use crate::edition::{Change, Edition};
use crate::table::Fields;
use crate::text::split::{Cell, Quoting, cells, first_cell, split_once, with_name};

pub(super) const FORMAT: HeaderFormat = HeaderFormat { name: CSV, detect, classify, parse, has_quotes: true };
/// A table that may as well be a log under a banner. It is read as both, so that neither loses its fields.
pub(super) const DOUBTFUL: HeaderFormat =
    HeaderFormat { detect: csv_header::detect, parse: parse_with_pairs, ..FORMAT };
const DOUBTFUL_POSITION: u8 = 6;

fn detect(head: &Head<'_>, is_chosen: bool) -> Option<(Header, usize)> {
    csv_header::detect(head, is_chosen)
        .filter(|(header, start)| is_chosen || !csv_header::is_doubtful(head, header, *start))
}

/// Spreadsheets save an empty row as delimiters, and files that were joined repeat their names.
fn classify(header: &Header, line: &[u8], edition: Edition) -> HeaderLine {
    // Most rows start with a digit, and few names do.
    let starts_names =
        |first: &u8| header.columns.first().and_then(|name| name.as_bytes().first()) == Some(first);
    if line.first().is_some_and(|first| first.is_ascii_digit() && !starts_names(first)) {
        return HeaderLine::Record;
    }
    let repeats_names = || {
        cells(line, header.delimiter, Quoting::usual(edition))
            .map(|cell| cell.bytes)
            .eq(header.columns.iter().map(String::as_bytes))
    };
    if is_blank(line, header.delimiter, edition) || repeats_names() {
        return HeaderLine::Ignored;
    }
    edition
        .has(Change::RenamedColumns)
        .then(|| renamed(header, line))
        .flatten()
        .map_or(HeaderLine::Record, HeaderLine::Changes)
}

impl Header {
    pub fn may_be_banner(&self) -> bool {
        self.format == DOUBTFUL_POSITION
    }

    pub fn is_blank_row(&self, line: &[u8]) -> bool {
        self.has_quotes() && is_blank(line, self.delimiter, Edition::OF_STRUCTURE)
    }

    /// Whether the row fits the header only if `\"` is taken for a quote. It is also how a quoted path may end.
    #[inline]
    fn escapes_with_backslashes(&self, row: &[u8]) -> bool {
        let fits = |quoting| {
            let cells = cells(row, self.delimiter, quoting);
            cells.clone().count() == self.columns.len()
                && cells.into_iter().all(|cell| cell.escape.is_some() || !cell.bytes.starts_with(b"\""))
        };
        memchr::memchr_iter(b'\\', row).any(|at| row.get(at + 1) == Some(&b'"'))
            && fits(Quoting::Backslash)
            && !fits(Quoting::Spaced)
    }

    /// Whether `joined`, which starts with `line` and goes on to a closing quote, is several rows.
    #[cold]
    pub fn is_joined_wrongly(&self, line: &[u8], joined: &[u8], line_end: u8) -> bool {
        self.are_whole_rows(joined, line_end)
            || self.escapes_with_backslashes(line) && !self.is_as_wide_as(joined)
    }

    /// Whether `joined` is one row, none of whose later lines may be a row itself.
    #[cold]
    pub fn is_surely_one_row(&self, joined: &[u8], line_end: u8) -> bool {
        self.is_as_wide_as(joined) && self.has_no_later_row(joined, line_end)
    }

    #[cold]
    pub fn has_no_later_row(&self, joined: &[u8], line_end: u8) -> bool {
        let first_cell = |line| split_once(line, self.delimiter).map(|it| it.0).filter(|it| !it.is_empty());
        let start = first_cell(joined);
        let starts_alike = |line| first_cell(line).zip(start).is_some_and(|(a, b)| shape(a).eq(shape(b)));
        let later = Vec::from_iter(lines(joined, line_end).skip(1));
        !later.iter().copied().any(starts_alike)
            && !later.iter().rev().skip(1).any(|line| self.is_as_wide_as(line))
    }

    fn is_as_wide_as(&self, row: &[u8]) -> bool {
        cells(row, self.delimiter, Quoting::Spaced).count() == self.columns.len()
    }

    /// Whether nearly every line is as wide as the table and starts like the first, so that the quotes are stray.
    fn are_whole_rows(&self, text: &[u8], line_end: u8) -> bool {
        let start = text.split(|&byte| byte == self.delimiter).next().unwrap_or(text);
        let is_whole_row = |line: &&[u8]| {
            let mut row = line.split(|&byte| byte == self.delimiter);
            row.next().is_some_and(|cell| !cell.is_empty() && shape(cell).eq(shape(start)))
                && row.count() + 1 == self.columns.len()
        };
        let lines = || lines(text, line_end);
        self.columns.len() > 1 && lines().filter(is_whole_row).count() * 5 > lines().count() * 4
    }
}

/// A line feed ends a line whatever else does.
fn lines(text: &[u8], line_end: u8) -> impl Iterator<Item = &[u8]> {
    text.split(move |&byte| byte == line_end || byte == b'\n')
}

impl Cell<'_> {
    #[inline]
    pub fn add_to(self, fields: &mut Fields<'_>, name: &[u8]) {
        let Some(escape) = self.escape else { return fields.add(name, self.bytes) };
        fields.add_decoded(name, |out| {
            let mut rest = self.bytes;
            while let Some(at) = memchr::memchr(escape, rest) {
                let is_escape = rest.get(at + 1).is_some_and(|&next| next == b'"' || next == escape);
                out.extend_from_slice(&rest[..at]);
                out.push(rest[at + usize::from(is_escape)]);
                rest = &rest[at + 1 + usize::from(is_escape)..];
            }
            out.extend_from_slice(rest);
        });
    }
}

pub(super) fn parse(header: &Header, row: &[u8], fields: &mut Fields<'_>) {
    let edition = fields.table.edition;
    let has_backslashes = edition.has(Change::CsvDialects) && header.escapes_with_backslashes(row);
    let quoting = if has_backslashes { Quoting::Backslash } else { Quoting::usual(edition) };
    if edition.has(Change::SpeltNumbers) && spelt_numbers::may_be_in(header, row) {
        for (position, cell) in cells(row, header.delimiter, quoting).enumerate() {
            with_name(&header.columns, position, |name| {
                if !spelt_numbers::add(header, position, name, cell.bytes, fields) {
                    cell.add_to(fields, name);
                }
            });
        }
        return;
    }
    header.add_delimited(fields, row, header.delimiter, |fields, position, rest| {
        let (cell, length) = first_cell(rest, header.delimiter, quoting);
        if cell.escape.is_some() {
            with_name(&header.columns, position, |name| cell.add_to(fields, name));
        } else {
            header.add(fields, position, cell.bytes);
        }
        length
    });
}

/// A cell's text adds no value to a column.
fn parse_with_pairs(header: &Header, row: &[u8], fields: &mut Fields<'_>) {
    parse(header, row, fields);
    key_value::each_pair(row, fields.table.edition, |key, value| {
        if !header.columns.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(key)) {
            fields.add_pair(key, value.bytes);
        }
    });
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::table::Table;
    use crate::text::vector::levels;

    #[test]
    fn a_row_has_the_fields_of_its_cells_taken_one_by_one() {
        let parts = [
            ",",
            ",",
            ",",
            ",,,,,,,,,,,,,,,,,",
            "a",
            "bc",
            "\"",
            ",\"",
            "\",",
            "\"\"",
            " ",
            "\t",
            "!",
            "a long cell of many words",
        ];
        let names: Vec<_> =
            (0..90).map(|at| if at == 7 { String::new() } else { format!("c{at}") }).collect();
        let (header, mut random) =
            (Header::new(b',', names.iter().map(String::as_bytes)), StdRng::seed_from_u64(1));
        for _ in 0..5000 {
            let row: String =
                (0..random.random_range(0..60)).map(|_| *parts.choose(&mut random).unwrap()).collect();
            let row = row.as_bytes();
            let read = |level, add: &dyn Fn(&mut Fields<'_>)| {
                let mut table = Table { level, ..Table::default() };
                add(&mut Fields::new(&mut table, row, row, 0));
                let fields = table.view(row, &header.columns).fields();
                fields.map(|field| (field.name().to_vec(), field.value.bytes.to_vec())).collect::<Vec<_>>()
            };
            for level in levels() {
                let expected = read(level, &|fields| {
                    for (at, cell) in cells(row, b',', Quoting::Spaced).enumerate() {
                        with_name(&names, at, |name| cell.add_to(fields, name));
                    }
                });
                assert_eq!(
                    read(level, &|fields| parse(&header, row, fields)),
                    expected,
                    "{}",
                    row.escape_ascii()
                );
            }
        }
    }
}

//! Tables with a row of column names, as programs and spreadsheets save them.

use super::header::{Head, Header, HeaderFormat, HeaderLine};
use super::is_log_line;
use super::split::{cells, first_cell, with_name};
use crate::fields::Fields;

pub(super) const FORMAT: HeaderFormat =
    HeaderFormat { name: "csv", detect, classify, parse, has_quotes: true };

const DELIMITERS: [u8; 4] = *b",;\t|";
const TITLE_ROWS_MAX: usize = 10;
const SAMPLE_ROWS: usize = 30;

/// Lines that are taken for a title or for column names cannot be searched, so this asks for evidence.
fn detect(head: &Head<'_>, is_chosen: bool) -> Option<(Header, usize)> {
    let has_table_name = head
        .key
        .rsplit('.')
        .take(2)
        .any(|part| ["csv", "tsv"].iter().any(|name| part.eq_ignore_ascii_case(name)));
    let is_expected = is_chosen || has_table_name;
    for index in 0..=TITLE_ROWS_MAX {
        let line = match head.line(index) {
            // Excel's hint of the delimiter.
            Some([b's', b'e', b'p', b'=', _]) => continue,
            Some(line) if !is_log_line(line) => line,
            _ => break,
        };
        let delimiter =
            DELIMITERS.into_iter().rev().max_by_key(|&delimiter| cells(line, delimiter).count())?;
        let rows = (index + 1..).map_while(|row| head.line(row)).filter(|row| !is_blank(row, delimiter));
        let rows: Vec<_> = rows.take(SAMPLE_ROWS).collect();
        if names_columns(line, &rows, delimiter, is_expected) {
            return Some(header_at(head, index, delimiter));
        }
        if !could_be_title(line, is_expected) {
            break;
        }
    }
    let first = head.line(0).filter(|_| is_chosen)?;
    Some(header_at(
        head,
        0,
        DELIMITERS.into_iter().rev().max_by_key(|&delimiter| cells(first, delimiter).count())?,
    ))
}

fn header_at(head: &Head<'_>, index: usize, delimiter: u8) -> (Header, usize) {
    let line = head.lines[index];
    let names = line.of(head.bytes);
    let names = names.strip_prefix(b"#").unwrap_or(names);
    (Header::new(delimiter, cells(names, delimiter).map(|cell| cell.bytes)), line.end as usize)
}

/// A line with an address in it is data, wherever it stands.
fn could_be_title(line: &[u8], is_expected: bool) -> bool {
    let has_address = line
        .split(|byte| !byte.is_ascii_digit() && *byte != b'.')
        .any(|run| str::from_utf8(run).is_ok_and(|run| run.parse::<std::net::Ipv4Addr>().is_ok()));
    let is_narrow =
        |&delimiter: &u8| cells(line, delimiter).filter(|cell| !cell.bytes.is_empty()).count() <= 2;
    line.starts_with(b"#") || DELIMITERS.iter().all(is_narrow) && (is_expected || !has_address)
}

fn names_columns(line: &[u8], rows: &[&[u8]], delimiter: u8, is_expected: bool) -> bool {
    let names: Vec<_> = cells(line, delimiter).map(|cell| cell.bytes).collect();
    let rows: Vec<Vec<_>> =
        rows.iter().map(|row| cells(row, delimiter).map(|cell| cell.bytes).collect()).collect();
    let named = names.iter().filter(|name| !name.is_empty()).count();
    let filled = |row: &Vec<&[u8]>| row.iter().filter(|cell| !cell.is_empty()).count();
    if named < 2 || !names.iter().all(|name| name.is_empty() || is_name(name)) {
        return false;
    }
    // A title is much narrower than the table under it, even when it is padded with delimiters.
    if rows
        .first()
        .is_some_and(|row| filled(row) > named && row.iter().all(|cell| cell.is_empty() || is_name(cell)))
    {
        return false;
    }
    if is_expected {
        return true;
    }
    let as_wide = rows.iter().filter(|row| row.len() == names.len()).count();
    let nearly_as_wide = rows.iter().filter(|row| row.len() >= 2 && row.len() * 2 >= names.len()).count();
    let is_regular =
        as_wide > 0 && nearly_as_wide * 2 >= rows.len() || names.len() >= 3 && nearly_as_wide == rows.len();
    // In a table without names, the first row resembles the others: some value recurs in its column.
    let recurs = |row: &Vec<&[u8]>| {
        *row != names && row.iter().zip(&names).any(|(cell, name)| cell == name && !name.is_empty())
    };
    let has_data_unlike_names = rows.iter().flatten().any(|cell| !cell.is_empty() && !is_name(cell));
    let is_prose = line.windows(2).any(|pair| pair == [delimiter, b' '])
        || names.iter().any(|name| name.contains(&b' '));
    !rows.is_empty() && is_regular && !rows.iter().any(recurs) && (has_data_unlike_names || !is_prose)
}

fn is_name(cell: &[u8]) -> bool {
    let is_wordy = cell.split(|&byte| byte == b' ').count() > 6;
    let has_long_number = cell.windows(4).any(|run| run.iter().all(u8::is_ascii_digit));
    let is_sentence =
        cell.windows(2).any(|pair| pair == b": ") || cell.iter().any(|byte| b"={}\\".contains(byte));
    let starts_well = cell
        .first()
        .is_some_and(|&byte| byte.is_ascii_alphabetic() || byte >= 0x80 || b"_@#$%(".contains(&byte));
    starts_well && cell.len() <= 100 && !is_wordy && !has_long_number && !is_sentence
}

#[inline]
fn is_blank(line: &[u8], delimiter: u8) -> bool {
    line.iter().all(|&byte| byte == delimiter || byte == b' ' || byte == b'"')
        && cells(line, delimiter).all(|cell| cell.bytes.is_empty())
}

/// Spreadsheets save an empty row as delimiters, and files that were joined repeat their names.
fn classify(header: &Header, line: &[u8]) -> HeaderLine {
    // No name starts with a digit, and most rows do.
    if line.first().is_some_and(u8::is_ascii_digit) {
        return HeaderLine::Record;
    }
    let repeats_names = || {
        cells(line, header.delimiter).map(|cell| cell.bytes).eq(header.columns.iter().map(String::as_bytes))
    };
    if is_blank(line, header.delimiter) || repeats_names() { HeaderLine::Ignored } else { HeaderLine::Record }
}

pub(super) fn parse(header: &Header, row: &[u8], fields: &mut Fields<'_>) {
    header.add_delimited(fields, row, header.delimiter, |fields, position, rest| {
        let (cell, length) = first_cell(rest, header.delimiter);
        if cell.has_doubled_quotes {
            with_name(&header.columns, position, |name| cell.add_to(fields, name));
        } else {
            header.add(fields, position, cell.bytes);
        }
        length
    });
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::fields::Table;
    use crate::vector::levels;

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
                    for (at, cell) in cells(row, b',').enumerate() {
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

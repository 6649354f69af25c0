//! Cuts a table's text into records, by CSV's rules.

use std::io::{BufRead, Seek};

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::text::{Text, lines_in};
use crate::error::Result;

/// A quote that is not closed within so much text is taken for a letter.
const MOST_BYTES_OF_A_QUOTED_RECORD: usize = 4 << 20;

#[derive(Clone, Debug)]
pub(super) struct Record {
    pub cells: Vec<String>,
    /// Of its text, with its line end.
    pub length: usize,
    /// Some cell opens with a quote and does not close with it, so the line was cut with no regard for quotes.
    pub has_stray_quote: bool,
    pub follows_a_gap: bool,
}

impl Record {
    /// Without the empty cells at its end.
    pub fn filled(&self) -> usize {
        self.cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |at| at + 1)
    }
}

pub(super) struct Records {
    pub delimiter: u8,
    quoting: Reader,
    plain: Reader,
}

/// Whether Spoor writes `'` before the cell, so that a spreadsheet does not compute it. Reading takes that off again.
pub fn is_guarded_in_csv(cell: &str) -> bool {
    let formula = cell.trim_start_matches('\'');
    formula.trim_start().starts_with(['=', '+', '-', '@']) && !formula.parse().is_ok_and(f64::is_finite)
}

enum Unread {
    StrayQuote,
    Unclosed,
}

impl Records {
    pub fn new(delimiter: u8) -> Self {
        let reader = |quoting| ReaderBuilder::new().delimiter(delimiter).quoting(quoting).build();
        Self { delimiter, quoting: reader(true), plain: reader(false) }
    }

    /// The rows of the unread text, each with its line, and the length of their text.
    pub fn next_in<R: BufRead + Seek>(
        &mut self,
        text: &mut Text<R>,
        is_comment: impl Fn(&str, &Record) -> bool,
    ) -> Result<(Vec<(usize, Record)>, usize)> {
        let (mut rows, mut at, mut line, mut follows_a_gap) = (Vec::new(), 0, text.line, false);
        while at < text.unread().len() {
            let rest = &text.unread()[at..];
            let is_all = text.is_all_read() || rest.len() > MOST_BYTES_OF_A_QUOTED_RECORD;
            let Some(record) = self.first_in(rest, is_all) else {
                if at > 0 {
                    break;
                }
                text.extend()?;
                continue;
            };
            let is_comment = is_comment(rest, &record);
            let length = if is_comment { length_of_line(rest) } else { record.length };
            let is_gap = is_comment || record.filled() == 0;
            if !is_gap {
                rows.push((line, Record { follows_a_gap, ..record }));
            }
            (at, line, follows_a_gap) = (at + length, line + lines_in(&rest[..length]), is_gap);
        }
        Ok((rows, at))
    }

    /// The text ends with a line end. None if the record goes on past it, unless the text `is_all` that there is.
    pub fn first_in(&mut self, text: &str, is_all: bool) -> Option<Record> {
        if text.starts_with(['\r', '\n']) {
            let (cells, length) = (Vec::new(), length_of_line(text));
            return Some(Record { cells, length, has_stray_quote: false, follows_a_gap: false });
        }
        match cut(&mut self.quoting, text, true) {
            Ok(record) => Some(record),
            Err(Unread::Unclosed) if !is_all => None,
            Err(_) => cut(&mut self.plain, text, false).ok(),
        }
    }
}

pub(super) fn length_of_line(text: &str) -> usize {
    text.find(['\r', '\n'])
        .map_or(text.len(), |end| end + if text[end..].starts_with("\r\n") { 2 } else { 1 })
}

fn cut(reader: &mut Reader, text: &str, has_quotes: bool) -> std::result::Result<Record, Unread> {
    reader.reset();
    let (mut cells, mut at, mut buffer) = (Vec::new(), 0, [0; 256]);
    loop {
        // Feeds write `"a", "b"`, where CSV would take the second quote for text.
        let spaces = text[at..].bytes().take_while(|&byte| byte == b' ').count();
        let is_quoted = has_quotes && text[at + spaces..].starts_with('"');
        at += if is_quoted { spaces } else { 0 };
        let (start, mut cell) = (at, Vec::new());
        let is_last = loop {
            let (result, read, written) = reader.read_field(&text.as_bytes()[at..], &mut buffer);
            cell.extend(&buffer[..written]);
            at += read;
            match result {
                ReadFieldResult::OutputFull => {}
                ReadFieldResult::InputEmpty | ReadFieldResult::End => return Err(Unread::Unclosed),
                ReadFieldResult::Field { record_end } => break record_end,
            }
        };
        let cell = String::from_utf8_lossy(&cell);
        let cell = if is_quoted {
            let written = text[start + 1..at - 1].trim_end_matches(' ');
            let inner = written
                .strip_suffix('"')
                .filter(|it| !it.contains('"') || !it.replace("\"\"", "").contains('"'));
            inner.ok_or(Unread::StrayQuote)?;
            &cell[..cell.len() - (at - start - 2 - written.len())]
        } else {
            cell.trim()
        };
        cells.push(shown_in_a_sheet(cell).to_owned());
        if is_last {
            let length = at + usize::from(text[at - 1..].starts_with("\r\n"));
            return Ok(Record { cells, length, has_stray_quote: !has_quotes, follows_a_gap: false });
        }
    }
}

/// A sheet keeps the zeros of a number by `="0123"`, and a formula as text by `'=1+1`.
fn shown_in_a_sheet(cell: &str) -> &str {
    let constant =
        cell.strip_prefix("=\"").and_then(|it| it.strip_suffix('"')).filter(|it| !it.contains('"'));
    constant.or(cell.strip_prefix('\'').filter(|it| is_guarded_in_csv(it))).unwrap_or(cell)
}

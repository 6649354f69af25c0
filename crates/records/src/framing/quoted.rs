//! What in a CSV file takes more than one line to tell: quoted line ends, and the start of a further table.

use memchr::memchr;

use super::json_tokens::skip;
use super::{Advance, Aside, NeedMore, Window};
use crate::edition::{Change, older_limits};
use crate::formats::{self, Header, Layout};
use crate::limits;
use crate::text::Span;

/// Passes over the line at `start` if it names the columns of a further table.
#[cold]
pub(super) fn next_table(
    window: Window<'_>,
    header: &Header,
    start: usize,
) -> Result<Option<Advance>, NeedMore> {
    let names = window.line(start)?;
    let Some((line, below)) = names.record.zip(window.line(names.next)?.record) else { return Ok(None) };
    let header = formats::next_table(header, line.of(window.bytes), below.of(window.bytes), window.edition);
    let aside = Some(Aside::Text(line));
    Ok(header.map(|header| Advance {
        layout: Some(Layout::Columns(header)),
        aside,
        ..Advance::skip_to(names.next)
    }))
}

/// With no header to vouch for the table, its writer may escape no quotes, and a client's must swallow no other row.
pub(super) fn unnamed_row(window: Window<'_>, start: usize, table: &Header) -> Result<Advance, NeedMore> {
    let line = window.line(start)?;
    let Some(span) = line.record else { return Ok(line) };
    let row = extend(window, line, span, table)?;
    let fits = row
        .record
        .is_some_and(|row| row == span || table.is_surely_one_row(row.of(window.bytes), window.line_end));
    if fits { Ok(row) } else { window.line(start) }
}

/// Extends `line` to the whole row. A quote that is not closed properly joins nothing, so that one stray
/// quote cannot swallow the rows after it.
#[inline]
pub(super) fn extend(
    window: Window<'_>,
    line: Advance,
    span: Span,
    header: &Header,
) -> Result<Advance, NeedMore> {
    let (bytes, start) = (window.bytes, span.start as usize);
    let delimiter = header.delimiter;
    let longest = if window.edition.has(Change::LongQuotedRows) {
        limits::RECORD_BYTES
    } else {
        older_limits::ROW_BYTES
    };
    let limit = bytes.len().min(start + longest);
    let (mut position, mut end, mut next) = (start, span.end as usize, line.next);
    let mut cells_with_line_ends = 0;
    while let Some(offset) = memchr(b'"', &bytes[position..end]) {
        let opening = position + offset;
        position = opening + 1;
        if opening != start && bytes[opening - 1] != delimiter {
            continue;
        }
        loop {
            let Some(offset) = bytes.get(position..limit).and_then(|rest| memchr(b'"', rest)) else {
                if limit < start + longest {
                    window.require_whole()?;
                }
                return Ok(line);
            };
            position += offset + 1;
            let after = if window.edition.has(Change::CsvDialects) {
                skip(bytes, position, |byte| byte == b' ')
            } else {
                position
            };
            match bytes.get(after) {
                Some(b'"') if after == position => position += 1,
                Some(&byte) if byte == delimiter || byte == b'\r' || byte == b'\n' => break,
                Some(_) => return Ok(line),
                None => break window.require_whole()?,
            }
        }
        if position > end {
            // Lines that each close a quote and open one would else be scanned again from each of them.
            cells_with_line_ends += 1;
            if window.edition.has(Change::LongQuotedRows) && cells_with_line_ends > header.columns.len() {
                return Ok(line);
            }
            let last_line = window.line(position - 1)?;
            (end, next) = (last_line.record.map_or(position, |span| span.end as usize), last_line.next);
        }
    }
    if window.edition.has(Change::LongQuotedRows)
        && next != line.next
        && header.is_joined_wrongly(span.of(bytes), &bytes[start..end], window.line_end)
    {
        return Ok(line);
    }
    Ok(Advance {
        record: Some(Span::new(start, end)),
        is_plain_line: next == line.next && line.is_plain_line,
        ..Advance::skip_to(next)
    })
}

//! Finds the row of a table that names its columns.

use std::net::IpAddr;

use super::header::{Head, Header};
use super::{is_log_line, key_value, spelt_numbers, starts_json};
use crate::edition::{Change, Edition};
use crate::encodings::code_page;
use crate::text::split::{self, Cell, Quoting};
use crate::{limits, time};

const DELIMITERS: [u8; 4] = *b",;\t|";
const TITLE_ROWS_MAX: usize = 40;
const SAMPLE_ROWS: usize = 30;

type Row<'a> = Vec<&'a [u8]>;

/// For what is decided once, when a file is indexed.
fn cells(line: &[u8], delimiter: u8) -> impl Iterator<Item = Cell<'_>> {
    split::cells(line, delimiter, Quoting::Spaced)
}

fn row(line: &[u8], delimiter: u8) -> Row<'_> {
    cells(line, delimiter).map(|cell| cell.bytes).collect()
}

fn filled(row: &Row<'_>) -> usize {
    row.iter().filter(|cell| !cell.is_empty()).count()
}

fn delimiter_of(line: &[u8]) -> u8 {
    DELIMITERS.into_iter().rev().max_by_key(|&delimiter| cells(line, delimiter).count()).unwrap_or(b',')
}

fn has_table_name(head: &Head<'_>) -> bool {
    head.key.rsplit('.').take(2).any(|part| ["csv", "tsv"].iter().any(|name| part.eq_ignore_ascii_case(name)))
}

/// Lines that are taken for a title or for column names are not counted as records, so this asks for evidence.
pub(super) fn detect(head: &Head<'_>, is_chosen: bool) -> Option<(Header, usize)> {
    let is_expected = is_chosen || has_table_name(head);
    // A row of two names, which may yet be the first of some notes above the table.
    let mut narrow: Option<usize> = None;
    for index in 0..=TITLE_ROWS_MAX {
        let line = match head.line(index) {
            // Excel's hint of the delimiter.
            Some([b's', b'e', b'p', b'=', _]) => continue,
            Some(line) => line,
            None => break,
        };
        let (delimiter, is_logged) = (delimiter_of(line), is_log_line(line));
        let lines = (index + 1..).map_while(|row| head.line(row));
        let by_line = || rows_named_by(line, lines, is_expected);
        // Only now, since a stray quote would join rows.
        let by_quotes = || {
            let rows = joined_rows(head, index + 1);
            (is_expected || have_long_cells(&rows, line))
                .then(|| rows_named_by(line, rows.into_iter(), is_expected))?
        };
        // The writer may have got no further than the middle of the first row.
        let by_half_a_row = || {
            let half = head.line(index + 1).filter(|it| opens_a_cell(it, delimiter))?;
            let is_log = || (index + 2..).map_while(|at| head.line(at)).any(has_fields_or_time);
            (joined_rows(head, index + 1).is_empty() && is_vouched_for(line, &[half]) && !is_log())
                .then(|| rows_named_by(line, [half].into_iter(), is_expected))?
        };
        if !is_logged && let Some(rows) = by_line().or_else(by_quotes).or_else(by_half_a_row) {
            let names = row(line, delimiter);
            let heads_wider_table = |first: usize| {
                let mut above = (first + 1..index).filter_map(|at| head.line(at));
                filled(&names) > 2
                    && heads_data(&names, &rows)
                    && !rows.iter().any(|row| share_a_value(row, &names))
                    && !above.any(|line| share_a_value(&row(line, delimiter), &names))
            };
            match narrow {
                None if filled(&names) == 2 && !heads_times(&names, &rows) => narrow = Some(index),
                // Being wider is not enough, since a row may have a further cell.
                Some(first) if !(heads_times(&names, &rows) || heads_wider_table(first)) => {}
                _ => return Some(header_at(head, index)),
            }
        }
        // Blank lines part tables, each of which keeps its rows.
        let ends_table = is_above_a_gap(head, index) || is_blank(line, delimiter, Edition::default());
        if narrow.is_some() && (ends_table || is_logged) {
            break;
        }
        // As in the legend of Windows's DHCP log.
        let is_paragraph = index > 0
            && is_above_a_gap(head, index - 1)
            && is_above_a_gap(head, index)
            && !row(line, delimiter).into_iter().all(may_be_name)
            && line.windows(2).any(|pair| pair == b", ");
        if is_logged && !(is_expected && index < 3) || !(is_paragraph || could_be_title(line, is_expected)) {
            break;
        }
    }
    narrow.or((is_chosen && head.line(0).is_some()).then_some(0)).map(|index| header_at(head, index))
}

/// Whether a blank line follows this one.
fn is_above_a_gap(head: &Head<'_>, index: usize) -> bool {
    head.lines.get(index + 1).is_some_and(|next| {
        let gap = &head.bytes[head.lines[index].end as usize..next.start as usize];
        gap.iter().filter(|&&byte| byte == b'\n').count() > 1
    })
}

/// The first rows under `line`, if it names their columns.
fn rows_named_by<'a>(
    line: &[u8],
    below: impl Iterator<Item = &'a [u8]>,
    is_expected: bool,
) -> Option<Vec<Row<'a>>> {
    let delimiter = delimiter_of(line);
    let header = Header::new(delimiter, row(line, delimiter).into_iter());
    let below = below.filter(|row| !is_blank(row, delimiter, Edition::default()) && *row != line);
    let below = Vec::from_iter(below.take_while(|row| renamed(&header, row).is_none()).take(SAMPLE_ROWS));
    let rows = Vec::from_iter(below.iter().map(|line| row(line, delimiter)));
    let is_header = names_columns(line, &rows, delimiter, is_expected)
        && (is_expected || !is_banner(line, &below, delimiter));
    is_header.then_some(rows)
}

/// The first rows from a line on, each of as many lines as its quotes take.
fn joined_rows<'a>(head: &Head<'a>, first: usize) -> Vec<&'a [u8]> {
    let (mut rows, mut start, mut is_quoted) = (Vec::new(), None, false);
    for line in &head.lines[first..] {
        let row_start = *start.get_or_insert(line.start as usize);
        is_quoted ^= memchr::memchr_iter(b'"', line.of(head.bytes)).count() % 2 == 1;
        if !is_quoted {
            rows.push(&head.bytes[row_start..line.end as usize]);
            start = None;
        }
        if rows.len() == SAMPLE_ROWS {
            break;
        }
    }
    rows
}

/// Whether quotes joined the lines of cells, and not lines of a log that lie between a client's stray quotes.
fn have_long_cells(rows: &[&[u8]], names: &[u8]) -> bool {
    let delimiter = delimiter_of(names);
    let header = Header::new(delimiter, row(names, delimiter).into_iter());
    let long = || rows.iter().filter(|row| row.contains(&b'\n'));
    let is_sure = |row: &[u8]| {
        header.is_surely_one_row(row, b'\n') && !row.split(|&byte| byte == b'\n').skip(1).any(is_log_line)
    };
    // A cell may quote a log, but then the table has no line that is no row.
    let is_regular = rows.iter().all(|row| cells(row, delimiter).count() == header.columns.len());
    long().next().is_some()
        && (long().all(|row| is_sure(row))
            || is_regular && (long().count() >= 3 || is_vouched_for(names, rows)))
}

/// Whether a quote opens a cell that the line does not close.
fn opens_a_cell(line: &[u8], delimiter: u8) -> bool {
    memchr::memchr_iter(b'"', line).count() % 2 == 1
        && (line.starts_with(b"\"") || line.windows(2).any(|pair| pair == [delimiter, b'"']))
}

/// Whether the names show a table by more than its shape, which a log with stray quotes may have too.
fn is_vouched_for(names: &[u8], rows: &[&[u8]]) -> bool {
    let delimiter = delimiter_of(names);
    let are_quoted =
        || names.split(|&byte| byte == delimiter).all(|name| matches!(name, [b'"', _, .., b'"']));
    heads_times(&row(names, delimiter), &Vec::from_iter(rows.iter().map(|it| row(it, delimiter))))
        || are_quoted()
}

fn has_pairs(line: &[u8]) -> bool {
    let mut found = false;
    key_value::each_pair(line, Edition::default(), |_, _| found = true);
    found
}

/// Whether a line has something to lose by being taken for a row.
fn has_fields_or_time(line: &[u8]) -> bool {
    has_pairs(line) || is_log_line(line)
}

/// Whether a log's line stands between LFs under rows that end in CR, which then are a meter that redraws itself.
pub(crate) fn has_log_after_feed(head: &Head<'_>, header: &Header) -> bool {
    let mut is_quoted = false;
    let is_logs = |line: &[u8]| {
        let (starts_quoted, line) = (is_quoted, line.trim_ascii());
        is_quoted ^= memchr::memchr_iter(b'"', line).count() % 2 == 1;
        !starts_quoted
            && !line.contains(&b'\r')
            && cells(line, header.delimiter).count() != header.columns.len()
            && has_fields_or_time(line)
    };
    !has_table_name(head) && head.bytes.split(|&byte| byte == b'\n').any(is_logs)
}

/// Whether only its commas make a table of the file, whose rows from `start` on are text with pairs in it.
pub(super) fn is_doubtful(head: &Head<'_>, header: &Header, start: usize) -> bool {
    let lines = head.lines.iter().filter(|line| line.start as usize >= start).take(SAMPLE_ROWS);
    let lines = Vec::from_iter(lines.map(|line| line.of(head.bytes)));
    let names = Vec::from_iter(header.columns.iter().map(String::as_bytes));
    let has_quoted_cell = |line: &&[u8]| {
        line.starts_with(b"\"") || line.windows(2).any(|pair| pair == [header.delimiter, b'"'])
    };
    !has_table_name(head)
        && lines.iter().any(|line| has_pairs(line))
        && !lines.iter().any(has_quoted_cell)
        && !heads_data(&names, &Vec::from_iter(lines.iter().map(|line| row(line, header.delimiter))))
}

/// Whether `line` only stands above a log, whose lines happen to hold the delimiter as it does.
fn is_banner(line: &[u8], below: &[&[u8]], delimiter: u8) -> bool {
    let (names, rows) = (row(line, delimiter), Vec::from_iter(below.iter().map(|it| row(it, delimiter))));
    let most = |holds: &dyn Fn(&[u8]) -> bool| below.iter().filter(|it| holds(it)).count() * 2 > below.len();
    let is_spaced = |text: &[u8]| text.windows(2).any(|pair| pair == [delimiter, b' ']);
    let words = |name: &[u8]| name.split(|&byte| byte == b' ').count();
    let is_regular = names.len() > 2 && rows.iter().all(|row| row.len() == names.len());
    let is_sentence = delimiter == b','
        && is_spaced(line)
        && (names.iter().any(|name| words(name) > 2)
            || !is_regular
                && names[0].first().is_some_and(u8::is_ascii_uppercase)
                && names[1].first().is_some_and(u8::is_ascii_lowercase));
    // As in `10:07:00,123 INFO`, with no cell before it and no quotes around it.
    let parts_a_time = |text: &[u8]| {
        time::find_with_clock(text).is_some_and(|time| {
            let first = cells(text, delimiter).next().map_or(0, |cell| cell.bytes.len());
            time.contains(&first)
                && !text.starts_with(b"\"")
                && matches!(text.get(time.end), Some(b' ' | b']'))
        })
    };
    if most(&parts_a_time) {
        // A table that has no space after that comma has none after the others.
        let is_prose = |text: &[u8]| {
            let mut unquoted = text.split(|&byte| byte == b'"').step_by(2);
            // Nor does it part a text in quotes.
            unquoted.any(is_spaced)
                || cells(text, delimiter).any(|cell| {
                    cell.escape.is_none() && memchr::memchr_iter(b'"', cell.bytes).count() % 2 == 1
                })
        };
        return is_sentence || !(is_regular && !most(&is_prose) || time::is_name_of_time(names[0]));
    }
    let is_event = |text: &[u8]| {
        is_log_line(text)
            && (is_spaced(line) || is_spaced(text) || cells(text, delimiter).count() != names.len())
            || starts_json(text) && text.ends_with(b"}")
    };
    // A cell that only starts with a time passes for one, unless it is left out here.
    let goes_on = |text: &[u8]| {
        let first = cells(text, delimiter).next().map_or(text, |cell| cell.bytes);
        time::scan(first, Edition::default()).is_some_and(|(_, length)| length < first.len())
    };
    let mut telling = names.clone();
    if most(&goes_on) && (is_sentence || !time::is_name_of_time(names[0])) {
        telling[0] = b"";
    }
    !heads_data(&telling, &rows) && (is_sentence || most(&is_event))
}

fn share_a_value(one: &Row<'_>, other: &Row<'_>) -> bool {
    one.iter().zip(other).any(|(cell, same)| cell == same && !cell.is_empty())
}

/// Whether a column is called a time or a date, and is full of them.
fn heads_times(names: &Row<'_>, rows: &[Row<'_>]) -> bool {
    names.iter().enumerate().any(|(at, name)| {
        let name = String::from_utf8_lossy(name).to_lowercase();
        let is_time =
            |row: &Row<'_>| row.get(at).is_some_and(|cell| time::whole(cell, Edition::default()).is_some());
        (name.contains("time") || name.contains("date")) && !rows.is_empty() && rows.iter().all(is_time)
    })
}

/// Whether a word stands above a column of times, addresses or numbers.
fn heads_data(names: &Row<'_>, rows: &[Row<'_>]) -> bool {
    names.iter().enumerate().any(|(at, name)| {
        let mut column = rows.iter().filter_map(|row| row.get(at)).filter(|cell| !cell.is_empty()).peekable();
        is_plain_name(name)
            && column.peek().is_some()
            && column.all(|cell| is_time_or_address(cell) || is_count(cell))
    })
}

/// For a file in which no header was found, and whose lines have no other format.
pub(crate) fn looks_like_table(head: &Head<'_>) -> bool {
    let lines = (0..SAMPLE_ROWS).map_while(|index| head.line(index));
    let Some(middle) = head.line(lines.clone().count() / 2) else { return false };
    let delimiter = delimiter_of(middle);
    let width = |line| cells(line, delimiter).count();
    let as_wide = lines.clone().filter(|line| width(line) == width(middle)).count();
    let is_regular = width(middle) >= 3
        && !middle.windows(2).any(|pair| pair == [delimiter, b' '])
        && as_wide >= 2
        && as_wide * 4 >= lines.count() * 3;
    // In a program's log, what follows the time is no delimiter.
    let is_logged = time::scan(middle, Default::default())
        .is_some_and(|(_, length)| middle.get(length).is_some_and(|&next| next == b' '));
    (is_regular && !is_logged || has_table_name(head) && width(middle) >= 2)
        && super::format_of(middle) == super::TEXT
}

/// The delimiter and the width of a table with no header, whose quoted cells may hold line ends.
pub(crate) fn unnamed_table(head: &Head<'_>, looks_like_one: bool) -> Option<Header> {
    let rows = joined_rows(head, 0);
    let middle = *rows.get(rows.len() / 2)?;
    let delimiter = delimiter_of(middle);
    let shown = row(middle, delimiter);
    let as_wide = rows.iter().filter(|it| cells(it, delimiter).count() == shown.len()).count();
    let has_quoted_cell = || rows.iter().any(|it| it.windows(2).any(|pair| pair == [delimiter, b'"']));
    let is_table = shown.len() >= 3
        && as_wide * 4 >= rows.len() * 3
        && (rows.len() > 1 || is_time_or_address(shown[0]))
        && (looks_like_one || has_quoted_cell() && super::format_of(middle) == super::TEXT);
    is_table.then(|| Header::new(delimiter, shown.iter().map(|_| &b""[..])))
}

fn header_at(head: &Head<'_>, index: usize) -> (Header, usize) {
    let line = head.lines[index];
    let names = line.of(head.bytes);
    let (delimiter, names) = (delimiter_of(names), names.strip_prefix(b"#").unwrap_or(names));
    let first_row = head.lines.get(index + 1).map_or(line.end, |row| row.start);
    let names = code_page::decode(names);
    let header = Header::new(delimiter, row(&names, delimiter).into_iter());
    (
        Header { unusual: spelt_numbers::unusual_columns(head, &header, first_row as usize), ..header },
        first_row as usize,
    )
}

fn could_be_title(line: &[u8], is_expected: bool) -> bool {
    let is_narrow = DELIMITERS.iter().all(|&delimiter| filled(&row(line, delimiter)) <= 2);
    let is_sentence = line.split(|&byte| byte == b',').skip(1).all(|part| part.starts_with(b" "))
        && delimiter_of(line) == b','
        && line
            .split(|&byte| byte == b',')
            .any(|part| part.trim_ascii().split(|&byte| byte == b' ').count() > 2);
    line.starts_with(b"#") || is_narrow || is_expected && is_sentence
}

fn names_columns(line: &[u8], rows: &[Row<'_>], delimiter: u8, is_expected: bool) -> bool {
    let names = row(line, delimiter);
    let named = filled(&names);
    if named < 2 {
        return false;
    }
    let column = |at: usize| rows.iter().filter_map(move |row| row.get(at)).filter(|cell| !cell.is_empty());
    // Only a pivot table is named by times or addresses, and it has none under them.
    let is_data = |(at, name): (usize, &&[u8])| {
        is_time_or_address(name) && (column(at).next().is_none() || !column(at).all(|cell| is_count(cell)))
    };
    // A line that holds a time is an event, even if a comma parts it.
    let holds_time = |name: &&[u8]| time::find_with_clock(name).is_some() && !is_time_or_address(name);
    if names.iter().enumerate().any(is_data) || !is_expected && names.iter().any(holds_time) {
        return false;
    }
    let is_mostly_words = names.iter().filter(|name| is_plain_name(name)).count() * 2 > named;
    // A word above a column of times, addresses or numbers is a name, and then so are its neighbours, however odd.
    let has_contrast =
        names.iter().enumerate().any(|(at, name)| {
            is_plain_name(name)
                && column(at).next().is_some()
                && column(at).all(|cell| is_time_or_address(cell) || is_mostly_words && is_count(cell))
        }) && rows.first().is_some_and(|row| row.len() <= names.len() + 1 && filled(row) <= named + 1);
    let is_credible = |(at, name): (usize, &&[u8])| {
        name.is_empty()
            || is_plain_name(name)
            || may_be_name(name) && !column(at).any(|cell| shape(cell).eq(shape(name)))
    };
    let is_pivot =
        named > 2 && is_plain_name(names[0]) && names[1..].iter().all(|name| is_time_or_address(name));
    if !(has_contrast || is_pivot || names.iter().enumerate().all(is_credible)) {
        return false;
    }
    // A title is much narrower than the table under it, even when it is padded with delimiters.
    if rows
        .first()
        .is_some_and(|row| filled(row) > named && row.iter().all(|cell| cell.is_empty() || may_be_name(cell)))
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
    let recurs = |row: &Row<'_>| share_a_value(row, &names);
    let has_data_unlike_names = rows.iter().flatten().any(|cell| !cell.is_empty() && !is_plain_name(cell));
    let is_prose = line.windows(2).any(|pair| pair == [delimiter, b' '])
        || names.iter().any(|name| name.contains(&b' '));
    !rows.is_empty()
        && is_regular
        && (has_contrast || !rows.iter().any(recurs))
        && (has_data_unlike_names || !is_prose)
}

/// The header of a further table, if `line`, which follows a blank one, is that of the row `below` it.
pub(crate) fn next_table(header: &Header, line: &[u8], below: &[u8], edition: Edition) -> Option<Header> {
    let row = |line| {
        Vec::from_iter(split::cells(line, header.delimiter, Quoting::usual(edition)).map(|cell| cell.bytes))
    };
    let (names, cells) = (row(line), row(below));
    let is_known = |name: &&[u8]| header.columns.iter().any(|column| column.as_bytes() == *name);
    let is_header = names.len() >= 2
        && names.len() == cells.len()
        && names.iter().all(|name| may_be_name_in(name, edition))
        && cells.iter().any(|cell| is_time_or_address_in(cell, edition) || is_count(cell))
        && (names.len() != header.columns.len()
            || names.iter().any(is_known)
            || edition.has(Change::RenamedColumns) && heads_times(&names, &[cells]));
    is_header.then(|| Header { format: header.format, ..Header::new(header.delimiter, names.into_iter()) })
}

/// The header of a further table, if `line` is only names, half of them are those in force, and it cannot be a row.
#[inline]
pub(super) fn renamed(header: &Header, line: &[u8]) -> Option<Header> {
    let names = || cells(line, header.delimiter).map(|cell| cell.bytes);
    let is_known = |name: &&[u8]| header.columns.iter().any(|column| column.as_bytes() == *name);
    // Blocks are framed again when they are searched, so this must not follow later editions' times.
    let is_name = |name: &[u8]| {
        !name.first().is_some_and(u8::is_ascii_digit) && may_be_name_in(name, Edition::OF_STRUCTURE)
    };
    if !names().all(is_name) {
        return None;
    }
    let mut known = Vec::from_iter(names().take(limits::COLUMNS).filter(is_known));
    known.sort_unstable();
    known.dedup();
    let width = names().take(limits::COLUMNS).count();
    if known.len() < 2 || known.len() * 2 < header.columns.len().min(width) {
        return None;
    }
    let stands_for_a_time = |(name, column): (&[u8], &String)| {
        time::is_name_of_time(column.as_bytes()) && (is_known(&name) || time::is_name_of_time(name))
    };
    (width != header.columns.len()
        || known.len() == width
        || names().zip(&header.columns).any(stands_for_a_time))
    .then(|| Header { format: header.format, ..Header::new(header.delimiter, names()) })
}

fn is_count(cell: &[u8]) -> bool {
    (1..=8).contains(&cell.len()) && cell.iter().all(u8::is_ascii_digit)
}

fn is_time_or_address(cell: &[u8]) -> bool {
    is_time_or_address_in(cell, Edition::default())
}

fn is_time_or_address_in(cell: &[u8], edition: Edition) -> bool {
    time::whole(cell, edition).is_some()
        || str::from_utf8(cell).is_ok_and(|text| text.parse::<IpAddr>().is_ok())
}

/// Such as `iso3166`, `2fa` and `properties{}.name`, which could be data too.
fn may_be_name(cell: &[u8]) -> bool {
    may_be_name_in(cell, Edition::default())
}

fn may_be_name_in(cell: &[u8], edition: Edition) -> bool {
    let has_letter = cell.iter().any(|&byte| byte.is_ascii_alphabetic() || byte >= 0x80);
    let is_identifier = cell.len() >= 12 && cell.iter().all(|&byte| byte.is_ascii_hexdigit() || byte == b'-');
    let is_sentence = cell.split(|&byte| byte == b' ').count() > 6
        || cell.windows(2).any(|pair| pair == b": ")
        || cell.iter().any(|byte| b"=\\\"".contains(byte));
    has_letter && cell.len() <= 100 && !is_identifier && !is_sentence && !is_time_or_address_in(cell, edition)
}

fn is_plain_name(cell: &[u8]) -> bool {
    let has_long_number = cell.windows(4).any(|run| run.iter().all(u8::is_ascii_digit));
    let starts_well = cell
        .first()
        .is_some_and(|&byte| byte.is_ascii_alphabetic() || byte >= 0x80 || b"_@#$%(".contains(&byte));
    starts_well && !has_long_number && !cell.contains(&b'{') && (may_be_name(cell) || cell.len() == 1)
}

/// Runs of letters and of digits, and the marks between them: `u1042` has the shape of `user7`.
pub(super) fn shape(cell: &[u8]) -> impl Iterator<Item = u8> {
    let class = |byte: &u8| match byte {
        b'0'..=b'9' => b'0',
        b'a'..=b'z' | b'A'..=b'Z' | 0x80.. => b'a',
        mark => *mark,
    };
    cell.chunk_by(move |a, b| class(a) == class(b)).map(move |run| class(&run[0]))
}

#[inline]
pub(super) fn is_blank(line: &[u8], delimiter: u8, edition: Edition) -> bool {
    line.iter().all(|&byte| byte == delimiter || byte == b' ' || byte == b'"')
        && split::cells(line, delimiter, Quoting::usual(edition)).all(|cell| cell.bytes.is_empty())
}

//! Settles from its first records whether a text is a table, what parts its cells and which line is its header.

use spoor_query::shapes::{End, Role, has_usual_ending, is_field_name, is_file_name, is_named};

use super::cells::names_a_kind;
use super::lines::{is_comment, length_of_comments};
use super::piece::cut;
use super::records::{Record, Records, length_of_line};
use super::value::{DELIMITERS, Run, shaped};
use super::{FeedOptions, Header};

const MOST_RECORDS_COMPARED: usize = 200;
const MOST_TITLE_ROWS: usize = 16;

pub(super) struct Layout {
    pub delimiter: u8,
    /// Empty if it has no header.
    pub titles: Vec<String>,
    /// Where the rows start.
    pub start: usize,
    /// The first rows.
    pub sample: Vec<Record>,
    /// Comments stand above the rows, so `#` starts no cell.
    pub has_comments: bool,
    pub warnings: Vec<String>,
    /// Something other than its place shows that the header is one.
    is_evident: bool,
}

impl Layout {
    /// None for lines of text.
    pub fn of(text: &str, options: &FeedOptions) -> Option<Self> {
        // A spreadsheet reads a first line such as `sep=;` too.
        let (delimiters, skipped) = match text.as_bytes() {
            [b's', b'e', b'p', b'=', it, b'\r' | b'\n', ..] => (vec![*it], length_of_line(text)),
            _ => (DELIMITERS.map(|it| it as u8).to_vec(), 0),
        };
        let mut readings =
            Vec::from_iter(delimiters.into_iter().map(|it| Self::parted_by(it, text, skipped, options)));
        readings.sort_by_cached_key(|it| std::cmp::Reverse(it.merit(text)));
        let mut best = readings.remove(0);
        let is_numbered = options.columns.iter().any(|it| it.parse::<usize>().is_ok());
        let is_declared = skipped > 0
            || options.header == Header::Said
            || options.header == Header::SaidOfAnEarlierFile && best.width() > 1;
        if !is_declared && !best.is_evident && !best.titles.is_empty() {
            let first = Record {
                cells: std::mem::take(&mut best.titles),
                length: 0,
                has_stray_quote: false,
                follows_a_gap: false,
            };
            best.sample.insert(0, first);
            (best.start, best.warnings) = (skipped + length_of_comments(&text[skipped..]), Vec::new());
        }
        let may_be_table =
            !is_declared && !is_numbered && best.titles.is_empty() && best.is_plain_cells(text);
        if may_be_table {
            best.warnings.push(format!(
                "Each line was read as cells that `{}` parts, with no header. Give --header if the first is one, or write \
                 `text:` before each if a whole line is an entry.",
                char::from(best.delimiter).escape_default()
            ));
        }
        if best.titles.is_empty() && (best.width() < 2 || !is_declared && !is_numbered && !may_be_table) {
            return None;
        }
        let is_rival = |other: &&Self| match best.width() {
            1 => {
                other.sample.len() > 1 && other.sample.iter().all(|it| it.filled() > 1 && !it.has_stray_quote)
            }
            _ => other.merit(text) == best.merit(text),
        };
        if let Some(rival) = readings.iter().find(is_rival) {
            let [taken, other] = [best.delimiter, rival.delimiter].map(|it| char::from(it).escape_default());
            best.warnings.push(format!(
                "The cells may be parted by `{taken}` or by `{other}`, and `{taken}` was taken. Delete any lines above \
                 the header, or say which it is in a first line such as `sep={other}`."
            ));
        }
        Some(best)
    }

    pub fn width(&self) -> usize {
        if self.titles.is_empty() {
            self.sample.first().map_or(0, |it| it.cells.len())
        } else {
            self.titles.len()
        }
    }

    /// The title of the only column, if nothing but its place tells it from the entries below it.
    pub fn doubtful_title(&self, options: &FeedOptions) -> Option<String> {
        let [title] = &self.titles[..] else { return None };
        let is_above_values = !self.sample.is_empty()
            && self.sample.iter().all(|it| it.cells.first().is_some_and(|it| is_typed(it)));
        let is_shown = self.is_evident
            || is_above_values && names_a_kind(title)
            || is_telling(title, options)
            || Role::of(title) == Role::File;
        (!is_shown).then(|| cut(title, 100))
    }

    /// Whether several lines have as many cells, with nothing to tell a header or an entry by.
    fn is_plain_cells(&self, text: &str) -> bool {
        let first_line = &text[self.start..][..length_of_line(&text[self.start..])];
        self.sample.len() > 1
            && self.width() > 1
            && self.is_even()
            && !first_line.contains(", ")
            // As in `deny 203.0.113.9;`.
            && self.sample.iter().all(|it| Run::first_in(&it.cells[0]).is_none())
            && self.sample.iter().all(|it| !it.cells.iter().any(|cell| starts_with_a_value(cell)))
    }

    /// The delimiter must part the header, and should part the rows alike. A tab is hardly ever text, and a comma that a
    /// space follows often is.
    fn merit(&self, text: &str) -> impl Ord + use<> {
        let fitting = self.sample.iter().filter(|it| it.cells.len() == self.width()).count();
        let parts = self.width() > 1;
        let header = text[..self.start].trim_end().rsplit(['\n', '\r']).next().unwrap_or_default();
        let line = if self.titles.is_empty() {
            &text[self.start..][..length_of_line(&text[self.start..])]
        } else {
            header
        };
        let tight = line
            .as_bytes()
            .array_windows()
            .filter(|[it, next]| *it == self.delimiter && *next != b' ')
            .count();
        let share = (1000 * fitting).checked_div(self.sample.len()).unwrap_or(0);
        parts.then_some((self.delimiter == b'\t' && share > 0, share, tight))
    }

    fn parted_by(delimiter: u8, text: &str, skipped: usize, options: &FeedOptions) -> Self {
        let mut records = Records::new(delimiter);
        let start = skipped + length_of_comments(&text[skipped..]);
        let (mut sample, mut ends, mut at) = (Vec::new(), Vec::new(), start);
        while at < text.len() && sample.len() < MOST_RECORDS_COMPARED {
            let rest = &text[at..];
            let Some(record) = records.first_in(rest, true) else { break };
            at += if is_comment(rest) { length_of_line(rest) } else { record.length };
            if record.filled() > 0 && !is_comment(rest) {
                sample.push(record);
                ends.push(at);
            }
        }
        let comments =
            Vec::from_iter(text[skipped..start].split_inclusive(['\n', '\r']).filter(|it| is_comment(it)));
        let has_comments = !comments.is_empty();
        let mut layout = Self {
            delimiter,
            titles: Vec::new(),
            start,
            sample,
            has_comments,
            warnings: Vec::new(),
            is_evident: false,
        };
        if let Some(titles) = comments
            .iter()
            .rev()
            .take(MOST_RECORDS_COMPARED)
            .find_map(|it| layout.header_in(it, &mut records, options))
        {
            let is_evident = titles.iter().any(|it| is_telling(it, options));
            return Self { titles, is_evident, ..layout };
        }
        if let Some(row) = layout.find_header(options) {
            layout.titles = layout.sample.drain(..=row).next_back().map(|it| it.cells).unwrap_or_default();
            layout.start = ends[row];
        }
        layout
    }

    /// Many feeds write their header as a comment, and Zeek's after `#fields`.
    fn header_in(&self, comment: &str, records: &mut Records, options: &FeedOptions) -> Option<Vec<String>> {
        let after_mark = comment.trim_start().strip_prefix('#')?;
        let line = after_mark.strip_prefix("fields\t").unwrap_or(after_mark).trim_start_matches(['#', ' ']);
        let titles = records.first_in(&format!("{line}\n"), true)?.cells;
        let first = &self.sample.first()?.cells;
        let has_telling = |cells: &[String]| cells.iter().any(|it| is_telling(it, options));
        let has_chosen = titles.iter().any(|it| is_chosen(it, options));
        let is_over_a_row = first.iter().any(|it| starts_with_a_value(it) && !is_field_name(it))
            || !has_telling(first) && has_telling(&titles);
        let is_header = match titles.len() {
            1 => has_chosen && !has_telling(first),
            _ => is_over_a_row || !after_mark.starts_with([' ', '#']) && !has_telling(first),
        };
        (is_header && titles.len() == first.len() && !titles.iter().any(|it| is_unmistakable(it)))
            .then_some(titles)
    }

    /// Each cell of a record of the sample, with the first value below it.
    fn above_values(&self, row: usize) -> impl Iterator<Item = (&str, Option<&str>)> {
        self.sample[row].cells.iter().enumerate().map(move |(column, title)| {
            let mut below = self.sample[row + 1..].iter().filter_map(|it| it.cells.get(column));
            (&**title, below.find(|it| it.contains(char::is_alphanumeric)).map(String::as_str))
        })
    }

    fn has_values(&self, row: usize) -> bool {
        self.sample[row].cells.iter().any(|it| is_unmistakable(it))
    }

    /// Whether it has a chosen title, or a known one above an indicator.
    fn shows_header(&self, row: usize, options: &FeedOptions) -> bool {
        let shows = |(title, cell): (&str, Option<&str>)| {
            is_chosen(title, options) || is_telling(title, options) && cell.is_some_and(starts_with_a_value)
        };
        !self.has_values(row) && self.above_values(row).any(shows)
    }

    /// Whether it leaves a column without a title, as a sheet's title or a row of merged cells does.
    fn has_gaps(&self, row: usize) -> bool {
        let is_lone = self.sample[row].filled() == 1 && self.sample[row..].iter().any(|it| it.filled() > 1);
        is_lone || self.above_values(row).skip(1).any(|(title, cell)| title.is_empty() && cell.is_some())
    }

    /// A header or a row may have gaps too, so the header below them must show itself.
    fn header_below_titles(&self, options: &FeedOptions) -> Option<usize> {
        let is_title = |&row: &usize| {
            let cells = &self.sample[row].cells;
            (self.has_gaps(row) || cells.len() == 1)
                && !cells.iter().any(|it| is_chosen(it, options) || starts_with_a_value(it))
        };
        let titles =
            (0..self.sample.len().saturating_sub(1).min(MOST_TITLE_ROWS)).take_while(is_title).count();
        let is_header = |&row: &usize| {
            let record = &self.sample[row];
            (record.filled() > 1 || is_chosen(&record.cells[0], options)) && self.shows_header(row, options)
        };
        (1..=titles).find(is_header)
    }

    /// Its place in the sample, if the table has one.
    fn find_header(&mut self, options: &FeedOptions) -> Option<usize> {
        if let Some(row) = self.header_below_titles(options) {
            self.is_evident = true;
            return Some(row);
        }
        let first = &self.sample.first()?.cells;
        let differs = self.above_values(0).any(|(title, cell)| {
            title.contains(char::is_alphabetic) && !is_typed(title) && cell.is_some_and(is_typed)
        });
        let has_telling = first.iter().any(|it| is_telling(it, options));
        // A host's name, or a field's, above more names.
        let is_name = |cell: &str| !is_field_name(cell) && (starts_with_a_value(cell) || is_file_name(cell));
        let shows_header = self.shows_header(0, options);
        // A known title above no indicator may be the kind of the name beside it, as in `domain,evil.example`.
        let name = self.above_values(0).find(|(title, cell)| match has_telling {
            true => !shows_header && is_name(title) && cell.map_or(has_usual_ending(title), is_name),
            false => is_name(title) && cell.is_none_or(is_name),
        });
        let is_sure_name =
            name.is_some_and(|(it, _)| has_telling || has_usual_ending(it) || is_file_name(it));
        let is_numbers = first.iter().all(|it| it.parse::<f64>().is_ok()) || self.is_numbers_throughout();
        if self.has_values(0) || is_sure_name && !differs || is_numbers {
            return None;
        }
        let is_evident =
            shows_header || name.is_none() && first.len() > 1 && (has_telling || differs && self.is_even());
        let may_be_row =
            name.is_some() && (is_sure_name || !differs) || self.sample.len() == 1 && !is_evident;
        let doubt = match self.has_gaps(0) && !first.iter().any(|it| is_chosen(it, options)) {
            true => Some("has no title for some columns. Delete it if it is no header, or give --column"),
            false => may_be_row.then_some("may be a row. Put a header above it, or give --column"),
        };
        let start = cut(&first[0], 40);
        self.warnings.extend(doubt.map(|it| {
            format!("The line that starts with `{start}` was taken for the header, though it {it}.")
        }));
        self.is_evident = is_evident;
        Some(0)
    }

    fn is_even(&self) -> bool {
        self.sample.iter().all(|it| it.cells.len() == self.sample[0].cells.len())
    }

    /// Whether even the first record starts with two numbers, as a range does.
    fn is_numbers_throughout(&self) -> bool {
        self.sample
            .iter()
            .all(|it| it.cells.len() > 1 && it.cells[..2].iter().all(|cell| cell.parse::<u128>().is_ok()))
    }
}

fn is_chosen(title: &str, options: &FeedOptions) -> bool {
    let names = |name: &String| {
        is_named(title, name.trim()) && (title.len() == name.trim().len() || !has_usual_ending(title))
    };
    title.parse::<usize>().is_err() && options.columns.iter().any(names)
}

/// Whether it says what its column holds. `evil.host` only ends like such a title.
fn is_telling(title: &str, options: &FeedOptions) -> bool {
    let is_known = Role::of(title) == Role::Listed || End::of(title).is_some() && !title.contains(['.', '@']);
    is_chosen(title, options) || is_known && (!title.contains('.') || is_field_name(title))
}

fn is_typed(cell: &str) -> bool {
    starts_with_a_value(cell) || cell.parse::<f64>().is_ok()
}

fn starts_with_a_value(cell: &str) -> bool {
    Run::first_in(cell).is_some_and(|it| it.comes_first())
}

/// No title looks like this, whereas a field's dotted name looks like a host's.
fn is_unmistakable(cell: &str) -> bool {
    let first = cell.split_whitespace().next().and_then(shaped);
    first.is_some_and(|read| {
        read.is_err() || read.is_ok_and(|it| it.target.kind() != "domain" || cell.contains(['[', ':']))
    })
}

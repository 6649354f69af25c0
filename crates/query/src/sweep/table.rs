//! Tables whose cells are parted by commas, semicolons, tabs or bars, with CSV's quotes.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder, Terminator};
use foldhash::HashSet;

use super::builder::{Added, Builder};
use super::columns::Columns;
use super::doubts::DoubtKind;
use super::entry::{has_shape, kind_named};
use super::hosts::is_file_name;
use super::ranges::{End, Ends};
use super::remarks::{QUOTES, content};
use super::titles::{Role, heads_kinds, is_field_name, is_known};

/// In a tie the later wins.
pub(super) const DELIMITERS: [u8; 4] = *b"|\t;,";
const MOST_RIVALS: usize = 4;
const MOST_BYTES_OF_A_HEADER: usize = 16 << 10;

/// A reader for each delimiter. They are costly to build, and a list may hold any number of tables.
pub(super) struct Readers([Reader; DELIMITERS.len()]);

#[derive(Clone)]
pub(super) struct Table {
    /// Of [`DELIMITERS`].
    delimiter: usize,
    titles: Vec<Title>,
    /// The bar that starts each row of a Markdown table opens no column.
    has_frame: bool,
    /// Earlier tables, of which this one and its header may be just more rows.
    rivals: Vec<Table>,
}

pub(super) struct Row<'a> {
    pub cells: Vec<String>,
    /// With its line end.
    pub text: &'a str,
    /// Each cell that opens with a quote closes with it, and doubles those between.
    has_sound_quotes: bool,
}

/// How sure it is that a line is a row of the table above it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It is in the unbroken run of rows that the table starts with. Only then are cells left out unseen.
    Sure,
    /// It may as well start something else.
    Likely,
    /// No cell is left out.
    Stray,
}

#[derive(Clone)]
struct Title {
    text: String,
    role: Role,
    end: Option<(End, bool)>,
}

impl Readers {
    pub fn new() -> Self {
        Self(
            DELIMITERS
                .map(|it| ReaderBuilder::new().delimiter(it).terminator(Terminator::Any(b'\n')).build()),
        )
    }

    /// The record that starts the text. None if a quote is never closed.
    fn record<'a>(&mut self, delimiter: usize, text: &'a str) -> Option<Row<'a>> {
        let (reader, mut rest) = (&mut self.0[delimiter], text.as_bytes());
        reader.reset();
        let (mut cells, mut cell, mut buffer) = (Vec::new(), Vec::new(), [0; 256]);
        let (mut start, mut has_sound_quotes) = (0, true);
        loop {
            if cell.is_empty() {
                // Feeds write `"a", "b"`, where CSV would take the second quote for text.
                rest = &rest[rest.iter().take_while(|&&byte| byte == b' ').count()..];
            }
            let (result, read, written) = reader.read_field(rest, &mut buffer);
            cell.extend(&buffer[..written]);
            rest = &rest[read..];
            match result {
                ReadFieldResult::OutputFull => {}
                ReadFieldResult::InputEmpty | ReadFieldResult::End => return None,
                ReadFieldResult::Field { record_end } => {
                    let end = text.len() - rest.len();
                    has_sound_quotes &= is_soundly_quoted(text[start..end - 1].trim());
                    start = end;
                    cells.push(bare_cell(&String::from_utf8_lossy(&cell)));
                    cell.clear();
                    if record_end {
                        return Some(Row { cells, text: &text[..end], has_sound_quotes });
                    }
                }
            }
        }
    }

    /// The line's cells by the delimiter that gives the most.
    fn widest(&mut self, line: &str, may_part: impl Fn(char) -> bool) -> Option<(usize, Vec<String>)> {
        let line = format!("{line}\n");
        let readings = (0..DELIMITERS.len())
            .filter(|&at| may_part(DELIMITERS[at].into()))
            .filter_map(|at| Some((at, self.record(at, &line)?.cells)));
        readings.max_by_key(|(_, cells)| cells.len())
    }

    /// The table that the line heads. Where a header is not expected, two of its titles must be known.
    pub fn headed(&mut self, line: &str, is_expected: bool, columns: &Columns) -> Option<Table> {
        // Most lines are rows, and show it at once.
        let may_be_titles =
            is_expected || !line.contains(['.', ':']) && line.bytes().any(|it| DELIMITERS.contains(&it));
        if !may_be_titles || line.len() > MOST_BYTES_OF_A_HEADER {
            return None;
        }
        let (delimiter, cells) = self.widest(line, |_| true)?;
        if line.contains('"') && !self.record(delimiter, &format!("{line}\n"))?.has_sound_quotes {
            return None;
        }
        // `evil.host` only ends like the title `host`.
        let is_entry = matches!(&cells[..], [cell] if is_value(cell) && !columns.is_chosen_in_full(cell));
        let has_chosen =
            !is_entry && cells.iter().any(|it| columns.is_chosen(it) && it.parse::<usize>().is_err());
        let is_sure = is_expected || cells.iter().filter(|it| is_known(it)).count() > 1;
        let table = Table::titled(delimiter, &cells);
        let has_end = |end| table.titles.iter().any(|it| it.end.is_some_and(|(it, _)| it == end));
        let is_header = is_sure && table.titles.iter().any(|it| it.role == Role::Listed)
            || has_end(End::First) && has_end(End::Last);
        (is_expected && has_chosen || is_header && !cells.iter().any(|it| is_value(it))).then_some(table)
    }

    /// The table that the line would be the first row of. Its columns have only numbers.
    /// A delimiter that is `common` to the list's rows comes before any other.
    pub fn untitled(&mut self, line: &str, common: &[char]) -> Option<Table> {
        let by_common = self.widest(line, |it| common.contains(&it)).filter(|(_, cells)| cells.len() > 1);
        by_common
            .or_else(|| self.widest(line, |_| true))
            .map(|(delimiter, cells)| Table::untitled(delimiter, &cells))
    }

    /// The row that starts the text. A line of one cell is something else.
    pub fn row<'a>(&mut self, table: &Table, text: &'a str) -> Option<Row<'a>> {
        let line = text.split_inclusive('\n').next()?;
        let is_whole = |row: &Row<'_>| {
            row.has_sound_quotes && (row.cells.len() > 1 || table.width() == 0)
                || row.text == line && row.cells.len() == table.width()
        };
        // A stray quote is text, and must not swallow the cells and rows after it.
        let unquoted = || Row { cells: table.split(line), text: line, has_sound_quotes: false };
        let row = self.record(table.delimiter, text).filter(is_whole).unwrap_or_else(unquoted);
        (row.cells.len() > 1).then_some(row)
    }
}

pub(super) fn is_comment(line: &str) -> bool {
    line.starts_with(['#', ';']) || line.starts_with("//")
}

fn is_value(cell: &str) -> bool {
    has_shape(cell) || is_file_name(cell)
}

/// Of the first cell, if the others are its remark.
fn may_be_text_entry(cells: &[String]) -> bool {
    cells[0].parse::<u16>().is_err()
        && kind_named(&cells[0]).is_none()
        && !cells.iter().any(|it| has_shape(it))
}

fn is_soundly_quoted(cell: &str) -> bool {
    let is_closed =
        |rest: &str| rest.strip_suffix('"').is_some_and(|it| !it.replace("\"\"", "").contains('"'));
    cell.strip_prefix('"').is_none_or(is_closed)
}

/// A sheet keeps the zeros of a number by writing `="0123"`.
pub(super) fn bare_cell(cell: &str) -> String {
    let cell = cell.trim();
    cell.strip_prefix("=\"").unwrap_or(cell).trim_matches(QUOTES).trim().to_owned()
}

impl Title {
    fn is_usual(&self) -> bool {
        self.text.is_empty() || is_known(&self.text) || heads_kinds(&self.text) || self.end.is_some()
    }

    fn is_chosen(&self, columns: &Columns) -> bool {
        columns.is_chosen(&self.text) && self.text.parse::<usize>().is_err()
    }
}

impl Table {
    fn untitled(delimiter: usize, first_row: &[String]) -> Self {
        let has_frame = DELIMITERS[delimiter] == b'|'
            && matches!(first_row, [first, .., last] if first.is_empty() && last.is_empty());
        Self { delimiter, titles: Vec::new(), has_frame, rivals: Vec::new() }
    }

    fn titled(delimiter: usize, titles: &[String]) -> Self {
        let title = |text: &String| Title { role: Role::of(text), end: End::of(text), text: text.clone() };
        Self { titles: titles.iter().map(title).collect(), ..Self::untitled(delimiter, titles) }
    }

    pub fn width(&self) -> usize {
        self.titles.len()
    }

    /// With no regard for quotes.
    fn split(&self, line: &str) -> Vec<String> {
        line.split(char::from(DELIMITERS[self.delimiter])).map(bare_cell).collect()
    }

    /// As in `[1],10.1.2.3`, which starts as a document of JSON does.
    pub fn has_bracketed_first_cell(&self, line: &str) -> bool {
        line.trim_start().split_once(char::from(DELIMITERS[self.delimiter])).is_some_and(|(first, rest)| {
            let opened = first.matches(['[', '{']).count();
            opened > 0 && opened == first.matches([']', '}']).count() && !rest.trim().is_empty()
        })
    }

    /// From 1.
    fn number(&self, at: usize) -> String {
        (at + usize::from(!self.has_frame)).to_string()
    }

    pub fn is_chosen(&self, at: usize, columns: &Columns) -> bool {
        self.titles.get(at).is_some_and(|it| columns.is_chosen(&it.text))
            || columns.is_chosen(&self.number(at))
    }

    /// This table, if its header ends the `open` one. Where columns are chosen, a row that is taken for a header
    /// would leave out all below it, so it takes more than a known word.
    pub fn after(mut self, open: &Self, is_unbroken: bool, columns: &Columns) -> Option<Self> {
        let is_title = |title: &Title| {
            title.is_usual() || title.is_chosen(columns) || open.titles.iter().any(|it| it.text == title.text)
        };
        let mut others = self.titles.iter().filter(|it| !is_title(it));
        let has_chosen = self.titles.iter().any(|it| it.is_chosen(columns));
        let is_repeat = self.titles.iter().map(|it| &it.text).eq(open.titles.iter().map(|it| &it.text));
        let is_row = is_unbroken && self.width() == open.width() && !has_chosen && !is_repeat;
        if is_row || others.any(|it| !has_chosen || is_value(&it.text) && !is_field_name(&it.text)) {
            return None;
        }
        let may_be_row_of = |table: &&Self| {
            table.delimiter == self.delimiter
                && table.places(self.width(), columns).iter().any(|&at| !is_title(&self.titles[at]))
        };
        let alone = |it: &Self| Self { rivals: Vec::new(), ..it.clone() };
        self.rivals =
            open.rivals.iter().chain(Some(open).filter(may_be_row_of)).take(MOST_RIVALS).map(alone).collect();
        Some(self)
    }

    pub fn add_header(&self, builder: &mut Builder) {
        let places =
            HashSet::from_iter(self.rivals.iter().flat_map(|it| it.places(self.width(), &builder.columns)));
        let is_confirmed = self.titles.iter().any(|it| it.is_chosen(&builder.columns));
        for (at, title) in self.titles.iter().enumerate() {
            builder.columns.take(&title.text);
            if title.is_usual() {
                continue;
            }
            builder.columns.note_unknown_title(builder.line, &title.text);
            if !is_confirmed && self.is_chosen(at, &builder.columns) || places.contains(&at) {
                builder.doubt(&title.text, DoubtKind::Wrapped);
            }
        }
    }

    /// A header or a heading may be a row, such as `network,domain`, unless it repeats a title.
    pub fn add_later_header(&self, line: &str, builder: &mut Builder) {
        for cell in self.entries_in(line, &builder.columns) {
            if !builder.columns.is_chosen(&cell) && self.titles.iter().all(|it| it.text != cell) {
                builder.doubt(&cell, DoubtKind::Part);
            }
        }
    }

    /// A comment may be a row.
    pub fn add_comment(&self, line: &str, builder: &mut Builder) {
        for table in self.rivals.iter().chain([self]) {
            table
                .entries_in(line, &builder.columns)
                .iter()
                .for_each(|entry| builder.doubt(entry, DoubtKind::Cited));
        }
    }

    /// What would be entries if the line were a row, though more likely it is a comment or a part of a cell.
    fn entries_in(&self, line: &str, columns: &Columns) -> Vec<String> {
        let mut cells = self.split(line);
        let entries = self.places(cells.len(), columns).into_iter().map(|at| std::mem::take(&mut cells[at]));
        entries.filter(|it| !it.is_empty() && (columns.are_chosen() || !is_comment(it))).collect()
    }

    /// Where a row of this width may have its entries.
    fn places(&self, width: usize, columns: &Columns) -> Vec<usize> {
        let is_listed = |at: usize| match columns.are_chosen() {
            true => self.is_chosen(at, columns),
            false => self.titles.get(at).is_some_and(|it| it.role == Role::Listed),
        };
        let mut reach = 0;
        let is_place = |&at: &usize| {
            if is_listed(at) {
                reach = at + self.surplus(width) + 1;
            }
            at < reach
        };
        (0..width).filter(is_place).collect()
    }

    /// By how many places delimiters in the text of its cells may have moved a row's values.
    fn surplus(&self, width: usize) -> usize {
        if self.titles.is_empty() { 0 } else { width.saturating_sub(self.width()) }
    }

    pub fn add_row(
        &self,
        Row { cells, text, .. }: &Row<'_>,
        standing: Standing,
        builder: &mut Builder,
    ) -> Added {
        let (mut ends, mut taken) = (Ends::default(), Vec::new());
        let (surplus, mut reach) = (self.surplus(cells.len()), 0);
        // Only a row that gives a chosen cell may have others left out.
        let is_narrowed = (0..cells.len()).any(|at| self.is_chosen(at, &builder.columns));
        for (at, cell) in cells.iter().enumerate() {
            let (title, number) = (self.titles.get(at), self.number(at));
            let name = title.map(|it| &it.text).filter(|it| !it.is_empty()).unwrap_or(&number);
            let role = if !is_narrowed {
                title.map_or(Role::Other, |it| it.role)
            } else if builder.columns.take(name) | builder.columns.take(&number) {
                // Nothing can have moved an indicator that comes first.
                reach = if at == 0 && has_shape(cell) { 0 } else { at + surplus + 1 };
                Role::Listed
            } else if at < reach || standing == Standing::Stray {
                Role::Other
            } else {
                if surplus > 0 || standing == Standing::Likely {
                    builder.add_citations(cell);
                }
                // Free text has its entry first.
                if at == 0 && standing == Standing::Likely && may_be_text_entry(cells) {
                    builder.doubt(content(cell), DoubtKind::Wrapped);
                }
                continue;
            };
            builder.add_cell(name, role, cell)?;
            builder.add_ranges(title.and_then(|it| ends.with(it.end?, cell)))?;
            taken.push(&**cell);
        }
        // Two stray quotes look like one cell that holds delimiters or lines.
        let may_hide_cells = is_narrowed
            && (text.lines().nth(1).is_some() || cells.len() < self.width() && text.contains('"'));
        // After a whole indicator, the lines of a remark would be found in many logs.
        let first = may_hide_cells
            .then(|| self.entries_in(text.lines().next().unwrap_or_default(), &builder.columns));
        let is_remark = first.is_some_and(|first| first == taken && taken.iter().all(|it| has_shape(it)));
        let rivals = self.rivals.iter().map(|it| (it, false));
        for (table, is_remark) in rivals.chain(may_hide_cells.then_some((self, is_remark))) {
            let mut entries =
                Vec::from_iter(text.lines().flat_map(|line| table.entries_in(line, &builder.columns)));
            entries
                .extend(table.places(cells.len(), &builder.columns).into_iter().map(|at| cells[at].clone()));
            for entry in entries.iter().filter(|it| !is_remark || has_shape(it)) {
                builder.doubt(entry, DoubtKind::Wrapped);
            }
        }
        // A range or a network may lie across cells.
        builder.add_implied(&taken.join("\t"))
    }
}

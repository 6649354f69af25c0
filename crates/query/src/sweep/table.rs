//! Tables whose cells are parted by commas, semicolons, tabs or bars, with CSV's quotes.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder, Terminator};

use super::builder::{Added, Builder};
use super::columns::Columns;
use super::entry::has_shape;
use super::hosts::is_file_name;
use super::ranges::{End, Ends};
use super::remarks::QUOTES;
use super::titles::{Role, heads_kinds, is_known};

/// In a tie the later wins.
const DELIMITERS: [u8; 4] = *b"|\t;,";
const MOST_BYTES_OF_A_HEADER: usize = 16 << 10;

/// A reader for each delimiter. They are costly to build, and a list may hold any number of tables.
pub(super) struct Readers([Reader; DELIMITERS.len()]);

pub(super) struct Table {
    /// Of [`DELIMITERS`].
    delimiter: usize,
    titles: Vec<Title>,
}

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

    /// The cells of the record that starts the text, and its length. None if a quote is never closed.
    fn record(&mut self, delimiter: usize, text: &str) -> Option<(Vec<String>, usize)> {
        let (reader, mut rest) = (&mut self.0[delimiter], text.as_bytes());
        reader.reset();
        let (mut cells, mut cell, mut buffer) = (Vec::new(), Vec::new(), [0; 256]);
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
                    cells.push(String::from_utf8_lossy(&cell).trim().trim_matches(QUOTES).trim().to_owned());
                    cell.clear();
                    if record_end {
                        return Some((cells, text.len() - rest.len()));
                    }
                }
            }
        }
    }

    /// The line's cells by the delimiter that gives the most.
    fn widest(&mut self, line: &str) -> Option<(usize, Vec<String>)> {
        let line = format!("{line}\n");
        let readings = (0..DELIMITERS.len()).filter_map(|at| Some((at, self.record(at, &line)?.0)));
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
        let (delimiter, cells) = self.widest(line)?;
        let has_chosen = cells.iter().any(|it| columns.is_chosen(it) && it.parse::<usize>().is_err());
        let is_sure = is_expected || cells.iter().filter(|it| is_known(it)).count() > 1;
        let is_value = |cell: &String| has_shape(cell) || is_file_name(cell);
        let title = |text: &String| Title { role: Role::of(text), end: End::of(text), text: text.clone() };
        let table = Table { delimiter, titles: cells.iter().map(title).collect() };
        let has_end = |end| table.titles.iter().any(|it| it.end.is_some_and(|(it, _)| it == end));
        let is_header = is_sure && table.titles.iter().any(|it| it.role == Role::Listed)
            || has_end(End::First) && has_end(End::Last);
        (is_expected && has_chosen || is_header && !cells.iter().any(is_value)).then_some(table)
    }

    /// The table that the line would be the first row of. Its columns have only numbers.
    pub fn untitled(&mut self, line: &str) -> Option<Table> {
        self.widest(line).map(|(delimiter, _)| Table { delimiter, titles: Vec::new() })
    }

    /// The row that starts the text, and its length. A row may lack its last cells, but a line of one cell, or one of
    /// another width after a gap, is something else.
    pub fn row(&mut self, table: &Table, text: &str, follows_gap: bool) -> Option<(Vec<String>, usize)> {
        let is_row =
            |width: usize| width > 1 && (width == table.width() || !follows_gap || table.width() == 0);
        self.record(table.delimiter, text).filter(|(cells, _)| is_row(cells.len()))
    }
}

impl Table {
    pub fn width(&self) -> usize {
        self.titles.len()
    }

    pub fn add_header(&self, builder: &mut Builder) {
        for Title { text, end, .. } in &self.titles {
            builder.columns.take(text);
            if !(text.is_empty() || is_known(text) || heads_kinds(text) || end.is_some()) {
                builder.columns.note_unknown_title(builder.line, text);
            }
        }
    }

    pub fn add_row(&self, cells: &[String], builder: &mut Builder) -> Added {
        let (mut ends, mut taken) = (Ends::default(), Vec::new());
        for (at, cell) in cells.iter().enumerate() {
            let (title, number) = (self.titles.get(at), (at + 1).to_string());
            let name = title.map(|it| &it.text).filter(|it| !it.is_empty()).unwrap_or(&number);
            let role = match builder.columns.are_chosen() {
                false => title.map_or(Role::Other, |it| it.role),
                true if builder.columns.take(name) | builder.columns.take(&number) => Role::Listed,
                true => continue,
            };
            builder.add_cell(name, role, cell)?;
            builder.add_ranges(title.and_then(|it| ends.with(it.end?, cell)))?;
            taken.push(&**cell);
        }
        // A range or a network may lie across cells.
        builder.add_implied(&taken.join("\t"))
    }
}

//! Reads the file of a list, of any size, with bounded memory.
//!
//! A file has one [`Format`], which its start settles. Each of its rows, objects or lines is then a statement of its
//! own, which says nothing of how the next is read. What does not fit is reported, and never taken for something else.

mod cells;
mod documents;
mod json;
mod layout;
mod lines;
mod misp;
mod piece;
mod records;
mod stix;
mod table;
mod text;
mod value;
mod versions;

use std::io::{BufRead, Seek};

use rayon::prelude::*;
use serde::Serialize;
use spoor_model::Timestamp;
use spoor_query::FeedEntry;
use spoor_query::shapes::is_named;

use self::documents::Documents;
use self::json::Dialect;
use self::layout::Layout;
pub(crate) use self::piece::Piece;
use self::records::Records;
pub use self::records::is_guarded_in_csv;
use self::table::Table;
use self::text::Text;
use self::versions::TELLING_KEYS;
pub(crate) use self::versions::{Version, Versions};
use crate::error::{ListsError, Result};
use crate::limits::Limits;

/// The statements that one thread reads at a time.
const STATEMENTS_OF_A_PIECE: usize = 2048;

#[derive(Clone, Debug, Default)]
pub struct FeedOptions {
    /// By title or by number from 1. Their values are the indicators and the keys.
    pub columns: Vec<String>,
    pub header: Header,
    /// An entry that was valid only until then is withdrawn.
    pub now: Timestamp,
}

/// Whether the user has said that the first line is a header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Header {
    #[default]
    NotSaid,
    /// It holds for a file of several columns, so that plain lines can be added to a table.
    SaidOfAnEarlierFile,
    Said,
}

/// How a file was read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Format {
    /// `lines`, `table`, `json`, `stix` or `misp`.
    pub kind: &'static str,
    pub encoding: &'static str,
    pub delimiter: Option<char>,
    /// The header of a table of one column, if it looks like one more entry.
    pub doubtful_title: Option<String>,
}

enum Kind {
    Lines,
    Table(Box<(Records, Table)>),
    Json(Dialect),
}

pub(crate) struct Reader<R> {
    text: Text<R>,
    options: FeedOptions,
    kind: Kind,
    /// Whether its statements may have versions, and expire or be withdrawn one by one.
    pub has_objects: bool,
    /// Such a file cannot have been cut unnoticed.
    pub is_one_document: bool,
    /// How much of the first batch stands above the first statement.
    start: usize,
    /// Whether keys are indicators where no title says which cells are. The first batch settles it.
    takes_keys: Option<bool>,
    pub versions: Versions,
    /// Where the start of the file could be read in another way.
    warnings: Vec<String>,
    doubtful_title: Option<String>,
}

/// All entries of a small file, for where there is no node.
pub fn read_entries(file: &[u8], options: FeedOptions) -> Result<Vec<FeedEntry>> {
    let mut reader = Reader::open(std::io::Cursor::new(file), options, Limits::default().whole_text_bytes)?;
    let mut all = Vec::new();
    while let Some(pieces) = reader.read_more()? {
        if let Some(missing) = reader.missing_column(&pieces).filter(|_| all.is_empty()) {
            return Err(invalid(missing));
        }
        all.extend(pieces.into_iter().flat_map(|it| it.entries));
    }
    Ok(all)
}

impl<R: BufRead + Seek> Reader<R> {
    /// It reads about `batch_bytes` at a time.
    pub fn open(file: R, options: FeedOptions, batch_bytes: u64) -> Result<Self> {
        let text = Text::open(file, batch_bytes as usize)?;
        let (versions, warnings) = Default::default();
        let mut reader = Self {
            text,
            options,
            kind: Kind::Lines,
            has_objects: false,
            is_one_document: false,
            start: 0,
            takes_keys: None,
            versions,
            warnings,
            doubtful_title: None,
        };
        reader.settle()?;
        reader.text.consume(reader.start);
        if reader.has_objects {
            // A later version of an object may stand anywhere in the file.
            let mut versions = Versions::default();
            while let Some(pieces) = reader.read_batch(true)? {
                pieces.into_iter().for_each(|it| versions.extend(it.versions));
            }
            reader.versions = versions;
            reader.text.rewind()?;
            reader.text.consume(reader.start);
        }
        Ok(reader)
    }

    fn settle(&mut self) -> Result<()> {
        let start = lines::length_of_comments(self.text.unread());
        let begins = |mark: &str| {
            self.text.unread()[start..].get(..mark.len()).is_some_and(|it| it.eq_ignore_ascii_case(mark))
        };
        if ["<!doctype", "<html", "<?xml"].into_iter().any(begins) {
            return Err(invalid(
                "the file is a web page or XML, as after a failed download, so nothing was changed",
            ));
        }
        if documents::starts(&self.text.unread()[start..]) {
            self.text.consume(start);
            let documents = Documents::next_in(&mut self.text)?;
            let first = documents.each(self.text.unread()).next().map_or("", |(_, it)| it);
            let dialect = Dialect::of(first, &self.options.columns);
            self.has_objects = dialect != Dialect::Plain
                || TELLING_KEYS.iter().any(|key| self.text.unread().contains(&format!("\"{key}\"")));
            (self.kind, self.start) = (Kind::Json(dialect), start);
            return self.text.rewind();
        }
        if let Some(layout) = Layout::of(self.text.unread(), &self.options) {
            let table = Table::new(&layout, &self.options.columns);
            self.doubtful_title = layout.doubtful_title(&self.options);
            self.has_objects = table.may_have_objects;
            (self.start, self.warnings) = (layout.start, layout.warnings);
            self.kind = Kind::Table(Box::new((Records::new(layout.delimiter), table)));
        }
        Ok(())
    }

    fn kind_name(&self) -> &'static str {
        match &self.kind {
            Kind::Lines => "lines",
            Kind::Table(it) if it.1.is_misp => "misp",
            Kind::Table(_) => "table",
            Kind::Json(Dialect::Plain) => "json",
            Kind::Json(Dialect::Stix) => "stix",
            Kind::Json(Dialect::Misp) => "misp",
        }
    }

    /// Its encoding is known once all has been read.
    pub fn format(&self) -> Format {
        let delimiter = if let Kind::Table(it) = &self.kind { Some(it.0.delimiter.into()) } else { None };
        Format {
            kind: self.kind_name(),
            encoding: self.text.encoding,
            delimiter,
            doubtful_title: self.doubtful_title.clone(),
        }
    }

    /// Which columns are indicators matters little to a table for lookups, such as one of staff and their managers.
    pub fn warnings(&self, is_watched: bool) -> impl Iterator<Item = String> {
        let of_columns = match &self.kind {
            Kind::Table(table) if is_watched => Some(table.1.warnings()),
            _ => None,
        };
        self.warnings.iter().cloned().chain(of_columns.into_iter().flatten()).chain(self.text.warning())
    }

    pub fn is_at_end(&self) -> bool {
        self.text.is_all_read() && self.text.unread().is_empty()
    }

    pub fn ends_with_a_line(&self) -> bool {
        self.text.ends_with_a_line
    }

    pub fn is_lines(&self) -> bool {
        matches!(self.kind, Kind::Lines)
    }

    pub fn into_file(self) -> R {
        self.text.into_file()
    }

    /// Says so if the file, of which these are the first pieces, lacks a chosen column.
    pub fn missing_column(&self, first: &[Piece]) -> Option<String> {
        let titles = match &self.kind {
            Kind::Lines => vec!["1".to_owned()],
            Kind::Table(it) => it.1.names(),
            Kind::Json(Dialect::Plain) => first.iter().flat_map(|it| it.titles.iter().cloned()).collect(),
            Kind::Json(_) => return None,
        };
        let missing =
            self.options.columns.iter().find(|name| !titles.iter().any(|it| is_named(it, name.trim())))?;
        let titles =
            indexmap::IndexSet::<_>::from_iter(titles.iter().filter(|it| it.parse::<usize>().is_err()));
        let shown = Vec::from_iter(titles.into_iter().take(100).map(|it| piece::cut(it, 40))).join(", ");
        Some(format!("the list has no column `{missing}`; its other titles are: {shown}"))
    }

    /// None at the end of the file.
    pub fn read_more(&mut self) -> Result<Option<Vec<Piece>>> {
        let Some(mut pieces) = self.read_batch(false)? else { return Ok(None) };
        let has_none = || pieces.iter().all(|it| it.entries.iter().all(|entry| !entry.is_indicator));
        if *self.takes_keys.get_or_insert_with(has_none) {
            pieces.par_iter_mut().for_each(Piece::take_keys_as_indicators);
        }
        Ok(Some(pieces))
    }

    fn read_batch(&mut self, only_versions: bool) -> Result<Option<Vec<Piece>>> {
        self.text.fill()?;
        if self.text.unread().is_empty() {
            return Ok(None);
        }
        let (text, versions) = (&mut self.text, (!only_versions).then_some(&self.versions));
        let mut context = piece::Context::new(&self.options, versions, text.unread().len());
        let (pieces, length) = match &mut self.kind {
            Kind::Lines => {
                let lines = Vec::from_iter(
                    (text.line..).zip(lines::each(text.unread())).filter(|(_, it)| !it.is_empty()),
                );
                (in_pieces(&lines, &context, |piece, line| lines::read(piece, line)), text.unread().len())
            }
            Kind::Table(it) => {
                let (records, table) = &mut **it;
                let (rows, length) = records.next_in(text, |text, record| table.is_comment(text, record))?;
                (in_pieces(&rows, &context, |piece, row| table.read(piece, row, &context)), length)
            }
            Kind::Json(dialect) => {
                let documents = Documents::next_in(text)?;
                context.make_room_for(documents.length);
                let each = Vec::from_iter(documents.each(text.unread()));
                context.is_one_document = self.takes_keys.is_none() && each.len() == 1 && text.is_all_read();
                self.is_one_document = context.is_one_document;
                (in_pieces(&each, &context, |piece, it| dialect.read(piece, it, &context)), documents.length)
            }
        };
        context.check_room()?;
        text.consume(length);
        Ok(Some(pieces))
    }
}

/// Each statement comes with its line.
fn in_pieces<T: Sync>(
    statements: &[(usize, T)],
    context: &piece::Context<'_>,
    read: impl Fn(&mut Piece, &T) + Sync,
) -> Vec<Piece> {
    let of_chunk = |chunk: &[(usize, T)]| {
        let mut piece = Piece::default();
        for (line, statement) in chunk {
            piece.line = *line;
            read(&mut piece, statement);
            if !context.charge(&mut piece) {
                break;
            }
        }
        piece
    };
    statements.par_chunks(STATEMENTS_OF_A_PIECE).map(of_chunk).collect()
}

fn invalid(reason: impl Into<String>) -> ListsError {
    ListsError::Invalid(reason.into())
}

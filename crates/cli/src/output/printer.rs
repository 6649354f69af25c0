//! Rows as JSON lines, CSV or a table.

use std::borrow::Cow;
use std::io::{self, BufWriter, IsTerminal, Write};

use serde::Serialize;
use serde_json::Value;

use super::{cell, inert};

/// A table's columns are as wide as its first rows need, so that a long one can stream.
const ROWS_MEASURED: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Lines as they stand in their files; anything else as a table
    Raw,
    Jsonl,
    Csv,
    Table,
}

pub struct Printer {
    pub format: Format,
    out: BufWriter<Output>,
    terminal: bool,
    columns: Vec<String>,
    widths: Vec<usize>,
    held: Vec<Vec<String>>,
}

struct Output {
    stdout: io::StdoutLock<'static>,
    may_be_closed: bool,
}

impl Output {
    fn tolerate<T>(&self, result: io::Result<T>, otherwise: T) -> io::Result<T> {
        match result {
            Err(error) if self.may_be_closed && error.kind() == io::ErrorKind::BrokenPipe => Ok(otherwise),
            other => other,
        }
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.stdout.write(bytes);
        self.tolerate(written, bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let flushed = self.stdout.flush();
        self.tolerate(flushed, ())
    }
}

impl Printer {
    /// A closed pipe usually ends the command as a success. That must wait until there is a match.
    pub fn outlive_reader(&mut self, outlives: bool) {
        self.out.get_mut().may_be_closed = outlives;
    }

    pub fn new(format: Format) -> Self {
        let (terminal, out) = (
            io::stdout().is_terminal(),
            BufWriter::with_capacity(1 << 16, Output { stdout: io::stdout().lock(), may_be_closed: false }),
        );
        Self { format, out, terminal, columns: Vec::new(), widths: Vec::new(), held: Vec::new() }
    }

    /// A pipe gets the exact bytes.
    pub fn raw(&mut self, line: &[u8]) -> io::Result<()> {
        if self.terminal {
            return writeln!(self.out, "{}", inert(&String::from_utf8_lossy(line)));
        }
        self.out.write_all(line)?;
        self.out.write_all(b"\n")
    }

    pub fn json(&mut self, item: &impl Serialize) -> io::Result<()> {
        self.raw(&serde_json::to_vec(item)?)
    }

    /// The first call decides the columns: those named, or else all of its row's.
    pub fn row(&mut self, columns: &[&str], row: &Value) -> io::Result<()> {
        if self.format == Format::Jsonl {
            return self.json(row);
        }
        let columns = match (columns, row) {
            ([], Value::Object(row)) => row.keys().map(String::as_str).collect(),
            _ => columns.to_vec(),
        };
        self.begin(&columns)?;
        let cells: Vec<_> = self.columns.iter().map(|column| cell(&row[column])).collect();
        self.cells(&cells)
    }

    /// A row that is already text, for CSV or a table.
    pub fn cells_under(&mut self, columns: &[&str], cells: &[&str]) -> io::Result<()> {
        self.begin(columns)?;
        self.cells(cells)
    }

    fn begin(&mut self, columns: &[&str]) -> io::Result<()> {
        if !self.columns.is_empty() {
            return Ok(());
        }
        self.columns = columns.iter().map(|&column| column.to_owned()).collect();
        if self.format == Format::Csv {
            return self.csv_record(columns.iter().map(|name| title(name)));
        }
        self.cells(columns)
    }

    fn cells(&mut self, cells: &[impl AsRef<str>]) -> io::Result<()> {
        if self.format == Format::Csv {
            return self.csv_record(cells.iter().map(|cell| no_formula(cell.as_ref())));
        }
        self.held.push(cells.iter().map(|cell| inert(cell.as_ref()).into_owned()).collect());
        if self.held.len() >= ROWS_MEASURED { self.release() } else { Ok(()) }
    }

    fn csv_record<'a>(&mut self, cells: impl Iterator<Item = Cow<'a, str>>) -> io::Result<()> {
        self.raw(csv_record(cells)?.strip_suffix(b"\n").unwrap_or_default())
    }

    fn release(&mut self) -> io::Result<()> {
        if self.widths.is_empty() {
            let width =
                |column: usize| self.held.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
            self.widths = (0..self.columns.len()).map(width).collect();
        }
        for row in self.held.drain(..) {
            let padded = row.iter().zip(&self.widths).map(|(cell, &width)| {
                format!("{cell}{}", " ".repeat(width.saturating_sub(cell.chars().count())))
            });
            writeln!(self.out, "{}", padded.collect::<Vec<_>>().join("  ").trim_end())?;
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.release()?;
        self.out.flush()
    }
}

pub fn print_list(format: Format, columns: &[&str], rows: &[Value]) -> io::Result<()> {
    let mut printer = Printer::new(format);
    rows.iter().try_for_each(|row| printer.row(columns, row))?;
    printer.flush()
}

fn csv_record<'a>(cells: impl Iterator<Item = Cow<'a, str>>) -> io::Result<Vec<u8>> {
    let cells = Vec::from_iter(cells);
    // Unquoted, a reader may trim such a cell, take its line for a comment, or part a lone column by another delimiter.
    let needs_quotes = cells.iter().any(|cell| cell.trim() != cell)
        || cells.first().is_some_and(|cell| cell.starts_with(['#', ';', '!']) || cell.starts_with("//"))
        || matches!(&cells[..], [cell] if cell.contains([';', '|', '\t']));
    let style = if needs_quotes { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
    let mut writer =
        csv::WriterBuilder::new().buffer_capacity(512).quote_style(style).from_writer(Vec::new());
    cells.iter().try_for_each(|cell| writer.write_field(&**cell))?;
    writer.write_record(None::<&str>)?;
    writer.into_inner().map_err(|error| error.into_error())
}

/// Programs look a column up by its name. A name such as `@time` calls nothing, and is the query's text, not a log's.
fn title(name: &str) -> Cow<'_, str> {
    let is_name = |rest: &str| rest.chars().all(|c| c.is_alphanumeric() || "_.-@".contains(c));
    if name.strip_prefix('@').is_some_and(is_name) { name.into() } else { no_formula(name) }
}

/// A leading quote makes a spreadsheet show the cell instead of computing it.
fn no_formula(cell: &str) -> Cow<'_, str> {
    if spoor_lists::is_guarded_in_csv(cell) {
        return format!("'{cell}").into();
    }
    cell.into()
}

#[test]
fn csv_cells_are_never_formulas() {
    let cells = ["=cmd|' /c calc'!A1", "\t@SUM(1)", "-12.5", "a,\"b\""];
    assert_eq!(["-inf", "+nan", "-1e3"].map(no_formula), ["'-inf", "'+nan", "-1e3"]);
    assert_eq!(["@time", "@SUM(1)", "=a"].map(title), ["@time", "'@SUM(1)", "'=a"]);
    assert_eq!(
        csv_record(cells.into_iter().map(no_formula)).unwrap(),
        b"'=cmd|' /c calc'!A1,'\t@SUM(1),-12.5,\"a,\"\"b\"\"\"\n"
    );
}

#[test]
fn what_is_written_as_csv_comes_back_as_the_keys_of_a_list() {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let parts = [
        "a", "b c", " ", "\"", "'", "=", "-", "@", ",", ";", "|", "\t", "\n", "#", "//", "é", "1", "x.com",
        ":",
    ];
    for round in 0..2000 {
        let value = |_| {
            String::from_iter((0..random.random_range(1..5)).map(|_| *parts.choose(&mut random).unwrap()))
        };
        let (values, width) = (Vec::from_iter((0..3).map(value)), 1 + round % 2);
        let line = |cells: [&str; 2]| csv_record(cells[..width].iter().map(|it| no_formula(it))).unwrap();
        let rows = values.iter().flat_map(|it| line([it, "7"]));
        let file = Vec::from_iter(line(["process.commandLine", "count"]).into_iter().chain(rows));
        let options = spoor_lists::FeedOptions { header: spoor_lists::Header::Said, ..Default::default() };
        let keys = spoor_lists::read_entries(&file, options).unwrap().into_iter().filter(|it| it.is_key);
        assert_eq!(Vec::from_iter(keys.map(|it| it.text)), values, "{}", String::from_utf8_lossy(&file));
    }
}

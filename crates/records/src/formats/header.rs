//! What formats with a header have in common.

use fearless_simd::dispatch;
use serde::{Deserialize, Serialize};

use super::HEADER_FORMATS;
use crate::edition::Edition;
use crate::limits;
use crate::table::Fields;
use crate::table::nodes::{KeyHome, Kind, Node, signature_of};
use crate::text::Span;
use crate::text::split::with_name;
use crate::text::vector::find_all;

pub(crate) const CSV: &str = "csv";

/// The start of a file.
pub(crate) struct Head<'a> {
    pub bytes: &'a [u8],
    /// Those that are not blank. The last may be cut short.
    pub lines: &'a [Span],
    pub key: &'a str,
}

impl<'a> Head<'a> {
    pub fn line(&self, index: usize) -> Option<&'a [u8]> {
        self.lines.get(index).map(|span| span.of(self.bytes))
    }

    /// The lines at the top that start with `#`.
    pub fn directives(&self) -> impl Iterator<Item = &'a [u8]> {
        (0..).map_while(|index| self.line(index)).take_while(|line| line.starts_with(b"#"))
    }
}

pub(super) struct HeaderFormat {
    pub name: &'static str,
    /// Gives the header and how many bytes to pass over. The flag says that the user chose this format.
    pub detect: fn(&Head<'_>, bool) -> Option<(Header, usize)>,
    pub classify: fn(&Header, &[u8], Edition) -> HeaderLine,
    pub parse: fn(&Header, &[u8], &mut Fields<'_>),
    /// A quoted value may hold line ends.
    pub has_quotes: bool,
}

pub(crate) enum HeaderLine {
    Record,
    Ignored,
    Changes(Header),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// A position in `HEADER_FORMATS`.
    pub format: u8,
    pub delimiter: u8,
    pub columns: Vec<String>,
    /// The positions of the columns that are read otherwise, rising: Zeek's sets, and those of `spelt_numbers`.
    pub unusual: Vec<u16>,
    pub log_type: Option<String>,
}

impl Header {
    pub fn new<'a>(delimiter: u8, names: impl Iterator<Item = &'a [u8]>) -> Self {
        Self { delimiter, columns: column_names(names), ..Self::default() }
    }

    /// What to make of a line that names the columns.
    pub fn with_columns<'a>(&self, names: impl Iterator<Item = &'a [u8]>) -> HeaderLine {
        HeaderLine::Changes(Self { columns: column_names(names), ..self.clone() })
    }

    /// A table's row of names, which lies in none of its blocks. Other formats' headers do.
    pub fn row_of_names(&self) -> Option<String> {
        let delimiter = char::from(self.delimiter);
        let cell = |name: &String| match name.contains(['"', delimiter]) {
            true => format!("\"{}\"", name.replace('"', "\"\"")),
            false => name.clone(),
        };
        let cells = Vec::from_iter(self.columns.iter().map(cell));
        (self.format()?.name == CSV).then(|| cells.join(&delimiter.to_string()))
    }

    fn format(&self) -> Option<&'static HeaderFormat> {
        HEADER_FORMATS.get(usize::from(self.format))
    }

    #[inline]
    pub fn has_quotes(&self) -> bool {
        self.format().is_some_and(|format| format.has_quotes)
    }

    #[inline]
    pub fn classify(&self, line: &[u8], edition: Edition) -> HeaderLine {
        self.format().map_or(HeaderLine::Record, |format| (format.classify)(self, line, edition))
    }

    #[inline(always)]
    pub fn add(&self, fields: &mut Fields<'_>, position: usize, value: &[u8]) {
        match self.columns.get(position) {
            Some(name) if !name.is_empty() => fields.add_column(position, name, value),
            _ => with_name(&self.columns, position, |name| fields.add(name, value)),
        }
    }

    pub fn add_all<'a>(&self, fields: &mut Fields<'_>, values: impl Iterator<Item = &'a [u8]>) {
        for (position, value) in values.enumerate() {
            self.add(fields, position, value);
        }
    }

    /// Adds the ordinary cells itself. `add_other` is given the position of any other and the row from there on,
    /// and says how long the cell is.
    #[inline(always)]
    pub fn add_delimited(
        &self,
        fields: &mut Fields<'_>,
        row: &[u8],
        delimiter: u8,
        mut add_other: impl FnMut(&mut Fields<'_>, usize, &[u8]) -> usize,
    ) {
        let mut buffer = std::mem::take(&mut fields.table.delimiters);
        let mut ends = dispatch!(fields.table.level, simd => find_all(simd, row, delimiter, &mut buffer));
        let (mut position, mut start) = (0, 0);
        loop {
            let added = self.add_ordinary(fields, row, position, start, ends);
            if let Some(&end) = ends[..added].last() {
                (position, start, ends) = (position + added, end as usize + 1, &ends[added..]);
            }
            let Some(rest) = row.get(start..) else { break };
            (position, start) = (position + 1, start + add_other(fields, position, rest) + 1);
            ends = &ends[ends.iter().take_while(|&&end| (end as usize) < start).count()..];
        }
        fields.table.delimiters = buffer;
    }

    /// Goes on while a cell has a name, and neither starts with a quote nor has white space around it.
    #[inline(never)]
    fn add_ordinary(
        &self,
        fields: &mut Fields<'_>,
        row: &[u8],
        first: usize,
        mut start: usize,
        ends: &[u32],
    ) -> usize {
        let (offset, nodes) = (fields.span(row).start as usize, &mut fields.table.nodes);
        let (count, mut added) = (nodes.count(), 0);
        let mut room = nodes.room();
        for (name, &end) in self.columns.get(first..).unwrap_or_default().iter().zip(ends) {
            let end = end as usize;
            let is_ordinary = match row.get(start..end) {
                Some(&[head, .., last] | &[head @ last]) => head > b'"' && last > b' ',
                _ => true,
            };
            let (key, value) = (Span::new(first + added, 0), Span::new(offset + start, offset + end));
            let node = Node { key, value, parent: 0, kind: Kind::String, key_home: KeyHome::Header };
            if !is_ordinary
                || name.is_empty()
                || room.write(count + added, node, signature_of(name.as_bytes())).is_none()
            {
                break;
            }
            (added, start) = (added + 1, end + 1);
        }
        nodes.set_count(count + added);
        added
    }

    pub fn parse(&self, line: &[u8], fields: &mut Fields<'_>) -> Option<&'static str> {
        let format = self.format()?;
        (format.parse)(self, line, fields);
        Some(format.name)
    }
}

/// Every block stores these, so their size is bounded.
fn column_names<'a>(names: impl Iterator<Item = &'a [u8]>) -> Vec<String> {
    const NAME_BYTES_MAX: usize = 256;
    let name = |name: &[u8]| String::from_utf8_lossy(&name[..name.len().min(NAME_BYTES_MAX)]).into_owned();
    names.take(limits::COLUMNS).map(|bytes| name(bytes.trim_ascii())).collect()
}

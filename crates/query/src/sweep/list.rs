//! Reads a list of indicators, each part by its kind: [JSON](super::json), a [table](super::table), a
//! comment, or a line of [free text](super::remarks).

use super::account::{Account, Part};
use super::builder::{Added, Builder, IndicatorList, ListError, MAX_LINES, MAX_LIST_BYTES};
use super::columns::REMARKS;
use super::doubts::DoubtKind;
use super::encoding::{list_text, plain_lines};
use super::entry::{has_shape, is_verbatim, refang};
use super::hosts::host;
use super::json::{self, Documents};
use super::ranges::across_lines;
use super::remarks::{common_separator, content, has_even_rows, is_only_layout, tidy, with_masks_joined};
use super::shorthand::are_all_neighbours;
use super::spot::holds_any;
use super::table::{Readers, Standing, Table, bare_cell, is_comment};

impl IndicatorList {
    /// Reads pasted text, tables, a hosts file or a JSON feed, in UTF-8 or UTF-16.
    pub fn read(file: &[u8]) -> Result<Self, ListError> {
        Self::read_columns(file, &[])
    }

    /// If any columns or keys are given, each of their values is an entry and all others are left out.
    pub fn read_columns(file: &[u8], columns: &[String]) -> Result<Self, ListError> {
        read_into(file, Builder::new(columns)?)?.finish()
    }

    /// Takes each item as one entry, which may be a phrase.
    pub fn from_items(items: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, ListError> {
        let mut builder = Builder::new(&[])?;
        for item in items {
            let item = item.as_ref().trim();
            builder.add_item(item)?;
            builder.add_implied(item)?;
            builder.line += 1;
        }
        builder.finish()
    }
}

fn read_into(file: &[u8], builder: Builder) -> Result<Builder, ListError> {
    if file.len() > MAX_LIST_BYTES {
        return Err(ListError::TooLong);
    }
    let text = plain_lines(&list_text(file));
    if text.contains('\0') {
        return Err(ListError::Binary);
    }
    let text = with_masks_joined(&text);
    let mut reader = Reader::new(&text, builder);
    let (mut rest, mut lines_read) = (&*text, 0);
    while !rest.is_empty() {
        let (kind, length) = reader.read_part(rest)?;
        let (part, after) = rest.split_at(length);
        reader.end_part(kind, part);
        reader.builder.check_size()?;
        reader.builder.line += part.matches('\n').count();
        rest = after;
        // Repeats do not count against the limit on indicators. The last line end was added above.
        lines_read += usize::from(part != "\n" || !rest.is_empty());
        if lines_read > MAX_LINES {
            return Err(ListError::TooLong);
        }
    }
    Ok(reader.builder)
}

struct Reader<'a> {
    builder: Builder,
    account: Account,
    documents: Documents,
    readers: Readers,
    /// Of the last header.
    table: Option<Table>,
    /// Of most lines, for those that are under no header.
    separator: Option<char>,
    /// Empty at the start, and after an empty line or a comment.
    previous: &'a str,
    /// Of the table's next row, at best. None before its first.
    standing: Option<Standing>,
    /// The lines since the last gap began with one that is no row of the table.
    is_past_rows: bool,
    /// A header of one chosen title has come, under which each line is a chosen cell.
    has_lone_title: bool,
}

impl<'a> Reader<'a> {
    fn new(text: &'a str, mut builder: Builder) -> Self {
        let lines =
            text.lines().map(str::trim).filter(|it| !it.is_empty() && !is_comment(it)).take(MAX_LINES);
        let account = Account::new(lines.clone());
        let separator = common_separator(lines.clone());
        builder.numbers_are_cells = separator.is_some_and(|separator| {
            let rows = lines.filter(|it| it.contains(separator));
            has_even_rows(rows.clone(), separator) && !are_all_neighbours(rows)
        });
        Self {
            builder,
            account,
            documents: Documents::within(text),
            readers: Readers::new(),
            table: None,
            separator,
            previous: "",
            standing: None,
            is_past_rows: false,
            has_lone_title: false,
        }
    }

    fn end_part(&mut self, kind: Part, text: &str) {
        self.account.settle(kind, text, &mut self.builder);
        self.standing = self.standing.max(match kind {
            Part::TitledRow | Part::UntitledRow => Some(Standing::Sure),
            Part::Layout => self.standing.and(Some(Standing::Likely)),
            Part::FreeText if text.contains(char::is_alphabetic) && is_only_layout(content(text.trim())) => {
                Some(Standing::Stray)
            }
            Part::FreeText | Part::Document => Some(Standing::Likely),
        });
    }

    /// Reads the document, row or line that starts the text, and gives its length.
    fn read_part(&mut self, text: &'a str) -> Result<(Part, usize), ListError> {
        let (whole_line, after) = text.split_once('\n').unwrap_or((text, ""));
        if !self.table.as_ref().is_some_and(|table| table.has_bracketed_first_cell(whole_line))
            && let Some(length) = self.documents.read(text, &mut self.builder)?
        {
            return Ok((Part::Document, length));
        }
        let (line, length) = (whole_line.trim(), text.len() - after.len());
        if is_wrapping(line) {
            self.previous = "";
            self.builder.has_unmistakable &= !line.is_empty();
            return Ok((Part::Layout, length));
        }
        let previous = std::mem::replace(&mut self.previous, if is_comment(line) { "" } else { line });
        // It may be the only cell of a row, such as `//server/share`.
        if is_comment(line)
            && self.table.is_none()
            && (self.has_lone_title || self.builder.columns.is_chosen("1"))
        {
            self.builder.doubt(line, DoubtKind::Cited);
        }
        if !is_comment(line) && self.add_cell_like_heading(line, !previous.is_empty())? {
            return Ok((Part::TitledRow, length));
        }
        // Among rows, `hostname,web7` is another row.
        let expects_header = previous.is_empty() || self.table.is_none() && !self.builder.has_unmistakable;
        let columns = &self.builder.columns;
        let open = self.table.as_ref().filter(|_| columns.are_chosen());
        let table = self.readers.headed(whole_line.trim_start_matches('#'), expects_header, columns);
        if let Some(table) = table
            && (table.width() > 1 || self.builder.is_empty() || columns.are_chosen())
            && let Some(table) = if let Some(open) = open {
                table.after(open, !previous.is_empty(), columns)
            } else {
                Some(table)
            }
        {
            self.previous = line;
            let is_chosen = columns.is_chosen(line.trim_matches(['#', ' ', '"']));
            if let Some(open) = open {
                open.add_later_header(whole_line, &mut self.builder);
            }
            // A heading such as `Domains` leaves the columns as they are.
            if open.is_none() || table.width() > 1 || is_chosen {
                self.begin_table(table);
            } else {
                self.standing = Some(Standing::Stray);
            }
            return Ok((Part::Layout, length));
        }
        if is_comment(line) {
            if let Some(table) = &self.table {
                // A row's first cell may be empty, or be `#18`.
                if let Some(row) = self.readers.row(table, text)
                    && (row.cells.len() == table.width() || row.cells[0].is_empty())
                    && !line.starts_with("# ")
                {
                    self.previous = line;
                    table.add_row(&row, self.standing.unwrap_or(Standing::Sure), &mut self.builder)?;
                    return Ok((kind_of_row(table), row.text.len()));
                }
                table.add_comment(whole_line, &mut self.builder);
            }
            self.builder.add_citations(line.trim_start_matches(['#', ';', '/']));
            return Ok((Part::Layout, length));
        }
        let next = after.trim_start().lines().next().unwrap_or_default();
        if self.builder.is_empty() && self.table.is_none() && self.is_title_of_table(line, next) {
            match self.builder.columns.are_chosen() {
                true => self.builder.doubt(line.trim_end_matches([',', ';']), DoubtKind::Cited),
                false => self.builder.note_unsearched_in(REMARKS, line),
            }
            return Ok((Part::Layout, length));
        }
        let columns = &self.builder.columns;
        if self.table.is_none()
            && columns.are_numbered()
            && (self.separator.is_some() && line.contains([',', ';', '\t']) || line.contains('|'))
        {
            self.table = self.readers.untitled(whole_line, &self.account.delimiters);
        }
        // A row may lack its last cells, but one of another width after a gap is more likely something else.
        let is_row = |table: &Table, width| {
            !is_verbatim(line) && (width == table.width() || !previous.is_empty() || table.width() == 0)
        };
        if let Some(table) = &self.table {
            let row = self.readers.row(table, text);
            let fits = row.as_ref().is_some_and(|row| is_row(table, row.cells.len()));
            if previous.is_empty() {
                self.is_past_rows = !fits;
            }
            if let Some(row) = row.filter(|_| fits || self.builder.columns.are_chosen()) {
                let own = match () {
                    _ if !fits || self.is_past_rows => Standing::Stray,
                    _ if row.cells.len() < table.width() => Standing::Likely,
                    _ => Standing::Sure,
                };
                table.add_row(&row, self.standing.map_or(own, |it| it.max(own)), &mut self.builder)?;
                return Ok((kind_of_row(table), row.text.len()));
            }
        }
        if json::read_fragment(line, &mut self.builder)? {
            return Ok((Part::Document, length));
        }
        self.add_free_text(previous, line, next.trim())?;
        Ok((Part::FreeText, length))
    }

    /// A chosen cell may say `network` or `email`, as a heading does. True if the line is surely such a cell.
    fn add_cell_like_heading(&mut self, line: &str, is_unbroken: bool) -> Result<bool, ListError> {
        let (cell, columns) = (bare_cell(line), &self.builder.columns);
        let is_chosen = match &self.table {
            Some(table) => table.is_chosen(0, columns),
            None => self.has_lone_title || columns.is_chosen("1"),
        };
        if !is_chosen || !cell.ends_with(char::is_alphanumeric) {
            return Ok(false);
        }
        let is_title = columns.is_chosen_in_full(&cell);
        if !is_title && !is_only_layout(content(line)) {
            return Ok(false);
        }
        let is_sure = self.table.is_none() && self.has_lone_title && is_unbroken && !is_title;
        if is_sure {
            self.builder.add_item(&cell)?;
        } else if is_unbroken || !is_title {
            self.builder.doubt(content(&cell), DoubtKind::Part);
        }
        Ok(is_sure)
    }

    fn begin_table(&mut self, table: Table) {
        table.add_header(&mut self.builder);
        self.has_lone_title |= table.width() == 1 && table.is_chosen(0, &self.builder.columns);
        (self.standing, self.is_past_rows) = (None, false);
        // Under one title, commas part nothing.
        self.separator = self.separator.filter(|_| table.width() > 1);
        self.table = Some(table).filter(|table| table.width() > 1);
    }

    /// Such as `Weekly report`, above the header of a sheet.
    fn is_title_of_table(&mut self, line: &str, next: &str) -> bool {
        let line = line.trim_end_matches([',', ';']);
        line.contains(' ')
            && line.chars().all(|c| c.is_alphanumeric() || " -".contains(c))
            && !holds_any(line)
            && self.readers.headed(next, true, &self.builder.columns).is_some_and(|table| table.width() > 1)
    }

    fn add_free_text(&mut self, previous: &str, line: &str, next: &str) -> Added {
        let builder = &mut self.builder;
        // It may be a bullet, or the dash of a range that a narrow column has broken.
        if line.starts_with(['-', '–', '—'])
            && host(&refang(previous)).is_some_and(|it| it.kind() == "address")
        {
            builder.note_unsearched_in(REMARKS, line);
        }
        if !line.contains('\t')
            && let Some(range) = across_lines(&tidy(line), &tidy(next))
        {
            builder.add_implied(&range)?;
        }
        for name in numbered_names(line, next).into_iter().flatten() {
            builder.add_item(name)?;
        }
        builder.add_line(line, self.separator)
    }
}

fn kind_of_row(table: &Table) -> Part {
    if table.width() == 0 { Part::UntitledRow } else { Part::TitledRow }
}

/// An empty line, the fence of a Markdown block, or a sheet's `sep=;`.
fn is_wrapping(line: &str) -> bool {
    let is_language = |name: &str| name.len() < 12 && name.chars().all(char::is_alphabetic);
    line.is_empty()
        || line.strip_prefix("```").is_some_and(is_language)
        || line.len() == 5 && line.starts_with("sep=")
}

/// `1.a.com` and `2.b.com` are valid names, but more likely two items of a numbered list.
fn numbered_names<'a>(line: &'a str, next: &'a str) -> Option<[&'a str; 2]> {
    let item = |line: &'a str| {
        let (number, rest) = line.split_once('.')?;
        let number = number.parse::<u16>().ok()?;
        let name = rest.split_whitespace().next().filter(|_| rest.starts_with(char::is_alphabetic))?;
        has_shape(name).then_some((u32::from(number), name))
    };
    let ((number, name), (next_number, next_name)) = (item(line)?, item(next)?);
    (number + 1 == next_number && name != next_name).then_some([name, next_name])
}

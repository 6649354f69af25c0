//! The rows of a table. Every record below its header is one.

use serde_json::{Map, Value};
use spoor_query::shapes::{End, Role, is_block, is_named, networks};
use spoor_query::text::{Address, Network, parse_address};
use spoor_query::{Indicator, Target, refang};

use super::cells::{Cell, Use, add_cells};
use super::layout::Layout;
use super::piece::{Context, Piece, cut};
use super::records::Record;
use super::versions::TELLING_KEYS;
use super::{lines, misp, stix};

pub(super) struct Table {
    /// As the header has them. Empty if there is none.
    titles: Vec<String>,
    columns: Vec<Column>,
    delimiter: u8,
    has_comments: bool,
    has_chosen: bool,
    /// No title says where the indicators are.
    is_untitled: bool,
    /// The columns of each row's first and last address.
    range: Option<[usize; 2]>,
    /// Each row is an attribute.
    pub is_misp: bool,
    /// A row may be an attribute, or an indicator of STIX.
    pub may_have_objects: bool,
}

struct Column {
    /// Its title, or else its number.
    name: String,
    usage: Use,
    is_key: bool,
}

impl Table {
    pub fn new(layout: &Layout, chosen: &[String]) -> Self {
        let (titles, sample) = (&layout.titles, &layout.sample);
        let width = sample.iter().map(Record::filled).max().unwrap_or(0).max(layout.width());
        let title = |at: usize| titles.get(at).map_or("", |it| it.trim());
        let is_empty = |at: usize| {
            title(at).is_empty() && sample.iter().all(|it| it.cells.get(at).is_none_or(String::is_empty))
        };
        // A sheet may start with an empty column, and each row of a Markdown table starts with a bar.
        let first = (0..width).find(|&at| !is_empty(at)).unwrap_or(0);
        let frame = if layout.delimiter == b'|' { first.min(1) } else { 0 };
        let has_role = |role| (0..width).any(|at| Role::of(title(at)) == role);
        let (has_listed, mut names) = (has_role(Role::Listed), foldhash::HashSet::default());
        let column = |at: usize| {
            let number = (at + 1 - frame).to_string();
            let is_chosen =
                chosen.iter().any(|name| is_named(title(at), name.trim()) || name.trim() == number);
            let name = match title(at) {
                "" => number,
                title if !names.insert(title) => format!("{title}_{number}"),
                title => title.to_owned(),
            };
            match chosen {
                [] => Column {
                    usage: Use::of(title(at), Role::of(title(at)), has_listed)
                        .in_view_of(sample.iter().filter_map(|it| it.cells.get(at)).map(String::as_str)),
                    is_key: at == first,
                    name,
                },
                _ => Column {
                    usage: if is_chosen { Use::Chosen } else { Use::LeftOut },
                    is_key: is_chosen,
                    name,
                },
            }
        };
        let columns = Vec::from_iter((0..width).map(column));
        let has_title = |wanted| titles.iter().any(|it| it == wanted);
        Self {
            range: range_in(layout, first)
                .filter(|ends| ends.iter().any(|&at| columns[at].usage != Use::LeftOut)),
            titles: titles.clone(),
            columns,
            delimiter: layout.delimiter,
            has_comments: layout.has_comments,
            has_chosen: !chosen.is_empty(),
            is_untitled: chosen.is_empty() && !has_listed && !has_role(Role::File),
            is_misp: has_title("to_ids") && has_title("value") && chosen.iter().all(|it| it == "value"),
            may_have_objects: TELLING_KEYS.into_iter().any(has_title),
        }
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.columns.iter().filter(|it| it.usage == Use::Presumed).map(|it| {
            format!(
                "The names under `{}` were taken for indicators, though they may be victims' or sources'. Give --column \
                 for each column of indicators.",
                cut(&it.name, 40)
            )
        })
    }

    /// All that can choose a column.
    pub fn names(&self) -> Vec<String> {
        let numbers = (1..=self.columns.len()).map(|it| it.to_string());
        self.columns.iter().map(|it| it.name.clone()).chain(numbers).collect()
    }

    /// Of the record that starts the text. `#general` is a row, if it has the cells of one and the file starts with no comment.
    pub fn is_comment(&self, text: &str, record: &Record) -> bool {
        let is_marked = matches!(text.as_bytes(), [b'#', b' ' | b'#' | b'\r' | b'\n', ..]);
        let may_be_row = !self.has_comments && !is_marked && record.cells.len() >= self.titles.len();
        text.starts_with('#') && !may_be_row
            || self.has_comments && text.as_bytes()[0] != self.delimiter && lines::is_comment(text)
    }

    pub fn read(&self, piece: &mut Piece, record: &Record, context: &Context<'_>) {
        let (cells, first) = (&record.cells, piece.entries.len());
        let is_rule = self.delimiter == b'|' && cells.iter().all(|it| it.trim_matches(['-', ':']).is_empty());
        if is_rule || self.titles.len() > 1 && *cells == self.titles {
            return;
        }
        let line = || cells.join(&char::from(self.delimiter).to_string());
        if self.is_another_header(record) {
            return piece.reject(
                &line(),
                "it reads as the header of another table; give each table a file of its own",
            );
        }
        if !self.titles.is_empty() && record.filled() > self.titles.len().max(1) {
            piece.warn(format_args!(
                "has more cells than the header has titles, so they may be in the wrong columns. Put quotes around a cell that holds `{}`",
                char::from(self.delimiter).escape_default()
            ));
        }
        if self.is_misp {
            return misp::read(piece, &Value::from(self.members(cells)).to_string(), context);
        }
        let range = self.range.filter(|ends| self.add_range(piece, *ends, cells));
        let other = if self.has_chosen { Use::LeftOut } else { Use::AddressesAndHashes };
        let cell = |(at, text): (usize, _)| match self.columns.get(at) {
            Some(Column { name, usage, is_key }) => {
                Cell { title: name, text, usage: *usage, is_key: *is_key }
            }
            None => Cell { title: "remarks", text, usage: other, is_key: false },
        };
        let rest = cells
            .iter()
            .map(String::as_str)
            .enumerate()
            .filter(|(at, _)| !range.is_some_and(|it| it.contains(at)));
        add_cells(piece, rest.map(cell), self.is_untitled);
        if range.is_none() {
            self.add_neighbours(piece, cells);
        }
        if self.may_have_objects {
            stix::heed_standing_of_row(piece, first, &self.members(cells), context);
        }
        match self.titles.is_empty() && !self.has_chosen && self.range.is_none() {
            true => piece.end_line(first, &line()),
            false => piece.end_object(first, || self.members(cells)),
        }
    }

    /// After a gap, a title stands where an indicator should.
    fn is_another_header(&self, record: &Record) -> bool {
        let mut cells = self.columns.iter().zip(&record.cells);
        record.follows_a_gap
            && cells.any(|(column, cell)| {
                column.usage == Use::Indicators && !cell.contains('.') && Role::of(cell) == Role::Listed
            })
    }

    fn members(&self, cells: &[String]) -> Map<String, Value> {
        let name =
            |at: usize| self.columns.get(at).map_or_else(|| (at + 1).to_string(), |it| it.name.clone());
        cells.iter().enumerate().map(|(at, cell)| (name(at), cell.as_str().into())).collect()
    }

    /// False if this row has none.
    fn add_range(&self, piece: &mut Piece, ends: [usize; 2], cells: &[String]) -> bool {
        let Some((from, to)) = ends_in(cells, ends) else { return false };
        let key = ends.iter().map(|&at| &self.columns[at]).find(|it| it.is_key);
        add_networks(piece, from, to, key.is_some());
        key.inspect(|it| piece.name_key(&it.name));
        true
    }

    /// An address may have its mask, or the end of its block, in the next cell.
    fn add_neighbours(&self, piece: &mut Piece, cells: &[String]) {
        for (column, [cell, next]) in self.columns.iter().zip(cells.array_windows()) {
            if column.usage != Use::LeftOut
                && [cell, next].iter().all(|it| parse_address(it.as_bytes()).is_some())
            {
                lines::add_ranges(piece, &format!("{cell},{next}"), column.is_key);
            }
        }
    }
}

pub(super) fn add_networks(piece: &mut Piece, from: Address, to: Address, are_keys: bool) {
    for network in networks(from, to) {
        piece.push(
            Indicator { text: network.to_string(), target: Target::Network(network), doubt: None },
            true,
            are_keys,
        );
    }
}

/// Geolocation tables write an address as one number.
fn ends_in(cells: &[String], [first, last]: [usize; 2]) -> Option<(Address, Address)> {
    let (first, last) = (cells.get(first)?, cells.get(last)?);
    let numbers = || {
        let ipv4 = Network::parse("0.0.0.0")?.first();
        let (from, to) = (first.parse::<Address>().ok()?, last.parse::<Address>().ok()?);
        Some(if to <= u32::MAX.into() { (ipv4 | from, ipv4 | to) } else { (from, to) })
    };
    let address = |cell: &str| parse_address(refang(cell).as_bytes());
    address(first).zip(address(last)).or_else(numbers).filter(|(from, to)| from <= to)
}

/// Titles such as `start_ip` and `ip_to` say so. Under `from` and `to`, or under none, the rows must show it.
fn range_in(layout: &Layout, first: usize) -> Option<[usize; 2]> {
    let end = |wanted| {
        layout
            .titles
            .iter()
            .enumerate()
            .find_map(|(at, it)| Some((at, End::of(it).filter(|it| it.0 == wanted)?.1)))
    };
    let ((start, is_sure), (last, _)) = match layout.titles.is_empty() {
        true => ((first, false), (first + 1, false)),
        false => (end(End::First)?, end(End::Last)?),
    };
    let ranges = Vec::from_iter(layout.sample.iter().filter_map(|it| ends_in(&it.cells, [start, last])));
    let are_numbers =
        layout.sample.iter().any(|it| it.cells.get(start).is_some_and(|it| it.parse::<Address>().is_ok()));
    let names_addresses = layout
        .titles
        .get(start)
        .is_some_and(|it| ["ip", "addr"].iter().any(|word| it.to_ascii_lowercase().contains(word)));
    let are_disjoint =
        ranges.len() == layout.sample.len() && ranges.array_windows().all(|[it, next]| it.1 < next.0);
    // Ports and other small numbers come in blocks too.
    let has_block =
        ranges.iter().any(|&(from, to)| is_block(from, to) && (!are_numbers || from as u32 >= 1 << 24));
    let is_said = if are_numbers { names_addresses } else { is_sure || names_addresses && are_disjoint };
    (!ranges.is_empty() && (is_said || are_disjoint && has_block)).then_some([start, last])
}

//! The `lookup` stage, and a stored list's rows by their keys.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::Input;
use crate::text::{Address, Mac, Network, fold, host_of_endpoint, parse_address, typed_hash};

const MOST_TITLES_SHOWN: usize = 50;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    pub list: String,
    pub key: Input,
    /// Each title with the name of its field. They are always written out, so a list that gains a column hides no field.
    pub outputs: Vec<(String, String)>,
    /// Empty until it is bound. Workers are sent it, so it has only the cells of the outputs.
    pub table: Arc<LookupTable>,
}

impl Lookup {
    pub(crate) fn with_table(self, table: &LookupTable) -> Self {
        let LookupTable { titles, rows, prefixes } = table;
        let columns = Vec::from_iter(self.outputs.iter().filter_map(|(title, _)| table.column(title)));
        let narrowed = |Row { key, cells }: &Row| Row {
            key: key.clone(),
            cells: cells.iter().filter(|(column, _)| columns.contains(column)).cloned().collect(),
        };
        let (titles, prefixes, rows) =
            (titles.clone(), prefixes.clone(), rows.iter().map(narrowed).collect());
        Self { table: LookupTable { titles, rows, prefixes }.into(), ..self }
    }
}

#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupTable {
    titles: Vec<String>,
    /// Sorted.
    rows: Vec<Row>,
    /// The lengths of the keys' networks.
    prefixes: BTreeSet<u8>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Row {
    key: Key,
    /// Those that are not empty, each with its column.
    cells: Vec<(usize, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Key {
    Network(Address, u8),
    Folded(String),
}

impl Key {
    /// Of a line's value. It finds the rows of the keys that `in list` takes it for.
    fn of_value(text: &str) -> Self {
        let bytes = text.as_bytes();
        let address = parse_address(bytes).or_else(|| parse_address(host_of_endpoint(bytes, |_| true)?));
        match (address, Mac::typed(text)) {
            (Some(address), _) => Self::Network(address, Address::BITS as u8),
            (_, Some(mac)) => Self::Folded(fold(mac.digits())),
            _ => Self::Folded(fold(&typed_hash(text).map_or(text.into(), Cow::Owned))),
        }
    }
}

impl LookupTable {
    /// Takes each row as JSON, with the spellings of a key that it has.
    pub(crate) fn of<'a>(objects: impl Iterator<Item = (&'a str, Vec<Key>)>) -> Self {
        let (mut titles, mut rows, mut prefixes) = (IndexSet::new(), Vec::new(), BTreeSet::new());
        for (object, keys) in objects.filter(|(row, _)| row.starts_with('{')) {
            let cell = |(title, value): (String, Value)| match value {
                Value::String(text) => (titles.insert_full(title).0, text),
                other => (titles.insert_full(title).0, other.to_string()),
            };
            let mut cells: Vec<_> =
                serde_json::from_str::<Map<_, _>>(object).into_iter().flatten().map(cell).collect();
            cells.retain(|(_, text)| !text.is_empty());
            for key in keys {
                if let Key::Network(_, prefix) = key {
                    prefixes.insert(prefix);
                }
                rows.push(Row { key, cells: cells.clone() });
            }
        }
        rows.sort_unstable();
        rows.dedup();
        Self { titles: titles.into_iter().collect(), rows, prefixes }
    }

    pub fn cell_count(&self) -> usize {
        self.rows.iter().map(|row| row.cells.len()).sum()
    }

    pub fn check_column(&self, list: &str, title: &str) -> Result<(), String> {
        if self.column(title).is_some() {
            return Ok(());
        }
        Err(match &self.titles[..self.titles.len().min(MOST_TITLES_SHOWN)] {
            [] => format!("the list `{list}` has no rows under a header; add it with `--header`"),
            titles => format!("the list `{list}` has no column `{title}`; it has {}", titles.join(", ")),
        })
    }

    /// The exact spelling wins, as with fields.
    pub(crate) fn column(&self, title: &str) -> Option<usize> {
        let alike = || self.titles.iter().position(|it| it.eq_ignore_ascii_case(title));
        self.titles.iter().position(|it| it == title).or_else(alike)
    }

    /// For an address, those of the narrowest network that holds it.
    pub(crate) fn rows_of(&self, value: &str) -> &[Row] {
        match Key::of_value(value) {
            Key::Network(address, prefix) => (self.prefixes.range(..=prefix).rev())
                .map(|&prefix| self.rows_with(&Key::Network(Network::new(address, prefix).first(), prefix)))
                .find(|rows| !rows.is_empty())
                .unwrap_or_default(),
            text => self.rows_with(&text),
        }
    }

    fn rows_with(&self, key: &Key) -> &[Row] {
        let from = &self.rows[self.rows.partition_point(|row| row.key < *key)..];
        &from[..from.iter().take_while(|row| row.key == *key).count()]
    }
}

impl Row {
    pub fn cell(&self, column: usize) -> Option<&str> {
        self.cells.iter().find(|(at, _)| *at == column).map(|(_, text)| &**text)
    }
}

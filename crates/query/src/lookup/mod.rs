//! The `lookup` stage, and a stored list's rows by their keys.

mod chunks;
mod key;
mod rows;

use std::sync::Arc;

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use self::chunks::Chunks;
pub use self::chunks::{ChunkPlace, UnreadChunk, rehearse};
pub(crate) use self::key::Key;
use self::rows::{Row, Rows};
use crate::Input;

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
        let content = match &table.content {
            Content::Held(rows) => Content::Held(Rows::narrowed(rows.iter(), &self.columns_in(table))),
            Content::Stored(chunks) => Content::Stored(chunks.clone()),
        };
        Self { table: LookupTable { titles: table.titles.clone(), content }.into(), ..self }
    }

    fn columns_in(&self, table: &LookupTable) -> Vec<usize> {
        self.outputs.iter().filter_map(|(title, _)| table.column(title)).collect()
    }

    /// For an address, those of the narrowest network that holds it.
    pub(crate) fn rows_of<'a>(&'a self, value: &str) -> impl ExactSizeIterator<Item = Row<'a>> + use<'a> {
        static NONE: Rows = Rows::new();
        let of_key = |key: &Key, spelling: &[u8]| {
            let rows = match &self.table.content {
                Content::Held(rows) => rows,
                Content::Stored(chunks) => chunks.rows_around(key, self)?,
            };
            Some(rows.of(key, spelling)).filter(|found| found.len() > 0)
        };
        Key::find_of_value(value, of_key).unwrap_or_else(|| NONE.of(&Key::Folded(String::new()), &[]))
    }

    fn chunks(&self) -> Option<&Chunks> {
        if let Content::Stored(chunks) = &self.table.content { Some(chunks) } else { None }
    }

    /// The most memory that reading its table's chunks takes. Zero if it holds its rows already.
    pub fn stored_bytes(&self) -> usize {
        self.chunks().map_or(0, |chunks| chunks.memory_bytes(&self.columns_in(&self.table)))
    }

    pub fn unread_chunks(&self) -> impl Iterator<Item = UnreadChunk> {
        self.chunks().into_iter().flat_map(|chunks| chunks.unread(self))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupTable {
    titles: Vec<String>,
    content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Content {
    Held(Rows),
    /// Too large to travel in a job.
    Stored(Chunks),
}

impl Default for Content {
    fn default() -> Self {
        Self::Held(Rows::new())
    }
}

impl LookupTable {
    pub fn memory_bytes(&self) -> usize {
        match &self.content {
            Content::Held(rows) => rows.memory_bytes(),
            Content::Stored(chunks) => chunks.directory_bytes(),
        }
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
}

/// Takes a list's entries in any number of steps.
#[derive(Default)]
pub struct TableBuilder {
    titles: IndexSet<String>,
    rows: Rows,
}

impl TableBuilder {
    /// Takes the row as a JSON object. Each element of an array is a row of its own, so a lookup gives them all.
    pub(crate) fn add_row(&mut self, row: &str, keys: impl Iterator<Item = Key>) {
        let text = |value: Value| if let Value::String(text) = value { text } else { value.to_string() };
        let (mut cells, mut further) = (Vec::new(), Vec::new());
        for (title, value) in serde_json::from_str::<Map<_, _>>(row).into_iter().flatten() {
            let column = self.titles.insert_full(title).0;
            match value {
                Value::Array(elements) => further.extend(elements.into_iter().map(|it| (column, text(it)))),
                value => cells.push((column, text(value))),
            }
        }
        for key in keys {
            for row in [&cells[..]].into_iter().chain(further.chunks(1)) {
                let filled = row.iter().filter(|(_, text)| !text.is_empty());
                self.rows.push(&key.bytes(), filled.map(|(column, text)| (*column, &**text)));
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes() + self.titles.len() * 4 * size_of::<String>()
    }

    pub fn into_held(self) -> LookupTable {
        LookupTable { titles: self.titles.into_iter().collect(), content: Content::Held(self.rows.sorted()) }
    }

    /// Cuts it into chunks of about so many bytes, and hands each to `store`. None if that refuses one.
    pub fn into_stored(
        self,
        chunk_bytes: usize,
        store: impl FnMut(&[u8]) -> Option<ChunkPlace>,
    ) -> Option<LookupTable> {
        let chunks = Chunks::cut(&self.rows.sorted(), self.titles.len(), chunk_bytes, store)?;
        Some(LookupTable { titles: self.titles.into_iter().collect(), content: Content::Stored(chunks) })
    }
}

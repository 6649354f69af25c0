//! A table that stays in the store, in chunks that are read as values need them.
//!
//! A chunk has the rows from one key up to the next chunk's, and a copy of each network that holds its first key. So it
//! answers for every value in its range just as the whole table would.
//!
//! The evaluator cannot wait for the store. Its caller [rehearses](rehearse) the work, and reads what that lacked.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use spoor_model::ObjectId;

use super::key::{Key, network_in};
use super::rows::{Row, Rows, append, each_in};
use super::{Lookup, LookupTable};
use crate::text::Network;

/// A row's place, and the lengths of its key and its cells.
const ROW_OVERHEAD_BYTES: usize = 6;
/// A cell's column and length.
const CELL_OVERHEAD_BYTES: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Chunks {
    chunks: Vec<Chunk>,
    /// What all keys, and all cells of each column, take once they are read.
    key_bytes: usize,
    column_bytes: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Chunk {
    first_key: Vec<u8>,
    place: ChunkPlace,
    #[serde(skip)]
    rows: OnceRead,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkPlace {
    pub blob: ObjectId,
    pub range: Range<u64>,
    pub checksum: u64,
}

/// Reading a chunk does not change which query it is a part of.
#[derive(Clone, Debug, Default)]
struct OnceRead(OnceLock<Rows>);

impl PartialEq for OnceRead {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for OnceRead {}

impl Hash for OnceRead {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Chunks {
    pub fn cut(
        rows: &Rows,
        columns: usize,
        chunk_bytes: usize,
        mut store: impl FnMut(&[u8]) -> Option<ChunkPlace>,
    ) -> Option<Self> {
        let mut cut = Self { chunks: Vec::new(), key_bytes: 0, column_bytes: vec![0; columns] };
        // The networks that hold the present key, each with its rows.
        let mut around: Vec<(Network, _)> = Vec::new();
        let (mut keys, mut bytes) = (rows.by_key().peekable(), Vec::new());
        while let Some(&(first_key, _)) = keys.peek() {
            let mut copied_bytes = None;
            while let Some((key, rows)) =
                keys.next_if(|_| copied_bytes.is_none_or(|copied| bytes.len() - copied < chunk_bytes))
            {
                let network = network_in(key);
                around.retain(|(wider, _)| network.is_some_and(|it| wider.contains(it.first())));
                if copied_bytes.is_none() {
                    bytes = cut.add(bytes, around.iter().flat_map(|(_, rows)| Clone::clone(rows)));
                    copied_bytes = Some(bytes.len());
                }
                bytes = cut.add(bytes, rows.clone());
                around.extend(network.map(|network| (network, rows)));
            }
            cut.chunks.push(Chunk {
                first_key: first_key.into(),
                place: store(&bytes)?,
                rows: OnceRead::default(),
            });
            bytes.clear();
        }
        Some(cut)
    }

    fn add<'a>(&mut self, bytes: Vec<u8>, rows: impl Iterator<Item = Row<'a>>) -> Vec<u8> {
        rows.fold(bytes, |bytes, row| {
            self.key_bytes += row.key.len() + ROW_OVERHEAD_BYTES;
            row.cells()
                .for_each(|(column, text)| self.column_bytes[column] += text.len() + CELL_OVERHEAD_BYTES);
            append(bytes, row)
        })
    }

    pub fn memory_bytes(&self, columns: &[usize]) -> usize {
        let wanted = self.column_bytes.iter().enumerate().filter(|(column, _)| columns.contains(column));
        self.key_bytes + wanted.map(|(_, bytes)| bytes).sum::<usize>()
    }

    pub fn directory_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| size_of::<Chunk>() + chunk.first_key.len()).sum()
    }

    pub fn unread(&self, lookup: &Lookup) -> impl Iterator<Item = UnreadChunk> {
        let numbers = (0..self.chunks.len()).filter(|&number| self.chunks[number].rows.0.get().is_none());
        numbers.map(|number| UnreadChunk { lookup: lookup.clone(), number })
    }

    /// None if no row can have the key, or if a rehearsal now knows that it lacks the chunk.
    pub fn rows_around(&self, key: &Key, lookup: &Lookup) -> Option<&Rows> {
        let key = key.bytes();
        let number = self.chunks.partition_point(|chunk| chunk.first_key[..] <= key[..]).checked_sub(1)?;
        let rows = self.chunks[number].rows.0.get();
        if rows.is_none() {
            LACKING.with_borrow_mut(|lacking| {
                let lacking = lacking.as_mut().expect("a lookup in a stored table is rehearsed first");
                let unread = || UnreadChunk { lookup: lookup.clone(), number };
                lacking.entry((Arc::as_ptr(&lookup.table), number)).or_insert_with(unread);
            });
        }
        rows
    }
}

pub struct UnreadChunk {
    lookup: Lookup,
    number: usize,
}

impl UnreadChunk {
    fn among(&self) -> &[Chunk] {
        &self.lookup.chunks().expect("only a stored table has chunks").chunks
    }

    pub fn list(&self) -> &str {
        &self.lookup.list
    }

    pub fn place(&self) -> &ChunkPlace {
        &self.among()[self.number].place
    }

    /// That of its table's average chunk.
    pub fn memory_bytes(&self) -> usize {
        self.lookup.stored_bytes() / self.among().len()
    }

    /// Takes the bytes that were stored, and keeps the cells of the lookup's outputs for as long as the lookup lives.
    pub fn fill(&self, bytes: &[u8]) {
        let rows = || Rows::narrowed(each_in(bytes), &self.lookup.columns_in(&self.lookup.table));
        self.among()[self.number].rows.0.get_or_init(rows);
    }
}

type Lacking = BTreeMap<(*const LookupTable, usize), UnreadChunk>;

thread_local! {
    /// None outside a rehearsal, where a chunk that is lacking must not pass for one with no such row.
    static LACKING: RefCell<Option<Lacking>> = const { RefCell::new(None) };
}

/// Gives the chunks that the work lacked. Unless there are none, what it worked out is wrong, and with those it may lack others.
pub fn rehearse(work: impl FnOnce()) -> Vec<UnreadChunk> {
    struct Rehearsal;

    impl Drop for Rehearsal {
        fn drop(&mut self) {
            LACKING.set(None);
        }
    }

    LACKING.set(Some(Lacking::new()));
    let _ends_even_in_a_panic = Rehearsal;
    work();
    LACKING.take().into_iter().flat_map(Lacking::into_values).collect()
}

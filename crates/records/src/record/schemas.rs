//! Numbers the schemas that a parser meets, so that whatever follows from a record's keys is worked out once for each.
//!
//! The index's summaries, the routing of rules and each of their prefilters all look up fields by name. With the number
//! they share one comparison of the keys.

use std::iter::successors;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;

use super::nodes::{RecordNodes, Schema};

/// A record of more has no number, which bounds what is kept for one.
const NODES_MAX: usize = 1 << 15;
/// Past either, all are forgotten. Meeting one again then only costs time.
const SCHEMAS_MAX: usize = 1 << 10;
const BYTES_MAX: usize = 2 << 20;
/// Keys that are IDs give many schemas of one hash.
const TRIED_MAX: usize = 4;

/// Records that have the same, from any parser and block, have the same keys and kinds in the same places.
/// One schema may have several.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct SchemaId(u64);

impl SchemaId {
    const DISTINCT_KEYS: u64 = 1 << 63;

    /// Whether no two nodes have one parent and one written key, as an array's elements do.
    #[inline]
    pub(super) fn has_distinct_keys(self) -> bool {
        self.0 & Self::DISTINCT_KEYS != 0
    }

    #[inline(always)]
    fn slot(self) -> usize {
        self.0 as usize % SCHEMAS_MAX
    }
}

pub(super) fn unique_number() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}

#[derive(Default)]
pub(super) struct Schemas {
    known: Vec<Known>,
    /// By their hashes.
    latest: HashMap<u64, usize>,
    /// That of the record before, which is tried first.
    last: usize,
    bytes: usize,
    /// A schema knows a column by its position, so all are of this header.
    columns: Vec<String>,
    /// The last block that was seen to have it.
    block: u64,
}

struct Known {
    schema: Schema,
    id: SchemaId,
    /// The last before it that has the same hash.
    earlier: Option<usize>,
}

impl Schemas {
    #[inline]
    pub fn enter_table(&mut self, block: u64, columns: &[String]) {
        if self.block != block && self.columns != columns {
            self.forget();
            self.columns = columns.to_vec();
        }
        self.block = block;
    }

    #[inline]
    pub fn id_of(&mut self, nodes: RecordNodes<'_>) -> Option<SchemaId> {
        if nodes.count() > NODES_MAX {
            return None;
        }
        if let Some(last) = self.known.get(self.last).filter(|it| nodes.have(&it.schema)) {
            return Some(last.id);
        }
        let hash = nodes.schema_hash(self.latest.hasher());
        let alike = successors(self.latest.get(&hash).copied(), |&at| self.known[at].earlier);
        let found = alike.take(TRIED_MAX).find(|&at| nodes.have(&self.known[at].schema));
        self.last = found.unwrap_or_else(|| self.add(nodes, hash));
        Some(self.known[self.last].id)
    }

    #[cold]
    fn add(&mut self, nodes: RecordNodes<'_>, hash: u64) -> usize {
        if self.known.len() == SCHEMAS_MAX || self.bytes > BYTES_MAX {
            self.forget();
        }
        let (slot, schema) = (self.known.len(), nodes.schema());
        let mark = if nodes.have_distinct_keys() { SchemaId::DISTINCT_KEYS } else { 0 };
        let id = SchemaId((unique_number() * SCHEMAS_MAX as u64 + slot as u64) | mark);
        self.bytes += schema.memory_bytes();
        self.known.push(Known { schema, id, earlier: self.latest.insert(hash, slot) });
        slot
    }

    fn forget(&mut self) {
        self.known.clear();
        self.latest.clear();
        self.bytes = 0;
    }
}

/// Keeps something for each schema that one parser knows.
pub struct PerSchema<T>(Vec<Option<(SchemaId, T)>>);

impl<T> Default for PerSchema<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> PerSchema<T> {
    #[inline(always)]
    pub fn get_or_insert_with(&mut self, id: SchemaId, make: impl FnOnce() -> T) -> &mut T {
        let slot = id.slot();
        if self.0.get(slot).is_none_or(|kept| kept.as_ref().is_some_and(|it| it.0 != id)) {
            std::hint::cold_path();
            // A slot is only used again once the parser has forgotten all.
            self.0.truncate(slot);
            self.0.resize_with(slot + 1, || None);
        }
        &mut self.0[slot].get_or_insert_with(|| (id, make())).1
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;
    use crate::{Parser, loose_file, read_file};

    #[test]
    fn what_is_kept_for_a_schema_is_given_only_to_records_with_its_keys() {
        let many = String::from_iter((0..3 * SCHEMAS_MAX).map(|at| format!("{{\"k{at}x\":1}}\n").repeat(2)));
        let files = [
            "time,user,port\n2026-03-01T10:00:00Z,ann,1\n2026-03-01T10:00:01Z,bob,2\n",
            "time,peer,port\n2026-03-01T10:00:00Z,ann,1\n2026-03-01T10:00:01Z,bob,2\n",
            "{\"a\":{\"b\":1},\"c\":1}\n{\"a\":{\"b\":1,\"c\":1}}\n",
            "{\"a_key_of_many_bytes_1x\":1}\n{\"a_key_of_many_bytes_2x\":1}\n",
            &many,
        ];
        let (mut parsers, mut kept) = (<[Parser; 2]>::default(), PerSchema::default());
        let (mut asked, mut made) = (0, 0);
        for (turn, file) in files.iter().cycle().take(4 * files.len()).enumerate() {
            let name = loose_file("a", Default::default());
            read_file(file.as_bytes(), name, &Default::default(), Default::default(), |block| {
                for raw in block.records().filter(|raw| raw.number < spoor_model::FIRST_ASIDE) {
                    let (record, mut paths) = (parsers[turn / 3 % 2].parse(block, raw), Vec::new());
                    record.fields().for_each(|field| field.write_path(&mut paths));
                    let make = || {
                        made += 1;
                        paths.clone()
                    };
                    assert_eq!(*kept.get_or_insert_with(record.schema().unwrap(), make), paths);
                    asked += 1;
                }
                ControlFlow::Continue(())
            })
            .unwrap();
        }
        assert!(made < asked * 6 / 10, "{made} of {asked}");
    }
}

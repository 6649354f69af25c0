//! Collects the keys of one block after another.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::mem;

use foldhash::HashMap;
use spoor_model::{BlockInfo, Timestamp};
use spoor_query::text::find_addresses;
use spoor_records::Record;

use crate::codec::postings::Seen;
use crate::table::{Key, Table};
use crate::terms::addresses::address_key;
use crate::terms::chunks::Chunker;
use crate::terms::emit::Emitter;
use crate::terms::numbers::NumberCollector;
use crate::terms::recent::SECTION_BITS;

/// The lines of one block that hold one address.
#[derive(Clone, Copy)]
pub(super) struct Sighting<K> {
    pub key: K,
    pub lines: u32,
    pub seen: Seen,
}

type Sightings<K> = Box<[Sighting<K>]>;

/// A block's keys may repeat, and are in no order.
pub(super) struct IndexedBlock {
    pub info: BlockInfo,
    pub sidecar: Box<[u8]>,
    pub terms: Box<[u64]>,
    pub short_terms: Box<[u32]>,
    pub numbers: Box<[u64]>,
    pub ipv4: Sightings<u32>,
    pub ipv6: Sightings<Key>,
}

/// Blocks that are in no segment yet.
#[derive(Default)]
pub struct IndexedBlocks {
    pub(super) blocks: Vec<IndexedBlock>,
    memory_bytes: usize,
    log_bytes: u64,
}

impl IndexedBlocks {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_bytes
    }

    fn push(&mut self, block: IndexedBlock) {
        self.log_bytes += u64::from(block.info.bytes);
        self.memory_bytes += size_of_val(&block)
            + block.info.resume.len()
            + block.sidecar.len()
            + size_of_val(&*block.terms)
            + size_of_val(&*block.short_terms)
            + size_of_val(&*block.numbers)
            + size_of_val(&*block.ipv4)
            + size_of_val(&*block.ipv6);
        self.blocks.push(block);
    }
}

/// One per thread, reused: it holds a megabyte or so of tables that stay in the processor's cache.
#[derive(Default)]
pub struct Builder {
    chunker: Chunker,
    terms: Emitter,
    numbers: NumberCollector,
    addresses: AddressCollector,
    closed: IndexedBlocks,
}

impl Builder {
    pub fn add_record(&mut self, record: &Record<'_>) {
        let text = record.text();
        self.addresses.add(text, record.time());
        self.chunker.add(text, &mut self.terms);
        for field in record.fields() {
            self.numbers.add(field.value.bytes, || field.name());
        }
    }

    /// Closes the block that holds the records added since the last call.
    pub fn end_block(&mut self, info: BlockInfo, sidecar: &[u8]) {
        self.chunker.end_section(&mut self.terms);
        let (ipv4, ipv6) = self.addresses.take();
        let mut numbers = Vec::new();
        self.numbers.drain_into(&mut numbers);
        let found = &self.terms.terms;
        let identifiers = found.identifiers.iter().map(|entry| entry >> SECTION_BITS);
        let (terms, short_terms) =
            (found.long.iter().copied().chain(identifiers).collect(), found.short[..].into());
        self.closed.push(IndexedBlock {
            info,
            sidecar: sidecar.into(),
            terms,
            short_terms,
            numbers: numbers.into(),
            ipv4,
            ipv6,
        });
        self.start_block();
    }

    fn start_block(&mut self) {
        self.chunker.reset();
        self.terms.reset();
        self.numbers.drain_into(&mut Vec::new());
        self.addresses.take();
    }

    /// What `take` would return holds about this much.
    pub fn memory_bytes(&self) -> usize {
        self.closed.memory_bytes
    }

    /// The closed blocks since the last call. Records of an unclosed block are forgotten, so dropping the
    /// result abandons a file that failed midway.
    pub fn take(&mut self) -> IndexedBlocks {
        self.start_block();
        mem::take(&mut self.closed)
    }
}

#[derive(Default)]
struct AddressCollector {
    ipv4: SightingSet<u32>,
    ipv6: SightingSet<Key>,
    line: u32,
}

impl AddressCollector {
    #[inline]
    fn add(&mut self, text: &[u8], time: Timestamp) {
        self.line += 1;
        find_addresses(text, |found| match address_key(found.address) {
            (Table::Ipv4, key) => self.ipv4.add(key as u32, self.line, time),
            (_, key) => self.ipv6.add(key, self.line, time),
        });
    }

    fn take(&mut self) -> (Sightings<u32>, Sightings<Key>) {
        self.line = 0;
        (self.ipv4.take(), self.ipv6.take())
    }
}

#[derive(Default)]
struct SightingSet<K> {
    /// Each key's index, and the last line that counted towards it.
    places: HashMap<K, (u32, u32)>,
    sightings: Vec<Sighting<K>>,
}

impl<K: Copy + Eq + Hash> SightingSet<K> {
    #[inline]
    fn add(&mut self, key: K, line: u32, time: Timestamp) {
        let seen = Seen { first: time, last: time };
        match self.places.entry(key) {
            Entry::Occupied(place) => {
                let (index, last_line) = place.into_mut();
                let sighting = &mut self.sightings[*index as usize];
                sighting.lines += u32::from(mem::replace(last_line, line) != line);
                sighting.seen = sighting.seen.hull(seen);
            }
            Entry::Vacant(place) => {
                place.insert((self.sightings.len() as u32, line));
                self.sightings.push(Sighting { key, lines: 1, seen });
            }
        }
    }

    fn take(&mut self) -> Sightings<K> {
        // Clearing takes time in proportion to the capacity, which tiny blocks should not inherit.
        self.places.clear();
        self.places.shrink_to(self.sightings.len() * 8 + 64);
        self.sightings.drain(..).collect()
    }
}

//! Collects the keys of one block after another.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::mem;

use foldhash::HashMap;
use spoor_model::{BlockInfo, Timestamp};
use spoor_query::text::{Found, find_addresses_and_strays};
use spoor_records::{Block, Record, Sections};

use crate::key::{Key, TERM_BITS, Table};
use crate::lists::postings::Seen;
use crate::summary::{BlockSummary, Collector};
use crate::terms::addresses::address_key;
use crate::terms::chunks::Chunker;
use crate::terms::dotted::stray_terms;
use crate::terms::emit::Emitter;
use crate::terms::numbers::NumberCollector;
use crate::terms::recent::BlockTerms;
use crate::terms::values::field_hash;

/// A term and its place are sorted as one word, which lacks the first bits of a long key.
pub(super) const PLACE_BITS: u32 = 64 - TERM_BITS;

/// A block with next to no keys counts as this large, so that up to 512 MiB of blocks have few enough places to be
/// built into one segment.
const BYTES_PER_PLACE_MIN: usize = (512 << 20) >> PLACE_BITS;

/// The lines of one block that hold one address.
#[derive(Clone, Copy)]
pub(crate) struct Sighting<K> {
    pub key: K,
    pub lines: u32,
    pub seen: Seen,
    pub sections: Sections,
}

type Sightings<K> = Box<[Sighting<K>]>;

/// A block's keys may repeat, and are in no order.
pub(crate) struct IndexedBlock {
    pub info: BlockInfo,
    pub sidecar: Box<[u8]>,
    pub prints: Box<[u8]>,
    pub last_section: u8,
    pub has_finer_sections: bool,
    /// These may be anywhere in the block.
    pub terms: Box<[u64]>,
    /// Terms, each with the number of the first or the last section that holds it in its low bits.
    pub located: Box<[u64]>,
    pub short_terms: Box<[u32]>,
    pub short_ids: Box<[u32]>,
    pub numbers: Box<[u64]>,
    pub ipv4: Sightings<u32>,
    pub ipv6: Sightings<Key>,
    pub summary: Option<BlockSummary>,
}

impl IndexedBlock {
    /// One for all of it, and one for each section if it has several.
    pub fn places(&self) -> usize {
        1 + usize::from(self.has_sections()) + usize::from(self.last_section)
    }

    pub fn has_sections(&self) -> bool {
        self.last_section > 0
    }
}

/// Blocks that are in no segment yet.
#[derive(Default)]
pub struct IndexedBlocks {
    pub(crate) blocks: Vec<IndexedBlock>,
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
        let bytes = size_of_val(&block)
            + block.info.resume.len()
            + block.sidecar.len()
            + block.prints.len()
            + size_of_val(&*block.terms)
            + size_of_val(&*block.located)
            + size_of_val(&*block.short_terms)
            + size_of_val(&*block.short_ids)
            + size_of_val(&*block.numbers)
            + size_of_val(&*block.ipv4)
            + size_of_val(&*block.ipv6)
            + block.summary.as_ref().map_or(0, BlockSummary::memory_bytes);
        self.memory_bytes += bytes.max(block.places() * BYTES_PER_PLACE_MIN);
        self.blocks.push(block);
    }
}

/// One per thread, reused: it holds a megabyte or so of tables that stay in the processor's cache.
#[derive(Default)]
pub struct Builder {
    chunker: Chunker,
    terms: Emitter,
    numbers: NumberCollector,
    values: Collector,
    addresses: AddressCollector,
    section: u8,
    /// The number of the first record of each section, from the last back to the next.
    section_starts: Vec<u64>,
    closed: IndexedBlocks,
}

impl Builder {
    /// Comes before the block's records. Without it, the block is indexed for format 3, as if it had one section.
    pub fn start_block(&mut self, block: &Block<'_>) {
        self.terms.terms.has_finer_sections = block.has_finer_sections();
        self.terms.knows_spaced_bytes = block.knows_spaced_bytes();
        // Only such a block makes a segment of format 4.
        self.values.start_block(block.has_finer_sections());
        self.section_starts = block.section_starts().collect();
        self.section_starts.reverse();
    }

    pub fn add_record(&mut self, record: &Record<'_>) {
        self.add_records(std::iter::once(record));
    }

    /// Quicker than one by one, since each step's code is fetched once for all.
    pub fn add_records<'a>(&mut self, records: impl Iterator<Item = &'a Record<'a>> + Clone) {
        records.clone().for_each(|record| self.add_addresses(record));
        records.clone().for_each(|record| self.add_text(record));
        records.for_each(|record| self.add_fields(record));
    }

    fn add_addresses(&mut self, record: &Record<'_>) {
        let sections = Sections::only(self.section + self.sections_begun_by(record));
        self.addresses.add(record, sections, &mut self.terms.terms);
    }

    fn add_text(&mut self, record: &Record<'_>) {
        for _ in 0..self.sections_begun_by(record) {
            self.section_starts.pop();
            self.end_section();
        }
        self.chunker.add(record.text(), &mut self.terms);
    }

    /// Since the chunker's.
    fn sections_begun_by(&self, record: &Record<'_>) -> u8 {
        self.section_starts.iter().rev().take_while(|&&start| start <= record.number()).count() as u8
    }

    fn add_fields(&mut self, record: &Record<'_>) {
        let (numbers, terms, text) = (&mut self.numbers, &mut self.terms.terms, record.text());
        self.values.add(
            record,
            #[inline(always)]
            |field, value| numbers.add(field, value, text, terms),
        );
        record
            .decoded_fields()
            .for_each(|it| numbers.add(field_hash(it.name()), it.value.bytes, text, terms));
    }

    fn end_section(&mut self) {
        self.chunker.next_section(&mut self.terms);
        self.section += 1;
    }

    /// Closes the block that holds the records added since the last call.
    pub fn end_block(&mut self, info: BlockInfo, sidecar: &[u8]) {
        self.end_block_with_prints(info, sidecar, &[]);
    }

    /// Likewise, with what becomes its [`Candidate::prints`](crate::Candidate::prints).
    pub fn end_block_with_prints(&mut self, info: BlockInfo, sidecar: &[u8], prints: &[u8]) {
        self.chunker.end_block(&mut self.terms);
        let (ipv4, ipv6) = self.addresses.take();
        let mut numbers = Vec::new();
        self.numbers.drain_into(&mut numbers);
        let found = &self.terms.terms;
        self.closed.push(IndexedBlock {
            summary: self.values.summary(&info),
            info,
            sidecar: sidecar.into(),
            prints: prints.into(),
            last_section: self.section,
            has_finer_sections: found.has_finer_sections,
            terms: found.long[..].into(),
            located: found.located[..].into(),
            short_terms: found.short[..].into(),
            short_ids: found.short_ids[..].into(),
            numbers: numbers.into(),
            ipv4,
            ipv6,
        });
        self.forget_block();
    }

    fn forget_block(&mut self) {
        self.section_starts.clear();
        self.section = 0;
        self.terms.terms.has_finer_sections = false;
        self.terms.knows_spaced_bytes = false;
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
        self.chunker.end_block(&mut self.terms);
        self.values.abandon_block();
        self.forget_block();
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
    fn add(&mut self, record: &Record<'_>, sections: Sections, terms: &mut BlockTerms) {
        self.line += 1;
        let (text, time) = (record.text(), record.time());
        let add = |found: Found| match address_key(found.address) {
            // A count from the index must equal the matcher's.
            _ if found.follows_a_name && !record.has_addresses_after_names() => {}
            (Table::Ipv4, key) => self.ipv4.add(key as u32, self.line, time, sections),
            (_, key) => self.ipv6.add(key, self.line, time, sections),
        };
        find_addresses_and_strays(text, add, |dot| terms.add_long(&stray_terms(text, dot)));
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
    fn add(&mut self, key: K, line: u32, time: Timestamp, sections: Sections) {
        let seen = Seen { first: time, last: time };
        match self.places.entry(key) {
            Entry::Occupied(place) => {
                let (index, last_line) = place.into_mut();
                let sighting = &mut self.sightings[*index as usize];
                sighting.lines += u32::from(mem::replace(last_line, line) != line);
                sighting.seen = sighting.seen.hull(seen);
                sighting.sections |= sections;
            }
            Entry::Vacant(place) => {
                place.insert((self.sightings.len() as u32, line));
                self.sightings.push(Sighting { key, lines: 1, seen, sections });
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

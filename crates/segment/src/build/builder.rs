//! Collects the keys of one block after another.

use std::mem;

use foldhash::HashMap;
use spoor_model::{BlockInfo, Timestamp};
use spoor_query::text::{Address, find_addresses};
use spoor_records::Record;

use crate::codec::postings::Seen;
use crate::table::{Key, Table};
use crate::terms::TERM_BITS;
use crate::terms::addresses::address_key;
use crate::terms::chunks::{ChunkVisitor, Chunker};
use crate::terms::emit::emit_terms;
use crate::terms::numbers::NumberCollector;

const RECENT_TERM_SLOTS: usize = 1 << 15;

/// The lines of one block that hold one address.
#[derive(Clone, Copy)]
pub(super) struct Sighting<K> {
    pub key: K,
    pub lines: u32,
    pub seen: Seen,
}

/// A block's keys may repeat, and are in no order.
pub(super) struct IndexedBlock {
    pub info: BlockInfo,
    pub sidecar: Box<[u8]>,
    pub terms: Box<[u64]>,
    pub numbers: Box<[u64]>,
    pub ipv4: Box<[Sighting<u32>]>,
    pub ipv6: Box<[Sighting<Key>]>,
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
    terms: TermCollector,
    numbers: NumberCollector,
    addresses: AddressCollector,
    closed: IndexedBlocks,
}

impl Builder {
    pub fn add_record(&mut self, record: &Record<'_>) {
        let text = record.text();
        self.addresses.add(text, record.time());
        if self.chunker.push(text) {
            self.chunker.drain(&mut self.terms);
        }
        for field in record.fields() {
            self.numbers.add(field.value.bytes, || field.name());
        }
    }

    /// Closes the block that holds the records added since the last call.
    pub fn end_block(&mut self, info: BlockInfo, sidecar: &[u8]) {
        self.chunker.drain(&mut self.terms);
        let (ipv4, ipv6) = self.addresses.sightings();
        let mut numbers = Vec::new();
        self.numbers.drain_into(&mut numbers);
        let terms = self.terms.found[..self.terms.count].into();
        self.closed.push(IndexedBlock {
            info,
            sidecar: sidecar.into(),
            terms,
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
        self.addresses.reset();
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

struct TermCollector {
    /// Terms with the epoch above them. A collision only lets a repeat through, for the sort to remove.
    recent: Box<[u64; RECENT_TERM_SLOTS]>,
    epoch: u64,
    /// Valid up to `count`, and longer, so that adding takes no branch.
    found: Vec<u64>,
    count: usize,
    folded: Vec<u8>,
}

impl Default for TermCollector {
    fn default() -> Self {
        let recent = vec![0; RECENT_TERM_SLOTS].try_into().expect("the length is right");
        Self { recent, epoch: 1 << TERM_BITS, found: Vec::new(), count: 0, folded: Vec::new() }
    }
}

impl TermCollector {
    fn reset(&mut self) {
        self.count = 0;
        match self.epoch.checked_add(1 << TERM_BITS) {
            Some(epoch) => self.epoch = epoch,
            None => *self = Self::default(),
        }
    }
}

impl ChunkVisitor for TermCollector {
    #[inline(always)]
    fn chunk(&mut self, chunk: &[u8]) {
        emit_terms(
            chunk,
            &mut self.folded,
            #[inline(always)]
            |term| {
                if self.count == self.found.len() {
                    self.found.resize(self.count * 2 + 64, 0);
                }
                let recent =
                    mem::replace(&mut self.recent[term as usize % RECENT_TERM_SLOTS], term | self.epoch);
                self.found[self.count] = term;
                self.count += usize::from(recent != term | self.epoch);
            },
        );
    }
}

#[derive(Default)]
struct AddressCollector {
    /// Each address's sighting, and the last line that counted towards it.
    seen: HashMap<Address, (u32, u32, Seen)>,
    line: u32,
}

impl AddressCollector {
    #[inline]
    fn add(&mut self, text: &[u8], time: Timestamp) {
        self.line += 1;
        find_addresses(text, |found| {
            let (lines, last_line, seen) = self.seen.entry(found.address).or_insert((0, 0, Seen::NEVER));
            *lines += u32::from(mem::replace(last_line, self.line) != self.line);
            *seen = seen.hull(Seen { first: time, last: time });
        });
    }

    fn sightings(&self) -> (Box<[Sighting<u32>]>, Box<[Sighting<Key>]>) {
        let (mut ipv4, mut ipv6) = (Vec::with_capacity(self.seen.len()), Vec::new());
        for (&address, &(lines, _, seen)) in &self.seen {
            match address_key(address) {
                (Table::Ipv4, key) => ipv4.push(Sighting { key: key as u32, lines, seen }),
                (_, key) => ipv6.push(Sighting { key, lines, seen }),
            }
        }
        (ipv4.into(), ipv6.into())
    }

    fn reset(&mut self) {
        // Clearing takes time in proportion to the capacity, which tiny blocks should not inherit.
        let used = self.seen.len();
        self.seen.clear();
        self.seen.shrink_to(used * 4 + 64);
        self.line = 0;
    }
}

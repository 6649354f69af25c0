//! A Bloom filter of one segment's routed keys, which does a router's work for a segment too young to have one.
//!
//! It is built from the segment's checksummed tables and lives only in memory, so it has no stored form to be damaged.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectKind, SegmentMeta};
use spoor_store::{Reader, object_path};
use xxhash_rust::xxh3::xxh3_64;

use super::position::{Line, Position, Stretch, WIDE_TABLES, key_bytes, locate};
use super::route::Route;
use crate::codec::entries::EntryReader;
use crate::key::Key;
use crate::table::{Layout, Tables};
use crate::{BuiltSegment, Generation, Plan, SegmentError};

/// A key takes 5 bytes or more of its table, and so gets 13 bits or more. Sizing by bytes needs no pass to count them.
const TABLE_BYTES_PER_FILTER_BYTE: u64 = 3;
const READ_BYTES: u64 = 4 << 20;
/// With more, most filters would seem to have one of them.
const SOUGHT_KEYS_MAX: usize = 256;

/// A key sets one bit in each word of one block, so that asking for it is one cache miss. Its position picks the block,
/// so that building walks through memory in order.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Block([u32; 8]);

pub struct KeyFilter {
    generation: Generation,
    blocks: Box<[Block]>,
}

/// What a segment's filter would take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterSize {
    pub memory_bytes: u64,
    pub read_bytes: u64,
}

/// The keys that a segment must have to hold a match for any of some plans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SoughtKeys {
    generation: Generation,
    route: Route,
}

impl SoughtKeys {
    /// None unless filters narrow each of the plans. No plans say nothing of what is sought.
    pub fn of(plans: &[Plan]) -> Option<Self> {
        if plans.is_empty() || plans.iter().map(Plan::lookups).sum::<usize>() > SOUGHT_KEYS_MAX {
            return None;
        }
        let (generation, mut keys) = (Generation::Current, Vec::new());
        let routes = plans.iter().map(|plan| Route::of_need(plan.need(generation), Line::OF_FILTERS));
        let route = Route::Any(routes.collect::<Option<_>>()?);
        route.all_keys(&mut keys);
        (keys.len() <= SOUGHT_KEYS_MAX).then_some(Self { generation, route })
    }
}

impl FilterSize {
    pub fn of(meta: &SegmentMeta) -> Result<Self, SegmentError> {
        let read_bytes = key_bytes(&Layout::decode(meta)?, &WIDE_TABLES);
        let memory_bytes =
            (read_bytes / TABLE_BYTES_PER_FILTER_BYTE + 1).next_multiple_of(size_of::<Block>() as u64);
        Ok(Self { memory_bytes, read_bytes })
    }
}

impl KeyFilter {
    /// A fresh segment takes one request. It computes on the calling task, and yields about every millisecond.
    pub async fn build(reader: Reader, meta: &SegmentMeta) -> Result<Self, SegmentError> {
        let count = FilterSize::of(meta)?.memory_bytes as usize / size_of::<Block>();
        let mut filter =
            Self { generation: Generation::of(meta), blocks: vec![Block::default(); count].into() };
        let (mut tables, mut entries) = (Tables::new(reader, meta)?, EntryReader::default());
        tables.hold_streams_if_within(&WIDE_TABLES, READ_BYTES).await?;
        for table in WIDE_TABLES {
            let stretch = Stretch::of(&tables.layout, table);
            let mut scan = tables.scan(table, 0..=Key::MAX).without_heaps();
            while !scan.has_ended() {
                scan.fill(READ_BYTES).await?;
                while let Some((frame, _)) = scan.pop() {
                    entries.open(&frame).map_err(|malformed| malformed.of(meta.id))?;
                    entries.keys().iter().for_each(|&key| filter.insert(stretch.position(key)));
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        Ok(filter)
    }

    /// Of a segment that is still in its writer's memory.
    pub async fn of(BuiltSegment { meta, objects }: BuiltSegment) -> Result<Self, SegmentError> {
        let store = InMemory::new();
        for (id, bytes) in objects {
            store
                .put(&object_path(&id.key(ObjectKind::Segment)), bytes.into())
                .await
                .expect("memory takes any object");
        }
        Self::build(Reader::new(Arc::new(store), Arc::default(), Arc::default()), &meta).await
    }

    /// False only if probing the segment would find no block.
    pub fn may_match(&self, sought: &SoughtKeys) -> bool {
        sought.generation != self.generation || sought.route.is_met(&|position| self.may_have(position))
    }

    #[inline(always)]
    fn insert(&mut self, position: Position) {
        let (block, bits) = self.bits_of(position);
        self.blocks[block].0.iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
    }

    fn may_have(&self, position: Position) -> bool {
        let (block, bits) = self.bits_of(position);
        self.blocks[block].0.iter().zip(bits).all(|(word, bit)| word & bit != 0)
    }

    #[inline(always)]
    fn bits_of(&self, position: Position) -> (usize, [u32; 8]) {
        // Neighbouring addresses lie on a lattice, which one multiplication would not break up.
        let hash = xxh3_64(&position.to_le_bytes());
        let block = locate(position, self.blocks.len() as u32).0;
        (block as usize, std::array::from_fn(|word| 1 << (hash >> (24 + 5 * word) & 31)))
    }
}

//! From block numbers to what is needed to read those blocks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{FileId, FileRef, TimeRange};
use spoor_records::narrow;

use super::{Scope, SegmentReader};
use crate::codec::blocks::{Totals, read_blocks, read_zones};
use crate::codec::candidate::{Candidate, Place};
use crate::codec::times::{self, ZONE_BLOCKS};
use crate::error::{Malformed, ensure};
use crate::key::{Key, Keys, Table};
use crate::{BlockSet, SegmentError};

/// From this many blocks, a round trip to the zones is worth what it may save of the block table.
const ZONES_FIRST_MIN: usize = 1024;

/// Some candidates that are neighbours in the block table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    /// At most 256.
    pub blocks: BlockSet,
    /// Covers every one of them.
    pub time: TimeRange,
    /// Estimates, from the zone's average block.
    pub log_bytes: u64,
    pub compressed_bytes: u64,
}

impl Zone {
    pub fn absorb(&mut self, other: Self) {
        self.blocks = BlockSet::union_of([std::mem::take(&mut self.blocks), other.blocks]);
        self.time = self.time.hull(other.time);
        self.log_bytes += other.log_bytes;
        self.compressed_bytes += other.compressed_bytes;
    }
}

fn key_ranges(numbers: &BlockSet) -> Vec<Keys> {
    numbers.runs().into_iter().map(|run| Key::from(run.start)..=Key::from(run.end - 1)).collect()
}

impl SegmentReader {
    /// Those of the blocks that are in scope, newest first (by `time.to`): one round trip. Each is narrowed
    /// to the sections that the set names.
    ///
    /// Memory follows the set, so cut a set of many thousands with `zones` first.
    pub async fn blocks(&self, blocks: &BlockSet, scope: &Scope) -> Result<Vec<Candidate>, SegmentError> {
        let narrowed;
        let blocks = if blocks.len() >= ZONES_FIRST_MIN && !scope.time.covers(self.tables.meta.time) {
            narrowed =
                BlockSet::union_of(self.zones(blocks, scope).await?.into_iter().map(|zone| zone.blocks));
            &narrowed
        } else {
            blocks
        };
        let (mut found, in_scope) = (Vec::new(), scope.filter());
        let keep = |block: Candidate| {
            if in_scope(&block.info) {
                let info = narrow(&block.info, blocks.sections(block.number)).unwrap_or(block.info);
                found.push(Candidate { info, prints: None, ..block });
            }
        };
        self.each_block(blocks, keep).await?;
        found.sort_unstable_by_key(|block| Reverse((block.info.time.to, block.number)));
        Ok(found)
    }

    /// In no set order.
    pub(crate) async fn each_block(
        &self,
        blocks: &BlockSet,
        mut visit: impl FnMut(Candidate),
    ) -> Result<(), SegmentError> {
        let (ranges, mut visited) = (key_ranges(blocks), 0);
        let found = self.tables.find(Table::Blocks, &ranges, |frame, indices| {
            let wanted = |block: &Candidate| {
                ranges[indices.clone()].iter().any(|keys| keys.contains(&block.number.into()))
            };
            for mut block in read_blocks(frame)?.into_iter().filter(wanted) {
                if let Place::BesideRow { number, window, .. } = &mut block.sidecar.place {
                    let own = self.tables.extent_of(Table::Blocks, (*number).into());
                    *window = own.ok_or(Malformed("a block lies outside its table"))?;
                }
                visit(block);
                visited += 1;
            }
            Ok(())
        });
        found.await?;
        ensure(visited == blocks.len(), "a block is missing")
            .map_err(|malformed| malformed.of(self.tables.meta.id))
    }

    /// Cuts a set into pieces, newest first (by `time.to`), without those outside the scope's time.
    /// One request of 30 bytes per 256 blocks, or none in a small segment.
    pub async fn zones(&self, blocks: &BlockSet, scope: &Scope) -> Result<Vec<Zone>, SegmentError> {
        let meta = &self.tables.meta;
        let wanted = blocks.groups(ZONE_BLOCKS);
        let mut totals = BTreeMap::new();
        if meta.blocks <= ZONE_BLOCKS {
            let (time, records) = (meta.time, meta.records);
            totals.insert(
                0,
                Totals { time, records, log_bytes: meta.log_bytes, compressed_bytes: meta.compressed_bytes },
            );
        } else {
            let keep = |frame: &_, _| read_zones(frame).map(|zones| totals.extend(zones));
            self.tables.find(Table::Zones, &key_ranges(&wanted), keep).await?;
        }

        let mut zones = Vec::new();
        for index in wanted.iter() {
            let numbers = index * ZONE_BLOCKS..meta.blocks.min((index + 1).saturating_mul(ZONE_BLOCKS));
            let whole = totals.get(&index).filter(|_| !numbers.is_empty());
            let whole = whole.ok_or_else(|| Malformed("a zone is missing").of(meta.id))?;
            if scope.time.overlaps(whole.time) {
                let blocks = blocks.within(numbers.clone());
                let share = |total: u64| total.saturating_mul(blocks.len() as u64) / numbers.len() as u64;
                let (log_bytes, compressed_bytes) = (share(whole.log_bytes), share(whole.compressed_bytes));
                zones.push(Zone { blocks, time: whole.time, log_bytes, compressed_bytes });
            }
        }
        zones.sort_by_key(|zone| Reverse(zone.time.to));
        Ok(zones)
    }

    /// The blocks in this time of the files that are `wanted`, in no set order.
    pub async fn blocks_of(
        &self,
        wanted: impl Fn(FileId) -> bool,
        time: TimeRange,
    ) -> Result<Vec<Candidate>, SegmentError> {
        let zones = self.zones(&(0..self.tables.meta.blocks).into(), &Scope { time, ..Scope::ALL }).await?;
        let (near, mut found) = (BlockSet::union_of(zones.into_iter().map(|zone| zone.blocks)), Vec::new());
        self.each_block(&near, |block| found.extend(wanted(block.info.file.id).then_some(block))).await?;
        Ok(found)
    }

    /// False for those that 0.2.0 and 0.1.0 wrote.
    pub fn has_block_times(&self) -> bool {
        self.tables.layout.table(Table::Zones).iter().all(|part| !part.heap.is_empty())
    }

    /// Those of the blocks that overlap the scope's time, with their own, newest first (by `time.to`).
    /// One round trip, of 4 KB for each zone.
    pub async fn block_times(
        &self,
        blocks: &BlockSet,
        scope: &Scope,
    ) -> Result<Vec<(u32, TimeRange)>, SegmentError> {
        let (meta, parts) = (&self.tables.meta, self.tables.layout.table(Table::Zones));
        let numbers = |zone: u32| zone * ZONE_BLOCKS..meta.blocks.min((zone + 1) * ZONE_BLOCKS);
        let extent = |&zone: &u32| {
            let part = parts.iter().find(|part| part.keys().contains(&zone.into()))?;
            let start = (u64::from(zone) - *part.keys().start() as u64) * times::ZONE_BYTES;
            Some(self.tables.heap(part).slice(start..start + times::stored_bytes(numbers(zone).len() as u32)))
        };
        let zones: Vec<u32> = blocks.groups(ZONE_BLOCKS).iter().collect();
        let extents: Option<Vec<_>> = zones.iter().map(extent).collect();
        let extents = extents.ok_or_else(|| Malformed("a zone is missing").of(meta.id))?;
        let mut found = Vec::new();
        let keep = |index: usize, stored: bytes::Bytes| {
            let all = numbers(zones[index]).zip(times::read(&stored, zones[index])?);
            found.extend(all.filter(|&(number, time)| blocks.contains(number) && scope.time.overlaps(time)));
            Ok(())
        };
        self.tables.fetcher.read_each(&extents, keep).await?;
        found.sort_unstable_by_key(|&(number, time)| Reverse((time.to, number)));
        Ok(found)
    }

    /// Every file with a block here, each once.
    pub async fn files(&self) -> Result<Vec<Arc<FileRef>>, SegmentError> {
        let mut files = BTreeMap::new();
        let keep = |block: Candidate| drop(files.insert(block.info.file.id, block.info.file));
        self.each_block(&(0..self.tables.meta.blocks).into(), keep).await?;
        Ok(files.into_values().collect())
    }
}

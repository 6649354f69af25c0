//! The blocks that must be read to complete what the index knows of some addresses.

use std::collections::BTreeMap;

use spoor_model::{SegmentMeta, TimeRange};
use spoor_segment::{BlockSet, Candidate, End, Scope, Sightings};

use crate::piece::{BlockRead, Piece, Witness};

/// A lifecycle rule deletes the oldest files by the thousand, so each try at an end reads more than the last.
const GROWTH: usize = 4;

pub struct SightingReads<'a> {
    segment: &'a SegmentMeta,
    by_block: BTreeMap<u32, BlockRead>,
}

impl<'a> SightingReads<'a> {
    pub fn new(segment: &'a SegmentMeta) -> Self {
        Self { segment, by_block: BTreeMap::new() }
    }

    /// A sweep gives the address's place among its indicators.
    pub fn add(&mut self, sightings: Sightings, scope: &Scope, indicator: Option<u32>) {
        self.add_blocks(sightings.unread, indicator, false);
        for (end, number) in sightings.witnesses {
            self.add_witness(number, end, scope, indicator, 1);
        }
    }

    pub fn add_in_place_of(
        &mut self,
        lost: &Witness,
        blocks: Vec<Candidate>,
        witness: Option<u32>,
        scope: &Scope,
    ) {
        self.add_blocks(blocks, lost.indicator, true);
        if let Some(number) = witness {
            self.add_witness(number, lost.end, scope, lost.indicator, lost.next_blocks * GROWTH);
        }
    }

    fn add_blocks(&mut self, blocks: Vec<Candidate>, indicator: Option<u32>, times_only: bool) {
        for block in blocks {
            let read = self.by_block.entry(block.number);
            read.or_insert_with(|| BlockRead { times_only, ..block.into() }).addresses.extend(indicator);
        }
    }

    fn add_witness(
        &mut self,
        number: u32,
        end: End,
        scope: &Scope,
        indicator: Option<u32>,
        next_blocks: usize,
    ) {
        let read = self.by_block.get_mut(&number).expect("a witness is among the blocks to read");
        let (own, all) = (read.block.info.time, scope.time.intersect(self.segment.time));
        let rest = match end {
            End::First => TimeRange { from: own.to, ..all },
            End::Last => TimeRange { to: own.from, ..all },
        };
        read.witnesses.push(Witness { indicator, end, sources: scope.sources.clone(), rest, next_blocks });
    }

    pub fn numbers(&self) -> BlockSet {
        self.by_block.keys().copied().collect()
    }

    pub fn into_pieces(self) -> impl Iterator<Item = Piece> {
        self.by_block.into_values().map(|read| Piece::read(self.segment.id, read))
    }
}

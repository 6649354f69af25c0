//! The blocks that must be read to complete what the index knows of some addresses.

use std::collections::BTreeMap;

use spoor_model::{SegmentId, TimeRange};
use spoor_segment::{BlockSet, Sightings};

use crate::piece::{Piece, Step};

pub struct SightingReads {
    segment: SegmentId,
    by_block: BTreeMap<u32, Piece>,
}

impl SightingReads {
    pub fn new(segment: SegmentId) -> Self {
        Self { segment, by_block: BTreeMap::new() }
    }

    /// A sweep gives the address's place among its indicators, in rising order.
    pub fn add(&mut self, sightings: Sightings, indicator: Option<u32>) {
        let Sightings { seen, sources, unread, .. } = sightings;
        let lacks_times = seen.is_none() && !sources.is_empty();
        let span = unread.iter().fold(TimeRange::EMPTY, |span, block| span.hull(block.info.time));
        for block in unread {
            let piece = self.by_block.entry(block.number).or_insert_with(|| Piece::read(self.segment, block));
            let Step::Read(read) = &mut piece.step else { continue };
            read.addresses.extend(indicator);
            if lacks_times {
                read.vouches_for.extend(&sources);
                piece.time = piece.time.hull(span);
            }
        }
    }

    pub fn numbers(&self) -> BlockSet {
        self.by_block.keys().copied().collect()
    }

    pub fn into_pieces(self) -> impl Iterator<Item = Piece> {
        self.by_block.into_values()
    }
}

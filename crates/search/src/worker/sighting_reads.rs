//! The blocks that must be read to complete what the index knows of some addresses.

use std::collections::BTreeMap;

use spoor_model::{SegmentId, SourceId, TimeRange};
use spoor_segment::{BlockSet, Candidate, Sightings};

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
        // The index counted some lines without their times, because these blocks hold an earlier and a later
        // one of the same source. Should one be unreadable, its gap must take in all that lies between.
        let mut spans: BTreeMap<SourceId, TimeRange> = BTreeMap::new();
        for Candidate { info, .. } in &unread {
            if seen.is_none() && sources.contains(&info.file.source) {
                let span = spans.entry(info.file.source).or_insert(info.time);
                *span = span.hull(info.time);
            }
        }
        for block in unread {
            let span = spans.get(&block.info.file.source).copied().unwrap_or(TimeRange::EMPTY);
            let piece = self.by_block.entry(block.number).or_insert_with(|| Piece::read(self.segment, block));
            piece.time = piece.time.hull(span);
            if let Step::Read(read) = &mut piece.step {
                read.addresses.extend(indicator);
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

//! The units of a search's work. Doing a piece gives findings, and may give further pieces.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_model::{SegmentId, SourceId, TimeRange};
use spoor_query::MEMORY_LIMIT;
use spoor_segment::{BlockSet, Candidate, End, Excerpt, NamedPlans};

use crate::position::Position;

/// What a piece takes in memory, without its lists.
pub const PIECE_BYTES: usize = 256;
/// A small block still costs a request, and a worker should have no more of them than it makes at once.
pub const LEAST_BLOCK_WEIGHT: u64 = 384 << 10;
/// A block of more holds a giant record.
const GIANT_BLOCK_BYTES: u32 = 4 << 20;
/// A record of nothing but short values takes so many times its size once parsed.
const PARSED_GROWTH: usize = 24;
/// A probe looks up so many itself. More are left to later pieces, which run side by side or are never needed.
pub use spoor_segment::FEW_BLOCKS;
/// A lookup is two or three requests.
pub const LOOKUP_WEIGHT: u64 = 384 << 10;
/// Each read has been retried already. These further tries go to other nodes.
pub const MOST_FAILURES: u8 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub segment: SegmentId,
    /// Holds every line that can come of it.
    pub time: TimeRange,
    /// The work in it, as uncompressed bytes to read or their equivalent.
    pub weight: u64,
    /// How often the store has failed it.
    pub failures: u8,
    /// It was in a slice that crashed workers, so it gets one to itself.
    pub suspect: bool,
    /// It was in a slice whose table grew too large for any but a process that the node has made room for.
    pub makes_large_table: bool,
    pub work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    /// Ask a router which of its members may hold a match. The piece's `segment` is the router.
    Route(Box<Excerpt>),
    /// Find the segment's blocks that may hold a match, and read them at once if they are few.
    Probe {
        /// How many it has in all.
        blocks: u64,
        /// Those of a sweep, or the filters of a search, for which a router has named the segment.
        indicators: Option<NamedPlans>,
    },
    /// Probe again for the blocks that were put off: those in zones that end by the end of the piece's time.
    Older {
        blocks: u64,
        /// How many of them to hand out before putting the rest off again.
        batch: u64,
    },
    /// Look these blocks up in the block table, so that they can be read in order of time.
    List(BlockSet),
    /// Look these blocks up and read them at once.
    Scan(BlockSet),
    Read(Box<BlockRead>),
    /// Find the blocks that now may hold an address's first or last line, since a witness could not be read.
    Outermost(Box<Witness>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockRead {
    pub block: Candidate,
    /// In a sweep, the addresses for which the index has not counted this block.
    pub addresses: BTreeSet<u32>,
    /// The index has counted its lines, and only their times are wanted.
    pub times_only: bool,
    pub witnesses: Vec<Witness>,
}

impl From<Candidate> for BlockRead {
    fn from(block: Candidate) -> Self {
        Self { block, addresses: BTreeSet::new(), times_only: false, witnesses: Vec::new() }
    }
}

/// Says that the index counted lines without their times, because this block holds one further out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Witness {
    /// The address's place among a sweep's indicators.
    pub indicator: Option<u32>,
    pub end: End,
    /// Where those lines lie.
    pub sources: Option<Vec<SourceId>>,
    pub rest: TimeRange,
    /// How many blocks to read at that end if this one cannot be read.
    pub next_blocks: usize,
}

/// Sums over some pieces, by their kind.
#[derive(Clone, Copy, Default, derive_more::Add, derive_more::Sub)]
pub struct Load {
    pub weight: u64,
    pub routers: u64,
    pub probes: u64,
    /// Those of them that a router has named, which nearly always hold a match.
    pub named: u64,
    /// All the blocks of the segments to probe.
    pub probed_blocks: u64,
    /// Blocks to look up in a block table.
    pub listed_blocks: u64,
    pub read_weight: u64,
    pub memory_bytes: usize,
}

impl Piece {
    pub fn new(segment: SegmentId, time: TimeRange, weight: u64, work: Work) -> Self {
        Self { segment, time, weight, failures: 0, suspect: false, makes_large_table: false, work }
    }

    pub fn read(segment: SegmentId, read: BlockRead) -> Self {
        let weight = u64::from(read.block.info.bytes).max(LEAST_BLOCK_WEIGHT);
        Self::new(segment, read.block.info.time, weight, Work::Read(Box::new(read)))
    }

    pub fn scan(segment: SegmentId, time: TimeRange, blocks: BlockSet, bytes: u64) -> Self {
        let weight = bytes.max(blocks.len() as u64 * LEAST_BLOCK_WEIGHT);
        Self::new(segment, time, weight, Work::Scan(blocks))
    }

    /// Whether it reads only the index.
    pub fn is_lookup(&self) -> bool {
        !matches!(self.work, Work::Scan(..) | Work::Read(_))
    }

    /// How many blocks it stands for, as far as that is known.
    pub fn blocks(&self) -> u64 {
        match &self.work {
            Work::Route(_) | Work::Probe { .. } | Work::Outermost(..) => 0,
            Work::Older { blocks, .. } => *blocks,
            Work::List(blocks) | Work::Scan(blocks) => blocks.len() as u64,
            Work::Read(_) => 1,
        }
    }

    /// The most that it can add to the bytes scanned. Giant blocks are read only as pieces of their own.
    pub fn most_scanned_bytes(&self, reads_what_it_finds: bool) -> u64 {
        let found = match &self.work {
            Work::Read(read) => return read.block.info.bytes.into(),
            Work::Scan(blocks) => blocks.len(),
            Work::Route(_) => 0,
            _ => FEW_BLOCKS,
        };
        if reads_what_it_finds { found as u64 * u64::from(GIANT_BLOCK_BYTES) } else { 0 }
    }

    pub fn block(&self) -> Option<&Candidate> {
        match &self.work {
            Work::Read(read) => Some(&read.block),
            _ => None,
        }
    }

    pub fn source(&self) -> Option<SourceId> {
        self.block().map(|block| block.info.file.source)
    }

    /// What it takes while it waits. A sweep's may list many indicators.
    pub fn memory_bytes(&self) -> usize {
        let listed = match &self.work {
            Work::Probe { indicators: Some(named), .. } => named.memory_bytes(),
            // A tree's nodes may be half empty.
            Work::Read(read) => {
                2 * size_of::<u32>() * read.addresses.len() + size_of_val(&read.witnesses[..])
            }
            _ => 0,
        };
        PIECE_BYTES + listed
    }

    pub fn load(&self) -> Load {
        let none = Load { weight: self.weight, memory_bytes: self.memory_bytes(), ..Load::default() };
        match self.work {
            Work::Route(_) => Load { routers: 1, ..none },
            Work::Probe { blocks, ref indicators } => {
                Load { probes: 1, named: indicators.is_some().into(), probed_blocks: blocks, ..none }
            }
            Work::Outermost(_) => Load { listed_blocks: 1, ..none },
            Work::Older { blocks, batch } => Load { listed_blocks: blocks.min(batch), ..none },
            Work::List(_) => Load { listed_blocks: self.blocks(), ..none },
            Work::Scan(_) | Work::Read(_) => Load { read_weight: self.weight, ..none },
        }
    }

    /// One that can die alone.
    pub fn needs_process(&self) -> bool {
        self.suspect || self.appetite() > 0
    }

    /// The memory that it may take, if that is far more than usual.
    pub fn appetite(&self) -> usize {
        let giant = self.block().map(|block| block.info.bytes).filter(|&bytes| bytes > GIANT_BLOCK_BYTES);
        PARSED_GROWTH * giant.unwrap_or(0) as usize + if self.makes_large_table { MEMORY_LIMIT } else { 0 }
    }

    /// Whether it takes the segment's record.
    pub fn needs_segment(&self) -> bool {
        !matches!(self.work, Work::Route(_) | Work::Read(_))
    }

    /// How many store requests it has under way at once, roughly.
    pub fn requests(&self) -> usize {
        if let Work::Scan(blocks) = &self.work { blocks.len() } else { 1 }
    }

    /// What must be done if it cannot be.
    pub fn substitutes(&self) -> Vec<Self> {
        let Work::Read(read) = &self.work else { return Vec::new() };
        let next = |witness: &Witness| {
            let work = Work::Outermost(Box::new(witness.clone()));
            Self::new(self.segment, witness.rest, LOOKUP_WEIGHT, work)
        };
        read.witnesses.iter().map(next).collect()
    }

    pub fn can_split(&self) -> bool {
        matches!(&self.work, Work::Scan(blocks) if blocks.len() > 1)
    }

    /// The same work, with no more than one block read by each piece.
    pub fn split(self) -> Vec<Self> {
        let Work::Scan(blocks) = &self.work else { return vec![self] };
        let bytes = self.weight / blocks.len().max(1) as u64;
        let single = |block| Self::scan(self.segment, self.time, block, bytes);
        blocks.chunks(1).into_iter().map(single).collect()
    }

    /// No line that comes of it is greater.
    pub fn bound(&self) -> Position {
        self.block().map_or_else(|| Position::above(self.time), |block| Position::above_block(&block.info))
    }
}

/// Cuts pieces into at most `parts` slices of about equal weight. Neighbouring blocks of a file stay
/// together, so that they can share a request.
pub fn cut(mut pieces: Vec<Piece>, parts: usize) -> Vec<Vec<Piece>> {
    pieces.sort_by_key(|piece| piece.block().map(|block| (block.info.file.id, block.info.first_record)));
    let total = pieces.iter().map(|piece| u128::from(piece.weight)).sum::<u128>().max(1);
    let mut slices = vec![Vec::new(); parts];
    let mut before = 0;
    for piece in pieces {
        let middle = before + u128::from(piece.weight) / 2;
        before += u128::from(piece.weight);
        slices[((middle * parts as u128 / total) as usize).min(parts - 1)].push(piece);
    }
    slices.retain(|slice| !slice.is_empty());
    slices
}

/// A sweep's indicators share page reads, the more so the more there are.
pub fn probe_weight(indicators: usize) -> u64 {
    LOOKUP_WEIGHT * indicators.isqrt() as u64
}

//! A page as it is stored: a directory, and then small blocks of pieces in the order of their [`Address`]es.
//!
//! Each of those is a zstd frame with a checksum. So finding a group takes one block, however large the page is.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, TimeRange, Timestamp};
use zstd::bulk::{Compressor, Decompressor};

use super::group::Group;
use super::weight::group_bytes;
use crate::counting::key_hash;

/// Before compression.
const BLOCK_BYTES: usize = 4 << 10;
/// Reading so many bytes between two blocks takes less time than a further request.
const LARGEST_GAP: u64 = 256 << 10;

/// The end of a page's times, and its object.
pub type PageName = (Timestamp, ObjectId);

/// A piece's lot, and the hash of its group.
pub type Address = (Lot, u64);

/// The pieces of a page that will probably be wanted at once. See `lots`.
pub type Lot = u8;
pub const NO_LOT: Lot = 0;

thread_local! {
    // Making either asks the processor for its features, which in a virtual machine costs as much as several blocks.
    static COMPRESSOR: RefCell<Compressor<'static>> = {
        let made = Compressor::new(1).and_then(|mut it| it.include_checksum(true).map(|()| it));
        RefCell::new(made.expect("zstd has this level, and checksums"))
    };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).expect("compressing in memory cannot fail")
}

fn decompress(frame: &[u8], most: usize) -> Result<Vec<u8>, DamagedPage> {
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(frame, most)).map_err(damaged)
}

/// What to read of a page that is wanted.
#[derive(Clone, Debug)]
pub struct PageRead {
    pub object: ObjectId,
    pub(super) end: Timestamp,
    /// None for the whole, whose size is not known.
    pub ranges: Option<Vec<Range<u64>>>,
}

#[derive(Debug, thiserror::Error)]
#[error("a page of its windows is damaged: {0}")]
pub struct DamagedPage(String);

fn damaged(cause: impl ToString) -> DamagedPage {
    DamagedPage(cause.to_string())
}

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub lot: Lot,
    pub key: Vec<String>,
    pub time: TimeRange,
    pub group: Group,
    /// Of the key.
    #[serde(skip)]
    pub hash: u64,
}

/// What is remembered of a piece that stays in its page.
#[derive(Clone, Copy, Debug)]
pub struct Listed {
    pub time: TimeRange,
    pub bytes: usize,
    pub has_alerts: bool,
}

impl Piece {
    pub fn address(&self) -> Address {
        (self.lot, self.hash)
    }

    pub fn listed(&self) -> Listed {
        let Self { key, time, group, .. } = self;
        Listed { time: *time, bytes: group_bytes(key, group), has_alerts: !group.alerted.0.is_empty() }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Block {
    /// That of its last piece's address. No other block has a piece with it.
    last_prefix: u32,
    /// Where it ends: in pieces, and in bytes after the directory.
    pieces: u32,
    bytes: u32,
    inflated: u32,
}

fn prefix((lot, hash): Address) -> u32 {
    u32::from(lot) << 24 | (hash >> 40) as u32
}

#[derive(Debug)]
pub struct Directory {
    blocks: Box<[Block]>,
    /// Of its own frame.
    length: u64,
}

impl Directory {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    pub fn has_lots(&self) -> bool {
        self.blocks.last().is_some_and(|it| it.last_prefix > prefix((NO_LOT, u64::MAX)))
    }

    /// Those that may have these addresses, which are sorted. With none, all.
    fn blocks_of(&self, addresses: Option<&[Address]>) -> Vec<usize> {
        let Some(addresses) = addresses else { return (0..self.blocks.len()).collect() };
        let block = |address: &Address| self.blocks.partition_point(|it| it.last_prefix < prefix(*address));
        let mut blocks = Vec::from_iter(addresses.iter().map(block).filter(|at| *at < self.blocks.len()));
        blocks.dedup();
        blocks
    }

    fn before(&self, block: usize) -> Block {
        block.checked_sub(1).map_or_else(Block::default, |at| self.blocks[at])
    }

    fn range(&self, block: usize) -> Range<u64> {
        self.length + u64::from(self.before(block).bytes)..self.length + u64::from(self.blocks[block].bytes)
    }

    /// What [`SpilledPage::pieces`] needs for the same addresses.
    pub fn ranges(&self, addresses: Option<&[Address]>) -> Vec<Range<u64>> {
        let mut ranges = Vec::from_iter(self.blocks_of(addresses).into_iter().map(|block| self.range(block)));
        ranges.dedup_by(|next, kept| {
            let is_near = next.start - kept.end <= LARGEST_GAP;
            kept.end = if is_near { next.end } else { kept.end };
            is_near
        });
        ranges
    }
}

/// The pieces are in the order of their addresses.
pub fn encode_page(pieces: &[Piece]) -> (Directory, Bytes) {
    let narrow = |size: usize| u32::try_from(size).expect("a page fits in counting's memory");
    let (mut blocks, mut frames, mut count) = (Vec::new(), Vec::new(), 0);
    let (mut block, mut one) = (Vec::new(), Vec::new());
    for alike in pieces.chunk_by(|a, b| prefix(a.address()) == prefix(b.address())) {
        for piece in alike {
            one = postcard::to_extend(piece, one).expect("plain data always encodes");
            block = postcard::to_extend(&one.len(), block).expect("plain data always encodes");
            block.append(&mut one);
        }
        count += alike.len();
        if block.len() >= BLOCK_BYTES || count == pieces.len() {
            frames.extend(compress(&block));
            let [pieces, bytes, inflated] = [count, frames.len(), block.len()].map(narrow);
            blocks.push(Block { last_prefix: prefix(alike[0].address()), pieces, bytes, inflated });
            block.clear();
        }
    }
    let head = compress(&postcard::to_stdvec(&blocks).expect("plain data always encodes"));
    (Directory { blocks: blocks.into(), length: head.len() as u64 }, [head, frames].concat().into())
}

/// What has been read of a page.
pub struct SpilledPage {
    pub directory: Arc<Directory>,
    /// Each with its offset.
    parts: Vec<(u64, Bytes)>,
}

impl SpilledPage {
    /// `directory` is the one from which the ranges were taken.
    pub fn open(
        read: &PageRead,
        parts: Vec<Bytes>,
        directory: Option<Arc<Directory>>,
    ) -> Result<Self, DamagedPage> {
        if let Some((ranges, directory)) = read.ranges.as_ref().zip(directory) {
            return Ok(Self { directory, parts: ranges.iter().map(|it| it.start).zip(parts).collect() });
        }
        let whole = parts.into_iter().next().unwrap_or_default();
        let length = zstd::zstd_safe::find_frame_compressed_size(&whole)
            .map_err(|_| damaged("it has no directory"))?;
        // An entry is smaller than its block.
        let blocks = postcard::from_bytes(&decompress(&whole[..length], whole.len())?).map_err(damaged)?;
        Ok(Self { directory: Arc::new(Directory { blocks, length: length as u64 }), parts: vec![(0, whole)] })
    }

    fn frame(&self, block: usize) -> Option<&[u8]> {
        let Range { start, end } = self.directory.range(block);
        let (offset, part) = self.parts.iter().rfind(|(offset, _)| *offset <= start)?;
        part.get((start - offset) as usize..(end - offset) as usize)
    }

    /// Those with these addresses, which are sorted, or with none all. Each comes with its position.
    pub fn pieces(&self, addresses: Option<&[Address]>) -> Result<Vec<(u32, Piece)>, DamagedPage> {
        let mut found = Vec::new();
        for block in self.directory.blocks_of(addresses) {
            let Block { pieces: end, inflated, .. } = self.directory.blocks[block];
            let frame = self.frame(block).ok_or_else(|| damaged("it is cut short"))?;
            let mut rest = &decompress(frame, inflated as usize)?[..];
            for position in self.directory.before(block).pieces..end {
                let encoded: &[u8];
                (encoded, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
                let address @ (_, hash) = address_of(encoded).map_err(damaged)?;
                if addresses.is_none_or(|all| all.binary_search(&address).is_ok()) {
                    found.push((position, Piece { hash, ..postcard::from_bytes(encoded).map_err(damaged)? }));
                }
            }
        }
        Ok(found)
    }
}

/// A piece begins with its lot and its key.
fn address_of(piece: &[u8]) -> postcard::Result<Address> {
    postcard::from_bytes::<(Lot, Vec<&[u8]>)>(piece).map(|(lot, key)| (lot, key_hash(key)))
}

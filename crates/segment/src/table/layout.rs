//! `SegmentMeta::layout`: a version byte, where each table's parts are, and a checksum.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_model::{SegmentMeta, TimeRange};

use super::placement::Piece;
use super::{Key, Keys, Table};
use crate::SegmentError;
use crate::error::Malformed;

/// Also stands for the rules in `terms`: a plan finds nothing in a segment built by other rules.
const VERSION: u8 = 1;

/// A range of one table's keys, stored in one object as a heap and then a stream of frames.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredPart", try_from = "StoredPart")]
pub struct Part {
    /// An index into the segment's objects.
    pub object: u32,
    pub heap: Range<u64>,
    /// At least one.
    pub pieces: Vec<Piece>,
}

impl Part {
    pub fn keys(&self) -> Keys {
        *self.pieces[0].keys.start()..=*self.pieces[self.pieces.len() - 1].keys.end()
    }

    pub fn stream_bytes(&self) -> u64 {
        self.pieces[self.pieces.len() - 1].stream.end
    }

    /// The bytes of the stream that hold every frame with one of these keys. None if there can be none.
    pub fn window(&self, keys: &Keys) -> Option<Range<u64>> {
        let first = self.pieces.partition_point(|piece| piece.keys.end() < keys.start());
        let end = self.pieces.partition_point(|piece| piece.keys.start() <= keys.end());
        (first < end).then(|| self.pieces[first].window(keys).start..self.pieces[end - 1].window(keys).end)
    }
}

/// Differences make short varints, and every node holds thousands of layouts.
#[derive(Serialize, Deserialize)]
struct StoredPart {
    object: u32,
    heap_start: u32,
    heap_bytes: u32,
    pieces: Vec<StoredPiece>,
}

#[derive(Serialize, Deserialize)]
struct StoredPiece {
    key_gap: Key,
    key_width: Key,
    bytes: u32,
    spread_over_bytes: i32,
    before: u32,
    after: u32,
}

impl From<Part> for StoredPart {
    fn from(part: Part) -> Self {
        let narrow = |bytes: u64| u32::try_from(bytes).expect("objects are far smaller than 4 GiB");
        let mut key = 0;
        let store = |piece: &Piece| {
            let bytes = narrow(piece.stream.end - piece.stream.start);
            StoredPiece {
                key_gap: piece.keys.start() - std::mem::replace(&mut key, *piece.keys.end()),
                key_width: piece.keys.end() - piece.keys.start(),
                bytes,
                spread_over_bytes: narrow(piece.spread).wrapping_sub(bytes) as i32,
                before: narrow(piece.before),
                after: narrow(piece.after),
            }
        };
        Self {
            object: part.object,
            heap_start: narrow(part.heap.start),
            heap_bytes: narrow(part.heap.end - part.heap.start),
            pieces: part.pieces.iter().map(store).collect(),
        }
    }
}

impl TryFrom<StoredPart> for Part {
    type Error = &'static str;

    fn try_from(part: StoredPart) -> Result<Self, Self::Error> {
        let (mut key, mut position): (Key, u64) = (0, 0);
        let restore = |piece: &StoredPiece| {
            let (first, start) = (key.checked_add(piece.key_gap)?, position);
            (key, position) = (first.checked_add(piece.key_width)?, start + u64::from(piece.bytes));
            Some(Piece {
                keys: first..=key,
                stream: start..position,
                spread: piece.bytes.wrapping_add_signed(piece.spread_over_bytes).into(),
                before: piece.before.into(),
                after: piece.after.into(),
            })
        };
        let pieces: Option<Vec<Piece>> = part.pieces.iter().map(restore).collect();
        let heap = part.heap_start.into()..u64::from(part.heap_start) + u64::from(part.heap_bytes);
        let pieces = pieces.filter(|pieces| !pieces.is_empty()).ok_or("a part has no valid keys")?;
        Ok(Self { object: part.object, heap, pieces })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// What the times of addresses are relative to. It covers the segment's time.
    pub span: TimeRange,
    /// For each table, in key order.
    pub parts: [Vec<Part>; Table::COUNT],
}

impl Layout {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![VERSION]).expect("a layout is plain data");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(meta: &SegmentMeta) -> Result<Self, SegmentError> {
        let damaged = || Malformed("its layout does not decode").of(meta.id);
        let (covered, checksum) = meta.layout.split_last_chunk().ok_or_else(damaged)?;
        let layout: Self = match covered {
            _ if crc32fast::hash(covered).to_le_bytes() != *checksum => return Err(damaged()),
            [VERSION, rest @ ..] => postcard::from_bytes(rest).map_err(|_| damaged())?,
            &[version, ..] => return Err(SegmentError::Unsupported { segment: meta.id, version }),
            [] => return Err(damaged()),
        };
        let in_objects = |part: &Part| (part.object as usize) < meta.objects.len();
        if layout.parts.iter().flatten().all(in_objects) { Ok(layout) } else { Err(damaged()) }
    }

    pub fn table(&self, table: Table) -> &[Part] {
        &self.parts[table as usize]
    }

    pub fn table_bytes(&self, table: Table) -> u64 {
        self.table(table).iter().map(|part| part.heap.end - part.heap.start + part.stream_bytes()).sum()
    }
}

//! A run of the index of IDs: one immutable object that says in which sections some IDs are. No I/O.
//!
//! IDs are hashes, so they spread evenly over buckets by their own bits. The object is a table of the buckets' offsets
//! and then a frame for each, so finding an ID takes two small reads however large the run is.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_model::{AlertId, ObjectId};

use crate::batch::Place;
use crate::error::{AlertsError, Result};
use crate::stored::{pack, unpack};

const ENTRIES_PER_BUCKET: u64 = 256;
const OFFSET_BYTES: u64 = 8;

/// The first half of an ID. The section itself has the last word.
pub(super) type Key = u64;
pub(super) type Entry = (Key, Place);

pub(super) fn key_of(id: AlertId) -> Key {
    (u128::from_be_bytes(id.0) >> Key::BITS) as Key
}

/// The keys whose first `bits` bits are `prefix`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shard {
    pub bits: u32,
    pub prefix: u64,
}

impl Shard {
    pub fn holding(key: Key, bits: u32) -> Self {
        Self { bits, prefix: key.unbounded_shr(Key::BITS - bits) }
    }

    pub fn holds(self, key: Key) -> bool {
        self == Self::holding(key, self.bits)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    pub object: ObjectId,
    pub shard: Shard,
    pub entries: u64,
}

/// It names itself, so that a wrong offset or another object's bytes cannot pass for "no such ID".
#[derive(Serialize, Deserialize)]
struct Bucket {
    object: ObjectId,
    number: u64,
    entries: Vec<Entry>,
}

impl Run {
    pub fn write(object: ObjectId, shard: Shard, entries: &[Entry]) -> (Self, Vec<u8>) {
        let run = Self { object, shard, entries: entries.len() as u64 };
        let mut buckets = vec![Vec::new(); run.buckets() as usize];
        entries.iter().for_each(|entry| buckets[run.bucket_of(entry.0) as usize].push(*entry));
        let (start, mut table, mut frames) = ((run.buckets() + 1) * OFFSET_BYTES, Vec::new(), Vec::new());
        table.extend(start.to_le_bytes());
        for (entries, number) in buckets.into_iter().zip(0..) {
            frames.extend(pack(&Bucket { object, number, entries }));
            table.extend((start + frames.len() as u64).to_le_bytes());
        }
        (run, [table, frames].concat())
    }

    fn buckets(&self) -> u64 {
        self.entries.div_ceil(ENTRIES_PER_BUCKET).max(1)
    }

    pub fn bucket_of(&self, key: Key) -> u64 {
        key % self.buckets()
    }

    /// Where the table says where a bucket is.
    pub fn offsets_of(bucket: u64) -> Range<u64> {
        bucket * OFFSET_BYTES..(bucket + 2) * OFFSET_BYTES
    }

    pub fn frame_from(&self, offsets: &[u8]) -> Result<Range<u64>> {
        match offsets.as_chunks().0 {
            &[start, end] if u64::from_le_bytes(start) < u64::from_le_bytes(end) => {
                Ok(u64::from_le_bytes(start)..u64::from_le_bytes(end))
            }
            _ => Err(self.damaged()),
        }
    }

    pub fn entries_in(&self, bucket: u64, frame: &[u8]) -> Result<Vec<Entry>> {
        let Bucket { object, number, entries } = unpack(frame)?;
        if (object, number) == (self.object, bucket) { Ok(entries) } else { Err(self.damaged()) }
    }

    pub fn all_entries(&self, object: &[u8]) -> Result<Vec<Entry>> {
        let part = |range: Range<u64>| {
            object.get(range.start as usize..range.end as usize).ok_or_else(|| self.damaged())
        };
        let mut entries = Vec::new();
        for bucket in 0..self.buckets() {
            let frame = self.frame_from(part(Self::offsets_of(bucket))?)?;
            entries.extend(self.entries_in(bucket, part(frame)?)?);
        }
        Ok(entries)
    }

    fn damaged(&self) -> AlertsError {
        AlertsError::Damaged(format!("run {} of the index of IDs is corrupt", self.object))
    }
}

//! Reads the keys of one table of a segment, in order. It decodes no list and reads no heap.

use futures::{StreamExt, TryStreamExt, stream};

use crate::SegmentError;
use crate::codec::entries::EntryReader;
use crate::key::{Key, Keys, Table};
use crate::table::{Scan, Tables};

/// What one task has read ahead, of all its inputs.
pub const READ_BYTES_TOTAL: u64 = 96 << 20;
const READ_BYTES_MIN: u64 = 64 << 10;
const READ_BYTES_MAX: u64 = 8 << 20;
const READS_AT_ONCE: usize = 64;

pub struct KeyCursor<'a> {
    scan: Scan<'a>,
    read_bytes: u64,
    frame: EntryReader,
    /// How many of the frame's keys.
    taken: usize,
}

/// For an input of this size among `all_bytes`. It is in proportion, so that all run dry together.
pub fn read_bytes(bytes: u64, all_bytes: u64) -> u64 {
    ((READ_BYTES_TOTAL as f64 * bytes as f64 / all_bytes.max(1) as f64) as u64).max(READ_BYTES_MIN)
}

pub async fn fill_all(
    fills: Vec<impl Future<Output = Result<(), SegmentError>>>,
) -> Result<(), SegmentError> {
    stream::iter(fills).buffer_unordered(READS_AT_ONCE).try_collect().await
}

impl<'a> KeyCursor<'a> {
    /// It may also give some keys beside those. `all_bytes` is the size of all the tables that are read together.
    pub fn new(tables: &'a Tables, table: Table, keys: Keys, all_bytes: u64) -> Self {
        Self {
            scan: tables.scan(table, keys).without_heaps(),
            read_bytes: read_bytes(tables.layout.stream_bytes(table), all_bytes).min(READ_BYTES_MAX),
            frame: EntryReader::default(),
            taken: 0,
        }
    }

    /// Goes on for as long as `takes` takes the keys. False if it must be filled first.
    #[inline(always)]
    pub fn take_while(&mut self, mut takes: impl FnMut(Key) -> bool) -> Result<bool, SegmentError> {
        loop {
            for &key in &self.frame.keys()[self.taken..] {
                if !takes(key) {
                    return Ok(true);
                }
                self.taken += 1;
            }
            let Some((frame, _)) = self.scan.pop() else { return Ok(self.scan.has_ended()) };
            self.frame.open(&frame).map_err(|malformed| malformed.of(self.scan.tables.meta.id))?;
            self.taken = 0;
        }
    }

    pub async fn fill(&mut self) -> Result<(), SegmentError> {
        self.scan.fill(self.read_bytes).await
    }
}

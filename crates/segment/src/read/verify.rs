//! Reads all of a segment, to tell damage from a bad read.

use super::SegmentReader;
use crate::SegmentError;
use crate::codec::blocks::{read_blocks, read_zones};
use crate::codec::entries::EntryReader;
use crate::codec::times;
use crate::error::Malformed;
use crate::key::{Key, Table};
use crate::lists::postings::Postings;
use crate::table::Frame;

const READ_BYTES: u64 = 8 << 20;

impl SegmentReader {
    /// Succeeds only if every checksum holds and everything decodes. It yields every few milliseconds.
    pub async fn verify(&self) -> Result<(), SegmentError> {
        for table in [Table::Blocks, Table::Zones].into_iter().chain(Table::OF_POSTINGS) {
            let mut scan = self.tables.scan(table, 0..=Key::MAX);
            while !scan.has_ended() {
                scan.fill(READ_BYTES).await?;
                while let Some((frame, heap)) = scan.pop() {
                    self.verify_frame(table, &frame, &heap).map_err(|it| it.of(self.tables.meta.id))?;
                    tokio::task::consume_budget().await;
                }
            }
        }
        Ok(())
    }

    fn verify_frame(&self, table: Table, frame: &Frame, heap: &[u8]) -> Result<(), Malformed> {
        match table {
            Table::Blocks => (read_blocks(frame)?.iter())
                .flat_map(|block| [&block.sidecar].into_iter().chain(block.prints.as_deref()))
                .try_for_each(|stored| stored.within(frame, heap).map(drop)),
            Table::Zones => (read_zones(frame)?.zip(heap.chunks(times::ZONE_BYTES as usize)))
                .try_for_each(|((zone, _), stored)| times::read(stored, zone).map(drop)),
            _ => {
                let (codec, mut entries, mut postings) =
                    (self.tables.codec(table), EntryReader::default(), Postings::default());
                entries.open(frame)?;
                while !entries.keys().is_empty() {
                    postings.clear();
                    if let Some(list) = entries.read(&codec, &mut postings)? {
                        let stored = &heap[list.bytes.start as usize..list.bytes.end as usize];
                        list.read(&codec, stored, &mut postings)?;
                    }
                }
                Ok(())
            }
        }
    }
}

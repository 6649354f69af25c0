//! Reads all of a segment, to tell damage from a bad read.

use super::SegmentReader;
use super::stored::StoredBlocks;
use crate::SegmentError;
use crate::codec::blocks::read_zones;
use crate::codec::entries::EntryReader;
use crate::codec::times;
use crate::error::Malformed;
use crate::key::{Key, Table};
use crate::lists::postings::Postings;
use crate::summary;
use crate::table::Frame;

const READ_BYTES: u64 = 8 << 20;

impl SegmentReader {
    /// Succeeds only if every checksum holds and everything decodes. It yields every few milliseconds.
    pub async fn verify(&self) -> Result<(), SegmentError> {
        let mut blocks = StoredBlocks::start(&self.tables, 0..=Key::MAX).await?;
        while blocks.next(|_| true).await?.is_some() {
            tokio::task::yield_now().await;
        }
        for table in [Table::Zones].into_iter().chain(Table::OF_POSTINGS).chain(Table::OF_SUMMARIES) {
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
            Table::Zones => (read_zones(frame)?.zip(heap.chunks(times::ZONE_BYTES as usize)))
                .try_for_each(|((zone, _), stored)| times::read(stored, zone).map(drop)),
            Table::GroupSummaries | Table::SourceSummaries => summary::verify_frame(frame, heap),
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

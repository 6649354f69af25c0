//! Reads the postings of many keys at once.

use super::{Scope, SegmentReader};
use crate::codec::entries::{EntryReader, HeapList};
use crate::codec::postings::{Postings, Seen};
use crate::table::{Extent, Key, Keys, Table};
use crate::terms::{file_key, source_key};
use crate::{BlockSet, SegmentError};

/// Rising, with overlapping ranges joined.
fn normalised(mut ranges: Vec<Keys>) -> Vec<Keys> {
    ranges.sort_unstable_by_key(|range| *range.start());
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start() <= kept.end();
        if overlaps {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        overlaps
    });
    ranges
}

impl SegmentReader {
    /// Gives `visit` each key in the ranges that `wanted` accepts, once and in no set order. One round
    /// trip, and one more if a list is long.
    pub(crate) async fn postings(
        &self,
        table: Table,
        ranges: Vec<Keys>,
        wanted: impl Fn(Key) -> bool,
        mut visit: impl FnMut(Key, &Postings),
    ) -> Result<(), SegmentError> {
        let (ranges, codec) = (normalised(ranges), self.tables.codec(table));
        let (mut entries, mut postings) = (EntryReader::default(), Postings::default());
        let mut long: Vec<(Key, HeapList, Option<Seen>, Extent)> = Vec::new();
        let found = self.tables.find(table, &ranges, |frame, indices| {
            entries.open(frame)?;
            for range in &ranges[indices] {
                let before = entries.keys().partition_point(|key| key < range.start());
                let through = entries.keys().partition_point(|key| key <= range.end());
                // An absent key costs no decoding of lists.
                for index in (0..through).take_while(|_| before < through) {
                    let key = entries.keys()[0];
                    postings.clear();
                    match entries.read(&codec, &mut postings)? {
                        _ if index < before || !wanted(key) => {}
                        None => visit(key, &postings),
                        Some(list) => {
                            let extent = frame.heap.slice(list.bytes.clone());
                            long.push((key, list, postings.seen, extent));
                        }
                    }
                }
            }
            Ok(())
        });
        found.await?;

        long.sort_unstable_by_key(|(key, ..)| *key);
        let extents: Vec<Extent> = long.iter().map(|(.., extent)| extent.clone()).collect();
        let read = self.tables.fetcher.read_each(&extents, |index, stored| {
            let (key, list, seen, _) = &long[index];
            postings.clear();
            postings.seen = *seen;
            list.read(&codec, &stored, &mut postings).map(|()| visit(*key, &postings))
        });
        read.await
    }

    /// The blocks of these keys of the table of owners.
    pub(crate) async fn owned_by(&self, keys: impl Iterator<Item = Key>) -> Result<BlockSet, SegmentError> {
        let mut blocks = BlockSet::default();
        let add = |_, postings: &Postings| blocks.extend(postings.blocks.iter().copied());
        self.postings(Table::Owners, keys.map(|key| key..=key).collect(), |_| true, add).await?;
        Ok(blocks)
    }

    /// The blocks of hidden files and of other sources. It makes no request if there can be none.
    pub(crate) async fn excluded(&self, scope: &Scope) -> Result<BlockSet, SegmentError> {
        let others = self.tables.meta.sources.iter().filter(|&&source| !scope.has_source(source));
        let keys: Vec<Key> =
            scope.hidden.iter().copied().map(file_key).chain(others.copied().map(source_key)).collect();
        self.owned_by(keys.into_iter()).await
    }
}

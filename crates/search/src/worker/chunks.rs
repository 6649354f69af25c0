//! Reads the chunks of large tables that some blocks' lookups need, before the blocks are sifted.

use std::sync::atomic::Ordering::Relaxed;

use spoor_lists::{ListsError, read_chunks};
use spoor_query::{Lookup, UnreadChunk};
use spoor_store::Reader;

use super::compiled::Compiled;
use super::fetch::{Batch, Fetched};
use super::sift::{BLOCK_READER, Sifter};
use crate::large_tables::{bytes_on_lines, lookups_on_lines};
use crate::outcome::Cause;

fn unread(compiled: &Compiled) -> impl Iterator<Item = UnreadChunk> {
    compiled.job.filters.iter().flat_map(lookups_on_lines).flat_map(Lookup::unread_chunks)
}

pub fn has_unread(compiled: &Compiled) -> bool {
    unread(compiled).next().is_some()
}

pub async fn read_needed(
    compiled: &Compiled,
    index: &Reader,
    sifter: &mut Sifter<'_>,
    batch: &Batch,
    fetched: &[Fetched],
) -> Result<(), Cause> {
    let blocks = batch.pieces.iter().zip(fetched).filter_map(|(piece, it)| Some((&piece.block()?.info, it)));
    for (info, fetched) in Vec::from_iter(blocks) {
        while has_unread(compiled) {
            // A rehearsal does a block's work twice. Once that has cost as much as the whole tables would, they are read.
            let rehearsed = compiled.rehearsed_bytes.fetch_add(info.bytes as usize, Relaxed);
            let lacking = match rehearsed > bytes_on_lines(&compiled.job.filters) {
                true => unread(compiled).collect(),
                // Sifting reports a block that does not open.
                false => BLOCK_READER.with_borrow_mut(|reader| {
                    let block = reader.open(info, &fetched.raw, &fetched.sidecar);
                    block.map(|block| sifter.rehearse(&block, info)).unwrap_or_default()
                }),
            };
            if lacking.is_empty() {
                break;
            }
            read_chunks(index, lacking).await.map_err(|error| match error {
                ListsError::Unavailable(reason) => Cause::Unavailable(reason),
                other => Cause::Other(other.to_string()),
            })?;
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}

//! A list that is too large to travel in a query, stored once more in the order of its keys, for `lookup`.
//!
//! Every change of the list writes all of it anew, so a watched list, whose new entries must be live at once, has none.

use futures::{StreamExt, TryStreamExt, stream};
use spoor_model::{ObjectId, size_text};
use spoor_query::{ChunkPlace, LookupTable, TableBuilder, UnreadChunk};
use spoor_store::Reader;
use xxhash_rust::xxh3::xxh3_64;

use crate::blobs::{Blobs, compute, decode, encode, give_back_memory, path_of, read_error};
use crate::error::{ListsError, Result};
use crate::limits::Limits;
use crate::list::{LargeTable, List};

const ZSTD_LEVEL: i32 = 3;
const CHUNKS_READ_AT_ONCE: usize = 16;
/// The rows of one key are in one chunk, which is unpacked whole.
const MOST_BYTES_OF_A_CHUNK: usize = 16 << 20;
/// It travels in every job.
const MOST_BYTES_OF_A_DIRECTORY: usize = 1 << 20;

impl LargeTable {
    /// None if the list needs none, or can have none. That is no reason to refuse a change, which may be an expiry.
    pub async fn write(blobs: &Blobs, limits: Limits, list: &List) -> Result<Option<Self>> {
        if limits.fits_in_a_query(list.size()) || list.settings.watch || list.keys() == 0 {
            return Ok(None);
        }
        let _turn = blobs.table_writers.acquire().await;
        let written = Self::write_in_turn(blobs, limits, list).await;
        give_back_memory().await;
        written
    }

    async fn write_in_turn(blobs: &Blobs, limits: Limits, list: &List) -> Result<Option<Self>> {
        let mut builder = TableBuilder::default();
        for part in list.parts.iter().filter(|part| part.roles.key) {
            let entries = part.read_all_but(blobs, &part.read_removed(blobs).await?).await?;
            builder = compute(move || {
                entries.iter().for_each(|entry| builder.add(&entry.listed));
                Ok(builder)
            })
            .await?;
            if builder.memory_bytes() > limits.table_bytes {
                return Ok(None);
            }
        }
        let chunks = blobs.new_id();
        let Some((directory, frames)) = compute(move || Ok(pack(builder, limits, chunks))).await? else {
            return Ok(None);
        };
        let (directory, ()) = tokio::try_join!(blobs.write(directory), blobs.write_as(chunks, frames))?;
        Ok(Some(Self { directory, chunks }))
    }

    pub async fn read(blobs: &Blobs, limits: &Limits, list: &List) -> Result<LookupTable> {
        let (name, most) = (&list.name, limits.entries_in_a_query);
        match list.large_table {
            Some(table) => decode(&blobs.read(table.directory).await?),
            None if list.keys() == 0 => Err(ListsError::Invalid(format!(
                "the list `{name}` has no keys; choose them with `--column`"
            ))),
            None if list.settings.watch => Err(ListsError::TooLarge(format!(
                "`lookup` takes a watched list of up to {most} entries, and `{name}` is larger; \
                 add its file under another name too, without `--watch`"
            ))),
            None => Err(ListsError::TooLarge(format!(
                "`lookup` takes a table of up to {}, with {} for one key and {} of titles, and `{name}` is larger; \
                 leave out some rows or columns",
                size_text(limits.table_bytes as u64),
                size_text(MOST_BYTES_OF_A_CHUNK as u64),
                size_text(MOST_BYTES_OF_A_DIRECTORY as u64)
            ))),
        }
    }
}

/// The directory and the chunks, unless they pass a limit.
fn pack(builder: TableBuilder, limits: Limits, blob: ObjectId) -> Option<(Vec<u8>, Vec<u8>)> {
    let (mut frames, mut total) = (Vec::new(), 0);
    let table = builder.into_stored(limits.chunk_bytes, |chunk| {
        total += chunk.len();
        if chunk.len() > MOST_BYTES_OF_A_CHUNK || total > limits.table_bytes {
            return None;
        }
        let frame = zstd::bulk::compress(chunk, ZSTD_LEVEL).expect("compressing in memory cannot fail");
        let start = frames.len() as u64;
        frames.extend_from_slice(&frame);
        Some(ChunkPlace { blob, range: start..frames.len() as u64, checksum: xxh3_64(&frame) })
    })?;
    Some((encode(&table), frames)).filter(|(directory, _)| directory.len() <= MOST_BYTES_OF_A_DIRECTORY)
}

/// `index` reads the index area. Whoever has bound the lookups must hold a pin on their lists' snapshot.
pub async fn read_chunks(index: &Reader, chunks: Vec<UnreadChunk>) -> Result<()> {
    let read = |chunk: UnreadChunk| async move {
        read_chunk(index, &chunk).await.map_err(|error| error.in_list(chunk.list()))
    };
    stream::iter(chunks).map(read).buffer_unordered(CHUNKS_READ_AT_ONCE).try_collect().await
}

async fn read_chunk(index: &Reader, chunk: &UnreadChunk) -> Result<()> {
    let ChunkPlace { blob, range, checksum } = chunk.place();
    let path = path_of(*blob);
    let frame = index.range(&path, range.clone(), None).await.map_err(|error| read_error(&path, error))?;
    if xxh3_64(&frame) != *checksum {
        return Err(ListsError::Damaged(format!("{path} fails its checksum")));
    }
    chunk.fill(&zstd::decode_all(&frame[..]).map_err(ListsError::damaged)?);
    // That took a millisecond or two.
    tokio::task::yield_now().await;
    Ok(())
}

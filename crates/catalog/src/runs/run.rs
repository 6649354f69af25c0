//! The format of a run, and reading one.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use quick_cache::{OptionsBuilder, Weighter};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::filter::Filter;
use super::shared_read::{SharedRead, SharedReads};
use crate::log::{Bucket, Extent, Name, RunRef};
use crate::state::rows::{Key, Row};
use crate::{CatalogError, codec};

/// A scan of more blocks of a partition than this reads them in one request, past the cache.
const BLOCKS_WORTH_CACHING: usize = 2;
const PARTITIONS_READ_AHEAD: usize = 8;
const CACHE_SHARDS: usize = 4;
const TYPICAL_CACHED_BYTES: usize = 32 << 10;

/// Extents in key order, each with the first key that it holds.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Directory(pub Vec<(Key, Extent)>);

/// Its blocks are adjacent in one object.
#[derive(Serialize, Deserialize)]
pub(super) struct Partition {
    pub filter: Filter,
    pub blocks: Directory,
}

/// Rows in key order.
pub type Block = Vec<Row>;

impl Directory {
    fn holder_of(&self, key: &[u8]) -> Option<Extent> {
        let after = self.0.partition_point(|(first, _)| **first <= *key);
        Some(self.0[after.checked_sub(1)?].1)
    }

    fn overlapping(&self, keys: &Range<Key>) -> Vec<Extent> {
        let start = self.0.partition_point(|(first, _)| *first <= keys.start).saturating_sub(1);
        self.0[start..].iter().take_while(|(first, _)| *first < keys.end).map(|(_, extent)| *extent).collect()
    }
}

fn decode_block(sealed: &[u8]) -> Result<Block, CatalogError> {
    let plain = codec::unpack(sealed)?;
    let rows: Vec<(&[u8], Option<&[u8]>)> = postcard::from_bytes(&plain).map_err(codec::corrupt)?;
    let share = |bytes| plain.slice_ref(bytes);
    Ok(rows.into_iter().map(|(key, value)| (share(key), value.map(share))).collect())
}

#[derive(Clone)]
struct BytesHeld;

impl Weighter<(Name, Extent), Arc<Partition>> for BytesHeld {
    fn weight(&self, _: &(Name, Extent), partition: &Arc<Partition>) -> u64 {
        let blocks = partition.blocks.0.iter().map(|entry| size_of_val(entry) + entry.0.len());
        (partition.filter.bytes() + blocks.sum::<usize>()) as u64
    }
}

impl Weighter<(Name, Extent), Arc<Block>> for BytesHeld {
    fn weight(&self, _: &(Name, Extent), block: &Arc<Block>) -> u64 {
        let size = |row: &Row| size_of::<Row>() + row.0.len() + row.1.as_ref().map_or(0, Bytes::len);
        block.iter().map(size).sum::<usize>() as u64
    }
}

struct Shelf<T> {
    held: quick_cache::sync::Cache<(Name, Extent), Arc<T>, BytesHeld>,
    reads: SharedReads<(Name, Extent), Arc<T>>,
}

/// Shared by a node's runs. Readers that want the same thing share one request.
pub struct Cache {
    partitions: Shelf<Partition>,
    blocks: Shelf<Block>,
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        fn shelf<T>(bytes: usize) -> Shelf<T>
        where
            BytesHeld: Weighter<(Name, Extent), Arc<T>>,
        {
            let mut options = OptionsBuilder::new();
            options.shards(CACHE_SHARDS).weight_capacity(bytes as u64);
            options.estimated_items_capacity(bytes / TYPICAL_CACHED_BYTES + 1);
            let options = options.build().expect("both capacities are set");
            let held = quick_cache::sync::Cache::with_options(
                options,
                BytesHeld,
                Default::default(),
                Default::default(),
            );
            Shelf { held, reads: SharedReads::new() }
        }
        // A byte of filter saves far more requests than a byte of rows.
        Self { partitions: shelf(bytes / 4 * 3), blocks: shelf(bytes / 4) }
    }
}

/// Goes on while its caller is not polled, as a read-ahead is not when its reader is slow. A read holds things
/// that others wait for: its slot in the cache, and its place among the node's requests.
async fn unattended<T: Send + 'static>(
    read: impl Future<Output = Result<T, CatalogError>> + Send + 'static,
) -> Result<T, CatalogError> {
    let ended = AbortOnDropHandle::new(tokio::spawn(read)).await;
    ended.map_err(|error| CatalogError::Unavailable(error.to_string()))?
}

pub struct Run {
    pub reference: RunRef,
    bucket: Arc<Bucket>,
    cache: Arc<Cache>,
    index: SharedRead<Arc<Directory>>,
}

impl Run {
    pub fn new(reference: RunRef, bucket: Arc<Bucket>, cache: Arc<Cache>) -> Self {
        Self { reference, bucket, cache, index: SharedRead::new() }
    }

    async fn read(&self, extent: Extent) -> Result<Bytes, CatalogError> {
        self.bucket.get(self.reference.name, extent.part, extent.start..extent.start + extent.length).await
    }

    async fn index(self: &Arc<Self>) -> Result<Arc<Directory>, CatalogError> {
        if let Some(index) = self.index.get() {
            return Ok(index.clone());
        }
        let run = self.clone();
        unattended(async move {
            let load = async { codec::unseal(&run.read(run.reference.index).await?).map(Arc::new) };
            run.index.get_or_load(load).await
        })
        .await
    }

    async fn partition(self: &Arc<Self>, extent: Extent) -> Result<Arc<Partition>, CatalogError> {
        self.cached(|cache| &cache.partitions, extent, codec::unseal).await
    }

    async fn block(self: &Arc<Self>, extent: Extent) -> Result<Arc<Block>, CatalogError> {
        self.cached(|cache| &cache.blocks, extent, decode_block).await
    }

    async fn cached<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        shelf: fn(&Cache) -> &Shelf<T>,
        extent: Extent,
        decode: fn(&[u8]) -> Result<T, CatalogError>,
    ) -> Result<Arc<T>, CatalogError>
    where
        BytesHeld: Weighter<(Name, Extent), Arc<T>>,
    {
        let key = (self.reference.name, extent);
        if let Some(found) = shelf(&self.cache).held.get(&key) {
            return Ok(found);
        }
        let run = self.clone();
        unattended(async move {
            let Shelf { held, reads } = shelf(&run.cache);
            let load = async {
                // Another read may have ended before this task began.
                if let Some(found) = held.get(&key) {
                    return Ok(found);
                }
                let loaded = Arc::new(decode(&run.read(extent).await?)?);
                held.insert(key, loaded.clone());
                Ok(loaded)
            };
            reads.join(key).get_or_load(load).await
        })
        .await
    }

    /// The row of this key, whose filter hash is `hash`.
    pub async fn get(self: &Arc<Self>, key: &[u8], hash: u64) -> Result<Option<Row>, CatalogError> {
        let Some(extent) = self.index().await?.holder_of(key) else { return Ok(None) };
        let partition = self.partition(extent).await?;
        let holder = partition.filter.may_hold(hash).then(|| partition.blocks.holder_of(key));
        let Some(extent) = holder.flatten() else { return Ok(None) };
        let block = self.block(extent).await?;
        Ok(block.binary_search_by(|row| row.0[..].cmp(key)).ok().map(|found| block[found].clone()))
    }

    /// Unlike a scan, it reads nothing ahead.
    pub async fn first_in(self: &Arc<Self>, keys: &Range<Key>) -> Result<Option<Row>, CatalogError> {
        for partition in self.index().await?.overlapping(keys) {
            for block in self.partition(partition).await?.blocks.overlapping(keys) {
                if let Some(row) = self.block(block).await?.iter().find(|row| keys.contains(&row.0)) {
                    return Ok(Some(row.clone()));
                }
            }
        }
        Ok(None)
    }

    pub fn scan(self: Arc<Self>, keys: Range<Key>) -> BoxStream<'static, Result<Block, CatalogError>> {
        let blocks = async move {
            let partitions = stream::iter(self.index().await?.overlapping(&keys));
            let reads = partitions.map(move |extent| self.clone().scan_partition(extent, keys.clone()));
            Ok::<_, CatalogError>(reads.buffered(PARTITIONS_READ_AHEAD).try_flatten())
        };
        stream::once(blocks).try_flatten().boxed()
    }

    async fn scan_partition(
        self: Arc<Self>,
        extent: Extent,
        keys: Range<Key>,
    ) -> Result<BoxStream<'static, Result<Block, CatalogError>>, CatalogError> {
        let extents = self.partition(extent).await?.blocks.overlapping(&keys);
        let blocks = if extents.len() <= BLOCKS_WORTH_CACHING {
            let blocks = futures::future::try_join_all(extents.into_iter().map(|extent| self.block(extent)));
            stream::iter(blocks.await?).map(|block| Ok(Arc::unwrap_or_clone(block))).boxed()
        } else {
            let whole = Extent { length: extents.iter().map(|extent| extent.length).sum(), ..extents[0] };
            let mut sealed = unattended(async move { self.read(whole).await }).await?;
            // Decoded only when wanted, so that reading ahead holds compressed bytes.
            let next = move |extent: Extent| {
                decode_block(&sealed.split_to(sealed.len().min(extent.length as usize)))
            };
            stream::iter(extents).map(next).boxed()
        };
        let trim = move |mut block: Block| {
            block.truncate(block.partition_point(|row| row.0 < keys.end));
            block.drain(..block.partition_point(|row| row.0 < keys.start));
            block
        };
        Ok(blocks.map_ok(trim).boxed())
    }
}

//! A list as a query or a rule uses it.

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use spoor_model::Seq;
use spoor_query::Members;

use crate::blobs::{Blobs, compute};
use crate::error::Result;
use crate::limits::Limits;
use crate::list::{LargeTable, List};

const CACHED_VALUES: u64 = 1_000_000;
/// By the memory that they take.
const TABLE_BYTES_PER_VALUE: usize = 256;

/// By the list's name and version.
pub(crate) struct MemberCache(Cache<(String, Option<Seq>), Arc<Members>, ByValues>);

#[derive(Clone)]
struct ByValues;

impl<K> Weighter<K, Arc<Members>> for ByValues {
    fn weight(&self, _: &K, members: &Arc<Members>) -> u64 {
        (members.keys.len() + members.indicators.len() + members.table.memory_bytes() / TABLE_BYTES_PER_VALUE)
            as u64
            + 100
    }
}

impl Default for MemberCache {
    fn default() -> Self {
        Self(Cache::with_weighter(16, CACHED_VALUES, ByValues))
    }
}

impl MemberCache {
    pub async fn get(&self, blobs: &Blobs, limits: &Limits, list: &List) -> Result<Arc<Members>> {
        // Not only in reading: the cache may hold a larger list's table, which has no keys to compare with.
        limits.check_for_a_query(&list.name, list.size())?;
        self.get_or(list, read(blobs, limits, list)).await
    }

    /// Only its table.
    pub async fn get_large(&self, blobs: &Blobs, limits: &Limits, list: &List) -> Result<Arc<Members>> {
        let read = async {
            Ok(Arc::new(Members {
                table: LargeTable::read(blobs, limits, list).await?,
                ..Members::default()
            }))
        };
        self.get_or(list, read).await
    }

    async fn get_or(
        &self,
        list: &List,
        read: impl Future<Output = Result<Arc<Members>>>,
    ) -> Result<Arc<Members>> {
        let key = (list.name.clone(), list.version);
        self.0.get_or_insert_async(&key, read).await.map_err(|it| it.in_list(&list.name))
    }
}

pub(crate) async fn read(blobs: &Blobs, limits: &Limits, list: &List) -> Result<Arc<Members>> {
    limits.check_for_a_query(&list.name, list.size())?;
    let mut entries = Vec::new();
    for part in list.parts_in_use() {
        let more = part.read_all_but(blobs, &part.read_removed(blobs).await?).await?;
        entries.extend(more.into_iter().map(|entry| entry.listed));
    }
    compute(move || Ok(Arc::new(Members::of_entries(&entries)))).await
}

//! The runs that one compaction has written, read as one. Each has later keys than the one before it, so a key is looked up
//! in only one of them.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};

use super::Run;
use super::scan::Blocks;
use crate::CatalogError;
use crate::log::Compactions;
use crate::state::rows::{Key, Row};

/// Never empty.
#[derive(Clone, Copy)]
pub struct Series<'a>(pub &'a [Arc<Run>]);

impl<'a> Series<'a> {
    /// `runs` are neighbours in a layout, which `compactions` belongs to.
    pub fn among(runs: &'a [Arc<Run>], compactions: &Compactions) -> Vec<Self> {
        runs.chunk_by(|_, next| compactions.continuations.contains(&next.reference.name)).map(Self).collect()
    }

    pub fn rows(self) -> u64 {
        self.0.iter().map(|run| run.reference.rows).sum()
    }

    /// Boxed, or its callers' futures would nest deeper than the compiler follows.
    pub fn get(self, key: &'a [u8], hash: u64) -> BoxFuture<'a, Result<Option<Row>, CatalogError>> {
        Box::pin(async move { self.0[holder_of(self.0, key).await?].get(key, hash).await })
    }

    pub fn scan(self, keys: Range<Key>) -> Blocks {
        let mut runs = self.0.to_vec();
        let blocks = async move {
            runs.truncate(holder_of(&runs, &keys.end).await? + 1);
            runs.drain(..holder_of(&runs, &keys.start).await?);
            Ok::<_, CatalogError>(stream::iter(runs).flat_map(move |run| run.scan(keys.clone())))
        };
        stream::once(blocks).try_flatten().boxed()
    }
}

/// The position of the only run that may have the key.
async fn holder_of(runs: &[Arc<Run>], key: &[u8]) -> Result<usize, CatalogError> {
    let mut candidates = 0..runs.len();
    while candidates.len() > 1 {
        let middle = candidates.start.midpoint(candidates.end);
        if runs[middle].begins_after(key).await? {
            candidates.end = middle;
        } else {
            candidates.start = middle;
        }
    }
    Ok(candidates.start)
}

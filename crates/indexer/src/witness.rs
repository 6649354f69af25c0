//! Tells a file that fails from a store that does. No error's code says which it is, but the file's neighbours do.

use std::future::ready;
use std::ops::Bound::{Excluded, Unbounded};

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{FileEntry, Ledger};
use spoor_model::SourceId;
use spoor_store::{ReadError, Reader, object_path};

use crate::node::Node;
use crate::patience::Patience;

/// From each place in the ledger.
const ENTRIES_CONSIDERED: usize = 200;
const NEIGHBOURS_ASKED: usize = 8;

/// Whether another file of the source can be read just now. If it has no other that could be, it is enough that the store
/// says of a made-up key that it is not there.
pub(crate) async fn others_are_served(node: &Node, logs: &Reader, source: SourceId, key: &str) -> bool {
    let Ok(mut neighbours) = neighbours(node, source, key).await else { return false };
    neighbours.sort_by_cached_key(|_| node.environment.random());
    let first_byte = |key: String| async move {
        let path = object_path(&key);
        Patience::after(1).read(0..1, |range| logs.range(&path, range, None)).await
    };
    let mut reads =
        FuturesUnordered::from_iter(neighbours.into_iter().take(NEIGHBOURS_ASKED).map(first_byte));
    let mut has_any_failed = false;
    while let Some(read) = reads.next().await {
        match read {
            Ok(_) => return true,
            Err(error) => has_any_failed |= matches!(error, ReadError::Unavailable(_)),
        }
    }
    !has_any_failed
        && matches!(
            first_byte("spoor-absent-key".into()).await,
            Err(ReadError::Missing | ReadError::Denied(_))
        )
}

/// Files that have been read before: the source's first, and those that follow the key and its folder, since a fault may
/// be that of a whole folder.
async fn neighbours(
    node: &Node,
    source: SourceId,
    key: &str,
) -> Result<Vec<String>, spoor_catalog::CatalogError> {
    let ledger: Ledger = node.catalog.ledger();
    let past_folder = key.rsplit_once('/').map(|(folder, _)| format!("{folder}0"));
    let starts = [Unbounded, Excluded(key)].into_iter().chain(past_folder.as_deref().map(Excluded));
    let from = |start| ledger.files(source, (start, Unbounded)).take(ENTRIES_CONSIDERED);
    let if_sound = |it: FileEntry| {
        let is_sound = it.records() > 0 && !it.facts.gone && !it.is_displaced() && it.file.key != key;
        ready(Ok(is_sound.then_some(it.file.key)))
    };
    stream::iter(Vec::from_iter(starts.map(from))).flatten().try_filter_map(if_sound).try_collect().await
}

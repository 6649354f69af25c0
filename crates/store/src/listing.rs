//! Listing from the middle of a bucket, on servers that are slow at it or get it wrong.

use std::cell::Cell;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::{Error, ObjectMeta, ObjectStoreExt, Result};
use spoor_model::{FileVersion, Timestamp};
use tokio::time::{Instant, sleep_until};

use crate::azure::Md5;
use crate::{ReadError, Store, object_path};

type Listing = BoxStream<'static, Result<ObjectMeta>>;

tokio::task_local! {
    static LAST_PAGE: Cell<Instant>;
}

/// As a listing or a HEAD gives it, without any ID.
pub fn version_of(meta: &ObjectMeta) -> FileVersion {
    let modified = Timestamp(meta.last_modified.timestamp_nanos_opt().unwrap_or_default());
    let md5 = meta.version.as_deref().and_then(Md5::in_place_of_id);
    FileVersion { md5, ..FileVersion::new(meta.e_tag.as_deref().unwrap_or_default(), meta.size, modified) }
}

pub(crate) fn note_page() {
    let _ = LAST_PAGE.try_with(|last| last.set(Instant::now()));
}

/// `None` once the server has given no page for this long. In a versioned bucket it may give any number of empty
/// ones, which a listing's stream does not show.
pub async fn while_pages_come<T>(patience: Duration, listing: impl Future<Output = T>) -> Option<T> {
    let watched = async {
        tokio::select! {
            biased;
            listed = listing => Some(listed),
            () = pages_stop(patience) => None,
        }
    };
    LAST_PAGE.scope(Cell::new(Instant::now()), watched).await
}

/// Inside [`while_pages_come`], waits until the server has given no page for this long.
pub async fn pages_stop(patience: Duration) {
    let mut awaited = None;
    while let Ok(last) = LAST_PAGE.try_with(Cell::get)
        && awaited.replace(last) != Some(last)
    {
        sleep_until(last + patience).await;
    }
}

/// The objects above `after` in order, at least up to `through`, by requests none of which starts inside a folder
/// below its prefix.
///
/// Asked to start inside `a/`, MinIO counts the keys of `a-b/` and `a.b/` against the page. It then passes over the
/// folders that are left, and says that the listing is complete.
pub fn list_folder_by_folder(store: &Store, after: &str, through: Option<&str>) -> Listing {
    // The least key above all of each folder's, from the deepest.
    let starts = after.rmatch_indices('/').map(|(slash, _)| format!("{}0", &after[..slash]));
    let starts = starts.filter(|start| through.is_none_or(|through| **start <= *through));
    let outer: Vec<_> = starts.map(|start| rest_of_folder_from(store.clone(), start)).collect();
    let at_once = outer.len().max(1);
    rest_of_folder(store, after).chain(stream::iter(outer).buffered(at_once).try_flatten()).boxed()
}

fn rest_of_folder(store: &Store, after: &str) -> Listing {
    let folder = after.rsplit_once('/').map(|(folder, _)| object_path(folder));
    store.list_with_offset(folder.as_ref(), &object_path(after))
}

/// A listing can only start after a key, so that key is asked for by itself.
async fn rest_of_folder_from(store: Store, start: String) -> Result<Listing> {
    let (path, mut rest) = (object_path(&start), rest_of_folder(&store, &start));
    let (itself, next) = tokio::join!(store.head(&path), rest.next());
    let itself = match itself.map_err(ReadError::from) {
        Err(error @ ReadError::Unavailable(_)) => {
            return Err(Error::Generic { store: "S3", source: error.into() });
        }
        // A policy may deny what is not there.
        other => other.ok(),
    };
    let rest = next.map(|next| stream::iter([next]).chain(rest));
    Ok(stream::iter(itself.map(Ok)).chain(stream::iter(rest).flatten()).boxed())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn folder_by_folder_gives_the_keys_above_any_other() {
        let store: Store = Arc::new(InMemory::new());
        let keys = ["a", "a-b/c", "a.b", "a/b-c/d", "a/b/c", "a/b/d/e", "a/b0", "a/b0/c", "a0", "a1/b", "b"];
        for key in keys {
            store.put(&object_path(key), "".into()).await.unwrap();
        }
        for (at, after) in keys.iter().enumerate() {
            let listed = list_folder_by_folder(&store, after, None).try_collect::<Vec<_>>().await.unwrap();
            let listed: Vec<_> = listed.iter().map(|object| object.location.as_ref()).collect();
            assert_eq!(listed, keys[at + 1..], "{after}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_may_last_for_as_long_as_pages_come() {
        let pages = async |pause| {
            for _ in 0..100 {
                sleep(Duration::from_secs(pause)).await;
                note_page();
            }
        };
        assert!(while_pages_come(Duration::from_secs(30), pages(29)).await.is_some());
        assert!(while_pages_come(Duration::from_secs(30), pages(31)).await.is_none());
    }
}

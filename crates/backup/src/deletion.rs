//! Deletes objects, whether or not they are still there.

use futures::{StreamExt, stream};
use spoor_store::{Path, ReadError, RefusalKind, Retry, Store};

use crate::Error;

pub(crate) async fn delete(store: &Store, keys: &[Path]) -> Result<(), Error> {
    let Some(first) = keys.first() else { return Ok(()) };
    let attempt = || async move {
        let mut deletions = store.delete_stream(stream::iter(keys.to_vec()).map(Ok).boxed());
        while let Some(deleted) = deletions.next().await {
            if !matches!(deleted, Err(object_store::Error::NotFound { .. })) {
                deleted?;
            }
        }
        Ok(())
    };
    let deleted = Retry::BRIEFLY.run(attempt, |error| RefusalKind::of(error).may_pass().into()).await;
    deleted.map_err(|error| Error::cannot("delete", first, ReadError::from(error)))
}

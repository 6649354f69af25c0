//! A second opinion on the time, for decisions that cannot be undone.

use object_store::ObjectStoreExt;
use spoor_model::Timestamp;

use crate::{Store, object_path};

/// Writes one small object to the index area, and reads its date.
pub async fn store_time(store: &Store) -> object_store::Result<Timestamp> {
    let path = object_path("cluster/clock");
    store.put(&path, "the store's clock is read from this object\n".into()).await?;
    Ok(Timestamp::from_millis(store.head(&path).await?.last_modified.timestamp_millis()))
}

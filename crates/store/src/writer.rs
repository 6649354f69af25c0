//! Uploads of immutable objects.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};

use crate::reader::RETRY_PAUSES;
use crate::{Hedger, Store};

/// Writes are about three times as slow as the reads that [`Hedger`] expects, which this much
/// extra transfer time allows for.
const WRITE_ALLOWANCE_BYTES: u64 = 8 << 20;

/// Uploads an object whose name is only ever used for these bytes, which makes it safe to send twice.
pub async fn put_immutable(store: &Store, path: &Path, bytes: Bytes) -> Result<(), Error> {
    let hedger = Hedger::default();
    let weight = bytes.len() as u64 * 2 + WRITE_ALLOWANCE_BYTES;
    let mut pauses = RETRY_PAUSES.into_iter();
    loop {
        match (hedger.run(weight, |_| store.put(path, bytes.clone().into())).await, pauses.next()) {
            (Err(Error::Generic { .. }), Some(pause)) => tokio::time::sleep(pause).await,
            (result, _) => return result.map(drop),
        }
    }
}

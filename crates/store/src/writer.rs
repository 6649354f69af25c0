//! Uploads of immutable objects.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, GetOptions, PutOptions};

use crate::s3::Sending;
use crate::traffic::{Held, Traffic, persist};
use crate::{Refusal, Retry, Store, sent_once};

/// Writes are about three times as slow as the reads that a new hedger expects, which this much
/// extra transfer time allows for.
const WRITE_ALLOWANCE_BYTES: u64 = 8 << 20;

/// Uploads an object whose name is only ever used for these bytes, which makes it safe to send twice. It counts
/// as stored once the store shows it, since a gateway can give a receipt for a write that it drops.
pub async fn put_immutable(store: &Store, path: &Path, bytes: Bytes) -> Result<(), Error> {
    let traffic = Traffic::of(store);
    let attempt = || async {
        upload(store, &traffic, path, &bytes).await.map_err(Failure::Refused)?;
        match stored_size(store, &traffic, path).await {
            Ok(size) if size == bytes.len() as u64 => Ok(()),
            Ok(_) | Err(Error::NotFound { .. }) => Err(Failure::Dropped),
            Err(error) => Err(Failure::Refused(error)),
        }
    };
    let stored = Retry::BRIEFLY.run(attempt, |failure| matches!(failure, Failure::Dropped).into()).await;
    stored.map_err(|failure| match failure {
        Failure::Refused(error) => error,
        Failure::Dropped => Refusal::passing(format!(
            "the store acknowledged {path}, but does not hold it. Check any gateway before it"
        ))
        .into(),
    })
}

enum Failure {
    /// After all its tries.
    Refused(Error),
    Dropped,
}

async fn upload(store: &Store, traffic: &Traffic, path: &Path, bytes: &Bytes) -> Result<(), Error> {
    let weight = bytes.len() as u64 * 2 + WRITE_ALLOWANCE_BYTES;
    let (sending, mut extensions) = (Sending::default(), sent_once());
    extensions.insert(sending.clone());
    let options = PutOptions { extensions, ..PutOptions::default() };
    let attempt = |_| store.put_opts(path, bytes.clone().into(), options.clone());
    let hedged = || traffic.uploads.run_unless(|| sending.is_moving(), weight, attempt);
    persist(traffic.writes(), &Held::default(), hedged).await.map(drop)
}

/// Paced with the writes, so that it does not queue behind the reads of searches.
async fn stored_size(store: &Store, traffic: &Traffic, path: &Path) -> Result<u64, Error> {
    let attempt =
        |_| store.get_opts(path, GetOptions { head: true, extensions: sent_once(), ..Default::default() });
    let hedged = || traffic.upload_checks.run(0, attempt);
    Ok(persist(traffic.writes(), &Held::default(), hedged).await?.meta.size)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use futures::StreamExt;
    use object_store::memory::InMemory;
    use object_store::{ObjectStore, ObjectStoreExt};

    use super::*;
    use crate::testing::{Faults, FaultyStore};

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_every_upload_gets_few_more() {
        let (inner, slow) = (Arc::new(InMemory::new()), Duration::from_secs(5));
        let faults = Faults { stall_rate: 1.0, stall: slow, ..Faults::default() };
        let store: Store = Arc::new(FaultyStore::new(inner.clone(), 1, faults));
        let upload =
            async |nth: u32| put_immutable(&store, &nth.to_string().into(), "x".into()).await.unwrap();
        futures::stream::iter(0..1_000).for_each_concurrent(100, upload).await;
        tokio::time::sleep(2 * slow).await;
        assert_eq!(inner.list(None).count().await, 1_000);
        // Its tags count its writes.
        let tag = inner.put(&"last".into(), "".into()).await.unwrap().e_tag.unwrap();
        let puts: u32 = tag.trim_matches('"').parse().unwrap();
        assert!((1_000..1_090).contains(&puts), "{puts}");
    }
}

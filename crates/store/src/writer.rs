//! Uploads of immutable objects.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, GetOptions, PutOptions};

use crate::queue::Rank;
use crate::s3::Sending;
use crate::traffic::{Held, Traffic, persist};
use crate::{HedgePolicy, Hedger, Refusal, Retry, Store, sent_once};

/// Writes are about three times as slow as the reads that a new hedger expects, which this much
/// extra transfer time allows for.
const WRITE_ALLOWANCE_BYTES: u64 = 8 << 20;

pub(crate) struct UploadHedgers {
    ordinary: Hedgers,
    urgent: Hedgers,
}

struct Hedgers {
    upload: Hedger,
    allowance_bytes: u64,
    check: Hedger,
}

impl Default for UploadHedgers {
    fn default() -> Self {
        let hedgers = |upload: HedgePolicy, allowance_bytes, check: HedgePolicy| Hedgers {
            upload: upload.into(),
            allowance_bytes,
            check: check.into(),
        };
        Self {
            ordinary: hedgers(HedgePolicy::THRIFTY, WRITE_ALLOWANCE_BYTES, HedgePolicy::THRIFTY),
            urgent: hedgers(HedgePolicy::URGENT_UPLOAD, 0, HedgePolicy::URGENT_CHECK),
        }
    }
}

/// Uploads an object whose name is only ever used for these bytes, which makes it safe to send twice. It counts
/// as stored once the store shows it, since a gateway can give a receipt for a write that it drops.
pub async fn put_immutable(store: &Store, path: &Path, bytes: Bytes) -> Result<(), Error> {
    let traffic = Traffic::of(store);
    put(store, &traffic, &traffic.uploads.ordinary, path, bytes).await
}

/// As [`put_immutable`], for a small object that a person waits for. It takes nearly twice the requests.
pub async fn put_urgently(store: &Store, path: &Path, bytes: Bytes) -> Result<(), Error> {
    let traffic = Traffic::of(store);
    put(store, &traffic, &traffic.uploads.urgent, path, bytes).await
}

async fn put(
    store: &Store,
    traffic: &Traffic,
    hedgers: &Hedgers,
    path: &Path,
    bytes: Bytes,
) -> Result<(), Error> {
    let attempt = || async {
        upload(store, traffic, hedgers, path, &bytes).await.map_err(Failure::Refused)?;
        match stored_size(store, traffic, &hedgers.check, path).await {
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

async fn upload(
    store: &Store,
    traffic: &Traffic,
    hedgers: &Hedgers,
    path: &Path,
    bytes: &Bytes,
) -> Result<(), Error> {
    let weight = bytes.len() as u64 * 2 + hedgers.allowance_bytes;
    let (sending, mut extensions) = (Sending::default(), sent_once());
    extensions.insert(sending.clone());
    let options = PutOptions { extensions, ..PutOptions::default() };
    let attempt = |_| store.put_opts(path, bytes.clone().into(), options.clone());
    // On a slow link, a hedge would only take half of that from an attempt that is moving.
    let hedged = || hedgers.upload.run_if(|_| !sending.is_moving(), None, weight, attempt);
    persist(traffic.writes(), Rank::OUTSIDE_HUNTS, &Held::default(), hedged).await.map(drop)
}

/// Paced with the writes, so that it does not queue behind the reads of searches.
async fn stored_size(store: &Store, traffic: &Traffic, hedger: &Hedger, path: &Path) -> Result<u64, Error> {
    let attempt =
        |_| store.get_opts(path, GetOptions { head: true, extensions: sent_once(), ..Default::default() });
    let hedged = || hedger.run(0, attempt);
    Ok(persist(traffic.writes(), Rank::OUTSIDE_HUNTS, &Held::default(), hedged).await?.meta.size)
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
    async fn urgent_uploads_are_quicker_at_the_median_and_in_the_tail() {
        let faults =
            Faults { error_rate: 0.01, stall_rate: 0.002, stall: Duration::from_secs(1), ..Faults::s3() };
        let store: Store = Arc::new(FaultyStore::new(Arc::new(InMemory::new()), 1, faults));
        let (mut ordinary, mut urgent) = (Vec::new(), Vec::new());
        for nth in 0..2_000 {
            let started = tokio::time::Instant::now();
            put_immutable(&store, &format!("a{nth}").into(), "x".into()).await.unwrap();
            let between = started.elapsed().as_millis();
            put_urgently(&store, &format!("b{nth}").into(), "x".into()).await.unwrap();
            ordinary.push(between);
            urgent.push(started.elapsed().as_millis() - between);
        }
        let [ordinary, urgent] = [ordinary, urgent].map(|mut waits| {
            waits.sort_unstable();
            (waits[1_000], waits[1_980])
        });
        println!("p50 and p99: {ordinary:?} ms, and {urgent:?} if urgent");
        assert!(urgent.0 < ordinary.0 && 4 * urgent.1 < 3 * ordinary.1);
    }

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

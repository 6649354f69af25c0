//! This crate's way to the catalog and the bucket.

use std::sync::Arc;

use bytes::Bytes;
use rayon::ThreadPoolBuilder;
use serde::{Deserialize, Serialize};
use spoor_catalog::Catalog;
use spoor_model::{Environment, ObjectId, ObjectKind, Timestamp};
use spoor_store::{Path, ReadError, Reader, object_path, put_immutable, store_time};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{ListsError, Result};

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(ListsError::damaged)
}

/// Keeps long computations off the threads that serve requests.
pub(crate) async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(ListsError::unavailable)?
}

/// For work that uses rayon. Its threads end with it, since the allocator holds what an idle thread once took.
pub(crate) async fn compute_in_parallel<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    const MOST_THREADS: usize = 8;
    compute(|| {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "lists".into());
        pool.build().map_err(ListsError::unavailable)?.install(work)
    })
    .await
}

/// A large update frees hundreds of megabytes, which the allocator of a quiet node would keep.
pub(crate) async fn give_back_memory() {
    // SAFETY: it has no preconditions, and any thread may call it.
    let _ = tokio::task::spawn_blocking(|| unsafe { mimalloc::sys::mi_collect(true) }).await;
}

#[derive(Clone)]
pub(crate) struct Blobs {
    pub catalog: Catalog,
    pub environment: Environment,
    /// The earliest that it can be now by the store's clock, if that is known.
    pub store_clock: Arc<dyn Fn() -> Option<Timestamp> + Send + Sync>,
    pub reader: Reader,
    /// A large table is sorted in memory, so one is written at a time.
    pub table_writers: Arc<Semaphore>,
}

impl Blobs {
    /// A machine whose clock is set to next year must not empty a list.
    pub async fn now(&self) -> Result<Timestamp> {
        Ok(self
            .environment
            .now()
            .min(store_time(self.reader.store()).await.map_err(ListsError::unavailable)?))
    }

    /// For an update. Nor may one whose clock is behind date entries so that they have expired when they are added.
    pub async fn date(&self) -> Result<Timestamp> {
        let (own, of_store) = (self.environment.now(), (self.store_clock)());
        let latest = store_time(self.reader.store()).await.map_err(ListsError::unavailable)?;
        Ok(of_store.map_or(own, |it| it.max(own)).min(latest))
    }

    pub fn new_id(&self) -> ObjectId {
        ObjectId::new(&self.environment, self.catalog.latest().seq())
    }

    pub async fn write(&self, bytes: Vec<u8>) -> Result<ObjectId> {
        let id = self.new_id();
        self.write_as(id, bytes).await.map(|()| id)
    }

    pub async fn write_as(&self, id: ObjectId, mut bytes: Vec<u8>) -> Result<()> {
        let path = path_of(id);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let written = put_immutable(self.reader.store(), &path, bytes.into()).await;
        written.map_err(|error| ListsError::Unavailable(format!("cannot write {path}: {error}")))
    }

    pub async fn read(&self, id: ObjectId) -> Result<Bytes> {
        let path = path_of(id);
        let bytes = self.reader.whole(&path).await.map_err(|error| read_error(&path, error))?;
        let body =
            sound_body(&bytes).ok_or_else(|| ListsError::Damaged(format!("{path} fails its checksum")))?;
        Ok(bytes.slice_ref(body))
    }
}

pub(crate) fn path_of(blob: ObjectId) -> Path {
    object_path(&blob.key(ObjectKind::Blob))
}

pub(crate) fn read_error(path: &Path, error: ReadError) -> ListsError {
    match error {
        ReadError::Missing => ListsError::Damaged(format!("{path} is missing")),
        error => ListsError::Unavailable(format!("cannot read {path}: {error}")),
    }
}

/// Each blob ends with a checksum of the rest.
pub(crate) fn sound_body(blob: &[u8]) -> Option<&[u8]> {
    blob.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum).map(|(body, _)| body)
}

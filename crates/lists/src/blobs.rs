//! This crate's way to the catalog and the bucket.

use bytes::Bytes;
use rayon::ThreadPoolBuilder;
use serde::{Deserialize, Serialize};
use spoor_catalog::Catalog;
use spoor_model::{Environment, ObjectId, ObjectKind};
use spoor_store::{ReadError, Reader, object_path, put_immutable};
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
    pub reader: Reader,
}

impl Blobs {
    pub async fn write(&self, mut bytes: Vec<u8>) -> Result<ObjectId> {
        let id = ObjectId::new(&self.environment, self.catalog.latest().seq());
        let path = object_path(&id.key(ObjectKind::Blob));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let written = put_immutable(self.reader.store(), &path, bytes.into()).await;
        written.map(|()| id).map_err(|error| ListsError::Unavailable(format!("cannot write {path}: {error}")))
    }

    pub async fn read(&self, id: ObjectId) -> Result<Bytes> {
        let path = object_path(&id.key(ObjectKind::Blob));
        let bytes = self.reader.whole(&path).await.map_err(|error| match error {
            ReadError::Missing => ListsError::Damaged(format!("{path} is missing")),
            error => ListsError::Unavailable(format!("cannot read {path}: {error}")),
        })?;
        let body =
            sound_body(&bytes).ok_or_else(|| ListsError::Damaged(format!("{path} fails its checksum")))?;
        Ok(bytes.slice_ref(body))
    }
}

/// Each blob ends with a checksum of the rest.
pub(crate) fn sound_body(blob: &[u8]) -> Option<&[u8]> {
    blob.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum).map(|(body, _)| body)
}

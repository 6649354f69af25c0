//! A bucket in memory whose ETags are the MD5s of its objects, as S3's usually are. Those of `InMemory` are no hashes, as under KMS.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use md5::{Digest, Md5};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::sync::Mutex;

use super::versioned::unsupported;

#[derive(Clone, Debug, Default)]
pub struct HashedStore {
    objects: Arc<InMemory>,
    /// By the ETags that `objects` gives.
    hashes: Arc<Mutex<HashMap<Option<String>, String>>>,
    only_etag: Option<&'static str>,
}

impl HashedStore {
    /// All its objects have one ETag, as Azure's blobs can that are written in one instant.
    pub fn of_simultaneous_blobs() -> Self {
        Self { only_etag: Some("0x8DF1C2B3A4D5E60"), ..Self::default() }
    }

    async fn hashed(self, meta: ObjectMeta) -> Result<ObjectMeta> {
        Ok(ObjectMeta { e_tag: self.hashes.lock().await.get(&meta.e_tag).cloned(), ..meta })
    }
}

impl fmt::Display for HashedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("hashed memory")
    }
}

#[async_trait]
impl ObjectStore for HashedStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let hash = hex::encode(Md5::digest(Bytes::from(payload.clone())));
        let hash = format!("\"{}\"", self.only_etag.unwrap_or(&hash));
        let mut hashes = self.hashes.lock().await;
        let receipt = self.objects.put_opts(location, payload, options).await?;
        hashes.insert(receipt.e_tag.clone(), hash.clone());
        Ok(PutResult { e_tag: Some(hash), ..receipt })
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported())
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let meta = self.objects.get_opts(location, GetOptions::new()).await?.meta;
        let hashed = self.clone().hashed(meta.clone()).await?;
        options.check_preconditions(&hashed)?;
        let same = GetOptions::new().with_range(options.range).with_if_match(meta.e_tag);
        Ok(GetResult { meta: hashed, ..self.objects.get_opts(location, same).await? })
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let store = self.clone();
        self.objects.list(prefix).and_then(move |meta| store.clone().hashed(meta)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let listed = self.objects.list_with_delimiter(prefix).await?;
        let objects =
            stream::iter(listed.objects).then(|meta| self.clone().hashed(meta)).try_collect().await?;
        Ok(ListResult { objects, ..listed })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported())
    }
}

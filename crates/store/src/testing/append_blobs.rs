//! A container in memory whose objects are append blobs, as in Azure at its least helpful: all have one creation time.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use spoor_model::Tag;
use tokio::sync::Mutex;

/// A write that starts with all of a blob's bytes is an append. Any other makes the blob anew.
#[derive(Debug, Default)]
pub struct AppendBlobs {
    has_version_ids: bool,
    current: InMemory,
    /// Each blob's bytes, and the ETag that it was made with, which serves as its version ID.
    written: Mutex<HashMap<Path, (Bytes, Option<String>)>>,
}

impl AppendBlobs {
    /// Old versions cannot be read even if they have IDs.
    pub fn new(has_version_ids: bool) -> Arc<Self> {
        Arc::new(Self { has_version_ids, ..Self::default() })
    }
}

fn tag_of(meta: &ObjectMeta) -> Tag {
    Tag::AppendBlob { etag: meta.e_tag.as_deref().unwrap_or_default().into(), created: 0, size: meta.size }
}

fn tagged(meta: ObjectMeta) -> ObjectMeta {
    ObjectMeta { e_tag: Some(tag_of(&meta).text().into()), ..meta }
}

fn unsupported() -> Error {
    Error::NotSupported { source: "only a plain write makes an append blob".into() }
}

impl fmt::Display for AppendBlobs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("append blobs in memory")
    }
}

#[async_trait]
impl ObjectStore for AppendBlobs {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let (mut written, bytes) = (self.written.lock().await, Bytes::from(payload.clone()));
        let receipt = self.current.put_opts(location, payload, options).await?;
        let grown = written.remove(location).filter(|(old, _)| bytes.starts_with(old));
        written.insert(location.clone(), (bytes, grown.map_or(receipt.e_tag.clone(), |(_, id)| id)));
        Ok(receipt)
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported())
    }

    async fn get_opts(&self, location: &Path, mut options: GetOptions) -> Result<GetResult> {
        let (written, path) = (self.written.lock().await, location.to_string());
        if options.version.is_some() {
            return Err(Error::NotFound { path, source: "no such version".into() });
        }
        let (expected, is_range) = (options.if_match.take().map(Tag::from), options.range.is_some());
        let reply = self.current.get_opts(location, options).await?;
        crate::azure::require_version(location, expected, &tag_of(&reply.meta), is_range)?;
        let version = written[location].1.clone().filter(|_| self.has_version_ids);
        Ok(GetResult { meta: tagged(ObjectMeta { version, ..reply.meta }), ..reply })
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.current.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.current.list(prefix).map_ok(tagged).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let listed = self.current.list_with_delimiter(prefix).await?;
        Ok(ListResult { objects: listed.objects.into_iter().map(tagged).collect(), ..listed })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported())
    }
}

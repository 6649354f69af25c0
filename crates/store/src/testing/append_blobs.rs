//! A container in memory whose objects are append blobs, as in Azure at its least helpful: all have one creation time.

use std::fmt;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use spoor_model::Tag;

/// Any write that makes a blob longer looks like an append.
#[derive(Debug, Default)]
pub struct AppendBlobs {
    current: InMemory,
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
        self.current.put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported())
    }

    async fn get_opts(&self, location: &Path, mut options: GetOptions) -> Result<GetResult> {
        let (expected, is_range) = (options.if_match.take().map(Tag::from), options.range.is_some());
        let reply = self.current.get_opts(location, options).await?;
        crate::azure::require_version(location, expected, &tag_of(&reply.meta), is_range)?;
        Ok(GetResult { meta: tagged(reply.meta), ..reply })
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

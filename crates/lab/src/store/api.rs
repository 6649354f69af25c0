//! The S3 operations. Every bucket exists, and requests for an object arrive only at its owner.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::*;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tempfile::TempPath;

use super::disk::{Disk, Wait, read_chunk};
use super::listing::{Query, position_after, siblings, spell_in_listing};
use super::object::{ColdClass, Meta};
use super::request::{decode, key_of};
use super::shards::Shards;

const SMALLEST_PART: u64 = 5 << 20;
const MOST_KEYS: usize = 1_000;

type Reply<T> = S3Result<S3Response<T>>;
type Parts = BTreeMap<i32, (Arc<TempPath>, Meta)>;

pub struct Api {
    shards: Arc<Shards>,
    uploads: Mutex<HashMap<String, Parts>>,
}

impl Api {
    pub fn new(shards: Arc<Shards>) -> Api {
        Api { shards, uploads: Mutex::default() }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> io::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let disk = self.shards.disk.clone();
        tokio::task::spawn_blocking(move || work(&disk)).await.map_err(internal)?.map_err(internal)
    }

    async fn write(
        &self,
        name: String,
        chunks: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        parts: usize,
        class: Option<StorageClass>,
        conditions: Conditions,
    ) -> S3Result<Meta> {
        let class = match class.as_ref().map(StorageClass::as_str) {
            None | Some("STANDARD") => None,
            Some(name) => Some(ColdClass::named(name).ok_or_else(|| s3_error!(InvalidStorageClass))?),
        };
        self.on_disk(move |disk| {
            disk.write(&name, chunks, parts, class, |current| conditions.check_write(current))
        })
        .await?
    }
}

#[derive(Default)]
struct Conditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
}

impl Conditions {
    fn check_read(&self, meta: Meta) -> S3Result<()> {
        if self.if_match.as_ref().is_some_and(|condition| !holds(condition, meta)) {
            Err(s3_error!(PreconditionFailed))
        } else if self.if_none_match.as_ref().is_some_and(|condition| holds(condition, meta)) {
            Err(s3_error!(NotModified))
        } else {
            Ok(())
        }
    }

    fn check_write(&self, current: Option<Meta>) -> S3Result<()> {
        match current {
            Some(meta) => self.check_read(meta).map_err(|_| s3_error!(PreconditionFailed)),
            None if self.if_match.is_some() => Err(s3_error!(NoSuchKey)),
            None => Ok(()),
        }
    }
}

fn holds(condition: &ETagCondition, meta: Meta) -> bool {
    condition.as_etag().is_none_or(|etag| etag.value() == meta.etag())
}

fn etag(meta: Meta) -> Option<ETag> {
    Some(ETag::Strong(meta.etag()))
}

fn class(meta: Meta) -> Option<StorageClass> {
    meta.class.map(|ColdClass(name)| StorageClass::from_static(name))
}

/// In whole seconds, as on S3.
fn modified(meta: Meta) -> Option<Timestamp> {
    let fraction = meta.modified.duration_since(std::time::UNIX_EPOCH).ok()?.subsec_nanos();
    Some((meta.modified - std::time::Duration::from_nanos(fraction.into())).into())
}

fn internal(error: impl std::fmt::Display) -> S3Error {
    s3_error!(InternalError, "{error}")
}

async fn chunks_of(body: Option<StreamingBlob>) -> S3Result<impl Iterator<Item = io::Result<Bytes>>> {
    let chunks: Vec<Bytes> = futures::stream::iter(body).flatten().try_collect().await.map_err(internal)?;
    Ok(chunks.into_iter().map(Ok))
}

/// Reads the first chunk along with opening the file, which for most reads is all there is.
fn get(disk: &Disk, input: &GetObjectInput, wait: Wait) -> io::Result<S3Result<GetObjectOutput>> {
    let Some((meta, file)) = disk.read(&format!("{}/{}", input.bucket, input.key), wait)? else {
        return Ok(Err(s3_error!(NoSuchKey)));
    };
    let conditions =
        Conditions { if_match: input.if_match.clone(), if_none_match: input.if_none_match.clone() };
    let span = || Ok(input.range.map_or(Ok(0..meta.size), |range| range.check(meta.size))?);
    let span = match conditions.check_read(meta).and_then(|()| span()) {
        Ok(span) => span,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let mut rest = span.clone();
    let first = read_chunk(&file, &mut rest, wait)?;
    let later = futures::stream::try_unfold((file, rest), |(file, mut rest)| async move {
        if rest.is_empty() {
            return Ok(None);
        }
        if let Ok(chunk) = read_chunk(&file, &mut rest, Wait::Never) {
            return Ok(Some((chunk, (file, rest))));
        }
        let next =
            move || read_chunk(&file, &mut rest, Wait::Allowed).map(|chunk| Some((chunk, (file, rest))));
        tokio::task::spawn_blocking(next).await?
    });
    Ok(Ok(GetObjectOutput {
        body: Some(StreamingBlob::wrap(futures::stream::iter([Ok(first)]).chain(later))),
        content_length: Some((span.end - span.start) as i64),
        content_range: input.range.map(|_| format!("bytes {}-{}/{}", span.start, span.end - 1, meta.size)),
        storage_class: class(meta),
        e_tag: etag(meta),
        last_modified: modified(meta),
        ..Default::default()
    }))
}

impl Api {
    /// As MinIO does, it counts keys before the start against the page, and ends the listing if they leave less than a page.
    async fn room_beside_siblings(&self, query: &Query) -> anyhow::Result<Option<usize>> {
        let mut room = query.limit + query.limit / 16;
        for siblings in siblings(query) {
            room = room.saturating_sub(self.shards.list(siblings).await?.entries.len());
        }
        Ok((room < query.limit).then_some(room))
    }
}

#[async_trait::async_trait]
impl S3 for Api {
    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        // Handing a read to another thread costs more than a cached read itself.
        let output = match get(&self.shards.disk, &request.input, Wait::Never) {
            Ok(output) => output,
            Err(_) => self.on_disk(move |disk| get(disk, &request.input, Wait::Allowed)).await?,
        };
        output.map(S3Response::new)
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, if_match, if_none_match, .. } = request.input;
        let meta = self.shards.disk.meta(&format!("{bucket}/{key}")).ok_or_else(|| s3_error!(NoSuchKey))?;
        Conditions { if_match, if_none_match }.check_read(meta)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(meta.size as i64),
            storage_class: class(meta),
            e_tag: etag(meta),
            last_modified: modified(meta),
            ..Default::default()
        }))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let PutObjectInput { bucket, key, body, if_match, if_none_match, storage_class, .. } = request.input;
        let conditions = Conditions { if_match, if_none_match };
        let meta = self
            .write(format!("{bucket}/{key}"), chunks_of(body).await?, 0, storage_class, conditions)
            .await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: etag(meta), ..Default::default() }))
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let input = request.input;
        let CopySource::Bucket { bucket, key, .. } = &input.copy_source else {
            return Err(s3_error!(NotImplemented));
        };
        let read = hyper::Request::get(format!("/{bucket}/{}", utf8_percent_encode(key, NON_ALPHANUMERIC)));
        let source = self
            .shards
            .forward(key, Default::default(), read.body(Bytes::new()).map_err(internal)?)
            .await
            .map_err(internal)?;
        match source.status().as_u16() {
            200 => {}
            404 => return Err(s3_error!(NoSuchKey)),
            status => return Err(internal(status)),
        }
        let bytes = BodyExt::collect(source.into_body()).await.map_err(internal)?.to_bytes();
        let name = format!("{}/{}", input.bucket, input.key);
        let meta = self
            .write(name, std::iter::once(Ok(bytes)), 0, input.storage_class, Conditions::default())
            .await?;
        let result =
            CopyObjectResult { e_tag: etag(meta), last_modified: modified(meta), ..Default::default() };
        Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }))
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Reply<DeleteObjectOutput> {
        let name = format!("{}/{}", request.input.bucket, request.input.key);
        self.shards.delete(std::iter::once(name)).await.map_err(internal)?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MOST_KEYS {
            return Err(s3_error!(MalformedXML, "more than {MOST_KEYS} keys"));
        }
        let keys: Vec<String> = delete.objects.into_iter().map(|object| object.key).collect();
        self.shards.delete(keys.iter().map(|key| format!("{bucket}/{key}"))).await.map_err(internal)?;
        let deleted = keys.into_iter().map(|key| DeletedObject { key: Some(key), ..Default::default() });
        Ok(S3Response::new(DeleteObjectsOutput { deleted: Some(deleted.collect()), ..Default::default() }))
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        let named = |key: &Option<String>| format!("{}/{}", input.bucket, key.as_deref().unwrap_or(""));
        let mut query = Query {
            prefix: named(&input.prefix),
            delimiter: input.delimiter.clone().filter(|delimiter| !delimiter.is_empty()),
            after: input.continuation_token.as_deref().map_or_else(|| named(&input.start_after), decode),
            limit: input.max_keys.map_or(MOST_KEYS, |keys| MOST_KEYS.min(keys.max(0) as usize)),
        };
        let room = match input.continuation_token {
            None => self.room_beside_siblings(&query).await.map_err(internal)?,
            Some(_) => None,
        };
        query.limit = room.unwrap_or(query.limit);
        let mut page = self.shards.list(query).await.map_err(internal)?;
        page.more &= room.is_none();
        let next = page
            .entries
            .last_key_value()
            .filter(|_| page.more)
            .map(|(name, meta)| position_after(name, meta));
        let (mut objects, mut folders) = (Vec::new(), Vec::new());
        for (name, meta) in &page.entries {
            let key = Some(spell_in_listing(key_of(name), input.encoding_type.is_some()));
            match *meta {
                None => folders.push(CommonPrefix { prefix: key }),
                Some(meta) => objects.push(Object {
                    key,
                    size: Some(meta.size as i64),
                    e_tag: etag(meta),
                    last_modified: modified(meta),
                    ..Default::default()
                }),
            }
        }
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix.map(|prefix| spell_in_listing(&prefix, input.encoding_type.is_some())),
            encoding_type: input.encoding_type,
            key_count: Some(page.entries.len() as i32),
            is_truncated: Some(next.is_some()),
            next_continuation_token: next
                .map(|next| utf8_percent_encode(&next, NON_ALPHANUMERIC).to_string()),
            contents: Some(objects),
            common_prefixes: Some(folders),
            ..Default::default()
        }))
    }

    async fn create_bucket(&self, _: S3Request<CreateBucketInput>) -> Reply<CreateBucketOutput> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let id = format!("{:032x}", rand::random::<u128>());
        self.uploads.lock().insert(id.clone(), Parts::new());
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(request.input.bucket),
            key: Some(request.input.key),
            upload_id: Some(id),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let UploadPartInput { body, upload_id, part_number, .. } = request.input;
        let chunks = chunks_of(body).await?;
        let (file, meta) = self.on_disk(|disk| disk.stage(chunks)).await?;
        let mut uploads = self.uploads.lock();
        let parts = uploads.get_mut(&upload_id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        parts.insert(part_number, (Arc::new(file.into_temp_path()), meta));
        Ok(S3Response::new(UploadPartOutput { e_tag: etag(meta), ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let CompleteMultipartUploadInput {
            bucket,
            key,
            upload_id,
            multipart_upload,
            if_match,
            if_none_match,
            ..
        } = request.input;
        let uploaded = self.uploads.lock().get(&upload_id).cloned().ok_or_else(|| s3_error!(NoSuchUpload))?;
        let mut chosen: Vec<(Arc<TempPath>, Meta)> = Vec::new();
        for part in multipart_upload.and_then(|upload| upload.parts).unwrap_or_default() {
            if chosen.last().is_some_and(|(_, meta)| meta.size < SMALLEST_PART) {
                return Err(s3_error!(EntityTooSmall));
            }
            let found = part.part_number.and_then(|number| uploaded.get(&number));
            let same = found.filter(|(_, meta)| part.e_tag.is_some_and(|etag| etag.value() == meta.etag()));
            chosen.push(same.ok_or_else(|| s3_error!(InvalidPart))?.clone());
        }
        let parts = chosen.len();
        let chunks = chosen.into_iter().map(|(path, _)| std::fs::read(&*path).map(Bytes::from));
        let meta = self
            .write(format!("{bucket}/{key}"), chunks, parts, None, Conditions { if_match, if_none_match })
            .await?;
        self.uploads.lock().remove(&upload_id);
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            e_tag: etag(meta),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        self.uploads.lock().remove(&request.input.upload_id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}

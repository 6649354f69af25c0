//! A container as a store. The library reads and writes its blobs. This adds the versions of append blobs, and makes
//! the listings and deletions, whose requests the library would not let any name through.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http::Method;
use object_store::azure::{MicrosoftAzure, MicrosoftAzureBuilder};
use object_store::client::{HttpClient, HttpRequestBody, HttpResponse};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use spoor_model::{Access, Tag};

use super::listing::{read_block_sizes, read_page};
use super::protocol::{Md5, check_api_version, tag_of};
use super::tiers::Tiers;
use crate::s3::{RESERVED, RESERVED_IN_PATHS, no_retries, respell};
use crate::{Cloud, Location, OpenError, Provider, ReadError, Refusal, object_key};

const STORE: &str = "Azure";
/// As on S3. Azure would give 5,000, of which discovery uses a fifth.
const PAGE_BLOBS: &str = "1000";
const DELETIONS_AT_ONCE: usize = 32;

#[derive(Clone, Debug)]
pub(crate) struct Container {
    name: String,
    blobs: Arc<MicrosoftAzure>,
    client: HttpClient,
}

impl Cloud {
    /// It makes no request.
    pub(crate) fn container(self: &Arc<Self>, name: &str, access: &Access) -> Result<Container, OpenError> {
        let account = self.azure_account(access)?;
        self.azure_identity(&account)?;
        let service = self.service(Provider::Azure, name, access, true)?;
        let blobs = MicrosoftAzureBuilder::new()
            // Where the library thinks that it sends to, and says so in its errors.
            .with_endpoint(format!("az://{}", account.name))
            .with_account(account.name)
            .with_container_name(name)
            .with_bearer_token_authorization("unused")
            .with_skip_signature(true)
            .with_retry(no_retries())
            .with_http_connector(service.clone())
            .build()?;
        Ok(Container { name: name.to_owned(), blobs: blobs.into(), client: HttpClient::new(service) })
    }

    /// The sizes of the blocks that were committed as this version of a blob. One that was written whole has none.
    pub async fn block_sizes(
        self: &Arc<Self>,
        (url, access): (&str, &Access),
        key: &str,
        tag: &Tag,
    ) -> Result<Vec<u64>, ReadError> {
        let Ok(Location::Bucket { provider: Provider::Azure, bucket, prefix }) = Location::parse(url) else {
            return Ok(Vec::new());
        };
        let container =
            self.container(&bucket, access).map_err(|it| ReadError::Unavailable(it.to_string()))?;
        let path = if prefix.is_empty() { key.to_owned() } else { format!("{prefix}/{key}") };
        let target = format!("/{}?comp=blocklist&blocklisttype=committed", respell(&path, RESERVED_IN_PATHS));
        let reply = container.send(Method::GET, &target).await?;
        if reply
            .headers()
            .get("etag")
            .and_then(|it| it.to_str().ok())
            .is_none_or(|it| tag_of(it, 0, None) != *tag)
        {
            return Err(ReadError::Changed);
        }
        Ok(read_block_sizes(&reply.into_body().bytes().await.map_err(failed)?).map_err(Error::from)?)
    }
}

pub(super) fn failed(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: STORE, source: error.into() }
}

/// Each append changes a blob's ETag, so one that is written all the time could never be read on that condition.
/// A range of one version is therefore also served from the blob that it has grown into.
pub(crate) fn require_version(
    location: &Path,
    expected: Option<Tag>,
    tag: &Tag,
    is_range: bool,
) -> Result<()> {
    if expected.is_some_and(|expected| expected != *tag && !(is_range && expected.has_grown_to(tag))) {
        return Err(Error::Precondition {
            path: location.to_string(),
            source: "it is another version".into(),
        });
    }
    Ok(())
}

impl Container {
    /// `folder` is empty, or ends in a slash.
    pub fn tiers(self, folder: String) -> Tiers {
        Tiers { client: self.client, folder: format!("/{}/{folder}", self.name) }
    }

    /// `target` follows the container's name.
    async fn send(&self, method: Method, target: &str) -> Result<HttpResponse> {
        let request = http::Request::builder().method(method).uri(format!("/{}{target}", self.name));
        self.client
            .execute(request.body(HttpRequestBody::empty()).map_err(Refusal::lasting)?)
            .await
            .map_err(failed)
    }

    fn pages(
        &self,
        folder: Option<&Path>,
        after: String,
        delimiter: &'static str,
    ) -> impl Stream<Item = Result<ListResult>> + use<> {
        let folder = folder.map(object_key).filter(|it| !it.is_empty());
        let (container, prefix) = (self.clone(), folder.map(|it| it + "/").unwrap_or_default());
        stream::try_unfold(Some(String::new()), move |marker| {
            let (container, prefix, after) = (container.clone(), prefix.clone(), after.clone());
            async move {
                let Some(marker) = marker else { return Ok(None) };
                let start = if marker.is_empty() { ("startFrom", &*after) } else { ("marker", &*marker) };
                let options =
                    [("prefix", &*prefix), ("delimiter", delimiter), ("maxresults", PAGE_BLOBS), start];
                let mut target = String::from("?restype=container&comp=list");
                for (name, value) in options.into_iter().filter(|(_, value)| !value.is_empty()) {
                    target += &format!("&{name}={}", respell(value, RESERVED));
                }
                let reply = container.send(Method::GET, &target).await?;
                check_api_version(&reply)?;
                Ok(Some(read_page(&reply.into_body().bytes().await.map_err(failed)?, &after)?))
            }
        })
    }

    fn blobs_above(&self, folder: Option<&Path>, after: String) -> BoxStream<'static, Result<ObjectMeta>> {
        let blobs = |page: ListResult| stream::iter(page.objects).map(Ok);
        self.pages(folder, after, "").map_ok(blobs).try_flatten().boxed()
    }
}

impl fmt::Display for Container {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "az://{}", self.name)
    }
}

#[async_trait]
impl ObjectStore for Container {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.blobs.put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.blobs.put_multipart_opts(to, options).await
    }

    async fn get_opts(&self, location: &Path, mut options: GetOptions) -> Result<GetResult> {
        let is_append_blob = |tag: &mut String| Tag::from(tag.as_str()).is_of_append_blob();
        let (expected, is_range, is_head) =
            (options.if_match.take_if(is_append_blob).map(Tag::from), options.range.is_some(), options.head);
        let mut reply = self.blobs.get_opts(location, options).await?;
        let etag = reply.meta.e_tag.take().unwrap_or_default();
        let tag = tag_of(&etag, reply.meta.size, reply.extensions.get().copied());
        require_version(location, expected, &tag, is_range)?;
        reply.meta.e_tag = Some(tag.text().into());
        if is_head {
            reply.meta.version = reply.extensions.get().and_then(Md5::as_id);
        }
        Ok(reply)
    }

    /// One by one, which costs nothing more. A batch would need a signature for each blob inside its body.
    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let container = self.clone();
        let delete = move |path: Result<Path>| {
            let container = container.clone();
            async move {
                let path = path?;
                let target = format!("/{}", respell(&object_key(&path), RESERVED_IN_PATHS));
                container.send(Method::DELETE, &target).await.map(|_| path)
            }
        };
        locations.map(delete).buffered(DELETIONS_AT_ONCE).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.blobs_above(prefix, String::new())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.blobs_above(prefix, object_key(offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let parts =
            self.pages(prefix, String::new(), "/").map_ok(|page| (page.common_prefixes, page.objects));
        let (folders, blobs): (Vec<_>, Vec<_>) = parts.try_collect().await?;
        Ok(ListResult {
            common_prefixes: folders.concat(),
            objects: blobs.concat(),
            extensions: Default::default(),
        })
    }

    /// The library would name the original by a URL that leads nowhere.
    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "blobs are copied by reading and writing them".into() })
    }
}

//! Reads of a range from S3 that go straight to the [`Service`], which signs them and judges refusals as for any other.
//!
//! A hunt makes two for each line. The library would spend more on building each one's URL, and on parsing dates
//! and attributes that no reader wants, than the kernel does on sending it. Only a reply that is not plainly the
//! range takes the service's usual way. journal/line-cost.md has what that saves.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{IF_MATCH, RANGE};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use object_store::path::Path;
use object_store::{ClientOptions, Error, GetOptions, GetRange, GetResult};
use percent_encoding::utf8_percent_encode;
use spoor_model::{Tag, VersionId};

use super::Refusal;
use super::marks::{RESERVED_IN_PATHS, respell};
use super::pool::Lease;
use super::pools::Pools;
use super::service::{CHARGED_CLASSES, Cold, Service, Unjudged};
use crate::keys::unmark;
use crate::object_path;
use crate::queue::Rank;

#[derive(Debug)]
pub(crate) struct Ranges {
    service: Service,
    /// As a URL's path spells it, with a slash at each end.
    prefix: String,
    /// The same with the marks that the service takes out.
    marked_prefix: String,
}

/// The head of a reply to a read, and the way to its body.
#[derive(Default)]
pub(crate) struct Reply {
    pub promised_bytes: u64,
    pub etag: Tag,
    pub id: Option<VersionId>,
    /// Its storage class charges for each byte.
    pub is_cold: bool,
    body: Option<Payload>,
}

enum Payload {
    Leased(Lease),
    Other(BoxFuture<'static, Result<Bytes, Error>>),
}

impl Reply {
    /// Without its body. None unless the headers say that it is of this range, or of as much as the object has of it.
    fn of_range<'a>(range: &Range<u64>, header: impl Fn(&'static str) -> Option<&'a str>) -> Option<Self> {
        let (sent, size) = range_and_size(header("content-range")?)?;
        (!sent.is_empty() && sent == (range.start..range.end.min(size))).then(|| Self {
            promised_bytes: sent.end - sent.start,
            etag: header("etag").unwrap_or_default().into(),
            id: header("x-amz-version-id").map(|id| VersionId(id.into())),
            is_cold: header("x-amz-storage-class").is_some_and(|class| CHARGED_CLASSES.contains(&class)),
            body: None,
        })
    }

    pub async fn bytes(&mut self) -> Result<Bytes, Error> {
        match self.body.take() {
            None => Ok(Bytes::new()),
            Some(Payload::Leased(body)) => body.bytes().await.map_err(broken_off),
            Some(Payload::Other(body)) => body.await,
        }
    }
}

impl From<GetResult> for Reply {
    fn from(mut result: GetResult) -> Self {
        Self {
            promised_bytes: result.range.end - result.range.start,
            etag: result.meta.e_tag.take().unwrap_or_default().into(),
            id: result.meta.version.take().map(|id| VersionId(id.into())),
            is_cold: result.extensions.get::<Cold>().is_some(),
            body: Some(Payload::Other(result.bytes().boxed())),
        }
    }
}

fn broken_off(error: HttpError) -> Error {
    Error::Generic { store: "S3", source: error.into() }
}

/// Gives the library the same service, and so keeps the [`Ranges`] for as long as its store lives.
#[derive(Clone, Debug)]
pub(super) struct Connector(pub Arc<Ranges>);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.0.service.call(request).await
    }
}

impl Ranges {
    pub(super) fn new(service: Service, prefix: &str) -> Arc<Self> {
        let [prefix, marked_prefix] = [prefix, object_path(prefix).as_ref()].map(|prefix| match prefix {
            "" => "/".into(),
            prefix => format!("/{}/", respell(prefix, RESERVED_IN_PATHS)),
        });
        Arc::new(Self { service, prefix, marked_prefix })
    }

    pub fn share(&self, pools: &Arc<Pools>) {
        self.service.shared_pools.get_or_init(|| pools.clone());
    }

    /// Reads are then late for want of one, and a hedge would only lengthen the queue.
    pub fn lacks_connections(&self) -> bool {
        self.service.lacks_connections()
    }

    /// The range, if a reader asks for nothing that only the library knows.
    pub fn plain_range(path: &Path, options: &GetOptions) -> Option<Range<u64>> {
        match options {
            GetOptions {
                range: Some(GetRange::Bounded(range)),
                version: None,
                if_none_match: None,
                if_modified_since: None,
                if_unmodified_since: None,
                head: false,
                ..
            } if !range.is_empty() && !path.as_ref().is_empty() => Some(range.clone()),
            _ => None,
        }
    }

    /// Sent once. The reply is empty if the range starts past the end.
    pub async fn get(
        &self,
        path: &Path,
        range: Range<u64>,
        if_match: Option<&str>,
        rank: Rank,
    ) -> Result<Reply, Error> {
        let bytes = format!("bytes={}-{}", range.start, range.end - 1);
        let mut unjudged = None;
        if if_match.is_none_or(|tag| tag.bytes().all(|byte| byte.is_ascii_graphic())) {
            let target = |target: &mut String| append_path(target, &self.prefix, &unmark(path.as_ref()));
            let headers = [Some(("range", &*bytes)), if_match.map(|tag| ("if-match", tag))];
            unjudged = self.service.get_directly(target, headers, rank).await?;
        }
        if let Some(Unjudged { head, .. }) = &unjudged
            && head.status == 206
            && head.values("etag").next().is_some()
            && let Some(reply) = Reply::of_range(&range, |name| head.text_of(name))
        {
            return Ok(Reply { body: unjudged.map(|it| Payload::Leased(it.body)), ..reply });
        }
        let mut target = String::new();
        append_path(&mut target, &self.marked_prefix, path.as_ref());
        let mut request = http::Request::get(target).header(RANGE, bytes).extension(rank);
        if let Some(tag) = if_match {
            request = request.header(IF_MATCH, tag);
        }
        let request = request.body(HttpRequestBody::empty()).map_err(Refusal::lasting)?;
        // Boxed, or every read would hold all of the service's state.
        self.get_as_usual(request, unjudged, path, range).boxed().await
    }

    async fn get_as_usual(
        &self,
        request: HttpRequest,
        first: Option<Unjudged>,
        path: &Path,
        range: Range<u64>,
    ) -> Result<Reply, Error> {
        let response = match first {
            Some(first) => self.service.judge(&request, first).await?,
            None => self.service.send(&request).await?,
        };
        let (head, body) = response.into_parts();
        let header = |name| head.headers.get(name)?.to_str().ok();
        let size = header("content-range").and_then(range_and_size).map(|(_, size)| size);
        match (head.status.as_u16(), Reply::of_range(&range, header)) {
            (206, Some(reply)) => {
                let body = body.bytes().map(|read| read.map_err(broken_off));
                Ok(Reply { body: Some(Payload::Other(body.boxed())), ..reply })
            }
            (206, None) if size.is_some_and(|size| size <= range.start) => Ok(Reply::default()),
            (416, _) => Ok(Reply::default()),
            (404, _) => Err(Error::NotFound { path: path.to_string(), source: "404".into() }),
            (412, _) => Err(Error::Precondition { path: path.to_string(), source: "412".into() }),
            (status, _) => {
                Err(Refusal::passing(format!("{status} for {path}, but not with the bytes {range:?}")).into())
            }
        }
    }
}

fn append_path(target: &mut String, prefix: &str, path: &str) {
    target.push_str(prefix);
    target.extend(utf8_percent_encode(path, RESERVED_IN_PATHS));
}

/// From `bytes 2-4/10`.
fn range_and_size(content_range: &str) -> Option<(Range<u64>, u64)> {
    let (range, size) = content_range.strip_prefix("bytes ")?.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    Some((first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?, size.parse().ok()?))
}

//! Reads of a range from S3 that go straight to the [`Service`], which signs them and judges refusals as for any other.
//!
//! A hunt makes two for each line. The library would spend more on building each one's URL, and on parsing dates
//! and attributes that no reader wants, than the kernel does on sending it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use futures::StreamExt;
use http::HeaderValue;
use http::header::{CONTENT_RANGE, ETAG, IF_MATCH, RANGE};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use object_store::path::Path;
use object_store::{ClientOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ObjectMeta};
use percent_encoding::utf8_percent_encode;

use super::Refusal;
use super::marks::{RESERVED_IN_PATHS, respell};
use super::service::Service;
use crate::object_path;
use crate::queue::Rank;

#[derive(Debug)]
pub(crate) struct Ranges {
    service: Service,
    /// As a URL's path spells it, with a slash at each end.
    prefix: String,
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
        let prefix = match prefix {
            "" => "/".into(),
            prefix => format!("/{}/", respell(object_path(prefix).as_ref(), RESERVED_IN_PATHS)),
        };
        Arc::new(Self { service, prefix })
    }

    pub fn keep_connections_ready(&self) {
        self.service.keeps_connections_ready.store(true, Relaxed);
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

    /// Sent once. The result has no location, date or attributes, and is empty if the range starts past the end.
    pub async fn get(
        &self,
        path: &Path,
        range: Range<u64>,
        if_match: Option<&str>,
        rank: Rank,
    ) -> Result<GetResult, Error> {
        let mut request = self.request(path, &range, if_match)?;
        request.extensions_mut().insert(rank);
        let (head, body) = self.service.send(&request).await?.into_parts();
        let header = |value: Option<&HeaderValue>| Some(value?.to_str().ok()?.to_owned());
        let (range, size, e_tag, version, body) =
            match (head.status.as_u16(), head.headers.get(CONTENT_RANGE).and_then(range_and_size)) {
                (206, Some((sent, size)))
                    if !sent.is_empty() && sent == (range.start..range.end.min(size)) =>
                {
                    (
                        sent,
                        size,
                        header(head.headers.get(ETAG)),
                        header(head.headers.get("x-amz-version-id")),
                        body.bytes_stream(),
                    )
                }
                (status, sent)
                    if status == 416
                        || status == 206 && sent.as_ref().is_some_and(|(_, size)| *size <= range.start) =>
                {
                    (0..0, 0, None, None, futures::stream::empty().boxed())
                }
                (404, _) => return Err(Error::NotFound { path: path.to_string(), source: "404".into() }),
                (412, _) => return Err(Error::Precondition { path: path.to_string(), source: "412".into() }),
                (status, _) => {
                    return Err(Refusal::passing(format!(
                        "{status} for {path}, but not with the bytes {range:?}"
                    ))
                    .into());
                }
            };
        let body =
            body.map(|part| part.map_err(|error| Error::Generic { store: "S3", source: error.into() }));
        Ok(GetResult {
            payload: GetResultPayload::Stream(body.boxed()),
            meta: ObjectMeta {
                location: Path::default(),
                last_modified: Default::default(),
                size,
                e_tag,
                version,
            },
            range,
            attributes: Default::default(),
            extensions: head.extensions,
        })
    }

    fn request(
        &self,
        path: &Path,
        range: &Range<u64>,
        if_match: Option<&str>,
    ) -> Result<HttpRequest, Refusal> {
        let mut target = String::with_capacity(self.prefix.len() + path.as_ref().len());
        target.push_str(&self.prefix);
        target.extend(utf8_percent_encode(path.as_ref(), RESERVED_IN_PATHS));
        let mut request =
            http::Request::get(target).header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        if let Some(tag) = if_match {
            request = request.header(IF_MATCH, tag);
        }
        request.body(HttpRequestBody::empty()).map_err(Refusal::lasting)
    }
}

/// From `bytes 2-4/10`.
fn range_and_size(content_range: &HeaderValue) -> Option<(Range<u64>, u64)> {
    let (range, size) = content_range.to_str().ok()?.strip_prefix("bytes ")?.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    Some((first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?, size.parse().ok()?))
}

//! Sends the library's requests to the bucket's region, in the source's name, and says why one was refused.

use std::borrow::Cow;
use std::fmt;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use http::header::{CONTENT_LENGTH, DATE, ETAG, HOST, IF_NONE_MATCH, RANGE, USER_AGENT};
use http::{HeaderMap, HeaderValue, Method, Uri};
use hyper_util::client::proxy::matcher::Matcher;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use object_store::{ClientOptions, RetryConfig, StaticCredentialProvider};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use quick_xml::events::Event;
use spoor_model::Access;

use super::client::AGENT;
use super::cloud::{Grants, Learnt, is_region};
use super::endpoint::origin_of;
use super::head::ReplyHead;
use super::marks::{mark_listing, unmark_target};
use super::overtake::Scouts;
use super::pool::{Lease, Pool};
use super::pools::Pools;
use super::ranges::{Connector, Ranges};
use super::refusal::{Complaint, Deed};
use super::silence::{send_unmetered, until_stalled};
use super::{AccessPoint, Cloud, Grant, Refusal, http_client};
use crate::keys::mark;
use crate::queue::Rank;
use crate::traffic::SentOnce;
use crate::{OpenError, Provider, Retry, azure, google};

/// Only a last resort: requests are timed by their progress.
const LONGEST_PROXIED: Duration = Duration::from_secs(86_400);
/// A longer request may be late because the link is slow. Uploads have hedges that allow for that.
const REPEATED_BYTES_MAX: usize = 64 << 10;
/// The host, the agent, the payer, and four for the signature.
const OWN_HEADERS: usize = 7;
const USUAL_TARGET_BYTES: usize = 256;
pub(super) const CHARGED_CLASSES: [&str; 6] =
    ["STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", "NEARLINE", "COLDLINE", "ARCHIVE"];

/// Marks a reply from a storage class that charges for each byte read.
#[derive(Clone)]
pub(crate) struct Cold;

#[derive(Clone)]
pub(crate) struct Service {
    bucket: String,
    access_point: Option<AccessPoint>,
    grants: Grants,
    learnt: Arc<Learnt>,
    retries: bool,
    requester_pays: bool,
    /// As the source or its ARN gives it.
    region: Option<String>,
    route: Arc<Mutex<Option<Arc<Route>>>>,
    /// Without them, its connections are its own.
    pub(super) shared_pools: Arc<OnceLock<Arc<Pools>>>,
}

/// The way to the bucket at an endpoint or in a region.
struct Route {
    endpoint: Option<String>,
    region: String,
    base: Uri,
    host: HeaderValue,
    /// Of every request's path.
    prefix: String,
    way: Way,
    scouts: Scouts,
}

/// A reply that has not been judged, with what its request was signed by.
pub(super) struct Unjudged {
    pub head: ReplyHead,
    pub body: Lease,
    grant: Arc<Grant>,
    route: Arc<Route>,
    signed_at: jiff::Timestamp,
}

enum Way {
    Direct(Arc<Pool>),
    Proxied(Mutex<HttpClient>),
}

impl Route {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() > REPEATED_BYTES_MAX {
            return self.send_once(&request).await;
        }
        let is_answer = |reply: &Result<HttpResponse, _>| {
            reply.as_ref().is_ok_and(|reply| !reply.status().is_server_error())
        };
        self.scouts.run(|| self.send_once(&request), is_answer, || self.close_idle_connections()).await
    }

    async fn send_once(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        match &self.way {
            Way::Direct(pool) => pool.send(request).await,
            Way::Proxied(client) => {
                let client = client.lock().clone();
                let reply = Box::pin(send_unmetered(&client, with_origin(request.clone(), &self.base)?));
                Ok(reply.await?.map(until_stalled))
            }
        }
    }

    fn unreachable(&self, error: &HttpError) -> Refusal {
        Refusal::unreachable(&self.base.to_string(), error)
    }

    fn close_idle_connections(&self) {
        match &self.way {
            Way::Direct(pool) => pool.close_idle_connections(),
            Way::Proxied(client) => *client.lock() = http_client(&self.base.to_string(), LONGEST_PROXIED),
        }
    }
}

/// For the library, since requests are sent again here.
pub(crate) fn no_retries() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

impl Cloud {
    /// Paths for it come from [`crate::object_path`], and will start with `prefix`. It makes no request.
    pub(crate) fn bucket(
        self: &Arc<Self>,
        name: &str,
        prefix: &str,
        access: &Access,
        retries: bool,
    ) -> Result<(AmazonS3, Weak<Ranges>), OpenError> {
        let ranges = Ranges::new(self.service(Provider::Aws, name, access, retries)?, prefix);
        let builder = match mark(prefix) == prefix {
            true => self.client_builder(name),
            // A batch names its keys in its body, under checksums, where marks cannot be taken out.
            false => self.client_builder(name).with_disable_bulk_delete(true),
        };
        // Only the library knows the headers with which a key of the customer's own is sent.
        let own_key =
            "aws_sse_customer_key_base64".parse().ok().and_then(|key| builder.get_config_value(&key));
        let shortcut = if own_key.is_some() { Weak::new() } else { Arc::downgrade(&ranges) };
        Ok((builder.with_http_connector(Connector(ranges)).build()?, shortcut))
    }

    /// It needs a connector, which addresses and signs.
    pub(super) fn client_builder(&self, name: &str) -> AmazonS3Builder {
        let nobody = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        self.builder()
            .with_bucket_name(name)
            // Where the library thinks that it sends to, and says so in its errors.
            .with_config(AmazonS3ConfigKey::S3Endpoint, format!("s3://{}", name.replace([':', '/'], "-")))
            .with_virtual_hosted_style_request(true)
            .with_s3_express(false)
            .with_credentials(Arc::new(StaticCredentialProvider::new(nobody)))
            .with_skip_signature(true)
            .with_retry(no_retries())
    }

    /// For requests that the library cannot make. Their paths start at the bucket.
    pub(super) fn client(self: &Arc<Self>, bucket: &str, access: &Access) -> Result<HttpClient, Refusal> {
        self.service(Provider::Aws, bucket, access, true).map(HttpClient::new)
    }

    /// Outside AWS, the paths that it is given start with the bucket's name.
    pub(crate) fn service(
        self: &Arc<Self>,
        provider: Provider,
        name: &str,
        access: &Access,
        retries: bool,
    ) -> Result<Service, Refusal> {
        let access_point = AccessPoint::parse(name)?;
        if let (Some(point), Some(given)) = (&access_point, &access.region)
            && point.region != *given
        {
            return Err(Refusal::lasting(format!("{name} is in {}, not in {given}", point.region)));
        }
        Ok(Service {
            bucket: name.to_owned(),
            grants: self.grants(provider, access),
            learnt: self.learnt(provider, name, access),
            retries,
            // The variable is `Access::requester_pays` for every bucket, and off by default for the same reason.
            requester_pays: access.requester_pays
                || self.is_on("AWS_REQUEST_PAYER")
                || self
                    .variable("AWS_REQUEST_PAYER")
                    .is_some_and(|payer| payer.eq_ignore_ascii_case("requester")),
            region: access_point.as_ref().map(|it| it.region.clone()).or(access.region.clone()),
            access_point,
            route: Arc::default(),
            shared_pools: Arc::default(),
        })
    }
}

impl fmt::Debug for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}", self.grants.provider.scheme(), self.bucket)
    }
}

impl HttpConnector for Service {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<SentOnce>().is_some() {
            return Ok(match *request.method() {
                Method::PUT => self.send_and_read(&request).await?,
                _ if request.headers().contains_key(IF_NONE_MATCH) => self.poll(&request).await?,
                _ => self.send(&request).await?,
            });
        }
        let judge = |refusal: &Refusal| (self.retries && refusal.kind.may_pass()).into();
        Ok(Retry::BRIEFLY.run(|| self.send_and_read(&request), judge).await?)
    }
}

fn is_listing(request: &HttpRequest) -> bool {
    request
        .uri()
        .query()
        .is_some_and(|query| query.split('&').any(|pair| matches!(pair, "list-type=2" | "comp=list")))
}

fn names_a_version(request: &HttpRequest) -> bool {
    request.uri().query().is_some_and(|query| query.starts_with("versionId="))
}

/// `what` is `uploads=` or `versions=`.
fn lists(request: &HttpRequest, what: &str) -> bool {
    request.method() == Method::GET && request.uri().query().is_some_and(|query| query.starts_with(what))
}

/// Many roles lack the permission for it.
fn is_optional(request: &HttpRequest) -> bool {
    lists(request, "uploads=") || lists(request, "versions=") || names_a_version(request)
}

/// The library takes any XML, such as a gateway's page, for a listing of nothing.
pub(super) fn holds_a_listing(body: &[u8]) -> bool {
    has_root(body, &["ListBucketResult", "ListObjectsV2Result", "EnumerationResults"])
}

/// The library takes any reply with an ETag for one, and web servers give that to their pages too.
fn is_a_receipt(body: &[u8]) -> bool {
    body.trim_ascii().is_empty()
        || has_root(body, &["CopyObjectResult", "PutObjectResult", "PutObjectResponse"])
}

pub(super) fn has_root(xml: &[u8], names: &[&str]) -> bool {
    let mut reader = quick_xml::Reader::from_reader(xml);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return names.iter().any(|name| root.local_name().as_ref() == name.as_bytes());
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// An object keeps whatever headers it was uploaded with, and the library refuses it for one that is not ASCII.
fn drop_unreadable(headers: &mut HeaderMap) {
    let unreadable = headers.iter().filter(|(_, value)| value.to_str().is_err());
    for name in Vec::from_iter(unreadable.map(|(name, _)| name.clone())) {
        headers.remove(name);
    }
}

impl Service {
    pub(super) fn lacks_connections(&self) -> bool {
        self.route.lock().as_ref().is_some_and(|it| matches!(&it.way, Way::Direct(pool) if pool.is_swamped()))
    }

    fn not_from_the_store(&self, status: http::StatusCode) -> Refusal {
        Refusal::passing(format!(
            "{} for {self:?}, but not as {} answers. Check the endpoint, and any gateway before it",
            status.as_u16(),
            self.grants.provider.store_name()
        ))
    }

    /// Every node polls the catalog's head, and may ask the index's bucket nothing else for days. So that keeps its
    /// idea of the store's clock fresh.
    async fn poll(&self, request: &HttpRequest) -> Result<HttpResponse, Refusal> {
        let asked = tokio::time::Instant::now();
        let reply = self.send(request).await?;
        if reply.status().is_success() || reply.status() == http::StatusCode::NOT_MODIFIED {
            reply.headers().get(DATE).inspect(|date| self.learnt.clock.note(date, asked));
        }
        Ok(reply)
    }

    /// A body that breaks off is then a failed try like any other.
    async fn send_and_read(&self, request: &HttpRequest) -> Result<HttpResponse, Refusal> {
        let asked = tokio::time::Instant::now();
        let (mut head, body) = self.send(request).await?.into_parts();
        let body = body.bytes().await.map_err(|error| Refusal::unreachable(&format!("{self:?}"), &error))?;
        // A copy that takes long is answered before it ends, and so can fail inside a 200.
        if request.method() == Method::PUT && head.status.is_success() && has_root(&body, &["Error"]) {
            let complaint = Complaint::read(http::StatusCode::INTERNAL_SERVER_ERROR, body.into()).await;
            return Err(complaint.refusal_with(None));
        }
        let is_foreign = || match *request.method() {
            Method::PUT => !is_a_receipt(&body),
            _ => is_listing(request) && !holds_a_listing(&body),
        };
        if head.status.is_success() && is_foreign() {
            return Err(self.not_from_the_store(head.status));
        }
        if head.status.is_success() && (is_listing(request) || request.method() == Method::HEAD) {
            head.headers.get(DATE).inspect(|date| self.learnt.clock.note(date, asked));
        }
        if head.status.is_success() && is_listing(request) {
            crate::listing::note_page();
            head.headers.remove(CONTENT_LENGTH);
            return Ok(HttpResponse::from_parts(head, mark_listing(&String::from_utf8_lossy(&body)).into()));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }

    /// Sends a GET with no query, for which it makes no maps of headers. `path` appends it as S3 wants it spelt.
    /// None if it would go through a proxy.
    pub(super) async fn get_directly(
        &self,
        path: impl FnOnce(&mut String),
        headers: [Option<(&str, &str)>; 2],
        rank: Rank,
    ) -> Result<Option<Unjudged>, Refusal> {
        let (grant, _) = self.grants.current().await.map_err(Refusal::of_the_setup)?;
        let route = self.route(&grant, &self.region(&grant)).map_err(Refusal::of_the_setup)?;
        let (Way::Direct(pool), Ok(host)) = (&route.way, route.host.to_str()) else { return Ok(None) };
        let (signed_at, body) = (grant.clock.now(), HttpRequestBody::empty());
        let head = {
            let mut target = String::with_capacity(USUAL_TARGET_BYTES);
            target.push_str(&route.prefix);
            path(&mut target);
            let payer = self.requester_pays.then_some(("x-amz-request-payer", "requester"));
            let headers = [Some(("host", host)), payer].into_iter().chain(headers).flatten();
            let mut head = grant.signed_get(&target, headers, &route.region, signed_at)?;
            head.add("user-agent", AGENT.as_bytes());
            head.finish()
        };
        let is_answer = |reply: &Result<(ReplyHead, _), _>| {
            reply.as_ref().is_ok_and(|(head, _)| !head.status.is_server_error())
        };
        let attempt = || pool.exchange(&head, &body, rank, None);
        let reply = route.scouts.run(attempt, is_answer, || pool.close_idle_connections()).await;
        let (head, body) = reply.map_err(|error| route.unreachable(&error))?;
        Ok(Some(Unjudged { head, body, grant, route, signed_at }))
    }

    /// As [`Self::send`], for a request that has had a reply.
    pub(super) async fn judge(
        &self,
        request: &HttpRequest,
        reply: Unjudged,
    ) -> Result<HttpResponse, Refusal> {
        let Unjudged { head, body, grant, route, signed_at } = reply;
        let response = body.into_reply(head).map_err(|error| route.unreachable(&error))?;
        self.send_after(request, &grant, Some((route.region.as_str().into(), signed_at, response))).await
    }

    /// What only says how things stand, such as NoSuchKey and 412, is left for the library to read.
    pub(super) async fn send(&self, request: &HttpRequest) -> Result<HttpResponse, Refusal> {
        let (grant, _) = self.grants.current().await.map_err(Refusal::of_the_setup)?;
        self.send_after(request, &grant, None).await
    }

    /// `first` is a reply, with the region and the time in its request's signature.
    async fn send_after<'a>(
        &'a self,
        request: &HttpRequest,
        grant: &'a Grant,
        mut first: Option<(Cow<'a, str>, jiff::Timestamp, HttpResponse)>,
    ) -> Result<HttpResponse, Refusal> {
        let (mut has_moved, mut has_set_clock) = (false, false);
        loop {
            let (region, signed_at, mut response) = match first.take() {
                Some(first) => first,
                None => {
                    let (region, signed_at) = (self.region(grant), grant.clock.now());
                    let response = self.exchange(request, grant, &region).await?;
                    (region, signed_at, response)
                }
            };
            let region = &*region;
            let reads_object = matches!(*request.method(), Method::GET | Method::HEAD)
                && !is_listing(request)
                && !lists(request, "uploads=")
                && !lists(request, "versions=");
            if reads_object && response.status().is_success() && !response.headers().contains_key(ETAG) {
                return Err(self.not_from_the_store(response.status()));
            }
            if matches!(response.status().as_u16(), 200..300 | 304 | 412 | 416) {
                let class = match self.grants.provider {
                    Provider::Aws => response.headers().get("x-amz-storage-class"),
                    Provider::Google => response.headers().get("x-goog-storage-class"),
                    Provider::Azure => {
                        azure::note_properties(&mut response);
                        None
                    }
                };
                if class.is_some_and(|class| CHARGED_CLASSES.iter().any(|charged| class == charged)) {
                    response.extensions_mut().insert(Cold);
                }
                drop_unreadable(response.headers_mut());
                return Ok(response);
            }
            let (head, body) = response.into_parts();
            let complaint = Complaint::read(head.status, body).await;
            if complaint.code == "BlobAlreadyExists" {
                return Ok(HttpResponse::from_parts(head, complaint.code.into()));
            }
            if head.status == 404 && !matches!(&*complaint.code, "NoSuchBucket" | "ContainerNotFound") {
                let is_missing = match *request.method() {
                    Method::HEAD => Box::pin(self.ask_with_get(request)).await? == 404,
                    _ => {
                        matches!(&*complaint.code, "NoSuchKey" | "NoSuchVersion" | "BlobNotFound")
                            && !is_listing(request)
                    }
                };
                return match is_missing {
                    true => Ok(HttpResponse::from_parts(head, complaint.code.into())),
                    false => Err(self.not_from_the_store(head.status)),
                };
            }
            if !has_set_clock && grant.clock.learn_from_refusal(&head, signed_at) {
                has_set_clock = true;
                continue;
            }
            let named = head.headers.get("x-amz-bucket-region").and_then(|region| region.to_str().ok());
            let elsewhere =
                named.or(complaint.region.as_deref()).filter(|named| *named != region && is_region(named));
            match elsewhere.filter(|_| matches!(head.status.as_u16(), 301 | 307 | 400)) {
                Some(named) if has_moved || self.region.is_some() => {
                    return Err(
                        Refusal::lasting(format!("{self:?} is in {named}, not in {region}")).of_the_setup()
                    );
                }
                Some(named) => (*self.learnt.region.lock(), has_moved) = (Some(named.to_owned()), true),
                None if request.method() == Method::HEAD && matches!(head.status.as_u16(), 300..408) => {
                    Box::pin(self.ask_with_get(request)).await?;
                    return Err(self.not_from_the_store(head.status));
                }
                None => {
                    if complaint.blames_the_token() {
                        self.grants.discard();
                    } else if complaint.may_blame_the_session() && !is_optional(request) {
                        self.grants.doubt();
                    }
                    return Err(match self.grants.provider {
                        Provider::Aws => complaint.refusal(&self.deed(request, grant)),
                        Provider::Azure => complaint
                            .refusal_with(azure::advice(&complaint.code, !request.method().is_safe())),
                        Provider::Google => complaint.refusal_with(google::advice(&complaint.code)),
                    });
                }
            }
        }
    }

    fn region<'a>(&'a self, grant: &'a Grant) -> Cow<'a, str> {
        let learnt = || self.learnt.region.lock().clone().map(Cow::from);
        self.region.as_deref().map(Cow::from).or_else(learnt).unwrap_or(grant.region.as_str().into())
    }

    /// The reply to a HEAD has no body to tell who refuses, and why.
    async fn ask_with_get(&self, head: &HttpRequest) -> Result<http::StatusCode, Refusal> {
        let mut get = head.clone();
        *get.method_mut() = Method::GET;
        get.headers_mut().insert(RANGE, HeaderValue::from_static("bytes=0-0"));
        Ok(self.send(&get).await?.status())
    }

    async fn exchange(
        &self,
        made: &HttpRequest,
        grant: &Grant,
        region: &str,
    ) -> Result<HttpResponse, Refusal> {
        let (route, mut target) =
            (self.route(grant, region).map_err(Refusal::of_the_setup)?, unmark_target(made.uri()));
        let provider = self.grants.provider;
        if provider == Provider::Aws && is_listing(made) {
            // XML cannot hold every character that a key can.
            target += "&encoding-type=url";
        }
        // A request on the bucket itself has no slash after its name.
        let target =
            if target.starts_with("/?") && !route.prefix.is_empty() { &target[1..] } else { &target };
        let mut request = HttpRequest::new(made.body().clone());
        *request.extensions_mut() = made.extensions().clone();
        *request.method_mut() = made.method().clone();
        *request.uri_mut() = [&route.prefix, target].concat().try_into().map_err(Refusal::lasting)?;
        let headers = request.headers_mut();
        headers.reserve(made.headers().len() + OWN_HEADERS);
        headers.extend(made.headers().iter().map(|(name, value)| (name.clone(), value.clone())));
        headers.insert(HOST, route.host.clone());
        headers.insert(USER_AGENT, HeaderValue::from_static(AGENT));
        if provider == Provider::Aws && self.requester_pays {
            headers.insert("x-amz-request-payer", HeaderValue::from_static("requester"));
        }
        match provider {
            Provider::Aws => grant.sign(&mut request, "s3", region).await?,
            Provider::Azure => {
                azure::sign(&mut request, grant.secret.as_ref()).map_err(Refusal::of_the_setup)?
            }
            Provider::Google => {
                google::sign(&mut request, grant.secret.as_ref()).map_err(Refusal::of_the_setup)?
            }
        }
        // The client for proxies names no length for an empty body, and Azure answers that with 411.
        if matches!(*request.method(), Method::PUT | Method::POST) {
            let length = request.body().content_length();
            request.headers_mut().insert(CONTENT_LENGTH, length.into());
        }
        route.send(request).await.map_err(|error| route.unreachable(&error))
    }

    /// The last one serves, with its connections, for as long as it leads to the same place.
    fn route(&self, grant: &Grant, region: &str) -> Result<Arc<Route>, Refusal> {
        let mut last = self.route.lock();
        if let Some(last) =
            last.as_ref().filter(|last| last.endpoint == grant.endpoint && last.region == region)
        {
            return Ok(last.clone());
        }
        let url = self.base_url(grant, region)?;
        let (origin, base) = (origin_of(&url)?, url.parse::<Uri>().map_err(Refusal::lasting)?);
        let host = origin.split_once("://").unwrap_or_default().1.try_into().map_err(Refusal::lasting)?;
        let way = match Matcher::from_env().intercept(&base) {
            Some(_) => Way::Proxied(http_client(&url, LONGEST_PROXIED).into()),
            None => Way::Direct(self.shared_pools.get().cloned().unwrap_or_default().of(&origin, &base)),
        };
        let (endpoint, prefix) = (grant.endpoint.clone(), base.path().trim_end_matches('/').to_owned());
        let (region, scouts) = (region.to_owned(), Scouts::new(self.grants.cloud.silences.clone()));
        Ok(last.insert(Arc::new(Route { endpoint, region, base, host, prefix, way, scouts })).clone())
    }

    fn base_url(&self, grant: &Grant, region: &str) -> Result<String, Refusal> {
        if let Some(point) = &self.access_point {
            return point.url(grant.endpoint.as_deref(), grant.variant);
        }
        let (Grants { cloud, provider, access, .. }, bucket) = (&self.grants, &self.bucket);
        // Off by default, because a bucket's name in the host needs DNS and a certificate for it. It gains only
        // access, so nothing was measured. Turn it on for a server that takes no bucket in the path.
        // journal/accounts.md covers addressing, but not this switch.
        let host_names_bucket = cloud.is_on("AWS_VIRTUAL_HOSTED_STYLE_REQUEST");
        Ok(match &grant.endpoint {
            Some(endpoint) if *provider != Provider::Aws => endpoint.clone(),
            Some(endpoint) if host_names_bucket && access.endpoint.is_none() => endpoint.clone(),
            Some(endpoint) => format!("{endpoint}/{bucket}"),
            None if grant.variant.fips && bucket.contains('.') => {
                return Err(Refusal::lasting(format!(
                    "no FIPS host's certificate covers `{bucket}`, which has a dot. Read it through an access point"
                )));
            }
            // FIPS hosts and access points know no other form.
            None if host_names_bucket || grant.variant.fips || bucket.ends_with("-s3alias") => {
                format!("https://{bucket}.{}", grant.variant.host("s3", region)?)
            }
            None => format!("https://{}/{bucket}", grant.variant.host("s3", region)?),
        })
    }

    fn deed<'a>(&self, request: &HttpRequest, grant: &'a Grant) -> Deed<'a> {
        let (whole, objects) = match self.access_point {
            Some(_) => (self.bucket.clone(), "/object"),
            None => (format!("arn:aws:s3:::{}", self.bucket), ""),
        };
        let (objects, target) = (format!("{whole}{objects}"), unmark_target(request.uri()));
        let key = percent_decode_str(target.split('?').next().unwrap_or_default()).decode_utf8_lossy();
        let (action, resource) = match *request.method() {
            _ if is_listing(request) => ("s3:ListBucket", whole),
            Method::GET if names_a_version(request) => ("s3:GetObjectVersion", objects + &key),
            _ if lists(request, "versions=") => ("s3:ListBucketVersions", whole),
            _ if lists(request, "uploads=") => ("s3:ListBucketMultipartUploads", whole),
            Method::GET | Method::HEAD => ("s3:GetObject", objects + &key),
            Method::POST if key == "/" => ("s3:DeleteObject", objects + "/*"),
            Method::DELETE => ("s3:DeleteObject", objects + &key),
            _ => ("s3:PutObject", objects + &key),
        };
        Deed { who: &grant.who, action, resource }
    }
}

fn with_origin(mut request: HttpRequest, base: &Uri) -> Result<HttpRequest, Refusal> {
    let mut parts = base.clone().into_parts();
    parts.path_and_query = request.uri().path_and_query().cloned();
    *request.uri_mut() = parts.try_into().map_err(Refusal::lasting)?;
    Ok(request)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Location;

    const POINT: &str = "s3://arn:aws:s3:us-west-2:123456789012:accesspoint/logs/web";
    const FIPS: (&str, &str) = ("AWS_USE_FIPS_ENDPOINT", "true");
    const DUAL_STACK: (&str, &str) = ("AWS_USE_DUALSTACK_ENDPOINT", "true");

    /// Where requests would go, and the region that they would be signed for. None is made.
    async fn address(url: &str, variables: &[(&str, &str)], access: &Access) -> Result<String, OpenError> {
        let own = [("AWS_SKIP_SIGNATURE", "true"), ("AWS_REGION", "us-east-2")];
        let cloud = Cloud::new(own.iter().chain(variables).copied());
        cloud.open(url, access)?;
        let Location::Bucket { bucket, .. } = Location::parse(url)? else { unreachable!() };
        let (service, grant) =
            (cloud.service(Provider::Aws, &bucket, access, false)?, cloud.grant(access).await?);
        let region = service.region(&grant);
        Ok(format!("{} {region}", service.base_url(&grant, &region)?))
    }

    #[tokio::test]
    async fn buckets_and_access_points_have_the_hosts_that_aws_gives_them() {
        let private =
            ("AWS_ENDPOINT_URL_S3", "https://accesspoint.vpce-1a-2b.s3.us-west-2.vpce.amazonaws.com");
        for (url, variables, expected) in [
            ("s3://logs", &[][..], "s3.us-east-2.amazonaws.com/logs us-east-2"),
            ("s3://logs", &[FIPS], "logs.s3-fips.us-east-2.amazonaws.com us-east-2"),
            ("s3://logs", &[FIPS, DUAL_STACK], "logs.s3-fips.dualstack.us-east-2.amazonaws.com us-east-2"),
            ("s3://logs-x1-s3alias", &[], "logs-x1-s3alias.s3.us-east-2.amazonaws.com us-east-2"),
            (POINT, &[], "logs-123456789012.s3-accesspoint.us-west-2.amazonaws.com us-west-2"),
            (
                POINT,
                &[FIPS, DUAL_STACK],
                "logs-123456789012.s3-accesspoint-fips.dualstack.us-west-2.amazonaws.com us-west-2",
            ),
            (
                POINT,
                &[private],
                "logs-123456789012.accesspoint.vpce-1a-2b.s3.us-west-2.vpce.amazonaws.com us-west-2",
            ),
            (
                "s3://arn:aws-us-gov:s3:us-gov-west-1:123456789012:accesspoint:logs",
                &[FIPS],
                "logs-123456789012.s3-accesspoint-fips.us-gov-west-1.amazonaws.com us-gov-west-1",
            ),
            (
                "s3://arn:aws-cn:s3:cn-north-1:123456789012:accesspoint/logs",
                &[],
                "logs-123456789012.s3-accesspoint.cn-north-1.amazonaws.com.cn cn-north-1",
            ),
        ] {
            assert_eq!(
                address(url, variables, &Access::default()).await.unwrap(),
                format!("https://{expected}")
            );
        }
    }

    #[tokio::test]
    async fn what_has_no_host_is_refused_with_the_reason() {
        let endpoint = |url| [("AWS_ENDPOINT_URL", url)];
        for (url, variables, reason) in [
            ("s3://logs.example.com", &[FIPS][..], "dot"),
            ("s3://logs", &[FIPS, ("AWS_REGION", "cn-north-1")], "no FIPS host"),
            (POINT, &endpoint("https://s3.us-west-2.amazonaws.com"), "alias"),
            (POINT, &endpoint("https://accesspoint.example.com"), "alias"),
            ("s3://arn:aws:s3:::logs", &[], "the only ARN"),
            ("s3://arn:aws:s3::123456789012:accesspoint/mfzwi23gnjvgw.mrap", &[], "the only ARN"),
            ("s3://arn:aws:s3-object-lambda:us-west-2:123456789012:accesspoint/logs", &[], "the only ARN"),
            ("s3://arn:aws:s3:cn-north-1:123456789012:accesspoint/logs", &[], "the only ARN"),
            ("s3://arn:aws:s3:us-west-2:123456789012:accesspoint/a.b.c", &[], "the only ARN"),
            ("s3://arn:aws:s3:us-west-2:123456789012:accesspoint", &[], "the only ARN"),
        ] {
            let refusal = address(url, variables, &Access::default()).await.unwrap_err().to_string();
            assert!(refusal.contains(reason), "{url}: {refusal}");
        }
        let elsewhere = Access { region: Some("eu-west-1".into()), ..Access::default() };
        assert!(address(POINT, &[], &elsewhere).await.unwrap_err().to_string().contains("is in us-west-2"));
    }

    #[tokio::test]
    async fn a_profile_can_ask_for_fips() {
        let config = tempfile::NamedTempFile::new().unwrap();
        let text = "[profile strict]\nuse_fips_endpoint = true\naws_access_key_id=a\naws_secret_access_key=b";
        std::fs::write(&config, text).unwrap();
        let files = ["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"]
            .map(|it| (it, config.path().to_str().unwrap()));
        let access = Access { profile: Some("strict".into()), ..Access::default() };
        assert_eq!(
            address("s3://logs", &files, &access).await.unwrap(),
            "https://logs.s3-fips.us-east-2.amazonaws.com us-east-2"
        );
    }
}

//! A stand-in for the XML API of Google Cloud Storage, written from its documents, and searches of it.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio_util::task::AbortOnDropHandle;

use super::{Variables, assert_finds, gzip, lines, serve, start_user, variables};

const TOKEN: &str = "dummy";
/// A page may be shorter than was asked for.
const PAGE_OBJECTS: usize = 300;

#[derive(Default)]
struct Bucket {
    /// Every generation of each, oldest first.
    objects: BTreeMap<String, Vec<Object>>,
    token: String,
    bytes_sent: usize,
}

struct Object {
    bytes: Vec<u8>,
    /// In microseconds, it is also the generation.
    written: jiff::Timestamp,
    /// A new storage class moves this.
    modified: jiff::Timestamp,
}

type Shared = Arc<Mutex<Bucket>>;

/// It has one bucket, `logs`, which keeps versions. All gzip files in it have `Content-Encoding: gzip`.
pub struct Google {
    pub origin: String,
    bucket: Shared,
    _server: AbortOnDropHandle<std::io::Result<()>>,
}

impl Google {
    pub async fn start() -> Self {
        let bucket = Arc::new(Mutex::new(Bucket { token: TOKEN.into(), ..Bucket::default() }));
        let router = axum::Router::new().route("/logs", get(list)).route("/logs/{*key}", get(read));
        let router = router.fallback(async || error(StatusCode::NOT_FOUND, "NoSuchBucket"));
        let (origin, _server) =
            serve(router.layer(from_fn_with_state(bucket.clone(), guard)).with_state(bucket.clone())).await;
        Self { origin, bucket, _server }
    }

    pub fn variables(&self) -> Variables {
        variables([("GOOGLE_BASE_URL", &self.origin), ("GOOGLE_BEARER_TOKEN", TOKEN)])
    }

    /// From now on only tokens that start so are taken.
    pub fn expect_token(&self, start: &str) {
        self.bucket.lock().unwrap().token = start.into();
    }

    pub fn put(&self, key: &str, bytes: impl Into<Vec<u8>>) {
        let written = jiff::Timestamp::now();
        let object = Object { bytes: bytes.into(), written, modified: written };
        self.bucket.lock().unwrap().objects.entry(key.into()).or_default().push(object);
    }
}

impl Object {
    fn etag(&self) -> String {
        format!("\"{:032x}\"", self.written.as_microsecond())
    }
}

fn error(status: StatusCode, code: &str) -> Response {
    (status, format!("<?xml version='1.0' encoding='UTF-8'?><Error><Code>{code}</Code></Error>"))
        .into_response()
}

async fn guard(State(bucket): State<Shared>, request: Request, next: Next) -> Response {
    let expected = format!("Bearer {}", bucket.lock().unwrap().token);
    match request.headers().get("authorization") {
        Some(given) if given.as_bytes().starts_with(expected.as_bytes()) => next.run(request).await,
        _ => error(StatusCode::UNAUTHORIZED, "AuthenticationRequired"),
    }
}

async fn list(State(bucket): State<Shared>, Query(query): Query<HashMap<String, String>>) -> String {
    let (bucket, option) = (bucket.lock().unwrap(), |name| query.get(name).map_or("", String::as_str));
    let escaped = |key: &str| key.replace('&', "&amp;").replace('<', "&lt;");
    let after = option("start-after").max(option("continuation-token"));
    let mut objects =
        bucket.objects.iter().filter(|(key, _)| key.starts_with(option("prefix")) && ***key > *after);
    let (mut body, mut last) = (String::new(), String::new());
    for (key, object) in objects.by_ref().take(PAGE_OBJECTS).map(|(key, all)| (key, &all[all.len() - 1])) {
        let (etag, size, Object { written, modified, .. }) = (object.etag(), object.bytes.len(), object);
        last = escaped(key);
        body += &format!(
            "<Contents><Key>{last}</Key><Generation>{}</Generation><MetaGeneration>1</MetaGeneration>\
             <LastModified>{modified:.3}</LastModified><ETag>{etag}</ETag><Size>{size}</Size></Contents>",
            written.as_microsecond()
        );
    }
    let more = objects.next().map(|_| format!("<NextContinuationToken>{last}</NextContinuationToken>"));
    format!(
        "<ListBucketResult xmlns='http://doc.s3.amazonaws.com/2006-03-01'><Name>logs</Name>\
         <IsTruncated>{}</IsTruncated>{}{body}</ListBucketResult>",
        more.is_some(),
        more.unwrap_or_default()
    )
}

async fn read(
    State(bucket): State<Shared>,
    Path(key): Path<String>,
    Query(query): Query<HashMap<String, i64>>,
    headers: HeaderMap,
) -> Response {
    let (mut bucket, header) =
        (bucket.lock().unwrap(), |name| headers.get(name).map(|it| it.to_str().unwrap()));
    let is_wanted =
        |it: &&Object| query.get("generation").is_none_or(|wanted| *wanted == it.written.as_microsecond());
    let Some(object) = bucket.objects.get(&key).and_then(|all| all.iter().rfind(is_wanted)) else {
        return error(StatusCode::NOT_FOUND, "NoSuchKey");
    };
    if header("if-match").is_some_and(|etag| etag != object.etag()) {
        return error(StatusCode::PRECONDITION_FAILED, "PreconditionFailed");
    }
    let (Object { bytes, written, modified }, size) = (object, object.bytes.len());
    let about = [
        ("etag", object.etag()),
        ("last-modified", modified.strftime("%a, %d %b %Y %T GMT").to_string()),
        ("x-goog-generation", written.as_microsecond().to_string()),
        ("x-goog-stored-content-length", size.to_string()),
        ("x-goog-storage-class", "NEARLINE".into()),
    ];
    // Decompressive transcoding, which ignores any range.
    if key.ends_with(".gz") && header("accept-encoding") != Some("gzip") {
        return (about, std::io::read_to_string(flate2::read::GzDecoder::new(&bytes[..])).unwrap())
            .into_response();
    }
    let Some((first, last)) = header("range").and_then(|it| it.strip_prefix("bytes=")?.split_once('-'))
    else {
        return (about, bytes.clone()).into_response();
    };
    let (first, last) = (first.parse::<usize>().unwrap(), last.parse::<usize>().unwrap().min(size - 1));
    let range = [("content-range", format!("bytes {first}-{last}/{size}"))];
    let part = bytes[first..=last].to_vec();
    bucket.bytes_sent += part.len();
    (StatusCode::PARTIAL_CONTENT, about, range, part).into_response()
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_are_found_under_any_name_read_as_stored_and_kept_by_their_generation() {
    let google = Google::start().await;
    for n in 0..1_100 {
        google.put(&format!("sink//2026/03/01/10:00:00_10:59:59 &+%41é_S{n}.json"), lines(n..n + 1));
    }
    google.put("sink/export.json.gz", gzip(&lines(1_100..4_000)));
    google.put("sinking/other.json", lines(0..1));
    let user = start_user(None, None, &google.variables()).await;
    user.ok(&["source", "add", "sink", "gs://logs/sink"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..4_000).await;
    let summary = user.json(&["search", "n=3000"]).await.pop().unwrap();
    assert!(summary["stats"]["cold_bytes"].as_u64() > Some(0), "{summary}");

    google.put("sink/export.json.gz", gzip(&lines(3_000..5_000)));
    user.cluster.wait_until_indexed().await.unwrap();
    assert_finds(&user, 0..5_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_is_not_fetched_again_for_a_new_storage_class() {
    let google = Google::start().await;
    google.put("a.json", lines(0..1_000));
    let user = start_user(None, None, &google.variables()).await;
    user.ok(&["source", "add", "sink", "gs://logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    let bytes_sent = || std::mem::take(&mut google.bucket.lock().unwrap().bytes_sent);
    bytes_sent();
    google.bucket.lock().unwrap().objects.get_mut("a.json").unwrap()[0].modified +=
        jiff::SignedDuration::from_secs(1);
    for most in [10, 0] {
        user.cluster.wait_until_indexed().await.unwrap();
        assert!(bytes_sent() <= most);
    }
    assert_finds(&user, 0..1_000).await;
}

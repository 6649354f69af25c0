//! What the S3 client makes of servers that are not quite S3, and of slow ones.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectStoreExt};
use parking_lot::Mutex;
use spoor_model::{Access, FileVersion, VersionId};
use spoor_store::{Abilities, Cloud, OldVersion, ReadError, Reader, RefusalKind, Store, object_path};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

const OBJECT: &str = "ETag: \"1\"\r\nLast-Modified: Sun, 01 Mar 2026 10:00:00 GMT\r\n";
const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

type Answer = (u16, String, &'static str);

async fn store_at(url: &str, answer: impl Fn(&str) -> Answer + Send + Sync + 'static) -> Store {
    cloud_at(&server(answer).await).open(url, &Default::default()).unwrap()
}

/// Answers each request, given as its head and body, with a status, headers and a body. Gives its URL.
async fn server(answer: impl Fn(&str) -> Answer + Send + Sync + 'static) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(answer));
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let answer = answer.clone();
            tokio::spawn(async move { serve(&mut stream, &*answer).await });
        }
    });
    endpoint
}

fn cloud_at(endpoint: &str) -> Arc<Cloud> {
    Cloud::new([
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
    ])
}

async fn serve(stream: &mut TcpStream, answer: impl Fn(&str) -> Answer) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let mut request = String::new();
        while !request.ends_with("\r\n\r\n") {
            stream.read_line(&mut request).await.ok().filter(|read| *read > 0)?;
        }
        let length = header(&request, "content-length").map_or(0, |it| it.parse().unwrap());
        (&mut stream).take(length).read_to_string(&mut request).await.ok()?;
        let (status, headers, body) = answer(&request);
        let head = format!("HTTP/1.1 {status} X\r\n{headers}Content-Length: {}\r\n\r\n", body.len());
        let reply = if request.starts_with("HEAD") { head } else { head + body };
        stream.write_all(reply.as_bytes()).await.ok()?;
    }
}

fn header<'a>(request: &'a str, name: &str) -> Option<&'a str> {
    request.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

fn may_pass<T>(outcome: Result<T, Error>) -> bool {
    outcome.is_err_and(|error| RefusalKind::of(&error) == RefusalKind::Passing)
}

#[tokio::test]
async fn only_no_such_key_means_that_an_object_is_missing() {
    let path = object_path("a");
    let s3 = store_at("s3://b", |_| (404, String::new(), NO_SUCH_KEY)).await;
    assert!(matches!(s3.get(&path).await, Err(Error::NotFound { .. })));
    assert!(matches!(s3.head(&path).await, Err(Error::NotFound { .. })));

    let gateway = store_at("s3://b", |_| (404, String::new(), "404 page not found")).await;
    let flickering = store_at("s3://b", |request| match request.starts_with("HEAD") {
        true => (404, String::new(), ""),
        false => (206, format!("{OBJECT}Content-Range: bytes 0-0/1\r\n"), "x"),
    });
    let (flickering, reader) = (flickering.await, Reader::from(gateway.clone()));
    let (read, head, deleted, flickered) =
        tokio::join!(reader.whole(&path), gateway.head(&path), gateway.delete(&path), flickering.head(&path));
    assert!(matches!(read, Err(ReadError::Unavailable(_))), "{read:?}");
    assert_eq!([may_pass(head), may_pass(deleted), may_pass(flickered)], [true; 3]);
}

#[tokio::test]
async fn a_page_that_is_not_the_stores_is_no_listing_and_no_object() {
    let list = async |page| {
        store_at("s3://b", move |_| (200, String::new(), page)).await.list(None).try_collect::<Vec<_>>().await
    };
    let empty = "<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"x\"><Name>b</Name></ListBucketResult>\n";
    assert_eq!(list(empty).await.unwrap(), []);
    let pages = [
        "<html><body>Down for maintenance</body></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListAllMyBucketsResult></ListAllMyBucketsResult>",
        "<html><!-- <ListBucketResult> --></html>",
    ];
    let (store, path) = (store_at("s3://b", move |_| (200, String::new(), pages[0])).await, object_path("a"));
    let (lists, read, head) =
        tokio::join!(futures::future::join_all(pages.map(list)), store.get(&path), store.head(&path));
    assert!(lists.into_iter().all(may_pass) && may_pass(read) && may_pass(head));
}

#[tokio::test]
async fn a_page_with_an_etag_is_no_receipt_for_a_write() {
    let put = async |page| {
        let store = store_at("s3://b", move |_| (200, OBJECT.to_owned(), page)).await;
        let options = object_store::PutOptions { extensions: spoor_store::sent_once(), ..Default::default() };
        store.put_opts(&object_path("a"), "line".into(), options).await
    };
    for page in ["<html>Down for maintenance</html>", "Back soon", r#"{"status":"down"}"#] {
        assert!(may_pass(put(page).await), "{page}");
    }
    for receipt in ["", "\n", "<?xml version=\"1.0\"?><PutObjectResponse/>"] {
        put(receipt).await.unwrap();
    }
}

#[tokio::test]
async fn an_empty_reply_with_an_etag_is_no_proof_of_a_write() {
    let put = async |(status, headers, body): (u16, &'static str, &'static str)| {
        let store = store_at("s3://b", move |request| match request.starts_with("PUT") {
            true => (200, OBJECT.to_owned(), ""),
            false => (status, headers.to_owned(), body),
        });
        spoor_store::put_immutable(&store.await, &object_path("a"), "line".into()).await
    };
    let reads =
        [(404, "", NO_SUCH_KEY), (404, "", "no route"), (200, OBJECT, ""), (200, OBJECT, "Back soon")];
    assert_eq!(
        Vec::from_iter(futures::future::join_all(reads.map(put)).await.into_iter().map(may_pass)),
        [true; 4]
    );
    put((200, OBJECT, "line")).await.unwrap();
}

#[tokio::test]
async fn an_object_is_read_whatever_headers_it_was_stored_with() {
    let headers = format!("{OBJECT}Content-Disposition: accès.log\r\nx-amz-meta-by: Zoë\r\n");
    let store = store_at("s3://b", move |_| (200, headers.clone(), "line")).await;
    assert_eq!(Reader::from(store).whole(&object_path("a")).await.unwrap(), "line");
}

#[tokio::test]
async fn a_range_is_asked_for_and_judged_alike_with_the_library_and_without() {
    let sent = |range| {
        format!(
            "{OBJECT}x-amz-version-id: 7\r\nx-amz-storage-class: GLACIER_IR\r\nContent-Range: {range}\r\n"
        )
    };
    let compare = async |(answer, expected): (Answer, Result<&str, &str>)| {
        let seen = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
        let log = seen.clone();
        let store = store_at("s3://b/c d//e", move |request| {
            let names = header(request, "authorization").and_then(|it| it.split(", ").nth(1));
            log.lock().insert(format!(
                "{:?}",
                [request.lines().next(), header(request, "range"), header(request, "if-match"), names]
            ));
            answer.clone()
        });
        let store = store.await;
        // A store that wraps another has only the library's way.
        let wrapped = spoor_store::with_fallback(store.clone(), store.clone(), Arc::default());
        let read = async |store: Store| {
            let reader = Reader::from(store);
            let body =
                reader.range_and_version(&object_path("é//%2B+?#~\n.gz"), 2..5, Some(&"\"1\"".into())).await;
            body.map(|it| (it.bytes, it.etag, it.id, reader.totals().cold_bytes > 0))
                .map_err(|error| error.to_string().split(':').next().unwrap().to_owned())
        };
        let (direct, through_library) = tokio::join!(read(store), read(wrapped));
        assert_eq!(direct, through_library);
        assert_eq!(direct.as_ref().map(|it| &*it.0).map_err(String::as_str), expected.map(str::as_bytes));
        let seen = seen.lock();
        assert_eq!(seen.len(), 1, "{seen:?}");
    };
    let unavailable = Err("store unavailable");
    let cases = [
        ((206, sent("bytes 2-4/10"), "234"), Ok("234")),
        ((206, sent("bytes 2-3/4"), "23"), Ok("23")),
        ((206, sent("bytes 0-1/2"), "01"), Ok("")),
        ((416, String::new(), ""), Ok("")),
        ((206, sent("bytes 2-3/10"), "23"), unavailable),
        ((206, sent("bytes 3-5/10"), "345"), unavailable),
        ((206, sent("bytes 2-4/10"), "23"), unavailable),
        ((206, OBJECT.into(), "234"), unavailable),
        ((206, "Content-Range: bytes 2-4/10\r\n".into(), "234"), unavailable),
        ((200, sent("bytes 2-4/10"), "012"), unavailable),
        ((404, String::new(), "no route"), unavailable),
        ((404, String::new(), NO_SUCH_KEY), Err("deleted")),
        ((412, String::new(), ""), Err("changed")),
        ((403, String::new(), "<Error><Code>AccessDenied</Code></Error>"), Err("access denied")),
        ((403, String::new(), "<Error><Code>InvalidObjectState</Code></Error>"), Err("archived")),
    ];
    futures::future::join_all(cases.map(compare)).await;
}

#[tokio::test]
async fn requests_are_signed_by_the_stores_clock_once_it_has_refused_ours() {
    let answer = |request: &str| match header(request, "x-amz-date").unwrap().starts_with("20200301T10") {
        true => (200, OBJECT.to_owned(), ""),
        false => (403, "Date: Sun, 01 Mar 2020 10:00:00 GMT\r\n".to_owned(), ""),
    };
    let path = object_path("a");
    store_at("s3://b", answer).await.head(&path).await.unwrap();
    store_at("s3://b", answer).await.put(&path, "line".into()).await.unwrap();
}

#[tokio::test]
async fn a_reader_that_only_polls_an_object_learns_that_the_stores_clock_was_set() {
    let (reply, access) = (Arc::new(Mutex::new((200, 0))), Access::default());
    let answer = reply.clone();
    let dated = move |_: &str| {
        let (status, hour) = *answer.lock();
        (status, format!("{OBJECT}Date: Thu, 01 Jan 1970 0{hour}:00:00 GMT\r\n"), "")
    };
    let cloud = cloud_at(&server(dated).await);
    let store = cloud.open("s3://b", &access).unwrap();
    for (status, hour) in [(200, 5), (304, 3), (200, 1)] {
        *reply.lock() = (status, hour);
        let (if_none_match, extensions) = (Some("\"0\"".into()), spoor_store::sent_once());
        let options = object_store::GetOptions { if_none_match, extensions, ..Default::default() };
        assert_eq!(store.get_opts(&object_path("a"), options).await.is_ok(), status == 200);
        let time = cloud.time_at(&spoor_store::Location::parse("s3://b").unwrap(), &access);
        assert_eq!(time.map(|it| it.from.seconds() / 3600), Some(hour));
    }
}

#[tokio::test]
async fn only_a_refusal_that_blames_the_rate_counts_as_throttling() {
    for (body, kind) in [
        ("<Error><Code>SlowDown</Code></Error>", RefusalKind::Throttled),
        ("<Error><Code>ServiceUnavailable</Code></Error>", RefusalKind::Busy),
        ("no available server", RefusalKind::Busy),
    ] {
        let store = store_at("s3://b", move |_| (503, String::new(), body)).await;
        let options = object_store::GetOptions { extensions: spoor_store::sent_once(), ..Default::default() };
        assert_eq!(RefusalKind::of(&store.get_opts(&object_path("a"), options).await.unwrap_err()), kind);
    }
}

#[tokio::test]
async fn keys_with_empty_segments_are_read_and_deleted_as_they_are_spelt() {
    for (url, key) in [("s3://b/c//d", "c//d/a"), ("s3://b//c/", "/c/a")] {
        let (seen, path) = (Arc::new(Mutex::new(Vec::new())), object_path("a"));
        let log = seen.clone();
        let store = store_at(url, move |request| {
            log.lock().push(request.split(" HTTP").next().unwrap().to_owned());
            (200, OBJECT.to_owned(), "<DeleteResult><Deleted><Key>a</Key></Deleted></DeleteResult>")
        });
        let store = store.await;
        store.get(&path).await.unwrap();
        store.delete_stream(stream::iter([Ok(path)]).boxed()).try_collect::<Vec<_>>().await.unwrap();
        assert_eq!(*seen.lock(), [format!("GET /b/{key}"), format!("DELETE /b/{key}")]);
    }
}

#[tokio::test]
async fn what_is_listed_under_empty_segments_is_deleted_as_it_is_spelt() {
    const LISTING: &str = "<ListBucketResult>\
        <Contents><Key>c//d/segments/1</Key><Size>1</Size><LastModified>2026-03-01T10:00:00Z</LastModified></Contents>\
        <Contents><Key>c//d/segments/2</Key><Size>1</Size><LastModified>2026-03-01T10:00:00Z</LastModified></Contents>\
        </ListBucketResult>";
    let left = Arc::new(Mutex::new(vec!["c//d/segments/1", "c//d/segments/2"]));
    let keys = left.clone();
    let store = store_at("s3://b/c//d", move |request| {
        let is_named = |key| {
            request.starts_with(&format!("DELETE /b/{key} "))
                || request.contains(&format!("<Key>{key}</Key>"))
        };
        keys.lock().retain(|key| !is_named(*key));
        let lists = request.starts_with("GET") && request.contains("prefix=c%2F%2Fd%2Fsegments%2F");
        (200, String::new(), if lists { LISTING } else { "" })
    });
    let store = store.await;
    let listed = store.list(Some(&object_path("segments"))).map_ok(|it| it.location).boxed();
    let deleted: Vec<_> = store.delete_stream(listed).try_collect().await.unwrap();
    assert_eq!(deleted, ["segments/1", "segments/2"].map(object_path));
    assert_eq!(*left.lock(), [""; 0]);
}

/// The requests are sent once, so one that waited for its connection's 30 s would fail.
#[tokio::test]
async fn requests_get_round_connections_that_have_fallen_silent() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let cloud = cloud_at(&format!("http://{}", listener.local_addr().unwrap()));
    let (forget, forgotten) = tokio::sync::watch::channel(());
    let unanswered = Arc::new(Mutex::new(String::new()));
    let log = unanswered.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let (mut forgotten, log) = (forgotten.clone(), log.clone());
            forgotten.mark_unchanged();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = forgotten.changed() => {}
                    _ = serve(&mut stream, |_| (200, OBJECT.to_owned(), "")) => return,
                }
                let mut request = String::new();
                let mut stream = BufReader::new(stream);
                _ = stream.read_line(&mut request).await;
                log.lock().push_str(&request);
                _ = stream.read_to_string(&mut request).await;
            });
        }
    });
    let [first, second] =
        ["s3://first", "s3://second"].map(|url| cloud.open(url, &Default::default()).unwrap());
    let burst = async |store: &Store, count| {
        let (path, once) = (object_path("a"), spoor_store::sent_once);
        let read_and_write = async |_| {
            store
                .get_opts(&path, object_store::GetOptions { extensions: once(), ..Default::default() })
                .await?;
            store
                .put_opts(
                    &path,
                    "line".into(),
                    object_store::PutOptions { extensions: once(), ..Default::default() },
                )
                .await
        };
        futures::future::try_join_all((0..count).map(read_and_write)).await.unwrap();
    };
    tokio::join!(burst(&first, 30), burst(&second, 30));
    forget.send_replace(());
    burst(&first, 10).await;
    burst(&second, 10).await;
    assert!(unanswered.lock().contains("/first/") && !unanswered.lock().contains("/second/"));
}

/// Reads an object with the machine's role, and gives the requests to the issuer of keys and to the bucket.
/// `{issuer}` and `{file}` in a variable stand for that issuer and for a file with a token.
async fn read_with_role(variables: &[(&str, &str)]) -> Result<[String; 2], String> {
    const SESSION: &str = "<R><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>web</AccessKeyId>\
        <SecretAccessKey>s</SecretAccessKey></Credentials></AssumeRoleWithWebIdentityResult></R>";
    const KEYS: &str = r#"{"AccessKeyId":"pod","SecretAccessKey":"s","Token":"session","Expiration":"2999-01-01T00:00:00Z"}"#;
    let seen = Arc::new(Mutex::new([const { String::new() }; 3]));
    let recording = |at: usize, answer: fn(&str) -> Answer| {
        let seen = seen.clone();
        server(move |request| {
            seen.lock()[at] += request;
            answer(request)
        })
    };
    let issuer =
        recording(0, |it| (200, String::new(), if it.starts_with("GET") { KEYS } else { SESSION })).await;
    let bucket = recording(1, |_| (200, OBJECT.into(), "x")).await;
    let instance = recording(2, |_| (403, String::new(), "")).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "in-file\n").unwrap();
    let own = [
        ("SPOOR_INSTANCE_CREDENTIALS", "true"),
        ("AWS_ENDPOINT_URL", &bucket),
        ("AWS_ENDPOINT_URL_STS", &issuer),
        ("AWS_METADATA_ENDPOINT", &instance),
    ];
    let filled =
        |value: &str| value.replace("{issuer}", &issuer).replace("{file}", file.path().to_str().unwrap());
    let cloud =
        Cloud::new(own.iter().chain(variables).map(|(name, value)| (name.to_string(), filled(value))));
    let read = cloud.open("s3://b", &Default::default()).unwrap().get(&object_path("a")).await;
    let [to_issuer, to_bucket, to_instance] = seen.lock().clone();
    assert_eq!(to_instance, "", "it asked for the instance's role");
    read.map(|_| [to_issuer, to_bucket]).map_err(|error| format!("{error:?}"))
}

const CONTAINER: (&str, &str) = ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "{issuer}/keys");

#[tokio::test]
async fn a_containers_agent_is_asked_with_its_token_or_with_none() {
    let variable = ("AWS_CONTAINER_AUTHORIZATION_TOKEN", "in-variable");
    let file = ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "{file}");
    for (variables, token) in [
        (&[CONTAINER][..], None),
        (&[CONTAINER, variable], Some("in-variable")),
        (&[CONTAINER, variable, file], Some("in-file")),
    ] {
        let [to_agent, to_bucket] = read_with_role(variables).await.unwrap();
        assert!(to_agent.starts_with("GET /keys ") && to_bucket.contains("Credential=pod/"), "{to_bucket}");
        assert_eq!(header(&to_agent, "authorization"), token);
        assert_eq!(header(&to_bucket, "x-amz-security-token"), Some("session"));
    }
}

#[tokio::test]
async fn a_web_identity_comes_first_and_needs_its_role() {
    let file = ("AWS_WEB_IDENTITY_TOKEN_FILE", "{file}");
    let (role, name) = (("AWS_ROLE_ARN", "arn:aws:iam::1:role/r"), ("AWS_ROLE_SESSION_NAME", "mine"));
    let [to_sts, to_bucket] = read_with_role(&[file, role, name, CONTAINER]).await.unwrap();
    assert!(
        to_sts.contains("RoleSessionName=mine") && to_sts.ends_with("WebIdentityToken=in-file"),
        "{to_sts}"
    );
    assert!(to_bucket.contains("Credential=web/"), "{to_bucket}");
    assert!(read_with_role(&[file]).await.unwrap_err().contains("needs AWS_ROLE_ARN"));
}

#[tokio::test]
async fn the_requester_pays_if_the_variable_says_so_as_for_the_tools_of_aws() {
    for (value, payer) in [("requester", Some("requester")), ("true", Some("requester")), ("", None)] {
        let variables =
            [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "s"), ("AWS_REQUEST_PAYER", value)];
        let [_, to_bucket] = read_with_role(&variables).await.unwrap();
        assert_eq!(header(&to_bucket, "x-amz-request-payer"), payer, "{value}");
    }
}

#[tokio::test]
async fn an_old_version_is_asked_for_by_its_id_and_only_an_outage_leaves_its_fate_open() {
    let endpoint = server(|request| {
        let error = |status, body| (status, String::new(), body);
        let id = request.split(' ').nth(1).and_then(|target| target.strip_prefix("/b/logs/a?versionId="));
        match (id, header(request, "if-match"), header(request, "x-amz-request-payer")) {
            (Some("3%2FL4%2Bk"), None, Some("requester")) | (Some("null"), Some("\"1\"") | None, _) => {
                (206, format!("{OBJECT}Content-Range: bytes 0-0/1\r\n"), "x")
            }
            (Some("expired"), ..) => error(404, "<Error><Code>NoSuchVersion</Code></Error>"),
            (Some("marker"), ..) => error(405, "<Error><Code>MethodNotAllowed</Code></Error>"),
            (Some("unheard-of"), ..) => error(501, "<Error><Code>NotImplemented</Code></Error>"),
            (Some("outage"), ..) => error(500, "<Error><Code>InternalError</Code></Error>"),
            _ => error(403, "<Error><Code>AccessDenied</Code></Error>"),
        }
    });
    let access = Access { requester_pays: true, ..Access::default() };
    let store = cloud_at(&endpoint.await).open("s3://b/logs", &access).unwrap();
    let reader = Reader::from(store).with_abilities(Abilities::of("s3://b/logs"));
    let old = |id: Option<&str>| {
        let id = id.map(|id| VersionId(id.into()));
        let version = FileVersion { id, ..FileVersion::new("\"1\"", 1, Default::default()) };
        OldVersion::of(&reader, object_path("a"), &version).unwrap()
    };
    for id in [Some("3/L4+k"), Some("null"), None] {
        assert_eq!(old(id).range(0..1).await.unwrap(), "x");
    }
    let before_a_copy = FileVersion::new("\"0\"", 1, Default::default());
    let before_a_copy = OldVersion::of(&reader, object_path("a"), &before_a_copy).unwrap();
    assert!(before_a_copy.range(0..1).await.is_err());
    assert_eq!(before_a_copy.under_any_tag().range(0..1).await.unwrap(), "x");
    for id in ["expired", "marker", "unheard-of", "denied"] {
        assert_eq!(old(Some(id)).can_be_read().await, Ok(false), "{id}");
    }
    let denial = old(Some("denied")).range(0..1).await.unwrap_err().to_string();
    assert!(denial.contains("Allow s3:GetObjectVersion"), "{denial}");
    assert!(old(Some("outage")).can_be_read().await.is_err());
}

#[tokio::test]
async fn an_object_with_any_number_of_items_of_metadata_is_read() {
    let metadata = String::from_iter((0..3_000).map(|n| format!("x-amz-meta-{n:x}: 1\r\n")));
    let answer = move |request: &str| match header(request, "range") {
        Some(_) => (206, format!("{metadata}{OBJECT}Content-Range: bytes 0-0/1\r\n"), "x"),
        None => (200, format!("{metadata}{OBJECT}"), "x"),
    };
    let (store, path) = (store_at("s3://b", answer).await, object_path("a"));
    assert_eq!(store.head(&path).await.unwrap().size, 1);
    assert_eq!(Reader::from(store).range(&path, 0..1, None).await.unwrap(), "x");
}

#[tokio::test]
async fn azures_timeout_at_its_limit_is_throttling() {
    let store =
        store_at("s3://b", |_| (500, String::new(), "<Error><Code>OperationTimedOut</Code></Error>")).await;
    let once = object_store::GetOptions { extensions: spoor_store::sent_once(), ..Default::default() };
    assert_eq!(
        RefusalKind::of(&store.get_opts(&object_path("a"), once).await.unwrap_err()),
        RefusalKind::Throttled
    );
}

#[tokio::test]
async fn only_the_stores_word_about_an_object_is_a_denial() {
    let check = async |(status, body, is_denial): (u16, &'static str, bool)| {
        let (store, path) =
            (store_at("s3://b", move |_| (status, String::new(), body)).await, object_path("a"));
        let reader = Reader::from(store.clone());
        let (read, head) = tokio::join!(reader.whole(&path), store.head(&path));
        for error in [read.unwrap_err(), head.unwrap_err().into()] {
            let is_right = matches!(
                (&error, is_denial),
                (ReadError::Denied(_), true) | (ReadError::Unavailable(_), false)
            );
            assert!(is_right, "{status} {body}: {error:?}");
        }
    };
    let page = "<html><head><title>Not now</title></head></html>";
    let replies = [
        (302, page, false),
        (400, page, false),
        (403, page, false),
        (403, "<Error><Code>InvalidAccessKeyId</Code></Error>", false),
        (403, "<Error><Code>SignatureDoesNotMatch</Code></Error>", false),
        (400, "<Error><Code>ExpiredToken</Code></Error>", false),
        (404, "<Error><Code>NoSuchBucket</Code></Error>", false),
        (403, "<Error><Code>AccessDenied</Code></Error>", true),
        (400, "<Error><Code>KMS.DisabledException</Code></Error>", true),
    ];
    futures::future::join_all(replies.map(check)).await;
}

#[tokio::test]
async fn a_listing_of_uploads_that_fails_says_whether_that_may_pass() {
    let may_pass = async |(status, body): (u16, &'static str)| {
        let cloud = cloud_at(&server(move |_| (status, String::new(), body)).await);
        cloud.unfinished_uploads("b", "", &Access::default()).await.unwrap_err().kind.may_pass()
    };
    let replies = [
        (503, "<Error><Code>SlowDown</Code></Error>"),
        (200, "<html>Back soon</html>"),
        (403, "<Error><Code>AccessDenied</Code></Error>"),
    ];
    assert_eq!(futures::future::join_all(replies.map(may_pass)).await, [true, true, false]);
}

#[tokio::test]
async fn a_profile_takes_no_other_credential_source_than_it_names() {
    for (source, refusal) in [
        ("Environment", "AWS_ACCESS_KEY_ID"),
        ("EcsContainer", "a container's role needs"),
        ("Ec2", "is Environment"),
    ] {
        let config = tempfile::NamedTempFile::new().unwrap();
        let text =
            format!("[profile a]\nrole_arn = arn:aws:iam::123456789012:role/a\ncredential_source = {source}");
        std::fs::write(&config, text).unwrap();
        let file = config.path().to_str().unwrap();
        let variables =
            [("AWS_PROFILE", "a"), ("AWS_CONFIG_FILE", file), ("AWS_SHARED_CREDENTIALS_FILE", file)];
        assert!(read_with_role(&variables).await.unwrap_err().contains(refusal), "{source}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_queue_for_a_connection_are_not_hedged_but_a_lone_one_is() {
    // It answers no handshake.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("https://{}", listener.local_addr().unwrap());
    for (reads, is_hedged) in [(1, true), (60, false)] {
        let cloud = Cloud::new([("AWS_ENDPOINT_URL", &*endpoint), ("AWS_SKIP_SIGNATURE", "true")]);
        let reader = Reader::from(cloud.open("s3://b", &Default::default()).unwrap());
        let path = object_path("a");
        let all = futures::future::join_all((0..reads).map(|_| reader.range(&path, 0..1, None)));
        assert!(tokio::time::timeout(std::time::Duration::from_secs(1), all).await.is_err());
        assert_eq!(reader.totals().hedges > 0, is_hedged, "{reads}");
    }
}

#[tokio::test]
async fn a_move_to_another_class_keeps_the_encryption_and_can_fail_inside_a_200() {
    let sent = Arc::new(Mutex::new(String::new()));
    let seen = sent.clone();
    let endpoint = server(move |request| {
        *seen.lock() += request;
        (200, String::new(), "<Error><Code>SlowDown</Code></Error>")
    })
    .await;
    let cloud = Cloud::new([
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
        ("AWS_SSE_KMS_KEY_ID", "key"),
    ]);
    let classes = cloud.storage_classes("s3://b/an index").unwrap().unwrap();
    let error = classes.request_move(&object_path("a"), "GLACIER_IR").await.unwrap_err();
    assert_eq!(RefusalKind::of(&error), RefusalKind::Throttled, "{error}");
    let sent = sent.lock();
    assert_eq!(sent.matches("PUT /b/an%20index/a ").count(), 1, "{sent}");
    assert_eq!(header(&sent, "x-amz-copy-source"), Some("b/an%20index/a"));
    assert_eq!(header(&sent, "x-amz-storage-class"), Some("GLACIER_IR"));
    assert_eq!(header(&sent, "x-amz-server-side-encryption-aws-kms-key-id"), Some("key"));
}

#[test]
fn threads_and_buckets_take_over_each_others_connections_but_none_that_has_closed() {
    use std::io::{BufRead, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cloud = cloud_at(&format!("http://{}", listener.local_addr().unwrap()));
    // It has one connection at a time, so a read on any other would never end.
    let serve = |listener: std::net::TcpListener, reads| {
        let mut stream = std::io::BufReader::new(listener.accept().unwrap().0);
        for _ in 0..reads {
            (&mut stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            let head = format!("HTTP/1.1 206 X\r\n{OBJECT}Content-Range: bytes 0-0/1\r\nContent-Length: 1");
            write!(stream.get_mut(), "{head}\r\n\r\na").unwrap();
        }
        stream
    };
    // Each runtime stands still while the other reads.
    let node = spoor_store::Pools::default();
    let [first, second] = ["s3://first", "s3://second"].map(|url| {
        let (store, pools) = (cloud.open(url, &Default::default()).unwrap(), Arc::new(node.sibling()));
        spoor_store::share_connections(&store, &pools);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        move || {
            let reader = Reader::new(store.clone(), spoor_store::Hedger::new(false).into(), Arc::default());
            let read = runtime.block_on(reader.range(&object_path("a"), 0..1, None));
            assert_eq!((read, reader.totals().requests), (Ok("a".into()), 1));
        }
    });
    for reads in [[&first, &second, &first], [&second, &first, &second]] {
        let (listener, count) = (listener.try_clone().unwrap(), reads.len());
        let server = std::thread::spawn(move || serve(listener, count));
        reads.iter().for_each(|read| read());
        // Closed only now, when no runtime looks.
        drop(server.join());
    }
}

#[tokio::test]
async fn a_listing_of_versions_goes_on_past_an_empty_page() {
    let empty = "<ListVersionsResult><NextKeyMarker>a</NextKeyMarker><IsTruncated>true</IsTruncated></ListVersionsResult>";
    let filled = "<ListVersionsResult><Version><Key>b</Key><VersionId>1</VersionId><ETag>e</ETag><Size>1</Size>\
        <LastModified>2026-03-01T10:00:00Z</LastModified></Version></ListVersionsResult>";
    let (access, page) =
        (Access::default(), move |is_next| (200, String::new(), if is_next { filled } else { empty }));
    let cloud = cloud_at(&server(move |request| page(request.contains("key-marker=a"))).await);
    let (histories, last) = cloud.key_histories(("bucket", &access), "", None).await.unwrap();
    assert_eq!((histories["b"].newest_first.len(), last), (1, None));

    let stuck = cloud_at(&server(move |_| page(false)).await);
    let refusal = stuck.key_history(("bucket", &access), "b", |_| false).await.err();
    assert_eq!(refusal.map(|it| it.kind), Some(RefusalKind::Passing));
}

//! The stand-in store, through an ordinary S3 client.

use std::path::Path;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, WriteMultipart};
use spoor_lab::store::{Args, Faults, Kind, Server};
use spoor_store::{Hedger, Reader, Store, object_path};

fn client(server: &Server) -> Store {
    spoor_lab::harness::bucket(&server.endpoint(), "bucket").unwrap()
}

/// Three shards, and a fourth process that only forwards.
async fn sharded(directory: &Path) -> Vec<Server> {
    let listeners = join_all((0..4).map(|_| tokio::net::TcpListener::bind("127.0.0.1:0"))).await;
    let listeners: Vec<_> = listeners.into_iter().map(Result::unwrap).collect();
    let shards: Vec<_> =
        listeners[..3].iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
    let servers = listeners.into_iter().enumerate().map(|(nth, listener)| {
        let local = Args::local(directory.join(nth.to_string()));
        Server::start_on(listener, Args { shards: shards.clone(), shard: (nth < 3).then_some(nth), ..local })
    });
    join_all(servers).await.into_iter().map(Result::unwrap).collect()
}

async fn read(store: &Store, key: &str) -> object_store::Result<Vec<u8>> {
    Ok(store.get(&object_path(key)).await?.bytes().await?.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_past_the_end_is_empty_at_once_in_every_kind_of_store() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let servers = sharded(directories[0].path()).await;
    let directory = spoor_store::open(directories[1].path().to_str().unwrap()).unwrap();
    for store in [client(&servers[3]), directory, std::sync::Arc::new(object_store::memory::InMemory::new())]
    {
        // A hedge of a slow reply would count as a request.
        let reader = Reader::new(store.clone(), Hedger::new(false).into(), Default::default());
        let path = object_path("short");
        store.put(&path, "0123".into()).await.unwrap();
        assert_eq!(reader.range(&path, 2..9, None).await.unwrap(), "23");
        assert_eq!(reader.range(&path, 4..9, None).await.unwrap(), "");
        assert_eq!(reader.totals().requests, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_many_racing_conditional_writes_wins() {
    let directory = tempfile::tempdir().unwrap();
    let servers = sharded(directory.path()).await;
    let (clients, path) = (servers.iter().map(client).collect::<Vec<_>>(), object_path("head"));
    let mut mode = PutMode::Create;
    for round in 0..10 {
        let writes = (0..16).map(|writer| {
            clients[writer % 4].put_opts(&path, format!("{round} {writer}").into(), mode.clone().into())
        });
        let mut won: Vec<_> =
            join_all(writes).await.into_iter().enumerate().filter(|(_, put)| put.is_ok()).collect();
        assert_eq!(won.len(), 1);
        let (writer, put) = won.remove(0);
        assert_eq!(read(&clients[3], "head").await.unwrap(), format!("{round} {writer}").as_bytes());
        mode = PutMode::Update(put.unwrap().into());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_process_lists_and_deletes_the_keys_of_all_shards() {
    let directory = tempfile::tempdir().unwrap();
    let servers = sharded(directory.path()).await;
    let (writer, reader) = (client(&servers[0]), client(&servers[3]));
    let mut keys: Vec<_> = (0..2_300).map(|n| format!("dt={}/a b+é%{n}", n % 1_100)).collect();
    keys.sort();
    let writes = keys.iter().map(async |key| writer.put(&object_path(key), "x".into()).await.unwrap());
    futures::stream::iter(writes).buffer_unordered(64).count().await;

    let listed = async |after: &str| -> Vec<String> {
        let objects = reader.list_with_offset(None, &object_path(after));
        objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
    };
    assert_eq!(listed("a").await, keys);
    assert_eq!(listed(&keys[1_234]).await, keys[1_235..]);
    assert_eq!(reader.list_with_delimiter(None).await.unwrap().common_prefixes.len(), 1_100);
    assert_eq!(reader.list(Some(&object_path("dt=7"))).count().await, 3);
    let pages = servers[3].admin().stats().await.unwrap().sum("bucket", &[Kind::List]).requests;
    assert_eq!(pages, 3 + 2 + 2 + 1);

    let doomed: Vec<_> = keys[5..].iter().map(|key| Ok(object_path(key))).collect();
    reader.delete_stream(futures::stream::iter(doomed).boxed()).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(listed("a").await, keys[..5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_objects_ranges_conditions_and_copies() {
    let directory = tempfile::tempdir().unwrap();
    let servers = sharded(directory.path()).await;
    let (store, path) = (client(&servers[3]), object_path("large"));
    let bytes: Vec<u8> = (0..3_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut upload = WriteMultipart::new(store.put_multipart(&path).await.unwrap());
    upload.write(&bytes);
    let etag = upload.finish().await.unwrap().e_tag;

    assert_eq!(store.get_range(&path, 5_000_000..6_200_001).await.unwrap(), bytes[5_000_000..6_200_001]);
    let unchanged = store.get_opts(&path, GetOptions::new().with_if_none_match(etag.clone())).await;
    assert!(matches!(unchanged, Err(Error::NotModified { .. })), "{unchanged:?}");
    let changed = store.get_opts(&path, GetOptions::new().with_if_match(Some("\"other\""))).await;
    assert!(matches!(changed, Err(Error::Precondition { .. })), "{changed:?}");
    assert!(matches!(read(&store, "absent").await, Err(Error::NotFound { .. })));

    store.copy(&path, &object_path("a copy")).await.unwrap();
    assert!(read(&store, "a copy").await.unwrap() == bytes);
    let in_one_piece = store.put(&path, bytes.into()).await.unwrap().e_tag;
    assert_eq!(store.head(&object_path("a copy")).await.unwrap().e_tag, in_one_piece);
    assert_ne!(in_one_piece, etag);
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_outlive_the_process_and_preloaded_files_are_never_changed() {
    let (directory, logs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    std::fs::write(logs.path().join("a.log"), "old").unwrap();
    let args =
        Args { preload: vec![("bucket".into(), logs.path().into())], ..Args::local(directory.path().into()) };
    let server = Server::start(args.clone()).await.unwrap();
    let store = client(&server);
    assert_eq!(read(&store, "a.log").await.unwrap(), b"old");
    for (key, text) in [("a.log", "new"), ("empty", ""), ("gone", "x")] {
        store.put(&object_path(key), text.into()).await.unwrap();
    }
    store.delete(&object_path("gone")).await.unwrap();
    assert!(Server::start(args.clone()).await.is_err(), "two stores must not share a directory");

    drop(server);
    std::fs::File::open(directory.path()).unwrap().lock().unwrap();
    let server = Server::start(args).await.unwrap();
    let store = client(&server);
    assert_eq!(read(&store, "a.log").await.unwrap(), b"new");
    assert_eq!(read(&store, "empty").await.unwrap(), b"");
    assert_eq!(store.list(None).count().await, 2);
    assert_eq!(std::fs::read(logs.path().join("a.log")).unwrap(), b"old");
}

#[tokio::test(flavor = "multi_thread")]
async fn faults_change_while_it_runs_and_are_counted() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(Args::local(directory.path().into())).await.unwrap();
    let (store, admin) = (client(&server), server.admin());
    let put = async |key: &str| store.put(&object_path(key), vec![7; 1_000].into()).await;

    admin
        .set_faults(&Faults { error_rate: 1.0, only: Some("bucket/a/".into()), ..Faults::default() })
        .await
        .unwrap();
    assert!(put("a/refused").await.is_err());
    put("b/spared").await.unwrap();
    admin
        .set_faults(&Faults { lost_reply_rate: 1.0, truncate_rate: 1.0, ..Faults::default() })
        .await
        .unwrap();
    assert!(put("a/unanswered").await.is_err());
    assert!(read(&store, "b/spared").await.is_err());

    admin.set_faults(&Faults::default()).await.unwrap();
    assert!(matches!(read(&store, "a/refused").await, Err(Error::NotFound { .. })));
    let before = admin.stats().await.unwrap();
    assert_eq!(read(&store, "a/unanswered").await.unwrap(), [7; 1_000]);
    let reads = admin.stats().await.unwrap().since(&before).sum("bucket/a", &[Kind::Get]);
    assert_eq!((reads.requests, reads.bytes_out), (1, 1_000));
    let writes = before.sum("bucket", &[Kind::Put]);
    assert_eq!((writes.requests, writes.faults, writes.bytes_in), (3, 2, 3_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_prefix_is_throttled_and_others_are_not() {
    let directory = tempfile::tempdir().unwrap();
    let servers = sharded(directory.path()).await;
    let store = client(&servers[3]);
    store.put(&object_path("hot"), "x".into()).await.unwrap();
    servers[3].admin().set_faults(&Faults { prefix_limit: Some(5), ..Faults::default() }).await.unwrap();
    let throttled = async {
        loop {
            if let Err(error) = read(&store, "hot").await {
                break error;
            }
        }
    };
    let error = tokio::time::timeout(std::time::Duration::from_secs(60), throttled).await.unwrap();
    assert!(error.to_string().contains("SlowDown"), "{error}");
    assert!(matches!(read(&store, "cold").await, Err(Error::NotFound { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_limit_counts_reads_of_every_prefix_and_no_writes() {
    let directory = tempfile::tempdir().unwrap();
    let faults = Faults { bucket_limit: Some(1), ..Faults::default() };
    let server = Server::start(Args { faults, ..Args::local(directory.path().into()) }).await.unwrap();
    let (store, keys) = (client(&server), Vec::from_iter((0..30).map(|nth| format!("{nth}/key"))));
    for key in &keys {
        store.put(&object_path(key), "x".into()).await.unwrap();
    }
    let reads = join_all(keys.iter().map(|key| read(&store, key))).await;
    let refused =
        reads.iter().filter(|read| read.as_ref().is_err_and(|it| it.to_string().contains("SlowDown")));
    assert!((15..30).contains(&refused.count()), "{reads:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_are_closed_when_idle_and_after_so_many_requests() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let directory = tempfile::tempdir().unwrap();
    let faults = Faults { idle_limit: Some(1), request_limit: Some(3), ..Faults::default() };
    let server = Server::start(Args { faults, ..Args::local(directory.path().into()) }).await.unwrap();
    for (sent, announced) in [(2, false), (3, true)] {
        let mut stream = tokio::net::TcpStream::connect(&server.endpoint()["http://".len()..]).await.unwrap();
        stream
            .write_all("HEAD /bucket/k HTTP/1.1\r\nhost: lab\r\n\r\n".repeat(sent).as_bytes())
            .await
            .unwrap();
        let mut replies = String::new();
        let closed = stream.read_to_string(&mut replies);
        tokio::time::timeout(std::time::Duration::from_secs(60), closed).await.unwrap().unwrap();
        assert_eq!(
            (replies.matches(" 404 ").count(), replies.contains("connection: close")),
            (sent, announced)
        );
    }
    assert_eq!(server.admin().stats().await.unwrap().sum("bucket", &Kind::ALL).connections, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_written_over_http_can_be_read_over_https() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let [certificate, key] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let local = Args::local(directory.path().join("store"));
    let server =
        Server::start(Args { tls_cert: Some(certificate), tls_key: Some(key), ..local }).await.unwrap();
    client(&server).put(&object_path("key"), "value".into()).await.unwrap();

    let root = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let https = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
    let url = format!("{}/bucket/key", server.endpoint().replace("http:", "https:"));
    assert_eq!(https.get(url).send().await.unwrap().text().await.unwrap(), "value");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarder_reads_its_own_copy_and_asks_a_shard_for_the_rest() {
    let (directory, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    std::fs::write(copy.path().join("copied"), "here").unwrap();
    let limited = Args { bandwidth: Some(1 << 30), ..Args::local(directory.path().join("shard")) };
    let shard = Server::start(limited).await.unwrap();
    let forwarder = Args {
        shards: vec![shard.endpoint().replace("http://", "")],
        preload: vec![("bucket".into(), copy.path().into())],
        ..Args::local(directory.path().join("forwarder"))
    };
    let forwarder = Server::start(forwarder).await.unwrap();
    let (store, large) = (client(&forwarder), vec![7; 5 << 20]);
    store.put(&object_path("large"), large.clone().into()).await.unwrap();
    assert_eq!(read(&store, "large").await.unwrap(), large);
    let written = store.put(&object_path("year/a b"), "old".into()).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for lacking in ["1\n", "0\n"] {
        let copying = http.post(format!("{}/_lab/copies", forwarder.endpoint())).body("bucket/year/");
        assert_eq!(copying.send().await.unwrap().text().await.unwrap(), lacking);
    }
    drop(shard);
    assert_eq!(read(&store, "year/a b").await.unwrap(), b"old");
    assert_eq!(store.head(&object_path("year/a b")).await.unwrap().e_tag, written.e_tag);
    assert_eq!(read(&store, "copied").await.unwrap(), b"here");
    assert!(read(&store, "large").await.is_err());
}

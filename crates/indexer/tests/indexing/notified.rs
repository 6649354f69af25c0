//! Objects that are gone by the time their notification is read.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use serde_json::{Value, json};
use spoor_indexer::Sender;
use spoor_model::{Environment, SourceSettings};

use crate::cluster::{Cluster, LOGS};
use crate::finding::failed_files;

#[tokio::test(flavor = "multi_thread")]
async fn a_created_object_that_was_deleted_unread_is_failed_and_no_other_is() {
    let cluster = Cluster::of(1).await;
    let time = cluster.add_source().await.added_at;
    let read = upload(&cluster, "read", b"a line\n").await;
    cluster.settle().await;
    cluster.bucket.delete(&"logs/read".into()).await.unwrap();
    let place = |key: &str, etag: &str| json!({"bucket": {"name": "bucket"}, "object": {"key": format!("logs/{key}"), "size": 7, etag: key}});
    let event = |name: &str, key| json!({"eventName": name, "eventTime": time, "s3": place(key, "eTag")});
    let mut events = Vec::from(["lost", "draft.tmp", "index/a"].map(|key| event("ObjectCreated:Put", key)));
    events.extend([
        serde_json::from_slice(&read).unwrap(),
        event("ObjectRemoved:Delete", "removed"),
        json!({"eventName": "ObjectCreated:Put", "eventTime": "2001-01-01T00:00:00Z", "s3": place("old", "eTag")}),
        json!({"detail-type": "Object Created", "time": time, "detail": place("bridged", "etag")}),
    ]);
    cluster.node().indexer.notify(Value::from(events).to_string().as_bytes()).await.unwrap();
    cluster.settle().await;
    let failed =
        cluster.ledger().await.into_iter().filter_map(|(key, outcome)| outcome.is_err().then_some(key));
    assert_eq!(Vec::from_iter(failed), ["bridged", "draft.tmp", "lost"]);
}

/// Only a name: its store is in memory.
const OTHER_SERVER: &str = "http://never-called.invalid";
/// That of `a line\n`, uploaded in one part.
const IN_PARTS: &str = "0689eed27fdf575cb2e6d37f884f6d4f-1";

/// Tells of an object that is not there. Its size is that of `heir`, which lands before or after.
async fn is_failed(key: &str, etag: &str, heir: &str, lands_first: bool, before_source: u64) -> bool {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    indexer.add_source("other", "s3://bucket/other", Default::default()).await.unwrap();
    let time = cluster.add_source().await.added_at.minus(Duration::from_secs(before_source));
    let object = json!({"key": format!("logs/{key}"), "size": 7, "eTag": etag});
    let place = json!({"bucket": {"name": "bucket"}, "object": object});
    let event = json!({"eventName": "ObjectCreated:CompleteMultipartUpload", "eventTime": time, "s3": place});
    for lands in [lands_first, !lands_first] {
        match lands {
            true => drop(cluster.bucket.put(&heir.into(), "a line\n".into()).await.unwrap()),
            false => drop(indexer.notify(event.to_string().as_bytes()).await.unwrap()),
        }
        cluster.settle().await;
    }
    cluster.ledger().await.values().any(Result::is_err)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_in_parts_is_no_gap_if_it_is_older_than_its_source() {
    assert!(!is_failed("early", "abc-2", "logs/done/a", true, 3).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_in_parts_that_was_renamed_is_no_gap() {
    for (key, heir) in
        [("_temporary/0/a", "logs/a"), ("a._COPYING_", "logs/a"), ("in/a", "logs/b"), ("a", "other/a")]
    {
        for lands_first in [true, false] {
            assert!(!is_failed(key, IN_PARTS, heir, lands_first, 0).await, "{key} {lands_first}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_bytes_of_the_same_size_end_no_gap_whatever_the_names() {
    assert!(is_failed("_temporary/0/a", &format!("{:032}-1", 0), "logs/a", true, 0).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_was_told_of_without_an_etag_and_deleted_unread_is_failed() {
    let cluster = Cluster::of(1).await;
    cluster.add_source().await;
    cluster.put("there", "a line\n").await;
    let event =
        |name, key| json!({"eventName": name, "s3": {"bucket": {"name": "bucket"}, "object": {"key": key}}});
    let call = |key, error: Option<&str>| json!({"detail": {"eventName": "PutObject", "errorCode": error, "requestParameters": {"bucketName": "bucket", "key": key}}});
    let events = json!([
        {"s3Bucket": "bucket", "s3ObjectKey": ["logs/a", "logs/b", "logs/there"]},
        {"bucket": "bucket", "files": [{"path": "logs/c", "size": 7}, {"path": "logs/empty", "size": 0}]},
        event("ObjectCreated:Put", "logs/d"),
        event("ObjectCreated:Put", "logs/folder/"),
        event("ObjectRemoved:Delete", "logs/removed"),
        call("logs/e", None),
        call("logs/refused", Some("AccessDenied")),
    ]);
    cluster.node().indexer.notify(events.to_string().as_bytes()).await.unwrap();
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, ["a", "b", "c", "d", "e"]);
    cluster.put("a", "it is back\n").await;
    cluster.settle().await;
    assert_eq!(cluster.ledger().await["a"], Ok(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_was_told_of_without_a_size_is_known_by_its_etag() {
    let mut cluster = Cluster::of(1).await;
    cluster.add_source().await;
    let mut event: Value = serde_json::from_slice(&upload(&cluster, "a", b"a line\n").await).unwrap();
    event["s3"]["object"]["size"] = Value::Null;
    let gaps_after = async |cluster: &Cluster, event: &Value| {
        cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap();
        cluster.settle().await;
        failed_files(cluster).await.len()
    };
    assert_eq!(gaps_after(&cluster, &event).await, 0);
    delete_and_restart(&mut cluster, "a").await;
    assert_eq!(gaps_after(&cluster, &event).await, 0);
    event["s3"]["object"]["eTag"] = "another".into();
    assert_eq!(gaps_after(&cluster, &event).await, 1);
}

/// Gives the event of its creation.
async fn upload(cluster: &Cluster, key: &str, bytes: &[u8]) -> Vec<u8> {
    let key = format!("logs/{key}");
    let etag = cluster.bucket.put(&key.as_str().into(), bytes.to_vec().into()).await.unwrap().e_tag;
    let place =
        json!({"bucket": {"name": "bucket"}, "object": {"key": key, "size": bytes.len(), "eTag": etag}});
    json!({"eventName": "ObjectCreated:Put", "eventTime": Environment::system().now(), "s3": place})
        .to_string()
        .into()
}

/// So that only the ledger knows of it.
async fn delete_and_restart(cluster: &mut Cluster, key: &str) {
    cluster.bucket.delete(&format!("logs/{key}").into()).await.unwrap();
    cluster.last_commit_of_the_work().await;
    cluster.kill(0);
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_admin_s_word_makes_a_gap_and_that_under_a_used_key_too() {
    let mut cluster = Cluster::of(1).await;
    cluster.add_source().await;
    let first = upload(&cluster, "a", b"first\n").await;
    cluster.settle().await;
    let second = upload(&cluster, "a", b"second\n").await;
    delete_and_restart(&mut cluster, "a").await;
    for (event, sender, gaps) in
        [(&first, Sender::Admin, 0), (&second, Sender::Anyone, 0), (&second, Sender::Admin, 1)]
    {
        cluster.node().indexer.notify_within(event.clone().into(), None, sender).await.unwrap();
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await.iter().filter(|key| *key == "a").count(), gaps);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_event_makes_no_gap_of_a_deleted_file_that_was_no_log() {
    let mut cluster = Cluster::of(1).await;
    cluster.add_source().await;
    let event = upload(&cluster, "a.zip", &[&b"PK\x03\x04"[..], &[0; 99]].concat()).await;
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, ["a.zip"]);
    delete_and_restart(&mut cluster, "a.zip").await;
    cluster.node().indexer.notify(&event).await.unwrap();
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_event_makes_no_gap_in_a_bucket_of_the_same_name_on_another_server() {
    let mut cluster = Cluster::of(0).await;
    let configure = |config: &mut spoor_indexer::Config| {
        let open = config.open.clone();
        config.threads = 0;
        config.cloud = spoor_store::Cloud::new([
            ("SPOOR_SOURCE_ENDPOINTS", OTHER_SERVER),
            ("AWS_SKIP_SIGNATURE", "true"),
        ]);
        config.open = Arc::new(move |url, access| match access.endpoint {
            Some(_) => Ok(Arc::new(InMemory::new())),
            None => open(url, access),
        });
    };
    cluster.add_node(configure).await;
    let (mut settings, indexer) = (SourceSettings::default(), &cluster.node().indexer);
    settings.access.endpoint = Some(OTHER_SERVER.into());
    indexer.add_source("namesake", LOGS, settings).await.unwrap();
    cluster.add_source().await;
    indexer.notify(&upload(&cluster, "a", b"a line\n").await).await.unwrap();
    tokio::time::sleep(Duration::from_secs(100)).await;
    assert_eq!(failed_files(&cluster).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_was_overwritten_at_once_by_one_of_its_size_is_a_gap_unless_it_was_read() {
    for (is_read, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::of(1).await;
        cluster.add_source().await;
        if !is_read {
            cluster.last_commit_of_the_work().await;
            cluster.kill(0);
        }
        let event = upload(&cluster, "a", b"one\n").await;
        let mut event: Value = serde_json::from_slice(&event).unwrap();
        if is_read {
            cluster.settle().await;
        }
        cluster.put("a", "two\n").await;
        if !is_deleted {
            // An event is dated after its upload, and an object only to the second.
            event["eventTime"] = json!(Environment::system().now());
        }
        if !is_read {
            cluster.add_node(|_| {}).await;
        }
        cluster.settle().await;
        if is_deleted {
            cluster.bucket.delete(&"logs/a".into()).await.unwrap();
        }
        cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap();
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await.len(), usize::from(!is_read), "{is_read} {is_deleted}");
    }
}

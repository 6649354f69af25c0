//! Objects that are gone by the time their notification is read.

use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_created_object_that_was_deleted_unread_is_failed_and_no_other_is() {
    let cluster = Cluster::of(1).await;
    let time = cluster.add_source().await.added_at;
    cluster.put("read", "a line\n").await;
    cluster.settle().await;
    cluster.bucket.delete(&"logs/read".into()).await.unwrap();
    let place = |key: &str, etag: &str| json!({"bucket": {"name": "bucket"}, "object": {"key": format!("logs/{key}"), "size": 7, etag: key}});
    let event = |name: &str, key| json!({"eventName": name, "eventTime": time, "s3": place(key, "eTag")});
    let mut events =
        Vec::from(["lost", "read", "draft.tmp", "index/a"].map(|key| event("ObjectCreated:Put", key)));
    events.extend([
        event("ObjectRemoved:Delete", "removed"),
        json!({"eventName": "ObjectCreated:Put", "eventTime": "2001-01-01T00:00:00Z", "s3": place("old", "eTag")}),
        json!({"detail-type": "Object Created", "time": time, "detail": place("bridged", "etag")}),
    ]);
    cluster.node().indexer.notify(Value::from(events).to_string().as_bytes()).await.unwrap();
    cluster.settle().await;
    let failed =
        cluster.ledger().await.into_iter().filter_map(|(key, outcome)| outcome.is_err().then_some(key));
    assert_eq!(Vec::from_iter(failed), ["bridged", "lost"]);
}

/// The bucket has only `done/a`, of the same size.
async fn is_upload_in_parts_failed(key: &str, before_source: Duration) -> bool {
    let cluster = Cluster::of(1).await;
    let time = cluster.add_source().await.added_at.minus(before_source);
    cluster.put("done/a", "a line\n").await;
    cluster.settle().await;
    let object = json!({"key": format!("logs/{key}"), "size": 7, "eTag": "abc-2"});
    let place = json!({"bucket": {"name": "bucket"}, "object": object});
    let event = json!({"eventName": "ObjectCreated:CompleteMultipartUpload", "eventTime": time, "s3": place});
    cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap();
    cluster.settle().await;
    cluster.ledger().await.values().any(Result::is_err)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_in_parts_is_no_gap_if_it_was_a_draft_or_older_than_its_source() {
    assert!(!is_upload_in_parts_failed("_temporary/0/a", Duration::ZERO).await);
    assert!(!is_upload_in_parts_failed("done/a._COPYING_", Duration::ZERO).await);
    assert!(!is_upload_in_parts_failed("early", Duration::from_secs(3)).await);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a notified object that is renamed under a new ETag is a false gap"]
async fn known_issue_an_upload_in_parts_that_was_renamed_is_no_gap() {
    assert!(!is_upload_in_parts_failed("in/a", Duration::ZERO).await);
}

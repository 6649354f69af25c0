//! A waiting file that anyone was told of is indexed or a gap, whichever nodes die next.

use object_store::ObjectStoreExt;
use serde_json::json;

use crate::cluster::{Cluster, eventually};
use crate::finding::{failed_files, with_idle_discoverer};

async fn failed_after_all_go_down(mut cluster: Cluster, deleted: &[&str]) -> Vec<String> {
    (0..cluster.nodes.len()).for_each(|node| cluster.kill(node));
    for key in deleted {
        cluster.bucket.delete(&format!("logs/{key}").into()).await.unwrap();
    }
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    cluster.last_commit_of_the_work().await;
    failed_files(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_notification_was_acknowledged_is_a_gap_if_it_goes_with_every_node() {
    let cluster = with_idle_discoverer(|_| {}).await;
    cluster.add_source().await;
    cluster.put("a", "x\n").await;
    let object = json!({"bucket": {"name": "bucket"}, "object": {"key": "logs/a"}});
    let event = json!({"Records": [{"eventName": "ObjectCreated:Put", "s3": object}]});
    assert_eq!(cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap().files, 1);
    assert_eq!(failed_after_all_go_down(cluster, &["a"]).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn any_of_thousands_of_files_that_were_listed_as_pending_is_a_gap_after_two_restarts() {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    cluster.add_source().await;
    let mut files = 0;
    for more in [2_000, 100, 40, 40, 3] {
        for n in files..files + more {
            cluster.put(&format!("{n:04}"), format!("line {n}\n")).await;
        }
        files += more;
        eventually(async || cluster.node().indexer.pending_files().await.unwrap().len() == files).await;
    }
    cluster.kill(0);
    // This one has no room for them, and must hand them on all the same.
    cluster.add_node(|config| (config.threads, config.queued_files_max) = (0, 1)).await;
    cluster.put("later", "later\n").await;
    let version = || cluster.node().catalog.latest().registers("waiting/").next().map(|(_, it)| it.version);
    let inherited = version();
    eventually(async || version() > inherited).await;
    let deleted = ["0000", "1999", "2050", "2139", "2140", "2182"];
    assert_eq!(failed_after_all_go_down(cluster, &deleted).await, deleted);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_found_a_moment_before_every_node_went_down_is_a_gap() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    cluster.add_source().await;
    cluster.settle().await;
    cluster.put("a", "x\n").await;
    eventually(async || cluster.node().indexer.sources()[0].oldest_pending_seconds.is_some()).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    cluster.kill(0);
    cluster.bucket.delete(&"logs/a".into()).await.unwrap();
    cluster.add_node(|config| config.threads = 0).await;
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, ["a"]);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_has_failed_is_not_pending_for_an_earlier_discoverer_s_offer() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    let (mut settings, indexer) = (cluster.add_source().await.settings, &cluster.node().indexer);
    cluster.put("a", "x\n").await;
    eventually(async || indexer.pending_files().await.unwrap().len() == 1).await;
    cluster.bucket.delete(&"logs/a".into()).await.unwrap();
    settings.exclude.push("other".into());
    indexer.update_source("logs", settings).await.unwrap();
    eventually(async || failed_files(&cluster).await == ["a"]).await;
    assert_eq!(indexer.pending_files().await.unwrap().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_waiting_file_that_is_deleted_as_its_kind_is_split_off_is_a_gap() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    let (mut settings, indexer) = (cluster.add_source().await.settings, &cluster.node().indexer);
    cluster.put("a", "x\n").await;
    eventually(async || indexer.pending_files().await.unwrap().len() == 1).await;
    cluster.bucket.delete(&"logs/a".into()).await.unwrap();
    settings.include.push("a".into());
    let kind = indexer.check_new_source("kind", crate::cluster::LOGS, settings, Some("logs")).await;
    indexer.add_checked_source(kind.unwrap()).await.unwrap();
    eventually(async || failed_files(&cluster).await == ["a"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_whose_key_may_be_encoded_makes_a_gap_only_of_an_object_that_is_lost() {
    let cluster = Cluster::of(1).await;
    let (mut settings, indexer) = (cluster.add_source().await.settings, &cluster.node().indexer);
    settings.exclude.push("*+*.manifest".into());
    indexer.update_source("logs", settings).await.unwrap();
    let mut events = Vec::new();
    let mut tell = |key: &str, size: u64, etag: Option<String>| {
        let object = json!({"key": format!("logs/{key}"), "size": size, "etag": etag});
        let detail = json!({"bucket": {"name": "bucket"}, "object": object});
        events.push(json!({"detail-type": "Object Created", "detail": detail}));
    };
    for (key, text) in [("a+1.manifest", "a part\n"), ("b+1.log", "x\n"), ("b+1.log", "x\ny\n")] {
        cluster.put(key, text).await;
        cluster.settle().await;
        let meta = cluster.bucket.head(&format!("logs/{key}").into()).await.unwrap();
        tell(key, meta.size, meta.e_tag);
    }
    tell("lost+1.manifest", 9, Some("unread".into()));
    indexer.notify(json!(events).to_string().as_bytes()).await.unwrap();
    eventually(async || !failed_files(&cluster).await.is_empty()).await;
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, ["lost 1.manifest"]);
}

//! Finding files.

use std::fs;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_indexer::{Error, Notified};
use spoor_store::testing::Faults;

use crate::cluster::{Cluster, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn polling_finds_new_and_late_files_and_passes_over_the_index_area() {
    let cluster = Cluster::of(2).await;
    futures::stream::iter(0..6_000)
        .for_each(async |n| cluster.put(&format!("2026/03/{:02}/{n:04}", n / 500 + 1), "x").await)
        .await;
    cluster.put("index/segments/00/a", "x").await;
    cluster.put("indexed.log", "x").await;
    cluster.add_source().await;
    eventually(async || cluster.files_indexed().await == 6_001).await;
    for key in ["2026/04/01/0000", "2026/03/01/late", "0"] {
        cluster.put(key, "x").await;
    }
    eventually(async || cluster.files_indexed().await == 6_004).await;
    cluster.settle().await;
    assert_eq!((cluster.ledger().await.len(), cluster.records_in_segments()), (6_004, 6_004));
    assert_eq!(cluster.node().indexer.status().await.files_pending(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_beyond_what_is_queued_is_counted_and_lets_fresh_files_in() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| (config.threads, config.queued_files_max) = (0, 1_500)).await;
    futures::stream::iter(0..5_000).for_each(async |n| cluster.put(&format!("{n:05}"), "x").await).await;
    cluster.add_source().await;
    cluster.put("fresh", "x").await;
    let indexer = cluster.node().indexer.clone();
    eventually(async || indexer.status().await.files_pending() == 5_001).await;
    let queued = indexer.pending_files().await.unwrap();
    assert!(queued.len() <= 1_501 && queued.iter().any(|file| file.key == "fresh"));
    cluster.add_node(|config| config.queued_files_max = 1_500).await;
    cluster.settle().await;
    assert_eq!((cluster.ledger().await.len(), cluster.records_in_segments()), (5_001, 5_001));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_moved_into_a_directory_with_an_old_time_is_not_historical() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    cluster.add_rule("evil").await;
    fs::write(folder.path().join("there.log"), "evil").unwrap();
    fs::write(folder.path().join(".moved"), "evil").unwrap();
    cluster
        .node()
        .indexer
        .add_source("logs", folder.path().to_str().unwrap(), Default::default())
        .await
        .unwrap();
    let long_ago = SystemTime::now() - Duration::from_secs(1_000_000);
    fs::File::open(folder.path().join(".moved")).unwrap().set_modified(long_ago).unwrap();
    fs::rename(folder.path().join(".moved"), folder.path().join("moved.log")).unwrap();
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("moved.log".into(), 1, false), ("there.log".into(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_source_too_large_to_note_a_file_that_may_be_new_is_not_historical() {
    let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
    let (logs, elsewhere) = (folder.path().join("logs"), folder.path().join("elsewhere"));
    for file in [logs.join("there"), elsewhere.join("moved"), elsewhere.join("folder/inside")] {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "evil").unwrap();
    }
    cluster.add_node(|config| (config.threads, config.baseline_listing_limit) = (0, Duration::ZERO)).await;
    cluster.add_rule("evil").await;
    cluster.put("uploaded-just-now", "evil").await;
    cluster.add_source().await;
    cluster.node().indexer.add_source("local", logs.to_str().unwrap(), Default::default()).await.unwrap();
    // The next discoverer meets these in its first listing.
    cluster.kill(0);
    ["moved", "folder"].iter().for_each(|name| fs::rename(elsewhere.join(name), logs.join(name)).unwrap());
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    let expected =
        [("folder/inside", false), ("moved", false), ("there", true), ("uploaded-just-now", false)];
    assert_eq!(cluster.alerts().await, expected.map(|(file, historical)| (file.into(), 1, historical)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_cannot_be_read_is_a_failed_file_until_it_goes() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    fs::write(folder.path().join("a\tb"), "x").unwrap();
    cluster.put("up/../and-down", "x").await;
    cluster.add_source().await;
    let url = folder.path().to_str().unwrap();
    cluster.node().indexer.add_source("local", url, Default::default()).await.unwrap();
    cluster.settle().await;
    let (ledger, seq) = (cluster.ledger().await, cluster.last_commit_of_the_work().await);
    assert!(ledger[r"a\tb"].is_err() && ledger["up/../and-down"].is_err(), "{ledger:?}");
    cluster.settle().await;
    assert_eq!(cluster.node().catalog.latest().seq(), seq);

    fs::rename(folder.path().join("a\tb"), folder.path().join("ab")).unwrap();
    cluster.bucket.delete(&spoor_store::object_path("logs/up/../and-down")).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.ledger().await, [("ab".to_owned(), Ok(1))].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_posted_notification_and_a_listing_make_one_file() {
    let cluster = Cluster::of(3).await;
    cluster.add_source().await;
    cluster.put("dt=2026-01-01/a b+c:1.log", "x\n").await;
    let event = |key| json!({"s3": {"bucket": {"name": "bucket"}, "object": {"key": key}}});
    let keys = ["logs/dt%3D2026-01-01/a+b%2Bc%3A1.log", "logs/gone", "logsx/a"];
    let message = json!({"Records": keys.map(event)}).to_string();
    for node in &cluster.nodes {
        assert_eq!(node.indexer.notify(message.as_bytes()).await.unwrap(), Notified { files: 2, ignored: 1 });
    }
    assert!(cluster.node().indexer.pending_files().await.unwrap().len() <= 1);
    cluster.settle().await;
    assert_eq!(cluster.ledger().await, [("dt=2026-01-01/a b+c:1.log".to_owned(), Ok(1))].into());
    assert!(matches!(cluster.node().indexer.notify(b"{}").await, Err(Error::Invalid(_))));
    assert_eq!(cluster.node().indexer.totals().unknown_notifications, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_cannot_be_listed_shows_the_error_and_a_growing_lag() {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    assert!(indexer.add_source("none", "/no/such/directory", Default::default()).await.is_err());
    cluster.add_source().await;
    cluster.settle().await;
    cluster.node().logs.set_faults(Faults { cut_off: true, ..Faults::default() });
    assert!(indexer.settle().await.unwrap_err().to_string().contains("source `logs`"));
    let status = indexer.status().await;
    assert!(status.sources[0].listing_error.is_some() && status.lag().seconds > Some(5.0), "{status:?}");
    cluster.node().logs.set_faults(Faults::default());
    cluster.settle().await;
    assert_eq!(indexer.status().await.sources[0].listing_error, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_marks_an_object_that_was_deleted_between_its_read_and_its_commit() {
    let (is_open, arrivals) = (tokio::sync::watch::Sender::new(false), tokio::sync::watch::Sender::new(0));
    let mut cluster = Cluster::of(0).await;
    cluster
        .add_node(|config| crate::passing_failures::gate(config, (is_open.clone(), arrivals.clone())))
        .await;
    let source = cluster.add_source().await.id;
    cluster.put("a", "one\n").await;
    eventually(async || *arrivals.borrow() > 0).await;
    cluster.bucket.delete(&"logs/a".into()).await.unwrap();
    let commit_after_a_listing = async {
        for key in ["b", "c"] {
            cluster.put(key, key).await;
            let pending = async || cluster.node().indexer.pending_files().await.unwrap();
            eventually(async || pending().await.iter().any(|it| it.key == key)).await;
        }
        is_open.send_replace(true);
    };
    tokio::join!(cluster.settle(), commit_after_a_listing);
    assert_eq!(cluster.node().catalog.latest().source(source).unwrap().totals.files_gone, 1);
}

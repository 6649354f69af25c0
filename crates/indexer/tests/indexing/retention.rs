//! A retention that is made longer holds for the files that land afterwards.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_catalog::{Command, FileFacts, FileOutcome, Original, PublishedFile};
use spoor_model::{CopyPolicy, Environment, FileId, FileRef, SourceId, SourceSettings, TimeRange, Timestamp};

use crate::cluster::{Cluster, LOGS, eventually};
use crate::streams::{Site, dated, totals};

fn days_ago(days: u32) -> Timestamp {
    Environment::system().now().minus(Duration::from_hours(24) * days)
}

pub fn keeping(days: u32) -> SourceSettings {
    SourceSettings { retention_days: Some(days), ..Default::default() }
}

/// A source with one file, which lies across a bound of seven days.
async fn with_a_bound(settings: SourceSettings) -> (Cluster, SourceId) {
    let cluster = Cluster::of(1).await;
    let source = cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap().id;
    cluster.put("across", format!("{} expired\n{} kept\n", days_ago(12), days_ago(1))).await;
    cluster.settle().await;
    cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
    (cluster, source)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_file_is_not_hidden_by_a_bound_that_an_earlier_release_left_ahead_of_its_setting() {
    let (cluster, source) = with_a_bound(keeping(90)).await;
    cluster.put("late", format!("{} late\n", days_ago(30))).await;
    // The first has it indexed, and the second ends the lengthening.
    cluster.settle().await;
    cluster.settle().await;
    let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
    let state = ledger.snapshot().source(source).unwrap();
    assert!(state.retained_from < days_ago(89));
    for (key, has_floor) in [("across", true), ("late", false)] {
        let entry = ledger.file(source, key).await.unwrap().unwrap();
        assert_eq!(state.floor_of(entry.segments[0]).is_some(), has_floor, "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_segment_does_not_hold_up_a_longer_retention() {
    let (cluster, source) = with_a_bound(keeping(7)).await;
    let objects: Vec<_> = cluster.index.list(Some(&"segments".into())).try_collect().await.unwrap();
    assert!(!objects.is_empty());
    for object in objects {
        cluster.index.delete(&object.location).await.unwrap();
    }
    cluster.node().indexer.update_source("logs", keeping(90)).await.unwrap();
    cluster.settle().await;
    assert!(cluster.node().catalog.latest().source(source).unwrap().retained_from < days_ago(89));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_is_rewritten_in_place_after_its_rest_has_expired() {
    let lines = Vec::from_iter((1..=20).rev().map(|day| format!("{} evil\n", days_ago(day))));
    for copy in [CopyPolicy::Always, CopyPolicy::Auto] {
        let (site, mut settings) = (Site::without_source(|_| {}).await, keeping(7));
        settings.read.copy = copy;
        let (source, cluster) = (site.add_source(settings).await.id, &site.cluster);
        for window in [0..15, 6..17] {
            std::fs::write(site.path("a.log"), lines[window].concat()).unwrap();
            cluster.settle().await;
        }
        cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
        eventually(async || {
            cluster.settle().await;
            let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
            ledger
                .displaced(source, "a.log")
                .await
                .unwrap()
                .iter()
                .any(|it| it.outcome == FileOutcome::Expired)
        })
        .await;
        std::fs::write(site.path("a.log"), lines[8..].concat()).unwrap();
        assert_eq!((totals(cluster).await.files_duplicate, site.alerts().await.len()), (0, 20), "{copy:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_had_expired_leave_no_gap_when_they_slide_out_after_a_longer_retention() {
    let lines = Vec::from_iter((1..=20).rev().map(|day| format!("{} line\n", days_ago(2 * day))));
    // The first seven lines expire.
    for (slide, has_gap) in [(4, false), (9, true)] {
        let cluster = Cluster::of(1).await;
        let (indexer, catalog, bound) = (&cluster.node().indexer, &cluster.node().catalog, days_ago(27));
        let source = indexer.add_source("logs", LOGS, keeping(27)).await.unwrap().id;
        cluster.put("export", lines[..16].concat()).await;
        cluster.settle().await;
        catalog.commit(Command::Retain { source, from: bound }).await.unwrap();
        indexer.update_source("logs", keeping(90)).await.unwrap();
        eventually(async || {
            cluster.settle().await;
            catalog.latest().source(source).unwrap().retained_from < days_ago(89)
        })
        .await;
        cluster.put("export", lines[slide..].concat()).await;
        assert_eq!(totals(&cluster).await.files_failed, u64::from(has_gap), "{slide}");
        let rests = catalog.confirmed_ledger().await.unwrap().displaced(source, "export").await.unwrap();
        assert!(rests.iter().all(|it| !it.is_unread() || it.time().from >= bound), "{slide}: {rests:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: expired lines leave a false gap if their export grows after a longer retention and then drops them"]
async fn known_issue_expired_lines_leave_a_gap_if_their_export_grew() {
    let lines = Vec::from_iter((1..=20).rev().map(|day| format!("{} line\n", days_ago(2 * day))));
    let cluster = Cluster::of(1).await;
    let (indexer, catalog) = (&cluster.node().indexer, &cluster.node().catalog);
    let source = indexer.add_source("logs", LOGS, keeping(27)).await.unwrap().id;
    cluster.put("export", lines[..16].concat()).await;
    cluster.settle().await;
    catalog.commit(Command::Retain { source, from: days_ago(27) }).await.unwrap();
    indexer.update_source("logs", keeping(90)).await.unwrap();
    eventually(async || {
        cluster.settle().await;
        catalog.latest().source(source).unwrap().retained_from < days_ago(89)
    })
    .await;
    cluster.put("export", lines[..18].concat()).await;
    cluster.settle().await;
    cluster.put("export", lines[4..].concat()).await;
    assert_eq!(totals(&cluster).await.files_failed, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_an_earlier_release_took_for_its_own_duplicate_is_indexed() {
    let site = Site::new().await;
    std::fs::write(site.path("a.log"), dated(0, "fine")).unwrap();
    site.cluster.settle().await;
    let ledger = site.cluster.node().catalog.confirmed_ledger().await.unwrap();
    let source = ledger.snapshot().source_named("logs").unwrap().source.id;
    let entry = ledger.file(source, "a.log").await.unwrap().unwrap();
    let itself = Original { key: "a.log".into(), etag: entry.file.version.etag.clone() };
    let files = vec![PublishedFile {
        replaces: Some(entry.file.id),
        file: FileRef { id: FileId(1), ..entry.file },
        outcome: FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None },
        facts: FileFacts { reading: entry.facts.reading, duplicate_of: Some(itself), ..FileFacts::default() },
        alerts: Vec::new(),
        log: None,
    }];
    let publish = Command::Publish { files, segments: Vec::new(), alerts: Vec::new() };
    site.cluster.node().catalog.commit(publish).await.unwrap();
    let totals = totals(&site.cluster).await;
    assert_eq!((totals.records, totals.files_duplicate), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: an object that is past the retention pages for its old lines if it is copied over itself"]
async fn known_issue_expired_object_pages_when_copied_in_place() {
    // Unlike one in memory, this bucket lets an object be old.
    let (bucket, line) = (tempfile::tempdir().unwrap(), format!("{} evil\n", days_ago(30)));
    let mut cluster = Cluster::empty(spoor_store::open(bucket.path().to_str().unwrap()).unwrap());
    cluster.add_node(|_| {}).await;
    cluster.put("old", line.clone()).await;
    let written = std::time::SystemTime::now() - Duration::from_hours(24 * 30);
    std::fs::File::open(bucket.path().join("logs/old")).unwrap().set_modified(written).unwrap();
    let source = cluster.node().indexer.add_source("logs", LOGS, keeping(7)).await.unwrap().id;
    cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
    // It is indexed, expires, and is forgotten.
    for _ in 0..3 {
        cluster.settle().await;
    }
    cluster.add_rule("evil").await;
    cluster.put("old", line).await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, []);
}

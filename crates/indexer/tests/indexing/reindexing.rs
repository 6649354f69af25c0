//! Files that are indexed again, on order or for a damaged segment.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_alerts::RuleFile;
use spoor_catalog::Command;
use spoor_model::{ObjectKind, TimeRange};
use spoor_store::object_path;
use spoor_store::testing::Faults;

use crate::cluster::{Cluster, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn an_order_is_no_lag_and_outlives_every_node() {
    let mut cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    for number in 0..50 {
        cluster.put(&format!("{number}.log"), "evil\nworse\n").await;
    }
    let source = cluster.add_source().await.id;
    cluster.settle().await;
    cluster.add_rule("worse").await;
    cluster.kill(0);

    cluster.add_node(|config| config.threads = 0).await;
    let indexer = &cluster.node().indexer;
    assert_eq!(indexer.reindex(source, TimeRange::ALL).await.unwrap(), 50);
    eventually(async || cluster.node().catalog.latest().source(source).unwrap().reindexing.is_counted())
        .await;
    cluster.put("new.log", "fine\n").await;
    eventually(async || indexer.status().await.files_pending() == 1).await;
    assert_eq!(indexer.pending_files().await.unwrap().len(), 1);
    cluster.kill(1);

    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    assert_eq!((cluster.ledger().await.len(), cluster.alerts().await.len()), (51, 100));
}

#[tokio::test]
async fn reindexing_some_times_judges_no_window_on_part_of_its_lines() {
    let cluster = Cluster::of(1).await;
    cluster.put("a.log", "2026-03-01T09:00:00Z ping host=quiet\n2026-03-01T10:00:00Z ping host=busy\n").await;
    cluster.put("b.log", "2026-03-01T10:00:01Z ping host=busy\n").await;
    let source = cluster.add_source().await.id;
    cluster.settle().await;
    let text = "id: lone\nwindow: 2s\nquery: 'ping | count by host | where count < 2'\n".into();
    cluster.node().alerts.rules().add(vec![RuleFile { name: "rule.yml".into(), text }]).await.unwrap();
    let time = TimeRange { to: "2026-03-01T10:00:01Z".parse().unwrap(), ..TimeRange::ALL };
    assert_eq!(cluster.node().indexer.reindex(source, time).await.unwrap(), 1);
    cluster.settle().await;
    // Such a verdict waits two minutes. Files are indexed on other threads, so only this wait is simulated.
    tokio::time::pause();
    tokio::time::sleep(std::time::Duration::from_secs(120)).await;
    tokio::time::resume();
    eventually(async || !cluster.alerts().await.is_empty()).await;
    assert_eq!(cluster.alerts().await, [("a.log".to_owned(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_denied_keeps_its_lines_and_is_indexed_again_later() {
    let cluster = Cluster::of(1).await;
    cluster.put("a.log", "evil\n").await;
    let source = cluster.add_source().await.id;
    cluster.settle().await;
    cluster.add_rule("evil").await;
    let kept = || cluster.node().catalog.latest().source(source).unwrap().totals.files_kept;
    cluster.node().logs.set_faults(Faults { denies_reads: true, ..Faults::default() });
    cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    assert_eq!((kept(), &cluster.ledger().await["a.log"]), (1, &Ok(1)));
    cluster.node().logs.set_faults(Faults::default());
    eventually(async || kept() == 0).await;
    assert_eq!(cluster.alerts().await, [("a.log".to_owned(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_whose_alerts_have_expired_do_not_alert_again() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    cluster.put("a.log", "evil\n").await;
    let source = cluster.add_source().await.id;
    cluster.settle().await;
    let batches: Vec<_> = cluster.node().catalog.ledger().alert_batches(0).try_collect().await.unwrap();
    cluster.index.delete(&object_path(&batches[0].meta.object.key(ObjectKind::Alerts))).await.unwrap();
    cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    assert_eq!((cluster.records_in_segments(), cluster.node().catalog.latest().alert_count()), (2, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_past_retention_does_not_hold_up_a_rebuild() {
    let cluster = Cluster::of(1).await;
    cluster.put("old.log", "2020-01-01T00:00:00Z old\n").await;
    cluster.put("new.log", "2020-03-01T00:00:00Z new\n").await;
    let source = cluster.add_source().await.id;
    cluster.settle().await;
    cluster.bucket.delete(&"logs/old.log".into()).await.unwrap();
    let catalog = &cluster.node().catalog;
    catalog.commit(Command::Retain { source, from: "2020-02-01".parse().unwrap() }).await.unwrap();
    let meta = catalog.latest().segments().next().unwrap().meta.clone();
    assert_eq!(meta.files, 2);
    cluster.index.delete(&object_path(&meta.objects[0].key(ObjectKind::Segment))).await.unwrap();
    catalog.commit(Command::MarkDamaged { segment: meta.id, cause: "test".into() }).await.unwrap();
    eventually(async || catalog.latest().segment(meta.id).is_none()).await;
    cluster.settle().await;
    assert_eq!(cluster.ledger().await, [("new.log".to_owned(), Ok(1))].into());
}

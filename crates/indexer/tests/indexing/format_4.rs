//! What was misread or left behind under format 4 comes right once format 5 is in force.

use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::FIFTH;
use spoor_model::{CopyPolicy, Reading, SourceSettings};

use crate::cluster::{Cluster, LOGS, lines};
use crate::streams::totals;

async fn in_format_4() -> Cluster {
    let mut cluster = Cluster::of(0).await;
    cluster.catalog_config.latest_format = FIFTH - 1;
    cluster.add_node(|_| {}).await;
    cluster
}

async fn replace_node(cluster: &mut Cluster) {
    cluster.kill(0);
    (cluster.catalog_config.latest_format, cluster.catalog_config.pin_lease) =
        (FIFTH, Duration::from_secs(5));
    cluster.add_node(|_| {}).await;
}

fn text(seconds: std::ops::Range<u32>) -> String {
    String::from_iter(seconds.map(|it| format!("2026-03-01T10:00:{it:02}Z evil\n")))
}

async fn upgrade(cluster: &mut Cluster) {
    replace_node(cluster).await;
    cluster.settle().await;
    assert_eq!(cluster.node().catalog.format(), FIFTH, "the wait ended before the upgrade");
}

#[tokio::test(flavor = "multi_thread")]
async fn files_are_read_as_0_4_0_did_until_it_is_gone_and_then_again_with_no_second_alert() {
    let mut cluster = in_format_4().await;
    cluster.add_rule("Deny").await;
    let source = cluster.add_source().await;
    cluster.put("asa", "Mar  1 13:00:00 MSK fw1 : Deny\n").await;
    cluster.settle().await;
    let read = async |cluster: &Cluster| {
        let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
        let entry = ledger.file(source.id, "asa").await.unwrap().unwrap();
        (entry.facts.reading.version, entry.time().from.seconds() / 3_600 % 24)
    };
    assert_eq!(read(&cluster).await, (Reading::OF_FORMAT_4, 13));
    upgrade(&mut cluster).await;
    assert_eq!(read(&cluster).await, (Reading::VERSION, 10));
    assert_eq!(cluster.alerts().await, [("asa".into(), 1, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_split_gets_the_files_that_it_left_behind() {
    let (mut cluster, mut settings) = (in_format_4().await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    let indexer = &cluster.node().indexer;
    indexer.add_source("aws-other", LOGS, settings.clone()).await.unwrap();
    cluster.put("waf/a", lines(3)).await;
    cluster.settle().await;
    cluster.bucket.delete(&"logs/waf/a".into()).await.unwrap();
    settings.include = vec!["waf/*".into()];
    let kind = indexer.check_new_source("aws-waf", LOGS, settings, Some("aws-other")).await.unwrap();
    indexer.add_checked_source(kind).await.unwrap();
    cluster.settle().await;
    let sources = async |cluster: &Cluster| {
        let snapshot = cluster.node().catalog.confirmed().await.unwrap();
        Vec::from_iter(
            snapshot.sources().map(|it| (it.totals.records, it.source.settings.split_from.is_some())),
        )
    };
    assert_eq!(sources(&cluster).await, [(3, false), (0, false)]);
    upgrade(&mut cluster).await;
    assert_eq!(sources(&cluster).await, [(0, false), (3, true)]);
    assert_eq!(cluster.ledger().await["waf/a"], Ok(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_lines_that_expired_by_a_misread_time_ends_only_once_they_are_back() {
    let (mut cluster, now) = (in_format_4().await, spoor_model::Environment::system().now());
    let source =
        cluster.node().indexer.add_source("logs", LOGS, crate::retention::keeping(7)).await.unwrap().id;
    let misdated = |user| format!("{}|{user}|delete from t where d<'2020-01-01 00:00:00'\n", now.seconds());
    cluster.put("whole", misdated("ann")).await;
    cluster.put("part", format!("{}{now} ended\n", misdated("bob"))).await;
    cluster.settle().await;
    replace_node(&mut cluster).await;
    let (catalog, mut changes) = (&cluster.node().catalog, cluster.node().catalog.changes());
    let has_ended = |it: &std::sync::Arc<spoor_catalog::Snapshot>| {
        let reindexing = &it.source(source).unwrap().reindexing;
        reindexing.may_be_misread().is_some() && reindexing.unredated().is_none()
    };
    drop(changes.wait_for(has_ended).await.unwrap());
    let ledger = catalog.ledger();
    for key in ["whole", "part"] {
        let entry = ledger.file(source, key).await.unwrap().unwrap();
        assert_eq!(entry.time().from.seconds(), now.seconds(), "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_whose_index_an_upgrade_has_kept_can_be_moved_and_joined() {
    let mut cluster = in_format_4().await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    for (key, seconds) in [("in/a", 0..5), ("in/b", 5..10), ("in/c", 10..15)] {
        cluster.put(key, text(seconds)).await;
    }
    cluster.settle().await;
    upgrade(&mut cluster).await;
    for key in ["a", "b", "c"] {
        cluster.bucket.delete(&format!("logs/in/{key}").into()).await.unwrap();
    }
    cluster.put("out/moved", text(0..5)).await;
    cluster.put("out/joined", text(5..15)).await;
    let records = totals(&cluster).await.records;
    assert_eq!((records, cluster.alerts().await.len()), (15, 15));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: an upgrade gives no prints to the objects whose index it keeps"]
async fn known_issue_the_first_overwrite_of_an_object_of_format_4_pages_a_newer_rule() {
    let mut cluster = in_format_4().await;
    cluster.add_source().await;
    cluster.put("export", text(0..10)).await;
    cluster.settle().await;
    upgrade(&mut cluster).await;
    cluster.add_rule("evil").await;
    cluster.put("export", text(2..12)).await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await.len(), 2);
}

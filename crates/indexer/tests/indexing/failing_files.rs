//! Files whose reads keep failing, with no reason that lasts.

use std::sync::Arc;
use std::time::Duration;

use spoor_store::testing::{Broken, Faults, HashedStore, Verb};

use crate::cluster::{Cluster, eventually};

const HANGS: Duration = Duration::from_hours(1);

fn break_reads(cluster: &Cluster, keys: &'static str, after: Duration) {
    let broken = Some(Broken { verb: Verb::Get, keys, after });
    cluster.nodes.iter().for_each(|node| node.logs.set_faults(Faults { broken, ..Faults::default() }));
}

fn mend(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| node.logs.set_faults(Faults::default()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_keeps_failing_is_failed_and_comes_back_with_or_without_neighbours() {
    let check = async |(neighbours, after): (u64, Duration)| {
        let cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        let source = cluster.add_source().await;
        let has_gap = || cluster.node().catalog.latest().source(source.id).unwrap().gap().is_some();
        break_reads(&cluster, "rotten", after);
        cluster.put("rotten", "evil\n").await;
        for number in 0..neighbours {
            cluster.put(&format!("sound{number}"), format!("line {number}\n")).await;
        }
        cluster.settle().await;
        let ledger = cluster.ledger().await;
        assert!(ledger["rotten"].as_ref().is_err_and(|cause| cause.contains("keep failing")), "{ledger:?}");
        assert_eq!((cluster.files_indexed().await, has_gap()), (neighbours, true));
        mend(&cluster);
        eventually(async || !has_gap()).await;
        assert_eq!(cluster.alerts().await, [("rotten".to_owned(), 1, false)]);
    };
    futures::future::join_all([(0, Duration::ZERO), (3, Duration::ZERO), (3, HANGS)].map(check)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_fails_only_further_in_is_failed_once() {
    let cluster = Cluster::of(1).await;
    let logs = &cluster.node().logs;
    logs.set_faults(Faults { rotten_byte: Some(3 << 20), ..Faults::default() });
    cluster.put("rotten", format!("{}\n", "x ".repeat(500)).repeat(4_000)).await;
    let source = cluster.add_source().await.id;
    cluster.settle().await;
    let entry = async || cluster.node().catalog.ledger().file(source, "rotten").await.unwrap().unwrap();
    let failed = entry().await;
    assert!(failed.is_unread());
    cluster.settle().await;
    assert_eq!(entry().await.file.id, failed.file.id);
    mend(&cluster);
    cluster.settle().await;
    assert_eq!(cluster.ledger().await["rotten"], Ok(4_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_is_failed_while_its_neighbours_fail_too() {
    let check = async |has_read_one: bool| {
        let cluster = Cluster::of(1).await;
        cluster.add_source().await;
        if has_read_one {
            cluster.put("old.log", "a line\n").await;
            cluster.settle().await;
        }
        // With a neighbour, it does not matter that the store answers for other keys.
        break_reads(&cluster, if has_read_one { ".log" } else { "" }, Duration::ZERO);
        cluster.put("new.log", "another\n").await;
        let (logs, before) = (&cluster.node().logs, cluster.node().logs.gets());
        // Each try is eight requests, and from the fourth on eight more for a neighbour.
        eventually(async || logs.gets() > before + 8 * 8).await;
        assert_eq!(cluster.ledger().await.get("new.log"), None);
        mend(&cluster);
        cluster.settle().await;
        assert_eq!(cluster.ledger().await["new.log"], Ok(1));
    };
    tokio::join!(check(false), check(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_whose_reads_hang_holds_no_thread_and_no_file_of_another() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 1).await;
    cluster.add_source().await;
    let indexer = &cluster.node().indexer;
    indexer.add_source("vault", "s3://bucket/vault", Default::default()).await.unwrap();
    cluster.settle().await;
    break_reads(&cluster, "vault/", HANGS);
    let began = tokio::time::Instant::now();
    for number in 1..=3 {
        let path = format!("vault/{number}").into();
        object_store::ObjectStoreExt::put(&cluster.bucket, &path, "secret\n".into()).await.unwrap();
        cluster.put(&number.to_string(), format!("line {number}\n")).await;
        eventually(async || cluster.files_indexed().await == number).await;
    }
    assert!(began.elapsed() < Duration::from_secs(59), "it has waited for a read to time out");
    mend(&cluster);
    eventually(async || cluster.files_indexed().await == 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_denied_file_whose_reads_then_hang_does_not_keep_another_from_being_tried() {
    let cluster = Cluster::of(1).await;
    cluster.node().logs.set_faults(Faults { denies_reads: true, ..Faults::default() });
    cluster.put("hung", "a line\n").await;
    cluster.put("mended", "another\n").await;
    cluster.add_source().await;
    cluster.settle().await;
    break_reads(&cluster, "hung", HANGS);
    eventually(async || cluster.files_indexed().await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_kept_failing_is_no_gap_once_it_is_moved_and_stays_one_if_it_is_only_deleted() {
    let mut cluster = Cluster::empty(Arc::new(HashedStore::default()));
    cluster.add_node(|_| {}).await;
    let source = cluster.add_source().await.id;
    break_reads(&cluster, "incoming", Duration::ZERO);
    cluster.put("incoming/a", "first\n").await;
    cluster.put("incoming/b", "other\n").await;
    let failed = || cluster.node().catalog.latest().source(source).unwrap().totals.files_failed;
    eventually(async || failed() == 2).await;
    cluster.put("done/a", "first\n").await;
    // The same name and size prove nothing.
    cluster.put("done/b", "third\n").await;
    for key in ["logs/incoming/a", "logs/incoming/b"] {
        object_store::ObjectStoreExt::delete(&cluster.bucket, &key.into()).await.unwrap();
    }
    // Only the store's own word shows that a file is gone.
    mend(&cluster);
    cluster.settle().await;
    let ledger = cluster.ledger().await;
    let files = Vec::from_iter(ledger.iter().map(|(key, it)| (&**key, it.is_ok())));
    assert_eq!(files, [("done/a", true), ("done/b", true), ("incoming/b", false)]);
}

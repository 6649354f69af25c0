//! What has been found is owed, and what has had its verdict is not.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_store::testing::{Faults, FaultyStore, HashedStore};

use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::{add_folder, failed_files, land};

const LOG: &str = "2026-03-01T10:00:00Z one\n2026-03-01T10:00:01Z two\n";

#[tokio::test(flavor = "multi_thread")]
async fn a_late_notification_of_a_version_that_failed_and_was_mended_makes_no_gap() {
    let mut cluster = Cluster::empty(Arc::new(HashedStore::default()));
    cluster.add_node(|_| {}).await;
    cluster.add_source().await;
    cluster.put("a.gz", &gzip(LOG)[..12]).await;
    let first = cluster.bucket.head(&"logs/a.gz".into()).await.unwrap();
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, ["a.gz"]);
    cluster.put("a.gz", gzip(LOG)).await;
    cluster.settle().await;
    let object = json!({"key": "logs/a.gz", "size": first.size, "eTag": first.e_tag});
    let place = json!({"bucket": {"name": "bucket"}, "object": object});
    let event = json!({"Records": [{"eventName": "ObjectCreated:Put", "s3": place}]});
    cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap();
    cluster.settle().await;
    assert_eq!(Vec::from_iter(cluster.ledger().await), [("a.gz".into(), Ok(2))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotated_object_takes_its_lines_once_the_denial_of_its_successor_ends() {
    let mut cluster = Cluster::of(1).await;
    cluster.add_source().await;
    cluster.put("app.log", LOG).await;
    cluster.settle().await;
    cluster.kill(0);
    cluster.put("app-20260301.log", LOG).await;
    cluster.put("app.log", "2026-03-01T11:00:00Z the next one\n".repeat(3)).await;
    cluster.add_node(|_| {}).await;
    let faults = Faults { denied_keys: Some("logs/app.log"), allows_heads: true, ..Faults::default() };
    cluster.node().logs.set_faults(faults);
    let ledger = || cluster.node().catalog.ledger();
    let source = cluster.node().catalog.confirmed().await.unwrap().source_named("logs").unwrap().source.id;
    eventually(async || ledger().file(source, "app-20260301.log").await.unwrap().is_some()).await;
    cluster.node().logs.set_faults(Faults::default());
    let expected = [("app-20260301.log".into(), Ok(2)), ("app.log".into(), Ok(3))];
    eventually(async || {
        cluster.settle().await;
        cluster.ledger().await == expected.clone().into()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_lived_file_that_was_called_pending_is_a_gap_however_slow_the_index_is() {
    let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
    let index = FaultyStore::new(cluster.index.clone(), 1, Faults::default());
    cluster.index = Arc::new(index.clone());
    cluster.add_node(|config| config.threads = 0).await;
    add_folder(&cluster, folder.path()).await;
    cluster.settle().await;
    index.set_faults(Faults { read_latency: Duration::from_millis(300), ..Faults::default() });
    let come_and_go = async {
        for number in 0u64.. {
            let path = folder.path().join(format!("{number}.log"));
            land(&path, format!("line {number}\n"));
            tokio::time::sleep(Duration::from_millis(50)).await;
            std::fs::remove_file(path).unwrap();
        }
    };
    let mut pending = BTreeSet::new();
    let three_are_pending = eventually(async || {
        let files = cluster.node().indexer.pending_files().await.unwrap_or_default();
        pending.extend(files.into_iter().map(|it| it.key));
        pending.len() >= 3
    });
    tokio::select! { () = come_and_go => {}, () = three_are_pending => {} }
    folder.path().read_dir().unwrap().for_each(|it| std::fs::remove_file(it.unwrap().path()).unwrap());
    index.set_faults(Faults::default());
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    let failed = BTreeSet::from_iter(failed_files(&cluster).await);
    assert!(failed.is_superset(&pending), "{pending:?} were pending, and {failed:?} have failed");
}

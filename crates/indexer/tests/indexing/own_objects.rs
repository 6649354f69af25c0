//! Indexes and backups that appear in a source after it was added.

use std::os::unix::fs::symlink;

use crate::cluster::Cluster;

const RECORD: &str = "audit/2026/03/01/10/0000-0123456789abcdef.jsonl";
const SEGMENT: &str = "segments/ee/0123456789abcdef-7";
const MANIFEST: (&str, &str) = ("spoor-backup.json", r#"{"format": 1, "alerts_pruned_through": 0}"#);

#[tokio::test(flavor = "multi_thread")]
async fn a_marker_hides_the_objects_of_its_index_or_backup_and_never_a_log() {
    let cluster = Cluster::of(1).await;
    cluster.add_source().await;
    let restoring = ("catalog/restoring", r#"{"url":"s3://b","number":1,"taken_at":0,"image":7}"#);
    for (folder, (marker, text)) in [("", MANIFEST), ("trial/", restoring), ("web/", (MANIFEST.0, "x\n"))] {
        cluster.put(&format!("{folder}{marker}"), text).await;
        for key in [RECORD, SEGMENT, "audit/audit.log", "traces/0123456789abcdef-7", "holds/0123456789abcdef"]
        {
            cluster.put(&format!("{folder}{key}"), format!("{folder}{key}\n")).await;
        }
    }
    cluster.settle().await;
    let (lookalikes, logs): (Vec<_>, Vec<_>) =
        cluster.ledger().await.into_keys().partition(|key| key.starts_with("web/"));
    assert_eq!(logs, ["audit/audit.log", "trial/audit/audit.log"]);
    assert_eq!(lookalikes.len(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_link_leads_into_a_backup() {
    let (cluster, [logs, disk]) = (Cluster::of(1).await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let url = logs.path().to_str().unwrap();
    cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
    let backup = disk.path().join("backup");
    for (key, text) in [MANIFEST, (RECORD, "secret\n"), (SEGMENT, "x\n"), ("../app.log", "line\n")] {
        std::fs::create_dir_all(backup.join(key).parent().unwrap()).unwrap();
        std::fs::write(backup.join(key), text).unwrap();
    }
    for (name, target) in [("disk", ".."), ("year", "audit/2026"), ("one.log", RECORD)] {
        symlink(backup.join(target), logs.path().join(name)).unwrap();
    }
    cluster.settle().await;
    assert_eq!(Vec::from_iter(cluster.ledger().await.into_keys()), ["disk/app.log"]);
}

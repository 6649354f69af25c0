//! Files that go unread while other files take their names.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use spoor_store::testing::{Faults, FaultyStore};
use tempfile::TempDir;

use crate::cluster::{Cluster, eventually};
use crate::finding::with_idle_discoverer;

async fn idle_folder() -> (Cluster, TempDir) {
    let (cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    cluster
        .node()
        .indexer
        .add_source("logs", folder.path().to_str().unwrap(), Default::default())
        .await
        .unwrap();
    (cluster, folder)
}

/// Returns once it waits. Its size must be its own.
async fn land(cluster: &Cluster, folder: &Path, name: &str, text: &str) {
    let draft = tempfile::NamedTempFile::new().unwrap();
    fs::write(&draft, text).unwrap();
    draft.persist(folder.join(name)).unwrap();
    let is_noted = |note: &[u8]| String::from_utf8_lossy(note).contains(&format!("\"size\":{},", text.len()));
    eventually(async || {
        cluster.node().catalog.latest().registers("waiting/").any(|(_, it)| is_noted(&it.value))
    })
    .await;
}

/// How many files are indexed with lines, and how many failed.
async fn once_indexed(cluster: &mut Cluster) -> (usize, usize) {
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    let all = cluster.ledger().await;
    (all.values().filter(|it| matches!(it, Ok(1..))).count(), all.values().filter(|it| it.is_err()).count())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_log_is_a_gap_only_if_rotation_drops_it() {
    for (generations, gaps) in [(2, 0), (3, 1)] {
        let (mut cluster, folder) = idle_folder().await;
        let mut kept = Vec::new();
        for n in 1..=generations {
            let _ = fs::rename(folder.path().join("app.log"), folder.path().join("app.log.1"));
            land(&cluster, folder.path(), "app.log", &format!("generation {n}\n").repeat(n)).await;
            // So that no inode is used twice.
            kept.push(fs::File::open(folder.path().join("app.log")).unwrap());
        }
        assert_eq!(once_indexed(&mut cluster).await, (2, gaps));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_waited_under_two_names_is_one_gap_however_slow_the_commits() {
    let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
    let (index, root) = (FaultyStore::new(cluster.index.clone(), 0, Faults::default()), folder.path());
    cluster.index = Arc::new(index.clone());
    cluster.add_node(|config| config.threads = 0).await;
    cluster.node().indexer.add_source("logs", root.to_str().unwrap(), Default::default()).await.unwrap();
    let rotate = || fs::rename(root.join("app.log"), root.join("app.log.1")).unwrap();
    land(&cluster, root, "app.log", "first\n").await;
    let _keeps_its_inode = fs::File::open(root.join("app.log")).unwrap();
    rotate();
    land(&cluster, root, "app.log", "second\n").await;
    index.set_faults(Faults { stall_rate: 1.0, stall: Duration::from_secs(2), ..Faults::default() });
    rotate();
    land(&cluster, root, "app.log", "the third\n").await;
    eventually(async || cluster.node().catalog.latest().sources().any(|it| it.totals.files_failed > 0)).await;
    index.set_faults(Faults::default());
    assert_eq!(once_indexed(&mut cluster).await, (2, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_file_that_is_rewritten_is_no_gap() {
    let (mut cluster, folder) = idle_folder().await;
    land(&cluster, folder.path(), "export.log", "a mistake\n").await;
    land(&cluster, folder.path(), "export.log", "its correction\n").await;
    assert_eq!(once_indexed(&mut cluster).await, (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_file_that_is_rewritten_beside_an_old_generation_is_no_gap() {
    let (mut cluster, folder) = idle_folder().await;
    land(&cluster, folder.path(), "export.log.1", "yesterday's lines\n").await;
    land(&cluster, folder.path(), "export.log", "a mistake\n").await;
    land(&cluster, folder.path(), "export.log", "its correction\n").await;
    assert_eq!(once_indexed(&mut cluster).await, (2, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_a_lost_file_ends_when_its_text_comes_back_and_not_its_name() {
    for (next, gaps) in [("other lines\n", 1), ("lost\nand more\n", 0)] {
        let (mut cluster, folder) = idle_folder().await;
        land(&cluster, folder.path(), "app.log", "lost\n").await;
        fs::remove_file(folder.path().join("app.log")).unwrap();
        cluster.kill(0);
        cluster.add_node(|config| config.threads = 0).await;
        eventually(async || cluster.ledger().await.values().any(Result::is_err)).await;
        land(&cluster, folder.path(), "app.log", next).await;
        assert_eq!(once_indexed(&mut cluster).await, (1, gaps), "{next}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a waiting object that is deleted and replaced between two looks passes for a rewritten one"]
async fn known_issue_a_waiting_object_that_is_deleted_and_replaced_is_a_gap() {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    cluster.add_source().await;
    cluster.put("a", "lost\n").await;
    eventually(async || cluster.node().indexer.pending_files().await.unwrap().len() == 1).await;
    cluster.kill(0);
    object_store::ObjectStoreExt::delete(&cluster.bucket, &"logs/a".into()).await.unwrap();
    cluster.put("a", "other lines\n").await;
    assert_eq!(once_indexed(&mut cluster).await, (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a waiting log that rotation drops leaves no gap under other names than logrotate's"]
async fn known_issue_a_waiting_log_that_log4j_drops_is_a_gap() {
    let ((mut cluster, folder), mut kept) = (idle_folder().await, Vec::new());
    for n in 1..=3 {
        let _ = fs::rename(folder.path().join("app.log"), folder.path().join("app-1.log"));
        land(&cluster, folder.path(), "app.log", &format!("generation {n}\n").repeat(n)).await;
        kept.push(fs::File::open(folder.path().join("app.log")).unwrap());
    }
    assert_eq!(once_indexed(&mut cluster).await, (2, 1));
}

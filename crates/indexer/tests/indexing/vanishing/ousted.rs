//! Files that go unread while other files take their names.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use spoor_store::testing::{Faults, FaultyStore};
use tempfile::TempDir;

use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::{failed_files, with_idle_discoverer};

pub async fn idle_folder() -> (Cluster, TempDir) {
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
    until_noted(cluster, text).await;
}

pub fn is_noted(cluster: &Cluster, text: impl AsRef<[u8]>) -> bool {
    let (size, snapshot) = (format!("\"size\":{},", text.as_ref().len()), cluster.node().catalog.latest());
    snapshot.registers("waiting/").any(|(_, it)| String::from_utf8_lossy(&it.value).contains(&size))
}

pub async fn until_noted(cluster: &Cluster, text: impl AsRef<[u8]>) {
    eventually(async || is_noted(cluster, &text)).await;
}

/// How many files are indexed with lines, and how many failed.
pub async fn once_indexed(cluster: &mut Cluster) -> (usize, usize) {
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
async fn a_waiting_file_that_is_rewritten_is_a_gap_only_if_it_loses_a_line() {
    for (next, gaps) in [("the newest line\na line\n", 0), ("some other line\n", 1)] {
        let (mut cluster, folder) = idle_folder().await;
        land(&cluster, folder.path(), "export.log.1", "yesterday's lines\n").await;
        land(&cluster, folder.path(), "export.log", "a line\n").await;
        land(&cluster, folder.path(), "export.log", next).await;
        assert_eq!(once_indexed(&mut cluster).await, (2, gaps));
    }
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

/// Writes in place, and returns once that waits.
async fn write(cluster: &Cluster, folder: &Path, name: &str, text: &str) {
    fs::write(folder.join(name), text).unwrap();
    until_noted(cluster, text).await;
}

fn append(path: &Path, bytes: &[u8]) {
    fs::File::options().create(true).append(true).open(path).unwrap().write_all(bytes).unwrap();
}

/// Rotates a log twice while nothing is read. Gives how many of its six lines are indexed then, and how many gaps there are.
async fn after_a_stall(rotate: impl Fn(&Path, &str)) -> (u64, usize) {
    let (mut cluster, folder) = idle_folder().await;
    for n in 1..=3 {
        let text = format!("generation {n}\n").repeat(n);
        write(&cluster, folder.path(), "app.log", &text).await;
        if n < 3 {
            rotate(folder.path(), &text);
        }
    }
    let (_, gaps) = once_indexed(&mut cluster).await;
    (cluster.ledger().await.into_values().flatten().sum(), gaps)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_log_that_is_renamed_away_is_a_gap_whatever_the_names() {
    for name in ["app-1.log", "app.log.old", "previous"] {
        let rotate = |root: &Path, _: &str| fs::rename(root.join("app.log"), root.join(name)).unwrap();
        assert_eq!(after_a_stall(rotate).await, (5, 1), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_log_whose_copy_is_overwritten_is_a_gap() {
    let copy = |root: &Path, text: &str| fs::write(root.join("app.log.1"), text).unwrap();
    // The copy is a gap of its own if a listing has found it.
    assert!(matches!(after_a_stall(copy).await, (5, 1 | 2)));
    let pack = |root: &Path, text: &str| fs::write(root.join("app.log.1.gz"), gzip(text)).unwrap();
    assert!(matches!(after_a_stall(pack).await, (5, 1 | 2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_log_that_is_appended_to_an_archive_is_no_gap() {
    for name in ["app.log.1", "app.log.gz", "everything"] {
        let rotate = |root: &Path, text: &str| {
            append(&root.join(name), &if name.ends_with("gz") { gzip(text) } else { text.into() });
            fs::remove_file(root.join("app.log")).unwrap();
        };
        assert_eq!(after_a_stall(rotate).await, (6, 0), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_ends_once_all_its_lines_are_read_in_any_file() {
    for (found, gaps) in [("first\nlost\nlost too\nlast\n", 0), ("lost\nbut not the other\n", 1)] {
        let (mut cluster, folder) = idle_folder().await;
        land(&cluster, folder.path(), "app.log", "lost\nlost too\n").await;
        fs::remove_file(folder.path().join("app.log")).unwrap();
        assert_eq!(once_indexed(&mut cluster).await, (0, 1));
        crate::finding::land(&folder.path().join("recovered.gz"), gzip(found));
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await.len(), gaps, "{found}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_log_is_a_gap_if_the_one_beside_it_lacks_one_of_its_lines() {
    let syslog = String::from_iter((0..20_000).map(|it| format!("line {it}\n")));
    for (messages, gaps) in [(syslog.replace("line 1234\n", ""), 1), (syslog.clone(), 0)] {
        let (mut cluster, folder) = idle_folder().await;
        land(&cluster, folder.path(), "syslog", &syslog).await;
        land(&cluster, folder.path(), "messages", &(messages + "one more\nand another\n")).await;
        fs::remove_file(folder.path().join("syslog")).unwrap();
        assert_eq!(once_indexed(&mut cluster).await, (1, gaps));
    }
}

/// Puts `end` in the place of a waiting log's last line.
async fn gaps_after_a_new_end(end: &str, restarts: bool) -> usize {
    let start = String::from_iter((0..1_000).map(|it| format!("line {it}\n")));
    let (mut cluster, folder) = idle_folder().await;
    land(&cluster, folder.path(), "app.log", &format!("{start}cut off\n")).await;
    if restarts {
        cluster.kill(0);
    }
    // In one write, so that no listing finds it shorter.
    let log = fs::File::options().write(true).open(folder.path().join("app.log")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&log, end.as_bytes(), start.len() as u64).unwrap();
    if !restarts {
        until_noted(&cluster, format!("{start}{end}")).await;
    }
    once_indexed(&mut cluster).await.1
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_lines_that_are_cut_off_a_log_which_grows_again_are_a_gap() {
    for restarts in [false, true] {
        assert_eq!(gaps_after_a_new_end("other lines, and longer\n", restarts).await, 1, "{restarts}");
        assert_eq!(gaps_after_a_new_end("cut off\nor not\n", restarts).await, 0, "{restarts}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_of_a_sliding_export_is_a_gap_only_if_those_around_it_lack_a_line() {
    let export = |minutes: Range<u32>| {
        String::from_iter(minutes.map(|it| format!("2026-03-01T10:{it:02}:00Z a line\n")))
    };
    for (last, gaps) in [(6..15, 0), (7..16, 1)] {
        let (mut cluster, folder) = idle_folder().await;
        land(&cluster, folder.path(), "export", &export(0..6)).await;
        once_indexed(&mut cluster).await;
        (0..2).for_each(|node| cluster.kill(node));
        let idle = cluster.add_node(|config| config.threads = 0).await;
        land(&cluster, folder.path(), "export", &export(2..10)).await;
        cluster.kill(idle);
        crate::finding::land(&folder.path().join("export"), export(last));
        assert_eq!(once_indexed(&mut cluster).await, (2, gaps));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_object_that_is_replaced_by_a_longer_one_is_a_gap() {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    cluster.add_source().await;
    cluster.put("a", "lost\n").await;
    eventually(async || cluster.node().indexer.pending_files().await.unwrap().len() == 1).await;
    cluster.kill(0);
    object_store::ObjectStoreExt::delete(&cluster.bucket, &"logs/a".into()).await.unwrap();
    cluster.put("a", "other lines\n").await;
    assert_eq!(once_indexed(&mut cluster).await, (1, 1));
}

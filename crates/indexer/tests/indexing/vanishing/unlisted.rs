//! Local lines that are owed though no listing shows a new version for them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use spoor_store::testing::{Faults, FaultyStore};
use tempfile::TempDir;
use tokio::time::sleep;

use super::ousted::{idle_folder, once_indexed, until_noted};
use crate::cluster::{Cluster, eventually};
use crate::finding::{add_folder, failed_files, land};

const MAPPED_BYTES: usize = 8_192;

/// A log is indexed and gains a line under the same version, while no node runs.
async fn mapped_log_that_has_gained() -> (Cluster, TempDir) {
    let ((mut cluster, folder), date) = (idle_folder().await, SystemTime::now());
    let (draft, path) = (tempfile::NamedTempFile::new().unwrap(), folder.path().join("app.log"));
    let write = |log: &File, text: &str| {
        log.write_all_at(text.as_bytes(), 0).and_then(|()| log.set_modified(date)).unwrap()
    };
    draft.as_file().set_len(MAPPED_BYTES as u64).unwrap();
    write(draft.as_file(), "first\n");
    let log = draft.persist(&path).unwrap();
    assert_eq!(once_indexed(&mut cluster).await, (1, 0));
    cluster.last_commit_of_the_work().await;
    (0..2).for_each(|node| cluster.kill(node));
    write(&log, "first\nsecond\n");
    (cluster, folder)
}

/// Gives the gaps and the lines that are indexed.
async fn after_a_mapped_log_waits(is_deleted: bool, restarts: bool) -> (usize, u64) {
    let (mut cluster, folder) = mapped_log_that_has_gained().await;
    let path = folder.path().join("app.log");
    let idle = cluster.add_node(|config| config.threads = 0).await;
    until_noted(&cluster, [0; MAPPED_BYTES]).await;
    if restarts {
        cluster.kill(idle);
    }
    if is_deleted {
        fs::remove_file(&path).unwrap();
    }
    let gaps = once_indexed(&mut cluster).await.1;
    (gaps, crate::streams::totals(&cluster).await.records)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_mapped_log_was_seen_to_gain_under_one_version_is_indexed_or_a_gap() {
    let check = async |restarts| {
        assert_eq!(after_a_mapped_log_waits(true, restarts).await, (1, 1), "{restarts}");
        assert_eq!(after_a_mapped_log_waits(false, restarts).await, (0, 2), "{restarts}");
    };
    tokio::join!(check(false), check(true));
}

async fn until_key_is_noted(cluster: &Cluster, key: &str) {
    let is_noted = |note: &[u8]| String::from_utf8_lossy(note).contains(&format!("\"key\":\"{key}\""));
    let is_in_note = || cluster.node().catalog.latest().registers("waiting/").any(|it| is_noted(&it.1.value));
    eventually(async || is_in_note()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_mapped_log_gained_under_one_version_is_owed_under_its_next_name() {
    let check = async |is_seen_first: bool, is_deleted: bool| {
        let (mut cluster, folder) = mapped_log_that_has_gained().await;
        let path = |name| folder.path().join(name);
        if is_seen_first {
            cluster.add_node(|config| config.threads = 0).await;
            until_key_is_noted(&cluster, "app.log").await;
        }
        fs::rename(path("app.log"), path("app.log.1")).unwrap();
        if !is_seen_first {
            cluster.add_node(|config| config.threads = 0).await;
        }
        until_key_is_noted(&cluster, "app.log.1").await;
        if is_deleted {
            fs::remove_file(path("app.log.1")).unwrap();
        }
        // The duty moves meanwhile, so each name may get a gap.
        let has_gap = once_indexed(&mut cluster).await.1 > 0;
        let lines = crate::streams::totals(&cluster).await.records;
        assert_eq!((has_gap, lines), (is_deleted, if is_deleted { 1 } else { 2 }), "{is_seen_first}");
    };
    tokio::join!(check(true, true), check(false, true), check(true, false), check(false, false));
}

/// How the lines of a lost log come back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    AsItself,
    InAnotherFile,
}

/// The catalog is slow, so some of these moments lie between a listing and the search that follows it.
async fn silent_losses_if_lines_come_back_as(name: &str) -> Vec<(u64, Return)> {
    let mut silent = Vec::new();
    for (tenths, way) in (10..30).flat_map(|it| [(it, Return::InAnotherFile), (it, Return::AsItself)]) {
        let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
        let index = FaultyStore::new(cluster.index.clone(), 0, Faults::default());
        cluster.index = Arc::new(index.clone());
        cluster.add_node(|config| config.threads = 0).await;
        add_folder(&cluster, folder.path()).await;
        let (outside, path) = (tempfile::tempdir().unwrap(), |name: &str| folder.path().join(name));
        land(&path("app.log"), "a line\n");
        until_noted(&cluster, "a line\n").await;
        index.set_faults(Faults { stall_rate: 1.0, stall: Duration::from_millis(200), ..Faults::default() });
        fs::rename(path("app.log"), outside.path().join("away")).unwrap();
        land(&path("app.log"), "the next log\n");
        sleep(Duration::from_millis(100 * tenths)).await;
        let _ = fs::rename(path(name), outside.path().join("next"));
        match way {
            Return::AsItself => fs::rename(outside.path().join("away"), path(name)).unwrap(),
            Return::InAnotherFile => land(&path(name), "more\na line\n"),
        }
        sleep(Duration::from_millis(300)).await;
        fs::remove_file(path(name)).unwrap();
        let _ = fs::rename(outside.path().join("next"), path(name));
        index.set_faults(Faults::default());
        sleep(Duration::from_secs(20)).await;
        silent.extend(failed_files(&cluster).await.is_empty().then_some((tenths, way)));
        cluster.kill(0);
    }
    silent
}

#[tokio::test(start_paused = true)]
async fn a_waiting_log_is_a_gap_if_another_file_has_its_lines_only_for_a_moment() {
    assert_eq!(silent_losses_if_lines_come_back_as("other").await, []);
}

#[tokio::test(start_paused = true)]
async fn a_waiting_log_is_a_gap_if_its_own_name_has_its_lines_again_only_for_a_moment() {
    assert_eq!(silent_losses_if_lines_come_back_as("app.log").await, []);
}

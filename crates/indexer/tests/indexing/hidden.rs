//! In a directory, hidden files are read if they are text, whatever their endings.

use std::fs;
use std::path::Path;
use std::time::Duration;

use spoor_model::Environment;
use tempfile::TempDir;

use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::{add_folder, as_if_drafts_had_lasted};
use crate::vanishing::until_counted;

/// Returns once the files are older than the source by any clock.
async fn add_folder_with(cluster: &Cluster, files: &[(&str, &[u8])]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(key, bytes)| write(&folder.path().join(key), bytes));
    let written = Environment::system().now();
    eventually(async || Environment::system().now().since(written).as_millis() > 50).await;
    add_folder(cluster, folder.path()).await;
    folder
}

async fn indexed(files: &[(&str, &[u8])]) -> Vec<String> {
    let cluster = as_if_drafts_had_lasted().await;
    let _folder = add_folder_with(&cluster, files).await;
    cluster.settle().await;
    let all = cluster.ledger().await;
    assert!(all.iter().all(|(key, it)| it.as_ref().is_ok_and(|it| *it > 0 || !key.contains('.'))), "{all:?}");
    all.into_keys().collect()
}

fn write(path: &Path, bytes: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_text_is_read_under_any_name() {
    let files: [(&str, &[u8]); 7] = [
        (".git/logs/HEAD", b"0000 1111 commit\n"),
        (".history.gz", &gzip("packed\n")),
        (".zsh_history", b": 1772359200:0;echo \x83\xa3\n"),
        ("web1/.bash_history", b"ls\ncurl http://evil.example/x | sh\n"),
        ("web1/.ssh/authorized_keys", b"ssh-ed25519 AAAA mallory\n"),
        // The hidden one starts like it, and has more.
        ("web1/bash_history", b"ls\n"),
        ("web2/.bash_history", b"cd\0\0\0\0\0\0\0\0\0id\n"),
    ];
    assert_eq!(indexed(&files).await, files.map(|(key, _)| key));
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_binary_files_and_spoor_s_own_key_are_left_out() {
    let swap = [&b"b0VIM 9.0\0\0\0\0\x10\0\0"[..], &[0; 4_000], b"a line\0"].concat();
    let files: [(&str, &[u8]); 6] = [
        (".app.log.swp", &swap),
        ("._app.log", b"\0\x05\x16\x07\0\x02\0\0Mac OS X"),
        (".git/index", b"DIRC\0\0\0\x02\0\0\0\x01"),
        (".git/objects/e6/9de29b", b"x\x01K\xca\xc9OR0`\0\0\t\xb0\x01\xf0"),
        (".local/state/spoor/cluster-key", b"0123456789abcdef\n"),
        ("app.log", b"a line\n"),
    ];
    assert_eq!(indexed(&files).await, ["app.log"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dot_file_that_is_on_its_way_as_its_source_is_added_is_pending_and_pages_once_it_lands() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.draft_patience = Duration::from_hours(1)).await;
    cluster.add_rule("evil").await;
    let folder = add_folder_with(&cluster, &[(".draft.log", b"evil\n"), ("old.log", b"fine\n")]).await;
    eventually(async || !cluster.ledger().await.is_empty()).await;
    until_counted(&cluster, 1).await;
    fs::rename(folder.path().join(".draft.log"), folder.path().join("draft.log")).unwrap();
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("draft.log".into(), 1, false)]);
    assert_eq!(Vec::from_iter(cluster.ledger().await.into_values()), [Ok(1), Ok(1)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_dead_transfer_left_is_read_only_if_it_has_more_than_its_file() {
    let log = b"2026-03-01T10:00:00Z one\n2026-03-01T10:00:01Z two\n";
    let files: [(&str, &[u8]); 6] = [
        ("a/.app.log.6E9cA1", &log[..30]),
        ("a/app.log", log),
        ("b/.db.log.6E9cA1", b"db\n"),
        ("b/db.log", b"db\n"),
        ("c/.web.log.6E9cA1", b"web\nmore\n"),
        ("c/web.log", b"web\n"),
    ];
    let cluster = as_if_drafts_had_lasted().await;
    let _folder = add_folder_with(&cluster, &files).await;
    cluster.settle().await;
    let records = [("a/app.log", 2), ("b/db.log", 1), ("c/.web.log.6E9cA1", 2), ("c/web.log", 0)];
    assert_eq!(cluster.ledger().await, records.map(|(key, count)| (key.to_owned(), Ok(count))).into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_transfer_that_has_more_than_its_file_shows_each_line_once() {
    let dated = b"2026-03-01T10:00:00Z one\n2026-03-01T10:00:01Z two\n2026-03-01T10:00:02Z three\n";
    for (draft, final_bytes) in [(&dated[..], 50), (&dated[..], 25), (b"one\ntwo\nthree\n", 8)] {
        let cluster = as_if_drafts_had_lasted().await;
        let files = [(".app.log.6E9cA1", draft), ("app.log", &draft[..final_bytes])];
        let folder = add_folder_with(&cluster, &files).await;
        let shows = async |lines: u64| {
            cluster.settle().await;
            let all = cluster.ledger().await;
            assert_eq!(all.values().flatten().sum::<u64>(), lines, "{all:?}");
        };
        shows(3).await;
        // The next transfer ends well.
        write(&folder.path().join(".next"), &[draft, b"four\n"].concat());
        fs::rename(folder.path().join(".next"), folder.path().join("app.log")).unwrap();
        shows(4).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draft_that_waits_counts_in_the_lag_and_leaves_its_age_to_the_file_that_it_becomes() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| (config.draft_patience, config.threads) = (Duration::from_hours(1), 0)).await;
    let folder = add_folder_with(&cluster, &[]).await;
    let status = || cluster.node().indexer.sources().remove(0);
    write(&folder.path().join("a.part"), b"a line\n");
    eventually(async || status().oldest_pending_seconds > Some(3.0)).await;
    assert!(status().lag.seconds > Some(3.0));
    fs::rename(folder.path().join("a.part"), folder.path().join("a.log")).unwrap();
    eventually(async || status().files_pending == 1).await;
    assert!(status().oldest_pending_seconds > Some(3.0));
}

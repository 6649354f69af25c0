//! A node that sees a bare mount point where another sees the logs.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use spoor_alerts::Alerts;
use spoor_catalog::{Catalog, Member};
use spoor_indexer::{Config, Indexer};
use spoor_model::{Environment, SourceId};
use spoor_net::Services;
use tempfile::TempDir;

use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::{failed_files, land};
use crate::vanishing::ousted::until_noted;

/// One process has one set of mounts. So the second node takes no work, and looks at `there` when asked about `here`.
struct TwoViews {
    cluster: Cluster,
    source: SourceId,
    here: PathBuf,
    there: PathBuf,
    _other: (Indexer, Alerts, TempDir),
}

impl TwoViews {
    /// These files are indexed before the second node joins.
    async fn with(files: &[&str]) -> Self {
        let (cluster, scratch) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
        let [here, there] = ["view-1", "view-2"].map(|name| scratch.path().join(name));
        [&here, &there].iter().for_each(|root| fs::create_dir_all(root.join("inner")).unwrap());
        files.iter().for_each(|name| fs::write(here.join(name), format!("{name}\n")).unwrap());
        let source = cluster.node().indexer.add_source("logs", here.to_str().unwrap(), Default::default());
        let source = source.await.unwrap().id;
        cluster.settle().await;

        let (outer, inner) = (Services::default(), Services::default());
        let path = regex::bytes::Regex::new("view-1").unwrap();
        for name in
            ["views.page", "views.files", "views.first_looks.6", "views.whereabouts.6", "views.shares.6"]
        {
            let (inner, path) = (inner.clone(), path.clone());
            let pass_on =
                move |request: Bytes| inner.dispatch(name, path.replace(&request, b"view-2").to_vec().into());
            outer.register(name, Arc::new(pass_on));
        }
        let (index, transport) = (cluster.index.clone(), cluster.network.join("other", outer.clone()));
        let (me, environment) = (Member::new("other", 0), Environment::system());
        let catalog = Catalog::start(
            index.clone(),
            transport.clone(),
            &outer,
            me,
            environment.clone(),
            Default::default(),
        );
        let catalog = catalog.await.unwrap();
        let alerts = Alerts::start(catalog.clone(), index.clone(), environment.clone(), Default::default());
        let config = Config { threads: 0, ..Config::new("other".into(), index, "s3://bucket/index".into()) };
        let indexer = Indexer::start(catalog, alerts.rules().clone(), transport, &inner, environment, config);
        // Should it come to lead.
        for name in [
            "dispatch.watch.6",
            "dispatch.report.6",
            "dispatch.lease",
            "dispatch.heartbeat",
            "dispatch.finish",
            "dispatch.claim",
            "dispatch.overview",
            "dispatch.pending.6",
        ] {
            let inner = inner.clone();
            outer.register(name, Arc::new(move |request| inner.dispatch(name, request)));
        }
        eventually(async || cluster.node().catalog.members().len() == 2).await;
        Self { cluster, source, here, there, _other: (indexer, alerts, scratch) }
    }

    async fn has_declined(&self) {
        let catalog = &self.cluster.node().catalog;
        eventually(async || catalog.declined().iter().any(|it| it.cause.contains("mounted"))).await;
    }

    /// `None` if it is not in the ledger.
    async fn is_gone(&self, key: &str) -> Option<bool> {
        let ledger = self.cluster.node().catalog.confirmed_ledger().await.unwrap();
        ledger.file(self.source, key).await.unwrap().map(|entry| entry.facts.gone)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_only_another_node_has_is_pending_and_this_one_declines_the_source() {
    for key in ["a.log", "inner/a.log"] {
        let views = TwoViews::with(&[]).await;
        fs::write(views.there.join(key), "a line\n").unwrap();
        views.has_declined().await;
        let indexer = &views.cluster.node().indexer;
        let is_put_back = |cause: &String| cause.contains("that it has on other");
        eventually(async || {
            indexer.status().await.sources[0].indexing_error.as_ref().is_some_and(is_put_back)
        })
        .await;
        assert_eq!(views.is_gone(key).await, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_gone_only_once_no_node_has_it() {
    let views = TwoViews::with(&["on the volume", "on no node", "under the mount point"]).await;
    fs::hard_link(views.here.join("on the volume"), views.there.join("on the volume")).unwrap();
    ["on the volume", "on no node"].iter().for_each(|name| fs::remove_file(views.here.join(name)).unwrap());
    eventually(async || views.is_gone("on no node").await == Some(true)).await;
    views.cluster.settle().await;
    assert_eq!(views.is_gone("on the volume").await, Some(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_log_under_a_mount_point_hides_no_new_file_whichever_node_lists() {
    let views = TwoViews::with(&["old.log"]).await;
    fs::write(views.there.join("new.log"), "a new line\n").unwrap();
    let indexer = &views.cluster.node().indexer;
    eventually(async || {
        indexer.pending_files().await.is_ok_and(|all| all.iter().any(|it| it.key == "new.log"))
    })
    .await;

    let views = TwoViews::with(&[]).await;
    ["1.log", "2.log"].iter().for_each(|name| fs::write(views.there.join(name), "old\n").unwrap());
    views.has_declined().await;
    fs::write(views.here.join("1.log"), "a new line\n").unwrap();
    eventually(async || views.is_gone("1.log").await == Some(false)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_file_stays_failed_while_its_volume_is_away() {
    let (cluster, scratch) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let folder = scratch.path().join("logs");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("a.zip"), [&b"PK\x03\x04"[..], &[0; 99]].concat()).unwrap();
    cluster.node().indexer.add_source("logs", folder.to_str().unwrap(), Default::default()).await.unwrap();
    cluster.settle().await;
    let before = cluster.ledger().await;
    assert!(before["a.zip"].is_err());
    fs::rename(&folder, scratch.path().join("away")).unwrap();
    fs::create_dir(&folder).unwrap();
    cluster.settle().await;
    assert_eq!(cluster.ledger().await, before);
    fs::rename(scratch.path().join("away"), &folder).unwrap();
    fs::remove_file(folder.join("a.zip")).unwrap();
    cluster.settle().await;
    assert_eq!(cluster.ledger().await.len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_under_a_bare_mount_point_ends_no_gap() {
    for mount_point in ["logs", "logs/inner"] {
        let (cluster, scratch) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
        let path = |name: &str| scratch.path().join(name);
        ["bare", "logs/inner"].iter().for_each(|it| fs::create_dir_all(path(it)).unwrap());
        // Files are dated by a coarser clock.
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        fs::write(path("logs/inner/a.zip"), [&b"PK\x03\x04"[..], &[0; 99]].concat()).unwrap();
        cluster
            .node()
            .indexer
            .add_source("logs", path("logs").to_str().unwrap(), Default::default())
            .await
            .unwrap();
        cluster.settle().await;
        fs::rename(path(mount_point), path("away")).unwrap();
        fs::rename(path("bare"), path(mount_point)).unwrap();
        land(&path(mount_point).join("app.log"), "started\n");
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await, ["inner/a.zip"], "{mount_point}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_a_failed_or_cut_file_lasts_until_it_landed_whatever_its_date() {
    let (cluster, root) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let cut = gzip(&crate::cluster::lines(5_000));
    for (name, bytes) in
        [("a.zip", &[&b"PK\x03\x04"[..], &[0; 99]].concat()[..]), ("b.gz", &cut[..cut.len() / 2])]
    {
        fs::write(root.path().join(name), bytes).unwrap();
        let date = std::time::SystemTime::now() - std::time::Duration::from_hours(100);
        fs::File::open(root.path().join(name)).unwrap().set_modified(date).unwrap();
    }
    let source = cluster.node().indexer.add_source("logs", root.path().to_str().unwrap(), Default::default());
    let source = source.await.unwrap();
    cluster.settle().await;
    let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
    for name in ["a.zip", "b.gz"] {
        let entry = ledger.file(source.id, name).await.unwrap().unwrap();
        assert!(entry.is_unread() && entry.time().contains(source.added_at), "{entry:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_file_is_forgotten_once_its_folder_is_made_anew() {
    let (cluster, root) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let folder = root.path().join("inner");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("a.zip"), [&b"PK\x03\x04"[..], &[0; 99]].concat()).unwrap();
    let source = cluster.node().indexer.add_source("logs", root.path().to_str().unwrap(), Default::default());
    let added_at = source.await.unwrap().added_at;
    cluster.settle().await;
    assert_eq!(failed_files(&cluster).await, ["inner/a.zip"]);
    // Files are dated by a coarser clock.
    eventually(async || Environment::system().now().since(added_at).as_millis() > 50).await;
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    cluster.settle().await;
    assert_eq!(cluster.ledger().await.len(), 0);
}

async fn with_a_line_hidden_by(later: &str) -> TwoViews {
    let views = TwoViews::with(&[]).await;
    // So that it has changed before its namesake, and is found after it.
    let draft = views.there.with_file_name("next");
    fs::create_dir(&draft).unwrap();
    fs::write(draft.join("app.log"), "a line\n").unwrap();
    land(&views.here.join("inner/app.log"), later);
    views.cluster.settle().await;
    fs::rename(draft, views.there.join("inner")).unwrap();
    views.cluster.settle().await;
    views
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_another_node_s_later_namesake_hides_from_the_start_is_a_gap() {
    let views = TwoViews::with(&[]).await;
    let indexer = &views.cluster.node().indexer;
    let none = spoor_model::SourceSettings { exclude: vec!["*.log".into()], ..Default::default() };
    indexer.update_source("logs", none).await.unwrap();
    land(&views.here.join("app.log"), "a line\n");
    // Files are dated by a coarser clock.
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    land(&views.there.join("app.log"), "another host's line\n");
    indexer.update_source("logs", Default::default()).await.unwrap();
    eventually(async || !views.cluster.ledger().await.is_empty()).await;
    let failed = failed_files(&views.cluster).await;
    assert!(failed.len() == 1 && failed[0].starts_with("app.log"), "{failed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_another_node_s_namesake_hides_is_a_gap_unless_its_lines_are_read() {
    for (later, gaps) in [("another host's line\n", 1), ("a line\nand the next\n", 0)] {
        let views = with_a_line_hidden_by(later).await;
        assert_eq!(failed_files(&views.cluster).await.len(), gaps, "{later}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_only_another_node_saw_is_a_gap_until_its_lines_are_read() {
    let views = TwoViews::with(&[]).await;
    land(&views.there.join("app.log"), "a line\n");
    until_noted(&views.cluster, "a line\n").await;
    land(&views.there.join("app.log"), "");
    eventually(async || failed_files(&views.cluster).await.len() == 1).await;
    land(&views.here.join("app.log.1.gz"), gzip("a line\nand the next\n"));
    eventually(async || failed_files(&views.cluster).await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_are_cut_off_another_node_s_waiting_log_are_a_gap() {
    let (views, start) = (TwoViews::with(&[]).await, "a line\n".repeat(1_000));
    land(&views.there.join("app.log"), format!("{start}cut off\n"));
    until_noted(&views.cluster, format!("{start}cut off\n")).await;
    let log = fs::File::options().write(true).open(views.there.join("app.log")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&log, b"other lines, and longer\n", 7_000).unwrap();
    eventually(async || failed_files(&views.cluster).await.len() == 1).await;
}

//! Versions of which too little is known to tell their old lines from their new. A test's first assertion is its control.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;

use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::gzip;
use crate::copies::of_old_release;
use crate::finding::land;
use crate::streams::{Site, dated, totals};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a copied log of 0.2.0 is shown twice if it is truncated during the upgrade and its rotated copy lacks a line"]
async fn known_issue_truncation_doubles_a_log_of_0_2_0() {
    let run = async |is_old| {
        let (folder, mut settings) = (tempfile::tempdir().unwrap(), SourceSettings::default());
        let rows = |minutes: std::ops::Range<u32>| String::from_iter(minutes.map(|it| dated(it, "evil")));
        settings.read.copy = CopyPolicy::Always;
        let (mut cluster, writes_old_entries) = of_old_release().await;
        writes_old_entries.store(is_old, SeqCst);
        cluster.node().indexer.add_source("logs", folder.path().to_str().unwrap(), settings).await.unwrap();
        land(&folder.path().join("app.log"), rows(0..4));
        cluster.settle().await;
        cluster.kill(0);
        land(&folder.path().join("app.log.1"), rows(0..3));
        fs::write(folder.path().join("app.log"), rows(5..6)).unwrap();
        cluster.add_node(|_| {}).await;
        totals(&cluster).await.records
    };
    let (new, old) = tokio::join!(run(false), run(true));
    assert_eq!(new, 5);
    assert_eq!(old, 5);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: if a log of one instant is compressed under a draft's name, and the next has most of its lines in that instant, those do not alert"]
async fn known_issue_log_compressed_under_a_drafts_name_swallows_equal_lines() {
    let run = async |name: &str| {
        let (mut site, old) = (Site::new().await, dated(1, "evil") + &dated(1, "fine"));
        land(&site.path("app.log"), &old);
        site.cluster.settle().await;
        site.cluster.kill(0);
        land(&site.path(name), gzip(&old));
        land(&site.path("app.log"), dated(1, "next") + &old);
        site.cluster.add_node(|_| {}).await;
        site.alerts().await.len()
    };
    let (rotated, draft) = tokio::join!(run("app.log.1.gz"), run("app.log.1.gz.tmp"));
    assert_eq!(rotated, 2);
    assert_eq!(draft, 2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the lines of a file without times alert again whenever it is rewritten"]
async fn known_issue_rewritten_file_without_times_alerts_again() {
    let run = async |line: fn(u32, &str) -> String| {
        let site = Site::new().await;
        for word in ["wrong", "mended"] {
            land(&site.path("report"), line(1, "evil") + &line(2, word) + &line(3, "last"));
            site.cluster.settle().await;
        }
        site.alerts().await.len()
    };
    let (with_times, without) = tokio::join!(run(dated), run(|_, text| format!("{text}\n")));
    assert_eq!(with_times, 1);
    assert_eq!(without, 1);
}

//! Versions of which too little is known to tell their old lines from their new. A test's first assertion is its control.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;

use spoor_model::Overwrites::{Keep, Merge};
use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::gzip;
use crate::copies::of_old_release;
use crate::finding::land;
use crate::streams::{Site, dated, totals};

#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_0_2_0_that_is_truncated_during_the_upgrade_is_shown_once() {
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
async fn equal_lines_alert_after_a_log_of_one_instant_is_compressed_under_a_drafts_name() {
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
async fn a_rewritten_file_without_times_alerts_again_unless_it_is_merged() {
    let run = async |overwrites, line: fn(u32, &str) -> String| {
        let site = Site::set_to(overwrites).await;
        for word in ["wrong", "mended"] {
            land(&site.path("report"), line(1, "evil") + &line(2, word) + &line(3, "last"));
            site.cluster.settle().await;
        }
        site.alerts().await.len()
    };
    // Without times, a corrected report looks like the next run's.
    let undated = |_, text: &str| format!("{text}\n");
    assert_eq!(tokio::join!(run(Keep, dated), run(Keep, undated), run(Merge, undated)), (1, 2, 1));
}

//! Logs that are indexed between two steps of their rotation.
//!
//! Without times, a copy that outlasts the wait for writers looks like another generation that says the same. Both then
//! count, unless their source merges them.

use std::fs;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use spoor_model::Overwrites::{Keep, Merge};
use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::{eventually, gzip};
use crate::finding::{add_folder, failed_files, land, with_idle_discoverer};
use crate::streams::{ONE_LINE_OR_TWO, Site, dated, filler, set_to, totals};

/// Indexes each of these before the next lands.
async fn land_in_turn(site: &Site, files: &[(&str, &[u8])]) {
    for (name, bytes) in files {
        land(&site.path(name), bytes);
        site.cluster.settle().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_copy_that_stays_ahead_of_its_log_alerts_again_unless_it_is_merged() {
    for (overwrites, expected) in [(Keep, (3, 3)), (Merge, (2, 2))] {
        let (site, copy) = (Site::set_to(overwrites).await, gzip("evil one\nevil two\n"));
        land_in_turn(&site, &[("app.log", b"evil one\n"), ("app.log-06012027.gz", &copy)]).await;
        // The log is looked at again once its lines have been taken.
        site.cluster.settle().await;
        fs::write(site.path("app.log"), "").unwrap();
        assert_eq!((site.alerts().await.len(), totals(&site.cluster).await.records), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_ahead_of_a_log_without_line_feeds_alerts_once() {
    let with_return: fn(u32) -> String = |minute| dated(minute, "evil").replace('\n', "\r");
    let object: fn(u32) -> String = |minute| format!(r#"{{"ts":"2026-03-01T10:0{minute}:00Z","m":"evil"}}"#);
    for line in [with_return, object] {
        let (site, text) = (Site::new().await, |minutes: Range<u32>| String::from_iter(minutes.map(line)));
        land_in_turn(&site, &[("app.log", text(0..3).as_bytes()), ("app.log.1", text(0..6).as_bytes())])
            .await;
        fs::write(site.path("app.log"), text(6..9)).unwrap();
        assert_eq!(site.alerts().await.len(), 9);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_generation_that_stays_beside_its_next_name_alerts_again_unless_it_is_merged() {
    for (overwrites, alerts) in [(Keep, 3), (Merge, 2)] {
        let site = Site::without_source(|_| {}).await;
        land(&site.path("app.log"), "evil a\n");
        land(&site.path("app.log.1"), "fine\nevil b\n");
        site.add_source(set_to(overwrites, CopyPolicy::Auto)).await;
        site.cluster.settle().await;
        land_in_turn(&site, &[("app.log.2.gz", &gzip("fine\nevil b\n"))]).await;
        fs::remove_file(site.path("app.log.1")).unwrap();
        assert_eq!(site.alerts().await.len(), alerts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_end_is_shown_once_if_its_copy_comes_before_the_next_log() {
    let (site, mut settings) = (Site::without_source(|_| {}).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    site.add_source(settings).await;
    for (name, minutes) in [("a.log", 0..40), ("a.log", 0..20), ("a.log.1", 0..45), ("a.log", 50..55)] {
        let text = String::from_iter(minutes.map(|it| dated(it, "evil")));
        land_in_turn(&site, &[(name, text.as_bytes())]).await;
    }
    assert_eq!(totals(&site.cluster).await.records, 50);
}

/// Lands a file that is old enough to be read although its name is a draft's.
async fn land_old_draft(site: &Site, name: &str, text: &str, date: SystemTime) {
    fs::write(site.path("next.part"), text).unwrap();
    fs::File::open(site.path("next.part")).unwrap().set_modified(date).unwrap();
    fs::rename(site.path("next.part"), site.path(name)).unwrap();
    site.cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_hidden_log_stays_beside_its_longer_copy_unless_it_is_merged() {
    let packed = (".audit.log.1.gz".to_owned(), Ok(2));
    for (overwrites, kept) in [(Keep, Some((".audit.log".to_owned(), Ok(1)))), (Merge, None)] {
        let site = Site::set_to(overwrites).await;
        land_old_draft(&site, ".audit.log", "one\n", SystemTime::now() - Duration::from_hours(1_000)).await;
        land_in_turn(&site, &[(".audit.log.1.gz", &gzip("one\ntwo\n"))]).await;
        site.cluster.settle().await;
        fs::remove_file(site.path(".audit.log")).unwrap();
        site.cluster.settle().await;
        assert_eq!(
            Vec::from_iter(site.cluster.ledger().await),
            Vec::from_iter(kept.into_iter().chain([packed.clone()]))
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirrored_generation_that_is_seen_as_a_draft_with_an_old_date_counts_once() {
    for (overwrites, more) in ONE_LINE_OR_TWO.into_iter().chain([(Keep, 0)]) {
        let (site, now) = (Site::set_to(overwrites).await, SystemTime::now());
        land(&site.path("app.log"), "");
        let (old, new) = ("app.log.9", "app.log.10");
        for (name, minute) in [(old, 1), (new, 1), (old, 2), (new, 2), (old, 3)] {
            let date = now - Duration::from_hours(9 - u64::from(minute));
            land_old_draft(&site, "next.tmp", &(dated(minute, "evil") + &filler(minute, more)), date).await;
            fs::rename(site.path("next.tmp"), site.path(name)).unwrap();
            site.cluster.settle().await;
        }
        assert_eq!((site.alerts().await.len(), totals(&site.cluster).await.records), (3, 3 + 3 * more));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_ends_when_its_log_turns_up_compressed() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let (path, text) = (|name: &str| folder.path().join(name), dated(0, "evil") + &dated(1, "evil"));
    add_folder(&cluster, folder.path()).await;
    land(&path("a.log"), &text);
    eventually(async || cluster.node().indexer.status().await.files_pending() == 1).await;
    fs::remove_file(path("a.log")).unwrap();
    cluster.add_node(|_| {}).await;
    eventually(async || failed_files(&cluster).await == ["a.log"]).await;
    land(&path("a.log.1.gz"), gzip(&text));
    cluster.settle().await;
    cluster.settle().await;
    assert_eq!(Vec::from_iter(cluster.ledger().await), [("a.log.1.gz".into(), Ok(2))]);
}

//! Logs that are indexed between two steps of their rotation.

use std::fs;
use std::ops::Range;

use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::gzip;
use crate::finding::land;
use crate::streams::{Site, dated, totals};

/// Indexes each of these before the next lands.
async fn land_in_turn(site: &Site, files: &[(&str, &[u8])]) {
    for (name, bytes) in files {
        land(&site.path(name), bytes);
        site.cluster.settle().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a copy that is ahead of its undated log alerts again if it is indexed before that is emptied"]
async fn known_issue_undated_copy_ahead_of_its_log_alerts_again() {
    let (site, copy) = (Site::new().await, gzip("evil one\nevil two\n"));
    land_in_turn(&site, &[("app.log", b"evil one\n"), ("app.log-06012027.gz", &copy)]).await;
    fs::write(site.path("app.log"), "").unwrap();
    assert_eq!((site.alerts().await.len(), totals(&site.cluster).await.records), (2, 2));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a copy that is ahead of a log without line feeds alerts again if it is indexed before that is emptied"]
async fn known_issue_copy_ahead_of_a_log_without_line_feeds_alerts_again() {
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
#[ignore = "known issue: an undated generation from before its source alerts again if it is indexed beside its compressed form"]
async fn known_issue_old_undated_generation_beside_its_compressed_form_alerts_again() {
    let site = Site::without_source(|_| {}).await;
    land(&site.path("app.log"), "evil a\n");
    land(&site.path("app.log.1"), "fine\nevil b\n");
    site.add_source(Default::default()).await;
    site.cluster.settle().await;
    land_in_turn(&site, &[("app.log.2.gz", &gzip("fine\nevil b\n"))]).await;
    fs::remove_file(site.path("app.log.1")).unwrap();
    assert_eq!(site.alerts().await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the saved end of a log that was cut short is shown twice if its whole copy is indexed before the next log"]
async fn known_issue_saved_end_doubles_if_its_copy_comes_before_the_next_log() {
    let (site, mut settings) = (Site::without_source(|_| {}).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    site.add_source(settings).await;
    for (name, minutes) in [("a.log", 0..40), ("a.log", 0..20), ("a.log.1", 0..45), ("a.log", 50..55)] {
        let text = String::from_iter(minutes.map(|it| dated(it, "evil")));
        land_in_turn(&site, &[(name, text.as_bytes())]).await;
    }
    assert_eq!(totals(&site.cluster).await.records, 50);
}

//! Logs that are archived otherwise than by logrotate's defaults, or whose transfer starts again.

use std::fs;

use object_store::ObjectStoreExt;
use spoor_catalog::Command;
use spoor_model::{CopyPolicy, SourceSettings};
use spoor_store::object_path;

use crate::cluster::{Cluster, LOGS, gzip};
use crate::streams::{Site, dated, totals};

/// Puts a file in place at once.
fn land(site: &Site, name: &str, bytes: impl AsRef<[u8]>) {
    fs::write(site.path("next.tmp"), bytes).unwrap();
    fs::rename(site.path("next.tmp"), site.path(name)).unwrap();
}

/// The records, the files that are gone or failed, and the alerts.
async fn outcome(cluster: &Cluster) -> (u64, u64, usize) {
    let totals = totals(cluster).await;
    (totals.records, totals.files_gone + totals.files_failed, cluster.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_without_times_alerts_once_under_other_date_formats_and_an_added_extension() {
    let rotate = async |rotated: &str| {
        let site = Site::new().await;
        land(&site, "app.log", "evil one\n");
        site.cluster.settle().await;
        land(&site, rotated, gzip("evil one\nevil two\n"));
        fs::write(site.path("app.log"), "").unwrap();
        assert_eq!(outcome(&site.cluster).await, (2, 0, 2), "{rotated}");
    };
    let names = ["app.log-1799000000.gz", "app.log.06-01-2027.gz", "app.log-06012027.gz", "app.log.1.old.gz"];
    futures::future::join_all(names.map(rotate)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_zeek_archives_alerts_once_though_both_files_are_seen() {
    let archive = async |text: String| {
        let (site, closed) = (Site::new().await, "current/conn.2026-03-01-10-00-00.log");
        land(&site, "current/conn.log", &text);
        site.cluster.settle().await;
        fs::rename(site.path("current/conn.log"), site.path(closed)).unwrap();
        land(&site, "2026-03-01/conn.10:00:00-11:00:00.log.gz", gzip(&text));
        assert_eq!(outcome(&site.cluster).await, (1, 0, 1), "{text}");
        fs::remove_file(site.path(closed)).unwrap();
        assert_eq!(outcome(&site.cluster).await, (1, 0, 1), "{text}");
    };
    tokio::join!(archive(dated(1, "evil")), archive("evil\n".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compressed_object_that_is_rotated_is_counted_and_alerts_once() {
    let rotate = async |(rotated, is_overwritten): (&str, bool)| {
        let cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        cluster.add_source().await;
        for key in ["app.log.gz", rotated] {
            cluster.put(key, gzip(&dated(1, "evil"))).await;
            cluster.settle().await;
        }
        match is_overwritten {
            true => cluster.put("app.log.gz", gzip(&dated(30, "fine"))).await,
            false => cluster.bucket.delete(&object_path("logs/app.log.gz")).await.unwrap(),
        }
        assert_eq!(outcome(&cluster).await, (1 + u64::from(is_overwritten), 0, 1), "{rotated}");
    };
    let cases = ["app.log.1.gz", "app.1.log.gz"].map(|key| [(key, false), (key, true)]);
    futures::future::join_all(cases.into_iter().flatten().map(rotate)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotated_log_whose_transfer_breaks_off_and_is_made_again_shows_each_line_once() {
    let text = |minutes: std::ops::Range<u32>| String::from_iter(minutes.map(|it| dated(it, "evil")));
    let transfer = async |(copy, is_packed): (CopyPolicy, bool)| {
        let (site, mut settings) = (Site::without_source(|_| {}).await, SourceSettings::default());
        settings.read.copy = copy;
        site.add_source(settings).await;
        for (name, minutes) in [("app.log", 0..40), ("app.log", 50..51), ("app.log.1", 0..15)] {
            fs::write(site.path(name), text(minutes)).unwrap();
            site.cluster.settle().await;
        }
        if is_packed {
            fs::remove_file(site.path("app.log.1")).unwrap();
            land(&site, "app.log.1.gz", gzip(&text(0..40)));
        } else {
            fs::write(site.path("app.log.1"), "").unwrap();
            site.cluster.settle().await;
            fs::write(site.path("app.log.1"), text(0..40)).unwrap();
        }
        assert_eq!(outcome(&site.cluster).await, (41, 0, 41), "{copy:?} {is_packed}");
    };
    let cases = [CopyPolicy::Auto, CopyPolicy::Always].map(|copy| [(copy, false), (copy, true)]);
    futures::future::join_all(cases.into_iter().flatten().map(transfer)).await;
}

fn keeping_a_while() -> SourceSettings {
    SourceSettings { retention_days: Some(30_000), ..Default::default() }
}

async fn expire_all(cluster: &Cluster) {
    let (catalog, from) = (&cluster.node().catalog, "2026-04-01".parse().unwrap());
    let source = catalog.latest().source_named("logs").unwrap().source.id;
    catalog.commit(Command::Retain { source, from }).await.unwrap();
    assert_eq!(totals(cluster).await.files_indexed, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_log_that_is_compressed_or_moved_pages_nobody() {
    let site = Site::without_source(|_| {}).await;
    site.add_source(keeping_a_while()).await;
    ["a.log", "b.log"].iter().for_each(|name| land(&site, name, dated(1, &format!("odd {name}"))));
    site.cluster.settle().await;
    expire_all(&site.cluster).await;
    site.cluster.add_rule("odd").await;
    fs::remove_file(site.path("a.log")).unwrap();
    fs::rename(site.path("b.log"), site.path("moving.part")).unwrap();
    site.cluster.settle().await;
    land(&site, "a.log.gz", gzip(&dated(1, "odd a.log")));
    fs::rename(site.path("moving.part"), site.path("archive/b.log")).unwrap();
    assert_eq!(site.alerts().await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_generations_that_are_synchronised_to_a_bucket_alert_once() {
    let synchronise = async |is_oldest_first: bool| {
        let cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        cluster.node().indexer.add_source("logs", LOGS, keeping_a_while()).await.unwrap();
        for night in 1..5 {
            let mut numbers = Vec::from_iter(0..=night);
            if is_oldest_first {
                numbers.reverse();
            }
            for number in numbers {
                let key = if number == 0 { "app.log".into() } else { format!("app.log.{number}") };
                cluster.put(&key, dated((night - number) * 10, "evil")).await;
                cluster.settle().await;
            }
            expire_all(&cluster).await;
            assert_eq!(cluster.alerts().await.len(), night as usize + 1, "{is_oldest_first}");
        }
    };
    tokio::join!(synchronise(true), synchronise(false));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a log without times alerts again if it is copied or compressed to a name whose date has letters"]
async fn known_issue_undated_log_under_a_months_name_alerts_again() {
    let site = Site::new().await;
    land(&site, "app.log", "evil one\n");
    site.cluster.settle().await;
    land(&site, "app.log-01Mar2026.gz", gzip("evil one\n"));
    fs::write(site.path("app.log"), "").unwrap();
    assert_eq!(outcome(&site.cluster).await, (1, 0, 1));
}

//! Logs that are archived otherwise than by logrotate's defaults, or whose transfer starts again.

use std::fs;
use std::io::Write;
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::Command;
use spoor_indexer::Config;
use spoor_model::Overwrites::{Keep, Merge};
use spoor_model::{CopyPolicy, SourceSettings};
use spoor_store::object_path;

use crate::cluster::{Cluster, LOGS, eventually, gzip};
use crate::streams::{ONE_LINE_OR_TWO, Site, dated, filler, set_to, totals};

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

/// On one thread, so that the node does not act between the steps of a rotation. `half_rotated.rs` lets it.
#[tokio::test]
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
    let archive = async |overwrites, text: String, expected| {
        let (site, closed) = (Site::set_to(overwrites).await, "current/conn.2026-03-01-10-00-00.log");
        land(&site, "current/conn.log", &text);
        site.cluster.settle().await;
        fs::rename(site.path("current/conn.log"), site.path(closed)).unwrap();
        land(&site, "2026-03-01/conn.10:00:00-11:00:00.log.gz", gzip(&text));
        assert_eq!(outcome(&site.cluster).await, expected, "{text}");
        fs::remove_file(site.path(closed)).unwrap();
        assert_eq!(outcome(&site.cluster).await, expected, "{text}");
    };
    tokio::join!(
        archive(Keep, dated(1, "evil") + &filler(1, 1), (2, 0, 1)),
        archive(Merge, dated(1, "evil"), (1, 0, 1)),
        archive(Merge, "evil\n".into(), (1, 0, 1))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compressed_object_that_is_rotated_is_counted_and_alerts_once() {
    let rotate = async |(rotated, is_overwritten): (&str, bool), (overwrites, more)| {
        let cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        cluster.node().indexer.add_source("logs", LOGS, set_to(overwrites, CopyPolicy::Auto)).await.unwrap();
        for key in ["app.log.gz", rotated] {
            cluster.put(key, gzip(&(dated(1, "evil") + &filler(1, more)))).await;
            cluster.settle().await;
        }
        match is_overwritten {
            true => cluster.put("app.log.gz", gzip(&dated(30, "fine"))).await,
            false => cluster.bucket.delete(&object_path("logs/app.log.gz")).await.unwrap(),
        }
        assert_eq!(outcome(&cluster).await, (1 + more + u64::from(is_overwritten), 0, 1), "{rotated}");
    };
    let cases = ["app.log.1.gz", "app.1.log.gz"].map(|key| [(key, false), (key, true)]);
    let cases = cases.into_iter().flatten();
    futures::future::join_all(cases.flat_map(|it| ONE_LINE_OR_TWO.map(|way| rotate(it, way)))).await;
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

fn evil(minutes: std::ops::Range<u32>) -> String {
    String::from_iter(minutes.map(|it| dated(it, "evil")))
}

/// Until the file is indexed, or has been held back for a while.
async fn await_verdict(site: &Site, name: &str) {
    eventually(async || {
        let waited = site.cluster.node().indexer.status().await.sources[0].oldest_pending_seconds;
        let files = site.cluster.node().catalog.ledger();
        let source = files.snapshot().source_named("logs").unwrap().source.id;
        waited > Some(2.0) || files.file(source, name).await.unwrap().is_some()
    })
    .await;
}

async fn site_with(copy: CopyPolicy, configure: impl FnOnce(&mut Config)) -> Site {
    let (site, mut settings) = (Site::without_source(configure).await, SourceSettings::default());
    settings.read.copy = copy;
    site.add_source(settings).await;
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_brings_the_rotated_log_before_the_live_one_shows_each_line_once() {
    let mirror = async |(copy, rotated): (CopyPolicy, &str)| {
        let site = site_with(copy, |_| {}).await;
        land(&site, "app.log", evil(0..5));
        site.cluster.settle().await;
        land(&site, rotated, if rotated.ends_with(".gz") { gzip(&evil(0..7)) } else { evil(0..7).into() });
        site.cluster.settle().await;
        assert_eq!(outcome(&site.cluster).await, (7, 0, 7), "{copy:?} {rotated}");
        land(&site, "app.log", evil(7..9));
        assert_eq!(outcome(&site.cluster).await, (9, 0, 9), "{copy:?} {rotated}");
    };
    let names = ["app-2026-03-01.log", "app.1.log", "app-2026-03-01.log.gz"];
    let cases = [CopyPolicy::Auto, CopyPolicy::Always].map(|copy| names.map(|name| (copy, name)));
    futures::future::join_all(cases.into_iter().flatten().map(mirror)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_stays_beside_its_longer_copy_is_shown_again_once_that_is_deleted() {
    let site = Site::new().await;
    for (name, minutes) in [("app.log", 0..5), ("app.1.log", 0..7)] {
        land(&site, name, evil(minutes));
        site.cluster.settle().await;
    }
    site.cluster.settle().await;
    fs::remove_file(site.path("app.1.log")).unwrap();
    site.cluster.settle().await;
    assert_eq!(site.cluster.ledger().await["app.log"], Ok(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_has_missed_a_rotation_shows_each_line_once() {
    let site = Site::new().await;
    let files = [("app.log", 6..8), ("app.log.8", 0..3), ("app.log.10", 0..3), ("app.log.8", 3..6)];
    for ((name, minutes), lines) in files.into_iter().zip([2, 5, 5, 8]) {
        land(&site, name, evil(minutes));
        site.cluster.settle().await;
        assert_eq!(outcome(&site.cluster).await, (lines, 0, lines as usize), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_seen_while_it_is_compressed_or_moved_from_any_name_is_shown_once() {
    let archive = async |(closed, archived): (&str, &str)| {
        let site = site_with(CopyPolicy::Auto, |it| it.writer_patience = Duration::from_hours(1)).await;
        land(&site, "app.log", evil(0..6));
        site.cluster.settle().await;
        fs::rename(site.path("app.log"), site.path(closed)).unwrap();
        land(&site, "app.log", evil(6..8));
        site.cluster.settle().await;
        let stored = |text: String| if archived.ends_with(".gz") { gzip(&text) } else { text.into() };
        let mut file = fs::File::create(site.path(archived)).unwrap();
        file.write_all(&stored(evil(0..3))).unwrap();
        await_verdict(&site, archived).await;
        file.write_all(&stored(evil(3..6))).unwrap();
        fs::remove_file(site.path(closed)).unwrap();
        assert_eq!(outcome(&site.cluster).await, (8, 0, 8), "{closed} {archived}");
    };
    let cases = [
        ("app.log.2026-03-01.081726354918.tmp", "app.log.2026-03-01.0.gz"),
        ("old/2026-03/app.081726354918.tmp", "old/2026-03/app.0.log.gz"),
        ("app.log.1", "old/app.log.1"),
    ];
    futures::future::join_all(cases.map(archive)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_original_stays_is_read_in_the_end() {
    let site = Site::new().await;
    land(&site, "a.log", evil(0..3));
    site.cluster.settle().await;
    land(&site, "backup/b.log.gz", gzip(&evil(0..3)));
    assert_eq!(outcome(&site.cluster).await, (6, 0, 6));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_oldest_of_many_tables_with_one_header_is_followed_into_the_archive() {
    let table = |day: u32| format!("time,user,action\n2026-03-{day:02}T10:00:00Z,ann,evil\n");
    let archive = async |how: &str| {
        let site = Site::without_source(|_| {}).await;
        match how {
            "historical" => land(&site, "fw-1.csv", table(1)),
            "grown" => land(&site, "fw-1.csv", "time,user,action\n"),
            _ => {}
        }
        site.add_source(Default::default()).await;
        site.cluster.settle().await;
        if how != "historical" {
            fs::write(site.path("fw-1.csv"), table(1)).unwrap();
            site.cluster.settle().await;
        }
        (2..=20).for_each(|day| land(&site, &format!("fw-{day}.csv"), table(day)));
        site.cluster.settle().await;
        fs::remove_file(site.path("fw-1.csv")).unwrap();
        land(&site, "archive/2026/fw-1.csv.gz", gzip(&table(1)));
        assert_eq!(outcome(&site.cluster).await, (20, 0, 20), "{how}");
    };
    futures::future::join_all(["new", "historical", "grown"].map(archive)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_half_rotated_when_its_source_is_added_is_shown_once() {
    let rotate = async |(original, copy): (&str, &str)| {
        let site = Site::without_source(|_| {}).await;
        let is_packed = copy.ends_with(".gz");
        land(&site, original, evil(0..4));
        land(&site, copy, if is_packed { gzip(&evil(0..4)) } else { evil(0..4).into() });
        site.add_source(Default::default()).await;
        assert_eq!(outcome(&site.cluster).await, (4, 0, 4), "{copy}");
        match is_packed {
            true => fs::remove_file(site.path(original)).unwrap(),
            false => fs::write(site.path(original), "").unwrap(),
        }
        site.cluster.settle().await;
        assert_eq!(outcome(&site.cluster).await, (4, 0, 4), "{copy}");
        assert!(site.cluster.alerts().await.iter().all(|(.., is_historical)| *is_historical), "{copy}");
    };
    tokio::join!(rotate(("app.log", "app.log.1")), rotate(("app.log.1", "app.log.1.gz")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_download_of_a_log_that_is_seen_under_its_temporary_name_alerts_once() {
    let download = async |temporary: &str| {
        let site = site_with(CopyPolicy::Auto, |it| it.writer_patience = Duration::from_hours(1)).await;
        land(&site, "app.log", evil(0..4));
        site.cluster.settle().await;
        let mut file = fs::File::create(site.path(temporary)).unwrap();
        file.write_all(evil(0..2).as_bytes()).unwrap();
        await_verdict(&site, temporary).await;
        file.write_all(evil(2..6).as_bytes()).unwrap();
        fs::rename(site.path(temporary), site.path("app.log")).unwrap();
        site.cluster.settle().await;
        assert_eq!(outcome(&site.cluster).await, (6, 0, 6), "{temporary}");
    };
    futures::future::join_all(["app.log.6E9cA1bF", "app.log.filepart", "app.log_.gstmp"].map(download)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_on_both_sides_of_a_rotation_to_a_far_folder_all_alert() {
    let lines = |minutes: &[u32]| String::from_iter(minutes.iter().map(|it| dated(*it, "evil")));
    let site = Site::new().await;
    land(&site, "web/app.log", lines(&[0, 5, 9, 9, 10, 10]));
    site.cluster.settle().await;
    fs::rename(site.path("web/app.log"), site.path("archive/app.log.1")).unwrap();
    land(&site, "web/app.log", lines(&[9, 10, 10, 11, 20]));
    assert_eq!(outcome(&site.cluster).await, (11, 0, 11));
}

#[tokio::test(flavor = "multi_thread")]
async fn old_generations_without_times_that_say_the_same_are_all_shown() {
    let site = Site::without_source(|_| {}).await;
    for name in ["report.log", "report.log.1", "report.log.2"] {
        land(&site, name, "evil port 3389 open on 192.168.10.20\n");
    }
    site.add_source(Default::default()).await;
    assert_eq!(outcome(&site.cluster).await, (3, 0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_named_like_a_download_of_its_own_link_does_not_wait() {
    let site = site_with(CopyPolicy::Auto, |it| it.writer_patience = Duration::from_hours(1)).await;
    std::os::unix::fs::symlink("app.log.5f3a9c21", site.path("app.log")).unwrap();
    land(&site, "app.log.5f3a9c21", evil(0..2));
    assert_eq!(outcome(&site.cluster).await, (2, 0, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_whose_only_line_another_log_starts_with_is_still_shown() {
    let site = Site::new().await;
    for (name, minutes) in [("app.log", 0..1), ("app.log.1", 0..4)] {
        land(&site, name, evil(minutes));
        site.cluster.settle().await;
    }
    assert_eq!(outcome(&site.cluster).await, (5, 0, 5));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirrors_live_log_that_is_sent_again_before_its_rotation_arrives_is_shown_once() {
    let site = Site::new().await;
    for (name, minutes) in [("app.log", 0..5), ("app.1.log", 0..7), ("app.log", 0..5)] {
        land(&site, name, evil(minutes));
        site.cluster.settle().await;
        site.cluster.settle().await;
    }
    assert_eq!(outcome(&site.cluster).await, (7, 0, 7));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_of_zeek_that_brings_the_archived_log_first_shows_each_line_once() {
    let site = Site::new().await;
    let archived = "2026-03-01/conn.10:00:00-11:00:00.log";
    for (name, minutes) in [("current/conn.log", 0..5), (archived, 0..7), ("current/conn.log", 7..9)] {
        land(&site, name, evil(minutes));
        site.cluster.settle().await;
        site.cluster.settle().await;
    }
    assert_eq!(outcome(&site.cluster).await, (9, 0, 9));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_beside_its_backup_pages_again_unless_backups_are_excluded() {
    // Both files hold the lines, as in `equal_lines_on_both_sides_of_a_rotation_to_a_far_folder_all_alert`.
    for (exclude, alerts) in [(vec![], 17), (vec!["bak/**".to_owned()], 9)] {
        let site = Site::without_source(|_| {}).await;
        site.add_source(SourceSettings { exclude, ..Default::default() }).await;
        land(&site, "web/app.log", evil(0..9));
        site.cluster.settle().await;
        fs::rename(site.path("web/app.log"), site.path("bak/app.log")).unwrap();
        land(&site, "web/app.log", evil(0..4) + &evil(5..9));
        assert_eq!(outcome(&site.cluster).await.2, alerts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_excluded_log_gives_way_to_its_compressed_twin() {
    let site = Site::without_source(|_| {}).await;
    land(&site, "app.log.1", evil(0..3));
    land(&site, "app.log.1.gz", gzip(&evil(0..3)));
    site.add_source(Default::default()).await;
    site.cluster.settle().await;
    let settings = SourceSettings { exclude: vec!["app.log.1".into()], ..Default::default() };
    site.cluster.node().indexer.update_source("logs", settings).await.unwrap();
    site.cluster.settle().await;
    assert_eq!(outcome(&site.cluster).await.0, 3);
}

#[tokio::test]
async fn a_download_that_goes_on_for_longer_than_the_patience_still_waits() {
    let patience = Duration::from_secs(3);
    let site = site_with(CopyPolicy::Auto, |it| it.writer_patience = patience).await;
    land(&site, "app.log", evil(0..40));
    site.cluster.settle().await;
    let mut file = fs::File::create(site.path("app.log.6E9cA1bF")).unwrap();
    // The node's clock ticks on this thread too, so a pause of the machine is none of the writer's.
    for minute in 0..60 {
        file.write_all(dated(minute, "evil").as_bytes()).unwrap();
        tokio::time::sleep(patience / 25).await;
    }
    fs::rename(site.path("app.log.6E9cA1bF"), site.path("app.log")).unwrap();
    site.cluster.settle().await;
    assert_eq!(outcome(&site.cluster).await, (60, 0, 60));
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
    let synchronise = async |is_oldest_first: bool, (overwrites, more)| {
        let settings = SourceSettings { overwrites, ..keeping_a_while() };
        let cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
        for night in 1..5 {
            let mut numbers = Vec::from_iter(0..=night);
            if is_oldest_first {
                numbers.reverse();
            }
            for number in numbers {
                let key = if number == 0 { "app.log".into() } else { format!("app.log.{number}") };
                let minute = (night - number) * 10;
                cluster.put(&key, dated(minute, "evil") + &filler(minute, more)).await;
                cluster.settle().await;
            }
            expire_all(&cluster).await;
            assert_eq!(cluster.alerts().await.len(), night as usize + 1, "{is_oldest_first}");
        }
    };
    for way in ONE_LINE_OR_TWO {
        tokio::join!(synchronise(true, way), synchronise(false, way));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_log_alerts_once_under_a_months_name() {
    let site = Site::new().await;
    land(&site, "app.log", "evil one\n");
    site.cluster.settle().await;
    land(&site, "app.log-01Mar2026.gz", gzip("evil one\n"));
    fs::write(site.path("app.log"), "").unwrap();
    assert_eq!(outcome(&site.cluster).await, (1, 0, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_unpacked_beside_its_archive_is_shown_once() {
    let site = Site::new().await;
    land(&site, "app.log.2.gz", gzip(&evil(0..3)));
    site.cluster.settle().await;
    land(&site, "app.log.2", evil(0..3));
    assert_eq!(outcome(&site.cluster).await, (3, 0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compression_that_stalls_doubles_nothing() {
    let (site, closed) = (Site::new().await, "app.log.2026-03-01.081726354918.tmp");
    land(&site, "app.log", evil(0..6));
    site.cluster.settle().await;
    fs::rename(site.path("app.log"), site.path(closed)).unwrap();
    land(&site, "app.log", evil(6..8));
    site.cluster.settle().await;
    let mut file = fs::File::create(site.path("app.log.2026-03-01.0.gz")).unwrap();
    file.write_all(&gzip(&evil(0..3))).unwrap();
    // It stalls until the node has lost its patience.
    site.cluster.settle().await;
    file.write_all(&gzip(&evil(3..6))).unwrap();
    fs::remove_file(site.path(closed)).unwrap();
    assert_eq!(outcome(&site.cluster).await, (8, 0, 8));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_stalls_doubles_nothing() {
    let site = Site::new().await;
    land(&site, "app.log", evil(0..6));
    site.cluster.settle().await;
    let mut file = fs::File::create(site.path("app.log.6E9cA1bF")).unwrap();
    file.write_all(evil(0..3).as_bytes()).unwrap();
    // It stalls until the node has lost its patience.
    site.cluster.settle().await;
    file.write_all(evil(3..8).as_bytes()).unwrap();
    fs::rename(site.path("app.log.6E9cA1bF"), site.path("app.log")).unwrap();
    assert_eq!(outcome(&site.cluster).await, (8, 0, 8));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_is_read_with_a_hole_doubles_nothing() {
    use std::os::unix::fs::FileExt;

    let (site, hole) = (Site::new().await, evil(3..6));
    land(&site, "a.log.6E9cA1bF", evil(0..3) + &"\0".repeat(hole.len()) + &evil(6..9));
    site.cluster.settle().await;
    let file = fs::File::options().write(true).open(site.path("a.log.6E9cA1bF")).unwrap();
    file.write_all_at(hole.as_bytes(), evil(0..3).len() as u64).unwrap();
    fs::rename(site.path("a.log.6E9cA1bF"), site.path("a.log")).unwrap();
    assert_eq!(outcome(&site.cluster).await, (9, 0, 9));
}

#[tokio::test]
async fn an_expired_log_that_returns_after_an_hour_under_another_name_pages_nobody() {
    let site = Site::without_source(|_| {}).await;
    site.add_source(keeping_a_while()).await;
    land(&site, "a.log", dated(1, "odd"));
    site.cluster.settle().await;
    expire_all(&site.cluster).await;
    site.cluster.add_rule("odd").await;
    fs::rename(site.path("a.log"), site.path("moving.part")).unwrap();
    site.cluster.settle().await;
    tokio::time::pause();
    for _ in 0..14 {
        tokio::time::advance(Duration::from_mins(5)).await;
        tokio::time::resume();
        site.cluster.settle().await;
        tokio::time::pause();
    }
    tokio::time::resume();
    fs::rename(site.path("moving.part"), site.path("archive/a.log")).unwrap();
    assert_eq!(site.alerts().await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_log_of_any_release_comes_back_once_if_it_grows_or_is_renamed_first() {
    let lines_shown = async |(is_old, grows): (bool, bool)| {
        let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
        let (url, path) = (folder.path().to_str().unwrap(), folder.path().join("a.log"));
        crate::upgrades::add_node(&mut cluster, is_old, 1 << 16).await;
        cluster.node().indexer.add_source("logs", url, keeping_a_while()).await.unwrap();
        crate::finding::land(&path, evil(0..3));
        cluster.settle().await;
        expire_all(&cluster).await;
        cluster.kill(0);
        cluster.add_node(|config| config.threads = 0).await;
        cluster.node().indexer.update_source("logs", Default::default()).await.unwrap();
        let catalog = cluster.node().catalog.clone();
        eventually(async || catalog.latest().sources().all(|it| it.bound_moved_back > 0)).await;
        if grows {
            let mut log = fs::File::options().append(true).open(&path).unwrap();
            log.write_all(b"2026-05-01T10:00:00Z new\n").unwrap();
        } else {
            fs::rename(&path, folder.path().join("a.log.1")).unwrap();
        }
        cluster.add_node(|_| {}).await;
        cluster.settle().await;
        cluster.ledger().await.into_values().map(Result::unwrap).sum::<u64>()
    };
    let cases = [(false, true), (false, false), (true, true), (true, false)];
    assert_eq!(futures::future::join_all(cases.map(lines_shown)).await, [4, 3, 4, 3]);
}

/// A quiet log whose rotation is uploaded oldest first.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_one_instant_and_its_equal_generation_count_once() {
    for overwrites in [Keep, Merge] {
        let cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        cluster.node().indexer.add_source("logs", LOGS, set_to(overwrites, CopyPolicy::Auto)).await.unwrap();
        for (key, minute) in [("app.log", 1), ("app.log.1", 1), ("app.log", 2)] {
            cluster.put(key, dated(minute, "evil")).await;
            cluster.settle().await;
        }
        assert_eq!(outcome(&cluster).await, (2, 0, 2), "{overwrites:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_one_instant_gets_its_lines_back_from_a_download_that_is_given_up() {
    let site = site_with(CopyPolicy::Auto, |it| it.writer_patience = Duration::from_hours(1)).await;
    land(&site, "app.log", evil(0..1));
    site.cluster.settle().await;
    land(&site, "app.log.6E9cA1bF", evil(0..3));
    eventually(async || site.cluster.alerts().await.len() == 3).await;
    fs::remove_file(site.path("app.log.6E9cA1bF")).unwrap();
    eventually(async || site.cluster.ledger().await.get("app.log") == Some(&Ok(1))).await;
    assert_eq!(outcome(&site.cluster).await, (3, 1, 3));
}

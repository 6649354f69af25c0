//! A source has the lines within its present retention, whatever that was before.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use object_store::ObjectStoreExt;
use spoor_catalog::{
    Command, CommitError, FileFacts, FileOutcome, Original, Refusal, RegisterUpdate, RetentionClock,
};
use spoor_model::{CopyPolicy, Environment, SourceId, SourceSettings, TimeRange, Timestamp};

use crate::cluster::{Cluster, LOGS, eventually};
use crate::streams::{Site, dated, totals};

fn days_ago(days: u32) -> Timestamp {
    Environment::system().now().minus(Duration::from_hours(24) * days)
}

pub fn keeping(days: u32) -> SourceSettings {
    SourceSettings { retention_days: Some(days), ..Default::default() }
}

/// A source with one file, which lies across a bound of seven days.
async fn with_a_bound(settings: SourceSettings) -> (Cluster, SourceId) {
    let cluster = Cluster::of(1).await;
    let source = cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap().id;
    cluster.put("across", format!("{} expired\n{} kept\n", days_ago(12), days_ago(1))).await;
    cluster.settle().await;
    cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
    (cluster, source)
}

/// Unlike one in memory, this bucket lets an object be old. Each has one line, which is as many days old as its key says.
async fn with_old_objects(ages: &[u32]) -> (Cluster, tempfile::TempDir) {
    let bucket = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::empty(spoor_store::open(bucket.path().to_str().unwrap()).unwrap());
    cluster.add_node(|_| {}).await;
    for days in ages {
        cluster.put(&days.to_string(), format!("{} evil\n", days_ago(*days))).await;
        let written = std::time::SystemTime::now() - Duration::from_hours(24) * *days;
        let object = std::fs::File::open(bucket.path().join(format!("logs/{days}"))).unwrap();
        object.set_modified(written).unwrap();
    }
    (cluster, bucket)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_source_reads_no_object_past_its_retention_until_that_is_longer_and_then_pages_for_none() {
    // With no time to list it, `source add` knows of no file by name.
    for listing_limit in [Duration::from_secs(60), Duration::ZERO] {
        let (mut cluster, _bucket) = with_old_objects(&[3, 30, 60]).await;
        cluster.kill(0);
        cluster.add_node(|config| config.baseline_listing_limit = listing_limit).await;
        cluster.add_rule("evil").await;
        let indexer = &cluster.node().indexer;
        indexer.add_source("logs", LOGS, keeping(7)).await.unwrap();
        for (days, keys) in [(7, &["3"][..]), (40, &["3", "30"]), (90, &["3", "30", "60"])] {
            indexer.update_source("logs", keeping(days)).await.unwrap();
            cluster.settle().await;
            assert_eq!(Vec::from_iter(cluster.ledger().await.into_keys()), keys);
            assert_eq!(
                cluster.alerts().await,
                Vec::from_iter(keys.iter().map(|it| (it.to_string(), 1, true)))
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_expired_by_mistake_come_back_once_by_themselves_and_alert_once() {
    let cluster = Cluster::of(2).await;
    let (indexer, catalog) = (&cluster.node().indexer, &cluster.node().catalog);
    cluster.add_rule("evil").await;
    let source = cluster.add_source().await.id;
    cluster.put("across", format!("{} evil\n{} evil\n", days_ago(12), days_ago(1))).await;
    for (key, word) in [("alerted", "evil"), ("quiet", "odd"), ("deleted", "evil")] {
        cluster.put(key, format!("{} {word}\n", days_ago(20))).await;
    }
    cluster.settle().await;
    let alerts = cluster.alerts().await;
    indexer.update_source("logs", keeping(7)).await.unwrap();
    catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
    cluster.bucket.delete(&"logs/deleted".into()).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.files_indexed().await, 1);

    cluster.add_rule("odd").await;
    indexer.update_source("logs", Default::default()).await.unwrap();
    eventually(async || catalog.latest().source(source).unwrap().unrestored(u64::MAX).is_empty()).await;
    let ledger = cluster.ledger().await;
    assert!(ledger.keys().eq(["across", "alerted", "quiet"]), "{ledger:?}");
    let mut afterwards = cluster.alerts().await;
    // The newer rule may record a match, but pages nobody.
    afterwards.retain(|(key, _, is_historical)| !(key == "quiet" && *is_historical));
    assert_eq!(afterwards, alerts);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_segment_does_not_hold_up_a_longer_retention() {
    let (cluster, source) = with_a_bound(keeping(7)).await;
    let objects: Vec<_> = cluster.index.list(Some(&"segments".into())).try_collect().await.unwrap();
    assert!(!objects.is_empty());
    for object in objects {
        cluster.index.delete(&object.location).await.unwrap();
    }
    cluster.node().indexer.update_source("logs", keeping(90)).await.unwrap();
    cluster.settle().await;
    assert!(cluster.node().catalog.latest().source(source).unwrap().retained_from < days_ago(89));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_is_rewritten_in_place_after_its_rest_has_expired() {
    let lines = Vec::from_iter((1..=20).rev().map(|day| format!("{} evil\n", days_ago(day))));
    for copy in [CopyPolicy::Always, CopyPolicy::Auto] {
        let (site, mut settings) = (Site::without_source(|_| {}).await, keeping(7));
        settings.read.copy = copy;
        let (source, cluster) = (site.add_source(settings).await.id, &site.cluster);
        for window in [0..15, 6..17] {
            std::fs::write(site.path("a.log"), lines[window].concat()).unwrap();
            cluster.settle().await;
        }
        cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
        eventually(async || {
            cluster.settle().await;
            let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
            ledger
                .displaced(source, "a.log")
                .await
                .unwrap()
                .iter()
                .any(|it| it.outcome == FileOutcome::Expired)
        })
        .await;
        std::fs::write(site.path("a.log"), lines[8..].concat()).unwrap();
        assert_eq!((totals(cluster).await.files_duplicate, site.alerts().await.len()), (0, 20), "{copy:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_an_earlier_release_took_for_its_own_duplicate_is_indexed() {
    let is_old = Arc::new(AtomicBool::new(true));
    let own = is_old.clone();
    let site = Site::without_source(|config| {
        config.publish = Arc::new(move |catalog, mut command| {
            if let Command::Publish { files, segments, .. } = &mut command
                && own.swap(false, SeqCst)
            {
                segments.clear();
                let (new, time) = (&mut files[0], TimeRange::EMPTY);
                let itself = Original { key: "a.log".into(), etag: new.file.version.etag.clone() };
                new.outcome = FileOutcome::Indexed { records: 0, log_bytes: 0, time, warning: None };
                new.facts = FileFacts {
                    reading: new.facts.reading,
                    duplicate_of: Some(itself),
                    ..FileFacts::default()
                };
                new.log = None;
            }
            async move { catalog.commit(command).await }.boxed()
        })
    })
    .await;
    std::fs::write(site.path("a.log"), dated(0, "fine")).unwrap();
    site.add_source(Default::default()).await;
    eventually(async || !is_old.load(SeqCst)).await;
    site.cluster.settle().await;
    let totals = totals(&site.cluster).await;
    assert_eq!((totals.records, totals.files_duplicate), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_object_that_is_copied_in_place_pages_nobody() {
    // Unlike one in memory, this bucket lets an object be old.
    let (bucket, line) = (tempfile::tempdir().unwrap(), format!("{} evil\n", days_ago(30)));
    let mut cluster = Cluster::empty(spoor_store::open(bucket.path().to_str().unwrap()).unwrap());
    cluster.add_node(|_| {}).await;
    cluster.put("old", line.clone()).await;
    let written = std::time::SystemTime::now() - Duration::from_hours(24 * 30);
    std::fs::File::open(bucket.path().join("logs/old")).unwrap().set_modified(written).unwrap();
    let source = cluster.node().indexer.add_source("logs", LOGS, keeping(7)).await.unwrap().id;
    cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
    // It is indexed, expires, and is forgotten.
    for _ in 0..3 {
        cluster.settle().await;
    }
    cluster.add_rule("evil").await;
    cluster.put("old", line).await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("old".into(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_had_expired_leave_no_gap_when_they_slide_out_of_an_export_that_grew() {
    let lines = Vec::from_iter((1..=20).rev().map(|day| format!("{} line\n", days_ago(2 * day))));
    // The first seven lines expire, and come back with the longer retention.
    for slide in [4, 9] {
        let cluster = Cluster::of(1).await;
        let (indexer, catalog) = (&cluster.node().indexer, &cluster.node().catalog);
        let source = indexer.add_source("logs", LOGS, keeping(27)).await.unwrap().id;
        cluster.put("export", lines[..16].concat()).await;
        cluster.settle().await;
        catalog.commit(Command::Retain { source, from: days_ago(27) }).await.unwrap();
        indexer.update_source("logs", keeping(90)).await.unwrap();
        cluster.settle().await;
        eventually(async || catalog.latest().source(source).unwrap().unrestored(u64::MAX).is_empty()).await;
        cluster.put("export", lines[..18].concat()).await;
        cluster.settle().await;
        cluster.put("export", lines[slide..].concat()).await;
        let totals = totals(&cluster).await;
        assert_eq!((totals.records, totals.files_failed), (20, 0), "{slide}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_is_added_to_an_expired_log_pages_whatever_its_date() {
    let site = Site::without_source(|_| {}).await;
    let (source, cluster, mut text) = (site.add_source(keeping(7)).await.id, &site.cluster, String::new());
    for number in 0..3 {
        text += &format!("2000-01-01T00:00:0{number}Z evil\n");
        std::fs::write(site.path("a.log"), &text).unwrap();
        eventually(async || {
            cluster.settle().await;
            let entry = cluster.node().catalog.ledger().file(source, "a.log").await.unwrap().unwrap();
            (entry.outcome, entry.file.version.size) == (FileOutcome::Expired, text.len() as u64)
        })
        .await;
    }
    let historical = Vec::from_iter(cluster.alerts().await.into_iter().map(|(_, _, historical)| historical));
    assert_eq!(historical, [false; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_object_that_a_slow_clock_dates_past_the_retention_is_read_and_pages() {
    misdated_object_pages(Duration::from_secs(60), true).await;
    misdated_object_pages(Duration::ZERO, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn misdated_object_of_a_large_source_pages_after_a_restart() {
    misdated_object_pages(Duration::ZERO, true).await;
}

fn land_misdated(bucket: &tempfile::TempDir, key: &str, days: u32) {
    let draft = bucket.path().join("draft");
    std::fs::write(&draft, format!("{} evil\n", days_ago(0))).unwrap();
    let written = std::time::SystemTime::now() - Duration::from_hours(24) * days;
    std::fs::File::open(&draft).unwrap().set_modified(written).unwrap();
    std::fs::rename(draft, bucket.path().join("logs").join(key)).unwrap();
}

/// It indexes nothing, and most files find no room in its queue.
fn stuck_in_backfill(config: &mut spoor_indexer::Config) {
    (config.threads, config.baseline_listing_limit, config.queued_files_max) = (0, Duration::ZERO, 10);
}

async fn kill_once_it_has_counted(cluster: &Cluster, files: u64) {
    eventually(async || {
        let source = &cluster.node().indexer.status().await.sources[0];
        source.files_pending == files && !source.files_pending_is_estimate
    })
    .await;
    cluster.kill(cluster.nodes.len() - 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn misdated_objects_that_land_during_a_restart_in_the_backfill_page() {
    let (mut cluster, bucket) = with_old_objects(&[3, 30]).await;
    cluster.kill(0);
    cluster.add_node(stuck_in_backfill).await;
    cluster.add_rule("evil").await;
    cluster.node().indexer.add_source("logs", LOGS, keeping(7)).await.unwrap();
    kill_once_it_has_counted(&cluster, 1).await;
    land_misdated(&bucket, "a", 3);
    land_misdated(&bucket, "b", 365);
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    assert_eq!(
        cluster.alerts().await,
        [("3".into(), 1, true), ("a".into(), 1, false), ("b".into(), 1, false)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_what_the_first_listing_lacked_pages_under_other_pages_and_globs() {
    let mut cluster = Cluster::of(0).await;
    cluster
        .add_node(|config| {
            stuck_in_backfill(config);
            config.bucket_page_files = 7;
        })
        .await;
    cluster.add_rule("evil").await;
    for key in 10..70 {
        cluster.put(&key.to_string(), format!("evil {key}\n")).await;
    }
    // By this, every object's date is old.
    let time = days_ago(0).plus(Duration::from_hours(100));
    let baseline = serde_json::json!({ "written_before_v1": time }).to_string();
    let settings = SourceSettings { exclude: vec!["2*".into(), "5*".into()], ..Default::default() };
    let add = vec![
        Command::AddSource { name: "logs".into(), url: LOGS.into(), added_at: days_ago(0), settings },
        Command::Transact {
            registers: vec![RegisterUpdate::set("baseline/logs", None, baseline)],
            alerts: Vec::new(),
        },
    ];
    cluster.node().catalog.commit(Command::Together(add)).await.unwrap();
    kill_once_it_has_counted(&cluster, 40).await;
    let new = ["0", "15 new", "25 new", "33 new", "65 new", "z"];
    for key in new {
        cluster.put(key, format!("evil {key}\n")).await;
    }
    cluster.add_node(|config| config.bucket_page_files = 12).await;
    cluster.node().indexer.update_source("logs", Default::default()).await.unwrap();
    cluster.settle().await;
    let mut expected = Vec::from_iter((10..70).map(|key| (key.to_string(), 1, true)));
    expected.extend(new.map(|key| (key.to_owned(), 1, false)));
    expected.sort();
    assert_eq!(cluster.alerts().await, expected);
}

async fn misdated_object_pages(listing_limit: Duration, restarts: bool) {
    let (mut cluster, bucket) = with_old_objects(&[3, 30]).await;
    cluster.kill(0);
    cluster.add_node(|config| config.baseline_listing_limit = listing_limit).await;
    cluster.add_rule("evil").await;
    cluster.node().indexer.add_source("logs", LOGS, keeping(7)).await.unwrap();
    // A range's files are remembered from its second listing on.
    cluster.settle().await;
    cluster.settle().await;
    if restarts {
        cluster.kill(0);
    }
    land_misdated(&bucket, "new", 365);
    if restarts {
        cluster.add_node(|_| {}).await;
    }
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("3".into(), 1, true), ("new".into(), 1, false)], "{restarts}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_stray_time_does_not_hide_what_a_shorter_retention_would_expire() {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    let source = indexer.add_source("logs", LOGS, keeping(365)).await.unwrap().id;
    let lines = format!("{} evil\n", days_ago(100)).repeat(99);
    cluster.put("a", format!("2000-01-01T00:00:00Z boot\n{lines}")).await;
    cluster.settle().await;
    let expiry = indexer.expiry_under(source, &keeping(30)).await.unwrap().unwrap();
    assert!(expiry.records.is_none_or(|records| records >= 99), "{expiry:?}");
}

async fn set_retention_clock(cluster: &Cluster, time: Timestamp) {
    let clock = serde_json::to_vec(&RetentionClock::at(time)).unwrap();
    let registers = vec![RegisterUpdate::set(RetentionClock::REGISTER, None, clock)];
    cluster.node().catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clock_is_slow_knows_what_a_shorter_retention_would_expire() {
    let (cluster, day) = (Cluster::of(1).await, Duration::from_hours(24));
    let (indexer, true_time) = (&cluster.node().indexer, days_ago(0).plus(day * 20));
    let source = indexer.add_source("logs", LOGS, keeping(30)).await.unwrap().id;
    cluster.put("a", format!("{} evil\n", days_ago(0))).await;
    cluster.settle().await;
    set_retention_clock(&cluster, true_time).await;
    assert_ne!(indexer.expiry_under(source, &keeping(3)).await.unwrap().unwrap().records, Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_clock_is_fast_brings_back_all_of_a_longer_retention() {
    let cluster = Cluster::of(1).await;
    let (indexer, wanted) = (&cluster.node().indexer, days_ago(4).plus(Duration::from_hours(1)));
    set_retention_clock(&cluster, days_ago(1)).await;
    let source = indexer.add_source("logs", LOGS, keeping(1)).await.unwrap().id;
    indexer.update_source("logs", keeping(3)).await.unwrap();
    assert!(cluster.node().catalog.latest().source(source).unwrap().searchable_from() < wanted);
}

/// Another file cannot be committed, so the lines are still being brought back.
#[tokio::test(flavor = "multi_thread")]
async fn an_excluded_file_that_has_changed_since_it_expired_does_not_stay_pending() {
    let check = async |is_local: bool| {
        let is_refused = Arc::new(AtomicBool::new(false));
        let own = is_refused.clone();
        let site = Site::without_source(|config| {
            config.publish = Arc::new(move |catalog, command| match own.load(SeqCst) {
                true => {
                    std::future::ready(Err(CommitError::Refused(Refusal::Lapsed("a test".into())))).boxed()
                }
                false => async move { catalog.commit(command).await }.boxed(),
            })
        })
        .await;
        let (cluster, indexer) = (&site.cluster, &site.cluster.node().indexer);
        let write = async |key: &str, text: String| {
            std::fs::write(site.path(key), &text).unwrap();
            cluster.put(key, text).await;
        };
        let changes = [("x/shorter", "new\n".into()), ("x/longer", "other text\n".repeat(9))];
        for key in ["stuck", "x/shorter", "x/longer"] {
            write(key, format!("{} {key}\n", days_ago(20))).await;
        }
        let source =
            if is_local { site.add_source(Default::default()).await } else { cluster.add_source().await }.id;
        cluster.settle().await;
        let excluding = |days| SourceSettings { exclude: vec!["x/*".into()], ..keeping(days) };
        indexer.update_source("logs", excluding(7)).await.unwrap();
        cluster.node().catalog.commit(Command::Retain { source, from: days_ago(7) }).await.unwrap();
        eventually(async || totals(cluster).await.files_indexed == 0).await;
        for (key, text) in changes {
            write(key, text).await;
        }
        is_refused.store(true, SeqCst);
        indexer.update_source("logs", excluding(90)).await.unwrap();
        let pending = async || indexer.status().await.files_pending();
        eventually(async || pending().await == 1).await;
        for _ in 0..5 {
            // It lists the source, and cannot end.
            assert!(tokio::time::timeout(Duration::from_millis(500), indexer.settle()).await.is_err());
            assert_eq!(pending().await, 1, "local: {is_local}");
        }
        is_refused.store(false, SeqCst);
        assert_eq!(totals(cluster).await.files_indexed, 1);
    };
    tokio::join!(check(false), check(true));
}

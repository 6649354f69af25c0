//! Logs that change while they are excluded, or on their way from one source to another.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::{Command, CommitError, Refusal};
use spoor_model::{CopyPolicy, Overwrites, SourceSettings, TimeRange, Timestamp};

use crate::cluster::{Cluster, LOGS, eventually, gzip};
use crate::sources::with_held_commits;
use crate::streams::dated;

fn settings(excluded: &[&str]) -> SourceSettings {
    let mut settings = SourceSettings::default();
    (settings.exclude, settings.read.copy) =
        (excluded.iter().map(|&it| it.into()).collect(), CopyPolicy::Always);
    settings
}

fn merging() -> SourceSettings {
    SourceSettings { overwrites: Overwrites::Merge, ..settings(&[]) }
}

/// A member for each line, so that it grows as its text does. The index keeps no copy of a compressed file.
fn packed(text: &str) -> Vec<u8> {
    text.split_inclusive('\n').flat_map(gzip).collect()
}

/// The records of all sources, the files that are gone, and the alerts.
async fn outcome(cluster: &Cluster) -> (u64, u64, usize) {
    cluster.settle().await;
    let snapshot = cluster.node().catalog.confirmed().await.unwrap();
    let sum = |(records, gone), it: &spoor_catalog::SourceState| {
        assert_eq!(it.totals.files_failed, 0, "failed files");
        (records + it.totals.records, gone + it.totals.files_gone)
    };
    let (records, gone) = snapshot.sources().fold((0, 0), sum);
    (records, gone, cluster.alerts().await.len())
}

fn log(minutes: std::ops::Range<u32>) -> String {
    String::from_iter(minutes.map(|it| dated(it, "evil")))
}

/// Adds the folder `web` as an earlier release could.
async fn add_unchecked(cluster: &Cluster, settings: SourceSettings) {
    let (url, added_at) = (format!("{LOGS}/web"), Timestamp::from_seconds(1));
    let add = Command::AddSource { name: "web".into(), url, added_at, settings };
    cluster.node().catalog.commit(add).await.unwrap();
}

async fn records_by_source(cluster: &Cluster) -> [u64; 2] {
    cluster.settle().await;
    let snapshot = cluster.node().catalog.confirmed().await.unwrap();
    ["logs", "web"].map(|name| snapshot.source_named(name).unwrap().totals.records)
}

/// `web/a.log` has `log(0..4)` when its folder is excluded, and these are put there before that becomes a source.
async fn split_bucket(meanwhile: &[(&str, String)], inner: SourceSettings) -> (u64, u64, usize) {
    split_bucket_with(log(0..4), meanwhile, inner).await
}

async fn split_bucket_with(
    first: String,
    meanwhile: &[(&str, String)],
    inner: SourceSettings,
) -> (u64, u64, usize) {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    cluster.add_rule("evil").await;
    indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    cluster.put("web/a.log", first).await;
    cluster.settle().await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    for (key, text) in meanwhile {
        cluster.put(&format!("web/{key}"), text.clone()).await;
    }
    // With no list of old files, nothing but the move keeps its lines from paging.
    add_unchecked(&cluster, inner).await;
    outcome(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_changes_on_its_way_to_another_source_loses_and_doubles_no_line() {
    let cases = [
        (vec![("a.log", log(30..32))], (6, 1, 6)),
        (vec![("a.log", String::new())], (4, 1, 4)),
        (vec![("a.log", log(0..6))], (6, 0, 6)),
        (vec![("a.log", log(1..4))], (4, 1, 4)),
        (vec![("a.log", log(30..32)), ("a.log.1", log(0..5))], (7, 0, 7)),
    ];
    let split = async |(meanwhile, expected): &(Vec<_>, _)| {
        assert_eq!(split_bucket(meanwhile, settings(&[])).await, *expected, "{meanwhile:?}");
    };
    futures::future::join_all(cases.iter().map(split)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_moves_to_a_source_that_reaches_its_bucket_with_another_profile() {
    let mut inner = settings(&[]);
    inner.access.profile = Some("web".into());
    assert_eq!(split_bucket(&[], inner.clone()).await, (4, 0, 4));
    assert_eq!(split_bucket(&[("a.log", log(1..5))], inner.clone()).await, (5, 1, 5));
    assert_eq!(split_bucket(&[("a.log", log(30..32))], inner).await, (6, 1, 6));
}

/// Renames and compresses `web/app.log` and its generations, and starts it anew.
fn rotate(web: &std::path::Path, text: impl Fn(u32) -> String) {
    fs::write(web.join("app.log.2.gz"), gzip(&text(0))).unwrap();
    let date = fs::metadata(web.join("app.log.1")).unwrap().modified().unwrap();
    fs::File::open(web.join("app.log.2.gz")).unwrap().set_modified(date).unwrap();
    fs::rename(web.join("app.log"), web.join("app.log.1")).unwrap();
    fs::write(web.join("app.log"), text(2)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_rotated_on_its_way_to_another_source_is_shown_and_alerts_once() {
    let split = async |(has_times, is_way_back): (bool, bool)| {
        let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
        let (indexer, url, web) =
            (&cluster.node().indexer, folder.path().to_str().unwrap(), folder.path().join("web"));
        let text =
            |it| if has_times { log(it * 20..it * 20 + 2) } else { format!("evil {it}\nevil too {it}\n") };
        let add_inner =
            async || indexer.add_source("web", web.to_str().unwrap(), settings(&[])).await.unwrap();
        fs::create_dir(&web).unwrap();
        cluster.add_rule("evil").await;
        indexer.add_source("logs", url, settings(if is_way_back { &["web/*"] } else { &[] })).await.unwrap();
        if is_way_back {
            add_inner().await;
        }
        fs::write(web.join("app.log.1"), text(0)).unwrap();
        fs::write(web.join("app.log"), text(1)).unwrap();
        cluster.settle().await;
        if is_way_back {
            indexer.remove_source("web").await.unwrap();
            rotate(&web, text);
            indexer.update_source("logs", settings(&[])).await.unwrap();
        } else {
            indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
            rotate(&web, text);
            add_inner().await;
        }
        assert_eq!(outcome(&cluster).await, (6, 0, 6), "{has_times} {is_way_back}");
    };
    futures::future::join_all([(true, false), (false, false), (true, true), (false, true)].map(split)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_an_excluded_file_ends() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, path) = (&cluster.node().indexer, |name: &str| folder.path().join(name));
    let packed = gzip(&crate::cluster::lines(5_000));
    fs::write(path("cut.gz"), &packed[..packed.len() / 2]).unwrap();
    let logs = ["deleted.gz", "grown.gz", "named.gz", "rotated.gz", "unchanged.gz"];
    logs.iter().for_each(|name| fs::write(path(name), self::packed(&format!("{name}\n"))).unwrap());
    indexer.add_source("logs", folder.path().to_str().unwrap(), Default::default()).await.unwrap();
    cluster.settle().await;
    let excluding_all = SourceSettings { exclude: vec!["*".into()], ..Default::default() };
    let source = indexer.update_source("logs", excluding_all).await.unwrap();
    assert_eq!(crate::streams::totals(&cluster).await.files_cut_short, 0);

    fs::rename(path("rotated.gz"), path("rotated.1.gz")).unwrap();
    for (name, text) in
        [("rotated.gz", "the next log\n"), ("named.gz", "other\n"), ("grown.gz", "grown.gz\nmore\n")]
    {
        fs::write(path(name), self::packed(text)).unwrap();
    }
    fs::remove_file(path("deleted.gz")).unwrap();
    assert_eq!(indexer.dismiss_files(&source, &["named.gz".into()]).await.unwrap(), 1);
    assert!(indexer.dismiss_files(&source, &["unchanged.gz".into()]).await.is_err());
    assert_eq!(indexer.dismiss_lost_files(&source).await.unwrap(), 2);
    assert!(cluster.ledger().await.into_keys().eq(["cut.gz", "grown.gz", "unchanged.gz"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn indexing_again_takes_no_file_back_from_the_source_that_it_moves_to() {
    let (cluster, gate) = with_held_commits().await;
    let (indexer, catalog) = (&cluster.node().indexer, &cluster.node().catalog);
    gate.send_replace(Some(false));
    cluster.add_rule("evil").await;
    let outer = indexer.add_source("logs", LOGS, settings(&[])).await.unwrap().id;
    cluster.put("web/a.log", log(0..2)).await;
    cluster.settle().await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    gate.send_replace(None);
    add_unchecked(&cluster, settings(&[])).await;
    eventually(async || *gate.borrow() == Some(true)).await;

    // The new source's commit waits, and the old source must not make one that could follow it.
    indexer.reindex(outer, TimeRange::ALL).await.unwrap();
    let state = || catalog.latest().source(outer).unwrap().clone();
    eventually(async || state().files_to_reindex() == 0).await;
    assert_eq!((state().totals.files_kept, state().totals.records), (1, 2));
    gate.send_replace(Some(false));
    assert_eq!(records_by_source(&cluster).await, [0, 2]);
    assert_eq!((state().totals.files_kept, cluster.alerts().await.len()), (0, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exclusion_leaves_each_file_of_an_earlier_releases_pair_in_one_source() {
    for glob in ["web/*", "*.tmp"] {
        let cluster = Cluster::of(1).await;
        cluster.node().indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
        add_unchecked(&cluster, settings(&[])).await;
        cluster.put("db/a.log", log(0..1)).await;
        cluster.put("web/a.log", log(0..2)).await;
        assert_eq!(records_by_source(&cluster).await, [3, 2]);
        cluster.node().indexer.update_source("logs", settings(&[glob])).await.unwrap();
        assert_eq!(records_by_source(&cluster).await, [1, 2], "{glob}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sources_that_have_divided_a_folder_never_answer_for_each_other() {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    cluster.put("db-1", log(0..1)).await;
    cluster.put("web-1", log(0..2)).await;
    indexer.add_source("logs", LOGS, settings(&["web-*"])).await.unwrap();
    indexer.add_source("web", LOGS, settings(&["db-*"])).await.unwrap();
    cluster.settle().await;
    for name in ["web", "logs"] {
        indexer.update_source(name, settings(&["db-*", "web-*"])).await.unwrap();
        assert_eq!(records_by_source(&cluster).await, [1, 2]);
        assert!(!cluster.node().catalog.latest().overlaps()[0].is_repeat(), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_inner_source_of_an_earlier_releases_pair_saves_no_file_before_the_outer_one() {
    let (mut cluster, outer_commits) = (Cluster::of(0).await, Arc::new(AtomicUsize::new(0)));
    let (counted, hold_outer) = (outer_commits.clone(), tokio::sync::watch::Sender::new(true));
    let gate = hold_outer.clone();
    let hold = |config: &mut spoor_indexer::Config| {
        config.publish = Arc::new(move |catalog, command| {
            let is_outer = matches!(&command, Command::Publish { files, .. } if files.iter().any(|it| it.file.key.starts_with("web/")));
            let (mut gate, _) = (gate.subscribe(), counted.fetch_add(is_outer.into(), SeqCst));
            Box::pin(async move {
                drop(gate.wait_for(|is_held| !is_held || !is_outer).await);
                catalog.commit(command).await
            })
        });
    };
    cluster.add_node(hold).await;
    let indexer = &cluster.node().indexer;
    cluster.add_rule("evil").await;
    indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    cluster.put("web/a.log", log(0..1)).await;
    eventually(async || outer_commits.load(SeqCst) > 0).await;
    add_unchecked(&cluster, settings(&[])).await;
    let saved = || cluster.node().catalog.latest().source_named("web").unwrap().totals.files_indexed;
    let has_waited = |it: &spoor_indexer::SourceStatus| it.oldest_pending_seconds > Some(2.0);
    eventually(async || saved() > 0 || indexer.status().await.sources.iter().all(has_waited)).await;
    assert_eq!(saved(), 0);

    indexer.remove_source("logs").await.unwrap();
    hold_outer.send_replace(false);
    assert_eq!(outcome(&cluster).await, (1, 0, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_expired_files_of_a_removed_source_do_not_page_in_the_source_around_it() {
    let cluster = Cluster::of(1).await;
    let (indexer, from) = (&cluster.node().indexer, "2026-04-01".parse().unwrap());
    cluster.add_rule("evil").await;
    indexer.add_source("logs", LOGS, settings(&["web/*"])).await.unwrap();
    let keeping = SourceSettings { retention_days: Some(30_000), ..settings(&[]) };
    let source = indexer.add_source("web", &format!("{LOGS}/web/"), keeping).await.unwrap().id;
    cluster.put("web/a.log", log(0..1)).await;
    cluster.settle().await;
    cluster.node().catalog.commit(Command::Retain { source, from }).await.unwrap();
    assert_eq!(outcome(&cluster).await, (0, 0, 1));
    indexer.remove_source("web").await.unwrap();
    indexer.update_source("logs", settings(&[])).await.unwrap();
    assert_eq!(outcome(&cluster).await, (1, 0, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn indexing_again_ends_though_a_log_is_no_file_any_more_or_an_excluded_link_is_deleted() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, path) = (&cluster.node().indexer, |name: &str| folder.path().join(name));
    fs::create_dir(path("folder")).unwrap();
    ["a", "null", "pipe", "folder/log"]
        .iter()
        .for_each(|name| fs::write(path(name), format!("{name}\n")).unwrap());
    let source = indexer.add_source("logs", folder.path().to_str().unwrap(), settings(&[])).await.unwrap().id;
    cluster.settle().await;
    fs::hard_link(path("a"), path("link")).unwrap();
    cluster.settle().await;
    indexer.update_source("logs", settings(&["link"])).await.unwrap();
    ["link", "null", "pipe"].iter().for_each(|name| fs::remove_file(path(name)).unwrap());
    fs::remove_dir_all(path("folder")).unwrap();
    fs::write(path("folder"), "").unwrap();
    std::os::unix::fs::symlink("/dev/null", path("null")).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(path("pipe")).status().unwrap().success());
    cluster.settle().await;
    indexer.reindex(source, TimeRange::ALL).await.unwrap();
    assert_eq!(outcome(&cluster).await, (4, 3, 0));
    assert_eq!(cluster.node().catalog.latest().source(source).unwrap().files_to_reindex(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_neither_source_excludes_is_the_inner_ones_whatever_their_profiles() {
    let (cluster, mut inner) = (Cluster::of(1).await, settings(&[]));
    inner.access.profile = Some("web".into());
    cluster.node().indexer.add_source("logs", LOGS, settings(&["web/*.log"])).await.unwrap();
    add_unchecked(&cluster, inner).await;
    cluster.put("web/a.txt", log(0..1)).await;
    assert_eq!(records_by_source(&cluster).await, [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn dismissing_spares_an_excluded_file_that_was_restored() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, path) = (&cluster.node().indexer, |name: &str| folder.path().join(name));
    let restored = [("grown.gz", "grown.gz\nmore\n"), ("other.gz", "OTHER.gz\n"), ("same.gz", "same.gz\n")];
    restored.iter().for_each(|(name, _)| fs::write(path(name), packed(&format!("{name}\n"))).unwrap());
    indexer.add_source("logs", folder.path().to_str().unwrap(), Default::default()).await.unwrap();
    cluster.settle().await;
    let excluding_all = SourceSettings { exclude: vec!["*".into()], ..Default::default() };
    let source = indexer.update_source("logs", excluding_all).await.unwrap();
    restored.iter().for_each(|(name, text)| fs::write(path(&format!("{name}.new")), packed(text)).unwrap());
    restored.iter().for_each(|(name, _)| fs::rename(path(&format!("{name}.new")), path(name)).unwrap());
    assert_eq!(indexer.dismiss_lost_files(&source).await.unwrap(), 1);
    assert!(indexer.dismiss_files(&source, &["same.gz".into()]).await.is_err());
    assert!(cluster.ledger().await.into_keys().eq(["grown.gz", "same.gz"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_file_that_is_included_again_is_a_gap_again() {
    let (cluster, packed) = (Cluster::of(1).await, gzip(&crate::cluster::lines(5_000)));
    cluster.put("cut.gz", packed[..packed.len() / 2].to_vec()).await;
    cluster.node().indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    cluster.settle().await;
    for (glob, cut) in [("*.gz", 0), ("*.tmp", 1)] {
        cluster.node().indexer.update_source("logs", settings(&[glob])).await.unwrap();
        assert_eq!(crate::streams::totals(&cluster).await.files_cut_short, cut, "{glob}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_only_the_outer_source_has_moves_with_its_file() {
    let cluster = Cluster::of(1).await;
    cluster.node().indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    add_unchecked(&cluster, SourceSettings::default()).await;
    cluster.put("web/a.log", log(0..2)).await;
    assert_eq!(records_by_source(&cluster).await, [2, 2]);
    cluster.node().indexer.update_source("logs", settings(&["*.tmp"])).await.unwrap();
    assert_eq!(records_by_source(&cluster).await, [0, 2]);
    let ledger = cluster.node().catalog.ledger();
    let inner = ledger.snapshot().source_named("web").unwrap().source.id;
    assert!(ledger.file(inner, "a.log").await.unwrap().unwrap().facts.copied);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_rewritten_on_its_way_to_a_source_in_another_zone_keeps_each_line_once() {
    let local = |text: String| text.replace('Z', "");
    let mut inner = settings(&[]);
    inner.read.timezone = Some("Europe/Berlin".into());
    let cases = [(local(log(0..5)).replacen("evil", "evil!", 1), 6, 1), (local(log(30..32)), 6, 1)];
    for (text, records, gone) in cases {
        let outcome = split_bucket_with(local(log(0..4)), &[("a.log", text)], inner.clone()).await;
        assert_eq!((outcome.0, outcome.1), (records, gone));
    }
}

/// A folder `web` in the sources `logs` and `web`, as an earlier release could leave it. The commits of the one that is
/// named in the channel are refused.
struct OldPair {
    cluster: Cluster,
    folder: tempfile::TempDir,
    held: tokio::sync::watch::Sender<&'static str>,
}

impl OldPair {
    async fn new() -> Self {
        let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
        let held = tokio::sync::watch::Sender::new("");
        let gate = held.clone();
        let hold = |config: &mut spoor_indexer::Config| {
            config.publish = Arc::new(move |catalog, command| {
                let source = catalog.latest().source_named(*gate.borrow()).map(|it| it.source.id);
                let publish =
                    if let Command::Together(all) = &command { &all[all.len() - 1] } else { &command };
                let files = if let Command::Publish { files, .. } = publish { &files[..] } else { &[] };
                let held = Vec::from_iter(
                    files.iter().filter(|it| Some(it.file.source) == source).map(|it| it.file.id),
                );
                // A refusal that names no file brings a pause. Without it, the outer source would keep the only worker.
                let must_pause = held.len() == files.len() && *gate.borrow() == "logs";
                Box::pin(async move {
                    match held.is_empty() {
                        false if must_pause => Err(CommitError::Refused(Refusal::FilesChanged(Vec::new()))),
                        true => catalog.commit(command).await,
                        false => Err(CommitError::Refused(Refusal::FilesChanged(held))),
                    }
                })
            });
        };
        cluster.add_node(hold).await;
        cluster.add_rule("evil").await;
        let url = folder.path().to_str().unwrap();
        fs::create_dir(folder.path().join("web")).unwrap();
        cluster.node().indexer.add_source("logs", url, settings(&[])).await.unwrap();
        let (url, added_at) = (format!("{url}/web"), Timestamp::from_seconds(1));
        let add = Command::AddSource { name: "web".into(), url, added_at, settings: settings(&[]) };
        cluster.node().catalog.commit(add).await.unwrap();
        let pair = Self { cluster, folder, held };
        pair.append(0..2);
        assert_eq!(records_by_source(&pair.cluster).await, [2, 2]);
        pair
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.folder.path().join("web").join(name)
    }

    fn append(&self, minutes: std::ops::Range<u32>) {
        let mut file = fs::File::options().create(true).append(true).open(self.path("a.log")).unwrap();
        std::io::Write::write_all(&mut file, log(minutes).as_bytes()).unwrap();
    }

    async fn until(&self, source: &str, records: u64) {
        let saved = || self.cluster.node().catalog.latest().source_named(source).unwrap().totals.records;
        eventually(async || saved() >= records).await;
    }

    /// Leaves the outer source one line ahead.
    async fn hold_inner(&self) {
        self.held.send_replace("web");
        self.append(2..3);
        self.until("logs", 3).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_inner_source_of_an_earlier_releases_pair_reads_a_log_no_further_than_the_outer_one() {
    futures::future::join_all([false, true].map(remove_outer_source_that_is_behind)).await;
}

async fn remove_outer_source_that_is_behind(is_rotated: bool) {
    let pair = OldPair::new().await;
    pair.hold_inner().await;
    // A line that comes and goes between two of its listings leaves no trace.
    let waiting = async || pair.cluster.node().indexer.pending_files_of(|name| name == "web").await.unwrap();
    eventually(async || !waiting().await.is_empty()).await;
    pair.held.send_replace("logs");
    if is_rotated {
        fs::write(pair.path(".next"), log(3..4)).unwrap();
        fs::rename(pair.path(".next"), pair.path("a.log")).unwrap();
    } else {
        pair.append(3..4);
    }
    // The line that both have may wait for the one that only the inner source could have.
    let has_waited = |it: &spoor_indexer::SourceStatus| it.oldest_pending_seconds > Some(2.0);
    let latest = || pair.cluster.node().catalog.latest().source_named("web").unwrap().totals;
    let indexer = &pair.cluster.node().indexer;
    eventually(async || {
        latest().records > 3
            || latest().files_gone > 0
            || indexer.status().await.sources.iter().all(has_waited)
    })
    .await;
    indexer.remove_source("logs").await.unwrap();
    // The inner source may have read the third line only now, which then alerts again, or have a gap for it.
    pair.cluster.settle().await;
    let (totals, alerts) = (latest(), pair.cluster.alerts().await.len());
    assert_eq!(totals.records + totals.files_failed, 4);
    assert!((totals.files_failed == 0 || is_rotated) && alerts >= 4, "{is_rotated} {alerts}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_only_the_outer_source_had_read_do_not_alert_again_after_an_exclusion() {
    let pair = OldPair::new().await;
    fs::write(pair.path("b.log"), log(30..31)).unwrap();
    assert_eq!(records_by_source(&pair.cluster).await, [3, 3]);
    let catalog = &pair.cluster.node().catalog;
    pair.held.send_replace("web");
    pair.append(2..3);
    pair.until("logs", 4).await;
    pair.cluster.node().indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    // Each source is listed while the inner one cannot commit. Settling starts that, but cannot end.
    let _ = tokio::time::timeout(Duration::from_secs(1), pair.cluster.node().indexer.settle()).await;
    let outer_records = catalog.latest().source_named("logs").unwrap().totals.records;
    assert!(outer_records >= 3, "the line that only it has must stay");
    pair.held.send_replace("");
    assert_eq!(outcome(&pair.cluster).await, (4, 0, 4));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_rotated_as_an_earlier_releases_pair_is_divided_is_shown_once() {
    let pair = OldPair::new().await;
    let (indexer, catalog) = (&pair.cluster.node().indexer, &pair.cluster.node().catalog);
    // So that the outer source does not hold the inner one back, and does not see the rotated file.
    let mut apart = settings(&[]);
    apart.logsource = Some(Default::default());
    indexer.update_source("web", apart).await.unwrap();
    pair.held.send_replace("logs");
    fs::rename(pair.path("a.log"), pair.path("a.log.1")).unwrap();
    pair.append(30..31);
    eventually(async || catalog.latest().source_named("web").unwrap().totals.files_indexed == 2).await;
    pair.until("web", 3).await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    assert_eq!(records_by_source(&pair.cluster).await, [0, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_grows_and_is_rotated_as_an_old_pair_is_divided_is_shown_once() {
    let pair = OldPair::new().await;
    let (indexer, catalog) = (&pair.cluster.node().indexer, &pair.cluster.node().catalog);
    let mut apart = settings(&[]);
    apart.logsource = Some(Default::default());
    indexer.update_source("web", apart).await.unwrap();
    pair.held.send_replace("logs");
    pair.append(2..4);
    fs::rename(pair.path("a.log"), pair.path("a.log.1")).unwrap();
    pair.append(30..31);
    eventually(async || catalog.latest().source_named("web").unwrap().totals.files_indexed == 2).await;
    pair.until("web", 5).await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    assert_eq!(records_by_source(&pair.cluster).await, [0, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_the_outer_source_of_an_old_pair_repeats_no_alert() {
    let pair = OldPair::new().await;
    pair.hold_inner().await;
    pair.cluster.node().indexer.remove_source("logs").await.unwrap();
    pair.held.send_replace("");
    assert_eq!(outcome(&pair.cluster).await, (3, 0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_as_an_old_pair_is_divided_repeats_no_alert() {
    let pair = OldPair::new().await;
    pair.hold_inner().await;
    pair.cluster.node().indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    fs::rename(pair.path("a.log"), pair.path("a.log.1")).unwrap();
    pair.held.send_replace("");
    assert_eq!(outcome(&pair.cluster).await, (3, 0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_pair_is_marked_as_dividing_for_as_long_as_both_have_a_line() {
    let cluster = Cluster::of(1).await;
    let source = cluster.node().indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    add_unchecked(&cluster, settings(&[])).await;
    cluster.put("web/a.log", log(0..2)).await;
    assert_eq!(records_by_source(&cluster).await, [2, 2]);
    let catalog = &cluster.node().catalog;
    let (id, replaces) = (source.id, source.settings.into());
    catalog.commit(Command::UpdateSource { id, replaces, settings: settings(&["web/*"]) }).await.unwrap();
    let mut was_marked = false;
    eventually(async || {
        let snapshot = catalog.latest();
        let records: u64 = snapshot.sources().map(|it| it.totals.records).sum();
        let is_marked = snapshot.source(id).unwrap().dividing_since.is_some();
        assert!(is_marked || records == 2, "a complete answer would count {records}");
        was_marked |= is_marked;
        !is_marked
    })
    .await;
    assert!(was_marked);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_slides_on_its_way_to_another_source_shows_each_line_once() {
    assert_eq!(split_bucket(&[("a.log", log(2..7))], settings(&[])).await, (7, 1, 7));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_of_the_last_instant_that_the_next_version_has_too_is_another_event_unless_the_source_merges()
{
    // An export that has slid on to its last line, or the next log with an equal event in that instant.
    let next = [("a.log", log(3..7))];
    assert_eq!(split_bucket(&next, settings(&[])).await, (8, 1, 8));
    assert_eq!(split_bucket(&next, merging()).await, (7, 1, 7));
}

/// `web/a.log` has `log(0..4)` in `logs`, and `in_inner` in `web`. These are put there before it goes back to `logs`.
async fn move_back(url: &str, in_inner: String, meanwhile: &[(&str, String)]) -> Cluster {
    let (cluster, gate) = with_held_commits().await;
    gate.send_replace(Some(false));
    let indexer = &cluster.node().indexer;
    let put = async |key: &str, text: String| {
        if url == LOGS {
            cluster.put(&format!("web/{key}"), text).await;
        } else {
            fs::create_dir_all(format!("{url}/web")).unwrap();
            fs::write(format!("{url}/.next"), text).unwrap();
            fs::rename(format!("{url}/.next"), format!("{url}/web/{key}")).unwrap();
        }
    };
    cluster.add_rule("evil").await;
    indexer.add_source("logs", url, settings(&[])).await.unwrap();
    put("a.log", log(0..4)).await;
    cluster.settle().await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    if url == LOGS && in_inner != log(0..4) {
        put("a.log", in_inner.clone()).await;
    }
    indexer.add_source("web", &format!("{url}/web/"), settings(&[])).await.unwrap();
    cluster.settle().await;
    if url != LOGS {
        put("a.log", in_inner).await;
        cluster.settle().await;
    }
    indexer.update_source("web", settings(&["*"])).await.unwrap();
    for (key, text) in meanwhile {
        put(key, text.clone()).await;
    }
    gate.send_replace(None);
    indexer.update_source("logs", settings(&["web/any/*"])).await.unwrap();
    eventually(async || *gate.borrow() == Some(true)).await;
    // Each source is listed after the other, and before the commit. Settling starts that, but cannot end.
    for _ in 0..2 {
        let _ = tokio::time::timeout(Duration::from_millis(500), indexer.settle()).await;
    }
    gate.send_replace(Some(false));
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_rotated_on_its_way_back_is_shown_once() {
    let cluster = move_back(LOGS, log(0..4), &[("a.log-20270101", log(0..4)), ("a.log", log(30..32))]).await;
    assert_eq!(outcome(&cluster).await, (6, 0, 6));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_trimmed_on_its_way_back_shows_each_line_once() {
    let cluster = move_back(LOGS, log(20..32), &[("a.log", log(23..32))]).await;
    assert_eq!(outcome(&cluster).await.0, 16);
}

#[tokio::test(flavor = "multi_thread")]
async fn indexing_again_keeps_what_was_trimmed_on_the_way_back() {
    let cluster = move_back(LOGS, log(20..32), &[("a.log", log(23..32))]).await;
    cluster.settle().await;
    for name in ["logs", "web"] {
        let source = cluster.node().catalog.latest().source_named(name).unwrap().source.id;
        cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    }
    assert_eq!(outcome(&cluster).await.0, 16);
}

/// `logs` has the copy of a deleted file of eight lines, and `web` a new one with its key and the last six of them.
async fn split_after_deletion() -> Cluster {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    cluster.put("web/a.log", log(0..8)).await;
    cluster.settle().await;
    cluster.bucket.delete(&"logs/web/a.log".into()).await.unwrap();
    assert_eq!(outcome(&cluster).await, (8, 1, 0));
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    cluster.put("web/a.log", log(2..8)).await;
    add_unchecked(&cluster, settings(&[])).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_that_returns_trimmed_in_another_source_shows_each_line_once() {
    assert_eq!(outcome(&split_after_deletion().await).await.0, 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn indexing_again_keeps_the_copy_of_a_deleted_file_whose_key_another_source_has() {
    let cluster = split_after_deletion().await;
    let before = records_by_source(&cluster).await;
    let outer = cluster.node().catalog.latest().source_named("logs").unwrap().source.id;
    cluster.node().indexer.reindex(outer, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    assert_eq!(records_by_source(&cluster).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_file_that_slides_on_its_way_back_alerts_once() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = move_back(folder.path().to_str().unwrap(), log(20..32), &[("a.log", log(24..36))]).await;
    assert_eq!(outcome(&cluster).await.2, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_replaced_faster_than_an_old_pair_reads_it_shows_in_the_lag_until_it_is_read() {
    let pair = OldPair::new().await;
    let (next, path, (writing, stop)) = (pair.path(".next"), pair.path("a.log"), mpsc::channel::<()>());
    let replace = move |version: u32| {
        fs::write(&next, log(0..2) + &dated(3, &version.to_string())).and_then(|()| fs::rename(&next, &path))
    };
    std::thread::spawn(move || {
        let goes_on = || stop.recv_timeout(Duration::from_millis(1)) == Err(mpsc::RecvTimeoutError::Timeout);
        (0..).take_while(|_| goes_on()).try_for_each(replace)
    });
    let is_read = || pair.cluster.node().catalog.latest().source_named("web").unwrap().totals.records > 2;
    let has_waited = |it: &spoor_indexer::SourceStatus| it.oldest_pending_seconds > Some(3.0);
    eventually(async || is_read() || has_waited(&pair.cluster.node().indexer.status().await.sources[1]))
        .await;
    drop(writing);
    pair.until("logs", 3).await;
    pair.until("web", 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_copied_and_truncated_as_an_old_pair_is_divided_is_shown_once() {
    let pair = OldPair::new().await;
    pair.hold_inner().await;
    fs::copy(pair.path("a.log"), pair.path("a.log.1")).unwrap();
    fs::write(pair.path("a.log"), log(30..31)).unwrap();
    let outer = || pair.cluster.node().catalog.latest().source_named("logs").unwrap().totals;
    eventually(async || (outer().files_indexed, outer().files_gone, outer().records) == (2, 0, 4)).await;
    pair.cluster.node().indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    pair.held.send_replace("");
    assert_eq!(records_by_source(&pair.cluster).await, [0, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_only_the_outer_source_saw_compressed_is_shown_once() {
    let pair = OldPair::new().await;
    pair.hold_inner().await;
    fs::write(pair.path(".next"), gzip(&log(0..3))).unwrap();
    fs::rename(pair.path(".next"), pair.path("a.log.1.gz")).unwrap();
    fs::remove_file(pair.path("a.log")).unwrap();
    let catalog = &pair.cluster.node().catalog;
    let outer = catalog.latest().source_named("logs").unwrap().source.id;
    let packed = async || catalog.ledger().file(outer, "web/a.log.1.gz").await.unwrap();
    eventually(async || packed().await.is_some_and(|it| it.facts.stream.is_some())).await;
    pair.cluster.node().indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    pair.held.send_replace("");
    assert_eq!(outcome(&pair.cluster).await, (3, 0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_in_the_middle_of_an_objects_rotation_shows_each_line_once() {
    let split = async |(live, rotated, expected): (String, String, _)| {
        let cluster = Cluster::of(1).await;
        let indexer = &cluster.node().indexer;
        cluster.add_rule("evil").await;
        indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
        for (key, text) in [("web/a.log", live), ("web/a.log-20270101", rotated.clone())] {
            cluster.put(key, text).await;
            cluster.settle().await;
        }
        indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
        cluster.put("web/a.log", log(30..32)).await;
        add_unchecked(&cluster, settings(&[])).await;
        let (records, gone, _) = outcome(&cluster).await;
        assert_eq!((records, gone), expected, "{rotated}");
    };
    let cases = [
        (log(0..4), log(0..4), (6, 0)),
        (log(0..4), log(0..5), (7, 0)),
        // With no times, a twin that has stood beside its log is a generation that says the same.
        ("one\ntwo\n".into(), "one\ntwo\n".into(), (6, 1)),
        // Another text that starts alike leaves the copy alone.
        (log(0..4), log(0..1) + &log(10..15), (12, 1)),
    ];
    futures::future::join_all(cases.map(split)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_releases_deleted_log_that_returns_in_another_source_is_shown_once() {
    let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
    let (url, web) = (folder.path().to_str().unwrap(), folder.path().join("web"));
    crate::upgrades::add_node(&mut cluster, true, 1 << 16).await;
    fs::create_dir(&web).unwrap();
    fs::write(web.join("a.log"), log(0..4)).unwrap();
    cluster.node().indexer.add_source("logs", url, settings(&[])).await.unwrap();
    cluster.settle().await;
    cluster.kill(0);
    fs::remove_file(web.join("a.log")).unwrap();
    crate::upgrades::add_node(&mut cluster, false, 1 << 16).await;
    assert_eq!(outcome(&cluster).await, (4, 1, 0));
    let indexer = &cluster.node().indexer;
    let outer = cluster.node().catalog.latest().source_named("logs").unwrap().source.id;
    indexer.reindex(outer, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    fs::write(web.join("a.log"), log(0..4)).unwrap();
    indexer.add_source("web", web.to_str().unwrap(), settings(&[])).await.unwrap();
    assert_eq!(records_by_source(&cluster).await, [0, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_file_that_slides_during_and_after_a_split_alerts_once() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, web) = (&cluster.node().indexer, folder.path().join("web"));
    let put = |text: String| crate::finding::land(&web.join("a.log"), text);
    fs::create_dir(&web).unwrap();
    cluster.add_rule("evil").await;
    indexer.add_source("logs", folder.path().to_str().unwrap(), settings(&[])).await.unwrap();
    put(log(0..12));
    cluster.settle().await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    put(log(3..15));
    indexer.add_source("web", web.to_str().unwrap(), settings(&[])).await.unwrap();
    assert_eq!(outcome(&cluster).await.2, 15);
    put(log(6..18));
    assert_eq!(outcome(&cluster).await.2, 18);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_without_times_that_is_cut_short_in_a_split_keeps_its_saved_end() {
    let text = |lines: std::ops::Range<u32>| String::from_iter(lines.map(|it| format!("line {it}\n")));
    // With no times each is a next log, unless the source merges equal lines.
    let cases = [(text(0..4), 16, 12), (text(0..3) + &text(4..12), 23, 12), (text(20..24), 16, 16)];
    let split = async |(new, kept, merged): (String, _, _)| {
        for (inner, records) in [(settings(&[]), kept), (merging(), merged)] {
            let outcome = split_bucket_with(text(0..12), &[("a.log", new.clone())], inner).await;
            assert_eq!(outcome, (records, 1, 0), "{new:?}");
        }
    };
    futures::future::join_all(cases.map(split)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_is_removed_in_mid_rotation_repeats_no_alert() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, web) = (&cluster.node().indexer, folder.path().join("web"));
    fs::create_dir(&web).unwrap();
    cluster.add_rule("evil").await;
    indexer.add_source("logs", folder.path().to_str().unwrap(), settings(&["web/*"])).await.unwrap();
    indexer.add_source("web", web.to_str().unwrap(), settings(&[])).await.unwrap();
    fs::write(web.join("a.log"), log(0..4)).unwrap();
    cluster.settle().await;
    let away = tempfile::tempdir().unwrap();
    // The other folder stands for the moment until a listing finds the rotated file.
    fs::rename(web.join("a.log"), away.path().join("a.log")).unwrap();
    fs::write(web.join("a.log"), log(30..32)).unwrap();
    assert_eq!(outcome(&cluster).await.2, 6);
    indexer.remove_source("web").await.unwrap();
    fs::rename(away.path().join("a.log"), web.join("a.log.1")).unwrap();
    indexer.update_source("logs", settings(&[])).await.unwrap();
    assert_eq!(outcome(&cluster).await, (6, 0, 6));
}

fn undated(lines: std::ops::Range<u32>) -> String {
    String::from_iter(lines.map(|it| format!("evil {it}\n")))
}

#[tokio::test]
async fn an_undated_log_that_is_copied_and_truncated_in_a_split_alerts_once() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, web) = (&cluster.node().indexer, folder.path().join("web"));
    fs::create_dir(&web).unwrap();
    cluster.add_rule("evil").await;
    indexer.add_source("logs", folder.path().to_str().unwrap(), settings(&[])).await.unwrap();
    crate::finding::land(&web.join("a.log"), undated(0..12));
    cluster.settle().await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    crate::finding::land(&web.join("a.log-20260301"), undated(0..12));
    fs::write(web.join("a.log"), undated(12..22)).unwrap();
    indexer.add_source("web", web.to_str().unwrap(), settings(&[])).await.unwrap();
    assert_eq!(outcome(&cluster).await, (22, 0, 22));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_log_that_returns_in_another_source_is_a_next_one_unless_that_merges() {
    // A log that is restored, or the next run of a job that says the same.
    for (inner, expected) in [(settings(&[]), (24, 1, 24)), (merging(), (12, 0, 12))] {
        let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
        let (indexer, web) = (&cluster.node().indexer, folder.path().join("web"));
        let put = |text: String| crate::finding::land(&web.join("a.log"), text);
        fs::create_dir(&web).unwrap();
        cluster.add_rule("evil").await;
        indexer.add_source("logs", folder.path().to_str().unwrap(), settings(&[])).await.unwrap();
        put(undated(0..12));
        cluster.settle().await;
        fs::remove_file(web.join("a.log")).unwrap();
        cluster.settle().await;
        indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
        indexer.add_source("web", web.to_str().unwrap(), inner).await.unwrap();
        cluster.settle().await;
        put(undated(0..12));
        cluster.settle().await;
        assert_eq!(outcome(&cluster).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_overwritten_before_its_twin_moves_is_shown_once() {
    let split = async |is_twin_first: bool| {
        let cluster = Cluster::of(1).await;
        let indexer = &cluster.node().indexer;
        indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
        for key in ["web/a.log", "web/a.log.1"] {
            cluster.put(key, log(0..4)).await;
            cluster.settle().await;
        }
        indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
        // The exclusion stands for the time that the twin waits in a backfill.
        let held_back = settings(if is_twin_first { &[] } else { &["*.1"] });
        indexer.add_source("web", &format!("{LOGS}/web"), held_back).await.unwrap();
        cluster.settle().await;
        cluster.put("web/a.log", log(30..32)).await;
        cluster.settle().await;
        indexer.update_source("web", settings(&[])).await.unwrap();
        cluster.settle().await;
        records_by_source(&cluster).await
    };
    assert_eq!(tokio::join!(split(true), split(false)), ([0, 6], [0, 6]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_log_that_is_cut_short_in_a_split_and_restored_is_a_next_one_unless_the_source_merges() {
    // A log that is cut and restored, or the next one, which says the same as it grows.
    for (inner, expected) in [(settings(&[]), [12, 12]), (merging(), [0, 12])] {
        let cluster = Cluster::of(1).await;
        let indexer = &cluster.node().indexer;
        indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
        cluster.put("web/a.log", undated(0..12)).await;
        cluster.settle().await;
        indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
        cluster.put("web/a.log", undated(0..8)).await;
        indexer.add_source("web", &format!("{LOGS}/web"), inner).await.unwrap();
        cluster.settle().await;
        cluster.put("web/a.log", undated(0..12)).await;
        cluster.settle().await;
        assert_eq!(records_by_source(&cluster).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_rotated_as_an_old_pair_is_divided_is_shown_once() {
    let pair = OldPair::new().await;
    let (cluster, indexer) = (&pair.cluster, &pair.cluster.node().indexer);
    // The same pair, in a bucket.
    for name in ["web", "logs"] {
        indexer.remove_source(name).await.unwrap();
    }
    indexer.add_source("logs", LOGS, settings(&[])).await.unwrap();
    add_unchecked(cluster, settings(&[])).await;
    cluster.put("web/a.log", log(0..2)).await;
    assert_eq!(records_by_source(cluster).await, [2, 2]);
    let mut apart = settings(&[]);
    apart.logsource = Some(Default::default());
    indexer.update_source("web", apart).await.unwrap();
    pair.held.send_replace("logs");
    cluster.put("web/a.log.1", log(0..2)).await;
    cluster.put("web/a.log", log(30..33)).await;
    pair.until("web", 5).await;
    indexer.update_source("logs", settings(&["web/*"])).await.unwrap();
    cluster.settle().await;
    assert_eq!(records_by_source(cluster).await, [0, 5]);
}

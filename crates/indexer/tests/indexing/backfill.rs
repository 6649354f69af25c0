//! Answers must say so for as long as a source has old files that are unread, and no longer.

use std::time::Duration;

use spoor_catalog::{Backfill, Command, RegisterUpdate, export, import};
use spoor_model::{Environment, Source, SourceSettings, TimeRange, Timestamp};
use spoor_store::testing::{Broken, Faults, Verb};

use crate::cluster::{Cluster, LOGS, eventually, lines};

/// The newest node then fails to fetch the files whose keys hold this text.
fn hold(cluster: &Cluster, keys: &'static str) {
    let broken = Some(Broken { verb: Verb::Get, keys, after: Duration::ZERO });
    cluster.node().logs.set_faults(Faults { broken, ..Faults::default() });
}

async fn gap(cluster: &Cluster, source: &Source) -> TimeRange {
    cluster.node().catalog.confirmed().await.unwrap().unbackfilled(source)
}

/// The gap covers the old lines now, and still does once the held file has been tried.
async fn assert_lasts(cluster: &Cluster, source: &Source) {
    let old = TimeRange { from: Timestamp::MIN, to: source.added_at };
    assert!(gap(cluster, source).await.covers(old));
    let indexer = &cluster.node().indexer;
    eventually(async || indexer.status().await.sources.iter().any(|it| it.indexing_error.is_some())).await;
    assert!(gap(cluster, source).await.covers(old));
}

/// With nobody waiting for it, and not before all these files are saved.
async fn assert_ends(cluster: &Cluster, source: &Source, files: u64) {
    cluster.node().logs.set_faults(Faults::default());
    eventually(async || gap(cluster, source).await.is_empty()).await;
    assert_eq!(cluster.files_indexed().await, files);
}

fn globs(include: &[&str], exclude: &[&str]) -> SourceSettings {
    let [include, exclude] = [include, exclude].map(|it| it.iter().map(|glob| glob.to_string()).collect());
    SourceSettings { include, exclude, ..Default::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_is_a_gap_from_the_adding_until_its_last_file_on_whichever_node() {
    for is_too_large_to_list in [false, true] {
        let mut cluster = Cluster::of(0).await;
        let limit = Duration::from_secs(if is_too_large_to_list { 0 } else { 60 });
        cluster.add_node(|config| config.baseline_listing_limit = limit).await;
        cluster.put("held", lines(3)).await;
        cluster.put("other", lines(2)).await;
        hold(&cluster, "held");
        let source = cluster.add_source().await;
        assert_lasts(&cluster, &source).await;
        cluster.kill(0);
        cluster.add_node(|_| {}).await;
        hold(&cluster, "held");
        assert_lasts(&cluster, &source).await;
        assert_ends(&cluster, &source, 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_source_is_known_file_by_file_however_slowly_it_lists() {
    let mut cluster = Cluster::of(0).await;
    let configure = |config: &mut spoor_indexer::Config| {
        (config.baseline_listing_limit, config.bucket_page_files) = (Duration::from_millis(10), 2)
    };
    cluster.add_node(configure).await;
    for name in ["a", "b", "c", "d", "e"] {
        cluster.put(name, format!("evil {name}\n")).await;
    }
    cluster.add_rule("evil").await;
    cluster.node().logs.set_faults(Faults { error_rate: 0.0, ..Faults::s3() });
    cluster.add_source().await;
    cluster.settle().await;
    // By their dates, none of them would be sure to be old.
    let alerts = cluster.alerts().await;
    assert!(alerts.len() == 5 && alerts.iter().all(|(.., is_historical)| *is_historical), "{alerts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_ends_the_gap_and_no_fresh_file_begins_one() {
    let cluster = Cluster::of(1).await;
    cluster.put("old", lines(3)).await;
    let source = cluster.add_source().await;
    cluster.settle().await;
    assert!(cluster.node().catalog.latest().unbackfilled(&source).is_empty());

    hold(&cluster, "fresh");
    let indexer = &cluster.node().indexer;
    let empty = indexer.add_source("empty", "s3://bucket/empty/", Default::default()).await.unwrap();
    assert!(gap(&cluster, &empty).await.is_empty());
    cluster.put("fresh", lines(2)).await;
    eventually(async || indexer.status().await.files_pending() == 1).await;
    indexer.update_source("logs", globs(&[], &["*.zip"])).await.unwrap();
    assert!(gap(&cluster, &source).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_a_wider_selection_brings_to_light_are_a_gap() {
    let changes = [
        (globs(&["seen"], &[]), globs(&["seen", "held"], &[])),
        (globs(&["seen"], &[]), globs(&[], &[])),
        (globs(&[], &["held"]), globs(&[], &[])),
    ];
    for (narrow, wide) in changes {
        let cluster = Cluster::of(1).await;
        let indexer = &cluster.node().indexer;
        let source = indexer.add_source("logs", LOGS, narrow).await.unwrap();
        cluster.put("seen", lines(2)).await;
        cluster.put("held", lines(3)).await;
        cluster.settle().await;
        hold(&cluster, "held");
        indexer.update_source("logs", wide).await.unwrap();
        assert_lasts(&cluster, &source).await;
        assert_ends(&cluster, &source, 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_a_removed_source_leaves_to_the_one_around_it_are_a_gap() {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    let outer = indexer.add_source("logs", LOGS, globs(&[], &["web/*.log"])).await.unwrap();
    cluster.put("web/a.log", lines(2)).await;
    indexer.add_source("web", &format!("{LOGS}/web"), Default::default()).await.unwrap();
    cluster.put("web/held", lines(3)).await;
    cluster.settle().await;
    hold(&cluster, "held");
    indexer.remove_source("web").await.unwrap();
    assert_lasts(&cluster, &outer).await;
    assert_ends(&cluster, &outer, 1).await;
    assert!(cluster.node().catalog.latest().backfill("web").is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_were_saved_after_a_copy_of_the_catalog_was_taken_are_a_gap() {
    let cluster = Cluster::of(1).await;
    let (source, mut exported) = (cluster.add_source().await, Vec::new());
    export(cluster.index.clone(), &mut exported).await.unwrap();
    cluster.put("held", lines(3)).await;
    cluster.settle().await;
    cluster.kill(0);

    let mut cluster = Cluster::empty(cluster.bucket.clone());
    import(cluster.index.clone(), &Environment::system(), &exported[..]).await.unwrap();
    cluster.add_node(|_| {}).await;
    hold(&cluster, "held");
    assert_lasts(&cluster, &source).await;
    assert_ends(&cluster, &source, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_that_an_earlier_release_began_becomes_a_gap() {
    let cluster = Cluster::of(1).await;
    cluster.put("held", lines(3)).await;
    hold(&cluster, "held");
    let (source, catalog) = (cluster.add_source().await, &cluster.node().catalog);
    let (_, version) = catalog.latest().backfill("logs").unwrap();
    let registers = vec![RegisterUpdate::delete(Backfill::register_name("logs"), version)];
    catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    eventually(async || !gap(&cluster, &source).await.is_empty()).await;
    assert_lasts(&cluster, &source).await;
    assert_ends(&cluster, &source, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_that_is_recorded_too_late_does_not_follow_a_wait() {
    let cluster = Cluster::of(1).await;
    let (source, catalog) = (cluster.add_source().await, &cluster.node().catalog);
    let (_, version) = catalog.latest().backfill("logs").unwrap();
    let registers = vec![RegisterUpdate::delete(Backfill::register_name("logs"), version)];
    catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    cluster.settle().await;
    // What a discoverer had sent while the files were still waiting.
    assert!(catalog.commit(Backfill::of_files_landed_by(source.added_at).set("logs", None)).await.is_err());
    assert!(gap(&cluster, &source).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_reaches_to_when_local_files_landed_whatever_their_dates() {
    let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
    cluster.add_node(|config| config.threads = 0).await;
    std::fs::write(folder.path().join("a"), lines(3)).unwrap();
    let file = std::fs::File::open(folder.path().join("a")).unwrap();
    file.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(315_532_800)).unwrap();
    let url = folder.path().to_str().unwrap();
    let source = cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
    assert!(gap(&cluster, &source).await.contains(source.added_at));
}

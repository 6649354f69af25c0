//! Copies of deleted or shortened logs, in a folder that becomes a source of its own.

use std::fs;
use std::io::Write;
use std::path::Path;

use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::Cluster;
use crate::finding::land;
use crate::streams::dated;

fn log(word: &str, minutes: std::ops::Range<u32>) -> String {
    dated(0, "started") + &String::from_iter(minutes.map(|it| dated(it, word)))
}

/// The records of both sources, once `web` has gone through the steps and been split off.
async fn records_after_a_split(steps: &[fn(&Path)]) -> u64 {
    records_after_a_split_with(steps, |_| {}).await
}

async fn records_after_a_split_with(steps: &[fn(&Path)], while_excluded: fn(&Path)) -> u64 {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, web) = (&cluster.node().indexer, folder.path().join("web"));
    let mut settings = SourceSettings::default();
    settings.read.copy = CopyPolicy::Always;
    fs::create_dir(&web).unwrap();
    indexer.add_source("logs", folder.path().to_str().unwrap(), settings.clone()).await.unwrap();
    for step in steps {
        step(&web);
        cluster.settle().await;
    }
    let outer = SourceSettings { exclude: vec!["web/*".into()], ..settings.clone() };
    indexer.update_source("logs", outer).await.unwrap();
    while_excluded(&web);
    indexer.add_source("web", web.to_str().unwrap(), settings).await.unwrap();
    // The second listing is the first that finds the other source done.
    cluster.settle().await;
    cluster.settle().await;
    cluster.node().catalog.confirmed().await.unwrap().sources().map(|it| it.totals.records).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_log_keeps_its_copy_although_a_longer_one_starts_alike() {
    let steps: [fn(&Path); 3] = [
        |web| land(&web.join("a.log"), log("first", 1..5)),
        |web| land(&web.join("b.log"), log("second", 1..10)),
        |web| fs::remove_file(web.join("a.log")).unwrap(),
    ];
    assert_eq!(records_after_a_split(&steps).await, 15);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_was_cut_back_and_went_on_keeps_its_saved_end() {
    let steps: [fn(&Path); 3] = [
        |web| fs::write(web.join("a.log"), log("first", 1..12)).unwrap(),
        |web| fs::write(web.join("a.log"), log("first", 1..5)).unwrap(),
        |web| {
            let later = String::from_iter((30..45).map(|it| dated(it, "later")));
            fs::write(web.join("a.log"), log("first", 1..5) + &later).unwrap()
        },
    ];
    assert_eq!(records_after_a_split(&steps).await, 27);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_log_keeps_its_copy_although_the_next_of_its_name_starts_alike() {
    let steps: [fn(&Path); 2] = [
        |web| land(&web.join("a.log"), log("first", 1..5)),
        |web| fs::remove_file(web.join("a.log")).unwrap(),
    ];
    let next = |web: &Path| land(&web.join("a.log"), log("second", 30..50));
    let records = records_after_a_split_with(&steps, next).await;
    assert!(records >= 25, "{records}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_grows_and_is_rotated_on_its_way_back_is_shown_and_alerts_once() {
    let move_back = async |copy: CopyPolicy| {
        let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
        let (indexer, web) = (&cluster.node().indexer, folder.path().join("web"));
        let excluding = |globs: &[&str]| {
            let exclude = globs.iter().map(ToString::to_string).collect();
            let mut settings = SourceSettings { exclude, ..Default::default() };
            settings.read.copy = copy;
            settings
        };
        let append = |minute: u32| {
            let mut file = fs::File::options().create(true).append(true).open(web.join("a.log")).unwrap();
            file.write_all(dated(minute, "evil").as_bytes()).unwrap();
        };
        fs::create_dir(&web).unwrap();
        cluster.add_rule("evil").await;
        indexer.add_source("logs", folder.path().to_str().unwrap(), excluding(&[])).await.unwrap();
        append(0);
        cluster.settle().await;
        indexer.update_source("logs", excluding(&["web/*"])).await.unwrap();
        indexer.add_source("web", web.to_str().unwrap(), excluding(&[])).await.unwrap();
        cluster.settle().await;
        append(1);
        cluster.settle().await;
        indexer.update_source("web", excluding(&["*"])).await.unwrap();
        cluster.settle().await;
        append(2);
        fs::rename(web.join("a.log"), web.join("a.log.1")).unwrap();
        append(3);
        indexer.update_source("logs", excluding(&["web/any/*"])).await.unwrap();
        cluster.settle().await;
        cluster.settle().await;
        let snapshot = cluster.node().catalog.confirmed().await.unwrap();
        let records: u64 = snapshot.sources().map(|it| it.totals.records).sum();
        assert_eq!((records, cluster.alerts().await.len()), (4, 4), "{copy:?}");
    };
    tokio::join!(move_back(CopyPolicy::Always), move_back(CopyPolicy::Auto));
}

//! Files that were counted but had no room in the queue.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};

use super::until_counted;
use crate::cluster::{Cluster, eventually};
use crate::finding::{add_folder, failed_files};

async fn add_node(cluster: &mut Cluster, threads: usize, page_files: usize) {
    let configure = |config: &mut spoor_indexer::Config| {
        (config.threads, config.queued_files_max, config.bucket_page_files) = (threads, 20, page_files);
        config.queued_files_min = 1;
    };
    cluster.add_node(configure).await;
}

async fn put(cluster: &Cluster, files: std::ops::Range<u64>) {
    for n in files {
        cluster.put(&format!("{n:02}"), format!("line {n}\n")).await;
    }
}

fn batches(cluster: &Cluster) -> Vec<String> {
    cluster.node().catalog.latest().registers("overflow/").map(|(name, _)| name.to_owned()).collect()
}

async fn with_backfill() -> Cluster {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, 0, 10).await;
    put(&cluster, 0..60).await;
    cluster.add_source().await;
    until_counted(&cluster, 60).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counted_file_that_goes_before_it_has_room_is_a_gap_though_a_new_one_takes_its_place() {
    let check = async |do_all_go_down: bool| {
        let (mut cluster, deleted) = (with_backfill().await, ["00", "35", "36", "59"]);
        if do_all_go_down {
            cluster.kill(0);
        }
        for key in deleted {
            cluster.put(&format!("{key}b"), format!("after {key}\n")).await;
            cluster.bucket.delete(&format!("logs/{key}").into()).await.unwrap();
        }
        add_node(&mut cluster, 2, 7).await;
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await, deleted);
        assert_eq!(cluster.files_indexed().await, 60);
        eventually(async || batches(&cluster).is_empty()).await;
    };
    tokio::join!(check(false), check(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_moved_before_it_has_room_is_no_gap_and_a_deleted_one_is() {
    let check = async |is_local: bool| {
        // Unlike one in memory, this bucket keeps a moved object's ETag.
        let bucket = tempfile::tempdir().unwrap();
        let (logs, store) = (bucket.path().join("logs"), spoor_store::open(bucket.path().to_str().unwrap()));
        let mut cluster = Cluster::empty(store.unwrap());
        add_node(&mut cluster, 0, 1_000).await;
        put(&cluster, 0..60).await;
        match is_local {
            true => add_folder(&cluster, &logs).await,
            false => drop(cluster.add_source().await),
        }
        until_counted(&cluster, 60).await;
        cluster.kill(0);
        fs::rename(logs.join("50"), logs.join("0-first")).unwrap();
        fs::rename(logs.join("51"), logs.join("last")).unwrap();
        fs::remove_file(logs.join("52")).unwrap();
        add_node(&mut cluster, 2, 1_000).await;
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await, ["52"], "local: {is_local}");
    };
    tokio::join!(check(false), check(true));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_the_overflow_says_so_and_leaves_the_source_to_another() {
    let mut cluster = with_backfill().await;
    let blob = cluster.node().catalog.latest().register(&batches(&cluster)[0]).unwrap().blobs[0];
    cluster.kill(0);
    let broken = Some(Broken { verb: Verb::Get, keys: blob.to_string().leak(), after: Duration::ZERO });
    let sound = cluster.index.clone();
    cluster.index = Arc::new(FaultyStore::new(sound.clone(), 1, Faults { broken, ..Faults::default() }));
    add_node(&mut cluster, 0, 10).await;
    eventually(async || cluster.node().indexer.status().await.sources[0].listing_error.is_some()).await;
    eventually(async || cluster.node().catalog.declined().iter().any(|it| it.node == "node1")).await;
    cluster.index = sound;
    add_node(&mut cluster, 0, 10).await;
    until_counted(&cluster, 60).await;
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_stored_once_a_trickle_leaves_few_registers_and_removal_leaves_none() {
    let mut cluster = with_backfill().await;
    let first = batches(&cluster);
    assert!(!first.is_empty());
    cluster.kill(0);
    add_node(&mut cluster, 0, 1_000).await;
    until_counted(&cluster, 60).await;
    assert_eq!(batches(&cluster), first);
    for n in 60..99 {
        put(&cluster, n..n + 1).await;
        until_counted(&cluster, n + 1).await;
    }
    // The 19 new files that found no room are 10011 in binary.
    assert!(batches(&cluster).len() <= first.len() + 3, "{:?}", batches(&cluster));
    cluster.node().indexer.remove_source("logs").await.unwrap();
    assert_eq!(batches(&cluster), [""; 0]);
}

//! Discoverers whose requests to the index get no reply. Nothing is indexed, so time can be simulated.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, eventually};

/// Enough that every node discovers some.
const SOURCES: usize = 12;

/// With each node's way to the index.
async fn three_nodes() -> (Cluster, Vec<FaultyStore>) {
    let mut cluster = Cluster::empty(Arc::new(InMemory::new()));
    let (index, mut ways) = (cluster.index.clone(), Vec::new());
    for seed in 0..3 {
        ways.push(FaultyStore::new(index.clone(), seed, Faults::default()));
        cluster.index = Arc::new(ways[seed as usize].clone());
        cluster.add_node(|config| config.threads = 0).await;
    }
    (cluster, ways)
}

async fn add_sources(cluster: &Cluster) {
    for name in (0..SOURCES).map(|number| format!("s{number}")) {
        let url = format!("s3://bucket/{name}");
        cluster.node().indexer.add_source(&name, &url, Default::default()).await.unwrap();
    }
}

async fn land(cluster: &Cluster) {
    for number in 0..SOURCES {
        cluster.bucket.put(&format!("s{number}/new").into(), "a line\n".into()).await.unwrap();
    }
}

async fn find(cluster: &Cluster) {
    eventually(async || cluster.node().indexer.status().await.files_pending() == SOURCES as u64).await;
}

fn reads_hang(keys: &'static str) -> Faults {
    let broken = Broken { verb: Verb::Get, keys, after: Duration::from_secs(1_000) };
    Faults { broken: Some(broken), ..Faults::default() }
}

fn assert_only_node1_declines(cluster: &Cluster) {
    let declined = cluster.node().catalog.declined();
    assert!(!declined.is_empty() && declined.iter().all(|it| it.node == "node1"), "{declined:?}");
}

#[tokio::test(start_paused = true)]
async fn discovery_that_starts_where_the_baseline_cannot_be_read_is_handed_on() {
    let (cluster, ways) = three_nodes().await;
    ways[1].set_faults(reads_hang("blobs/"));
    add_sources(&cluster).await;
    land(&cluster).await;
    let landed = Instant::now();
    find(&cluster).await;
    assert!(landed.elapsed() < Duration::from_secs(30), "{:?}", landed.elapsed());
    assert_only_node1_declines(&cluster);
}

#[tokio::test(start_paused = true)]
async fn discovery_that_waits_for_an_announced_file_is_handed_on() {
    let (cluster, _) = three_nodes().await;
    add_sources(&cluster).await;
    sleep(Duration::from_secs(5)).await;
    cluster.nodes[1].logs.set_faults(reads_hang(""));
    let announce = async |number| {
        let key = format!("s{number}/new");
        let event = serde_json::json!({"s3": {"bucket": {"name": "bucket"}, "object": {"key": key}}});
        // A sender tries again when it is told that the source's node does not answer.
        eventually(async || cluster.node().indexer.notify(event.to_string().as_bytes()).await.is_ok()).await;
    };
    land(&cluster).await;
    let announced = futures::future::join_all((0..SOURCES).map(announce));
    tokio::time::timeout(Duration::from_secs(30), announced).await.unwrap();
    assert_only_node1_declines(&cluster);
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_as_slow_for_everyone_moves_no_discovery() {
    for stall in [2, 4, 6, 8, 11, 14, 25].map(Duration::from_secs) {
        let (cluster, ways) = three_nodes().await;
        add_sources(&cluster).await;
        ways.iter().for_each(|way| way.set_faults(Faults { stall_rate: 1.0, stall, ..Faults::default() }));
        land(&cluster).await;
        for _ in 0..180 {
            sleep(Duration::from_secs(1)).await;
            for node in &cluster.nodes {
                assert!(node.catalog.declined().is_empty(), "{stall:?}: {:?}", node.catalog.declined());
            }
        }
    }
}

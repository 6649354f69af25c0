//! What an export costs that is overwritten again and again with a later period.

use std::sync::Arc;

use spoor_store::testing::{Faults, FaultyStore};

use crate::cluster::Cluster;
use crate::streams::dated;

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_of_a_sliding_export_reads_no_more_as_the_export_ages() {
    let mut cluster = Cluster::of(0).await;
    let index = FaultyStore::new(cluster.index.clone(), 0, Faults::default());
    cluster.index = Arc::new(index.clone());
    cluster.add_node(|_| {}).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    let mut reads = Vec::new();
    for start in 0..50 {
        let before = index.reads();
        cluster.put("latest", String::from_iter((start..start + 8).map(|it| dated(it, "evil")))).await;
        cluster.settle().await;
        reads.push(index.reads() - before);
    }
    let [young, old] = [&reads[5..15], &reads[40..]].map(|it| *it.iter().min().unwrap());
    assert!(old < young + 10, "{reads:?}");
}

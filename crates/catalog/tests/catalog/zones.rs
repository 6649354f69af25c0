//! Nodes that may fail together.

use std::collections::BTreeSet;

use futures::future::join_all;
use spoor_catalog::{FIFTH, SIXTH};

use crate::fixture::*;

/// A third of them in each zone, by ranges of addresses. The first is the leader.
async fn in_three_zones(cluster: &Cluster, count: usize) -> Vec<Node> {
    let start = async |number: usize| cluster.start(&format!("node{number:04}@{}", number * 3 / count)).await;
    let nodes = [vec![start(0).await], join_all((1..count).map(start)).await].concat();
    seconds(3.0).await;
    assert!(nodes[0].is_leader());
    nodes
}

fn zones_known_to(node: &Node) -> usize {
    node.members()
        .iter()
        .filter(|it| it.zone.is_some() && it.zone.as_deref() == it.address.split('@').nth(1))
        .count()
}

#[tokio::test(start_paused = true)]
async fn the_duties_of_a_lost_zone_move_with_the_lead() {
    let cluster = Cluster::new();
    let nodes = in_three_zones(&cluster, 9).await;
    let (lost, left) = nodes.split_at(3);
    lost.iter().for_each(|node| cluster.network.isolate(&node.me().address));
    lost.iter().for_each(|node| node.abort());
    while !left.iter().any(|node| node.is_leader()) {
        seconds(0.05).await;
    }
    seconds(1.0).await;
    assert!(left.iter().all(|node| node.members().len() == 6));
    let silent = BTreeSet::from_iter(left[0].silent_nodes().await.into_iter().map(|(address, _)| address));
    assert_eq!(silent, lost.iter().map(|node| node.me().address.clone()).collect());
}

#[tokio::test(start_paused = true)]
async fn zones_are_sent_only_in_format_six_and_then_reach_every_node_of_a_large_cluster() {
    let mut cluster = Cluster::new();
    cluster.config.latest_format = FIFTH;
    let old = cluster.start("old").await;
    cluster.config.latest_format = SIXTH;
    let start = async |number: usize| cluster.start(&format!("node{number:04}@{}", number % 3)).await;
    let nodes = join_all((0..50).map(start)).await;
    seconds(3.0).await;
    cluster.kill(&old);
    seconds(15.0).await;
    assert!(nodes.iter().all(|node| node.format() == FIFTH && node.members().len() == 50));
    assert!(nodes.iter().all(|node| zones_known_to(node) == 0));
    assert!(!cluster.services_called.lock().contains("catalog.heartbeat.6"));
    seconds(30.0).await;
    assert!(nodes.iter().all(|node| node.format() == SIXTH && zones_known_to(node) == 50));
}

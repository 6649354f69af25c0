//! What changes when there are hundreds of nodes. Times are simulated.

use std::collections::BTreeSet;

use futures::future::join_all;
use spoor_store::testing::Faults;

use crate::failover::commits_soon;
use crate::fixture::*;

const NODES: usize = 300;

async fn settled() -> (Cluster, Vec<Node>) {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(NODES).await;
    seconds(2.0).await;
    assert!(nodes.iter().all(|node| node.members().len() == NODES));
    cluster.calls.lock().clear();
    (cluster, nodes)
}

#[tokio::test(start_paused = true)]
async fn the_leader_has_no_duty_and_takes_less_than_a_call_a_second_for_every_two_nodes() {
    let (cluster, nodes) = settled().await;
    seconds(10.0).await;
    let leader = &nodes[0].me().address;
    let calls = cluster.calls.lock().iter().filter(|(_, to)| to == leader).count();
    assert!(calls / 10 < NODES / 2, "{calls}");
    assert!(nodes[0].only_leads() && !nodes[1].only_leads());
    assert!((0..3_000).all(|duty| nodes[NODES - 1].owner(&duty.to_string()).as_ref() != Some(leader)));
}

#[tokio::test(start_paused = true)]
async fn a_silent_relay_costs_its_followers_neither_their_place_nor_their_pins() {
    let (cluster, nodes) = settled().await;
    let follower = &nodes[NODES - 1];
    let (pinned, _pin) = (follower.latest().seq(), follower.pin(&follower.latest()));
    nodes[0].commit(add_source("later")).await.unwrap();
    cluster.network.isolate(&follower.relay().unwrap());
    for _ in 0..400 {
        seconds(0.1).await;
        assert!(nodes[0].members().len() >= NODES - 1);
    }
    assert_eq!((follower.members().len(), nodes[0].oldest_pin().await), (NODES - 1, Some(pinned)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_reaches_its_relay_but_not_the_leader_gives_up_its_duties() {
    let (cluster, nodes) = settled().await;
    cluster.network.cut(&nodes[NODES - 1].me().address, &nodes[0].me().address);
    seconds(10.0).await;
    assert!(!nodes[100].members().contains(nodes[NODES - 1].me()));
}

#[tokio::test(start_paused = true)]
async fn replacing_a_leader_that_is_cut_off_does_not_connect_everyone_to_everyone() {
    let (cluster, nodes) = settled().await;
    // With the first in line goes everyone who would stand before the large waves.
    nodes[..70].iter().for_each(|node| cluster.network.isolate(&node.me().address));
    commits_soon(&nodes[NODES - 1]).await;
    let among_the_rest = |(from, _): &&(String, String)| *from >= nodes[70].me().address;
    let links = cluster.calls.lock().iter().filter(among_the_rest).cloned().collect::<BTreeSet<_>>().len();
    assert!(links < 15 * NODES, "{links}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_after_an_outage_take_no_duty_before_they_know_each_other() {
    let (cluster, nodes) = settled().await;
    nodes.iter().for_each(|node| cluster.kill(node));
    let cluster = &cluster;
    let starts = (0..NODES).map(|number| async move { cluster.start(&format!("again{number}")).await });
    let nodes = join_all(starts).await;
    for _ in 0..100 {
        assert!(nodes.iter().filter(|node| node.owns("a duty")).count() < 10);
        seconds(0.05).await;
    }
    assert_eq!(nodes.iter().filter(|node| node.owns("a duty")).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn every_node_hears_of_the_successor_of_a_leader_that_leaves_without_the_store() {
    let (_cluster, nodes) = settled().await;
    nodes[40..].iter().for_each(|node| node.store.set_faults(Faults { cut_off: true, ..Faults::s3() }));
    nodes[0].leave().await;
    seconds(1.0).await;
    let successor = nodes[1].leader();
    assert!(successor.is_some() && nodes.iter().skip(1).all(|node| node.leader() == successor));
}

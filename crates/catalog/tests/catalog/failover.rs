//! Who leads after what. Times are simulated.

use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Command, RegisterUpdate};
use spoor_store::testing::{Faults, FaultyStore};
use tokio::time::Instant;

use crate::fixture::*;

const FAILOVER_LIMIT: Duration = Duration::from_secs(5);

fn cut_off() -> Faults {
    Faults { cut_off: true, ..Faults::s3() }
}

pub async fn commits_soon(node: &Node) {
    let started = Instant::now();
    node.commit(add_source(&format!("after {}", node.latest().seq()))).await.unwrap();
    assert!(started.elapsed() < FAILOVER_LIMIT, "took {:?}", started.elapsed());
}

/// Nobody takes over during the next minute.
async fn stays_settled(nodes: &[Node]) {
    let mut watchers = Vec::new();
    for node in nodes {
        node.confirmed().await.unwrap();
        watchers.push(node.leader_changes());
    }
    seconds(60.0).await;
    assert!(watchers.iter().all(|leader| !leader.has_changed().unwrap()));
}

fn keep_busy(node: &Node) {
    for writer in 0..4 {
        let node = node.clone();
        tokio::spawn(async move {
            for turn in 0..100 {
                let registers = vec![RegisterUpdate::set(format!("busy/{writer}/{turn}"), None, "")];
                let _ = node.commit(Command::Transact { registers, alerts: vec![] }).await;
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_leader_is_replaced_even_if_its_successors_died_with_it() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(40).await;
    nodes[..20].iter().for_each(|node| cluster.kill(node));
    commits_soon(&nodes[39]).await;
    stays_settled(&nodes[20..]).await;
    assert!(nodes[20..].iter().all(|node| node.members().len() == 20));
}

#[tokio::test(start_paused = true)]
async fn a_leader_cut_off_from_everything_is_replaced_and_then_follows() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(3).await;
    cluster.network.isolate(&nodes[0].me().address);
    nodes[0].store.set_faults(cut_off());
    let held_up = tokio::spawn({
        let zombie = nodes[0].clone();
        async move { zombie.commit(publish("a", 1, None)).await }
    });
    commits_soon(&nodes[2]).await;
    nodes[2].commit(publish("a", 2, None)).await.unwrap();
    assert!(nodes[0].confirmed().await.is_err());

    cluster.network.heal();
    nodes[0].store.set_faults(Faults::s3());
    assert!(held_up.await.unwrap().is_err());
    assert_eq!(all_files(&nodes[0]).await[0].file.id.0, 2);
    stays_settled(&nodes).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_cut_off_from_the_store_is_replaced() {
    let nodes = Cluster::new().start_all(3).await;
    nodes[0].store.set_faults(cut_off());
    commits_soon(&nodes[2]).await;
    commits_soon(&nodes[0]).await;
    stays_settled(&nodes[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn a_busy_leader_cut_off_from_its_peers_is_replaced_and_does_not_duel() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(3).await;
    keep_busy(&nodes[0]);
    cluster.network.isolate(&nodes[0].me().address);
    commits_soon(&nodes[2]).await;
    stays_settled(&nodes).await;
}

#[tokio::test(start_paused = true)]
async fn followers_that_are_cut_off_depose_nobody_and_still_read() {
    for (size, isolated) in [(2, 1), (5, 1), (3, 2)] {
        let cluster = Cluster::new();
        let nodes = cluster.start_all(size).await;
        nodes[1..=isolated].iter().for_each(|node| cluster.network.isolate(&node.me().address));
        stays_settled(&nodes).await;
        let committed = nodes[0].commit(add_source("more")).await.unwrap();
        assert_eq!(nodes[1].confirmed().await.unwrap().seq(), committed.seq);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_or_down_for_everyone_deposes_nobody() {
    let slow = Faults {
        read_latency: Duration::from_secs(1),
        write_latency: Duration::from_secs(3),
        ..Faults::s3()
    };
    let nodes = Cluster::new().start_all(5).await;
    let leader = nodes[4].leader_changes();
    for faults in [slow, Faults::s3(), cut_off(), Faults::s3()] {
        nodes.iter().for_each(|node| node.store.set_faults(faults));
        seconds(40.0).await;
        assert_eq!(nodes[4].members().len(), 5);
    }
    assert!(!leader.has_changed().unwrap());
    commits_soon(&nodes[4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_leaves_hands_over_at_once_and_can_still_commit() {
    let nodes = Cluster::new().start_all(3).await;
    let started = Instant::now();
    nodes[0].leave().await;
    nodes[0].commit(add_source("while draining")).await.unwrap();
    assert!(started.elapsed() < Duration::from_millis(1_500));
    seconds(1.0).await;
    assert!(!nodes[0].is_leader() && !nodes[0].owns("anything"));
    assert_eq!(*nodes[2].members(), [nodes[1].me().clone(), nodes[2].me().clone()]);
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_that_is_started_again_waits_for_nobody() {
    let cluster = Cluster::new();
    let mut node = cluster.start_all(1).await.remove(0);
    for address in ["node0000", "elsewhere"] {
        cluster.kill(&node);
        let started = Instant::now();
        node = cluster.start(address).await;
        node.commit(add_source(address)).await.unwrap();
        assert!(started.elapsed() < Duration::from_secs(1));
        assert!(!node.has_peers() && node.owns("anything"));
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_on_an_empty_index_agree() {
    let cluster = &Cluster::new();
    let starts = (0..30).map(|number| async move { cluster.start(&format!("node{number}")).await });
    let nodes = futures::future::join_all(starts).await;
    seconds(2.0).await;
    assert_eq!(nodes.iter().filter(|node| node.is_leader()).count(), 1);
    assert!(nodes.iter().all(|node| node.members().len() == 30));
    stays_settled(&nodes).await;
}

#[tokio::test(start_paused = true)]
async fn commits_reach_every_node_of_a_large_cluster_without_the_store() {
    let nodes = Cluster::new().start_all(100).await;
    nodes[1..].iter().for_each(|node| node.store.set_faults(cut_off()));
    let committed = nodes[0].commit(publish("a", 1, None)).await.unwrap();
    seconds(0.02).await;
    assert!(nodes.iter().all(|node| node.changes().borrow().seq() == committed.seq));
}

#[tokio::test(start_paused = true)]
async fn lost_replies_apply_no_command_twice() {
    let cluster = Cluster::tiny();
    let nodes = cluster.start_all(3).await;
    nodes.iter().for_each(|node| node.store.set_faults(Faults { error_rate: 0.2, ..Faults::s3() }));
    for number in 0..10 {
        let leader = nodes[0].leader().unwrap();
        let client = nodes.iter().find(|node| node.me().address != leader).unwrap();
        cluster.network.cut(&leader, &client.me().address);
        let command = Command::Transact { registers: vec![], alerts: vec![alert_batch(number)] };
        let heal = async {
            seconds(12.0).await;
            cluster.network.heal();
        };
        tokio::join!(client.commit(command), heal).0.unwrap();
    }
    assert_eq!(nodes[0].confirmed().await.unwrap().alert_position(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_node_without_the_store_gives_up_its_duties_until_it_is_back() {
    let nodes = Cluster::new().start_all(3).await;
    for (faults, members) in [(cut_off(), 2), (Faults::s3(), 3)] {
        nodes[1].store.set_faults(faults);
        seconds(12.0).await;
        assert!(nodes.iter().all(|node| node.members().len() == members));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_alone_lacks_the_store_refuses_to_confirm_within_a_second() {
    let nodes = Cluster::new().start_all(3).await;
    nodes[1].store.set_faults(cut_off());
    seconds(12.0).await;
    let asked = Instant::now();
    assert!(nodes[1].confirmed().await.is_err() && asked.elapsed() <= Duration::from_secs(1));
    nodes[1].store.set_faults(Faults::s3());
    nodes[1].confirmed().await.unwrap();
}

/// `phase` is in tenths of the time between renewals.
async fn cut_off_while_refusing(phase: u32) -> Vec<Node> {
    let nodes = Cluster::new().start_all(3).await;
    nodes[0].commit(add_source("twice")).await.unwrap();
    seconds(2.0 + f64::from(phase) / 10.0).await;
    nodes[0].store.set_faults(cut_off());
    let leader = nodes[0].clone();
    tokio::spawn(async move { leader.commit(add_source("twice")).await });
    nodes
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_loses_the_store_while_it_refuses_a_command_is_replaced() {
    for phase in 0..10 {
        let nodes = cut_off_while_refusing(phase).await;
        seconds(60.0).await;
        nodes[0].store.set_faults(Faults::s3());
        commits_soon(&nodes[2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_does_not_wait_for_the_read_that_confirms_a_refusal() {
    for phase in 0..10 {
        let nodes = cut_off_while_refusing(phase).await;
        seconds(0.05).await;
        commits_soon(&nodes[2]).await;
    }
}

async fn restart(cluster: &Cluster, nodes: &mut [Node]) {
    nodes.iter().for_each(|node| cluster.kill(node));
    for node in nodes {
        *node = cluster.start(&node.me().address).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_be_called_is_replaced_by_nodes_that_it_never_answered() {
    for (known, new, is_busy) in [(3, 0, false), (3, 0, true), (2, 1, false), (40, 0, false)] {
        let cluster = Cluster::new();
        let mut nodes = cluster.start_all(known).await;
        cluster.network.isolate(&nodes[0].me().address);
        match new {
            0 => restart(&cluster, &mut nodes[1..]).await,
            _ => nodes.push(cluster.start("new").await),
        }
        if is_busy {
            keep_busy(&nodes[0]);
        }
        seconds(15.0).await;
        assert!(!nodes[0].is_leader(), "{known} {new} {is_busy}");
        commits_soon(&nodes[2]).await;
        stays_settled(&nodes).await;
        assert_eq!(nodes[1].members().len(), nodes.len() - 1);
    }
}

#[tokio::test(start_paused = true)]
async fn new_nodes_that_are_cut_off_depose_no_leader_that_as_many_follow() {
    let cluster = Cluster::new();
    let mut nodes = cluster.start_all(2).await;
    // Only two run at a time, but more have left their addresses.
    for address in ["a", "b", "b", "c", "d"] {
        nodes.drain(3.min(nodes.len())..).for_each(|node| cluster.kill(&node));
        cluster.network.cut(address, &nodes[0].me().address);
        nodes.push(cluster.start(address).await);
        stays_settled(&nodes).await;
    }
    assert!(nodes[0].is_leader());
}

#[tokio::test(start_paused = true)]
async fn many_nodes_that_a_slow_store_is_slow_to_admit_depose_nobody() {
    for stall in [1, 3, 6].map(Duration::from_secs) {
        let (cluster, slow) = (&Cluster::new(), Faults { stall_rate: 1.0, stall, ..Faults::s3() });
        let nodes = cluster.start_all(2).await;
        nodes.iter().for_each(|node| node.store.set_faults(slow));
        seconds(30.0).await;
        let late = &cluster.beside(Arc::new(FaultyStore::new(cluster.bucket.clone(), 1, slow)));
        let starts = (0..5).map(|number| async move { late.start(&format!("late{number}")).await });
        let _late = futures::future::join_all(starts).await;
        seconds(120.0).await;
        assert!(nodes[0].is_leader() && nodes[0].members().len() == 7, "{stall:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_stood_still_drops_only_those_that_stay_silent() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(5).await;
    cluster.kill(&nodes[4]);
    // As when the host of them all is paused.
    tokio::time::advance(Duration::from_secs(20)).await;
    let mut lists = nodes[0].member_changes();
    let first = lists.wait_for(|members| members.len() < 5).await.unwrap().clone();
    assert!(first.iter().eq(nodes[..4].iter().map(|node| node.me())), "{first:?}");
    assert!(nodes[0].is_leader());
}

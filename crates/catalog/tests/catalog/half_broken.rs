//! Nodes that are alive but unable, and readers that stop reading.

use std::ops::Bound::Unbounded;
use std::time::Duration;

use futures::StreamExt;
use spoor_catalog::Command;
use spoor_store::testing::{Broken, Faults, Verb};
use tokio::time::timeout;

use crate::fixture::*;

const HANGS: Duration = Duration::from_secs(30);

fn broken(verb: Verb, keys: &'static str, after: Duration) -> Faults {
    Faults { broken: Some(Broken { verb, keys, after }), ..Faults::s3() }
}

fn key(id: u64) -> String {
    format!("file{id:04}")
}

fn publish_files(ids: impl Iterator<Item = u64>, as_of: u64) -> Command {
    let files = ids.map(|id| file(&key(id), as_of + id, (as_of > 0).then_some(id))).collect();
    Command::Publish { files, segments: vec![], alerts: vec![] }
}

/// Nodes whose caches are empty, on a catalog whose ledger has 1,000 files in its runs.
async fn with_stored_ledger(cluster: &Cluster, count: usize) -> Vec<Node> {
    let writer = cluster.start_all(1).await.remove(0);
    for start in (0..1_000).step_by(50) {
        writer.commit(publish_files(start..start + 50, 0)).await.unwrap();
    }
    seconds(20.0).await;
    writer.shut_down().await;
    let mut nodes = Vec::new();
    for number in 0..count {
        nodes.push(cluster.start(&format!("fresh{number}")).await);
        seconds(1.5).await;
    }
    assert!(nodes[0].is_leader());
    nodes
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_is_not_read_on_holds_up_no_commit() {
    for polls in 1..12 {
        let cluster = Cluster::tiny();
        let node = with_stored_ledger(&cluster, 1).await.remove(0);
        let mut paused = node.ledger().files(SOURCE, (Unbounded, Unbounded));
        let _ = timeout(Duration::from_millis(10 * polls), async { while paused.next().await.is_some() {} })
            .await;
        let commit = node.commit(publish_files((0..1_000).step_by(10), 5_000));
        timeout(Duration::from_secs(10), commit).await.expect("it waits for the scan").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lookup_after_an_outage_does_not_wait_for_requests_that_hang_since_then() {
    // The requests that hang are for the runs' indexes, or else for their partitions and blocks.
    for knows_indexes in [false, true] {
        let cluster = Cluster::tiny();
        let node = with_stored_ledger(&cluster, 2).await.remove(1);
        let look_up = |id| {
            let ledger = node.ledger();
            tokio::spawn(async move { ledger.file(SOURCE, &key(id)).await.unwrap().map(|it| it.file.id.0) })
        };
        if knows_indexes {
            assert_eq!(look_up(9_999).await.unwrap(), None);
        }
        node.store.set_faults(broken(Verb::Get, "catalog/objects", HANGS));
        // Readers that give up use up the hedges.
        for _ in 0..30 {
            assert!(timeout(Duration::from_secs(2), node.ledger().file(SOURCE, &key(500))).await.is_err());
        }
        let earlier = look_up(500);
        seconds(5.0).await;
        node.store.set_faults(Faults::s3());
        let found = timeout(Duration::from_secs(3), look_up(500)).await;
        assert_eq!(found.expect("it waits for an old request").unwrap(), Some(500));
        assert_eq!(timeout(Duration::from_secs(1), earlier).await.unwrap().unwrap(), Some(500));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_can_write_but_not_read_is_replaced() {
    for keys in ["", "catalog/objects"] {
        for after in [Duration::ZERO, HANGS] {
            let cluster = Cluster::tiny();
            let nodes = with_stored_ledger(&cluster, 3).await;
            nodes[0].store.set_faults(broken(Verb::Get, keys, after));
            let commit = nodes[1].commit(publish_files(0..20, 5_000));
            timeout(Duration::from_secs(30), commit).await.expect("the leader stays").unwrap();
            let leader = nodes[1].leader_changes();
            seconds(120.0).await;
            assert!(!nodes[0].is_leader() && !leader.has_changed().unwrap(), "{keys} {after:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_without_the_store_stays_off_the_list_though_it_has_fallen_behind() {
    let cluster = Cluster::tiny();
    let nodes = cluster.start_all(3).await;
    nodes[2].store.set_faults(Faults { cut_off: true, ..Faults::s3() });
    cluster.network.isolate(&nodes[2].me().address);
    for id in 0..30 {
        nodes[0].commit(publish(&key(id), id, None)).await.unwrap();
    }
    seconds(10.0).await;
    cluster.network.heal();
    seconds(15.0).await;
    for _ in 0..60 {
        assert_eq!(nodes[0].members().len(), 2);
        seconds(1.0).await;
    }
    nodes[2].store.set_faults(Faults::s3());
    seconds(15.0).await;
    assert_eq!(nodes[0].members().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_write_gives_up_its_duties_until_it_can() {
    for after in [Duration::ZERO, HANGS] {
        let nodes = Cluster::new().start_all(3).await;
        for (faults, members) in [(broken(Verb::Put, "", after), 2), (Faults::s3(), 3)] {
            nodes[1].store.set_faults(faults);
            seconds(45.0).await;
            for _ in 0..30 {
                assert_eq!(nodes[0].members().len(), members);
                nodes[1].confirmed().await.unwrap();
                seconds(1.0).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_read_the_ledger_gives_up_its_duties_and_is_named() {
    let cluster = Cluster::tiny();
    let nodes = with_stored_ledger(&cluster, 2).await;
    nodes[1].store.set_faults(broken(Verb::Get, "catalog/objects", HANGS));
    seconds(30.0).await;
    assert_eq!(nodes[0].members().len(), 1);
    assert_eq!(Vec::from_iter(nodes[0].declined().iter().map(|it| &it.node)), ["fresh1"]);
}

#[tokio::test(start_paused = true)]
async fn a_loop_that_panics_is_started_again_and_named() {
    let nodes = Cluster::new().start_all(2).await;
    let (owner, other) = if nodes[0].owns("chore") { (&nodes[0], &nodes[1]) } else { (&nodes[1], &nodes[0]) };
    let mut runs = 0;
    let run = || {
        runs += 1;
        async move { assert!(runs == 3, "planted") }
    };
    owner.keep_running("chore", run).await;
    seconds(2.0).await;
    assert_eq!((runs, &*other.declined()[0].cause), (3, "it panicked: planted"));
    assert!(other.owns("chore") && !owner.owns("chore"));
    seconds(300.0).await;
    assert!(owner.owns("chore") && other.declined().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_loop_keeps_panicking_hands_over_to_a_node_where_it_did_so_earlier() {
    let nodes = Cluster::new().start_all(2).await;
    let (leader, other) = (&nodes[0], &nodes[1]);
    let mut runs = 0;
    let recovers = || {
        runs += 1;
        async move { assert!(runs == 2, "planted") }
    };
    other.keep_running("chore", recovers).await;
    seconds(2.0).await;
    let doomed = leader.keep_running("chore", async || panic!("planted"));
    assert!(timeout(Duration::from_secs(75), doomed).await.is_err());
    assert!(other.is_leader());
}

#[tokio::test(start_paused = true)]
async fn duties_go_to_a_node_whose_loop_has_recovered_before_one_where_it_still_panics() {
    for (recovered, broken) in [(0, 1), (1, 0)] {
        let nodes = Cluster::new().start_all(2).await;
        let mut runs = 0;
        let recovers = nodes[recovered].keep_running("chore", || {
            runs += 1;
            async move {
                assert!(runs > 3, "planted");
                std::future::pending().await
            }
        });
        let doomed = nodes[broken].keep_running("chore", async || panic!("planted"));
        let watch = async {
            seconds(20.0).await;
            for _ in 0..120 {
                seconds(1.0).await;
                for duty in (0..20).map(|number| format!("chore/{number}")) {
                    assert!(nodes[recovered].owns(&duty) && !nodes[broken].owns(&duty), "{duty}");
                }
            }
        };
        tokio::select! {
            _ = futures::future::join(recovers, doomed) => unreachable!(),
            () = watch => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_duty_that_failed_once_on_one_node_does_not_stay_where_it_keeps_failing() {
    for (sound, broken) in [(0, 1), (1, 0)] {
        let nodes = Cluster::new().start_all(2).await;
        seconds(2.0).await;
        nodes[sound].duty_stalled("chore", "once");
        for second in 0..120 {
            nodes[broken].duty_stalled("chore", "always");
            seconds(1.0).await;
            assert!(second < 35 || nodes[sound].owns("chore"), "after {second} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_duty_that_fails_on_every_node_moves_ever_more_seldom() {
    let (nodes, mut owners) = (Cluster::new().start_all(2).await, Vec::new());
    for _ in 0..600 {
        seconds(1.0).await;
        nodes.iter().filter(|node| node.owns("chore")).for_each(|node| node.duty_failed("chore", "always"));
        owners.extend(nodes[0].owner("chore"));
    }
    owners.dedup();
    assert!(owners.len() <= 16, "{owners:?}");
}

#[tokio::test(start_paused = true)]
async fn a_loop_that_panics_on_every_node_moves_the_lead_seldom() {
    let nodes = Cluster::new().start_all(2).await;
    let doomed = nodes.iter().map(|node| node.keep_running("chore", async || panic!("planted")));
    let mut leaders = Vec::new();
    let watch = async {
        for _ in 0..600 {
            seconds(1.0).await;
            leaders.extend(nodes[0].leader());
        }
    };
    tokio::select! {
        _ = futures::future::join_all(doomed) => unreachable!(),
        () = watch => {}
    }
    assert!(leaders.len() > 540, "a leader was known for {} s", leaders.len());
    leaders.dedup();
    assert!(leaders.len() <= 16, "{leaders:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_as_slow_for_everyone_makes_no_node_unable() {
    for stall in [2, 3, 4, 5, 6, 8].map(Duration::from_secs) {
        let cluster = Cluster::tiny();
        let nodes = with_stored_ledger(&cluster, 3).await;
        let leader = nodes[1].leader_changes();
        nodes
            .iter()
            .for_each(|node| node.store.set_faults(Faults { stall_rate: 1.0, stall, ..Faults::s3() }));
        for _ in 0..300 {
            seconds(1.0).await;
            for node in &nodes {
                assert!(node.declined().is_empty(), "{stall:?}: {:?}", node.declined());
                assert_eq!(node.members().len(), 3, "{stall:?}");
            }
        }
        assert!(!leader.has_changed().unwrap(), "{stall:?}");
    }
}

fn swallowing() -> Faults {
    Faults { swallows_writes: true, ..Faults::s3() }
}

#[tokio::test(start_paused = true)]
async fn a_commit_whose_write_is_swallowed_is_acknowledged_only_once_it_is_stored() {
    for size in [1, 3] {
        let cluster = Cluster::tiny();
        let nodes = cluster.start_all(size).await;
        nodes.iter().for_each(|node| node.store.set_faults(swallowing()));
        let mend = async {
            seconds(30.0).await;
            nodes.iter().for_each(|node| node.store.set_faults(Faults::s3()));
        };
        let commits = async {
            for start in (0..100).step_by(10) {
                nodes[size - 1].commit(publish_files(start..start + 10, 0)).await.unwrap();
            }
        };
        tokio::join!(mend, commits);
        assert_eq!(all_files(&cluster.start("fresh").await.catalog).await.len(), 100);
        assert_eq!(all_files(&nodes[0]).await.len(), 100);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_writes_are_swallowed_loses_the_lead_and_its_duties() {
    for unable in [0, 2] {
        let cluster = Cluster::new();
        let nodes = cluster.start_all(3).await;
        nodes[unable].store.set_faults(swallowing());
        nodes[1].commit(publish_files(0..10, 0)).await.unwrap();
        seconds(60.0).await;
        assert_eq!(all_files(&nodes[1]).await.len(), 10);
        assert!(nodes[1].members().iter().all(|member| member.address != nodes[unable].me().address));
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_long_outage_reads_are_refused_within_a_second_and_work_as_soon_as_the_store_serves_them() {
    let nodes = Cluster::new().start_all(2).await;
    nodes.iter().for_each(|node| node.store.set_faults(Faults { cut_off: true, ..Faults::s3() }));
    seconds(30.0).await;
    for node in &nodes {
        assert!(timeout(Duration::from_millis(1_100), node.confirmed()).await.unwrap().is_err());
        node.store.set_faults(broken(Verb::Put, "", HANGS));
        node.confirmed().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_be_called_holds_no_duty_unless_it_is_alone() {
    for count in [2, 3] {
        let cluster = Cluster::new();
        let mut nodes = cluster.start_all(count).await;
        let deaf = nodes.pop().unwrap();
        let duty = (0..).map(|number| format!("duty{number}")).find(|duty| deaf.owns(duty)).unwrap();
        cluster.network.leave(&deaf.me().address);
        seconds(20.0).await;
        assert!(!deaf.owns(&duty) && nodes.iter().any(|node| node.owns(&duty)));
        assert!(nodes[0].declined().iter().any(|it| it.node == deaf.me().address));
        nodes.iter().for_each(|node| cluster.kill(node));
        seconds(20.0).await;
        assert!(deaf.owns(&duty));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_off_the_list_is_named_when_it_dies_but_not_when_it_is_stopped() {
    for (ailing, is_stopped) in [(2, false), (2, true), (0, false), (0, true)] {
        let cluster = Cluster::new();
        let nodes = cluster.start_all(3).await;
        nodes[ailing].store.set_faults(Faults { cut_off: true, ..Faults::s3() });
        seconds(20.0).await;
        assert_eq!((nodes[1].members().len(), nodes[1].silent_nodes().await.len()), (2, 0));
        if is_stopped {
            nodes[ailing].shut_down().await;
        }
        cluster.kill(&nodes[ailing]);
        for wait in [5.0, 60.0] {
            seconds(wait).await;
            assert_eq!(nodes[1].silent_nodes().await.len(), usize::from(!is_stopped));
        }
    }
}

fn keep_calling(from: &Node, to: &Node) {
    let (from, to) = (from.clone(), to.me().address.clone());
    tokio::spawn(async move {
        loop {
            let _ = from.call_member::<_, Option<()>>(&to, "catalog.ping", &()).await;
            seconds(0.2).await;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_can_call_nobody_gives_up_its_duties_until_it_can() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(3).await;
    keep_calling(&nodes[0], &nodes[1]);
    cluster.network.mute(&nodes[0].me().address);
    seconds(40.0).await;
    for _ in 0..120 {
        assert_eq!(*nodes[2].members(), [nodes[1].me().clone(), nodes[2].me().clone()]);
        assert_eq!(nodes[2].declined()[0].cause, "it cannot call other nodes");
        assert_eq!(nodes[2].members_and_leader()[0].address, nodes[0].me().address);
        seconds(1.0).await;
    }
    cluster.network.heal();
    seconds(5.0).await;
    assert!(nodes[0].is_leader() && nodes[2].members().len() == 3);

    cluster.network.mute(&nodes[0].me().address);
    seconds(40.0).await;
    cluster.kill(&nodes[0]);
    seconds(10.0).await;
    assert_eq!(nodes[2].silent_nodes().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_calls_a_deaf_or_dead_one_is_not_blamed() {
    for (count, is_dead) in [(2, false), (3, false), (2, true), (3, true)] {
        let cluster = Cluster::new();
        let nodes = cluster.start_all(count).await;
        let (callee, callers) = nodes.split_last().unwrap();
        callers.iter().for_each(|caller| keep_calling(caller, callee));
        match (count, is_dead) {
            (_, true) => cluster.kill(callee),
            (2, _) => cluster.network.mute(&nodes[0].me().address),
            _ => cluster.network.leave(&callee.me().address),
        }
        for _ in 0..240 {
            seconds(0.5).await;
            assert!(callers.iter().all(|caller| nodes[0].members().contains(caller.me())));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_slow_link_gives_up_the_lead_and_its_duties_unless_it_is_the_last() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(3).await;
    let stay_slow_for = async |tenths| {
        for _ in 0..tenths {
            nodes[0].observe_link(spoor_catalog::LinkLooks::Slow);
            seconds(0.1).await;
        }
    };
    let duties = || (0..30).filter(|duty| nodes[0].owns(&duty.to_string())).count();
    assert!(nodes[0].is_leader());
    stay_slow_for(30).await;
    assert!(nodes[1].is_leader() && duties() == 0);
    nodes[1..].iter().for_each(|node| cluster.kill(node));
    stay_slow_for(120).await;
    assert!(nodes[0].is_leader() && duties() == 30);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_look_slow_one_after_another_leave_two_thirds_at_work() {
    let nodes = Cluster::new().start_all(6).await;
    for tenths in 0..150 {
        nodes[1..=1 + tenths / 30].iter().for_each(|node| node.observe_link(spoor_catalog::LinkLooks::Slow));
        seconds(0.1).await;
    }
    assert_eq!(nodes[0].members().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_duty_whose_rounds_fail_on_one_node_gets_done_by_another_however_rare_they_are() {
    for interval in [5.0, 600.0] {
        let nodes = Cluster::new().start_all(2).await;
        seconds(2.0).await;
        let unable = nodes.iter().position(|node| node.owns("expiry")).unwrap();
        let mut failures = 0;
        while !nodes[1 - unable].owns("expiry") {
            seconds(interval * 0.1).await;
            nodes[unable].do_round("expiry", async { Err::<(), _>("denied") }).await;
            failures += 1;
            assert!(failures <= 5);
            seconds(interval * 0.9).await;
        }
        assert!(failures > 1, "one failure is no reason to move it");
    }
}

//! Indexes that were copied, restored, rolled back or mounted late.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_catalog::{Command, CommitError, Refusal, RegisterChange, RegisterUpdate};
use spoor_model::ObjectKind;
use spoor_store::{Path, Store};

use crate::failover::commits_soon;
use crate::fixture::*;

const HEAD: &str = "catalog/head";

async fn read(store: &Store, path: &Path) -> Bytes {
    store.get(path).await.unwrap().bytes().await.unwrap()
}

async fn copy(from: &Store, to: &Store) {
    for object in from.list(None).try_collect::<Vec<_>>().await.unwrap() {
        to.put(&object.location, read(from, &object.location).await.into()).await.unwrap();
    }
}

async fn copy_of(cluster: &Cluster) -> Cluster {
    let bucket: Store = Arc::new(InMemory::new());
    copy(&cluster.bucket, &bucket).await;
    cluster.beside(bucket)
}

async fn publish_some(node: &Node, ids: std::ops::Range<u64>) {
    for id in ids {
        node.commit(publish(&format!("file{id}"), id, None)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_leader_deletes_nothing_of_a_catalog_that_is_put_in_place_of_its_own() {
    let real = Cluster::tiny();
    let node = real.start_all(1).await.remove(0);
    publish_some(&node, 0..30).await;
    real.kill(&node);

    let mut mount_point = real.beside(Arc::new(InMemory::new()));
    mount_point.config.sweep_interval *= 10;
    let early = mount_point.start_all(1).await.remove(0);
    copy(&real.bucket, &mount_point.bucket).await;
    seconds(60.0).await;
    assert!(early.confirmed().await.is_err());
    assert!(!early.owns("anything"));
    mount_point.kill(&early);
    assert_eq!(all_files(&mount_point.start("late").await.catalog).await.len(), 30);
}

#[tokio::test(start_paused = true)]
async fn a_node_on_a_copy_keeps_apart_from_the_cluster_that_the_copy_names() {
    for reachable_at_first in [true, false] {
        let live = Cluster::new();
        let nodes = live.start_all(2).await;
        let drill = copy_of(&live).await;
        if !reachable_at_first {
            live.network.isolate("drill");
        }
        let apart = drill.start("drill").await;
        live.network.heal();
        for _ in 0..100 {
            seconds(0.1).await;
            assert_eq!(nodes[0].members().len(), 2);
            assert_ne!(apart.leader(), nodes[0].leader());
        }
        apart.commit(add_source("of the drill")).await.unwrap();
        nodes[1].commit(add_source("live")).await.unwrap();
        assert!(nodes[0].is_leader());
        assert!(nodes[0].confirmed().await.unwrap().source_named("of the drill").is_none());
        assert!(apart.confirmed().await.unwrap().source_named("live").is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_never_takes_a_longer_history_for_its_own_after_a_rollback() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(2).await;
    let older = read(&cluster.bucket, &HEAD.into()).await;
    publish_some(&nodes[0], 0..5).await;
    cluster.kill(&nodes[0]);
    seconds(0.5).await;
    cluster.bucket.put(&HEAD.into(), older.into()).await.unwrap();
    let restarted = cluster.start(&nodes[0].me().address).await;
    publish_some(&restarted, 10..40).await;
    seconds(15.0).await;

    assert!(nodes[1].confirmed().await.is_err());
    assert!(nodes[1].latest().segment(object(39)).is_none());
    assert!((0..20).all(|duty| !nodes[1].owns(&duty.to_string()) && restarted.owns(&duty.to_string())));
    assert!(nodes[1].commit(add_source("of the lost history")).await.is_err());
    assert!(restarted.confirmed().await.unwrap().source_named("of the lost history").is_none());
}

#[tokio::test(start_paused = true)]
async fn a_rollback_is_not_hidden_by_many_changes_of_leader() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(2).await;
    let older = read(&cluster.bucket, &HEAD.into()).await;
    publish_some(&nodes[1], 0..5).await;
    cluster.kill(&nodes[0]);
    cluster.network.isolate(&nodes[1].me().address);
    nodes[1].store.set_faults(spoor_store::testing::Faults { cut_off: true, ..Default::default() });
    seconds(0.5).await;
    cluster.bucket.put(&HEAD.into(), older.into()).await.unwrap();
    for id in 10..50 {
        let restarted = cluster.start(&nodes[0].me().address).await;
        publish_some(&restarted, id..id + 1).await;
        cluster.kill(&restarted);
    }
    nodes[1].store.set_faults(Default::default());
    seconds(30.0).await;
    assert!(nodes[1].confirmed().await.is_err());
    assert!(nodes[1].latest().segment(object(49)).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_cluster_carries_on_once_its_own_head_is_back() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(3).await;
    let older = read(&cluster.bucket, &HEAD.into()).await;
    publish_some(&nodes[0], 0..5).await;
    let newest = read(&cluster.bucket, &HEAD.into()).await;
    cluster.bucket.put(&HEAD.into(), older.into()).await.unwrap();
    seconds(30.0).await;
    cluster.bucket.put(&HEAD.into(), newest.into()).await.unwrap();
    commits_soon(&nodes[1]).await;
    seconds(10.0).await;
    assert_eq!(all_files(&nodes[2]).await.len(), 5);
    assert_eq!(nodes[2].members().len(), 3);
    assert_eq!(nodes.iter().filter(|node| node.owns("a duty")).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_head_that_only_got_a_new_tag_is_still_swapped() {
    for size in [1, 3] {
        let cluster = Cluster::new();
        let nodes = cluster.start_all(size).await;
        let same = read(&cluster.bucket, &HEAD.into()).await;
        cluster.bucket.put(&HEAD.into(), same.into()).await.unwrap();
        commits_soon(&nodes[0]).await;
    }
}

/// What it has uploaded lies in the other index.
#[tokio::test(start_paused = true)]
async fn a_follower_whose_store_shows_another_catalog_commits_nothing() {
    let cluster = Cluster::new();
    let leader = cluster.start_all(1).await.remove(0);
    let (view, other) = (Arc::new(InMemory::new()) as Store, cluster.beside(Arc::new(InMemory::new())));
    other.start("other").await.shut_down().await;
    let mut follower = std::pin::pin!(async { cluster.beside(view.clone()).start("follower").await });
    // Until it has joined, the two stores are kept alike.
    copy(&cluster.bucket, &view).await;
    let mirror = async {
        loop {
            seconds(0.001).await;
            for object in view.list(Some(&"catalog/objects".into())).try_collect::<Vec<_>>().await.unwrap() {
                cluster.bucket.put(&object.location, "x".into()).await.unwrap();
            }
        }
    };
    let follower = tokio::select! { follower = &mut follower => follower, () = mirror => unreachable!() };
    assert_eq!(follower.leader(), leader.leader());
    copy(&other.bucket, &view).await;
    // Before and after a read has told it so.
    assert!(follower.commit(publish("a", 1, None)).await.is_err());
    assert!(follower.confirmed().await.is_err());
    assert!(follower.commit(publish("a", 1, None)).await.is_err());
    assert!(leader.latest().segment(object(1)).is_none());
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_restarted_one_by_one_after_a_rollback_are_not_fed_the_lost_history() {
    for noticed_after in [0.0, 10.0] {
        let cluster = Cluster::new();
        let mut nodes = cluster.start_all(3).await;
        let older = read(&cluster.bucket, &HEAD.into()).await;
        publish_some(&nodes[0], 0..5).await;
        cluster.bucket.put(&HEAD.into(), older.into()).await.unwrap();
        seconds(noticed_after).await;
        for node in nodes.iter_mut().rev() {
            cluster.kill(node);
            *node = cluster.start(&node.me().address).await;
            seconds(5.0).await;
        }
        for node in &nodes {
            commits_soon(node).await;
            assert_eq!((all_files(node).await.len(), node.members().len()), (0, 3));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_went_to_another_store_is_not_committed_though_the_own_is_back() {
    let mut cluster = Cluster::new();
    cluster.config.checks_uploads = true;
    let node = cluster.start_all(2).await.remove(1);
    let naming = |name: &str| {
        let change = RegisterChange::Set { value: Bytes::new(), blobs: vec![object(3)] };
        let registers = vec![RegisterUpdate { change, ..RegisterUpdate::set(name, None, "") }];
        Command::Together(vec![Command::Transact { registers, alerts: vec![] }])
    };
    let path = |kind, number| Path::from(object(number).key(kind));
    for (number, command, kinds) in [
        (1, publish("a", 1, None), &[ObjectKind::Segment, ObjectKind::Alerts][..]),
        (2, merge(&[1], 2, &[]), &[ObjectKind::Segment]),
        (3, naming("first"), &[ObjectKind::Blob]),
    ] {
        for &kind in kinds {
            let refused = node.commit(command.clone()).await;
            assert!(matches!(refused, Err(CommitError::Refused(Refusal::Fenced(_)))), "{refused:?}");
            cluster.bucket.put(&path(kind, number), "".into()).await.unwrap();
        }
        node.commit(command).await.unwrap();
    }
    cluster.bucket.delete(&path(ObjectKind::Blob, 3)).await.unwrap();
    node.commit(naming("second")).await.unwrap();
}

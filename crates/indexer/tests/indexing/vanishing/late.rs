//! Versions that were read, and that go before their commit.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use spoor_catalog::{CommitError, Refusal, Snapshot};
use spoor_indexer::Config;
use spoor_model::{CopyPolicy, Overwrites};
use spoor_store::testing::{Faults, FaultyStore};
use tokio::sync::watch;

use super::ousted::until_noted;
use super::proofs::Etags;
use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::{add_folder, failed_files, land};
use crate::streams::set_to;

fn log(minutes: Range<u32>) -> String {
    minutes.map(|it| format!("2026-03-01T10:{it:02}:00Z a line\n")).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Gate {
    Shut,
    Reached,
    Refuses,
    Open,
}

/// Holds the node's first commit of a job.
fn hold_first_commit(config: &mut Config, gate: &watch::Sender<Gate>) {
    let (gate, is_first) = (gate.clone(), AtomicBool::new(true));
    config.publish = Arc::new(move |catalog, command| {
        let (gate, is_held) = (gate.clone(), is_first.swap(false, SeqCst));
        async move {
            if is_held {
                gate.send_replace(Gate::Reached);
                if *gate.subscribe().wait_for(|it| *it != Gate::Reached).await.unwrap() == Gate::Refuses {
                    return Err(CommitError::Refused(Refusal::FilesChanged(Vec::new())));
                }
            }
            catalog.commit(command).await
        }
        .boxed()
    });
}

/// The object is the source's first, so that nothing but its job reads it.
async fn with_held_commit(first: Vec<u8>, is_old: bool) -> (Cluster, watch::Sender<Gate>) {
    let (mut cluster, gate) = (Cluster::empty(Etags::Opaque.bucket()), watch::Sender::new(Gate::Shut));
    cluster.add_node(|config| hold_first_commit(config, &gate)).await;
    if is_old {
        cluster.put("a", first).await;
        cluster.add_source().await;
    } else {
        cluster.add_source().await;
        cluster.settle().await;
        cluster.put("a", first).await;
    }
    drop(gate.subscribe().wait_for(|it| *it == Gate::Reached).await);
    (cluster, gate)
}

async fn until_lines_are_noted_or_found(cluster: &Cluster, gaps: usize) {
    eventually(async || {
        cluster.settle().await;
        let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
        let source = ledger.snapshot().source_named("logs").unwrap().source.id;
        let mut lost = ledger.displaced(source, "a").await.unwrap();
        lost.retain(|it| it.went_unread());
        lost.len() == gaps && lost.iter().all(|it| !it.facts.checksums.is_empty())
    })
    .await;
    cluster.settle().await;
    assert_eq!(failed_files(cluster).await.len(), gaps);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_was_fetched_and_changes_before_its_commit_is_a_gap_only_if_it_lost_a_line() {
    let list = |numbers: Range<u32>| {
        format!("{{\"Records\":[{}]}}", Vec::from_iter(numbers.map(|it| format!("{{\"n\":{it}}}"))).join(","))
    };
    let cases: [(Vec<u8>, Vec<u8>, bool, usize); 6] = [
        (log(0..5).into(), log(0..9).into(), false, 0),
        (list(0..5).into(), list(0..9).into(), false, 0),
        (gzip(&log(0..5)), gzip(&log(0..9)), false, 0),
        (gzip(&log(0..5)), gzip(&log(0..9)), true, 0),
        (gzip(&log(0..5)), gzip(&log(1..20)), false, 1),
        (gzip(&log(0..5)), gzip(&log(1..20)), true, 1),
    ];
    let check = async |(first, next, is_old, gaps)| {
        let (cluster, gate) = with_held_commit(first, is_old).await;
        cluster.put("a", next).await;
        gate.send_replace(Gate::Refuses);
        until_lines_are_noted_or_found(&cluster, gaps).await;
    };
    futures::future::join_all(cases.map(check)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_job_has_fetched_ends_a_gap_that_was_recorded_once_its_lease_had_passed_on() {
    let (mut cluster, gate) = with_held_commit(gzip(&log(0..5)), false).await;
    cluster.put("a", gzip(&log(0..9))).await;
    cluster.add_node(|_| {}).await;
    eventually(async || failed_files(&cluster).await.len() == 1).await;
    gate.send_replace(Gate::Open);
    until_lines_are_noted_or_found(&cluster, 0).await;
    assert_eq!(Vec::from_iter(cluster.ledger().await), [("a".into(), Ok(9))]);
}

/// No later version is committed, so the held one still can be.
#[tokio::test(flavor = "multi_thread")]
async fn the_job_that_commits_a_local_version_late_ends_its_gap() {
    let (mut cluster, gate, folder) =
        (Cluster::of(0).await, watch::Sender::new(Gate::Shut), tempfile::tempdir().unwrap());
    cluster.add_node(|config| hold_first_commit(config, &gate)).await;
    add_folder(&cluster, folder.path()).await;
    land(&folder.path().join("export"), log(0..5));
    drop(gate.subscribe().wait_for(|it| *it == Gate::Reached).await);
    until_noted(&cluster, log(0..5)).await;
    land(&folder.path().join("export"), log(10..19));
    eventually(async || failed_files(&cluster).await.len() == 1).await;
    gate.send_replace(Gate::Open);
    // The next version is leased only once that job has ended.
    eventually(async || cluster.node().indexer.totals().files == 2).await;
    assert_eq!(failed_files(&cluster).await, [""; 0]);
}

/// The search for its lines is slow, since it reads the copies of two earlier versions.
#[tokio::test(flavor = "multi_thread")]
async fn a_local_version_that_is_committed_during_the_search_for_its_lines_does_not_become_a_gap() {
    let (mut cluster, gate, folder) =
        (Cluster::of(1).await, watch::Sender::new(Gate::Shut), tempfile::tempdir().unwrap());
    let (export, settings) = (folder.path().join("export"), set_to(Overwrites::Keep, CopyPolicy::Always));
    land(&export, log(0..3));
    let url = folder.path().to_str().unwrap();
    let source = cluster.node().indexer.add_source("logs", url, settings).await.unwrap().id;
    cluster.settle().await;
    land(&export, log(5..9));
    cluster.settle().await;
    cluster.kill(0);
    let index = FaultyStore::new(cluster.index.clone(), 0, Faults::default());
    let configure = |config: &mut Config| {
        config.index = Arc::new(index.clone());
        hold_first_commit(config, &gate)
    };
    cluster.add_node(configure).await;
    land(&export, log(10..15));
    drop(gate.subscribe().wait_for(|it| *it == Gate::Reached).await);
    until_noted(&cluster, log(10..15)).await;
    index.set_faults(Faults { stall_rate: 1.0, stall: Duration::from_millis(500), ..Faults::default() });
    let reads = index.reads();
    land(&export, log(20..29));
    eventually(async || index.reads() > reads).await;
    gate.send_replace(Gate::Open);
    let mut snapshots = cluster.node().catalog.changes();
    let totals = move |it: &Snapshot| it.source(source).unwrap().totals;
    let failed = totals(&snapshots.wait_for(|it| totals(it).records > 7).await.unwrap()).files_failed;
    index.set_faults(Faults::default());
    tokio::select! {
        biased;
        _ = snapshots.wait_for(|it| totals(it).files_failed > failed) => panic!("a gap after the commit"),
        () = cluster.settle() => assert_eq!(failed_files(&cluster).await, [""; 0]),
    }
}

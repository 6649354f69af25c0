//! Lines that wait keep their age when their log is rotated.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::land;
use crate::vanishing::ousted::until_noted;

/// Between the first line that waits and the last write to its log.
const WAIT: Duration = Duration::from_secs(4);
/// What the promise allows.
const TOLERANCE_SECONDS: f64 = 2.0;

#[derive(Clone, Copy, Debug)]
enum Rotation {
    Dated,
    Numbered,
    AnyName,
    Compressed,
    DatedAndCompressed,
    Copied,
    CopiedToAnyName,
}

const ROTATIONS: [Rotation; 5] =
    [Rotation::Dated, Rotation::Numbered, Rotation::AnyName, Rotation::Compressed, Rotation::Copied];

impl Rotation {
    /// Gives the new name.
    fn apply(self, folder: &Path) -> &'static str {
        let name = match self {
            Self::Dated => "app.log-20260301",
            Self::Numbered | Self::Copied => "app.log.1",
            Self::AnyName | Self::CopiedToAnyName => "yesterday",
            Self::Compressed => "app.log.1.gz",
            Self::DatedAndCompressed => "app.log-20260301.gz",
        };
        let (live, rotated) = (folder.join("app.log"), folder.join(name));
        match self {
            Self::Dated | Self::Numbered | Self::AnyName => fs::rename(&live, rotated).unwrap(),
            Self::Compressed | Self::DatedAndCompressed => {
                fs::write(rotated, gzip(&fs::read_to_string(&live).unwrap())).unwrap();
                fs::remove_file(&live).unwrap();
            }
            Self::Copied => drop(fs::copy(&live, rotated).unwrap()),
            Self::CopiedToAnyName => {
                fs::copy(&live, rotated).unwrap();
                fs::remove_file(&live).unwrap();
            }
        }
        if matches!(self, Self::Numbered | Self::DatedAndCompressed | Self::Copied) {
            fs::write(live, "").unwrap();
        }
        name
    }
}

fn append(folder: &Path, line: &str) {
    let mut log = fs::File::options().create(true).append(true).open(folder.join("app.log")).unwrap();
    writeln!(log, "{line}").unwrap();
}

async fn add_folder(cluster: &Cluster, folder: &Path) {
    cluster.node().indexer.add_source("logs", folder.to_str().unwrap(), Default::default()).await.unwrap();
    cluster.settle().await;
}

/// Every node is dead afterwards.
async fn stopped_after_indexing(folder: &Path) -> Cluster {
    let cluster = Cluster::of(1).await;
    add_folder(&cluster, folder).await;
    cluster.kill(0);
    cluster
}

async fn until_pending(cluster: &Cluster, key: &str) {
    let pending = async || cluster.node().indexer.pending_files().await.unwrap_or_default();
    eventually(async || pending().await.iter().any(|file| file.key == key)).await;
}

async fn assert_lag_covers(cluster: &Cluster, written: Instant, rotation: Rotation) {
    let waited = written.elapsed().as_secs_f64();
    let lag = cluster.node().indexer.status().await.lag().seconds;
    assert!(lag.is_none_or(|lag| lag > waited - TOLERANCE_SECONDS), "{rotation:?}: {lag:?} after {waited}");
}

async fn rotate_while_stopped(rotation: Rotation, was_indexed: bool) {
    let folder = tempfile::tempdir().unwrap();
    if was_indexed {
        append(folder.path(), "indexed");
    }
    let mut cluster = stopped_after_indexing(folder.path()).await;
    append(folder.path(), "waits");
    let written = Instant::now();
    sleep(WAIT).await;
    append(folder.path(), "later");
    let name = rotation.apply(folder.path());
    cluster.add_node(|config| config.threads = 0).await;
    until_pending(&cluster, name).await;
    assert_lag_covers(&cluster, written, rotation).await;
}

fn files_have_birth_dates() -> bool {
    tempfile::tempfile().unwrap().metadata().unwrap().created().is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_was_rotated_while_every_node_was_down_counts_from_its_indexed_version() {
    let can_be_dated = |it: &Rotation| !matches!(it, Rotation::AnyName) || files_have_birth_dates();
    join_all(ROTATIONS.into_iter().filter(can_be_dated).map(|it| rotate_while_stopped(it, true))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_copied_to_any_name_while_every_node_is_down_keeps_its_age() {
    rotate_while_stopped(Rotation::CopiedToAnyName, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_began_while_every_node_was_down_counts_from_its_birth() {
    if files_have_birth_dates() {
        join_all(
            [Rotation::Dated, Rotation::Numbered, Rotation::Copied].map(|it| rotate_while_stopped(it, false)),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_began_and_was_compressed_while_every_node_was_down_is_not_taken_for_young() {
    join_all([Rotation::Compressed, Rotation::DatedAndCompressed].map(|it| rotate_while_stopped(it, false)))
        .await;
}

/// With the number of commits that have been asked for, and of those that may go ahead.
async fn with_counted_commits() -> (Cluster, watch::Sender<(u32, u32)>) {
    let (mut cluster, gate) = (Cluster::of(0).await, watch::Sender::new((0, 0)));
    let own = gate.clone();
    let configure = |config: &mut spoor_indexer::Config| {
        config.publish = Arc::new(move |catalog, command| {
            let (mut number, mut gate) = (0, own.subscribe());
            own.send_modify(|(asked, _)| (number, *asked) = (*asked, *asked + 1));
            async move {
                drop(gate.wait_for(|(_, allowed)| number < *allowed).await);
                catalog.commit(command).await
            }
            .boxed()
        })
    };
    cluster.add_node(configure).await;
    (cluster, gate)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_does_not_lower_the_lag_of_lines_that_wait() {
    let rotate = async |rotation: Rotation| {
        let ((cluster, gate), folder) = (with_counted_commits().await, tempfile::tempdir().unwrap());
        add_folder(&cluster, folder.path()).await;
        append(folder.path(), "indexed");
        eventually(async || gate.borrow().0 > 0).await;
        append(folder.path(), "waits");
        let written = Instant::now();
        sleep(WAIT).await;
        until_pending(&cluster, rotation.apply(folder.path())).await;
        gate.send_modify(|(_, allowed)| *allowed = 1);
        for _ in 0..40 {
            assert_lag_covers(&cluster, written, rotation).await;
            sleep(Duration::from_millis(100)).await;
        }
        gate.send_modify(|(_, allowed)| *allowed = u32::MAX);
        let status = async || cluster.node().indexer.status().await;
        eventually(async || status().await.sources[0].oldest_pending_seconds.is_none()).await;
    };
    join_all(ROTATIONS.map(rotate)).await;
}

/// A client that lists the pending files hands the leader's offers back to their discoverer.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_generation_that_is_renamed_again_while_it_waits_does_not_raise_the_lag_to_its_age() {
    let folder = tempfile::tempdir().unwrap();
    let path = |number: u32| folder.path().join(format!("app.log.{number}"));
    fs::write(path(1), "the first\n").unwrap();
    let mut cluster = stopped_after_indexing(folder.path()).await;
    cluster.add_node(|config| config.threads = 0).await;
    sleep(WAIT).await;
    let listed = Instant::now();
    cluster.settle().await;
    for number in 2..=3 {
        fs::rename(path(number - 1), path(number)).unwrap();
        until_pending(&cluster, &format!("app.log.{number}")).await;
    }
    land(&path(2), "the next generation\n");
    until_noted(&cluster, "the next generation\n").await;
    cluster.node().indexer.pending_files().await.unwrap();
    let lag = cluster.node().indexer.status().await.lag().seconds.unwrap();
    assert!(lag < listed.elapsed().as_secs_f64() + TOLERANCE_SECONDS, "{lag} after {:?}", listed.elapsed());
}

//! What 0.4.0 misread comes right once format 6 is in force.

use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{FIFTH, FileEntry, ReindexingProgress, Snapshot, latest_format};
use spoor_model::{Environment, Reading, SourceId, SourceSettings, Timestamp};
use spoor_store::testing::{Broken, Faults, Verb};

use crate::cluster::{Cluster, LOGS, eventually};

const HOUR: Duration = Duration::from_hours(1);

pub(crate) async fn in_format_5() -> Cluster {
    in_format(FIFTH).await
}

pub(crate) async fn in_format(format: u16) -> Cluster {
    let mut cluster = Cluster::of(0).await;
    cluster.catalog_config.latest_format = format;
    cluster.add_node(|_| {}).await;
    cluster
}

pub(crate) async fn replace_node(cluster: &mut Cluster) {
    replace_node_with(cluster, 0, latest_format()).await;
}

pub(crate) async fn replace_node_with(cluster: &mut Cluster, node: usize, format: u16) {
    cluster.kill(node);
    (cluster.catalog_config.latest_format, cluster.catalog_config.pin_lease) =
        (format, Duration::from_secs(5));
    cluster.add_node(|_| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_are_indexed_without_the_calls_that_a_leader_of_the_last_release_lacks() {
    let cluster = in_format_5().await;
    for call in ["dispatch.watch.6", "dispatch.report.6", "dispatch.pending.6"] {
        cluster.node().services.register(call, Arc::new(|_| Box::pin(futures::stream::empty())));
    }
    cluster.add_source().await;
    cluster.put("a", "a line\n").await;
    cluster.node().indexer.pending_files().await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.files_indexed().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_source_is_added_that_a_node_of_the_last_release_could_not_open() {
    let cluster = in_format_5().await;
    for url in ["az://logs", "gs://logs"] {
        let refusal = cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap_err();
        assert!(refusal.to_string().contains("once every node has been upgraded"), "{refusal}");
    }
}

async fn entry(cluster: &Cluster, source: SourceId, key: &str) -> FileEntry {
    cluster.node().catalog.confirmed_ledger().await.unwrap().file(source, key).await.unwrap().unwrap()
}

fn is_unzoned(cluster: &Cluster, source: SourceId, time: &str) -> bool {
    let snapshot = cluster.node().catalog.latest();
    snapshot.source(source).unwrap().unzoned.is_some_and(|it| it.contains(time.parse().unwrap()))
}

#[tokio::test(flavor = "multi_thread")]
async fn only_misread_files_get_a_new_index_and_no_second_alert_and_missing_zones_are_noted() {
    let mut cluster = in_format_5().await;
    cluster.add_rule("Deny").await;
    let source = cluster.add_source().await.id;
    cluster.put("ids", "2026-03-01T08:00:00Z_7 2026-03-01T10:00:00Z Deny\n").await;
    cluster.put("local", "2026-02-01 10:00:00 up on TLSv1.2\n").await;
    cluster.put("hash", "2026-03-01T10:00:00Z d4 1d 8c d9 8f 00 b2 04 e9 80 09 98 ec f8 42 7e\n").await;
    cluster.settle().await;
    let hour = |entry: FileEntry| (entry.facts.reading.version, entry.time().from.seconds() / 3_600 % 24);
    assert_eq!(hour(entry(&cluster, source, "ids").await), (Reading::OF_FORMAT_5, 8));
    assert!(!is_unzoned(&cluster, source, "2026-02-01T10:00:00Z"), "0.4.0 could not read the note");
    let before = entry(&cluster, source, "local").await.file.id;
    let without_terms = entry(&cluster, source, "hash").await.file.id;

    replace_node(&mut cluster).await;
    cluster.settle().await;
    assert_eq!(hour(entry(&cluster, source, "ids").await), (Reading::VERSION, 10));
    assert_eq!(entry(&cluster, source, "local").await.file.id, before);
    assert_ne!(entry(&cluster, source, "hash").await.file.id, without_terms);
    assert_eq!(cluster.alerts().await, [("ids".into(), 1, false)]);
    assert!(is_unzoned(&cluster, source, "2026-02-01T10:00:00Z"));

    assert!(!is_unzoned(&cluster, source, "2026-03-01T10:00:00Z"));
    cluster.put("later", "2026-04-01 10:00:00 up\n").await;
    cluster.settle().await;
    assert!(is_unzoned(&cluster, source, "2026-04-01T10:00:00Z"));
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_expired_by_a_mention_come_back_before_their_gap_ends_and_before_any_other_file() {
    let (mut cluster, now) = (in_format_5().await, Environment::system().now());
    let indexer = &cluster.node().indexer;
    let source = indexer.add_source("logs", LOGS, crate::retention::keeping(7)).await.unwrap().id;
    let mention = |user| format!("purged through 2020-01-01 00:00:00 by {user}\n");
    cluster.put("whole", mention("ann")).await;
    cluster.put("part", format!("{}{now} ended\n", mention("bob"))).await;
    cluster.put("sound", format!("{now} began\n")).await;
    cluster.settle().await;
    replace_node(&mut cluster).await;
    let has_ended = |it: &Arc<Snapshot>| {
        let reindexing = &it.source(source).unwrap().reindexing;
        reindexing.may_be_misread().is_some()
            && reindexing.awaited_survey().is_none()
            && reindexing.unredated().is_none()
    };
    cluster.node().catalog.changes().wait_for(has_ended).await.unwrap();
    // Their mentions are the source's first guesses, which move its bound back, and so both are read once more after this.
    let ended = cluster.node().catalog.ledger();
    let mut came_back = Vec::new();
    for key in ["whole", "part"] {
        came_back.push(ended.file(source, key).await.unwrap().unwrap());
    }
    cluster.settle().await;
    for then in came_back {
        assert!(entry(&cluster, source, "sound").await.seq > then.seq);
        for entry in [entry(&cluster, source, &then.file.key).await, then] {
            let (time, long_ago) = (entry.time(), Timestamp::from_seconds(1_600_000_000));
            assert!(entry.records() > 0 && time.from < long_ago && time.to > now, "{entry:?}");
            assert_eq!(entry.facts.reading.version, Reading::VERSION, "{entry:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_ends_its_upgrade_while_another_is_held_up() {
    let mut cluster = in_format_5().await;
    let mut ids = Vec::new();
    for name in ["quick", "slow"] {
        let url = format!("{LOGS}/{name}");
        ids.push(cluster.node().indexer.add_source(name, &url, SourceSettings::default()).await.unwrap().id);
        cluster.put(&format!("{name}/a"), "2026-03-01T10:00:00Z up\n").await;
    }
    cluster.settle().await;
    replace_node(&mut cluster).await;
    let broken = Broken { verb: Verb::Get, keys: "slow/a", after: Duration::from_secs(3_600) };
    cluster.node().logs.set_faults(Faults { broken: Some(broken), ..Faults::default() });
    let is_upgraded = |snapshot: &Snapshot, at: usize| {
        let reindexing = &snapshot.source(ids[at]).unwrap().reindexing;
        reindexing.reading() == Reading::VERSION && reindexing.is_done()
    };
    eventually(async || is_upgraded(&cluster.node().catalog.latest(), 0)).await;
    assert!(!is_upgraded(&cluster.node().catalog.latest(), 1));
    let (snapshot, in_an_hour) = (cluster.node().catalog.latest(), Environment::system().now().plus(HOUR));
    let progress = ReindexingProgress::of(&Vec::from_iter(snapshot.sources()), in_an_hour).unwrap();
    assert_eq!(progress.share_done, 0.5);
    assert!(progress.estimated_seconds >= Some(HOUR.as_secs_f64()), "{progress:?}");
}

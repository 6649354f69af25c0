//! Nodes that are alive but unable, or slow to be heard. Nothing is indexed, so time can be simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_catalog::Command;
use spoor_model::Timestamp;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, eventually};

/// Enough that every node discovers some.
const SOURCES: usize = 12;

async fn only_discovering(nodes: usize) -> Cluster {
    let mut cluster = Cluster::empty(Arc::new(InMemory::new()));
    for _ in 0..nodes {
        cluster.add_node(|config| config.threads = 0).await;
    }
    cluster
}

async fn add_sources(cluster: &Cluster) {
    for number in 0..SOURCES {
        let (name, url) = (format!("s{number}"), format!("s3://bucket/s{number}"));
        let added = Command::AddSource { name, url, added_at: Timestamp(1), settings: Default::default() };
        cluster.node().catalog.commit(added).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
}

async fn land_and_find(cluster: &Cluster, name: &str) {
    let pending = async || cluster.node().indexer.pending_files().await.unwrap();
    for number in 0..SOURCES {
        cluster.bucket.put(&format!("s{number}/{name}").into(), "a line\n".into()).await.unwrap();
    }
    eventually(async || pending().await.iter().filter(|file| file.key == name).count() == SOURCES).await;
}

fn cannot_list(after: Duration) -> Faults {
    Faults { broken: Some(Broken { verb: Verb::List, keys: "", after }), ..Faults::default() }
}

#[tokio::test(start_paused = true)]
async fn the_sources_of_a_node_that_cannot_list_are_discovered_by_others() {
    for after in [Duration::ZERO, Duration::from_secs(30)] {
        let cluster = only_discovering(3).await;
        add_sources(&cluster).await;
        cluster.nodes[1].logs.set_faults(cannot_list(after));
        land_and_find(&cluster, "first").await;
        let declined = cluster.node().catalog.declined();
        assert!(!declined.is_empty() && declined.iter().all(|it| it.node == "node1"), "{declined:?}");
        // By then it has been given another try.
        sleep(Duration::from_secs(305)).await;
        land_and_find(&cluster, "second").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_that_no_node_can_list_shows_its_error_and_recovers() {
    let cluster = only_discovering(4).await;
    add_sources(&cluster).await;
    cluster.nodes.iter().for_each(|node| node.logs.set_faults(cannot_list(Duration::ZERO)));
    sleep(Duration::from_secs(150)).await;
    let status = cluster.node().indexer.status().await;
    assert!(status.sources.iter().all(|it| it.listing_error.is_some() && it.lag.seconds > Some(149.0)));
    cluster.nodes.iter().for_each(|node| node.logs.set_faults(Faults::default()));
    land_and_find(&cluster, "late").await;
}

#[tokio::test(start_paused = true)]
async fn discovery_that_has_panicked_starts_again_by_itself() {
    let (mut cluster, panics) = (Cluster::empty(Arc::new(InMemory::new())), Arc::new(AtomicBool::new(true)));
    let configure = |config: &mut spoor_indexer::Config| {
        let (open, panics) = (config.open.clone(), panics.clone());
        config.threads = 0;
        config.open = Arc::new(move |url, access| {
            assert!(!panics.load(Relaxed), "planted");
            open(url, access)
        });
    };
    cluster.add_node(configure).await;
    add_sources(&cluster).await;
    panics.store(false, Relaxed);
    land_and_find(&cluster, "first").await;
}

#[tokio::test(start_paused = true)]
async fn a_report_that_was_long_under_way_does_not_lower_the_lag() {
    let cluster = only_discovering(2).await;
    add_sources(&cluster).await;
    land_and_find(&cluster, "waiting").await;
    sleep(Duration::from_secs(20)).await;
    let lags = async || {
        cluster.nodes[0].indexer.status().await.sources.into_iter().map(|it| it.lag.seconds.unwrap())
    };
    let (before, since) = (Vec::from_iter(lags().await), Instant::now());
    cluster.network.set_lag("node1", Duration::from_millis(1_500));
    for _ in 0..20 {
        sleep(Duration::from_millis(500)).await;
        let waited = since.elapsed().as_secs_f64();
        assert!(lags().await.zip(&before).all(|(lag, before)| lag > before + waited - 0.2), "after {waited}");
    }
}

/// On real time, by which the store dates its objects.
#[tokio::test]
async fn a_waiting_file_that_was_uploaded_again_keeps_its_age_through_a_restart_of_every_node() {
    let mut cluster = only_discovering(1).await;
    cluster.add_source().await;
    cluster.put("a.log", "first\n").await;
    let landed = Instant::now();
    sleep(Duration::from_secs(5)).await;
    crate::vanishing::until_noted(&cluster, true).await;
    cluster.put("a.log", "first\nsecond\n").await;
    cluster.kill(0);
    cluster.add_node(|config| config.threads = 0).await;
    eventually(async || cluster.node().indexer.status().await.files_pending() == 1).await;
    let waited = landed.elapsed().as_secs_f64();
    let lag = cluster.node().indexer.status().await.lag().seconds;
    assert!(lag.is_none_or(|lag| lag > waited - 2.0), "{lag:?} after {waited}");
}

#[tokio::test(start_paused = true)]
async fn an_unannounced_file_behind_a_hung_listing_is_found_within_two_minutes() {
    for phase in (0..90).step_by(15) {
        let cluster = only_discovering(3).await;
        add_sources(&cluster).await;
        for round in 0..8 {
            for key in (0..SOURCES).map(|number| format!("s{number}/announced{round}")) {
                cluster.bucket.put(&key.as_str().into(), "a line\n".into()).await.unwrap();
                let event = serde_json::json!({"s3": {"bucket": {"name": "bucket"}, "object": {"key": key}}});
                cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap();
            }
            sleep(Duration::from_secs(10)).await;
        }
        sleep(Duration::from_secs(phase)).await;
        cluster.nodes[1].logs.set_faults(cannot_list(Duration::from_secs(30)));
        land_and_find(&cluster, "unannounced").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_without_peers_gives_a_new_source_the_lag_of_its_age() {
    let cluster = only_discovering(2).await;
    sleep(Duration::from_secs(10)).await;
    let leader = cluster.node().catalog.leader().unwrap();
    let (leading, cut_off): (Vec<_>, Vec<_>) = cluster.nodes.iter().partition(|node| node.address == leader);
    cluster.network.isolate(&cut_off[0].address);
    sleep(Duration::from_secs(3)).await;
    cut_off[0].catalog.confirmed().await.unwrap();
    let before = Instant::now();
    leading[0].indexer.add_source("logs", crate::cluster::LOGS, Default::default()).await.unwrap();
    let added = Instant::now();
    sleep(Duration::from_secs(1)).await;
    cut_off[0].catalog.confirmed().await.unwrap();
    let lag = cut_off[0].indexer.lag(|_| true).seconds.unwrap();
    assert!((added.elapsed().as_secs_f64()..before.elapsed().as_secs_f64() + 0.1).contains(&lag), "{lag}");
}

#[tokio::test(start_paused = true)]
async fn a_takeover_does_not_ask_a_store_that_hangs_about_ever_more_files() {
    let mut cluster = only_discovering(1).await;
    cluster.add_source().await;
    for number in 0..15_000 {
        cluster.put(&number.to_string(), "x\n").await;
    }
    eventually(async || cluster.node().indexer.status().await.files_pending() == 15_000).await;
    sleep(Duration::from_secs(30)).await;
    cluster.kill(0);
    // So that no listing gets to them first.
    for number in 0..15_000 {
        cluster.bucket.delete(&format!("logs/{number}").into()).await.unwrap();
    }
    cluster.add_node(|config| config.threads = 0).await;
    let (logs, after) = (&cluster.node().logs, Duration::from_hours(1));
    logs.set_faults(Faults {
        broken: Some(Broken { verb: Verb::Get, keys: "", after }),
        ..Faults::default()
    });
    eventually(async || logs.gets() > 30).await;
    sleep(Duration::from_secs(15)).await;
    assert!(logs.gets() < 300, "{}", logs.gets());
}

#[tokio::test(start_paused = true)]
async fn an_announced_file_whose_head_fails_or_hangs_is_taken_as_it_is_listed() {
    for after in [Duration::ZERO, Duration::from_hours(1)] {
        let cluster = only_discovering(1).await;
        cluster.add_source().await;
        let broken = Some(Broken { verb: Verb::Get, keys: "bad", after });
        cluster.node().logs.set_faults(Faults { broken, ..Faults::default() });
        cluster.put("bad", "x\n").await;
        let notified = cluster.node().indexer.notify(br#"{"s3Bucket":"bucket","s3ObjectKey":["logs/bad"]}"#);
        tokio::time::timeout(Duration::from_secs(15), notified).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn announcements_of_a_source_that_hangs_are_refused_beyond_a_bound_and_taken_again_afterwards() {
    let cluster = only_discovering(1).await;
    cluster.add_source().await;
    let notify = async |number: usize| {
        let event = format!(r#"{{"s3Bucket":"bucket","s3ObjectKey":["logs/{number}"]}}"#);
        tokio::time::timeout(Duration::from_secs(3), cluster.node().indexer.notify(event.as_bytes())).await
    };
    notify(0).await.unwrap().unwrap();
    let stalls = Faults { stall_rate: 1.0, stall: Duration::from_secs(20), ..Faults::default() };
    cluster.node().logs.set_faults(stalls);
    let answers = futures::future::join_all((0..1_500).map(notify)).await;
    assert_eq!(answers.iter().filter(|it| matches!(it, Ok(Err(_)))).count(), 1_500 - 1_024);
    cluster.node().logs.set_faults(Faults::default());
    tokio::time::sleep(Duration::from_secs(30)).await;
    notify(0).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_noted_file_whose_reads_hang_does_not_keep_its_source_from_being_listed() {
    let mut cluster = only_discovering(1).await;
    cluster.add_source().await;
    cluster.put("hung", "x\n").await;
    crate::vanishing::until_noted(&cluster, true).await;
    cluster.kill(0);
    cluster.put("new", "y\n").await;
    cluster.add_node(|config| config.threads = 0).await;
    let broken = Some(Broken { verb: Verb::Get, keys: "hung", after: Duration::from_hours(1) });
    cluster.node().logs.set_faults(Faults { broken, ..Faults::default() });
    eventually(async || cluster.node().indexer.status().await.files_pending() == 2).await;
}

#[tokio::test]
async fn a_file_that_was_uploaded_again_before_it_was_noted_keeps_its_age_through_a_restart() {
    let mut cluster = only_discovering(1).await;
    cluster.add_source().await;
    cluster.put("a.log", "first\n").await;
    let landed = Instant::now();
    // Less than a file waits before it is noted.
    sleep(Duration::from_millis(2_500)).await;
    cluster.put("a.log", "first\nsecond\n").await;
    cluster.kill(0);
    cluster.add_node(|config| config.threads = 0).await;
    eventually(async || cluster.node().indexer.status().await.files_pending() == 1).await;
    let waited = landed.elapsed().as_secs_f64();
    let lag = cluster.node().indexer.status().await.lag().seconds;
    assert!(lag.is_none_or(|lag| lag > waited - 1.0), "{lag:?} after {waited}");
}

#[tokio::test(start_paused = true)]
async fn a_file_that_a_late_listing_finds_may_have_been_uploaded_before() {
    let cluster = only_discovering(1).await;
    let (node, indexer) = (cluster.node(), &cluster.node().indexer);
    cluster.add_source().await;
    cluster.settle().await;
    node.logs.set_faults(cannot_list(Duration::ZERO));
    cluster.put("a.log", "first\n").await;
    let landed = Instant::now();
    sleep(Duration::from_secs(12)).await;
    cluster.put("a.log", "first\nsecond\n").await;
    node.logs.set_faults(Faults::default());
    eventually(async || indexer.status().await.files_pending() == 1).await;
    let (waited, lag) = (landed.elapsed().as_secs_f64(), indexer.status().await.lag().seconds.unwrap());
    assert!((waited..waited + 2.0).contains(&lag), "{lag} after {waited}");
}

#[tokio::test(start_paused = true)]
async fn files_stay_pending_while_a_new_leader_and_discoverer_count_them() {
    let cluster = only_discovering(3).await;
    add_sources(&cluster).await;
    land_and_find(&cluster, "a.log").await;
    sleep(Duration::from_secs(2)).await;
    let slow = Faults { stall_rate: 1.0, stall: Duration::from_secs(10), ..Faults::default() };
    cluster.nodes.iter().for_each(|node| node.logs.set_faults(slow));
    let leader =
        cluster.nodes.iter().position(|it| it.catalog.leader().as_ref() == Some(&it.address)).unwrap();
    cluster.kill(leader);
    let (survivor, mut was_estimate) = (&cluster.nodes[(leader + 1) % 3].indexer, false);
    for _ in 0..200 {
        let status = survivor.status().await;
        assert_eq!(status.files_pending(), SOURCES as u64);
        was_estimate |= status.sources.iter().any(|it| it.files_pending_is_estimate);
        sleep(Duration::from_millis(250)).await;
    }
    assert!(was_estimate && survivor.status().await.sources.iter().all(|it| !it.files_pending_is_estimate));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_every_node_was_down_the_lag_counts_from_the_watermark_and_not_from_an_old_sources_start() {
    let mut cluster = only_discovering(1).await;
    let (name, url) = ("logs".into(), crate::cluster::LOGS.into());
    let added = Command::AddSource { name, url, added_at: Timestamp(1), settings: Default::default() };
    cluster.node().catalog.commit(added).await.unwrap();
    eventually(async || cluster.node().catalog.latest().registers("watermark/").count() == 1).await;
    cluster.kill(0);
    cluster.put("a.log", "first\n").await;
    cluster.add_node(|config| config.threads = 0).await;
    eventually(async || cluster.node().indexer.status().await.files_pending() == 1).await;
    assert!(cluster.node().indexer.status().await.lag().seconds.is_some_and(|lag| lag < 600.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_an_upgrade_the_lag_is_not_the_sources_age_and_is_known_once_what_waited_is_indexed() {
    let mut cluster = only_discovering(1).await;
    let (name, url, source) = ("logs".into(), crate::cluster::LOGS.into(), spoor_model::SourceId(1));
    let added = Command::AddSource { name, url, added_at: Timestamp(1), settings: Default::default() };
    // So that it leaves no watermark, as the old releases did.
    cluster.node().logs.set_faults(cannot_list(Duration::ZERO));
    for command in [added, Command::SetMigrated { source, is_migrated: false }] {
        cluster.node().catalog.commit(command).await.unwrap();
    }
    cluster.kill(0);
    cluster.put("a.log", "first\n").await;
    cluster.add_node(|config| config.threads = 0).await;
    // The next node has the file's age from the note of waiting files, and the last indexes it.
    for (node, next_threads) in [(1, 0), (2, 1)] {
        let status = async || cluster.node().indexer.status().await;
        eventually(async || status().await.sources[0].full_listing_age_seconds.is_some()).await;
        eventually(async || cluster.node().catalog.latest().registers("waiting/").count() == 1).await;
        let status = status().await;
        assert_eq!((status.files_pending(), status.lag().seconds), (1, None), "node {node}");
        cluster.kill(node);
        cluster.add_node(|config| config.threads = next_threads).await;
    }
    cluster.settle().await;
    eventually(async || cluster.node().indexer.status().await.lag().seconds.is_some_and(|lag| lag < 600.0))
        .await;
    let watermark = || cluster.node().catalog.latest().register("watermark/1").unwrap().value.clone();
    eventually(async || serde_json::from_slice::<Timestamp>(&watermark()).is_ok()).await;
}

#[tokio::test(start_paused = true)]
async fn the_lag_of_a_backfill_from_an_earlier_release_does_not_go_by_the_clock_of_the_node_that_added_it() {
    let mut cluster = only_discovering(1).await;
    cluster.put("old.log", "first\n").await;
    let (name, url, source) = ("logs".into(), crate::cluster::LOGS.into(), spoor_model::SourceId(1));
    let added_at = spoor_model::Environment::system().now().minus(Duration::from_mins(5));
    let baseline =
        serde_json::json!({"written_before_v1": added_at.plus(Duration::from_hours(1))}).to_string();
    let registers = vec![spoor_catalog::RegisterUpdate::set("baseline/logs", None, baseline)];
    cluster.node().indexer.abort();
    for command in [
        Command::Transact { registers, alerts: Vec::new() },
        Command::AddSource { name, url, added_at, settings: Default::default() },
        Command::SetMigrated { source, is_migrated: false },
    ] {
        cluster.node().catalog.commit(command).await.unwrap();
    }
    cluster.kill(0);
    cluster.add_node(|config| config.threads = 0).await;
    crate::vanishing::until_counted(&cluster, 1).await;
    assert_eq!(cluster.node().indexer.status().await.lag().seconds, None);
}

#[tokio::test(start_paused = true)]
async fn orders_reach_a_discoverer_past_a_broken_link() {
    let cluster = only_discovering(3).await;
    add_sources(&cluster).await;
    cluster.network.cut("node1", "node2");
    cluster.settle().await;
    assert_eq!(cluster.node().catalog.members().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_wait_on_a_node_that_can_call_nobody_ends_with_that_reason() {
    let cluster = only_discovering(3).await;
    add_sources(&cluster).await;
    cluster.network.isolate("node2");
    let waited = tokio::time::timeout(Duration::from_secs(60), cluster.node().indexer.settle()).await;
    assert!(waited.expect("it hangs").unwrap_err().to_string().contains("cannot call node"));
    cluster.network.heal();
    sleep(Duration::from_secs(5)).await;
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_without_the_store_takes_no_file_until_it_has_it_again() {
    let mut cluster = only_discovering(1).await;
    let index = FaultyStore::new(cluster.index.clone(), 1, Faults::default());
    cluster.index = Arc::new(index.clone());
    cluster.add_node(|_| {}).await;
    cluster.add_source().await;
    index.set_faults(Faults { cut_off: true, ..Faults::default() });
    sleep(Duration::from_secs(30)).await;
    cluster.put("a.log", "a line\n").await;
    for _ in 0..300 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.nodes[0].indexer.status().await.sources[0].indexing_error, None);
    }
    index.set_faults(Faults::default());
    tokio::time::resume();
    eventually(async || cluster.nodes[0].catalog.latest().segments().count() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pending_files_of_one_source_are_listed_while_the_discoverer_of_another_is_out_of_reach() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    cluster.add_source().await;
    cluster.put("a", "a line\n").await;
    let (indexer, services) = (&cluster.node().indexer, &cluster.node().services);
    eventually(async || indexer.pending_files().await.unwrap().len() == 1).await;
    services.register("discovery.order", Arc::new(|_| Box::pin(futures::stream::pending())));
    assert!(indexer.pending_files_of(|name| name == "other").await.unwrap().is_empty());
}

/// It has no lease and is beyond the relays, so it has no other cause to speak to the leader.
#[tokio::test(start_paused = true)]
async fn an_idle_node_whose_word_of_a_relieved_lease_was_lost_is_not_called_hung() {
    let mut cluster = only_discovering(9).await;
    let hung = cluster.add_node(|config| config.threads = 1).await;
    for _ in 0..25 {
        cluster.add_node(|config| config.threads = 0).await;
    }
    eventually(async || cluster.nodes[hung].catalog.relay().is_some()).await;
    let broken = Some(Broken { verb: Verb::Get, keys: "the-file", after: Duration::from_secs(1_000) });
    cluster.nodes[hung].logs.set_faults(Faults { broken, ..Faults::default() });
    cluster.add_source().await;
    cluster.put("the-file", "a line\n").await;
    let is_called_hung = async |cluster: &Cluster| {
        let status = cluster.nodes[0].indexer.status().await;
        status.sources[0].indexing_error.as_ref().is_some_and(|it| it.contains("node9 has spent"))
    };
    eventually(async || is_called_hung(&cluster).await).await;

    cluster.nodes[0].services.register("dispatch.finish", Arc::new(|_| Box::pin(futures::stream::pending())));
    cluster.bucket.delete(&"logs/the-file".into()).await.unwrap();
    // The file stays with this one.
    let relief = cluster.add_node(|config| config.threads = 1).await;
    cluster.nodes[relief].logs.set_faults(Faults { broken, ..Faults::default() });
    eventually(async || cluster.nodes[relief].indexer.has_work()).await;
    cluster.nodes[0].services.register("dispatch.lease", Arc::new(|_| Box::pin(futures::stream::pending())));
    cluster.nodes[hung].logs.set_faults(Faults::default());
    while cluster.nodes[hung].indexer.has_work() {
        sleep(Duration::from_secs(1)).await;
    }
    eventually(async || !is_called_hung(&cluster).await).await;
}

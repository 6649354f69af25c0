//! Nodes and stores that fail.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::prefix::PrefixStore;
use spoor_catalog::{Command, FileOutcome, PublishedFile};
use spoor_model::{FileId, FileRef, FileVersion, TimeRange};
use spoor_store::testing::{Faults, FaultyStore};

use crate::cluster::{Cluster, LOGS, eventually, lines};

const STALLED: Faults = Faults {
    allows_heads: false,
    read_latency: Duration::ZERO,
    write_latency: Duration::ZERO,
    error_rate: 0.0,
    stall_rate: 1.0,
    stall: Duration::from_secs(1_000),
    spacing: Duration::ZERO,
    cut_off: false,
    ignores_conditions: false,
    denies_reads: false,
    misses_reads: false,
    denied_keys: None,
    lists_nothing: false,
    swallows_writes: false,
    broken: None,
    rotten_byte: None,
};

/// A leader that indexes nothing, and has queued these files.
async fn queued(files: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    cluster.add_rule("evil").await;
    for (key, text) in files {
        cluster.put(key, *text).await;
    }
    cluster.add_source().await;
    eventually(async || cluster.node().indexer.pending_files().await.unwrap().len() == files.len()).await;
    cluster
}

/// Adds a node whose reads meet `faults`, and waits until it holds a lease.
async fn add_struggler(cluster: &mut Cluster, faults: Faults, breadcrumbs: Option<&Path>) -> usize {
    let slow = FaultyStore::new(cluster.bucket.clone(), 1, faults);
    let number = cluster
        .add_node(|config| {
            config.breadcrumbs = breadcrumbs.map(Into::into);
            config.open = Arc::new(move |_, _| Ok(Arc::new(PrefixStore::new(slow.clone(), "logs"))));
        })
        .await;
    eventually(async || cluster.node().indexer.has_work()).await;
    number
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_land_while_nodes_die_and_the_store_errs_are_indexed_once() {
    let mut cluster = Cluster::of(4).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    for n in 0..300 {
        cluster.put(&format!("{}/{n:03}.log", n % 7), "fine\nevil\n").await;
        tokio::time::sleep(Duration::from_millis(20)).await;
        match n {
            0 => cluster
                .nodes
                .iter()
                .for_each(|node| node.logs.set_faults(Faults { error_rate: 0.3, ..Faults::s3() })),
            80 => cluster.kill(0),
            160 => cluster.network.isolate("node1"),
            240 => drop(cluster.add_node(|_| {}).await),
            _ => {}
        }
    }
    cluster.network.heal();
    eventually(async || cluster.files_indexed().await == 300).await;
    assert!(cluster.ledger().await.values().all(|records| *records == Ok(2)));
    assert_eq!((cluster.records_in_segments(), cluster.alerts().await.len()), (600, 300));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_commit_loses_the_files_that_another_node_redid_and_keeps_the_rest() {
    let mut cluster = queued(&[("a", "evil"), ("b", "evil")]).await;
    let slow = add_struggler(&mut cluster, Faults { stall: Duration::from_secs(2), ..STALLED }, None).await;
    // While it reads both, another indexer gets in first with one of them.
    let catalog = &cluster.nodes[0].catalog;
    let source = catalog.latest().source_named("logs").unwrap().source.id;
    tokio::time::sleep(Duration::from_millis(500)).await;
    let meta = cluster.bucket.head(&"logs/a".into()).await.unwrap();
    let version = FileVersion::new(meta.e_tag.unwrap(), meta.size, Default::default());
    let file = FileRef { id: FileId(1), source, key: "a".into(), version };
    let outcome = FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None };
    let files = vec![PublishedFile {
        file,
        replaces: None,
        outcome,
        facts: Default::default(),
        alerts: Vec::new(),
        log: None,
    }];
    catalog.commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }).await.unwrap();
    eventually(async || cluster.nodes[slow].indexer.totals().files > 0).await;
    assert_eq!(cluster.ledger().await, [("a".to_owned(), Ok(0)), ("b".to_owned(), Ok(1))].into());
    assert_eq!(cluster.alerts().await, [("b".to_owned(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_outage_fails_no_file() {
    let mut cluster = queued(&[("a", "x")]).await;
    let cut_off = add_struggler(&mut cluster, Faults { cut_off: true, ..Faults::default() }, None).await;
    for _ in 0..5 {
        eventually(async || !cluster.node().indexer.has_work()).await;
        eventually(async || cluster.node().indexer.has_work()).await;
    }
    assert!(cluster.ledger().await.is_empty());
    cluster.kill(cut_off);
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    assert_eq!(cluster.ledger().await["a"], Ok(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn lag_grows_on_a_node_that_is_cut_off() {
    let cluster = Cluster::of(2).await;
    cluster.add_source().await;
    cluster.settle().await;
    cluster.network.isolate("node1");
    eventually(async || cluster.node().indexer.lag(|_| true).seconds > Some(3.0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_denied_file_is_failed_and_is_indexed_once_it_can_be_read() {
    let cluster = Cluster::of(1).await;
    cluster.put("a", "x").await;
    cluster.node().logs.set_faults(Faults { denies_reads: true, ..Faults::default() });
    cluster.add_source().await;
    cluster.settle().await;
    assert!(cluster.ledger().await["a"].as_ref().is_err_and(|cause| cause.contains("access denied")));
    let seq = cluster.last_commit_of_the_work().await;
    cluster.settle().await;
    assert_eq!(cluster.node().catalog.latest().seq(), seq, "it is not failed again and again");
    cluster.node().logs.set_faults(Faults::default());
    cluster.settle().await;
    assert_eq!(cluster.ledger().await["a"], Ok(1));
}

fn set_traps() {
    spoor_indexer::BEFORE_EACH_BLOCK.get_or_init(|| {
        |key| match key {
            // With no hook, since printing a backtrace can outlast the limit on stalls.
            "b-panics" => std::panic::resume_unwind(Box::new("trapped")),
            "b-hangs" => std::thread::sleep(Duration::MAX),
            _ => {}
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_panics_or_hangs_the_only_thread_fails_alone() {
    set_traps();
    let script = r#"SPOOR_TEST_TRIAL_CHILD=1 exec "$0" --exact faults::trial_child"#;
    let command = vec!["sh".into(), "-c".into(), script.into(), std::env::current_exe().unwrap().into()];
    for (key, cause) in [("b-panics", "trapped"), ("b-hangs", "it hangs")] {
        let mut cluster = queued(&[("a", "evil"), (key, "evil"), ("c", "evil")]).await;
        let configure = |config: &mut spoor_indexer::Config| {
            (config.threads, config.trial_command) = (1, Some(command.clone()));
            config.stall_limit = Duration::from_secs(2);
        };
        cluster.add_node(configure).await;
        cluster.settle().await;
        let ledger = cluster.ledger().await;
        assert!(ledger[key].as_ref().is_err_and(|error| error.contains(cause)), "{ledger:?}");
        assert_eq!(cluster.alerts().await, [("a".to_owned(), 1, true), ("c".to_owned(), 1, true)]);

        // A rule may have been the cause.
        let catalog = &cluster.node().catalog;
        let source = catalog.latest().source_named("logs").unwrap().source.id;
        let attempt = async || catalog.ledger().file(source, key).await.unwrap().unwrap().file.id;
        let first = attempt().await;
        cluster.settle().await;
        assert_eq!(attempt().await, first);
        cluster.add_rule("other").await;
        cluster.settle().await;
        assert_ne!(attempt().await, first);
    }
}

/// Runs only as the child of the tests below.
#[test]
fn trial_child() {
    if std::env::var_os("SPOOR_TEST_TRIAL_CHILD").is_some() {
        set_traps();
        std::process::exit(spoor_indexer::trial_main().map_or(1, |()| 0));
    }
}

/// It has a trial process that dies on any file of more than 100 KB.
pub async fn add_node_with_trials(cluster: &mut Cluster, breadcrumbs: Option<&Path>) {
    let script = r#"stdbuf -o0 head -c 100000 | SPOOR_TEST_TRIAL_CHILD=1 "$0" --exact faults::trial_child"#;
    let command = vec!["sh".into(), "-c".into(), script.into(), std::env::current_exe().unwrap().into()];
    cluster
        .add_node(|config| {
            (config.trial_command, config.breadcrumbs) = (Some(command), breadcrumbs.map(Into::into))
        })
        .await;
}

async fn only_the_poison_fails(cluster: Cluster) {
    cluster.settle().await;
    let ledger = cluster.ledger().await;
    assert!(ledger["b"].as_ref().is_err_and(|cause| cause.contains("crashes the indexer")), "{ledger:?}");
    assert_eq!((&ledger["a"], &ledger["c"]), (&Ok(1), &Ok(1)));
}

/// In simulated time until the trials. A lease that is overdue before its holder has fallen silent counts as no loss.
#[tokio::test(start_paused = true)]
async fn after_two_lost_leases_a_trial_finds_the_file_that_crashes_and_clears_the_others() {
    let mut cluster = queued(&[("a", "x"), ("b", &lines(5_000)), ("c", "x")]).await;
    for _ in 0..2 {
        let victim = add_struggler(&mut cluster, STALLED, None).await;
        // Its tasks end one by one, and a job that outlived its threads would give the lease back, which is no loss.
        cluster.network.cut(&cluster.nodes[victim].address, &cluster.nodes[0].address);
        cluster.kill(victim);
    }
    add_node_with_trials(&mut cluster, None).await;
    eventually(async || cluster.node().indexer.has_work()).await;
    tokio::time::resume();
    only_the_poison_fails(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_suspects_what_it_was_reading() {
    let mut cluster = queued(&[("a", "x"), ("b", &lines(5_000)), ("c", "x")]).await;
    let disk = tempfile::tempdir().unwrap();
    let (running, dead) = (disk.path().join("running"), disk.path().join("dead"));
    let victim = add_struggler(&mut cluster, STALLED, Some(&running)).await;
    eventually(async || {
        running.read_dir().into_iter().flatten().flatten().any(|crumb| crumb.metadata().unwrap().len() > 0)
    })
    .await;
    // A process that dies tidies nothing up.
    std::fs::rename(&running, &dead).unwrap();
    cluster.kill(victim);
    cluster.kill(0);
    add_node_with_trials(&mut cluster, Some(&dead)).await;
    only_the_poison_fails(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_takes_over_at_once_is_offered_every_pending_file() {
    let mut cluster = Cluster::of(0).await;
    for _ in 0..2 {
        cluster.add_node(|config| config.threads = 0).await;
    }
    eventually(async || cluster.nodes.iter().all(|node| node.catalog.members().len() == 2)).await;
    let indexer = &cluster.node().indexer;
    for n in 0..12 {
        cluster.put(&format!("{n}/a"), "x").await;
        indexer.add_source(&format!("source{n}"), &format!("{LOGS}/{n}"), Default::default()).await.unwrap();
    }
    eventually(async || indexer.pending_files().await.unwrap().len() == 12).await;
    // Lets every discoverer fall idle, waiting to report to the old leader.
    tokio::time::sleep(Duration::from_millis(200)).await;
    cluster.nodes[0].catalog.leave().await;
    eventually(async || cluster.node().catalog.is_leader()).await;
    eventually(async || indexer.pending_files().await.unwrap().len() == 12).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_file_does_not_wait_for_a_node_that_is_alive_but_slow() {
    let mut cluster = queued(&[]).await;
    cluster.put("new.log", "evil").await;
    cluster.node().indexer.notify(br#"{"s3Bucket":"bucket","s3ObjectKey":["logs/new.log"]}"#).await.unwrap();
    // Reads that hang would be given up within seconds.
    let slow =
        cluster.add_node(|config| config.publish = Arc::new(|_, _| Box::pin(std::future::pending()))).await;
    eventually(async || cluster.node().indexer.has_work()).await;
    cluster.add_node(|_| {}).await;
    eventually(async || cluster.files_indexed().await == 1).await;
    assert!(cluster.nodes[slow].indexer.has_work(), "it has not even given up yet");
    assert_eq!(cluster.alerts().await, [("new.log".to_owned(), 1, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_does_not_wait_for_a_node_whose_reads_hang_and_status_names_it() {
    let mut cluster = queued(&[("old.log", "evil")]).await;
    let slow = add_struggler(&mut cluster, STALLED, None).await;
    let complaint =
        async |cluster: &Cluster| cluster.node().indexer.status().await.sources[0].indexing_error.clone();
    let blamed = format!("node {} has spent", cluster.nodes[slow].address);
    eventually(async || complaint(&cluster).await.is_some_and(|cause| cause.starts_with(&blamed))).await;
    cluster.add_node(|_| {}).await;
    eventually(async || cluster.files_indexed().await == 1).await;
    assert!(
        complaint(&cluster).await.is_some_and(|cause| cause.starts_with(&blamed)),
        "it has not given up yet"
    );
    assert_eq!(cluster.alerts().await, [("old.log".to_owned(), 1, true)]);
    cluster.kill(slow);
    eventually(async || complaint(&cluster).await.is_none()).await;
}

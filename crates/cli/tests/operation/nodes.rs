//! What a node says and remembers after a pause or a crash.

use std::time::{Duration, Instant, SystemTime};

use object_store::ObjectStoreExt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Node, Setup, bucket, wait_for};
use spoor_lab::store::{Args, Faults, Server};

use crate::{add_log, request, setup};

const PATIENCE: Duration = Duration::from_secs(120);

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_wakes_gives_no_low_lag_for_a_source_that_it_had_not_heard_of() {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let setup = Setup {
        s3_endpoint: Some(store.endpoint()),
        index: "s3://index/spoor".into(),
        ..setup(scratch.path())
    };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    let sleeper = Node::start(&cluster.setup).await.unwrap();
    let pid = Pid::from_raw(sleeper.process.family()[0].as_raw()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    bucket(&store.endpoint(), "logs").unwrap().put(&"app/a.log".into(), "x".into()).await.unwrap();
    let fail = |only: &str| Faults { error_rate: 1.0, only: Some(only.into()), ..Faults::default() };
    store.admin().set_faults(&fail("logs/app/a.log")).await.unwrap();
    cluster.add_source("app", "s3://logs/app").await.unwrap();
    let landed = Instant::now();
    tokio::time::sleep(Duration::from_secs(4)).await;

    let waited = landed.elapsed().as_secs_f64();
    let wake = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        kill_process(pid, Signal::CONT).unwrap();
    };
    let ask = wait_for("an answer", PATIENCE, || async {
        let (status, body) =
            request(sleeper.client.url(), None, "POST /api/v1/search", json!({"query": "x"})).await;
        Ok((status == 200).then_some(body))
    });
    let answer = tokio::join!(ask, wake).0.unwrap();
    let summary: Value = serde_json::from_str(answer.lines().last().unwrap()).unwrap();
    let lag = summary.get("lag_seconds").unwrap().as_f64();
    assert!(lag.is_none_or(|lag| lag > waited - 2.0), "{lag:?} after {waited}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_sleeps_through_more_leaders_than_the_head_recalls_catches_up() {
    let scratch = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let sleeper = Node::start_restartable(&cluster.setup).await.unwrap();
    sleeper.process.signal_family(spoor_lab::harness::Signal::SIGSTOP);
    for _ in 0..33 {
        cluster.restart().await.unwrap();
        wait_for("a leader", PATIENCE, || cluster.client(0).leader()).await.unwrap();
    }
    add_log(&cluster, "app", "hello\n").await;
    cluster.wait_until_indexed().await.unwrap();
    sleeper.process.signal_family(spoor_lab::harness::Signal::SIGCONT);
    let ask = || async { Ok(sleeper.client.search("hello").await.ok()) };
    let answer = wait_for("an answer", PATIENCE, ask).await.unwrap();
    assert_eq!(answer.complete_lines().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_dated_in_the_future_does_not_make_its_source_look_alive() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let folder = scratch.path().join("skewed");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("a.log"), "hello\n").unwrap();
    let ahead = SystemTime::now() + Duration::from_secs(300 * 86_400);
    std::fs::File::open(folder.join("a.log")).unwrap().set_modified(ahead).unwrap();
    cluster.add_source("skewed", folder.to_str().unwrap()).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();

    let (_, metrics) = request(cluster.client(0).url(), None, "GET /metrics", Value::Null).await;
    let last = metrics
        .lines()
        .find_map(|line| line.strip_prefix("spoor_last_file_timestamp_seconds{source=\"skewed\"} "));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    assert!((now - 3_600.0..=now).contains(&last.unwrap().parse().unwrap()), "{last:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn under_the_shipped_unit_a_node_notes_what_it_reads_where_a_restart_finds_it() {
    assert!(
        include_str!("../../../../deploy/spoor.service").lines().any(|it| it.starts_with("StateDirectory="))
    );
    let scratch = tempfile::tempdir().unwrap();
    let (setup, state) = (setup(scratch.path()), scratch.path().join("state"));
    std::fs::create_dir(&state).unwrap();
    let mut command = setup.command();
    command.env("STATE_DIRECTORY", &state);
    let cluster = Cluster { nodes: vec![Node::start_as(command, &setup).await.unwrap()], setup };
    add_log(&cluster, "app", "hello\n").await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(std::fs::read_dir(&state).unwrap().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_the_zones_and_names_each_node_of_one_that_is_lost_with_the_leader() {
    let scratch = tempfile::tempdir().unwrap();
    let mut cluster = Cluster { setup: setup(scratch.path()), nodes: Vec::new() };
    for zone in ["a", "a", "b"] {
        let mut setup = cluster.setup.clone();
        setup.node_args.push(format!("--zone=eu-1{zone}"));
        cluster.nodes.insert(0, Node::start(&setup).await.unwrap());
        cluster.wait_until_joined().await.unwrap();
    }
    assert!(cluster.run(&["status"]).await.unwrap().contains("zones  2 in eu-1a, 1 in eu-1b\n"));

    cluster.nodes[1..]
        .iter()
        .for_each(|node| node.process.signal_family(spoor_lab::harness::Signal::SIGKILL));
    let shows_the_loss = || async {
        let status = cluster.client(0).status().await?;
        let count = |name: &str| status[name].as_array().map_or(0, Vec::len);
        Ok((count("nodes") == 1 && count("silent_nodes") == 2).then_some(status))
    };
    assert_eq!(
        wait_for("the loss to show", PATIENCE, shows_the_loss).await.unwrap()["nodes"][0]["zone"],
        "eu-1b"
    );

    let refused =
        cluster.setup.command().args(["node", "--listen=127.0.0.1:0", "--zone=a b"]).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("like eu-west-1a"));
}

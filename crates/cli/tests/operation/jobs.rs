//! A detached search outlives its client and its node, and its answer obeys the rights and retention of each reading.

use std::path::{Path, PathBuf};
use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use spoor_lab::harness::{self, Cluster, Node, Setup, Signal, wait_for};
use spoor_lab::store::{Args, Faults, Latency, Server};
use spoor_model::{Clock, SystemClock};

use crate::access::create_token;
use crate::{add_log, request, setup};

const PATIENCE: Duration = Duration::from_secs(120);

async fn detach(cluster: &Cluster, args: &[&str]) -> String {
    cluster.run(&[&["search", "--detach"], args].concat()).await.unwrap().trim().to_owned()
}

/// The exit code, and what it printed or else its complaint.
async fn result(cluster: &Cluster, args: &[&str]) -> (i32, String) {
    let args = [&["query", "result"], args].concat();
    let ran = tokio::time::timeout(PATIENCE, cluster.try_run(&args)).await.unwrap().unwrap();
    let code = ran.status.code().unwrap();
    (code, String::from_utf8(if code == 2 { ran.stderr } else { ran.stdout }).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_gives_each_line_once_though_its_node_is_killed_paused_or_stopped() {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let (index, s3_endpoint) = ("s3://index/spoor".into(), Some(store.endpoint()));
    let mut cluster = Cluster::start(Setup { index, s3_endpoint, ..setup(scratch.path()) }, 3).await.unwrap();
    // Its answer takes several blobs.
    let lines =
        Vec::from_iter((0..9_000).map(|n| format!("2026-03-01T00:00:00Z found {n} {}\n", "x ".repeat(500))));
    let logs = harness::bucket(&store.endpoint(), "logs").unwrap();
    logs.put(&"web/a.log".into(), lines.concat().into()).await.unwrap();
    cluster.add_source("web", "s3://logs/web").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let expected = (0, String::from_iter(lines.into_iter().rev()));
    let held_up =
        Faults { latency: Latency::FixedMs(20_000), only: Some("logs/".into()), ..Faults::default() };
    let mut ids = Vec::new();
    for signal in [Signal::SIGKILL, Signal::SIGSTOP, Signal::SIGTERM] {
        store.admin().set_faults(&held_up).await.unwrap();
        let id = detach(&cluster, &["found"]).await;
        let running = async || {
            Ok(cluster.client(0).get("queries").await?.into_iter().find(|it| it["query"] == "found"))
        };
        let address = wait_for("the job to begin", PATIENCE, running).await.unwrap()["node"].take();
        let is_running_it = |node: &Node| node.client.url().ends_with(address.as_str().unwrap());
        let victim = cluster.nodes.remove(cluster.nodes.iter().position(is_running_it).unwrap());
        victim.process.signal_family(signal);
        store.admin().set_faults(&Faults::default()).await.unwrap();
        assert!(result(&cluster, &[&id]).await == expected, "{signal:?}");
        assert_ne!(cluster.client(0).get(&format!("jobs/{id}")).await.unwrap()[0]["node"], address);
        victim.process.signal_family(Signal::SIGCONT);
        cluster.nodes.push(if signal == Signal::SIGSTOP {
            victim
        } else {
            Node::start(&cluster.setup).await.unwrap()
        });
        cluster.wait_until_joined().await.unwrap();
        ids.push(id);
    }
    cluster.restart().await.unwrap();
    logs.delete(&"web/a.log".into()).await.unwrap();
    for id in &ids {
        assert!(result(&cluster, &[id, "--no-wait"]).await == expected);
    }

    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let leaver = create_token(&cluster, &["leaver", "--token", &admin]).await;
    store.admin().set_faults(&held_up).await.unwrap();
    let id = detach(&cluster, &["found", "--token", &leaver]).await;
    cluster.run(&["token", "revoke", "leaver", "--token", &admin]).await.unwrap();
    assert!(result(&cluster, &[&id, "--token", &admin]).await.1.contains("rights with which it was started"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_answer_has_no_line_that_has_since_been_given_up() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let aged = |hours| format!("{} found\n", SystemClock.now().minus(Duration::from_hours(hours)));
    add_log(&cluster, "web", &[500, 230, 1].map(aged).concat()).await;
    add_log(&cluster, "mail", &aged(2)).await;
    add_log(&cluster, "old", &aged(3)).await;
    cluster.wait_until_indexed().await.unwrap();
    let id = detach(&cluster, &["found | count"]).await;
    assert_eq!(result(&cluster, &[&id]).await, (0, "5\n".into()));

    std::fs::remove_file(scratch.path().join("mail/a.log")).unwrap();
    cluster.run(&["source", "dismiss", "mail", "a.log"]).await.unwrap();
    assert_eq!(result(&cluster, &[&id]).await, (0, "4\n".into()));
    cluster.client(0).delete("sources/old").await.unwrap();
    assert_eq!(result(&cluster, &[&id]).await, (0, "3\n".into()));

    cluster.run(&["source", "set", "web", "--retention=10d", "--yes"]).await.unwrap();
    let has_expired = async || Ok((cluster.client(0).search("found").await?.lines.len() == 2).then_some(()));
    wait_for("the oldest line to expire", PATIENCE, has_expired).await.unwrap();
    // The second line expires in ten hours, while the answer is still kept.
    assert_eq!(result(&cluster, &[&id]).await, (3, "1\n".into()));
    let recent = detach(&cluster, &["found | count", "--since=8d"]).await;
    assert_eq!(result(&cluster, &[&recent]).await, (0, "1\n".into()));

    // That gap is no other source's, and is a subsearch's too.
    let elsewhere = detach(&cluster, &["@source=mail found"]).await;
    assert_eq!(result(&cluster, &[&elsewhere]).await, (1, String::new()));
    let outer = detach(&cluster, &["@source=mail a in (search found | fields a)"]).await;
    let ran = cluster.try_run(&["query", "result", &outer]).await.unwrap();
    assert!(String::from_utf8(ran.stderr).unwrap().contains("in a subsearch: past the source's retention"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dismissal_holds_for_stored_answers_though_its_node_dies_as_the_line_goes() {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let (index, s3_endpoint) = ("s3://index/spoor".into(), Some(store.endpoint()));
    let cluster = Cluster::start(Setup { index, s3_endpoint, ..setup(scratch.path()) }, 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z found\n").await;
    add_log(&cluster, "mail", "2026-03-02T00:00:00Z found\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let mut ids = Vec::new();
    for _ in 0..20 {
        ids.push(detach(&cluster, &["found | count"]).await);
    }
    for id in &ids {
        assert_eq!(result(&cluster, &[id]).await, (0, "2\n".into()));
    }

    // Slow commits leave the node no time to tell each job.
    store.admin().set_faults(&Faults { latency: Latency::FixedMs(200), ..Faults::default() }).await.unwrap();
    std::fs::remove_file(scratch.path().join("mail/a.log")).unwrap();
    let kill = async {
        let is_gone = async || Ok((cluster.client(0).search("found").await?.lines.len() == 1).then_some(()));
        wait_for("the line to go", PATIENCE, is_gone).await.unwrap();
        cluster.nodes[0].process.signal_family(Signal::SIGKILL);
    };
    let _ = tokio::join!(cluster.try_run(&["source", "dismiss", "mail", "a.log"]), kill);
    store.admin().set_faults(&Faults::default()).await.unwrap();

    let cluster = Cluster::start(cluster.setup.clone(), 1).await.unwrap();
    for id in &ids {
        assert_eq!(result(&cluster, &[id]).await, (0, "1\n".into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_is_its_owners_is_audited_and_has_limits() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z found\n").await;
    add_log(&cluster, "payroll", "2026-03-02T00:00:00Z found\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let as_admin = async |args: &[&str]| cluster.run(&[args, &["--token", &admin]].concat()).await.unwrap();
    let wes = create_token(&cluster, &["wes", "--source=web", "--token", &admin]).await;
    let own = detach(&cluster, &["found | count", "--token", &wes]).await;
    let other = detach(&cluster, &["found | count", "--token", &admin]).await;
    assert_eq!(result(&cluster, &[&own, "--token", &wes]).await, (0, "1\n".into()));
    assert!(result(&cluster, &[&other, "--token", &wes]).await.1.contains("no job named"));
    assert!(cluster.run(&["query", "cancel", &other, "--token", &wes]).await.is_err());
    let listed = cluster.run(&["query", "jobs", "--token", &wes]).await.unwrap();
    assert!(listed.contains(&own) && !listed.contains(&other), "{listed}");

    as_admin(&["token", "revoke", "wes"]).await;
    let wes = create_token(&cluster, &["wes", "--source=payroll", "--token", &admin]).await;
    assert!(result(&cluster, &[&own, "--token", &wes]).await.1.contains("no job named"));
    assert!(!cluster.run(&["query", "jobs", "--token", &wes]).await.unwrap().contains("found"));
    as_admin(&["query", "cancel", &own]).await;
    assert!(result(&cluster, &[&own, "--token", &admin]).await.1.contains("no job named"));
    as_admin(&["status", "--wait"]).await;
    let actions = format!("\"{own}\" | stats values(action) as a | eval a = mvjoin(a, \" \")");
    assert_eq!(
        as_admin(&["search", "--source=_audit", &actions]).await,
        "done job.remove job.result search\n"
    );

    let add =
        async |body: Value| request(cluster.client(0).url(), Some(&wes), "POST /api/v1/jobs", body).await.0;
    assert_eq!(add(json!({ "query": "a | nothing" })).await, 400);
    assert_eq!(add(json!({ "query": "a".repeat(20_000) })).await, 400);
    assert_eq!(add(json!({ "query": "a", "sources": ["web"] })).await, 404);
    assert_eq!(add(json!({ "query": "NOT a | count by b", "max_scan_bytes": 1 })).await, 422);
    let mut statuses = futures::future::join_all((0..22).map(|_| add(json!({ "query": "found" })))).await;
    statuses.sort();
    assert_eq!(statuses, [&[200; 20][..], &[409; 2]].concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_leaves_with_its_source_though_another_takes_the_name() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z found first\n").await;
    add_log(&cluster, "web-eu", "2026-03-02T00:00:00Z found abroad\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let (named, fitting) = (
        detach(&cluster, &["found", "--source=web"]).await,
        detach(&cluster, &["found", "--source=web*"]).await,
    );
    assert!(result(&cluster, &[&named]).await.1.contains("first"));
    assert!(result(&cluster, &[&fitting]).await.1.contains("first"));

    cluster.client(0).delete("sources/web").await.unwrap();
    let empty = scratch.path().join("empty");
    std::fs::create_dir(&empty).unwrap();
    cluster.add_source("web", empty.to_str().unwrap()).await.unwrap();
    assert!(!result(&cluster, &[&named]).await.1.contains("first"));
    assert_eq!(result(&cluster, &[&fitting]).await.1, "2026-03-02T00:00:00Z found abroad\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_brings_back_saved_searches_and_no_job() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name).display().to_string();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z found\n").await;
    cluster.wait_until_indexed().await.unwrap();
    cluster.run(&["saved", "add", "daily", "found"]).await.unwrap();
    let blobs = |area| files_in(Path::new(&path(area)).join("blobs"));
    let id = detach(&cluster, &["found"]).await;
    assert_eq!(result(&cluster, &[&id]).await.0, 0);
    let is_answer =
        |blob: &Vec<u8>| zstd::decode_all(&blob[..]).is_ok_and(|it| it.starts_with(b"{\"type\":"));
    assert!(blobs("index").iter().any(is_answer));
    for (backup, segments) in [("lean", "--segments=copies"), ("full", "--segments=all")] {
        cluster.run(&["backup", &path(backup), segments]).await.unwrap();
        assert!(!blobs(backup).iter().any(is_answer), "{segments}");
    }

    cluster.run(&["restore", &path("full"), "--index", &path("restored")]).await.unwrap();
    drop(cluster);
    let cluster =
        Cluster::start(Setup { index: path("restored"), ..setup(scratch.path()) }, 1).await.unwrap();
    assert!(result(&cluster, &[&id]).await.1.contains("no job named"));
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(cluster.run(&["saved", "run", "daily"]).await.unwrap(), "2026-03-01T00:00:00Z found\n");
}

/// The bytes of each, at any depth.
fn files_in(folder: PathBuf) -> Vec<Vec<u8>> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files_in(it) } else { Vec::from_iter(std::fs::read(it)) }).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_that_must_run_again_do_not_take_each_others_memory() {
    let scratch = tempfile::tempdir().unwrap();
    let node_args = vec!["--cores=2".into(), "--search-memory=96MB".into()];
    let cluster = Cluster::start(Setup { node_args, ..setup(scratch.path()) }, 1).await.unwrap();
    add_log(&cluster, "web", &String::from_iter((0..60_000).map(|n| format!("{{\"url\":\"/{n:0200}\"}}\n"))))
        .await;
    cluster.wait_until_indexed().await.unwrap();
    let mut ids = Vec::new();
    for _ in 0..8 {
        ids.push(detach(&cluster, &["* | count by url | where count > 1"]).await);
        assert_eq!(result(&cluster, &[ids.last().unwrap()]).await.0, 1);
    }
    cluster.run(&["source", "set", "web", "--exclude", "*.bak"]).await.unwrap();
    for id in &ids {
        let (code, said) = result(&cluster, &[id]).await;
        assert_eq!(code, 1, "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_gives_up_the_lines_that_pass_to_a_source_within_its_own() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let inner = scratch.path().join("all/pci");
    add_log(&cluster, "all", "2026-03-01T00:00:00Z found login\n").await;
    std::fs::create_dir(&inner).unwrap();
    std::fs::write(inner.join("a.log"), "2026-03-01T00:00:00Z found card\n").unwrap();
    cluster.wait_until_indexed().await.unwrap();
    cluster.run(&["source", "set", "all", "--exclude", "pci/**"]).await.unwrap();
    let id = detach(&cluster, &["found", "--source=all"]).await;
    assert!(result(&cluster, &[&id]).await.1.contains("card"));
    cluster.add_source("pci", inner.to_str().unwrap()).await.unwrap();
    let lacks_it = async || Ok(Some(result(&cluster, &[&id]).await.1).filter(|it| !it.contains("card")));
    assert!(wait_for("the new answer", PATIENCE, lacks_it).await.unwrap().contains("login"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_job_loses_the_lines_that_have_moved_while_others_have_yet_to() {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let (index, s3_endpoint) = ("s3://index/spoor".into(), Some(store.endpoint()));
    let cluster = Cluster::start(Setup { index, s3_endpoint, ..setup(scratch.path()) }, 1).await.unwrap();
    let logs = harness::bucket(&store.endpoint(), "logs").unwrap();
    for (key, word) in [("all/a.log", "login"), ("all/pci/a.log", "card"), ("all/pci/stuck.log", "other")] {
        logs.put(&key.into(), format!("2026-03-01T00:00:00Z found {word}\n").into()).await.unwrap();
    }
    cluster.add_source("all", "s3://logs/all").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    cluster.run(&["source", "set", "all", "--exclude", "pci/**"]).await.unwrap();
    let admin = format!("--token={}", create_token(&cluster, &["ada", "--role=admin"]).await);
    let limited = format!("--token={}", create_token(&cluster, &["desk", "--source=all", &admin]).await);
    let id = detach(&cluster, &["card OR login", &limited]).await;
    assert!(result(&cluster, &[&id, &limited]).await.1.contains("card"));

    let stuck = Faults { error_rate: 1.0, only: Some("logs/all/pci/stuck".into()), ..Faults::default() };
    store.admin().set_faults(&stuck).await.unwrap();
    cluster.run(&["source", "add", "pci", "s3://logs/all/pci", &admin]).await.unwrap();
    let has_moved = async || {
        let found = cluster.try_run(&["search", "card", "--source=pci", &admin]).await?;
        Ok((!found.stdout.is_empty()).then_some(()))
    };
    wait_for("the first file", PATIENCE, has_moved).await.unwrap();
    assert_eq!(result(&cluster, &[&id, &limited]).await.1, "2026-03-01T00:00:00Z found login\n");
}

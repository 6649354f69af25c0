//! The rolling upgrade of docs/upgrading.md, step by step and under load.
//!
//! The next release is this program with one byte changed: the latest format that it knows.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use spoor_lab::harness::{Cluster, Node, Process, Setup, wait_for};

use crate::{add_rules, setup};

const PATIENCE: Duration = Duration::from_secs(180);

/// As a package manager does, by renaming.
fn install(program: &[u8], path: &Path) {
    let draft = path.with_extension("new");
    std::fs::write(&draft, program).unwrap();
    std::fs::set_permissions(&draft, PermissionsExt::from_mode(0o755)).unwrap();
    std::fs::rename(draft, path).unwrap();
}

fn next_release(mut program: Vec<u8>, format: u16) -> Vec<u8> {
    let [old, new] = [format, format + 1].map(|it| format!("spoor cluster format {it:04}").into_bytes());
    let at = program.windows(old.len()).position(|it| it == old).unwrap();
    program[at..][..new.len()].copy_from_slice(&new);
    program
}

async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    wait_for(what, PATIENCE, || async { Ok(holds().await.then_some(())) }).await.unwrap();
}

/// At its old address, with whatever is installed now.
async fn restart(node: &mut Node, setup: &Setup) {
    node.process.terminate().await.unwrap();
    let (address, mut command) = (node.client.url().trim_start_matches("http://"), setup.command());
    command.args(["node", "--index", &setup.index, "--listen", address]).args(&setup.node_args);
    let log = setup.logs.join(format!("after-{}.log", node.process.id()));
    node.process = Process::spawn(&mut command, &log).unwrap();
    until("a restarted node to be ready", async || node.client.is_ready().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_upgraded_one_by_one_with_no_failed_hunt_and_an_old_one_is_refused_afterwards() {
    let (scratch, format) = (tempfile::tempdir().unwrap(), spoor_catalog::latest_format());
    let (of_old, installed) = (setup(scratch.path()), scratch.path().join("spoor"));
    let old = std::fs::read(&of_old.spoor).unwrap();
    let new = next_release(old.clone(), format);
    install(&old, &installed);
    // Another test's child may hold the new file open for a moment, and it cannot be run until then.
    let setup = Setup { spoor: installed.clone(), ..of_old.clone() };
    until("the program to run", async || setup.command().arg("--version").output().is_ok()).await;
    let nodes = futures::future::try_join_all((0..3).map(|_| Node::start_restartable(&setup))).await.unwrap();
    let mut cluster = Cluster { setup: setup.clone(), nodes };
    cluster.wait_until_joined().await.unwrap();
    let logs = scratch.path().join("app");
    std::fs::create_dir(&logs).unwrap();
    add_rules(&cluster, "id: evil\nquery: evil\n").await;
    cluster.add_source("app", logs.to_str().unwrap()).await.unwrap();

    let (landed, found, hunts) = (AtomicUsize::new(0), AtomicUsize::new(0), AtomicUsize::new(0));
    let line = |number| format!("2026-03-01T10:00:00Z evil number{number}");
    let land = async {
        for number in 0.. {
            std::fs::write(scratch.path().join("draft"), line(number) + "\n").unwrap();
            std::fs::rename(scratch.path().join("draft"), logs.join(format!("file{number}x.log"))).unwrap();
            landed.store(number + 1, SeqCst);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    // A load balancer that never tries again, so that no failure is hidden.
    let targets =
        Vec::from_iter(cluster.nodes.iter().map(|node| (node.client.clone(), AtomicBool::new(true))));
    let checks = join_all(targets.iter().map(async |(client, is_ready)| {
        for _ in 0usize.. {
            is_ready.store(client.is_ready().await, SeqCst);
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }));
    let hunt = async |query: &str| {
        for (client, is_ready) in targets.iter().cycle() {
            tokio::time::sleep(Duration::from_millis(40)).await;
            if !is_ready.load(SeqCst) {
                continue;
            }
            let (before, request) = (found.load(SeqCst), &json!({ "query": query, "limit": 100_000 }));
            let lines = client.search_with(request).await.unwrap().complete_lines().unwrap().len();
            assert!(lines >= before, "{query} finds {lines} lines after {before}");
            found.fetch_max(lines, SeqCst);
            hunts.fetch_add(1, SeqCst);
        }
    };
    let go_on = async || {
        let (lines, asked) = (landed.load(SeqCst), hunts.load(SeqCst));
        until("new lines to be found", async || {
            found.load(SeqCst) > lines && hunts.load(SeqCst) > asked + 50
        })
        .await;
    };

    let upgrade = async {
        go_on().await;
        let forgotten = Node::start(&of_old).await.unwrap();
        let signal = |it| kill_process(Pid::from_raw(forgotten.process.id().as_raw()).unwrap(), it).unwrap();
        // The first goes forward, back and forward again.
        for (at, program) in [(0, &new), (0, &old), (0, &new), (1, &new), (2, &new)] {
            install(program, &installed);
            go_on().await;
            restart(&mut cluster.nodes[at], &setup).await;
            assert_eq!(cluster.client(at).status().await.unwrap()["format"], format);
        }
        let address = forgotten.client.url().trim_start_matches("http://");
        let told = format!("up to format {format}: {address}\n");
        until("status to name the old node", async || {
            cluster.run(&["status"]).await.unwrap().contains(&told)
        })
        .await;

        signal(Signal::STOP);
        until("the new format", async || cluster.client(0).status().await.unwrap()["format"] == format + 1)
            .await;
        assert!(!cluster.run(&["status"]).await.unwrap().contains("upgrade"));
        signal(Signal::CONT);
        until("the old node to stop", async || !forgotten.process.is_running()).await;
        let refusal = format!("a later release has upgraded the index to format {}", format + 1);
        assert!(forgotten.process.log_tail().contains(&refusal), "{}", forgotten.process.log_tail());
        let restarted = format!("{:#}", Node::start(&of_old).await.err().unwrap());
        assert!(restarted.contains(&refusal), "{restarted}");
        go_on().await;
    };
    tokio::select! {
        () = upgrade => {}
        _ = checks => unreachable!(),
        () = land => unreachable!(),
        // The last is a scan, which needs workers.
        _ = join_all(["evil", "evil", "NOT fine"].map(&hunt)) => unreachable!(),
    }

    cluster.wait_until_indexed().await.unwrap();
    let alerts = cluster.client(0).get("alerts").await.unwrap();
    let alerted = BTreeSet::from_iter(alerts.iter().map(|alert| alert["raw"].as_str().unwrap().to_owned()));
    let landed = landed.load(SeqCst);
    assert_eq!((alerts.len(), alerted), (landed, (0..landed).map(line).collect()));
    assert_eq!(cluster.client(1).search("evil | count").await.unwrap().count().unwrap(), landed as u64);
    println!("{} hunts, {landed} files", hunts.load(SeqCst));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_workers_are_of_its_own_release_whatever_is_installed() {
    let scratch = tempfile::tempdir().unwrap();
    let setup = Setup { spoor: scratch.path().join("spoor"), ..setup(scratch.path()) };
    install(&std::fs::read(env!("CARGO_BIN_EXE_spoor")).unwrap(), &setup.spoor);
    until("the program to run", async || setup.command().arg("--version").output().is_ok()).await;
    let cluster = Cluster::start(setup, 1).await.unwrap();
    crate::add_log(&cluster, "app", "one\ntwo\n").await;
    cluster.wait_until_indexed().await.unwrap();
    install(b"#!/bin/sh\nexit 1\n", &cluster.setup.spoor);
    let scan = cluster
        .client(0)
        .search_with(&json!({ "query": "NOT one", "tuning": { "workers": 2 } }))
        .await
        .unwrap();
    assert_eq!(scan.complete_lines().unwrap().len(), 1);
    // One whose slice a hedge has done may still be starting.
    let are_all_named = async || {
        let (family, name) =
            (cluster.nodes[0].process.family(), |pid| std::fs::read_to_string(format!("/proc/{pid}/comm")));
        family.len() > 1 && family[1..].iter().all(|worker| name(worker).is_ok_and(|it| it == "spoor\n"))
    };
    until("the workers to have the program's name", are_all_named).await;
}

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use spoor_lab::harness::{Client, Cluster};

use crate::{add_log, http, setup};

#[tokio::test]
async fn a_search_under_way_outlasts_sigterm() {
    const LINES: usize = 200_000;
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    add_log(
        &cluster,
        "app",
        &"2026-03-01T00:00:00Z a line that is long enough to fill every buffer\n".repeat(LINES),
    )
    .await;
    cluster.wait_until_indexed().await.unwrap();

    let search = http().build().unwrap().post(format!("{}/api/v1/search", cluster.client(0).url()));
    let unread = search.json(&json!({ "query": "line" })).send().await.unwrap();
    let (stopped, answer) = tokio::join!(biased; cluster.nodes[0].process.terminate(), unread.text());
    stopped.unwrap();
    let answer = answer.unwrap();
    assert_eq!(answer.matches(r#""type":"line""#).count(), LINES);
    assert!(answer.lines().last().unwrap().contains(r#""status":"complete""#));
    assert_eq!(cluster.client(1).search("line | count").await.unwrap().count().unwrap(), LINES as u64);
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_answers_until_its_balancer_has_seen_that() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    add_log(&cluster, "app", "2026-03-01T00:00:00Z hello\n").await;
    cluster.wait_until_indexed().await.unwrap();

    let (node, mut checks) = (&cluster.nodes[0], tokio::time::interval(std::time::Duration::from_secs(3)));
    for _ in 0..2 {
        checks.tick().await;
        assert!(node.client.is_ready().await);
    }
    let balance = async {
        for _ in 0..2 {
            checks.tick().await;
            assert_eq!(node.client.search("hello").await.unwrap().complete_lines().unwrap().len(), 1);
            let check =
                http().build().unwrap().get(format!("{}/readyz", node.client.url())).send().await.unwrap();
            assert!(check.status() == 503 && check.headers()["connection"] == "close");
        }
    };
    tokio::join!(biased; node.process.terminate(), balance).0.unwrap();
}

#[tokio::test]
async fn up_adds_its_logs_once_and_stops_its_nodes() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("a.log"), "hello 10.1.2.3\n").unwrap();
    for signal in [Signal::TERM, Signal::INT] {
        // The index lands inside the logs, as it does for someone who runs this in their log folder.
        let mut command = setup(scratch.path()).command();
        let temporary = tempfile::tempdir().unwrap();
        command.env("TMPDIR", temporary.path()).current_dir(scratch.path()).args([
            "up",
            ".",
            "--nodes=2",
            "--listen=127.0.0.1:0",
            "--",
            "--cores=2",
        ]);
        let mut up = command.stdout(Stdio::piped()).spawn().unwrap();
        let ready = BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let client = Client::new(ready.replace("listening on ", ""));
        let outcome =
            async { anyhow::Ok((client.get("status?wait=true").await?, client.search("10.1.2.3").await?)) }
                .await;
        kill_process(Pid::from_child(&up), signal).unwrap();
        assert!(up.wait().unwrap().success());

        assert_eq!(std::fs::read_dir(temporary.path()).unwrap().count(), 0);

        let (status, hunt) = outcome.unwrap();
        assert_eq!((&status[0]["files_indexed"], hunt.complete_lines().unwrap().len()), (&json!(1), 1));
        for node in status[0]["nodes"].as_array().unwrap() {
            assert!(std::net::TcpStream::connect(node["address"].as_str().unwrap()).is_err());
        }
    }
}

#[tokio::test]
async fn an_export_is_imported_into_a_new_directory() {
    let scratch = tempfile::tempdir().unwrap();
    let command = |args: &str| {
        let mut command = setup(scratch.path()).command();
        command.current_dir(scratch.path()).args(args.split(' '));
        command
    };
    let mut node = command("node --stop-with-stdin --index old --listen 127.0.0.1:0 --cores 1");
    let mut node = node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(node.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(node.wait().unwrap().success());

    for args in ["catalog export --index old catalog.bin", "catalog import --index new/index catalog.bin"] {
        assert!(command(args).status().unwrap().success(), "{args}");
    }
    assert!(scratch.path().join("new/index/catalog/head").exists());
}

#[tokio::test]
async fn a_preview_warns_of_dates_that_read_both_ways() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let logs = tempfile::tempdir().unwrap();
    std::fs::write(logs.path().join("a.csv"), "time,user\n01/02/2026 10:00,ann\n").unwrap();
    let mut command = setup(scratch.path()).command();
    command.args(["source", "preview", "--server", cluster.client(0).url()]).arg(logs.path());
    let shown = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(shown.lines().any(|line| line.starts_with("  ! ") && line.contains("order")), "{shown}");
}

#[tokio::test]
async fn up_goes_on_serving_an_index_that_has_tokens() {
    let scratch = tempfile::tempdir().unwrap();
    let logs = tempfile::tempdir().unwrap();
    for expected in [200, 401] {
        let mut command = setup(scratch.path()).command();
        command.current_dir(scratch.path()).arg("up").arg(logs.path());
        command.args(["--nodes=1", "--listen=127.0.0.1:0", "--", "--cores=1"]);
        let mut up = command.stdout(Stdio::piped()).spawn().unwrap();
        let ready = BufReader::new(up.stdout.take().unwrap()).lines().next().expect("it has exited").unwrap();
        let grant = serde_json::json!({ "name": "ada", "role": "admin" });
        let (status, _) =
            crate::request(&ready.replace("listening on ", ""), None, "POST /api/v1/tokens", grant).await;
        kill_process(Pid::from_child(&up), Signal::TERM).unwrap();
        assert!(up.wait().unwrap().success());
        assert_eq!(status, expected);
    }
}

//! Other people's clients can use a node: one generated from its description, and the official one of MCP.

use std::path::Path;

use serde_json::json;
use spoor_lab::harness::Cluster;

use crate::python;

/// Gives an administrator's token, and one that reads `web` but not `payroll`. The scripts know these lines.
async fn node_and_tokens(scratch: &Path) -> (Cluster, [String; 2]) {
    std::fs::create_dir(scratch.join("logs")).unwrap();
    std::fs::create_dir(scratch.join("payroll")).unwrap();
    let cluster = python::node_on_logs(scratch, "web").await;
    let path = |name: &str| scratch.join(name).display().to_string();
    std::fs::write(path("rule.yml"), "id: first\nquery: n<3\n").unwrap();
    cluster.run(&["rule", "add", &path("rule.yml")]).await.unwrap();
    let line = |n: usize| {
        let (time, note) = (
            format!("2026-03-01T10:{:02}:{:02}Z", n / 60, n % 60),
            "é".repeat(if n == 7 { 9000 } else { 9 }),
        );
        format!(
            "{}\n",
            json!({ "time": time, "n": n, "ip": "10.1.2.3", "user": (["ann", "bob"][n % 2]), "note": note })
        )
    };
    std::fs::write(path("draft"), String::from_iter((0..300).map(line))).unwrap();
    std::fs::rename(path("draft"), path("logs/a.json")).unwrap();
    std::fs::write(path("payroll/a.json"), line(0)).unwrap();
    cluster.add_source("payroll", &path("payroll")).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let admin = cluster.run(&["token", "create", "ada", "--role=admin"]).await.unwrap().trim().to_owned();
    let limited = cluster.run(&["token", "create", "bot", "--source=web", "--token", &admin]).await.unwrap();
    (cluster, [admin, limited.trim().to_owned()])
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_PYTHON, with openapi-python-client"]
async fn a_client_generated_from_the_description_works() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, [admin, _]) = node_and_tokens(scratch.path()).await;
    python::run("generated_client.py", [cluster.client(0).url(), &admin, scratch.path().to_str().unwrap()])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_PYTHON, with mcp"]
async fn the_official_mcp_client_hunts_with_its_tokens_rights_and_is_audited() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, [admin, limited]) = node_and_tokens(scratch.path()).await;
    python::run("mcp_client.py", [cluster.client(0).url(), &limited, env!("CARGO_BIN_EXE_spoor")]).await;
    cluster.run(&["status", "--wait", "--token", &admin]).await.unwrap();
    let query = "user=bot | stats count by via, action | fields via, action";
    let audited =
        cluster.run(&["search", "--source=_audit", query, "--output=csv", "--token", &admin]).await.unwrap();
    assert_eq!(Vec::from_iter(audited.lines()), ["via,action", "mcp,alerts", "mcp,search", "mcp,sweep"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_document_is_whole_or_refused() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::create_dir(scratch.path().join("logs")).unwrap();
    // JSON doubles each quote.
    let line = format!("2026-03-01T00:00:00Z found {}\n", "\"".repeat(50_000));
    std::fs::write(scratch.path().join("logs/a.log"), line.repeat(700)).unwrap();
    let cluster = python::node_on_logs(scratch.path(), "web").await;
    let failing = format!("* | eval a = @raw{} | fields a", ", a = concat(a, a)".repeat(40));
    for (query, reason) in [("found", "one document holds 64 MiB"), (&failing, "too much of one line")] {
        let request = json!({ "query": query });
        let refusal = cluster.client(0).post("search.json", &request).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }
}

//! A language model is told all that the command line is. `real_tools/programs.rs` tries the official client.

use serde_json::{Value, json};
use spoor_lab::harness::Cluster;

use crate::access::create_token;
use crate::{add_log, add_rules, http, setup};

pub fn tool_call(server: &str, tool: &str, arguments: Value) -> reqwest::RequestBuilder {
    let params = json!({ "name": tool, "arguments": arguments });
    (http().tls_certs_only([]).build().unwrap().post(format!("{server}/mcp")))
        .header("accept", "application/json, text/event-stream")
        .json(&json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params }))
}

async fn call(cluster: &Cluster, tool: &str, arguments: Value) -> Value {
    let reply = tool_call(cluster.client(0).url(), tool, arguments).send().await.unwrap();
    let mut reply: Value = reply.json().await.unwrap();
    assert!(reply["result"]["structuredContent"].is_object(), "{reply}");
    reply["result"]["structuredContent"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn gaps_warnings_and_hints_are_those_of_a_search() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "{\"time\": \"2026-03-01T00:00:00Z\", \"username\": \"ann\"}\n").await;
    add_log(&cluster, "undated", "no time here\n").await;
    let broken = scratch.path().join("broken");
    std::fs::create_dir(&broken).unwrap();
    std::fs::write(broken.join("a.gz"), [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3, 0xff, 0xff, 0xff, 0xff])
        .unwrap();
    cluster.add_source("broken", broken.to_str().unwrap()).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    for (source, query, told) in [
        ("web", "usrname=ann", "hints"),
        ("web", "username in (search ann | fields usrname)", "warnings"),
        ("undated", "here", "warnings"),
        ("broken", "ann", "uncovered"),
    ] {
        let request = json!({ "query": query, "sources": [source] });
        let document = cluster.client(0).post("search.json", &request).await.unwrap();
        let summary = serde_json::from_slice::<Value>(&document).unwrap()["summary"].take();
        assert!(summary[told].as_array().is_some_and(|it| !it.is_empty()), "{summary}");
        let answer = call(&cluster, "hunt", request).await;
        assert_eq!(answer["status"], summary["status"]);
        let list = |of: &Value, name: &str| of[name].as_array().cloned().unwrap_or_default();
        assert_eq!(list(&answer, "uncovered"), list(&summary, "uncovered"));
        for remark in [list(&summary, "hints"), list(&summary, "warnings")].concat() {
            let is_it = |note: &Value| note.as_str().unwrap().ends_with(remark.as_str().unwrap());
            assert!(list(&answer, "notes").iter().any(is_it), "{remark} is not in {answer}");
        }
    }
    assert_eq!(call(&cluster, "sweep", json!({ "indicators": ["10.1.2.3"] })).await["status"], "partial");
    assert_eq!(call(&cluster, "fields", json!({ "source": "broken" })).await["status"], "partial");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_lines_are_paged_with_the_usual_limit() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", &format!("2026-03-01T00:00:00Z found {}\n", "x ".repeat(1000)).repeat(50)).await;
    cluster.wait_until_indexed().await.unwrap();
    let (mut records, mut cursor) = (Vec::new(), Value::Null);
    loop {
        let mut page =
            call(&cluster, "hunt", json!({ "query": "found", "from": "9000d", "cursor": cursor })).await;
        records.extend(page["results"].as_array().unwrap().iter().map(|it| it["record"].as_u64().unwrap()));
        cursor = page["cursor"].take();
        if cursor.is_null() {
            break assert_eq!(page["status"], "complete");
        }
    }
    assert_eq!(records, Vec::from_iter((1..=50).rev()));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_origin_and_an_unknown_tool_are_refused_as_the_protocol_asks() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let (token, server) = (create_token(&cluster, &["ada", "--role=admin"]).await, cluster.client(0).url());
    for (origin, status) in [("https://elsewhere.example", 403), (server, 200)] {
        let call = tool_call(server, "sources", json!({})).bearer_auth(&token).header("origin", origin);
        assert_eq!(call.send().await.unwrap().status(), status);
    }
    let reply = tool_call(server, "nothing", json!({})).bearer_auth(&token).send().await.unwrap();
    assert_eq!(reply.json::<Value>().await.unwrap()["error"]["code"], -32602);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_alerts_of_an_unknown_rule_are_no_all_clear() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_rules(&cluster, "id: r1\ntitle: Root logged in\nquery: user=root\n").await;
    let by_title = call(&cluster, "alerts", json!({ "rule": "Root logged in" })).await;
    assert!(by_title["notes"].to_string().contains("no saved rule has that ID"), "{by_title}");
    let rules = call(&cluster, "rules", json!({ "text": "root logged" })).await;
    assert_eq!((&rules["rules"][0]["id"], &rules["rules"][0]["can_fire"]), (&json!("r1"), &json!(false)));
    assert_eq!(call(&cluster, "alerts", json!({ "rule": "r1" })).await["notes"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_silence_of_a_rule_that_only_feeds_a_correlation_is_no_all_clear() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z hello\n").await;
    let many =
        "id: many\ncorrelation: {type: event_count, rules: [read], timespan: 10m, condition: {gte: 50}}\n";
    add_rules(&cluster, &format!("id: read\nquery: mimikatz\n---\n{many}")).await;
    for (rule, alerts) in [("read", false), ("many", true)] {
        assert_eq!(call(&cluster, "rules", json!({ "text": rule })).await["rules"][0]["can_fire"], alerts);
        assert_eq!(call(&cluster, "alerts", json!({ "rule": rule })).await["notes"] == json!([]), alerts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_model_a_job_and_a_saved_search_can_use_a_stored_list() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z from 203.0.113.9\n2026-03-01T00:00:01Z from 192.0.2.7\n")
        .await;
    cluster.wait_until_indexed().await.unwrap();
    let feed = scratch.path().join("feed.txt");
    std::fs::write(&feed, "203.0.113.9\n").unwrap();
    cluster.run(&["list", "add", "feed", feed.to_str().unwrap()]).await.unwrap();
    assert_eq!(call(&cluster, "lists", json!({})).await["lists"][0]["name"], "feed");
    let query = "list(feed) | count";
    assert_eq!(call(&cluster, "hunt", json!({ "query": query })).await["results"], json!([{ "count": 1 }]));
    let job = cluster.run(&["search", query, "--detach"]).await.unwrap();
    assert_eq!(cluster.run(&["query", "result", job.trim()]).await.unwrap(), "1\n");
    cluster.run(&["saved", "add", "seen", query]).await.unwrap();
    assert_eq!(cluster.run(&["saved", "run", "seen"]).await.unwrap(), "1\n");

    let misspelt = tool_call(cluster.client(0).url(), "hunt", json!({ "query": "list(fed)" }));
    assert_eq!(misspelt.send().await.unwrap().json::<Value>().await.unwrap()["result"]["isError"], true);
    assert!(cluster.run(&["search", "list(fed)", "--detach"]).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_answered_message_by_message() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let post = async |batch: Value| {
        tool_call(cluster.client(0).url(), "", Value::Null).json(&batch).send().await.unwrap()
    };
    let notice = json!({ "jsonrpc": "2.0", "method": "notifications/initialized" });
    let sources =
        json!({ "jsonrpc": "2.0", "id": "b", "method": "tools/call", "params": { "name": "sources" } });
    let batch = json!([{ "jsonrpc": "2.0", "id": 1, "method": "ping" }, notice, sources, { "id": 3 }]);
    let replies: Vec<Value> = post(batch).await.json().await.unwrap();
    let outcomes = Vec::from_iter(replies.iter().map(|it| json!([it["id"], it["result"].is_object()])));
    assert_eq!(outcomes, [json!([1, true]), json!(["b", true]), json!([3, false])]);
    for (batch, status) in [(json!([notice]), 202), (json!([]), 400), (json!(vec![sources; 65]), 400)] {
        assert_eq!(post(batch).await.status(), status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn on_standard_input_no_batches_are_promised_and_a_new_session_is_used_at_once() {
    use std::process::Stdio;

    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let (token, server) = (create_token(&cluster, &["ada", "--role=admin"]).await, cluster.client(0).url());
    let mut command = tokio::process::Command::from(cluster.setup.command());
    command.args(["mcp", "--server", server]).env("XDG_STATE_HOME", scratch.path()).kill_on_drop(true);
    let mut mcp = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut output) =
        (mcp.stdin.take().unwrap(), BufReader::new(mcp.stdout.take().unwrap()).lines());
    let mut ask = async |id: u8, method: &str, params: Value| {
        let message = json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params });
        input.write_all(format!("{message}\n").as_bytes()).await.unwrap();
        serde_json::from_str::<Value>(&output.next_line().await.unwrap().unwrap()).unwrap()["result"].take()
    };
    let client = json!({ "name": "test", "version": "1" });
    let hello = json!({ "protocolVersion": "2025-03-26", "capabilities": {}, "clientInfo": client });
    assert_eq!(ask(1, "initialize", hello).await["protocolVersion"], "2024-11-05");
    assert_eq!(ask(2, "tools/call", json!({ "name": "sources" })).await["isError"], true);

    let sessions = scratch.path().join("spoor/sessions");
    std::fs::create_dir_all(&sessions).unwrap();
    std::fs::write(sessions.join(format!("{server}/").replace('/', "%2F")), token).unwrap();
    assert_eq!(ask(3, "tools/call", json!({ "name": "sources" })).await["isError"], false);
}

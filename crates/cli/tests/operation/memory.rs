//! Small requests that once took gigabytes of a node's memory.

use futures::future::join_all;
use serde_json::{Value, json};
use spoor_lab::harness::Cluster;
use tempfile::TempDir;

use crate::access::create_token;
use crate::{add_log, add_rules, request, setup};

const MIB: u64 = 1 << 20;

async fn start() -> (TempDir, Cluster) {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    (scratch, cluster)
}

async fn call(cluster: &Cluster, call: &str, body: Value) -> (u16, String) {
    request(cluster.client(0).url(), None, call, body).await
}

/// Of the node without its workers.
fn assert_peak_under(cluster: &Cluster, mib: u64) {
    let node = cluster.nodes[0].process.family()[0];
    let status = std::fs::read_to_string(format!("/proc/{node}/status")).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    let peak = (kib.unwrap().parse::<u64>().unwrap() << 10) / MIB;
    assert!(peak < mib, "it took {peak} MiB");
}

/// Takes 43 MiB once expanded.
fn swelling_rule(number: usize) -> String {
    let (value, condition) = ("z".repeat(90_000), vec!["s"; 500].join(" or "));
    format!("title: t{number}\ndetection:\n  s:\n    f: {value}\n  condition: {condition}\n")
}

#[tokio::test]
async fn an_authors_files_share_one_allowance() {
    let (_scratch, cluster) = start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let author = create_token(&cluster, &["mal", "--role=author", "--token", &admin]).await;
    let files = Vec::from_iter((0..50).map(|number| json!({ "text": swelling_rule(number) })));
    let (status, text) =
        request(cluster.client(0).url(), Some(&author), "POST /api/v1/rules", json!({ "files": files }))
            .await;
    assert!(status == 200 && text.contains("512 MiB together"), "{status} {text:.200}");
    assert_peak_under(&cluster, 1500);
}

#[tokio::test]
async fn a_long_file_name_is_not_repeated_for_each_document() {
    let (_scratch, cluster) = start().await;
    let file = json!({ "name": "n".repeat(100_000) + "/last.yml", "text": "a\n---\n".repeat(500) });
    let (_, text) = call(&cluster, "POST /api/v1/rules", json!({ "files": [file] })).await;
    assert_eq!(text.matches("/last.yml").count(), 500);
    assert!(text.len() < MIB as usize, "{}", text.len());
}

#[tokio::test]
async fn backtests_do_not_wait_with_their_rules_expanded() {
    let (_scratch, cluster) = start().await;
    add_log(&cluster, "web", "2026-03-01T00:00:00Z x\n").await;
    let drafts = Vec::from_iter((0..3).map(swelling_rule)).join("---\n");
    let body = json!({ "id": "small", "text": format!("{drafts}---\nid: small\nquery: x\n") });
    for (status, text) in
        join_all((0..16).map(|_| call(&cluster, "POST /api/v1/backtests", body.clone()))).await
    {
        assert_eq!(status, 200, "{text:.200}");
    }
    assert_peak_under(&cluster, 1200);
}

#[tokio::test]
async fn a_rules_tags_and_title_are_not_copied_for_each_match() {
    let (_scratch, cluster) = start().await;
    let title = "t".repeat(MIB as usize);
    let rule = format!("id: t\nquery: xx\ntitle: {title}\ntags: [{}]", vec!["tag"; 10_000].join(","));
    add_rules(&cluster, &rule).await;
    add_log(&cluster, "web", "").await;
    std::fs::write(cluster.setup.logs.join("web/b.log"), "xx\n".repeat(1000)).unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let (_, text) = call(&cluster, "GET /api/v1/alerts?limit=300", Value::Null).await;
    assert_eq!(text.lines().filter(|line| line.len() > title.len()).count(), 300);
    let test = json!({ "text": rule, "sample": "xx\n".repeat(1000) });
    let (_, text) = call(&cluster, "POST /api/v1/rule-tests", test).await;
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["count"], 1000);
    assert_peak_under(&cluster, 400);
}

#[tokio::test]
async fn large_surroundings_come_whole_and_in_order_without_being_held_at_once() {
    let (_scratch, cluster) = start().await;
    let values = vec!["0"; 5_000].join(",");
    let line = |at: u64| format!("{{\"time\":\"2026-03-01T00:00:{:02}Z\",\"v\":[{values}]}}\n", at * 7 % 60);
    add_log(&cluster, "web", &String::from_iter((0..2001).map(line))).await;
    cluster.wait_until_indexed().await.unwrap();
    let asked = json!({ "source": "web", "file": "a.log", "record": 1001, "before": 1000, "after": 1000, "fields": true });
    let (_, text) = call(&cluster, "POST /api/v1/context", asked).await;
    let mut events = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    for record in 1..=2001 {
        let event = events.next().unwrap();
        assert!(event["record"] == record && event["fields"]["v"][4_999] == 0, "{record}");
    }
    assert_eq!(events.next().unwrap()["status"], "complete");
    assert_peak_under(&cluster, 500);
}

#[tokio::test]
async fn an_unread_reading_of_a_list_counts_against_the_budget() {
    let (_scratch, cluster) = start().await;
    let list = String::from_iter((0..20_000).map(|at| format!("http://e{at}.com/{}\n", "a/".repeat(300))));
    let url = format!("{}/api/v1/sweep-lists", cluster.client(0).url());
    let client = crate::http().tls_certs_only([]).build().unwrap();
    let unread = client.post(url).json(&json!({ "list": list })).send().await.unwrap();
    let (_, metrics) = call(&cluster, "GET /metrics", Value::Null).await;
    let is_held = |line: &&str| !line.starts_with('#') && line.contains("node_query_memory_bytes");
    let held: f64 = metrics.lines().find(is_held).unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    assert!(held > (30 * MIB) as f64, "{held}");
    assert_eq!(unread.json::<Value>().await.unwrap()["indicators"].as_array().unwrap().len(), 20_000);
}

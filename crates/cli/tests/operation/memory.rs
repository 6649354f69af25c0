//! Small requests that once took gigabytes of a node's memory.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Setup, wait_for};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::access::create_token;
use crate::{add_log, add_rules, request, setup};

const MIB: u64 = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(120);

async fn start() -> (TempDir, Cluster) {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    (scratch, cluster)
}

async fn call(cluster: &Cluster, call: &str, body: Value) -> (u16, String) {
    request(cluster.client(0).url(), None, call, body).await
}

fn peak_mib(process: impl std::fmt::Display) -> u64 {
    peak_if_alive(process).unwrap()
}

fn peak_if_alive(process: impl std::fmt::Display) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    Some((kib?.parse::<u64>().unwrap() << 10) / MIB)
}

/// The most that the peaks of the node and its workers added up to. A worker that is ended takes its peak with it.
async fn with_peak_mib<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (T, u64) {
    let now = || {
        let family = cluster.nodes[0].process.family();
        // Until it has started its own program, a child shows the node's memory, which it only borrows.
        let command = |process| std::fs::read(format!("/proc/{process}/cmdline")).ok();
        let is_own = |&&process: &&_| process == family[0] || command(process) != command(family[0]);
        family.iter().filter(is_own).copied().filter_map(peak_if_alive).sum::<u64>()
    };
    let (mut work, mut peak) = (std::pin::pin!(work), 0);
    loop {
        let outcome = timeout(Duration::from_millis(5), &mut work).await;
        peak = peak.max(now());
        if let Ok(outcome) = outcome {
            return (outcome, peak);
        }
    }
}

/// Of the node without its workers.
fn assert_peak_under(cluster: &Cluster, mib: u64) {
    let peak = peak_mib(cluster.nodes[0].process.family()[0]);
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

async fn held_bytes(cluster: &Cluster) -> f64 {
    let (_, metrics) = call(cluster, "GET /metrics", Value::Null).await;
    let is_held = |line: &&str| !line.starts_with('#') && line.contains("node_query_memory_bytes");
    metrics.lines().find(is_held).unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn the_unread_outcomes_of_a_save_count_against_the_budget() {
    let (_scratch, cluster) = start().await;
    let file = json!({ "name": "n".repeat(200), "text": "a\n---\n".repeat(150_000) });
    let url = format!("{}/api/v1/rules", cluster.client(0).url());
    let client = crate::http().tls_certs_only([]).build().unwrap();
    let unread = client.post(url).json(&json!({ "files": [file] })).send().await.unwrap();
    let held = held_bytes(&cluster).await;
    assert!(held > (30 * MIB) as f64, "{held}");
    assert_eq!(unread.text().await.unwrap().lines().count(), 150_000);
}

#[tokio::test]
async fn an_unread_reading_of_a_list_counts_against_the_budget() {
    let (_scratch, cluster) = start().await;
    let list = String::from_iter((0..20_000).map(|at| format!("http://e{at}.com/{}\n", "a/".repeat(300))));
    let url = format!("{}/api/v1/sweep-lists", cluster.client(0).url());
    let client = crate::http().tls_certs_only([]).build().unwrap();
    let unread = client.post(url).json(&json!({ "list": list })).send().await.unwrap();
    let held = held_bytes(&cluster).await;
    assert!(held > (30 * MIB) as f64, "{held}");
    assert_eq!(unread.json::<Value>().await.unwrap()["indicators"].as_array().unwrap().len(), 20_000);
}

#[tokio::test]
async fn a_refusal_does_not_repeat_a_long_name() {
    let (_scratch, cluster) = start().await;
    let asked = json!({ "query": "x", "sources": ["s".repeat(MIB as usize)] });
    let (status, text) = call(&cluster, "POST /api/v1/explain", asked).await;
    assert!(status == 404 && text.len() < 20_000, "{status} {}", text.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn long_rule_tests_hold_up_no_other_principal_and_end_with_their_token() {
    let (_scratch, cluster) = start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let author = create_token(&cluster, &["mal", "--role=author", "--token", &admin]).await;
    let ask = async |token, call, body| request(cluster.client(0).url(), Some(token), call, body).await;
    let rules = Vec::from_iter((0..10_000).map(|at| format!("id: r{at}\nquery: x\n"))).join("---\n");
    // Hours of work.
    let long = json!({ "text": rules, "sample": "x\n".repeat(1_000_000) });
    let short = || json!({ "text": "id: a\nquery: x", "sample": "x" });
    let long_ones = join_all((0..2).map(|_| ask(&author, "POST /api/v1/rule-tests", long.clone())));
    let meanwhile = async {
        let before = cluster.usage().cpu_seconds;
        let is_busy = || async { Ok((cluster.usage().cpu_seconds > before + 2.0).then_some(())) };
        wait_for("the tests to run", PATIENCE, is_busy).await.unwrap();
        assert_eq!(ask(&admin, "POST /api/v1/rule-tests", short()).await.0, 200);
        assert_eq!(ask(&admin, "DELETE /api/v1/tokens/mal", Value::Null).await.0, 200);
    };
    let (ended, ()) = timeout(PATIENCE, async { tokio::join!(long_ones, meanwhile) }).await.unwrap();
    assert!(ended.iter().all(|(status, _)| *status == 401), "{ended:?}");
    // A token of the same name has the same turn.
    let again = create_token(&cluster, &["mal", "--role=author", "--token", &admin]).await;
    assert_eq!(timeout(PATIENCE, ask(&again, "POST /api/v1/rule-tests", short())).await.unwrap().0, 200);
}

async fn sweep_of_long_urls_with(node_args: &[&str]) -> (u16, String) {
    let scratch = tempfile::tempdir().unwrap();
    let node_args = node_args.iter().map(|&arg| arg.into()).collect();
    let cluster = Cluster::start(Setup { node_args, ..setup(scratch.path()) }, 1).await.unwrap();
    let urls = Vec::from_iter((0..8_000).map(|at| format!("http://e{at}.com/{}", "a".repeat(7_000))));
    call(&cluster, "POST /api/v1/sweep", json!({ "indicators": urls })).await
}

#[tokio::test]
async fn a_sweep_that_can_never_fit_is_not_told_to_try_again() {
    let (status, text) = sweep_of_long_urls_with(&["--cores=1", "--search-memory=245MB"]).await;
    assert!(status == 422 && text.contains("fewer indicators"), "{status} {text:.200}");
}

#[tokio::test]
async fn a_node_of_one_core_takes_a_sweep_of_long_urls() {
    let (status, text) = sweep_of_long_urls_with(&["--cores=1"]).await;
    assert_eq!(status, 200, "{text:.200}");
}

#[tokio::test]
async fn a_backtest_of_many_short_values_stays_under_two_gigabytes() {
    let (_scratch, cluster) = start().await;
    let value = |number: u64| format!("x{:010x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24);
    add_log(&cluster, "web", &format!("{}\n", json!({ "f": value(1) }))).await;
    let rule = |id: u64| {
        let values = Vec::from_iter((id * 190_000..(id + 1) * 190_000).map(value)).join(",");
        format!("id: r{id}\ndetection: {{s: {{f|contains: [{values}]}}, condition: s}}\n")
    };
    let text = Vec::from_iter((0..8).map(rule)).join("---\n");
    let backtest = call(&cluster, "POST /api/v1/backtests", json!({ "text": text }));
    let ((status, text), peaks) = with_peak_mib(&cluster, backtest).await;
    assert_eq!(status, 200, "{text:.200}");
    assert!(peaks * MIB < 2_000_000_000, "they took {peaks} MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_rule_tests_of_two_authors_hold_up_nobody() {
    let (_scratch, cluster) = start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let first = create_token(&cluster, &["bob", "--role=author", "--token", &admin]).await;
    let second = create_token(&cluster, &["eve", "--role=author", "--token", &admin]).await;
    let test = async |token, body| {
        request(cluster.client(0).url(), Some(token), "POST /api/v1/rule-tests", body).await
    };
    let rules = Vec::from_iter((0..10_000).map(|at| format!("id: r{at}\nquery: x\n"))).join("---\n");
    // Hours of work.
    let long = json!({ "text": rules, "sample": "x\n".repeat(1_000_000) });
    let long_ones = join_all([&first, &second].map(|author| test(author, long.clone())));
    let meanwhile = async {
        let before = cluster.usage().cpu_seconds;
        let is_busy = || async { Ok((cluster.usage().cpu_seconds > before + 4.0).then_some(())) };
        wait_for("the tests to run", PATIENCE, is_busy).await.unwrap();
        let short = |token| test(token, json!({ "text": "id: a\nquery: x", "sample": "x" }));
        // On a node without tokens, everyone is as one author.
        let both = join_all([&*admin, &*first].map(short));
        timeout(Duration::from_secs(15), both).await.expect("a short test got no turn")
    };
    tokio::select! {
        answers = meanwhile => assert!(answers.iter().all(|(status, _)| *status == 200), "{answers:?}"),
        ended = long_ones => panic!("the long tests ended first: {ended:?}"),
    }
}

#[tokio::test]
async fn a_long_rule_test_with_no_room_to_pause_is_refused_and_holds_up_nobody() {
    let scratch = tempfile::tempdir().unwrap();
    let setup = Setup { node_args: vec!["--search-memory=32MB".into()], ..setup(scratch.path()) };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    let rules = Vec::from_iter((0..10_000).map(|at| format!("id: r{at}\nquery: x\n"))).join("---\n");
    let test =
        |text, sample| call(&cluster, "POST /api/v1/rule-tests", json!({ "text": text, "sample": sample }));
    let short_ones = async {
        loop {
            assert_eq!(test("id: a\nquery: x", "x".to_owned()).await.0, 200);
        }
    };
    let (status, answer) = tokio::select! {
        answer = timeout(PATIENCE, test(&rules, "x\n".repeat(1_000_000))) => answer.expect("it kept its turn"),
        never = short_ones => never,
    };
    assert!(status == 429 && answer.contains("no room to pause"), "{status}: {answer:.200}");
}

#[tokio::test]
async fn many_measures_of_a_long_line_stay_under_two_gigabytes() {
    let scratch = tempfile::tempdir().unwrap();
    let setup = Setup { node_args: vec!["--cores=1".into()], ..setup(scratch.path()) };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    add_log(&cluster, "web", &format!("needle {}\n", ("w".repeat(999) + " ").repeat(30_000))).await;
    cluster.wait_until_indexed().await.unwrap();
    let measures = Vec::from_iter((0..64).map(|at| format!("max(@raw) as m{at}"))).join(",");
    for stage in [format!("stats {measures}"), format!("sort {}", vec!["@raw"; 64].join(","))] {
        let search = call(&cluster, "POST /api/v1/search", json!({ "query": format!("needle | {stage}") }));
        let (_, peak) = with_peak_mib(&cluster, search).await;
        assert!(peak * MIB < 2_000_000_000, "{stage:.20} took {peak} MiB");
    }
}

//! Saving, testing and backtesting say what live detection would do.

use std::cell::Cell;
use std::fs::File;
use std::io::Write;

use serde_json::{Value, json};

use crate::user::User;

async fn post(user: &User, path: &str, body: Value) -> Value {
    serde_json::from_slice(&user.cluster.client(0).post(path, &body).await.unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_test_knows_the_saved_rules_and_the_sources_field_maps() {
    let user = User::new().await;
    user.ok(&["source", "set", "logs", "--field-map", "user=who"]).await;
    let base = "id: base\ndetection: {s: {user: eve}, condition: s}\n";
    let twice =
        "id: twice\ncorrelation: {type: event_count, rules: [base], timespan: 1m, condition: {gte: 2}}\n";
    user.add_rules(&format!("{base}---\n{twice}")).await;
    let sample = "{\"who\":\"eve\"}\n".repeat(2);
    user.land("a.json", &sample).await;
    assert_eq!((user.alerts("twice", 1).await.len(), user.alerts("base", 0).await.len()), (1, 0));
    for text in [base, twice] {
        let tested = post(&user, "rule-tests", json!({ "text": text, "sample": sample })).await;
        let found = [&tested["count"], &tested["matches"][0]["rule"], &tested["source"]];
        assert_eq!(found, [&json!(1), &json!("twice"), &json!("logs")], "{tested}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_says_what_it_left_out() {
    let user = User::new().await;
    user.land("a.log", "alpha\nbeta\n").await;
    let backtest = async |yaml: &str| user.run(&["rule", "backtest", &user.write("draft.yml", yaml)]).await;
    let both = backtest("id: a\nenabled: false\nquery: alpha\n---\nid: b\nquery: beta\n").await;
    assert_eq!(both.out.lines().count(), 2, "{}", both.err);
    let unfed = backtest("id: a\nlogsource: {product: okta}\ndetection: {s: [alpha], condition: s}\n").await;
    assert!(unfed.err.contains("nothing was tested"), "{}", unfed.err);
    let mixed =
        backtest("id: a\nquery: alpha\n---\nid: b\nwindow: 1m\nquery: beta | count | where count > 0\n")
            .await;
    assert!(mixed.code == 2 && mixed.err.contains("one at a time"), "{}", mixed.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn saving_replaces_only_what_it_may_and_says_so() {
    let user = User::new().await;
    user.add_rules("id: a\ntitle: First\nquery: alpha\n").await;
    let second = "id: a\ntitle: Second\nquery: beta\n";
    let refused = post(&user, "rules", json!({ "files": [{ "text": second }], "replace": [] })).await;
    assert_eq!((&refused["status"], &refused["exists"]), (&json!("refused"), &json!(true)));
    assert!(user.run(&["rule", "add", &user.write("second.yml", second)]).await.err.contains("\"First\""));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counting_backtest_keeps_encodings_apart_and_judges_no_cut_window() {
    let user = User::new().await;
    let line = |name: &[u8]| [b"time=2026-03-01T10:00:00Z kind=a user=", name, b"\n"].concat();
    user.land("a.log", [line(b"\xe0\xe1"), line(b"\xe1\xe2")].concat()).await;
    let rule =
        user.write("draft.yml", "id: r\nwindow: 5m\nquery: kind=a | count by user | where count < 2\n");
    for (to, alerts) in [("2026-03-01T10:06:00Z", 2), ("2026-03-01T10:04:00Z", 0)] {
        let ran = user.run(&["rule", "backtest", &rule, "--to", to, "--output", "jsonl"]).await;
        assert_eq!(ran.out.matches("\"value\"").count(), alerts, "{}{}", ran.out, ran.err);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_leaves_out_the_window_that_is_open_now_and_says_so() {
    let user = User::new().await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    let line = |age, host| {
        format!("time={} kind=beat host={host}\n", spoor_model::Timestamp::from_seconds(now - age))
    };
    user.land("a.log", line(3 * 86_400, "closed") + &line(60, "open")).await;
    let rule =
        user.write("draft.yml", "id: r\nwindow: 1d\nquery: kind=beat | count by host | where count < 2\n");
    let ran = user.run(&["rule", "backtest", &rule]).await;
    assert!(ran.out.contains("closed") && !ran.out.contains("open"), "{}{}", ran.out, ran.err);
    assert!(ran.err.contains("not judged"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_gives_no_verdict_on_a_window_that_has_not_begun() {
    let user = User::new().await;
    let tomorrow = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + 86_400;
    user.land(
        "a.log",
        format!("time={} kind=beat host=ahead\n", spoor_model::Timestamp::from_seconds(tomorrow)),
    )
    .await;
    let rule =
        user.write("draft.yml", "id: r\nwindow: 1h\nquery: kind=beat | count by host | where count < 2\n");
    let ran = user.run(&["rule", "backtest", &rule]).await;
    assert!(!ran.out.contains("ahead"), "{}", ran.out);
    assert!(ran.err.contains("not judged"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn nested_correlations_are_backtested_tested_and_counted() {
    let user = User::new().await;
    let mut rules = Vec::from_iter((0..20).map(|at| format!("id: l0r{at}\nquery: evil")));
    for (level, width) in [(1, 20), (2, 20), (3, 20), (4, 1)] {
        let below = Vec::from_iter((0..20).map(|at| format!("l{}r{at}", level - 1))).join(", ");
        let section = format!("correlation: {{type: temporal, timespan: 1h, rules: [{below}]}}");
        rules.extend((0..width).map(|at| format!("id: l{level}r{at}\n{section}")));
    }
    let (text, sample) = (rules.join("\n---\n"), "2026-03-01T10:00:00Z evil\n".repeat(200));
    assert_eq!(post(&user, "rule-tests", json!({ "text": text, "sample": sample })).await["count"], 1);
    user.add_rules(&text).await;
    user.land("a.log", &sample).await;
    assert_eq!(user.alerts("l4r0", 1).await.len(), 1);
    let ran = user.run(&["rule", "backtest", &user.write("draft.yml", &text), "--output", "jsonl"]).await;
    assert_eq!(ran.out.matches("\"value\"").count(), 1, "{}{}", ran.out, ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_counts_a_line_of_many_inputs_once_while_its_log_grows() {
    let user = User::new().await;
    let inputs = Vec::from_iter((0..40).map(|n| format!("input{n}")));
    let input = |id: &String| format!("id: {id}\ndetection: {{s: {{user: eve}}, condition: s}}\n---\n");
    let counting =
        format!("type: event_count, rules: [{}], timespan: 1m, condition: {{gte: 2}}", inputs.join(", "));
    let text =
        format!("{}id: twice\ncorrelation: {{{counting}}}\n", String::from_iter(inputs.iter().map(input)));
    let rule = user.write("draft.yml", text);
    user.land("a.log", "time=2026-03-01T10:00:00Z user=eve\n").await;
    let is_growing = Cell::new(true);
    let grow = async {
        for _ in 0..6 {
            let mut log = File::options().append(true).open(user.path("logs/a.log")).unwrap();
            log.write_all(b"time=2026-03-01T10:00:01Z user=ann\n").unwrap();
            user.cluster.wait_until_indexed().await.unwrap();
        }
        is_growing.set(false);
    };
    let backtest = async || {
        while is_growing.get() {
            let ran = user.run(&["rule", "backtest", &rule, "--output", "jsonl"]).await;
            assert_eq!(ran.code, 1, "{}{}", ran.out, ran.err);
        }
    };
    tokio::join!(grow, backtest(), backtest());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_searches_of_a_counting_backtest_share_its_scan_limit() {
    let user = User::new().await;
    let log = "time=2026-03-01T10:00:00Z user=eve\n".repeat(1_000);
    user.write("other/a.log", &log);
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.land("a.log", &log).await;
    let rule = user.write("draft.yml", "id: r\nwindow: 1m\nquery: '/e+/ | count | where count >= 5'\n");
    for (limit, code) in [("50kB", 2), ("1MB", 0)] {
        let ran = user.run(&["rule", "backtest", &rule, "--max-scan", limit]).await;
        assert_eq!((ran.code, ran.err.contains("scan limit")), (code, code == 2), "{limit}: {}", ran.err);
    }
}

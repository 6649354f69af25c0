//! Rules from the command line to a webhook.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use futures::StreamExt;
use serde_json::{Value, json};

use crate::path_from;
use crate::user::{User, eventually};

/// Grouped by a field that only a lookup finds, by an object, by an array, and by a name in another case.
const RULES: &str = "id: denied\nname: denied\ndetection:\n  s: {outcome: denied}\n  condition: s
---
id: by-inner\ncorrelation: {type: event_count, rules: [denied], generate: true, group-by: [message.user], timespan: 5m, condition: {gte: 2}}
---
id: by-object\nwindow: 5m\nquery: outcome=denied | count by actor | where count >= 2
---
id: by-array\nwindow: 5m\nquery: outcome=denied | stats sum(n) as total by tags, USER | where total > 2.5
";

fn cloudwatch_events() -> String {
    let event = |(second, user): (u64, &str)| {
        let message =
            json!({"outcome": "denied", "user": user, "actor": {"id": user}, "tags": ["a", 1], "n": 1.5});
        json!({"timestamp": 1_772_323_200_000 + second * 1_000, "message": message.to_string()})
    };
    let events: Vec<_> = (0..).zip(["ann", "bob", "carl", "ann", "bob"]).map(event).collect();
    json!({"messageType": "DATA_MESSAGE", "logStream": "i-0abc123def456789a", "logEvents": events})
        .to_string()
}

/// The record and window of each alert, finding or line.
fn places(found: &[Value]) -> BTreeSet<String> {
    let found = found.iter().map(|it| it.get("values").unwrap_or(it)).filter(|it| it.get("record").is_some());
    let place = |it: &Value| {
        let Some(window) = it.get("window") else {
            return format!("{} {} {}", it["record"], it["group"], it["value"]);
        };
        let group: Vec<(String, String)> = serde_json::from_value(window["group"].clone()).unwrap();
        format!("{} {} {}", it["record"], Value::from_iter(group), window["value"])
    };
    found.map(place).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_test_and_a_backtest_find_what_live_detection_does() {
    let user = User::new().await;
    user.add_rules(RULES).await;
    user.land("a.json", cloudwatch_events()).await;
    let [rules, log] = ["rules.yml", "logs/a.json"].map(|name| user.path(name).display().to_string());
    let tested = user.json(&["rule", "test", &rules, &log]).await;
    for (rule, count) in [("denied", 5), ("by-inner", 2), ("by-object", 2), ("by-array", 2)] {
        let live = places(&user.alerts(rule, count).await);
        assert_eq!(live.len(), count, "{rule}");
        assert_eq!(places(&user.json(&["rule", "backtest", rule]).await), live, "{rule}");
        let tested: Vec<_> = tested.iter().filter(|it| it["rule"] == rule).cloned().collect();
        assert_eq!(places(&tested), live, "{rule}");
    }
    for pipeline in ["| count", "count"] {
        assert_eq!(user.ok(&["rule", "backtest", "denied", pipeline]).await, "5\n");
    }
    for in_envelope in ["i-0abc123def456789a", "logStream=i-0abc*"] {
        assert_eq!(
            user.json(&["search", in_envelope]).await.iter().filter(|it| it.get("record").is_some()).count(),
            5
        );
    }
}

/// A receiver's URL, and the alert IDs that it has been sent.
async fn start_receiver() -> (String, Arc<Mutex<BTreeSet<String>>>) {
    let ids = Arc::<Mutex<BTreeSet<String>>>::default();
    let taken = ids.clone();
    let take = async move |axum::Json(message): axum::Json<Value>| {
        let ids: Vec<String> = serde_json::from_value(message["data"]["ids"].clone()).unwrap();
        taken.lock().unwrap().extend(ids);
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/", axum::routing::post(take))).into_future(),
    );
    (url, ids)
}

#[tokio::test(flavor = "multi_thread")]
async fn live_alerts_are_sent_and_historical_ones_only_on_replay() {
    let (user, (url, received)) = (User::new().await, start_receiver().await);
    user.add_rules("id: evil\nquery: evil").await;
    assert!(user.ok(&["destination", "add", "hook", &url]).await.starts_with("whsec_"));
    user.write("old/a.log", "evil then\n");
    user.cluster.add_source("old", user.path("old").to_str().unwrap()).await.unwrap();
    user.land("a.log", "evil now\n").await;
    let ids = async |args: &[&str]| -> BTreeSet<String> {
        user.json(args).await.iter().map(|alert| alert["id"].as_str().unwrap().to_owned()).collect()
    };
    let (live, all) = (ids(&["alerts", "--historical=false"]).await, ids(&["alerts"]).await);
    assert_eq!((live.len(), all.len()), (1, 2));
    eventually("the live alert", async || *received.lock().unwrap() == live).await;
    let id = live.first().unwrap();
    assert_eq!(user.json(&["alerts", "show", id]).await[0]["raw"], "evil now");
    assert!(user.ok(&["alerts", "show", id]).await.contains("evil now"));
    assert_eq!(user.json(&["destination", "list"]).await[0]["withheld"], 1);
    user.ok(&["destination", "replay", "hook"]).await;
    eventually("the replay", async || *received.lock().unwrap() == all).await;

    user.ok(&["destination", "remove", "hook"]).await;
    user.ok(&["rule", "remove", "evil"]).await;
    user.land("b.log", "evil again\n").await;
    assert_eq!(ids(&["alerts"]).await, all);
    assert!(
        user.json(&["destination", "list"]).await.is_empty() && user.json(&["rule", "list"]).await.is_empty()
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_DATA"]
async fn the_public_rules_load_and_their_backtests_equal_their_alerts_on_real_logs() {
    let (user, data) = (User::new().await, path_from("SPOOR_TEST_DATA"));
    let archive = std::fs::File::open(data.join("sigma/sigma-rules.tar.gz")).unwrap();
    tar::Archive::new(flate2::read::GzDecoder::new(archive)).unpack(user.path("sigma")).unwrap();
    let added = user.run(&["rule", "add", user.path("sigma").to_str().unwrap()]).await;
    assert_eq!((added.code, added.out.trim()), (3, "3752 added, 2 refused"));
    for entry in std::fs::read_dir(data.join("logs/windows-otrf")).unwrap().map(Result::unwrap) {
        if entry.path().extension().is_some_and(|ending| ending == "gz") {
            user.write(
                &format!("logs/{}", entry.file_name().display()),
                std::fs::read(entry.path()).unwrap(),
            );
        }
    }
    user.cluster.wait_until_indexed().await.unwrap();

    let place = |found: &Value| Some(format!("{} {}", found.get("file")?, found["record"]));
    let mut live = BTreeMap::<String, BTreeSet<String>>::new();
    for alert in user.json(&["alerts"]).await {
        live.entry(alert["rule"].as_str().unwrap().to_owned()).or_default().extend(place(&alert));
    }
    assert!(live.len() > 30, "only {} rules fired", live.len());
    let check = async |(rule, alerts): (&String, &BTreeSet<String>)| {
        let found: BTreeSet<_> =
            user.json(&["rule", "backtest", rule]).await.iter().filter_map(place).collect();
        assert_eq!(&found, alerts, "{rule}");
    };
    futures::stream::iter(&live).for_each_concurrent(4, check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_ceiling_counts_the_lines_that_were_indexed_before_it() {
    judge_a_window_with_older_lines(User::new().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verdict_that_needs_a_search_does_not_wait_for_undecoded_text() {
    let user = User::new().await;
    user.land("deep.log", format!("2020-01-01T09:00:00.2Z go=evil%{}2Eexample\n", "25".repeat(8))).await;
    assert_eq!(user.run(&["search", "beat"]).await.code, 3);
    judge_a_window_with_older_lines(user).await;
}

/// It takes two minutes, for which such a window waits.
async fn judge_a_window_with_older_lines(user: User) {
    let beat = |host: &str, second: u32| format!("2020-01-01T09:00:00.{second}Z beat host={host}\n");
    user.land("a.log", beat("busy", 1) + &beat("busy", 3) + &beat("quiet", 3)).await;
    user.add_rules("id: few\nwindow: 1s\nquery: beat | count by host | where count < 3").await;
    user.land("b.log", beat("busy", 2) + &beat("quiet", 2)).await;
    tokio::time::sleep(std::time::Duration::from_secs(120)).await;
    let alerts = user.alerts("few", 1).await;
    assert_eq!(Vec::from_iter(places(&alerts)), [r#"2 {"host":"quiet"} 2.0"#]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exception_excuses_no_line_that_has_another_value_too() {
    let user = User::new().await;
    let line = |value: &str| format!("{{\"act\":\"bad\",\"user\":{value}}}\n");
    user.add_rules("id: bad\nquery: act=bad\n").await;
    user.land("a.json", line(r#""a*""#) + &line(r#""b%41 \"c\"""#)).await;
    for alert in user.alerts("bad", 2).await {
        user.ok(&["alerts", "except", alert["id"].as_str().unwrap(), "--field=user", "--expires=2d"]).await;
    }
    let excused = [r#""A*""#, r#"["a*","A*"]"#, r#""B%41 \"c\"""#];
    let others = [
        r#"["a*","root"]"#,
        r#"[["root"],"a*"]"#,
        r#"["a*",{"n":"root"}]"#,
        r#""a*","user":"root""#,
        r#""a%2A""#,
    ];
    user.land("b.json", String::from_iter(excused.into_iter().chain(others).map(line))).await;
    let alerts = user.alerts("bad", 2).await;
    let later = alerts.iter().filter(|it| it["file"] == "b.json");
    assert_eq!(
        Vec::from_iter(later.map(|it| format!("{}\n", it["raw"].as_str().unwrap()))),
        others.map(line)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exception_that_would_not_excuse_its_own_line_is_refused() {
    let user = User::new().await;
    let logsource = "logsource: {product: windows, category: process_creation}";
    user.add_rules(&format!(
        "id: r\n{logsource}\ndetection: {{it: {{Image|endswith: whoami.exe}}, condition: it}}"
    ))
    .await;
    let event = serde_json::json!({
        "Channel": "Security", "EventID": 4688, "SubjectUserName": "agent",
        "ProcessId": "0x4d0", "NewProcessId": "0x900", "NewProcessName": "whoami.exe",
    });
    user.land("a.json", format!("{event}\n")).await;
    let id = user.alerts("r", 1).await[0]["id"].as_str().unwrap().to_owned();
    let refusal = user.why_refused(&["alerts", "except", &id, "--field=ProcessId", "--expires=1d"]).await;
    assert!(refusal.contains("own line"), "{refusal}");
    user.ok(&["alerts", "except", &id, "--field=SubjectUserName", "--expires=1d"]).await;
}

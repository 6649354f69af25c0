//! Scheduled rules, from the command line.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use spoor_model::{Clock, SystemClock};

use crate::user::{User, eventually};

const SILENT: &str = "id: silent-host\nschedule: 1s\nwindow: 1d\ndedup: {by: [host], for: 1h}\n\
    query: 'host=* | stats max(@time) as last by host | where last < now-30m'\n";

/// Each host's line is so many minutes old.
fn lines(hosts: &[(&str, u64)]) -> String {
    let line = |(host, minutes): &(&str, u64)| {
        format!(
            "{}\n",
            json!({ "time": SystemClock.now().minus(Duration::from_mins(*minutes)), "host": host })
        )
    };
    hosts.iter().map(line).collect()
}

impl User {
    async fn scheduled_status(&self, token: &[&str]) -> Value {
        let status: Value =
            serde_json::from_str(&self.ok(&[&["status", "--json"], token].concat()).await).unwrap();
        status["scheduled_rules"].clone()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_and_line_of_a_period_is_an_alert_with_its_fields() {
    let user = User::new().await;
    user.land("a.json", lines(&[("quiet", 90), ("busy", 90), ("busy", 1), ("ancient", 3_000)])).await;
    user.add_list("owners.csv", "host,team\nquiet,red\nbusy,blue\n", &[]).await;
    let joined = "id: joined\nschedule: 1s\nwindow: 1d\nsources: [logs]\nquery: 'host in (search * | stats \
        max(@time) as last by host | where last > now - 30m | fields host) | lookup owners by host output team'";
    user.add_rules(&format!("{SILENT}---\n{joined}")).await;

    let alerts = user.alerts("silent-host", 2).await;
    assert!(alerts.iter().all(|it| it["row"]["host"] == "quiet" && it["group"] == alerts[0]["group"]));
    assert!(alerts[0]["group"].is_string() && alerts[0]["time"] == alerts[0]["period"]["to"]);
    assert_eq!(BTreeSet::from_iter(alerts.iter().map(|it| it["time"].as_str())).len(), alerts.len());
    let id = alerts[0]["id"].as_str().unwrap();
    user.ok(&["alerts", "close", id, "--reason", "benign"]).await;
    assert_eq!(user.json(&["alerts", "--status", "closed"]).await[0]["id"], id);
    assert!(
        user.run(&["alerts", "except", id, "--field=host", "--expires=1d"]).await.err.contains("`where`")
    );
    let line = user.alerts("joined", 2).await.remove(0);
    assert_eq!(
        [&line["source"], &line["file"], &line["row"]],
        [&json!("logs"), &json!("a.json"), &json!({ "team": "blue" })]
    );

    let end = alerts[0]["time"].as_str().unwrap();
    let found = user.json(&["rule", "backtest", "silent-host", "--to", end]).await;
    assert_eq!(
        found[0]["values"],
        json!({ "@period": end, "host": "quiet", "last": alerts[0]["row"]["last"] })
    );
    let slower = user.write("slower.yml", SILENT.replace("1s", "6h").replace("now-30m", "now"));
    let found = user.json(&["rule", "backtest", &slower, "--since", "3d"]).await;
    assert_eq!(found.iter().filter(|it| it["values"]["host"] == "ancient").count(), 4);
    let cost = user.ok(&["explain", "--rule", &slower]).await;
    assert!(cost.contains("a day     4 periods, for $"), "{cost}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_answer_raises_no_false_silence_and_is_hidden_from_a_limited_token() {
    let user = User::new().await;
    user.write("other/a.json", lines(&[("moved", 90), ("quiet", 90)]));
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.land("b.json.gz", b"\x1f\x8b\x08 not yet sound").await;
    let named = |id: &str, sources| format!("{}sources: [{sources}]\n", SILENT.replace("silent-host", id));
    user.add_rules(&[SILENT, &named("both", "logs, other"), &named("one", "other")].join("---\n")).await;
    let are_both_owed = |it: Value| it[0]["rule"] == "both" && it[1]["rule"] == "silent-host";
    eventually("not judged", async || are_both_owed(user.scheduled_status(&[]).await)).await;
    assert!(user.ok(&["status"]).await.contains("Scheduled rule both has not judged"));
    let owed_by = user.scheduled_status(&[]).await[1]["tried_through"].clone();
    assert_eq!(user.run(&["rule", "backtest", "both"]).await.code, 3);
    user.alerts("one", 1).await;

    let admin = format!("--token={}", user.ok(&["token", "create", "root", "--role=admin"]).await.trim());
    let create = async |name, sources: &[&str]| {
        format!("--token={}", user.ok(&[&["token", "create", name, &admin], sources].concat()).await.trim())
    };
    let of_one = create("one", &["--source=other"]).await;
    let of_both = create("both", &["--source=other", "--source=logs"]).await;
    assert_eq!(user.scheduled_status(&[&of_one]).await, json!([]));
    assert!(user.run(&["explain", "--rule", "silent-host", &of_one]).await.err.contains("no rule"));

    user.write("logs/b.json.gz", lines(&[("moved", 1)]));
    eventually("made up", async || user.scheduled_status(&[&admin]).await == json!([])).await;
    let alerts = user.json(&["alerts", "--rule", "silent-host", &admin]).await;
    assert!(
        alerts.iter().all(|it| it["row"]["host"] == "quiet") && alerts.iter().any(|it| it["time"] == owed_by)
    );
    for (token, rules) in [(&of_one, &["one"][..]), (&of_both, &["both", "one"])] {
        for (command, key) in [(&["alerts", token][..], "rule"), (&["rule", "list", token], "id")] {
            let shown = user.json(command).await;
            let shown = BTreeSet::from_iter(shown.iter().map(|it| it[key].as_str().unwrap()));
            assert_eq!(Vec::from_iter(shown), rules, "{command:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn late_lines_alert_once_though_a_file_has_failed_and_a_backfill_reopens_nothing() {
    let user = User::new().await;
    let rule = |id, stages| format!("id: {id}\nschedule: 1s\nwindow: 1s\nquery: host=*{stages}\n");
    user.add_rules(&[rule("lines", ""), rule("hosts", " | count by host")].join("---\n")).await;
    let time = SystemClock.now().plus(Duration::from_secs(2));
    let line = |host: &str, time| format!("{}\n", json!({ "time": time, "host": host }));
    let later = time.plus(Duration::from_secs(2));
    user.land("a.json", line("ann", time) + &line("ann", later)).await;
    user.alerts("lines", 2).await;
    user.alerts("hosts", 2).await;

    user.write("other/old.json", line("old", time));
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.land("b.json.gz", b"\x1f\x8b\x08 not sound").await;
    user.land("a.json", line("ann", time) + &line("ann", later).repeat(2) + &line("bob", later)).await;
    let (lines, hosts) = (user.alerts("lines", 4).await, user.alerts("hosts", 3).await);
    assert_eq!(BTreeSet::from_iter(lines.iter().map(|it| it["id"].as_str())).len(), 4);
    assert_eq!(Vec::from_iter(hosts.iter().map(|it| &it["row"]["host"])), ["ann", "ann", "bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_scheduled_rule_cannot_do_is_refused_with_the_reason() {
    let user = User::new().await;
    user.write("rules/silent.yml", SILENT.replace("1s", "1d"));
    user.ok(&["rule", "sync", user.path("rules").to_str().unwrap()]).await;
    assert_eq!(user.json(&["rule", "list"]).await[0]["progress"]["not_judged"], 0);
    let correlation =
        "correlation: {type: event_count, rules: [silent-host], timespan: 5m, condition: {gte: 2}}";
    for (text, reason) in [
        ("schedule: 5m\nquery: x", "needs a `window`"),
        ("schedule: '*/5 * * * *'\nwindow: 5m\nquery: x", "such as 90s"),
        ("delay: 5m\nquery: x", "goes with `schedule`"),
        ("schedule: 5m\ndetection: {a: {b: c}, condition: a}", "goes with `query`"),
        ("schedule: 5m\nwindow: 5m\nquery: a in (search list(none) | fields b)", "no list"),
        ("schedule: 5m\nwindow: 5m\nquery: x | count by a\ndedup: {by: [b], for: 1h}", "have only a, count"),
        ("schedule: 5m\nwindow: 5m\nquery: x\ntests: {match: [x]}", "backtest"),
        ("filter: {rules: [silent-host], a: {b: c}, condition: not a}", "add a `where`"),
        (correlation, "cannot be counted"),
    ] {
        let ran = user.run(&["rule", "add", &user.write("bad.yml", format!("id: bad\n{text}"))]).await;
        assert!(ran.code == 2 && ran.err.contains(reason), "{text}: {}", ran.err);
    }
    let (rules, log) = (user.path("rules").display().to_string(), user.write("a.json", lines(&[("a", 90)])));
    assert_eq!(user.run(&["rule", "test", &rules]).await.code, 0);
    let ran = user.run(&["rule", "test", &rules, &log]).await;
    assert!(ran.code == 2 && ran.err.contains("backtest"), "{}", ran.err);
    user.write("rules/plain.yml", "id: plain\nquery: host=a");
    assert_eq!(user.run(&["rule", "test", &rules, &log]).await.code, 3);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the README describes it"]
async fn known_issue_a_line_that_a_new_time_field_moves_into_a_judged_period_alerts() {
    let user = User::new().await;
    user.add_rules("id: r\nschedule: 1s\nwindow: 1s\nquery: evil").await;
    let line = |time, created| format!("{{\"time\":\"{time}\",\"created\":\"{created}\",\"m\":\"evil\"}}\n");
    let in_hours = |hours| jiff::Timestamp::now() + jiff::SignedDuration::from_hours(hours);
    user.land("ahead.json", line(in_hours(9), in_hours(0))).await;
    // Its period is over a second later.
    let later = in_hours(0) + jiff::SignedDuration::from_secs(2);
    user.land("first.json", line(later, later)).await;
    user.alerts("r", 1).await;
    user.ok(&["source", "set", "logs", "--time-field", "created"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.ok(&["status", "--wait"]).await;
    let later = in_hours(0) + jiff::SignedDuration::from_secs(3);
    user.land("last.json", line(later, later)).await;
    assert_eq!(user.alerts("r", 2).await.len(), 3);
}

//! Lists, rules and unfinished work of 0.5.0 keep their meaning through an upgrade or a restore, and nothing pages again.
//!
//! The store's clock is set to the day of the logs, both for writing `releases/0.5.0-at-work` and for reading it.
//! Writing it also takes `SPOOR_FAKETIME=LIBRARY`, which is `libfaketimeMT.so.1` from Debian's `libfaketime`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::http::StatusCode;
use serde_json::{Value, json};
use spoor_lab::harness::{Client, Cluster, Node, wait_for};
use spoor_lab::store::{Faults, Latency};

use super::{BACKUP, PATIENCE, restore};
use crate::in_use::{claim, line, receiver_at};
use crate::stored::Site;

const RECEIVER: &str = "127.83.80.7:19878";
const CLAIM: &str = "/tmp/spoor-at-work";
/// Each look at the alerts adds an object to the audit log, and so to the fixture.
const BETWEEN_LOOKS: Duration = Duration::from_secs(3);

const RULES: &str = "id: intruder\nquery: intruder\n---\n\
    id: leak\nquery: password\n---\n\
    id: stranger\nquery: 'action=sudo NOT user in list(staff)'\n---\n\
    id: burst\nwindow: 5m\nquery: 'denied | count by ip | where count >= 3'\n---\n\
    id: new-country\nsources: [app]\nfirst_seen: [user, country]\nquery: action=login\n---\n\
    id: busy\nsources: [beats]\nschedule: 5s\nwindow: 5s\nquery: 'beat | count by host | where count >= 2'\n---\n\
    id: red\nsources: [beats]\nschedule: 5s\nwindow: 5s\n\
    query: 'failure | lookup staff by user output team | where team = \"red\"'\n---\n\
    id: sandbox\ntitle: Sandbox\nfilter:\n  rules: [list/feed]\n  box:\n    host: sandbox\n  condition: not box\n";

const FEED: &str = "# Updated daily\n198.51.100.7\n192.0.2.0/28 ; scanners\nhxxp://evil[.]example/drop\n";
const STIX: &str = r#"{"type": "bundle", "id": "bundle--1", "objects": [
    {"type": "indicator", "id": "indicator--1", "pattern_type": "stix", "name": "Beacon",
     "pattern": "[domain-name:value = 'beacon.example']", "valid_until": "2200-01-01T00:00:00Z"},
    {"type": "indicator", "id": "indicator--2", "pattern_type": "stix",
     "pattern": "[ipv4-addr:value = '198.51.100.20' OR ipv4-addr:value = '198.51.100.21']"},
    {"type": "indicator", "id": "indicator--3", "pattern_type": "stix", "revoked": true,
     "pattern": "[ipv4-addr:value = '198.51.100.30']"}]}"#;
const WATCHED: &[&str] = &["--watch", "--retro=20000d", "--wait"];
/// Each list's file, its text and its options.
const LISTS: [(&str, &str, &[&str]); 4] = [
    ("feed.txt", FEED, WATCHED),
    ("stix.json", STIX, WATCHED),
    ("staff.csv", "user,team\nann,red\nBob,blue\n\"o'neil, pat\",red\n", &[]),
    ("assets.csv", "network,owner\n10.0.0.0/8,it\n10.1.0.0/16,lab\n", &[]),
];

/// Their answers must stay what 0.5.0 printed.
const QUESTIONS: [&[&str]; 8] = [
    &["search", "list(feed)", "--source=app", "--to=2026-03-01T00:02:00Z"],
    &["search", "list(stix)", "--source=app", "--to=2026-03-01T00:02:00Z"],
    &["search", "user in list(staff)", "--source=app", "--to=2026-03-01T00:02:00Z"],
    &["search", "* | lookup assets by ip output owner | count by owner", "--source=archive", "-ocsv"],
    &["saved", "run", "lab"],
    &["rule", "show", "busy"],
    &["rule", "show", "sandbox"],
    &["rule", "backtest", "busy", "--from=2026-03-01T00:10:00Z", "--to=2026-03-01T00:11:00Z", "-ocsv"],
];

/// In seconds of the logs' day. 0.5.0 judges one period before its backup and one after it, and is down for a third.
const STARTED: u32 = 600;
const JUDGED: u32 = 620;
const JUDGED_AFTER_BACKUP: u32 = 690;
const MISSED: u32 = 780;
const UPGRADED: u32 = 790;

fn time(second: u32) -> jiff::Timestamp {
    line(second, "").trim().parse().unwrap()
}

fn lines(first_second: u32, texts: &[&str]) -> String {
    (first_second..).zip(texts).map(|(second, text)| line(second, text)).collect()
}

/// `busy` and `red` each find one thing in them.
fn beats(second: u32) -> String {
    let texts = ["beat host=a", "beat host=a", "beat host=b", "failure user=ANN", "failure user=bob"];
    lines(second, &texts)
}

fn undated(count: u32) -> String {
    (0..count).map(|n| format!("intruder reached 198.51.100.20 try{n}\n")).collect()
}

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.5.0-at-work")
}

struct Admin {
    cluster: Cluster,
    token: String,
}

impl Admin {
    fn client(&self) -> Client {
        self.cluster.client(0).clone().with_token(Some(self.token.clone()))
    }

    async fn run(&self, args: &[&str]) -> String {
        self.cluster.run(&[args, &["--token", &self.token]].concat()).await.unwrap()
    }

    async fn settle(&self) {
        self.run(&["status", "--wait"]).await;
    }

    fn file(&self, name: &str, text: &str) -> String {
        let path = self.cluster.setup.logs.join(name);
        std::fs::write(&path, text).unwrap();
        path.display().to_string()
    }

    async fn add_lists(&self) {
        for (file, text, options) in LISTS {
            let name = file.split_once('.').unwrap().0;
            self.run(&[&["list", "add", name, &self.file(file, text)], options].concat()).await;
        }
    }

    async fn answers(&self) -> Value {
        json!(futures::future::join_all(QUESTIONS.map(|it| self.run(it))).await)
    }

    async fn alerts_when(&self, what: &str, are_there: impl Fn(&[Value]) -> bool) -> Vec<Value> {
        let alerts = || async {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            Ok(Some(self.client().get("alerts").await?).filter(|it| are_there(it)))
        };
        wait_for(what, PATIENCE, alerts).await.unwrap()
    }

    async fn wait_until_delivered(&self) {
        let is_done = || async {
            let destinations = self.client().get("destinations").await?;
            Ok((destinations[0]["backlog"] == 0).then_some(()))
        };
        wait_for("the delivery", PATIENCE, is_done).await.unwrap();
    }
}

fn of_rule<'a>(alerts: &'a [Value], rule: &str) -> Vec<&'a Value> {
    alerts.iter().filter(|it| it["rule"] == rule).collect()
}

/// A job is kept for a day by the nodes' clocks, so one whose clock is a century ahead takes it.
async fn detach_lasting_job(admin: &mut Admin) -> String {
    let setup = admin.cluster.setup.clone();
    let mut ahead = setup.command();
    ahead.env("LD_PRELOAD", std::env::var_os("SPOOR_FAKETIME").unwrap());
    ahead.env("FAKETIME", "+100y").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    admin.cluster.nodes[0].process.terminate().await.unwrap();
    admin.cluster.nodes[0] = Node::start_as(ahead, &setup).await.unwrap();
    let job = admin.run(&["search", "10.1.0.0/16", "--source=archive", "--detach"]).await.trim().to_owned();
    admin.run(&["query", "result", &job]).await;
    admin.cluster.nodes[0].process.terminate().await.unwrap();
    admin.cluster.nodes[0] = Node::start(&setup).await.unwrap();
    job
}

async fn write(program: PathBuf) {
    let (site, _receiving) = (Site::at(time(STARTED)).await, receiver_at(RECEIVER, StatusCode::OK).await);
    let cluster = site.start_program(program).await;
    let token = cluster.run(&["token", "create", "ada", "--role=admin"]).await.unwrap().trim().to_owned();
    let mut admin = Admin { cluster, token };
    site.put("archive/a.log", lines(0, &["ip=10.0.0.1", "ip=10.1.0.1", "ip=10.1.0.2", "ip=172.16.0.1"]))
        .await;
    for source in ["archive", "app", "beats", "undated", "secrets"] {
        admin.run(&["source", "add", source, &format!("s3://site/{source}")]).await;
    }
    admin.settle().await;
    let job = detach_lasting_job(&mut admin).await;
    admin.run(&["destination", "add", "hook", &format!("http://{RECEIVER}/")]).await;
    admin.run(&["saved", "add", "lab", "10.1.0.0/16", "--source=archive"]).await;

    let hunted = ["to 198.51.100.7", "from 192.0.2.3", "dns a.beacon.example", "to 198.51.100.30"];
    site.put("app/hunted.log", lines(10, &hunted)).await;
    admin.settle().await;
    admin.add_lists().await;
    admin.run(&["rule", "add", &admin.file("rules.yml", RULES)]).await;
    let live = [
        "get http://evil.example/drop",
        "to 198.51.100.7 host=sandbox",
        "to 198.51.100.21",
        "intruder ip=10.9.9.9",
        "action=sudo user=bob",
        "action=sudo user=eve",
        "action=login user=ann country=se",
        "denied ip=203.0.113.9",
        "denied ip=203.0.113.9",
    ];
    site.put("app/live.log", lines(20, &live) + &lines(30, &["denied ip=203.0.113.8"; 3])).await;
    site.put("beats/a.log", [JUDGED, JUDGED_AFTER_BACKUP, MISSED].map(beats).concat()).await;
    let (leaked, kept) = (line(40, "password hunter2"), lines(41, &["password policy", "fine"]));
    site.put("secrets/a.log", leaked + &kept).await;
    for count in 1..=2 {
        site.put("undated/app.log", undated(count)).await;
        admin.settle().await;
    }
    let has_all = |count| {
        move |alerts: &[Value]| {
            ["burst", "new-country"].iter().all(|it| of_rule(alerts, it).len() == 1)
                && ["busy", "red"].iter().all(|it| of_rule(alerts, it).len() == count)
        }
    };
    let alerts = admin.alerts_when("the first period", has_all(1)).await;
    let id = |rule| of_rule(&alerts, rule)[0]["id"].as_str().unwrap();
    admin
        .run(&["alerts", "close", id("list/stix"), id("busy"), "--reason=benign", "--comment=a drill"])
        .await;
    admin.run(&["alerts", "assign", id("stranger"), "me"]).await;
    admin.run(&["alerts", "comment", id("leak"), "it was hunter2"]).await;
    let scanner = alerts.iter().find(|it| it["raw"].to_string().contains("10.9.9.9")).unwrap();
    admin.run(&["alerts", "except", scanner["id"].as_str().unwrap(), "--field=ip"]).await;
    let (answers, job_answer) = (admin.answers().await, admin.run(&["query", "result", &job]).await);

    site.put("secrets/a.log", kept).await;
    admin.settle().await;
    admin.wait_until_delivered().await;
    admin.run(&["source", "dismiss", "secrets", "a.log"]).await;
    // So that the erasure cannot end.
    let only = Some("site/secrets/a.log".into());
    site.set_faults(Faults { latency: Latency::FixedMs(600_000), only, ..Faults::default() }).await;
    admin.run(&["source", "reindex", "secrets"]).await;
    admin.run(&["backup", BACKUP]).await;
    assert!(has_all(1)(&admin.client().get("alerts").await.unwrap()), "the backup came too late");
    let alerts = admin.alerts_when("the second period", has_all(2)).await;
    assert!(json!(alerts).to_string().contains("hunter2"), "the erasure has ended");
    admin.wait_until_delivered().await;
    admin.cluster.nodes[0].process.terminate().await.unwrap();

    site.set_faults(Faults::default()).await;
    site.save_all(&folder().join("bucket")).await;
    let job = json!({ "id": job, "answer": job_answer });
    let known = json!({ "admin": admin.token, "alerts": alerts, "answers": answers, "job": job });
    std::fs::write(folder().join("known.json"), format!("{known:#}\n")).unwrap();
}

/// A restore dates and places anew the alerts that it finds again.
fn assert_kept(old: &[Value], now: &[Value]) {
    let now = BTreeMap::from_iter(now.iter().map(|it| (it["id"].as_str(), it)));
    for old in old {
        let now = now.get(&old["id"].as_str()).unwrap_or_else(|| panic!("lost: {old}"));
        for (field, value) in old.as_object().unwrap() {
            if value.to_string().contains("hunter2") {
                assert!(now[field].to_string().contains("(erased)"), "{now}");
            } else if !["recorded_at", "cursor"].contains(&field.as_str()) {
                assert_eq!(&now[field], value, "{field} of {old}");
            }
        }
    }
}

async fn check(is_restored: bool) {
    let _claim = claim(CLAIM);
    if let Some(program) = std::env::var_os("SPOOR_WRITE_WITH").filter(|_| !folder().exists()) {
        return write(program.into()).await;
    }
    let known: Value = serde_json::from_slice(&std::fs::read(folder().join("known.json")).unwrap()).unwrap();
    let (site, (sent, _receiving)) =
        (Site::at(time(UPGRADED)).await, receiver_at(RECEIVER, StatusCode::OK).await);
    site.put_all(&folder().join("bucket")).await;
    if is_restored {
        restore(&site).await;
    }
    let admin = Admin { cluster: site.start().await, token: known["admin"].as_str().unwrap().into() };
    admin.settle().await;
    assert_eq!(admin.client().status().await.unwrap()["format"], spoor_catalog::latest_format());
    assert_eq!(admin.answers().await, known["answers"]);
    if !is_restored {
        let job = known["job"]["id"].as_str().unwrap();
        assert_eq!(admin.run(&["query", "result", job]).await, known["job"]["answer"]);
    }
    admin.alerts_when("the erasure", |all| !json!(all).to_string().contains("hunter2")).await;

    let news = |name: &str, first_second| {
        let excused = [
            "to 198.51.100.7 host=sandbox",
            "to 198.51.100.30",
            "intruder ip=10.9.9.9",
            "action=sudo user=BOB",
            "action=login user=ann country=se",
        ];
        let paging = [
            ("list/feed", format!("from 192.0.2.9 {name}")),
            ("list/stix", format!("dns {name}.beacon.example")),
            ("stranger", format!("action=sudo user={name}")),
            ("new-country", format!("action=login user=ann country={name}")),
        ];
        let paging = paging.map(|(rule, text)| (rule, line(first_second + 9, &text)));
        (lines(first_second, &excused) + &String::from_iter(paging.iter().map(|it| &*it.1)), paging)
    };
    let mut expected = vec![
        ("burst", line(130, "denied ip=203.0.113.9")),
        ("busy", r#"{"host":"a","count":2}"#.to_owned()),
        ("red", line(MISSED + 3, "failure user=ANN")),
    ];
    site.put("app/third.log", expected[0].1.clone()).await;
    // A period that 0.5.0 judged gets a late line, which must not raise its rows again.
    site.put("beats/late.log", line(JUDGED, "beat host=a")).await;
    // Once with the lists as 0.5.0 stored them, and once after the same files were given again.
    for (name, second, count) in [("before", 140, 3), ("after", 160, 4)] {
        let (text, paging) = news(name, second);
        site.put(&format!("app/{name}.log"), text).await;
        site.put("undated/app.log", undated(count)).await;
        expected.extend(paging);
        let grown = undated(count).replace(&undated(count - 1), "");
        expected.extend(["intruder", "list/stix"].map(|rule| (rule, grown.clone())));
        admin.settle().await;
        admin.add_lists().await;
    }
    for source in ["app", "beats", "undated"] {
        admin.run(&["source", "reindex", source]).await;
    }
    admin.settle().await;
    assert_eq!(admin.run(&["search", "* | count", "--source=undated"]).await, "4\n");
    // The last question is a backtest, which now counts the late line.
    let unchanged = |answers: &Value| answers.as_array().unwrap()[..QUESTIONS.len() - 1].to_vec();
    assert_eq!(unchanged(&admin.answers().await), unchanged(&known["answers"]));

    let old = known["alerts"].as_array().unwrap();
    let all = admin.alerts_when("the new alerts", |all| all.len() >= old.len() + expected.len()).await;
    assert_kept(old, &all);
    let is_old = |alert: &Value| old.iter().any(|it| it["id"] == alert["id"]);
    let new = all.iter().filter(|it| !is_old(it));
    let mut new = Vec::from_iter(new.map(|it| (it["rule"].as_str().unwrap(), it["raw"].as_str().unwrap())));
    let mut expected = Vec::from_iter(expected.iter().map(|(rule, text)| (*rule, text.trim())));
    new.sort_unstable();
    expected.sort_unstable();
    assert_eq!(new, expected);
    admin.wait_until_delivered().await;
    for alert in &all {
        let is_after_backup = alert["period"]["from"] == json!(time(JUDGED_AFTER_BACKUP));
        let was_sent = sent.lock().unwrap().contains(alert["id"].as_str().unwrap());
        assert_eq!(was_sent, !is_old(alert) || is_restored && is_after_backup, "{alert}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_rules_and_unfinished_work_come_through_an_upgrade() {
    check(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_rules_and_unfinished_work_come_through_a_restore() {
    check(true).await;
}

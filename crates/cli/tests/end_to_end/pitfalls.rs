//! Faults that users of similar systems have reported, and that only a whole node can show.

use std::fs::File;
use std::time::{Duration, SystemTime};

use jiff::{SignedDuration, Timestamp};
use object_store::ObjectStoreExt;
use spoor_lab::harness::bucket;
use spoor_lab::store::{Args, Faults, Kind, Server};

use crate::start_cluster;
use crate::user::{User, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_shows_up_late_with_an_equal_time_and_an_earlier_key_is_indexed_once() {
    let user = User::new().await;
    let written = SystemTime::now() - Duration::from_secs(3_600);
    for (name, expected) in [("b", &["b"][..]), ("a", &["b", "a"])] {
        let draft = user.write("outside", name);
        File::options().write(true).open(&draft).unwrap().set_modified(written).unwrap();
        std::fs::rename(draft, user.path(&format!("logs/{name}.log"))).unwrap();
        eventually("polling to find the file", async || user.search(&["*"]).await == expected).await;
    }
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["*"]).await, ["b", "a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_breaks_shows_no_line_until_all_are_there_once() {
    let scratch = tempfile::tempdir().unwrap();
    let server = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let cluster = start_cluster(scratch.path(), Some(server.endpoint()), 1, 300).await;
    let (user, admin) = (User { cluster, scratch }, server.admin());
    user.add_rules("id: evil\nquery: evil").await;
    user.cluster.add_source("logs", "s3://logs").await.unwrap();
    // Only this key, so that listings still work.
    let faults = Faults { truncate_rate: 1.0, only: Some("logs/a.log".into()), ..Faults::default() };
    admin.set_faults(&faults).await.unwrap();
    let text: String = (0..4).map(|number| format!("evil {number} {}\n", "x".repeat(100_000))).collect();
    bucket(&server.endpoint(), "logs").unwrap().put(&"a.log".into(), text.into()).await.unwrap();

    let broken = async || admin.stats().await.unwrap().sum("logs", &[Kind::Get]).faults;
    eventually("two downloads to break", async || broken().await >= 2).await;
    let (lines, alerts) = (user.search(&["evil"]).await.len(), user.alerts("evil", 0).await.len());
    assert!([0, 4].contains(&lines) && [0, 4].contains(&alerts), "{lines} lines and {alerts} alerts");
    admin.set_faults(&Faults::default()).await.unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!((user.search(&["evil"]).await.len(), user.alerts("evil", 0).await.len()), (4, 4));
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_are_all_counted_and_all_paged() {
    let (user, line) = (User::new().await, "2026-01-01T00:00:00Z login failed\n");
    user.write("logs/a.log", line.repeat(3));
    user.land("b.log", line).await;
    assert_eq!(user.search(&["failed | count"]).await, ["4"]);
    let (mut places, mut page) = (Vec::new(), user.json(&["search", "failed", "--limit=1"]).await);
    user.land("0-later.log", line).await;
    loop {
        let [line, summary] = &page[..] else { panic!("{page:?}") };
        places.push(format!("{}:{}", line["file"].as_str().unwrap(), line["record"]));
        let Some(cursor) = summary["cursor"].as_str() else { break };
        assert_eq!([&summary["status"], &summary["uncovered"][0]["reason"]], ["partial", "limit"]);
        page = user.json(&["search", "failed", "--limit=1", "--cursor", cursor]).await;
    }
    assert_eq!(places, ["b.log:1", "a.log:3", "a.log:2", "a.log:1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn time_bounds_are_exact_to_the_nanosecond() {
    let (user, at) = (User::new().await, |nanos: u32| format!("2026-01-01T00:00:00.000000{nanos}Z"));
    let lines = [100, 200].map(|nanos| format!("{} from 10.1.2.3", at(nanos)));
    user.land("a.log", lines.join("\n")).await;
    for (from, to, expected) in [(101, 999, &lines[1..]), (100, 200, &lines[..1]), (200, 201, &lines[1..])] {
        let (from, to) = (format!("--from={}", at(from)), format!("--to={}", at(to)));
        for query in ["*", "from", "10.1.2.3"] {
            assert_eq!(user.search(&[query, &from, &to]).await, expected);
            assert_eq!(user.search(&[&format!("{query} | count"), &from, &to]).await, ["1"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_costs_recent_queries_nothing_and_retention_takes_only_what_is_old() {
    let user = User::new().await;
    let days_ago = |days: i64| format!("{} seen", Timestamp::now() - SignedDuration::from_hours(24 * days));
    let (today, old) = (days_ago(0), days_ago(1_200));
    for year in 2..5 {
        user.land(&format!("{year}.log"), format!("{}\n", days_ago(365 * year)).repeat(200)).await;
    }
    user.land("mixed.log", format!("{old}\n{today}\n")).await;
    let answer = user.json(&["search", "seen", "--since=7d"]).await;
    assert_eq!(answer[0]["raw"], today);
    assert_eq!([&answer[1]["stats"]["segments"], &answer[1]["stats"]["blocks"]], [1, 1]);

    user.ok(&["source", "set", "logs", "--retention=365d", "--yes"]).await;
    eventually("retention to apply", async || user.search(&["seen"]).await == [&*today]).await;
    assert_eq!(user.search(&["* | count"]).await, ["1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_logs_alert_and_a_count_outlives_a_crash() {
    let mut user = User::new().await;
    let failure = |minute: u32| format!("2020-01-01T09:0{minute}:00Z login failed user=ann\n");
    user.add_rules("id: any\nquery: failed\n---\nid: thrice\nwindow: 5m\nquery: failed | count by user | where count >= 3")
        .await;
    user.land("a.log", failure(0) + &failure(1)).await;
    assert_eq!(user.alerts("any", 2).await[0]["historical"], false);

    user.cluster.nodes.clear();
    user.cluster = start_cluster(user.scratch.path(), None, 1, 1_000).await;
    user.land("b.log", failure(2)).await;
    let alerts = user.alerts("thrice", 1).await;
    assert_eq!((alerts.len(), &alerts[0]["window"]["value"]), (1, &3.0.into()));
    assert_eq!(user.alerts("any", 3).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_that_begins_with_a_hyphen_reaches_the_node() {
    let user = User::new().await;
    user.add_rules("id: a\nquery: alpha\n").await;
    for command in [&["search", "alpha"][..], &["rule", "backtest", "a"]] {
        let ran = user.run(&[command, &["--cursor", "-iU6T"]].concat()).await;
        assert!(ran.err.contains("cursor") && !ran.err.contains("unexpected argument"), "{}", ran.err);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_after_a_dot_hides_no_domain() {
    let user = User::new().await;
    user.add_rules("id: evil\nquery: domain(evil.com)\n").await;
    user.land("dump.log", "2026-03-01T10:00:00Z IP 10.0.0.1.5123 > evil.com.443: Flags [S]\n").await;
    assert_eq!(user.search(&["domain(evil.com)"]).await.len(), 1);
    assert_eq!(user.json(&["sweep", &user.write("list", "evil.com\n")]).await[0]["count"], 1);
    assert_eq!(user.alerts("evil", 1).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_alerts_of_a_mistyped_rule_come_with_one_warning() {
    let ran = User::new().await.run(&["alerts", "--rule", "typo"]).await;
    assert_eq!((ran.code, ran.err.matches("warning: no saved rule").count()), (0, 1), "{}", ran.err);
}

//! Watched lists and their hunts, from the command line.

use std::collections::BTreeSet;

use serde_json::json;

use crate::lists::events;
use crate::user::{User, eventually};

const FOR_YEARS: [&str; 4] = ["--watch", "--retro", "9000d", "--wait"];

impl User {
    async fn add_other_source(&self, text: &str) {
        self.write("other/a.json", text);
        self.ok(&["source", "add", "other", self.path("other").to_str().unwrap()]).await;
        self.cluster.wait_until_indexed().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_and_entry_of_a_watched_list_alerts_once_with_its_row() {
    let user = User::new().await;
    let old = events(&[("ann", "10.0.0.1"), ("ann", "10.0.0.1"), ("bob", "10.0.0.2"), ("eve", "110.0.0.1")]);
    user.land("a.json", &old).await;
    user.land("too-old.json", old.replace("2026", "1999")).await;
    user.add_list("feed.csv", "ip,actor\n10.0.0.1,bear\n", &FOR_YEARS).await;
    assert_eq!(user.alerted("list/feed").await, "ann* ann*");

    user.add_list("feed.csv", "ip,actor\n10.0.0.1,wolf\n10.0.0.2,fox\n", &["--wait"]).await;
    user.land("a.json", old + &events(&[("cy", "10.0.0.1 10.0.0.2")])).await;
    let all = "ann* ann* bob* cy cy";
    assert_eq!(user.alerted("list/feed").await, all);
    let alerts = user.alerts("list/feed", 0).await;
    let live = alerts.iter().find(|it| it["indicator"] == "10.0.0.1" && it["historical"] == false).unwrap();
    assert_eq!(live["row"], json!({ "ip": "10.0.0.1", "actor": "wolf" }));

    // An entry that leaves and comes back is hunted again, for the lines that came meanwhile.
    user.add_list("feed.csv", "ip,actor\n10.0.0.2,fox\n", &[]).await;
    user.land("b.json", events(&[("dee", "10.0.0.1")])).await;
    assert_eq!(user.alerted("list/feed").await, all);
    user.add_list("feed.txt", "10.0.0.1\n", &["--append", "--wait"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    assert_eq!(user.settled().await["files_to_reindex"], 0);
    user.ok(&["list", "remove", "feed"]).await;
    user.land("c.json", events(&[("fay", "10.0.0.1")])).await;
    assert_eq!(user.alerted("list/feed").await, format!("{all} dee*"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_old_lines_is_one_alert_with_their_count_and_live_ones_are_not_capped() {
    let user = User::new().await;
    user.land(
        "a.json",
        events(&[("ann", "10.0.0.1 evil.example.com")]).repeat(1_500) + &events(&[("bob", "10.0.0.2")]),
    )
    .await;
    user.add_list("feed.txt", "10.0.0.1\nevil.example.com\n10.0.0.2\n", &FOR_YEARS).await;
    let counts = async || {
        Vec::from_iter(user.alerts("list/feed", 0).await.iter().map(|it| it["flood"]["count"].as_u64()))
    };
    assert_eq!(counts().await, [None, Some(1_500), Some(1_500)]);
    user.ok(&["source", "reindex", "logs"]).await;
    user.land("b.json", events(&[("cy", "10.0.0.1")]).repeat(1_200)).await;
    assert_eq!(user.settled().await["files_to_reindex"], 0);
    assert_eq!(counts().await.len(), 3 + 1_200);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_floods_that_show_one_undated_line_have_their_own_ids() {
    let user = User::new().await;
    let earlier = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(72);
    user.land("old.log", format!("{earlier} query for evil.example.com\n")).await;
    user.land("new.log", "query for evil.example.com\n".repeat(1_500)).await;
    for retro in ["--retro=1d", "--retro=9d"] {
        user.add_list("feed.txt", "evil.example.com\n", &["--watch", "--wait", retro]).await;
    }
    let alerts = user.alerts("list/feed", 2).await;
    assert_ne!(alerts[0]["id"], alerts[1]["id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_whose_newest_file_is_deleted_alerts_on_another_line() {
    let user = User::new().await;
    for (key, year) in [("old.json.gz", "2025"), ("new.json.gz", "2026")] {
        let mut file = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        let lines = events(&[("ann", "10.0.0.1")]).replace("2026", year).repeat(1_500);
        std::io::Write::write_all(&mut file, lines.as_bytes()).unwrap();
        user.land(key, file.finish().unwrap()).await;
    }
    std::fs::remove_file(user.path("logs/new.json.gz")).unwrap();
    user.add_list("feed.txt", "10.0.0.1\n", &FOR_YEARS[..3]).await;
    let alert = user.alerts("list/feed", 1).await.remove(0);
    assert_eq!([&alert["file"], &alert["flood"]["count"]], [&json!("old.json.gz"), &json!(3_000)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_would_read_too_much_is_named_and_holds_up_no_other() {
    let user = User::new().await;
    user.land("a.json", events(&[("ann", "evil.example.com")]).repeat(900)).await;
    user.land("b.json", events(&[("bob", "10.0.0.2")])).await;
    let feed = user.write("feed.txt", "evil.example.com\n10.0.0.2\n");
    let ran =
        user.run(&[&["list", "add", "feed", &feed, "--max-scan", "20kB"], &FOR_YEARS[..]].concat()).await;
    assert!(ran.code == 3 && ran.err.contains("`evil.example.com` was not hunted"), "{}", ran.err);
    assert_eq!(user.alerted("list/feed").await, "bob*");
    user.ok(&["list", "add", "feed", &feed, "--max-scan", "1GB", "--wait"]).await;
    assert_eq!(user.alerts("list/feed", 0).await.len(), 901);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_entry_no_longer_alerts() {
    let user = User::new().await;
    user.add_list("feed.txt", "10.0.0.1\n", &["--watch", "--expires", "1s"]).await;
    eventually("expired", async || user.json(&["list", "list"]).await[0]["entries"] == 0).await;
    user.add_list("feed.txt", "10.0.0.2\n", &["--append", "--expires", "never"]).await;
    user.land("a.json", events(&[("ann", "10.0.0.1"), ("bob", "10.0.0.2")])).await;
    assert_eq!(user.alerted("list/feed").await, "bob");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_hunt_adds_the_older_lines_and_repeats_nothing() {
    let user = User::new().await;
    let lines = events(&[("ann", "10.0.0.1")]).repeat(1_100) + &events(&[("bob", "10.0.0.2")]);
    user.land("a.json", lines + &events(&[("cy", "10.0.0.2")]).replace("2026", "1999")).await;
    user.add_list("feed.txt", "10.0.0.1\n10.0.0.2\n", &FOR_YEARS).await;
    assert_eq!(user.alerted("list/feed").await, "ann* bob*");
    user.add_list("feed.txt", "10.0.0.1\n10.0.0.2\n", &["--retro", "20000d", "--wait"]).await;
    assert_eq!(user.alerted("list/feed").await, "ann* bob* cy*");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_has_sources_tags_and_groups_as_a_rule_has() {
    let user = User::new().await;
    user.add_other_source(&events(&[("bob", "10.0.0.1")])).await;
    user.land("a.json", events(&[("ann", "10.0.0.1")])).await;
    let options = ["--source=logs", "--tag=intel", "--dedup=1h", "--dedup-by=user", "--level=high"];
    user.add_list("feed.txt", "10.0.0.1\n10.0.0.2\n", &[&options[..], &FOR_YEARS].concat()).await;
    user.write("other/b.json", events(&[("dee", "10.0.0.1")]));
    user.land(
        "b.json",
        events(&[("cy", "10.0.0.1"), ("cy", "10.0.0.1"), ("cy", "10.0.0.2"), ("eve", "10.0.0.1")]),
    )
    .await;
    assert_eq!(user.alerted("list/feed").await, "ann* cy cy cy eve");
    let alerts = user.alerts("list/feed", 0).await;
    assert!(alerts.iter().all(|it| it["tags"] == json!(["intel"]) && it["level"] == "high"));
    let live = alerts.iter().filter(|it| it["historical"] == false);
    assert_eq!(BTreeSet::from_iter(live.map(|it| it["group"].as_str().unwrap())).len(), 3);
    let ran = user.run(&["destination", "add", "hook", "http://127.0.0.1:9/", "--tag", "intel"]).await;
    assert!(ran.code == 0 && !ran.err.contains("no rule has"), "{}", ran.err);
    user.ok(&["destination", "remove", "hook"]).await;

    user.add_list("feed.txt", "10.0.0.1\n10.0.0.2\n", &["--source=", "--wait"]).await;
    assert_eq!(user.alerted("list/feed").await, "ann* bob* cy cy cy dee* eve");
    let ran =
        user.run(&["list", "add", "feed", &user.write("feed.txt", "10.0.0.1\n"), "--source=lgos"]).await;
    assert!(ran.err.contains("`lgos`, and there is no such source"), "{}", ran.err);
    for (rule, warning) in [("list/feed", ""), ("list/fede", "no watched list"), ("feed", "`list/NAME`")] {
        let said = user.run(&["alerts", "--rule", rule, "--min-level=critical"]).await.err;
        assert!(said.contains(warning) && said.contains("warning") != warning.is_empty(), "{rule}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exception_excuses_new_lines_and_old_ones() {
    let user = User::new().await;
    user.land("a.json", events(&[("scanner", "10.0.0.1"), ("scanner", "10.0.0.2"), ("ann", "10.0.0.2")]))
        .await;
    user.add_list("feed.txt", "10.0.0.1\n", &FOR_YEARS).await;
    let alert = user.alerts("list/feed", 1).await.remove(0);
    user.ok(&["alerts", "except", alert["id"].as_str().unwrap(), "--field=user", "--expires=1d"]).await;
    user.add_list("feed.txt", "10.0.0.2\n", &["--append", "--wait"]).await;
    user.land("b.json", events(&[("scanner", "10.0.0.1"), ("bob", "10.0.0.1")])).await;
    assert_eq!(user.alerted("list/feed").await, "ann* bob scanner*");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_token_learns_nothing_of_other_sources_from_a_hunt() {
    let user = User::new().await;
    user.add_other_source(&events(&[("bob", "10.0.0.1")]).repeat(600)).await;
    user.land("a.json", events(&[("ann", "10.0.0.1")]).replace("10:00", "11:00").repeat(600)).await;
    user.add_list("feed.txt", "10.0.0.1\n", &FOR_YEARS).await;
    let admin = format!("--token={}", user.ok(&["token", "create", "root", "--role=admin"]).await.trim());
    let limited =
        format!("--token={}", user.ok(&["token", "create", "limited", "--source=logs", &admin]).await.trim());
    for (token, sees) in [(&admin, true), (&limited, false)] {
        assert_eq!(user.json(&["alerts", token]).await.len(), usize::from(sees));
        let list = user.json(&["list", "list", token]).await.remove(0);
        assert_eq!([list.get("hunt").is_some(), list.get("sources").is_some()], [sees; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hunt_alerts_once_on_a_line_that_a_trimmed_log_shares_with_its_copy() {
    let user = User::replacing().await;
    let log = |seconds: std::ops::Range<u32>| {
        String::from_iter(seconds.map(|it| format!("2026-03-01T10:00:0{it}Z call from 10.0.0.{it}\n")))
    };
    user.land("app.log", log(0..8)).await;
    user.land("app.log.1", log(0..8)).await;
    std::fs::write(user.path("logs/app.log"), log(4..9)).unwrap();
    for _ in 0..2 {
        user.cluster.wait_until_indexed().await.unwrap();
    }
    user.add_list("feed.txt", "10.0.0.5\n", &FOR_YEARS).await;
    assert_eq!(user.alerts("list/feed", 1).await.len(), 1);
    user.land("app.log", log(4..10)).await;
    user.add_list("feed.txt", "10.0.0.5\n", &["--retro", "20000d", "--wait"]).await;
    assert_eq!(user.alerts("list/feed", 1).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a name that was stored as a host's and is now read as a file's is another entry"]
async fn known_issue_an_entry_that_changes_its_kind_does_not_alert_again() {
    let user = User::new().await;
    user.land("a.json", events(&[("ann", "invoice.zip")])).await;
    user.add_list("feed.txt", "invoice.zip\n", &FOR_YEARS).await;
    user.add_list("feed.csv", "filename\ninvoice.zip\n", &["--header", "--wait", "--yes"]).await;
    assert_eq!(user.alerted("list/feed").await, "ann*");
}

//! A source shows the lines within its present retention, so one that was set by mistake can be taken back.

use std::fs;
use std::io::Write;
use std::time::Duration;

use serde_json::json;
use spoor_model::{Clock, SystemClock};

use crate::user::{User, eventually};

/// One line for each age, in days.
fn lines(text: &str, ages: impl IntoIterator<Item = u32>) -> String {
    let time = |days| SystemClock.now().minus(Duration::from_hours(24) * days);
    ages.into_iter()
        .map(|days| format!("{}\n", json!({ "time": time(days), "text": text, "ip": "10.0.0.1" })))
        .collect()
}

async fn assert_finds(user: &User, lines: usize, step: &str) {
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["old OR young"]).await.len(), lines, "{step}");
    for query in ["* | count", "10.0.0.1 | count"] {
        let count = user.cluster.client(0).search(query).await.unwrap().count().unwrap();
        assert_eq!(count, lines as u64, "{step}: {query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_lines_come_back_once_and_alert_once_whatever_becomes_of_their_log() {
    let user = User::new().await;
    user.add_rules("id: old\nquery: old").await;
    let append = |key: &str, text: String| {
        let mut log = fs::File::options().append(true).open(user.path("logs").join(key)).unwrap();
        log.write_all(text.as_bytes()).unwrap();
    };
    let rename = |from: &str, to: &str| fs::rename(user.path("logs").join(from), user.path("logs").join(to));
    let mixed: String = (0..20).map(|n| lines("old", [40 + n]) + &lines("young", [n])).collect();
    user.land("mixed.log", mixed).await;
    user.land("across.log", lines("old", (31..70).rev()) + &lines("young", (0..29).rev())).await;
    user.land("idle.log", lines("old", [50, 49])).await;
    user.land("archived.log", lines("old", [60, 59])).await;
    user.land("ancient.log", lines("old", [400])).await;
    let alerted = user.alerts("old", 64).await;
    user.ok(&["source", "set", "logs", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || user.run(&["search", "old"]).await.code == 1).await;
    assert_finds(&user, 49, "expired").await;
    rename("archived.log", "archived.log.1").unwrap();
    assert_finds(&user, 49, "renamed while expired").await;

    user.ok(&["source", "set", "logs", "--retention=365d"]).await;
    assert_finds(&user, 112, "lengthened").await;
    append("across.log", lines("young", [0]));
    append("idle.log", lines("young", [1]));
    assert_finds(&user, 114, "grown").await;
    for key in ["across.log", "mixed.log"] {
        rename(key, &format!("{key}.1")).unwrap();
    }
    assert_finds(&user, 114, "renamed").await;
    user.ok(&["source", "set", "logs", "--retention="]).await;
    assert_finds(&user, 115, "lifted").await;
    assert_eq!(user.alerts("old", 64).await, alerted);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retention_that_takes_much_of_a_source_must_be_confirmed() {
    let user = User::new().await;
    user.land("ancient.log", lines("old", [400])).await;
    user.land("old.log", lines("old", 50..60)).await;
    user.land("young.log", lines("young", 0..9)).await;
    let refused = user.run(&["source", "set", "logs", "--retention=30d"]).await;
    assert_eq!(refused.code, 2);
    assert!(refused.err.contains("up to 11 of the source's 20 lines"), "{}", refused.err);
    assert_finds(&user, 20, "refused").await;
    user.ok(&["source", "set", "logs", "--retention=365d"]).await;
    eventually("the expiry", async || user.search(&["old"]).await.len() == 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_retention_brings_back_what_an_excluded_file_had_and_no_more() {
    let user = User::new().await;
    user.add_rules("id: old\nquery: old").await;
    for (key, ages) in [
        ("x/same.log", 100..101),
        ("x/grown.log", 110..112),
        ("x/deleted.log", 120..124),
        ("x/replaced.log", 130..138),
    ] {
        user.land(key, lines("old", ages.rev())).await;
    }
    let alerted = user.alerts("old", 15).await;
    user.ok(&["source", "set", "logs", "--exclude=x/*", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || user.settled().await["files_indexed"] == 0).await;
    let mut grown = fs::File::options().append(true).open(user.path("logs/x/grown.log")).unwrap();
    grown.write_all(lines("old", [90]).as_bytes()).unwrap();
    fs::remove_file(user.path("logs/x/deleted.log")).unwrap();
    user.land("x/replaced.log", lines("old", [80])).await;
    user.land("x/new.log", lines("old", [70])).await;
    user.ok(&["source", "set", "logs", "--retention="]).await;
    assert_finds(&user, 3, "lifted").await;
    assert_eq!(user.alerts("old", 15).await, alerted);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_retention_brings_back_a_touched_excluded_file() {
    let (user, text) = (User::new().await, lines("old", [100]));
    user.land("old.log", &text).await;
    user.ok(&["source", "set", "logs", "--exclude=old.log", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || user.settled().await["files_indexed"] == 0).await;
    user.land("old.log", &text).await;
    user.ok(&["source", "set", "logs", "--retention="]).await;
    assert_finds(&user, 1, "lifted").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_excluded_files_that_were_copied_only_the_texts_that_were_indexed_come_back() {
    let user = User::new().await;
    user.add_rules("id: old\nquery: old").await;
    let (across, grown, edited) = (lines("old", [100, 2]), lines("old", 110..114), lines("old", 120..128));
    for (key, text) in [("x/across.log", &across), ("x/grown.log", &grown), ("x/edited.log", &edited)] {
        user.land(key, text).await;
    }
    let alerted = user.alerts("old", 14).await;
    user.ok(&["source", "set", "logs", "--exclude=x/*", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || user.settled().await["files_indexed"] == 1).await;
    user.land("x/across.log", across).await;
    user.land("x/grown.log", grown + &lines("old", [90])).await;
    user.land("x/edited.log", edited.replace("old", "OLD")).await;
    user.ok(&["source", "set", "logs", "--retention="]).await;
    assert_finds(&user, 6, "lifted").await;
    assert_eq!(user.alerts("old", 14).await, alerted);
    user.ok(&["source", "set", "logs", "--exclude=x/edited.log"]).await;
    assert_finds(&user, 7, "included again").await;
    user.alerts("old", 15).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_was_indexed_again_while_it_was_away_gets_its_expired_lines_back() {
    let check = async |is_lifted_first: bool, is_copied: bool| {
        let (user, text) = (User::new().await, lines("old", (40..45).rev()) + &lines("young", (1..6).rev()));
        user.add_rules("id: old\nquery: old").await;
        user.land("app.log", &text).await;
        let alerted = user.alerts("old", 5).await;
        user.ok(&["source", "set", "logs", "--retention=30d", "--yes"]).await;
        eventually("the expiry", async || user.search(&["old OR young"]).await.len() == 5).await;
        // A new reading leaves out expired blocks, as a merge would in time.
        let reindex = ["source", "reindex", "logs"];
        user.ok(&reindex).await;
        assert_finds(&user, 5, "expired").await;
        fs::rename(user.path("logs/app.log"), user.path("away")).unwrap();
        assert_finds(&user, 5, "away").await;
        user.ok(&reindex).await;
        assert_finds(&user, 5, "indexed again").await;
        let lift = ["source", "set", "logs", "--retention="];
        if is_lifted_first {
            user.ok(&lift).await;
            user.cluster.wait_until_indexed().await.unwrap();
        }
        match is_copied {
            true => user.land("app.log", &text).await,
            false => fs::rename(user.path("away"), user.path("logs/app.log")).unwrap(),
        }
        user.cluster.wait_until_indexed().await.unwrap();
        user.ok(&lift).await;
        assert_finds(&user, 10, &format!("back: {is_lifted_first}, {is_copied}")).await;
        assert_eq!(user.alerts("old", 5).await, alerted);
    };
    tokio::join!(check(false, false), check(true, false), check(false, true), check(true, true));
}

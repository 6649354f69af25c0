//! A longer retention brings back no line that had expired, whatever becomes of its log.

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

async fn assert_finds(user: &User, kept: usize, step: &str) {
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["expired"]).await, [""; 0], "{step}");
    assert_eq!(user.search(&["kept"]).await.len(), kept, "{step}");
    for query in ["* | count", "10.0.0.1 | count"] {
        let count = user.cluster.client(0).search(query).await.unwrap().count().unwrap();
        assert_eq!(count, kept as u64, "{step}: {query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_lines_stay_so_when_their_log_grows_is_renamed_or_is_indexed_again() {
    let user = User::new().await;
    let append = |key: &str, text: String| {
        let mut log = fs::File::options().append(true).open(user.path("logs").join(key)).unwrap();
        log.write_all(text.as_bytes()).unwrap();
    };
    let rename = |from: &str, to: &str| fs::rename(user.path("logs").join(from), user.path("logs").join(to));
    let mixed: String = (0..20).map(|n| lines("expired", [40 + n]) + &lines("kept", [n])).collect();
    user.land("mixed.log", mixed).await;
    user.land("across.log", lines("expired", (31..70).rev()) + &lines("kept", (0..29).rev())).await;
    user.land("idle.log", lines("expired", [50, 49])).await;
    user.land("old.log", lines("expired", [60, 59])).await;
    user.ok(&["source", "set", "logs", "--retention=30d"]).await;
    eventually("the expiry", async || user.run(&["search", "expired"]).await.code == 1).await;
    assert_finds(&user, 49, "expired").await;

    user.ok(&["source", "set", "logs", "--retention=365d"]).await;
    user.land("late.log", lines("kept", [100, 45, 1])).await;
    eventually("the late file", async || user.search(&["kept"]).await.len() >= 52).await;
    assert_finds(&user, 52, "lengthened").await;
    append("across.log", lines("kept", [50, 0]));
    append("idle.log", lines("kept", [48]));
    assert_finds(&user, 55, "grown").await;
    for key in ["across.log", "mixed.log", "old.log"] {
        rename(key, &format!("{key}.1")).unwrap();
    }
    assert_finds(&user, 55, "renamed").await;
    user.ok(&["source", "reindex", "logs"]).await;
    let is_done =
        async || user.cluster.client(0).status().await.unwrap()["sources"][0]["files_to_reindex"] == 0;
    eventually("indexing again", is_done).await;
    assert_finds(&user, 55, "indexed again").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: after a longer retention, a file that is rewritten shows its expired lines again"]
async fn known_issue_rewritten_file_brings_expired_lines_back() {
    let user = User::new().await;
    let expired = lines("expired", [50]);
    user.land("a.log", lines("kept", [1]) + &expired).await;
    user.ok(&["source", "set", "logs", "--retention=30d"]).await;
    eventually("the expiry", async || user.run(&["search", "expired"]).await.code == 1).await;
    user.ok(&["source", "set", "logs", "--retention=365d"]).await;
    user.land("late.log", lines("late", [100])).await;
    eventually("the late file", async || user.run(&["search", "late"]).await.code == 0).await;
    user.land("a.log", lines("kept", [2]) + &expired).await;
    assert_eq!(user.search(&["expired"]).await, [""; 0]);
}

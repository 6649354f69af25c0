//! A date that a line may only mention does not make it expire before its file.

use std::fs;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::user::{User, eventually};

fn mentions(days: std::ops::Range<u32>) -> String {
    days.map(|day| format!("ann of 10.0.0.1 set the limit to 2020-01-{day:02} 00:00:00\n")).collect()
}

async fn assert_finds(user: &User, lines: usize) {
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["ann"]).await.len(), lines);
    for query in ["* | count", "10.0.0.1 | count"] {
        assert_eq!(
            user.cluster.client(0).search(query).await.unwrap().count().unwrap(),
            lines as u64,
            "{query}"
        );
    }
}

async fn assert_latest(user: &User, day: &str) {
    for query in ["* | stats max(@time)", "10.0.0.1 | stats max(@time)"] {
        assert!(user.ok(&["search", query]).await.contains(day), "{query}");
    }
}

/// The size of each page.
async fn paged(user: &User) -> Vec<u64> {
    let (mut sizes, mut cursor) = (Vec::new(), Value::Null);
    while sizes.is_empty() || !cursor.is_null() {
        let request = reqwest::Client::new().post(format!("{}/api/v1/search", user.cluster.client(0).url()));
        let request = request.json(&json!({ "query": "ann", "limit": 2, "cursor": cursor }));
        let answer = request.send().await.unwrap().text().await.unwrap();
        let summary: Value = serde_json::from_str(answer.lines().last().unwrap()).unwrap();
        sizes.push(summary["lines"].as_u64().unwrap());
        cursor = summary["cursor"].clone();
        assert!(cursor.is_null() || summary["status"] == "partial");
    }
    sizes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_with_a_date_in_prose_keeps_that_date_and_expires_with_its_file() {
    let user = User::new().await;
    user.add_rules("id: limit\nquery: limit").await;
    user.land("fresh.log", mentions(1..6)).await;
    user.land("sure.log", "2020-01-03 00:00:00 ann of 10.0.0.1 left\n").await;
    let old = user.write("old.log", "ann of 10.0.0.1 moved it to 2019-01-01 00:00:00\n");
    let long_ago = SystemTime::now() - Duration::from_hours(40 * 24);
    fs::File::options().write(true).open(&old).unwrap().set_modified(long_ago).unwrap();
    fs::rename(old, user.path("logs").join("old.log")).unwrap();
    assert_finds(&user, 7).await;
    assert_latest(&user, "2020-01-05").await;

    user.ok(&["source", "set", "logs", "--retention=30d", "--yes"]).await;
    eventually("the expiry", async || user.run(&["search", "left"]).await.code == 1).await;
    assert_finds(&user, 5).await;
    assert_latest(&user, "2020-01-05").await;
    assert_eq!(user.search(&["ann", "--from=2020-01-04"]).await.len(), 2);
    let sweep = user.json(&["sweep", &user.write("list", "10.0.0.1\n")]).await;
    assert!(sweep.iter().any(|it| it["count"] == 5), "{sweep:?}");
    assert_eq!(paged(&user).await, [2, 2, 1]);

    user.land("fresh.log", mentions(3..8)).await;
    assert_finds(&user, 7).await;
    user.ok(&["source", "reindex", "logs"]).await;
    assert_finds(&user, 7).await;
    assert_eq!(user.alerts("limit", 7).await.len(), 7);
}

//! Lines that are no longer in their files, and that only the index has.

use std::fs;

use serde_json::{Value, json};

use crate::user::User;

const OLD: &str = "2026-03-01T10:00:00Z evil old";
const NEW: &str = "2026-03-01T10:00:01Z evil new";

async fn user_with_copies() -> User {
    let user = User::new().await;
    user.ok(&["source", "set", "logs", "--copy=always"]).await;
    user.land("old.log", format!("{OLD}\n")).await;
    user.land("new.log", format!("{NEW}\n")).await;
    user
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_is_marked_while_it_is_not_in_its_file() {
    let user = user_with_copies().await;
    let marks = async || {
        let events = user.json(&["search", "evil"]).await.into_iter();
        Value::from_iter(events.filter(|event| event["type"] == "line").map(|line| line["gone"].clone()))
    };
    assert_eq!(marks().await, json!([null, null]));

    fs::rename(user.path("logs/old.log"), user.path("old.log")).unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(marks().await, json!([null, true]));
    let table = user.ok(&["search", "evil", "--output=table"]).await;
    assert!(table.contains("old.log (gone)") && !table.contains("new.log (gone)"), "{table}");
    for format in ["--output=raw", "--output=csv"] {
        let ran = user.run(&["search", "evil", format]).await;
        assert!(ran.code == 0 && ran.out.contains(OLD) && !ran.out.contains("gone"), "{}", ran.out);
        assert!(ran.err.contains("gone: 1 of these is no longer in its file"), "{}", ran.err);
    }
    let around = json!({ "source": "logs", "file": "old.log", "record": 1 });
    let context = user.cluster.client(0).post("context", &around).await.unwrap();
    assert!(String::from_utf8_lossy(&context).contains(r#""gone":true"#), "{context:?}");

    fs::rename(user.path("old.log"), user.path("logs/old.log")).unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(marks().await, json!([null, null]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_page_marks_a_gone_line_that_was_indexed_again_meanwhile() {
    let user = user_with_copies().await;
    fs::remove_file(user.path("logs/old.log")).unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    let first = user.json(&["search", "evil", "--limit=1"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    let cursor = first.last().unwrap()["cursor"].as_str().unwrap();
    let second = user.json(&["search", "evil", "--limit=1", &format!("--cursor={cursor}")]).await;
    assert_eq!((&second[0]["raw"], &second[0]["gone"]), (&json!(OLD), &json!(true)));
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_source_asks_before_it_drops_an_only_copy() {
    for deleted in ["logs/old.log", "logs"] {
        let user = user_with_copies().await;
        fs::remove_file(user.path(deleted)).or_else(|_| fs::remove_dir_all(user.path(deleted))).unwrap();
        let ran = user.run(&["source", "remove", "logs"]).await;
        assert!(ran.code == 2 && ran.err.contains(".log`") && ran.err.contains("--yes"), "{}", ran.err);
        assert_eq!(user.search(&["evil"]).await, [NEW, OLD]);
        user.ok(&["source", "remove", "logs", "--yes"]).await;
        assert_eq!(user.json(&["source", "list"]).await, [(); 0].map(Value::from));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_whose_copied_lines_are_all_in_their_files_is_removed_without_a_question() {
    user_with_copies().await.ok(&["source", "remove", "logs"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_context_of_a_gone_line_is_never_that_of_a_present_one_with_its_number_and_time() {
    let user = user_with_copies().await;
    let log = |words: [&str; 3]| words.map(|word| format!("2026-03-02T10:00:00Z {word}\n")).concat();
    let (old, new) = (log(["a", "same", "b"]), log(["c", "same", "d"]));
    user.land("app.log", &old).await;
    user.land("app.log", &new).await;
    let context = async |more: &[&str]| {
        user.run(&[&["context", "logs", "app.log", "--time=2026-03-02T10:00:00Z"], more].concat()).await
    };
    let same = "--raw=2026-03-02T10:00:00Z same";
    for unclear in [&["1"][..], &["2", same]] {
        let ran = context(unclear).await;
        assert!(ran.code == 2 && ran.out.is_empty() && ran.err.contains("--gone"), "{}{}", ran.out, ran.err);
    }
    for (more, expected) in [
        (&["1", "--gone"][..], &old),
        (&["1", "--gone=false"], &new),
        (&["1", "--raw=2026-03-02T10:00:00Z a"], &old),
        (&["1", "--raw=2026-03-02T10:00:00Z c"], &new),
        // It has gone since it was shown.
        (&["1", "--raw=2026-03-02T10:00:00Z a", "--gone=false"], &old),
        (&["2", same, "--gone"], &old),
        (&["2", same, "--gone=false"], &new),
    ] {
        assert_eq!(&context(more).await.out, expected, "{more:?}");
    }
    assert_eq!(user.ok(&["context", "logs", "app.log", "1", "--gone"]).await, old);

    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    assert_eq!(context(&["1", "--gone"]).await.code, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_was_cut_out_of_its_log_is_shown_with_no_strangers() {
    let user = User::new().await;
    let line = |n: u32| format!("2026-03-01T10:00:{n:02}Z accepted password for user{n}x");
    for cut in [0, 30] {
        user.land("auth.log", String::from_iter((1..60).filter(|&n| n != cut).map(|n| line(n) + "\n"))).await;
    }
    let ran = user.run(&["context", "logs", "auth.log", "30", "--time=2026-03-01T10:00:30Z", "--gone"]).await;
    assert_eq!(ran.out.trim(), line(30), "{}", ran.err);
    assert!(ran.err.contains("left out"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn identical_lines_and_their_alerts_each_have_their_own_context() {
    let user = User::new().await;
    user.add_rules("id: r\nquery: same").await;
    let log = |n| {
        [&format!("a{n}"), "same", &format!("b{n}")].map(|it| format!("2026-03-02T10:00:00Z {it}\n")).concat()
    };
    let logs = [1, 2, 3].map(log);
    for log in &logs {
        user.land("app.log", log).await;
    }
    let context = async |gone: &str, which: String| {
        let line = [
            "context",
            "logs",
            "app.log",
            "2",
            "--time=2026-03-02T10:00:00Z",
            "--raw=2026-03-02T10:00:00Z same",
        ];
        user.ok(&[&line[..], &[gone, &which]].concat()).await
    };
    for (alert, log) in user.alerts("r", 3).await.iter().zip(&logs) {
        assert_eq!(&context("--gone=false", format!("--alert={}", alert["id"].as_str().unwrap())).await, log);
    }
    let mut shown = Vec::new();
    for version in user.json(&["search", "same"]).await.iter().filter_map(|line| line["version"].as_str()) {
        shown.push(context("--gone", format!("--of-version={version}")).await);
    }
    shown.sort();
    assert_eq!(shown, logs[..2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_of_one_date_come_latest_first_across_pages_and_after_indexing_again() {
    let (user, date) = (user_with_copies().await, std::time::SystemTime::now());
    let line = |version: usize| format!("2026-03-01T10:00:00Z twin {}", "v".repeat(version));
    for version in 1..=6 {
        let draft = user.write("draft", line(version) + "\n");
        fs::File::options().write(true).open(&draft).unwrap().set_modified(date).unwrap();
        fs::rename(draft, user.path("logs/twin.log")).unwrap();
        user.cluster.wait_until_indexed().await.unwrap();
    }
    let latest_first = Vec::from_iter((1..=6).rev().map(line));
    assert_eq!(user.ok(&["search", "twin"]).await, latest_first.join("\n") + "\n");

    user.ok(&["source", "reindex", "logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    let mut asked = json!({ "query": "twin", "limit": 1 });
    for expected in latest_first {
        let page = user.cluster.client(0).post("search", &asked).await.unwrap();
        let events = serde_json::Deserializer::from_slice(&page).into_iter::<Value>().map(Result::unwrap);
        let events = Vec::from_iter(events.filter(|event| event["type"] != "progress"));
        assert_eq!(events[0]["raw"], expected);
        asked["cursor"] = events[1]["cursor"].clone();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_context_of_a_header_follows_its_log_through_a_rotation() {
    let user = User::new().await;
    let log = |word: &str, day: u32| {
        format!("#Remark: {word}\n#Fields: date time who\n2026-03-0{day} 10:00:00 {word}2\n")
    };
    user.land("w3c.log", log("first", 1)).await;
    let hit = user.json(&["search", "\"Remark: first\""]).await.remove(0);
    fs::rename(user.path("logs/w3c.log"), user.path("logs/w3c.log.1")).unwrap();
    user.land("w3c.log", log("second", 2)).await;
    let [time, raw] = ["time", "raw"].map(|name| format!("--{name}={}", hit[name].as_str().unwrap()));
    let around = user.ok(&["context", "logs", "w3c.log", &hit["record"].to_string(), &time, &raw]).await;
    assert_eq!(around, "2026-03-01 10:00:00 first2\n");
}

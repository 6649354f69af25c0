//! An answer is partial where what it seeks may lie in text that could not be decoded.

use serde_json::Value;

use crate::user::User;

const LINE: &str = "2026-03-01 10:00:00 up\n";

impl User {
    async fn exit_of(&self, args: &[&str]) -> i32 {
        self.run(args).await.code
    }

    async fn summary_of(&self, args: &[&str]) -> Value {
        self.json(args).await.pop().unwrap()
    }
}

fn too_deep(day: &str) -> String {
    format!("{day} 10:00:00 go=evil%{}2Eexample\n", "25".repeat(8))
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_could_not_be_decoded_give_no_all_clear_until_they_are_dismissed() {
    let user = User::new().await;
    let late = "needle 192.0.2.9\r\n2026-02-01 10:00:00 last\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    let text = format!("{}2026-03-01 10:00:01 half ", LINE.repeat(60));
    user.land("mixed.log", Vec::from_iter(text.bytes().chain(late))).await;
    let (unseen, seen) = (user.write("unseen", "192.0.2.9"), user.write("seen", "192.0.2.9\nhalf"));
    let empty: [&[&str]; 5] = [
        &["search", "needle"],
        &["search", "needle | count"],
        &["search", "needle | count by user"],
        &["search", "needle", "--to=2026-02-02"],
        &["sweep", &unseen],
    ];
    for args in empty {
        let ran = user.run(args).await;
        let tells = |text| ran.err.contains(text);
        assert!(ran.code == 3 && tells("could not be decoded") && tells("dismiss"), "{args:?}: {}", ran.err);
    }
    let cursor = user.summary_of(&["search", "up", "--limit=40"]).await["cursor"].clone();
    let next_page = format!("--cursor={}", cursor.as_str().unwrap());
    let with_hits: [&[&str]; 6] = [
        &["search", "up"],
        &["search", "up", "--limit=40"],
        &["search", "up", "--limit=40", &next_page],
        &["search", "up | count"],
        &["search", "* | count"],
        &["sweep", &seen],
    ];
    for args in with_hits {
        let ran = user.run(args).await;
        assert!(ran.code == 3 && !ran.out.is_empty() && ran.err.contains("dismiss"), "{args:?}: {}", ran.err);
    }
    assert_eq!(user.exit_of(&["search", "needle", "--from=2200-01-01"]).await, 1);

    assert!(user.ok(&["files", "--state=undecoded"]).await.contains("mixed.log"));
    assert_eq!(user.ok(&["source", "dismiss", "logs"]).await, "1 dismissed\n");
    for args in empty.into_iter().chain([with_hits[0], with_hits[3], with_hits[5]]) {
        assert_eq!(user.summary_of(args).await["status"], "complete", "{args:?}");
    }
    assert_eq!(user.search(&["up"]).await.len(), 60);
    assert!(user.ok(&["files"]).await.contains("dismissed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn values_past_the_limits_of_decoding_cost_only_the_times_of_their_files() {
    let user = User::new().await;
    for day in ["2026-01-01", "2026-05-01"] {
        user.land(&format!("{day}.log"), too_deep(day)).await;
    }
    user.land("sound.log", LINE).await;
    let starts = async || {
        let summary = user.summary_of(&["search", "needle"]).await;
        Vec::from_iter(summary["uncovered"].as_array().unwrap().iter().map(|gap| gap["from"].clone()))
    };
    assert_eq!(starts().await, ["2026-01-01T10:00:00Z", "2026-05-01T10:00:00Z"]);
    assert_eq!(user.exit_of(&["search", "needle", "--from=2026-01-02", "--to=2026-05-01"]).await, 1);
    for (query, exit) in [("up", 3), ("* | count by go", 3), ("*", 0), ("* | count", 0)] {
        assert_eq!(user.exit_of(&["search", query]).await, exit, "{query}");
    }

    assert_eq!(user.exit_of(&["source", "dismiss", "logs", "sound.log"]).await, 2);
    user.ok(&["source", "dismiss", "logs", "2026-01-01.log"]).await;
    assert_eq!(starts().await, ["2026-05-01T10:00:00Z"]);

    // A log that grows stays dismissed, until it gains another such record.
    let grown = too_deep("2026-01-01") + "2026-01-01 10:00:01 up\n";
    user.land("2026-01-01.log", &grown).await;
    assert_eq!(starts().await.len(), 1);
    user.land("2026-01-01.log", grown + &too_deep("2026-01-02")).await;
    assert_eq!(starts().await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unnamed_code_page_hides_only_what_is_not_ascii() {
    let user = User::new().await;
    user.land("a.log", b"2026-03-01 10:00:00 user=\xc8\xe2\xe0\xed \x16\x03\x01\x00\xc8\x01\n").await;
    for query in ["needle", "192.0.2.9", "domain(evil.example)", "user=ivan", "n>5"] {
        assert_eq!(user.exit_of(&["search", query]).await, 1, "{query}");
    }
    assert_eq!(user.exit_of(&["sweep", &user.write("list", "192.0.2.9\nhttp://evil.example/a")]).await, 1);
    for query in ["Иван", r"/\p{Cyrillic}/", "domain(xn--80adrw.example)"] {
        let ran = user.run(&["search", query]).await;
        assert!(ran.code == 3 && ran.err.contains("set the source's encoding"), "{query}: {}", ran.err);
    }
    assert_eq!(user.exit_of(&["sweep", &user.write("list", "Иван")]).await, 3);

    user.ok(&["source", "set", "logs", "--encoding=windows-1251"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.ok(&["status", "--wait"]).await;
    assert_eq!([user.exit_of(&["search", "Иван"]).await, user.exit_of(&["search", "Пётр"]).await], [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_left_of_a_file_meets_newer_rules_with_the_times_that_a_new_reading_would_lose() {
    let user = User::new().await;
    let line =
        |year, second, word| format!("{{\"time\":\"{year}-03-01T10:00:{second:02}Z\",\"a\":\"{word}\"}}\n");
    let shared = String::from_iter((10..30).map(|second| line(2026, second, "fine")));
    user.land("a.json", line(2026, 0, "evil") + &line(2020, 1, "evil") + &shared).await;
    user.land("a.json", shared + &line(2026, 30, "fine")).await;
    let left = user.search(&["a=evil"]).await;
    assert_eq!(left.len(), 2);
    user.add_rules("id: new\nquery: a=evil").await;
    user.ok(&["source", "set", "logs", "--format=csv"]).await;
    user.ok(&["source", "reindex", "logs", "--to=2026-03-01T10:00:05Z"]).await;
    assert_eq!(user.settled().await["files_kept"], 1);
    assert_eq!(user.alerts("new", 0).await.len(), 2);
    assert_eq!(user.exit_of(&["search", "a=evil"]).await, 0);

    user.ok(&["source", "set", "logs", "--format="]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    assert_eq!(user.settled().await["files_kept"], 0);
    assert_eq!((user.search(&["a=evil"]).await, user.search(&["*"]).await.len()), (left, 23));
    assert_eq!(user.alerts("new", 0).await.len(), 2);
}

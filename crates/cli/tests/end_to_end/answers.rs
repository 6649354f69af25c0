//! An answer is for all of its request, and says what it rests on.

use serde_json::Value;

use crate::user::User;

async fn user() -> User {
    let user = User::new().await;
    user.land(
        "03/a.log",
        String::from_iter((1..5).map(|n| format!("2026-03-01T10:00:0{n}Z wipe 10.1.2.{n}\n"))),
    )
    .await;
    user
}

async fn summary(user: &User, args: &[&str]) -> Value {
    user.json(args).await.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn later_pages_start_where_the_first_did() {
    let user = user().await;
    let first = summary(&user, &["search", "wipe", "--from=2026-03-01T10:00:00Z", "--limit=2"]).await;
    let cursor = first["cursor"].as_str().unwrap();
    assert_eq!(user.search(&["wipe", "--since=1s", "--cursor", cursor]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_page_has_no_gap_for_a_source_that_came_after_the_first() {
    let user = user().await;
    let mut page = summary(&user, &["search", "wipe", "--limit=1"]).await;
    user.write("other/a.log", "2026-03-01T10:00:00Z other\n");
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    for limit in ["--limit=1", "--limit=9"] {
        page = summary(&user, &["search", "wipe", limit, "--cursor", page["cursor"].as_str().unwrap()]).await;
    }
    assert_eq!(page["status"], "complete", "{page}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_page_is_partial_if_its_source_was_removed_and_added_again() {
    let user = user().await;
    let first = summary(&user, &["search", "wipe", "--limit=1"]).await;
    user.ok(&["source", "remove", "logs", "--yes"]).await;
    user.ok(&["source", "add", "logs", user.path("logs").to_str().unwrap()]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    let page = summary(&user, &["search", "wipe", "--cursor", first["cursor"].as_str().unwrap()]).await;
    assert_eq!(page["status"], "partial", "{page}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_takes_a_name_under_file_for_a_files() {
    let user = User::new().await;
    user.land("a.log", "saved my_invoice.zip\n").await;
    let list = user.write("ecs.json", r#"[{"file":{"name":"invoice.zip"}}]"#);
    user.ok(&["sweep", &list]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn later_pages_of_a_backtest_start_where_the_first_did() {
    let user = user().await;
    user.add_rules("id: r\nquery: wipe").await;
    let first = summary(&user, &["rule", "backtest", "r", "--from=2026-03-01T10:00:00Z", "--limit=2"]).await;
    let cursor = first["cursor"].as_str().unwrap();
    assert_eq!(
        summary(&user, &["rule", "backtest", "r", "--since=1s", "--cursor", cursor]).await["lines"],
        2
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_page_keeps_to_a_narrower_start() {
    let user = user().await;
    let first = summary(&user, &["search", "wipe", "--limit=2"]).await;
    let cursor = first["cursor"].as_str().unwrap();
    for (from, lines) in [("--from=2026-03-01T10:00:02Z", 1), ("--from=2026-03-01T10:00:04Z", 0)] {
        assert_eq!(user.search(&["wipe", from, "--cursor", cursor]).await.len(), lines);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn json_stays_json_whatever_characters_it_holds() {
    let told = user().await.ok(&["explain", "--json", "a=/wipe\u{202e}\u{9b}/"]).await;
    assert!(told.is_ascii(), "{told}");
    assert!(serde_json::from_str::<Value>(&told).unwrap()["query"].as_str().unwrap().contains('\u{202e}'));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_s_test_reads_the_hidden_logs_that_a_source_does() {
    let user = User::new().await;
    for name in ["sample/.pm2/out.log", "sample/.app.log.1", "sample/.git/config"] {
        user.write(name, "2026-03-01T10:00:00Z wipe\n");
    }
    user.write("sample/.app.log.swp", "b0VIM 9.0\0\0\0\0\x10\0\0\n2026-03-01T10:00:00Z wipe\n");
    let (rule, folder) = (user.write("r.yml", "id: r\nquery: wipe"), user.path("sample"));
    assert_eq!(user.json(&["rule", "test", &rule, folder.to_str().unwrap()]).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_page_names_a_gap_that_has_ended_since_the_first() {
    // A failed file's gap ends 26 hours after it landed, and the first page must lie beyond that.
    let (user, later) = (User::new().await, jiff::Timestamp::now() + jiff::SignedDuration::from_hours(72));
    let line =
        |n| format!("{{\"time\":\"{}\",\"act\":\"wipe\"}}\n", later + jiff::SignedDuration::from_secs(n));
    user.land("a.json", String::from_iter((1..5).map(line))).await;
    user.land("old.gz", [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3, 0xff, 0xff, 0xff, 0xff]).await;
    let first = summary(&user, &["search", "wipe", "--limit=2"]).await;
    assert!(first["uncovered"].as_array().unwrap().iter().all(|gap| gap["reason"] == "limit"), "{first}");
    user.land("old.gz", "2023-01-01T00:00:00Z wipe\n").await;
    let last = summary(&user, &["search", "wipe", "--cursor", first["cursor"].as_str().unwrap()]).await;
    assert!(last["lines"] == 2 && last["status"] == "partial", "{last}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_is_read_in_the_zone_that_it_names() {
    assert_eq!(user().await.search(&["wipe", "--from=2026-03-01T11:00:03[Europe/Berlin]"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_or_source_that_fits_nothing_gets_a_hint() {
    let user = user().await;
    for (query, hints) in
        [("absent @file=a.log", 1), ("absent @source in (logs, wbe)", 1), ("absent @file:a.log", 0)]
    {
        let summary = summary(&user, &["search", query]).await;
        assert_eq!(summary["hints"].as_array().map_or(0, Vec::len), hints, "{query}: {summary}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_count_of_some_files_is_not_explained_as_the_index_s_own() {
    let user = user().await;
    assert!(user.ok(&["explain", "10.1.2.3 | count"]).await.contains("own counts"));
    assert!(!user.ok(&["explain", "10.1.2.3 @file:a.log | count"]).await.contains("own counts"));
}

#[tokio::test(flavor = "multi_thread")]
async fn skipped_entries_keep_their_places_in_a_sweep() {
    let (user, entries) = (user().await, ["10.1.2.3", "443", "10.9.9.9", "22"]);
    let table = user.run(&["sweep", &user.write("list", entries.join("\n")), "--output=csv"]).await.out;
    assert_eq!(Vec::from_iter(table.lines().skip(1).filter_map(|row| row.split(',').next())), entries);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_warns_of_guessed_times() {
    let user = User::new().await;
    user.land("a.log", "wipe\n").await;
    user.add_rules("id: r\nquery: wipe").await;
    assert_eq!(summary(&user, &["rule", "backtest", "r", "--to=2020-01-01"]).await["guessed_times"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_s_test_is_no_all_clear_for_text_that_it_cannot_decode() {
    let user = User::new().await;
    let log = user.write("a.log", b"2026-03-01T10:00:00Z \xef\xe0\xf0\xee\xeb\xfc ann\n");
    let ran = user.run(&["rule", "test", &user.write("r.yml", "id: r\nquery: пароль"), &log]).await;
    assert!(ran.code == 3 && ran.err.contains("decoded"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hunt_for_deeply_encoded_text_leaves_no_gap_in_the_audit_log() {
    let user = user().await;
    user.run(&["search", &format!("\"%{}2e\"", "25".repeat(11))]).await;
    let report = async || user.run(&["search", "--source=_audit", "action=search"]).await;
    let is_recorded = async || {
        user.cluster.wait_until_indexed().await.unwrap();
        report().await.out.contains("2525")
    };
    crate::user::eventually("the hunt is in the audit log", is_recorded).await;
    assert_eq!(report().await.code, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn chosen_fields_are_partial_over_values_that_could_not_be_decoded() {
    let user = User::new().await;
    user.land("a.json", format!("{{\"ts\":1772359200,\"a\":\"%{}2e\"}}\n", "25".repeat(11))).await;
    assert_eq!(user.run(&["search", "*"]).await.code, 0);
    assert_eq!(user.run(&["search", "* | fields a.b"]).await.code, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_complete_count_omits_no_line_of_a_deleted_file() {
    let user = User::new().await;
    user.land("a.log.gz", crate::reading::gzip("2026-03-01T10:00:00Z 10.1.2.3\n")).await;
    std::fs::remove_file(user.path("logs/a.log.gz")).unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(summary(&user, &["search", "10.1.2.3"]).await["status"], "partial");
    for query in ["10.1.2.3 | count", "* | count", "10.1.2.0/24 | count", "10.1.2.3 @file:a.log | count"] {
        let events = user.json(&["search", query]).await;
        let count = events.iter().find_map(|it| it["values"]["count"].as_u64()).unwrap();
        assert_eq!(count == 1, events.last().unwrap()["status"] == "complete", "{query}: {events:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_tells_of_a_name_that_a_shipper_and_its_line_share() {
    let user = User::new().await;
    user.land("a.json", "{\"ts\":1772359200,\"host\":\"relay\",\"message\":\"host=db action=wipe\"}\n").await;
    let ran = user.run(&["search", "wipe | count by host"]).await;
    assert!(ran.out.contains("db") || ran.err.contains("message.host"), "{}", ran.out);
    let warns = async |query| summary(&user, &["search", query]).await["warnings"][0].is_string();
    for query in ["wipe | count by message.host", "wipe | count by @shipper.host", "wipe | count by action"] {
        assert!(!warns(query).await, "{query}");
    }
    user.ok(&["source", "set", "logs", "--wrapper=message"]).await;
    user.land("b.json", "{\"ts\":1772359201,\"host\":\"relay\",\"message\":\"host=db action=copy\"}\n").await;
    assert!(!warns("copy | count by host").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_tells_of_numbers_that_their_column_does_not_settle() {
    let user = User::new().await;
    user.land(
        "a.csv",
        "time,open,settled\n2026-03-01 10:07:00,999,0.25\n2026-03-01 10:07:01,\"1,500\",\"1,500\"\n",
    )
    .await;
    for (query, warns) in [("sum(open)", true), ("sum(settled)", false), ("count by open", false)] {
        let summary = summary(&user, &["search", &format!("* | stats {query}")]).await;
        assert_eq!(
            summary["warnings"].to_string().contains("In 1 of the lines"),
            warns,
            "{query}: {summary}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_s_earlier_text_is_kept() {
    let user = User::new().await;
    for query in ["first", "second"] {
        user.add_rules(&format!("id: r\nquery: {query}")).await;
    }
    let url = format!("{}/api/v1/rules/r?version=1", user.cluster.client(0).url());
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    assert!(http.get(url).send().await.unwrap().text().await.unwrap().contains("first"));
}

#[tokio::test(flavor = "multi_thread")]
async fn fields_that_dwarf_their_lines_are_refused() {
    let user = User::new().await;
    user.land("a.json", &format!("{{\"ts\":1772359200,\"message\":\"{}\"}}\n", "wipe ".repeat(200_000)))
        .await;
    let spelling = |n: u8| {
        let letter = |(at, c): (usize, char)| if n >> at & 1 == 1 { c.to_ascii_uppercase() } else { c };
        String::from_iter("message".char_indices().map(letter))
    };
    let query = |names| format!("wipe | fields {}", Vec::from_iter((0..names).map(spelling)).join(", "));
    assert_eq!(summary(&user, &["search", &query(2)]).await["status"], "complete");
    let ran = user.run(&["search", &query(60)]).await;
    assert!(ran.err.contains("ask for fewer fields"), "{}", ran.err);
}

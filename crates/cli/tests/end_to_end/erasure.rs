//! A line that is erased by the manual's steps leaves its alerts, and no other line does.

use serde_json::{Value, json};

use crate::ledger::holders_of_the_secret;
use crate::reading::gzip;
use crate::user::{User, eventually};

const RULES: &str = "id: word\nquery: password\n---\n\
    id: pair\nwindow: 1h\nquery: 'password | count by host | where count >= 2'\n";

async fn erase_one_of(line: fn(u32, &str) -> String) {
    let mut user = User::new().await;
    user.cluster.setup.node_args.extend(["--retired-grace=1s".into(), "--orphan-age=5s".into()]);
    user.cluster.restart().await.unwrap();
    // Or a rewrite without times would pass for a new log, and alert again.
    user.ok(&["source", "set", "logs", "--overwrites=merge"]).await;
    user.add_rules(RULES).await;
    let log = |secrets: &[(u32, &str)]| {
        let text = |at| {
            secrets.iter().find(|it| it.0 == at).map_or("fine".into(), |it| format!("password {}", it.1))
        };
        let is_there = |at: &u32| ![3, 7].contains(at) || secrets.iter().any(|it| it.0 == *at);
        String::from_iter((0..30).filter(is_there).map(|at| line(at, &text(at))))
    };
    let (first, kept, second) = ((3, "hunter2"), (5, r"C:\new é"), (7, "other"));
    user.land("app.log", log(&[first, kept, second])).await;
    let list = async || user.json(&["alerts"]).await;
    user.alerts("pair", 1).await;
    let mut expected = list().await;
    assert_eq!(expected.len(), 4);

    for (left, word) in [(&[kept, second][..], "hunter2"), (&[kept], "other")] {
        user.land("app.log", log(left)).await;
        user.ok(&["source", "dismiss", "logs", "app.log"]).await;
        assert_eq!(list().await, expected, "a dismissal alone erases no evidence");
        user.ok(&["source", "reindex", "logs"]).await;
        let has_word = |it: &Value| it["raw"].as_str().unwrap().contains(word);
        eventually("the erasure", async || !list().await.iter().any(has_word)).await;
        for alert in expected.iter_mut().filter(|it| has_word(it)) {
            alert["raw"] = json!("(erased)");
            alert.pointer_mut("/window/group/0/1").into_iter().for_each(|value| *value = json!("(erased)"));
        }
        assert_eq!(list().await, expected);
    }
    eventually("the old objects to go", async || holders_of_the_secret(&user) == 0).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(list().await, expected, "the line that was kept does not alert again");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erased_line_of_json_leaves_its_alerts_and_the_index_area() {
    erase_one_of(|at, text| {
        format!("{}\n", json!({ "time": format!("2026-03-01T10:00:{at:02}Z"), "n": at, "text": text }))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_states_no_time() {
    erase_one_of(|at, text| format!("entry{at} {text}\n")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erased_line_leaves_the_alerts_of_scheduled_rules() {
    let user = User::new().await;
    let rule = |id, sources| format!("id: {id}\n{sources}schedule: 1s\nwindow: 1h\nquery: password\n");
    user.add_rules(&[rule("one", "sources: [logs]\n"), rule("all", "")].join("---\n")).await;
    let now = jiff::Timestamp::now();
    let line = |(ago, text)| format!("{} {text}\n", now - jiff::SignedDuration::from_secs(ago));
    let lines = [(4, "fine"), (3, "password hunter2"), (2, "password kept"), (1, "end")].map(line);
    user.land("app.log", lines.concat()).await;
    for rule in ["one", "all"] {
        user.alerts(rule, 2).await;
    }
    user.land("app.log", lines.concat().replace(&lines[1], "")).await;
    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    // A period's search may have begun before the dismissal.
    for rule in ["one", "all"] {
        user.alerts(rule, user.alerts(rule, 0).await.len() + 3).await;
    }
    user.ok(&["source", "reindex", "logs"]).await;
    let count =
        async |text| user.json(&["alerts"]).await.iter().filter(|it| it.to_string().contains(text)).count();
    eventually("the erasure", async || count("hunter2").await == 0).await;
    assert!((2..=count("password kept").await).contains(&count("(erased)").await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_from_before_an_erasure_is_refused() {
    let user = User::new().await;
    let line = |at| format!("2026-03-01T10:00:0{at}Z {}\n", if at == 2 { "hunter2" } else { "fine" });
    user.land("app.log", [1, 2, 3, 4].map(line).concat()).await;
    user.land("app.log", [1, 3, 4].map(line).concat()).await;
    let page = async |cursor: &Option<String>| {
        let request = json!({ "query": "*", "limit": 2, "cursor": cursor });
        user.cluster.client(0).search_with(&request).await
    };
    let cursor = async || page(&None).await.unwrap().summary.cursor;
    let earlier = cursor().await;
    assert_eq!(page(&earlier).await.unwrap().lines.len(), 2);

    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    assert!(page(&earlier).await.is_err());
    assert_eq!(page(&cursor().await).await.unwrap().lines.len(), 1);
    user.ok(&["source", "reindex", "logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert!(page(&earlier).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exception_that_was_made_from_an_erased_line_goes_with_all_its_texts() {
    let user = User::new().await;
    user.add_rules(RULES).await;
    let line = |at, text| {
        json!({ "time": format!("2026-03-01T10:00:0{at}Z"), "n": at, "text": text }).to_string() + "\n"
    };
    let lines = [line(1, "fine"), line(2, "password hunter2"), line(3, "password kept"), line(4, "fine")];
    user.land("app.log", lines.concat()).await;
    let (alerts, mut ids) = (user.alerts("word", 2).await, Vec::new());
    for (alert, expires) in [(0, "1d"), (0, "2d"), (1, "1d")] {
        let alert = alerts[alert]["id"].as_str().unwrap();
        let text = user.ok(&["alerts", "except", alert, "--field", "text", "--expires", expires]).await;
        ids.extend(text.lines().find_map(|it| it.strip_prefix("id: ")).map(str::to_owned));
    }
    let earlier = async |version| {
        let path = format!("rules/{}?version={version}", ids[0]);
        user.cluster.client(0).get(&path).await.unwrap()[0].to_string()
    };
    assert!(earlier("1").await.contains("hunter2"));

    user.land("app.log", lines.concat().replace(&lines[1], "")).await;
    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    eventually("the erasure", async || user.alerts("word", 2).await[0]["raw"] == "(erased)").await;
    let rules = user.json(&["rule", "list"]).await;
    assert_eq!(Vec::from_iter(rules.iter().map(|it| &it["id"])), [&ids[2], "pair", "word"]);
    for version in ["1", "2"] {
        let text = earlier(version).await;
        assert!(text.contains("(erased)") && !text.contains("hunter2"), "{text}");
    }
    user.cluster.wait_until_indexed().await.unwrap();
    let audited = user.search(&["*", "--source", "_audit"]).await.concat();
    assert!(audited.contains(&ids[0]) && !audited.contains("hunter2"), "{audited}");
}

/// Ten lines with this name alert, and the source gets this setting. Then the second and the ninth are erased.
async fn erase_two_after(name: &[u8], setting: [&str; 2]) {
    let user = User::new().await;
    user.add_rules("id: word\nquery: denied\n").await;
    let line = |at: u8| {
        [format!("2026-03-01 10:00:0{at} app: n={at} denied ").into_bytes(), name.into(), b"\n".into()]
    };
    let log = |gone: &[u8]| Vec::from_iter((0..10).filter(|at| !gone.contains(at)).flat_map(line)).concat();
    let reindex = async || {
        user.ok(&["source", "reindex", "logs"]).await;
        user.cluster.wait_until_indexed().await.unwrap();
    };
    user.land("app.log", log(&[])).await;
    let mut expected = user.alerts("word", 10).await;
    user.ok(&[&["source", "set", "logs"][..], &setting].concat()).await;
    reindex().await;

    user.land("app.log", log(&[1, 8])).await;
    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    reindex().await;
    let list = async || user.json(&["alerts"]).await;
    eventually("the erasure", async || list().await.iter().any(|it| it["raw"] == "(erased)")).await;
    for alert in expected.iter_mut().filter(|it| [2, 9].contains(&it["record"].as_u64().unwrap())) {
        alert["raw"] = json!("(erased)");
    }
    assert_eq!(list().await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_erased_lines_leave_their_alerts_though_another_encoding_has_changed_every_text() {
    erase_two_after(b"Ren\xe9", ["--encoding", "windows-1252"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn they_leave_them_though_another_zone_has_moved_their_times() {
    erase_two_after(b"Ann", ["--timezone", "Europe/Berlin"]).await;
}

/// Four lines with no zone. The second has this word.
fn recent_lines(word: &str) -> [String; 4] {
    let now = jiff::Timestamp::now();
    [(4, "fine"), (3, word), (2, "calm"), (1, "end")].map(|(ago, text)| {
        format!("{} app: {text}\n", (now - jiff::SignedDuration::from_secs(ago)).strftime("%F %T"))
    })
}

/// Takes the second line out of `app.log` by the manual's steps, and waits until the plain rule's alert has lost it.
async fn erase_second(user: &User, lines: &[String; 4]) {
    user.land("app.log", lines.concat().replace(&lines[1], "")).await;
    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    eventually("the erasure", async || user.alerts("plain", 1).await[0]["raw"] == "(erased)").await;
}

const PLAIN: &str = "id: plain\nsources: [logs]\nquery: hunter2\n---\n";
const TIMED: &str = "id: timed\nschedule: 1s\nwindow: 1h\ndelay: 1s\nquery: hunter2\n";

#[tokio::test(flavor = "multi_thread")]
async fn a_scheduled_rule_keeps_its_alerts_on_an_equal_line_of_another_source() {
    let user = User::new().await;
    user.add_rules(&format!("{PLAIN}{TIMED}")).await;
    user.write("other/start.log", "");
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    let lines = recent_lines("hunter2");
    user.write("other/app.log", lines.concat());
    user.land("app.log", lines.concat()).await;
    let erased_in = async |source: &str| {
        let alerts = user.alerts("timed", 1).await.into_iter().filter(|it| it["source"] == source);
        Vec::from_iter(alerts.map(|it| it["raw"] == "(erased)"))
    };
    for source in ["logs", "other"] {
        eventually("a period with the line", async || !erased_in(source).await.is_empty()).await;
    }
    erase_second(&user, &lines).await;
    assert!(erased_in("logs").await[0] && !erased_in("other").await.contains(&true));
}

/// Whether a scheduled rule's first alert still has the erased word, if this command was given before the erasure.
async fn outlasts_erasure(rule: &str, command: &[&str]) -> bool {
    let user = User::new().await;
    user.add_rules(&format!("{PLAIN}{rule}")).await;
    let lines = recent_lines("word=hunter2");
    user.land("app.log", lines.concat()).await;
    user.alerts("timed", 1).await;
    user.ok(command).await;
    user.ok(&["source", "reindex", "logs"]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    erase_second(&user, &lines).await;
    user.alerts("timed", 1).await[0].to_string().contains("hunter2")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_leaves_a_scheduled_rules_alerts_though_another_zone_has_moved_its_time() {
    for zone in ["America/New_York", "Asia/Tokyo"] {
        assert!(!outlasts_erasure(TIMED, &["source", "set", "logs", "--timezone", zone]).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a row does not say which lines it was made of"]
async fn known_issue_an_erased_line_leaves_a_scheduled_rules_rows() {
    let rule = TIMED.replace("hunter2", "'hunter2 | count by word'");
    assert!(!outlasts_erasure(&rule, &["status"]).await);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "the batches of a scheduled rule are found by the IDs of the saved rules"]
async fn known_issue_an_erased_line_leaves_the_alerts_of_a_scheduled_rule_that_was_removed() {
    assert!(!outlasts_erasure(TIMED, &["rule", "remove", "timed"]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_is_erased_whose_log_was_rotated_before_and_after_its_scheduled_alert() {
    let (user, lines) = (User::new().await, recent_lines("hunter2"));
    let rotate = async |from: &str, to: &str| {
        std::fs::rename(user.path("logs").join(from), user.path("logs").join(to)).unwrap();
        user.cluster.wait_until_indexed().await.unwrap();
    };
    user.land("app.log", lines.concat()).await;
    rotate("app.log", "app.log.1").await;
    user.add_rules(TIMED).await;
    assert_eq!(user.alerts("timed", 1).await[0]["file"], "app.log.1");
    rotate("app.log.1", "app.log.2").await;
    user.land("app.log.2", lines.concat().replace(&lines[1], "")).await;
    user.ok(&["source", "dismiss", "logs", "app.log.2"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    eventually("the erasure", async || user.alerts("timed", 1).await[0]["raw"] == "(erased)").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_only_a_scheduled_rule_matched_is_erased_after_a_rotation_and_without_a_copy() {
    for (first, last) in [("app.log", "app.log.1"), ("app.gz", "app.gz")] {
        let user = User::new().await;
        user.add_rules(TIMED).await;
        let lines = recent_lines("hunter2");
        user.land(first, if first == last { gzip(&lines.concat()) } else { lines.concat().into() }).await;
        user.alerts("timed", 1).await;
        std::fs::rename(user.path("logs").join(first), user.path("logs").join(last)).unwrap();
        user.cluster.wait_until_indexed().await.unwrap();
        user.land(last, lines.concat().replace(&lines[1], "")).await;
        user.ok(&["source", "dismiss", "logs", last]).await;
        user.ok(&["source", "reindex", "logs"]).await;
        eventually(first, async || user.alerts("timed", 1).await[0]["raw"] == "(erased)").await;
    }
}

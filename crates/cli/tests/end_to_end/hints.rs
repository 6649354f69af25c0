//! An empty answer says so if the query is its likely cause.

use crate::user::User;

const LOGINS: &str = r#"{"user":"ann","status":200,"Image":"C:\\Temp\\evil.exe","hops":[{"name":"gw"}],"ip":"203.0.113.9","port":443}
{"user":"bob","status":503}
"#;

async fn hints(user: &User, args: &[&str]) -> String {
    let summary = user.json(&[&["search"], args].concat()).await.pop().unwrap();
    let hints = summary["hints"].as_array().into_iter().flatten();
    hints.map(|hint| hint.as_str().unwrap()).collect::<Vec<_>>().join(" ")
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_answer_has_a_hint_only_if_the_query_is_its_likely_cause() {
    let user = User::new().await;
    user.land("old.csv", "time,rare column\n2020-01-01T00:00:00Z,x\n2020-01-01T00:00:01Z,y\n").await;
    user.land("logins.json", LOGINS.repeat(100)).await;
    for (query, advice) in [
        (r#"Image="*evil.exe""#, r#"`Image=*"evil.exe"`"#),
        ("ann -user:*", "`NOT user:*`"),
        ("hops[0].name=gw", "`hops.name=gw`"),
        ("203.0.113.9:443", "`203.0.113.9 443`"),
        ("usre=ann", r#"No line that was searched has a field `usre`; did you mean `user="ann"`?"#),
        ("usre=nobody | count", "`usre`; did you mean `user="),
        ("status=200 src_ip=203.0.113.9", "`ip=203.0.113.9`"),
        ("name=gw", "`hops.name="),
        ("stauts>500 | top user", "`status>500`"),
        ("ann | stats sum(prot)", "`prot`; did you mean `port"),
        ("usre!=ann", "`usre`"),
        ("* | count by usre", "a field `usre`; did you mean `user`?"),
        ("status=200 | stats count by port, usre", "a field `usre`; did you mean `user`?"),
        ("NOT usre=ann", "a field `usre`; did you mean `user`?"),
        ("status>0 NOT (usre=ann OR port=1) | count", "a field `usre`; did you mean `user`?"),
        ("* | stats min(user) as first | where first > 1772361000", "a number in a field `user`"),
        ("* | where user != field(stauts)", "`stauts`"),
        (r#"* NOT ip="203.0.113.0/24" | count"#, "`ip=203.0.113.0/24`"),
        ("user>5", "a number in a field `user`"),
        ("Image=evil.exe", r#"`Image:"evil.exe"`"#),
    ] {
        let said = hints(&user, &[query]).await;
        assert!(said.contains(advice), "{query}: {said}");
    }
    for query in [
        "nobody",
        "user=nobody",
        "user=ann status=503",
        "user=gw",
        "status>900",
        "hops:x",
        "user=bob | count by port",
        "user=bob NOT port=443",
        "NOT user=* | count",
        "* | count by Image",
        r#""rare column"=ann"#,
    ] {
        assert_eq!(hints(&user, &[query]).await, "", "{query}");
    }
    assert_eq!(hints(&user, &["usre=ann OR bob"]).await, "", "it found lines");
    let ran = user.run(&["search", "usre=ann"]).await;
    assert!(ran.code == 1 && ran.err.contains("hint: No line"), "{}", ran.err);
    assert!(user.ok(&["explain", "hops[0].name=gw"]).await.contains("`hops.name=gw`"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_misspelt_field_is_named_in_logs_that_are_too_large_to_scan() {
    let user = User::new().await;
    let filler = "{\"time\":\"2020-01-01T00:00:00Z\",\"rare\":\"filler\"}\n".repeat(10_000);
    user.land("old.json", filler).await;
    user.land("logins.json", LOGINS.repeat(20)).await;
    for (query, expected) in [
        ("usre=ann", r#"The newest lines with this value have no field `usre`; did you mean `user="ann"`?"#),
        (
            "stauts>500",
            "No line that was searched has a number in a field `stauts`; did you mean `status>500`?",
        ),
        ("rare=nowhere", ""),
        ("rare=filler user=ann", ""),
        ("port=80", ""),
    ] {
        assert_eq!(hints(&user, &[query, "--max-scan=300kB"]).await, expected, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_common_word_is_sought_in_a_field_of_large_logs_only_if_its_newest_lines_have_it_there() {
    let user = User::new().await;
    let line = r#"{"user":"ann","account":"CORP/Admin","path":"/admin/report"}"#;
    user.land("a.json", format!("{line}\n").repeat(10_000)).await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let searches = async || {
        let metrics = client.get(format!("{}/metrics", user.cluster.client(0).url())).send().await.unwrap();
        let metrics = metrics.text().await.unwrap();
        let counts = metrics.lines().filter(|it| it.starts_with("spoor_node_queries_total"));
        counts.map(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    let before = searches().await;
    assert_eq!(hints(&user, &["user=report", "--max-scan=300kB"]).await, "");
    assert!(searches().await <= before + 2, "the hunt, and one for the word");
    assert!(hints(&user, &["account=admin", "--max-scan=300kB"]).await.contains("needs the whole value"));
}

#[tokio::test(flavor = "multi_thread")]
async fn hints_tell_a_limited_token_nothing_of_other_sources() {
    let user = User::new().await;
    user.land("a.json", "{\"host\":\"web\"}\n").await;
    let file = user.write("hr/a.json", "{\"salary\":\"high\"}\n");
    user.ok(&["source", "add", "hr", file.trim_end_matches("/a.json")]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    let admin = user.ok(&["token", "create", "ada", "--role", "admin"]).await;
    let limited = user.ok(&["token", "create", "desk", "--source=logs", "--token", admin.trim()]).await;
    assert!(hints(&user, &["salry=high", "--token", admin.trim()]).await.contains("`salary="));
    for field in ["salry", "salary"] {
        let said = hints(&user, &[&format!("{field}=high"), "--token", limited.trim()]).await;
        assert_eq!(said, format!("No line that was searched has a field `{field}`."));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_term_that_misses_only_by_its_edge_gets_a_hint() {
    let user = User::new().await;
    user.land("logins.json", LOGINS).await;
    user.land("net.log", "connection from 2001:db8::1:7 closed\n").await;
    let said = hints(&user, &["2001:db8::1"]).await;
    assert!(said.contains(r#"`"2001:db8::1:"*`"#), "{said}");
    for folder in [r#""\Temp\""#, r"Image:Temp\ | count"] {
        assert_eq!(user.run(&["search", folder]).await.code, 0, "{folder}");
    }
    for query in ["2001:db8::2", r"\Other\", "Tem"] {
        assert_eq!(hints(&user, &[query]).await, "", "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_with_no_match_exits_with_1_however_it_is_asked_for_or_read() {
    let user = User::new().await;
    user.land("logins.json", LOGINS).await;
    user.add_rules("id: r\ntitle: r\nquery: user=nobody\n").await;
    for pipeline in ["count", "| count"] {
        assert_eq!(user.run(&["rule", "backtest", "r", pipeline]).await.code, 1, "{pipeline}");
    }
    for (query, code) in [("nobody", 1), ("nobody | count", 1), ("ann", 0), ("ann | count", 0)] {
        for format in ["jsonl", "raw", "table"] {
            let mut search = user.cluster.setup.command();
            search
                .args(["search", query, "--output", format])
                .env("SPOOR_SERVER", user.cluster.client(0).url());
            let (_, closed_pipe) = std::io::pipe().unwrap();
            let ran = tokio::process::Command::from(search).stdout(closed_pipe).status().await.unwrap();
            assert_eq!(ran.code(), Some(code), "{query} as {format}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_whose_id_no_url_can_name_is_refused() {
    let user = User::new().await;
    for id in [".", ".."] {
        let rule = user.write("dots.yml", format!("id: '{id}'\ntitle: t\nquery: evil\n"));
        assert_ne!(user.run(&["rule", "add", &rule]).await.code, 0);
    }
    assert!(user.json(&["rule", "list"]).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_with_a_guessed_time_is_not_taken_for_the_one_that_replaced_it() {
    assert_eq!(context_of_a_rewritten_line(User::replacing().await).await, (2, String::new()));
    assert_eq!(context_of_a_rewritten_line(User::new().await).await, (0, "wanted two\n".to_owned()));
}

async fn context_of_a_rewritten_line(user: User) -> (i32, String) {
    let old = user.write("old.log", "wanted one\nwanted two\n");
    let hour_ago = std::time::SystemTime::now() - std::time::Duration::from_secs(3600);
    std::fs::File::open(&old).unwrap().set_modified(hour_ago).unwrap();
    std::fs::rename(old, user.path("logs/app.log")).unwrap();
    user.cluster.wait_until_indexed().await.unwrap();
    let line = user.json(&["search", "two"]).await.remove(0);
    let context = ["context", "logs", "app.log", "2", "-n", "0", "--time", line["time"].as_str().unwrap()];
    assert_eq!(user.ok(&context).await, "wanted two\n");
    user.land("app.log", "another one\nanother two\n").await;
    let ran = user.run(&context).await;
    (ran.code, ran.out)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_that_ends_where_it_starts_gets_a_hint() {
    let user = User::new().await;
    user.land("a.log", "2026-03-01T10:00:00Z login by ann\n").await;
    let from = ["ann", "--from", "2026-03-01", "--to"];
    assert!(hints(&user, &[&from[..], &["2026-03-01"]].concat()).await.contains("range is empty"));
    assert_eq!(hints(&user, &[&from[..], &["2026-03-01T01:00:00Z"]].concat()).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_is_found_and_a_term_that_is_simply_absent_gets_no_hint() {
    let user = User::new().await;
    user.land("logins.json", LOGINS).await;
    user.land("net.log", "connection from 2001:db8::1:7 closed\n").await;
    for folder in [r#""\Temp\""#, r"Image:Temp\ | count"] {
        assert_eq!(user.run(&["search", folder]).await.code, 0, "{folder}");
    }
    for query in ["2001:db8::2", r"\Other\", "Tem"] {
        assert_eq!(hints(&user, &[query]).await, "", "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_end_in_a_key_that_a_hint_names_starts_no_line() {
    let user = User::new().await;
    user.land("a.json", "{\"x\\nforged\\n\":\"mallory\"}\n").await;
    let said = user.run(&["search", "user=mallory"]).await.err;
    assert!(said.contains("forged") && !said.lines().any(|it| it == "forged"), "{said}");
}

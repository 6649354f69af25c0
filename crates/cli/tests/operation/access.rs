use std::time::Duration;

use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, wait_for};

use crate::stored::Site;
use crate::{add_log, add_rules, http, request, setup};

pub async fn create_token(cluster: &Cluster, args: &[&str]) -> String {
    cluster.run(&[&["token", "create"], args].concat()).await.unwrap().trim().to_owned()
}

#[tokio::test]
async fn a_limited_token_learns_nothing_of_other_sources() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    add_rules(&cluster, "id: any\ntitle: Any\nquery: 10.1.2.3").await;
    add_log(&cluster, "web", "2026-03-01T00:00:00Z 10.1.2.3 user=visitor\n").await;
    add_log(&cluster, "payroll", "2026-03-01T00:00:00Z 10.1.2.3 user=payroll\n").await;
    add_log(&cluster, "gone", "").await;
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--source=gone", "--token", &admin]).await;
    cluster.run(&["source", "remove", "gone", "--token", &admin]).await.unwrap();

    let server = cluster.client(1).url();
    let calls = [
        ("POST /api/v1/search", json!({ "query": "10.1.2.3" })),
        ("POST /api/v1/search", json!({ "query": "10.1.2.3 | count by user, @source" })),
        ("POST /api/v1/sweep", json!({ "indicators": ["10.1.2.3"] })),
        ("POST /api/v1/explain", json!({ "query": "10.1.2.3" })),
        ("POST /api/v1/backtests", json!({ "id": "any" })),
        ("GET /api/v1/alerts", Value::Null),
        ("GET /api/v1/status", Value::Null),
        ("GET /api/v1/files", Value::Null),
        ("GET /api/v1/sources", Value::Null),
        ("GET /api/v1/rules", Value::Null),
        ("GET /metrics", Value::Null),
    ];
    for (call, body) in calls {
        let (_, shown) = request(server, Some(&limited), call, body.clone()).await;
        assert!(shown.contains("web") && !shown.contains("payroll"), "{call}: {shown}");
        assert!(request(server, Some(&admin), call, body).await.1.contains("payroll"), "{call}");
    }
    assert_eq!(cluster.run(&["search", "10.1.2.3 | count", "--token", &limited]).await.unwrap(), "1\n");
    for source in ["payroll", "_audit"] {
        let naming = [
            ("POST /api/v1/search".to_owned(), json!({ "query": "*", "sources": [source] })),
            ("POST /api/v1/sweep".to_owned(), json!({ "indicators": ["10.1.2.3"], "sources": [source] })),
            ("POST /api/v1/context".to_owned(), json!({ "source": source, "file": "a.log", "record": 1 })),
            ("POST /api/v1/backtests".to_owned(), json!({ "id": "any", "sources": [source] })),
            (format!("GET /api/v1/alerts?source={source}"), Value::Null),
            (format!("GET /api/v1/files?source={source}"), Value::Null),
        ];
        for (call, body) in naming {
            assert_eq!(request(server, Some(&limited), &call, body).await.0, 404, "{call}");
        }
    }
}

#[tokio::test]
async fn a_limited_token_learns_nothing_through_rules_or_what_they_count() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let rules = [
        "id: sums\nwindow: 1h\nquery: '* | stats sum(n) as all by user | where all >= 10'",
        "id: payroll-raise\nsources: [payroll]\nquery: raise",
        "id: payroll-raises\ncorrelation: {type: event_count, rules: [payroll-raise], timespan: 1h, condition: {gte: 9}}",
    ];
    add_rules(&cluster, &rules.join("\n---\n")).await;
    let line = |user, n| format!("{{\"time\":\"2026-03-01T00:00:0{n}Z\",\"user\":\"{user}\",\"n\":{n}}}\n");
    add_log(&cluster, "payroll", &line("both", 4)).await;
    add_log(&cluster, "web", &[line("both", 7), line("own", 5), line("own", 6)].concat()).await;
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let limited = create_token(&cluster, &["desk", "--role=author", "--source=web", "--token", &admin]).await;
    let ask = async |token, call, body| request(cluster.client(0).url(), Some(token), call, body).await;
    let alerts = async |token| ask(token, "GET /api/v1/alerts", Value::Null).await.1;
    let both = || async { Ok((alerts(&admin).await.lines().count() == 2).then_some(())) };
    wait_for("both alerts", Duration::from_secs(60), both).await.unwrap();

    let shown = alerts(&limited).await;
    assert!(shown.contains("own") && !shown.contains("both"), "{shown}");
    let cursor = serde_json::from_str::<Value>(&shown).unwrap()["cursor"].as_str().unwrap().to_owned();
    for (parameter, status) in
        [(&*format!("cursor={cursor}"), 200), ("cursor=1.0.0", 400), ("range=1.0..9.0", 403)]
    {
        let call = format!("GET /api/v1/alerts?{parameter}");
        let answer = request(cluster.client(0).url(), Some(&limited), &call, Value::Null).await;
        assert!(answer.0 == status && !answer.1.contains("own"), "{call}: {answer:?}");
    }
    for alert in alerts(&admin).await.lines() {
        let id = serde_json::from_str::<Value>(alert).unwrap()["id"].as_str().unwrap().to_owned();
        let (server, call) = (cluster.client(0).url(), format!("GET /api/v1/alerts/{id}"));
        assert_eq!(request(server, Some(&admin), &call, Value::Null).await, (200, alert.to_owned()));
        let (status, answer) = request(server, Some(&limited), &call, Value::Null).await;
        assert_eq!(status, if alert.contains("own") { 200 } else { 404 }, "{answer}");
        let plain_cursor = serde_json::from_str::<Value>(alert).unwrap()["cursor"].to_string();
        assert!(!answer.contains("both") && !answer.contains(&plain_cursor), "{answer}");
    }
    let listed = ask(&limited, "GET /api/v1/rules", Value::Null).await.1;
    assert!(listed.contains("sums") && !listed.contains("payroll"), "{listed}");
    for id in ["payroll-raise", "payroll-raises"] {
        let answers = async |id: &str| {
            let text = format!("id: x\ncorrelation: {{type: temporal, rules: [{id}], timespan: 1h}}");
            let server = cluster.client(0).url();
            let answers = [
                request(server, Some(&limited), &format!("GET /api/v1/rules/{id}"), Value::Null).await,
                ask(&limited, "POST /api/v1/backtests", json!({ "id": id })).await,
                ask(&limited, "POST /api/v1/backtests", json!({ "text": text })).await,
                ask(&limited, "POST /api/v1/rule-tests", json!({ "text": text, "sample": "raise" })).await,
            ];
            format!("{answers:?}").replace(id, "")
        };
        assert_eq!(answers(id).await, answers("absent").await);
    }
}

#[tokio::test]
async fn every_described_call_exists_and_needs_its_role() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let reader = create_token(&cluster, &["rea", "--token", &admin]).await;
    let analyst = create_token(&cluster, &["ana", "--role", "analyst", "--token", &admin]).await;
    let author = create_token(&cluster, &["aut", "--role", "author", "--token", &admin]).await;
    let server = cluster.client(0).url();
    let (_, description) = request(server, None, "GET /api/v1/openapi.json", Value::Null).await;
    let description: Value = serde_json::from_str(&description).unwrap();

    let mut checked = 0;
    for (path, methods) in description["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let call = format!("{} /api/v1{}", method.to_uppercase(), path.replace(['{', '}'], ""));
            let body =
                least_valid(&description, &operation["requestBody"]["content"]["application/json"]["schema"]);
            let (status, text) = request(server, None, &call, body.clone()).await;
            if path.starts_with("/sign-on") {
                assert!(
                    text.contains("no single sign-on") || text == r#"{"offered":false}"#,
                    "{call}: {text}"
                );
                continue;
            }
            assert_eq!(status, 401, "{call}");
            let mut allowed = false;
            for (role, token) in
                [("reader", &reader), ("analyst", &analyst), ("author", &author), ("admin", &admin)]
            {
                allowed |= operation["description"].as_str().unwrap().contains(role);
                let (status, text) = request(server, Some(token), &call, body.clone()).await;
                assert_eq!(status != 403, allowed, "{call} as {role}: {text}");
                assert!(status < 500 && status != 405 && !text.contains("no such path"), "{call}: {text}");
            }
            checked += 1;
        }
    }
    assert!(checked >= 27);
}

fn least_valid(description: &Value, schema: &Value) -> Value {
    if let Some(reference) = schema["$ref"].as_str() {
        return least_valid(description, description.pointer(&reference[1..]).unwrap());
    }
    match schema["type"].as_str() {
        Some("object") => {
            let required =
                schema["required"].as_array().into_iter().flatten().map(|name| name.as_str().unwrap());
            required.map(|name| (name, least_valid(description, &schema["properties"][name]))).collect()
        }
        Some("array") => json!([]),
        Some("integer") => json!(1),
        Some(_) => schema["enum"].get(0).cloned().unwrap_or(json!("x")),
        None => Value::Null,
    }
}

#[tokio::test]
async fn tokens_are_hashed_revocable_and_audited() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let reader = create_token(&cluster, &["bob", "--token", &admin]).await;
    let search = cluster.try_run(&["search", "203.0.113.9", "--token", &reader]).await.unwrap();
    assert_eq!(search.status.code(), Some(1));
    cluster.run(&["token", "revoke", "bob", "--token", &admin]).await.unwrap();
    let refused = || async {
        let (status, _) =
            request(cluster.client(1).url(), Some(&reader), "GET /api/v1/whoami", Value::Null).await;
        Ok((status == 401).then_some(()))
    };
    wait_for("the other node to refuse the token", Duration::from_secs(60), refused).await.unwrap();

    cluster.run(&["status", "--wait", "--token", &admin]).await.unwrap();
    let audit =
        async |query| cluster.run(&["search", "--source=_audit", query, "--token", &admin]).await.unwrap();
    assert_eq!(audit("user=bob action=search details.query=203.0.113.9 | count").await, "1\n");
    assert_eq!(audit("action=token.* | count").await, "3\n");
    let hunt = cluster.try_run(&["search", "203.0.113.9", "--token", &admin]).await.unwrap();
    assert_eq!(hunt.status.code(), Some(1), "a hunt must not find earlier hunts");

    let export = scratch.path().join("export");
    cluster
        .run(&["catalog", "export", "--index", &cluster.setup.index, export.to_str().unwrap()])
        .await
        .unwrap();
    for file in walkdir::WalkDir::new(scratch.path()).into_iter().flatten() {
        let bytes = std::fs::read(file.path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains(&reader), "{file:?} holds a token");
    }
}

#[tokio::test]
async fn a_page_of_another_origin_cannot_use_an_open_node() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let (client, server) = (http().build().unwrap(), cluster.client(0).url());
    for (header, value, status) in
        [("origin", server, 200), ("origin", "https://evil.example", 403), ("host", "evil.example", 403)]
    {
        let search =
            client.post(format!("{server}/api/v1/search")).header(header, value).body(r#"{"query":"a"}"#);
        assert_eq!(search.send().await.unwrap().status(), status, "{header}: {value}");
    }
}

#[tokio::test]
async fn a_node_off_loopback_refuses_to_start_without_a_token() {
    let scratch = tempfile::tempdir().unwrap();
    let setup = setup(scratch.path());
    let args = ["node", "--index", &setup.index, "--listen", "0.0.0.0:0", "--advertise", "127.0.0.1:0"];
    let output = setup.command().args(args).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("SPOOR_TOKEN"));
}

#[tokio::test]
async fn https_works_for_a_client_that_trusts_the_cluster_and_no_other() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let (authority, server) =
        (scratch.path().join("ca.pem"), cluster.client(0).url().replace("http", "https"));
    std::fs::write(
        &authority,
        cluster.run(&["catalog", "ca", "--index", &cluster.setup.index]).await.unwrap(),
    )
    .unwrap();
    cluster.run(&["status", "--server", &server, "--ca-file", authority.to_str().unwrap()]).await.unwrap();
    assert!(cluster.run(&["status", "--server", &server]).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn notifications_and_alerts_tell_a_limited_token_of_nothing_else() {
    let site = Site::new().await;
    let cluster = site.start().await;
    add_rules(&cluster, "id: any\nquery: evil").await;
    let unused = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", unused.local_addr().unwrap());
    cluster.run(&["destination", "add", "hr-oncall", &url]).await.unwrap();
    for name in ["web", "hr"] {
        cluster.add_source(name, &format!("s3://site/{name}/")).await.unwrap();
    }
    site.put("web/a.log", "2026-03-01T00:00:00Z evil\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--token", &admin]).await;
    let ask = async |token, call, body| request(cluster.client(0).url(), Some(token), call, body).await.1;
    let notify = async |token, key| {
        ask(token, "POST /api/v1/notifications", json!({ "s3Bucket": "site", "s3ObjectKey": [key] })).await
    };
    assert_eq!(notify(&limited, "hr/x").await, notify(&limited, "none/x").await);
    assert_eq!(notify(&limited, "web/x").await, notify(&admin, "hr/x").await);
    assert!(ask(&admin, "GET /api/v1/alerts", Value::Null).await.contains("hr-oncall"));
    let alerts = ask(&limited, "GET /api/v1/alerts", Value::Null).await;
    assert!(alerts.contains("evil") && !alerts.contains("hr-oncall"), "{alerts}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_is_not_text_is_refused_in_json() {
    let site = crate::stored::Site::new().await;
    let cluster = site.start().await;
    for call in ["GET /api/v1/rules/%FF", "DELETE /api/v1/tokens/%FF", "POST /api/v1/sources/a%C3/reindex"] {
        let (status, reply) = request(cluster.client(0).url(), None, call, json!({})).await;
        let reply: Value = serde_json::from_str(&reply).unwrap();
        assert!(status == 400 && reply["error"].is_string(), "{call}: {status} {reply}");
    }
}

/// The alerts that a token for `web` and an administrator see, once that name has gone to another folder.
async fn alerts_after_a_name_is_reused(is_removed_again: bool) -> [String; 2] {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_rules(&cluster, "id: any\nquery: 10.1.2.3").await;
    add_log(&cluster, "web", "2026-03-01T00:00:00Z 10.1.2.3 user=payroll\n").await;
    cluster.wait_until_indexed().await.unwrap();
    cluster.run(&["source", "remove", "web"]).await.unwrap();
    let folder = cluster.setup.logs.join("site");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("b.log"), "2026-03-01T00:00:00Z 10.1.2.3 user=visitor\n").unwrap();
    cluster.add_source("web", folder.to_str().unwrap()).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--token", &admin]).await;
    if is_removed_again {
        cluster.run(&["source", "remove", "web", "--token", &admin]).await.unwrap();
    }
    let (server, call) = (cluster.client(0).url(), "GET /api/v1/alerts?source=web");
    [
        request(server, Some(&limited), call, Value::Null).await.1,
        request(server, Some(&admin), call, Value::Null).await.1,
    ]
}

#[tokio::test]
async fn a_limited_token_sees_no_alerts_of_an_earlier_source_of_the_same_name() {
    let [limited, all] = alerts_after_a_name_is_reused(false).await;
    assert!(limited.contains("visitor") && !limited.contains("payroll"), "{limited}");
    assert!(all.contains("visitor") && all.contains("payroll"), "{all}");
}

#[tokio::test]
async fn nor_does_it_once_the_later_source_is_removed_too() {
    let [limited, _] = alerts_after_a_name_is_reused(true).await;
    assert!(limited.contains("visitor") && !limited.contains("payroll"), "{limited}");
}

/// Whether a limited token's counting backtest of two sources of 35 kB is answered in full under a limit of 50 kB.
async fn passes_the_scan_limit(filter: &str) -> bool {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    for source in ["web", "mail"] {
        add_log(&cluster, source, &"time=2026-03-01T10:00:00Z user=eve\n".repeat(1_000)).await;
    }
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--source=mail", "--token", &admin]).await;
    let text = format!("id: r\nwindow: 1m\nquery: '{filter} | count | where count >= 5'\n");
    let is_complete = async |limit: u64| {
        let body = json!({ "text": text, "max_scan_bytes": limit });
        let (_, answer) =
            request(cluster.client(0).url(), Some(&limited), "POST /api/v1/backtests", body).await;
        answer.contains(r#""status":"complete""#)
    };
    assert!(is_complete(1_000_000).await);
    is_complete(50_000).await
}

#[tokio::test]
async fn the_scans_of_a_limited_tokens_backtest_share_its_limit() {
    assert!(!passes_the_scan_limit("/e+/").await);
}

#[tokio::test]
async fn the_indexed_searches_of_a_limited_tokens_backtest_share_its_limit() {
    assert!(!passes_the_scan_limit("user=eve").await);
}

/// With the sources `web` and `payroll`. Gives an administrator's token too, and one for `web`.
async fn with_a_limited_token(scratch: &std::path::Path) -> (Cluster, String, String) {
    let cluster = Cluster::start(setup(scratch), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z user=visitor\n").await;
    add_log(&cluster, "payroll", "2026-03-01T00:00:00Z user=clerk\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--token", &admin]).await;
    (cluster, admin, limited)
}

#[tokio::test]
async fn a_token_s_rights_do_not_pass_to_a_later_source_of_the_same_name() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin, limited) = with_a_limited_token(scratch.path()).await;
    let payroll = cluster.setup.logs.join("payroll");
    for args in [&["remove", "web"][..], &["remove", "payroll"], &["add", "web", payroll.to_str().unwrap()]] {
        cluster.run(&[&["source"], args, &["--token", &admin]].concat()).await.unwrap();
    }
    cluster.run(&["status", "--wait", "--token", &admin]).await.unwrap();
    for (token, sees) in [(admin, true), (limited, false)] {
        let ran = cluster.try_run(&["search", "clerk", "--token", &token]).await.unwrap();
        assert_eq!((!ran.stdout.is_empty(), ran.status.code()), (sees, Some(if sees { 0 } else { 2 })));
    }
}

#[tokio::test]
async fn a_limited_token_waits_only_for_its_own_sources() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, _, limited) = with_a_limited_token(scratch.path()).await;
    std::fs::rename(cluster.setup.logs.join("payroll"), cluster.setup.logs.join("away")).unwrap();
    assert!(!cluster.run(&["status", "--wait", "--token", &limited]).await.unwrap().contains("payroll"));
}

#[tokio::test]
async fn a_limited_token_is_not_told_of_the_files_that_its_source_leaves_to_others() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin, limited) = with_a_limited_token(scratch.path()).await;
    cluster.run(&["source", "set", "web", "--include=a.log", "--token", &admin]).await.unwrap();
    std::fs::write(cluster.setup.logs.join("web/other.log"), "x\n").unwrap();
    for (token, skipped) in [(admin, 1), (limited, 0)] {
        let (_, status) =
            request(cluster.client(0).url(), Some(&token), "GET /api/v1/status?wait=true", Value::Null).await;
        assert_eq!(status.matches(r#""files_skipped":1"#).count(), skipped, "{status}");
    }
}

#[tokio::test]
async fn an_outline_takes_a_limited_token_s_pattern_of_sources() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, _, limited) = with_a_limited_token(scratch.path()).await;
    let asked = json!({ "query": "a", "sources": ["w*"] });
    assert_eq!(request(cluster.client(0).url(), Some(&limited), "POST /api/v1/outline", asked).await.0, 200);
}

#[tokio::test]
async fn statistics_do_not_tell_that_another_user_has_run_the_same_hunt() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin, _) = with_a_limited_token(scratch.path()).await;
    let reader = create_token(&cluster, &["jdoe", "--token", &admin]).await;
    for token in [admin, reader] {
        let (_, answer) = request(
            cluster.client(0).url(),
            Some(&token),
            "POST /api/v1/search",
            json!({ "query": "visitor" }),
        )
        .await;
        let summary: Value = serde_json::from_str(answer.lines().last().unwrap()).unwrap();
        assert_eq!(summary["stats"]["blocks"], 1);
    }
}

#[tokio::test]
async fn the_list_of_queries_names_a_node_that_has_fallen_silent() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let follower = spoor_lab::harness::Node::start(&cluster.setup).await.unwrap();
    let server = cluster.client(0).url().to_owned();
    let get = async |path: &str| request(&server, None, &format!("GET /api/v1/{path}"), Value::Null).await.1;
    let has = async |nodes: usize, silent: usize| {
        let status: Value = serde_json::from_str(&get("status").await).unwrap();
        let counts = ["nodes", "silent_nodes"].map(|it| status[it].as_array().unwrap().len());
        Ok((counts == [nodes, silent]).then_some(()))
    };
    wait_for("both are members", Duration::from_secs(120), || has(2, 0)).await.unwrap();
    drop(follower);
    wait_for("one is silent", Duration::from_secs(120), || has(1, 1)).await.unwrap();
    assert!(get("queries").await.contains("error"));
}

#[tokio::test]
async fn rights_that_fit_no_source_give_no_all_clear() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let server = cluster.client(0).url();
    let (_, of_no_source) = request(server, None, "POST /api/v1/search", json!({ "query": "a" })).await;
    assert!(of_no_source.contains("There is no source yet"), "{of_no_source}");

    let rules = "id: any\nquery: 10.1.2.3\n---\nid: many\nwindow: 1h\nquery: '* | count | where count > 9'";
    add_rules(&cluster, rules).await;
    add_log(&cluster, "payroll", "2026-03-01T00:00:00Z 10.1.2.3\n").await;
    let admin = create_token(&cluster, &["ada", "--role", "admin"]).await;
    for holder in [["token", "create"], ["group", "add"]] {
        let rights = ["half", "--source=pay*", "--source=wbe*", "--token", &admin];
        let said = cluster.try_run(&[&holder[..], &rights].concat()).await.unwrap().stderr;
        let said = String::from_utf8_lossy(&said);
        assert!(said.contains("`wbe*` fits no source") && !said.contains("pay*"), "{said}");
    }
    let mistyped = create_token(&cluster, &["desk", "--source=wbe*", "--token", &admin]).await;
    let auditor = create_token(&cluster, &["auditor", "--source=_audit", "--token", &admin]).await;
    let calls = [
        ("POST /api/v1/search", json!({ "query": "10.1.2.3" })),
        ("POST /api/v1/search", json!({ "query": "10.1.2.3 | count" })),
        ("POST /api/v1/sweep", json!({ "indicators": ["10.1.2.3"] })),
        ("POST /api/v1/explain", json!({ "query": "10.1.2.3" })),
        ("POST /api/v1/backtests", json!({ "id": "any" })),
        ("POST /api/v1/backtests", json!({ "id": "many" })),
    ];
    for (token, right) in [(&mistyped, "`wbe*`"), (&auditor, "`_audit`")] {
        for (call, body) in &calls {
            let (status, said) = request(server, Some(token), call, body.clone()).await;
            assert!(status == 404 && said.contains(right) && !said.contains("payroll"), "{call}: {said}");
        }
    }
    let unmet = json!({ "query": "10.1.2.3", "sources": ["payroll", "wbe*"] });
    assert_eq!(request(server, Some(&admin), "POST /api/v1/search", unmet).await.0, 404);
}

#[tokio::test]
async fn a_limited_token_is_not_told_what_its_source_leaves_out() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin, limited) = with_a_limited_token(scratch.path()).await;
    cluster.run(&["source", "set", "web", "--exclude=cardvault/**", "--token", &admin]).await.unwrap();
    for (token, is_told) in [(admin, true), (limited, false)] {
        let (_, text) =
            request(cluster.client(0).url(), Some(&token), "GET /api/v1/sources", Value::Null).await;
        assert_eq!(text.contains("cardvault"), is_told, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_token_sees_a_stand_in_only_if_it_could_see_the_lost_alert() {
    let scratch = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "user=ann\n").await;
    add_log(&cluster, "payroll", "user=ann\n").await;
    cluster.wait_until_indexed().await.unwrap();
    add_rules(&cluster, "id: plain\nquery: mallory\n---\nid: new\nfirst_seen: [user]\nquery: user=*\n").await;
    std::fs::write(scratch.path().join("web/b.json"), "{\"user\":\"mallory\"}\n").unwrap();
    let both = async || Ok((cluster.client(0).get("alerts").await?.len() == 2).then_some(()));
    spoor_lab::harness::wait_for("the alerts", std::time::Duration::from_secs(120), both).await.unwrap();
    cluster.nodes[0].process.terminate().await.unwrap();
    std::fs::remove_dir_all(scratch.path().join("index/alerts")).unwrap();
    cluster.nodes[0] = spoor_lab::harness::Node::start(&cluster.setup).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--token", &admin]).await;
    for (token, sees_it) in [(admin, true), (limited, false)] {
        let alerts =
            cluster.client(0).clone().with_token(Some(token)).get("alerts?no_wait=true").await.unwrap();
        let has = |rule| alerts.iter().any(|it| it["rule"] == rule && it["unreadable"] == true);
        assert_eq!((has("plain"), has("new")), (true, sees_it), "{alerts:?}");
    }
}

//! Every answered search and every change is in the audit log, with all that it asked.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Setup, wait_for};
use spoor_lab::store::Faults;
use tokio::io::AsyncWriteExt;

use crate::access::create_token;
use crate::mcp::tool_call;
use crate::stored::Site;
use crate::{add_log, add_rules, request, setup};

const PATIENCE: Duration = Duration::from_secs(120);

/// The audit log's lines that match, from a complete answer.
async fn audited(cluster: &Cluster, token: &str, query: &str) -> Vec<String> {
    cluster.run(&["status", "--wait", "--token", token]).await.unwrap();
    let client = cluster.client(0).clone().with_token(Some(token.to_owned()));
    let query = format!("({query}) NOT details.sources=_audit");
    let answer = client.search_with(&json!({ "query": query, "sources": ["_audit"] })).await.unwrap();
    assert_eq!(answer.summary.status, "complete", "{:?}", answer.summary.uncovered);
    answer.lines.into_iter().map(|line| line.raw).collect()
}

async fn start(scratch: &tempfile::TempDir) -> (Cluster, String) {
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z user=ceo\n").await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    (cluster, admin)
}

#[tokio::test]
async fn reads_that_were_answered_are_recorded_whole_though_the_node_is_killed() {
    let scratch = tempfile::tempdir().unwrap();
    let (mut cluster, admin) = start(&scratch).await;
    let indicators = Vec::from_iter((0..2000).map(|n| format!("host{n}.example")));
    let reads = [
        (
            "POST /api/v1/backtests",
            json!({ "text": "id: x\nquery: '*'", "pipeline": "| where user=\"piped\"" }),
        ),
        ("POST /api/v1/sweep", json!({ "indicators": indicators })),
        ("POST /api/v1/search", json!({ "query": "lastword" })),
    ];
    for (call, body) in reads {
        assert_eq!(request(cluster.client(0).url(), Some(&admin), call, body).await.0, 200, "{call}");
    }
    cluster.nodes.clear();
    cluster.nodes.push(spoor_lab::harness::Node::start(&cluster.setup).await.unwrap());
    for query in ["action=backtest piped", "action=sweep host1999.example", "action=search lastword"] {
        assert_eq!(audited(&cluster, &admin, query).await.len(), 1, "{query}");
    }
}

#[tokio::test]
async fn a_huge_request_spoils_no_record() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin) = start(&scratch).await;
    let huge = "x".repeat(33 << 20);
    for body in [json!({ "query": huge }), json!({ "query": "a", "sources": [huge] })] {
        assert_ne!(request(cluster.client(0).url(), Some(&admin), "POST /api/v1/search", body).await.0, 200);
    }
    create_token(&cluster, &["next", "--token", &admin]).await;
    assert_eq!(audited(&cluster, &admin, "details.name=next").await.len(), 1);
    let both = || async { Ok((audited(&cluster, &admin, "action=search").await.len() == 2).then_some(())) };
    wait_for("the refused searches' records", PATIENCE, both).await.unwrap();
}

#[tokio::test]
async fn the_audit_log_takes_no_setting_but_a_retention() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin) = start(&scratch).await;
    for (patch, status) in [(json!({ "exclude": ["*"] }), 400), (json!({ "retention_days": 400 }), 200)] {
        let reply =
            request(cluster.client(0).url(), Some(&admin), "PATCH /api/v1/sources/_audit", patch).await;
        assert_eq!(reply.0, status, "{}", reply.1);
    }
}

#[tokio::test]
async fn only_an_administrator_changes_what_rules_make_of_the_audit_log() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_rules(&cluster, "id: watch\nsources: [_audit]\nquery: action=token.create").await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let author = create_token(&cluster, &["mal", "--role=author", "--token", &admin]).await;
    let status = async |call, body| request(cluster.client(0).url(), Some(&author), call, body).await.0;
    for (text, expected) in [
        ("id: spy\nsources: [web, _audit]\nquery: mal", 403),
        ("id: watch\nquery: nothing", 403),
        (
            "id: tally\ncorrelation: {type: event_count, rules: [watch], timespan: 1h, condition: {gte: 2}}",
            403,
        ),
        (
            "id: mute\nlogsource: {product: x}\nfilter: {rules: [watch], s: {user: mal}, condition: not s}",
            403,
        ),
        ("id: plain\nquery: evil", 200),
    ] {
        assert_eq!(
            status("POST /api/v1/rules", json!({ "files": [{ "text": text }] })).await,
            expected,
            "{text}"
        );
    }
    // The second file of each is refused, and would have hidden the first.
    let tally =
        "id: tally\ncorrelation: {type: event_count, rules: [watch], timespan: 1h, condition: {gte: 2}}";
    for (first, second) in [
        ("id: spy\nsources: [_audit]\nquery: mal", "id: spy\nquery: x"),
        (tally, "id: stale\nname: watch\nquery: x"),
    ] {
        let body = json!({ "files": [{ "text": first }, { "text": second }], "versions": { "stale": 7 } });
        assert_eq!(status("POST /api/v1/rules", body).await, 403, "{first}");
    }
    assert_eq!(status("DELETE /api/v1/rules/watch", Value::Null).await, 403);
    assert_eq!(status("DELETE /api/v1/rules/plain", Value::Null).await, 200);
    let replacing = json!({ "files": [{ "text": "id: mine\nquery: x" }], "replace_lost": true });
    assert_eq!(status("POST /api/v1/rules", replacing).await, 403);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_author_changes_neither_the_lists_nor_the_origin_of_a_rule_on_the_audit_log() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let [list, rules] = ["staff.csv", "rules"].map(|it| scratch.path().join(it).display().to_string());
    std::fs::write(&list, "user,team\nada,ops\n").unwrap();
    std::fs::create_dir(&rules).unwrap();
    std::fs::write(
        format!("{rules}/a.yml"),
        "id: watch\nsources: [_audit]\nquery: NOT user in list(staff)\n",
    )
    .unwrap();
    cluster.run(&["list", "add", "staff", &list]).await.unwrap();
    cluster.run(&["rule", "sync", &rules, "--origin=security"]).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let author = create_token(&cluster, &["mal", "--role=author", "--token", &admin]).await;
    cluster.run(&["list", "add", "hers", &list, "--token", &author]).await.unwrap();
    for change in
        [["list", "add", "staff", &list, "--append"], ["rule", "sync", &rules, "--origin=hers", "--adopt"]]
    {
        let refusal = cluster.run(&[&change[..], &["--token", &author]].concat()).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("needs the admin role"), "{refusal:#}");
        cluster.run(&[&change[..], &["--token", &admin]].concat()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_audit_log_only_a_revocation_goes_ahead() {
    let site = Site::new().await;
    let cluster = site.start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let leaver = create_token(&cluster, &["leaver", "--token", &admin]).await;
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    let status = async |token, call, body| request(cluster.client(0).url(), Some(token), call, body).await.0;
    let statuses = tokio::join!(
        status(&admin, "POST /api/v1/tokens", json!({ "name": "unrecorded", "role": "admin" })),
        status(&admin, "POST /api/v1/search", json!({ "query": "unrecorded" })),
        status(&admin, "DELETE /api/v1/tokens/leaver", Value::Null),
    );
    assert_eq!(statuses, (503, 503, 200));
    assert_eq!(status(&leaver, "GET /api/v1/whoami", Value::Null).await, 401);
    assert!(!cluster.client(0).is_ready().await);
    site.set_faults(Faults::default()).await;
    let is_ready = || async { Ok(cluster.client(0).is_ready().await.then_some(())) };
    wait_for("readiness, with no other request", PATIENCE, is_ready).await.unwrap();
    assert!(!cluster.run(&["token", "list", "--token", &admin]).await.unwrap().contains("unrecorded"));
    let late = || async {
        let found = audited(&cluster, &admin, "action=token.revoke OR action=failed").await;
        Ok((found.len() == 2).then_some(()))
    };
    wait_for("the records that had to wait", PATIENCE, late).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_is_cancelled_without_the_audit_log() {
    let site = Site::new().await;
    let cluster = site.start().await;
    let id = cluster.run(&["search", "x", "--detach"]).await.unwrap();
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    cluster.run(&["query", "cancel", id.trim()]).await.unwrap();
    assert!(cluster.client(0).get("jobs").await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_beyond_the_callers_role_is_recorded_without_what_it_asked() {
    let site = Site::new().await;
    let cluster = site.start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let reader = create_token(&cluster, &["rita", "--role=reader", "--token", &admin]).await;
    let call = format!("DELETE /api/v1/tokens/{admin}");
    assert_eq!(request(cluster.client(0).url(), Some(&reader), &call, Value::Null).await.0, 403);
    let recorded = || async { Ok(audited(&cluster, &admin, "action=refused user=rita").await.pop()) };
    let record = wait_for("the record", PATIENCE, recorded).await.unwrap();
    let record: Value = serde_json::from_str(&record).unwrap();
    assert_eq!(record["details"], json!({ "method": "DELETE", "route": "/api/v1/tokens/{name}" }));
}

#[tokio::test(flavor = "multi_thread")]
async fn alerts_that_are_listed_while_searches_fill_the_queue_are_recorded() {
    let site = Site::new().await;
    let cluster = site.start().await;
    add_log(&cluster, "web", "x\n").await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let source = json!({ "name": "rd", "role": "reader", "sources": ["web"] });
    let (_, made) = request(cluster.client(0).url(), Some(&admin), "POST /api/v1/tokens", source).await;
    let reader = serde_json::from_str::<Value>(&made).unwrap()["token"].as_str().unwrap().to_owned();
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    let status = async |call, body| request(cluster.client(0).url(), Some(&admin), call, body).await.0;
    let mut waiting = futures::stream::FuturesUnordered::new();
    loop {
        let search = json!({ "query": "x".repeat(250_000), "sources": ["none"] });
        waiting.push(request(cluster.client(0).url(), Some(&reader), "POST /api/v1/search", search));
        let next = futures::StreamExt::next(&mut waiting);
        if let Ok(Some((429, _))) = tokio::time::timeout(std::time::Duration::from_millis(20), next).await {
            break;
        }
    }
    assert_eq!(status("POST /api/v1/search", json!({ "query": "x" })).await, 429);
    assert_eq!(status("GET /api/v1/alerts?limit=7", Value::Null).await, 200);
    site.set_faults(Faults::default()).await;
    let search = json!({ "query": "x".repeat(1_000), "sources": ["web"] });
    let late = || async {
        // Searches are refused until the queue has room for their own records.
        if status("POST /api/v1/search", search.clone()).await == 429 {
            return Ok(None);
        }
        Ok(audited(&cluster, &admin, "action=alerts details.limit=7").await.pop())
    };
    wait_for("the record of the listing", PATIENCE, late).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_whose_client_leaves_is_made_and_recorded_or_neither() {
    let site = Site::new().await;
    let cluster = site.start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    site.set_faults(Faults { latency: spoor_lab::store::Latency::FixedMs(100), ..Faults::default() }).await;
    let address = cluster.client(0).url().strip_prefix("http://").unwrap();
    // Each leaves at another moment of its change. Whichever those are, what follows must hold.
    let leave = async |nth: u64| {
        let body = json!({ "name": format!("t{nth}"), "role": "reader" }).to_string();
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let head =
            format!("POST /api/v1/tokens HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {admin}");
        stream
            .write_all(format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes())
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(30 * nth)).await;
    };
    futures::future::join_all((1..30).map(leave)).await;
    site.set_faults(Faults::default()).await;
    create_token(&cluster, &["last", "--token", &admin]).await;
    let made = cluster.client(0).clone().with_token(Some(admin.clone())).get("tokens").await.unwrap();
    let recorded = audited(&cluster, &admin, "action=token.create").await.concat();
    for token in made {
        assert!(recorded.contains(&token["name"].to_string()), "{token}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_log_follows_an_index_that_is_moved() {
    let site = Site::new().await;
    let old = site.start().await;
    add_rules(&old, "id: new-token\nsources: [_audit]\nquery: action=token.create").await;
    let admin = create_token(&old, &["before", "--role=admin"]).await;
    assert_eq!(audited(&old, &admin, "action=token.create").await.len(), 1);
    old.nodes[0].process.terminate().await.unwrap();
    let bucket = site.bucket();
    for object in bucket.list(Some(&"index".into())).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = bucket.get(&object.location).await.unwrap().bytes().await.unwrap();
        site.put(&object.location.as_ref().replacen("index", "moved", 1), bytes).await;
        bucket.delete(&object.location).await.unwrap();
    }
    let setup = Setup { index: "s3://site/moved".into(), ..old.setup.clone() };
    let moved = Cluster { nodes: vec![spoor_lab::harness::Node::start(&setup).await.unwrap()], setup };
    create_token(&moved, &["after", "--token", &admin]).await;
    let both = || async {
        moved.run(&["status", "--wait", "--token", &admin]).await?;
        let alerts = moved.client(0).clone().with_token(Some(admin.clone())).get("alerts").await?;
        Ok(alerts.iter().any(|it| it["raw"].to_string().contains("after")).then_some(alerts))
    };
    let alerts = wait_for("the new record's alert", PATIENCE, both).await.unwrap();
    assert_eq!(Vec::from_iter(alerts.iter().map(|it| &it["historical"])), [false, false]);
    assert_eq!(audited(&moved, &admin, "action=token.create").await.len(), 2);
}

#[tokio::test]
async fn the_audit_log_of_a_moved_index_is_read_at_the_new_place_before_its_first_record() {
    let scratch = tempfile::tempdir().unwrap();
    let (old, admin) = start(&scratch).await;
    old.run(&["status", "--wait", "--token", &admin]).await.unwrap();
    old.nodes[0].process.terminate().await.unwrap();
    let setup = Setup { index: scratch.path().join("moved").display().to_string(), ..old.setup.clone() };
    std::fs::rename(&old.setup.index, &setup.index).unwrap();
    let moved = Cluster { nodes: vec![spoor_lab::harness::Node::start(&setup).await.unwrap()], setup };
    assert_eq!(audited(&moved, &admin, "action=token.create").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_password_in_a_url_that_is_refused_is_not_recorded() {
    let site = Site::new().await;
    let cluster = site.start().await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    for call in ["POST /api/v1/sources", "POST /api/v1/preview"] {
        let body = json!({ "name": "a", "url": "s3://key:hunter2@bucket/a" });
        let (status, reply) = request(cluster.client(0).url(), Some(&admin), call, body).await;
        assert!(status == 400 && reply.contains("neither"), "{status} {reply}");
        for url in ["key:hunter2@bucket/a", "s3://site/a?X-Amz-Signature=hunter2"] {
            let body = json!({ "name": "a", "url": url });
            assert_eq!(request(cluster.client(0).url(), Some(&admin), call, body).await.0, 400, "{url}");
        }
    }
    assert_eq!(audited(&cluster, &admin, "hunter2").await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_byte_count_or_error_of_a_search_leaves_before_its_record_is_stored() {
    let site = Site::new().await;
    let cluster = site.start().await;
    site.put("web/a.log", "2026-03-01T00:00:00Z user=ann\n".repeat(5000)).await;
    cluster.add_source("web", "s3://site/web").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let (server, before) = (cluster.client(0).url(), site.stats().await);
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    let calls = [
        ("POST /api/v1/search", json!({ "query": "ann" })),
        ("POST /api/v1/search", json!({ "query": "ann | count by user" })),
        ("POST /api/v1/search", json!({ "query": "nobody" })),
        ("POST /api/v1/search", json!({ "query": "/a.n/", "max_scan_bytes": 1 })),
        ("POST /api/v1/sweep", json!({ "indicators": ["ann"] })),
    ];
    let ask =
        || futures::future::join_all(calls.clone().map(|(call, body)| request(server, None, call, body)));
    let spent = async || {
        let metrics = request(server, None, "GET /metrics", Value::Null).await.1;
        let of_queries =
            |line: &&str| line.starts_with("spoor_") && line.contains("quer") && line.contains("bytes_total");
        Vec::from_iter(metrics.lines().filter(of_queries).map(str::to_owned))
    };
    let spent_before = spent().await;
    let watch = async {
        loop {
            for query in cluster.client(0).get("queries").await.unwrap() {
                assert!(query["lines"] == 0 && query["scanned_bytes"] == 0, "{query}");
            }
            assert_eq!(spent().await, spent_before);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let refusals = tokio::select! { refusals = ask() => refusals, () = watch => unreachable!() };
    for (status, body) in &refusals {
        assert!(*status == 503 && body.contains("the audit log cannot be written"), "{status} {body}");
        assert_eq!(*body, refusals[0].1);
    }
    let log_reads =
        site.stats().await.since(&before).sum("site/web", &[spoor_lab::store::Kind::Get]).requests;
    assert!(log_reads > 0, "the searches did run");
    assert_eq!(spent().await, spent_before);

    site.set_faults(Faults::default()).await;
    let answered = || async { Ok(cluster.client(0).search("ann | count by user").await.ok()) };
    assert_eq!(wait_for("the audit log to recover", PATIENCE, answered).await.unwrap().rows.len(), 1);
    assert_eq!(Vec::from_iter(ask().await.iter().map(|(status, _)| *status)), [200, 200, 200, 422, 200]);
    assert_ne!(spent().await, spent_before);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_document_stored_answer_or_tool_gives_anything_before_its_record_is_stored() {
    let site = Site::new().await;
    let cluster = site.start().await;
    site.put("web/a.log", "2026-03-01T00:00:00Z user=ann\n".to_owned()).await;
    cluster.add_source("web", "s3://site/web").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let id = cluster.run(&["search", "ann", "--detach"]).await.unwrap().trim().to_owned();
    cluster.run(&["query", "result", &id]).await.unwrap();
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    let (server, result) = (cluster.client(0).url(), format!("GET /api/v1/jobs/{id}/result"));
    let calls = [
        ("POST /api/v1/search.json", json!({ "query": "ann" })),
        ("POST /api/v1/sweep.json", json!({ "indicators": ["ann"] })),
        ("POST /api/v1/jobs", json!({ "query": "/a.n/", "max_scan_bytes": 1 })),
        (&result, Value::Null),
    ];
    let tools = [
        ("hunt", json!({ "query": "ann", "sources": ["nothing"] })),
        ("sweep", json!({ "indicators": ["ann"] })),
        ("fields", json!({ "source": "web" })),
    ];
    let ask = async |(call, body)| request(server, None, call, body).await.1;
    let call = async |(tool, arguments)| {
        tool_call(server, tool, arguments).send().await.unwrap().text().await.unwrap()
    };
    let (answers, results) = tokio::join!(join_all(calls.map(ask)), join_all(tools.map(call)));
    for reply in answers.iter().chain(&results) {
        assert!(reply.contains("the audit log cannot be written"), "{reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_for_its_sources_waits_for_its_record_too() {
    let site = Site::new().await;
    let cluster = site.start().await;
    cluster.add_source("web", "s3://site/web").await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let reader = create_token(&cluster, &["ann", "--token", &admin]).await;
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    let calls = [
        ("POST /api/v1/search", json!({ "query": "a", "sources": ["_audit"] })),
        ("POST /api/v1/search", json!({ "query": "a", "sources": ["pay*"] })),
        ("POST /api/v1/sweep", json!({ "indicators": ["10.1.2.3"], "sources": ["_audit"] })),
        ("POST /api/v1/context", json!({ "source": "_audit", "file": "a", "record": 1 })),
    ];
    let asked = calls.map(|(call, body)| request(cluster.client(0).url(), Some(&reader), call, body));
    for (status, body) in futures::future::join_all(asked).await {
        assert_eq!(status, 503, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_a_refused_source_asked_is_recorded() {
    let site = Site::new().await;
    let cluster = site.start().await;
    cluster.add_source("web", "s3://site/web/").await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let refused = async |call, body: Value| {
        let (status, reply) = request(cluster.client(0).url(), Some(&admin), call, body.clone()).await;
        assert_eq!(status, 400, "{call} {body}: {reply}");
    };
    let urls = ["s3://site/a?x-amz-signature=hunter2", "s3://key:pre/hunter2@site/a", "/no/such/hunter2"];
    let settings = [
        json!({ "access": { "endpoint": "http://key:hunter2@127.0.0.1:9" } }),
        json!({ "sqs_queue_url": "http://key:hunter2@127.0.0.1:9/1/queue" }),
        json!({ "access": { "profile": "hunter2" } }),
    ];
    for call in ["POST /api/v1/sources", "POST /api/v1/preview"] {
        for url in urls {
            refused(call, json!({ "name": "a", "url": url })).await;
        }
        for settings in &settings {
            refused(call, json!({ "name": "a", "url": "s3://site/a/", "settings": settings })).await;
        }
    }
    for patch in settings.into_iter().chain([json!({ "access": { "secret_key": "hunter2" } })]) {
        refused("PATCH /api/v1/sources/web", patch).await;
    }
    for url in ["ftp://key:hunter2@127.0.0.1:9/", "key:hunter2@127.0.0.1:9", "http://[hunter2"] {
        refused("POST /api/v1/destinations", json!({ "name": "a", "url": url })).await;
    }
    assert_eq!(audited(&cluster, &admin, "hunter2").await, [""; 0]);
    assert_eq!(audited(&cluster, &admin, "action=failed").await.len(), 19);
}

#[tokio::test(flavor = "multi_thread")]
async fn once_writes_have_failed_for_long_hunts_are_refused_without_waiting_as_long_again() {
    let site = Site::new().await;
    let cluster = site.start().await;
    add_log(&cluster, "web", "2026-03-01T00:00:00Z user=ann\n").await;
    cluster.wait_until_indexed().await.unwrap();
    site.set_faults(Faults { error_rate: 1.0, only: Some("site/index/audit/".into()), ..Faults::default() })
        .await;
    let mut waits = Vec::new();
    for _ in 0..2 {
        let (asked, search) = (std::time::Instant::now(), json!({ "query": "ann" }));
        assert_eq!(request(cluster.client(0).url(), None, "POST /api/v1/search", search).await.0, 503);
        waits.push(asked.elapsed());
    }
    assert!(waits[1] < waits[0] * 3 / 4, "{waits:?}");
    site.set_faults(Faults::default()).await;
    let answered = || async { Ok(cluster.client(0).search("ann").await.ok()) };
    assert_eq!(wait_for("an answer", PATIENCE, answered).await.unwrap().complete_lines().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_administrator_sees_an_exception_that_was_made_from_the_audit_log() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    crate::add_rules(&cluster, "id: hunts\nsources: [_audit]\nquery: action=search details.query:employee")
        .await;
    add_log(&cluster, "web", "fine\n").await;
    cluster.client(0).search("employee=tomas").await.unwrap();
    cluster.run(&["status", "--wait"]).await.unwrap();
    let alert = cluster.client(0).get("alerts").await.unwrap().remove(0);
    let except = ["alerts", "except", alert["id"].as_str().unwrap(), "--field=details.query", "--expires=2d"];
    cluster.run(&except).await.unwrap();
    let id = cluster.client(0).get("rules").await.unwrap()[0]["id"].as_str().unwrap().to_owned();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let reader = create_token(&cluster, &["tomas", "--token", &admin]).await;
    for (token, sees_it) in [(admin, true), (reader, false)] {
        let client = cluster.client(0).clone().with_token(Some(token));
        assert_eq!(client.get("rules").await.unwrap().len(), 1 + usize::from(sees_it));
        assert_eq!(client.get(&format!("rules/{id}")).await.is_ok(), sees_it);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_that_is_given_in_place_of_a_name_is_not_recorded() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, admin) = start(&scratch).await;
    for command in
        [["token", "revoke", "hunter2"], ["destination", "remove", "https://hooks.example/hunter2"]]
    {
        assert!(cluster.run(&[&command[..], &["--token", &admin]].concat()).await.is_err());
    }
    assert_eq!(audited(&cluster, &admin, "hunter2").await, [""; 0]);

    for [noun, verb] in [["session", "revoke"], ["group", "remove"], ["rule", "remove"], ["saved", "remove"]]
    {
        assert!(cluster.run(&[noun, verb, &admin, "--token", &admin]).await.is_err());
    }
    let records = audited(&cluster, &admin, "*").await.concat();
    assert!(records.contains("session.revoke") && !records.contains(&admin[admin.len() - 40..]), "{records}");
}

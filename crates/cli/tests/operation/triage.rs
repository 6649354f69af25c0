//! Working on alerts from the command line, with each one's rights.

use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Node};

use crate::access::create_token;
use crate::{add_log, add_rules, request, setup};

async fn json_lines(cluster: &Cluster, arguments: &[&str]) -> Vec<Value> {
    let output = cluster.run(&[arguments, &["-ojsonl"]].concat()).await.unwrap();
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn an_analyst_changes_only_the_alerts_of_their_sources_and_a_restore_keeps_that() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    add_rules(&cluster, "id: wire\nquery: wire").await;
    add_log(&cluster, "web", "wire 1\nwire 2\n").await;
    add_log(&cluster, "payroll", "wire 3\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let id_in = async |source| {
        json_lines(&cluster, &["alerts", "--source", source]).await[0]["id"].as_str().unwrap().to_owned()
    };
    let (own, other) = (id_in("web").await, id_in("payroll").await);
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let analyst = create_token(&cluster, &["ann", "--role=analyst", "--source=w*", "--token", &admin]).await;
    let as_analyst = async |arguments: &[&str]| {
        cluster.run(&[&["alerts"], arguments, &["--token", &analyst]].concat()).await
    };

    as_analyst(&["assign", &own, "me"]).await.unwrap();
    as_analyst(&["close", &own, &other, "--reason=duplicate"]).await.unwrap_err();
    as_analyst(&["close", "--reason=duplicate"]).await.unwrap_err();
    as_analyst(&["comment", &own, &"x".repeat(4_001)]).await.unwrap_err();
    as_analyst(&["close", &own, "--reason=true-positive", "--comment=case 7"]).await.unwrap();
    as_analyst(&["close", "--rule=wire", "--reason=benign"]).await.unwrap();
    let shown = as_analyst(&["show", &own]).await.unwrap();
    assert!(
        shown.matches("history").count() == 2
            && shown.contains(r#"ann: assignee "ann""#)
            && shown.contains("case 7"),
        "{shown}"
    );
    assert!(as_analyst(&["--assignee=me"]).await.unwrap().contains(&own));
    cluster.run(&["status", "--wait", "--token", &admin]).await.unwrap();
    let audited = [
        "search",
        "--source=_audit",
        "action=alerts.triage user=ann details.filter.rule=wire",
        "--token",
        &admin,
    ];
    assert_eq!(cluster.run(&audited).await.unwrap().lines().count(), 1);

    let (backup, elsewhere) =
        (scratch.path().join("backup").display().to_string(), tempfile::tempdir().unwrap());
    cluster.run(&["backup", &backup, "--token", &admin]).await.unwrap();
    let new = setup(elsewhere.path());
    cluster.run(&["restore", &backup, "--index", &new.index, "--keep-tokens"]).await.unwrap();
    let node = Node::start_as(new.command(), &new).await.unwrap();
    let list = async |status| {
        let call = format!("GET /api/v1/alerts?status={status}");
        let (_, text) = request(node.client.url(), Some(&admin), &call, Value::Null).await;
        Vec::<Value>::from_iter(text.lines().map(|line| serde_json::from_str(line).unwrap()))
    };
    let (open, closed) = (list("open").await, list("closed").await);
    assert!(open.len() == 1 && open[0]["id"] == other);
    assert_eq!(json!([closed[0]["reason"], closed[1]["reason"]]), json!(["true-positive", "benign"]));
}

#[tokio::test]
async fn an_exception_excuses_only_its_rule_and_exact_values_until_it_expires() {
    const HEADER: &str = "time,user,command\n";
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_rules(&cluster, "id: delete\nquery: command:del\n---\nid: other\nquery: command:del").await;
    add_log(&cluster, "app", "").await;
    let land = async |name: &str, rows: &[(i64, &str)]| {
        let row = |(days, cells): &(i64, &str)| {
            format!("{},{cells}\n", jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * days))
        };
        std::fs::write(
            scratch.path().join("draft"),
            HEADER.to_owned() + &String::from_iter(rows.iter().map(row)),
        )
        .unwrap();
        std::fs::rename(scratch.path().join("draft"), scratch.path().join("app").join(name)).unwrap();
        cluster.wait_until_indexed().await.unwrap();
    };
    land("a.csv", &[(0, r"backup,del C:\tmp\*")]).await;
    let alert = json_lines(&cluster, &["alerts", "--rule=delete"]).await.remove(0);
    let except = ["alerts", "except", alert["id"].as_str().unwrap(), "--field=user", "--expires=2d"];
    let refusal = cluster.run(&[&except[..], &["--field=comand"]].concat()).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("time, user, command"), "{refusal:#}");
    cluster.run(&[&except[..], &["--field=command"]].concat()).await.unwrap();
    let rows = [
        (1, r"backup,del C:\tmp\*"),
        (1, r"backup,del C:\tmp\..\x"),
        (1, r"eve,del C:\tmp\*"),
        (3, r"backup,del C:\tmp\*"),
    ];
    land("b.csv", &rows).await;
    let alerts = json_lines(&cluster, &["alerts", "--rule=delete"]).await;
    assert_eq!(Vec::from_iter(alerts[1..].iter().map(|alert| alert["record"].clone())), [2, 3, 4]);
    let noise = json_lines(&cluster, &["rule", "noise"]).await;
    assert_eq!(json!([noise[0]["rule"], noise[0]["alerts"], noise[1]["alerts"]]), json!(["other", 5, 4]));

    cluster.run(&except).await.unwrap();
    cluster.run(&except).await.unwrap();
    land("c.csv", &[(1, "backup,del anything")]).await;
    assert_eq!(json_lines(&cluster, &["alerts", "--rule=delete"]).await.len(), 4);
    assert_eq!(json_lines(&cluster, &["rule", "list"]).await.len(), 4, "one on other fields is a second");
    cluster.run(&["rule", "remove", "delete"]).await.unwrap();
    assert_eq!(json_lines(&cluster, &["rule", "list"]).await.len(), 1, "they go with their rule");
}

#[tokio::test]
async fn an_exception_shows_a_limited_token_nothing_of_another_sources_line() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_rules(&cluster, "id: wire\nquery: wire").await;
    add_log(&cluster, "web", "fine\n").await;
    add_log(&cluster, "payroll", "{\"action\":\"wire\",\"user\":\"hidden.person\"}\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let alert = json_lines(&cluster, &["alerts"]).await.remove(0);
    let except = ["alerts", "except", alert["id"].as_str().unwrap(), "--field=user", "--expires=2d"];
    cluster.run(&except).await.unwrap();
    let rules = json_lines(&cluster, &["rule", "list"]).await;
    let exception = rules.iter().map(|it| it["id"].as_str().unwrap()).find(|it| *it != "wire").unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let limited = create_token(&cluster, &["web", "--source=web", "--token", &admin]).await;
    for (path, secret) in [("rules".to_owned(), exception), (format!("rules/{exception}"), "hidden.person")] {
        for (token, sees_it) in [(&admin, true), (&limited, false)] {
            let call = format!("GET /api/v1/{path}");
            let (_, text) = request(cluster.client(0).url(), Some(token), &call, Value::Null).await;
            assert_eq!(text.contains(secret), sees_it, "{text}");
        }
    }
    let author = create_token(&cluster, &["al", "--role=author", "--source=web", "--token", &admin]).await;
    let sample = r#"{"action":"wire","user":"hidden.person"}"#;
    for (token, matches) in [(&admin, false), (&author, true)] {
        let test = serde_json::json!({ "text": "id: wire\nquery: wire", "sample": sample });
        let (_, text) = request(cluster.client(0).url(), Some(token), "POST /api/v1/rule-tests", test).await;
        assert_eq!(text.contains("hidden.person"), matches, "{text}");
    }
}

#[tokio::test]
async fn the_node_warns_of_an_empty_list_or_a_feed_for_a_rule_that_the_caller_does_not_have() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let rules =
        "id: gone\nquery: wire\n---\nid: quiet\nquery: calm\n---\nid: theirs\nquery: calm\nsources: [hr]";
    add_rules(&cluster, rules).await;
    add_log(&cluster, "web", "wire 1\n").await;
    cluster.wait_until_indexed().await.unwrap();
    cluster.run(&["rule", "remove", "gone"]).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let limited = create_token(&cluster, &["ann", "--role=reader", "--source=web", "--token", &admin]).await;
    for (asked, token, warns) in [
        ("typo", &admin, true),
        ("typo&follow=true", &admin, true),
        ("quiet", &admin, false),
        ("quiet&follow=true", &limited, false),
        ("gone", &admin, false),
        ("theirs", &admin, false),
        ("theirs", &limited, true),
    ] {
        let url = format!("{}/api/v1/alerts?rule={asked}", cluster.client(0).url());
        let response = crate::http()
            .tls_certs_only([])
            .build()
            .unwrap()
            .get(url)
            .bearer_auth(token)
            .send()
            .await
            .unwrap();
        assert!(response.status().is_success(), "{asked}");
        assert_eq!(response.headers().contains_key("spoor-warning"), warns, "{asked}");
    }
}

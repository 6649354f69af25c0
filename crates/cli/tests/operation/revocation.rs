//! A revoked token reads and changes nothing more, however its request was begun.

use std::time::Duration;

use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Node, Setup};
use spoor_lab::store::{Args, Faults, Latency, Server};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::access::create_token;
use crate::{add_log, add_rules, http, request, setup};

const PATIENCE: Duration = Duration::from_secs(120);

/// Returns once the node has taken the headers, and so the token, and asks for the body.
async fn send_head(server: &str, token: &str, path: &str, body: Value) -> (TcpStream, String) {
    let (address, body) = (server.strip_prefix("http://").unwrap(), body.to_string());
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST /api/v1/{path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\
         Expect: 100-continue\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut go_on).await.unwrap();
    assert!(go_on.starts_with(b"HTTP/1.1 100"));
    (stream, body)
}

/// Gives the rest of the request, and its reply.
async fn begin(server: &str, token: &str, path: &str, body: Value) -> impl Future<Output = String> + use<> {
    let (mut stream, body) = send_head(server, token, path, body).await;
    async move {
        stream.write_all(body.as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        reply
    }
}

#[tokio::test]
async fn a_request_that_is_finished_after_the_revocation_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z secret\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let leaver = create_token(&cluster, &["leaver", "--role=admin", "--token", &admin]).await;
    let server = cluster.client(0).url();
    let create = begin(server, &leaver, "tokens", json!({ "name": "spare", "role": "admin" })).await;
    let search = begin(server, &leaver, "search", json!({ "query": "secret" })).await;
    cluster.run(&["token", "revoke", "leaver", "--token", &admin]).await.unwrap();
    // A new token of the same name is another token.
    create_token(&cluster, &["leaver", "--role=admin", "--token", &admin]).await;
    for reply in [create.await, search.await] {
        assert!(reply.starts_with("HTTP/1.1 401"), "{reply}");
    }
    assert!(!cluster.run(&["token", "list", "--token", &admin]).await.unwrap().contains("spare"));
}

#[tokio::test]
async fn a_handler_that_has_yet_to_answer_is_dropped_by_the_revocation() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let leaver = create_token(&cluster, &["leaver", "--token", &admin]).await;
    // It waits for a body that never comes, as it might for a long scan.
    let (mut stream, _) = send_head(cluster.client(0).url(), &leaver, "search.json", json!({})).await;
    cluster.run(&["token", "revoke", "leaver", "--token", &admin]).await.unwrap();
    let mut status = *b"HTTP/1.1 200";
    tokio::time::timeout(PATIENCE, stream.read_exact(&mut status)).await.unwrap().unwrap();
    assert_eq!(&status, b"HTTP/1.1 401");
}

#[tokio::test]
async fn a_feed_of_alerts_is_broken_off_by_the_revocation() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    add_rules(&cluster, "id: wire\nquery: wire").await;
    add_log(&cluster, "web", "2026-03-01T00:00:00Z wire before\n").await;
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let leaver = create_token(&cluster, &["leaver", "--token", &admin]).await;
    let url = format!("{}/api/v1/alerts?follow=true", cluster.client(1).url());
    let mut feed = http().build().unwrap().get(url).bearer_auth(&leaver).send().await.unwrap();
    assert!(String::from_utf8_lossy(&feed.chunk().await.unwrap().unwrap()).contains("before"));
    cluster.run(&["token", "revoke", "leaver", "--token", &admin]).await.unwrap();
    std::fs::write(scratch.path().join("web/b.log"), "2026-03-01T00:00:01Z wire after\n").unwrap();
    let next = tokio::time::timeout(PATIENCE, feed.chunk()).await.unwrap();
    assert!(next.is_err(), "{next:?}");
}

#[tokio::test]
async fn an_issued_token_in_a_node_s_environment_is_not_the_bootstrap_token() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let reader = create_token(&cluster, &["desk", "--token", &admin]).await;
    let mut command = cluster.setup.command();
    command.env("SPOOR_TOKEN", &reader);
    let node = Node::start_as(command, &cluster.setup).await.unwrap();
    let status = async |token, call, body| request(node.client.url(), Some(token), call, body).await.0;
    assert_eq!(status(&reader, "GET /api/v1/tokens", Value::Null).await, 403);
    assert_eq!(status(&admin, "DELETE /api/v1/tokens/desk", Value::Null).await, 200);
    for (name, expected) in [("desk", 200), ("bootstrap", 400), ("local", 400)] {
        assert_eq!(
            status(&admin, "POST /api/v1/tokens", json!({ "name": name, "role": "reader" })).await,
            expected
        );
    }
    assert_eq!(status(&reader, "GET /api/v1/whoami", Value::Null).await, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_are_listed_and_cancelled_or_refused_while_the_store_hangs() {
    const BOOTSTRAP: &str = "a-bootstrap-token-for-this-test";
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let (index, s3_endpoint) = ("s3://index/spoor".into(), Some(store.endpoint()));
    let setup = Setup { index, s3_endpoint, ..setup(scratch.path()) };
    let mut command = setup.command();
    command.env("SPOOR_TOKEN", BOOTSTRAP);
    let node = Node::start_as(command, &setup).await.unwrap();
    let (server, grant) = (node.client.url(), json!({ "name": "ada", "role": "admin" }));
    let (_, created) = request(server, Some(BOOTSTRAP), "POST /api/v1/tokens", grant).await;
    let created: Value = serde_json::from_str(&created).unwrap();
    let hang = Faults { latency: Latency::FixedMs(3_600_000), ..Faults::default() };
    store.admin().set_faults(&hang).await.unwrap();

    let check = async |(call, with_bootstrap)| {
        assert_eq!(request(server, Some(BOOTSTRAP), call, Value::Null).await.0, with_bootstrap, "{call}");
        let (status, reply) = request(server, created["token"].as_str(), call, Value::Null).await;
        assert!(status == 503 && reply.contains("cannot confirm your access"), "{call}: {reply}");
    };
    let calls = [
        ("GET /api/v1/queries", 200),
        ("DELETE /api/v1/queries/5f0c1e9a7b3d2c41", 404),
        ("GET /api/v1/status", 200),
        ("GET /api/v1/whoami", 200),
        ("GET /metrics", 200),
    ];
    tokio::time::timeout(PATIENCE, futures::future::join_all(calls.map(check))).await.unwrap();
}

#[tokio::test]
async fn a_token_expires_on_every_node_and_gives_up_its_name() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 2).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin", "--expires=30d"]).await;
    let brief = create_token(&cluster, &["ci", "--expires=2s", "--token", &admin]).await;
    let url = format!("{}/api/v1/alerts?follow=true", cluster.client(0).url());
    let feed =
        async { http().build()?.get(url).bearer_auth(&brief).send().await?.error_for_status()?.text().await };
    tokio::time::timeout(PATIENCE, feed).await.unwrap().unwrap_err();
    let (status, reply) =
        request(cluster.client(1).url(), Some(&brief), "GET /api/v1/rules", Value::Null).await;
    assert!(status == 401 && reply.contains("expired"), "{reply}");
    create_token(&cluster, &["ci", "--token", &admin]).await;
    assert!(cluster.run(&["token", "create", "never", "--expires=0s", "--token", &admin]).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_broken_off_by_the_revocation() {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let setup = Setup { s3_endpoint: Some(store.endpoint()), ..setup(scratch.path()) };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let stolen = create_token(&cluster, &["stolen", "--role=admin", "--token", &admin]).await;
    let only = Some("elsewhere/copy/catalog".into());
    let hang = Faults { latency: Latency::FixedMs(3_600_000), only, ..Faults::default() };
    store.admin().set_faults(&hang).await.unwrap();
    let url = format!("{}/api/v1/backups", cluster.client(0).url());
    let start = http().tls_certs_only([]).build().unwrap().post(url).bearer_auth(&stolen);
    let _begun = start
        .json(&json!({ "url": "s3://elsewhere/copy" }))
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    cluster.run(&["token", "revoke", "stolen", "--token", &admin]).await.unwrap();
    // A node makes one backup at a time.
    let next = async || Ok(cluster.run(&["backup", "s3://ours/copy", "--token", &admin]).await.ok());
    spoor_lab::harness::wait_for("the next backup", Duration::from_secs(30), next).await.unwrap();
}

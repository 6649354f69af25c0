//! Old segments move to a colder storage class and back, and no answer changes.

use std::process::Command;

use serde_json::Value;
use spoor_lab::harness::{Azurite, Cluster, Node, Process, Setup};
use spoor_lab::store::{Args, Faults, Kind, Server};

use crate::user::{User, eventually};
use crate::{path_from, start_minio};

const FILES: u64 = 3;

/// One node for which every segment is final, and `FILES` of those with a line each.
async fn start(index: &str, s3_endpoint: Option<String>, variables: &[(String, String)]) -> User {
    let scratch = tempfile::tempdir().unwrap();
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: index.into(),
        s3_endpoint,
        node_args: vec!["--cores=2".into(), "--segment-bytes=1".into()],
        logs: scratch.path().into(),
    };
    let mut command = setup.command();
    command.envs(variables.iter().cloned());
    let nodes = vec![Node::start_as(command, &setup).await.unwrap()];
    let user = User { cluster: Cluster { setup, nodes }, scratch };
    std::fs::create_dir(user.path("logs")).unwrap();
    user.ok(&["source", "add", "logs", user.path("logs").to_str().unwrap()]).await;
    for number in 0..FILES {
        user.land(&format!("file{number}x.log"), format!("2026-03-01T10:00:0{number}Z 203.0.113.9\n")).await;
    }
    user
}

async fn shown(user: &User) -> Value {
    serde_json::from_str(&user.run(&["cold-storage", "--json"]).await.out).unwrap_or_default()
}

async fn until_all_are_in(user: &User, class: &str) {
    eventually(class, async || {
        let shown = shown(user).await;
        let is_alone = shown["stored"].as_object().is_some_and(|classes| classes.len() == 1);
        is_alone && shown["stored"][class]["segments"].as_u64() >= Some(FILES)
    })
    .await;
}

async fn move_and_hunt(user: &User, classes: &[&str]) {
    for class in classes {
        user.ok(&["cold-storage", class, "--after=1s"]).await;
        until_all_are_in(user, class).await;
        assert_eq!(user.search(&["203.0.113.9"]).await.len() as u64, FILES);
    }
}

/// Of a complete hunt on a node that has nothing cached.
async fn cold_bytes(user: &mut User) -> u64 {
    user.cluster.restart().await.unwrap();
    user.ok(&["status", "--wait"]).await;
    let summary = user.json(&["search", "203.0.113.9"]).await.pop().unwrap();
    assert!(summary["status"] == "complete" && summary["lines"] == FILES, "{summary}");
    summary["stats"]["cold_bytes"].as_u64().unwrap()
}

async fn stand_in() -> (tempfile::TempDir, Server, User) {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().into())).await.unwrap();
    let user = start("s3://index/an index+", Some(store.endpoint()), &[]).await;
    (scratch, store, user)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_old_segments_move_though_the_store_fails() {
    let (_scratch, store, mut user) = stand_in().await;
    user.ok(&["cold-storage", "GLACIER_IR"]).await;
    assert_eq!(shown(&user).await["due"]["segments"], 0);

    let only = Some("index/an index+/segments".into());
    let faults = Faults { error_rate: 0.1, lost_reply_rate: 0.2, only, ..Faults::default() };
    store.admin().set_faults(&faults).await.unwrap();
    eventually("the setting", async || {
        user.run(&["cold-storage", "GLACIER_IR", "--after=1s"]).await.code == 0
    })
    .await;
    until_all_are_in(&user, "GLACIER_IR").await;
    store.admin().set_faults(&Faults::default()).await.unwrap();
    assert!(cold_bytes(&mut user).await > 0);
    assert!(store.admin().stats().await.unwrap().sum("index", &[Kind::Get]).cold_requests >= FILES);
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_come_back_to_the_usual_class() {
    let (_scratch, _store, mut user) = stand_in().await;
    move_and_hunt(&user, &["STANDARD_IA", "STANDARD"]).await;
    assert_eq!(cold_bytes(&mut user).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_index_does_not_take_its_segments_for_cold() {
    let (_scratch, _store, mut user) = stand_in().await;
    move_and_hunt(&user, &["GLACIER_IR"]).await;
    assert!(user.ok(&["cold-storage", "off"]).await.contains("GLACIER_IR"));
    user.ok(&["backup", "s3://backup/spoor", "--segments=all"]).await;
    user.ok(&["restore", "s3://backup/spoor", "--index=s3://index/restored", "--keep-tokens"]).await;
    user.cluster.setup.index = "s3://index/restored".into();
    assert_eq!(cold_bytes(&mut user).await, 0);
    until_all_are_in(&user, "STANDARD").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_class_that_cannot_be_read_at_once_is_refused_and_only_an_admin_may_set_one() {
    let (_scratch, _store, user) = stand_in().await;
    let refused = async |user: &User, args: &[&str], words: &str| {
        let ran = user.run(&[&["cold-storage"], args].concat()).await;
        assert!(ran.code == 2 && ran.err.contains(words), "{}", ran.err);
    };
    refused(&User::new().await, &["GLACIER_IR"], "directory").await;
    refused(&user, &["DEEP_ARCHIVE"], "STANDARD_IA, GLACIER_IR").await;
    refused(&user, &["STANDARD", "--prints=GLACIER"], "STANDARD_IA, GLACIER_IR").await;
    let admin = format!("--token={}", user.ok(&["token", "create", "ada", "--role=admin"]).await.trim());
    let author =
        format!("--token={}", user.ok(&["token", "create", "bo", "--role=author", &admin]).await.trim());
    refused(&user, &["GLACIER_IR", &author], "admin role").await;
    refused(&user, &[&author], "admin role").await;
    user.ok(&["cold-storage", "GLACIER_IR", &admin]).await;
    let audited = ["search", "--source=_audit", "action=cold-storage.set ada", &admin];
    eventually("the audit record", async || user.run(&audited).await.out.contains("GLACIER_IR")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_server_without_the_class_is_found_out_before_anything_is_set() {
    let scratch = tempfile::tempdir().unwrap();
    let minio = start_minio(scratch.path()).await;
    let user = start("s3://index/spoor", Some(minio.endpoint.clone()), &[]).await;
    let ran = user.run(&["cold-storage", "GLACIER_IR"]).await;
    assert!(ran.code == 2 && ran.err.contains("InvalidStorageClass"), "{}", ran.err);
    assert!(user.ok(&["cold-storage"]).await.starts_with("Cold storage is off."));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MOTO"]
async fn moto_takes_the_moves() {
    let scratch = tempfile::tempdir().unwrap();
    let (mut command, log) = (Command::new(path_from("SPOOR_TEST_MOTO")), scratch.path().join("log"));
    let _moto = Process::spawn(command.args(["-H", "127.0.0.1", "-p", "0"]), &log).unwrap();
    let announced = || {
        Some(std::fs::read_to_string(&log).ok()?.split_once("Running on ")?.1.split_once('\n')?.0.to_owned())
    };
    eventually("moto", async || announced().is_some()).await;
    let (endpoint, http) = (announced().unwrap(), reqwest::Client::builder().no_proxy().build().unwrap());
    http.put(format!("{endpoint}/index")).send().await.unwrap().error_for_status().unwrap();

    let user = start("s3://index/spoor", Some(endpoint.clone()), &[]).await;
    move_and_hunt(&user, &["GLACIER_IR"]).await;
    let listing =
        http.get(format!("{endpoint}/index?list-type=2")).send().await.unwrap().text().await.unwrap();
    let cold = Vec::from_iter(listing.split("<Key>").filter(|object| object.contains("GLACIER_IR")));
    assert!(
        cold.len() as u64 >= FILES && cold.iter().all(|it| it.starts_with("spoor/segments/")),
        "{listing}"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_AZURITE"]
async fn blobs_change_their_tier() {
    let scratch = tempfile::tempdir().unwrap();
    let azure = Azurite::start(&path_from("SPOOR_TEST_AZURITE"), scratch.path(), &["index"]).await.unwrap();
    let user = start("az://index/spoor", None, &Azurite::variables(&azure.origin)).await;
    move_and_hunt(&user, &["Cold", "Hot"]).await;
}

/// Azure refuses one that does not.
#[tokio::test(flavor = "multi_thread")]
async fn behind_a_proxy_a_move_names_the_length_of_its_empty_body() {
    use axum::extract::Request;
    use axum::http::{Method, Response, StatusCode};

    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().into())).await.unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy, http) = (
        format!("http://{}", listener.local_addr().unwrap()),
        reqwest::Client::builder().no_proxy().build().unwrap(),
    );
    let relay = async move |request: Request| {
        let (head, body) = request.into_parts();
        if head.method == Method::PUT && !head.headers.contains_key("content-length") {
            return Err(StatusCode::LENGTH_REQUIRED);
        }
        let body = axum::body::to_bytes(body, usize::MAX).await.map_err(|_| StatusCode::BAD_REQUEST)?;
        let reply =
            http.request(head.method, head.uri.to_string()).headers(head.headers).body(body).send().await;
        reply.map(Response::from).map_err(|_| StatusCode::BAD_GATEWAY)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
    let variables =
        [("HTTP_PROXY", &*proxy), ("NO_PROXY", ""), ("no_proxy", "")].map(|(a, b)| (a.into(), b.into()));
    move_and_hunt(&start("s3://index/spoor", Some(store.endpoint()), &variables).await, &["GLACIER_IR"])
        .await;
}

//! An index in which an earlier release let the same files be added as several sources.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use spoor_catalog::{Catalog, Command, Member};
use spoor_lab::harness::{Cluster, wait_for};
use spoor_model::{Clock, Environment, SystemClock, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;

use crate::{add_rules, setup};

/// `web` lies within `all`, which `again` repeats. Also gives their folder.
async fn with_nested_sources(scratch: &Path) -> (Cluster, PathBuf) {
    let (setup, logs) = (setup(scratch), scratch.canonicalize().unwrap().join("logs"));
    std::fs::create_dir_all(logs.join("web")).unwrap();
    std::fs::create_dir(&setup.index).unwrap();
    let (store, services) = (spoor_store::open(&setup.index).unwrap(), Services::default());
    let transport: Arc<_> = Network::default().join("old", services.clone());
    let me = Member::new("old", 1);
    let catalog = Catalog::start(store, transport, &services, me, Environment::system(), Default::default());
    let catalog = catalog.await.unwrap();
    for (name, folder) in [("web", logs.join("web")), ("all", logs.clone()), ("again", logs.clone())] {
        let (url, added_at) = (folder.display().to_string(), Timestamp::default());
        let add = Command::AddSource { name: name.into(), url, added_at, settings: Default::default() };
        catalog.commit(add).await.unwrap();
    }
    catalog.shut_down().await;
    (Cluster::start(setup, 1).await.unwrap(), logs)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_is_found_and_alerts_once_and_each_source_still_answers_alone() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, logs) = with_nested_sources(scratch.path()).await;
    add_rules(
        &cluster,
        "id: any\ntitle: t\nquery: evil\n---\nid: web\ntitle: t\nsources: [web]\nquery: evil\n",
    )
    .await;
    std::fs::write(logs.join("web/a.log"), "evil 1\n").unwrap();
    std::fs::write(logs.join("b.log"), "evil 2\n").unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let lines = async |args: &[&str]| cluster.run(args).await.unwrap().lines().count();
    assert_eq!(lines(&["search", "evil"]).await, 2);
    assert_eq!(cluster.client(0).search("* | count").await.unwrap().count().unwrap(), 2);
    assert_eq!(lines(&["search", "evil", "--source=again"]).await, 2);
    assert_eq!(lines(&["search", "evil", "--source=web"]).await, 1);
    assert_eq!(lines(&["search", "evil", "--source=web", "--source=again"]).await, 2);
    assert_eq!(lines(&["alerts", "-ojsonl", "--rule=any"]).await, 2);
    assert_eq!(lines(&["alerts", "-ojsonl", "--rule=web"]).await, 1);
    assert_eq!(cluster.run(&["status"]).await.unwrap().matches("indexed twice").count(), 2);

    let refusal = cluster.run(&["token", "create", "t", "--role=reader", "--source=wbe"]).await.unwrap_err();
    assert!(refusal.to_string().contains("no source named `wbe`"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_retention_of_the_outer_source_hides_and_doubles_no_line_of_the_inner_one() {
    let scratch = tempfile::tempdir().unwrap();
    let (cluster, logs) = with_nested_sources(scratch.path()).await;
    let run = async |args: &[&str]| cluster.run(args).await.unwrap();
    let land = async |key: &str, ages: &[u32]| {
        let time = |days| SystemClock.now().minus(Duration::from_hours(24) * days);
        let line = |days: &u32| format!("{}\n", json!({ "time": time(*days), "ip": "10.0.0.1", "in": key }));
        std::fs::write(logs.join(key), String::from_iter(ages.iter().map(line))).unwrap();
        cluster.wait_until_indexed().await.unwrap();
    };
    let count = async |query: &str| cluster.client(0).search(query).await.unwrap().count().unwrap();
    run(&["source", "remove", "again"]).await;
    land("web/early.log", &[200, 50, 1]).await;
    land("early.log", &[200, 50, 1]).await;
    run(&["source", "set", "all", "--retention=30d", "--yes"]).await;
    run(&["source", "set", "web", "--retention=90d", "--yes"]).await;
    let has_expired = || async { Ok((count("* | count").await == 3).then_some(())) };
    wait_for("the expiry", Duration::from_secs(120), has_expired).await.unwrap();

    run(&["source", "set", "all", "--retention=365d"]).await;
    land("web/late.log", &[200, 50, 1]).await;
    land("late.log", &[200, 50, 1]).await;
    assert_eq!(run(&["search", "10.0.0.1"]).await.lines().count(), 12);
    assert_eq!(run(&["search", "in=web/early.log"]).await.lines().count(), 3);
    assert_eq!([count("* | count").await, count("10.0.0.1 | count").await], [12, 12]);
    let list = scratch.path().join("list");
    std::fs::write(&list, "10.0.0.1\n").unwrap();
    let swept = run(&["sweep", list.to_str().unwrap(), "-ojsonl"]).await;
    let mut events = swept.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert!(events.any(|event| event["count"] == 12), "{swept}");
}

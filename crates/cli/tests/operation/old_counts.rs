//! Counts that earlier releases began go on after an upgrade.
//!
//! Each fixture was written by its release's program, through `SPOOR_WRITE_WITH`. Never change one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;
use spoor_lab::harness::wait_for;

use crate::add_rules;
use crate::stored::Site;

const RULES: &str = "id: burst\nwindow: 2h\nquery: kind=denied | count by user | where count >= 3\n---\n\
    id: spread\nwindow: 2h\nquery: kind=scan | stats distinct(hosts) as n by user | where n >= 3\n";

fn denied(user: &str, times: usize) -> String {
    format!("{{\"time\":\"2026-03-01T10:00:00Z\",\"kind\":\"denied\",\"user\":\"{user}\"}}\n").repeat(times)
}

fn scan(user: &str, hosts: &str) -> String {
    format!("{{\"time\":\"2026-03-01T10:00:00Z\",\"kind\":\"scan\",\"user\":\"{user}\",\"hosts\":{hosts}}}\n")
}

async fn write_fixture(folder: &Path, program: PathBuf) {
    let site = Site::new().await;
    let cluster = site.start_program(program).await;
    add_rules(&cluster, RULES).await;
    cluster.add_source("app", "s3://site/app").await.unwrap();
    cluster.add_source("zoned", "s3://site/zoned").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    // So that the files are not taken to be older than their sources.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let arrays = scan("same", r#"["a","b"]"#) + &scan("more", r#"["a","b"]"#);
    site.put("app/old.json", denied("open", 2) + &denied("alerted", 3) + &denied("", 2) + &arrays).await;
    site.put("zoned/old.json", denied("zoned", 2).replace('Z', "")).await;
    cluster.wait_until_indexed().await.unwrap();
    // Time for counting to store its windows.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.nodes[0].process.terminate().await.unwrap();
    site.save(folder).await;
}

async fn go_on_from(release: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/counted").join(release);
    if let Some(program) = std::env::var_os("SPOOR_WRITE_WITH").filter(|_| !folder.exists()) {
        write_fixture(&folder, program.into()).await;
    }
    let site = Site::load(&folder).await;
    let cluster = site.start().await;
    cluster.wait_until_indexed().await.unwrap();
    cluster.run(&["source", "remove", "zoned"]).await.unwrap();
    cluster.run(&["source", "add", "zoned", "s3://site/zoned", "--timezone=Europe/Paris"]).await.unwrap();
    let arrays = scan("same", r#"["b","a"]"#) + &scan("more", r#""c""#);
    site.put("app/new.json", denied("open", 1) + &denied("alerted", 3) + &denied("", 1) + &arrays).await;
    cluster.wait_until_indexed().await.unwrap();

    // Counting takes matches in order, so this alert comes after any false one.
    site.put("app/last.json", denied("last", 3)).await;
    let users = || async {
        let output = cluster.try_run(&["alerts", "-ojsonl"]).await?;
        let alerts = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        let line = |alert: Value| serde_json::from_str::<Value>(alert["raw"].as_str().unwrap()).unwrap();
        let mut users =
            Vec::from_iter(alerts.map(|it| line(it.unwrap())["user"].as_str().unwrap().to_owned()));
        users.sort();
        Ok(users.contains(&"last".to_owned()).then_some(users))
    };
    let users = wait_for("the last alert", Duration::from_secs(120), users).await.unwrap();
    assert_eq!(users, ["", "alerted", "last", "more", "open"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_of_0_2_0_go_on_with_its_arrays_parted_and_its_empty_values_known() {
    go_on_from("0.2.0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_of_0_3_0_go_on() {
    go_on_from("0.3.0").await;
}

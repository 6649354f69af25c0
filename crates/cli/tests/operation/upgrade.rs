//! What 0.2.0 misread is indexed again by itself.
//!
//! `misread/` is an index with its logs, as 0.2.0 wrote them. `SPOOR_WRITE_WITH=PROGRAM` writes it where there is none.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::Value;
use spoor_lab::harness::{Cluster, wait_for};
use spoor_lab::store::Faults;

use crate::add_rules;
use crate::stored::Site;

const RULES: &str = "id: evil\nquery: evil\n---\nid: mallory\nquery: user=mallory\n---\n\
    id: burst\nquery: 'denied | count | where count >= 3'\nwindow: 5m\n";
const PAGE: &str = r#"{"@odata.context":"signIns","value":[
 {"createdDateTime":"2026-03-01T00:00:00Z","app":"evil"},
 {"createdDateTime":"2026-03-01T00:00:01Z","app":"fine"},
 {"createdDateTime":"2026-03-01T00:00:02Z","app":"evil too"}]}"#;
const TABLE: &str = "time,iso3166,user,what\n2026-03-01T00:00:00Z,SE,mallory,evil\n\
    2026-03-01T00:00:01Z,SE,ann,denied\n2026-03-01T00:00:02Z,SE,ann,denied\n";
const ENCODED: &str = "2026-03-01T00:00:00Z GET /?q=%65%76il\n";

async fn write_fixture(folder: &Path, program: PathBuf) {
    let site = Site::new().await;
    let cluster = site.start_program(program).await;
    add_rules(&cluster, RULES).await;
    cluster.add_source("app", "s3://site/app").await.unwrap();
    cluster.run(&["source", "add", "copied", "s3://site/copied", "--copy=always"]).await.unwrap();
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    gzip.write_all(b"2026-03-01T00:00:00Z evil before the cut\n2026-03-01T00:00:01Z this line is lost\n")
        .unwrap();
    let whole = gzip.finish().unwrap();
    site.put("app/cut.gz", &whole[..whole.len() - 20]).await;
    for (key, text) in [
        ("app/page.json", PAGE),
        ("app/table.csv", TABLE),
        ("app/encoded.log", ENCODED),
        ("app/again.log", ENCODED),
        ("app/deleted.log", "2026-02-01T00:00:00Z missed\n"),
        ("copied/table.csv", "time,user,url\n2026-03-01T00:00:00Z,ann,/?q=%65%76il\n"),
    ] {
        site.put(key, text).await;
    }
    cluster.wait_until_indexed().await.unwrap();
    // Time for counting to store its window.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.nodes[0].process.terminate().await.unwrap();
    site.save(folder).await;
}

async fn json(cluster: &Cluster, args: &[&str]) -> Vec<Value> {
    let output = cluster.try_run(&[args, &["-ojsonl"]].concat()).await.unwrap();
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

async fn alerts(cluster: &Cluster, rule: &str) -> Vec<String> {
    let describe = |alert: Value| {
        let kind = if alert["historical"] == true { "historical" } else { "paged" };
        format!("{}/{} {kind}", alert["source"].as_str().unwrap(), alert["file"].as_str().unwrap())
    };
    let mut alerts: Vec<_> =
        json(cluster, &["alerts", "--rule", rule]).await.into_iter().map(describe).collect();
    alerts.sort();
    alerts
}

#[tokio::test(flavor = "multi_thread")]
async fn what_an_earlier_release_misread_is_found_and_nothing_alerts_twice() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/misread");
    if let Some(program) = std::env::var_os("SPOOR_WRITE_WITH").filter(|_| !folder.exists()) {
        write_fixture(&folder, program.into()).await;
    }
    let site = Site::load(&folder).await;
    site.bucket().delete(&"app/deleted.log".into()).await.unwrap();
    let mut in_parts = site.bucket().put_multipart(&"app/again.log".into()).await.unwrap();
    in_parts.put_part(ENCODED.into()).await.unwrap();
    in_parts.complete().await.unwrap();
    let cluster = site.start().await;
    cluster.wait_until_indexed().await.unwrap();

    let status = cluster.client(0).status().await.unwrap();
    assert_eq!([&status["files_to_reindex"], &status["files_failed"]], [0, 0]);
    let lines = async |query| json(&cluster, &["search", query]).await.len() - 1;
    assert_eq!((lines("evil").await, lines("app=fine").await, lines("user=ann").await), (7, 1, 3));
    let missed = json(&cluster, &["search", "missed"]).await.pop().unwrap().to_string();
    assert!(missed.contains("deleted.log: deleted"), "{missed}");
    assert_eq!(
        alerts(&cluster, "evil").await,
        [
            "app/again.log historical",
            "app/cut.gz historical",
            "app/encoded.log historical",
            "app/page.json paged",
            "app/table.csv paged",
            "copied/table.csv historical",
        ]
    );
    assert_eq!(alerts(&cluster, "mallory").await, ["app/table.csv historical"]);

    // Counting takes matches in order, so this alert comes after any false one.
    site.put("app/burst.log", "2026-06-01T00:00:00Z denied\n".repeat(3)).await;
    let counted = || async { Ok(Some(alerts(&cluster, "burst").await).filter(|all| !all.is_empty())) };
    assert_eq!(
        wait_for("the counting rule", Duration::from_secs(120), counted).await.unwrap(),
        ["app/burst.log paged"]
    );
}

async fn misread_site() -> Site {
    let site = Site::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/misread")).await;
    // It is cut short, which would be a gap of its own.
    site.put("app/cut.gz", "2026-03-01T00:00:00Z mended\n").await;
    site
}

async fn exit_of(cluster: &Cluster, args: &[&str]) -> i32 {
    cluster.try_run(args).await.unwrap().status.code().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_partial_until_what_a_release_before_0_3_0_indexed_has_been_read_again() {
    let site = misread_site().await;
    site.set_faults(Faults {
        error_rate: 1.0,
        only: Some("site/app/encoded.log".into()),
        ..Faults::default()
    })
    .await;
    let cluster = site.start().await;
    let summary = json(&cluster, &["search", "absent"]).await.pop().unwrap();
    let names_it =
        |gap: &Value| gap["source"] == "app" && gap["reason"].to_string().contains("await a new reading");
    assert!(summary["uncovered"].as_array().unwrap().iter().any(names_it), "{summary}");

    // Once the files have been counted, later times are whole again.
    let later = ["search", "absent", "--from=2200-01-01"];
    let is_whole = || async { Ok((exit_of(&cluster, &later).await == 1).then_some(())) };
    wait_for("the count", Duration::from_secs(120), is_whole).await.unwrap();
    assert_eq!(exit_of(&cluster, &["search", "absent", "--to=2026-03-02"]).await, 3);

    site.set_faults(Faults::default()).await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(cluster.run(&["search", "evil"]).await.unwrap().lines().count(), 6);
    assert_eq!(exit_of(&cluster, &["search", "absent"]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_a_release_before_0_3_0_that_cannot_be_read_again_is_a_gap_until_it_is_dismissed() {
    let site = misread_site().await;
    site.bucket().delete(&"app/encoded.log".into()).await.unwrap();
    let cluster = site.start().await;
    cluster.wait_until_indexed().await.unwrap();
    assert_eq!(exit_of(&cluster, &["search", "evil", "--to=2026-03-02"]).await, 3);
    let summary = json(&cluster, &["search", "evil"]).await.pop().unwrap();
    assert!(summary["uncovered"].to_string().contains("earlier release"), "{summary}");
    cluster.run(&["source", "dismiss", "app"]).await.unwrap();
    assert_eq!(exit_of(&cluster, &["search", "evil"]).await, 0);
}

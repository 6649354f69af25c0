//! Files that changed under 0.3.0 go on changing after an upgrade, and each line is shown once and alerts once.
//!
//! `changed/` is such an index with its logs, as 7c251b2 (0.3.0) wrote them: a rotated local log, a copied export that has
//! lost lines, a copied file that is gone, and an overwritten object with no copy. Never change it.
//! `SPOOR_WRITE_WITH=PROGRAM` writes it where there is none.

use std::ops::Range;
use std::path::{Path, PathBuf};

use object_store::ObjectStoreExt;
use spoor_lab::harness::Cluster;

use crate::add_rules;
use crate::in_use::{LOCAL, append, claim_folder, copy_files, line, rename, texts};
use crate::stored::Site;

fn text(word: &str, second: u32) -> String {
    format!("evil {word} {second}")
}

fn log(word: &str, seconds: Range<u32>) -> String {
    seconds.map(|second| line(second, &text(word, second))).collect()
}

async fn write_fixture(folder: &Path, program: PathBuf) {
    let site = Site::new().await;
    let cluster = site.start_program(program).await;
    let settle = async || cluster.wait_until_indexed().await.unwrap();
    add_rules(&cluster, "id: evil\nquery: evil\n").await;
    cluster.add_source("app", "s3://site/app").await.unwrap();
    cluster.add_source("local", LOCAL).await.unwrap();
    cluster.run(&["source", "add", "exports", "s3://site/exports", "--copy=always"]).await.unwrap();
    append("auth.log", &log("rotated", 0..3));
    site.put("exports/export", log("exported", 100..110)).await;
    site.put("exports/deleted.log", log("deleted", 200..203)).await;
    site.put("app/latest", log("overwritten", 300..303)).await;
    settle().await;
    rename("auth.log", "auth.log.1");
    append("auth.log", &log("rotated", 3..6));
    site.put("exports/export", log("exported", 105..115)).await;
    site.bucket().delete(&"exports/deleted.log".into()).await.unwrap();
    site.put("app/latest", log("newest", 400..403)).await;
    settle().await;
    cluster.nodes[0].process.terminate().await.unwrap();
    site.save(&folder.join("bucket")).await;
    copy_files(Path::new(LOCAL), &folder.join("local"));
}

/// These are all the lines that have alerted, and all but the `lost` ones can be found.
async fn assert_each_once(cluster: &Cluster, logs: &[(&str, Range<u32>)], lost: Option<&str>) {
    cluster.wait_until_indexed().await.unwrap();
    let client = cluster.client(0);
    for (word, seconds) in logs {
        if lost == Some(word) {
            assert_eq!(client.search(word).await.unwrap().summary.status, "partial");
        } else {
            assert_eq!(texts(client, word).await, Vec::from_iter(seconds.clone().map(|it| text(word, it))));
        }
    }
    let alerts = client.get("alerts").await.unwrap();
    assert!(alerts.iter().all(|alert| alert["historical"] == false), "{alerts:?}");
    let mut alerted = Vec::from_iter(alerts.iter().map(|alert| alert["raw"].as_str().unwrap()));
    alerted.sort_unstable();
    let written = String::from_iter(logs.iter().map(|(word, seconds)| log(word, seconds.clone())));
    assert_eq!(alerted, Vec::from_iter(written.lines()));
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_changed_before_an_upgrade_go_on_and_show_each_line_once() {
    let (folder, _claim) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/changed"), claim_folder());
    if let Some(program) = std::env::var_os("SPOOR_WRITE_WITH").filter(|_| !folder.exists()) {
        return write_fixture(&folder, program.into()).await;
    }
    copy_files(&folder.join("local"), Path::new(LOCAL));
    let site = Site::load(&folder.join("bucket")).await;
    let cluster = site.start().await;
    let logs = |rotated, exported, newest| {
        [
            ("rotated", 0..rotated),
            ("exported", 100..exported),
            ("deleted", 200..203),
            ("overwritten", 300..303),
            ("newest", 400..newest),
        ]
    };
    assert_each_once(&cluster, &logs(6, 115, 403), Some("overwritten")).await;

    append("auth.log", &log("rotated", 6..8));
    rename("auth.log.1", "auth.log.2");
    rename("auth.log", "auth.log.1");
    append("auth.log", &log("rotated", 8..10));
    // It reaches back into the lines that it had lost.
    site.put("exports/export", log("exported", 102..118)).await;
    site.put("exports/deleted.log", log("deleted", 200..203)).await;
    site.put("app/latest.1", log("overwritten", 300..303)).await;
    site.put("app/latest", log("newest", 400..405)).await;
    assert_each_once(&cluster, &logs(10, 118, 405), None).await;

    // The local logs have gained their copies.
    std::fs::remove_file(Path::new(LOCAL).join("auth.log.2")).unwrap();
    std::fs::write(Path::new(LOCAL).join("auth.log"), log("rotated", 10..12)).unwrap();
    assert_each_once(&cluster, &logs(12, 118, 405), None).await;
}

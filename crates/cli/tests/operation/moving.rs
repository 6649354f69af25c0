//! An index that is moved as docs/internals/catalog.md says.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_lab::harness::{Cluster, Setup, wait_for};
use spoor_store::object_path;

use crate::add_rules;
use crate::stored::Site;

async fn move_index(site: &Site, old: &Cluster) -> Setup {
    old.nodes[0].process.terminate().await.unwrap();

    let (bucket, export) = (site.bucket(), old.setup.logs.join("catalog.bin").display().to_string());
    old.run(&["catalog", "export", "--index=s3://site/index", &export]).await.unwrap();
    for object in bucket.list(Some(&object_path("index"))).try_collect::<Vec<_>>().await.unwrap() {
        let key = object.location.as_ref().trim_start_matches("index/");
        if ["segments/", "alerts/", "blobs/", "audit/"].iter().any(|folder| key.starts_with(folder)) {
            bucket.copy(&object.location, &object_path(&format!("moved/{key}"))).await.unwrap();
        }
    }
    old.run(&["catalog", "import", "--index=s3://site/moved", &export]).await.unwrap();
    Setup { index: "s3://site/moved".into(), ..old.setup.clone() }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_left_of_an_index_inside_a_source_is_not_taken_for_logs() {
    let site = Site::new().await;
    site.put("a.log", "hello\n").await;
    let old = site.start().await;
    old.add_source("all", "s3://site/").await.unwrap();
    old.wait_until_indexed().await.unwrap();
    let moved = move_index(&site, &old).await;

    site.put("index.log", "beside it\n").await;
    let mut new = Cluster::start(moved, 2).await.unwrap();
    for _ in 0..2 {
        new.wait_until_indexed().await.unwrap();
        let answer = new.client(0).search("*").await.unwrap();
        assert_eq!((answer.lines.len(), answer.summary.status.as_str()), (2, "complete"));
        new.restart().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_is_added_after_a_move_leaves_the_old_index_out() {
    let site = Site::new().await;
    site.put("app/a.log", "hello\n").await;
    let old = site.start().await;
    add_rules(&old, "id: audited\nquery: x").await;
    let new = Cluster::start(move_index(&site, &old).await, 1).await.unwrap();
    new.add_source("all", "s3://site/").await.unwrap();
    new.wait_until_indexed().await.unwrap();
    let answer = new.client(0).search("*").await.unwrap();
    assert_eq!((answer.lines.len(), answer.summary.status.as_str()), (1, "complete"));
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_were_merged_away_after_an_export_are_a_gap_until_they_are_dismissed() {
    let (site, spoor) = (Site::new().await, env!("CARGO_BIN_EXE_spoor"));
    let mut old = site.start_with(spoor.into(), &["--segment-bytes=1"]).await;
    old.run(&["source", "add", "logs", "s3://site/logs", "--copy=always"]).await.unwrap();
    let (bucket, export) = (site.bucket(), old.setup.logs.join("catalog.bin").display().to_string());
    for key in ["logs/a.log", "logs/b.log", "logs/c.log"] {
        site.put(key, format!("hello from {key}\n")).await;
        old.wait_until_indexed().await.unwrap();
        bucket.delete(&object_path(key)).await.unwrap();
    }
    old.nodes[0].process.terminate().await.unwrap();
    old.run(&["catalog", "export", "--index=s3://site/index", &export]).await.unwrap();
    let exported: Vec<_> = bucket.list(Some(&object_path("index/segments"))).try_collect().await.unwrap();

    old = site.start().await;
    let merged = || async { Ok((old.client(0).status().await?["segments"] == 1).then_some(())) };
    wait_for("the merge", Duration::from_secs(120), merged).await.unwrap();
    assert_eq!(old.client(0).search("hello").await.unwrap().lines.len(), 3);
    old.nodes[0].process.terminate().await.unwrap();
    // As the collector would, a quarter of an hour later.
    for segment in exported {
        bucket.delete(&segment.location).await.unwrap();
    }

    bucket.delete(&object_path("index/catalog/head")).await.unwrap();
    old.run(&["catalog", "import", "--index=s3://site/index", &export]).await.unwrap();
    let new = site.start().await;
    new.wait_until_indexed().await.unwrap();
    let answer = new.client(0).search("hello").await.unwrap();
    assert_eq!((answer.lines.len(), answer.summary.status.as_str()), (0, "partial"));
    assert!(new.run(&["status"]).await.unwrap().contains("index of logs is missing or damaged"));
    new.run(&["source", "dismiss", "logs", "a.log", "b.log", "c.log"]).await.unwrap();
    let is_whole = || async { Ok((new.client(0).status().await?["segments_damaged"] == 0).then_some(())) };
    wait_for("the end of the gap", Duration::from_secs(120), is_whole).await.unwrap();
    assert_eq!(new.client(0).search("hello").await.unwrap().summary.status, "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_into_an_empty_bucket_shows_in_status_and_is_rebuilt_with_no_search() {
    let (site, spoor) = (Site::new().await, env!("CARGO_BIN_EXE_spoor"));
    let old = site.start_with(spoor.into(), &["--segment-bytes=1"]).await;
    old.run(&["source", "add", "logs", "s3://site/logs"]).await.unwrap();
    let (bucket, export) = (site.bucket(), old.setup.logs.join("catalog.bin").display().to_string());
    for number in 0..5 {
        site.put(&format!("logs/{number}.log"), format!("hello from {number}\n")).await;
        old.wait_until_indexed().await.unwrap();
    }
    old.nodes[0].process.terminate().await.unwrap();
    old.run(&["catalog", "export", "--index=s3://site/index", &export]).await.unwrap();
    for object in bucket.list(Some(&object_path("index"))).try_collect::<Vec<_>>().await.unwrap() {
        bucket.delete(&object.location).await.unwrap();
    }
    old.run(&["catalog", "import", "--index=s3://site/index", &export]).await.unwrap();
    // It keeps one segment from being rebuilt, so that status is sure to be asked in time.
    bucket.delete(&object_path("logs/4.log")).await.unwrap();

    let new = site.start_with(spoor.into(), &["--segment-bytes=1"]).await;
    let one_is_left = || async { Ok((new.client(0).status().await?["segments_damaged"] == 1).then_some(())) };
    wait_for("the rebuild", Duration::from_secs(120), one_is_left).await.unwrap();
    assert!(new.run(&["status"]).await.unwrap().contains("index of logs is missing or damaged"));
    assert_eq!(new.client(0).search("hello").await.unwrap().lines.len(), 4);
}

//! An index that is moved as docs/operation.md says.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_lab::harness::{Cluster, Setup};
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

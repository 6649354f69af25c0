//! An object is dated by when its upload began, so in a large source an old date does not show that it was there.

use std::time::Duration;

use serde_json::json;
use spoor_model::{Environment, SourceSettings, Timestamp};
use spoor_store::Cloud;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::cluster::{Cluster, LOGS};

type Answer = fn(&str) -> (u16, String);

const TEXT: &str = "evil\n";
const IN_PARTS: &str = "a-2";
const IN_ONE_REQUEST: &str = "a";
/// It can be read, but no listing comes late enough to show it.
const JUST_LANDED: &str = "just-landed";

fn answer(request: &str, keys: &[&str], etag: &str, uploads: Answer) -> (u16, String) {
    let listed = |key| {
        format!(
            "<Contents><Key>logs/{key}</Key><Size>{}</Size><ETag>\"{etag}\"</ETag>\
             <LastModified>2020-03-01T10:00:00Z</LastModified></Contents>",
            TEXT.len()
        )
    };
    if request.contains("?uploads=") {
        uploads(request)
    } else if request.contains("list-type=2") {
        let contents = String::from_iter(keys.iter().filter(|key| **key != JUST_LANDED).map(listed));
        (200, format!("<ListBucketResult>{contents}</ListBucketResult>"))
    } else if keys.iter().any(|key| request.contains(&format!("/logs/{} ", key.replace(' ', "%20")))) {
        (if request.contains("\nrange:") { 206 } else { 200 }, TEXT.into())
    } else {
        (404, "<Error><Code>NoSuchKey</Code></Error>".into())
    }
}

/// A bucket whose uploads all began long ago.
async fn serve(keys: &'static [&str], etag: &'static str, uploads: Answer) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let (mut stream, mut request) = (BufReader::new(stream), String::new());
                while stream.read_line(&mut request).await.is_ok_and(|read| read > 0) {
                    if request.ends_with("\r\n\r\n") {
                        let request = std::mem::take(&mut request);
                        let (status, body) = answer(&request, keys, etag, uploads);
                        let reply = format!(
                            "HTTP/1.1 {status} X\r\nETag: \"{etag}\"\r\nContent-Range: bytes 0-4/5\r\n\
                             Last-Modified: Sun, 01 Mar 2020 10:00:00 GMT\r\nContent-Length: {}\r\n\r\n{}",
                            body.len(),
                            if request.starts_with("HEAD") { "" } else { &body }
                        );
                        let _ = stream.write_all(reply.as_bytes()).await;
                    }
                }
            });
        }
    });
    endpoint
}

async fn add_node(cluster: &mut Cluster, threads: usize, endpoint: &str) {
    let cloud = Cloud::new([("AWS_ENDPOINT_URL", endpoint), ("AWS_SKIP_SIGNATURE", "true")]);
    cluster.bucket = cloud.open("s3://bucket", &Default::default()).unwrap();
    let configure = |config: &mut spoor_indexer::Config| {
        (config.threads, config.baseline_listing_limit) = (threads, Duration::ZERO);
        (config.cloud, config.lists_uploads) = (cloud, true);
    };
    cluster.add_node(configure).await;
}

async fn add_source_and_die_before_listing(cluster: &Cluster, settings: SourceSettings) {
    cluster.node().indexer.abort();
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    cluster.kill(0);
}

/// Of two objects in parts with old dates, one was there when the source was added, and the other lands before the
/// first listing.
async fn objects_that_page(uploads: Answer, live_from: Option<Timestamp>) -> Vec<String> {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, 0, &serve(&["old"], IN_PARTS, uploads).await).await;
    cluster.add_rule("evil").await;
    let settings = SourceSettings { live_from, ..Default::default() };
    add_source_and_die_before_listing(&cluster, settings).await;
    add_node(&mut cluster, 1, &serve(&["old", "slow one"], IN_PARTS, uploads).await).await;
    cluster.settle().await;
    let alerts = cluster.alerts().await;
    assert_eq!(alerts.len(), 2);
    alerts.into_iter().filter(|(.., is_historical)| !is_historical).map(|(key, ..)| key).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_began_long_before_a_large_source_was_added_pages_and_an_old_object_does_not() {
    let two_pages = |request: &str| {
        let page = match request.contains("key-marker=logs%2Fabandoned&upload-id-marker=7") {
            true => "<Upload><Key>logs/slow+one</Key></Upload><EncodingType>url</EncodingType>",
            false => {
                "<NextKeyMarker>logs/abandoned</NextKeyMarker><NextUploadIdMarker>7</NextUploadIdMarker>\
                 <IsTruncated>true</IsTruncated><Upload><Key>logs/abandoned</Key></Upload>"
            }
        };
        (200, format!("<ListMultipartUploadsResult>{page}</ListMultipartUploadsResult>"))
    };
    assert_eq!(objects_that_page(two_pages, None).await, ["slow one"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn where_uploads_cannot_be_listed_every_object_in_parts_pages_unless_live_from_is_set() {
    let denied: Answer = |_| (403, "<Error><Code>AccessDenied</Code></Error>".into());
    let misunderstood: Answer = |_| (200, "<ListBucketResult/>".into());
    let (a, b, vouched_for) = tokio::join!(
        objects_that_page(denied, None),
        objects_that_page(misunderstood, None),
        objects_that_page(denied, Some(Environment::system().now()))
    );
    assert_eq!([a, b], [["old", "slow one"]; 2]);
    assert_eq!(vouched_for, [""; 0]);
}

fn no_uploads(_: &str) -> (u16, String) {
    (200, "<ListMultipartUploadsResult></ListMultipartUploadsResult>".into())
}

/// The two histories look the same. The default misses an alert in the second, since otherwise all history would page.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_object_and_a_slow_request_that_ends_before_the_first_listing_page_only_with_live_from() {
    let is_historical = async |there_at_first: &'static [&'static str], live_from| {
        let mut cluster = Cluster::of(0).await;
        add_node(&mut cluster, 0, &serve(there_at_first, IN_ONE_REQUEST, no_uploads).await).await;
        cluster.add_rule("evil").await;
        let settings = SourceSettings { live_from, ..Default::default() };
        add_source_and_die_before_listing(&cluster, settings).await;
        add_node(&mut cluster, 1, &serve(&["a"], IN_ONE_REQUEST, no_uploads).await).await;
        cluster.settle().await;
        Vec::from_iter(cluster.alerts().await.into_iter().map(|(.., is_historical)| is_historical))
    };
    for live_from in [None, Some(Timestamp::from_seconds(0))] {
        let (old, slow) = tokio::join!(is_historical(&["a"], live_from), is_historical(&[], live_from));
        assert_eq!([old, slow], [[live_from.is_none()]; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notified_object_that_the_listing_lacked_pages_whatever_its_date_and_a_listed_one_does_not() {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, 1, &serve(&[JUST_LANDED, "old"], IN_ONE_REQUEST, no_uploads).await).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    cluster.settle().await;
    let event = json!({"s3Bucket": "bucket", "s3ObjectKey": [format!("logs/{JUST_LANDED}"), "logs/old"]});
    assert_eq!(cluster.node().indexer.notify(event.to_string().as_bytes()).await.unwrap().files, 2);
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [(JUST_LANDED.to_owned(), 1, false), ("old".to_owned(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_upload_that_ends_during_a_restart_in_the_backfill_pages() {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, 0, &serve(&["old"], IN_ONE_REQUEST, no_uploads).await).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    crate::cluster::eventually(async || cluster.node().indexer.pending_files().await.unwrap().len() == 1)
        .await;
    cluster.kill(0);
    add_node(&mut cluster, 1, &serve(&["old", "slow"], IN_ONE_REQUEST, no_uploads).await).await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("old".to_owned(), 1, true), ("slow".to_owned(), 1, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_backfill_a_slow_upload_pages_across_a_restart_and_a_file_that_was_excluded_does_not() {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, 1, &serve(&["old"], IN_ONE_REQUEST, no_uploads).await).await;
    cluster.add_rule("evil").await;
    let settings = SourceSettings { exclude: vec!["old".into()], ..Default::default() };
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    let catalog = &cluster.node().catalog;
    crate::cluster::eventually(async || catalog.latest().registers("history-end/").next().is_some()).await;
    cluster.kill(0);
    add_node(&mut cluster, 1, &serve(&["old", "slow"], IN_ONE_REQUEST, no_uploads).await).await;
    cluster.settle().await;
    cluster.node().indexer.update_source("logs", Default::default()).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("old".to_owned(), 1, true), ("slow".to_owned(), 1, false)]);
}

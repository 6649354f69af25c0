//! An object is dated by when its upload began, so in a large source an old date does not show that it was there.

use std::time::Duration;

use serde_json::json;
use spoor_model::{Environment, SourceSettings, Timestamp};
use spoor_store::Cloud;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::cluster::{Cluster, LOGS};
use crate::vanishing::until_counted;
use spoor_catalog::{Command, RegisterUpdate};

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

async fn add_small_node(cluster: &mut Cluster, threads: usize) {
    let configure = |config: &mut spoor_indexer::Config| {
        (config.threads, config.queued_files_max, config.bucket_page_files) = (threads, 20, 10);
        config.queued_files_min = 1;
    };
    cluster.add_node(configure).await;
}

async fn paged_by_the_next_node(mut cluster: Cluster) -> Vec<String> {
    cluster.kill(0);
    add_small_node(&mut cluster, 2).await;
    cluster.settle().await;
    cluster.alerts().await.into_iter().filter(|(.., is_historical)| !is_historical).map(|it| it.0).collect()
}

async fn add_source_ahead(cluster: &Cluster) -> Timestamp {
    let added_at = Environment::system().now().plus(Duration::from_hours(1));
    let baseline = json!({"in_bucket_v1": {"time": added_at, "uploads": null}}).to_string();
    let commands = vec![
        Command::AddSource { name: "logs".into(), url: LOGS.into(), added_at, settings: Default::default() },
        Command::Transact {
            registers: vec![RegisterUpdate::set("baseline/logs", None, baseline)],
            alerts: Vec::new(),
        },
    ];
    cluster.node().catalog.commit(Command::Together(commands)).await.unwrap();
    added_at
}

/// The source is added an hour ahead of the bucket's dates, as if each later upload had taken that long.
async fn with_old_objects(files: usize, threads: usize) -> (Cluster, Timestamp) {
    let mut cluster = Cluster::of(0).await;
    add_small_node(&mut cluster, threads).await;
    cluster.add_rule("evil").await;
    for n in 0..files {
        cluster.put(&format!("{n:02}"), format!("evil {n}\n")).await;
    }
    let added_at = add_source_ahead(&cluster).await;
    (cluster, added_at)
}

async fn exclude(cluster: &Cluster, globs: &[&str]) {
    let catalog = &cluster.node().catalog;
    let source = catalog.confirmed().await.unwrap().source_named("logs").unwrap().source.clone();
    let settings =
        SourceSettings { exclude: globs.iter().map(|it| it.to_string()).collect(), ..Default::default() };
    let replaces = source.settings.clone().into();
    catalog.commit(Command::UpdateSource { id: source.id, replaces, settings }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_file_with_an_old_date_pages_if_it_lands_in_a_large_directory_during_a_restart() {
    let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
    add_small_node(&mut cluster, 0).await;
    cluster.add_rule("evil").await;
    let added_at = Environment::system().now().plus(Duration::from_hours(1));
    let (name, url) = ("logs".into(), folder.path().to_str().unwrap().into());
    let registers =
        vec![RegisterUpdate::set("baseline/logs", None, json!({"written_before_v1": added_at}).to_string())];
    let add = Command::AddSource { name, url, added_at, settings: Default::default() };
    let commands = vec![add, Command::Transact { registers, alerts: Vec::new() }];
    cluster.node().catalog.commit(Command::Together(commands)).await.unwrap();
    tokio::time::sleep(Duration::from_mins(6)).await;
    cluster.node().indexer.abort();
    std::fs::write(folder.path().join("late.log"), "evil and late\n").unwrap();
    tokio::time::resume();
    assert_eq!(paged_by_the_next_node(cluster).await, ["late.log"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_pages_if_it_ends_among_old_objects_that_were_listed_but_have_no_room() {
    let (cluster, _) = with_old_objects(25, 0).await;
    until_counted(&cluster, 25).await;
    cluster.put("22-slow", "evil and slow\n").await;
    until_counted(&cluster, 26).await;
    assert_eq!(paged_by_the_next_node(cluster).await, ["22-slow"]);
}

#[tokio::test]
async fn a_slow_request_pages_if_it_ends_as_the_globs_change() {
    for is_in_the_backfill in [true, false] {
        tokio::time::pause();
        let (cluster, _) = with_old_objects(if is_in_the_backfill { 5 } else { 0 }, 0).await;
        exclude(&cluster, &["hidden"]).await;
        tokio::time::sleep(Duration::from_mins(6)).await;
        cluster.node().indexer.abort();
        exclude(&cluster, &[]).await;
        cluster.put("slow", "evil and slow\n").await;
        tokio::time::resume();
        assert_eq!(paged_by_the_next_node(cluster).await, ["slow"], "{is_in_the_backfill}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_pages_if_it_ends_during_a_restart_in_the_backfill() {
    let check = async |files: usize| {
        let (cluster, _) = with_old_objects(files, 0).await;
        until_counted(&cluster, files as u64).await;
        cluster.kill(0);
        let slow = ["0-first", "02-slow", "33-slow", "last"];
        for key in slow {
            cluster.put(key, format!("evil and {key}\n")).await;
        }
        assert_eq!(paged_by_the_next_node(cluster).await, slow, "among {files}");
    };
    tokio::join!(check(5), check(45));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_pages_if_it_overwrites_an_indexed_object_during_a_restart() {
    let (cluster, _) = with_old_objects(2, 2).await;
    cluster.settle().await;
    cluster.kill(0);
    cluster.put("01", "evil and slow\n").await;
    assert_eq!(paged_by_the_next_node(cluster).await, ["01"]);
}

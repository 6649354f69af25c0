//! An object is dated by when its upload began, so in a large source an old date does not show that it was there.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_alerts::{AlertFilter, ListedAlert, NewDestination, RuleFile};
use spoor_catalog::{Amend, Command, RegisterUpdate};
use spoor_model::{Environment, Reading, SourceSettings, Timestamp};
use spoor_store::Cloud;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::cluster::{Cluster, LOGS, eventually};
use crate::vanishing::until_counted;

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

/// Of two objects in parts with old dates, one was there when the source was added, and the other lands before the
/// first listing.
async fn objects_that_page(uploads: Answer, live_from: Option<Timestamp>) -> Vec<String> {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, 0, &serve(&["old"], IN_PARTS, uploads).await).await;
    cluster.add_rule("evil").await;
    let settings = SourceSettings { live_from, ..Default::default() };
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    cluster.kill(0);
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
        cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
        cluster.kill(0);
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

async fn add_small_node(cluster: &mut Cluster, threads: usize) {
    let configure = |config: &mut spoor_indexer::Config| {
        (config.threads, config.queued_files_max, config.bucket_page_files) = (threads, 20, 10);
        config.queued_files_min = 1;
    };
    cluster.add_node(configure).await;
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

async fn paged_by_the_next_node(mut cluster: Cluster) -> Vec<String> {
    cluster.kill(0);
    add_small_node(&mut cluster, 2).await;
    cluster.settle().await;
    cluster.alerts().await.into_iter().filter(|(.., is_historical)| !is_historical).map(|it| it.0).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_object_with_an_old_date_pages_if_a_notification_says_that_it_was_created_since() {
    let (cluster, added_at) = with_old_objects(25, 0).await;
    until_counted(&cluster, 25).await;
    let (before, after) = (added_at.minus(Duration::from_secs(1)), added_at.plus(Duration::from_secs(1)));
    let object = |key| json!({"bucket": {"name": "bucket"}, "object": {"key": format!("logs/{key}")}});
    let event = |name, time: Timestamp, key| json!({"eventName": name, "eventTime": time.to_string(), "s3": object(key)});
    let events = json!([
        event("ObjectCreated:Put", after, "01"),
        event("ObjectCreated:Put", before, "02"),
        event("ObjectTagging:Put", after, "03"),
        {"detail-type": "Object Created", "time": after.to_string(), "detail": object("23")},
        {"detail-type": "Object Tags Added", "time": after.to_string(), "detail": object("24")},
    ]);
    cluster.node().indexer.notify(events.to_string().as_bytes()).await.unwrap();
    assert_eq!(paged_by_the_next_node(cluster).await, ["01", "23"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_pages_if_it_ends_among_old_objects_that_were_listed_but_have_no_room() {
    let (cluster, _) = with_old_objects(25, 0).await;
    until_counted(&cluster, 25).await;
    cluster.put("22-slow", "evil and slow\n").await;
    until_counted(&cluster, 26).await;
    assert_eq!(paged_by_the_next_node(cluster).await, ["22-slow"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_pages_if_it_ends_during_a_restart_where_all_history_was_indexed() {
    let (mut cluster, _) = with_old_objects(99, 2).await;
    cluster.settle().await;
    cluster.kill(0);
    // With smaller pages it cuts new ranges, and so soon saves them.
    cluster.add_node(|config| config.bucket_page_files = 4).await;
    let indexed_by = cluster.node().catalog.confirmed().await.unwrap().seq();
    cluster.settle().await;
    let saved_by = || cluster.node().catalog.latest().register("ranges/1").map(|it| it.version);
    eventually(async || saved_by() > Some(indexed_by)).await;
    cluster.kill(1);
    cluster.put("slow", "evil and slow\n").await;
    assert_eq!(paged_by_the_next_node(cluster).await, ["slow"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_pages_if_it_overwrites_an_indexed_object_during_a_restart() {
    let (cluster, _) = with_old_objects(2, 2).await;
    cluster.settle().await;
    cluster.kill(0);
    cluster.put("01", "evil and slow\n").await;
    assert_eq!(paged_by_the_next_node(cluster).await, ["01"]);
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

#[tokio::test(start_paused = true)]
async fn the_names_of_old_objects_go_once_the_saved_ranges_can_tell_a_slow_request() {
    let (mut cluster, _) = with_old_objects(5, 0).await;
    until_counted(&cluster, 5).await;
    let batches = |cluster: &Cluster| cluster.node().catalog.latest().registers("overflow/").count();
    tokio::time::sleep(Duration::from_mins(6)).await;
    assert_eq!(batches(&cluster), 1);
    cluster.kill(0);
    add_small_node(&mut cluster, 0).await;
    for n in 0..5 {
        cluster.bucket.delete(&format!("logs/{n:02}").into()).await.unwrap();
    }
    tokio::time::sleep(Duration::from_mins(6)).await;
    assert_eq!(batches(&cluster), 0);
    cluster.kill(1);
    cluster.put("slow", "evil and slow\n").await;
    tokio::time::resume();
    assert_eq!(paged_by_the_next_node(cluster).await, ["slow"]);
}

async fn exclude(cluster: &Cluster, globs: &[&str]) {
    let catalog = &cluster.node().catalog;
    let source = catalog.confirmed().await.unwrap().source_named("logs").unwrap().source.clone();
    let settings =
        SourceSettings { exclude: globs.iter().map(|it| it.to_string()).collect(), ..Default::default() };
    let replaces = source.settings.clone().into();
    catalog.commit(Command::UpdateSource { id: source.id, replaces, settings }).await.unwrap();
}

#[tokio::test]
async fn a_slow_request_pages_if_it_ends_as_the_globs_change_and_an_old_object_that_they_let_in_does_not() {
    for is_in_the_backfill in [true, false] {
        tokio::time::pause();
        let (cluster, _) = with_old_objects(if is_in_the_backfill { 5 } else { 0 }, 0).await;
        exclude(&cluster, &["hidden"]).await;
        tokio::time::sleep(Duration::from_mins(6)).await;
        cluster.node().indexer.abort();
        exclude(&cluster, &[]).await;
        cluster.put("hidden", "evil and old\n").await;
        cluster.put("slow", "evil and slow\n").await;
        tokio::time::resume();
        assert_eq!(paged_by_the_next_node(cluster).await, ["slow"], "{is_in_the_backfill}");
    }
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

async fn listed(cluster: &Cluster, filter: AlertFilter) -> Vec<ListedAlert> {
    cluster.node().alerts.list(filter).await.unwrap().try_collect().await.unwrap()
}

/// Ann's burst starts in the slow upload and shows a line of the old object. Bob's is all in the old one.
async fn notify_after_the_reading(fate: &str) {
    let mut cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let text = "id: a\ntitle: a\ndetection: {s: {act: evil}, condition: s}\n---\nid: burst\ntitle: burst\ncorrelation: \
        {type: event_count, rules: [a], group-by: [user], timespan: 1m, condition: {gte: 3}}\n";
    let alerts = &cluster.node().alerts;
    alerts.rules().add(vec![RuleFile { name: "burst.yml".into(), text: text.into() }]).await.unwrap();
    let url = Some("https://hook.example/".into());
    alerts.add_destination(NewDestination { name: "hook".into(), url, ..Default::default() }).await.unwrap();
    let line = |(second, user)| {
        format!("{}\n", json!({"time": format!("2026-03-01T10:00:0{second}Z"), "user": user, "act": "evil"}))
    };
    cluster.put("old", [(1, "bob"), (2, "bob"), (3, "bob"), (3, "ann"), (4, "ann")].map(line).concat()).await;
    cluster.put("slow", line((2, "ann"))).await;
    let etag = cluster.bucket.head(&"logs/slow".into()).await.unwrap().e_tag;
    let added_at = add_source_ahead(&cluster).await;
    eventually(async || cluster.alerts().await.len() == 8).await;
    let recorded = listed(&cluster, AlertFilter::default()).await;
    assert!(recorded.iter().all(|alert| alert.historical));
    // So that only the next node can act on the notification.
    alerts.stop().await;
    match fate {
        "deleted" => cluster.bucket.delete(&"logs/slow".into()).await.unwrap(),
        "overwritten" => cluster.put("slow", "harmless\n").await,
        _ => cluster.put("old", "harmless\n").await,
    }
    cluster.settle().await;
    let event = |key, etag| {
        let s3 = json!({"bucket": {"name": "bucket"}, "object": {"key": key, "eTag": etag}});
        json!({"eventName": "ObjectCreated:Put", "eventTime": added_at.to_string(), "s3": s3})
    };
    let mut events = vec![event("logs/slow", etag)];
    if fate == "kept" {
        events.push(event("logs/old", cluster.bucket.head(&"logs/old".into()).await.unwrap().e_tag));
    }
    cluster.node().indexer.notify(json!(events).to_string().as_bytes()).await.unwrap();
    cluster.kill(0);
    cluster.add_node(|_| {}).await;

    let is_owed = |it: &&ListedAlert| it.file == "slow" || (it.rule == "burst" && it.raw.contains("ann"));
    let owed = BTreeSet::from_iter(recorded.iter().filter(is_owed).map(|alert| alert.id.clone()));
    assert_eq!(owed.len(), 2);
    let messages = || cluster.receiver.0.lock().clone();
    let ids_in = |it: &serde_json::Value| serde_json::from_value::<Vec<String>>(it["ids"].clone()).unwrap();
    let sent = || BTreeSet::from_iter(messages().iter().flat_map(ids_in));
    eventually(async || sent().is_superset(&owed)).await;
    eventually(async || cluster.node().alerts.destinations().await.unwrap()[0].backlog == 0).await;
    assert_eq!(sent(), owed, "{fate}");
    let ids = |alerts: Vec<ListedAlert>| Vec::from_iter(alerts.into_iter().map(|alert| alert.id));
    assert_eq!(ids(listed(&cluster, AlertFilter::default()).await), ids(recorded));
    for message in messages() {
        let (range, historical) =
            (message["range"].as_str().map(Into::into), message["historical"].as_bool());
        let named = listed(&cluster, AlertFilter { range, historical, ..Default::default() }).await;
        assert_eq!(ids(named), ids_in(&message));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notification_after_the_reading_pages_the_uploads_own_alerts_across_a_crash() {
    futures::future::join_all(["kept", "deleted", "overwritten"].map(notify_after_the_reading)).await;
}

/// It leaves entries as 0.3.0 did.
async fn add_earlier_node(cluster: &mut Cluster) {
    let configure = |config: &mut spoor_indexer::Config| {
        config.publish = std::sync::Arc::new(|catalog, mut command| {
            if let Command::Publish { files, .. } = &mut command {
                for file in files {
                    (file.facts.reading.version, file.facts.read_as_historical) = (2, None);
                }
            }
            Box::pin(async move { catalog.commit(command).await })
        })
    };
    cluster.add_node(configure).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notification_pages_for_an_upload_that_an_earlier_release_read_as_historical() {
    let check = async |fate: &str| {
        let mut cluster = Cluster::of(0).await;
        add_earlier_node(&mut cluster).await;
        cluster.add_rule("evil").await;
        let (name, url) = ("hook".into(), Some("https://hook.example/".into()));
        cluster
            .node()
            .alerts
            .add_destination(NewDestination { name, url, ..Default::default() })
            .await
            .unwrap();
        cluster.put("old", "evil and old\n").await;
        let added_at = add_source_ahead(&cluster).await;
        cluster.put("slow", "evil and slow\n").await;
        let etag = cluster.bucket.head(&"logs/slow".into()).await.unwrap().e_tag;
        cluster.settle().await;
        let recorded = listed(&cluster, AlertFilter::default()).await;
        assert!(recorded.iter().all(|alert| alert.historical));
        cluster.kill(0);
        cluster.add_node(|_| {}).await;
        match fate {
            "deleted" => cluster.bucket.delete(&"logs/slow".into()).await.unwrap(),
            "overwritten" => cluster.put("slow", "harmless\n").await,
            "it reads alike" => {
                let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
                let source = ledger.snapshot().source_named("logs").unwrap().source.id;
                let entry = ledger.file(source, "slow").await.unwrap().unwrap();
                let reading = Reading { version: Reading::VERSION, ..entry.facts.reading };
                let files = vec![entry.amend(Amend::ReadsAlike { reading, as_of: ledger.snapshot().seq() })];
                cluster.node().catalog.commit(Command::Amend { source, files }).await.unwrap();
            }
            _ => {}
        }
        cluster.settle().await;
        let s3 = json!({"bucket": {"name": "bucket"}, "object": {"key": "logs/slow", "eTag": etag}});
        let event = json!({"eventName": "ObjectCreated:Put", "eventTime": added_at.to_string(), "s3": s3});
        eventually(async || cluster.node().indexer.notify(event.to_string().as_bytes()).await.is_ok()).await;
        let catalog = &cluster.node().catalog;
        eventually(async || {
            catalog.confirmed().await.is_ok_and(|it| it.registers("slow-uploads/").count() == 0)
        })
        .await;
        eventually(async || cluster.node().alerts.destinations().await.unwrap()[0].backlog == 0).await;
        let sent = BTreeSet::from_iter(cluster.receiver.0.lock().iter().map(|it| it["ids"].to_string()));
        let owed = recorded.iter().find(|alert| alert.raw == "evil and slow").unwrap();
        assert_eq!(sent, [json!([owed.id]).to_string()].into(), "{fate}");
    };
    let fates = ["kept", "it reads alike", "deleted", "overwritten"];
    futures::future::join_all(fates.map(check)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_matches_of_a_text_that_was_replaced_under_an_earlier_release_are_not_its_successors() {
    let mut cluster = Cluster::of(0).await;
    add_earlier_node(&mut cluster).await;
    cluster.add_rule("evil").await;
    let source = cluster.add_source().await.id;
    let entry_after = async |text: &str| {
        cluster.put("slow", text).await;
        cluster.settle().await;
        let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
        ledger.file(source, "slow").await.unwrap().unwrap()
    };
    let first = entry_after("once evil\n").await.alerts;
    let mut second = entry_after("evil and slow\n").await;
    let own = vec![*second.alerts.last().unwrap()];
    second.alerts = [first, own.clone()].concat();
    assert_eq!(second.read_as_historical().unwrap().1, own);
}

//! Searches of a MinIO bucket that keeps versions.

mod histories;
mod owed;

use std::io::Write;
use std::ops::Range;

use axum::http::{Method, Request};
use flate2::write::GzEncoder;
use futures::StreamExt;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Minio, Node, Setup, bucket, wait_for};
use spoor_store::{Cloud, Store, object_path};

use crate::user::User;
use crate::{start_cluster, start_minio};

const DENY_VERSIONS: &str = r#",
    {"Effect": "Deny", "Principal": "*", "Action": ["s3:GetObject", "s3:GetObjectVersion"],
     "Resource": "arn:aws:s3:::logs/*", "Condition": {"StringLike": {"s3:versionid": "*-*"}}}"#;
const LIST_VERSIONS: &str = r#",
    {"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucketVersions", "Resource": "arn:aws:s3:::logs"}"#;

struct Site {
    user: User,
    logs: Store,
    minio: Minio,
}

fn line(number: u32) -> String {
    format!("2026-03-01T10:{:02}:{:02}Z event {number}", number / 60, number % 60)
}

async fn start_anonymous_node(setup: &Setup) -> Node {
    let mut command = setup.command();
    command.env("AWS_SKIP_SIGNATURE", "true").env_remove("AWS_ACCESS_KEY_ID");
    Node::start_as(command, setup).await.unwrap()
}

impl Site {
    async fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let minio = start_minio(scratch.path()).await;
        let cluster = start_cluster(scratch.path(), Some(minio.endpoint.clone()), 1, 8_000).await;
        cluster.add_source("logs", "s3://logs/app").await.unwrap();
        Self { user: User { cluster, scratch }, logs: bucket(&minio.endpoint, "logs").unwrap(), minio }
    }

    /// For what Spoor itself never does to a bucket.
    async fn administer(&self, method: Method, target: &str, body: &str) {
        let cloud = Cloud::new([
            ("AWS_ENDPOINT_URL", &*self.minio.endpoint),
            ("AWS_ACCESS_KEY_ID", "spoor-lab"),
            ("AWS_SECRET_ACCESS_KEY", "spoor-lab"),
        ]);
        let url = format!("{}/logs{target}", self.minio.endpoint);
        let mut request = Request::builder().method(&method).uri(&url).body(body.to_owned().into()).unwrap();
        cloud.grant(&Default::default()).await.unwrap().sign(&mut request, "s3", "us-east-1").await.unwrap();
        let client = spoor_store::http_client(&url, std::time::Duration::from_secs(60));
        let reply = client.execute(request).await.unwrap();
        assert!(reply.status().is_success(), "{:?}", reply.into_body().bytes().await);
    }

    async fn turn_versioning_on(&self) {
        let setting = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        self.administer(Method::PUT, "?versioning=", setting).await;
    }

    /// The policy has these further statements.
    async fn let_anyone_read(&self, more: &str) {
        let policy = format!(
            r#"{{"Version": "2012-10-17", "Statement": [
            {{"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::logs"}},
            {{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::logs/*"}}{more}]}}"#
        );
        self.administer(Method::PUT, "?policy=", &policy).await;
    }

    /// A policy does not bind MinIO's root, so this node signs nothing.
    async fn anonymous_cluster(&self, endpoint: &str) -> (Cluster, tempfile::TempDir) {
        let scratch = tempfile::tempdir().unwrap();
        let setup = Setup {
            spoor: env!("CARGO_BIN_EXE_spoor").into(),
            index: scratch.path().join("index").display().to_string(),
            s3_endpoint: Some(endpoint.into()),
            node_args: vec!["--cores=2".into()],
            logs: scratch.path().into(),
        };
        let nodes = vec![start_anonymous_node(&setup).await];
        let denied = Cluster { setup, nodes };
        denied.add_source("logs", "s3://logs/app").await.unwrap();
        (denied, scratch)
    }

    /// Gives the version's ID.
    async fn write(&self, name: &str, numbers: Range<u32>) -> Option<String> {
        let id = self.put(name, numbers).await;
        self.user.cluster.wait_until_indexed().await.unwrap();
        id
    }

    /// While no node runs, it writes each key, or else deletes or empties it.
    async fn during_an_outage(&mut self, steps: &[(&str, Range<u32>)]) {
        self.user.cluster.nodes.remove(0).process.terminate().await.unwrap();
        for (name, numbers) in steps {
            let path = object_path(&format!("app/{name}"));
            match numbers {
                _ if *numbers == DELETE => self.logs.delete(&path).await.unwrap(),
                _ if *numbers == EMPTY => drop(self.logs.put(&path, "".into()).await.unwrap()),
                _ => drop(self.put(name, numbers.clone()).await),
            }
        }
        self.user.cluster = Cluster::start(self.user.cluster.setup.clone(), 1).await.unwrap();
        self.user.cluster.wait_until_indexed().await.unwrap();
    }

    async fn put(&self, name: &str, numbers: impl Iterator<Item = u32>) -> Option<String> {
        let mut gzip = GzEncoder::new(Vec::new(), Default::default());
        numbers.for_each(|number| writeln!(gzip, "{}", line(number)).unwrap());
        let put = self.logs.put(&object_path(&format!("app/{name}")), gzip.finish().unwrap().into()).await;
        put.unwrap().version
    }

    async fn delete(&self, name: &str) {
        self.logs.delete(&object_path(&format!("app/{name}"))).await.unwrap();
        self.user.cluster.wait_until_indexed().await.unwrap();
    }

    /// By a hunt, a scan and a count, all complete. The first `gone` lines are marked.
    async fn assert_finds(&self, numbers: Range<u32>, gone: u32) {
        let marked = |n| json!([line(n), (n < numbers.start + gone).then_some(true)]);
        let expected = Vec::from_iter(numbers.clone().rev().map(marked));
        for query in ["event", "/e.e.t/"] {
            let events = self.user.json(&["search", query, "--limit=5000"]).await;
            assert_eq!(events.last().unwrap()["status"], "complete", "{:?}", events.last());
            let lines = events.iter().filter(|it| it["type"] == "line");
            assert_eq!(lines.map(|it| json!([it["raw"], it["gone"]])).collect::<Vec<Value>>(), expected);
        }
        let count = self.user.cluster.client(0).search("* | count").await.unwrap().count().unwrap();
        assert_eq!(count, numbers.len() as u64);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn an_overwritten_object_leaves_no_gap_before_or_after_that_is_found_on_minio() {
    for is_from_before_versioning in [false, true] {
        let site = Site::new().await;
        if !is_from_before_versioning {
            site.turn_versioning_on().await;
        }
        site.write("export.gz", 0..1_000).await;
        site.turn_versioning_on().await;
        site.user.add_rules("id: newer\ntitle: Newer\nquery: event\n").await;
        site.assert_finds(0..1_000, 0).await;

        // Holds back its discovery.
        site.user.ok(&["source", "set", "logs", "--exclude=export.gz"]).await;
        site.user.cluster.wait_until_indexed().await.unwrap();
        site.write("export.gz", 200..1_100).await;
        site.assert_finds(0..1_000, 0).await;
        site.write("export.gz", 200..1_400).await;
        site.assert_finds(0..1_000, 0).await;

        site.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
        site.user.cluster.wait_until_indexed().await.unwrap();
        site.assert_finds(0..1_400, 200).await;
        assert_eq!(site.user.json(&["alerts", "--limit=5000"]).await.len(), 400);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_reader_that_is_denied_versions_finds_current_lines_and_names_its_gaps_on_minio() {
    let site = Site::new().await;
    site.turn_versioning_on().await;
    site.let_anyone_read(DENY_VERSIONS).await;
    let (denied, _scratch) = site.anonymous_cluster(&site.minio.endpoint).await;
    let search = async || {
        denied.wait_until_indexed().await.unwrap();
        let answer = denied.client(0).search("event").await.unwrap();
        (answer.lines.len(), Value::from(answer.summary.uncovered).to_string())
    };

    site.write("deleted.gz", 0..10).await;
    site.write("export.gz", 10..30).await;
    assert_eq!(search().await, (30, "[]".into()));
    site.delete("deleted.gz").await;
    let (lines, gaps) = search().await;
    assert!(
        lines == 20 && gaps.contains("deleted.gz") && gaps.contains("s3:GetObjectVersion"),
        "{lines} {gaps}"
    );
    site.write("export.gz", 20..35).await;
    let _ = denied.wait_until_indexed().await;
    let answer = denied.client(0).search("event").await.unwrap();
    assert_eq!((answer.lines.len(), answer.summary.uncovered.len()), (15, 2));
    site.assert_finds(0..35, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn deleted_and_replaced_objects_are_searched_until_their_versions_expire_on_minio() {
    let site = Site::new().await;
    site.turn_versioning_on().await;
    let deleted = site.write("a b+.gz", 0..500).await.unwrap();
    site.write("latest.gz", 500..1_000).await;
    site.delete("a b+.gz").await;
    site.write("latest.gz", 1_000..1_600).await;
    site.assert_finds(0..1_600, 1_000).await;
    let around = json!({ "source": "logs", "file": "a b+.gz", "record": 3 });
    let context = site.user.cluster.client(0).post("context", &around).await.unwrap();
    assert!(String::from_utf8_lossy(&context).contains(&line(1)), "{context:?}");

    site.user.add_rules("id: newer\ntitle: Newer\nquery: event\n").await;
    site.user.ok(&["source", "reindex", "logs"]).await;
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.assert_finds(0..1_600, 1_000).await;
    assert_eq!(site.user.json(&["alerts", "--limit=5000"]).await.len(), 1_600);

    site.administer(Method::DELETE, &format!("/app/a%20b%2B.gz?versionId={deleted}"), "").await;
    let answer = site.user.cluster.client(0).search("event").await.unwrap();
    assert_eq!((&*answer.summary.status, answer.lines.len()), ("partial", 1_100));
    let gaps = Value::from(answer.summary.uncovered).to_string();
    assert!(gaps.contains("a b+.gz") && gaps.contains("deleted"), "{gaps}");
    site.user.ok(&["source", "dismiss", "logs"]).await;
    site.assert_finds(500..1_600, 500).await;
    site.user.ok(&["source", "dismiss", "logs", "latest.gz"]).await;
    site.assert_finds(1_000..1_600, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn versions_that_were_overwritten_unread_are_indexed_in_turn_on_minio() {
    let site = Site::new().await;
    site.turn_versioning_on().await;
    site.write("latest 1.gz", 0..10).await;
    site.write("latest 1.gz.more", 40..50).await;
    site.user.add_rules("id: newer\ntitle: Newer\nquery: event\n").await;
    site.user.ok(&["source", "set", "logs", "--exclude=*.gz"]).await;
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.write("latest 1.gz", 10..20).await;
    site.delete("latest 1.gz").await;
    site.write("latest 1.gz", 15..30).await;
    site.write("latest 1.gz", 30..40).await;
    site.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.assert_finds(0..50, 30).await;
    assert_eq!(site.user.json(&["alerts", "--limit=5000"]).await.len(), 30);
}

const DELETE: Range<u32> = 0..0;
const EMPTY: Range<u32> = 1..1;

async fn site_with_a_rule() -> Site {
    let site = Site::new().await;
    site.turn_versioning_on().await;
    site.user.add_rules("id: all\nquery: event\n").await;
    site
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn versions_before_a_keys_first_read_and_its_deletion_are_read_once_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("known.gz", 0..10).await;
    site.during_an_outage(&[
        ("known.gz", 5..20),
        ("known.gz", 20..30),
        ("known.gz", DELETE),
        ("a/never seen+.gz", 30..40),
        ("a/never seen+.gz", 30..50),
        ("a/never seen+.gz", DELETE),
        ("new.gz", 50..60),
        ("new.gz", DELETE),
        ("new.gz", 60..70),
        ("new.gz", 70..80),
    ])
    .await;
    site.assert_finds(0..80, 70).await;
    site.user.alerts("all", 80).await;
    site.user.ok(&["source", "dismiss", "logs", "known.gz", "a/never seen+.gz"]).await;
    site.during_an_outage(&[]).await;
    site.assert_finds(50..80, 20).await;
    site.user.alerts("all", 80).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn the_only_object_of_a_source_is_read_after_its_deletion_on_minio() {
    let mut site = site_with_a_rule().await;
    site.during_an_outage(&[("only.gz", 0..10), ("only.gz", DELETE)]).await;
    site.assert_finds(0..10, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn objects_that_were_renamed_unseen_are_not_read_under_both_keys_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("first.gz", 0..10).await;
    let rename = |to, lines: Range<u32>| [("staged.gz", lines.clone()), (to, lines), ("staged.gz", DELETE)];
    site.during_an_outage(&[rename("one.gz", 10..20), rename("two.gz", 20..21)].concat()).await;
    for _ in 0..2 {
        site.assert_finds(0..21, 0).await;
        site.during_an_outage(&[]).await;
    }
    site.user.alerts("all", 21).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn version_between_two_equal_uploads_is_read_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("a.gz", 10..20).await;
    site.during_an_outage(&[("a.gz", 0..10), ("a.gz", 10..20)]).await;
    site.assert_finds(0..20, 10).await;
    site.user.alerts("all", 20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn version_between_two_equal_uploads_is_read_after_its_key_is_deleted_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("a.gz", 10..20).await;
    site.during_an_outage(&[("a.gz", 0..10), ("a.gz", 10..20), ("a.gz", DELETE)]).await;
    for _ in 0..2 {
        site.assert_finds(0..20, 20).await;
        site.during_an_outage(&[]).await;
    }
    site.user.alerts("all", 20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn indexing_again_does_not_pass_over_a_version_between_two_equal_uploads_on_minio() {
    let site = site_with_a_rule().await;
    site.write("a.gz", 10..20).await;
    let source = json!({ "bucket": { "name": "logs" }, "object": { "key": "app/a.gz" } });
    site.put("a.gz", 0..10).await;
    site.put("a.gz", 10..20).await;
    site.user.ok(&["source", "reindex", "logs"]).await;
    site.user.cluster.client(0).post("notifications", &json!({ "s3": source })).await.unwrap();
    // Within one wait, the version between may be read and the present one not yet.
    for _ in 0..2 {
        site.user.cluster.wait_until_indexed().await.unwrap();
    }
    site.assert_finds(0..20, 10).await;
    site.user.alerts("all", 20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_version_is_skipped_only_if_it_is_the_start_of_the_next_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("a.gz", 10..20).await;
    site.user.cluster.nodes.remove(0).process.terminate().await.unwrap();
    site.put("a.gz", (10..20).chain(0..5)).await;
    site.put("a.gz", (10..20).chain(0..10)).await;
    // More than one turn compares.
    for end in 100..200 {
        site.put("a.gz", 10..end).await;
    }
    site.user.cluster = Cluster::start(site.user.cluster.setup.clone(), 1).await.unwrap();
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.assert_finds(0..199, 10).await;
    site.user.alerts("all", 199).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn kept_versions_of_which_only_notifications_told_are_no_gaps_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("a.gz", 0..10).await;
    site.user.cluster.nodes.remove(0).process.terminate().await.unwrap();
    let mut events = Vec::new();
    for end in [20, 30, 40] {
        site.put("a.gz", 0..end).await;
        let meta = site.logs.head(&object_path("app/a.gz")).await.unwrap();
        let object = json!({ "key": "app/a.gz", "size": meta.size, "eTag": meta.e_tag });
        let place = json!({ "bucket": { "name": "logs" }, "object": object });
        events.push(json!({ "eventName": "ObjectCreated:Put", "s3": place }));
    }
    site.user.cluster = Cluster::start(site.user.cluster.setup.clone(), 1).await.unwrap();
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.user.cluster.client(0).post("notifications", &Value::from(events)).await.unwrap();
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.assert_finds(0..40, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn parts_that_were_joined_and_deleted_unseen_are_shown_once_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("first.gz", 0..10).await;
    let parts = [("day/part-1.gz", 10..20), ("day/part-2.gz", 20..30), ("day/all.gz", 10..30)];
    site.during_an_outage(&[&parts[..], &[("day/part-1.gz", DELETE), ("day/part-2.gz", DELETE)]].concat())
        .await;
    site.assert_finds(0..30, 0).await;
    assert_eq!(site.user.alerts("all", 30).await.len(), 30);
}

/// They may be those of its parts, or of other hosts that said the same.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn deleted_objects_that_are_found_after_one_with_their_lines_are_shown_too_on_minio() {
    for keys in [["day/part-1.gz", "day/part-2.gz"], ["web1/day.gz", "web2/day.gz"]] {
        let mut site = site_with_a_rule().await;
        site.write("day/all.gz", 10..30).await;
        site.during_an_outage(&[(keys[0], 10..20), (keys[1], 20..30), (keys[0], DELETE), (keys[1], DELETE)])
            .await;
        assert_eq!(site.user.search(&["event", "--limit=5000"]).await.len(), 40, "{keys:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn an_export_that_slides_and_is_rotated_unseen_is_shown_once_on_minio() {
    let mut site = site_with_a_rule().await;
    let logs =
        Vec::from_iter((0..8).map(|it| (format!("{it}/app.log"), format!("{it}/app.log.1.gz"), it * 8)));
    for (log, _, from) in logs.iter().step_by(2) {
        site.write(log, *from..from + 4).await;
    }
    site.user.cluster.nodes.clear();
    for (log, rotated, from) in &logs {
        for numbers in [*from..from + 6, from + 2..from + 8] {
            let text = String::from_iter(numbers.map(|it| line(it) + "\n"));
            site.logs.put(&object_path(&format!("app/{log}")), text.into()).await.unwrap();
        }
        site.put(rotated, from + 2..from + 8).await;
        site.logs.delete(&object_path(&format!("app/{log}"))).await.unwrap();
    }
    site.user.cluster = Cluster::start(site.user.cluster.setup.clone(), 1).await.unwrap();
    site.user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(site.user.search(&["event", "--limit=5000"]).await.len(), 64);
    assert_eq!(site.user.alerts("all", 64).await.len(), 64);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_version_behind_an_empty_one_is_read_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("first.gz", 10..20).await;
    site.during_an_outage(&[("a.gz", 0..5), ("a.gz", EMPTY), ("a.gz", 5..10), ("a.gz", EMPTY)]).await;
    site.assert_finds(0..20, 10).await;
    site.user.alerts("all", 20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_log_that_is_moved_after_its_last_growth_is_shown_once_on_minio() {
    for (was_read, new_name) in [(true, "done/a.gz"), (true, "other.gz"), (false, "done/a.gz")] {
        let mut site = site_with_a_rule().await;
        site.write(if was_read { "a.gz" } else { "first.gz" }, 0..10).await;
        let start = if was_read { 0 } else { 10 };
        let steps = [("a.gz", start..15), ("a.gz", start..20), (new_name, start..20), ("a.gz", DELETE)];
        site.during_an_outage(&steps).await;
        site.assert_finds(0..20, 0).await;
        assert_eq!(site.user.alerts("all", 20).await.len(), 20, "{was_read} {new_name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn undated_versions_go_on_from_each_other_unless_a_deletion_or_an_empty_one_is_between_on_minio() {
    let (mut site, deleted) = (site_with_a_rule().await, None);
    // Each key has one line at first. Then come the lengths of its unread versions, and how many lines must show.
    let histories: [(&str, &[Option<usize>], usize); 9] = [
        ("once.log", &[Some(3), deleted], 3),
        ("thrice.log", &[Some(2), Some(3), Some(4), deleted], 4),
        ("list.json", &[Some(2), Some(3), deleted], 3),
        ("anew.log", &[deleted, Some(2), Some(3), deleted], 1 + 3),
        ("emptied.log", &[Some(0), Some(2), deleted], 1 + 2),
        ("rewritten.log", &[deleted, Some(2)], 1 + 2),
        ("rewritten.json", &[deleted, Some(2)], 1 + 2),
        ("refilled.log", &[Some(0), Some(2)], 1 + 2),
        ("late.log", &[Some(2), deleted, Some(3)], 2 + 3),
    ];
    let logs = site.logs.clone();
    let write = async |name: &str, length: Option<usize>| {
        let path = object_path(&format!("app/{name}"));
        let Some(length) = length else { return logs.delete(&path).await.unwrap() };
        let records = Vec::from_iter((0..length).map(|n| format!("{{\"event\":\"event {name} {n}\"}}\n")));
        let text =
            if name.ends_with(".json") { format!("[{}]", records.join(",")) } else { records.concat() };
        logs.put(&path, text.into()).await.unwrap();
    };
    for (name, ..) in histories {
        write(name, Some(1)).await;
    }
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.user.cluster.nodes.remove(0).process.terminate().await.unwrap();
    for (name, lengths, _) in histories {
        for length in lengths {
            write(name, *length).await;
        }
    }
    site.user.cluster = Cluster::start(site.user.cluster.setup.clone(), 1).await.unwrap();
    site.user.cluster.wait_until_indexed().await.unwrap();
    let events = site.user.json(&["search", "event"]).await;
    assert_eq!(events.last().unwrap()["status"], "complete");
    let raw = Vec::from_iter(events.iter().filter_map(|it| it["raw"].as_str()));
    let shown = histories.map(|(name, ..)| (name, raw.iter().filter(|it| it.contains(name)).count()));
    assert_eq!(shown, histories.map(|(name, _, lines)| (name, lines)));
    assert_eq!(site.user.alerts("all", raw.len()).await.len(), raw.len());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_wait_covers_the_versions_before_one_that_was_moved_on_minio() {
    let mut site = site_with_a_rule().await;
    site.write("first.gz", 20..30).await;
    site.during_an_outage(&[("a.gz", 0..10), ("a.gz", 10..20), ("done/a.gz", 10..20), ("a.gz", DELETE)])
        .await;
    site.assert_finds(0..30, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn versioning_that_is_turned_on_later_is_noticed_on_minio() {
    let mut site = Site::new().await;
    site.write("first.gz", 10..20).await;
    site.turn_versioning_on().await;
    site.during_an_outage(&[("a.gz", 0..10), ("a.gz", DELETE)]).await;
    site.assert_finds(0..20, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_deleted_object_is_found_in_a_folder_with_a_large_sibling_on_minio() {
    let mut site = site_with_a_rule().await;
    let keys =
        (0..2_000).map(|n| (format!("{}/{n:04}.gz", if n < 1_100 { "web-old" } else { "web" }), n + 1));
    let put = |(key, n): (String, u32)| {
        let site = &site;
        async move { drop(site.put(&key, n..n + 1).await) }
    };
    futures::stream::iter(keys).for_each_concurrent(8, put).await;
    site.user.cluster.wait_until_indexed().await.unwrap();
    site.during_an_outage(&[("web/9999.gz", 0..1), ("web/9999.gz", DELETE)]).await;
    site.assert_finds(0..2_001, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_version_that_is_denied_is_a_gap_until_it_is_read_behind_its_successor_on_minio() {
    let site = Site::new().await;
    site.turn_versioning_on().await;
    site.let_anyone_read(&[LIST_VERSIONS, DENY_VERSIONS].concat()).await;
    let (cluster, scratch) = site.anonymous_cluster(&site.minio.endpoint).await;
    let reader = User { cluster, scratch };
    let search = async || {
        let _ = reader.cluster.wait_until_indexed().await;
        let answer = reader.cluster.client(0).search("event").await.unwrap();
        (answer.lines.len(), answer.summary.uncovered.len())
    };
    reader.ok(&["source", "set", "logs", "--exclude=a.gz"]).await;
    assert_eq!(search().await, (0, 0));
    site.put("a.gz", 0..10).await;
    site.put("a.gz", 10..30).await;
    reader.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
    assert_eq!(search().await, (20, 1));
    site.let_anyone_read(LIST_VERSIONS).await;
    let is_whole = async || Ok((search().await == (30, 0)).then_some(()));
    wait_for("the gap to end", std::time::Duration::from_secs(120), is_whole).await.unwrap();
}

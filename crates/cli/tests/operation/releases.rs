//! The indexes and backups of formats 4 to 6 open whole, and go on as if their own release still ran.
//!
//! Each folder of `releases/` is a bucket with an index, its backup and its logs, as a release wrote them: 0.4.0-dev is
//! 51c1bb43, 0.4.0 is e9a27f22, and 0.5.0 is bd9b45af. Never change one. `SPOOR_WRITE_WITH=PROGRAM` writes one that is
//! missing.

mod at_work;

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::prefix::PrefixStore;
use serde_json::{Value, json};
use spoor_lab::harness::{Client, wait_for};

use crate::in_use::{claim, copy_files, essence, line, receiver_at};
use crate::stored::Site;
use crate::{add_rules, request};

const RULES: &str = "id: intruder\nquery: intruder\n---\n\
    id: burst\nquery: 'denied | count by ip | where count >= 3'\nwindow: 5m\n";
/// Keeps small segments apart, and so under their router.
const UNMERGED: &[&str] = &["--segment-bytes=1"];
const BACKUP: &str = "s3://site/backup";
const ADD_AWS: [&str; 4] = ["source", "add", "aws", "s3://site/AWSLogs"];
/// Format 4 took the zone for a host.
const ZONED: &str = "Mar  1 13:00:00 MSK fw1 : intruder zoned\n";
/// Format 4 took the date that it mentions for its time, which is past the source's retention.
const MISDATED: &str = "1772359200|ann|delete from misdated where d<'2001-01-01 00:00:00'\n";
const PATIENCE: Duration = Duration::from_secs(300);

/// An index names its local folder and its receiver, so these are the same wherever the test runs.
struct Release {
    name: &'static str,
    local: &'static str,
    receiver: &'static str,
}

const OF_FORMAT_4: Release =
    Release { name: "0.4.0-dev", local: "/tmp/spoor-format-4", receiver: "127.83.80.4:17878" };
const OF_FORMAT_5: Release =
    Release { name: "0.4.0", local: "/tmp/spoor-format-5", receiver: "127.83.80.5:17878" };
const OF_FORMAT_6: Release =
    Release { name: "0.5.0", local: "/tmp/spoor-format-6", receiver: "127.83.80.6:19878" };

fn log(words: &str, seconds: Range<u32>) -> String {
    seconds.map(|second| line(second, &format!("{words} n={second}"))).collect()
}

/// Each flush ends a deflate block, where a seek point can lie.
fn gzip(text: &str) -> Vec<u8> {
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    for piece in text.as_bytes().chunks(4_000) {
        gzip.write_all(piece).and_then(|()| gzip.flush()).unwrap();
    }
    gzip.finish().unwrap()
}

impl Release {
    fn folder(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases").join(self.name)
    }

    /// Gives the live log's name to a new file with this text.
    fn rotate(&self, to: &str, text: &str) {
        let live = Path::new(self.local).join("auth.log");
        std::fs::rename(&live, live.with_file_name(to)).unwrap();
        std::fs::write(live, text).unwrap();
    }

    async fn write(&self, program: PathBuf) {
        let (site, _refusing) =
            (Site::new().await, receiver_at(self.receiver, StatusCode::SERVICE_UNAVAILABLE).await);
        let cluster = site.start_with(program, UNMERGED).await;
        let run = async |args: &[&str]| cluster.run(args).await.unwrap().trim().to_owned();
        let settle = async || run(&["status", "--wait"]).await;
        let delete = async |key: &str| site.bucket().delete(&key.into()).await.unwrap();
        add_rules(&cluster, RULES).await;
        run(&["destination", "add", "hook", &format!("http://{}/", self.receiver)]).await;
        site.put(
            "AWSLogs/444455556666/CloudTrail/eu-west-1/2026/03/01/a.json",
            r#"{"time":"2026-03-01T00:00:00Z"}"#,
        )
        .await;
        run(&ADD_AWS).await;
        run(&["source", "set", "aws-other", "--copy=always"]).await;
        run(&["source", "add", "app", "s3://site/app"]).await;
        run(&["source", "add", "broken", "s3://site/broken"]).await;
        run(&["source", "add", "copied", "s3://site/copied", "--copy=always"]).await;
        run(&["source", "add", "kept", "s3://site/kept", "--retention=8000d"]).await;
        run(&["source", "add", "local", self.local]).await;
        settle().await;

        let cut = gzip(&log("cut", 0..400));
        site.put("app/many.log.gz", gzip(&log("packed", 0..3_000))).await;
        site.put("app/zoned.log", ZONED).await;
        site.put("app/export", log("exported", 100..110)).await;
        site.put(
            "app/denied.log",
            log("denied ip=203.0.113.9", 30..32) + &log("denied ip=203.0.113.8", 32..35),
        )
        .await;
        for (key, seconds) in [("app/in/a", 200..203), ("app/in/b", 203..206), ("app/in/c", 206..209)] {
            site.put(key, log("intruder moving", seconds)).await;
        }
        site.put("broken/failed.zip", &b"PK\x03\x04"[..]).await;
        site.put("broken/cut.gz", &cut[..cut.len() - 100]).await;
        site.put("broken/latest", log("overwritten", 300..303)).await;
        site.put("copied/a.log", log("copy", 1..3)).await;
        site.put("kept/whole", MISDATED).await;
        site.put("kept/part", MISDATED.replace("ann", "bob") + &line(5, "ended")).await;
        site.put("AWSLogs/444455556666/WAFLogs/a.log", log("split", 0..3)).await;
        std::fs::write(Path::new(self.local).join("auth.log"), log("intruder local", 40..42)).unwrap();
        settle().await;
        self.rotate("auth.log.1", &log("intruder local", 42..44));
        site.put("broken/latest", log("newest", 400..403)).await;
        delete("copied/a.log").await;
        delete("AWSLogs/444455556666/WAFLogs/a.log").await;
        site.put("AWSLogs/444455556666/WAFLogs/b.log", log("split", 3..5)).await;
        settle().await;
        run(&ADD_AWS).await;
        for second in 10..22 {
            site.put(&format!("app/{second}.log"), line(second, &format!("visitor 10.0.0.{second}"))).await;
            settle().await;
        }
        let client = cluster.client(0);
        let is_ready = || async {
            // Each look adds an object to the audit log.
            tokio::time::sleep(Duration::from_secs(5)).await;
            let has_counted = client.get("alerts").await?.iter().any(|it| it["rule"] == "burst");
            Ok((has_counted && client.status().await?["routers"].as_u64() > Some(0)).then_some(()))
        };
        wait_for("a router and a counting alert", PATIENCE, is_ready).await.unwrap();

        let alerts = client.get("alerts").await.unwrap();
        let admin = run(&["token", "create", "ada", "--role=admin"]).await;
        let limited = run(&["token", "create", "desk", "--source=local", "--token", &admin]).await;
        let revoked = run(&["token", "create", "leaver", "--token", &admin]).await;
        run(&["token", "revoke", "leaver", "--token", &admin]).await;
        run(&["backup", BACKUP, "--token", &admin]).await;
        cluster.nodes[0].process.terminate().await.unwrap();

        site.save_all(&self.folder().join("bucket")).await;
        copy_files(Path::new(self.local), &self.folder().join("local"));
        let known = json!({ "admin": admin, "limited": limited, "revoked": revoked, "alerts": alerts });
        std::fs::write(self.folder().join("known.json"), format!("{known:#}\n")).unwrap();
    }

    async fn check(&self, is_restored: bool) {
        let _claim = claim(self.local);
        if let Some(program) = std::env::var_os("SPOOR_WRITE_WITH").filter(|_| !self.folder().exists()) {
            return self.write(program.into()).await;
        }
        let known: Value =
            serde_json::from_slice(&std::fs::read(self.folder().join("known.json")).unwrap()).unwrap();
        copy_files(&self.folder().join("local"), Path::new(self.local));
        let site = Site::load(&self.folder().join("bucket")).await;
        let (sent, _receiving) = receiver_at(self.receiver, StatusCode::OK).await;
        if is_restored {
            restore(&site).await;
        }
        let cluster = site.start_with(env!("CARGO_BIN_EXE_spoor").into(), UNMERGED).await;
        let (server, token) = (cluster.client(0).url(), |name: &str| known[name].as_str().unwrap());
        let client = |name| Client::new(server.to_owned()).with_token(Some(token(name).to_owned()));
        let settle = async || cluster.run(&["status", "--wait", "--token", token("admin")]).await.unwrap();
        let admin = client("admin");
        let alerts = async || admin.get("alerts").await.unwrap();
        assert!(admin.status().await.unwrap()["format"].as_u64() >= Some(5), "format 4 is in force");

        settle().await;
        assert_eq!(admin.status().await.unwrap()["format"], spoor_catalog::latest_format());
        assert_has_old_lines(&admin).await;
        let before = BTreeSet::from_iter(known["alerts"].as_array().unwrap().iter().map(essence));
        assert_eq!((before.len(), &BTreeSet::from_iter(alerts().await.iter().map(essence))), (15, &before));
        assert_eq!(client("limited").search("intruder").await.unwrap().complete_lines().unwrap().len(), 4);
        assert_eq!(request(server, Some(token("revoked")), "GET /api/v1/whoami", Value::Null).await.0, 401);

        // Old objects are moved and joined, the log rotates, and a window that was left open gets its third match.
        for key in ["app/in/a", "app/in/b", "app/in/c"] {
            site.bucket().delete(&key.into()).await.unwrap();
        }
        site.put("app/out/moved", log("intruder moving", 200..203)).await;
        site.put("app/out/joined", log("intruder moving", 203..209)).await;
        self.rotate("auth.log.2", &log("intruder local", 44..45));
        site.put("app/third.log", log("denied ip=203.0.113.9", 36..37)).await;
        settle().await;
        assert_eq!(found(&admin, "app", "moving").await, log("intruder moving", 200..209));
        assert_eq!(found(&admin, "local", "*").await, log("intruder local", 40..45));
        let delivered = || async {
            let all = alerts().await;
            let is_sent = |it: &Value| sent.lock().unwrap().contains(it["id"].as_str().unwrap());
            let bursts = all.iter().filter(|it| it["rule"] == "burst").count();
            Ok((bursts == 2 && all.iter().all(is_sent)).then_some(all))
        };
        let after =
            wait_for("the counting rule, and the backlog's delivery", PATIENCE, delivered).await.unwrap();
        let new = after.iter().filter(|it| !before.contains(&essence(it)));
        let new = BTreeSet::from_iter(new.map(|it| format!("{}\n", it["raw"].as_str().unwrap())));
        assert_eq!(new, [log("denied ip=203.0.113.9", 36..37), log("intruder local", 44..45)].into());
        assert_eq!(after.len(), before.len() + 2);
        let ids = BTreeSet::from_iter(after.iter().map(|it| it["id"].to_string()));
        let are_kept = || async { Ok((ids_of_stand_ins(&site, &admin).await == ids).then_some(())) };
        wait_for("the IDs of the old alerts to be kept apart from them", PATIENCE, are_kept).await.unwrap();
        // A restore indexes the object anew, which gives it prints.
        let has_prints = is_restored || self.name != OF_FORMAT_4.name;
        // The upgrade from format 6 leaves the object unread, so the lines that it keeps are judged again when it changes.
        let historical = if self.name == OF_FORMAT_6.name { 8 } else { 0 };
        assert_first_overwrite(&site, &admin, has_prints, historical).await;
    }
}

/// Without prints nothing shows which lines an export has kept, so a newer rule pages for them too.
async fn assert_first_overwrite(site: &Site, admin: &Client, has_prints: bool, historical: usize) {
    let rule = json!({ "files": [{ "name": "later.yml", "text": "id: later\nquery: exported\n" }] });
    admin.post("rules", &rule).await.unwrap();
    site.put("app/export", log("exported", 102..112)).await;
    admin.get("status?wait=true").await.unwrap();
    let answer = admin.search_with(&json!({ "query": "exported", "sources": ["app"] })).await.unwrap();
    assert_eq!((&*answer.summary.status, answer.lines.len()), ("partial", 10));
    let alerts = admin.get("alerts?rule=later").await.unwrap();
    let live = alerts.iter().filter(|it| it["historical"] == false).count();
    assert_eq!((live, alerts.len() - live), (if has_prints { 2 } else { 10 }, historical));
}

/// While all the alerts' objects are missing.
async fn ids_of_stand_ins(site: &Site, admin: &Client) -> BTreeSet<String> {
    let (bucket, mut taken) = (site.bucket(), Vec::new());
    for object in bucket.list(Some(&"index/alerts".into())).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = bucket.get(&object.location).await.unwrap().bytes().await.unwrap();
        bucket.delete(&object.location).await.unwrap();
        taken.push((object.location, bytes));
    }
    let stand_ins = admin.get("alerts?no_wait=true").await.unwrap();
    assert!(stand_ins.iter().all(|it| it["unreadable"] == true), "{stand_ins:?}");
    for (key, bytes) in taken {
        bucket.put(&key, bytes.into()).await.unwrap();
    }
    stand_ins.iter().map(|it| it["id"].to_string()).collect()
}

/// In the place of the index, which is deleted first.
async fn restore(site: &Site) {
    let bucket = site.bucket();
    let objects = bucket.list(Some(&"index".into())).map_ok(|it| it.location).boxed();
    bucket.delete_stream(objects).try_collect::<Vec<_>>().await.unwrap();
    let setup = site.setup(env!("CARGO_BIN_EXE_spoor").into(), &[]);
    let mut command = tokio::process::Command::from(setup.command());
    command.args(["restore", BACKUP, "--index", &setup.index, "--take-over", "--keep-tokens"]);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    // No node of format 4 may start on it.
    let refusal = spoor_catalog::Revival::existing(
        Arc::new(PrefixStore::new(bucket.clone(), "index")),
        spoor_catalog::FIFTH - 1,
    )
    .await
    .err();
    assert!(matches!(refusal, Some(spoor_catalog::CatalogError::OfLaterRelease { .. })), "{refusal:?}");
}

/// The lines of a complete answer, oldest first.
async fn found(client: &Client, source: &str, query: &str) -> String {
    let answer = client.search_with(&json!({ "query": query, "sources": [source] })).await.unwrap();
    assert_eq!(answer.summary.status, "complete", "{source}, {query}: {:?}", answer.summary.uncovered);
    answer.lines.iter().rev().map(|line| format!("{}\n", line.raw)).collect()
}

async fn assert_has_old_lines(admin: &Client) {
    for (source, query, expected) in [
        ("app", "packed", log("packed", 0..3_000)),
        ("app", "n>=2998", log("packed", 2_998..3_000)),
        ("app", "10.0.0.15", line(15, "visitor 10.0.0.15")),
        ("app", "exported", log("exported", 100..110)),
        ("app", "host=fw1", ZONED.into()),
        ("copied", "*", log("copy", 1..3)),
        ("kept", "ann", MISDATED.into()),
        ("kept", "bob", MISDATED.replace("ann", "bob")),
        ("aws-waf", "*", log("split", 0..5)),
        ("aws-other", "*", String::new()),
        ("local", "*", log("intruder local", 40..44)),
    ] {
        assert_eq!(found(admin, source, query).await, expected, "{source}: {query}");
    }
    let broken =
        admin.search_with(&json!({ "query": "newest OR n=7", "sources": ["broken"] })).await.unwrap();
    assert_eq!((&*broken.summary.status, broken.lines.len()), ("partial", 4));
    for (state, expected) in [("failed", "failed.zip"), ("cut", "cut.gz"), ("gone", "latest")] {
        let files = admin.get(&format!("files?source=broken&state={state}")).await.unwrap();
        assert_eq!(Vec::from_iter(files.iter().map(|it| it["file"].as_str().unwrap())), [expected]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_of_format_4_opens_whole() {
    OF_FORMAT_4.check(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_format_4_restores_whole() {
    OF_FORMAT_4.check(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_of_format_5_opens_whole() {
    OF_FORMAT_5.check(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_format_5_restores_whole() {
    OF_FORMAT_5.check(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_of_format_6_opens_whole() {
    OF_FORMAT_6.check(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_format_6_restores_whole() {
    OF_FORMAT_6.check(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newer_rule_pages_once_for_each_line_of_the_first_overwrite_of_an_object_without_prints() {
    let (_claim, folder) = (claim(OF_FORMAT_4.local), OF_FORMAT_4.folder());
    let known: Value = serde_json::from_slice(&std::fs::read(folder.join("known.json")).unwrap()).unwrap();
    let site = Site::load(&folder.join("bucket")).await;
    let _receiving = receiver_at(OF_FORMAT_4.receiver, StatusCode::OK).await;
    let (cluster, token) = (site.start().await, ["--token", known["admin"].as_str().unwrap()]);
    let run = async |args: &[&str]| cluster.run(&[args, &token].concat()).await.unwrap();
    run(&["status", "--wait"]).await;
    let rule = cluster.setup.logs.join("newer.yml");
    std::fs::write(&rule, "id: exported\nquery: exported\n").unwrap();
    run(&["rule", "add", rule.to_str().unwrap()]).await;
    site.put("app/export", log("exported", 102..112)).await;
    run(&["status", "--wait"]).await;
    assert_eq!(run(&["alerts", "-ojsonl", "--rule=exported"]).await.lines().count(), 10);
}

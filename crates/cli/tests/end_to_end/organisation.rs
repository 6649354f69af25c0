//! All the logs of an AWS organisation, added with one command, as in docs/aws.md.

use std::collections::BTreeSet;
use std::io::Write;
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_lab::harness::{Cluster, bucket};
use spoor_lab::store::{Args, Faults, Latency, Server};
use spoor_loggen::{Pages, write_parquet};
use spoor_store::object_path;

use crate::start_cluster;
use crate::user::{User, eventually};

struct Estate {
    user: User,
    store: Server,
}

impl Estate {
    async fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
        let cluster = start_cluster(scratch.path(), Some(store.endpoint()), 1, 1_000).await;
        Self { user: User { cluster, scratch }, store }
    }

    async fn put(&self, key: &str, bytes: Vec<u8>) {
        bucket(&self.store.endpoint(), "logs").unwrap().put(&object_path(key), bytes.into()).await.unwrap();
    }

    /// One event under each key, which holds the address 203.0.113.9.
    async fn deliver(&self, keys: &[&str]) {
        for key in keys {
            let mut file = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            writeln!(file, r#"{{"time":"2026-03-04T10:00:00Z","ip":"203.0.113.9","at":"{key}"}}"#).unwrap();
            self.put(&format!("AWSLogs/{key}"), file.finish().unwrap()).await;
        }
    }

    /// How many of those events each source has, in a complete answer.
    async fn counts(&self, options: &[&str]) -> String {
        let query = ["search", "203.0.113.9 | count by @source | sort @source", "-ocsv"];
        Vec::from_iter(self.user.ok(&[&query, options].concat()).await.lines().skip(1)).join(" ")
    }

    async fn settled_counts(&self) -> String {
        self.user.cluster.wait_until_indexed().await.unwrap();
        self.counts(&[]).await
    }
}

const ADD: [&str; 4] = ["source", "add", "aws", "s3://logs/AWSLogs"];
const FIRST: [&str; 7] = [
    "o-a1b2c3d4e5/111122223333/CloudTrail/us-east-1/2026/03/04/a.json.gz",
    "o-a1b2c3d4e5/111122223333/CloudTrail-Digest/us-east-1/2026/03/04/b.json.gz",
    "444455556666/CloudTrail/eu-west-1/2026/03/04/c.json.gz",
    "444455556666/ELBAccessLogTestFile",
    "444455556666/vpcflowlogs/eu-west-1/2026/03/04/d.log.gz",
    "444455556666/WAFLogs/eu-west-1/CloudTrail/2026/03/04/e.log.gz",
    "aws-account-id=444455556666/aws-service=vpcflowlogs/aws-region=eu-west-1/year=2026/f.log.gz",
];

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_gets_a_source_which_takes_in_new_accounts_and_no_other_kind() {
    let estate = Estate::new().await;
    let user = &estate.user;
    user.add_rules("id: all\nquery: 203.0.113.9\n").await;
    estate.deliver(&FIRST).await;
    assert!(user.run(&ADD).await.err.contains("Added aws-cloudtrail, aws-waf, aws-vpc, aws-other."));
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,2 aws-vpc,2 aws-waf,1");

    let later =
        ["o-a1b2c3d4e5/777788889999/CloudTrail/sa-east-1/g.gz", "777788889999/elasticloadbalancing/h.gz"];
    estate.deliver(&later).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,3 aws-other,1 aws-vpc,2 aws-waf,1");

    // While its name is taken, the new kind stays where it is.
    user.ok(&["source", "add", "aws-elb", "s3://logs/elsewhere/"]).await;
    assert_eq!(user.run(&ADD).await.code, 2);
    estate.deliver(&["777788889999/elasticloadbalancing/i.gz"]).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,3 aws-other,2 aws-vpc,2 aws-waf,1");

    user.ok(&["source", "remove", "aws-elb"]).await;
    assert!(user.run(&ADD).await.err.contains("Added aws-elb."));
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,3 aws-elb,2 aws-vpc,2 aws-waf,1");
    for (condition, lines) in [
        ("@source=aws-other", 2),
        ("(@source=aws-other OR @file=none)", 2),
        ("@source=aws-elb", 2),
        ("@source!=aws-other", 6),
    ] {
        assert_eq!(user.search(&[&format!("203.0.113.9 {condition}")]).await.len(), lines, "{condition}");
    }
    assert!(user.run(&ADD).await.err.contains("already"));
    assert_eq!(user.alerts("all", 8).await.len(), 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crash_while_a_kind_is_split_off_leaves_each_file_in_one_source() {
    let mut estate = Estate::new().await;
    estate.user.add_rules("id: all\nquery: 203.0.113.9\n").await;
    estate.deliver(&FIRST[2..3]).await;
    estate.user.ok(&ADD).await;
    estate.deliver(&["777788889999/elasticloadbalancing/h.gz"]).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1 aws-other,1");

    // The node dies as soon as `aws-other` has given the kind up. Slow listings hold back whatever it would do next.
    let slow = Faults { latency: Latency::FixedMs(500), only: Some("logs".into()), ..Default::default() };
    estate.store.admin().set_faults(&slow).await.unwrap();
    let user = &estate.user;
    let is_given_up = async || {
        let sources = user.json(&["source", "list"]).await;
        sources.iter().any(|it| it["settings"]["exclude"].to_string().contains("elasticloadbalancing"))
    };
    tokio::select! {
        _ = user.ok(&ADD) => {}
        () = eventually("aws-other gives the kind up", is_given_up) => {}
    }
    // Dropping a node kills it, where `restart` would let it finish.
    estate.user.cluster.nodes.clear();
    estate.user.cluster = Cluster::start(estate.user.cluster.setup.clone(), 1).await.unwrap();
    estate.store.admin().set_faults(&Faults::default()).await.unwrap();

    estate.deliver(&["777788889999/elasticloadbalancing/i.gz"]).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1 aws-elb,2");
    assert_eq!(estate.user.alerts("all", 3).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_pending_when_its_kind_is_split_off_pages_and_no_other_pages_again() {
    let estate = Estate::new().await;
    let user = &estate.user;
    user.add_rules("id: all\nquery: 203.0.113.9\n").await;
    let [old, alerted, pending, later] = ["held/old", "alerted", "held/pending", "later"]
        .map(|name| format!("777788889999/elasticloadbalancing/{name}.gz"));
    // The held files are listed, but cannot be read until after the split.
    let only = Some("logs/AWSLogs/777788889999/elasticloadbalancing/held/".into());
    estate
        .store
        .admin()
        .set_faults(&Faults { truncate_rate: 1.0, only, ..Default::default() })
        .await
        .unwrap();

    estate.deliver(&[&old]).await;
    user.ok(&["source", "add", "aws-other", "s3://logs/AWSLogs", "--whole"]).await;
    estate.deliver(&[&alerted]).await;
    assert_eq!(user.alerts("all", 1).await.len(), 1);
    estate.deliver(&[&pending]).await;
    assert!(user.run(&ADD).await.err.contains("Added aws-elb."));
    estate.store.admin().set_faults(&Faults::default()).await.unwrap();
    estate.deliver(&[&later]).await;

    user.alerts("all", 4).await;
    assert_eq!(estate.settled_counts().await, "aws-elb,4");
    let alerts = user.alerts("all", 4).await;
    for (key, is_historical) in [(old, true), (alerted, false), (pending, false), (later, false)] {
        let own = alerts.iter().filter(|alert| alert.to_string().contains(&key));
        assert_eq!(Vec::from_iter(own.map(|alert| alert["historical"].clone())), [is_historical], "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_keep_landing_while_their_kind_is_split_off_page_once_each() {
    let estate = Estate::new().await;
    let user = &estate.user;
    user.add_rules("id: all\nquery: 203.0.113.9\n").await;
    estate.deliver(&FIRST[2..3]).await;
    user.ok(&ADD).await;
    let deliver = async {
        for number in 0..40 {
            estate.deliver(&[&format!("777788889999/elasticloadbalancing/{number:02}.gz")]).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let split = async {
        user.alerts("all", 5).await;
        user.ok(&ADD).await
    };
    tokio::join!(deliver, split);
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1 aws-elb,40");
    let alerts = user.alerts("all", 41).await;
    let live = alerts.iter().filter(|alert| alert["historical"] == false);
    assert_eq!(
        (alerts.len(), BTreeSet::from_iter(live.map(|alert| alert["raw"].to_string())).len()),
        (41, 40)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kind_is_found_behind_a_full_page_of_other_keys() {
    let estate = Estate::new().await;
    let digests = Vec::from_iter((0..1_001).map(|n| format!("AWSLogs/111122223333/CloudTrail-Digest/{n}")));
    for keys in digests.chunks(50) {
        futures::future::join_all(keys.iter().map(|key| estate.put(key, Vec::new()))).await;
    }
    estate.deliver(&FIRST[2..3]).await;
    estate.user.ok(&ADD).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_stays_one_source_if_that_is_asked_for_or_it_is_not_laid_out_so() {
    let estate = Estate::new().await;
    estate.deliver(&FIRST).await;
    estate.put("aws/prod/a.log", b"203.0.113.9\n".into()).await;
    estate.user.ok(&[&ADD[..], &["--whole"]].concat()).await;
    estate.user.ok(&["source", "add", "own", "s3://logs/aws"]).await;
    assert_eq!(estate.user.run(&ADD).await.code, 2);
    assert_eq!(estate.settled_counts().await, "aws,7 own,1");
    assert_eq!(estate.user.json(&["source", "list"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_star_names_the_sources_that_the_caller_may_see() {
    let estate = Estate::new().await;
    let user = &estate.user;
    estate.deliver(&FIRST).await;
    user.add_rules("id: all\nquery: 203.0.113.9\n").await;
    user.ok(&ADD).await;
    estate.settled_counts().await;
    assert_eq!(
        estate.counts(&["--source=*-v*", "--source=aws-waf", "--source=*f"]).await,
        "aws-vpc,2 aws-waf,1"
    );
    let list = user.write("list.txt", "203.0.113.9\n");
    assert_eq!(user.json(&["sweep", &list, "--source=aws-c*"]).await[0]["count"], 2);
    assert_eq!(user.ok(&["rule", "backtest", "all", "--source=aws-w*", "-oraw"]).await.lines().count(), 1);

    let admin = user.ok(&["token", "create", "ada", "--role=admin"]).await;
    let limited = user.ok(&["token", "create", "net", "--source=aws-vpc", "--token", admin.trim()]).await;
    assert_eq!(estate.counts(&["--source=*", "--token", limited.trim()]).await, "aws-vpc,2");
    for (pattern, token) in [("aws-c*", &limited), ("gcp-*", &limited), ("_*", &admin)] {
        let ran = user.run(&["search", "*", "--source", pattern, "--token", token.trim()]).await;
        assert!(ran.code == 2 && ran.err.contains("no source"), "{}", ran.err);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_security_lake_is_divided_by_kind_and_meets_cloudtrails_rules() {
    let estate = Estate::new().await;
    let event = r#"{"time":1772618400000,"class_uid":6003,"metadata":{"product":{"name":"CloudTrail"}},"api":{"operation":"StopLogging"},"src_endpoint":{"ip":"203.0.113.9"}}"#;
    let flow = r#"{"time":1772618400000,"class_uid":4001,"src_endpoint":{"ip":"203.0.113.9"}}"#;
    for (kind, row) in [("CLOUD_TRAIL_MGMT", event), ("VPC_FLOW", flow)] {
        let mut file = Vec::new();
        write_parquet(row.as_bytes(), Pages::Gzip, &mut file).unwrap();
        estate
            .put(
                &format!(
                    "aws/{kind}/2.0/region=us-east-1/accountId=111122223333/eventDay=20260304/a.gz.parquet"
                ),
                file,
            )
            .await;
    }
    let rule = "id: stop\ntitle: Stop\nlogsource: {product: aws, service: cloudtrail}\n\
        detection: {it: {eventName: StopLogging}, condition: it}\n";
    estate.user.add_rules(rule).await;
    estate.user.ok(&["source", "add", "lake", "s3://logs/aws"]).await;
    assert_eq!(estate.settled_counts().await, "lake-cloudtrail,1 lake-vpc,1");
    assert_eq!(estate.user.alerts("stop", 1).await[0]["time"], "2026-03-04T10:00:00Z");
    assert_eq!(estate.user.ok(&["rule", "backtest", "stop", "-oraw"]).await.trim(), event);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_chooses_sources_and_files_by_name() {
    let estate = Estate::new().await;
    let user = &estate.user;
    estate.deliver(&FIRST).await;
    estate.put("AWSLogs/own.json", br#"{"@source":"aws-waf","@file":"444455556666/a"}"#.into()).await;
    user.ok(&ADD).await;
    estate.settled_counts().await;
    // Each is asked as lines, and as a count, which the index would give if it were not for the file's name.
    for (query, lines) in [
        ("203.0.113.9", 5),
        ("203.0.113.9 @file=444455556666/*", 3),
        ("203.0.113.9 @file:444455556666 @source!=aws-waf", 3),
        ("203.0.113.9 NOT (@source=aws-vpc OR @file:us-east-1)", 2),
        ("ip=* | where @source in (\"aws-waf\", \"aws-vpc\")", 3),
        ("@source=aws-waf", 1),
        ("@file=*.log.gz", 3),
        ("@source=*other \"@source\"=aws-waf", 1),
    ] {
        assert_eq!(user.search(&[query]).await.len(), lines, "{query}");
        assert_eq!(user.ok(&["search", &format!("{query} | count")]).await, format!("{lines}\n"), "{query}");
    }
    let one_file = user.json(&["search", "ip=* @file=*/e.log.gz"]).await.pop().unwrap();
    assert_eq!(one_file["stats"]["blocks"], 1);
    assert!(user.ok(&["explain", "a @file=b*"]).await.contains(r#"@file="b"* AND "a""#));
    assert_eq!(user.run(&["search", "@source=_audit"]).await.code, 2);
    let refused = user.run(&["rule", "add", &user.write("rule.yml", "id: r\nquery: a @file=b*\n")]).await;
    assert!(format!("{}{}", refused.out, refused.err).contains("a rule cannot test"), "{}", refused.err);

    // A source that is left out leaves no gap.
    estate.put("AWSLogs/a.zip", b"PK\x03\x04".into()).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["@source!=aws-other"]).await.len(), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_picture_is_named_and_leaves_no_gap_but_an_archive_does() {
    let mut user = User::new().await;
    user.write("logs/a.log", "GIF89a is how this line starts\n");
    user.write("logs/b.log", "saved\n");
    user.land("report.pdf", "%PDF-1.7\n1 0 obj\n".repeat(9_000)).await;
    user.land("b.log", b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR").await;
    assert_eq!(user.search(&["*"]).await.len(), 2);
    user.cluster.restart().await.unwrap();
    let status = user.ok(&["status"]).await;
    assert!(status.contains("logs has 2: report.pdf; b.log"), "{status}");
    assert!(user.ok(&["files"]).await.contains("a PDF file, and no log"));

    std::fs::remove_file(user.path("logs/report.pdf")).unwrap();
    user.land("b.log", "a log again\n").await;
    assert_eq!(user.search(&["*"]).await.len(), 3);
    assert!(!user.ok(&["status"]).await.contains("PDF"));
    user.land("logs.zip", b"PK\x03\x04").await;
    assert_eq!(user.run(&["search", "*"]).await.code, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kind_that_is_split_off_keeps_all_that_its_parent_had() {
    let estate = Estate::new().await;
    let (user, logs) = (&estate.user, bucket(&estate.store.endpoint(), "logs").unwrap());
    let key = |name: &str| format!("AWSLogs/777788889999/WAFLogs/{name}");
    let line =
        |mark: &str| format!(r#"{{"time":"2026-03-04 10:00:00","ip":"203.0.113.9","at":"{mark}"}}"#) + "\n";
    estate.deliver(&FIRST[2..3]).await;
    user.ok(&ADD).await;
    user.add_rules("id: other\nquery: 203.0.113.9\nsources: [aws-other]\n").await;
    user.ok(&["source", "set", "aws-other", "--copy=always", "--timezone=Asia/Tokyo", "--exclude=*.txt"])
        .await;
    for name in ["kept", "deleted", "overwritten", "excluded.txt"] {
        estate.put(&key(name), line(name).into()).await;
    }
    estate.put(&key("dismissed.zip"), b"PK\x03\x04".into()).await;
    estate.put(&key("cut"), format!(r#"{{"Records":[{},"#, line("cut")).into()).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.run(&["search", "203.0.113.9"]).await.code, 3);
    user.ok(&["source", "dismiss", "aws-other"]).await;
    logs.delete(&object_path(&key("deleted"))).await.unwrap();
    estate.put(&key("overwritten"), line("anew").into()).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1 aws-other,5");

    user.ok(&ADD).await;
    let meanwhile = user.run(&["search", "203.0.113.9", "--source=aws-waf", "-oraw"]).await;
    assert!(meanwhile.code == 3 || meanwhile.out.lines().count() == 5, "{}", meanwhile.out);
    estate.put(&key("later"), line("later").into()).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1 aws-waf,6");
    assert_eq!(estate.counts(&["--to=2026-03-04T02:00:00Z"]).await, "aws-waf,6");
    user.ok(&["source", "reindex", "aws-waf"]).await;
    assert_eq!(estate.settled_counts().await, "aws-cloudtrail,1 aws-waf,6");
    assert_eq!(user.alerts("other", 6).await.len(), 6);
    assert_eq!(user.json(&["rule", "backtest", "other"]).await.last().unwrap()["lines"], 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_without_a_copy_is_a_gap_of_the_kind_that_is_split_off() {
    let estate = Estate::new().await;
    // A region of twelve letters, and a web ACL that is named like a kind.
    let (user, key) = (&estate.user, "o-a1b2c3d4e5/777788889999/WAFLogs/eu-central-1/Config/a.gz");
    estate.deliver(&["o-a1b2c3d4e5/777788889999/Config/b.gz"]).await;
    user.ok(&ADD).await;
    estate.deliver(&[key]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    let logs = bucket(&estate.store.endpoint(), "logs").unwrap();
    logs.delete(&object_path(&format!("AWSLogs/{key}"))).await.unwrap();
    estate.deliver(&["777788889999/WAFLogs/c.gz"]).await;
    user.ok(&ADD).await;
    user.cluster.wait_until_indexed().await.unwrap();
    for (source, code) in [("aws-waf", 3), ("aws-other", 1), ("aws-config", 0)] {
        assert_eq!(user.run(&["search", "203.0.113.9", "--source", source]).await.code, code, "{source}");
    }
    estate.deliver(&[key]).await;
    assert_eq!(estate.settled_counts().await, "aws-config,1 aws-waf,2");
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_file_of_json_is_cut_short_until_the_whole_lands() {
    let estate = Estate::new().await;
    let (user, event) = (&estate.user, r#"{"eventTime":"2026-03-04T10:00:00Z","ip":"203.0.113.9"}"#);
    user.ok(&["source", "add", "t", "s3://logs/t/"]).await;
    let files = [
        ("t/a.json", format!(r#"{{"Records":[{event},{event}]}}"#)),
        ("t/b.jsonl", format!("{event}\n{event}")),
    ];
    for ((key, whole), counts) in files.into_iter().zip(["t,2", "t,4"]) {
        estate.put(key, whole[..whole.len() - 20].into()).await;
        user.cluster.wait_until_indexed().await.unwrap();
        assert_eq!(user.run(&["search", "lost"]).await.code, 3, "{key}");
        estate.put(key, whole.into()).await;
        assert_eq!(estate.settled_counts().await, counts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_tables_rows_stay_its_records_and_its_bytes_are_found_in_each_spelling() {
    let estate = Estate::new().await;
    let (user, mut file) = (&estate.user, Vec::new());
    let row = r#"{"ip":"203.0.113.9","steps":[{"time":1772618400},{"time":1772618401}]}"#;
    write_parquet(row.as_bytes(), Pages::Gzip, &mut file).unwrap();
    estate.put("t/a.parquet", file).await;
    estate
        .put("t/b.parquet", include_bytes!("../../../records/tests/reading/parquet/kinds.parquet").into())
        .await;
    user.ok(&["source", "add", "t", "s3://logs/t/"]).await;
    assert_eq!(estate.settled_counts().await, "t,1");
    bucket(&estate.store.endpoint(), "logs").unwrap().delete(&object_path("t/a.parquet")).await.unwrap();
    user.ok(&["source", "reindex", "t"]).await;
    assert_eq!(estate.settled_counts().await, "t,1");
    assert_eq!(user.ok(&["search", "@file:a.parquet", "-oraw"]).await.trim(), row);
    user.ok(&["search", "fixed=AB fixed=4142 payload=ff6576696c payload:evil 4142 evil"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_word_of_ascii_is_found_after_a_character_of_two_bytes() {
    let estate = Estate::new().await;
    // Shift JIS's ユーザ, also after a half-width kana, and Big5's 用戶名.
    estate
        .put(
            "t/a",
            b"\x83\x86\x81\x5b\x83\x55mallory\n\xb1\x83\x55mallory\n\xa5\xce\xa4\xe1\xa6\x57mallory\n".into(),
        )
        .await;
    estate.put("t/b", b"{\"m\":\"\x83\x55mallory \x83\x55203.0.113.9\"}\n".into()).await;
    estate.user.ok(&["source", "add", "t", "s3://logs/t/"]).await;
    assert_eq!(estate.settled_counts().await, "t,1");
    assert_eq!(estate.user.ok(&["search", "mallory | count", "-ocsv"]).await.lines().nth(1), Some("4"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_comes_back_with_its_expired_file() {
    let estate = Estate::new().await;
    let (user, line) = (&estate.user, "2020-03-04T10:00:00Z 203.0.113.9\n");
    user.ok(&["source", "add", "t", "s3://logs/t/"]).await;
    for count in [1, 2] {
        estate.put("t/a", line.repeat(count).into()).await;
        assert_eq!(estate.settled_counts().await, format!("t,{count}"));
    }
    user.ok(&["source", "set", "t", "--retention=10d", "--yes"]).await;
    let has_expired = async || {
        user.cluster.wait_until_indexed().await.unwrap();
        user.json(&["files", "--source=t"]).await.is_empty()
    };
    eventually("the file expires", has_expired).await;
    user.ok(&["source", "set", "t", "--retention="]).await;
    assert_eq!(estate.settled_counts().await, "t,2");
    bucket(&estate.store.endpoint(), "logs").unwrap().delete(&object_path("t/a")).await.unwrap();
    assert_eq!(user.search(&["*113*"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_after_the_last_of_barred_pairs_does_not_hide_its_value() {
    let user = crate::user::User::new().await;
    user.land("a.log", "2026-03-01T10:00:00Z INFO req=17|src=10.0.0.1|user=bob - Password changed\n").await;
    user.land("b.log", "2026-03-01T11:00:00Z INFO req=18|user=bob (admin)|c=3\n").await;
    assert_eq!(user.search(&["user=bob"]).await.len(), 2);
}

//! What becomes of files that are old, new, changed or damaged.

use std::io::Write;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::Command;
use spoor_model::{ObjectKind, Overwrites, SourceSettings};
use spoor_store::object_path;

use crate::cluster::{Cluster, LOGS, eventually, gzip, lines};

fn alert(file: &str, record: u64, historical: bool) -> (String, u64, bool) {
    (file.into(), record, historical)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_files_that_were_there_are_historical_and_a_grown_log_alerts_on_new_lines_only() {
    let cluster = Cluster::of(2).await;
    cluster.add_rule("evil").await;
    cluster.put("old.log", "evil\nfine\n").await;
    cluster.add_source().await;
    cluster.put("a-new.log", "evil\n").await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [alert("a-new.log", 1, false), alert("old.log", 1, true)]);

    for (text, records) in [("evil\nfine\nevil\n", 3), ("evil\nfine\nevil\nfine\n", 4)] {
        cluster.put("old.log", text).await;
        cluster.settle().await;
        assert_eq!(cluster.ledger().await["old.log"], Ok(records));
        let expected = [alert("a-new.log", 1, false), alert("old.log", 1, true), alert("old.log", 3, false)];
        assert_eq!(cluster.alerts().await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_and_new_logs_that_land_together_share_no_segment() {
    let cluster = Cluster::of(1).await;
    let now = jiff::Timestamp::now();
    let land = async |folder: &str| {
        for (n, days) in [0, 3, 700].into_iter().cycle().take(30).enumerate() {
            let time = now - jiff::SignedDuration::from_hours(24 * days);
            cluster.put(&format!("{folder}/{n}.log"), format!("{time} seen\n")).await;
        }
    };
    land("there").await;
    cluster.add_source().await;
    land("live").await;
    cluster.settle().await;
    let snapshot = cluster.node().catalog.latest();
    assert_eq!(snapshot.segments().map(|segment| segment.meta.records).sum::<u64>(), 60);
    assert!(snapshot.segments().any(|segment| segment.meta.files > 1), "files are still batched");
    for time in snapshot.segments().map(|segment| segment.meta.time) {
        assert!(time.to.since(time.from) < Duration::from_secs(1), "{time:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_that_was_saved_before_a_file_landed_applies_on_every_node() {
    let cluster = Cluster::of(3).await;
    cluster.add_source().await;
    for n in 1..=4 {
        cluster.add_rule(&format!("word{n}")).await;
        cluster.put(&format!("{n}.log"), format!("word{n}")).await;
        cluster.settle().await;
        assert_eq!(cluster.alerts().await.len(), n);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_refused_midway_fails_alone_until_it_changes_or_vanishes() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.block_bytes = 1_000).await;
    cluster.add_rule("evil").await;
    let whole = gzip(&format!("evil\n{}", lines(200_000)));
    // It expands past the limit, which shows only after many of its blocks have been given.
    let mut outer = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    let inner =
        [gzip(&format!("evil\n{}", lines(200_000))), gzip(&"x".repeat(1 << 20)).repeat(4_000)].concat();
    std::io::Write::write_all(&mut outer, &inner).unwrap();
    let endless = outer.finish().unwrap();
    for key in ["b-long.gz", "d-long.gz"] {
        cluster.put(key, endless.clone()).await;
    }
    cluster.put("a.log", "evil\n").await;
    cluster.put("c.json", r#"{"Records":[]}"#).await;
    cluster.put("e-empty", "").await;
    cluster.add_source().await;
    cluster.settle().await;
    let ledger = cluster.ledger().await;
    assert!(ledger["b-long.gz"].as_ref().unwrap_err().contains("limit") && ledger["d-long.gz"].is_err());
    assert_eq!([&ledger["a.log"], &ledger["c.json"], &ledger["e-empty"]], [&Ok(1), &Ok(0), &Ok(0)]);
    assert_eq!((cluster.records_in_segments(), cluster.alerts().await.len()), (1, 1));

    let seq = cluster.last_commit_of_the_work().await;
    cluster.settle().await;
    assert_eq!(cluster.node().catalog.latest().seq(), seq, "nothing is tried again");

    cluster.put("b-long.gz", whole).await;
    cluster.bucket.delete(&object_path("logs/d-long.gz")).await.unwrap();
    cluster.settle().await;
    let ledger = cluster.ledger().await;
    assert_eq!((&ledger["b-long.gz"], ledger.get("d-long.gz")), (&Ok(200_001), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_cut_short_gives_its_start_and_no_line_alerts_again_once_it_is_whole() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    let (start, end) = (gzip("evil\nfine\nevil half"), gzip(" a line\nevil\n"));
    cluster.put("a.gz", [&start, &end[..5]].concat()).await;
    cluster.settle().await;
    let cut_short =
        || cluster.node().catalog.latest().sources().map(|it| it.totals.files_cut_short).sum::<u64>();
    assert_eq!((&cluster.ledger().await["a.gz"], cut_short()), (&Ok(2), 1));
    assert_eq!(cluster.alerts().await, [alert("a.gz", 1, false)]);
    cluster.put("a.gz", [start, end].concat()).await;
    cluster.settle().await;
    assert_eq!((&cluster.ledger().await["a.gz"], cut_short()), (&Ok(4), 0));
    assert_eq!(cluster.alerts().await, [1, 3, 4].map(|record| alert("a.gz", record, false)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_alerts_once_though_its_file_fails_vanishes_and_comes_back() {
    let run = async |overwrites: Overwrites, start: &str| {
        let (cluster, settings) = (Cluster::of(1).await, SourceSettings { overwrites, ..Default::default() });
        cluster.add_rule("evil").await;
        cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
        for bytes in [gzip(start), gzip(start)[..12].to_vec()] {
            cluster.put("a.gz", bytes).await;
            cluster.settle().await;
        }
        cluster.bucket.delete(&object_path("logs/a.gz")).await.unwrap();
        cluster.settle().await;
        // The failure goes with its file. The saved lines stay, since no version has replaced them.
        let saved = start.lines().count() as u64;
        assert_eq!(Vec::from_iter(cluster.ledger().await.into_values()), [Ok(saved)], "{overwrites:?}");
        assert!(cluster.node().catalog.latest().sources().all(|state| state.totals.files_failed == 0));
        cluster.put("a.gz", gzip(&format!("{start}evil\n"))).await;
        cluster.settle().await;
        let ledger = cluster.ledger().await;
        assert_eq!(ledger["a.gz"], Ok(saved + 1));
        (ledger.len(), cluster.alerts().await)
    };
    let alerts = |records: &[u64]| Vec::from_iter(records.iter().map(|it| alert("a.gz", *it, false)));
    assert_eq!(run(Overwrites::Replace, "evil\n").await, (1, alerts(&[1, 2])));
    let dated = "2026-03-01T10:00:00Z evil\n2026-03-01T10:00:01Z evil\n";
    assert_eq!(run(Overwrites::Keep, dated).await, (1, alerts(&[1, 2, 3])));
    // With no times, a file that comes back looks like a next one that says the same.
    assert_eq!(run(Overwrites::Keep, "evil\n").await, (2, alerts(&[1, 1, 2])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_appended_to_without_pause_is_indexed_and_each_line_alerts_once() {
    let (cluster, folder) = (Cluster::of(2).await, tempfile::tempdir().unwrap());
    cluster.add_rule("evil").await;
    let url = folder.path().to_str().unwrap();
    cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
    let mut log = std::fs::File::create(folder.path().join("syslog")).unwrap();
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let writer = std::thread::spawn(move || {
        let mut written = 0;
        while stopped.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
            log.write_all(format!("evil {written}\n").as_bytes()).unwrap();
            written += 1;
        }
        written
    });
    let mut indexed = 0;
    for _ in 0..3 {
        eventually(async || {
            let records = cluster.ledger().await.remove("syslog").map_or(0, Result::unwrap);
            assert!(records >= indexed, "lines were lost");
            records > std::mem::replace(&mut indexed, records)
        })
        .await;
    }
    cluster.settle().await;
    drop(stop);
    let written = writer.join().unwrap();
    cluster.settle().await;
    assert_eq!(cluster.ledger().await["syslog"], Ok(written));
    assert_eq!(cluster.alerts().await, (1..=written).map(|n| alert("syslog", n, false)).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn new_settings_retry_failed_files_and_leave_indexed_ones() {
    let cluster = Cluster::of(1).await;
    cluster.put("bad.gz", &gzip("x")[..12]).await;
    cluster.put("good.log", "x").await;
    let source = cluster.add_source().await;
    let ids = async || {
        cluster.settle().await;
        let ledger = cluster.node().catalog.ledger();
        let id = async |key| ledger.file(source.id, key).await.unwrap().unwrap().file.id;
        (id("bad.gz").await, id("good.log").await)
    };
    let before = ids().await;
    let mut settings = SourceSettings::default();
    settings.read.time_field = Some("at".into());
    cluster.node().indexer.update_source("logs", settings).await.unwrap();
    let after = ids().await;
    assert!(before.0 != after.0 && before.1 == after.1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_file_becomes_several_segments_in_one_commit() {
    let mut cluster = Cluster::of(0).await;
    cluster
        .add_node(|config| {
            (config.threads, config.block_bytes, config.segment_memory_bytes) = (4, 50_000, 1 << 20)
        })
        .await;
    cluster.add_rule("evil").await;
    cluster.put("large.log", format!("{}evil\n", lines(10_000)).repeat(30)).await;
    cluster.add_source().await;
    cluster.settle().await;
    assert_eq!(cluster.ledger().await["large.log"], Ok(300_030));
    assert_eq!(cluster.records_in_segments(), 300_030);
    assert_eq!(
        cluster.alerts().await,
        (1..=30).map(|n| alert("large.log", n * 10_001, true)).collect::<Vec<_>>()
    );
    let commits: Vec<_> = cluster.node().catalog.latest().segments().map(|segment| segment.added).collect();
    assert!(commits.len() > 1 && commits.iter().all(|&seq| seq == commits[0]), "{commits:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_segment_is_rebuilt_without_new_alerts_whether_or_not_it_can_name_its_files() {
    let cluster = Cluster::of(2).await;
    cluster.put("a.log", "evil\n").await;
    cluster.put("b.log", lines(10)).await;
    cluster.add_source().await;
    cluster.settle().await;
    cluster.add_rule("evil").await;
    let (catalog, before) = (&cluster.node().catalog, cluster.ledger().await);
    let sound = catalog.latest().segments().next().unwrap().meta.id;
    catalog.commit(Command::MarkDamaged { segment: sound, cause: "a bad read".into() }).await.unwrap();
    eventually(async || catalog.latest().segment(sound).unwrap().damaged.is_none()).await;
    for destroyed in [false, true] {
        let meta = catalog.latest().segments().next().unwrap().meta.clone();
        let path = object_path(&meta.objects[0].key(ObjectKind::Segment));
        let bytes = cluster.index.get(&path).await.unwrap().bytes().await.unwrap();
        match destroyed {
            true => cluster.index.delete(&path).await.unwrap(),
            false => drop(cluster.index.put(&path, bytes.slice(..bytes.len() - 1).into()).await.unwrap()),
        }
        catalog.commit(Command::MarkDamaged { segment: meta.id, cause: "test".into() }).await.unwrap();
        eventually(async || catalog.latest().segment(meta.id).is_none()).await;
        assert_eq!(cluster.ledger().await, before);
        assert_eq!((cluster.records_in_segments(), cluster.alerts().await.len()), (11, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_preview_shows_records_and_errors_and_adds_nothing() {
    let cluster = Cluster::of(1).await;
    cluster.put("a.json.gz", gzip(r#"{"user":{"name":"ann"}}"#)).await;
    cluster.put("b.gz", &gzip("x")[..12]).await;
    let files = cluster.node().indexer.preview(crate::cluster::LOGS, &Default::default()).await.unwrap();
    assert_eq!(files[0].records[0].fields, [("user.name".to_owned(), "ann".to_owned())]);
    assert!(files[1].error.is_some() && cluster.ledger().await.is_empty());
}

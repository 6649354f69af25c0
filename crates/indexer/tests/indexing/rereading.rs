//! Reading a line again, or after the index has dropped it, changes neither its fields nor its alerts.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use object_store::ObjectStoreExt;
use spoor_alerts::RuleFile;
use spoor_catalog::Command;
use spoor_model::{CopyPolicy, Overwrites, SourceSettings, TimeRange, Timestamp};
use spoor_store::testing::Faults;

use crate::cluster::{Cluster, LOGS};
use crate::copies::of_old_release;
use crate::streams::{Site, alerts, dated, set_to, totals};

pub async fn with_copies(cluster: &Cluster) -> spoor_model::SourceId {
    let settings = set_to(Overwrites::Keep, CopyPolicy::Always);
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap().id
}

fn evil(minutes: Range<u32>) -> String {
    minutes.map(|it| dated(it, "evil")).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_a_mapped_log_has_gained_unseen_page_when_it_is_indexed_again() {
    let (site, date) = (Site::without_source(|_| {}).await, SystemTime::now() - Duration::from_hours(2));
    let log = fs::File::create(site.path("app.log")).unwrap();
    // No listing opens a file of that age and size.
    log.set_len(10_001).unwrap();
    let write =
        |text: String| log.write_all_at(text.as_bytes(), 0).and_then(|()| log.set_modified(date)).unwrap();
    write(evil(0..1));
    let source = site.add_source(Default::default()).await.id;
    site.cluster.settle().await;
    write(evil(0..2));
    site.cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    assert_eq!(site.alerts().await, [evil(1..2).trim().to_owned(), format!("old: {}", evil(0..1).trim())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_were_cut_out_of_a_table_keep_their_fields_when_they_are_indexed_again() {
    let tables = [
        ("#Software: IIS\r\n#Fields: date time who\r\n", "2026-03-01 10:00:@ bob\r\n"),
        (
            "#separator \\x09\n#path\tconn\n#fields\tts\twho\n#types\ttime\tset[string]\n",
            "17723592@.0\tann,bob\n",
        ),
        ("start who srcaddr\n", "17723592@ bob 10.0.0.1\n"),
    ];
    for (header, row) in tables {
        let cluster = Cluster::of(1).await;
        let source = with_copies(&cluster).await;
        for seconds in [10..30, 15..35] {
            let rows = String::from_iter(seconds.map(|it| row.replace('@', &it.to_string())));
            cluster.put("table.log", format!("{header}{rows}")).await;
            cluster.settle().await;
        }
        let rule = RuleFile { name: "rule.yml".into(), text: "id: bob\nquery: who=bob\n".into() };
        cluster.node().alerts.rules().add(vec![rule]).await.unwrap();
        cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
        let after = totals(&cluster).await;
        assert_eq!((after.records, after.files_kept, cluster.alerts().await.len()), (25, 0, 25), "{header}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_gone_lines_keep_their_numbers_in_any_format() {
    let formats = [
        ("", "@ who\n", ""),
        ("time,user\r\n", "@,\"who\r\nagain\"\r\n", ""),
        ("#Fields: x-time user\n", "@ who\n", ""),
        ("{\"Records\":[", "{\"eventTime\":\"@\",\n\"user\":\"who\"},", "{}]}"),
        (
            r#"{"messageType":"DATA_MESSAGE","logGroup":"g","logEvents":["#,
            r#"{"timestamp":"@","message":"who"},"#,
            "{}]}",
        ),
    ];
    for (start, record, end) in formats {
        let (cluster, cut) = (Cluster::of(1).await, [3, 6, 7, 13, 14, 15, 19]);
        let source = with_copies(&cluster).await;
        let line = |number: u64| {
            // One is a stray.
            let time = Timestamp::from_seconds(
                1_772_359_200 + if number == 14 { -9_000_000 } else { number as i64 },
            );
            record
                .replace('@', &time.to_string())
                .replace("who", if cut.contains(&number) { "worse" } else { "fine" })
        };
        for left_out in [&[][..], &cut] {
            let body = String::from_iter((1..=20).filter(|it| !left_out.contains(it)).map(line));
            cluster.put("app.log", format!("{start}{body}{end}")).await;
            cluster.settle().await;
        }
        for has_rule in [false, true] {
            if has_rule {
                cluster.add_rule("worse").await;
            }
            cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
            assert_eq!(totals(&cluster).await.files_kept, 0, "{record}");
        }
        assert_eq!(Vec::from_iter(cluster.alerts().await.into_iter().map(|it| it.1)), cut, "{record}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn indexing_again_keeps_the_number_of_a_gone_line() {
    let cluster = Cluster::of(1).await;
    let source = with_copies(&cluster).await;
    for text in [evil(0..5) + &dated(5, "worse") + &evil(6..9), evil(0..5) + &evil(6..9)] {
        cluster.put("app.log", text).await;
        cluster.settle().await;
    }
    cluster.add_rule("worse").await;
    cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("app.log".to_owned(), 6, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_get_one_alert_each_however_often_they_move_and_are_indexed_again() {
    let cluster = Cluster::of(1).await;
    let source = with_copies(&cluster).await;
    let text =
        |from, twins| String::from_iter((from..5).map(|it| dated(it, "fine"))) + &evil(5..6).repeat(twins);
    cluster.put("app.log", text(0, 3)).await;
    cluster.settle().await;
    cluster.add_rule("evil").await;
    for (from, alerts) in [(0, 2), (1, 5), (2, 5)] {
        cluster.put("app.log", text(from, 5)).await;
        cluster.settle().await;
        if from > 0 {
            cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
            cluster.settle().await;
        }
        let found = cluster.alerts().await;
        assert_eq!((found.len(), found.iter().filter(|it| !it.2).count()), (alerts, 2));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_oldest_alerts_of_a_trimmed_log_are_not_recorded_again() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let source = with_copies(&cluster).await;
    let line = |second: i64| format!("{} evil\n", Timestamp::from_seconds(1_772_359_200 + second));
    for seconds in (1..=66).map(|end| 0..end).chain(std::iter::once(60..67)) {
        cluster.put("app.log", String::from_iter(seconds.map(line))).await;
        cluster.settle().await;
    }
    cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.alerts().await.len(), 67);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_the_retention_has_dropped_do_not_alert_again_in_the_next_version() {
    for is_old in [false, true] {
        let (cluster, writes_old_entries) = of_old_release().await;
        writes_old_entries.store(is_old, std::sync::atomic::Ordering::SeqCst);
        cluster.add_rule("evil").await;
        let (source, catalog) = (with_copies(&cluster).await, &cluster.node().catalog);
        cluster.put("export", evil(0..10)).await;
        cluster.settle().await;
        let from = "2026-03-01T10:10:00Z".parse().unwrap();
        let settings = SourceSettings { retention_days: Some(1), ..Default::default() };
        cluster.node().indexer.update_source("logs", settings).await.unwrap();
        catalog.commit(Command::Retain { source, from }).await.unwrap();
        cluster.settle().await;
        writes_old_entries.store(false, std::sync::atomic::Ordering::SeqCst);
        cluster.put("export", evil(9..12)).await;
        cluster.settle().await;
        assert_eq!(alerts(&cluster).await, Vec::from_iter(evil(0..12).lines()), "{is_old}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_line_among_expired_ones_pages_though_another_rule_was_saved_meanwhile() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let (source, node) = (with_copies(&cluster).await, cluster.node());
    cluster.put("export", evil(0..4) + &dated(4, "worse") + &evil(6..10)).await;
    cluster.settle().await;
    node.indexer.update_source("logs", crate::retention::keeping(1)).await.unwrap();
    let from = "2026-03-01T10:10:00Z".parse().unwrap();
    node.catalog.commit(Command::Retain { source, from }).await.unwrap();
    let has_expired = async || {
        node.catalog.ledger().file(source, "export").await.unwrap().is_some_and(|it| !it.is_listed())
    };
    crate::cluster::eventually(has_expired).await;
    cluster.add_rule("worse").await;
    cluster.put("export", dated(4, "worse") + &evil(5..12)).await;
    cluster.settle().await;
    let expected = evil(0..4) + &evil(5..12) + "old: " + &dated(4, "worse");
    assert_eq!(alerts(&cluster).await, Vec::from_iter(expected.lines()));
}

/// With a rule that meets `evil`.
async fn with_a_deleted_file(text: impl Into<Vec<u8>>) -> Cluster {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    with_copies(&cluster).await;
    cluster.put("app.log", text).await;
    cluster.settle().await;
    cluster.bucket.delete(&"logs/app.log".into()).await.unwrap();
    cluster.settle().await;
    cluster
}

async fn reindex_with(
    cluster: &Cluster,
    change: impl FnOnce(&mut SourceSettings),
) -> spoor_catalog::SourceTotals {
    let (indexer, mut settings) = (&cluster.node().indexer, set_to(Overwrites::Keep, CopyPolicy::Always));
    change(&mut settings);
    let source = indexer.update_source("logs", settings).await.unwrap().id;
    indexer.reindex(source, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    totals(cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_encoding_reaches_a_gone_file_once_and_repeats_no_alert() {
    let cluster = with_a_deleted_file(b"2026-03-01T10:00:00Z evil M\xfcller\n").await;
    let rule = RuleFile { name: "rule.yml".into(), text: "id: name\nquery: Müller\n".into() };
    cluster.node().alerts.rules().add(vec![rule]).await.unwrap();
    for _ in 0..2 {
        reindex_with(&cluster, |it| it.read.encoding = Some("windows-1252".into())).await;
        let expected = ["2026-03-01T10:00:00Z evil M\u{fffd}ller", "old: 2026-03-01T10:00:00Z evil Müller"];
        assert_eq!(alerts(&cluster).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistaken_format_can_be_taken_back_for_a_gone_file() {
    let record = |n| format!("{{\n  \"time\": \"2026-03-01T10:00:0{n}Z\",\n  \"user\": \"ann\"\n}}\n");
    let cluster = with_a_deleted_file(String::from_iter((0..3).map(record))).await;
    assert_eq!(reindex_with(&cluster, |it| it.read.format = Some("text".into())).await.records, 12);
    let after = reindex_with(&cluster, |_| {}).await;
    assert_eq!((after.records, after.files_kept), (3, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_mistaken_setting_turns_a_gone_files_records_into_a_header_for_good() {
    let table = |rows| {
        let rows = (0..rows).map(|n| format!("2026-03-01T10:00:00Z,user{n},host{n}\n"));
        "time,user,host\n".to_owned() + &String::from_iter(rows)
    };
    let line_end: fn(&mut SourceSettings) = |it| it.read.line_end = Some(spoor_model::LineEnd::Cr);
    for (text, records, mistake) in [
        (table(20), 20, line_end),
        (table(5_000), 5_000, line_end),
        ("2026-03-01T10:00:00Z ann, bob\n".into(), 1, |it| it.read.format = Some("csv".into())),
    ] {
        let cluster = with_a_deleted_file(text).await;
        reindex_with(&cluster, mistake).await;
        let after = reindex_with(&cluster, |_| {}).await;
        assert_eq!((after.records, after.files_kept), (records, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gone_list_of_records_is_cut_only_if_its_file_was() {
    let record = |n| format!(r#"{{"eventTime":"2026-03-01T10:00:0{n}Z","pad":"{}"}}"#, "x".repeat(110_000));
    let list = format!(r#"{{"Records": [{}"#, Vec::from_iter((0..10).map(record)).join(", "));
    for (end, is_cut) in [("]}", false), ("", true), (", ", true)] {
        let cluster = with_a_deleted_file(list.clone() + end).await;
        for zone in ["UTC", "Europe/Berlin"] {
            let after = reindex_with(&cluster, |it| it.read.timezone = Some(zone.into())).await;
            assert_eq!((after.records, after.files_cut_short), (10, is_cut.into()), "`{end}`");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gone_file_that_was_being_read_in_a_crash_is_indexed_again() {
    // Its copy has no mark of its encoding, and so is shorter.
    let text = "\u{feff}2026-03-01T10:00:00Z ann\n".encode_utf16().flat_map(u16::to_le_bytes);
    let (mut cluster, disk) = (with_a_deleted_file(Vec::from_iter(text)).await, tempfile::tempdir().unwrap());
    let source = cluster.node().catalog.latest().source_named("logs").unwrap().source.id;
    let crumb = xxhash_rust::xxh3::xxh3_64_with_seed(b"app.log", source.0.into());
    std::fs::write(disk.path().join("0.crumb"), crumb.to_le_bytes()).unwrap();
    cluster.kill(0);
    crate::faults::add_node_with_trials(&mut cluster, Some(disk.path())).await;
    let after = reindex_with(&cluster, |_| {}).await;
    assert_eq!((after.records, after.files_kept), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gone_files_header_that_becomes_a_record_is_not_an_aside_too() {
    let cluster =
        with_a_deleted_file("time,user,worse\n2026-03-01T10:00:00Z,ann,1\n2026-03-01T10:00:01Z,bob,2\n")
            .await;
    cluster.add_rule("worse").await;
    assert_eq!(reindex_with(&cluster, |it| it.read.format = Some("text".into())).await.records, 3);
    assert_eq!(alerts(&cluster).await, ["old: time,user,worse"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistaken_time_field_does_not_make_a_sliding_logs_saved_lines_expire() {
    let (cluster, now) = (Cluster::of(1).await, spoor_model::Environment::system().now());
    with_copies(&cluster).await;
    let keeping = |field: Option<&str>| {
        let mut settings =
            SourceSettings { retention_days: Some(7), ..set_to(Overwrites::Keep, CopyPolicy::Always) };
        settings.read.time_field = field.map(String::from);
        settings
    };
    let line = |n: u64| {
        format!(
            "{{\"time\":\"{}\",\"born\":\"2020-03-01T10:00:{n:02}Z\"}}\n",
            now.minus(Duration::from_secs(99 - n))
        )
    };
    for (field, lines) in [(None, 0..10), (Some("born"), 5..15), (Some("born"), 10..20)] {
        let source = cluster.node().indexer.update_source("logs", keeping(field)).await.unwrap().id;
        let from = now.minus(Duration::from_hours(8 * 24));
        cluster.node().catalog.commit(Command::Retain { source, from }).await.unwrap();
        cluster.put("app.log", String::from_iter(lines.map(line))).await;
        cluster.settle().await;
    }
    assert_eq!(reindex_with(&cluster, |it| *it = keeping(None)).await.records, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistaken_time_field_does_not_make_a_gone_file_expire() {
    let now = spoor_model::Environment::system().now();
    let cluster =
        with_a_deleted_file(format!("{{\"time\":\"{now}\",\"born\":\"2020-03-01T10:00:00Z\"}}\n")).await;
    let source = cluster.node().indexer.update_source("logs", crate::retention::keeping(7)).await.unwrap().id;
    let from = now.minus(Duration::from_hours(8 * 24));
    cluster.node().catalog.commit(Command::Retain { source, from }).await.unwrap();
    for field in [Some("born".to_owned()), None] {
        let after =
            reindex_with(&cluster, |it| (it.retention_days, it.read.time_field) = (Some(7), field)).await;
        assert_eq!(after.records, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_line_pages_though_its_time_was_once_past_the_retention() {
    let cluster = Cluster::of(1).await;
    let (source, node) = (with_copies(&cluster).await, cluster.node());
    node.indexer.update_source("logs", crate::retention::keeping(1)).await.unwrap();
    let from = "2026-03-02T00:00:00Z".parse().unwrap();
    node.catalog.commit(Command::Retain { source, from }).await.unwrap();
    node.indexer.update_source("logs", set_to(Overwrites::Keep, CopyPolicy::Always)).await.unwrap();
    cluster.settle().await;
    cluster.put("export", evil(0..5) + &evil(6..10)).await;
    cluster.settle().await;
    cluster.add_rule("evil").await;
    cluster.put("export", evil(0..10)).await;
    cluster.settle().await;
    assert_eq!(alerts(&cluster).await, [evil(5..6).trim()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gone_file_that_keeps_its_reading_meets_a_newer_rule_by_that_reading_once() {
    let now = spoor_model::Environment::system().now();
    // One is a stray.
    let time = |n: u64| now.minus(Duration::from_secs(if n == 3 { 200_000 } else { 99 - n }));
    let user = |n| match n {
        0 => "evil",
        1 | 3 | 6 => "bob",
        _ => "ann",
    };
    let rows = String::from_iter((0..10).map(|n| format!("{},{},2020-03-01T10:00:00Z\n", time(n), user(n))));
    let time_field: fn(&mut SourceSettings) = |it| it.read.time_field = Some("born".into());
    for (text, records, mistake, alerts) in [
        (
            format!("time,user,born\n{rows}"),
            10,
            time_field,
            &[(1, false), (2, true), (4, true), (7, true)][..],
        ),
        (format!("{now} ann, user=bob\n"), 1, |it| it.read.format = Some("csv".into()), &[(1, true)]),
    ] {
        let cluster = with_a_deleted_file(text).await;
        let node = cluster.node();
        let source = node.indexer.update_source("logs", crate::retention::keeping(7)).await.unwrap().id;
        node.catalog
            .commit(Command::Retain { source, from: now.minus(Duration::from_hours(8 * 24)) })
            .await
            .unwrap();
        let rule = RuleFile { name: "rule.yml".into(), text: "id: bob\nquery: user=bob\n".into() };
        node.alerts.rules().add(vec![rule]).await.unwrap();
        for (change, kept) in [(mistake, 1), (mistake, 1), (|_| {}, 0)] {
            let after = reindex_with(&cluster, |it| {
                it.retention_days = Some(7);
                change(it)
            })
            .await;
            assert_eq!((after.records, after.guessed_times, after.files_kept), (records, 0, kept));
            let found = Vec::from_iter(cluster.alerts().await.into_iter().map(|it| (it.1, it.2)));
            assert_eq!(found, alerts);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistaken_line_end_can_be_undone_for_a_copy_of_prose() {
    let lines = (1..4).map(|day| format!("ann set the limit to 2020-01-0{} 00:00:00\n", 5 - day));
    let cluster = with_a_deleted_file(String::from_iter(lines)).await;
    let source = cluster.node().indexer.update_source("logs", crate::retention::keeping(7)).await.unwrap().id;
    let from = spoor_model::Environment::system().now().minus(Duration::from_hours(8 * 24));
    cluster.node().catalog.commit(Command::Retain { source, from }).await.unwrap();
    for (end, records) in [(Some(spoor_model::LineEnd::Nul), 1), (None, 3)] {
        let after = reindex_with(&cluster, |it| (it.retention_days, it.read.line_end) = (Some(7), end)).await;
        assert_eq!(after.records, records);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_denied_when_its_encoding_is_corrected_is_kept_until_it_can_be_fetched() {
    let cluster = Cluster::of(1).await;
    let rule = RuleFile { name: "rule.yml".into(), text: "id: yes\nquery: да\n".into() };
    cluster.node().alerts.rules().add(vec![rule]).await.unwrap();
    with_copies(&cluster).await;
    reindex_with(&cluster, |it| it.read.encoding = Some("windows-1252".into())).await;
    cluster.put("app.log", *b"2026-03-01T10:00:00Z \xe4\xe0\n").await;
    cluster.settle().await;
    cluster.node().logs.set_faults(Faults { denies_reads: true, ..Faults::default() });
    assert_eq!(
        reindex_with(&cluster, |it| it.read.encoding = Some("windows-1251".into())).await.files_kept,
        1
    );
    cluster.node().logs.set_faults(Faults::default());
    assert_eq!(totals(&cluster).await.files_kept, 0);
    assert_eq!(alerts(&cluster).await, ["old: 2026-03-01T10:00:00Z да"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_slid_before_a_restore_repeats_no_alert_of_an_earlier_zone() {
    let export = |minutes: Range<u32>| evil(minutes).replace("Z ", " ");
    for zone in ["Asia/Tokyo", "America/Chicago"] {
        let mut cluster = Cluster::of(1).await;
        cluster.add_rule("evil").await;
        with_copies(&cluster).await;
        cluster.put("export", export(0..6)).await;
        cluster.settle().await;
        reindex_with(&cluster, |it| it.read.timezone = Some(zone.into())).await;
        cluster.kill(0);
        cluster.add_node(|config| config.threads = 0).await;
        cluster.put("export", export(2..8)).await;
        cluster.lose_all_segments().await;
        cluster.add_node(|_| {}).await;
        cluster.settle().await;
        assert_eq!(alerts(&cluster).await, Vec::from_iter(export(0..8).lines()), "{zone}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the README describes it"]
async fn known_issue_nor_does_one_repeat_alerts_of_an_earlier_time_field() {
    let line = |it| {
        format!(r#"{{"time":"2026-03-01T10:0{it}:00Z","created":"2026-03-01T09:0{it}:00Z","m":"evil"}}"#)
    };
    let export = |minutes: Range<u32>| String::from_iter(minutes.map(|it| line(it) + "\n"));
    let mut cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    with_copies(&cluster).await;
    cluster.put("export", export(0..6)).await;
    cluster.settle().await;
    reindex_with(&cluster, |it| it.read.time_field = Some("created".into())).await;
    cluster.kill(0);
    cluster.add_node(|config| config.threads = 0).await;
    cluster.put("export", export(2..8)).await;
    cluster.lose_all_segments().await;
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    assert_eq!(alerts(&cluster).await.len(), 8);
}

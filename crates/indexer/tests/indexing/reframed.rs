//! A version shares lines with an earlier one that another release, or other settings, cut into other records.

use std::path::Path;

use serde_json::json;
use spoor_catalog::{FIFTH, SIXTH};
use spoor_model::{CopyPolicy, LineEnd, ReadSettings, SourceSettings};

use crate::cluster::{Cluster, LOGS, eventually};
use crate::format_5::in_format;
use crate::shown::shown;
use crate::surveys::{skip_last_pass, upgrade};

fn copying(read: ReadSettings) -> SourceSettings {
    SourceSettings { read: ReadSettings { copy: CopyPolicy::Always, ..read }, ..Default::default() }
}

async fn begin(cluster: &Cluster, unit: fn(u64) -> String, read: ReadSettings) {
    cluster.add_rule("evil").await;
    cluster.node().indexer.add_source("logs", LOGS, copying(read)).await.unwrap();
    cluster.put("export", String::from_iter((0..5).map(unit))).await;
    cluster.settle().await;
}

/// Units 2 to 4 are in both versions.
async fn assert_slides(cluster: &Cluster, unit: fn(u64) -> String, records_of_a_unit: usize) {
    let paged = async || cluster.alerts().await.iter().filter(|(.., is_historical)| !is_historical).count();
    let before = paged().await;
    cluster.put("export", String::from_iter((2..7).map(unit))).await;
    cluster.settle().await;
    let text = String::from_iter(shown(cluster, Path::new("")).await.lines.into_iter().map(|it| it.1));
    for number in 0..7 {
        assert_eq!(text.matches(&format!("unit{number}")).count(), records_of_a_unit, "{number} in {text}");
    }
    assert_eq!(paged().await - before, 2 * records_of_a_unit);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_slides_before_the_upgrade_has_read_it_shows_and_pages_no_line_twice() {
    // No survey finds these, so the file keeps its reading while the last pass is skipped.
    let returns = |number| {
        ["\r", "\r", "\n"].map(|end| format!("2026-03-01T10:00:0{number}Z evil unit{number}{end}")).concat()
    };
    let mut cluster = in_format(FIFTH).await;
    begin(&cluster, returns, Default::default()).await;
    assert_eq!(cluster.ledger().await["export"], Ok(5));
    skip_last_pass(&cluster).await;
    upgrade(&mut cluster).await;
    assert_slides(&cluster, returns, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_whose_source_has_new_settings() {
    let entry = |number| format!("2026-03-01 10:00:0{number} failed\n\tat evil unit{number}\n");
    let returns = |number| format!("2026-03-01T10:00:0{number}Z evil unit{number}\rprogress {number}\n");
    let ending = |end| ReadSettings { line_end: Some(end), ..Default::default() };
    let in_paris = ReadSettings { timezone: Some("Europe/Paris".into()), ..Default::default() };
    for (unit, before, after) in [
        (entry as fn(u64) -> String, Default::default(), in_paris),
        (returns, ending(LineEnd::Lf), ending(LineEnd::Cr)),
        (returns, ending(LineEnd::Cr), ending(LineEnd::Lf)),
    ] {
        let cluster = Cluster::of(1).await;
        begin(&cluster, unit, before).await;
        cluster.node().indexer.update_source("logs", copying(after)).await.unwrap();
        assert_slides(&cluster, unit, 1).await;
    }
}

fn batch(number: u64) -> String {
    let record = |at: u64| {
        let time = format!("{}000000000", 1_772_359_200 + 3 * number + at);
        json!({ "timeUnixNano": time, "body": { "stringValue": format!("evil unit{number}") } })
    };
    format!(
        "{}\n",
        json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": [record(0), record(1), record(2)] }] }] })
    )
}

fn pieces(number: u64) -> String {
    let time = format!("2026-03-01T10:00:0{number}Z");
    format!("{time} stdout P evil unit{number}\n{time} stdout P  goes\n{time} stdout F  on {number}\n")
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_that_have_alerted_or_left_their_file_are_joined_with_no_second_alert() {
    let mut cluster = in_format(SIXTH).await;
    begin(&cluster, pieces, Default::default()).await;
    cluster.put("export", String::from_iter((2..7).map(pieces))).await;
    cluster.settle().await;
    let before = cluster.alerts().await;
    upgrade(&mut cluster).await;
    let lines = shown(&cluster, Path::new("")).await.lines;
    assert!(lines.len() == 7 && lines.iter().all(|it| it.1.contains(" goes on ")), "{lines:?}");
    assert_eq!((before.len(), cluster.alerts().await), (7, before));
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_that_had_left_their_file_are_opened_too() {
    let mut cluster = in_format(FIFTH).await;
    begin(&cluster, batch, Default::default()).await;
    cluster.put("export", String::from_iter((2..7).map(batch))).await;
    cluster.settle().await;
    upgrade(&mut cluster).await;
    let lines = shown(&cluster, Path::new("")).await.lines;
    assert!(lines.len() == 21 && lines.iter().all(|it| !it.1.contains("logRecords")), "{lines:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lists_hunt_warns_of_a_last_pass_that_was_skipped() {
    for skips in [false, true] {
        let mut cluster = in_format(FIFTH).await;
        begin(&cluster, |number| format!("unit{number}\n"), Default::default()).await;
        if skips {
            skip_last_pass(&cluster).await;
        }
        upgrade(&mut cluster).await;
        assert_eq!(
            spoor_lists::List::default().hunt_warning(&cluster.node().catalog.latest()).is_some(),
            skips
        );
    }
}

/// The numbers of the lines that alert in an upgrade, in a file that had one alert.
async fn alerts_of_an_upgrade(text: String) -> Vec<u64> {
    let mut cluster = in_format(FIFTH).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    cluster.put("saved", text).await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await.len(), 1);
    upgrade(&mut cluster).await;
    assert!(matches!(cluster.ledger().await["saved"], Ok(3..)));
    cluster.alerts().await.into_iter().filter(|it| it.2).map(|it| it.1).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_match_of_lines_that_were_one_record_passes_to_the_first_that_matches() {
    let line = |(second, word)| format!("2026-03-01T10:00:0{second}Z {word}\r");
    let lines = String::from_iter((1..).zip(["fine", "evil", "evil", "fine", "evil"]).map(line));
    assert_eq!(alerts_of_an_upgrade(format!("2026-03-01T10:00:00Z opened\n{lines}\n")).await, [4, 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_them_is_counted_once_whatever_group_the_joined_record_had() {
    for (first, second) in [("user=ann", "user=ann"), ("user=ann by ssh", "by ssh user=ann again")] {
        let mut cluster = in_format(FIFTH).await;
        let rule = |least| {
            format!("id: r{least}\nwindow: 1m\nquery: 'evil | count by user | where count >= {least}'\n")
        };
        let file = spoor_alerts::RuleFile { name: String::new(), text: [3, 4].map(rule).join("---\n") };
        cluster.node().alerts.rules().add(vec![file]).await.unwrap();
        cluster.add_source().await;
        let line = |second, text| format!("2026-03-01T10:00:0{second}Z {text}\r");
        let lines = line(1, format!("evil {first}"))
            + &line(2, format!("evil {second}"))
            + &line(3, "idle".into()).repeat(10);
        cluster.put("a.log", format!("2026-03-01T10:00:00Z evil user=ann\n{lines}\n")).await;
        cluster.settle().await;
        upgrade(&mut cluster).await;
        eventually(async || cluster.node().alerts.status().await.unwrap().counting.backlog == 0).await;
        assert_eq!(Vec::from_iter(cluster.alerts().await.into_iter().map(|it| it.2)), [true], "{first}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rows_of_saved_results_do_not_alert_again() {
    let row = |word| json!([{ "field": "@timestamp", "value": "2026-03-01 10:00:00.000" }, { "field": "@message", "value": word }]);
    let results = json!({ "results": (["fine", "evil", "good"].map(row)), "status": "Complete" });
    assert_eq!(alerts_of_an_upgrade(format!("{results}\n")).await, [0; 0]);
}

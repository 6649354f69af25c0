//! Overwrites in which a correction is taken for another file, or another file for a correction.

use std::fs;
use std::sync::Arc;

use futures::FutureExt;
use spoor_catalog::Command;
use spoor_indexer::Config;
use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::{Cluster, LOGS, gzip};
use crate::streams::{Site, after_overwrites, dated, log_of_hour, totals};

fn rows(minutes: impl IntoIterator<Item = u32>) -> String {
    minutes.into_iter().map(|it| dated(it, "evil")).collect()
}

/// Leaves an object's entry without hashes of its latest lines, as earlier releases did.
fn without_late_hashes(config: &mut Config) {
    config.publish = Arc::new(|catalog, mut command| {
        if let Command::Publish { files, .. } = &mut command {
            files.iter_mut().flat_map(|it| &mut it.facts.stream).for_each(|it| it.near_end.clear());
        }
        async move { catalog.commit(command).await }.boxed()
    });
}

/// The records of a key that has had these two contents, under `--copy always`.
async fn saved_records(key: &str, old: &[u8], new: &[u8]) -> u64 {
    let (cluster, mut settings) = (Cluster::of(1).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    for bytes in [old, new] {
        cluster.put(key, bytes).await;
        cluster.settle().await;
    }
    totals(&cluster).await.records
}

/// The records and alerts once a local export of minutes 0 to 20 is written anew, as far as these rows.
async fn after_half_an_export(minutes: &[u32]) -> (u64, usize) {
    let site = Site::new().await;
    for text in [rows((0..=20).rev()), rows(minutes.iter().copied())] {
        fs::write(site.path("report"), text).unwrap();
        site.cluster.settle().await;
    }
    (totals(&site.cluster).await.records, site.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: late lines that overwrite a log, and are more than half as many as its own, pass for its correction and drop its saved lines"]
async fn known_issue_many_late_lines_replace_an_earlier_log() {
    for count in [5, 6] {
        let late = String::from_iter((0..count).map(|n| format!("2026-03-01T01:{}:30Z late\n", 25 + n)));
        let records = saved_records("latest", log_of_hour(1).as_bytes(), late.as_bytes()).await;
        assert_eq!(records, 10 + count, "{count} late lines");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a plain file that is uploaded again and cut short replaces its whole copy"]
async fn known_issue_short_plain_upload_replaces_its_copy() {
    let text = rows(0..60).into_bytes();
    assert_eq!(saved_records("a.log", &text, &text[..text.len() / 2 - 3]).await, 60);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a compressed file without times that is uploaded again and cut short replaces its whole copy"]
async fn known_issue_short_undated_upload_replaces_its_copy() {
    let packed = gzip(&String::from_iter((0..6_000).map(|n| format!("line {n}\n"))));
    assert_eq!(saved_records("a.log.gz", &packed, &packed[..packed.len() / 2]).await, 6_000);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a correction that keeps at most half the lines and neither end, and starts at another time, stays beside the old version"]
async fn known_issue_short_correction_stays_beside_the_old_version() {
    for end in [16, 15] {
        let (records, gone, _) = after_overwrites(vec![rows(0..20), rows(5..end)]).await;
        assert_eq!((records, gone), (u64::from(end - 5), 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: an export that is seen half written counts its repeated rows twice until the old first or last row appears"]
async fn known_issue_half_seen_export_counts_repeated_rows_twice() {
    assert_eq!(after_half_an_export(&[33, 32, 31, 30, 12, 11]).await, (25, 25));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: an export that is seen half written pages again for its repeated rows if all are of the old last five minutes"]
async fn known_issue_half_seen_export_pages_for_rows_of_the_last_minutes() {
    let (_, alerts) = after_half_an_export(&[33, 32, 31, 30, 19, 18]).await;
    assert_eq!(alerts, 25);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: an uploaded export of a sliding window can show its overlap twice if an earlier release indexed the one before"]
async fn known_issue_sliding_export_doubles_across_an_upgrade() {
    let export =
        |start: u32| rows((0..20).map(|n| start + (n * 7 + 3) % 20)) + &dated(start + 20, "export done");
    for is_old in [false, true] {
        let mut cluster = Cluster::of(0).await;
        cluster.add_node(if is_old { without_late_hashes } else { |_: &mut Config| {} }).await;
        cluster.add_source().await;
        cluster.put("latest", export(0)).await;
        cluster.settle().await;
        cluster.kill(0);
        cluster.put("latest", export(16)).await;
        cluster.add_node(|_| {}).await;
        let totals = totals(&cluster).await;
        assert_eq!((totals.records, totals.files_gone), (21, 0), "is_old: {is_old}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the next log under a name replaces the last, and its copy, if it repeats its first line or its last two"]
async fn known_issue_next_log_with_an_old_end_line_erases_the_last() {
    let with = async |again: &[u32]| {
        let next = rows(again.iter().copied().chain(25..50));
        saved_records("latest", rows(0..25).as_bytes(), next.as_bytes()).await
    };
    assert_eq!((with(&[0]).await, with(&[23, 24]).await), (51, 52));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a name that holds one log, then another, and then both alerts again for the second"]
async fn known_issue_joined_logs_page_again_for_the_second() {
    let site = Site::new().await;
    for text in [rows(0..5), rows(20..40), rows((0..5).chain(20..40))] {
        fs::write(site.path("report"), text).unwrap();
        site.cluster.settle().await;
    }
    assert_eq!(site.alerts().await.len(), 25);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a rewrite with unevenly spread times stays beside the old version, although most of them lie among the old"]
async fn known_issue_rewrite_with_uneven_times_is_another_file() {
    let new = String::from_iter((0..5).chain(20..28).map(|it| dated(it, "corrected")));
    let old = rows((20..26).chain(50..56));
    assert_eq!(saved_records("latest", old.as_bytes(), new.as_bytes()).await, 13);
}

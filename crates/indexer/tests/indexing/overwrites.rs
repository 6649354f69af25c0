//! Files that are overwritten. A correction looks like a log that has lost lines and gone on, so by default every saved
//! line stays. Where a test has two answers, the first is that default's, and the second that of the setting it names.

use std::fs;

use futures::future::join_all;
use spoor_model::Overwrites::{self, Keep, Merge, Replace};
use spoor_model::{CopyPolicy, SourceSettings};

use crate::cluster::{Cluster, LOGS, eventually, gzip};
use crate::finding::land;
use crate::streams::{Site, after_uploads, dated, log_of_hour, set_to, totals};
use crate::upgrades::add_node;

fn rows(minutes: impl IntoIterator<Item = u32>) -> String {
    minutes.into_iter().map(|it| dated(it, "evil")).collect()
}

/// The records of a key that has had these two contents, under `--copy always`.
async fn saved_records(key: &str, old: &[u8], new: &[u8]) -> u64 {
    saved_after(key, &[old, new]).await
}

async fn saved_after(key: &str, contents: &[&[u8]]) -> u64 {
    saved_under(Keep, key, contents).await
}

/// Likewise for these texts, by default and under the other setting.
async fn saved_or(other: Overwrites, texts: &[String]) -> Vec<u64> {
    let contents = Vec::from_iter(texts.iter().map(String::as_bytes));
    join_all([Keep, other].map(|it| saved_under(it, "a", &contents))).await
}

async fn saved_under(overwrites: Overwrites, key: &str, contents: &[&[u8]]) -> u64 {
    let (cluster, settings) = (Cluster::of(1).await, set_to(overwrites, CopyPolicy::Always));
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    for &bytes in contents {
        cluster.put(key, bytes).await;
        cluster.settle().await;
    }
    totals(&cluster).await.records
}

/// The records, failed files and alerts once a local export of minutes 0 to 20 is written anew, as far as these rows.
async fn after_half_an_export(minutes: &[u32]) -> (u64, u64, usize) {
    let site = Site::new().await;
    for text in [rows((0..=20).rev()), rows(minutes.iter().copied())] {
        fs::write(site.path("report"), text).unwrap();
        site.cluster.settle().await;
    }
    let totals = totals(&site.cluster).await;
    (totals.records, totals.files_failed, site.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn many_late_lines_replace_no_earlier_log() {
    for count in [5, 6] {
        let late = String::from_iter((0..count).map(|n| format!("2026-03-01T01:{}:30Z late\n", 25 + n)));
        let records = saved_records("latest", log_of_hour(1).as_bytes(), late.as_bytes()).await;
        assert_eq!(records, 10 + count, "{count} late lines");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_upload_that_is_cut_short_drops_no_copied_line() {
    let text = rows(0..60).into_bytes();
    assert_eq!(saved_records("a.log", &text, &text[..text.len() / 2]).await, 60);
    let with_half_a_line = saved_records("a.log", &text, &text[..text.len() / 2 - 3]).await;
    assert_eq!(with_half_a_line, 60);
}

#[tokio::test(flavor = "multi_thread")]
async fn half_of_a_saved_line_is_no_other_event() {
    let (cluster, mut settings) = (Cluster::of(1).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    cluster.add_rule("evil").await;
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    let text = String::from_iter((0..60).map(|it| dated(it, "evil deed")));
    for length in [text.len(), text.len() / 2 - 3] {
        cluster.put("a.log", text[..length].to_owned()).await;
        cluster.settle().await;
    }
    assert_eq!((totals(&cluster).await.records, cluster.alerts().await.len()), (60, 60));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_upload_that_is_cut_short_drops_no_copied_line() {
    let packed = gzip(&String::from_iter((0..6_000).map(|n| format!("line {n}\n"))));
    assert_eq!(saved_records("a.log.gz", &packed, &packed[..packed.len() / 2]).await, 6_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn both_ends_that_an_object_loses_stay_or_are_a_gap_unless_it_replaces_them() {
    for end in [16, 15] {
        let (texts, kept) = ([rows(0..20), rows(5..end)], u64::from(end - 5));
        assert_eq!(after_uploads(set_to(Replace, CopyPolicy::Auto), &texts).await, (kept, 0, 0, 20));
        assert_eq!(after_uploads(set_to(Keep, CopyPolicy::Auto), &texts).await, (kept, 0, 1, 20));
        assert_eq!(after_uploads(set_to(Keep, CopyPolicy::Always), &texts).await, (20, 1, 0, 20));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_seen_export_counts_no_row_twice() {
    let start = [33, 32, 31, 30, 12, 11];
    assert_eq!(saved_records("report", rows((0..=20).rev()).as_bytes(), rows(start).as_bytes()).await, 25);
    assert_eq!(after_half_an_export(&start).await, (25, 0, 25));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_seen_export_does_not_page_for_rows_of_the_last_minutes() {
    let (.., alerts) = after_half_an_export(&[33, 32, 31, 30, 19, 18]).await;
    assert_eq!(alerts, 25);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_slide_out_of_an_export_without_a_copy_are_a_gap_until_they_are_dismissed() {
    let cluster = Cluster::of(1).await;
    let source = cluster.add_source().await;
    let gap_end = async || {
        cluster.settle().await;
        let snapshot = cluster.node().catalog.confirmed().await.unwrap();
        snapshot.source(source.id).unwrap().gap().map(|(time, _)| time.to.seconds() / 60 % 60)
    };
    // Only the first version has no copy.
    for (start, end, records) in [(0, None, 20), (2, Some(1), 20), (17, Some(1), 35)] {
        cluster.put("latest", rows(start..start + 20)).await;
        assert_eq!((gap_end().await, totals(&cluster).await.records), (end, records));
    }
    assert_eq!(cluster.node().indexer.dismiss_lost_files(&source).await.unwrap(), 1);
    assert_eq!(gap_end().await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_next_log_with_old_end_lines_takes_only_those_from_the_last() {
    let with = async |again: &[u32]| {
        let next = rows(again.iter().copied().chain(25..50));
        saved_records("latest", rows(0..25).as_bytes(), next.as_bytes()).await
    };
    assert_eq!((with(&[0]).await, with(&[23, 24]).await), (50, 50));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_logs_that_are_joined_page_for_neither_again() {
    let site = Site::new().await;
    for text in [rows(0..5), rows(20..40), rows((0..5).chain(20..40))] {
        fs::write(site.path("report"), text).unwrap();
        site.cluster.settle().await;
    }
    assert_eq!(site.alerts().await.len(), 25);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_with_uneven_times_stays_beside_its_log_or_replaces_it() {
    let new = String::from_iter((0..5).chain(20..28).map(|it| dated(it, "corrected")));
    let old = rows((20..26).chain(50..56));
    assert_eq!(saved_or(Replace, &[old, new]).await, [25, 13]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_log_stays_if_the_next_begins_among_its_times() {
    let next = String::from_iter([10, 12].into_iter().chain(14..40).map(|it| dated(it, "next")));
    for old in [rows([11]), rows([9, 11, 13])] {
        let expected = (old.lines().count() + next.lines().count()) as u64;
        assert_eq!(saved_records("latest", old.as_bytes(), next.as_bytes()).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_slides_back_shows_each_saved_line_once() {
    let windows = [0..20, 10..35, 25..45, 0..20].map(rows);
    assert_eq!(saved_after("latest", &windows.each_ref().map(String::as_bytes)).await, 45);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undated_upload_that_is_cut_short_and_then_mended_shows_each_line_once_only_if_its_source_says_so()
{
    let text = |lines: u32| String::from_iter((0..lines).map(|n| format!("line {n}\n")));
    let versions = [text(50), text(20), text(30), text(50).replace("line 7\n", "mended\n")];
    // Each start of a text without times may be the next log's, which says the same.
    assert_eq!(saved_or(Replace, &versions).await, [50 + 30 + 50, 50]);
    assert_eq!(saved_or(Merge, &versions).await[1], 51);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_that_is_first_seen_cut_short_ends_complete() {
    let site = Site::new().await;
    for text in [rows(0..50), rows(0..20)] {
        fs::write(site.path("report"), text).unwrap();
        site.cluster.settle().await;
    }
    assert_eq!(totals(&site.cluster).await.records, 50);
    fs::write(site.path("report"), rows(0..30) + &dated(30, "mended") + &rows(31..50)).unwrap();
    let totals = totals(&site.cluster).await;
    assert_eq!((totals.records, totals.files_failed, totals.files_gone), (51, 0, 1));
    let texts = [rows(0..50), rows(0..20), rows(0..30) + &dated(30, "mended") + &rows(31..50)];
    assert_eq!(after_texts_or(Replace, &texts).await, [(51, 0, 50), (50, 0, 50)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_saved_lines_that_an_unsorted_export_lost_stay_when_it_slides_on() {
    let unsorted = Vec::from_iter((0..20).map(|n| (n * 7 + 3) % 20));
    let slid = unsorted[..15].iter().copied().filter(|it| *it > 1).chain(20..25);
    let versions = [rows(unsorted.clone()), rows(unsorted[..15].to_vec()), rows(slid)];
    assert_eq!(saved_after("latest", &versions.each_ref().map(String::as_bytes)).await, 25);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sliding_export_pages_a_newer_rule_for_late_lines_and_not_for_old_ones() {
    let lacking = rows(0..10) + &rows(10..20).replace("evil", "fine");
    for copy in [CopyPolicy::Always, CopyPolicy::Auto] {
        assert_eq!(pages_of_a_newer_rule(copy, rows(0..20), rows(10..22)).await, 2);
        assert_eq!(pages_of_a_newer_rule(copy, lacking.clone(), rows(10..22)).await, 12);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_line_in_a_regenerated_export_pages_for_a_newer_rule() {
    let pages = |copy, text| pages_of_a_newer_rule(copy, rows(0..20), text);
    let late = dated(5, "evil and late") + &rows(0..20);
    assert_eq!(pages(CopyPolicy::Always, rows(20..22) + &rows(0..20)).await, 2);
    assert_eq!(pages(CopyPolicy::Always, late.clone()).await, 1);
    assert_eq!(pages(CopyPolicy::Auto, late).await, 1);
}

/// The live alerts of a rule that is saved between two versions of an export.
async fn pages_of_a_newer_rule(copy: CopyPolicy, first: String, text: String) -> usize {
    let cluster = Cluster::of(1).await;
    cluster.node().indexer.add_source("logs", LOGS, set_to(Keep, copy)).await.unwrap();
    cluster.put("latest", first).await;
    cluster.settle().await;
    cluster.add_rule("evil").await;
    cluster.put("latest", text).await;
    cluster.settle().await;
    cluster.alerts().await.into_iter().filter(|(.., is_historical)| !is_historical).count()
}

/// The records, failed files and alerts of a directory once each step's files have been written.
async fn after_steps(copy: CopyPolicy, steps: &[&[(&str, String)]]) -> (u64, u64, usize) {
    after_steps_under(set_to(Keep, copy), steps).await
}

/// Likewise for one local file, by default and under the other setting.
async fn after_texts_or(other: Overwrites, texts: &[String]) -> Vec<(u64, u64, usize)> {
    let steps = Vec::from_iter(texts.iter().map(|text| [("a.log", text.clone())]));
    let steps = Vec::from_iter(steps.iter().map(|it| &it[..]));
    join_all([Keep, other].map(|it| after_steps_under(set_to(it, CopyPolicy::Auto), &steps))).await
}

async fn saved_locally_or(other: Overwrites, texts: &[String]) -> Vec<u64> {
    after_texts_or(other, texts).await.into_iter().map(|(records, ..)| records).collect()
}

async fn after_steps_under(settings: SourceSettings, steps: &[&[(&str, String)]]) -> (u64, u64, usize) {
    let site = Site::without_source(|_| {}).await;
    site.add_source(settings).await;
    for step in steps {
        step.iter().for_each(|(name, text)| land(&site.path(name), text.clone()));
        site.cluster.settle().await;
    }
    let totals = totals(&site.cluster).await;
    (totals.records, totals.files_failed, site.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_slides_on_after_its_source_was_set_otherwise() {
    for (copy, records) in [(CopyPolicy::Always, 30), (CopyPolicy::Auto, 20)] {
        let (cluster, mut settings) = (Cluster::of(1).await, SourceSettings::default());
        settings.read.copy = copy;
        cluster.node().indexer.add_source("logs", LOGS, settings.clone()).await.unwrap();
        cluster.put("latest", rows(0..20)).await;
        cluster.settle().await;
        settings.exclude.push("other/**".into());
        cluster.node().indexer.update_source("logs", settings).await.unwrap();
        cluster.put("latest", rows(10..30)).await;
        eventually(async || cluster.ledger().await.len() == 2).await;
        assert_eq!(totals(&cluster).await.records, records);
    }
}

/// On one thread, so that the node does not act between the steps of a rotation. `half_rotated.rs` lets it.
#[tokio::test]
async fn a_rest_goes_when_its_lines_turn_up_under_a_rotated_name() {
    let log = |text| [("a.log", text)];
    for copy in [CopyPolicy::Always, CopyPolicy::Auto] {
        let rotated = [("a.log.1", rows(0..45)), ("a.log", rows(50..55))];
        let steps: [&[_]; 3] = [&log(rows(0..40)), &log(rows(0..20)), &rotated];
        assert_eq!(after_steps(copy, &steps).await, (50, 0, 50), "{copy:?}");
    }
    let steps: [&[_]; 3] = [&log(rows(0..40)), &log(rows(30..40)), &[("a.log.1", rows(0..30))]];
    assert_eq!(after_steps(CopyPolicy::Always, &steps).await, (40, 0, 40));
}

/// The records and alerts of a log of minutes 0 to 40, once `change` has been made while no node was indexing.
async fn after_unseen(change: impl FnOnce(&Site)) -> (u64, usize) {
    after_unseen_under(Keep, change).await
}

async fn after_unseen_under(overwrites: Overwrites, change: impl FnOnce(&Site)) -> (u64, usize) {
    let mut site = Site::set_to(overwrites).await;
    land(&site.path("a.log"), rows(0..40));
    site.cluster.settle().await;
    site.cluster.kill(0);
    change(&site);
    site.cluster.add_node(|_| {}).await;
    (totals(&site.cluster).await.records, site.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_whose_start_is_moved_to_a_rotated_name_shows_and_alerts_each_line_once() {
    let in_place = |site: &Site| {
        land(&site.path("a.log.1"), rows(0..25));
        fs::write(site.path("a.log"), rows(25..45)).unwrap();
    };
    let by_renaming = |site: &Site| {
        land(&site.path("a.log.1.gz"), gzip(&rows(0..25)));
        land(&site.path("a.log"), rows(25..45));
    };
    assert_eq!(tokio::join!(after_unseen(in_place), after_unseen(by_renaming)), ((45, 45), (45, 45)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shorter_file_without_times_stays_beside_one_whose_start_it_is_not_or_replaces_it() {
    let text = |word: &str, lines: u32| String::from_iter((0..lines).map(|n| format!("{word} {n}\n")));
    let (old, new) = ("title\n".to_owned() + &text("old", 99), "title\n".to_owned() + &text("new", 50));
    assert_eq!(saved_or(Replace, &[old, new]).await, [151, 51]);
    let mended = text("line", 100).replace("line 70\n", "mended\n");
    let versions = [text("line", 100), text("line", 50), mended];
    // The last starts with the second, and so goes on with it.
    assert_eq!(saved_or(Replace, &versions).await, [200, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_are_edited_or_removed_stay_unless_they_are_replaced() {
    let redacted = rows((0..39).filter(|it| *it != 20)) + &dated(39, "redacted");
    assert_eq!(saved_or(Replace, &[rows(0..40), redacted]).await, [41, 39]);
    let misdated = rows(0..20) + "2020-03-01T10:20:00Z evil\n" + &rows(21..40);
    assert_eq!(saved_or(Replace, &[misdated, rows(0..50)]).await, [51, 50]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_cut_back_and_goes_on_keeps_its_saved_end() {
    let versions = [rows(0..40), rows(0..25), rows((0..25).chain(42..59))];
    assert_eq!(saved_after("a", &versions.each_ref().map(String::as_bytes)).await, 57);
}

/// The records of a local log that has had these texts, under `--copy always`.
async fn saved_locally(texts: &[String]) -> u64 {
    let steps = Vec::from_iter(texts.iter().map(|text| [("a.log", text.clone())]));
    after_steps(CopyPolicy::Always, &Vec::from_iter(steps.iter().map(|it| &it[..]))).await.0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_cut_back_and_goes_on_in_its_last_instant_keeps_its_saved_end() {
    let regrown = rows(0..25) + &dated(39, "next") + &rows(40..50);
    assert_eq!(saved_locally(&[rows(0..40), rows(0..25), regrown]).await, 51);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_keeps_the_lines_that_it_gained_after_a_cut() {
    let versions = [rows(0..40), rows(0..25), rows((0..25).chain(42..47)), rows(0..40)];
    assert_eq!(saved_locally(&versions).await, 45);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_keeps_the_one_line_that_it_gained_after_a_cut() {
    let versions = [rows(0..40), rows(0..25), rows((0..25).chain([42])), rows(0..40)];
    assert_eq!(saved_locally(&versions).await, 41);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_that_goes_on_keeps_the_lines_that_it_gained_after_a_cut() {
    for gained in [42..43, 42..47] {
        let regrown = rows((0..25).chain(gained.clone()));
        let (restored, grown) = (rows(0..40), rows((0..40).chain(50..55)));
        let seen_restored = [rows(0..40), regrown.clone(), restored, grown.clone()];
        assert_eq!(saved_locally(&seen_restored).await, 45 + gained.len() as u64);
        assert_eq!(saved_locally(&[rows(0..40), regrown, grown]).await, 45 + gained.len() as u64);
    }
}

/// Five lines an instant.
fn busy(lines: impl IntoIterator<Item = u32>, word: &str) -> String {
    lines.into_iter().map(|n| dated(n / 5, &format!("{word} {n}"))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_log_that_is_cut_back_and_goes_on_keeps_its_saved_end() {
    for kept in [60, 93, 100, 104] {
        let regrown = busy((0..kept).chain(106..120), "line");
        assert_eq!(saved_locally(&[busy(0..106, "line"), regrown]).await, 120, "{kept} lines are kept");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_log_keeps_its_saved_lines_though_new_ones_of_its_last_instant_make_up_for_them() {
    let (regrown, slid) = (Vec::from_iter((0..102).chain(106..120)), |by| Vec::from_iter(by..120));
    // Lines of the last instant alone may be new events.
    let last_instant = [busy(113..118, "line"), busy(slid(115), "line")];
    assert_eq!(saved_locally_or(Merge, &last_instant).await, [10, 7]);
    for (old, new) in [(0..106, regrown), (0..106, slid(2)), (0..109, slid(1)), (90..107, slid(93))] {
        let saved = 120 - u64::from(old.start);
        assert_eq!(saved_locally(&[busy(old.clone(), "line"), busy(new, "line")]).await, saved, "{old:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_first_line_of_a_busy_log_that_has_grown_stays_unless_it_is_replaced() {
    let mended = busy([0], "mended") + &busy(1..120, "line");
    assert_eq!(saved_locally_or(Replace, &[busy(0..106, "line"), mended]).await, [121, 120]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_are_edited_and_keep_their_times_stay_unless_they_are_replaced() {
    let end_edited = busy(0..60, "line") + &busy((60..106).filter(|it| *it != 82), "mended");
    assert_eq!(saved_locally_or(Replace, &[busy(0..106, "line"), end_edited]).await, [106 + 45, 105]);
    let all_edited = rows((1..59).filter(|it| it % 4 != 0)).replace("evil", "mended");
    assert_eq!(saved_locally_or(Replace, &[rows(0..60), all_edited]).await, [60 + 44, 44]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_misdated_last_line_stays_unless_it_is_replaced() {
    assert_eq!(saved_locally_or(Replace, &[rows((0..39).chain([55])), rows(0..40)]).await, [41, 40]);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_misdated_last_lines_stay_unless_they_are_replaced() {
    assert_eq!(saved_locally_or(Replace, &[rows((0..38).chain([55, 56])), rows(0..40)]).await, [42, 40]);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_lines_of_a_last_instant_are_new_events_unless_they_are_merged() {
    let last = dated(20, "evil a") + &dated(20, "evil b");
    // The next log of a writer that says both again in that instant has the same text.
    let texts = [rows(0..20) + &last, last.clone() + &rows(21..40)];
    assert_eq!(after_texts_or(Merge, &texts).await, [(43, 0, 43), (41, 0, 41)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_with_scattered_times_stays_beside_its_log_or_replaces_it() {
    let log = |days: [u32; 6], word: &str| {
        String::from_iter(days.map(|day| format!("2026-03-0{day}T10:00:00Z {word}\n")))
    };
    let (old, new) = (log([5, 3, 3, 1, 1, 2], "old"), log([8, 7, 7, 6, 5, 4], "new"));
    assert_eq!(saved_or(Replace, &[old, new]).await, [12, 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_slides_or_is_trimmed_within_one_instant_keeps_its_saved_lines() {
    let log = |lines: std::ops::Range<u32>| String::from_iter(lines.map(|n| dated(1, &format!("line {n}"))));
    for (new, records) in [(20..120, [200, 120]), (20..100, [180, 100])] {
        assert_eq!(saved_or(Merge, &[log(0..100), log(new)]).await, records);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_trimmed_by_one_line_or_inside_a_line_of_its_first_instant_keeps_its_saved_lines() {
    let old = busy(0..100, "line");
    for (new, records) in [(busy(1..100, "line"), 100), (busy([2], "ne") + &busy(3..100, "line"), 101)] {
        assert_eq!(saved_records("a", old.as_bytes(), new.as_bytes()).await, records);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_repeated_last_line_is_another_event_unless_it_is_merged() {
    // An export that repeats its last line, or a next log whose first event is equal to that.
    assert_eq!(after_texts_or(Merge, &[rows(0..21), rows(20..40)]).await, [(41, 0, 41), (40, 0, 40)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_start_of_a_trimmed_log_that_is_archived_afterwards_is_shown_once() {
    let steps: [&[_]; 3] =
        [&[("a.log", rows(0..40))], &[("a.log", rows(30..40))], &[("a.log.1", rows(0..30))]];
    assert_eq!(after_steps(CopyPolicy::Auto, &steps).await, (40, 0, 40));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_seen_rewrite_leaves_no_gap_across_an_upgrade() {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, true, 1 << 20).await;
    cluster.add_source().await;
    cluster.put("a", rows(0..40)).await;
    cluster.settle().await;
    cluster.kill(0);
    cluster.add_node(|_| {}).await;
    for text in [rows(0..20), rows(0..50)] {
        cluster.put("a", text).await;
        cluster.settle().await;
    }
    assert_eq!(totals(&cluster).await.files_failed, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_lines_all_over_the_period_of_a_log_do_not_replace_it() {
    let late = (1..59).filter(|it| it % 4 != 0).map(|it| format!("2026-03-01T10:{it:02}:30Z late\n"));
    let late = String::from_iter(late);
    assert_eq!(saved_records("a", rows(0..60).as_bytes(), late.as_bytes()).await, 60 + 44);
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrored_generations_that_are_seen_half_copied_are_shown_once() {
    let mut steps = Vec::new();
    for newest in 0..4 {
        for (age, name) in (0..=newest).zip(["a.log", "a.log.1", "a.log.2", "a.log.3"]) {
            let start = 14 * (newest - age);
            steps.extend([7, 14].map(|lines| [(name, rows(start..start + lines))]));
        }
    }
    let steps = Vec::from_iter(steps.iter().map(|it| &it[..]));
    assert_eq!(after_steps(CopyPolicy::Always, &steps).await, (56, 0, 56));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slide_after_a_new_zone_shows_the_shared_lines_once() {
    let (cluster, mut settings) = (Cluster::of(1).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    cluster.node().indexer.add_source("logs", LOGS, settings.clone()).await.unwrap();
    cluster.put("a", rows(0..30).replace('Z', "")).await;
    cluster.settle().await;
    settings.read.timezone = Some("Europe/Berlin".into());
    cluster.node().indexer.update_source("logs", settings).await.unwrap();
    cluster.put("a", rows(21..51).replace('Z', "")).await;
    assert_eq!(totals(&cluster).await.records, 51);
}

/// The records of a bucket once `a.log` has had minutes 0 to 50, and these have been uploaded.
async fn after_archiving(uploads: [(&str, String); 2]) -> u64 {
    let (cluster, mut settings) = (Cluster::of(1).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    for (key, text) in [("a.log", rows(0..50))].into_iter().chain(uploads) {
        cluster.put(key, text).await;
        cluster.settle().await;
    }
    totals(&cluster).await.records
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archived_start_of_an_object_is_shown_once() {
    let (start, end) = (("a.log.1", rows(0..30)), ("a.log", rows(30..50)));
    assert_eq!(
        (after_archiving([start.clone(), end.clone()]).await, after_archiving([end, start]).await),
        (50, 50)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_first_line_and_a_removed_one_stay_unless_they_are_replaced() {
    let redacted = dated(0, "redacted") + &rows((1..40).filter(|it| *it != 20));
    assert_eq!(saved_or(Replace, &[rows(0..40), redacted]).await, [41, 39]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rest_goes_with_its_log_to_another_source() {
    let (cluster, mut settings) = (Cluster::of(1).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    let indexer = &cluster.node().indexer;
    indexer.add_source("logs", LOGS, settings.clone()).await.unwrap();
    for text in [rows(0..40), rows(0..20)] {
        cluster.put("web/a.log", text).await;
        cluster.settle().await;
    }
    let outer = SourceSettings { exclude: vec!["web/**".into()], ..settings.clone() };
    indexer.update_source("logs", outer).await.unwrap();
    indexer.add_source("web", &format!("{LOGS}/web"), settings).await.unwrap();
    cluster.settle().await;
    cluster.put("web/a.log", rows(0..50)).await;
    cluster.settle().await;
    assert_eq!(totals(&cluster).await.records, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_restored_after_rotations_shows_each_line_once() {
    let (site, mut settings) = (Site::without_source(|_| {}).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    site.add_source(settings).await;
    let (log, rotated) = (site.path("a.log"), site.path("a.log.1"));
    let write = async |text: String| {
        fs::write(&log, text).unwrap();
        site.cluster.settle().await;
    };
    write(rows(0..12)).await;
    fs::write(&rotated, rows(0..10)).unwrap();
    write(rows(12..24)).await;
    write(rows(21..33)).await;
    fs::rename(&rotated, &log).unwrap();
    site.cluster.settle().await;
    write(rows((3..10).chain(33..36))).await;
    fs::write(&log, rows((21..33).chain(36..38))).unwrap();
    fs::rename(&log, &rotated).unwrap();
    write(rows(38..50)).await;
    write(rows(0..12)).await;
    assert_eq!(totals(&site.cluster).await.records, 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_redacted_beside_a_shorter_generation_shows_and_alerts_each_line_once() {
    let table = |minutes: &[u32]| "time,msg\n".to_owned() + &rows(minutes.to_vec()).replace(' ', ",");
    let [earlier, whole] = [0..10, 10..30].map(|minutes| table(&Vec::from_iter(minutes)));
    let removed = table(&Vec::from_iter((10..30).filter(|it| *it != 20)));
    let last_edited = table(&Vec::from_iter(10..29)) + &dated(29, "redacted").replace(' ', ",");
    for (redacted, records) in [(removed, [30, 29]), (last_edited, [31, 30])] {
        let steps = [[("a.csv", whole.clone())], [("a.csv.1", earlier.clone())], [("a.csv", redacted)]];
        for (overwrites, records) in [Keep, Replace].into_iter().zip(records) {
            let (settings, steps) =
                (set_to(overwrites, CopyPolicy::Always), steps.each_ref().map(|it| &it[..]));
            assert_eq!(after_steps_under(settings, &steps).await, (records, 0, 30));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn as_many_late_lines_as_a_log_had_leave_its_own() {
    let late = String::from_iter((0..60).map(|it| format!("2026-03-01T10:{it:02}:30Z late\n")));
    assert_eq!(saved_records("a", rows(0..60).as_bytes(), late.as_bytes()).await, 120);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_line_that_is_cut_off_stays_beside_another_of_its_time() {
    assert_eq!(saved_locally(&[rows(0..40), rows(0..39) + &dated(39, "next") + &rows(40..50)]).await, 51);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_redacted_first_line_of_a_local_log_leaves_no_gap() {
    let redacted = dated(0, "redacted") + &rows((1..40).filter(|it| *it != 20));
    assert_eq!(after_texts_or(Replace, &[rows(0..40), redacted]).await, [(41, 0, 40), (39, 0, 40)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_restored_beside_its_rotated_generation_is_a_copy_of_that() {
    let steps: [&[_]; 2] = [&[("a.log.1", rows(0..20)), ("a.log", rows(20..40))], &[("a.log", rows(0..20))]];
    assert_eq!(after_steps(CopyPolicy::Always, &steps).await, (40, 0, 40));
}

/// The records and failed files of an object whose first text an earlier release has indexed.
async fn after_upgrade(copy: CopyPolicy, first: String, later: &[String]) -> (u64, u64) {
    after_upgrade_under(set_to(Keep, copy), first, later).await
}

async fn after_upgrade_under(settings: SourceSettings, first: String, later: &[String]) -> (u64, u64) {
    let mut cluster = Cluster::of(0).await;
    add_node(&mut cluster, true, 1 << 20).await;
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    cluster.put("a", first).await;
    cluster.settle().await;
    cluster.kill(0);
    cluster.add_node(|_| {}).await;
    for text in later {
        cluster.put("a", text.clone()).await;
        cluster.settle().await;
    }
    let totals = totals(&cluster).await;
    (totals.records, totals.files_failed)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_saved_start_of_an_export_that_slid_across_an_upgrade_stays_when_it_grows() {
    let later = [busy(2..40, "line"), busy(2..44, "line")];
    assert_eq!(after_upgrade(CopyPolicy::Always, busy(0..36, "line"), &later).await, (44, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_slide_without_a_copy_leaves_a_gap_across_an_upgrade() {
    assert_eq!(after_upgrade(CopyPolicy::Auto, busy(0..36, "line"), &[busy(2..40, "line")]).await, (38, 1));
}

/// The records, failed files and alerts of an uploaded log whose next generation starts with lines equal to its last.
async fn after_equal_lines_around_a_rotation() -> (u64, u64, usize) {
    let (cluster, old) = (Cluster::of(1).await, rows((0..20).chain([30, 30, 31, 31])));
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    for (key, text) in [("a.log", old.clone()), ("a.log", rows([30, 31, 31, 32, 40])), ("a.log.1", old)] {
        cluster.put(key, text).await;
        cluster.settle().await;
    }
    let totals = totals(&cluster).await;
    (totals.records, totals.files_failed, cluster.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_an_overwritten_object_ends_when_its_whole_text_comes_under_a_rotated_name() {
    let (records, failed, _) = after_equal_lines_around_a_rotation().await;
    assert_eq!((records, failed), (29, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_around_an_uploaded_rotation_all_alert() {
    assert_eq!(after_equal_lines_around_a_rotation().await, (29, 0, 29));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_rewritten_and_rotated_unseen_shows_each_line_once() {
    let slid_and_rotated = |site: &Site| {
        land(&site.path("a.log.1"), rows(10..50));
        land(&site.path("a.log"), rows(50..55));
    };
    assert_eq!(after_unseen(slid_and_rotated).await, (55, 55));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_that_is_seen_half_written_across_an_upgrade_doubles_no_line() {
    let later = [rows(0..20), rows(0..30) + &dated(30, "mended") + &rows(31..40)];
    for (overwrites, records) in [(Keep, 41), (Replace, 40)] {
        let settings = set_to(overwrites, CopyPolicy::Always);
        assert_eq!(after_upgrade_under(settings, rows(0..40), &later).await, (records, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_goes_on_past_an_earlier_one_of_its_first_instant_leaves_it() {
    let next = busy(0..14, "next") + &busy(110..114, "next");
    assert_eq!(saved_locally(&[busy(0..100, "line"), rows(50..55), next]).await, 123);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_restored_to_a_middle_part_keeps_its_saved_ends() {
    assert_eq!(saved_locally(&[rows(10..40), rows((0..30).chain(45..50)), rows(10..40)]).await, 45);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_trimmed_at_both_ends_keeps_them() {
    assert_eq!(saved_locally(&[busy(50..88, "line"), busy(53..86, "line")]).await, 38);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_truncated_log_that_says_its_last_lines_again_keeps_its_saved_end_and_alerts_anew() {
    let (mut site, mut settings) = (Site::without_source(|_| {}).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    site.add_source(settings).await;
    let (log, end) = (site.path("a.log"), dated(40, "evil a") + &dated(40, "evil b"));
    land(&log, rows(0..40) + &end);
    site.cluster.settle().await;
    site.cluster.kill(0);
    land(&site.path("a.log.1"), rows(0..40));
    fs::write(&log, end + &rows(41..50)).unwrap();
    site.cluster.add_node(|_| {}).await;
    assert_eq!((totals(&site.cluster).await.records, site.alerts().await.len()), (53, 53));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotated_file_does_not_wait_for_a_log_that_has_become_a_link() {
    let linked = |site: &Site| {
        land(&site.path("a.log.1"), rows(0..25));
        land(&site.path("live"), rows(25..40));
        fs::remove_file(site.path("a.log")).unwrap();
        std::os::unix::fs::symlink("live", site.path("a.log")).unwrap();
    };
    assert!(after_unseen(linked).await.0 >= 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_line_that_was_trimmed_stays_when_its_log_grows_or_is_out_of_order() {
    let grown = [busy(0..199, "line"), busy(1..199, "line"), busy(1..210, "line")];
    assert_eq!(saved_locally(&grown).await, 210);
    let log = |seconds: &[u32]| {
        let start = seconds.iter().map(|it| format!("2026-03-01T10:00:{it:02}Z late\n"));
        String::from_iter(start) + &rows(1..40)
    };
    assert_eq!(saved_locally(&[log(&[2, 1, 3]), log(&[1, 3])]).await, 42);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_are_redacted_at_an_end_stay_unless_they_are_replaced() {
    let end_edited = rows((0..38).filter(|it| *it != 20)) + &rows(38..40).replace("evil", "mended");
    assert_eq!(saved_locally_or(Replace, &[rows(0..40), end_edited]).await, [42, 39]);
    let first_edited = busy([0], "mended") + &busy(1..109, "line");
    assert_eq!(saved_locally_or(Replace, &[busy(0..106, "line"), first_edited]).await, [110, 109]);
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_rows_of_a_busy_export_stay_unless_they_are_replaced() {
    let row = |n: u32| format!("2026-03-01T10:{:02}:{:02}Z row {n}\n", n / 180, n / 3 % 60);
    let kept = Vec::from_iter((0..405).filter(|n| *n >= 400 || (n % 4 != 1 && *n < 398)));
    let versions = [(0..400).map(row).collect(), kept.iter().copied().map(row).collect()];
    assert_eq!(saved_locally_or(Replace, &versions).await, [405, kept.len() as u64]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_redacted_end_of_a_busy_log_stays_unless_it_is_replaced() {
    let redacted = busy(0..104, "line") + &busy(104..106, "mended") + &busy(106..120, "line");
    assert_eq!(saved_locally_or(Replace, &[busy(0..106, "line"), redacted]).await, [122, 120]);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_lines_after_a_cut_leave_the_saved_end() {
    let regrown = busy(0..85, "line") + &busy([90, 95, 100], "next");
    assert_eq!(saved_locally(&[busy(0..100, "line"), regrown]).await, 103);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_replaced_beside_a_shorter_copy_doubles_at_most_its_last_instant() {
    let replaced_by = |overwrites, text: String| {
        after_unseen_under(overwrites, |site| {
            land(&site.path("a.log.1"), rows(0..39));
            land(&site.path("a.log"), text);
        })
    };
    assert_eq!(replaced_by(Keep, rows(40..45)).await, (45, 45));
    // The line of its last instant was kept, or else has been written again.
    assert_eq!(replaced_by(Keep, rows(39..45)).await, (46, 46));
    assert_eq!(replaced_by(Merge, rows(39..45)).await, (45, 45));
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_are_appended_to_an_archive_and_then_trimmed_stay_in_both_unless_they_are_replaced() {
    let steps = [
        [("a.log", rows(0..40))],
        [("a.log", rows(10..40))],
        [("a.log.1", rows(0..10))],
        [("a.log.1", rows(0..20))],
        [("a.log", rows(20..40))],
    ];
    // Two files hold ten lines at once and neither starts the other, as when a writer repeats them after a rotation.
    let steps = steps.each_ref().map(|it| &it[..]);
    assert_eq!(after_steps(CopyPolicy::Always, &steps).await.0, 50);
    assert_eq!(after_steps_under(set_to(Replace, CopyPolicy::Always), &steps).await.0, 40);
}

/// Each line is given by its number and its minute.
fn numbered(lines: &[(u32, u32)]) -> String {
    lines.iter().map(|(number, minute)| dated(*minute, &format!("line {number}"))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_leaves_the_saved_end_that_its_log_had_lost_before() {
    let versions = [busy(0..204, "line"), busy((0..152).chain(204..210), "line")];
    let corrected = busy((0..152).chain(204..210), "mended");
    assert_eq!(saved_locally_or(Replace, &[&versions[..], &[corrected]].concat()).await, [210 + 158, 158]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_out_of_order_keeps_its_saved_start_when_it_slides() {
    let middle = rows(4..40) + &numbered(&[(40, 42), (41, 41)]);
    let slid = numbered(&[(1, 0), (2, 2)]) + &middle + &numbered(&[(42, 40)]);
    assert_eq!(saved_locally(&[numbered(&[(0, 1), (1, 0), (2, 2)]) + &middle, slid]).await, 42);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_out_of_order_keeps_its_saved_end_when_it_is_cut_back_and_goes_on() {
    let kept = rows(0..20) + &numbered(&[(0, 21)]);
    let old = kept.clone() + &numbered(&[(1, 20), (2, 21), (3, 20), (4, 21)]);
    assert_eq!(saved_locally(&[old, kept + &rows(22..24)]).await, 27);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_slides_to_a_last_line_like_its_old_one_keeps_its_saved_start() {
    let again = dated(6, "again");
    let slid = busy(28..31, "line") + &again + &busy(31..35, "line") + &again;
    assert_eq!(saved_locally(&[busy(25..31, "line") + &again, slid]).await, 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_cut_to_two_lines_with_its_old_last_times_keeps_its_saved_end() {
    let cut = rows(0..36) + &numbered(&[(0, 36), (1, 37)]);
    assert_eq!(saved_locally(&[cut.clone() + &numbered(&[(2, 36), (3, 37)]), cut]).await, 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrected_array_that_is_first_seen_up_to_its_last_instant_doubles_at_most_that() {
    let array = |count, edited| {
        let entry = |n: u32| {
            let word = if n == edited { "mended" } else { "line" };
            format!(r#"{{"ts":"2026-03-01T10:{:02}:00Z","msg":"{word} {n}"}}"#, n / 5)
        };
        format!("[{}]\n", Vec::from_iter((0..count).map(entry)).join(",\n")).into_bytes()
    };
    let versions = [&array(20, 20)[..], &array(17, 16), &array(20, 16)];
    assert_eq!(saved_under(Replace, "a.json", &versions).await, 20);
    // The three that come back are of the last instant, and so may be new.
    assert_eq!(saved_after("a.json", &versions).await, 24);
    assert_eq!(saved_under(Merge, "a.json", &versions).await, 21);
}

#[tokio::test(flavor = "multi_thread")]
async fn as_many_lines_after_a_cut_leave_the_saved_end() {
    let kept = rows(0..20) + &numbered(&[(0, 20)]);
    let old = kept.clone() + &numbered(&[(1, 20), (2, 21)]);
    assert_eq!(saved_locally(&[old, kept + &numbered(&[(3, 21), (4, 21)])]).await, 25);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_seen_correction_leaves_an_end_that_was_cut_before() {
    let mut corrected = Vec::from_iter((0..26).chain(31..39).map(|n| busy([n], "line")));
    let regrown = corrected.concat();
    for n in [10, 12, 14] {
        corrected[n as usize] = busy([n], "mendedline");
    }
    let [whole, cut] = [31, 26].map(|count| busy(0..count, "line"));
    assert_eq!(
        saved_locally(&[whole, cut, regrown, corrected[..20].concat(), corrected.concat()]).await,
        39 + 3
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_slid_across_an_upgrade_and_is_restored_whole_shows_each_line_once() {
    let later = [10..50, 20..60, 0..65].map(|lines| busy(lines, "line"));
    assert_eq!(after_upgrade(CopyPolicy::Always, busy(0..40, "line"), &later).await, (65, 0));
}

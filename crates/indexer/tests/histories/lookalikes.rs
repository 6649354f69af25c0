//! Pairs of histories that leave the same files at every look, and need different answers.
//!
//! A step is a file's name and its lines. The name starts with `>` if it is written in place, and with `?` if that version is
//! replaced before anything looks.
//!
//! | Line | Is |
//! |---|---|
//! | `31` | the event numbered 1 of second 3 |
//! | `u1` | an event with no time |
//! | `31'` | another event, with the text of `31` |
//! | `31~` | only the start of that text, with no line end |
//! | `31!` | no event: a mistake that is corrected, or a piece of a line |
//! | `hole!` | a page of zeros |

use std::collections::BTreeSet;

use spoor_loggen::{Pages, write_parquet};

use crate::scene::{Scene, at};

type History = &'static [&'static str];

fn text_of(line: &str) -> String {
    let name = line.trim_end_matches(['\'', '~', '!']);
    match name.parse::<u64>() {
        Ok(number) if line.contains('~') => format!("{} evil", at(number / 10)),
        Ok(number) => format!("{} evil n{number}\n", at(number / 10)),
        Err(_) if name == "hole" => "\0".repeat(4 << 10),
        Err(_) => format!("evil {name}\n"),
    }
}

/// A line of Parquet is a row.
fn text_in(key: &str, line: &str) -> String {
    match text_of(line).trim_end().split_once(' ').filter(|_| key.ends_with(".parquet")) {
        Some((time, text)) => format!("{{\"text\":\"{text}\",\"time\":\"{time}\"}}\n"),
        None => text_of(line),
    }
}

fn steps_of(history: History) -> impl Iterator<Item = (&'static str, &'static str)> {
    history.iter().filter(|step| !step.starts_with('?')).map(|step| step.split_once(' ').unwrap())
}

/// All that Spoor can see.
fn files_of(history: History) -> Vec<(&'static str, String)> {
    steps_of(history)
        .map(|(key, lines)| (key, lines.split(' ').map(|it| text_in(key, it)).collect()))
        .collect()
}

/// The right answer.
fn events_of(history: History) -> String {
    let lines =
        steps_of(history).flat_map(|(key, lines)| lines.split(' ').map(move |it| (text_in(key, it), it)));
    let events = BTreeSet::from_iter(lines.filter(|(_, line)| !line.ends_with('!')));
    events.into_iter().map(|(text, _)| format!("{}\n", text.trim_end())).collect()
}

async fn assert_taken_for(mut scene: Scene, chosen: History, other: History) {
    assert_eq!(files_of(chosen), files_of(other));
    assert_ne!(events_of(chosen), events_of(other));
    for (key, text) in files_of(chosen) {
        if let Some(key) = key.strip_prefix('>') {
            scene.write_at(key, 0, text).await;
        } else if key.ends_with(".parquet") {
            let mut file = Vec::new();
            write_parquet(text.as_bytes(), Pages::Snappy, &mut file).unwrap();
            scene.put(key, file).await;
        } else {
            scene.put(key, text).await;
        }
        scene.rest().await;
    }
    scene.assert_once(&events_of(chosen)).await;
}

/// The answer has every event of both.
async fn assert_nothing_is_lost(scene: Scene, chosen: History, other: History) {
    let (all, fewer) = (events_of(chosen), events_of(other));
    let count = |text: &str, line| text.lines().filter(|it| *it == line).count();
    assert!(fewer.lines().all(|line| count(&fewer, line) <= count(&all, line)));
    assert_taken_for(scene, chosen, other).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_is_taken_for_a_log_that_lost_a_line_and_went_on() {
    let went_on = &["app.log 10 20 30", "app.log 10 20 31"];
    let corrected = &["app.log 10 20 30!", "app.log 10 20 31"];
    assert_nothing_is_lost(Scene::directory().await, went_on, corrected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lasting_copy_under_an_unrelated_name_is_taken_for_another_hosts_log() {
    let two_hosts = &["web.log 10 20", "db.log 10' 20'"];
    let copied = &["web.log 10 20", "db.log 10 20"];
    assert_nothing_is_lost(Scene::directory().await, two_hosts, copied).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overwrite_that_stalls_is_taken_for_a_ring() {
    let ring = &["app.log 10 20 30 40 50", ">app.log 50' 60 30 40 50"];
    let stalled = &["app.log 10 20 30 40 50", ">app.log 50 60 30 40 50"];
    assert_nothing_is_lost(Scene::directory().await, ring, stalled).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_with_fewer_than_two_times_is_taken_for_a_next_log() {
    let pairs: [[History; 2]; 3] = [
        [&["app.log 10 11", "app.log 11' 12"], &["app.log 10 11", "app.log 11 12"]],
        [&["app.log u1 u2", "app.log u2' u3"], &["app.log u1 u2", "app.log u2 u3"]],
        [&["app.log u1 u2", "app.log.1 u1' u2'"], &["app.log u1 u2", "app.log.1 u1 u2"]],
    ];
    for [next, rewritten] in pairs {
        assert_nothing_is_lost(Scene::directory().await, next, rewritten).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_transfer_that_starts_like_no_other_file_is_taken_for_a_log() {
    let log = &["export 10 20 30", "app.Xk3f 20' 30' 40"];
    let transfer = &["export 10 20 30", "app.Xk3f 20 30 40"];
    assert_nothing_is_lost(Scene::directory().await, log, transfer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_pause_inside_a_record_is_taken_for_a_last_line_without_an_end() {
    assert_nothing_is_lost(Scene::directory().await, &["app.log 10 20~"], &["app.log 10 20~!"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_stalls_with_a_hole_is_taken_for_the_log_of_a_crashed_host() {
    let crashed = &["app.log 10 20~ hole! 80 90"];
    let stalled = &["app.log 10 20~! hole! 80 90"];
    assert_nothing_is_lost(Scene::directory().await, crashed, stalled).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_first_seen_beside_its_edited_log_is_taken_for_another_log() {
    let two_logs = &["app.log 10 30 40", "app.log.bak 10' 20 30' 40'"];
    let edited = &["app.log 10 30 40", "app.log.bak 10 20 30 40"];
    for scene in [Scene::directory().await, Scene::bucket(true).await] {
        assert_nothing_is_lost(scene, two_logs, edited).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_just_before_the_last_instant_is_taken_for_a_log_that_was_cut_back() {
    let cut_back = &["app.log 10 20 30 40", "app.log 10 20 40' 50"];
    let edited = &["app.log 10 20 30 40", "app.log 10 20 40 50"];
    assert_nothing_is_lost(Scene::bucket(true).await, cut_back, edited).await;
    let cut_back = &["app.log 10 20 30 40", ">app.log 10 20 40' 50"];
    let edited = &["app.log 10 20 30 40", ">app.log 10 20 40 50"];
    assert_nothing_is_lost(Scene::directory().await, cut_back, edited).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_slides_unread_to_its_last_instant_is_taken_for_a_next_log() {
    let next = &["export 10 20 30", "export 30' 40 50"];
    let slid = &["export 10 20 30", "?export 20 30 40", "export 30 40 50"];
    assert_nothing_is_lost(Scene::directory().await, next, slid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parquet_file_that_is_thinned_or_changed_is_taken_for_another_writers() {
    let pairs: [[History; 2]; 2] = [
        [&["a.parquet 10 20 30", "b.parquet 10' 30'"], &["a.parquet 10 20 30", "b.parquet 10 30"]],
        [&["a.parquet 10 20 30", "b.parquet 10' 21 30'"], &["a.parquet 10 20! 30", "b.parquet 10 21 30"]],
    ];
    for [two_writers, rewritten] in pairs {
        assert_nothing_is_lost(Scene::bucket(false).await, two_writers, rewritten).await;
    }
}

/// The other side would double every sliding export.
#[tokio::test(flavor = "multi_thread")]
async fn a_next_log_that_repeats_earlier_instants_is_taken_for_a_trimmed_one() {
    let trimmed = &["app.log 10 20 30", "app.log 20 30 40"];
    let next = &["app.log 10 20 30", "app.log 20' 30' 40"];
    assert_taken_for(Scene::directory().await, trimmed, next).await;
}

/// The other side would double an undated log each time that it is touched, and page for a status file each time that it is written.
#[tokio::test(flavor = "multi_thread")]
async fn an_undated_log_that_says_the_same_again_unseen_is_taken_for_a_touched_one() {
    let touched = &["app.log u1", ">app.log u1"];
    let repeated = &["app.log u1", "?app.log ", ">app.log u1'"];
    assert_taken_for(Scene::directory().await, touched, repeated).await;
}

/// The other side would double the last lines under `sed -i`.
#[tokio::test(flavor = "multi_thread")]
async fn the_mirror_of_a_log_that_was_cut_back_is_taken_for_an_edit() {
    let edited = &["app.log 10 20 30 40", "app.log 10 20 40 50"];
    let mirrored = &["app.log 10 20 30 40", "app.log 10 20 40' 50"];
    assert_taken_for(Scene::directory().await, edited, mirrored).await;
}

/// The other side would double the second of two logs that are archived together.
#[tokio::test(flavor = "multi_thread")]
async fn an_error_log_that_is_just_its_logs_unread_end_is_taken_for_a_second_archived_log() {
    let both = &["all 10 20", "app 30 40", "db 50 60", "app 70", "db 80", ">all 10 20 30 40 50 60"];
    let one = &[
        "all 10 20",
        "app 30 40",
        "db 50' 60'",
        "?app 30 40 50 60",
        "app 70",
        "db 80",
        ">all 10 20 30 40 50 60",
    ];
    assert_taken_for(Scene::directory().await, both, one).await;
}

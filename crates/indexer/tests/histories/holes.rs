//! Files that lack part of their text: downloads that stall or are given up, and logs that are emptied or cut back.

use std::ops::Range;

use spoor_model::{Overwrites, SourceSettings};

use crate::logs::Logs;
use crate::spoor::Spoor;

/// Writes so many lines in place, with zeros for those of the hole.
fn write(logs: &Logs, key: &str, lines: u32, hole: Range<u32>) {
    let line = |at| {
        let line = format!("evil {at} {}\n", "and so on ".repeat(8));
        if hole.contains(&at) { "\0".repeat(line.len()) } else { line }
    };
    std::fs::write(format!("{}/{key}", logs.url), String::from_iter((0..lines).map(line))).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_goes_on_after_a_stall_is_waited_for_again() {
    let (logs, key) = (Logs::new(false, false), "app.log.6E9cA1bF");
    let mut spoor = Spoor::start(&logs).await;
    write(&logs, key, 12, 0..8);
    for second in [0, 30] {
        spoor.read(key, second).await.unwrap();
    }
    assert_eq!(spoor.alerts().await.len(), 4);
    for (second, lines, hole) in [(31, 16, 0..4), (32, 24, 16..20)] {
        write(&logs, key, lines, hole);
        spoor.read(key, second).await.unwrap();
        assert_eq!(spoor.alerts().await.len(), 4, "at second {second}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_emptied_under_its_writer_is_not_waited_for() {
    // Whoever empties it may leave a line of their own.
    for (hole, alerts) in [(0..8, 10), (1..8, 11)] {
        let logs = Logs::new(false, false);
        let mut spoor = Spoor::start(&logs).await;
        write(&logs, "app.log", 8, 0..0);
        spoor.read("app.log", 0).await.unwrap();
        write(&logs, "app.log", 10, hole);
        spoor.read("app.log", 1).await.unwrap();
        assert_eq!(spoor.alerts().await.len(), alerts);
    }
}

/// Writes and reads a file. Each word is a line, and its first character is the line's second.
async fn put(spoor: &mut Spoor, logs: &Logs, key: &str, words: &str) {
    let line = |word: &str| format!("2026-03-01T10:00:0{}Z evil {word}\n", &word[..1]);
    std::fs::write(format!("{}/{key}", logs.url), String::from_iter(words.split(' ').map(line))).unwrap();
    spoor.read(key, 0).await.unwrap();
}

async fn lines_and_alerts(spoor: &Spoor, logs: &Logs) -> (usize, usize) {
    (spoor.answers(logs).await.lines.len(), spoor.alerts().await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_takes_the_lines_of_an_abandoned_one_whose_copy_their_log_was() {
    let (first, second) = ("app.log.6E9cA1bF", "app.log.0Ba7d3Ce");
    let logs = Logs::new(false, false);
    let mut spoor = Spoor::start(&logs).await;
    put(&mut spoor, &logs, first, "1 2 3 4").await;
    put(&mut spoor, &logs, "app.log", "1 2").await;
    std::fs::remove_file(format!("{}/{first}", logs.url)).unwrap();
    spoor.read(first, 0).await.unwrap();
    for (words, stands_still, events) in [("1 2 3", 0, 4), ("1 2 3 4 5", 100, 5)] {
        put(&mut spoor, &logs, second, words).await;
        spoor.read(second, stands_still).await.unwrap();
        assert_eq!(lines_and_alerts(&spoor, &logs).await, (events, events), "{words}");
    }
}

/// If the log was cut back to `1 2` and went on, there are 8 events. If `3` was edited out, there are 6.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_cut_back_and_repeats_its_last_instant_looks_like_an_edit_and_alerts_unless_merged() {
    for (overwrites, events) in [(Overwrites::Keep, 8), (Overwrites::Merge, 6)] {
        // The cut may go unseen, and an edit in place may be seen half done, so either history can be read either way.
        for versions in [&["1 2 4 4"][..], &["1 2", "1 2 4 4"]] {
            let logs = Logs::new(false, false);
            let mut spoor = Spoor::start(&logs).await;
            let settings = SourceSettings { overwrites, ..Default::default() };
            spoor.stepper.indexer().update_source("logs", settings).await.unwrap();
            for words in ["1 2 3 4 4"].iter().chain(versions).chain(&["1 2 4 4 5"]) {
                put(&mut spoor, &logs, "app.log", words).await;
            }
            assert_eq!(
                lines_and_alerts(&spoor, &logs).await,
                (events, events),
                "{overwrites:?} {versions:?}"
            );
        }
    }
}

//! Only proof ends a local version that was noted and never read. No size, name, date or sample does.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use spoor_model::{SourceSettings, Timestamp};
use tempfile::TempDir;

use super::ousted::{idle_folder, is_noted, once_indexed, until_noted};
use crate::cluster::{Cluster, eventually, gzip};
use crate::finding::{add_folder, failed_files, land, with_idle_discoverer};

fn lines(numbers: Range<u32>) -> String {
    numbers.map(|it| format!("line {it:05}\n")).collect()
}

/// In one write, so that no listing finds it shorter.
fn write_at(path: &Path, at: usize, bytes: impl AsRef<[u8]>) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes.as_ref(), at as u64).unwrap();
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Next {
    IsListed,
    IsRead,
    Restart,
}

/// Puts `end` in the place of the last line of a log that waits.
async fn gaps_after_a_new_end(pack: fn(&str) -> Vec<u8>, end: &str, next: Next) -> usize {
    let ((mut cluster, folder), start) = (idle_folder().await, pack(&lines(0..1_000)));
    let (log, first) = (folder.path().join("app.log"), [start.clone(), pack("cut off\n")].concat());
    land(&log, &first);
    until_noted(&cluster, &first).await;
    if next == Next::Restart {
        cluster.kill(0);
    }
    write_at(&log, start.len(), pack(end));
    if next == Next::IsListed {
        until_noted(&cluster, [start, pack(end)].concat()).await;
    }
    once_indexed(&mut cluster).await.1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_file_stands_for_one_that_waited_only_if_it_has_its_lines() {
    let check = async |pack: fn(&str) -> Vec<u8>| {
        for next in [Next::IsListed, Next::IsRead, Next::Restart] {
            assert_eq!(gaps_after_a_new_end(pack, "other lines, and longer\n", next).await, 1, "{next:?}");
            assert_eq!(gaps_after_a_new_end(pack, "cut off\nor not\n", next).await, 0, "{next:?}");
        }
    };
    tokio::join!(check(gzip), check(|text| text.into()));
}

/// The file is indexed with this text, and then no node runs.
async fn once_saved(text: &str) -> (Cluster, TempDir) {
    let (mut cluster, folder) = idle_folder().await;
    land(&folder.path().join("export"), text);
    assert_eq!(once_indexed(&mut cluster).await, (1, 0));
    super::until_noted(&cluster, false).await;
    (0..2).for_each(|node| cluster.kill(node));
    (cluster, folder)
}

/// Writes all three in place. The second is noted and never read.
async fn gaps_between(saved: &str, unread: &str, last: &str) -> usize {
    let (mut cluster, folder) = once_saved(saved).await;
    write_at(&folder.path().join("export"), 0, unread);
    let idle = cluster.add_node(|config| config.threads = 0).await;
    until_noted(&cluster, unread).await;
    cluster.kill(idle);
    fs::write(folder.path().join("export"), last).unwrap();
    once_indexed(&mut cluster).await.1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_was_half_overwritten_is_found_in_the_two_texts_and_no_other_line_is_excused() {
    let old = lines(0..1_000);
    let new = String::from_iter((0..1_000).map(|it| format!("the next text's line {it}\n")));
    for cut in [7, 5_003] {
        let torn = format!("{}{}", &new[..cut], &old[cut..]);
        assert_eq!(gaps_between(&old, &torn, &new).await, 0, "{cut}");
    }
    let torn = format!("{}{}", &new[..5_003], &old[5_003..]);
    for (line, other) in [("line 100\n", "lost 100\n"), ("line 00700\n", "lost 00700\n")] {
        assert_eq!(gaps_between(&old, &torn.replace(line, other), &new).await, 1, "{line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewritten_export_is_a_gap_if_the_next_lacks_any_one_line() {
    let unread = lines(100..500) + "lost\n" + &lines(500..1_000);
    assert_eq!(gaps_between(&lines(0..100), &unread, &lines(100..1_100)).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_changed_in_the_saved_part_of_a_longer_file_is_owed_too() {
    let unread = lines(0..1_100).replace("line 00700", "lost 00700");
    assert_eq!(gaps_between(&lines(0..1_000), &unread, &lines(0..1_200)).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_beside_zeros_is_owed_like_any_other() {
    for (other, gaps) in [("first\nlast\n", 1), ("first\nlost or not\nlast\n", 0)] {
        let ((mut cluster, folder), text) = (idle_folder().await, "first\nlost\0\0\0\0not\nlast\n");
        land(&folder.path().join("app.log"), text);
        until_noted(&cluster, text).await;
        cluster.kill(0);
        land(&folder.path().join("app.log"), other);
        assert_eq!(once_indexed(&mut cluster).await, (1, gaps), "{other}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_with_the_date_size_and_start_of_a_lost_one_is_not_its_mirror() {
    let ((mut cluster, folder), date) = (idle_folder().await, SystemTime::now());
    for (name, end) in [("kept.log", "kept\n"), ("lost.log", "lost\n")] {
        let draft = tempfile::NamedTempFile::new().unwrap();
        fs::write(&draft, lines(0..1_000) + end).unwrap();
        draft.as_file().set_modified(date).unwrap();
        draft.persist(folder.path().join(name)).unwrap();
    }
    super::until_counted(&cluster, 2).await;
    cluster.kill(0);
    fs::remove_file(folder.path().join("lost.log")).unwrap();
    assert_eq!(once_indexed(&mut cluster).await, (1, 1));
}

/// Only the 1,000 newest of a page's old files are opened.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_was_never_opened_is_ended_only_by_the_same_file() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let path = |name: &str| folder.path().join(name);
    for name in ["grown.log", "lost.log", "moved.log"] {
        fs::write(path(name), format!("{name}\n")).unwrap();
        File::open(path(name)).unwrap().set_modified(SystemTime::now() - Duration::from_hours(1)).unwrap();
    }
    (0..1_000).for_each(|it| fs::write(path(&format!("newer{it}")), "").unwrap());
    add_folder(&cluster, folder.path()).await;
    super::until_counted(&cluster, 1_003).await;
    cluster.kill(0);
    fs::rename(path("moved.log"), path("elsewhere")).unwrap();
    ["elsewhere", "grown.log"].iter().for_each(|name| write_at(&path(name), 10, "and more\n"));
    fs::remove_file(path("lost.log")).unwrap();
    land(&path("lost.log.1"), "a longer text, perhaps with its inode\n");
    once_indexed(&mut cluster).await;
    eventually(async || !failed_files(&cluster).await.is_empty()).await;
    assert_eq!(failed_files(&cluster).await, ["lost.log"]);
}

/// Dated lines, each a second after the last, as an export of that kind has them.
fn export(kind: &str, seconds: Range<i64>) -> String {
    let time = |it| Timestamp::from_seconds(1_772_359_200 + it);
    let rows = |row: fn(Timestamp) -> String| Vec::from_iter(seconds.clone().map(|it| row(time(it))));
    match kind {
        "plain" => rows(|time| format!("{time} a line\n")).concat(),
        "newest first" => rows(|time| format!("{time} a line\n")).into_iter().rev().collect(),
        "csv" => "time,user,port\n".to_owned() + &rows(|time| format!("{time},ann,80\n")).concat(),
        _ => format!("[{}]", rows(|time| format!(r#"{{"time":"{time}","user":"ann"}}"#)).join(",")),
    }
}

/// The saved versions have taken lines from each other by the time that the unread one is looked for, so none has all of the
/// run in which they were cut.
#[tokio::test(flavor = "multi_thread")]
async fn a_long_export_is_found_across_the_cuts_between_its_saved_versions() {
    let gaps = async |kind, is_altered: bool| {
        let (mut cluster, folder) = idle_folder().await;
        let path = folder.path().join("export");
        cluster.add_node(|_| {}).await;
        for saved in [0..2_400, 800..3_200, 810..3_210] {
            land(&path, export(kind, saved));
            cluster.settle().await;
        }
        super::until_noted(&cluster, false).await;
        (0..2).for_each(|node| cluster.kill(node));
        let mut unread = export(kind, 400..2_801);
        if is_altered {
            unread = unread.replace("10:13:25", "10:13:24");
        }
        land(&path, &unread);
        let idle = cluster.add_node(|config| config.threads = 0).await;
        until_noted(&cluster, &unread).await;
        cluster.kill(idle);
        land(&path, export(kind, 820..3_220));
        once_indexed(&mut cluster).await.1
    };
    let kinds = ["plain", "newest first", "csv", "json"];
    assert_eq!(join_all(kinds.map(|kind| gaps(kind, false))).await, [0; 4]);
    assert_eq!(join_all(kinds.map(|kind| gaps(kind, true))).await, [1; 4]);
}

/// The first discoverer has settled the version, so only the leader's queue still knows of it. The next hears of it when a
/// client asks for the pending files, or else when its lease ends.
#[tokio::test(flavor = "multi_thread")]
async fn an_offer_that_outlasts_its_discoverer_is_proved_by_its_lines_and_by_nothing_less() {
    let is_a_gap = async |(is_asked_for, loses_a_line): (bool, bool)| {
        let ((mut cluster, folder), text) = (idle_folder().await, lines(0..1_000));
        let (log, packed) = (folder.path().join("app.log"), folder.path().join("app.log.1.gz"));
        let indexer = &cluster.node().indexer;
        land(&log, &text);
        eventually(async || indexer.pending_files().await.unwrap().len() == 1).await;
        land(&packed, gzip(&text));
        fs::write(&log, "").unwrap();
        eventually(async || !is_noted(&cluster, &text)).await;
        fs::remove_file(&log).unwrap();
        // Any new setting starts a new discoverer.
        let settings = SourceSettings { exclude: vec!["*.bak".into()], ..Default::default() };
        indexer.update_source("logs", settings).await.unwrap();
        super::until_pending(&cluster, 1).await;
        if loses_a_line {
            land(&packed, gzip(&text.replace("line 00700", "lost 00700")));
        }
        if is_asked_for {
            indexer.pending_files().await.unwrap();
        }
        once_indexed(&mut cluster).await;
        // That wait may have begun before the offer came back.
        cluster.settle().await;
        failed_files(&cluster).await.iter().any(|it| it.starts_with("app.log") && !it.contains(".gz"))
    };
    let cases = [(false, false), (true, false), (false, true), (true, true)];
    assert_eq!(join_all(cases.map(is_a_gap)).await, [false, false, true, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_is_cut_out_of_a_log_too_large_for_its_listing_to_read_is_a_gap() {
    let start = String::from_iter((0..17_000).map(|it| format!("line {it} {}\n", "x".repeat(4_000))));
    for (end, gaps) in [("another line\nand more\n", 1), ("last\nand more\n", 0)] {
        let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
        let log = folder.path().join("app.log");
        land(&log, format!("{start}last\n"));
        add_folder(&cluster, folder.path()).await;
        let has_glimpse = |note: &[u8]| String::from_utf8_lossy(note).contains("samples");
        let catalog = &cluster.node().catalog;
        eventually(async || catalog.latest().registers("waiting/").any(|(_, it)| has_glimpse(&it.value)))
            .await;
        cluster.kill(0);
        write_at(&log, start.len(), end);
        assert_eq!(once_indexed(&mut cluster).await, (1, gaps), "{end}");
    }
}

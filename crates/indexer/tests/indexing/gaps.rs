//! The gap that a key's first overwrite leaves in a bucket, beside the copies of its later versions.

use spoor_model::{CopyPolicy, Overwrites, SourceSettings, TimeRange, Timestamp};

use crate::cluster::{Cluster, LOGS};
use crate::finding::land;
use crate::shown::shown;
use crate::streams::{alerts, dated, totals};

/// A minute and its words.
type Line = (u32, &'static str);

const A: Line = (1, "evil a");
const B: Line = (2, "fine b");
const C: Line = (3, "fine c");
const D: Line = (4, "fine d");
const E: Line = (5, "fine e");

fn texts(lines: &[Line]) -> Vec<String> {
    lines.iter().map(|&(minute, words)| dated(minute, words).trim_end().to_owned()).collect()
}

/// After all the versions of one key, each indexed in turn: the lines that are shown, the alerts, and the gap.
async fn after(
    versions: &[&[Line]],
    settings: SourceSettings,
) -> (Vec<String>, Vec<String>, Option<TimeRange>) {
    let (cluster, mirror) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    cluster.add_rule("evil").await;
    let source = cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap().id;
    for version in versions {
        let text = texts(version).join("\n") + "\n";
        land(&mirror.path().join("export.log"), &text);
        cluster.put("export.log", text).await;
        cluster.settle().await;
    }
    let mut lines = Vec::from_iter(shown(&cluster, mirror.path()).await.lines.into_iter().map(|line| line.1));
    lines.sort();
    assert_eq!(totals(&cluster).await.records, lines.len() as u64, "the count of {lines:?}");
    let gap = cluster.node().catalog.latest().source(source).unwrap().gap();
    (lines, alerts(&cluster).await, gap.map(|(time, _)| time))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_is_no_wider_than_the_lines_that_were_lost() {
    let at =
        |minute: u32| TimeRange::at(format!("2026-03-01T10:{minute:02}:00Z").parse::<Timestamp>().unwrap());
    let (lines, _, gap) = after(&[&[A, B, C], &[B, C, D, E]], Default::default()).await;
    assert_eq!((lines, gap), (texts(&[B, C, D, E]), Some(at(A.0))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_alerted_in_the_lost_version_is_still_taken_from_a_later_copy() {
    let (before, mended) = ((0, "fine before"), (E.0, "fine mended"));
    let (lines, alerts, _) =
        after(&[&[before, A, B, C], &[A, B], &[A, B, D, E], &[A, B, D, mended]], Default::default()).await;
    assert_eq!((lines, alerts), (texts(&[A, B, D, E, mended]), texts(&[A])));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lost_version_ends_its_gap_when_it_comes_back_and_takes_its_lines_from_later_copies() {
    let mended = (C.0, "fine mended");
    let ended =
        after(&[&[A, B, C, D], &[B, C, D, E], &[B, mended, D, E], &[A, B, C, D]], Default::default()).await;
    assert_eq!(ended, (texts(&[A, B, C, mended, D, E]), texts(&[A]), None));
}

/// A next log may repeat a line of the last instant.
#[tokio::test(flavor = "multi_thread")]
async fn a_match_of_the_lost_versions_last_instant_alerts_again_unless_an_earlier_line_is_shared_too() {
    let (first, last) = ((A.0, "fine a"), (D.0, "evil d"));
    let (merging, mut copying) =
        (SourceSettings { overwrites: Overwrites::Merge, ..Default::default() }, SourceSettings::default());
    copying.read.copy = CopyPolicy::Always;
    // With an earlier line it is a rewrite. With only its time it may be a next log that starts with a late line.
    let late = (C.0, "fine late");
    for (second, settings, times) in [
        (&[B, C, last, E][..], Default::default(), 1),
        (&[C, last, E], Default::default(), 1),
        (&[late, last, E], Default::default(), 2),
        (&[C, last, E], merging, 1),
        (&[C, last, E], copying, 1),
    ] {
        let (_, alerts, _) = after(&[&[first, B, C, last], second], settings).await;
        assert_eq!(alerts, texts(&vec![last; times]));
    }
}

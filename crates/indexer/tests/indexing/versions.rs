//! Seeded series of versions under one name: no saved line vanishes, and none doubles that the rules can know again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use spoor_model::{CopyPolicy, Overwrites, SourceSettings, Timestamp};

use crate::cluster::{Cluster, LOGS};
use crate::finding::land;
use crate::shown::shown;
use crate::streams::{alerts, dated, totals};
use crate::upgrades::add_node;

const SEEDS_IN_CI: Range<u64> = 0..48;
const SEEDS_AT_ONCE: usize = 24;
const NAME: &str = "export";
/// 2026-03-01, at midnight.
const START: i64 = 1_772_323_200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    second: i64,
    serial: u32,
}

impl Line {
    fn is_evil(self) -> bool {
        self.serial.is_multiple_of(3)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    AllCorrected,
    SomeCorrected,
    /// One line is removed, and the last is edited.
    Redacted,
    NextLog,
    NextLogAfterResending,
    OnlyLateLines,
    CutShort,
    CutBackAndGrown,
    Slid,
    Trimmed,
}

#[derive(Clone, Copy, Debug)]
enum Format {
    Text,
    Json,
    Csv,
    Undated,
}

struct Series {
    random: SmallRng,
    format: Format,
    is_uneven: bool,
    is_shuffled: bool,
    serials: u32,
    /// No line is later.
    now: i64,
}

impl Series {
    fn line(&mut self, second: i64) -> Line {
        self.serials += 1;
        Line { second, serial: self.serials }
    }

    fn later(&mut self, count: usize) -> Vec<Line> {
        let next = |_| {
            let pause = if self.is_uneven && self.random.random_ratio(1, 12) { 600 } else { 0 };
            self.now += pause + self.random.random_range(2..20);
            self.line(self.now)
        };
        (0..count).map(next).collect()
    }

    fn change(&mut self, change: Change, old: &[Line]) -> Vec<Line> {
        let (count, mut by_time) = (old.len(), old.to_vec());
        by_time.sort();
        let (cut, some) = (self.random.random_range(1..count - 2), self.random.random_range(0..count));
        let mut new = match change {
            Change::AllCorrected => return old.iter().map(|it| self.line(it.second)).collect(),
            Change::SomeCorrected => {
                let mend =
                    |(at, it): (usize, &Line)| if at % 5 == some % 5 { self.line(it.second) } else { *it };
                return old.iter().enumerate().map(mend).collect();
            }
            Change::Redacted => {
                return [&old[..cut], &old[cut + 1..count - 1], &[self.line(old[count - 1].second)]].concat();
            }
            Change::CutBackAndGrown => [&by_time[..cut], &self.later(count / 2)].concat(),
            Change::CutShort => return old[..cut].to_vec(),
            Change::NextLog => [vec![self.line(old[some].second)], self.later(count)].concat(),
            Change::NextLogAfterResending => {
                let again = if some % 2 == 0 { &old[..1] } else { &by_time[count - 3..] };
                [again, &self.later(count)].concat()
            }
            Change::OnlyLateLines => {
                let late = |it: &Line| self.line(it.second + 1);
                by_time[some.min(count - 2)..count - 1].iter().take(count * 6 / 10).map(late).collect()
            }
            Change::Slid => [&by_time[cut..], &self.later(cut)].concat(),
            Change::Trimmed => by_time[cut..].to_vec(),
        };
        if self.is_shuffled {
            new.shuffle(&mut self.random);
        }
        new
    }

    fn text_of(&self, line @ Line { second, serial }: Line) -> String {
        let (time, word) = (Timestamp::from_seconds(second), if line.is_evil() { "evil" } else { "fine" });
        match self.format {
            Format::Text => format!("{time} {word} n{serial}"),
            Format::Json => format!(r#"{{"ts":"{time}","msg":"{word} n{serial}"}}"#),
            Format::Csv => format!("{time},{word},n{serial}"),
            Format::Undated => format!("{word} n{serial}"),
        }
    }

    fn file_of(&self, lines: &[Line]) -> String {
        let lines = Vec::from_iter(lines.iter().map(|it| self.text_of(*it)));
        match self.format {
            Format::Json => format!("[{}]\n", lines.join(",\n")),
            Format::Csv => format!("ts,msg,id\n{}\n", lines.join("\n")),
            Format::Text | Format::Undated => lines.join("\n") + "\n",
        }
    }
}

/// The lines of `new` that are further events: all but those of `known`, the lines of `old` that can be compared, if there
/// is evidence for them.
fn added(new: &[Line], old: &[Line], known: &[Line], is_undated: bool, overwrites: Overwrites) -> Vec<Line> {
    let (known, last) = (BTreeSet::from_iter(known), old.iter().map(|it| it.second).max());
    let has_evidence = overwrites != Overwrites::Keep
        || (!is_undated && new.iter().any(|it| known.contains(it) && Some(it.second) < last));
    new.iter().filter(|it| !(has_evidence && known.contains(it))).copied().collect()
}

fn tally(texts: impl IntoIterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    texts.into_iter().for_each(|text| *counts.entry(text).or_default() += 1);
    counts
}

async fn run(seed: u64, overwrites: Overwrites) {
    use Change::*;
    let mut random = SmallRng::seed_from_u64(seed);
    let format = [Format::Text, Format::Text, Format::Json, Format::Csv, Format::Undated][seed as usize % 5];
    let is_undated = matches!(format, Format::Undated);
    let (is_copied, is_local) = (is_undated || random.random(), !is_undated && random.random());
    let (count, block_bytes) =
        ([12, 30, 200, 3_000][random.random_range(0..4)], 1 << random.random_range(11..20));
    let (is_uneven, is_shuffled) = (random.random(), random.random_ratio(1, 4));
    let is_upgraded = seed % 4 == 3 && !is_undated;
    let mut series = Series { random, format, is_uneven, is_shuffled, serials: 0, now: START };

    let (mut cluster, folder, mut settings) = (
        Cluster::of(0).await,
        tempfile::tempdir().unwrap(),
        SourceSettings { overwrites, ..Default::default() },
    );
    add_node(&mut cluster, is_upgraded, block_bytes).await;
    cluster.add_rule("evil").await;
    if is_copied {
        settings.read.copy = CopyPolicy::Always;
    }
    let url = if is_local { folder.path().to_str().unwrap() } else { LOGS };
    cluster.node().indexer.add_source("logs", url, settings.clone()).await.unwrap();

    let mut story =
        format!("seed {seed}: {overwrites:?}, {count} of {format:?}, copied: {is_copied}, local: {is_local}");
    let (mut lines, mut is_only_corrected) = (series.later(count), true);
    // What a search must show, what has alerted, and the lines of a first version that left without a copy.
    let (mut saved, mut judged, mut lost) = (lines.clone(), lines.clone(), Vec::new());
    for step in 0..4 {
        land(&folder.path().join(NAME), series.file_of(&lines));
        if !is_local {
            cluster.put(NAME, series.file_of(&lines)).await;
        }
        let (counted, shown) = (totals(&cluster).await.records, shown(&cluster, folder.path()).await);
        let snapshot = cluster.node().catalog.confirmed().await.unwrap();
        let gap = snapshot.source_named("logs").unwrap().gap().map(|it| it.0);

        let found = tally(shown.lines.iter().map(|(_, text)| text.clone()));
        let expected = tally(saved.iter().map(|it| series.text_of(*it)));
        let wrong = Vec::from_iter(found.iter().filter(|it| expected.get(it.0) != Some(it.1)).take(3));
        assert_eq!((found.len(), wrong), (expected.len(), Vec::new()), "{story}");
        assert_eq!(counted as usize, shown.lines.len() + shown.unreadable, "{story}");
        let is_missing = |it: &&Line| !found.contains_key(&series.text_of(**it));
        let missing = Vec::from_iter(lost.iter().filter(is_missing));
        assert!(shown.unreadable <= missing.len(), "lines are counted twice; {story}");
        let is_in_gap = |it: &Line| gap.is_some_and(|gap| gap.contains(Timestamp::from_seconds(it.second)));
        let missed = missing.iter().filter(|it| !is_in_gap(it));
        assert!(missed.count() <= shown.unreadable, "lines have vanished; {story}");
        if lost.is_empty() {
            assert_eq!((gap, shown.unreadable), (None, 0), "{story}");
        }
        let matches = judged.iter().map(|it| series.text_of(*it)).filter(|it| it.contains("evil"));
        assert!(tally(alerts(&cluster).await) == tally(matches), "each match alerts once; {story}");

        if is_upgraded && step == 0 {
            cluster.kill(0);
            add_node(&mut cluster, false, block_bytes).await;
            story += ", an upgrade";
        }

        let is_whole = lines.len() >= count
            && !story.ends_with("NextLog")
            && !story.ends_with("Resending")
            && !story.ends_with("Grown");
        let changes: &[Change] = match (is_undated, is_whole) {
            _ if lines.len() < 8 => break,
            (true, _) if is_only_corrected => &[SomeCorrected, Redacted, CutShort],
            (true, _) => break,
            (false, false) => &[NextLog, NextLogAfterResending, CutShort, Slid, Trimmed],
            (false, true) => &[
                AllCorrected,
                SomeCorrected,
                CutBackAndGrown,
                NextLog,
                NextLogAfterResending,
                OnlyLateLines,
                CutShort,
                Slid,
                Trimmed,
            ],
        };
        if series.random.random_ratio(1, 4) {
            settings.exclude.push(format!("other-{step}/**"));
            cluster.node().indexer.update_source("logs", settings.clone()).await.unwrap();
            story += ", a new setting";
        }
        let change = changes[series.random.random_range(0..changes.len())];
        let new = series.change(change, &lines);
        is_only_corrected &= matches!(change, AllCorrected | SomeCorrected | Redacted);
        let has_copy = is_copied || is_local || step > 0;
        let known = Vec::from_iter(lines.iter().filter(|it| has_copy || it.is_evil()).copied());
        let further = added(&new, &lines, &known, is_undated, overwrites);
        judged.extend(&further);
        match overwrites {
            Overwrites::Replace => saved = new.clone(),
            _ if has_copy => saved.extend(further),
            _ => lost = std::mem::replace(&mut saved, new.clone()),
        }
        story += &format!(", {} lines by {change:?}", new.len());
        lines = new;
    }
    cluster.kill(cluster.nodes.len() - 1);
}

async fn run_all(overwrites: Overwrites) {
    let seeds = std::env::var("SPOOR_VERSION_SEEDS").map_or(SEEDS_IN_CI, |range| {
        let (from, to) = range.split_once("..").expect("a range such as 1000..2000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let runs = stream::iter(seeds)
        .map(async |seed| tokio::spawn(run(seed, overwrites)).await.is_err().then_some(seed));
    let failed: Vec<_> = runs.buffer_unordered(SEEDS_AT_ONCE).filter_map(std::future::ready).collect().await;
    assert_eq!(failed, [0u64; 0], "these seeds failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn saved_lines_stay_and_double_only_without_evidence() {
    run_all(Overwrites::Keep).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn saved_lines_stay_once_if_versions_are_merged() {
    run_all(Overwrites::Merge).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_newest_version_shows_if_versions_are_replaced() {
    run_all(Overwrites::Replace).await;
}

/// The two histories write the same bytes.
#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_last_line_is_another_event_unless_versions_are_merged() {
    let outcome = async |versions: [&[(u32, &str)]; 2], overwrites: Overwrites| {
        let (cluster, mut settings) =
            (Cluster::of(1).await, SourceSettings { overwrites, ..Default::default() });
        settings.read.copy = CopyPolicy::Always;
        cluster.add_rule("evil").await;
        cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
        for events in versions {
            cluster
                .put(NAME, String::from_iter(events.iter().map(|(minute, _)| dated(*minute, "evil"))))
                .await;
            cluster.settle().await;
        }
        let events = BTreeSet::from_iter(versions.concat()).len();
        assert_eq!((totals(&cluster).await.records as usize, alerts(&cluster).await.len()), (events, events));
    };
    let first = [(0, "a"), (1, "b")];
    outcome([&first, &[(1, "another event"), (2, "c")]], Overwrites::Keep).await;
    outcome([&first, &[(1, "b"), (2, "c")]], Overwrites::Merge).await;
    for overwrites in [Overwrites::Keep, Overwrites::Merge] {
        run(3135, overwrites).await;
    }
}

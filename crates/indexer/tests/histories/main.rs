//! Seeded histories of changing files, read by the real indexer, and judged by serial numbers that it never sees.
//!
//! After each step of a writer the indexer reads some of the files, in any order. Time is counted and not waited for, so
//! a seed always runs alike.
//!
//! | Variable | |
//! |---|---|
//! | `SPOOR_HISTORY_SEEDS=1000..3000` | Other seeds, or one, whose history is then printed. Any 180 in a row have every scene with every kind of line |
//! | `SPOOR_HISTORY_ONLY="Mirror Dated"` | Only the histories whose scene and kind have these words |
//! | `SPOOR_HISTORY_EXPORT=FILE` | Writes the histories and their scores, for `experiments/line-identity` |

mod history;
mod holes;
mod judge;
mod logs;
mod lookalikes;
mod relatives;
mod rewrites;
mod scene;
mod spent;
mod spoor;
mod transfers;
mod watched;
mod writer;

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::ops::Range;

use futures::{StreamExt, stream};
use serde::Serialize;

use history::History;
use judge::{Judge, Score};
use logs::Logs;
use spoor::Spoor;

const SEEDS_IN_CI: Range<u64> = 0..360;
const SEEDS_AT_ONCE: usize = 24;

#[derive(Serialize)]
struct Played {
    history: History,
    score: Score,
    faults: BTreeMap<&'static str, String>,
}

async fn play(history: History, keeps_versions: bool) -> Played {
    let logs = Logs::new(history.scene.is_bucket, keeps_versions);
    play_in(logs, history, keeps_versions).await
}

async fn play_in(mut logs: Logs, history: History, keeps_versions: bool) -> Played {
    let mut judge = Judge::default();
    let mut spoor = Spoor::start(&logs).await;
    for (at, look) in history.looks.iter().enumerate() {
        logs.change_to(&look.files).await;
        for key in &look.keys {
            let when = format!("look {at}, after {key}");
            if let Err(trouble) = spoor.read(key, look.second).await {
                judge.note("a file cannot be indexed", format!("{when}: {trouble}"));
            }
            let answers = spoor.answers(&logs).await;
            if keeps_versions && !answers.gaps.is_empty() {
                judge.note("a gap in a bucket that keeps versions", when.clone());
            }
            judge.after_read(&when, look, key, &answers);
        }
        judge.after_look(&format!("look {at}"), look, &spoor.answers(&logs).await);
    }
    let score = judge.at_end(&history, &spoor.answers(&logs).await, spoor.alerts().await);
    Played { history, score, faults: judge.into_faults() }
}

fn chosen_seeds(usual: Range<u64>) -> Range<u64> {
    std::env::var("SPOOR_HISTORY_SEEDS").map_or(usual, |seeds| {
        let number = |text: &str| text.parse::<u64>().expect("a seed, or a range such as 1000..3000");
        seeds
            .split_once("..")
            .map_or_else(|| number(&seeds)..number(&seeds) + 1, |(from, to)| number(from)..number(to))
    })
}

fn chosen_histories() -> impl Iterator<Item = History> {
    let only = std::env::var("SPOOR_HISTORY_ONLY").unwrap_or_default();
    chosen_seeds(SEEDS_IN_CI).map(History::of).filter(move |history| {
        let title = title(history);
        only.split_whitespace().all(|word| title.split_whitespace().any(|it| it == word))
    })
}

fn title(history: &History) -> String {
    format!("{} {:?}", history.scene.name, history.kind)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_saved_line_is_dropped_and_distinct_dated_lines_are_shown_and_alert_once() {
    let export = std::env::var_os("SPOOR_HISTORY_EXPORT").map(|path| std::fs::File::create(path).unwrap());
    play_all(chosen_histories(), false, export).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_that_keeps_versions_has_no_gap_either() {
    let histories = Vec::from_iter(chosen_histories().filter(|it| it.scene.is_bucket));
    let are_chosen =
        ["SPOOR_HISTORY_SEEDS", "SPOOR_HISTORY_ONLY"].iter().any(|it| std::env::var_os(it).is_some());
    if !histories.is_empty() || !are_chosen {
        play_all(histories.into_iter(), true, None).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_holds_for_append_blobs() {
    let run = |seed| tokio::spawn(play_in(Logs::of_append_blobs(), History::of_growth(seed), false));
    let played = stream::iter(chosen_seeds(0..90)).map(run).buffered(SEEDS_AT_ONCE).map(Result::unwrap);
    let failed: Vec<_> = played.filter(|it| std::future::ready(!it.faults.is_empty())).collect().await;
    for Played { history, faults, .. } in &failed {
        println!("seed {}, {}: {faults:?}\n{history}", history.seed, title(history));
    }
    assert_eq!(failed.len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn seeds_that_once_failed() {
    play_all(
        [811, 2_701_547, 5_100_196, 5_100_752, 5_100_929, 6_100_818, 6_101_206].into_iter().map(History::of),
        false,
        None,
    )
    .await;
}

async fn play_all(
    histories: impl Iterator<Item = History>,
    keeps_versions: bool,
    export: Option<std::fs::File>,
) {
    let (mut export, mut by_fault, mut played) =
        (export.map(BufWriter::new), BTreeMap::<_, Vec<_>>::new(), 0);
    let run = async |history: History| {
        let seed = history.seed;
        tokio::spawn(play(history, keeps_versions)).await.unwrap_or_else(|_| panic!("seed {seed} panicked"))
    };
    let mut results = stream::iter(histories).map(run).buffered(SEEDS_AT_ONCE);
    while let Some(result) = results.next().await {
        played += 1;
        if std::env::var("SPOOR_HISTORY_SEEDS").is_ok_and(|seeds| !seeds.contains("..")) {
            println!("{}\n{}{:?}", title(&result.history), result.history, result.score);
        }
        if let Some(export) = &mut export {
            writeln!(export, "{}", serde_json::to_string(&result).unwrap()).unwrap();
        }
        for (fault, detail) in &result.faults {
            let (history, seed) = (&result.history, result.history.seed);
            let story = format!("seed {seed}, {}, {detail}\n{history}", title(history));
            by_fault.entry(*fault).or_default().push((seed, title(history), story));
        }
    }
    drop(export);
    assert!(played > 0, "no history was chosen");
    for (fault, failures) in &by_fault {
        let shortest = failures.iter().map(|(.., story)| story).min_by_key(|story| story.len()).unwrap();
        let seeds =
            Vec::from_iter(failures.iter().take(30).map(|(seed, title, _)| format!("{seed} ({title})")));
        println!(
            "\n{fault}, in {} of {played}: {}\nThe shortest is {shortest}",
            failures.len(),
            seeds.join(", ")
        );
    }
    let counts = Vec::from_iter(by_fault.iter().map(|(fault, failures)| (*fault, failures.len())));
    assert_eq!(counts, [], "of {played} histories");
}

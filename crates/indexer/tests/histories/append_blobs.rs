//! Histories of append blobs. One node reads their tails, and the judge is another that reads each version whole.

use std::sync::Arc;

use futures::{StreamExt, stream};
use spoor_catalog::{Command, FileEntry, FileFacts, Stream};
use spoor_indexer::Config;

use crate::history::History;
use crate::judge::Judge;
use crate::logs::Logs;
use crate::spoor::Spoor;
use crate::{SEEDS_AT_ONCE, chosen_seeds, title, watched};

/// Every scene with every kind of line, with version IDs and without.
const SEEDS_IN_CI: std::ops::Range<u64> = 0..90;

fn forget_checkpoints(config: &mut Config) {
    let publish = config.publish.clone();
    config.publish = Arc::new(move |catalog, mut command| {
        if let Command::Publish { files, .. } = &mut command {
            files.iter_mut().for_each(|file| file.facts.checkpoint.clear());
        }
        publish(catalog, command)
    });
}

/// Without what is random, or only says how it was read.
fn essence(FileEntry { file, outcome, facts, .. }: FileEntry) -> impl PartialEq + std::fmt::Debug {
    let stream = facts.stream.clone().map(|stream| Stream { id: 0, log: 0, ..stream });
    let (read_as_of, extends, checkpoint, successors) = Default::default();
    (file.version, outcome, FileFacts { stream, read_as_of, extends, checkpoint, successors, ..facts })
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort();
    lines
}

/// Gives after how many reads the entry was that of a tail.
async fn play(seed: u64) -> usize {
    let (history, has_version_ids) = (History::of_growth(seed), seed % 2 == 1);
    let story = format!("seed {seed}, {}\n{history}", title(&history));
    let (mut logs, mut judge, mut tails) = (Logs::of_append_blobs(has_version_ids), Judge::default(), 0);
    let (mut spoor, mut whole) =
        (Spoor::start(&logs).await, Spoor::start_with(&logs, forget_checkpoints).await);
    for (at, look) in history.looks.iter().enumerate() {
        logs.change_to(&look.files).await;
        for key in &look.keys {
            spoor.read(key, look.second).await.unwrap();
            whole.read(key, look.second).await.unwrap();
            let (entry, answers, when) =
                (spoor.entry(key).await, spoor.answers(&logs).await, format!("look {at}, after {key}"));
            tails += usize::from(entry.as_ref().is_some_and(|it| it.facts.extends.is_some()));
            judge.after_read(&when, look, key, &answers);
            assert_eq!(sorted(answers.lines), sorted(whole.answers(&logs).await.lines), "{when}, {story}");
            assert_eq!(entry.map(essence), whole.entry(key).await.map(essence), "{when}, {story}");
        }
    }
    let alerts = sorted(spoor.alerts("evil").await);
    assert_eq!(alerts, sorted(whole.alerts("evil").await), "{story}");
    judge.at_end(&history, &spoor.answers(&logs).await, alerts);
    assert_eq!(judge.into_faults(), [].into(), "{story}");
    assert_eq!(watched::play_in(Logs::of_append_blobs(has_version_ids), &history).await.0, None);
    tails
}

#[tokio::test(flavor = "multi_thread")]
async fn reading_only_tails_gives_the_lines_alerts_and_entries_of_reading_whole() {
    let run = async |seed| tokio::spawn(play(seed)).await.unwrap();
    let tails: Vec<_> =
        stream::iter(chosen_seeds(SEEDS_IN_CI)).map(run).buffered(SEEDS_AT_ONCE).collect().await;
    let with_tails = tails.iter().filter(|&&tails| tails > 0).count();
    println!("{with_tails} of {} histories had tails", tails.len());
    assert!(with_tails >= tails.len() / 4);
}

//! The same histories with a watched list. Its entry comes after one read, a search for it after a later one, and that
//! search's lines are recorded after a still later one. A rule for the same word, there from the start, is the judge.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use spoor_alerts::HuntLimits;
use spoor_lists::{Found, Hunt, HuntError, OldLine, OldLines, Sightings, Update};
use spoor_model::TimeRange;

use crate::history::History;
use crate::logs::Logs;
use crate::spoor::{Answers, Spoor};
use crate::{SEEDS_AT_ONCE, chosen_seeds, title};

/// Gives what it found when it was made.
impl OldLines for Answers {
    fn count(&self, _: Hunt, _: u64) -> BoxFuture<'_, Result<Found<Option<Sightings>>, HuntError>> {
        let sightings = Sightings { lines: 1, time: TimeRange::ALL, sources: Vec::new() };
        ready(Ok(Found { items: vec![Some(sightings)], unread: None })).boxed()
    }

    fn lines(&self, _: Hunt, _: usize) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        let unread = (self.unreadable > 0).then(|| (TimeRange::ALL, "a file has changed".to_owned()));
        ready(Ok(Found { items: self.evil.clone(), unread })).boxed()
    }

    fn a_line(&self, _: Hunt) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        unreachable!("no history has a flood")
    }
}

/// What is wrong, if anything, and how many of the list's alerts there are.
async fn play(history: &History) -> (Option<String>, usize) {
    let mut logs = Logs::new(history.scene.is_bucket, false);
    let (mut spoor, mut random) = (Spoor::start(&logs).await, SmallRng::seed_from_u64(history.seed));
    let (reads, mut read) = (history.looks.iter().map(|look| look.keys.len()).sum::<usize>(), 0);
    let listed = random.random_range(0..reads);
    let searched = (listed + random.random_range(0..4)).min(reads - 1);
    let recorded = (searched + random.random_range(0..4)).min(reads - 1);
    let (limits, mut found) =
        (HuntLimits { patience: Duration::ZERO, ..HuntLimits::default() }, Answers::default());
    for look in &history.looks {
        logs.change_to(&look.files).await;
        for key in &look.keys {
            spoor.read(key, look.second).await.unwrap();
            if read == listed {
                let retro = Some(Some(Duration::from_hours(24 * 365 * 30)));
                let update = Update { name: "feed".into(), watch: Some(true), retro, ..Update::default() };
                spoor.alerts.rules().lists().update(&update, Cursor::new("evil")).await.unwrap();
            }
            if read == searched {
                found = spoor.answers(&logs).await;
            }
            if read == recorded {
                spoor.alerts.hunt_once(&found, limits).await.unwrap();
            }
            read += 1;
        }
    }
    let last = spoor.answers(&logs).await;
    spoor.alerts.hunt_once(&last, limits).await.unwrap();
    let (mut counts, of_list) =
        (BTreeMap::<_, [usize; 3]>::new(), spoor.lines_of_alerts(|rule| rule == "list/feed").await);
    for (at, lines) in [last.lines, spoor.alerts().await, of_list.clone()].into_iter().enumerate() {
        lines.into_iter().for_each(|line| counts.entry(line).or_default()[at] += 1);
    }
    counts.retain(|_, &mut [shown, of_rule, of_list]| !(shown.min(of_rule)..=of_rule).contains(&of_list));
    let story =
        || format!("seed {}, {}, at {listed}, {searched} and {recorded}", history.seed, title(history));
    (
        (!counts.is_empty()).then(|| format!("{}: shown, rule, list: {counts:?}\n{history}", story())),
        of_list.len(),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listed_line_alerts_once_however_its_file_changes_around_the_hunt() {
    let run = async |history| tokio::spawn(async move { play(&history).await }).await.unwrap();
    let (faults, alerts): (Vec<_>, Vec<_>) =
        stream::iter(chosen_seeds(0..180).map(History::of)).map(run).buffered(SEEDS_AT_ONCE).unzip().await;
    let faults = Vec::from_iter(faults.into_iter().flatten());
    let firsts = Vec::from_iter(faults.iter().take(30).filter_map(|story| story.lines().next())).join("\n");
    assert!(
        faults.is_empty(),
        "{} fail:\n{firsts}\n{}",
        faults.len(),
        faults.iter().min_by_key(|it| it.len()).unwrap()
    );
    assert!(alerts.iter().sum::<usize>() >= alerts.len(), "the histories hardly alert");
}

/// An export with no copy slides on, and has its old last line and a new one like it. The search here gives a line its
/// block's first time, so the rule's alert and the list's date the old one differently.
#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_has_alerted_under_two_times_does_not_silence_an_equal_new_one() {
    assert_eq!(play(&History::of(1_800_597)).await.0, None);
}

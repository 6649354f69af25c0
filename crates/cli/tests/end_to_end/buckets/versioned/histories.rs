//! Random histories of many keys, under kills and denials, against a model of the lines that are owed.
//!
//! In a bucket that keeps versions, that is every line that was ever written. In any other, it is every line that was there
//! during a `status --wait`, and a failed or gone file of its key may stand for it. `SPOOR_SEED` plays other histories.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_lab::harness::wait_for;
use spoor_store::{Store, object_path};

use super::owed::{LISTINGS, READS, Reader, wait};
use super::{line, start_anonymous_node};

const KEYS: usize = 24;
const ROUNDS: usize = 10;

/// Its lines are numbered, and only it has them.
struct Log {
    name: String,
    moves: u32,
    /// `None` if it is deleted.
    present: Option<Range<u32>>,
    written: u32,
    owed: BTreeSet<u32>,
    steps: Vec<String>,
}

impl Log {
    fn key(&self) -> String {
        format!("app/{}-{}", self.name, "x".repeat(self.moves as usize + 1))
    }

    fn line(&self, number: u32) -> String {
        format!("{} of {}", line(number), self.name)
    }

    async fn step(&mut self, logs: &Store, choice: u32, keeps_versions: bool) {
        let (left, new) = (object_path(&self.key()), self.written..self.written + 4);
        let (step, next) = match (choice, self.present.clone().filter(|it| !it.is_empty())) {
            (0..3, Some(now)) => ("grow", Some(now.start..new.end)),
            (3, Some(now)) => ("slide", Some(now.end - 3..new.end)),
            (4, Some(now)) => ("repeat", Some(now)),
            (5, Some(now)) => ("move", Some(now)),
            (6, Some(_)) => ("empty", Some(0..0)),
            (7, Some(_)) => ("delete", None),
            (8, _) => return,
            _ => ("replace", Some(new)),
        };
        self.moves += u32::from(step == "move");
        if let Some(numbers) = next.clone() {
            self.written = self.written.max(numbers.end);
            let text = String::from_iter(numbers.map(|it| self.line(it) + "\n"));
            logs.put(&object_path(&self.key()), text.into()).await.unwrap();
        }
        if ["move", "delete"].contains(&step) {
            logs.delete(&left).await.unwrap();
        }
        self.steps.push(format!("{step} {next:?}"));
        self.present = next;
        if keeps_versions {
            self.owe_present();
        }
    }

    fn owe_present(&mut self) {
        self.owed.extend(self.present.clone().unwrap_or_default());
    }
}

/// What is owed and neither shown nor named as a gap, or is shown twice or with no alert.
async fn faults(reader: &Reader, logs: &[Log], keeps_versions: bool) -> Vec<String> {
    let user = &reader.user;
    let answer = user.json(&["search", "event", "--limit=10000"]).await;
    let (alerts, files) = (user.json(&["alerts", "--limit=10000"]).await, user.json(&["files"]).await);
    let counts = |rows: &[serde_json::Value]| {
        let mut counts = BTreeMap::<String, u32>::new();
        rows.iter()
            .filter_map(|it| it["raw"].as_str())
            .for_each(|it| *counts.entry(it.into()).or_default() += 1);
        counts
    };
    let (shown, alerted, is_partial) =
        (counts(&answer), counts(&alerts), answer.last().unwrap()["status"] != "complete");
    let mut faults = Vec::from_iter((keeps_versions && is_partial).then(|| format!("{:?}", answer.last())));
    for log in logs {
        let is_its_gap = |it: &serde_json::Value| {
            it["file"].as_str().is_some_and(|key| key.starts_with(&log.name))
                && (it["state"] != "indexed" || it["warning"].is_string())
        };
        let has_gap = !keeps_versions && is_partial && files.iter().any(is_its_gap);
        let is_lost = |number: &u32| match shown.contains_key(&log.line(*number)) {
            true => !alerted.contains_key(&log.line(*number)),
            false => !has_gap || log.present.as_ref().is_some_and(|it| it.contains(number)),
        };
        let lost = Vec::from_iter(log.owed.iter().copied().filter(is_lost));
        faults.extend((!lost.is_empty()).then(|| format!("{lost:?} of {} after {:?}", log.name, log.steps)));
        let twice = Vec::from_iter((0..log.written).filter(|it| shown.get(&log.line(*it)) > Some(&1)));
        // The README's known issues have the moves that show lines twice.
        if !twice.is_empty() && log.moves == 0 {
            faults.push(format!("{twice:?} of {} twice after {:?}", log.name, log.steps));
        }
    }
    faults
}

async fn play(seed: u64, keeps_versions: bool) {
    let seed = std::env::var("SPOOR_SEED").map_or(seed, |it| it.parse().unwrap());
    let (mut reader, mut random) = (Reader::start(keeps_versions).await, StdRng::seed_from_u64(seed));
    reader.site.user.cluster.nodes.clear();
    let new = |at| Log {
        name: format!("k{at:02}"),
        moves: 0,
        present: None,
        written: 0,
        owed: [].into(),
        steps: Vec::new(),
    };
    let (mut logs, mut is_excluded) = (Vec::from_iter((0..KEYS).map(new)), false);
    for _ in 0..ROUNDS {
        let steps =
            logs.iter_mut().map(|it| it.step(&reader.site.logs, random.random_range(0..10), keeps_versions));
        join_all(steps).await;
        let fault = ["wait", "wait", "kill", "deny listings", "deny reads", "allow", "exclude", "go on"]
            [random.random_range(0..8)];
        match fault {
            "wait" => {
                wait(&reader.user).await;
                logs.iter_mut().filter(|_| !is_excluded).for_each(Log::owe_present);
            }
            "kill" => {
                let cluster = &mut reader.user.cluster;
                cluster.nodes.clear();
                cluster.nodes.push(start_anonymous_node(&cluster.setup).await);
            }
            "deny listings" => _ = reader.denied.send_replace(LISTINGS),
            "deny reads" => _ = reader.denied.send_replace(READS),
            "allow" => _ = reader.denied.send_replace(None),
            "exclude" => {
                is_excluded = !is_excluded;
                let glob = if is_excluded { "--exclude=k*" } else { "--exclude=nothing" };
                reader.user.ok(&["source", "set", "logs", glob]).await;
            }
            _ => {}
        }
        // So that some changes meet a listing or a job.
        tokio::time::sleep(Duration::from_millis(random.random_range(0..700))).await;
        logs.iter_mut().for_each(|it| it.steps.push(fault.to_uppercase()));
    }
    reader.denied.send_replace(None);
    reader.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
    logs.iter_mut().for_each(Log::owe_present);
    let is_whole = async || {
        wait(&reader.user).await;
        Ok(faults(&reader, &logs, keeps_versions).await.is_empty().then_some(()))
    };
    if wait_for("all that is owed", Duration::from_secs(90), is_whole).await.is_err() {
        panic!("seed {seed}: {:#?}", faults(&reader, &logs, keeps_versions).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn no_history_loses_a_line_where_versions_are_kept_on_minio() {
    play(22, true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn no_history_loses_a_line_without_a_gap_where_none_are_kept_on_minio() {
    play(2, false).await;
}

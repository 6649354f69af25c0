//! Counts from summaries equal scans, whatever has been done to the sources and their files.

use std::time::{Duration, SystemTime};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_lab::harness::{Client, wait_for};

use crate::user::User;

const STAGES: [&str; 5] = [
    "count by user",
    "stats count, min(@time), max(@time) by @source, action",
    "stats count(tags), distinct(tags) by @source",
    "histogram 1d by action",
    "fieldsummary | fields field, lines",
];
/// With their ages in days, of which one is past the retention of [`Chore::Retain`].
const FILES: [(&str, u64); 4] = [(REWRITTEN, 1), ("app/b.json", 60), ("web/c.json", 1), ("web/d.json", 1)];
const REWRITTEN: &str = "app/a.json";

#[derive(Clone, Copy, Debug)]
enum Chore {
    /// Leaves lines that are gone.
    Rewrite,
    Dismiss,
    Split,
    Retain,
    Reindex,
    Delete,
}

struct Logs {
    user: User,
    random: StdRng,
    written: u64,
}

impl Logs {
    fn lines(&mut self, days: u64) -> String {
        let start = jiff::Timestamp::try_from(SystemTime::now() - Duration::from_hours(24 * days)).unwrap();
        let line = |_| {
            self.written += 1;
            let mut pick = |all: &[Value]| all.choose(&mut self.random).unwrap().clone();
            let line = json!({
                "time": (start + Duration::from_secs(self.written)).to_string(),
                "n": self.written,
                "user": pick(&[json!("ann"), json!("bob"), json!(5), json!("5"), Value::Null]),
                "action": pick(&[json!("in"), json!("out")]),
                "tags": pick(&[json!(["x", "y", "x"]), json!("x"), json!(["z"]), json!([])][..3 + usize::from(days > 1)]),
            });
            format!("{line}\n")
        };
        (0..12).map(line).collect()
    }

    async fn perform(&mut self, chore: Chore) {
        let (key, more, user) = (REWRITTEN, self.lines(1), &self.user);
        let path = user.path(&format!("logs/{key}"));
        let rewrite = async || {
            let old = std::fs::read_to_string(&path).unwrap_or_default();
            user.land(key, String::from_iter(old.split_inclusive('\n').skip(5)) + &more).await;
        };
        match chore {
            Chore::Rewrite => rewrite().await,
            Chore::Dismiss => {
                rewrite().await;
                user.ok(&["source", "dismiss", "logs", key]).await;
            }
            Chore::Split => {
                user.ok(&["source", "set", "logs", "--exclude=web/*"]).await;
                user.ok(&["source", "add", "web", user.path("logs/web").to_str().unwrap()]).await;
            }
            Chore::Retain => _ = user.ok(&["source", "set", "logs", "--retention=30d", "--yes"]).await,
            Chore::Reindex => _ = user.ok(&["source", "reindex", "logs"]).await,
            Chore::Delete => std::fs::remove_file(user.path("logs/app/old.log")).unwrap(),
        }
        user.cluster.wait_until_indexed().await.unwrap();
    }
}

/// Gives whether it read no logs.
async fn compare(client: &Client, stage: &str, case: &str) -> bool {
    let at_rest = || async {
        // Summaries know no files, so this reads every line.
        let scan = format!("@file=* | {stage}");
        let before = client.search(&scan).await?;
        let (ours, after) = (client.search(&format!("* | {stage}")).await?, client.search(&scan).await?);
        let are_complete = [&before, &ours, &after].iter().all(|it| it.summary.status == "complete");
        Ok((are_complete && before.rows == after.rows).then_some((ours, after)))
    };
    let (ours, scanned) = wait_for("complete answers", Duration::from_secs(120), at_rest).await.unwrap();
    assert_eq!(ours.rows, scanned.rows, "{stage} {case}");
    ours.summary.stats.scanned_bytes == 0
}

async fn play(seed: u64) {
    let mut logs = Logs { user: User::new().await, random: StdRng::seed_from_u64(seed), written: 0 };
    logs.user.ok(&["source", "set", "logs", "--overwrites=merge"]).await;
    // This date is only mentioned, so the line outlasts it.
    logs.user.land("app/old.log", "ann set the limit to 2020-01-01 00:00:00\n").await;
    for (key, days) in FILES {
        let text = logs.lines(days);
        logs.user.land(key, text).await;
    }
    use Chore::*;
    let mut chores = [Rewrite, Dismiss, Split, Retain, Reindex, Delete];
    chores.shuffle(&mut logs.random);
    let client = logs.user.cluster.client(0).clone();
    assert!(compare(&client, STAGES[0], "at first").await, "no summary was used");
    for chore in chores {
        logs.perform(chore).await;
        for stage in STAGES {
            compare(&client, stage, &format!("after {chore:?} of {chores:?}")).await;
        }
    }
    let admin = logs.user.ok(&["token", "create", "ada", "--role=admin"]).await;
    for source in ["logs", "web"] {
        let token =
            logs.user.ok(&["token", "create", source, "--source", source, "--token", admin.trim()]).await;
        let client = client.clone().with_token(Some(token.trim().into()));
        let stage = STAGES[logs.random.random_range(0..STAGES.len())];
        compare(&client, stage, source).await;
        let rows = client.search("* | count by @source").await.unwrap().rows;
        assert_eq!(Vec::from_iter(rows.iter().map(|it| &it["@source"])), [source]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_from_summaries_equal_scans_through_an_operators_chores() {
    let seeds = std::env::var("SPOOR_TEST_SEEDS").map_or(2, |count| count.parse().unwrap());
    for pair in Vec::from_iter(0..seeds).chunks(2) {
        futures::future::join_all(pair.iter().copied().map(play)).await;
    }
}

//! Random histories of files, settings, rules and retentions, with a backup at a random point and a restore at the end.
//! The restored index must answer as the lost one did, but for the lines that came after the backup and have gone.
//!
//! `SPOOR_RESTORE_SEEDS=100..200` runs other seeds. A failure prints its history.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_lab::harness::wait_for;
use spoor_model::{Environment, Timestamp};

use crate::backup::{PATIENCE, PLAIN_RESTORE, Site};

const SEEDS_IN_CI: std::ops::Range<u64> = 0..3;
const SEEDS_AT_ONCE: usize = 3;
const STEPS: usize = 20;
const DAY: i64 = 86_400;

/// The number of some lines that are written together. Three of them meet the counting rule.
type Burst = u64;

struct History {
    site: Site,
    seed: u64,
    random: StdRng,
    began: i64,
    texts: Vec<String>,
    /// By source and name.
    files: BTreeMap<String, Vec<Burst>>,
    rules: usize,
}

/// What an index answers.
#[derive(Default)]
struct Answers {
    lines: Vec<Value>,
    alerts: Vec<Value>,
}

fn parsed(lines: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
}

fn burst_of(line_or_alert: &Value) -> Burst {
    serde_json::from_str::<Value>(line_or_alert["raw"].as_str().unwrap()).unwrap()["user"].as_u64().unwrap()
}

fn sorted<'a>(items: impl Iterator<Item = &'a Value>, fields: &[&str]) -> Vec<String> {
    let mut rows = Vec::from_iter(
        items.map(|it| Value::from_iter(fields.iter().map(|name| it[name].clone())).to_string()),
    );
    rows.sort();
    rows
}

impl History {
    fn note(&self, step: &str) {
        println!("seed {}: {step}", self.seed);
    }

    async fn run(&self, command: &str) {
        self.note(command);
        self.site.run(command).await;
    }

    /// Its times have no zone, so that a source's setting moves them.
    fn burst(&mut self, days_ago: i64) -> Burst {
        let user = self.texts.len() as i64;
        let line = |second: i64, action: &str| {
            let time = Timestamp::from_seconds(self.began - days_ago * DAY + user * 10 + second).to_string();
            format!("{}\n", json!({ "time": time.trim_end_matches('Z'), "user": user, "action": action }))
        };
        let denials = String::from_iter((1..=3).map(|second| line(second, "denied")));
        self.texts.push(line(0, "sudo").repeat(self.random.random_range(0..3)) + &denials + &line(4, "read"));
        user as Burst
    }

    fn text(&self, bursts: &[Burst]) -> String {
        bursts.iter().map(|it| &*self.texts[*it as usize]).collect()
    }

    async fn upload(&mut self, key: String, bursts: Vec<Burst>) {
        self.note(&format!("{key} becomes {bursts:?}"));
        self.site.land(&key, self.text(&bursts)).await;
        self.files.insert(key, bursts);
    }

    async fn change_an_object(&mut self) {
        let key = format!("copied/{}.json", ["a", "b"][self.random.random_range(0..2)]);
        let old = self.files.remove(&key).unwrap_or_default();
        if self.random.random_ratio(1, 6) {
            self.note(&format!("{key} is deleted"));
            return self.site.bucket("logs").delete(&key.into()).await.unwrap();
        }
        let kept = &old[self.random.random_range(0..=old.len())..];
        let new = self.burst(1);
        self.upload(key, [kept, &[new]].concat()).await;
    }

    fn change_the_log(&mut self) {
        let name =
            |number| if number == 0 { "local/app.log".to_owned() } else { format!("local/app.log.{number}") };
        if self.random.random_bool(0.5) {
            self.note("the log is rotated");
            for number in (0..3).rev() {
                if let Some(bursts) = self.files.remove(&name(number)) {
                    std::fs::rename(self.site.path(&name(number)), self.site.path(&name(number + 1)))
                        .unwrap();
                    self.files.insert(name(number + 1), bursts);
                }
            }
        }
        let new = self.burst(1);
        self.note(&format!("the log gains {new}"));
        let log = std::fs::File::options().create(true).append(true).open(self.site.path(&name(0)));
        log.unwrap().write_all(self.text(&[new]).as_bytes()).unwrap();
        self.files.entry(name(0)).or_default().push(new);
    }

    async fn change_a_file(&mut self) {
        match self.random.random_range(0..5) {
            0 => {
                let days_ago = [1, 50][self.random.random_range(0..2)];
                let bursts = vec![self.burst(days_ago), self.burst(1)];
                self.upload(format!("aged/f{}.json", bursts[0]), bursts).await
            }
            1 | 2 => self.change_an_object().await,
            _ => self.change_the_log(),
        }
    }

    async fn change_a_setting(&mut self) {
        let source = ["aged", "copied", "local"][self.random.random_range(0..3)];
        let zone = ["UTC", "Asia/Tokyo", "Europe/Paris"][self.random.random_range(0..3)];
        match self.random.random_range(0..4) {
            0 => self.run(&format!("source set {source} --timezone {zone}")).await,
            1 => self.run("source set aged --retention 90d").await,
            2 => self.run(&format!("source reindex {source}")).await,
            _ => {
                self.rules += 1;
                let path = self.site.path("rule.yml");
                std::fs::write(&path, format!("id: read{}\nquery: action=read\n", self.rules)).unwrap();
                self.run(&format!("rule add {path}")).await
            }
        }
    }

    /// Once all is counted and delivered.
    async fn answers(&self) -> Answers {
        self.site.run("status --wait").await;
        let request = json!({ "query": "action=*", "limit": 10_000 });
        let mut lines = parsed(self.site.search(&request).await.as_bytes());
        assert_eq!(lines.last().unwrap()["status"], "complete", "seed {}: {:?}", self.seed, lines.last());
        lines.retain(|event| event["type"] == "line");
        let bursts = BTreeSet::from_iter(lines.iter().map(burst_of));
        let all_alerts = || async {
            let alerts = parsed(self.site.run("alerts --limit 10000 -ojsonl").await.as_bytes());
            let counted = BTreeSet::from_iter(alerts.iter().filter(|it| it["rule"] == "burst").map(burst_of));
            let are_sent = alerts.iter().all(|it| it["delivery"]["pager"] != "pending");
            Ok((are_sent && counted.is_superset(&bursts)).then_some(alerts))
        };
        Answers { alerts: wait_for("the alerts", PATIENCE, all_alerts).await.unwrap(), lines }
    }
}

async fn play(seed: u64) {
    let (site, began) = (Site::new(seed % 2 == 1).await, Environment::system().now().seconds());
    let (texts, files, rules) = Default::default();
    let mut history = History { site, seed, random: StdRng::seed_from_u64(seed), began, texts, files, rules };
    let folder = history.site.path("local");
    std::fs::create_dir(&folder).unwrap();
    history.site.add_detection().await;
    // A retention that is shortened later takes effect at a time that no command waits for.
    history.run("source add aged s3://logs/aged --retention 30d").await;
    history.run("source add copied s3://logs/copied --copy always").await;
    history.run(&format!("source add local {folder}")).await;
    let first = vec![history.burst(1)];
    history.upload("aged/first.json".into(), first).await;

    let (backup_at, mut backed_up) = (history.random.random_range(0..STEPS), Answers::default());
    for step in 0..STEPS {
        if step == backup_at || (step < backup_at && history.random.random_ratio(1, 8)) {
            backed_up = history.answers().await;
            let segments = ["copies", "copies", "all"][history.random.random_range(0..3)];
            history.run(&format!("backup s3://backup-bucket/spoor --segments {segments}")).await;
        }
        match step < backup_at && history.random.random_ratio(1, 3) {
            true => history.change_a_setting().await,
            false => history.change_a_file().await,
        }
        history.site.run("status --wait").await;
    }
    let lost = history.answers().await;
    // The restore undoes it.
    history.change_a_setting().await;
    history.site.lose_the_index().await;
    history.site.paged.lock().unwrap().clear();
    history.run(PLAIN_RESTORE).await;
    history.site.start_restored().await;
    let restored = history.answers().await;

    let present = BTreeSet::from_iter(history.files.values().flatten().copied());
    let owed = &present | &backed_up.lines.iter().map(burst_of).collect();
    let compare = |of: fn(&Answers) -> &Vec<Value>, among: &BTreeSet<Burst>, fields: &[&str]| {
        let [got, wanted] = [&restored, &lost]
            .map(|it| sorted(of(it).iter().filter(|it| among.contains(&burst_of(it))), fields));
        let [extra, lacking] = [(&got, &wanted), (&wanted, &got)]
            .map(|(a, b)| Vec::from_iter(a.iter().filter(|it| !b.contains(it))));
        assert!(
            got == wanted,
            "seed {seed}: {} for {}, with {extra:#?} and without {lacking:#?}",
            got.len(),
            wanted.len()
        );
    };
    assert!(restored.lines.iter().chain(&restored.alerts).all(|it| owed.contains(&burst_of(it))));
    compare(|it| &it.lines, &owed, &["source", "time", "raw", "gone"]);
    compare(|it| &it.lines, &present, &["raw", "file", "record"]);
    compare(|it| &it.alerts, &owed, &["id", "rule", "source", "time", "raw", "historical"]);
    let live = |it: &Answers| {
        BTreeSet::from_iter(
            it.alerts
                .iter()
                .filter(|it| it["historical"] == false)
                .map(|it| it["id"].as_str().unwrap().to_owned()),
        )
    };
    let paged = BTreeSet::from_iter(history.site.paged.lock().unwrap().clone());
    assert_eq!(paged, &live(&restored) - &live(&backed_up), "seed {seed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_index_answers_and_alerts_as_the_lost_one_did() {
    let seeds = std::env::var("SPOOR_RESTORE_SEEDS").map_or(SEEDS_IN_CI, |seeds| {
        let (from, to) = seeds.split_once("..").expect("a range such as 100..200");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let if_failed = |seed| async move { tokio::spawn(play(seed)).await.err().map(|_| seed) };
    let outcomes: Vec<_> = stream::iter(seeds).map(if_failed).buffer_unordered(SEEDS_AT_ONCE).collect().await;
    assert_eq!(Vec::from_iter(outcomes.into_iter().flatten()), [0; 0], "these seeds failed");
}

//! Each row or object is a statement of its own, and every change of a list commits in the end.

use std::collections::BTreeSet;
use std::io::{BufReader, Cursor, Read, Seek, SeekFrom};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_catalog::{Command, RegisterUpdate};
use spoor_lists::{Limits, Rank, Update};
use spoor_model::Timestamp;

use crate::{Rig, watched};

const MINUTE: Duration = Duration::from_mins(1);

fn appended() -> Update {
    Update { append: true, ..watched() }
}

impl Rig {
    /// Each indicator, and each key with its row.
    async fn meaning(&self) -> BTreeSet<String> {
        let entries = self.lists.entries(&self.catalog.latest(), self.list(), "", usize::MAX);
        let entries: Vec<_> = entries.map_ok(|it| it.listed).try_collect().await.unwrap();
        let indicators =
            Vec::from_iter(entries.iter().filter(|it| it.is_indicator).map(|it| it.text.clone()));
        assert_eq!(BTreeSet::from_iter(&indicators).len(), indicators.len(), "one would alert twice");
        let keys = entries.iter().filter(|it| it.is_key).map(|it| format!("{} {}", it.text, it.row));
        keys.chain(indicators).collect()
    }

    fn report(&self, id: u32, address: u32, minutes: u32) -> serde_json::Value {
        json!({
            "type": "indicator",
            "id": format!("indicator--{id}"),
            "pattern": format!("[ipv4-addr:value = '10.0.0.{address}']"),
            "valid_until": self.environment.now().plus(MINUTE * minutes - MINUTE / 2),
        })
    }
}

#[tokio::test(start_paused = true)]
async fn appending_files_equals_adding_them_as_one_then_and_as_time_passes() {
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..40 {
        let (apart, whole) = (Rig::start(Limits::default()).await, Rig::start(Limits::default()).await);
        let (header, mut all) = (["email,boss,team\n", ""][round % 2], String::new());
        for _ in 0..3 {
            let mut statement = |_| {
                let [a, b, c] = [(); 3].map(|()| random.random_range(0..4));
                let (id, mut report) = (random.random_range(0..6), apart.report(0, a, b + 1));
                report["id"] = format!("indicator--{id}").into();
                report["modified"] = json!(Timestamp::from_seconds(random.random_range(0..1_000_000_000)));
                report["revoked"] = random.random_ratio(1, 8).into();
                if header.is_empty() {
                    format!("{report}\n")
                } else {
                    format!("p{a}@corp.example,p{b}@corp.example,t{c}\n")
                }
            };
            let text = String::from_iter((0..4).map(&mut statement));
            apart.add(&appended(), &format!("{header}{text}")).await.unwrap();
            all += &text;
        }
        whole.add(&watched(), &format!("{header}{all}")).await.unwrap();
        for minute in 0..if header.is_empty() { 5 } else { 1 } {
            assert_eq!(apart.meaning().await, whole.meaning().await, "after {minute} minutes of\n{all}");
            if header.is_empty() {
                tokio::time::sleep(MINUTE).await;
            }
            apart.lists.expire().await.unwrap();
            whole.lists.expire().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_indicator_stands_while_any_report_of_it_does_and_is_hunted_once() {
    let rig = Rig::start(Limits::default()).await;
    let mut reports = [rig.report(1, 9, 1), rig.report(2, 9, 9), rig.report(3, 9, 3)];
    rig.add(&watched(), &json!(reports).to_string()).await.unwrap();
    let (hunted, shown) = (rig.list().last_rank(), async || rig.matches("from 10.0.0.9\n").await);
    tokio::time::sleep(MINUTE).await;
    rig.lists.expire().await.unwrap();
    assert!(matches!(&shown().await[..], [(_, _, row)] if row.contains("indicator--2")));
    reports[1]["revoked"] = true.into();
    rig.add(&appended(), &reports[1].to_string()).await.unwrap();
    assert!(matches!(&shown().await[..], [(_, _, row)] if row.contains("indicator--3")));
    assert_eq!(rig.entries_after(hunted).await, []);
    tokio::time::sleep(2 * MINUTE).await;
    rig.lists.expire().await.unwrap();
    assert_eq!((shown().await, rig.list().entries()), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn an_older_version_that_is_appended_says_nothing() {
    let rig = Rig::start(Limits::default()).await;
    let attribute = |value, time| json!({ "uuid": "a", "type": "domain", "value": value, "to_ids": true, "timestamp": time });
    for (value, time) in [("a.example", "1"), ("c.example", "3"), ("b.example", "2")] {
        rig.add(&appended(), &attribute(value, time).to_string()).await.unwrap();
    }
    assert_eq!(
        Vec::from_iter(rig.entries_after(Rank::default()).await.iter().map(|it| &*it.listed.text)),
        ["c.example"]
    );
}

/// A file that calls back whenever an attempt starts to read it.
struct Watched<F>(Cursor<&'static str>, F);

impl<F> Read for Watched<F> {
    fn read(&mut self, into: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(into)
    }
}

impl<F: FnMut()> Seek for Watched<F> {
    fn seek(&mut self, to: SeekFrom) -> std::io::Result<u64> {
        if to == SeekFrom::Start(0) {
            self.1();
        }
        self.0.seek(to)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_that_others_keep_overtaking_still_commits() {
    let rig = Arc::new(Rig::start(Limits::default()).await);
    rig.add(&watched(), "alpha\n").await.unwrap();
    let (others, runtime, (sender, rivals)) =
        (rig.clone(), tokio::runtime::Handle::current(), std::sync::mpsc::channel());
    let mut attempts = 0;
    let overtake = move || {
        attempts += 1;
        assert!(attempts <= 2, "it was overtaken again");
        let (rig, is_held) = (others.clone(), others.catalog.latest().register("list-turn/feed").is_some());
        let rival =
            runtime.spawn(async move { rig.add(&appended(), &format!("rival{attempts}\n")).await.unwrap() });
        if is_held { sender.send(rival).unwrap() } else { _ = runtime.block_on(rival).unwrap() }
    };
    rig.lists.update(&watched(), BufReader::new(Watched(Cursor::new("bravo\n"), overtake))).await.unwrap();
    rivals.try_recv().unwrap().await.unwrap();
    assert_eq!(
        Vec::from_iter(rig.matches("alpha bravo rival1 rival2\n").await.into_iter().map(|it| it.1)),
        ["bravo", "rival2"]
    );
}

#[tokio::test(start_paused = true)]
async fn the_turn_of_a_node_that_died_holds_up_no_update_for_long() {
    let (rig, start) = (Rig::start(Limits::default()).await, tokio::time::Instant::now());
    let registers = vec![RegisterUpdate::set("list-turn/feed", None, "")];
    rig.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    rig.add(&watched(), "alpha\n").await.unwrap();
    assert!((15..30).contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
}

//! Rules with `first_seen`, over a stand-in for the searcher. Time is simulated.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde_json::{Value, json};
use spoor_alerts::{AlertFilter, DestinationKind, Found, HistoryGap, HistorySearch, HistorySearcher};
use spoor_model::{GapKind, ObjectId, ObjectKind, Timestamp};

use crate::fixture::{Cluster, Node, seconds};

const RULE: &str = "id: new\nfirst_seen: [user]\nquery: '*'\n";
const START: i64 = 1_779_000_000;

#[derive(Clone, Default)]
struct Index {
    /// Rows, each with the position of its matches' batch. Locked while a file lands.
    rows: Arc<tokio::sync::Mutex<Vec<(u64, Value)>>>,
    /// While there is one, nothing is found.
    gap: Arc<Mutex<Option<GapKind>>>,
    searches: Arc<Mutex<usize>>,
}

impl HistorySearcher for Index {
    fn search(&self, search: HistorySearch) -> BoxStream<'static, Found> {
        *self.searches.lock() += 1;
        if let Some(kind) = *self.gap.lock() {
            let gap = HistoryGap { kind, source: "logs".into(), time: search.time, reason: "a hole".into() };
            return stream::iter([Found::Gap(gap)]).boxed();
        }
        let (rows, sought) = (self.rows.clone(), search.conditions[0].to_string());
        let sought = foldhash::HashSet::from_iter(sought.split('"').map(String::from));
        if sought.contains("costly") {
            let (kind, reason) = (GapKind::Lasting, "over the scan limit".into());
            return stream::iter([Found::OverLimit(HistoryGap {
                kind,
                source: String::new(),
                time: search.time,
                reason,
            })])
            .boxed();
        }
        let answer = async move {
            let rows = rows.lock().await;
            let saved =
                rows.iter().rev().filter(|(position, _)| *position <= search.snapshot.alert_position());
            let found = saved.filter(|(_, row)| sought.contains(row["user"].as_str().unwrap()));
            let found = found.map(|(_, row)| Found::Row(serde_json::from_value(row.clone()).unwrap()));
            stream::iter(Vec::from_iter(found.take(search.limit as usize)))
        };
        answer.flatten_stream().boxed()
    }
}

impl Index {
    async fn node(&self, cluster: &Cluster, address: &str) -> Node {
        let node = cluster.start(address).await;
        node.alerts.start_first_seen(Arc::new(self.clone()));
        node
    }

    /// Each line is a user at a second. Gives the batch of its matches.
    async fn land(&self, node: &Node, key: &str, lines: &[(&str, i64)]) -> Option<ObjectId> {
        let (mut rows, mut text, mut added) = (self.rows.lock().await, String::new(), Vec::new());
        for (user, second) in lines {
            let time = Timestamp::from_seconds(START + second);
            let raw = json!({ "time": time, "user": user }).to_string();
            text += &format!("{raw}\n");
            added.push(json!({ "@time": time, "@file": key, "@file-id": 1, "@record": 1, "@raw": raw, "user": user }));
        }
        node.land(key, &text).await;
        let ledger = node.catalog.ledger();
        let source = ledger.snapshot().source_named("logs").unwrap().source.id;
        let object = ledger.file(source, key).await.unwrap().unwrap().alerts.pop();
        let position = match object {
            Some(object) => ledger.alert_batch_of(object).await.unwrap().unwrap().position,
            None => 0,
        };
        rows.extend(added.into_iter().map(|row| (position, row)));
        object
    }
}

/// Each as its user and second, with a `?` if it is unconfirmed.
async fn sightings(node: &Node) -> Vec<String> {
    let describe = |alert: spoor_alerts::ListedAlert| {
        let mark = if alert.unconfirmed.is_some() { "?" } else { "" };
        match alert.first_seen.unwrap().get("user") {
            Some(user) => format!("{} {}{mark}", user.as_str().unwrap(), alert.time.seconds() - START),
            None => format!("{}{mark}", &alert.raw[..24]),
        }
    };
    node.list(AlertFilter::default()).await.into_iter().map(describe).collect()
}

async fn warnings(node: &Node) -> String {
    node.alerts.first_seen_delays(|_| true).await.unwrap().into_iter().map(|it| it.warning).collect()
}

#[tokio::test(start_paused = true)]
async fn a_value_alerts_within_seconds_and_is_then_remembered_or_found_again() {
    let (cluster, index) = (Cluster::new(1), Index::default());
    let node = index.node(&cluster, "a").await;
    index.land(&node, "old", &[&[("rare", 0)][..], &[("busy", 1); 500]].concat()).await;
    node.add_rules([RULE.to_owned()]).await;
    node.add_destination("chat", DestinationKind::Slack).await;
    index.land(&node, "a", &[("ann", 12), ("ann", 11), ("rare", 13), ("busy", 14)]).await;
    seconds(5.0).await;
    assert_eq!(sightings(&node).await, ["ann 11"]);
    assert!(cluster.receiver.requests("chat")[0].body.to_string().contains("first seen user=ann"));

    let searches = *index.searches.lock();
    index.land(&node, "late", &[("ann", 5), ("rare", 15), ("busy", 16)]).await;
    seconds(5.0).await;
    assert_eq!((sightings(&node).await.len(), *index.searches.lock()), (1, searches));

    cluster.kill(&node);
    let node = index.node(&cluster, "b").await;
    index.land(&node, "b", &[("ann", 11), ("bob", 20)]).await;
    seconds(30.0).await;
    assert_eq!(sightings(&node).await, ["ann 11", "bob 20"]);
}

#[tokio::test(start_paused = true)]
async fn a_value_is_new_again_after_a_window_without_it_whichever_file_comes_first() {
    let (cluster, index) = (Cluster::new(2), Index::default());
    let node = index.node(&cluster, "a").await;
    node.add_rules([format!("{RULE}window: 10s")]).await;
    for (key, times) in ["a", "b", "c", "d"].iter().zip([&[100, 110, 121][..], &[131], &[95], &[50, 142]]) {
        index.land(&node, key, &Vec::from_iter(times.iter().map(|second| ("ann", *second)))).await;
        seconds(5.0).await;
    }
    assert_eq!(sightings(&node).await, ["ann 100", "ann 121", "ann 50", "ann 142"]);
}

/// The index has the lines of all the files before the first round has judged any.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_more_than_a_round_gives_each_value_one_alert_though_two_nodes_judge_it() {
    let (cluster, index) = (Cluster::new(3), Index::default());
    let node = cluster.start("a").await;
    node.add_rules([RULE.to_owned()]).await;
    // Long names fill a round's memory.
    let names = Vec::from_iter((0..450).map(|number| format!("u{number}")));
    let padding = Vec::from_iter((0..3).map(|number| format!("{number}{}", "x".repeat(6 << 20))));
    for (file, (names, long)) in names.chunks(150).zip(&padding).enumerate() {
        let lines = names.iter().chain([long]).map(|name| (name.as_str(), file as i64));
        index.land(&node, &file.to_string(), &Vec::from_iter(lines)).await;
    }
    index.land(&node, "again", &Vec::from_iter(names.iter().map(|name| (name.as_str(), -1)))).await;
    let rival = cluster.double(&node);
    [&node.alerts, &rival].iter().for_each(|it| it.start_first_seen(Arc::new(index.clone())));
    seconds(30.0).await;
    let mut found = sightings(&node).await;
    found.retain(|it| it.starts_with('u'));
    let expected = names.iter().enumerate().map(|(at, name)| format!("{name} {}", at / 150));
    assert_eq!(found, Vec::from_iter(expected));
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_waited_for_if_it_may_close_and_otherwise_marks_the_alert() {
    let (cluster, index) = (Cluster::with_one_clock(4), Index::default());
    let node = index.node(&cluster, "a").await;
    index.land(&node, "old", &[("old", 0)]).await;
    node.add_rules([RULE.to_owned()]).await;
    node.keep_alerts_for(Some(1)).await;

    *index.gap.lock() = Some(GapKind::Filling);
    index.land(&node, "a", &[("old", 1), ("ann", 2)]).await;
    cluster.skip_ahead(3.0 * 86_400.0);
    seconds(700.0).await;
    assert!(sightings(&node).await.is_empty() && warnings(&node).await.ends_with("behind: logs: a hole."));
    assert!(node.alerts.first_seen_delays(|source| source == "logs").await.unwrap().is_empty());
    node.keep_alerts_for(None).await;
    *index.gap.lock() = None;
    seconds(35.0).await;
    assert_eq!((sightings(&node).await, warnings(&node).await), (vec!["ann 2".to_owned()], String::new()));

    *index.gap.lock() = Some(GapKind::Lasting);
    index.land(&node, "b", &[("ann", 3), ("bob", 4)]).await;
    seconds(5.0).await;
    *index.gap.lock() = Some(GapKind::Passing);
    index.land(&node, "c", &[("cy", 5)]).await;
    seconds(110.0).await;
    assert_eq!(sightings(&node).await, ["ann 2", "bob 4?"]);
    seconds(45.0).await;
    assert_eq!(sightings(&node).await, ["ann 2", "bob 4?", "cy 5?"]);
}

#[tokio::test(start_paused = true)]
async fn damaged_matches_hide_no_first_sighting_in_silence() {
    let (cluster, index) = (Cluster::new(5), Index::default());
    let node = cluster.start("a").await;
    node.add_rules([RULE.to_owned()]).await;
    index.land(&node, "a", &[("ann", 1)]).await;
    let batch = index.land(&node, "b", &[("ann", 2), ("bob", 3)]).await.unwrap();
    cluster.damage(&batch.key(ObjectKind::Alerts), |_| None).await;
    node.alerts.start_first_seen(Arc::new(index.clone()));
    seconds(60.0).await;
    assert_eq!(sightings(&node).await, ["ann 1?", "Evidence lost: 2 matches?"]);
}

#[tokio::test(start_paused = true)]
async fn a_value_that_is_too_costly_to_look_for_leaves_no_other_in_doubt() {
    let (cluster, index) = (Cluster::new(1), Index::default());
    let node = index.node(&cluster, "a").await;
    index.land(&node, "old", &[("ann", 0), ("bob", 0), ("cy", 0)]).await;
    node.add_rules([RULE.to_owned()]).await;
    index.land(&node, "a", &[("ann", 11), ("costly", 12), ("bob", 13), ("new", 14), ("cy", 15)]).await;
    seconds(10.0).await;
    assert_eq!(sightings(&node).await, ["costly 12?", "new 14"]);
}

/// A restored index has missed overwrites, and so counts a file's generations otherwise.
#[tokio::test(start_paused = true)]
async fn a_dated_sightings_id_is_the_same_in_any_generation_of_its_file_and_is_never_given_twice() {
    let line = json!({ "time": Timestamp::from_seconds(START), "user": "ann" }).to_string() + "\n";
    let mut firsts = Vec::new();
    for generation in [0, 2] {
        // The index finds nothing, as if each text had replaced the one before.
        let (cluster, index) = (Cluster::new(1), Index::default());
        let node = cluster.start("a").await;
        node.add_rules([RULE.to_owned()]).await;
        node.alerts.start_first_seen(Arc::new(index));
        node.land_generation("logs", (crate::fixture::DATED_LOG, generation), &line, false).await;
        seconds(10.0).await;
        // Another meaning has the rule forget what it knows.
        node.add_rules([RULE.replace("'*'", "user=*")]).await;
        node.land_generation(
            "logs",
            (crate::fixture::DATED_LOG, generation + 1),
            &format!("{line}{line}"),
            false,
        )
        .await;
        seconds(10.0).await;
        let ids = Vec::from_iter(node.list(AlertFilter::default()).await.into_iter().map(|it| it.id));
        assert!(ids.len() == 2 && ids[0] != ids[1], "{ids:?}");
        firsts.push(ids);
    }
    assert_eq!(firsts[0], firsts[1]);
}

#[tokio::test(start_paused = true)]
async fn thousands_of_values_take_few_searches() {
    let (cluster, index) = (Cluster::new(1), Index::default());
    let node = cluster.start("a").await;
    let names = Vec::from_iter((0..8_000).map(|number| format!("u{number}")));
    let at = |second| Vec::from_iter(names.iter().map(|name| (name.as_str(), second)));
    index.land(&node, "before", &at(0)).await;
    node.add_rules([RULE.to_owned()]).await;
    index.land(&node, "known", &[at(1), vec![("new", 2)]].concat()).await;
    node.alerts.start_first_seen(Arc::new(index.clone()));
    seconds(10.0).await;
    assert_eq!(sightings(&node).await, ["new 2"]);
    assert!(*index.searches.lock() <= 16, "{}", index.searches.lock());
}

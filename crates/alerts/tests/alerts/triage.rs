//! Changes to alerts, by several people at once and under faults.

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use rand::{RngExt, SeedableRng};
use spoor_alerts::{AlertFilter, ListedAlert, Reason, Status, TriageChange};
use spoor_model::{ObjectKind, Timestamp};

use crate::fixture::{Cluster, Node, lines, seconds, word_rule};

fn close(reason: Reason) -> TriageChange {
    TriageChange { status: Some(Status::Closed), reason: Some(reason), ..Default::default() }
}

pub fn comment(text: &str) -> TriageChange {
    TriageChange { comment: Some(text.into()), ..Default::default() }
}

fn with(status: Status) -> AlertFilter {
    AlertFilter { status: Some(status), ..Default::default() }
}

fn cursors(alerts: &[ListedAlert]) -> Vec<String> {
    alerts.iter().map(|alert| alert.cursor.clone()).collect()
}

async fn record(node: &Node, files: usize, lines_in_each: usize) -> Vec<ListedAlert> {
    node.add_rules([word_rule("evil")]).await;
    for file in 0..files {
        node.land(&format!("{file}.log"), &lines("evil", lines_in_each)).await;
    }
    node.list(AlertFilter::default()).await
}

fn pages(node: &Node) -> usize {
    node.catalog.latest().registers("triage/").count()
}

async fn folded(node: &Node) {
    for _ in 0..120 {
        if node.catalog.confirmed().await.unwrap().registers("triage-log/").next().is_none() {
            return;
        }
        seconds(1.0).await;
    }
    panic!("changes stay in their registers");
}

#[tokio::test(start_paused = true)]
async fn no_acknowledged_change_is_lost_doubled_or_half_made_while_pages_split_and_the_leader_dies() {
    for seed in 0..5 {
        let cluster = Cluster::new(seed);
        let nodes = [cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
        let all = record(&nodes[0], 20, 3).await;
        // As when two nodes each believe that they have the duty of folding.
        let _doubles = [cluster.double(&nodes[1]), cluster.double(&nodes[2])];
        let (all_cursors, tried) =
            (cursors(&all), parking_lot::Mutex::new(std::collections::BTreeMap::new()));
        let work = async |person: usize| {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed * 3 + person as u64);
            for number in 0..90 {
                let (by, first) = (format!("{person}.{number}"), random.random_range(0..55));
                let chosen = first..first + random.random_range(1..=6);
                let change = match random.random_range(0..3) {
                    0 => close(Reason::Benign),
                    1 => TriageChange { status: Some(Status::Open), ..Default::default() },
                    _ => TriageChange { assignee: Some(person.to_string()), ..Default::default() },
                };
                tried.lock().insert(by.clone(), (chosen.clone(), false));
                let change = TriageChange { comment: Some("x".repeat(4_000)), ..change };
                let outcome = nodes[person].alerts.triage(&all_cursors[chosen.clone()], &by, change).await;
                tried.lock().insert(by, (chosen, outcome.is_ok()));
            }
        };
        let cut_short = async {
            tokio::select! { () = work(0) => {}, () = seconds(10.0 + 3.1 * seed as f64) => {} }
            cluster.kill(&nodes[0]);
        };
        tokio::join!(cut_short, work(1), work(2));

        let find = async |alert: &ListedAlert| {
            nodes[1].alerts.find(&alert.id, AlertFilter::default()).await.unwrap().unwrap()
        };
        let found = join_all(all.iter().map(find)).await;
        folded(&nodes[1]).await;
        assert_eq!(join_all(all.iter().map(find)).await, found);
        for (by, (chosen, is_acknowledged)) in tried.into_inner() {
            let times = |index: usize| found[index].history.iter().filter(|event| event.by == by).count();
            let is_made = is_acknowledged || times(chosen.start) > 0;
            assert!(
                (0..all.len()).all(|index| times(index) == usize::from(is_made && chosen.contains(&index))),
                "{by}"
            );
        }
        for (alert, listed) in found.iter().zip(nodes[2].list(AlertFilter::default()).await) {
            let changes = || alert.history.iter().rev().map(|event| &event.change);
            assert_eq!(listed.status, changes().find_map(|it| it.status).or(Some(Status::Open)));
            assert_eq!(listed.assignee, changes().find_map(|it| it.assignee.clone()));
        }
        assert!(pages(&nodes[1]) > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn noise_leaves_out_historical_alerts() {
    let node = Cluster::new(1).start("a").await;
    record(&node, 1, 2).await;
    node.land_in("logs", "old.log", &lines("evil", 10), true).await;
    let all = cursors(&node.list(AlertFilter::default()).await);
    node.alerts.triage(&all[1..6], "ann", close(Reason::Benign)).await.unwrap();
    let noise = node.alerts.noise(Timestamp(0)).await.unwrap().remove(0);
    assert_eq!((noise.alerts, noise.open, noise.benign), (2, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_storm_is_closed_in_one_change_and_counted_as_noise() {
    let node = Cluster::new(1).start("a").await;
    let all = cursors(&record(&node, 2, 10_000).await);
    assert_eq!(node.alerts.triage(&all[1..], "ann", close(Reason::FalsePositive)).await.unwrap(), 19_999);
    node.alerts.triage(&all[7..8], "bob", close(Reason::TruePositive)).await.unwrap();
    assert_eq!(cursors(&node.list(with(Status::Open)).await), all[..1]);
    assert_eq!(cursors(&node.list(with(Status::Closed)).await), all[1..]);
    let noise = node.alerts.noise(Timestamp(0)).await.unwrap().remove(0);
    assert_eq!((noise.alerts, noise.open, noise.true_positive, noise.false_positive), (20_000, 1, 1, 19_998));
    assert_eq!(node.alerts.noise(node.environment.now()).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn four_hundred_people_on_eight_nodes_who_click_at_once_all_get_through_in_five_seconds() {
    let (cluster, mut nodes) = (Cluster::new(2), Vec::new());
    for number in 0..8 {
        nodes.push(cluster.start(&number.to_string()).await);
    }
    let all = record(&nodes[0], 40, 10).await;
    nodes[0].alerts.triage(&cursors(&all), "ann", comment("there is a page to read")).await.unwrap();
    folded(&nodes[0]).await;
    let started = tokio::time::Instant::now();
    let click = async |number: usize| {
        let alerts = &nodes[number % 8].alerts;
        let alert = alerts.find(&all[number].id, AlertFilter::default()).await.unwrap().unwrap();
        alerts.triage(&[alert.cursor], "ann", close(Reason::Benign)).await.unwrap();
    };
    join_all((0..400).map(click)).await;
    println!("the last took {:?}", started.elapsed());
    assert!(started.elapsed().as_secs() < 5);
    assert_eq!(nodes[0].list(with(Status::Closed)).await.len(), 400);
}

#[tokio::test(start_paused = true)]
async fn one_lost_copy_costs_nothing_and_two_hide_no_alert() {
    let cluster = Cluster::new(3);
    let node = cluster.start("a").await;
    let old = cursors(&record(&node, 1, 2).await);
    node.alerts.triage(&old, "ann", close(Reason::Benign)).await.unwrap();
    folded(&node).await;
    let copies = node.catalog.latest().registers("triage/").next().unwrap().1.blobs.clone();
    cluster.damage(&copies[0].key(ObjectKind::Blob), |_| Some(b"rubbish".into())).await;
    assert_eq!(node.list(with(Status::Closed)).await.len(), 2);

    let last_copy = spoor_store::object_path(&copies[1].key(ObjectKind::Blob));
    let bytes = cluster.bucket.get(&last_copy).await.unwrap().bytes().await.unwrap();
    cluster.bucket.delete(&last_copy).await.unwrap();
    assert!(node.alerts.list(with(Status::Closed)).await.unwrap().try_next().await.is_err());
    node.alerts.triage(&old[..1], "bob", close(Reason::Duplicate)).await.unwrap();
    node.land("new.log", "evil\n").await;
    let open = cursors(&node.list(with(Status::Open)).await);
    node.alerts.triage(&open[2..], "ann", close(Reason::Benign)).await.unwrap();
    seconds(600.0).await;
    assert_eq!(pages(&node), 2, "later alerts get a page of their own");
    let statuses = Vec::from_iter(node.list(AlertFilter::default()).await.iter().map(|alert| alert.status));
    assert_eq!(statuses, [None, None, Some(Status::Closed)]);

    cluster.bucket.put(&last_copy, bytes.into()).await.unwrap();
    folded(&node).await;
    let reasons = Vec::from_iter(node.list(with(Status::Closed)).await.iter().map(|it| it.reason.unwrap()));
    assert_eq!(
        reasons,
        [Reason::Duplicate, Reason::Benign, Reason::Benign],
        "nothing was given up meanwhile"
    );
}

#[tokio::test(start_paused = true)]
async fn history_goes_once_its_alerts_have_expired() {
    let cluster = Cluster::with_one_clock(4);
    let node = cluster.start("a").await;
    node.alerts.triage(&cursors(&record(&node, 1, 2).await), "ann", close(Reason::Benign)).await.unwrap();
    node.alerts.set_retention_days(Some(1)).await.unwrap();
    seconds(1_300.0).await;
    assert_eq!(pages(&node), 1);
    cluster.skip_ahead(3.0 * 86_400.0);
    node.land("new.log", "evil\n").await;
    let new = cursors(&node.list(AlertFilter::default()).await).split_off(2);
    node.alerts.triage(&new, "ann", close(Reason::Benign)).await.unwrap();
    let first_page = || node.catalog.latest().registers("triage/").next().map(|(name, _)| name.to_owned());
    let before = first_page();
    seconds(1_900.0).await;
    assert!(pages(&node) == 1 && first_page() > before, "the page has lost its older part");
    assert_eq!(cursors(&node.list(with(Status::Closed)).await), new);
    cluster.skip_ahead(3.0 * 86_400.0);
    seconds(1_900.0).await;
    assert_eq!(pages(&node), 0);
}

#[tokio::test(start_paused = true)]
async fn format_5_is_given_no_change_and_says_why() {
    let mut cluster = Cluster::new(5);
    cluster.catalog_config.latest_format = spoor_catalog::FIFTH;
    let old = cluster.start("a").await;
    let all = cursors(&record(&old, 1, 1).await);
    let refusal = old.alerts.triage(&all, "ann", close(Reason::Benign)).await.unwrap_err().to_string();
    assert!(refusal.contains("needs format 6"), "{refusal}");
    let node = cluster.upgrade(&old).await;
    node.alerts.triage(&all, "ann", close(Reason::Benign)).await.unwrap();
    assert_eq!(cursors(&node.list(with(Status::Closed)).await), all);
}
